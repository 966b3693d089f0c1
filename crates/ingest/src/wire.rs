//! Requests and replies between members: a small message, and then raw bytes.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::{Buf, BufMut, Bytes};
use futures_util::future::OptionFuture;
use kahn_transport::{Listener, Stream};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::replica::{decode, encode};

const LONGEST_MESSAGE: u32 = 80 << 20;
pub const LONGEST_PAYLOAD: u32 = 64 << 20;
/// A server hangs up on a client that is silent for this long, which may have lost its power.
const LONGEST_SILENCE: Duration = Duration::from_secs(60);

async fn send(stream: &mut Stream, message: &impl Serialize, payload: &[Bytes]) -> Result<()> {
    let message = encode(message);
    let lengths = [message.len(), payload.iter().map(Bytes::len).sum()];
    let [first, second] = lengths.map(|length| u32::try_from(length).unwrap_or(u32::MAX).to_be_bytes());
    stream.write_all_buf(&mut Buf::chain(&[first, second].concat()[..], message)).await?;
    for chunk in payload {
        stream.write_all(chunk).await?;
    }
    Ok(stream.flush().await?)
}

async fn receive<T: DeserializeOwned>(stream: &mut Stream) -> Result<(T, Bytes)> {
    let (message, payload) = (stream.read_u32().await?, stream.read_u32().await?);
    ensure!(message <= LONGEST_MESSAGE && payload <= LONGEST_PAYLOAD, "a message is too long");
    let length = (message + payload) as usize;
    let mut bytes = Vec::with_capacity(length).limit(length);
    while bytes.has_remaining_mut() {
        ensure!(stream.read_buf(&mut bytes).await? > 0, "the connection was closed");
    }
    let bytes = Bytes::from(bytes.into_inner());
    Ok((decode(&bytes[..message as usize])?, bytes.slice(message as usize..)))
}

/// Makes a call that is safe to repeat, over an idle connection if one is given and still works.
/// Also returns the connection, for the next call.
pub async fn call<Reply: DeserializeOwned>(
    idle: Option<Stream>,
    connect: impl Future<Output = std::io::Result<Stream>>,
    request: &impl Serialize,
    payload: &[Bytes],
) -> Result<(Reply, Bytes, Stream)> {
    let exchange = |mut stream| async move {
        send(&mut stream, request, payload).await?;
        let (reply, bytes) = receive::<Result<Reply, String>>(&mut stream).await?;
        anyhow::Ok((reply, bytes, stream))
    };
    let reused = OptionFuture::from(idle.map(exchange)).await.and_then(Result::ok);
    let (reply, bytes, stream) = match reused {
        Some(answered) => answered,
        None => exchange(connect.await?).await?,
    };
    Ok((reply.map_err(anyhow::Error::msg)?, bytes, stream))
}

/// Answers calls until it is dropped.
pub async fn serve<Request, Reply, Answer>(
    listener: Listener,
    answer: impl Fn(Request, Bytes) -> Answer + Send + Sync + 'static,
) -> Result<()>
where
    Request: DeserializeOwned + Send + 'static,
    Reply: Serialize + Send + Sync + 'static,
    Answer: Future<Output = Result<(Reply, Vec<Bytes>)>> + Send + 'static,
{
    let (answer, mut clients) = (Arc::new(answer), JoinSet::<Result<()>>::new());
    loop {
        let (stream, answer) = (listener.accept().await?, answer.clone());
        while clients.try_join_next().is_some() {}
        clients.spawn(async move { answer_calls(stream, |request, payload| answer(request, payload)).await });
    }
}

/// Answers one client's calls, until it hangs up.
pub async fn answer_calls<
    Request: DeserializeOwned,
    Reply: Serialize,
    Answer: Future<Output = Result<(Reply, Vec<Bytes>)>>,
>(
    mut stream: Stream,
    answer: impl Fn(Request, Bytes) -> Answer,
) -> Result<()> {
    loop {
        let (request, payload) = timeout(LONGEST_SILENCE, receive(&mut stream)).await??;
        let (reply, payload) = match answer(request, payload).await {
            Ok((reply, payload)) => (Ok(reply), payload),
            Err(error) => (Err(format!("{error:#}")), Vec::new()),
        };
        timeout(LONGEST_SILENCE, send(&mut stream, &reply, &payload)).await??;
    }
}

//! Requests and replies between members. Each is a length and a message.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::{Buf, BufMut, Bytes};
use futures_util::future::OptionFuture;
use kahn_transport::{Listener, Resumable, Stream};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::replica::{decode, encode};

const LONGEST_MESSAGE: u32 = 80 << 20;
/// A server hangs up on a client that is silent for this long, which may have lost its power.
const LONGEST_SILENCE: Duration = Duration::from_secs(60);

/// What calls are made over.
pub trait Line: AsyncRead + Send + Unpin {
    fn send(&mut self, length: [u8; 4], message: Bytes) -> impl Future<Output = io::Result<()>> + Send;
}

impl Line for Stream {
    async fn send(&mut self, length: [u8; 4], message: Bytes) -> io::Result<()> {
        self.write_all_buf(&mut Buf::chain(&length[..], message)).await?;
        self.flush().await
    }
}

impl Line for Resumable {
    async fn send(&mut self, length: [u8; 4], message: Bytes) -> io::Result<()> {
        self.push(length.to_vec());
        self.push(Vec::from(message));
        self.flush().await
    }
}

async fn send(stream: &mut impl Line, message: &impl Serialize) -> Result<()> {
    let message = encode(message);
    Ok(stream.send(u32::try_from(message.len())?.to_be_bytes(), message).await?)
}

pub async fn receive<T: DeserializeOwned>(stream: &mut impl Line) -> Result<T> {
    let length = stream.read_u32().await?;
    ensure!(length <= LONGEST_MESSAGE, "a message is too long");
    let mut bytes = Vec::with_capacity(length as usize).limit(length as usize);
    while bytes.has_remaining_mut() {
        ensure!(stream.read_buf(&mut bytes).await? > 0, "the connection was closed");
    }
    decode(bytes.get_ref())
}

/// Makes a call that is safe to repeat, over an idle connection if one is given and still works.
/// Also returns the connection, for the next call.
pub async fn call<Reply: DeserializeOwned, L: Line>(
    idle: Option<L>,
    connect: impl Future<Output = io::Result<L>>,
    request: &impl Serialize,
) -> Result<(Reply, L)> {
    let exchange = |mut stream| async move {
        send(&mut stream, request).await?;
        anyhow::Ok((receive::<Result<Reply, String>>(&mut stream).await?, stream))
    };
    let (reply, stream) = match OptionFuture::from(idle.map(exchange)).await {
        Some(Ok(answered)) => answered,
        _ => exchange(connect.await?).await?,
    };
    Ok((reply.map_err(anyhow::Error::msg)?, stream))
}

/// Answers calls until it is dropped.
pub async fn serve<Request, Reply>(
    listener: Listener,
    answer: impl Fn(Request) -> Result<Reply> + Send + Sync + 'static,
) -> Result<()>
where
    Request: DeserializeOwned + Send + 'static,
    Reply: Serialize + Send + Sync + 'static,
{
    let (answer, mut clients) = (Arc::new(answer), JoinSet::new());
    loop {
        let (stream, answer) = (listener.accept().await?, answer.clone());
        while clients.try_join_next().is_some() {}
        clients.spawn(answer_calls(stream, move |request| std::future::ready(answer(request))));
    }
}

/// Answers one client's calls, until it hangs up.
pub async fn answer_calls<Request: DeserializeOwned, Reply: Serialize, Answer>(
    mut stream: impl Line,
    answer: impl Fn(Request) -> Answer,
) -> Result<()>
where
    Answer: Future<Output = Result<Reply>>,
{
    loop {
        let request = timeout(LONGEST_SILENCE, receive(&mut stream)).await??;
        let reply = answer(request).await.map_err(|error| format!("{error:#}"));
        timeout(LONGEST_SILENCE, send(&mut stream, &reply)).await??;
    }
}

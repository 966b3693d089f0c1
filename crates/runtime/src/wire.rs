//! Frames on a connection: a 4-byte length and a postcard value. The first is a [`Greeting`].

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use kahn_protocol::ledger::WorkerId;
use kahn_protocol::plan::Contact;
use kahn_transport::{Credentials, End, Resumable, Stream, Streams};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// Workers talk only to builds with the same number. Raise it whenever a message changes.
pub(crate) const PROTOCOL: u32 = 14;
/// A worker's plan for the largest network is the longest frame.
const LONGEST_FRAME: u32 = 1 << 30;

/// What a connection is for.
#[derive(Serialize, Deserialize)]
pub(crate) enum Greeting {
    /// Messages to and from the leader. A worker says where it listens.
    Control { from: Option<SocketAddr>, end: End },
    /// Messages between shards. The worker that was reached answers with its id, and then either may send.
    Shards { from: Contact, to: WorkerId, end: End },
    /// Small objects for the worker that was reached to put in the store.
    Offers { from: Option<SocketAddr>, end: End },
}

pub(crate) async fn connect(
    to: Contact,
    credentials: &Credentials,
    greeting: Greeting,
) -> io::Result<Stream> {
    greet(kahn_transport::connect(to.address, credentials).await?, greeting).await
}

/// Opens a stream. Its greeting is made of where this process listens, and of the far end.
pub(crate) async fn open(
    streams: &Arc<Streams>,
    to: Contact,
    greeting: impl FnOnce(Option<SocketAddr>, End) -> Greeting,
) -> io::Result<Resumable> {
    let end = End::random();
    let first = greet(streams.connect(to.address).await?, greeting(streams.address(), end.other())).await?;
    Ok(streams.watched(end, Some(to.address), first))
}

pub(crate) async fn greet(mut stream: Stream, greeting: Greeting) -> io::Result<Stream> {
    write(&mut stream, &(PROTOCOL, greeting)).await?;
    Ok(stream)
}

/// The inner error is the protocol of a build that has another. Its greeting may have any form.
pub(crate) async fn read_greeting(
    stream: &mut (impl AsyncRead + Unpin),
) -> io::Result<Result<Greeting, u32>> {
    match postcard::take_from_bytes(&read_frame(stream).await?).map_err(io::Error::other)? {
        (PROTOCOL, rest) => postcard::from_bytes(rest).map(Ok).map_err(io::Error::other),
        (other, _) => Ok(Err(other)),
    }
}

pub(crate) fn encode(frames: &mut Vec<u8>, value: &impl Serialize) {
    let start = frames.len();
    frames.extend_from_slice(&[0; 4]);
    postcard::to_io(value, &mut *frames).expect("a vector has room");
    let length = (frames.len() - start - 4) as u32;
    frames[start..start + 4].copy_from_slice(&length.to_le_bytes());
}

pub(crate) async fn write(stream: &mut (impl AsyncWrite + Unpin), value: &impl Serialize) -> io::Result<()> {
    let mut frame = vec![];
    encode(&mut frame, value);
    stream.write_all(&frame).await?;
    stream.flush().await
}

pub(crate) async fn read<T: DeserializeOwned>(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<T> {
    postcard::from_bytes(&read_frame(stream).await?).map_err(io::Error::other)
}

async fn read_frame(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    let length = stream.read_u32_le().await?;
    if length > LONGEST_FRAME {
        return Err(io::Error::other(format!("a frame of {length} bytes is too long")));
    }
    let mut frame = vec![0; length as usize];
    stream.read_exact(&mut frame).await?;
    Ok(frame)
}

#[cfg(test)]
mod tests {
    use kahn_protocol::control::Control;
    use kahn_protocol::lives::Tenure;
    use kahn_shard::Letter;

    use super::*;

    /// Small numbers make valid variants and lengths, and 0xff makes huge ones.
    fn garbage(random: &mut fastrand::Rng) -> Vec<u8> {
        let mut body = Vec::new();
        for _ in 0..random.usize(..40) {
            match random.u8(..20) {
                0 => body.extend([0xff; 4].into_iter().chain([random.u8(..16)])),
                1 => body.push(random.u8(..)),
                bound => body.push(random.u8(..bound)),
            }
        }
        let length = if random.u8(..100) == 0 { random.u32(LONGEST_FRAME + 1..) } else { body.len() as u32 };
        [&length.to_le_bytes()[..], &body].concat()
    }

    /// Sums up values of a type that are made from fixed bytes. They show the name, order and type of its fields.
    fn shape<T: DeserializeOwned + std::fmt::Debug>() -> u32 {
        let (mut random, mut sum, mut bytes) =
            (fastrand::Rng::with_seed(1), crc32fast::Hasher::new(), [0; 400]);
        for _ in 0..100_000 {
            let variants = random.u8(2..40);
            bytes.fill_with(|| if random.u8(..12) == 0 { random.u8(..variants) } else { random.u8(..2) });
            bytes[..random.usize(..5)].fill_with(|| random.u8(..variants));
            if let Ok((value, _)) = postcard::take_from_bytes::<T>(&bytes) {
                sum.update(format!("{value:?}").as_bytes());
            }
        }
        sum.finalize()
    }

    #[test]
    fn the_messages_are_those_of_this_protocol() {
        assert_eq!(
            (PROTOCOL, shape::<Control>() ^ shape::<kahn_protocol::plan::WorkerPlan>(), shape::<Letter>()),
            (14, 4117672288, 1473450799),
            "a message has changed: raise PROTOCOL if this one has been released, and note the new sums"
        );
        assert_eq!(Control::Committed(7, 9).encode(), &b"\x81\xa9Committed\x92\x07\x09"[..]);
    }

    #[tokio::test]
    async fn garbage_never_panics_or_takes_the_memory_that_it_claims() {
        let (mut random, mut taken) = (fastrand::Rng::with_seed(1), [0; 2]);
        for _ in 0..100_000 {
            let frame = garbage(&mut random);
            taken[0] += usize::from(read::<(u32, Greeting)>(&mut &frame[..]).await.is_ok());
            _ = Control::decode(&frame[4..]);
            taken[1] += usize::from(read::<(Tenure, u32, Letter)>(&mut &frame[..]).await.is_ok());
        }
        assert!(taken.iter().all(|taken| (1000..99_000).contains(taken)), "{taken:?}");
    }
}

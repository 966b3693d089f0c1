//! Finding a path for a stream, from either end.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::future::select_ok;
use kahn_protocol::limits::{PATH_DOUBT, PATH_LOOK};
use kahn_retry::Backoff;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::sleep;

use super::session::{Offer, Outcome, Path};
use super::{End, Shared, Streams, lock};
use crate::connect::{connect, dial, encrypt, in_time, secure};
use crate::{Route, Stream};

/// The first four bytes of a connection for [`Streams::resume`]. As the length of another greeting it is too great.
pub const RESUMPTION_GREETING: u32 = u32::from_le_bytes(*b"rsm\xf1");
/// A new path first carries this each way, since some drop only large packets.
static PROOF: [u8; 16 << 10] = [0; _];
/// Answers, in place of an offset.
const UNKNOWN: u64 = u64::MAX;
const DECLINED: u64 = u64::MAX - 1;
/// Relays are asked one by one, so many looks after the first. A machine that nobody reaches then costs few handshakes.
const RELAY_TURNS: [u64; 5] = [0, 1, 2, 6, 14];
/// The bounds of the pause after which a relayed stream tries the direct way again.
const RETURN_PAUSES: [Duration; 2] = [Duration::from_secs(5), Duration::from_secs(60)];

impl Streams {
    /// Like [`connect`](crate::connect), but through a relay if the member doesn't answer.
    pub async fn connect(&self, far: SocketAddr) -> io::Result<Stream> {
        // Boxed, since handshakes are large and the caller's future may last long.
        Box::pin(self.race(far, None)).await
    }

    /// Hands a connection to the stream that it is meant for. Its greeting has been read.
    pub async fn resume(&self, mut stream: Stream) -> io::Result<()> {
        read_proof(&mut stream).await?;
        send(&mut stream, &PROOF).await?;
        let end = End(stream.read_u64_le().await?);
        let offer = Offer { number: stream.read_u64_le().await?, received: stream.read_u64_le().await? };
        let shared = lock(&self.open).get(&end).cloned();
        let outcome = shared.as_ref().map(|shared| shared.change(|session| session.consider(offer)));
        let answer = match outcome {
            Some(Outcome::Taken(received)) => received,
            Some(Outcome::Failed | Outcome::Refused) => DECLINED,
            Some(Outcome::Unknown) | None => UNKNOWN,
        };
        send(&mut stream, &answer.to_le_bytes()).await?;
        shared.filter(|_| answer < DECLINED).map_or(Ok(()), |shared| shared.adopt(offer.number, stream))
    }

    pub(super) async fn keep_racing(&self, shared: &Shared) {
        let (Some(far), mut backoff) = (shared.far, Backoff::default()) else { return };
        let mut returns = Backoff::new(RETURN_PAUSES[0], RETURN_PAUSES[1]);
        loop {
            let has_asked_relay = matches!(lock(&shared.state).session.route(), Some(Route::Through(_)));
            let go_back = async {
                sleep(returns.pause()).await;
                let offer =
                    async { shared.offer(prove(connect(far, &self.credentials).await?).await?).await };
                Box::pin(in_time(far, offer)).await
            };
            tokio::select! {
                () = shared.doubted.notified() => {}
                _ = go_back, if has_asked_relay => continue,
            }
            if !lock(&shared.state).session.is_troubled() {
                backoff.reset();
            }
            while shared.wants_path() {
                let attempt = async { in_time(far, shared.offer(self.race(far, Some(shared)).await?)).await };
                if let Err(error) = Box::pin(attempt).await {
                    tracing::debug!("a stream has no new path: {error}");
                    let is_refused = error.kind() == ErrorKind::ConnectionRefused;
                    let outcome = if is_refused { Outcome::Refused } else { Outcome::Failed };
                    shared.change(|session| session.conclude(outcome));
                }
                sleep(backoff.pause()).await;
            }
        }
    }

    /// The first connection to open, for a new stream or to resume one. Only the direct one's failure is told.
    async fn race(&self, far: SocketAddr, resumed: Option<&Shared>) -> io::Result<Stream> {
        let direct = async {
            let outcome = async { self.shake_hands(dial(far).await?, Route::Direct, resumed).await }.await;
            // That is no word from the far machine.
            if self.uses_relays && outcome.as_ref().is_err_and(is_unreachable) {
                sleep(Duration::from_nanos(2 * PATH_DOUBT)).await;
            }
            outcome
        };
        let race = async {
            tokio::select! {
                biased;
                outcome = direct => outcome,
                Some(stream) = self.race_relays(far, resumed), if self.uses_relays => Ok(stream),
            }
        };
        in_time(far, race).await
    }

    async fn race_relays(&self, far: SocketAddr, resumed: Option<&Shared>) -> Option<Stream> {
        let known = self.known_relay(far);
        let is_in_doubt = resumed.is_some() || known.is_some();
        sleep(Duration::from_nanos(if is_in_doubt { PATH_LOOK / 4 } else { PATH_DOUBT })).await;
        let relays = known.into_iter().chain(self.draw_relays(far)).zip(RELAY_TURNS);
        let tries = Vec::from_iter(relays.map(|(relay, turn)| {
            Box::pin(async move {
                sleep(Duration::from_nanos(turn * PATH_LOOK)).await;
                check_need(resumed)?;
                self.shake_hands(self.dial_through(relay, far).await?, Route::Through(relay), resumed).await
            })
        }));
        if tries.is_empty() { None } else { Some(select_ok(tries).await.ok()?.0) }
    }

    async fn shake_hands(
        &self,
        socket: TcpStream,
        route: Route,
        resumed: Option<&Shared>,
    ) -> io::Result<Stream> {
        let turn = if resumed.is_some() { self.handshakes.acquire().await.ok() } else { None };
        // A machine that was only held up has by now answered on the old path too, and is spared the handshake.
        check_need(resumed)?;
        let stream = match route {
            Route::Direct => secure(socket, &self.credentials).await?,
            _ => encrypt(socket, &self.credentials).await?.by(route),
        };
        drop(turn);
        if resumed.is_some() { prove(stream).await } else { Ok(stream) }
    }
}

fn is_unreachable(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::HostUnreachable | ErrorKind::NetworkUnreachable)
}

fn check_need(resumed: Option<&Shared>) -> io::Result<()> {
    resumed
        .is_none_or(Shared::wants_path)
        .then_some(())
        .ok_or_else(|| io::Error::other("it needs none any more"))
}

async fn send(stream: &mut Stream, bytes: &[u8]) -> io::Result<()> {
    stream.write_all(bytes).await?;
    stream.flush().await
}

async fn read_proof(stream: &mut Stream) -> io::Result<()> {
    stream.read_exact(&mut vec![0; PROOF.len()]).await.map(drop)
}

async fn prove(mut stream: Stream) -> io::Result<Stream> {
    send(&mut stream, &[&RESUMPTION_GREETING.to_le_bytes()[..], &PROOF].concat()).await?;
    read_proof(&mut stream).await.map(|()| stream)
}

impl Shared {
    fn wants_path(&self) -> bool {
        lock(&self.state).session.wants_path()
    }

    async fn offer(&self, mut stream: Stream) -> io::Result<()> {
        let offer = self.act(None, |session| session.offer());
        let words = [self.end.other().0, offer.number, offer.received].map(u64::to_le_bytes);
        send(&mut stream, words.as_flattened()).await?;
        let outcome = match stream.read_u64_le().await? {
            UNKNOWN => Outcome::Unknown,
            DECLINED => Outcome::Failed,
            received => Outcome::Taken(received),
        };
        self.change(|session| session.conclude(outcome));
        if matches!(outcome, Outcome::Taken(_)) { self.adopt(offer.number, stream) } else { Ok(()) }
    }

    fn adopt(&self, number: u64, stream: Stream) -> io::Result<()> {
        tracing::debug!(far = ?self.far, route = ?stream.route(), "a stream has a new path");
        // Under the lock, so that an owner who is told of the socket finds it in place.
        self.change(|session| (self.prepare)(stream).map(|stream| session.adopt(number, Box::new(stream))))
    }
}

//! Finding a path for a stream, from either end.

use std::collections::HashSet;
use std::future::ready;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::poll_fn;
use kahn_protocol::limits::{PATH_DOUBT, PATH_LOOK};
use kahn_retry::Backoff;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout_at};

use super::relay::{Target, is_routed};
use super::session::{Offer, Outcome, Path, Session, Standing};
use super::watch::{Sounding, Watch};
use super::{End, Shared, Streams, lock};
use crate::connect::{connect, dial, encrypt, in_time, secure};
use crate::{Route, Stream, tcp};

/// The first four bytes of a connection for [`Streams::resume`]. As the length of another greeting it is too great.
pub const RESUMPTION_GREETING: u32 = u32::from_le_bytes(*b"rsm\xf1");
/// A new path first carries this each way, since some drop only large packets.
static PROOF: [u8; 16 << 10] = [0; _];
/// Answers, in place of an offset.
const UNKNOWN: u64 = u64::MAX;
const DECLINED: u64 = u64::MAX - 1;
/// The bounds of the pause after which a relayed stream tries the direct way again.
const RETURN_PAUSES: [Duration; 2] = [Duration::from_secs(5), Duration::from_secs(60)];

impl Streams {
    /// Like [`connect`](crate::connect), but through a relay if the member doesn't answer.
    pub async fn connect(self: &Arc<Self>, far: SocketAddr) -> io::Result<Stream> {
        // Boxed, since handshakes are large and the caller's future may last long.
        Box::pin(self.race(far, None)).await
    }

    /// Hands a connection to the stream that it is meant for. Its greeting has been read.
    pub async fn resume(&self, mut stream: Stream) -> io::Result<()> {
        if stream.route() != Route::Direct {
            self.raise_alarm();
        }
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

    pub(super) async fn keep_racing(self: &Arc<Self>, shared: &Shared) {
        let (Some(far), mut backoff) = (shared.far, Backoff::default()) else { return };
        let mut returns = Backoff::new(RETURN_PAUSES[0], RETURN_PAUSES[1]);
        loop {
            let has_asked_relay = matches!(lock(&shared.state).session.route(), Some(Route::Through(_)));
            if !has_asked_relay {
                returns.reset();
            }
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
                if let Err(error) = Box::pin(self.renew_path(far, shared)).await {
                    tracing::debug!("a stream has no new path: {error}");
                    let is_refused = error.kind() == ErrorKind::ConnectionRefused;
                    let outcome = if is_refused { Outcome::Refused } else { Outcome::Failed };
                    shared.change(|session| session.conclude(outcome));
                }
                sleep(backoff.pause()).await;
            }
        }
    }

    async fn renew_path(self: &Arc<Self>, far: SocketAddr, shared: &Shared) -> io::Result<()> {
        let recovery = async {
            while shared.wants_path() {
                sleep(Duration::from_nanos(PATH_LOOK)).await;
            }
        };
        let stream = tokio::select! { stream = self.race(far, Some(shared)) => stream?, () = recovery => return Ok(()) };
        let (left, route) = (lock(&shared.state).session.standing(), stream.route());
        in_time(far, shared.offer(stream)).await?;
        if let Standing::Doubted(Some(dead)) = left
            && dead != route
        {
            let beside = self.all().into_iter().filter(|it| it.far == Some(far) && it.end != shared.end);
            let followers = beside.filter(|it| *lock(&it.standing) == Standing::Sound(dead));
            followers.for_each(|it| it.act(None, Session::follow));
        }
        Ok(())
    }

    /// The first connection to open, for a new stream or to resume one. Only the direct one's failure is told.
    async fn race(self: &Arc<Self>, far: SocketAddr, resumed: Option<&Shared>) -> io::Result<Stream> {
        if self.address.is_none() || !is_routed(far) {
            return in_time(far, async { self.shake_hands(dial(far).await?, Route::Direct, resumed).await })
                .await;
        }
        let is_relayed = |standing| matches!(standing, Standing::Sound(route) if route != Route::Direct);
        let (follows, dialled) =
            (resumed.is_none() && self.members(is_relayed).contains(&far), OnceLock::new());
        let direct = async {
            // A first connection carries no proof, so it would open on a path that drops only large packets.
            if follows {
                sleep(Duration::from_nanos(PATH_DOUBT)).await;
            }
            match dial(far).await {
                Ok(socket) => {
                    _ = dialled.set(socket.as_fd().try_clone_to_owned()?);
                    self.shake_hands(socket, Route::Direct, resumed).await
                }
                Err(error) => {
                    // That is no word from the far machine.
                    if is_unreachable(&error) {
                        sleep(Duration::from_nanos(2 * PATH_DOUBT)).await;
                    }
                    Err(error)
                }
            }
        };
        let relayed = async {
            if resumed.is_some() {
                sleep(Duration::from_nanos(PATH_LOOK / 10)).await;
            } else if !follows {
                self.await_silence(&dialled).await;
            }
            self.race_relays(far, resumed, !follows).await
        };
        let race = async {
            tokio::select! { biased; outcome = direct => outcome, stream = relayed => Ok(stream) }
        };
        in_time(far, race).await
    }

    /// A relay is tried only if the far member was heard both just before a direct dial and just after it. One that was
    /// held up for a while thus gets a direct path, or keeps its old one.
    async fn race_relays(self: &Arc<Self>, far: SocketAddr, resumed: Option<&Shared>, dials: bool) -> Stream {
        let (target, (routes, mut chosen)) = (&Target::Member(far), mpsc::unbounded_channel());
        let open = |route| async move {
            check_need(resumed)?;
            let socket = match route {
                Route::Through(relay) => self.dial_through(relay, target).await?,
                _ => dial(far).await?,
            };
            self.shake_hands(socket, route, resumed).await
        };
        let choose = async {
            let pause = Duration::from_nanos(PATH_LOOK / 2);
            let mut pauses = Backoff::new(pause, Duration::from_nanos(PATH_DOUBT));
            let mut tried = HashSet::new();
            loop {
                let mut stale_at = Instant::now() + Duration::from_nanos(PATH_DOUBT);
                if dials {
                    self.search(target, None).next().await;
                    _ = routes.send(Route::Direct);
                    stale_at = Instant::now() + Duration::from_nanos(PATH_DOUBT);
                    sleep(pause).await;
                }
                let mut search = self.search(target, None);
                while let Ok(relay) = timeout_at(stale_at, search.next()).await
                    && Instant::now() < stale_at
                {
                    if tried.insert(relay) {
                        _ = routes.send(Route::Through(relay));
                        sleep(pauses.pause()).await;
                    }
                }
            }
        };
        let tries = poll_fn(|context| chosen.poll_recv(context)).map(|route| Box::pin(open(route)));
        let mut opened = tries.buffer_unordered(usize::MAX).filter_map(|outcome| ready(outcome.ok()));
        tokio::select! { Some(stream) = opened.next() => stream, never = choose => never }
    }

    /// A handshake that is only slow, as when a whole cluster starts, is no reason for two more.
    async fn await_silence(&self, dialled: &OnceLock<OwnedFd>) {
        let (mut watch, unanswered) =
            (Watch::default(), Sounding::Waiting { answered: 0, round_trip: Duration::ZERO });
        loop {
            watch.look(Some(dialled.get().map_or(unanswered, tcp::sound)), false, self.patience());
            if watch.was_silent() {
                return;
            }
            sleep(Duration::from_nanos(PATH_LOOK)).await;
        }
    }

    async fn shake_hands(
        &self,
        socket: TcpStream,
        route: Route,
        resumed: Option<&Shared>,
    ) -> io::Result<Stream> {
        let turns = &self.handshakes[usize::from(route != Route::Direct)];
        let turn = if resumed.is_some() { turns.acquire().await.ok() } else { None };
        // A machine that was only held up has by now answered on the old path too, and is spared the handshake.
        check_need(resumed)?;
        let stream = match route {
            Route::Direct => secure(socket, &self.credentials).await?,
            _ => encrypt(socket, &self.credentials).await?.by(route),
        };
        drop(turn);
        if resumed.is_some() && route != Route::Direct {
            self.raise_alarm();
        }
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

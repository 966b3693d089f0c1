//! Streams that outlive their connections. Each byte is delivered once and in order, or the stream ends.
//!
//! When a stream's connection is reset, or the far machine leaves bytes unanswered for 300 ms, either end dials a fresh
//! one. The old one stays in use until that has been taken. A stream ends when:
//!
//! - the far end has dropped it, or another process has that address;
//! - its connection has broken, and the far machine refuses a new one;
//! - it has had no sound path for 16 s, or no room at the far end for a minute;
//! - its connection has broken with bytes that it had no room to keep. On loopback it keeps none.
//!
//! `session` has the protocol, `race` the dialling, and `relay` the paths through other members. The design is explained in `journal/decisions/resumable-streams.md`.

mod race;
mod relay;
mod sending;
mod session;
#[cfg(test)]
mod simulation;
mod watch;

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use kahn_protocol::limits::PATH_LOOK;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore};
use tokio::task::AbortHandle;
use tokio::time::sleep;

pub use self::race::RESUMPTION_GREETING;
pub use self::relay::RELAY_GREETING;
use self::sending::Allowance;
pub use self::sending::Piece;
pub use self::session::Path;
use self::session::Session;
pub use self::watch::Sounding;
use crate::{Credentials, Route, Stream};

const MOST_HANDSHAKES: usize = 32;

impl Path for Stream {
    fn sound(&self) -> Sounding {
        crate::tcp::sound(self)
    }

    fn route(&self) -> Route {
        self.1
    }
}

impl Path for Box<dyn Path> {
    fn sound(&self) -> Sounding {
        (**self).sound()
    }

    fn route(&self) -> Route {
        (**self).route()
    }
}

/// One end of one stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct End(u64);

impl End {
    /// For the end that opens a stream. Each try needs a new one, or a late try could bring a dropped stream back.
    pub fn random() -> Self {
        Self(getrandom::u64().expect("the system has random numbers") | 1)
    }

    /// The other end of the same stream.
    pub fn other(self) -> Self {
        Self(self.0 ^ 1)
    }
}

/// A process's streams.
pub struct Streams {
    credentials: Credentials,
    address: Option<SocketAddr>,
    uses_relays: bool,
    relayed: Semaphore,
    open: Mutex<HashMap<End, Arc<Shared>>>,
    allowance: Allowance,
    handshakes: Semaphore,
}

/// How a stream begins.
pub struct Opening {
    /// This end.
    pub end: End,
    /// Where the far process listens. Without that, the stream ends with its first path.
    pub far: Option<SocketAddr>,
    /// Whether to keep bytes until they have been read. That is not worth while where connections do not break.
    pub keeps: bool,
}

type Prepare = Box<dyn Fn(Stream) -> io::Result<Stream> + Send + Sync>;

impl Streams {
    /// Those of a process that listens at an address. They and those that it relays keep no more than `memory`.
    /// The current runtime looks after them.
    pub fn new(credentials: Credentials, address: SocketAddr, memory: u64, uses_relays: bool) -> Arc<Self> {
        let streams = Arc::new(Self {
            address: Some(address),
            allowance: Allowance::new(memory as usize),
            uses_relays,
            ..Self::unreachable(credentials)
        });
        tokio::spawn(keep_looking(Arc::downgrade(&streams)));
        streams
    }

    /// Those of a process that nobody can dial. Each ends with its connection.
    pub fn for_client(credentials: Credentials) -> Arc<Self> {
        Arc::new(Self::unreachable(credentials))
    }

    fn unreachable(credentials: Credentials) -> Self {
        Self {
            credentials,
            address: None,
            uses_relays: false,
            relayed: Semaphore::new(relay::MOST_RELAYED),
            open: Mutex::default(),
            allowance: Allowance::default(),
            handshakes: Semaphore::new(MOST_HANDSHAKES),
        }
    }

    /// Where the process listens, which the far end of each stream must be told.
    pub fn address(&self) -> Option<SocketAddr> {
        self.address
    }

    /// Begins a stream whose connections the current runtime watches.
    pub fn watched(self: &Arc<Self>, end: End, far: Option<SocketAddr>, first: Stream) -> Resumable {
        let (runtime, opening) = (Handle::current(), Opening { end, far, keeps: first.is_encrypted() });
        self.open(opening, Box::new(first), move |stream| {
            let _entered = runtime.enter();
            stream.into_this_runtime()
        })
    }

    /// Begins a stream on its first path. `prepare` readies each later connection for the stream's owner.
    pub fn open(
        self: &Arc<Self>,
        Opening { end, far, keeps }: Opening,
        first: Box<dyn Path>,
        prepare: impl Fn(Stream) -> io::Result<Stream> + Send + Sync + 'static,
    ) -> Resumable {
        let far = self.address.and(far);
        let allowance = if keeps && far.is_some() { self.allowance.clone() } else { Allowance::default() };
        let session = Session::new(first, end.0 & 1 == 1, far.map(|_| allowance));
        let shared = Arc::new(Shared {
            end,
            far,
            route: Mutex::new(session.sound_route()),
            state: Mutex::new(State { session, owner: Waker::noop().clone() }),
            prepare: Box::new(prepare),
            doubted: Notify::new(),
        });
        lock(&self.open).insert(end, shared.clone());
        let (streams, raced) = (self.clone(), shared.clone());
        let racer = tokio::spawn(async move { streams.keep_racing(&raced).await });
        Resumable { streams: self.clone(), shared, racer: racer.abort_handle() }
    }

    /// Frees the memory of all that they keep. Until that has been read, a break ends the stream.
    pub fn forget(&self) {
        self.all().iter().for_each(|shared| shared.act(None, Session::forget));
    }

    fn all(&self) -> Vec<Arc<Shared>> {
        lock(&self.open).values().cloned().collect()
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}

struct State {
    session: Session<Box<dyn Path>>,
    owner: Waker,
}

struct Shared {
    end: End,
    far: Option<SocketAddr>,
    /// As of the last look or change. The state may be locked for long.
    route: Mutex<Option<Route>>,
    state: Mutex<State>,
    prepare: Prepare,
    doubted: Notify,
}

impl Shared {
    fn act<T>(&self, owner: Option<&Waker>, act: impl FnOnce(&mut Session<Box<dyn Path>>) -> T) -> T {
        let mut state = lock(&self.state);
        owner.into_iter().for_each(|owner| state.owner.clone_from(owner));
        let outcome = act(&mut state.session);
        if state.session.wants_path() {
            self.doubted.notify_one();
        }
        outcome
    }

    /// For others than the owner, who is then woken.
    fn change<T>(&self, change: impl FnOnce(&mut Session<Box<dyn Path>>) -> T) -> T {
        let outcome = self.act(None, change);
        let state = lock(&self.state);
        *lock(&self.route) = state.session.sound_route();
        let owner = state.owner.clone();
        drop(state);
        owner.wake();
        outcome
    }

    fn look(&self) {
        // An owner that is reading or writing can hold the lock for long, on a busy machine.
        let Ok(mut state) = self.state.try_lock() else { return };
        let State { session, owner } = &mut *state;
        if session.needs_looks() {
            session.look(&mut Context::from_waker(owner));
            *lock(&self.route) = session.sound_route();
            if session.wants_path() {
                self.doubted.notify_one();
            }
            let owner = session.has_ended().then(|| owner.clone());
            drop(state);
            owner.into_iter().for_each(Waker::wake);
        }
    }
}

/// One task for all, and never woken by a write: a task for each stream cost a sixth more CPU.
async fn keep_looking(streams: Weak<Streams>) {
    loop {
        sleep(Duration::from_nanos(PATH_LOOK)).await;
        let Some(streams) = streams.upgrade() else { return };
        streams.all().iter().for_each(|shared| shared.look());
    }
}

/// One end of a stream. Its owner must keep reading, and write whenever it is woken. Only the last waker is kept.
///
/// Once it is dropped, the far end's reads fail with `UnexpectedEof`. Flush it first.
pub struct Resumable {
    streams: Arc<Streams>,
    shared: Arc<Shared>,
    racer: AbortHandle,
}

impl Resumable {
    /// Queues bytes for [`Resumable::poll_write`].
    pub fn push(&self, piece: impl Piece + 'static) {
        self.shared.act(None, |session| session.push(Box::new(piece)));
    }

    /// Makes one write of what is queued, and returns its length. It returns 0 once the path has everything.
    pub fn poll_write(&self, context: &mut Context) -> Poll<io::Result<usize>> {
        self.shared.act(Some(context.waker()), |session| session.poll_write(context))
    }

    /// Writes until the path has everything.
    pub fn poll_flush(&self, context: &mut Context) -> Poll<io::Result<()>> {
        while std::task::ready!(self.poll_write(context))? > 0 {}
        Poll::Ready(Ok(()))
    }
}

impl AsyncRead for &Resumable {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.shared.act(Some(context.waker()), |session| session.poll_read(context, into))
    }
}

/// For an owner that writes and reads by turns. While it waits to read, it sends again what a new path needs.
impl AsyncRead for Resumable {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        _ = Resumable::poll_flush(&self, context)?;
        Pin::new(&mut &*self).poll_read(context, into)
    }
}

/// A write takes a copy of all that it is given, so only flushing waits.
impl AsyncWrite for Resumable {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.push(bytes.to_vec());
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Resumable::poll_flush(&self, context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.poll_flush(context)
    }
}

impl Drop for Resumable {
    fn drop(&mut self) {
        self.racer.abort();
        self.shared.act(None, Session::close);
        lock(&self.streams.open).remove(&self.shared.end);
    }
}

//! Streams that outlive their connections. Each byte is delivered once and in order, or the stream ends.
//!
//! When a stream's connection is reset, or the far machine leaves bytes unanswered for 300 ms, either end dials a fresh
//! one, directly and through a member that hears the other. The old one stays in use until that has been taken. A stream ends when:
//!
//! - the far end has dropped it, or another process has that address;
//! - its connection has broken, and the far machine refuses a new one;
//! - it has had no sound path for 16 s, or no room at the far end for a minute;
//! - its connection has broken with bytes that it had no room to keep. On loopback it keeps none.
//!
//! `session` has the protocol, `race` the dialling, `relay` the paths through other members, `witnesses` the choice of
//! those, and `servers` their use for the store. The design is explained in `journal/decisions/resumable-streams.md`.

mod race;
mod relay;
mod sending;
mod servers;
mod session;
#[cfg(test)]
mod simulation;
mod watch;
mod witnesses;

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, Weak};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use kahn_protocol::limits::{PATH_DOUBT, PATH_LOOK};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore, mpsc};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep};

pub use self::race::RESUMPTION_GREETING;
pub use self::relay::RELAY_GREETING;
use self::relay::Target;
use self::sending::Allowance;
pub use self::sending::Piece;
pub use self::servers::{Lease, Servers};
pub use self::session::Path;
use self::session::{Session, Standing};
pub use self::watch::Sounding;
use self::witnesses::Witnesses;
use crate::{Credentials, Route, Stream};

const MOST_HANDSHAKES: usize = 32;
/// Long enough for the tokens that one dead path has held up to come to the next.
const ALARM: Duration = Duration::from_secs(1);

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
    witnesses: Witnesses,
    /// The targets that it is trying for others, and who has asked.
    sought: Mutex<HashMap<Target, Vec<mpsc::Sender<Target>>>>,
    servers: OnceLock<&'static Servers>,
    relayed: Semaphore,
    /// When it last needed a relay, or was needed as one.
    alarmed_at: Mutex<Option<Instant>>,
    open: Mutex<HashMap<End, Arc<Shared>>>,
    allowance: Allowance,
    /// For direct paths and relayed ones, since the first may all hang.
    handshakes: [Semaphore; 2],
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
    pub fn new(credentials: Credentials, address: SocketAddr, memory: u64) -> Arc<Self> {
        let streams = Arc::new(Self {
            address: Some(address),
            allowance: Allowance::new(memory as usize),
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
            witnesses: Witnesses::default(),
            sought: Mutex::default(),
            servers: OnceLock::new(),
            relayed: Semaphore::new(relay::MOST_RELAYED),
            alarmed_at: Mutex::default(),
            open: Mutex::default(),
            allowance: Allowance::default(),
            handshakes: [(); 2].map(|()| Semaphore::new(MOST_HANDSHAKES)),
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
            standing: Mutex::new(session.standing()),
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

    /// Paths seldom die alone. Streams would find that out one after another, as tokens reach them, and their waits would
    /// add up. So once a relay has been needed, all are tried at once, and are doubted sooner.
    fn raise_alarm(&self) {
        *lock(&self.alarmed_at) = Some(Instant::now());
        for shared in self.all() {
            if let Ok(State { session, owner }) = shared.state.try_lock().as_deref_mut() {
                session.probe(&mut Context::from_waker(owner));
            }
        }
    }

    fn patience(&self) -> u64 {
        if lock(&self.alarmed_at).is_some_and(|at| at.elapsed() < ALARM) { PATH_LOOK / 2 } else { PATH_DOUBT }
    }

    /// The members on other machines to which some stream stands so.
    fn members(&self, test: impl Fn(Standing) -> bool) -> BTreeSet<SocketAddr> {
        let open = lock(&self.open);
        let fars =
            open.values().filter(|shared| test(*lock(&shared.standing))).filter_map(|shared| shared.far);
        fars.filter(|&far| relay::is_routed(far) && Some(far) != self.address).collect()
    }

    fn heard(&self) -> BTreeSet<SocketAddr> {
        self.members(|standing| standing == Standing::Sound(Route::Direct))
    }

    fn doubted(&self) -> BTreeSet<SocketAddr> {
        self.members(|standing| matches!(standing, Standing::Doubted(_)))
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
    standing: Mutex<Standing>,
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
        *lock(&self.standing) = state.session.standing();
        let owner = state.owner.clone();
        drop(state);
        owner.wake();
        outcome
    }

    fn look(&self, patience: u64) {
        // An owner that is reading or writing can hold the lock for long, on a busy machine.
        let Ok(mut state) = self.state.try_lock() else { return };
        let State { session, owner } = &mut *state;
        let needs_look = session.needs_looks();
        if needs_look {
            session.look(&mut Context::from_waker(owner), patience);
        }
        *lock(&self.standing) = session.standing();
        if needs_look {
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
        let patience = streams.patience();
        streams.all().iter().for_each(|shared| shared.look(patience));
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

//! Connections to the store's servers, which go through another member while only that reaches them.
//!
//! A server is doubted when a dial fails or is late, or a socket falls silent. If a witness then hears it, and one more
//! dial fails, its sockets are reset, and new ones go through that witness. Calls fail and are made again, as when a
//! server restarts. Every half second the relay must still hear it, and the direct way is tried.

use std::collections::BTreeMap;
use std::io;
use std::net::{Shutdown, SocketAddr};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::{Arc, Mutex, OnceLock, Weak};
use std::time::Duration;

use futures_util::future::BoxFuture;
use kahn_protocol::limits::{CONNECT_TIMEOUT, HEARTBEAT, PATH_DOUBT, PATH_LOOK};
use socket2::SockRef;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use super::relay::Target;
use super::watch::Watch;
use super::{Streams, lock};
use crate::tcp;

/// The servers that a process has been configured with, by host and port. It relays to no others.
pub struct Servers {
    dial: fn(String) -> BoxFuture<'static, io::Result<TcpStream>>,
    ways: Mutex<BTreeMap<String, Arc<Way>>>,
    relays: OnceLock<(Arc<Streams>, Handle)>,
}

/// Keep it with its socket.
pub struct Lease {
    _socket: Option<Arc<OwnedFd>>,
}

/// A socket, the relay that it goes through, and its silence.
type Leased = (Weak<OwnedFd>, Option<SocketAddr>, Watch);

#[derive(Default)]
struct Way {
    relay: watch::Sender<Option<SocketAddr>>,
    sockets: Mutex<Vec<Leased>>,
    doubted: Notify,
}

impl Servers {
    /// `dial` makes a direct connection.
    pub const fn new(dial: fn(String) -> BoxFuture<'static, io::Result<TcpStream>>) -> Self {
        Self { dial, ways: Mutex::new(BTreeMap::new()), relays: OnceLock::new() }
    }

    /// Counts a server among them.
    pub fn add(&'static self, name: &str) {
        let mut ways = lock(&self.ways);
        if !ways.contains_key(name) {
            self.begin_tending(name, ways.entry(name.into()).or_default());
        }
    }

    /// From now on this process asks its peers to relay, and relays for them. The current runtime sees to that.
    pub fn share_with(&'static self, streams: &Arc<Streams>) {
        let ways = lock(&self.ways);
        streams.servers.get_or_init(|| self);
        if self.relays.set((streams.clone(), Handle::current())).is_ok() {
            ways.iter().for_each(|(name, way)| self.begin_tending(name, way));
        }
    }

    /// Connects to any server. Only those that were added can be relayed.
    pub async fn dial(&self, name: &str) -> io::Result<(TcpStream, Lease)> {
        let Some(way) = lock(&self.ways).get(name).cloned() else {
            return Ok(((self.dial)(name.into()).await?, Lease { _socket: None }));
        };
        let mut relays = way.relay.subscribe();
        loop {
            let relay = *relays.borrow_and_update();
            let attempt = async {
                match relay.zip(self.relays.get()) {
                    Some((relay, (streams, _))) => {
                        Box::pin(streams.dial_through(relay, &Target::Server(name.into()))).await
                    }
                    None => (self.dial)(name.into()).await,
                }
            };
            let change = async {
                while timeout(Duration::from_nanos(PATH_DOUBT), relays.changed()).await.is_err() {
                    way.doubted.notify_one();
                }
            };
            let stream = tokio::select! {
                stream = attempt => stream.inspect_err(|_| way.doubted.notify_one())?,
                () = change => continue,
            };
            let (socket, mut sockets) = (Arc::new(stream.as_fd().try_clone_to_owned()?), lock(&way.sockets));
            sockets.retain(|(socket, ..)| socket.strong_count() > 0);
            sockets.push((Arc::downgrade(&socket), relay, Watch::default()));
            return Ok((stream, Lease { _socket: Some(socket) }));
        }
    }

    /// For another member.
    pub(super) async fn dial_own(&self, name: &str) -> io::Result<TcpStream> {
        let is_own = lock(&self.ways).contains_key(name);
        if is_own { (self.dial)(name.into()).await } else { Err(io::ErrorKind::PermissionDenied.into()) }
    }

    fn begin_tending(&'static self, name: &str, way: &Arc<Way>) {
        if let Some((streams, runtime)) = self.relays.get() {
            runtime.spawn(self.tend(streams, name.into(), way.clone()));
        }
    }

    async fn tend(&self, streams: &Arc<Streams>, name: String, way: Arc<Way>) {
        let target = Target::Server(name.clone());
        loop {
            let used = *way.relay.borrow();
            tokio::select! {
                () = way.doubted.notified() => {}
                () = way.falls_silent() => {}
                () = sleep(Duration::from_nanos(HEARTBEAT)), if used.is_some() => {}
            }
            let (began, mut search) = (Instant::now(), streams.search(&target, used));
            let mut relay = timeout(Duration::from_nanos(CONNECT_TIMEOUT), search.next()).await.ok();
            // What the witness took allows for a far server, and for a machine or a link that is busy.
            let patience = Duration::from_nanos(PATH_LOOK) + began.elapsed();
            if relay.is_some() && matches!(timeout(patience, (self.dial)(name.clone())).await, Ok(Ok(_)))
                || used.is_none() && way.is_answered()
            {
                relay = None;
            }
            if relay != used {
                match relay {
                    Some(relay) => tracing::info!("{name} is reached through worker {relay}"),
                    None => tracing::info!("{name} is dialled directly again"),
                }
                way.relay.send_replace(relay);
                way.look();
                // Else a call would find one server after another silent.
                let ways = lock(&self.ways);
                ways.values().filter(|it| *it.relay.borrow() == used).for_each(|it| it.doubted.notify_one());
            }
        }
    }
}

impl Way {
    async fn falls_silent(&self) {
        loop {
            sleep(Duration::from_nanos(PATH_LOOK)).await;
            if self.look() {
                return;
            }
        }
    }

    /// Resets the sockets that go another way. Returns whether one of the rest is silent.
    fn look(&self) -> bool {
        let (used, mut is_silent) = (*self.relay.borrow(), false);
        lock(&self.sockets).retain_mut(|(socket, relay, watch)| {
            let Some(socket) = socket.upgrade() else { return false };
            if *relay == used {
                watch.look(Some(tcp::sound(&socket)), false, PATH_DOUBT);
                is_silent |= watch.was_silent();
            } else {
                let socket = SockRef::from(&socket);
                _ = socket.set_linger(Some(Duration::ZERO)).and_then(|()| socket.shutdown(Shutdown::Both));
            }
            *relay == used
        });
        is_silent
    }

    /// A link that is only full loses a dial now and then, and must not have its puts begun again for that.
    fn is_answered(&self) -> bool {
        let sockets = lock(&self.sockets);
        let mut open = sockets.iter().filter_map(|(socket, ..)| socket.upgrade());
        open.any(|socket| tcp::since_answer(&socket) < Duration::from_nanos(PATH_DOUBT))
    }
}

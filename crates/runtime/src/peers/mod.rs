//! Streams that carry shards' messages between workers.
//!
//! A worker sends on whichever connection it has to the other, and opens one if there is none. If both open
//! one at once there are two, which does no harm. A task opens it, and from then on the lanes read and write it
//! themselves. Credit bounds what waits here, so a receiver always drains its socket.
//!
//! The design is explained in `journal/decisions/peer-connections.md`.

mod connection;
mod frames;
mod shared;
mod sockets;

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::sync::{Arc, Mutex, Weak};
use std::task::{Wake, Waker};
use std::time::{Duration, Instant};

use kahn_core::io::Input;
use kahn_protocol::ledger::WorkerId;
use kahn_protocol::limits;
use kahn_protocol::lives::Tenure;
use kahn_protocol::plan::Contact;
use kahn_retry::Backoff;
use kahn_shard::Letter;
use kahn_transport::{End, Opening, Path, Stream, Streams};
use tokio::runtime::Handle;

pub(crate) use self::connection::Connection;
use self::connection::Progress;
use self::shared::{Memory, Rings, Sharing};
use self::sockets::{Ready, Sockets};
use crate::inputs::Inputs;
use crate::lane::{Lanes, lock};
use crate::wire::{self, Greeting};

const DIAL_TIMEOUT: Duration = Duration::from_nanos(limits::DIAL_TIMEOUT);

#[derive(Default)]
struct Connections {
    by_key: HashMap<u64, Arc<Connection>>,
    /// The one that new runs take.
    by_peer: HashMap<WorkerId, Arc<Connection>>,
    /// Those to serve at the next poll, whatever their sockets say.
    paused: BTreeSet<u64>,
    last_key: u64,
}

impl Connections {
    fn add(&mut self, peers: &Arc<Peers>, peer: WorkerId) -> Arc<Connection> {
        self.last_key += 1;
        let waker = Waker::from(Arc::new(Bell(Arc::downgrade(peers), self.last_key)));
        let connection = Arc::new(Connection::new(self.last_key, peer, waker));
        self.by_key.insert(connection.key, connection.clone());
        self.by_peer.insert(peer, connection.clone());
        connection
    }

    fn remove(&mut self, connection: &Connection) {
        self.by_key.remove(&connection.key);
        if self.by_peer.get(&connection.peer).is_some_and(|known| known.key == connection.key) {
            self.by_peer.remove(&connection.peer);
        }
    }
}

/// Has the lanes serve the connection with this key.
struct Bell(Weak<Peers>, u64);

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.0.upgrade().into_iter().for_each(|peers| peers.serve_soon(self.1));
    }
}

/// The first socket of a stream, this end of that, and the rings if there are any.
type Opened = (Stream, End, Option<Memory>);

pub(crate) struct Peers {
    own: Contact,
    connections: Mutex<Connections>,
    pub sockets: Sockets,
    sharing: Sharing,
    pub streams: Arc<Streams>,
    runtime: Handle,
    inputs: Inputs,
    lanes: Weak<Lanes>,
}

impl Peers {
    pub fn new(own: Contact, streams: Arc<Streams>, inputs: Inputs, lanes: Weak<Lanes>) -> Arc<Self> {
        let (connections, runtime) = (Mutex::default(), Handle::current());
        let sockets = Sockets::new().expect("a worker that starts can open two more files");
        let sharing = Sharing::new(crate::memory::cap());
        Arc::new(Self { own, connections, sockets, sharing, streams, runtime, inputs, lanes })
    }

    /// The way to a worker. A run keeps the one that it first got: once that has ended it must not carry on over
    /// a new one, since messages may have been lost in between. With no run, nobody is told of that.
    pub fn connection(self: &Arc<Self>, run: Option<Tenure>, to: Contact) -> Arc<Connection> {
        let mut connections = lock(&self.connections);
        if let Some(open) = connections.by_peer.get(&to.id).filter(|open| open.enrol(run)) {
            return open.clone();
        }
        let connection = connections.add(self, to.id);
        connection.enrol(run);
        self.begin_dialling(connection.clone(), to);
        connection
    }

    /// Opens the connections that it lacks to the others among these workers, so that a new life here need not wait for them.
    pub fn warm(self: &Arc<Self>, workers: &[Contact]) {
        let mut connections = lock(&self.connections);
        for &to in workers {
            if to.id != self.own.id && !connections.by_peer.contains_key(&to.id) {
                self.begin_dialling(connections.add(self, to.id), to);
            }
        }
    }

    fn begin_dialling(self: &Arc<Self>, opening: Arc<Connection>, to: Contact) {
        let peers = self.clone();
        let is_near = self.own.address.ip() == to.address.ip();
        self.runtime.spawn(async move {
            let sharing = is_near.then_some(&peers.sharing);
            let opened = dial(peers.own, to, &peers.streams, sharing, DIAL_TIMEOUT).await;
            peers.open(&opening, to, opened);
        });
    }

    /// Takes a connection that another worker has opened.
    pub async fn accept(self: &Arc<Self>, mut stream: Stream, from: Contact, to: WorkerId, end: End) {
        if wire::write(&mut stream, &self.own.id).await.is_ok()
            && to == self.own.id
            && let Ok(memory) = self.sharing.answer(&mut stream).await
        {
            // The other may have opened it because the last one has ended, which this side has yet to notice.
            let connection = lock(&self.connections).add(self, from.id);
            self.open(&connection, from, Ok((stream, end, memory)));
        }
    }

    fn open(self: &Arc<Self>, connection: &Connection, far: Contact, opened: io::Result<Opened>) {
        let (peers, key) = (self.clone(), connection.key);
        let prepare = move |stream: Stream| {
            let stream = stream.into_polled()?;
            peers.sockets.add(&stream, key).map(|()| stream)
        };
        let opened = opened.and_then(|(stream, end, memory)| {
            let opening = Opening { end, far: Some(far.address), keeps: stream.is_encrypted() };
            let first: Box<dyn Path> = if let Some(memory) = memory {
                let (rings, way) = Rings::open(memory, stream)?;
                self.sockets.add_rings(&rings, key)?;
                Box::new(way)
            } else {
                Box::new(prepare(stream)?)
            };
            let lanes = self.lanes.upgrade().expect("lanes last as long as their worker");
            connection.open(self.streams.open(opening, first, prepare), lanes);
            // A lane may have been told of it too early, and the end of a stream takes a second read.
            connection.serve().and_then(|_| connection.serve())
        });
        self.check(connection, opened);
    }

    pub fn send(&self, connection: &Connection, run: Tenure, messages: impl Iterator<Item = (u32, Letter)>) {
        self.check(connection, connection.send(run, messages));
    }

    /// Serves the sockets that are ready now, unless another thread is polling them.
    pub fn poll(&self) {
        if !lock(&self.connections).by_key.is_empty()
            && let Some(poller) = self.sockets.try_poller()
        {
            self.serve(poller.wait(Duration::ZERO));
        }
    }

    pub fn serve(&self, ready: Ready) {
        let paused = std::mem::take(&mut lock(&self.connections).paused);
        for key in ready.keys().chain(paused) {
            let connection = lock(&self.connections).by_key.get(&key).cloned();
            if let Some(connection) = connection {
                self.check(&connection, connection.serve());
            }
        }
    }

    fn serve_soon(&self, key: u64) {
        lock(&self.connections).paused.insert(key);
        self.sockets.interrupt();
    }

    /// A connection that fails ends the runs that used it.
    fn check(&self, connection: &Connection, outcome: io::Result<Progress>) {
        match outcome {
            Ok(Progress::Blocked) => {}
            Ok(Progress::Paused) => self.serve_soon(connection.key),
            Err(error) => {
                tracing::debug!("the connection with worker {:x} failed: {error}", connection.peer);
                connection
                    .close()
                    .into_iter()
                    .for_each(|run| self.inputs.give(Input::PeerLost(run, connection.peer)));
                lock(&self.connections).remove(connection);
            }
        }
    }
}

/// No message is sent until the other has answered, so until then a failure loses nothing.
async fn dial(
    from: Contact,
    to: Contact,
    streams: &Arc<Streams>,
    sharing: Option<&Sharing>,
    timeout: Duration,
) -> io::Result<Opened> {
    let (give_up_at, mut backoff) = (Instant::now() + timeout, Backoff::default());
    loop {
        let attempt = async {
            let end = End::random();
            let greeting = Greeting::Shards { from, to: to.id, end: end.other() };
            let mut stream = wire::greet(streams.connect(to.address).await?, greeting).await?;
            if wire::read::<WorkerId>(&mut stream).await? != to.id {
                return Err(io::Error::from(io::ErrorKind::ConnectionRefused));
            }
            shared::offer(sharing, &mut stream).await.map(|memory| (stream, end, memory))
        };
        match attempt.await {
            Err(error) if error.kind() != io::ErrorKind::ConnectionRefused && Instant::now() < give_up_at => {
                tokio::time::sleep(backoff.pause()).await
            }
            outcome => return outcome,
        }
    }
}

#[cfg(test)]
mod tests {
    use kahn_transport::{Credentials, Listener};

    use super::*;

    /// Dials worker 7, at an address where connections are dropped for a while before a worker answers with this id.
    async fn dial_past(outage: Duration, timeout: Duration, id: WorkerId) -> io::Result<()> {
        let credentials = Credentials::generate();
        let listener = Listener::bind(([127, 0, 0, 1], 0).into(), credentials.clone()).await?;
        let to = Contact { id: 7, address: listener.local_addr() };
        let streams = Streams::for_client(credentials);
        let answering = async {
            let began = Instant::now();
            while began.elapsed() < outage {
                _ = wire::read_greeting(&mut listener.accept().await?).await?;
            }
            let mut stream = listener.accept().await?;
            _ = wire::read_greeting(&mut stream).await?;
            wire::write(&mut stream, &id).await.map(|()| stream)
        };
        tokio::try_join!(dial(Contact { id: 1, ..to }, to, &streams, None, timeout), answering).map(drop)
    }

    #[tokio::test]
    async fn dialling_rides_out_an_outage_until_its_timeout() {
        let outage = Duration::from_secs(2);
        let (brief, patient) =
            tokio::join!(dial_past(outage, outage / 8, 7), dial_past(outage, DIAL_TIMEOUT, 7));
        assert!(brief.is_err() && patient.is_ok(), "{brief:?}, {patient:?}");
    }

    #[tokio::test]
    async fn another_worker_at_the_address_is_a_refusal() {
        let error = dial_past(Duration::ZERO, DIAL_TIMEOUT, 8).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionRefused);
    }
}

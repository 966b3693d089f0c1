//! Connections that carry shards' messages between workers.
//!
//! A worker sends on whichever connection it has to the other, and opens one if there is none. If both open
//! one at once there are two, which does no harm. A lane writes to the socket itself, while its tokens are in
//! cache and without waking a thread; a task takes over when the socket is full. Credit bounds what waits
//! here, so a receiver always drains its socket.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::convert::Infallible;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::{Arc, Mutex, Weak};
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};

use bytes::{Buf, BufMut, Bytes};
use kahn_core::io::Input;
use kahn_process::Filling;
use kahn_protocol::ledger::{RunId, WorkerId};
use kahn_protocol::plan::Contact;
use kahn_shard::Message;
use kahn_transport::{Credentials, Stream};
use tokio::io::{AsyncReadExt, AsyncWrite, ReadHalf, WriteHalf};
use tokio::runtime::Handle;

use crate::inputs::Inputs;
use crate::lane::{Lanes, Mail, lock};
use crate::wire::{self, Greeting};

/// Messages are encoded, and handed to lanes, in lumps of about this size.
const LUMP_BYTES: usize = 256 << 10;
const CHUNKS_IN_A_WRITE: usize = 64;
/// How long a path may be dead before its run ends. The leader finds dead workers sooner, so this is only for
/// a fault between two. A large run has far more paths that may falter, and more to lose by a rollback.
const LEAST_PATIENCE: Duration = Duration::from_secs(5);
const PATIENCE_PER_WORKER: Duration = Duration::from_millis(40);
/// How long a connection may take to open. Nothing is lost meanwhile, and most that a run needs only later are
/// for probes, so it pays to wait far longer than for a dead path.
const LEAST_DIALLING: Duration = Duration::from_millis(2500);
const DIALLING_PER_WORKER: Duration = Duration::from_millis(150);
const REDIAL_AFTER: Duration = Duration::from_millis(100);

pub(crate) struct Peers {
    id: WorkerId,
    connections: Mutex<HashMap<WorkerId, Connection>>,
    credentials: Credentials,
    runtime: Handle,
    inputs: Inputs,
    lanes: Weak<Lanes>,
}

impl Peers {
    pub fn new(id: WorkerId, credentials: Credentials, inputs: Inputs, lanes: Weak<Lanes>) -> Arc<Self> {
        let (connections, runtime) = (Mutex::default(), Handle::current());
        Arc::new(Self { id, connections, credentials, runtime, inputs, lanes })
    }

    /// The way to the worker with this index in a run. A run keeps the one that it first got: after a break
    /// it must not carry on over a new connection, since messages may have been lost in between.
    pub fn connection(self: &Arc<Self>, run: RunId, workers: &[Contact], index: u32) -> Connection {
        let (mut connections, to) = (lock(&self.connections), workers[index as usize]);
        if let Some(open) = connections.get(&to.id).filter(|open| open.enrol(run, index)) {
            return open.clone();
        }
        let (peers, connection) = (self.clone(), Connection::new());
        connection.enrol(run, index);
        connections.insert(to.id, connection.clone());
        let (served, run_size) = (connection.clone(), workers.len() as u32);
        self.runtime.spawn(async move {
            let stream = dial(peers.id, to, &peers.credentials, run_size).await;
            peers.serve(to.id, served, stream).await;
        });
        connection
    }

    /// Serves a connection that another worker has opened, until it fails.
    pub async fn accept(&self, mut stream: Stream, from: WorkerId, to: WorkerId, patience: Duration) {
        if wire::write(&mut stream, &self.id).await.is_ok() && to == self.id {
            // The other may have opened it because the last one broke, which this side has yet to notice.
            let connection = Connection::new();
            lock(&self.connections).insert(from, connection.clone());
            self.serve(from, connection, stream.set_patience(patience).map(|()| stream)).await;
        }
    }

    async fn serve(&self, peer: WorkerId, connection: Connection, stream: io::Result<Stream>) {
        let carrying = async {
            let lanes = self.lanes.upgrade().expect("lanes last as long as their worker");
            let (reader, writer) = tokio::io::split(stream?);
            let receiving = lanes.receive_with(receive(reader, lanes.clone()));
            tokio::select! { failure = connection.drain(writer) => failure, end = receiving => end }
        };
        let Err(error) = carrying.await;
        tracing::debug!("the connection with worker {peer:x} failed: {error}");
        let users = std::mem::take(&mut *lock(&connection.0)).users;
        users.into_iter().flatten().for_each(|(run, worker)| self.inputs.give(Input::PeerLost(run, worker)));
        let mut connections = lock(&self.connections);
        if connections.get(&peer).is_some_and(|known| Arc::ptr_eq(&known.0, &connection.0)) {
            connections.remove(&peer);
        }
    }
}

/// No message is sent until the other has answered, so until then a failure loses nothing.
async fn dial(from: WorkerId, to: Contact, credentials: &Credentials, run_size: u32) -> io::Result<Stream> {
    let patience = LEAST_PATIENCE.max(PATIENCE_PER_WORKER * run_size);
    let give_up_at = Instant::now() + LEAST_DIALLING.max(DIALLING_PER_WORKER * run_size);
    loop {
        let attempt = async {
            let greeting = Greeting::Shards { from, to: to.id, patience };
            let mut stream = wire::connect(to, credentials, greeting).await?;
            stream.set_patience(patience)?;
            let is_meant = wire::read::<WorkerId>(&mut stream).await? == to.id;
            if is_meant { Ok(stream) } else { Err(io::Error::from(io::ErrorKind::ConnectionRefused)) }
        };
        match attempt.await {
            Err(error) if error.kind() != io::ErrorKind::ConnectionRefused && Instant::now() < give_up_at => {
                tokio::time::sleep(REDIAL_AFTER).await
            }
            outcome => return outcome,
        }
    }
}

#[derive(Clone)]
pub(crate) struct Connection(Arc<Mutex<Outgoing>>);

#[derive(Default)]
struct Outgoing {
    /// The runs to tell if it breaks, with the worker's index in each. `None` once it has.
    users: Option<BTreeMap<RunId, u32>>,
    unwritten: VecDeque<Bytes>,
    /// The socket, and the task to wake when it has room.
    open: Option<(WriteHalf<Stream>, Waker)>,
    error: Option<io::Error>,
}

impl Connection {
    fn new() -> Self {
        Self(Arc::new(Mutex::new(Outgoing { users: Some(BTreeMap::new()), ..Outgoing::default() })))
    }

    /// Returns false if the connection has broken.
    fn enrol(&self, run: RunId, index: u32) -> bool {
        lock(&self.0).users.as_mut().map(|users| users.insert(run, index)).is_some()
    }

    /// Sends messages, each to a thread. Long tokens follow their frame, uncopied.
    pub fn send(&self, run: RunId, messages: Vec<(u32, Message)>) {
        let (mut chunks, mut frames) = (vec![], vec![]);
        for (thread, mut message) in messages {
            wire::encode(&mut frames, &(run, thread, &message));
            let tokens = message.batch_mut().map_or(&[][..], |batch| batch.long_tokens());
            if !tokens.is_empty() || frames.len() >= LUMP_BYTES {
                chunks.push(Bytes::from(std::mem::take(&mut frames).into_boxed_slice()));
                chunks.extend(tokens.iter().cloned().map(Bytes::from_owner));
            }
        }
        chunks.extend((!frames.is_empty()).then(|| Bytes::from(frames.into_boxed_slice())));
        let mut outgoing = lock(&self.0);
        if outgoing.users.is_none() {
            return;
        }
        let was_blocked = !outgoing.unwritten.is_empty();
        outgoing.unwritten.extend(chunks);
        if !was_blocked && let Poll::Ready(Err(error)) = outgoing.write() {
            outgoing.error = Some(error);
            outgoing.open.iter().for_each(|(_, task)| task.wake_by_ref());
        }
    }

    /// Lends the socket to the lanes, and writes what they leave, until that fails.
    async fn drain(&self, writer: WriteHalf<Stream>) -> io::Result<Infallible> {
        let mut writer = Some(writer);
        poll_fn(|context| {
            let mut outgoing = lock(&self.0);
            if let Some(writer) = writer.take() {
                outgoing.open = Some((writer, context.waker().clone()));
            }
            match outgoing.error.take().map_or_else(|| outgoing.write(), |error| Poll::Ready(Err(error))) {
                Poll::Ready(Err(error)) => Poll::Ready(Err(error)),
                _ => Poll::Pending,
            }
        })
        .await
    }
}

impl Outgoing {
    /// Writes as much as the socket takes now.
    fn write(&mut self) -> Poll<io::Result<()>> {
        let Some((writer, task)) = &mut self.open else { return Poll::Pending };
        let context = &mut Context::from_waker(task);
        while !self.unwritten.is_empty() {
            let slices: Vec<IoSlice> =
                self.unwritten.iter().take(CHUNKS_IN_A_WRITE).map(|chunk| IoSlice::new(chunk)).collect();
            let mut written = ready!(Pin::new(&mut *writer).poll_write_vectored(context, &slices))?;
            if written == 0 {
                return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
            }
            while let Some(chunk) = self.unwritten.pop_front_if(|chunk| chunk.len() <= written) {
                written -= chunk.len();
            }
            self.unwritten.front_mut().into_iter().for_each(|chunk| chunk.advance(written));
        }
        Pin::new(writer).poll_flush(context)
    }
}

/// Hands what another worker sends to the lanes, until the connection fails.
async fn receive(mut reader: ReadHalf<Stream>, lanes: Arc<Lanes>) -> io::Result<Infallible> {
    let (mut lump, mut lump_bytes) = (vec![], 0);
    loop {
        let mut reading = pin!(read_message(&mut reader));
        let delivering = poll_fn(|context| {
            let read = reading.as_mut().poll(context);
            if !matches!(read, Poll::Ready(Ok(_))) || lump_bytes >= LUMP_BYTES {
                lanes.deliver(std::mem::take(&mut lump));
                lump_bytes = 0;
            }
            read
        });
        let (run, thread, mut message) = delivering.await?;
        lump_bytes +=
            size_of::<Mail>() + message.batch_mut().map_or(0, |batch| batch.payload_bytes() as usize);
        lump.push((thread, Mail::Message(run, message)));
    }
}

async fn read_message(reader: &mut ReadHalf<Stream>) -> io::Result<(RunId, u32, Message)> {
    let (run, thread, mut message): (RunId, u32, Message) = wire::read(reader).await?;
    if let Some(batch) = message.batch_mut() {
        let mut tokens = vec![];
        // One at a time, so that memory is taken for what comes and not for what is claimed.
        for length in batch.long_token_lengths() {
            let mut token = Filling::new(length);
            while token.has_remaining_mut() {
                if reader.read_buf(&mut token).await? == 0 {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
            }
            tokens.push(token.finish());
        }
        if !batch.attach(tokens) {
            return Err(io::Error::other("a batch of tokens is malformed"));
        }
    }
    Ok((run, thread, message))
}

#[cfg(test)]
mod tests {
    use kahn_transport::Listener;

    use super::*;

    /// Dials worker 7, at an address where connections are dropped for a while before a worker answers with this id.
    async fn dial_past(outage: Duration, run_size: u32, id: WorkerId) -> io::Result<()> {
        let credentials = Credentials::generate();
        let listener = Listener::bind(([127, 0, 0, 1], 0).into(), credentials.clone()).await?;
        let to = Contact { id: 7, address: listener.local_addr() };
        let answering = async {
            let began = Instant::now();
            while began.elapsed() < outage {
                wire::read_greeting(&mut listener.accept().await?).await?;
            }
            let mut stream = listener.accept().await?;
            wire::read_greeting(&mut stream).await?;
            wire::write(&mut stream, &id).await.map(|()| stream)
        };
        tokio::try_join!(dial(1, to, &credentials, run_size), answering).map(drop)
    }

    #[tokio::test]
    async fn a_large_run_dials_for_longer_than_a_small_one() {
        let (small, large) = tokio::join!(dial_past(LEAST_PATIENCE, 4, 7), dial_past(LEAST_PATIENCE, 100, 7));
        assert!(small.is_err() && large.is_ok(), "{small:?}, {large:?}");
    }

    #[tokio::test]
    async fn another_worker_at_the_address_is_a_refusal() {
        let error = dial_past(Duration::ZERO, 400, 8).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionRefused);
    }
}

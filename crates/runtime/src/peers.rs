//! Connections that carry shards' messages between workers.
//!
//! A worker opens one to each worker that it has something for, and only sends on it. A lane writes to the
//! socket itself, while its tokens are in cache and without waking a thread; a task takes over when the
//! socket is full. Credit bounds what waits here, so a receiver always drains its socket.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker, ready};

use bytes::{Buf, Bytes};
use kahn_core::io::Input;
use kahn_core::ledger::RunId;
use kahn_core::plan::Contact;
use kahn_core::shard::Message;
use kahn_process::Buffer;
use kahn_transport::{Credentials, Stream};
use tokio::io::{AsyncReadExt, AsyncWrite, BufReader, WriteHalf};
use tokio::runtime::Handle;

use crate::lane::{Lanes, Mail, lock};
use crate::wire::{self, Greeting};
use crate::worker::Inputs;

const READ_BUFFER_BYTES: usize = 64 << 10;
/// Messages are encoded, and handed to lanes, in lumps of about this size.
const LUMP_BYTES: usize = 256 << 10;
const CHUNKS_IN_A_WRITE: usize = 64;

pub(crate) struct Peers {
    connections: Mutex<HashMap<Contact, Connection>>,
    credentials: Credentials,
    runtime: Handle,
    inputs: Inputs,
}

impl Peers {
    pub fn new(credentials: Credentials, inputs: Inputs) -> Self {
        Self { connections: Mutex::default(), credentials, runtime: Handle::current(), inputs }
    }

    /// The way to the worker with this index in a run. A run keeps the one that it first got: after a break
    /// it must not carry on over a new connection, since messages may have been lost in between.
    pub fn connection(&self, to: Contact, run: RunId, index: u32) -> Connection {
        let mut connections = lock(&self.connections);
        if let Some(open) = connections.get(&to).filter(|open| open.enrol(run, index)) {
            return open.clone();
        }
        connections.retain(|_, connection| lock(&connection.0).users.is_some());
        let users = Some(BTreeMap::from([(run, index)]));
        let connection = Connection(Arc::new(Mutex::new(Outgoing { users, ..Outgoing::default() })));
        self.runtime.spawn(connection.clone().serve(to, self.credentials.clone(), self.inputs.clone()));
        connections.insert(to, connection.clone());
        connection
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

    async fn serve(self, to: Contact, credentials: Credentials, inputs: Inputs) {
        let sending = async {
            let (mut reader, writer) =
                tokio::io::split(wire::connect(to, &credentials, Greeting::Shards(to.id)).await?);
            let mut writer = Some(writer);
            let failure = poll_fn(|context| {
                let mut outgoing = lock(&self.0);
                if let Some(writer) = writer.take() {
                    outgoing.open = Some((writer, context.waker().clone()));
                }
                match outgoing.error.take().map_or_else(|| outgoing.write(), |error| Poll::Ready(Err(error)))
                {
                    Poll::Ready(Err(error)) => Poll::Ready(Err(error)),
                    _ => Poll::Pending,
                }
            });
            tokio::select! { failure = failure => failure, closed = reader.read_u8() => closed }
        };
        if let Err(error) = sending.await {
            tracing::debug!("the connection to {} failed: {error}", to.address);
        }
        let users = std::mem::take(&mut *lock(&self.0)).users;
        users.into_iter().flatten().for_each(|(run, worker)| inputs.give(Input::PeerLost(run, worker)));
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
pub(crate) async fn receive(stream: Stream, lanes: Arc<Lanes>) -> io::Result<()> {
    let mut reader = BufReader::with_capacity(READ_BUFFER_BYTES, stream);
    let (mut lump, mut lump_bytes) = (vec![], 0);
    loop {
        let (run, thread, mut message): (RunId, u32, Message) = wire::read(&mut reader).await?;
        if let Some(batch) = message.batch_mut() {
            let mut tokens: Vec<Buffer> = batch.long_token_lengths().map(Buffer::zeroed).collect();
            for token in &mut tokens {
                reader.read_exact(token.make_mut()).await?;
            }
            if !batch.attach(tokens) {
                return Err(io::Error::other("a batch of tokens is malformed"));
            }
            lump_bytes += batch.payload_bytes() as usize;
        }
        lump.push((thread, Mail::Message(run, message)));
        if reader.buffer().is_empty() || lump_bytes >= LUMP_BYTES {
            lanes.deliver(std::mem::take(&mut lump));
            lump_bytes = 0;
        }
    }
}

//! One connection to another worker, which lanes read and write themselves, without ever blocking.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker, ready};

use bytes::Buf;
use kahn_protocol::ledger::{RunId, WorkerId};
use kahn_shard::Message;
use kahn_transport::Stream;
use tokio::io::{AsyncWrite, ReadHalf, WriteHalf};

use super::frames::{self, Backlog, Decoder};
use crate::lane::{Lanes, Mail, lock};

/// Messages are handed to lanes in lumps of about this size.
const LUMP_BYTES: usize = 256 << 10;
const CHUNKS_IN_A_WRITE: usize = 256;

type Receiving = Pin<Box<dyn Future<Output = io::Result<Infallible>> + Send>>;

pub(crate) struct Connection {
    pub(super) key: u64,
    pub(super) peer: WorkerId,
    outgoing: Mutex<Outgoing>,
    receiving: Mutex<Option<Receiving>>,
    /// The socket has changed since it was last read.
    has_news: AtomicBool,
}

#[derive(Default)]
struct Outgoing {
    /// The runs to tell if it breaks, with the worker's index in each. `None` once it has.
    users: Option<BTreeMap<RunId, u32>>,
    backlog: Backlog,
    /// `None` until the connection is open.
    socket: Option<WriteHalf<Stream>>,
    /// The socket was full at the last write.
    is_blocked: bool,
}

impl Connection {
    pub(super) fn new(key: u64, peer: WorkerId) -> Self {
        let outgoing = Mutex::new(Outgoing { users: Some(BTreeMap::new()), ..Outgoing::default() });
        Self { key, peer, outgoing, receiving: Mutex::default(), has_news: AtomicBool::new(false) }
    }

    /// Returns false if the connection has broken.
    pub(super) fn enrol(&self, run: RunId, index: u32) -> bool {
        lock(&self.outgoing).users.as_mut().map(|users| users.insert(run, index)).is_some()
    }

    pub(super) fn open(&self, stream: Stream, lanes: Arc<Lanes>) {
        let (reader, writer) = tokio::io::split(stream);
        *lock(&self.receiving) = Some(Box::pin(receive(reader, lanes)));
        let mut outgoing = lock(&self.outgoing);
        (outgoing.socket, outgoing.is_blocked) = (Some(writer), true);
    }

    /// Closes the socket. Returns the runs that used it, with the worker's index in each.
    pub(super) fn close(&self) -> BTreeMap<RunId, u32> {
        let users = std::mem::take(&mut *lock(&self.outgoing)).users;
        *lock(&self.receiving) = None;
        users.unwrap_or_default()
    }

    /// Sends messages, each to a thread. What the socket doesn't take now waits for [`Connection::serve`].
    pub(super) fn send(&self, run: RunId, messages: impl Iterator<Item = (u32, Message)>) -> io::Result<()> {
        let turns = frames::encode(run, messages);
        let mut outgoing = lock(&self.outgoing);
        if outgoing.users.is_some() {
            outgoing.backlog.add(run, turns);
        }
        if outgoing.is_blocked { Ok(()) } else { outgoing.write() }
    }

    /// Reads and writes until the socket would block.
    pub(super) fn serve(&self) -> io::Result<()> {
        let mut outgoing = lock(&self.outgoing);
        if outgoing.is_blocked {
            outgoing.write()?;
        }
        drop(outgoing);
        // If another thread is reading, it finds the news when it has done.
        self.has_news.store(true, SeqCst);
        while self.has_news.load(SeqCst)
            && let Ok(mut receiving) = self.receiving.try_lock()
        {
            self.has_news.store(false, SeqCst);
            let polled = receiving.as_mut().map(|receiving| receiving.as_mut().poll(&mut context()));
            if let Some(Poll::Ready(Err(error))) = polled {
                *receiving = None;
                return Err(error);
            }
        }
        Ok(())
    }
}

/// Nothing is woken: the lanes' own polling says when to try again.
fn context() -> Context<'static> {
    Context::from_waker(Waker::noop())
}

impl Outgoing {
    fn write(&mut self) -> io::Result<()> {
        let written = self.poll_write()?;
        self.is_blocked = written.is_pending();
        Ok(())
    }

    fn poll_write(&mut self) -> Poll<io::Result<()>> {
        let Some(socket) = &mut self.socket else { return Poll::Pending };
        while self.backlog.refill() {
            let chunks = &mut self.backlog.chunks;
            let slices: Vec<_> =
                chunks.iter().take(CHUNKS_IN_A_WRITE).map(|chunk| IoSlice::new(chunk)).collect();
            let mut written = ready!(Pin::new(&mut *socket).poll_write_vectored(&mut context(), &slices))?;
            if written == 0 {
                return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
            }
            while let Some(chunk) = chunks.pop_front_if(|chunk| chunk.len() <= written) {
                written -= chunk.len();
            }
            if let Some(chunk) = chunks.front_mut() {
                chunk.advance(written);
            }
        }
        Pin::new(socket).poll_flush(&mut context())
    }
}

/// Hands what another worker sends to the lanes, until the connection fails.
async fn receive(mut socket: ReadHalf<Stream>, lanes: Arc<Lanes>) -> io::Result<Infallible> {
    let (mut decoder, mut lump, mut lump_bytes) = (Decoder::default(), Vec::<(u32, Mail)>::new(), 0);
    loop {
        let mut reading = pin!(decoder.read(&mut socket));
        let delivering = poll_fn(|context| {
            let read = reading.as_mut().poll(context);
            if !matches!(read, Poll::Ready(Ok(_))) || lump_bytes >= LUMP_BYTES {
                while let Some(&(thread, _)) = lump.first() {
                    lanes.post(thread, lump.extract_if(.., |(to, _)| *to == thread).map(|(_, mail)| mail));
                    lump.retain(|(to, _)| *to != thread);
                }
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

//! One connection to another worker, which lanes read and write themselves, without ever blocking.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker, ready};

use kahn_protocol::ledger::WorkerId;
use kahn_protocol::lives::Tenure;
use kahn_shard::Letter;
use tokio::io::{AsyncRead, AsyncWrite};

use super::frames::{self, Backlog, Decoder, SLICE_BYTES};
use crate::lane::{Lanes, Mail, lock};

/// After reading or writing this much, a lane gives its shards a turn.
const BYTES_AT_A_TIME: usize = 512 << 10;
const CHUNKS_IN_A_WRITE: usize = 256;

/// Why reading or writing has stopped.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Progress {
    /// There is nothing more to do until the socket changes, or more is sent.
    Blocked,
    /// It must be served again, though the socket may not change.
    Paused,
}

struct Receiving {
    future: Pin<Box<dyn Future<Output = io::Result<Infallible>> + Send>>,
    has_paused: Arc<AtomicBool>,
}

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
    /// The runs to tell if it breaks. `None` once it has.
    users: Option<BTreeSet<Tenure>>,
    backlog: Backlog,
    /// `None` until the connection is open.
    socket: Option<Pin<Box<dyn AsyncWrite + Send>>>,
    /// The last write left something, which goes when the socket is next served.
    is_behind: bool,
}

impl Connection {
    pub(super) fn new(key: u64, peer: WorkerId) -> Self {
        let outgoing = Mutex::new(Outgoing { users: Some(BTreeSet::new()), ..Outgoing::default() });
        Self { key, peer, outgoing, receiving: Mutex::default(), has_news: AtomicBool::new(false) }
    }

    /// Returns false if the connection has broken.
    pub(super) fn enrol(&self, run: Tenure) -> bool {
        lock(&self.outgoing).users.as_mut().map(|users| users.insert(run)).is_some()
    }

    pub(super) fn open(
        &self,
        reader: impl AsyncRead + Send + Unpin + 'static,
        writer: impl AsyncWrite + Send + 'static,
        lanes: Arc<Lanes>,
    ) {
        let has_paused = Arc::<AtomicBool>::default();
        let future = Box::pin(receive(reader, lanes, has_paused.clone()));
        *lock(&self.receiving) = Some(Receiving { future, has_paused });
        let mut outgoing = lock(&self.outgoing);
        outgoing.socket = Some(Box::pin(writer));
        outgoing.is_behind = true;
    }

    /// Closes the socket. Returns the runs that used it.
    pub(super) fn close(&self) -> BTreeSet<Tenure> {
        let users = std::mem::take(&mut *lock(&self.outgoing)).users;
        *lock(&self.receiving) = None;
        users.unwrap_or_default()
    }

    /// Sends messages, each to a thread. What the socket doesn't take now waits for [`Connection::serve`].
    pub(super) fn send(
        &self,
        run: Tenure,
        messages: impl Iterator<Item = (u32, Letter)>,
    ) -> io::Result<Progress> {
        let turns = frames::encode(run, messages);
        let mut outgoing = lock(&self.outgoing);
        if outgoing.users.is_some() {
            outgoing.backlog.add(run, turns);
        }
        if outgoing.is_behind { Ok(Progress::Blocked) } else { outgoing.write() }
    }

    /// Reads and writes until the socket would block, or for a while.
    pub(super) fn serve(&self) -> io::Result<Progress> {
        let mut outgoing = lock(&self.outgoing);
        let written = if outgoing.is_behind { outgoing.write()? } else { Progress::Blocked };
        drop(outgoing);
        // If another thread is reading, it finds the news when it has done.
        self.has_news.store(true, SeqCst);
        while self.has_news.load(SeqCst)
            && let Ok(mut receiving) = self.receiving.try_lock()
        {
            self.has_news.store(false, SeqCst);
            let Some(Receiving { future, has_paused }) = &mut *receiving else { break };
            // A read that paused may have left the stream believing that the socket is drained.
            for _ in 0..1 + usize::from(has_paused.swap(false, SeqCst)) {
                if let Poll::Ready(Err(error)) = future.as_mut().poll(&mut context()) {
                    *receiving = None;
                    return Err(error);
                } else if has_paused.load(SeqCst) {
                    return Ok(Progress::Paused);
                }
            }
        }
        Ok(written)
    }
}

/// Nothing is woken: the lanes' own polling says when to try again.
fn context() -> Context<'static> {
    Context::from_waker(Waker::noop())
}

impl Outgoing {
    fn write(&mut self) -> io::Result<Progress> {
        let written = self.poll_write()?;
        self.is_behind = written != Poll::Ready(Progress::Blocked);
        Ok(if let Poll::Ready(progress) = written { progress } else { Progress::Blocked })
    }

    fn poll_write(&mut self) -> Poll<io::Result<Progress>> {
        let Some(socket) = &mut self.socket else { return Poll::Pending };
        let mut total = 0;
        while self.backlog.refill() {
            if total >= BYTES_AT_A_TIME {
                return Poll::Ready(Ok(Progress::Paused));
            }
            let mut slices = Vec::with_capacity(CHUNKS_IN_A_WRITE / 4);
            slices.extend(self.backlog.chunks().take(CHUNKS_IN_A_WRITE).map(IoSlice::new));
            let written = ready!(socket.as_mut().poll_write_vectored(&mut context(), &slices))?;
            if written == 0 {
                return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
            }
            total += written;
            self.backlog.advance(written);
        }
        socket.as_mut().poll_flush(&mut context()).map_ok(|()| Progress::Blocked)
    }
}

/// Hands what another worker sends to the lanes, until the connection fails.
async fn receive(
    mut socket: impl AsyncRead + Unpin,
    lanes: Arc<Lanes>,
    has_paused: Arc<AtomicBool>,
) -> io::Result<Infallible> {
    let (mut decoder, mut mail, mut bytes) = (Decoder::default(), Vec::<(u32, Mail)>::new(), 0);
    loop {
        let mut reading = pin!(decoder.read(&mut socket));
        let delivering = poll_fn(|context| {
            let pauses = bytes >= BYTES_AT_A_TIME;
            let read = if pauses { Poll::Pending } else { reading.as_mut().poll(context) };
            if !matches!(read, Poll::Ready(Ok(_))) {
                mail.sort_by_key(|&(thread, _)| thread);
                let mut mail = mail.drain(..).peekable();
                while let Some(&(thread, _)) = mail.peek() {
                    let own = std::iter::from_fn(|| mail.next_if(|(to, _)| *to == thread));
                    lanes.post(thread, own.map(|(_, mail)| mail));
                }
                bytes = 0;
                has_paused.store(pauses, SeqCst);
            }
            read
        });
        let Some((run, thread, mut letter)) = delivering.await? else {
            bytes += SLICE_BYTES;
            continue;
        };
        bytes +=
            size_of::<Mail>() + letter.message.batch_mut().map_or(0, |batch| batch.payload_bytes() as usize);
        mail.push((thread, Mail::Message(run, letter)));
    }
}

//! The threads that carry queues' tokens to the worker's disk and back.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, BufRead, Read};
use std::sync::{Arc, Condvar, Mutex, Once, PoisonError, Weak};
use std::time::{Duration, Instant};

use bytes::BufMut;
use kahn_disk::scratch::{Bounce, NoRoom, Reader, Scrap, Scratch, Space};
use kahn_ingest::Service;
use kahn_process::Filling;
use kahn_process::engine::Batch;
use kahn_protocol::budget::{Account, Budget, FileSystem};
use kahn_protocol::lives::Tenure;
use kahn_shard::{ChunkId, DiskReply, DiskRequest, Order};

use crate::lane::{Lanes, Mail, lock};
use crate::memory;

/// Enough to keep a disk busy while some of them copy and sum.
const THREADS: usize = 4;
const OFFER_PERIOD: Duration = Duration::from_millis(250);
/// A thread keeps the pages of the tokens that it has read back until it tidies, so it does that with no request too.
const TIDYING_GAP: Duration = Duration::from_millis(10);
/// One failure may be chance. A disk that fails again is offered to no queue for twice as long each time, up to this.
const LONGEST_REST: Duration = Duration::from_secs(10);
const FAILURE_MEMORY: Duration = Duration::from_secs(600);

pub(crate) struct Spiller {
    holder: Service,
    space: Arc<Space>,
    budget: Arc<Budget>,
    lanes: Weak<Lanes>,
    /// One for each request. The threads start with the first.
    tasks: Mutex<VecDeque<Weak<Spilled>>>,
    has_task: Condvar,
    threads: Once,
    /// When the disk last failed, and how long it rests for that.
    rest: Mutex<Option<(Instant, Duration)>>,
}

/// One shard's tokens on the disk and on their way there. They go when this is dropped, even if the disk hangs.
pub(crate) struct Spilled {
    requests: Mutex<VecDeque<DiskRequest>>,
    files: Arc<Files>,
}

/// What a thread needs while it serves a shard.
struct Files {
    run: Tenure,
    thread: u32,
    scratch: Scratch,
    /// With the length of the part before the long tokens.
    chunks: Mutex<BTreeMap<ChunkId, (Scrap, usize)>>,
    /// The bytes that threads are writing, and the account that pays for them once the shard no longer does.
    in_hand: Mutex<(u64, Account)>,
}

impl Spilled {
    /// The next request, and its bytes.
    fn take_request(&self) -> (Arc<Files>, DiskRequest, u64) {
        let request = lock(&self.requests).pop_front().expect("each task has its request");
        let bytes = if let DiskRequest::Write(_, batch) = &request { batch.payload_bytes() } else { 0 };
        lock(&self.files.in_hand).0 += bytes;
        (self.files.clone(), request, bytes)
    }
}

impl Drop for Spilled {
    fn drop(&mut self) {
        let (bytes, account) = &mut *lock(&self.files.in_hand);
        account.overdraw(*bytes);
    }
}

impl Spiller {
    /// Lends queues what live input leaves of the holder's disk.
    pub fn start(holder: Service, budget: Arc<Budget>, lanes: Weak<Lanes>) -> io::Result<Arc<Self>> {
        let ((tasks, rest), space) = (Default::default(), Space::new(holder.directory()).into());
        let (has_task, threads) = (Condvar::new(), Once::new());
        let spiller = Arc::new(Self { holder, space, budget, lanes, tasks, has_task, threads, rest });
        spiller.offer();
        let offering = spiller.clone();
        std::thread::Builder::new().name("lend".into()).spawn(move || {
            loop {
                std::thread::sleep(OFFER_PERIOD);
                offering.offer();
            }
        })?;
        Ok(spiller)
    }

    fn offer(&self) {
        let (disk, taken) = (&self.budget.disk, self.space.taken());
        disk.set_file_system(self.space.file_system().ok().map(|(id, free)| FileSystem { id, free, taken }));
        // Loans count tokens' weight, but files also have their lengths, whole pages, and parts that are yet to be freed.
        let overhead = taken.saturating_sub(disk.used());
        let (most, is_recalled) = self.holder.lend(disk.lent() + overhead, taken);
        let (limit, rest) = (self.space.allow(most).saturating_sub(overhead), lock(&self.rest));
        let is_resting = rest.is_some_and(|(since, length)| since.elapsed() < length);
        disk.offer(if is_resting { 0 } else { limit }, is_recalled);
        if is_resting {
            disk.withhold(true);
        }
    }

    pub fn open(&self, run: Tenure, thread: u32) -> Arc<Spilled> {
        let (scratch, in_hand) = (Scratch::new(self.space.clone()), (0, Account::new(&self.budget)).into());
        let files = Files { run, thread, scratch, chunks: Mutex::default(), in_hand }.into();
        Arc::new(Spilled { requests: Mutex::default(), files })
    }

    pub fn ask(self: &Arc<Self>, spilled: &Arc<Spilled>, request: DiskRequest) {
        self.threads.call_once(|| {
            for _ in 0..THREADS {
                let spiller = self.clone();
                let thread = std::thread::Builder::new().name("spill".into());
                thread.spawn(move || spiller.serve()).expect("a worker can start a thread");
            }
        });
        lock(&spilled.requests).push_back(request);
        lock(&self.tasks).push_back(Arc::downgrade(spilled));
        self.has_task.notify_one();
    }

    /// `None` if it is time to tidy.
    fn next_task(&self) -> Option<Weak<Spilled>> {
        let gap = if self.budget.is_short() { TIDYING_GAP } else { OFFER_PERIOD };
        let waited = self.has_task.wait_timeout_while(lock(&self.tasks), gap, |tasks| tasks.is_empty());
        waited.unwrap_or_else(PoisonError::into_inner).0.pop_front()
    }

    fn serve(&self) {
        let mut bounce = Bounce::default();
        loop {
            let request = self.next_task().and_then(|task| Some(task.upgrade()?.take_request()));
            if let Some((files, request, bytes)) = request {
                self.carry_out(&files, request, &mut bounce);
                lock(&files.in_hand).0 -= bytes;
            }
            memory::tidy();
        }
    }

    fn carry_out(&self, files: &Files, request: DiskRequest, bounce: &mut Bounce) {
        let answer = |reply| {
            let mail = Mail::Order(files.run, Order::Disk(reply));
            self.lanes.upgrade().inspect(|lanes| lanes.post(files.thread, [mail]));
        };
        let take = |id| lock(&files.chunks).remove(&id).expect("only what was written is asked for");
        match request {
            DiskRequest::Write(id, batch) => match write(&files.scratch, &batch, bounce) {
                Ok(chunk) => {
                    lock(&files.chunks).insert(id, chunk);
                    drop(batch);
                    answer(DiskReply::Written(id));
                }
                Err(error) => {
                    self.note_failure(&error);
                    answer(DiskReply::Refused(id, batch));
                }
            },
            DiskRequest::Read(id) | DiskRequest::Copy(id) => {
                let ((scrap, head), is_kept) = (take(id), matches!(request, DiskRequest::Copy(_)));
                let read = scrap.read(bounce, |reader| decode(reader, head, scrap.length()));
                let reply = match read.inspect_err(|error| self.note_failure(error)) {
                    Ok(batch) if is_kept => DiskReply::Copied(id, batch),
                    Ok(batch) => DiskReply::Read(id, batch),
                    Err(error) => DiskReply::Lost(error.to_string()),
                };
                if is_kept {
                    lock(&files.chunks).insert(id, (scrap, head));
                    answer(reply);
                    return;
                }
                answer(reply);
                files.scratch.free(scrap);
            }
            DiskRequest::Free(id) => files.scratch.free(take(id).0),
        }
    }

    fn note_failure(&self, error: &io::Error) {
        let (mut rest, is_full) =
            (lock(&self.rest), error.get_ref().is_some_and(|inner| inner.is::<NoRoom>()));
        let last = rest.filter(|(since, _)| since.elapsed() < FAILURE_MEMORY);
        // Requests that were under way together fail together.
        if !is_full && last.is_none_or(|(since, length)| since.elapsed() >= length) {
            tracing::warn!("{} cannot hold backlogs: {error}", self.holder.directory().display());
            let length = last.map_or(OFFER_PERIOD / 2, |(_, length)| LONGEST_REST.min(2 * length));
            *rest = Some((Instant::now(), length));
        }
        self.budget.disk.withhold(!is_full);
    }
}

fn write(scratch: &Scratch, batch: &Batch, bounce: &mut Bounce) -> io::Result<(Scrap, usize)> {
    let head = postcard::to_extend(batch, vec![]).map_err(io::Error::other)?;
    let parts =
        Vec::from_iter([&head[..]].into_iter().chain(batch.long_tokens().iter().map(|token| &token[..])));
    Ok((scratch.write(&parts, bounce)?, head.len()))
}

fn decode(reader: &mut Reader, head: usize, length: u64) -> io::Result<Batch> {
    let damaged = || io::Error::new(io::ErrorKind::InvalidData, "it gave back damaged tokens");
    let mut bytes = vec![0; head];
    reader.read_exact(&mut bytes)?;
    let mut batch: Batch = postcard::from_bytes(&bytes).map_err(|_| damaged())?;
    if batch.payload_bytes() > length {
        return Err(damaged());
    }
    let token = |mut lacking: usize| {
        let mut filling = Filling::new(lacking);
        while lacking > 0 {
            let bytes = Some(reader.fill_buf()?).filter(|bytes| !bytes.is_empty()).ok_or_else(damaged)?;
            let count = bytes.len().min(lacking);
            filling.put_slice(&bytes[..count]);
            reader.consume(count);
            lacking -= count;
        }
        Ok(filling.finish())
    };
    let long = batch.long_token_lengths().map(token).collect::<io::Result<_>>()?;
    if batch.attach(long) { Ok(batch) } else { Err(damaged()) }
}

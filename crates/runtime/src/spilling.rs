//! The threads that carry queues' tokens to the worker's disk and back.

use std::collections::BTreeMap;
use std::io::{self, BufRead, Read};
use std::path::PathBuf;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex, OnceLock, Weak};
use std::time::{Duration, Instant};

use bytes::BufMut;
use kahn_disk::scratch::{Bounce, Reader, Scrap, Scratch};
use kahn_ingest::Service;
use kahn_process::Filling;
use kahn_process::engine::Batch;
use kahn_protocol::budget::Budget;
use kahn_protocol::ledger::RunId;
use kahn_shard::{ChunkId, DiskReply, DiskRequest, Order};

use crate::lane::{Lanes, Mail, lock};
use crate::memory;

/// Enough to keep a disk busy while some of them copy and sum.
const THREADS: usize = 4;
const OFFER_PERIOD: Duration = Duration::from_millis(250);
/// A disk that has failed is offered to no queue for this long.
const UNFIT_FOR: Duration = Duration::from_secs(10);

pub(crate) struct Spiller {
    directory: PathBuf,
    budget: Arc<Budget>,
    lanes: Weak<Lanes>,
    /// The threads start with the first request.
    tasks: OnceLock<Sender<(Arc<Spilled>, DiskRequest)>>,
    failed_at: Mutex<Option<Instant>>,
}

/// One shard's tokens on the disk. They go when this is dropped.
pub(crate) struct Spilled {
    run: RunId,
    thread: u32,
    scratch: Scratch,
    /// With the length of the part before the long tokens.
    chunks: Mutex<BTreeMap<ChunkId, (Scrap, usize)>>,
}

impl Spiller {
    /// Lends queues what live input leaves of the holder's disk.
    pub fn start(holder: Service, budget: Arc<Budget>, lanes: Weak<Lanes>) -> io::Result<Arc<Self>> {
        let (tasks, failed_at) = Default::default();
        let spiller = Arc::new(Self { directory: holder.directory(), budget, lanes, tasks, failed_at });
        spiller.offer(&holder);
        let offering = spiller.clone();
        std::thread::Builder::new().name("lend".into()).spawn(move || {
            loop {
                std::thread::sleep(OFFER_PERIOD);
                offering.offer(&holder);
            }
        })?;
        Ok(spiller)
    }

    fn offer(&self, holder: &Service) {
        let disk = &self.budget.disk;
        let (limit, is_recalled) = holder.lend(disk.lent(), disk.used());
        let failed_at = lock(&self.failed_at);
        disk.offer(if failed_at.is_some_and(|at| at.elapsed() < UNFIT_FOR) { 0 } else { limit }, is_recalled);
    }

    pub fn open(&self, run: RunId, thread: u32) -> Arc<Spilled> {
        Arc::new(Spilled { run, thread, scratch: Scratch::new(&self.directory), chunks: Mutex::default() })
    }

    pub fn ask(self: &Arc<Self>, spilled: &Arc<Spilled>, request: DiskRequest) {
        let tasks = self.tasks.get_or_init(|| {
            let (tasks, queue) = channel();
            let queue = Arc::new(Mutex::new(queue));
            for _ in 0..THREADS {
                let (spiller, queue) = (self.clone(), queue.clone());
                let thread = std::thread::Builder::new().name("spill".into());
                thread.spawn(move || spiller.serve(&queue)).expect("a worker can start a thread");
            }
            tasks
        });
        tasks.send((spilled.clone(), request)).expect("its threads never end");
    }

    fn serve(&self, queue: &Mutex<Receiver<(Arc<Spilled>, DiskRequest)>>) {
        let mut bounce = Bounce::default();
        loop {
            let Ok((spilled, request)) = lock(queue).recv() else { return };
            let answer = |reply| {
                let mail = Mail::Order(spilled.run, Order::Disk(reply));
                self.lanes.upgrade().inspect(|lanes| lanes.post(spilled.thread, [mail]));
            };
            let take = |id| lock(&spilled.chunks).remove(&id).expect("only what was written is asked for");
            match request {
                DiskRequest::Write(id, batch) => match write(&spilled.scratch, &batch, &mut bounce) {
                    Ok(chunk) => {
                        lock(&spilled.chunks).insert(id, chunk);
                        drop(batch);
                        answer(DiskReply::Written(id));
                    }
                    Err(error) => {
                        self.note_failure(&error);
                        answer(DiskReply::Refused(id, batch));
                    }
                },
                DiskRequest::Read(id) => {
                    let (scrap, head) = take(id);
                    let read = scrap.read(&mut bounce, |reader| decode(reader, head, scrap.length()));
                    answer(match read.inspect_err(|error| self.note_failure(error)) {
                        Ok(batch) => DiskReply::Read(id, batch),
                        Err(error) => DiskReply::Lost(error.to_string()),
                    });
                    spilled.scratch.free(scrap);
                }
                DiskRequest::Free(id) => spilled.scratch.free(take(id).0),
            }
            memory::tidy();
        }
    }

    fn note_failure(&self, error: &io::Error) {
        let mut failed_at = lock(&self.failed_at);
        if failed_at.replace(Instant::now()).is_none_or(|before| before.elapsed() > UNFIT_FOR) {
            tracing::warn!("{} cannot hold backlogs: {error}", self.directory.display());
        }
        self.budget.disk.offer(0, false);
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

//! Reading saved output: ahead of need, in bounded memory, and checked before any of it is handed over.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures_util::future::{OptionFuture, ready, try_join};
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use kahn_network::{ProcessId, did_you_mean, stage_of};
use kahn_protocol::ledger::{Chapter, Job, SavedObject, Segment};
use kahn_store::{Patience, Store};
use tokio::sync::{Semaphore, mpsc};

use crate::damage::{Progress, is_damage};
use crate::history::Picked;
use crate::{Client, Cursor, bad_input};

const MOST_READS_AHEAD: usize = 32;
const MOST_BYTES_AHEAD: u64 = 128 << 20;

/// What a follower holds while it waits for a note, and what even the shortest piece counts as.
const MOST_BYTES_UNSHOWN: usize = 64 << 20;
const LEAST_COST: usize = 1 << 10;

/// Neighbouring segments are fetched together, up to this size.
const LONGEST_JOINED_READ: u64 = 16 << 20;

/// Skipping fewer unwanted bytes than this does not pay for another request.
const LONGEST_GAP: u64 = 64 << 10;

/// Which of a job's saved bytes to read.
#[derive(Clone, Debug)]
pub struct Selection {
    /// The sinks.
    pub sinks: BTreeSet<ProcessId>,
    /// The offsets in each sink's output.
    pub bytes: Range<u64>,
    /// Later starts for some of them.
    pub starts: BTreeMap<ProcessId, u64>,
}

impl Selection {
    /// All of every sink.
    pub fn all(job: &Job) -> Self {
        Self { sinks: job.sinks.keys().copied().collect(), bytes: 0..u64::MAX, starts: BTreeMap::new() }
    }

    /// Less what has been freed. Reading that is otherwise an error.
    pub fn kept(self, job: &Job) -> Self {
        let starts = self.sinks.iter().map(|&sink| (sink, job.first_kept(sink)));
        Self { starts: starts.filter(|&(_, first)| first > 0).collect(), ..self }
    }

    /// The first offset that is wanted of a sink.
    pub fn start(&self, sink: ProcessId) -> u64 {
        self.starts.get(&sink).map_or(self.bytes.start, |&start| {
            start.clamp(self.bytes.start, self.bytes.end.max(self.bytes.start))
        })
    }

    fn check_kept(&self, job: &Job) -> Result<()> {
        match self.sinks.iter().find(|&&sink| self.start(sink) < job.first_kept(sink).min(self.bytes.end)) {
            Some(&sink) => Err(bad_input(format!(
                "sink `{}` has been freed below byte {}",
                job.sinks[&sink].name,
                job.first_kept(sink)
            ))),
            None => Ok(()),
        }
    }

    /// All of the sinks with these names. A name with `*` for each number, like `beam_*`, stands for a stage.
    pub fn named(job: &Job, names: &[impl AsRef<str>]) -> Result<Self> {
        let mut sinks = BTreeSet::new();
        for name in names.iter().map(AsRef::as_ref) {
            let named =
                job.sinks.iter().filter(|(_, sink)| sink.name == name || stage_of(&sink.name) == name);
            let named: Vec<_> = named.map(|(&id, _)| id).collect();
            if named.is_empty() {
                let hint = did_you_mean(name, job.sinks.values().map(|sink| sink.name.as_str()));
                return Err(bad_input(format!("the job has no sink `{name}`; {hint}")));
            }
            sinks.extend(named);
        }
        Ok(Self { sinks, ..Self::all(job) })
    }

    /// The selected part of a segment, counted from the segment's start.
    fn part_of(&self, segment: &Segment) -> Range<usize> {
        let within =
            |offset: u64| (offset.clamp(segment.from.bytes, segment.to.bytes) - segment.from.bytes) as usize;
        if self.sinks.contains(&segment.sink) {
            within(self.start(segment.sink))..within(self.bytes.end)
        } else {
            0..0
        }
    }

    fn is_all_saved(&self, job: &Job) -> bool {
        let mut sinks = self.sinks.iter().map(|id| &job.sinks[id]);
        job.state.has_stopped()
            || sinks.all(|sink| sink.ending.is_some() || sink.position.bytes >= self.bytes.end)
    }

    /// Less the sinks that have saved nothing of it.
    fn within(&self, job: &Job) -> Self {
        let sinks = self.sinks.iter().filter(|&id| job.sinks[id].position.bytes > self.start(*id));
        Self { sinks: sinks.copied().collect(), ..self.clone() }
    }

    fn pick(&self, chapter: &Chapter, from: Cursor, first_output: u64) -> Picked<Read> {
        let (numbers, outputs) = from.unread(chapter.first_output, &chapter.outputs);
        let items: Vec<Read> = outputs.iter().flat_map(|saved| self.reads_of(saved)).collect();
        let size = |read: &Read| size_of::<Read>() + read.object.len() + size_of_val(&read.segments[..]);
        let begun: BTreeSet<_> = (outputs.iter().flat_map(|saved| &saved.segments))
            .filter(|segment| segment.from.bytes <= self.start(segment.sink))
            .map(|segment| segment.sink)
            .collect();
        let needs_earlier = numbers.start > from.0.max(first_output) && !self.sinks.is_subset(&begun);
        Picked { numbers, bytes: items.iter().map(size).sum(), items, needs_earlier }
    }

    fn reads_of(&self, saved: &SavedObject) -> Vec<Read> {
        let mut reads: Vec<Read> = Vec::new();
        let ranges = saved.ranges().enumerate();
        for (place, (segment, range)) in ranges.filter(|(_, (segment, _))| !self.part_of(segment).is_empty())
        {
            let joins = |read: &Read| {
                range.start - read.range.end <= LONGEST_GAP
                    && range.end - read.range.start <= LONGEST_JOINED_READ
            };
            if !reads.last().is_some_and(joins) {
                reads.push(Read { object: saved.object.clone(), range: range.clone(), segments: vec![] });
            }
            let read = reads.last_mut().expect("there is one by now");
            read.range.end = range.end;
            read.segments.push((*segment, range, saved.copies.get(place, segment)));
        }
        reads
    }
}

/// One request to the store at most, and the segments in it, with their places in the object and the log's copies.
struct Read {
    object: String,
    range: Range<u64>,
    segments: Vec<(Segment, Range<u64>, Option<Vec<u8>>)>,
}

impl Read {
    /// About what it takes while it is fetched. Short segments take more to describe than to hold.
    fn memory(&self) -> u64 {
        self.range.end - self.range.start + 3 * size_of_val(&self.segments[..]) as u64
    }

    /// Returns each segment's bytes, or why they are damaged.
    async fn fetch(
        self,
        store: Store,
        patience: Patience,
        late_read: impl Future<Output = Option<Bytes>>,
    ) -> Result<Vec<(Segment, Result<Bytes, String>)>> {
        let Self { object, range: whole, segments } = self;
        let fetched = match segments.iter().all(|(.., copy)| copy.is_some()) {
            true => Ok(Bytes::new()),
            false => tokio::select! { biased;
                read = patience.for_object().retry(|| store.get_range(&object, whole.clone())) => read,
                Some(bytes) = late_read => Ok(bytes),
            },
        };
        let fetched = match fetched.with_context(|| format!("the object {object} cannot be read")) {
            Err(error) if is_damage(&error) => Err(format!("{error:#}")),
            fetched => Ok(fetched?),
        };
        let verify = |segment: &Segment, range: Range<u64>| {
            let within = |offset: u64| (offset - whole.start) as usize;
            let bytes = fetched.clone()?.slice(within(range.start)..within(range.end));
            let corrupt = || format!("bytes {range:?} of the object {object} are corrupt");
            segment.is(&bytes).then_some(bytes).ok_or_else(corrupt)
        };
        let checked = segments.into_iter().map(|(segment, range, copy)| {
            (segment, copy.map_or_else(|| verify(&segment, range), |copy| Ok(copy.into())))
        });
        Ok(checked.collect())
    }
}

impl Client {
    /// Hands over the selected bytes that were saved from `cursor` on, each sink's in order, and moves it
    /// past them. A sink is handed over up to its first corrupt or missing byte, and the others go on. The error
    /// is then a [`Damage`](crate::Damage).
    pub async fn read_output(
        &self,
        job: &Job,
        selection: &Selection,
        cursor: &mut Cursor,
        each: impl FnMut(ProcessId, &[u8]) -> Result<()>,
    ) -> Result<()> {
        if *cursor == Cursor::default() {
            selection.check_kept(job)?;
            return self.read_on(job, selection, cursor, &mut Progress::from_start(selection), each).await;
        }
        let mut progress = Progress::default();
        self.read_on(job, selection, cursor, &mut progress, each).await?;
        progress.lost_chapter.map_or(Ok(()), |cause| bail!(cause))
    }

    pub(crate) async fn read_on(
        &self,
        job: &Job,
        selection: &Selection,
        cursor: &mut Cursor,
        progress: &mut Progress,
        mut each: impl FnMut(ProcessId, &[u8]) -> Result<()>,
    ) -> Result<()> {
        let hand_over = |sink, bytes: Bytes| ready(each(sink, &bytes));
        self.fetch_on(job, selection, cursor, progress, self.noted.clone(), hand_over).await
    }

    /// It begins to fetch at once, and hands nothing over before `noted` has ended.
    async fn fetch_on<F: Future<Output = Result<()>>>(
        &self,
        job: &Job,
        selection: &Selection,
        cursor: &mut Cursor,
        progress: &mut Progress,
        noted: impl Future<Output = ()>,
        mut each: impl FnMut(ProcessId, Bytes) -> F,
    ) -> Result<()> {
        let mut noted = Some(noted);
        let (wanted, from) = (Arc::new(selection.within(job)), *cursor);
        let first_output = wanted.sinks.iter().map(|id| job.sinks[id].first_output).min().unwrap_or(0);
        let mut unasked = progress.bytes_to_come(job, selection);
        let chapters =
            self.replay(job, move |chapter: &Chapter| wanted.pick(chapter, from, first_output)).await?;
        let reads = chapters.map_ok(|chapter| {
            let reads = chapter.map(|picked| picked.items.into_iter().map(Ok).collect());
            stream::iter(reads.unwrap_or_else(|cause| vec![Err(cause)])).map(anyhow::Ok)
        });
        let mut reads = std::pin::pin!(reads.try_flatten().fuse());
        let (mut ahead, mut bytes_ahead) = (VecDeque::new(), 0);
        while progress.damage.sinks.len() < selection.sinks.len() {
            while unasked > 0
                && ahead.len() < MOST_READS_AHEAD
                && bytes_ahead < MOST_BYTES_AHEAD
                && let Some(read) = reads.try_next().await?
            {
                match read {
                    Ok(read)
                        if read.segments.iter().all(|(segment, ..)| progress.is_damaged(segment.sink)) => {}
                    Ok(read) => {
                        let selected =
                            read.segments.iter().map(|(segment, ..)| selection.part_of(segment).len() as u64);
                        unasked = unasked.saturating_sub(selected.sum());
                        let length = read.memory();
                        bytes_ahead += length;
                        let late_read = self.late_read(&read.object, read.range.clone());
                        let fetch = read.fetch(self.store.clone(), self.patience, late_read);
                        ahead.push_back((length, tokio::spawn(fetch)));
                    }
                    Err(cause) => _ = progress.lost_chapter.get_or_insert(cause),
                }
            }
            OptionFuture::from(noted.take()).await;
            let Some((length, fetching)) = ahead.pop_front() else { break };
            for (segment, bytes) in fetching.await?? {
                let failure = bytes.as_ref().err().map(String::as_str);
                if let (true, Ok(bytes)) = (progress.admit(job, selection, &segment, failure), bytes) {
                    let part = selection.part_of(&segment);
                    progress.check_held(&segment, &bytes[..part.start])?;
                    each(segment.sink, bytes.slice(part)).await?;
                }
            }
            bytes_ahead -= length;
        }
        progress.conclude(job, selection)?;
        cursor.0 = job.recent.first_output + job.recent.outputs.len() as u64;
        Ok(())
    }

    /// As [`Client::read_output`] from the start, and goes on until all that is selected has been saved or
    /// the job has stopped.
    pub async fn follow_output(
        &mut self,
        name: &str,
        selection: &Selection,
        mut each: impl FnMut(ProcessId, &[u8]) -> Result<()>,
    ) -> Result<()> {
        self.patience = Patience::ENDLESS;
        selection.check_kept(self.job(name)?)?;
        let (mut cursor, mut progress) = (Cursor::default(), Progress::from_start(selection));
        let (store, first_note) = (self.store.clone(), self.noted.clone());
        let mut noted = self.ledger().index;
        let (newest, room) = (&AtomicU64::new(noted), &Semaphore::new(MOST_BYTES_UNSHOWN));
        let (sender, mut receiver) = mpsc::unbounded_channel();
        // A note may take longer than a tail's objects last, so the next are fetched meanwhile.
        let fetch = async move {
            loop {
                let (job, index, sender) = (self.job(name)?, self.ledger().index, &sender);
                newest.store(index, Relaxed);
                let hold = |sink, bytes: Bytes| async move {
                    let cost = bytes.len().clamp(LEAST_COST, MOST_BYTES_UNSHOWN);
                    _ = sender.send((index, sink, bytes, room.acquire_many(cost as u32).await?));
                    Ok(())
                };
                self.fetch_on(job, selection, &mut cursor, &mut progress, ready(()), hold).await?;
                if selection.is_all_saved(job) {
                    return Ok(());
                }
                self.poll(name).await?;
            }
        };
        let show = async {
            first_note.await;
            while let Some((index, sink, bytes, _room)) = receiver.recv().await {
                if index > noted {
                    noted = newest.load(Relaxed);
                    store.mark_sight().await;
                }
                each(sink, &bytes)?;
            }
            anyhow::Ok(())
        };
        // What was fetched before a failure is still shown.
        try_join(fetch.map(Ok), show).await?.0
    }
}

//! Reading saved output: ahead of need, in bounded memory, and checked before any of it is handed over.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use kahn_network::{ProcessId, did_you_mean, stage_of};
use kahn_protocol::ledger::{Chapter, Job, SavedObject, Segment};
use kahn_store::{Patience, Store};

use crate::history::Picked;
use crate::{Client, Cursor, bad_input};

const MOST_READS_AHEAD: usize = 32;
const MOST_BYTES_AHEAD: u64 = 128 << 20;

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
}

impl Selection {
    /// All of every sink.
    pub fn all(job: &Job) -> Self {
        Self { sinks: job.sinks.keys().copied().collect(), bytes: 0..u64::MAX }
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
            within(self.bytes.start)..within(self.bytes.end)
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
        let sinks = self.sinks.iter().filter(|id| job.sinks[id].position.bytes > self.bytes.start);
        Self { sinks: sinks.copied().collect(), bytes: self.bytes.clone() }
    }

    fn pick(&self, chapter: &Chapter, from: Cursor) -> Picked<Read> {
        let (numbers, outputs) = from.unread(chapter.first_output, &chapter.outputs);
        let items: Vec<Read> = outputs.iter().flat_map(|saved| self.reads_of(saved)).collect();
        let size = |read: &Read| size_of::<Read>() + read.object.len() + size_of_val(&read.segments[..]);
        let begun: BTreeSet<_> = (outputs.iter().flat_map(|saved| &saved.segments))
            .filter(|segment| segment.from.bytes <= self.bytes.start)
            .map(|segment| segment.sink)
            .collect();
        let needs_earlier = numbers.start > from.0 && !self.sinks.is_subset(&begun);
        Picked { numbers, bytes: items.iter().map(size).sum(), items, needs_earlier }
    }

    fn reads_of(&self, saved: &SavedObject) -> Vec<Read> {
        let mut reads: Vec<Read> = Vec::new();
        for (segment, range) in saved.ranges().filter(|(segment, _)| !self.part_of(segment).is_empty()) {
            let joins = |read: &Read| {
                range.start - read.range.end <= LONGEST_GAP
                    && range.end - read.range.start <= LONGEST_JOINED_READ
            };
            if !reads.last().is_some_and(joins) {
                reads.push(Read { object: saved.object.clone(), range: range.clone(), segments: vec![] });
            }
            let read = reads.last_mut().expect("there is one by now");
            read.range.end = range.end;
            read.segments.push((*segment, range));
        }
        reads
    }
}

/// One request to the store, and the segments in it with their places in the object.
struct Read {
    object: String,
    range: Range<u64>,
    segments: Vec<(Segment, Range<u64>)>,
}

impl Read {
    async fn fetch(self, store: Store, patience: Patience) -> Result<Vec<(Segment, Bytes)>> {
        let Self { object, range: whole, segments } = self;
        let fetched = patience.for_object().retry(|| store.get_range(&object, whole.clone())).await;
        let fetched = fetched.with_context(|| format!("the object {object} cannot be read"))?;
        let verify = |(segment, range): (Segment, Range<u64>)| {
            let bytes =
                fetched.slice((range.start - whole.start) as usize..(range.end - whole.start) as usize);
            let mut position = segment.from;
            position.advance(&bytes);
            ensure!(position == segment.to, "bytes {range:?} of the object {object} are corrupt");
            Ok((segment, bytes))
        };
        segments.into_iter().map(verify).collect()
    }
}

impl Client {
    /// Hands over the selected bytes that were saved from `cursor` on, each sink's in order, and moves it
    /// past them. A corrupt or missing object is an error, after the bytes before it.
    pub async fn read_output(
        &self,
        job: &Job,
        selection: &Selection,
        cursor: &mut Cursor,
        mut each: impl FnMut(ProcessId, &[u8]) -> Result<()>,
    ) -> Result<()> {
        let (wanted, from) = (Arc::new(selection.within(job)), *cursor);
        let chapters = self.replay(job, move |chapter: &Chapter| wanted.pick(chapter, from)).await?;
        let reads = chapters.map_ok(|picked| stream::iter(picked.items).map(anyhow::Ok)).try_flatten();
        let mut reads = std::pin::pin!(reads.fuse());
        let (mut ahead, mut bytes_ahead) = (VecDeque::new(), 0);
        loop {
            while ahead.len() < MOST_READS_AHEAD
                && bytes_ahead < MOST_BYTES_AHEAD
                && let Some(read) = reads.try_next().await?
            {
                let length = read.range.end - read.range.start;
                bytes_ahead += length;
                ahead.push_back((length, tokio::spawn(read.fetch(self.store.clone(), self.patience))));
            }
            let Some((length, fetching)) = ahead.pop_front() else { break };
            for (segment, bytes) in fetching.await?? {
                each(segment.sink, &bytes[selection.part_of(&segment)])?;
            }
            bytes_ahead -= length;
        }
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
        let mut cursor = Cursor::default();
        loop {
            let job = self.job(name)?;
            self.read_output(job, selection, &mut cursor, &mut each).await?;
            if selection.is_all_saved(job) {
                return Ok(());
            }
            self.poll(name).await?;
        }
    }
}

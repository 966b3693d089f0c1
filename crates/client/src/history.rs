//! Going through a job's saved output or events, across its chapters.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use kahn_protocol::ledger::{self, Chapter, Event, EventKind, Extent, Job, length, outside};

use crate::Client;
use crate::damage::is_damage;

/// What was picked from chapters on the way back is kept up to about this size. The rest is read again.
const MOST_BYTES_KEPT: usize = if cfg!(test) { 1000 } else { 16 << 20 };
const MOST_CHAPTERS_AHEAD: usize = 16;
const STRIDE_AFTER_CHAPTERS: usize = 7;

/// How far a reader has got in one job's events, or in its output. The default is the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cursor(pub(crate) u64);

impl Cursor {
    /// The place after the events that a job has had so far.
    pub fn after_events(job: &Job) -> Self {
        Self(job.recent.first_event + job.recent.events.len() as u64)
    }

    /// Of a list whose first item has this number: all of its numbers, and the items from here on.
    pub(crate) fn unread<T>(self, first: u64, items: &[T]) -> (Range<u64>, &[T]) {
        let read = self.0.saturating_sub(first).min(items.len() as u64);
        (first..first + items.len() as u64, &items[read as usize..])
    }
}

/// What a reader wants of one of the lists in a chapter.
pub(crate) struct Picked<T> {
    /// The numbers of all that the list holds.
    pub numbers: Range<u64>,
    pub items: Vec<T>,
    /// About how much memory they take.
    pub bytes: usize,
    /// Whether earlier chapters may hold more.
    pub needs_earlier: bool,
}

/// A chapter, or why it is damaged.
pub(crate) type Found<T> = Result<Picked<T>, String>;

/// Runs on other threads, beside the parsing.
pub(crate) trait Pick<T>: Fn(&Chapter) -> Picked<T> + Clone + Send + 'static {}
impl<T, F: Fn(&Chapter) -> Picked<T> + Clone + Send + 'static> Pick<T> for F {}

impl Client {
    /// Hands over the job's events from `cursor` on, and moves it past them. If some are damaged, it fails after
    /// the rest.
    pub async fn read_events(
        &self,
        job: &Job,
        cursor: &mut Cursor,
        mut each: impl FnMut(&Event) -> Result<()>,
    ) -> Result<()> {
        let from = *cursor;
        let pick = move |chapter: &Chapter| {
            let (numbers, events) = from.unread(chapter.first_event, &chapter.events);
            let needs_earlier = numbers.start > from.0;
            Picked { numbers, items: events.to_vec(), bytes: events.len() << 10, needs_earlier }
        };
        let mut chapters = std::pin::pin!(self.replay(job, pick).await?);
        let (mut damage, mut time) = (None, 0.0);
        while let Some(chapter) = chapters.try_next().await? {
            match chapter {
                Ok(Picked { numbers, items, .. }) => {
                    items
                        .iter()
                        .filter_map(|event| job.own_part(event))
                        .try_for_each(|event| each(&event))?;
                    time = items.last().map_or(time, |event| event.time);
                    cursor.0 = numbers.end;
                }
                Err(cause) => damage = Some(cause),
            }
        }
        if let Some(kind) = job.withheld_loss().filter(|_| from == Cursor::default()) {
            each(&Event { time, kind })?;
        }
        damage.map_or(Ok(()), |cause| bail!("some of the job's events are lost: {cause}"))
    }

    /// By source: the length of the gaps that holders have logged beyond an offset.
    pub async fn gaps_beyond(&self, job: &Job, end: u64) -> Result<BTreeMap<String, u64>> {
        let is_any = job.gaps_told.values().any(|&told| told > end);
        let pick = move |chapter: &Chapter| {
            let (numbers, events) = Cursor::default().unread(chapter.first_event, &chapter.events);
            let (mut items, mut needs_earlier) = (Vec::new(), is_any);
            for event in events {
                let EventKind::Gap { ranges, .. } = &event.kind else { continue };
                // They are logged in the order of their offsets.
                needs_earlier &= ranges.values().flatten().all(|&[from, _]| from >= end);
                items.extend(
                    ranges.iter().map(|(source, it)| (source.clone(), length(&outside(it, &[[0, end]])))),
                );
            }
            Picked { numbers, bytes: items.len() << 6, items, needs_earlier }
        };
        let (mut chapters, mut lengths) = (std::pin::pin!(self.replay(job, pick).await?), BTreeMap::new());
        while let Some(chapter) = chapters.try_next().await? {
            for (source, bytes) in chapter.into_iter().flat_map(|picked| picked.items) {
                *lengths.entry(source).or_default() += bytes;
            }
        }
        Ok(lengths)
    }

    /// What `pick` wants of the job's chapters, oldest first. They are linked from the newest, so this first
    /// walks back as far as it must: chapter by chapter at first, and then by the furthest that each names. Those
    /// in between are read only if the stream gets to them. A damaged one is stepped over.
    pub(crate) async fn replay<T: Send + 'static>(
        &self,
        job: &Job,
        pick: impl Pick<T>,
    ) -> Result<impl Stream<Item = Result<Found<T>>>> {
        let recent = pick(&job.recent);
        let mut next = if recent.needs_earlier { job.recent.predecessors() } else { vec![] };
        let mut closed: Vec<(Extent, Option<Found<T>>)> = vec![];
        let mut kept_bytes = 0;
        let mut keep = |picked: Picked<T>| {
            kept_bytes += picked.bytes;
            (kept_bytes <= MOST_BYTES_KEPT || picked.bytes == 0).then_some(Ok(picked))
        };
        while let Some(furthest) = next.last().cloned() {
            if closed.len() >= STRIDE_AFTER_CHAPTERS
                && let Ok((picked, predecessors)) = self.read_chapter(&furthest, pick.clone()).await?
                && (picked.needs_earlier || predecessors.is_empty())
            {
                closed.extend(
                    std::mem::replace(&mut next, predecessors).into_iter().map(|extent| (extent, None)),
                );
                *closed.last_mut().expect("the furthest is there") = (furthest, keep(picked));
                continue;
            }
            let batch = next[..next.len().min(1 + closed.len())].to_vec();
            let read = |extent: Extent| async {
                anyhow::Ok((self.read_chapter(&extent, pick.clone()).await?, extent))
            };
            let mut chapters = stream::iter(batch).map(read).buffered(MOST_CHAPTERS_AHEAD);
            while !next.is_empty()
                && let Some((chapter, extent)) = chapters.try_next().await?
            {
                let kept = match chapter {
                    Ok((picked, predecessors)) => {
                        next = if picked.needs_earlier { predecessors } else { vec![] };
                        keep(picked)
                    }
                    Err(cause) => {
                        next = next.split_off(1);
                        Some(Err(cause))
                    }
                };
                closed.push((extent, kept));
            }
        }
        let again = move |(extent, kept): (Extent, Option<Found<T>>)| {
            let pick = pick.clone();
            async move {
                match kept {
                    Some(found) => Ok(found),
                    None => Ok(self.read_chapter(&extent, pick).await?.map(|(picked, _)| picked)),
                }
            }
        };
        let closed = stream::iter(closed.into_iter().rev()).map(again).buffered(MOST_CHAPTERS_AHEAD);
        let mut end = None;
        let follows_on = move |found: Result<Found<T>>| {
            let numbers = found.as_ref().ok().and_then(|found| Some(found.as_ref().ok()?.numbers.clone()));
            let before = std::mem::replace(&mut end, numbers.as_ref().map(|numbers| numbers.end));
            ensure!(
                before.zip(numbers).is_none_or(|(end, numbers)| numbers.start == end),
                "the job's chapters do not follow on"
            );
            found
        };
        Ok(closed.chain(stream::iter([Ok(Ok(recent))])).map(follows_on))
    }

    async fn read_chapter<T: Send + 'static>(
        &self,
        extent: &Extent,
        pick: impl Pick<T>,
    ) -> Result<Result<(Picked<T>, Vec<Extent>), String>> {
        let bytes = match self.read_extent(extent).await {
            Err(error) if is_damage(&error) => return Ok(Err(format!("{error:#}"))),
            bytes => bytes?,
        };
        let parse = move || ledger::decode(&bytes).map(|chapter| (pick(&chapter), chapter.predecessors()));
        let parsed = tokio::task::spawn_blocking(parse).await?;
        parsed.map(Ok).with_context(|| format!("the chapter {} cannot be read", extent.object))
    }
}

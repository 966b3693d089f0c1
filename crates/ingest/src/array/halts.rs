//! Letting a stopped job's later samples give way to a running job's.
//!
//! What had been heard when it stopped stays, or [moves](super::backlog). What came later stays too, until the disks are nearly full. The oldest of
//! that then becomes a hole: zeros, for this job alone.
//!
//! A hole must lie beyond all that the job has read, and it may be resumed at any moment. So a halt is first announced,
//! and a reader that sees it ends it. Its place is found once all readers must know of it, and holes are made only
//! while it lasts. A job that is resumed frees nothing by reading holes, so only a read beyond them ends it.
//!
//! The design is explained in `journal/decisions/stopped-jobs.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use kahn_journal::{Block, Cluster, Leeway, blocks};
use kahn_protocol::ledger::{Job, Reason};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::Array;
use super::ending::{MARGIN, lease};
use super::giving_up::stretches;
use super::jobs::Jobs;
use super::map::{self, Bound, Change};
use super::progress::Cover;

/// Room is made for a job this long before its first sample.
const LEAD: Duration = Duration::from_secs(10);
const CAUSE: &str = "the job had stopped, and a running job needed the room on the disks";

/// Tells one stop of a job from another: its run, and the time.
type Stop = (u64, Option<f64>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
enum Stage {
    /// The job may be reading.
    #[default]
    Over,
    /// With a number of its own, so that nobody takes a later announcement for this one.
    Announced(u64),
    Placed,
}

/// What a job that has stopped once no longer claims.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Halt {
    stage: Stage,
    /// The last stop that was placed, and the first block that had not been heard by then.
    place: Option<(Stop, Block)>,
    /// In order. The job's events have them.
    pub holes: Vec<Range<Block>>,
    /// One that they may still lack. Until they have it, it is neither read nor freed.
    pub next_hole: Option<Range<Block>>,
}

impl Halt {
    /// Whether nothing has been read for the job since this was announced, but for what lies before [`Halt::given_to`].
    pub fn lasts(&self) -> bool {
        self.stage != Stage::Over
    }

    /// The runs of these blocks that lie in no hole.
    pub fn outside_holes(&self, Range { mut start, end }: Range<Block>) -> Vec<Range<Block>> {
        let before = |hole: &Range<Block>| {
            let run = start..hole.start.min(end);
            start = start.max(hole.end);
            run
        };
        self.holes.iter().chain([&(end..end)]).map(before).filter(|run| !run.is_empty()).collect()
    }

    /// The end of the last hole that this halt has made, or of what has `moved`. Reading those frees no disk, so a job that
    /// is resumed gives way until it has read that far.
    pub fn given_to(&self, moved: &Range<Block>) -> Option<Block> {
        let hole = self.holes.last().map(|last| last.end).filter(|&end| end > self.heard_to());
        hole.or((!moved.is_empty()).then_some(moved.end)).filter(|_| self.stage == Stage::Placed)
    }

    /// The end of what had been heard at the last stop that was placed.
    pub fn heard_to(&self) -> Block {
        self.place.map_or(0, |(_, block)| block)
    }

    /// The oldest `count` blocks that may give way, and that lie before `limit`.
    pub fn next_to_give(&self, count: u64, limit: Block) -> Option<Range<Block>> {
        let start = self.place.filter(|_| self.stage == Stage::Placed)?.1;
        let start = start.max(self.holes.last().map_or(0, |last| last.end));
        Some(start..limit.min(start + count)).filter(|hole| !hole.is_empty())
    }

    fn with_next_hole(mut self) -> Self {
        match (self.next_hole.take(), self.holes.last_mut()) {
            (Some(next), Some(last)) if last.end == next.start => last.end = next.end,
            (next, _) => self.holes.extend(next),
        }
        self
    }
}

/// A job that is paused for any other reason is about to go on, and may itself be the night.
fn stop_of(job: &Job) -> Option<Stop> {
    let cannot_run = job.cause.as_ref().is_some_and(|cause| cause.reason == Reason::TooFewWorkers(0));
    (job.state.has_stopped() || cannot_run).then_some((job.run, job.stopped_at.or(job.paused_at)))
}

/// Stopped jobs beside running ones.
pub(super) struct Pressure {
    pub stopped: Vec<String>,
    /// Running jobs keep the blocks from here on too, so those would free no room.
    pub limit: Block,
    /// Those of the running jobs' antennas.
    leeways: Vec<Leeway>,
}

impl Pressure {
    /// How many blocks to free at a time, if that is due even after so many.
    pub fn step(&self, freed: u64) -> Option<u64> {
        // With nothing to spare, the holders would give a listener up that a running job waits for.
        self.leeways.iter().filter(|it| it.spare + freed <= it.margin / 2).map(|it| it.margin).max()
    }
}

impl Array {
    /// The jobs whose samples must not be overwritten.
    async fn claimants(&self) -> Result<BTreeMap<String, Bound>> {
        let array = &self.log().await?.view().state;
        let mut bound = array.jobs.clone();
        bound.retain(|folder, job| job.needed.is_some() && !array.expendable.contains(folder));
        Ok(bound)
    }

    pub(super) async fn pressure(&self, jobs: &Jobs) -> Result<Option<Pressure>> {
        let (bound, date) = (self.claimants().await?, self.0.links.date());
        let is_at_work = |kept: &Range<Block>| kept.start <= date + blocks(LEAD) && kept.end > date;
        let (mut running, mut resumed, mut stopped) = (Vec::new(), Vec::new(), Vec::new());
        for (folder, job) in &bound {
            let halt = self.log().await?.view().state.halt(folder);
            if jobs.look(folder, stop_of).await?.flatten().is_some() {
                stopped.push(folder.clone());
            } else if let Some(kept) = job.kept() {
                let gives_way = halt.given_to(&job.moved.blocks).is_some();
                if gives_way { &mut resumed } else { &mut running }.push((folder, job, kept));
            }
        }
        running.retain(|(.., kept)| is_at_work(kept));
        if running.is_empty() {
            running.extend(resumed.into_iter().filter(|(.., kept)| is_at_work(kept)));
        } else {
            stopped.extend(resumed.into_iter().map(|(folder, ..)| folder.clone()));
        }
        let limit = running.iter().map(|(.., kept)| kept.start.min(date)).min();
        let Some(limit) = limit.filter(|_| !stopped.is_empty()) else { return Ok(None) };
        // Other antennas' disks may fill, since that costs those jobs nothing.
        let read = BTreeSet::from_iter(running.iter().flat_map(|(_, job, _)| job.binding.stations.values()));
        let mut plan = self.log().await?.view().state.plan();
        plan.listeners.retain(|station, _| read.contains(station));
        let holders = self.ask_holders(plan.machines.iter().copied(), 0..0).await;
        Ok(Some(Pressure { stopped, limit, leeways: plan.leeways(&holders, date - limit) }))
    }

    /// Notes which jobs have stopped, and has them give way if that is due. Anybody may call it at any time.
    pub(super) async fn review_halts(&self, jobs: &Jobs) -> Result<()> {
        let log = self.log().await?;
        log.refresh().await?;
        let (bound, mut has_stopped) = (self.claimants().await?, false);
        for (folder, job) in &bound {
            self.tell_next_hole(jobs, folder).await?;
            if jobs.look(folder, stop_of).await?.flatten().is_some() {
                self.place_halt(jobs, folder).await?;
                has_stopped = true;
            } else if log.view().state.halt(folder).given_to(&job.moved.blocks).is_some() {
                has_stopped = true;
            } else {
                self.end_halt(folder).await?;
            }
        }
        let pressure = if has_stopped { self.pressure(jobs).await? } else { None };
        let Some((step, Pressure { stopped, limit, .. })) = pressure.and_then(|it| Some((it.step(0)?, it)))
        else {
            return Ok(());
        };
        for (folder, job) in bound.iter().filter(|(folder, _)| stopped.contains(folder)) {
            let (halt, end) = (log.view().state.halt(folder), job.binding.blocks(u64::MAX).end);
            if let next_hole @ Some(_) = halt.next_to_give(step, limit.min(end))
                && halt.next_hole.is_none()
            {
                self.replace_halt(folder, &halt, Halt { next_hole, ..halt.clone() }).await?;
                self.tell_next_hole(jobs, folder).await?;
            }
        }
        Ok(())
    }

    /// Whoever reads for a job's stages does this first.
    pub(super) async fn end_halt(&self, folder: &str) -> Result<()> {
        let halt = self.log().await?.view().state.halt(folder);
        self.replace_halt(folder, &halt, Halt { stage: Stage::Over, ..halt.clone() }).await
    }

    async fn place_halt(&self, jobs: &Jobs, folder: &str) -> Result<()> {
        let log = self.log().await?;
        let old = log.view().state.halt(folder);
        if old.stage == Stage::Over {
            self.replace_halt(folder, &old, Halt { stage: Stage::Announced(crate::unique()), ..old.clone() })
                .await?;
        }
        let (halt, lease) = {
            let array = &log.view().state;
            (array.halt(folder), lease(array))
        };
        let (Stage::Announced(_), Some(binding)) = (halt.stage, self.known_binding(folder)) else {
            return Ok(());
        };
        sleep(lease + MARGIN).await;
        let Some(stop) = jobs.look(folder, stop_of).await?.flatten() else { return Ok(()) };
        let from = match halt.place {
            // A stale reader may have ended it, and must not move it.
            Some((placed, from)) if placed == stop => from,
            _ => {
                let progress = self.measure(folder, Cover::Heard).await?;
                let heard = progress.values().map(|source| source.durable).max().unwrap_or(0);
                let heard = binding.rate().block(binding.origin() + heard) + 1;
                let is_unknown = progress.values().any(|source| source.is_unknown);
                if is_unknown { heard.max(self.0.links.date() + blocks(MARGIN)) } else { heard }
            }
        };
        self.replace_halt(
            folder,
            &halt,
            Halt { stage: Stage::Placed, place: Some((stop, from)), ..halt.clone() },
        )
        .await
    }

    async fn tell_next_hole(&self, jobs: &Jobs, folder: &str) -> Result<()> {
        let (job, halt) = {
            let array = &self.log().await?.view().state;
            (array.jobs.get(folder).cloned(), array.halt(folder))
        };
        let Some((job, hole)) = job.zip(halt.next_hole.clone()) else { return Ok(()) };
        let runs = BTreeMap::from_iter(job.binding.stations.values().map(|&it| (it, vec![hole.clone()])));
        let lost = stretches(&job, &runs);
        jobs.report(folder, &job.binding, |job| job.newly_lost(&lost, CAUSE)).await?;
        // This must not wait for the store, in whose outage the room is needed most. If a restored etcd lacks the hole,
        // the job waits there for `give-up`.
        self.replace_halt(folder, &halt, halt.clone().with_next_hole()).await
    }

    /// Does nothing if it is not the `old` one any more.
    async fn replace_halt(&self, folder: &str, old: &Halt, new: Halt) -> Result<()> {
        let decide = |array: &map::Array| {
            let is_next = array.jobs.contains_key(folder) && array.halt(folder) == *old;
            Ok(is_next.then(|| Change::Halt(folder.into(), new.clone())))
        };
        if new == *old { Ok(()) } else { self.log().await?.change(decide).await }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holes_begin_after_what_was_heard_and_only_while_nothing_is_read() {
        let mut halt = Halt { stage: Stage::Announced(1), place: Some(((1, None), 100)), ..Halt::default() };
        assert_eq!(halt.next_to_give(30, 1000), None);
        halt.stage = Stage::Placed;
        for limit in [1000, 150, 150] {
            halt.next_hole = halt.next_to_give(30, limit);
            assert_eq!(
                halt.outside_holes(0..1000).last().unwrap().start,
                halt.holes.last().map_or(0, |it| it.end)
            );
            halt = halt.with_next_hole();
        }
        assert_eq!(halt.outside_holes(50..1000), [50..100, 150..1000]);
        assert_eq!(halt.outside_holes(120..140), []);
        halt.stage = Stage::Over;
        assert_eq!(halt.next_to_give(30, 1000), None);
    }
}

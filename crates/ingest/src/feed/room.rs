//! Holding a feeder back while its store is short of space.
//!
//! Input is freed only by checkpoints, and a full store takes none. So a job's sources may together keep at most twice the space
//! that is left in the store, and the job has that space to drain it. Each may have its even share of that, whatever the others
//! keep. A source that the job waits for is never held: it gets a part of what is left each time that the job has read all of it,
//! and wants more.
//!
//! The design is explained in `journal/decisions/holding-a-feeder-back.md`.

use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::time::sleep;

use super::Demand;
use crate::Journal;
use crate::lane::{Lane, Progress};
use crate::troubles::Complaints;

const KEPT_PER_FREE: u64 = 2;
/// Other feeders see the same free space, so none takes more than this part of it at once, and a job's together no more than two.
const PARTS: u64 = 16;
/// A store with no room for this is full already. Nothing is held then, so that a write fails and gives the cause.
const LEAST_STEP: u64 = 64 << 10;
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// A shorter wait is only backpressure.
const TELL_AFTER: Duration = Duration::from_secs(5);

/// How far one feeder may write.
#[derive(Default)]
pub struct Room {
    /// The offset up to which it may go, since the job was waiting.
    lent: u64,
    complaints: Complaints,
}

impl Room {
    /// Waits until the bytes from `offset` on may be stored, and returns the offset before which they must stop.
    pub async fn beyond(
        &mut self,
        offset: u64,
        (journal, folder): (&Journal, &str),
        (lane, source): (&Lane, usize),
        job: &impl Demand,
    ) -> Result<u64> {
        let (began, sources) = (Instant::now(), job.sources());
        loop {
            let Some(free) = lane.store.free_bytes().await else { return Ok(u64::MAX) };
            let progress = lane.progress(source);
            let mut limit = self.limit(progress, kept(progress).saturating_mul(sources), free, sources);
            if limit <= offset && sources > 1 {
                let all = lane.troubles.persist(|| journal.stored_progress(folder)).await?;
                limit = self.limit(progress, all.into_values().map(kept).sum(), free, sources);
            }
            if limit > offset {
                return Ok(limit);
            } else if offset <= progress.durable && job.is_waiting(progress.durable).await {
                self.lend(progress, free, sources);
                continue;
            } else if began.elapsed() >= TELL_AFTER {
                self.complaints.make(format_args!(
                    "input waits until the job has read more of the {} bytes that the store keeps of it, since only {free} \
                     are free there",
                    kept(progress)
                ));
            }
            sleep(LOOK_AGAIN_AFTER).await;
            lane.troubles.persist(|| lane.contents.refresh()).await?;
        }
    }

    /// `counted` is what the job's sources are taken to keep. Bytes that are on their way count as still to be written.
    fn limit(&self, own: Progress, counted: u64, free: u64, sources: u64) -> u64 {
        let more = match free {
            ..LEAST_STEP => LEAST_STEP,
            _ => KEPT_PER_FREE.saturating_mul(free).saturating_sub(counted) / (KEPT_PER_FREE + 1),
        };
        self.lent.max(own.durable + more.min(step(free, sources)))
    }

    fn lend(&mut self, progress: Progress, free: u64, sources: u64) {
        self.lent = progress.durable + step(free, sources);
    }
}

fn kept(progress: Progress) -> u64 {
    progress.durable.saturating_sub(progress.trimmed)
}

fn step(free: u64, sources: u64) -> u64 {
    (free / PARTS.max(PARTS / 2 * sources)).max(LEAST_STEP)
}

#[cfg(test)]
mod tests {
    use super::*;

    const STORE: u64 = 100 << 20;

    /// Feeders that write all that they may, in groups that look at the store at the same moment. Returns what is left free.
    fn fill(feeders: usize, group: usize) -> u64 {
        let (mut sources, mut free) = (vec![Progress::default(); feeders], STORE);
        for group in sources.chunks_mut(group) {
            for _ in 0..1000 {
                let seen = free;
                for source in &mut *group {
                    let counted = (STORE - seen).min(feeders as u64 * source.durable);
                    let limit = Room::default().limit(*source, counted, seen, feeders as u64);
                    (free, source.durable) = (free - (limit - source.durable), limit);
                }
            }
        }
        free
    }

    #[test]
    fn feeders_of_a_job_that_reads_nothing_leave_it_room() {
        for feeders in [1, 2, 8, 16, 100] {
            assert!(fill(feeders, feeders) > STORE / 4, "{feeders} at once");
            assert!(fill(feeders, 1) > STORE / 32, "{feeders} in turn");
        }
        assert_eq!((STORE as f64 / fill(1, 1) as f64).round(), 3.0);
    }

    #[test]
    fn a_held_feeder_goes_on_once_input_is_freed_or_awaited() {
        let (mut room, held) = (Room::default(), Progress { durable: STORE, ..Progress::default() });
        assert_eq!(room.limit(held, STORE, STORE / 2, 1), STORE);
        assert!(room.limit(held, kept(Progress { trimmed: 1 << 20, ..held }), STORE / 2, 1) > STORE);
        assert!(room.limit(held, STORE, 0, 1) > STORE, "a full store is left to say so");
        room.lend(held, STORE / 2, 1);
        assert!(room.limit(held, STORE, STORE / 2, 1) > STORE);
    }
}

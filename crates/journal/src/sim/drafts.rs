//! Which frames the machines had when a block was decided. Only a frame that was lost before that may be a gap.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;

use super::world::State;
use crate::epoch::epoch_of;
use crate::holder::Entry;
use crate::message::Purpose;
use crate::{BLOCK_TIME, Block, Digest, Epoch, Request, Station};

/// A disk that has nothing else to do begins to write a draft within this long.
const WRITTEN_WITHIN: Duration = BLOCK_TIME;

#[derive(Debug)]
pub struct Drafted {
    pub machine: usize,
    pub process: u64,
    pub disk: u64,
    pub digest: Digest,
    pub at: Instant,
    /// Whether there was time to sync it, once its process has ended.
    pub was_due: Option<bool>,
    /// When a fault left its disk without each frame, by the frame's offset.
    pub lost_at: BTreeMap<u32, Instant>,
}

fn has(digest: &Digest, offset: u32) -> bool {
    !digest.gaps.iter().any(|gap| gap.contains(&offset))
}

impl Drafted {
    /// Whether it has the frame at an offset, and no fault had taken that by then.
    pub fn had(&self, offset: u32, then: Instant) -> bool {
        has(&self.digest, offset) && self.lost_at.get(&offset).is_none_or(|&lost_at| lost_at > then)
    }

    /// Whether faults had left any of its frames by then.
    pub fn was_left(&self, then: Instant) -> bool {
        (0..self.digest.length).step_by(8).any(|offset| self.had(offset, then))
    }

    /// Whether it is by a holder of the epoch that seals its block, which is never done without.
    pub fn is_a_holders(&self, history: &[Epoch], block: Block) -> bool {
        let epoch = epoch_of(history, block).map(|index| &history[index]);
        epoch.is_some_and(|it| {
            block >= it.first_sealed && it.holders.iter().any(|it| it.process == self.process)
        })
    }
}

#[derive(Default)]
pub struct Decisions {
    /// When the owner of an epoch first sent a block's seal.
    sealed: BTreeMap<(Station, Block, u64), Instant>,
    /// When the log made gaps of blocks, in order.
    skipped: Vec<(Station, Range<Block>, Instant)>,
    /// See [`State::note_lack_of_room`].
    pub without_room: BTreeSet<(Station, Block)>,
}

impl Decisions {
    pub fn note_request(&mut self, request: &Request) {
        if let Request::Seal { station, epoch, records, purpose: Purpose::Acknowledge(_), .. } = request {
            for record in records {
                self.sealed.entry((*station, record.block, *epoch)).or_insert_with(Instant::now);
            }
        }
    }

    pub fn note_log(&mut self, station: Station, before: &[Epoch], after: &[Epoch]) {
        let new = after.iter().filter(|epoch| epoch.doubt.is_none() && !before.contains(epoch));
        self.skipped.extend(new.map(|epoch| (station, epoch.start..epoch.first_sealed, Instant::now())));
    }
}

impl State {
    pub fn decided_at(&self, station: Station, block: Block) -> Option<Instant> {
        let (history, Decisions { sealed, skipped, .. }) = (&self.logs[&station], &self.decisions);
        match &history[epoch_of(history, block)?] {
            epoch if block >= epoch.first_sealed => sealed.get(&(station, block, epoch.id)).copied(),
            _ => skipped.iter().find(|it| it.0 == station && it.1.contains(&block)).map(|it| it.2),
        }
    }

    /// Notes the frames that a machine has just lost with its power, or since its disk `is_harmed`. A loss of power
    /// excuses only the drafts that there was no time to sync.
    pub fn note_lost_drafts(&mut self, index: usize, disk: u64, is_harmed: bool) {
        let (machine, now, mut left) =
            (&self.machines[index], Instant::now(), BTreeMap::<_, Vec<&Digest>>::new());
        for label in machine.disk.values().map(|stored| &stored.label) {
            let versions = left.entry((label.station, label.block)).or_default();
            match &label.entry {
                Entry::Version(digest) => versions.push(digest),
                Entry::Mended(digest, draft) if versions.iter().any(|it| it.checksum == *draft) => {
                    versions.push(digest)
                }
                _ => {}
            }
        }
        let was_due = |at: Instant| {
            Some(at) < machine.synced_from
                || machine.busy_until.map_or(at, |until| until.max(at)) + WRITTEN_WITHIN < now
        };
        for (key, drafts) in &mut self.drafted {
            for draft in drafts.iter_mut().filter(|it| it.disk == disk) {
                if *draft.was_due.get_or_insert(was_due(draft.at)) && !is_harmed {
                    continue;
                }
                let is_left = |&offset: &u32| left.get(key).into_iter().flatten().any(|it| has(it, offset));
                for offset in (0..draft.digest.length).step_by(8).filter(|offset| !is_left(offset)) {
                    draft.lost_at.entry(offset).or_insert(now);
                }
            }
        }
    }
}

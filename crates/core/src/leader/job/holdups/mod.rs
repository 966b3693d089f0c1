//! What a run waits for, and which seats are late, from the glances that come with heartbeats.
//!
//! At any moment a process waits for one thing, so its waits lead to one *root*: a thread with work to do, a link, the
//! store, a clock. But a root of the moment may itself have waited a moment before, and then is only a victim. So a *walk*
//! goes back in time. It follows the waits at the newest tick to their root, goes on from there at the tick before, and so
//! on. That is the run's critical path: it soon leaves a process that ever waits, and stays with one that never does. It
//! ends at a source that waits for its clock or its input.
//!
//! ```text
//! tick    a ──► b ──► c ──► sink     the walk from the sink
//!  9      full  work  work  empty    ends at c
//!  8      work  work  empty empty    goes on to b
//!  7      full  work  work  empty    stays at b, though c works too
//! ```
//!
//! Walks find only the slowest of many slow seats. So each process is also compared with the median of its stage, and how
//! far it trails counts against the seat of its root. A victim's lateness thus goes to the culprit, and a branch that has
//! less data than its like blames its clock or input, which counts against nobody.
//!
//! `picture` has one tick, and `blame` adds them up. The design is explained in `journal/decisions/what-a-job-waits-for.md`.

mod blame;
mod picture;

use std::collections::{BTreeMap, VecDeque};

use kahn_network::placement::Slot;
use kahn_protocol::glance::{Glance, TICK, Tick};
use kahn_protocol::limits::{HEARTBEAT, QUIET};
use kahn_protocol::lives::Seat;
use kahn_protocol::time::{SECOND, Time};
use kahn_protocol::usage::StageId;

pub(super) use self::blame::Inquiry;

/// A walk goes back so many ticks.
const WINDOW: Tick = 16;
/// A tick's glances have all come by so many later, since each waits for a heartbeat.
const IN_THE_MAIL: Tick = HEARTBEAT.div_ceil(TICK) + 1;

/// An [`Effort`] spans at least so many ticks.
const EFFORT: Tick = 5;

/// What a shard has done in about the last second that it has told of.
pub(super) struct Effort {
    pub thread: u32,
    pub seconds: f64,
    /// For how long it had run before, and had been busy.
    pub past_seconds: f64,
    pub past_busy: f64,
    /// The part of the time for which it had something to fire.
    pub busy: f64,
    pub stages: Vec<StageEffort>,
}

pub(super) struct StageEffort {
    pub id: StageId,
    pub processes: u32,
    pub firings: u64,
    pub seconds: f64,
    /// The firings before, and their seconds.
    pub past: (u64, f64),
}

/// The recent glances of a run's shards.
#[derive(Default)]
pub(super) struct Glances {
    shards: BTreeMap<Slot, Recent>,
    /// The first tick that this leader heard of.
    first: Option<Tick>,
}

#[derive(Default)]
struct Recent {
    /// Oldest first.
    glances: VecDeque<Glance>,
    heard_at: Time,
}

impl Glances {
    pub fn note(&mut self, now: Time, seat: Seat, glance: Glance) {
        self.first.get_or_insert(glance.tick);
        let Recent { glances, heard_at } =
            self.shards.entry(Slot { worker: seat, thread: glance.thread }).or_default();
        while glances.get(1).is_some_and(|next| next.tick + WINDOW + 2 * IN_THE_MAIL < glance.tick) {
            glances.pop_front();
        }
        glances.push_back(glance);
        *heard_at = now;
    }

    /// The seat has a new life.
    pub fn forget(&mut self, seat: Seat) {
        self.shards.retain(|slot, _| slot.worker != seat);
    }

    /// The glance that stands for a tick, unless the shard is silent. One whose clock is behind has only its last.
    fn at(&self, now: Time, slot: Slot, tick: Tick) -> Option<&Glance> {
        let Recent { glances, heard_at } = self.shards.get(&slot)?;
        let gap = glances.iter().rev().take(2).map(|it| it.tick).reduce(Tick::abs_diff)?;
        let is_heard = now < heard_at + QUIET + gap.min(WINDOW) * TICK;
        glances.iter().find(|glance| glance.tick >= tick).or(glances.back().filter(|_| is_heard))
    }

    fn last(&self, slot: Slot) -> Option<&Glance> {
        self.shards.get(&slot)?.glances.back()
    }

    fn of_seat(&self, seat: Seat) -> impl Iterator<Item = &VecDeque<Glance>> {
        let shards = Slot { worker: seat, thread: 0 }..=Slot { worker: seat, thread: u32::MAX };
        self.shards.range(shards).map(|(_, recent)| &recent.glances)
    }

    /// Those of a seat's shards that have run for long enough.
    pub fn efforts(&self, seat: Seat) -> Vec<Effort> {
        let seconds = |time: Time| time as f64 / SECOND as f64;
        let effort = |glances: &VecDeque<Glance>| {
            let last = glances.back()?;
            let first =
                glances.iter().rfind(|it| it.tick + EFFORT <= last.tick && it.elapsed < last.elapsed)?;
            let stages = first.firings.iter().zip(&last.firings).map(|(before, after)| StageEffort {
                id: after.stage,
                processes: after.processes,
                firings: after.count.saturating_sub(before.count),
                seconds: seconds(after.nanoseconds.saturating_sub(before.nanoseconds)),
                past: (before.count, seconds(before.nanoseconds)),
            });
            let span = seconds(last.elapsed - first.elapsed);
            let busy = seconds(last.busy.saturating_sub(first.busy)) / span;
            Some(Effort {
                thread: last.thread,
                past_busy: seconds(first.busy),
                seconds: span,
                past_seconds: seconds(first.elapsed),
                busy,
                stages: stages.collect(),
            })
        };
        self.of_seat(seat).filter_map(effort).collect()
    }

    /// The greatest part of the time for which one of a seat's shards has lately had something to fire.
    fn busy(&self, seat: Seat) -> Option<f64> {
        let parts = self.of_seat(seat).filter_map(|glances| {
            let last = glances.back()?;
            let first = glances.iter().find(|it| it.tick + WINDOW / 2 >= last.tick && it.tick < last.tick);
            let first = first.or(glances.iter().rev().nth(1))?;
            Some(
                last.busy.saturating_sub(first.busy) as f64
                    / last.elapsed.saturating_sub(first.elapsed).max(1) as f64,
            )
        });
        parts.reduce(f64::max)
    }
}

//! Giving long batches to a process whose every call is dear, as a Python stage's is.
//!
//! Its firings are timed without the cost of the call, so a quick one fires in bursts like any other. The rest is here: such a
//! burst is longer, its writers go first, and its queues hold enough tokens.
//!
//! The design is explained in `journal/decisions/python-batches.md`.

use kahn_protocol::time::{MILLISECOND, Time};

use crate::Shard;
use crate::alarms::Alarm;
use crate::channels::Far;
use crate::index::{ProcessIndex, QueueIndex};
use crate::processes::Wait;
use crate::run::QUANTUM;

/// No firing of a burst begins after this long, of which one call is a few hundredths.
pub(crate) const BATCH_TIME: Time = 2 * MILLISECOND;
/// What a burst reads and writes stays in a core's cache.
pub(crate) const BATCH_BYTES: u32 = 1 << 20;
/// A queue that is full with fewer tokens widens. With more, a stop would wait longer for any slow stage after it.
const ENOUGH_TOKENS: u64 = 64;
/// A failure waits so long for what came before it to be read and saved.
const RESPITE: Time = 250 * MILLISECOND;
/// How far upstream it looks for a process that has more to give.
const MOST_HOPS: usize = 8;

impl Shard {
    /// Lets a quick process go first that has more for this one, for up to half a batch's time. If its next firing is known to fail,
    /// it rests first, since its readers would have kept up with single firings. Returns whether it has given way.
    #[cold]
    pub(crate) fn gives_way(&mut self, index: ProcessIndex) -> bool {
        let since = self.processes[index].giving_way_since.unwrap_or(self.now);
        self.processes.set_giving_way(index, Some(since));
        let process = &self.processes[index];
        if process.ports.is_failing && self.now < since + RESPITE {
            self.block(index, Wait::Timer);
            self.alarms.set(since + RESPITE, Alarm::Due(index));
        } else if self.now < since + BATCH_TIME / 2
            && let Some(supplier) = process.inputs().find_map(|queue| self.supplier(queue))
        {
            self.agenda.add_next(index);
            self.agenda.add_next(supplier);
        } else {
            self.processes.set_giving_way(index, None);
        }
        self.processes[index].giving_way_since.is_some()
    }

    /// The ready process whose tokens would come to this queue at once, by way of quick ones. None that has itself given way
    /// counts, or a loop would go on doing so.
    fn supplier(&self, mut queue: QueueIndex) -> Option<ProcessIndex> {
        for _ in 0..MOST_HOPS {
            let index = self.channels[queue].writer?;
            let writer = Some(&self.processes[index]).filter(|it| it.firing_time < QUANTUM)?;
            match writer.wait {
                Wait::Read(input) => queue = input,
                Wait::Ready if writer.giving_way_since.is_none() && !self.agenda.may_wait(index) => {
                    return Some(index);
                }
                _ => break,
            }
        }
        None
    }

    /// Widens those of its queues within the shard that would cut its batches short.
    #[cold]
    pub(crate) fn widen_for_batches(&mut self, index: ProcessIndex) {
        let process = &self.processes[index];
        let is_narrow = |&index: &QueueIndex| {
            let (end, queue) = (&self.channels[index], self.channels.queue(index));
            matches!(end.far, Far::Nothing)
                && queue.len() < ENOUGH_TOKENS
                && queue.weight() > end.share
                && 4 * end.share.max(queue.first_weight().unwrap_or(0)) <= BATCH_BYTES.into()
        };
        for queue in Vec::from_iter(process.inputs().chain(process.outputs()).filter(is_narrow)) {
            if self.capacity.widen_if_full(&mut self.channels, queue) {
                self.note_room(queue);
            }
        }
    }
}

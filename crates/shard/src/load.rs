//! What each process and channel of a shard has cost, which the leader asks for to balance the job.

use kahn_protocol::directive::Notice;
use kahn_protocol::load::Load;
use kahn_protocol::time::{MILLISECOND, Time};

use super::channel::Far;
use super::{Shard, Wait};

/// A paced source that is further behind its clock is being held up.
const LATE: Time = 250 * MILLISECOND;

/// The time for which a shard has had nothing to fire.
#[derive(Default)]
pub(super) struct Idleness {
    total: Time,
    since: Option<Time>,
}

impl Idleness {
    pub fn begin(&mut self, now: Time) {
        self.since = Some(now);
    }

    pub fn end(&mut self, now: Time) {
        self.total = self.until(now);
        self.since = None;
    }

    fn until(&self, now: Time) -> Time {
        self.total + self.since.map_or(0, |since| now.saturating_sub(since))
    }
}

impl Shard {
    pub(super) fn report_load(&mut self) {
        let elapsed = self.started.map_or(0, |(_, at)| self.now - at);
        let mut processes: Vec<_> = self.slots.iter().map(|slot| (slot.id, slot.load)).collect();
        if let Some(firing) = self.agenda.firing {
            processes[firing].1.nanoseconds += self.now - self.slots[firing].since;
        }
        let mut written = vec![];
        for (end, queue) in self.ends.iter().zip(&self.queues).filter(|(end, _)| end.is_channel()) {
            processes[end.owner()].1.queued += queue.weight();
            written.extend(end.writer.map(|_| (end.channel, queue.written_weight())));
        }
        let is_late = (0..self.slots.len()).filter_map(|slot| self.is_late(slot)).max();
        let busy = elapsed.saturating_sub(self.idleness.until(self.now));
        self.notify(Notice::Load(Load { seat: self.seat, elapsed, busy, is_late, processes, written }));
    }

    fn is_late(&self, index: usize) -> Option<bool> {
        let slot = &self.slots[index];
        match slot.ports.inputs.first().map(|port| &self.ends[port.queue].far) {
            None => Some(self.lag(slot)? > LATE),
            Some(Far::Journal(_)) => Some(matches!(slot.wait, Wait::Write(_))),
            Some(_) => None,
        }
    }
}

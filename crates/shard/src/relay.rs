//! Taking long tokens through a line of stages that edit in place, with no queue or clock between them.
//!
//! A stage joins only while it waits on an empty queue and has no part to play in a checkpoint. It is left as
//! if it had woken, fired and blocked again, so neither a probe nor a cut can tell the difference.

use kahn_network::ProcessId;
use kahn_process::engine::{Blocked, guarded};
use kahn_protocol::time::{Clock, Time};

use super::schedule::QUANTUM;
use super::{Shard, Slot, Wait};

/// A line is timed as a whole. In one period of so many its stages run apart, which shows each one's part.
const PERIOD: Time = 1 << 17;
const PERIODS: Time = 64;

impl Slot {
    #[inline]
    fn input(&self) -> usize {
        self.ports.inputs[0].queue
    }

    #[inline]
    fn output(&self) -> usize {
        self.ports.outputs[0].queue
    }

    #[inline]
    fn may_relay(&self) -> bool {
        self.pace.may_relay && self.cut.is_idle()
    }
}

impl Shard {
    /// Runs a ready process and the line that follows it. Returns false, having done nothing, if there is none.
    #[inline]
    pub(super) fn relay(&mut self, first: usize, clock: &impl Clock, entering: impl Fn(ProcessId)) -> bool {
        let slot = &self.slots[first];
        let may_begin = slot.may_relay()
            && self.queues[slot.input()].has_long_first()
            && !self.is_auditing
            && !(self.now / PERIOD).is_multiple_of(PERIODS);
        if !may_begin {
            return false;
        }
        let mut line = std::mem::take(&mut self.line);
        let token_time = self.find_line(first, &mut line);
        let is_line = line.len() > 1;
        if is_line {
            self.run_line(&line, token_time, clock, entering);
        }
        self.line = line;
        is_line
    }

    /// Returns about how long a token takes to pass it.
    fn find_line(&self, first: usize, line: &mut Vec<usize>) -> Time {
        line.clear();
        let (mut next, mut token_time) = (Some(first), 0);
        while let Some(index) = next {
            line.push(index);
            token_time += self.slots[index].pace.firing_time.max(1);
            let end = self.slots[index].output();
            let queue = &self.queues[end];
            next = self.ends[end].reader.filter(|&reader| {
                let slot = &self.slots[reader];
                slot.wait == Wait::Read(end)
                    && queue.pushed() == queue.head()
                    && slot.may_relay()
                    && token_time + slot.pace.firing_time < QUANTUM
            });
        }
        token_time
    }

    fn run_line(
        &mut self,
        line: &[usize],
        token_time: Time,
        clock: &impl Clock,
        entering: impl Fn(ProcessId),
    ) {
        let &[first, .., last] = line else { unreachable!("a line has two ends") };
        let (from, to) = (self.slots[first].input(), self.slots[last].output());
        let (began, mut culprit) = (self.now, first);
        let (mut tokens, mut bytes, mut longest) = (0, 0, 0);
        let passing = guarded(|| {
            while let Some(mut token) = self.queues[from].pop_long() {
                let edited = token.make_mut();
                for &index in line {
                    let slot = &mut self.slots[index];
                    culprit = index;
                    entering(slot.id);
                    slot.process.as_mut().expect("it is in no long firing").edit(edited);
                }
                (tokens, bytes, longest) = (tokens + 1, bytes + token.len() as u64, token.len().max(longest));
                let queue = &mut self.queues[to];
                queue.push(token.into());
                if queue.weight() > queue.pause_above || (tokens + 1) * token_time > QUANTUM {
                    break;
                }
            }
            for &index in line {
                culprit = index;
                self.slots[index].ports.note_edits(longest, tokens);
            }
            Ok(())
        });
        self.now = clock.now();
        if let Err(error) = passing {
            return self.fail(culprit, &error);
        }

        let stretch = (self.now - began) as f64 / token_time as f64;
        for &index in line {
            let slot = &self.slots[index];
            let (end, took) = (slot.input(), slot.pace.firing_time.max(1) as f64 * stretch + 0.5);
            self.note_firings(index, tokens as u32, took as Time);
            self.ends[end].moved_at = self.now;
            if index != first {
                self.queues[end].note_bypassed(tokens, bytes);
                self.ends[end].share.note_fill(longest as u64);
            }
        }
        for &index in &line[1..line.len() - 1] {
            self.block(index, Wait::Read(self.slots[index].input()));
        }
        self.note_room(from);
        self.slots[last].ports.list_written(0);
        self.settle(last, Some(Blocked::Reading(0)));
        let queue = &mut self.queues[from];
        let is_starved = queue.is_empty() && queue.ending().is_none();
        if is_starved {
            queue.want_next();
        }
        self.settle(first, is_starved.then_some(Blocked::Reading(0)));
    }
}

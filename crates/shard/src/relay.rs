//! Taking long tokens through a line of stages that edit in place, with no queue or clock between them. A token then
//! stays in the first-level cache, which a whole burst of them does not.
//!
//! A stage joins only while it waits on an empty queue. It is left as if it had woken, fired and blocked again, so
//! neither a probe nor a checkpoint can tell the difference.
//!
//! The design is explained in `journal/decisions/relay.md`.

use kahn_network::ProcessId;
use kahn_process::engine::{Blocked, guarded};
use kahn_protocol::time::{Clock, Time};

use crate::Shard;
use crate::index::ProcessIndex;
use crate::processes::Wait;
use crate::run::QUANTUM;

/// A line is timed as a whole. In one period of so many its stages run apart, which shows each one's part.
const PERIOD: Time = 1 << 17;
const PERIODS: Time = 64;
const LONGEST_LINE: usize = 32;

impl Shard {
    /// Runs a process that may fire, and the line that follows it. Returns false if there is none.
    #[inline]
    pub(crate) fn relay(
        &mut self,
        first: ProcessIndex,
        clock: &impl Clock,
        entering: impl Fn(ProcessId),
    ) -> bool {
        let may_begin = self.may_relay(first)
            && self.channels.queue(self.processes[first].input(0)).can_pop_long()
            && !self.is_auditing
            && self.pausing.is_none()
            && !(self.now / PERIOD).is_multiple_of(PERIODS);
        if !may_begin {
            return false;
        }
        let (mut line, mut len) = ([first; LONGEST_LINE], 1);
        let mut token_time = self.processes[first].firing_time.max(1);
        while len < LONGEST_LINE
            && let Some(next) = self.next_in_line(line[len - 1], QUANTUM.saturating_sub(token_time))
        {
            (line[len], len) = (next, len + 1);
            token_time += self.processes[next].firing_time.max(1);
        }
        if len > 1 {
            self.run_line(&line[..len], token_time, clock, entering);
        }
        len > 1
    }

    #[inline]
    fn may_relay(&self, index: ProcessIndex) -> bool {
        self.processes.edits_in_place(index)
            && !self.processes[index].is_sink
            && !self.snapshots.is_saving_inputs(index)
    }

    /// Makes the reader of a process's output ready, if that can join the line and fire within `time`.
    fn next_in_line(&mut self, last: ProcessIndex, time: Time) -> Option<ProcessIndex> {
        let queue = self.processes[last].output(0);
        let reader = self.channels[queue].reader?;
        let process = &self.processes[reader];
        let can_join = process.wait == Wait::Read(queue)
            && process.firing_time < time
            && self.channels.queue(queue).can_be_bypassed()
            && self.may_relay(reader);
        can_join.then_some(reader).filter(|_| {
            self.processes.make_ready(reader, self.now);
            self.may_fire(reader)
        })
    }

    fn run_line(
        &mut self,
        line: &[ProcessIndex],
        token_time: Time,
        clock: &impl Clock,
        entering: impl Fn(ProcessId),
    ) {
        let &[first, ref middle @ .., last] = line else { unreachable!("a line has two ends") };
        let (from, to) = (self.processes[first].input(0), self.processes[last].output(0));
        let most =
            line.iter().map(|&index| self.most_firings(index)).fold((QUANTUM / token_time).max(1), u64::min);
        let (began, mut culprit, mut tokens, mut bytes, mut longest) = (self.now, first, 0, 0, 0);
        let passing = guarded(|| {
            while tokens < most && self.channels.queue(from).can_pop_long() {
                let mut token = self.channels.queue_mut(from).pop_long();
                let edited = token.make_mut();
                for &index in line {
                    culprit = index;
                    entering(self.processes[index].id);
                    self.processes.edit(index, edited);
                }
                (tokens, bytes, longest) = (tokens + 1, bytes + token.len() as u64, token.len().max(longest));
                let queue = self.channels.queue_mut(to);
                queue.push(token.into());
                if queue.weight() > queue.pause_above {
                    break;
                }
            }
            for &index in line {
                culprit = index;
                self.processes.ports_mut(index).note_edited(longest, tokens, (index == first, index == last));
            }
            Ok(())
        });
        self.now = clock.now();
        if let Err(error) = passing {
            return self.fail(culprit, &error);
        }

        let stretch = (self.now - began) as f64 / token_time as f64;
        for &index in line {
            let took = self.processes[index].firing_time.max(1) as f64 * stretch + 0.5;
            self.processes.count_firings(index, tokens as u32, took as Time);
        }
        for &index in &line[1..] {
            let input = self.processes[index].input(0);
            self.channels.queue_mut(input).note_bypassed(tokens, bytes);
            self.channels.note_moved(input, self.now);
        }
        for &index in middle {
            self.block(index, Wait::Read(self.processes[index].input(0)));
            self.snapshots.consider(index);
        }
        self.settle(last, Some(Blocked::Reading(0)));
        let queue = self.channels.queue_mut(from);
        let is_starved = queue.is_empty() && queue.ending().is_none();
        if is_starved {
            queue.want_next();
        }
        self.settle(first, is_starved.then_some(Blocked::Reading(0)));
    }
}

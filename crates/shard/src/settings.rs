//! The shard's part in changing settings: it holds the processes just ahead of where they are, and then learns where
//! the change takes effect.

use kahn_network::ProcessId;
use kahn_protocol::directive::{Held, Notice, Replaying, SettingAnswer, SettingOrder};

use crate::channels::End;
use crate::index::ProcessIndex;
use crate::processes::Wait;
use crate::{Phase, Shard};

impl Shard {
    pub(crate) fn obey_setting(&mut self, number: u32, order: SettingOrder) {
        if number < self.settled_changes {
            return;
        }
        let answer = match order {
            SettingOrder::AskAboutReplay(owed) => {
                self.note_owed(&owed);
                self.repeat_trials();
                // A queue that spills, or whose share falls, comes to lack room with no news of that.
                self.processes.indexes().for_each(|index| self.spur(index));
                let cannot_fire =
                    |&index: &ProcessIndex| self.is_stopped(index) || self.why_down(index).is_some();
                let stopped = self.permits.sinks.iter().copied().filter(cannot_fire);
                let awaited =
                    Vec::from_iter(stopped).into_iter().map(|index| self.await_permitted(index)).sum();
                let left = self.processes.indexes().map(|index| self.left_to_stand(index));
                // No checkpoint can save a backlog that is partly in kept tokens.
                let unsent = self.channels.indexes().map(|queue| {
                    self.channels.weigh_sent_again(queue) + u64::from(self.channels.awaits_reader(queue))
                });
                let is_closed_early =
                    |end: &&End| end.reader.is_some() && (1..u64::MAX).contains(&end.closed_at);
                let closed = self.channels.iter().map(|(end, _)| end).filter(|end| end.is_channel());
                let stopped = self.processes.indexes().filter(|&index| self.is_stopped_for_good(index));
                let behind = self.processes.indexes().filter(|&index| {
                    (self.is_stopped_for_good(index) || self.processes[index].is_sink)
                        && self.left_to_stand(index) > 0
                });
                SettingAnswer::Replaying(Replaying {
                    left: left.chain(unsent).fold(awaited, u64::saturating_add),
                    owed: owed.len(),
                    closed: closed.filter(is_closed_early).map(|end| (end.channel, end.closed_at)).collect(),
                    stopped: stopped.map(|index| self.processes[index].id).collect(),
                    behind: behind.map(|index| self.processes[index].id).collect(),
                })
            }
            // An audit only repeats, and must get as far as the last run.
            SettingOrder::Hold { .. } if self.is_auditing => return,
            SettingOrder::Hold { round, processes, further } => {
                SettingAnswer::Held(round, self.hold(processes, further))
            }
            SettingOrder::Make { values, positions } => {
                self.settled_changes = number + 1;
                let values = serde_json::from_str(&values).expect("the leader sends a JSON object");
                for (id, position) in positions {
                    let Some(index) = self.processes.find(id) else { continue };
                    self.processes.schedule_setting(index, number, position, &values);
                    if self.processes[index].wait == Wait::Timer {
                        self.wake_later(index);
                    }
                }
                return;
            }
        };
        self.outbox.notify(Notice::Setting(number, self.slot, answer));
    }

    fn hold(&mut self, processes: Vec<(ProcessId, Option<u32>)>, further: u64) -> Held {
        let mut held = Held { is_busy: !matches!(self.phase, Phase::Running { .. }), ..Held::default() };
        for (id, change) in processes {
            let Some(index) = self.processes.find(id) else { continue };
            if let Some(change) = change {
                self.processes.hold_for_setting(index, change, further, self.channels.queues(), &mut held);
                if self.processes[index].wait == Wait::Timer && further > 0 {
                    self.wake_later(index);
                }
                held.is_waiting |= self.processes[index].is_at_hold(self.channels.queues());
            }
            // The bound of a sink that is set apart is beyond all that it may have written, so those tokens need only come.
            held.left = held.left.saturating_add(match &self.processes[index] {
                sink if sink.is_apart() => {
                    self.channels.input_to_replay(sink.output(0)).max(sink.left_outside)
                }
                _ => self.left_to_replay(index),
            });
            held.is_busy |= matches!(self.processes[index].wait, Wait::Ready | Wait::Firing | Wait::Saving);
        }
        held
    }

    /// How much a process has yet to repeat in this run, of what is saved or what its readers have had. No change may come
    /// before a firing that it depends on until this is 0, which it then stays.
    pub(crate) fn left_to_replay(&self, index: ProcessIndex) -> u64 {
        let permitted = self.processes[index].outputs().filter(|&queue| self.channels.needs_permits(queue));
        permitted
            .flat_map(|queue| {
                [self.channels.input_to_replay(queue), self.channels.permitted_to_replay(queue)]
            })
            .fold(self.written_to_replay(index), u64::saturating_add)
    }

    /// The part of that which a stand waits for. The permit of a sink that is kept from a firing may cover that firing, and
    /// one that is down can repeat nothing.
    pub(crate) fn left_to_stand(&self, index: ProcessIndex) -> u64 {
        match self.is_stopped(index) {
            _ if self.why_down(index).is_some() => 0,
            true => self.written_to_replay(index),
            false => self.left_to_replay(index).saturating_add(self.left_owed(index)),
        }
    }

    /// The part of it which an earlier run is known to have done, and was not only permitted to.
    pub(crate) fn written_to_replay(&self, index: ProcessIndex) -> u64 {
        let left = |queue| {
            let unsaved = self.channels[queue].sink().map_or(0, |sink| sink.unreplayed());
            let read =
                if self.channels.needs_permits(queue) { 0 } else { self.channels.input_to_replay(queue) };
            unsaved.saturating_add(read).saturating_add(self.channels.reader_ahead_by(queue))
        };
        self.processes[index]
            .outputs()
            .map(left)
            .fold(self.processes.left_outside(index), u64::saturating_add)
    }

    /// For each process that has settings, a position that it has not passed.
    pub(crate) fn setting_positions(&self) -> Vec<(ProcessId, u64)> {
        let position = |index| {
            Some((self.processes[index].id, self.processes[index].setting_bound(self.channels.queues())?))
        };
        self.processes.indexes().filter_map(position).collect()
    }

    /// For a process that is at its next change, or is held. Returns whether it may go on.
    #[cold]
    pub(crate) fn pass_setting(&mut self, index: ProcessIndex) -> bool {
        match self.processes.change_settings(index, self.channels.queues()) {
            Ok(true) => return true,
            Ok(false) => self.block(index, Wait::Timer),
            Err(error) => self.fail(index, &error),
        }
        false
    }
}

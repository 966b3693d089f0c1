//! The shard's part in changing settings: it holds the processes just ahead of where they are, and then learns where
//! the change takes effect.

use kahn_network::ProcessId;
use kahn_protocol::directive::{Notice, SettingAnswer, SettingOrder};

use crate::Shard;
use crate::index::ProcessIndex;
use crate::processes::Wait;

impl Shard {
    pub(crate) fn obey_setting(&mut self, number: u32, order: SettingOrder) {
        if number < self.settled_changes {
            return;
        }
        let answer = match order {
            SettingOrder::AskAboutReplay => SettingAnswer::Replaying(self.is_replaying()),
            SettingOrder::Hold(processes) => {
                let own = Vec::from_iter(
                    processes.into_iter().filter_map(|id| Some((id, self.processes.find(id)?))),
                );
                let hold = |(id, index)| (id, self.processes.hold_for_setting(index, self.channels.queues()));
                SettingAnswer::Held(own.into_iter().map(hold).collect())
            }
            SettingOrder::Make { values, positions } => {
                self.settled_changes = number + 1;
                let values = serde_json::from_str(&values).expect("the leader sends a JSON object");
                for (id, position) in positions {
                    let Some(index) = self.processes.find(id) else { continue };
                    self.processes.schedule_setting(index, position, &values);
                    if self.processes[index].wait == Wait::Timer {
                        self.wake_later(index);
                    }
                }
                return;
            }
        };
        self.outbox.notify(Notice::Setting(number, self.slot, answer));
    }

    /// Whether anything that is saved, or that a reader has had, depends on firings that this run has yet to repeat.
    pub(crate) fn is_replaying(&self) -> bool {
        self.replaying_sink().is_some()
            || self.channels.is_input_replaying()
            || self.channels.is_any_reader_ahead()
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

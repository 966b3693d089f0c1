//! Looking after lanes from another thread, which runs no kind's code.
//!
//! A lane that is held up has its sockets, mail and timers seen to. If the kind's code doesn't return, a new
//! thread takes the lane over, so that other runs go on.

use std::sync::Arc;

use kahn_core::io::Input;
use kahn_protocol::directive::Notice;
use kahn_protocol::finding::Finding;
use kahn_protocol::time::{Clock, MILLISECOND, SECOND, Time};
use kahn_shard::Report;

use super::{Duty, Lanes, lock};

/// A lane that went into a kind's code less long ago will see to its mail itself.
const STAND_IN_AFTER: Time = 10 * MILLISECOND;
/// Other runs wait no longer than this for one run's code.
const TAKE_OVER_AFTER: Time = 2 * SECOND;

impl Duty {
    fn is_held_up(&self, now: Time, span: Time) -> bool {
        self.busy_since.is_some_and(|since| now >= since + span)
    }
}

impl Lanes {
    /// Gives each lane that has no shards a new thread. What the kinds kept for the old one goes with it.
    pub fn renew(self: &Arc<Self>) {
        for (index, lane) in self.lanes.iter().enumerate() {
            let mut state = lock(&lane.state);
            if state.schedule.len() == 0 {
                _ = self.give_new_thread(index, &mut state);
            }
        }
    }

    pub fn is_any_busy(&self) -> bool {
        self.lanes.iter().any(|lane| lock(&lane.state).sleep.is_none())
    }

    /// Stands in for lanes that are held up, and names processes that don't return.
    pub fn watch(self: &Arc<Self>) {
        if let Some((run, process, error)) = crate::crash::take() {
            self.inputs.give(Input::Report(run, 0, Report::Notice(Notice::Failed(process, error))));
        }
        let is_held_up =
            |index: usize| lock(&self.lanes[index].state).duty.is_held_up(self.clock.now(), STAND_IN_AFTER);
        if (0..self.lanes.len()).any(is_held_up) {
            self.peers.poll();
        }
        self.find_poller();
        for index in 0..self.lanes.len() {
            if is_held_up(index) {
                self.stand_in(index);
            }
            if let Err(error) = self.take_over(index) {
                tracing::warn!("no thread can take over from a process that doesn't return: {error}");
            }
            let hung = lock(&self.lanes[index].state).schedule.take_hung(self.clock.now());
            for (run, process, is_hung) in hung {
                let resumed = || Report::Notice(Notice::Finding(Finding::Resumed(process)));
                self.inputs.give(if is_hung {
                    Input::Hung(run, process)
                } else {
                    Input::Report(run, index as u32, resumed())
                });
            }
        }
    }

    fn stand_in(&self, index: usize) {
        let lane = &self.lanes[index];
        let shards = lock(&lane.state).schedule.take_built(self.clock.now());
        for mut taken in shards {
            taken.hosted.attend(self, std::mem::take(&mut taken.mail));
            let mut state = lock(&lane.state);
            state.schedule.hand_back(taken);
            self.wake(lane, state);
        }
    }

    fn take_over(self: &Arc<Self>, index: usize) -> std::io::Result<()> {
        let (state, now) = (&mut *lock(&self.lanes[index].state), self.clock.now());
        if state.duty.is_held_up(now, TAKE_OVER_AFTER) && state.schedule.is_awaited() {
            self.give_new_thread(index, state)?;
        }
        if state.side.duty.is_held_up(now, TAKE_OVER_AFTER) && !state.side.waiting.is_empty() {
            self.give_new_side_thread(index, state)?;
        }
        Ok(())
    }
}

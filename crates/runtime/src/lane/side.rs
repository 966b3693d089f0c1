//! A second thread for the long firings of a lane that several jobs share.
//!
//! A firing cannot be interrupted, so a job of quick stages would get one turn for each of another job's long
//! firings. Those go one at a time to a side thread, and the system shares the processor between the two.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use kahn_protocol::lives::Tenure;
use kahn_protocol::time::{Clock, MILLISECOND, Time};
use kahn_shard::Firing;

use super::{Duty, Lanes, State, discard, lock};
use crate::memory;

/// A shorter firing delays the other jobs no more than the system's own scheduler would.
const LEAST_FIRING: Time = 3 * MILLISECOND;
/// The thread ends once it has had nothing to do for this long.
const LINGER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Side {
    pub duty: Duty,
    pub waiting: VecDeque<(Tenure, Box<Firing>)>,
}

impl Lanes {
    /// Returns the firing if the lane should do it itself.
    pub(super) fn offer_to_side(
        self: &Arc<Self>,
        index: usize,
        state: &mut State,
        run: Tenure,
        firing: Box<Firing>,
    ) -> Option<Box<Firing>> {
        if state.schedule.len() < 2
            || firing.expected_time() < LEAST_FIRING
            || (state.side.duty.thread.is_none() && self.give_new_side_thread(index, state).is_err())
        {
            return Some(firing);
        }
        state.side.waiting.push_back((run, firing));
        state.side.duty.unpark();
        None
    }

    pub(super) fn give_new_side_thread(
        self: &Arc<Self>,
        index: usize,
        state: &mut State,
    ) -> std::io::Result<()> {
        let lanes = self.clone();
        state.side.duty.give_to_new_thread(format!("lane-{index}-side"), move || lanes.drive_side(index))
    }

    fn drive_side(&self, index: usize) {
        let mut fired_at = self.clock.now();
        loop {
            let mut state = lock(&self.lanes[index].state);
            if !state.side.duty.is_mine() {
                return;
            }
            let next = state.side.waiting.pop_front();
            state.side.duty.busy_since = next.is_some().then(|| self.clock.now());
            let Some((run, firing)) = next else {
                if Duration::from_nanos(self.clock.now() - fired_at) >= LINGER {
                    return state.side.duty = Duty::default();
                }
                drop(state);
                std::thread::park_timeout(LINGER);
                continue;
            };
            let is_wanted = state.schedule.has(run);
            drop(state);
            if is_wanted {
                self.fire(index, run, firing);
            } else {
                discard(firing);
            }
            memory::tidy();
            fired_at = self.clock.now();
        }
    }
}

//! A user who keeps asking the leader what the job waits for, while things are done to it that only the drill knows of.

use std::collections::BTreeMap;

use kahn_core::io::{Input, Link};
use kahn_protocol::control::{Answer, Control, Question};
use kahn_protocol::holdup::Holdups;
use kahn_protocol::time::{SECOND, Time};

use super::World;

pub(super) const WATCHER: Link = Link::Accepted(u64::MAX);

#[derive(Default)]
pub struct Watching {
    /// The answers so far, if it asks.
    pub answers: Option<BTreeMap<Time, Holdups>>,
    /// By machine: the tokens' bytes that it sends or takes in a second, and until when it is busy with them.
    pub narrow_links: BTreeMap<usize, (u64, Time)>,
}

impl World<'_> {
    #[cfg(test)]
    pub fn strike_at(&mut self, time: Time, trap: crate::faults::Trap, machine: usize) {
        self.schedule(time, super::Event::Strike { trap, machine });
    }

    pub(super) fn watch(&mut self) {
        let leader = self.workers.iter().position(|it| it.as_ref().is_some_and(|it| it.node.is_leader()));
        if let Some(leader) = leader.filter(|_| self.watching.answers.is_some()) {
            self.worker(leader).links.insert(WATCHER, (usize::MAX, 1));
            self.give(leader, Input::Received(WATCHER, Control::Ask(Question::Overview)));
        }
    }

    pub(super) fn take_answer(&mut self, answer: Control) {
        if let (Control::Answer(Ok(Answer::Overview(overview))), Some(answers)) =
            (answer, &mut self.watching.answers)
        {
            answers.extend(overview.jobs.into_values().find_map(|usage| Some((self.now, *usage.holdups?))));
        }
    }

    /// When so many bytes have passed between two machines.
    pub(super) fn squeeze(&mut self, machines: [usize; 2], bytes: u64) -> Time {
        machines.into_iter().fold(self.now, |time, machine| {
            let Some((rate, busy_until)) = self.watching.narrow_links.get_mut(&machine) else { return time };
            *busy_until = time.max(*busy_until) + bytes * SECOND / *rate;
            *busy_until
        })
    }
}

//! Running as a *copy*: a life that is not yet in the log, beside the one that is.
//!
//! It is a new life whose neighbours have not been told of it. So its letters to them are dropped, and theirs wait. It
//! [fetches](crate::channels) its input, and passes over what it writes as far as the logged life has sent that. When it takes
//! over, it meets every neighbour as if that had a new life, and the sums show whether it has written the same tokens.
//!
//! The design is explained in `journal/decisions/a-copy-of-a-late-seat.md`.

use std::collections::BTreeMap;

use kahn_network::ProcessId;
use kahn_process::Registry;
use kahn_protocol::directive::{Notice, Reached, Trail};
use kahn_protocol::ledger::SinkPosition;
use kahn_protocol::plan::ShardPlan;
use kahn_protocol::planted::Planted;

use crate::Shard;
use crate::channels::Far;
use crate::message::Chase;
use crate::processes::Wait;

/// Whether the plan is for a copy that must not run, since that would be a second writer outside the store.
pub(crate) fn is_forbidden(plan: &ShardPlan, registry: &Registry) -> bool {
    let mut sinks = plan.processes.iter().filter(|process| plan.is_sink(process));
    plan.copy.is_some()
        && !Planted::CopyAnySink.is_on()
        && sinks.any(|sink| registry.may_write_outside(&sink.kind))
}

impl Shard {
    pub(crate) fn report_reach(&mut self) {
        let heads = self.channels.queues().iter().map(|queue| queue.head()).collect();
        self.outbox.notify(Notice::Reached(Reached { thread: self.slot.thread, heads }));
    }

    /// Goes on as far as the logged life has come, and says how much it lacks of where that was the time before.
    pub(crate) fn follow(&mut self, reached: &[Reached]) {
        let Some(Reached { heads, .. }) = reached.iter().find(|it| it.thread == self.slot.thread) else {
            return;
        };
        let before = self.followed.replace(heads.clone());
        let mut left = 0u64;
        for ((queue, &head), &was) in self.channels.indexes().zip(heads).zip(before.as_ref().unwrap_or(heads))
        {
            // Only its readers in other seats, and the store, would wait for it. How far it has read depends on its queues' room.
            let (end, written) = (&self.channels[queue], self.channels.queue(queue).pushed());
            let is_sent = matches!(end.far, Far::Reader(_)) && self.channels.is_copied(queue);
            if head == u64::MAX || !is_sent && end.sink().is_none() {
                continue;
            }
            let writer = end.owner();
            if is_sent {
                self.channels.follow(queue, head);
                self.note_credit(queue);
            }
            if written < was {
                left = left.saturating_add(was - written);
                self.chase(writer, Chase::default());
            }
        }
        if self.channels.has_dropped_kept() {
            self.outbox.notify(Notice::Unfed);
        }
        let is_busy = self.processes.iter().any(|process| matches!(process.wait, Wait::Ready | Wait::Firing));
        self.outbox.notify(Notice::Trails(Trail { thread: self.slot.thread, left, is_busy }));
    }

    /// The logged life has gone on saving since the copy was planned.
    pub(crate) fn take_saved(&mut self, saved: &BTreeMap<ProcessId, SinkPosition>) {
        for (&sink, &position) in saved {
            if let Some(index) = self.processes.find(sink) {
                self.channels.raise_saved(self.processes[index].output(0), position);
            }
        }
    }
}

//! Room for bytes on their way to the store, and who waits for it.

use std::collections::VecDeque;
use std::sync::Arc;

use kahn_protocol::budget::{Budget, Staged};

use crate::index::{ProcessIndex, QueueIndex};

/// What a batch costs while it is staged, besides its tokens.
const BATCH_BYTES: u64 = 256;

/// Something that has bytes for the store.
#[derive(Clone, Copy)]
pub(crate) enum Waiter {
    /// A sink's output.
    Output(QueueIndex),
    /// Tokens that a checkpoint must save.
    Tokens(QueueIndex),
    /// A process's snapshot.
    Snapshot(ProcessIndex),
}

pub(crate) struct Staging {
    budget: Arc<Budget>,
    waiting: VecDeque<Waiter>,
}

impl Staging {
    pub fn new(budget: Arc<Budget>) -> Self {
        Self { budget, waiting: VecDeque::new() }
    }

    pub fn budget(&self) -> &Budget {
        &self.budget
    }

    /// Whether there is room now. If not, [`Staging::next_admitted`] returns the waiter once there is.
    pub fn admit(&mut self, waiter: Waiter) -> bool {
        let has_room = self.budget.may_stage();
        if !has_room {
            self.waiting.push_back(waiter);
        }
        has_room
    }

    /// The one that has waited longest, if there is room.
    pub fn next_admitted(&mut self) -> Option<Waiter> {
        self.waiting.pop_front_if(|_| self.budget.may_stage())
    }

    pub fn charge_copy(&self) -> Option<Staged> {
        self.budget.stage_copy()
    }

    pub fn charge(&self, bytes: u64) -> Staged {
        self.budget.stage(bytes + BATCH_BYTES)
    }
}

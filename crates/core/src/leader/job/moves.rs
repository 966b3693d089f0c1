//! Planned restarts: just after a checkpoint, to let workers go, to take in new ones, or to even the load.

use kahn_protocol::ledger::{Cause, Reason};
use kahn_protocol::plan::Contact;
use kahn_protocol::time::{SECOND, Time};

use super::candidates::candidates;
use super::roster::{Layout, Roster};
use crate::leader::scope::Scope;

/// Newcomers are taken in once they have stopped arriving, and this much later.
const NEWCOMERS_DELAY: Time = 3 * SECOND / 2;
const MOST_REPLAYS_AWAITED: usize = 10;

pub(super) enum Move {
    To(Layout, Cause),
    /// Anywhere but on this worker.
    Off(Contact, Cause),
}

/// A seat has been told to raise its floors, for another worker to take it.
#[derive(Clone)]
pub(super) struct Handover {
    /// `None` if its worker is drained, so that any will do.
    pub host: Option<Contact>,
    pub cause: Cause,
    /// It goes by then, with such floors as its keeper has. It is `NEVER` while its plan is being tried.
    pub deadline: Time,
}

pub(super) fn drain_of(worker: Contact) -> Cause {
    Reason::WorkersChanged.saying(format!("worker {} is drained", worker.address))
}

pub(super) fn for_leaver(worker: Contact) -> Move {
    Move::Off(worker, drain_of(worker))
}

/// All that has run since the checkpoint began is replayed, so newcomers wait until they could have done as much.
pub(super) fn are_newcomers_due(scope: &Scope, roster: &Roster, replay: Time) -> bool {
    let workers = roster.layout.workers.len();
    let wanted = scope.job.options.workers.map_or(usize::MAX, |wanted| wanted as usize);
    let newcomers = candidates(scope, false).len().min(wanted).saturating_sub(workers);
    let replays = workers.div_ceil(newcomers.max(1)).min(MOST_REPLAYS_AWAITED) as Time;
    let is_due = scope.io.now >= scope.members.settled_at() + NEWCOMERS_DELAY + replays * replay;
    newcomers > 0 && is_due && roster.posts.len() >= workers
}

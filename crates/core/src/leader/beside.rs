//! Work that grows with a network, such as planning, done beside the leader's thread.
//!
//! That thread sends the heartbeats and commits every job's output, so it must never be busy for long. Such work gets a
//! copy of what the leader knows, and can change nothing. Whoever takes its answer must allow for what has happened since.
//!
//! The design is explained in `journal/decisions/planning-beside-the-leader.md`.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, Weak};

use kahn_protocol::time::Moment;

use super::log::Commits;
use super::scope::Scope;
use crate::io::{Action, Io, Task};

/// A network of no more processes and channels is planned at once, in a few milliseconds. Many small jobs then each see
/// where the last has gone.
pub(crate) const MOST_AT_ONCE: usize = 1000;

/// An answer that may have yet to come. The leader looks for it whenever it advances.
pub(super) struct Pending<T>(Arc<Mutex<Option<T>>>);

/// Lets one job's tasks run one at a time, since its memory has room for only one set of plans.
pub(super) type Turn = Arc<Mutex<()>>;

/// A place in a [`Queue`], for as long as it is kept.
pub(super) struct Place(Arc<()>);

#[derive(Clone, Default)]
pub(super) struct Queue(VecDeque<Weak<()>>);

impl Queue {
    pub fn join(&mut self) -> Place {
        let place = Place(Arc::default());
        self.0.retain(|other| other.strong_count() > 0);
        self.0.push_back(Arc::downgrade(&place.0));
        place
    }

    pub fn is_first(&self, place: &Place) -> bool {
        self.0.iter().find_map(Weak::upgrade).is_some_and(|first| Arc::ptr_eq(&first, &place.0))
    }
}

impl<T: Send + 'static> Pending<T> {
    pub fn ready(answer: T) -> Self {
        Self(Arc::new(Mutex::new(Some(answer))))
    }

    /// Work whose answer is no longer wanted when its turn comes is left undone.
    pub fn beside(scope: &mut Scope, turn: Turn, work: impl FnOnce(&Scope) -> T + Send + 'static) -> Self {
        let (moment, run, jobs) = (Moment { now: scope.io.now, unix: scope.io.unix }, scope.run, scope.jobs);
        let (name, job) = (scope.name.to_owned(), scope.job.clone());
        let (mut own, mut members, mut health) =
            (scope.own.clone(), scope.members.without_floors(), scope.health.clone());
        let pending = Self(Arc::default());
        let answer = Arc::downgrade(&pending.0);
        scope.io.act(Action::Beside(Task::new(move || {
            let _turn = turn.lock();
            let Some(answer) = answer.upgrade() else { return };
            let scope = Scope {
                io: &mut Io::new(moment),
                name: &name,
                run,
                job: &job,
                own: &mut own,
                members: &mut members,
                health: &mut health,
                commits: &mut Commits::new(run),
                jobs,
            };
            let result = work(&scope);
            *answer.lock().expect("nothing panics with the lock") = Some(result);
        })));
        pending
    }

    pub fn is_ready(&self) -> bool {
        self.0.lock().expect("nothing panics with the lock").is_some()
    }

    pub fn take(&self) -> Option<T> {
        self.0.lock().expect("nothing panics with the lock").take()
    }
}

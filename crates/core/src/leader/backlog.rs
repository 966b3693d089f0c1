//! Changes that wait their turn for the log, behind a flood of events that are still in a compact form.

use std::collections::VecDeque;

use kahn_protocol::ledger::{Change, Event, JobChange, RunChange, RunId};

enum Entry {
    Change(Box<Change>),
    Events(String, RunId, Box<dyn Iterator<Item = Event> + Send>),
}

#[derive(Default)]
pub(super) struct Backlog(VecDeque<Entry>);

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn push(&mut self, change: Change) {
        self.0.push_back(Entry::Change(Box::new(change)));
    }

    /// Each event is made only when the log is about to take it.
    pub fn push_events(
        &mut self,
        job: &str,
        run: RunId,
        events: impl Iterator<Item = Event> + Send + 'static,
    ) {
        self.0.push_back(Entry::Events(job.to_owned(), run, Box::new(events)));
    }

    pub fn pop(&mut self) -> Option<Change> {
        loop {
            match self.0.pop_front()? {
                Entry::Change(change) => return Some(*change),
                Entry::Events(job, run, mut events) => {
                    let Some(event) = events.next() else { continue };
                    self.0.push_front(Entry::Events(job.clone(), run, events));
                    return Some(Change::Job(job, JobChange::InRun(run, RunChange::Event(event))));
                }
            }
        }
    }

    /// Drops a job's events, and the other changes that `is_withdrawn`.
    pub fn withdraw(&mut self, job: &str, is_withdrawn: impl Fn(&Change) -> bool) {
        self.0.retain(|entry| match entry {
            Entry::Change(change) => !is_withdrawn(change),
            Entry::Events(name, ..) => name != job,
        });
    }
}

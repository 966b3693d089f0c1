//! What a run waits for the store to do, and whether that keeps it from saving.
//!
//! The design is explained in `journal/decisions/held-up-by-the-store.md`.

use std::collections::BTreeMap;

use kahn_network::ProcessId;
use kahn_protocol::control::{Control, Read, StoreWait};
use kahn_protocol::ledger::{Cause, JobChange, JournalTrouble, Reason};
use kahn_protocol::limits::STORE_CUT_OFF;
use kahn_protocol::plan::Contact;
use kahn_protocol::time::{SECOND, Time};

use super::candidates::candidates;
use crate::io::Link;
use crate::leader::scope::Scope;

/// A job that has saved output this lately is not paused, whatever else of it waits.
const STILLNESS: Time = 3 * SECOND;
/// A worker whose last wait was longer ago has a new stall.
const CALM: Time = 7 * SECOND;
/// A journal's writer that has not repeated its trouble for this long has died.
const JOURNAL_TROUBLE_LIFE: Time = 8 * SECOND;

struct FailingRead {
    read: Read,
    /// Under which others are asked to make it, and how many have been.
    number: Option<u64>,
    asked: usize,
    /// When one of them was seen to succeed.
    worked_at: Option<Time>,
}

#[derive(Default)]
pub(super) struct StoreWaits {
    /// Those that last: the processes that wait, and the cause.
    open: BTreeMap<Link, (Vec<ProcessId>, Cause)>,
    /// The workers that say that they [cannot read](StoreWait::failing_read).
    unable: BTreeMap<Link, FailingRead>,
    reported_at: BTreeMap<Link, Time>,
    moving_until: Time,
    /// The date of the journal's trouble that was last seen in the log, and when it lapses.
    journal: Option<(f64, Time)>,
}

impl StoreWaits {
    pub fn cause_for(&self, process: ProcessId) -> Option<&str> {
        self.open.values().find(|(processes, _)| processes.contains(&process)).map(|(_, cause)| &*cause.words)
    }

    pub fn cause_on(&self, link: Link) -> Option<&str> {
        self.open.get(&link).map(|(_, cause)| &*cause.words)
    }

    /// A request that fails holds up every checkpoint, though more urgent output may pass.
    pub fn failure(&self) -> Option<String> {
        self.open
            .values()
            .find(|(_, cause)| cause.reason != Reason::StoreSlow)
            .map(|(_, cause)| cause.words.to_string())
    }

    pub fn is_unable(&self, link: Link) -> bool {
        self.unable.contains_key(&link)
    }

    /// Has the other workers, one at a time, make each read that keeps failing. Returns those whose reads still fail well
    /// after that has worked. Any other may be failing for all, and then a move would only roll the job back.
    pub fn unable_alone(&mut self, scope: &mut Scope) -> Vec<Link> {
        if self.unable.is_empty() {
            return vec![];
        }
        let others = candidates(scope, false).into_iter().filter(|(link, _)| !self.is_unable(*link));
        let others = Vec::from_iter(others.map(|(link, member)| (link, member.status.store.has_read)));
        let (now, mut alone) = (scope.io.now, vec![]);
        for (&link, failing) in &mut self.unable {
            let number = *failing.number.get_or_insert_with(|| scope.io.number());
            if let Some(worked_at) = failing.worked_at {
                alone.extend((now >= worked_at + STORE_CUT_OFF).then_some(link));
            } else if others.iter().any(|&(_, has_read)| has_read == Some(number)) {
                failing.worked_at = Some(now);
            } else if let Some(turn) = failing.asked.checked_rem(others.len()) {
                failing.asked += 1;
                scope.io.send(others[turn].0, Control::TryRead(number, failing.read.clone()));
            }
        }
        alone
    }

    pub fn note_output(&mut self, now: Time) {
        self.moving_until = now + STILLNESS;
    }

    /// If this begins a stall, returns a process that waits, and the cause.
    pub fn note(
        &mut self,
        now: Time,
        link: Link,
        worker: Contact,
        wait: Option<StoreWait>,
    ) -> Option<(Option<ProcessId>, String)> {
        self.open.remove(&link);
        let known = self.unable.remove(&link);
        let StoreWait { processes, task, error, failing_read } = wait?;
        if let Some(read) = failing_read {
            let known = known.filter(|known| known.read == read);
            self.unable
                .insert(link, known.unwrap_or(FailingRead { read, number: None, asked: 0, worked_at: None }));
        }
        let reason = if error.is_none() { Reason::StoreSlow } else { Reason::Other };
        let error = error.map(|error| format!(": {error}")).unwrap_or_default();
        let stall =
            (processes.first().copied(), format!("worker {} waits for {task}{error}", worker.address));
        self.open.insert(link, (processes, reason.saying(&stall.1)));
        self.reported_at.insert(link, now).is_none_or(|last| now >= last + CALM).then_some(stall)
    }

    /// Why the job saves nothing, if the store is the reason.
    pub fn pause_cause(&mut self, scope: &mut Scope) -> Option<Cause> {
        let unwritten = self.journal_trouble(scope).map(Cause::from);
        let causes = self.open.values().map(|(_, cause)| cause);
        let cause = causes.min_by_key(|cause| cause.reason == Reason::StoreSlow).cloned().or(unwritten);
        cause.filter(|_| scope.io.now >= self.moving_until)
    }

    fn journal_trouble(&mut self, scope: &mut Scope) -> Option<String> {
        let JournalTrouble { source, cause, time } = scope.job.journal_trouble.as_ref()?;
        self.journal.take_if(|(date, _)| date != time);
        let (_, lapses_at) = self.journal.get_or_insert((*time, scope.io.now + JOURNAL_TROUBLE_LIFE));
        if scope.io.now < *lapses_at {
            return Some(format!("for the source `{source}`, {cause}"));
        }
        // So that no later leader believes it anew.
        if std::mem::take(lapses_at) > 0 {
            scope.commits.push(scope.name, JobChange::JournalTrouble(None));
        }
        None
    }
}

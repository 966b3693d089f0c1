//! Saying that the store holds a job up, for as long as it does, and leaving a worker that it fails alone.

use std::collections::BTreeMap;

use kahn_network::ProcessId;
use kahn_protocol::control::StoreWait;
use kahn_protocol::ledger::{EventKind, JobChange, JournalTrouble, RunChange};
use kahn_protocol::time::{MILLISECOND, NEVER, SECOND, Time};

use super::job::{Context, Driver, Phase};
use crate::io::Link;

/// A worker that the store has failed for this long, while it serves others, is blamed.
const STORE_GRACE: Time = 7 * SECOND;
/// Among many, some worker's put is often slow, and a rollback would not speed it.
const GRACE_PER_WORKER: Time = 50 * MILLISECOND;
/// A job that has saved output this lately is not paused, whatever else of it waits.
const STILLNESS: Time = 3 * SECOND;
/// Long enough for a new run's workers to say whether they fare any better.
const RETRIAL: Time = 5 * SECOND;
/// A journal's writer that has not repeated its trouble for this long has died.
const JOURNAL_TROUBLE_LIFE: Time = 8 * SECOND;

/// What one run's workers have said of the store.
#[derive(Default)]
pub(super) struct StoreWaits {
    /// Those that last: the processes that wait, and the cause in words.
    open: BTreeMap<Link, (Vec<ProcessId>, String)>,
    /// When each worker's series of reports began, and its last came.
    series: BTreeMap<Link, (Time, Time)>,
}

impl StoreWaits {
    pub fn cause_for(&self, process: ProcessId) -> Option<&str> {
        self.open.values().find(|(processes, _)| processes.contains(&process)).map(|(_, cause)| &**cause)
    }
}

/// What a job keeps from one run to the next.
#[derive(Default)]
pub(super) struct Hindrance {
    /// The cause for which the log has this run paused.
    logged: Option<String>,
    moving_until: Time,
    /// Why the last run was given up, and until when that is taken to hold for this one.
    inherited: Option<(String, Time)>,
    /// The date of the journal's trouble that was last seen in the log, and when it lapses.
    journal: Option<(f64, Time)>,
}

impl Hindrance {
    pub fn note_start(&mut self, now: Time) {
        self.logged = None;
        self.inherited.iter_mut().for_each(|(_, until)| *until = (now + RETRIAL).min(*until));
    }

    pub fn note_output(&mut self, now: Time) {
        (self.moving_until, self.inherited) = (now + STILLNESS, None);
    }
}

impl Driver {
    pub fn take_store_wait(&mut self, context: &mut Context, link: Link, wait: Option<StoreWait>) {
        let (now, Phase::Placed(placed), Some(loaded)) = (context.io.now, &mut self.phase, &self.loaded)
        else {
            return;
        };
        let (worker, StoreWaits { open, series }) =
            (placed.workers[placed.links[&link]], &mut placed.store_waits);
        let Some(StoreWait { processes, task, error, may_be_local }) = wait else {
            open.remove(&link);
            return;
        };
        let error = error.map(|error| format!(": {error}")).unwrap_or_default();
        let cause = format!("worker {} waits for the store to {task}{error}", worker.address);
        let chain = processes.iter().take(1).map(|&id| loaded.graph.process(id).name.clone()).collect();
        open.insert(link, (processes, cause.clone()));

        let is_recent = |(_, last): &&(Time, Time)| now < last + STORE_GRACE;
        let since = series.get(&link).filter(is_recent).map_or(now, |(since, _)| *since);
        series.insert(link, (since, now));
        let is_alone = 2 * series.values().filter(is_recent).count() <= placed.links.len();
        let grace = STORE_GRACE.max(placed.links.len() as Time * GRACE_PER_WORKER);
        if since == now {
            let stall = placed.findings.stalls.admit(now, EventKind::Stall { chain, cause, waits: vec![] });
            stall.into_iter().for_each(|stall| self.record(context, stall));
        } else if may_be_local && is_alone && now >= since + grace {
            (0..2).for_each(|_| context.members.blame(now, &[worker.id]));
            self.hindrance.inherited = Some((cause.clone(), NEVER));
            self.restart(context, cause);
        }
    }

    /// Keeps the job paused in the log for just as long as the store keeps it from saving.
    pub fn review_hindrance(&mut self, context: &mut Context) {
        let (now, unwritten) = (context.io.now, self.journal_trouble(context));
        let (Phase::Placed(placed), hindrance) = (&self.phase, &mut self.hindrance) else { return };
        hindrance.inherited.take_if(|(_, until)| now >= *until);
        let cause = (placed.store_waits.open.values().next().map(|(_, cause)| cause))
            .or(unwritten.as_ref())
            .or(hindrance.inherited.as_ref().map(|(cause, _)| cause))
            .filter(|_| now >= hindrance.moving_until);
        if cause == hindrance.logged.as_ref() {
            return;
        }
        hindrance.logged = cause.cloned();
        let change = match cause {
            Some(cause) => RunChange::Hold(format!("it is held up: {cause}")),
            None if !placed.unready.is_empty() => RunChange::Hold("its workers are starting it".into()),
            None => RunChange::Running {
                workers: placed.workers.clone(),
                origin: self.job(context).origin.unwrap_or(context.io.unix),
            },
        };
        self.commit(context, change);
    }

    fn journal_trouble(&mut self, context: &mut Context) -> Option<String> {
        let JournalTrouble { source, cause, time } = self.job(context).journal_trouble.clone()?;
        let seen = &mut self.hindrance.journal;
        seen.take_if(|(date, _)| *date != time);
        let (_, lapses_at) = seen.get_or_insert((time, context.io.now + JOURNAL_TROUBLE_LIFE));
        if context.io.now < *lapses_at {
            return Some(format!("for the source `{source}`, {cause}"));
        }
        // So that no later leader believes it anew.
        if std::mem::take(lapses_at) > 0 {
            context.writer.commit(&self.name, JobChange::JournalTrouble(None));
        }
        None
    }
}

//! Deleting checkpoints that nothing can be restored from any more, the journal behind them, and output that was
//! never committed.

use std::collections::{BTreeMap, BTreeSet};

use kahn_process::engine::Ending;
use kahn_protocol::ledger::{RunChange, RunId, output_folder};
use kahn_protocol::time::{SECOND, Time};

use super::job::{Context, Driver, Fetching, Phase};
use crate::io::{Reply, Request};

/// A store may hang on an old object for minutes. What is left then stays until the job is removed.
const TIDYING_PATIENCE: Time = 3 * SECOND;

/// Which of a job's checkpoint objects go.
pub(super) enum Collection {
    /// Those of earlier checkpoints than this committed one, but for the ones that it keeps. Later
    /// checkpoints keep no others, so this is safe however late it happens.
    Before(RunId, u64, BTreeSet<String>),
    /// All: every sink has ended.
    All,
}

/// A dead run's strays, and the folders in which they have yet to be looked for.
pub(super) struct Sweep {
    run: RunId,
    waves: Vec<u64>,
}

impl Collection {
    fn includes(&self, name: &str) -> bool {
        let Self::Before(run, wave, kept) = self else { return true };
        let mut numbers =
            name.rsplit('/').next().unwrap_or(name).split('-').map(|number| number.parse::<u64>().ok());
        numbers.next().flatten().zip(numbers.next().flatten()).is_some_and(|of| of < (*run, *wave))
            && !kept.contains(name)
    }
}

impl Driver {
    pub fn collect(&self, context: &mut Context, collection: Collection) {
        if self
            .is_fetching(context, |fetching| matches!(fetching, Fetching::Trim(_) | Fetching::Collection(_)))
        {
            return;
        }
        let job = self.job(context);
        let fed: BTreeMap<_, _> = job.checkpoint.iter().flat_map(|last| last.fed.iter().copied()).collect();
        let is_finished = job.sinks.values().all(|sink| sink.ending == Some(Ending::Ended));
        let needed = job.submission.live_sources.iter().map(|(id, name)| match collection {
            Collection::All if is_finished && self.ended_sources.contains(id) => (name.clone(), u64::MAX),
            // A source that is over has no position, and may have left any amount unread.
            _ => (name.clone(), fed.get(id).copied().filter(|&offset| offset < u64::MAX).unwrap_or(0)),
        });
        let needed: BTreeMap<_, _> = needed.collect();
        if needed.is_empty() {
            return self.list_checkpoints(context, collection);
        }
        let request = Request::TrimJournal { folder: self.folder.clone(), needed };
        self.ask(context, request, Fetching::Trim(collection));
    }

    pub fn list_checkpoints(&self, context: &mut Context, collection: Collection) {
        let request = Request::List { prefix: format!("{}/checkpoints", self.folder) };
        self.ask(context, request, Fetching::Collection(collection));
    }

    pub fn go_on_collecting(&self, context: &mut Context, collection: Collection, reply: Reply) {
        let mut names = if let Reply::Names(names) = reply { names } else { vec![] };
        names.retain(|name| collection.includes(name));
        if !names.is_empty() {
            self.ask(context, Request::Delete { names }, Fetching::Collection(collection));
        }
    }

    pub fn sweep(&self, context: &mut Context) {
        if self.is_fetching(context, |fetching| matches!(fetching, Fetching::Strays(_))) {
            return;
        }
        let dead = self.job(context).strays.range(..self.run);
        let sweeps: Vec<_> = dead.map(|(&run, strays)| Sweep { run, waves: strays.waves.clone() }).collect();
        sweeps.into_iter().for_each(|sweep| self.go_on_sweeping(context, sweep, Reply::Done));
    }

    pub fn go_on_sweeping(&self, context: &mut Context, mut sweep: Sweep, reply: Reply) {
        let Some(strays) = self.job(context).strays.get(&sweep.run) else { return };
        let mut names = if let Reply::Names(names) = reply { names } else { vec![] };
        names.retain(|name| strays.includes(name));
        let request = if !names.is_empty() {
            Request::Delete { names }
        } else if let Some(wave) = sweep.waves.pop() {
            Request::List { prefix: output_folder(&self.folder, sweep.run, wave) }
        } else {
            return self.commit(context, RunChange::Swept(sweep.run));
        };
        self.ask(context, request, Fetching::Strays(sweep));
    }

    /// Ends a job whose sinks have all ended.
    pub fn tidy_up(&mut self, context: &mut Context) {
        let Phase::Tidying(deadline) = self.phase else {
            self.retire(context);
            self.phase = Phase::Tidying(context.io.now + TIDYING_PATIENCE);
            self.collect(context, Collection::All);
            return self.sweep(context);
        };
        if context.io.now >= deadline || !self.is_fetching(context, |_| true) {
            self.conclude(context);
        }
    }
}

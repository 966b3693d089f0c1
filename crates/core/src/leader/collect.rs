//! Deleting checkpoints that nothing can be restored from any more, and the journal behind them.

use std::collections::{BTreeMap, BTreeSet};

use super::job::{Context, Driver, Fetching};
use crate::io::{Reply, Request};
use crate::ledger::RunId;

/// Which of a job's checkpoint objects go.
pub(super) enum Collection {
    /// Those of earlier checkpoints than this committed one, but for the ones that it keeps. Later
    /// checkpoints keep no others, so this is safe however late it happens.
    Before(RunId, u64, BTreeSet<String>),
    /// All: every sink has ended. The job stops once they are gone.
    All,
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
        let is_collecting = |(name, fetching): &(String, Fetching)| {
            *name == self.name && matches!(fetching, Fetching::Trim(_) | Fetching::Collection(_))
        };
        if context.requests.pending().any(|(purpose, ..)| is_collecting(purpose)) {
            return;
        }
        let job = self.job(context);
        let fed: BTreeMap<_, _> = job.checkpoint.iter().flat_map(|last| last.fed.iter().copied()).collect();
        let needed = job.submission.live_sources.iter().map(|(id, name)| match collection {
            Collection::Before(..) => (name.clone(), fed.get(id).copied().unwrap_or(0)),
            Collection::All => (name.clone(), u64::MAX),
        });
        let needed: BTreeMap<_, _> = needed.collect();
        if needed.is_empty() {
            return self.list_checkpoints(context, collection);
        }
        let request = Request::TrimJournal { folder: self.folder.clone(), needed };
        context.requests.ask(context.io, request, (self.name.clone(), Fetching::Trim(collection)));
    }

    pub fn list_checkpoints(&self, context: &mut Context, collection: Collection) {
        let request = Request::List { prefix: format!("{}/checkpoints", self.folder) };
        context.requests.ask(context.io, request, (self.name.clone(), Fetching::Collection(collection)));
    }

    pub fn go_on_collecting(&mut self, context: &mut Context, collection: Collection, reply: Reply) {
        let mut names = if let Reply::Names(names) = reply { names } else { vec![] };
        names.retain(|name| collection.includes(name));
        if !names.is_empty() {
            context.requests.ask(
                context.io,
                Request::Delete { names },
                (self.name.clone(), Fetching::Collection(collection)),
            );
        } else if matches!(collection, Collection::All) {
            self.conclude(context);
        }
    }
}

//! The processes that must be kept from a firing that fails or hangs, while their job comes to a stand.

use std::collections::BTreeMap;

use kahn_network::{Graph, ProcessId, stage_of};
use kahn_protocol::directive::{Directive, Doom};

use super::roster::Roster;
use crate::io::Io;

#[derive(Default)]
pub(super) struct Dooms(BTreeMap<ProcessId, Doom>);

impl Dooms {
    /// Returns whether another run could do better for it. A stage's copies have the same bug, and are doomed with it. If one
    /// of them then fails sooner, all their firings are tried, so that a thousand copies don't take a thousand runs.
    pub fn note_failure(&mut self, graph: &Graph, (id, progress): (ProcessId, u64)) -> bool {
        let from = match self.0.get(&id) {
            Some(&Doom::FailsAt(from)) if from <= progress.max(1) => return false,
            Some(Doom::FailsAt(_)) => 1,
            _ => progress.max(1),
        };
        let failed = graph.process(id);
        let stage = stage_of(&failed.name);
        for (other, process) in (0..).zip(&graph.processes) {
            let is_hung = matches!(self.0.get(&other), Some(Doom::HangsAt(_)));
            if other == id || !is_hung && process.kind == failed.kind && stage_of(&process.name) == stage {
                self.0.insert(other, Doom::FailsAt(from));
            }
        }
        true
    }

    /// The same for a process that hangs, if it is known where.
    pub fn note_hang(&mut self, id: ProcessId, progress: Option<u64>) -> bool {
        let at = progress.unwrap_or(u64::MAX);
        let is_news = !matches!(self.0.get(&id), Some(&Doom::HangsAt(known)) if known <= at);
        if is_news {
            self.0.insert(id, Doom::HangsAt(at));
        }
        is_news
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn processes(&self) -> Vec<ProcessId> {
        self.0.keys().copied().collect()
    }

    /// For a run that is about to start.
    pub fn tell(&self, io: &mut Io, roster: &Roster) {
        for (&id, &doom) in &self.0 {
            roster
                .direct_each(io, |index| (index == roster.index_of(id)).then_some(Directive::Doom(id, doom)));
        }
    }
}

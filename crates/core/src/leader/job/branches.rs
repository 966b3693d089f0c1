//! The branches that share the tokens of a user's code, which may not be deterministic.
//!
//! What has ended is never replayed, and so never compared. If the checkpoint were behind it, a restore could give the
//! other branches other tokens, unseen. So an ending there counts only with a checkpoint that has all that led to it.

use std::collections::BTreeSet;

use kahn_network::{Graph, ProcessId};

use crate::leader::scope::Scope;

/// The processes at which such tokens part, and all that follow them.
pub(super) fn of_users_code(scope: &Scope, graph: &Graph) -> BTreeSet<ProcessId> {
    let is_users = |kind: &String| {
        scope.job.submission.code.contains_key(kind)
            || scope.own.registry.get(kind).is_none_or(|kind| kind.runs_other_code)
    };
    let users = (0..).zip(&graph.processes).filter(|(_, process)| is_users(&process.kind));
    let reached = graph.downstream_of(users.map(|(id, _)| id));
    graph.downstream_of(reached.into_iter().filter(|&id| graph.process(id).outputs.len() > 1))
}

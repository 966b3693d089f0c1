//! The branches that share tokens, which a mend can change, and so can a user's code that is not deterministic.
//!
//! What has ended is never replayed, and so never compared. If the checkpoint were behind it, a restore could give the
//! other branches other tokens, unseen. So an ending there counts only with a checkpoint that has all that led to it.
//!
//! The design is explained in `journal/decisions/endings-count-with-a-checkpoint.md`.

use std::collections::BTreeSet;

use kahn_network::{Graph, ProcessId};

/// The processes at which tokens part, and all that follow them.
pub(super) fn of(graph: &Graph) -> BTreeSet<ProcessId> {
    let forks = (0..).zip(&graph.processes).filter(|(_, process)| process.outputs.len() > 1);
    graph.downstream_of(forks.map(|(id, _)| id))
}

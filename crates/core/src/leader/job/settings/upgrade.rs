//! Bringing a job of an [earlier](kahn_process::earlier) release to today's versions of its kinds.

use kahn_network::changes::SettingChange;
use kahn_network::{Graph, GraphProcess, stage_of};
use kahn_process::Params;
use kahn_process::earlier::{UPGRADED, stands_in};
use kahn_protocol::ledger::JobChange;

use crate::leader::scope::Scope;

/// Whether a change is one that [`ask_for_next`] has asked for.
pub(super) fn is_upgrade(change: &SettingChange, graph: &Graph) -> bool {
    change.values.contains_key(UPGRADED) && change.targets(graph).all(|(_, process)| stands_in(&process.kind))
}

/// Asks for the upgrade of one stage that still works as it did, and tells whether there is one.
///
/// The first waits for the replay, and comes late by a few firings. So stages go one at a time, from the last.
pub(super) fn ask_for_next(scope: &mut Scope, graph: &Graph) -> bool {
    let is_due = |process: &&GraphProcess| {
        stands_in(&process.kind)
            && scope.own.registry.get(&process.kind).is_some_and(|kind| kind.settings.has(UPGRADED))
            && !scope
                .job
                .settings
                .iter()
                .any(|it| it.values.contains_key(UPGRADED) && it.is_for(&process.name))
    };
    let Some(last) = graph.processes.iter().rfind(is_due) else { return false };
    let mut change =
        SettingChange::new(stage_of(&last.name), Params::from_iter([(UPGRADED.into(), true.into())]), None);
    let others = change.targets(graph).filter(|(_, process)| process.kind != last.kind);
    change.except = others.map(|(_, process)| process.name.clone()).collect();
    scope.commits.push(scope.name, JobChange::AskToSet(vec![change]));
    true
}

//! Choosing where a change of settings takes effect, so that nothing that is saved depends on a firing beyond that.
//!
//! Once a run has repeated all that its checkpoint and the saved output depend on, any later firing will do. So the
//! leader waits for that, holds the processes a firing ahead, logs the position, and only then lets them go on. What
//! has ended is never repeated, and [`Changes`](super::changes::Changes) logs a bound for that.
//!
//! A hold lasts until the change is in the log. So any answer stays true, and a new leader simply asks again.

use std::collections::{BTreeMap, BTreeSet};

use kahn_network::changes::{Positions, SettingChange};
use kahn_network::placement::Slot;
use kahn_network::{Graph, ProcessId};
use kahn_protocol::directive::{Directive, SettingAnswer, SettingOrder};
use kahn_protocol::ledger::{EventKind, Job, RunChange};
use kahn_protocol::time::{MILLISECOND, Time};

use super::roster::Roster;
use crate::leader::scope::Scope;

const REPLAY_POLL: Time = 200 * MILLISECOND;

/// One run's part in its job's changes, which are made one at a time.
#[derive(Default)]
pub(super) struct Settings {
    /// How many the shards have been told.
    told: usize,
    /// The shards that are past their replay.
    replayed: BTreeSet<Slot>,
    ask_at: Time,
    /// For the next change, once holds are ordered: the shards that have answered, and their processes' holds.
    held: Option<(BTreeSet<Slot>, BTreeMap<ProcessId, u64>)>,
}

impl Settings {
    /// Tells the shards of the changes whose positions are in the log.
    pub fn tell(&mut self, scope: &mut Scope, roster: &Roster, graph: &Graph) {
        while let Some(change) = scope.job.settings.get(self.told).filter(|change| change.at.is_some()) {
            let mut by_worker = vec![vec![]; roster.layout.workers.len()];
            for (id, process) in change.targets(graph) {
                by_worker[roster.index_of(id)].push((id, change.position(&process.name)));
            }
            let values = serde_json::to_string(&change.values).expect("values are JSON");
            roster.direct_each(scope.io, |index| {
                let positions = Some(std::mem::take(&mut by_worker[index])).filter(|own| !own.is_empty())?;
                Some(Directive::Setting(
                    self.told as u32,
                    SettingOrder::Make { values: values.clone(), positions },
                ))
            });
            (self.told, self.held) = (self.told + 1, None);
        }
    }

    pub fn advance(&mut self, scope: &mut Scope, roster: &Roster, graph: &Graph) {
        self.tell(scope, roster, graph);
        let Some(change) = scope.job.settings.get(self.told).filter(|_| self.held.is_none()) else { return };
        if self.is_replayed(scope, roster) {
            self.held = Some(Default::default());
            let hold = SettingOrder::Hold(change.targets(graph).map(|(id, _)| id).collect());
            roster.direct(scope.io, &Directive::Setting(self.told as u32, hold));
        }
    }

    /// Whether every shard has said that it is past its replay. Until then, this asks now and again.
    pub fn is_replayed(&mut self, scope: &mut Scope, roster: &Roster) -> bool {
        let is_replayed = self.replayed.len() == roster.shards;
        if !is_replayed && scope.io.now >= self.ask_at {
            self.ask_at = scope.io.now + REPLAY_POLL;
            roster.direct(scope.io, &Directive::Setting(self.told as u32, SettingOrder::AskAboutReplay));
        }
        is_replayed
    }

    pub fn take_answer(
        &mut self,
        scope: &mut Scope,
        roster: &Roster,
        graph: &Graph,
        (number, slot, answer): (u32, Slot, SettingAnswer),
    ) {
        match (answer, &mut self.held) {
            (SettingAnswer::Replaying(false), _) => _ = self.replayed.insert(slot),
            (SettingAnswer::Held(own), Some((shards, holds))) if number as usize == self.told => {
                holds.extend(own);
                if shards.insert(slot) && shards.len() == roster.shards {
                    let at = choose(scope.job, graph, self.told, holds);
                    let SettingChange { processes, values, .. } = scope.job.settings[self.told].clone();
                    scope.commit(RunChange::SettingAt(self.told, at.clone()));
                    scope.record(EventKind::Change { processes, values, at });
                }
            }
            _ => {}
        }
    }
}

/// In lockstep, all the processes change at the same position.
fn choose(job: &Job, graph: &Graph, number: usize, holds: &BTreeMap<ProcessId, u64>) -> Positions {
    let least = |(id, &hold): (&ProcessId, &u64)| {
        let name = &graph.process(*id).name;
        let earlier = job.settings[..number].iter().filter_map(|change| change.position(name));
        (name.clone(), earlier.chain(job.settings_reached.get(id).copied()).fold(hold, u64::max))
    };
    let mut each = BTreeMap::from_iter(holds.iter().map(least).filter(|&(_, position)| position < u64::MAX));
    let common = each.values().copied().max().filter(|_| job.submission.lockstep || holds.len() == 1);
    match common {
        Some(position) if each.len() == holds.len() => return Positions::All(position),
        Some(position) => each.values_mut().for_each(|own| *own = position),
        None => {}
    }
    Positions::Each(each)
}

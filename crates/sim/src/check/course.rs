//! A stop or a change of settings alters what is right from then on, and nothing that is saved.

use std::collections::BTreeMap;

use kahn_network::changes::SettingChange;
use kahn_protocol::ledger::StopPosition;

use super::Checker;
use super::tokens::RightTokens;

impl Checker<'_> {
    /// Counts it as `name` if it alters the output.
    pub(super) fn change_course(
        &mut self,
        stops: Option<BTreeMap<String, StopPosition>>,
        settings: Vec<SettingChange>,
        name: &'static str,
    ) {
        let stops = stops.into_iter().flatten().map(|(name, position)| (name, position.tokens)).collect();
        self.right_tokens = RightTokens::new(self.workload, &stops, &settings);
        let Some(right) = self.workload.right_if_changed(&stops, &settings) else {
            return self.is_endless = true;
        };
        for (&id, sink) in &self.job().sinks {
            let (saved, all) = (sink.position.bytes as usize, &right.outputs[id as usize]);
            let has_ended_alike = saved == all.len() && sink.ending == right.meaning.sinks[&sink.name].ending;
            assert!(
                all.starts_with(&self.right.outputs[id as usize][..saved])
                    && (sink.ending.is_none() || has_ended_alike),
                "{} has saved what comes after a stop or a change",
                sink.name
            );
        }
        self.tally.add(name, (right.outputs != self.right.outputs).into());
        self.right = right;
    }
}

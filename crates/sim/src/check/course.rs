//! A stop or a change of settings alters what is right from then on, and nothing that is saved.

use std::collections::BTreeMap;

use bytes::Bytes;
use kahn_network::changes::SettingChange;
use kahn_protocol::ledger::{Checkpoint, StopPosition};

use super::Checker;
use super::tokens::RightTokens;
use crate::scenario::Workload;

impl<'a> Checker<'a> {
    /// The job is about to go on from this checkpoint, with this network, as if with this change.
    pub fn note_mend(
        &mut self,
        workload: &'a Workload,
        change: Option<SettingChange>,
        checkpoint: Option<&Checkpoint>,
        objects: &BTreeMap<String, Bytes>,
    ) {
        self.workload = workload;
        self.input.note_mend();
        self.mends.extend(change);
        let stops = self.job().stop_positions().cloned();
        self.change_course(stops, self.job().settings.clone(), "mends that changed output");
        checkpoint.into_iter().for_each(|checkpoint| self.check_checkpoint(checkpoint, objects, true));
    }

    /// The present lives' floors outlast it, so none may have read a token that it alters.
    pub(super) fn change_course_in_run(
        &mut self,
        stops: Option<BTreeMap<String, StopPosition>>,
        settings: Vec<SettingChange>,
        name: &'static str,
    ) {
        let read = self.read_by_floors();
        let tokens = |checker: &mut Self| {
            let first = |&(channel, tokens)| checker.right_tokens.first(channel, tokens).to_vec();
            Vec::from_iter(read.iter().map(first))
        };
        let before = tokens(self);
        self.change_course(stops, settings, name);
        for ((before, after), (channel, _)) in before.iter().zip(tokens(self)).zip(&read) {
            assert!(
                *before == after,
                "a floor has read what comes after a stop or a change, on channel {channel}"
            );
        }
        self.tally.add("stops and changes beside floors", (!read.is_empty()).into());
    }

    /// Counts it as `name` if it alters the output.
    fn change_course(
        &mut self,
        stops: Option<BTreeMap<String, StopPosition>>,
        mut settings: Vec<SettingChange>,
        name: &'static str,
    ) {
        settings.extend_from_slice(&self.mends);
        settings.sort_by_key(|change| change.position(&change.processes));
        let stops = stops.into_iter().flatten().map(|(name, position)| (name, position.tokens)).collect();
        self.right_tokens = RightTokens::new(self.first, &stops, &settings);
        // A source's position goes on counting the initial tokens that it began with, wherever a mend has put them since.
        let Some(right) = self.first.right_if_changed(&stops, &settings) else {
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
        self.tally
            .add(name, right.outputs.iter().zip(&self.right.outputs).any(|(new, old)| new != old).into());
        self.right = right;
    }
}

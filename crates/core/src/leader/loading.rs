//! Loading a job's network, which takes the job's kinds and some memory.

use anyhow::Result;
use bytes::Bytes;
use bytesize::ByteSize;
use kahn_network::{Graph, Network, Stages};
use kahn_protocol::ledger::JobState;
use kahn_protocol::usage::StageId;

use super::costs::Costs;
use super::job::{Context, Driver, Fetching};
use crate::io::Link;
use crate::plan::Planner;

/// The most memory that loading a network takes, for each byte of its JSON.
const LOADING_BYTES: u64 = 24;

/// The job's network.
pub(super) struct Loaded {
    pub graph: Graph,
    pub classes: Vec<u32>,
    pub stages: Vec<StageId>,
    pub costs: Costs,
}

impl Driver {
    pub fn load(&mut self, context: &Context, json: Result<Bytes>) -> Result<()> {
        let has_kind = |(kind, version): (&String, &u32)| {
            context.registry.get(kind).is_some_and(|kind| kind.version == *version)
        };
        // A leader that lacks a kind, or the memory, holds the job until another leads.
        if self.job(context).submission.kinds.iter().all(has_kind) && self.can_be_led_here(context) {
            let graph = Network::from_json(str::from_utf8(&json?)?)?.resolve(context.registry)?;
            let processes =
                graph.processes.iter().map(|process| (process.name.as_str(), process.kind.as_str()));
            let stages =
                Stages::readable(processes).stage_of.into_iter().map(|stage| stage as StageId).collect();
            self.loaded =
                Some(Loaded { costs: Costs::new(&graph), classes: Planner::classes(&graph), stages, graph });
            tracing::debug!("the network of {} is loaded", self.name);
        }
        Ok(())
    }

    fn loading_bytes(&self, context: &Context) -> u64 {
        let json = &self.job(context).submission.network.range;
        (json.end - json.start) * LOADING_BYTES
    }

    fn can_be_led_here(&self, context: &Context) -> bool {
        let mut own = context.members.iter().filter(|(link, _)| **link == Link::Own);
        own.all(|(_, member)| member.profile.memory >= self.loading_bytes(context))
    }

    /// Holds or stops a job whose network has come, and was not loaded.
    pub fn explain_unloaded(&mut self, context: &mut Context) {
        if self.is_fetching(context, |fetching| matches!(fetching, Fetching::Network(_))) {
            return;
        }
        let needed = self.loading_bytes(context);
        let lack = format!("the leading worker needs {} for a network this large", ByteSize(needed));
        if self.can_be_led_here(context) {
            self.hold(
                context,
                "the leading worker's build lacks some of the job's kinds, or has other versions".into(),
            );
        } else if context.members.iter().any(|(_, member)| member.profile.memory >= needed) {
            self.hold(context, format!("{lack}. Stop the smaller workers, so that a large one leads"));
        } else if self.has_enough_workers(context) {
            self.stop(
                context,
                JobState::OutOfMemory,
                Some(format!("{lack}. Run it again with a larger --memory")),
            );
        }
    }
}

//! A life that is not in the log only reads.

use kahn_network::placement::Slot;
use kahn_protocol::floors::FloorId;
use kahn_protocol::plan::ShardPlan;
use kahn_shard::{ChannelMessage, Message};

use super::Checker;
use crate::kinds::REGISTRY;

impl Checker<'_> {
    /// A copy whose seat has had a later life is not known for one.
    pub(super) fn is_unlogged(&self, id: FloorId) -> bool {
        self.job().run == id.run && id.life > self.job().lives.of(id.slot.worker)
    }

    /// A copy's shard is told to go.
    pub fn start_copy(&mut self, plan: &ShardPlan) {
        let mut sinks = plan.processes.iter().filter(|process| plan.is_sink(process));
        assert!(
            !sinks.any(|sink| REGISTRY.may_write_outside(&sink.kind)),
            "a user's sink runs as two copies"
        );
    }

    pub(super) fn check_letter(&self, id: FloorId, to: Slot, message: &Message) {
        let is_request = matches!(message, Message::Channel(_, ChannelMessage::Fetch(_)));
        assert!(
            is_request || to.worker == id.slot.worker || !self.is_unlogged(id),
            "{id:?} is not in the log, and says {message:?}"
        );
    }
}

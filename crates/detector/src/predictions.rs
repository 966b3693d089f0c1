//! Growing full queues, with no probe, to what like queues have just proved to need.

use kahn_network::ChannelId;
use kahn_protocol::directive::Prediction;
use kahn_protocol::finding::Grew;
use kahn_protocol::ledger::GrowthReason;
use kahn_protocol::time::Time;

use crate::context::Context;
use crate::growth::Unreported;
use crate::limits::PREDICTION_LIFE;
use crate::view::{Blocked, Queues};

#[derive(Default)]
pub(crate) struct Predictions {
    /// One for each class, with the time at which it lapses.
    current: Vec<(Prediction, Time)>,
    /// Full queues to which one may apply, with their classes.
    due: Vec<(ChannelId, u32)>,
}

impl Predictions {
    /// It applies to the queues of its class that are overfull now, and to any that soon block a root.
    pub fn add(&mut self, cx: &Context<impl Queues>, prediction: Prediction) {
        let (now, class) = (cx.now, prediction.class);
        self.current.retain(|(known, lapses)| known.class != class && now < *lapses);
        self.current.push((prediction, now + PREDICTION_LIFE));
        self.due.extend(cx.shard.overfull(class).into_iter().map(|channel| (channel, class)));
    }

    #[inline]
    pub fn note_wait(&mut self, blocked: &Blocked) {
        if blocked.is_root && blocked.on_cycle && self.for_class(blocked.since, blocked.class).is_some() {
            self.due.push((blocked.channel, blocked.class));
        }
    }

    #[inline]
    fn for_class(&self, now: Time, class: u32) -> Option<&Prediction> {
        let current = self.current.iter().find(|(known, lapses)| known.class == class && now < *lapses);
        current.map(|(prediction, _)| prediction)
    }

    pub fn is_due(&self) -> bool {
        !self.due.is_empty()
    }

    pub fn apply(&mut self, cx: &mut Context<impl Queues>, unreported: &mut Unreported) {
        for (channel, class) in std::mem::take(&mut self.due) {
            if let Some(prediction) = self.for_class(cx.now, class)
                && let Some((from, to)) = cx.shard.grow_as_predicted(channel, prediction.capacity)
            {
                let (reason, cycle) = (GrowthReason::Predicted, prediction.cycle.clone());
                unreported.push(Grew { channel, from, to, reason, stalled: 0, cycle }, None);
            }
        }
    }
}

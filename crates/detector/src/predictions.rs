//! Growing full queues, with no probe, to what like queues have just proved to need.

use std::collections::BTreeMap;

use kahn_network::ChannelId;
use kahn_network::placement::Slot;
use kahn_protocol::directive::Prediction;
use kahn_protocol::finding::Grew;
use kahn_protocol::ledger::GrowthReason;
use kahn_protocol::time::Time;

use crate::context::Context;
use crate::growth::Unreported;
use crate::limits::{LEAST_PREDICTED_PART, PREDICTION_LIFE};
use crate::message::{Body, Shortfall};
use crate::view::{Blocked, Overfull, QueueState, Queues};

#[derive(Default)]
pub(crate) struct Predictions {
    /// One for each class, with the time at which it lapses.
    current: Vec<(Prediction, Time)>,
    /// Queues to which one may apply, with their classes.
    due: Vec<(ChannelId, u32)>,
}

impl Predictions {
    /// It applies to the queues of its class that are overfull now, and to any that soon block their writers.
    pub fn add(&mut self, cx: &Context<impl Queues>, prediction: Prediction) {
        let (now, class) = (cx.now, prediction.class);
        self.current.retain(|(known, lapses)| known.class != class && now < *lapses);
        self.current.push((prediction, now + PREDICTION_LIFE));
        self.due.extend(cx.shard.written(class).into_iter().map(|channel| (channel, class)));
    }

    #[inline]
    pub fn note_wait(&mut self, blocked: &Blocked) {
        if blocked.is_write() && self.for_class(blocked.since, blocked.class).is_some() {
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

    /// Grows each queue at its writer's end, or else asks its reader's to.
    pub fn apply(&mut self, cx: &mut Context<impl Queues>, unreported: &mut Unreported) {
        let mut refused: BTreeMap<(Slot, u32), Vec<Shortfall>> = BTreeMap::new();
        for (channel, class) in std::mem::take(&mut self.due) {
            let (Some(prediction), Some(Overfull { excess, far, .. })) =
                (self.for_class(cx.now, class), cx.shard.overfull(channel))
            else {
                continue;
            };
            let QueueState { share, fill, .. } = cx.shard.queue(channel);
            let far_share = far.map_or(0, |(_, share)| share);
            if !grow(cx, prediction, channel, fill, far_share, unreported)
                && let Some((slot, _)) = far.filter(|_| prediction.capacity >= fill + far_share)
            {
                let shortfall = Shortfall { channel, excess, writers_share: share, readers_share: far_share };
                refused.entry((slot, class)).or_default().push(shortfall);
            }
        }
        for ((slot, class), queues) in refused {
            let prediction = self.for_class(cx.now, class).expect("it was current a moment ago");
            cx.post.send(slot, Body::PredictAtReader(Box::new(prediction.clone()), queues));
        }
    }
}

pub(crate) fn apply_at_readers(
    cx: &mut Context<impl Queues>,
    prediction: &Prediction,
    queues: Vec<Shortfall>,
    unreported: &mut Unreported,
) {
    for Shortfall { channel, excess, writers_share, readers_share } in queues {
        let QueueState { share, fill, .. } = cx.shard.queue(channel);
        // Otherwise it has grown since, or has room.
        if share <= readers_share && fill + excess > share {
            grow(cx, prediction, channel, fill + excess, writers_share, unreported);
        }
    }
}

/// Returns whether this end has grown, to `least` or more.
fn grow(
    cx: &mut Context<impl Queues>,
    prediction: &Prediction,
    channel: ChannelId,
    least: u64,
    other_share: u64,
    unreported: &mut Unreported,
) -> bool {
    let (before, wish) = (cx.shard.queue(channel).share, prediction.capacity.saturating_sub(other_share));
    if wish < least {
        return false;
    }
    // Ever smaller steps would each cost an event for every queue.
    let worthwhile = wish.min(before + (before + other_share) / LEAST_PREDICTED_PART);
    let Some(share) = cx.shard.grow_as_predicted(channel, least.max(worthwhile), wish) else { return false };
    let (from, to, cycle) = (before + other_share, share + other_share, prediction.cycle.clone());
    unreported.push(
        Grew { channel, from, to, reason: GrowthReason::Predicted, has_spilled: false, stalled: 0, cycle },
        None,
    );
    true
}

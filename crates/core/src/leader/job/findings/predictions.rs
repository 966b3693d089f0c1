//! Having like queues grow as a few of them have proved to need.

use std::collections::BTreeMap;

use kahn_network::ChannelId;
use kahn_protocol::directive::Prediction;
use kahn_protocol::finding::Grew;
use kahn_protocol::time::{SECOND, Time};

/// This many like channels must need a capacity, within this time, before the rest are given it.
const PROOFS: usize = 3;
const PROOF_LIFE: Time = 2 * SECOND;
/// Every predicted growth repeats the cycle, so a long one is cut to this.
const MOST_NAMED: usize = 256;

/// By class: each channel's latest proven capacity, and the latest prediction.
#[derive(Default)]
pub(super) struct Predictor {
    proofs: BTreeMap<u32, BTreeMap<ChannelId, (u64, Time)>>,
    predicted: BTreeMap<u32, (u64, Time)>,
}

impl Predictor {
    pub fn predict(&mut self, now: Time, class: u32, grew: &Grew) -> Option<Prediction> {
        let proofs = self.proofs.entry(class).or_default();
        proofs.retain(|_, (_, at)| now < *at + PROOF_LIFE);
        proofs.insert(grew.channel, (grew.to, now));
        let mut capacities: Vec<u64> = proofs.values().map(|(capacity, _)| *capacity).collect();
        capacities.sort_unstable_by(|a, b| b.cmp(a));
        let capacity = *capacities.get(PROOFS - 1)?;
        let is_known = self
            .predicted
            .get(&class)
            .is_some_and(|&(known, at)| capacity <= known && now < at + PROOF_LIFE / 2);
        (!is_known).then(|| {
            self.predicted.insert(class, (capacity, now));
            Prediction { class, capacity, cycle: grew.cycle.iter().copied().take(MOST_NAMED).collect() }
        })
    }
}

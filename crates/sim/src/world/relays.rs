//! Pairs of machines that hear each other only through a third.
//!
//! A connection between such a pair loses nothing. It stands still until it has doubted its path and found a relay, and
//! from then on each packet makes two hops. The other cuts are those that no relay bridges: all third machines are on one
//! side, or the stream had no room to keep its bytes.

use std::collections::BTreeMap;

use kahn_protocol::limits::{PATH_DOUBT, PATH_LOOK};
use kahn_protocol::time::Time;

use super::World;

#[derive(Default)]
pub(super) struct SilentPairs {
    /// The lower machine is first.
    until: BTreeMap<[usize; 2], Time>,
    /// When each connection has, or will have, its relay.
    relayed_at: BTreeMap<usize, Time>,
}

impl World<'_> {
    /// Silences each pair with this chance. The relays in use are lost too.
    pub(super) fn silence_pairs(&mut self, share: f64, until: Time) {
        let (count, silent) = (self.machines.len(), &mut self.mishaps.silent_pairs);
        let pairs = (0..count).flat_map(|high| (0..high).map(move |low| [low, high]));
        silent.until.extend(pairs.filter(|_| self.random.f64() < share).map(|pair| (pair, until)));
        silent.relayed_at.retain(|_, at| *at > self.now);
    }

    /// When a packet that is sent now, and would be due then, arrives.
    pub(super) fn due_by_relay(&mut self, connection: usize, mut machines: [usize; 2], due: Time) -> Time {
        machines.sort_unstable();
        let silent = &mut self.mishaps.silent_pairs;
        if silent.until.get(&machines).is_none_or(|&until| self.now >= until) {
            return due;
        }
        let relayed_at = *silent.relayed_at.entry(connection).or_insert_with(|| {
            self.tally.add("connections relayed", 1);
            self.now + PATH_DOUBT + self.random.u64(..3 * PATH_LOOK)
        });
        (due + self.message_delay()).max(relayed_at)
    }
}

//! Keeping the live input that a worker's floors would read again.
//!
//! A durable checkpoint frees the input before its sources' offsets. It never waits for a floor: it only gives lower
//! offsets. The leader uses no floor that is before them, so nothing rests on this but that floors stay of use.

use std::collections::BTreeMap;

use kahn_network::ProcessId;
use kahn_protocol::limits::OLDEST_FLOOR;
use kahn_protocol::time::Time;

#[derive(Default)]
pub(super) struct Input {
    /// The offsets that the log may have, which can never be taken back.
    given: BTreeMap<ProcessId, u64>,
    /// The sources' own offsets in some part, and from when no floor keeps what is before those.
    expiring: (Vec<(ProcessId, u64)>, Time),
}

impl Input {
    /// Lowers the offsets of a checkpoint's part to those that floors need.
    pub fn keep(
        &mut self,
        now: Time,
        fed: &mut [(ProcessId, u64)],
        floors: impl IntoIterator<Item = (ProcessId, u64)>,
    ) {
        if now >= self.expiring.1 {
            for (source, offset) in
                std::mem::replace(&mut self.expiring, (fed.to_vec(), now + OLDEST_FLOOR)).0
            {
                self.given.entry(source).and_modify(|given| *given = offset.max(*given));
            }
        }
        let mut needed = BTreeMap::from_iter(fed.iter().copied());
        for (source, offset) in floors {
            needed.entry(source).and_modify(|needed| *needed = offset.min(*needed));
        }
        for (source, offset) in fed {
            let given = self.given.entry(*source).or_default();
            *given = needed[source].max(*given);
            *offset = (*given).min(*offset);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn floors_keep_input_but_not_for_ever_and_get_none_back() {
        let mut input = Input::default();
        let mut given = |now, own, floors: &[u64]| {
            let mut fed = [(7, own)];
            input.keep(now, &mut fed, floors.iter().map(|&offset| (7, offset)));
            fed[0].1
        };
        assert_eq!(given(0, 100, &[60, 40]), 40);
        assert_eq!(given(1, 200, &[60]), 60);
        assert_eq!(given(OLDEST_FLOOR, 300, &[60]), 100);
        assert_eq!(given(OLDEST_FLOOR + 1, 400, &[]), 400);
        assert_eq!(given(OLDEST_FLOOR + 2, 500, &[350]), 400);
        assert_eq!(given(OLDEST_FLOOR + 3, 600, &[700]), 600);
    }
}

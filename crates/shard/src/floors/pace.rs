//! How often a shard takes candidates: as often as it cheaply can.

use kahn_protocol::limits::FLOOR_PERIOD;
use kahn_protocol::time::Time;

/// What a byte costs on its way to a keeper, as measured on machines of one core.
const NANOSECONDS_PER_BYTE: Time = 10;
/// Floors take one of so many parts of a thread's time...
const USUAL_PARTS: Time = 32;
/// ...or of so many, if they would otherwise come more than [`FLOOR_PERIOD`] apart.
const LEAST_PARTS: Time = 10;

/// What some processes' last candidates have cost.
#[derive(Clone, Copy, Default)]
pub(super) struct Pace {
    since: Time,
    cost: Time,
}

impl Pace {
    pub fn starting(since: Time) -> Self {
        Self { since, cost: 0 }
    }

    pub fn spend(&mut self, time: Time, bytes: u64) {
        self.cost += time + bytes * NANOSECONDS_PER_BYTE;
    }

    pub fn is_due(self, now: Time) -> bool {
        now >= self.since + FLOOR_PERIOD.clamp(LEAST_PARTS * self.cost, USUAL_PARTS * self.cost)
    }
}

#[cfg(test)]
mod tests {
    use kahn_protocol::time::MILLISECOND;

    use super::*;

    #[test]
    fn dearer_floors_come_less_often() {
        for (bytes, milliseconds) in
            [(1_000_000, 320), (6_400_000, 2000), (19_000_000, 2000), (100_000_000, 10_000)]
        {
            let mut pace = Pace::starting(0);
            pace.spend(0, bytes);
            let due = milliseconds * MILLISECOND;
            assert!(pace.is_due(due) && !pace.is_due(due - 1), "{bytes} bytes");
        }
    }
}

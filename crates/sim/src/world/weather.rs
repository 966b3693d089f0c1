//! What shared hosts do to machines all night, beside any fault.

use std::collections::BTreeMap;
use std::ops::Range;

use kahn_protocol::time::Time;

#[derive(Clone, Default)]
pub struct Weather {
    /// By machine: when it has only some part of its speed.
    pub spells: BTreeMap<usize, Vec<(Range<Time>, f64)>>,
    /// Whether workers see those as time that their hosts withhold. Otherwise only their firings show it.
    pub is_withheld: bool,
    /// How long a new life's shards take to start.
    pub cold_start: Time,
    /// Until when the leader is asked to move random seats to random workers, and the longest gap between two.
    pub moves: (Time, Time),
    /// Leaders start no copies.
    pub moves_plainly: bool,
    /// If networks are planned beside the leader's thread, as large ones are: how long a task may take.
    pub planning: Option<Range<Time>>,
    /// When a worker that wins the lead stands still over the work of that, and for how long.
    pub slow_takeovers: (Range<Time>, Time),
    /// The store's cores if they are limited, and when it has only a twentieth of them.
    pub store: Option<(u64, Range<Time>)>,
}

impl Weather {
    pub fn speed(&self, machine: usize, now: Time) -> f64 {
        let spells = self.spells.get(&machine).into_iter().flatten();
        spells.filter(|(span, _)| span.contains(&now)).map(|&(_, speed)| speed).fold(1.0, f64::min)
    }
}

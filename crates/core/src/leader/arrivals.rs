//! When workers can be taken to have stopped arriving.

use std::collections::BTreeMap;

use kahn_protocol::ledger::WorkerId;
use kahn_protocol::limits::{ORPHAN_TIMEOUT, SILENCE};
use kahn_protocol::plan::Contact;
use kahn_protocol::time::{MILLISECOND, SECOND, Time};

/// Workers have stopped arriving once none has for half as long as they have been, within these bounds.
pub(super) const SHORTEST_SETTLING: Time = 500 * MILLISECOND;
const LONGEST_SETTLING: Time = 8 * SECOND;

#[derive(Clone)]
pub(super) struct Arrivals {
    pub took_over_at: Time,
    /// When each worker first greeted this leader, if that was while it could still have had an earlier one's runs.
    early: BTreeMap<WorkerId, Time>,
    /// When the latest group began to arrive, and when it last made the cluster larger.
    group: (Time, Time),
    /// The most members in that time.
    most: usize,
    pub last_at: Time,
}

impl Arrivals {
    pub fn new(now: Time) -> Self {
        Self { took_over_at: now, early: BTreeMap::new(), group: (now, now), most: 0, last_at: now }
    }

    /// A worker has joined, which makes so many. One that is restarted again and again makes no more.
    pub fn note(&mut self, now: Time, id: WorkerId, members: usize) {
        if now >= self.settled_at() {
            (self.group, self.most) = ((now, now), members);
        } else if members > self.most {
            (self.group.1, self.most) = (now, members);
        }
        if now < self.took_over_at + ORPHAN_TIMEOUT {
            self.early.entry(id).or_insert(now);
        }
        self.last_at = now;
    }

    /// When the cluster can be taken to have stopped growing.
    pub fn settled_at(&self) -> Time {
        settled_at(self.group, SHORTEST_SETTLING)
    }

    /// Until when more of these workers may be on their way from the last leader. No other's arrival puts that off.
    pub fn expected_until(&self, workers: &[Contact], has_run: bool) -> Time {
        let last = workers.iter().filter_map(|worker| self.early.get(&worker.id).copied()).max();
        let least = if has_run { SILENCE } else { SHORTEST_SETTLING };
        settled_at((self.took_over_at, last.unwrap_or(self.took_over_at)), least)
    }
}

/// The longer they took, the longer the last may.
fn settled_at((first, last): (Time, Time), least: Time) -> Time {
    last + ((last - first) / 2).clamp(least, LONGEST_SETTLING)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn contact(id: WorkerId) -> Contact {
        Contact { id, address: ([10, 0, 0, 1], 7400).into() }
    }

    #[test]
    fn only_the_first_greetings_of_a_runs_own_workers_make_it_wait() {
        let mut arrivals = Arrivals::new(0);
        arrivals.note(SECOND, 1, 1);
        for second in 2..20 {
            arrivals.note(second * SECOND, 100 + second, second as usize);
            arrivals.note(second * SECOND, 1, second as usize);
        }
        assert_eq!(arrivals.expected_until(&[contact(1), contact(2)], true), SECOND + SILENCE);
    }

    #[test]
    fn a_worker_that_keeps_restarting_lets_the_cluster_settle() {
        let mut arrivals = Arrivals::new(0);
        (1..=20).for_each(|id| arrivals.note(id * SECOND / 4, id, id as usize));
        let settled_at = arrivals.settled_at();
        (6..8).for_each(|second| arrivals.note(second * SECOND, 100 + second, 20));
        assert_eq!((settled_at, arrivals.settled_at()), (7500 * MILLISECOND, settled_at));
    }
}

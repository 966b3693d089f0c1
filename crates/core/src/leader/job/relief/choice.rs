//! Which seats would be better off on another worker, and on which. It knows only numbers.
//!
//! A worker takes `work / speed` of its time for its seats. A seat has an *offer* from the host that would take least
//! with it, if that is clearly less than its own worker takes now.

use std::collections::BTreeMap;
use std::net::IpAddr;

/// A host must be so many times as quick as the present worker. With less, guests wander from host to host.
const GAIN: f64 = 1.5;
/// Among hosts, the mean worker of its machine counts for this part of a worker's own time, since they share cores.
const NEIGHBOURS: f64 = 0.5;

/// Speeds are parts of the usual one, and work is in seconds of a usual thread for each second.
#[derive(Clone, Debug)]
pub(super) struct Worker {
    pub machine: IpAddr,
    pub speed: f64,
    /// What it can be expected to have over the next seconds. 0 if it takes no seat.
    pub speed_as_host: f64,
    /// Whether it has clearly less than its due. If not, only a worker with several seats gives one up.
    pub is_slow: bool,
    /// It was slow when it last had a seat, so only those of slow workers are tried on it.
    pub is_suspect: bool,
    pub seats: u32,
    pub work: f64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Offer {
    pub host: usize,
    /// The part of the seat's time that it would save, beyond what [`GAIN`] asks.
    pub saving: f64,
}

pub(super) struct Market {
    workers: Vec<Worker>,
    /// By worker: its machine's place in `machines`.
    places: Vec<usize>,
    /// The work of each, and its number of workers.
    machines: Vec<(f64, f64)>,
}

impl Market {
    pub fn new(workers: Vec<Worker>) -> Self {
        let (mut known, mut machines) = (BTreeMap::new(), vec![]);
        let places = workers.iter().map(|worker| {
            let place = *known.entry(worker.machine).or_insert(machines.len());
            machines.resize(known.len(), (0.0, 0.0));
            machines[place] = (machines[place].0 + worker.work, machines[place].1 + 1.0);
            place
        });
        Self { places: places.collect(), workers, machines }
    }

    /// The part of its time that a worker takes for its seats. Over 1, it falls behind the others.
    pub fn strain(&self, worker: usize) -> f64 {
        self.workers[worker].work / self.workers[worker].speed
    }

    /// Those for a seat of this worker with so much work, the best first. Of equals, the earlier worker is.
    pub fn offers(&self, from: usize, work: f64) -> Vec<Offer> {
        if !self.workers[from].is_slow && self.workers[from].seats < 2 {
            return vec![];
        }
        let (present, is_slow) = (self.strain(from), self.workers[from].is_slow);
        let offers = self.workers.iter().enumerate().filter_map(|(host, worker)| {
            let (strain, (all, count)) =
                ((worker.work + work) / worker.speed_as_host, self.machines[self.places[host]]);
            let rank = strain + NEIGHBOURS * (all + work) / count / worker.speed_as_host;
            (host != from && (is_slow || !worker.is_suspect) && GAIN * strain < present)
                .then_some((rank, Offer { host, saving: 1.0 - GAIN * strain / present }))
        });
        let mut offers = Vec::from_iter(offers);
        offers.sort_by(|one, other| one.0.total_cmp(&other.0));
        offers.into_iter().map(|(_, offer)| offer).collect()
    }

    /// A seat with so much work is on its way. Its host takes no other until it has shown how it copes.
    pub fn transfer(&mut self, from: usize, to: usize, work: f64) {
        for (worker, work, seats) in [(from, -work, -1), (to, work, 1)] {
            self.machines[self.places[worker]].0 += work;
            let worker = &mut self.workers[worker];
            (worker.work, worker.seats) = (worker.work + work, worker.seats.saturating_add_signed(seats));
        }
        self.workers[to].speed_as_host = 0.0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each has its machine, its speed and its number of like seats.
    fn market(workers: &[(u8, f64, u32)]) -> Market {
        let worker = |&(machine, speed, seats): &(u8, f64, u32)| Worker {
            machine: [10, 0, 0, machine].into(),
            speed,
            speed_as_host: speed,
            is_slow: speed < 0.7,
            is_suspect: false,
            seats,
            work: seats.into(),
        };
        Market::new(workers.iter().map(worker).collect())
    }

    fn hosts(market: &Market, from: usize) -> Vec<usize> {
        market.offers(from, 1.0).iter().map(|offer| offer.host).collect()
    }

    #[test]
    fn like_machines_make_no_offers_until_one_has_two_seats() {
        let market = market(&[(0, 0.8, 1), (1, 1.1, 0), (2, 1.0, 2)]);
        assert_eq!([0, 2].map(|from| hosts(&market, from)), [vec![], vec![1]]);
    }

    #[test]
    fn a_quick_busy_worker_is_a_better_host_than_a_slow_spare() {
        let market = market(&[(0, 0.2, 1), (1, 0.4, 0), (2, 1.0, 1), (3, 0.7, 1), (4, 0.45, 1)]);
        assert_eq!(hosts(&market, 0), [2, 1, 3]);
        assert!(hosts(&market, 4).is_empty(), "no worker has time for two");
    }

    #[test]
    fn guests_spread_over_machines() {
        let mut market =
            market(&[(0, 0.2, 1), (0, 0.2, 1), (1, 1.0, 1), (1, 1.0, 1), (2, 1.0, 1), (2, 1.0, 1)]);
        market.transfer(0, hosts(&market, 0)[0], 1.0);
        assert_eq!(hosts(&market, 1), [4, 5, 3]);
    }
}

//! Choosing each antenna's listeners, so that the busiest machine is as idle as can be.
//!
//! Work is counted in what it takes to listen to one antenna. The largest pieces are dealt first, each to the
//! machine that it leaves least busy.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use kahn_journal::Station;

/// Sealing an antenna's blocks, running its first stages, and sending on what they make.
const OWNING: f64 = 0.8;
/// Taking that in elsewhere, and all the later stages.
const LATER_STAGES: f64 = 1.0;

/// An array whose antennas need listeners, and the workers that could listen.
pub struct Proposal {
    /// Each worker's threads.
    pub workers: BTreeMap<SocketAddr, u32>,
    /// Antennas whose first stages end in one process, and which should so have one owner.
    pub teams: Vec<Vec<Station>>,
    /// The later stages come in this many pieces, for which room is left.
    pub later_pieces: usize,
    /// How many listeners an antenna gets. There must be as many workers.
    pub copies: usize,
    /// The listeners that are chosen already, with the owner first. They stay.
    pub listeners: BTreeMap<Station, Vec<SocketAddr>>,
}

/// Each worker's address, threads and work.
struct Loads(Vec<(SocketAddr, f64, f64)>);

impl Loads {
    /// Gives work to a worker that is none of the `others`, and on another machine if there is one.
    fn deal(&mut self, work: f64, others: &[SocketAddr]) -> SocketAddr {
        let free = self.0.iter_mut().filter(|(address, ..)| !others.contains(address));
        let best = free.min_by_key(|(address, threads, load)| {
            (others.iter().any(|other| other.ip() == address.ip()), ((load + work) / threads).to_bits())
        });
        let (address, _, load) = best.expect("there is a worker for each copy");
        *load += work;
        *address
    }
}

impl Proposal {
    /// Every antenna's listeners. A team's other listeners are apart, so that a lost owner's work is shared out.
    pub fn complete(self) -> BTreeMap<Station, Vec<SocketAddr>> {
        let Self { workers, mut teams, later_pieces, copies, mut listeners } = self;
        let load_of = |worker| {
            let ranks = listeners.values().filter_map(|all| all.iter().position(|&it| it == worker));
            ranks.map(|rank| if rank == 0 { 1.0 + OWNING } else { 1.0 }).sum::<f64>()
        };
        let loads = workers.iter().map(|(&worker, &threads)| (worker, threads.into(), load_of(worker)));
        let mut loads = Loads(loads.collect());
        let piece = LATER_STAGES * teams.iter().flatten().count() as f64 / later_pieces as f64;
        teams.iter_mut().for_each(|team| team.retain(|station| !listeners.contains_key(station)));
        for team in teams.iter().filter(|team| !team.is_empty()) {
            let owner = loads.deal((1.0 + OWNING) * team.len() as f64, &[]);
            listeners.extend(team.iter().map(|&station| (station, vec![owner])));
        }
        (0..later_pieces).for_each(|_| _ = loads.deal(piece, &[]));
        for station in (1..copies).flat_map(|_| teams.iter().flatten()) {
            let chosen = listeners.get_mut(station).expect("it has an owner");
            chosen.push(loads.deal(1.0, chosen));
        }
        listeners
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn proposal(antennas: u16, machines: u16, ports: u16) -> Proposal {
        let address = |n: u16, port| SocketAddr::from(([10, 0, (n >> 8) as u8, n as u8], port));
        Proposal {
            workers: (0..machines).flat_map(|n| (0..ports).map(move |port| (address(n, port), 1))).collect(),
            teams: Vec::from_iter(0..antennas).chunks(3).map(Vec::from).collect(),
            later_pieces: 256,
            copies: 3,
            listeners: BTreeMap::new(),
        }
    }

    #[test]
    fn a_team_has_one_owner_and_an_antenna_three_machines() {
        let listeners = proposal(30, 4, 2).complete();
        for (station, all) in &listeners {
            assert_eq!(all[0], listeners[&(station / 3 * 3)][0]);
            assert_eq!(BTreeSet::from_iter(all.iter().map(SocketAddr::ip)).len(), 3);
        }
    }

    #[test]
    fn the_full_array_leaves_room_for_every_channel() {
        for machines in [400, 500, 600] {
            let mut loads = BTreeMap::from_iter(proposal(0, machines, 1).workers.into_keys().zip([0.0; 600]));
            for all in proposal(1200, machines, 1).complete().values() {
                all.iter().for_each(|worker| *loads.get_mut(worker).unwrap() += 1.0);
                *loads.get_mut(&all[0]).unwrap() += OWNING;
            }
            let limit = 1.1 * 1200.0 * (3.0 + OWNING + LATER_STAGES) / f64::from(machines);
            let channels = |load: &f64| ((limit - load) / (1200.0 * LATER_STAGES / 256.0)) as usize;
            assert!(loads.values().all(|&load| load <= limit));
            assert!(loads.values().map(channels).sum::<usize>() >= 256, "{machines} machines");
        }
    }

    #[test]
    fn chosen_listeners_stay() {
        let before = proposal(6, 5, 1).complete();
        let after = Proposal { listeners: before.clone(), ..proposal(9, 5, 1) }.complete();
        assert!(after.len() == 9 && before.iter().all(|(station, all)| after[station] == *all));
    }
}

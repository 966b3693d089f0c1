//! Choosing each antenna's listeners, so that the busiest machine is as idle as can be.
//!
//! Work is counted in what it takes to listen to one antenna. The largest pieces are dealt first, each to the
//! machine that it leaves least busy.
//!
//! The design is explained in `journal/decisions/live-nights.md`.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use kahn_journal::Station;
use kahn_retry::{Domains, Whereabouts};

/// Sealing an antenna's blocks, running its first stages, and sending on what they make.
const OWNING: f64 = 0.8;
/// Taking that in elsewhere, and all the later stages.
const LATER_STAGES: f64 = 1.0;
/// The corner turn's writes to or from one other worker, however little they carry. A worker's packers share theirs,
/// and so do its channels.
const PEER: f64 = 0.0086;
/// Room is left for so many lone processes that reach every antenna, such as the table of gains, if there are this many
/// antennas. Each takes half as much again as its writes.
const HUBS: usize = 4;
const FEWEST_FOR_HUBS: usize = 40;

/// An array whose antennas need listeners, and the workers that could listen.
pub struct Proposal {
    /// Each worker's threads.
    pub workers: BTreeMap<SocketAddr, u32>,
    /// How many antennas each has the memory to hear, where that is known.
    pub rooms: BTreeMap<SocketAddr, u64>,
    /// Those of the workers, and of the listeners that are chosen already.
    pub domains: Domains,
    /// Antennas whose first stages end in one process, and which should so have one owner.
    pub teams: Vec<Vec<Station>>,
    /// The later stages come in this many pieces, for which room is left.
    pub later_pieces: usize,
    /// How many listeners an antenna gets. There must be as many workers.
    pub copies: usize,
    /// The listeners that are chosen already, with the owner first. They stay.
    pub listeners: BTreeMap<Station, Vec<SocketAddr>>,
}

struct Load<'a> {
    address: SocketAddr,
    whereabouts: Whereabouts<'a>,
    threads: f64,
    work: f64,
    /// How many more antennas it can hear.
    room: u64,
    /// Whether it pays already for each end of the corner turn.
    has_end: [bool; 2],
}

#[derive(Clone, Copy)]
struct Piece {
    work: f64,
    /// How many antennas it takes listening to.
    antennas: u64,
    /// The end of the corner turn that it has, and what its writes cost a worker.
    end: Option<(usize, f64)>,
}

const LISTENING: Piece = Piece { work: 1.0, antennas: 1, end: None };

impl Load<'_> {
    fn with(&self, Piece { work, end, .. }: Piece) -> f64 {
        self.work + work + end.filter(|&(end, _)| !self.has_end[end]).map_or(0.0, |(_, writes)| writes)
    }

    fn take(&mut self, piece: Piece) {
        (self.work, self.room) = (self.with(piece), self.room.saturating_sub(piece.antennas));
        piece.end.into_iter().for_each(|(end, _)| self.has_end[end] = true);
    }
}

/// Gives work to a worker that is none of the `others`, and shares as little risk with them as can be.
fn deal(loads: &mut [Load], piece: Piece, others: &[(SocketAddr, Whereabouts)]) -> SocketAddr {
    let free = loads.iter_mut().filter(|load| others.iter().all(|other| other.0 != load.address));
    let best = free.min_by_key(|load| {
        let risk = load.whereabouts.shared_risk(others.iter().map(|other| other.1));
        (risk, load.room < piece.antennas, (load.with(piece) / load.threads).to_bits())
    });
    let load = best.expect("there is a worker for each copy");
    load.take(piece);
    load.address
}

impl Proposal {
    /// Every antenna's listeners. A team's other listeners are apart, so that a lost owner's work is shared out.
    pub fn complete(self) -> BTreeMap<Station, Vec<SocketAddr>> {
        let Self { workers, rooms, domains, mut teams, later_pieces, copies, mut listeners } = self;
        let writes = |peers: usize| PEER * peers.min(workers.len() / 2) as f64;
        let (sending, taking) = (Some((0, writes(later_pieces))), Some((1, writes(teams.len()))));
        let owning = |antennas: u64| Piece { work: (1.0 + OWNING) * antennas as f64, antennas, end: sending };
        let load_of = |(&address, &threads): (&SocketAddr, &u32)| {
            let room = rooms.get(&address).copied().unwrap_or(u64::MAX);
            let whereabouts = Whereabouts::among(address, &domains);
            let mut load =
                Load { address, whereabouts, threads: threads.into(), work: 0.0, room, has_end: [false; 2] };
            for rank in listeners.values().filter_map(|all| all.iter().position(|&it| it == address)) {
                load.take(if rank == 0 { owning(1) } else { LISTENING });
            }
            load
        };
        let mut loads = Vec::from_iter(workers.iter().map(load_of));
        let antennas = teams.iter().flatten().count();
        let work = LATER_STAGES * antennas as f64 / later_pieces as f64;
        teams.iter_mut().for_each(|team| team.retain(|station| !listeners.contains_key(station)));
        for team in teams.iter().filter(|team| !team.is_empty()) {
            let owner = deal(&mut loads, owning(team.len() as u64), &[]);
            listeners.extend(team.iter().map(|&station| (station, vec![owner])));
        }
        (0..later_pieces).for_each(|_| _ = deal(&mut loads, Piece { work, antennas: 0, end: taking }, &[]));
        for _ in 0..if antennas >= FEWEST_FOR_HUBS { HUBS } else { 0 } {
            deal(&mut loads, Piece { work: 1.5 * writes(antennas), antennas: 0, end: None }, &[]);
        }
        for station in (1..copies).flat_map(|_| teams.iter().flatten()) {
            let chosen = listeners.get_mut(station).expect("it has an owner");
            let others = Vec::from_iter(chosen.iter().map(|&it| (it, Whereabouts::among(it, &domains))));
            chosen.push(deal(&mut loads, LISTENING, &others));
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
            rooms: BTreeMap::new(),
            domains: Domains::new(),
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
    fn no_worker_hears_more_than_it_has_room_for() {
        let most = |room: u64| {
            let plain = proposal(1200, 385, 1);
            let rooms = plain.workers.keys().map(|&worker| (worker, room)).collect();
            let teams = Vec::from_iter(0..1200).chunks(9).map(Vec::from).collect();
            let mut heard =
                Vec::from_iter(Proposal { rooms, teams, ..plain }.complete().into_values().flatten());
            heard.sort();
            heard.chunk_by(|one, other| one == other).map(<[_]>::len).max().unwrap()
        };
        assert!(most(100) > 10 && most(10) == 10);
    }

    #[test]
    fn listeners_are_in_three_domains_and_no_worker_hears_more_for_that() {
        let most = |listeners: &BTreeMap<Station, Vec<SocketAddr>>| {
            let mut all = Vec::from_iter(listeners.values().flatten());
            all.sort();
            all.chunk_by(|one, other| one == other).map(<[_]>::len).max()
        };
        let plain = proposal(1200, 400, 1);
        let racks = plain.workers.keys().zip(0..).map(|(&worker, index)| (worker, (index / 20).to_string()));
        let domains = Domains::from_iter(racks);
        let listeners = Proposal { domains: domains.clone(), ..proposal(1200, 400, 1) }.complete();
        assert!(
            listeners.values().all(|all| BTreeSet::from_iter(all.iter().map(|it| &domains[it])).len() == 3)
        );
        assert!(most(&listeners) <= most(&plain.complete()));
    }

    #[test]
    fn chosen_listeners_stay() {
        let before = proposal(6, 5, 1).complete();
        let after = Proposal { listeners: before.clone(), ..proposal(9, 5, 1) }.complete();
        assert!(after.len() == 9 && before.iter().all(|(station, all)| after[station] == *all));
    }
}

//! Which worker keeps each seat's floors.

use std::collections::BTreeMap;

use kahn_protocol::plan::Contact;
use kahn_retry::Whereabouts;

/// Gives a keeper to each of `seats`, the workers that have any, that has none, or has one that it should not stay with.
///
/// `candidates` says of each worker that may keep floors whether it is one of the run's. A keeper shares as little
/// risk with its seat as can be. Workers keep each other's floors in pairs, since many failures at once then hit a floor
/// and its copy half as often as in a ring. A pair is as far apart as can be in the order of addresses.
pub(super) fn choose_keepers<'a>(
    keepers: &mut BTreeMap<Contact, Contact>,
    seats: &[Contact],
    candidates: &BTreeMap<Contact, bool>,
    whereabouts: impl Fn(Contact) -> Whereabouts<'a>,
) {
    let place = |worker: Contact| (whereabouts(worker), worker.address, worker);
    let sorted = |workers: &mut dyn Iterator<Item = &Contact>| {
        let mut places = Vec::from_iter(workers.copied().map(place));
        places.sort();
        places
    };
    let (seats, ring) = (sorted(&mut seats.iter()), sorted(&mut candidates.keys()));
    // If any candidate is in another domain, or on another machine, one of these is.
    let ends = || ring.first().into_iter().chain(ring.last()).map(|&(end, ..)| end);
    keepers.retain(|&seat, &mut keeper| {
        let risk = |other| whereabouts(seat).shared_risk([other]);
        seats.binary_search(&place(seat)).is_ok()
            && candidates.contains_key(&keeper)
            && ends().all(|end| risk(whereabouts(keeper)) <= risk(end))
    });
    let index = |worker| ring.binary_search(&place(worker)).unwrap_or_else(|index| index);
    let (mut wards, is_own) =
        (vec![vec![]; ring.len()], Vec::from_iter(ring.iter().map(|it| candidates[&it.2])));
    keepers.iter().for_each(|(&seat, &keeper)| wards[index(keeper)].push(seat));
    for (own, _, seat) in &seats {
        if keepers.contains_key(seat) {
            continue;
        }
        let at = index(*seat);
        let rank = |&other: &usize| {
            let is_ward = candidates.contains_key(seat) && wards[at].contains(&ring[other].2);
            (own.shared_risk([ring[other].0]), wards[other].len(), !is_ward, !is_own[other])
        };
        let others = (0..ring.len()).map(|step| (at + ring.len() / 2 + step) % ring.len());
        if let Some(best) = others.filter(|&other| ring[other].2 != *seat).min_by_key(rank) {
            wards[best].push(*seat);
            keepers.insert(*seat, ring[best].2);
            let is_free = candidates.contains_key(seat) && wards[at].is_empty();
            if is_free && seats.binary_search(&ring[best]).is_ok() && !keepers.contains_key(&ring[best].2) {
                wards[at].push(ring[best].2);
                keepers.insert(ring[best].2, *seat);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn workers(machines: u8, each: u16) -> Vec<Contact> {
        let addresses = (0..each).flat_map(|port| (0..machines).map(move |host| ([10, 0, 0, host], port)));
        addresses.zip(0..).map(|(address, id)| Contact { id, address: address.into() }).collect()
    }

    fn chosen(
        mut keepers: BTreeMap<Contact, Contact>,
        seats: &[Contact],
        spares: &[Contact],
    ) -> BTreeMap<Contact, Contact> {
        let candidates = seats.iter().chain(spares).map(|worker| (*worker, seats.contains(worker))).collect();
        choose_keepers(&mut keepers, seats, &candidates, |worker| Whereabouts::new(worker.address, None));
        keepers
    }

    #[test]
    fn a_keeper_is_on_another_machine_and_all_but_three_workers_are_paired() {
        for (machines, each) in [(2, 1), (3, 1), (2, 8), (3, 5), (200, 2)] {
            let workers = workers(machines, each);
            let keepers = chosen(BTreeMap::new(), &workers, &[]);
            assert!(workers.iter().all(|worker| keepers[worker].address.ip() != worker.address.ip()));
            let unpaired = workers.iter().filter(|&worker| keepers[&keepers[worker]] != *worker);
            assert!(unpaired.count() <= workers.len() % 2 * 3, "{keepers:?}");
        }
        assert!(chosen(BTreeMap::new(), &workers(1, 1), &[]).is_empty());
    }

    #[test]
    fn a_keeper_is_in_another_domain_however_the_addresses_are_dealt() {
        let workers = workers(200, 2);
        let candidates = workers.iter().map(|&worker| (worker, true)).collect();
        let layouts: [fn(u64) -> u64; 3] = [|host| host / 20, |host| host % 10, |host| u64::from(host < 150)];
        for rack_of in layouts {
            let racks = Vec::from_iter((0..400).map(|id| rack_of(id % 200).to_string()));
            let rack = |worker: Contact| &*racks[worker.id as usize];
            let mut keepers = chosen(BTreeMap::new(), &workers, &[]);
            choose_keepers(&mut keepers, &workers, &candidates, |it| {
                Whereabouts::new(it.address, Some(rack(it)))
            });
            assert!(workers.iter().all(|worker| rack(keepers[worker]) != rack(*worker)));
        }
    }

    #[test]
    fn a_spare_on_another_machine_is_better_than_a_neighbour() {
        let (seats, spare) = (workers(1, 2), Contact { id: 9, address: ([10, 0, 0, 9], 0).into() });
        let near = chosen(BTreeMap::new(), &seats, &[]);
        assert_eq!(near.len(), 2);
        assert!(chosen(near, &seats, &[spare]).values().all(|&keeper| keeper == spare));
    }

    #[test]
    fn a_worker_that_takes_a_seat_takes_its_partner_and_nothing_else_changes() {
        let mut seats = workers(106, 4);
        let mut spares = seats.split_off(400);
        let before = chosen(BTreeMap::new(), &seats, &spares);
        let gone = std::mem::replace(&mut seats[17], spares.remove(0));
        let after = chosen(before.clone(), &seats, &spares);
        let changed = after.iter().filter(|&(seat, keeper)| before.get(seat) != Some(keeper));
        let partner = &before[&gone];
        assert_eq!(BTreeMap::from_iter(changed), [(&seats[17], partner), (partner, &seats[17])].into());
    }

    /// In 20,000 tries.
    fn floors_lost_to_ten_deaths_among_400() -> usize {
        let (workers, mut random) = (workers(200, 2), fastrand::Rng::with_seed(1));
        let keepers = chosen(BTreeMap::new(), &workers, &[]);
        let is_lost = |dead: &Vec<&Contact>| dead.iter().any(|&one| dead.contains(&&keepers[one]));
        (0..20_000).map(|_| random.choose_multiple(&workers, 10)).filter(is_lost).count()
    }

    #[test]
    fn ten_deaths_among_400_lose_a_floor_at_most_one_time_in_nine() {
        let lost = floors_lost_to_ten_deaths_among_400();
        assert!(lost < 2400, "{lost}");
    }

    #[test]
    #[should_panic(expected = "floors are lost")]
    fn ten_deaths_among_400_seldom_lose_a_floor() {
        let lost = floors_lost_to_ten_deaths_among_400();
        assert!(lost < 320, "floors are lost in {lost} tries");
    }
}

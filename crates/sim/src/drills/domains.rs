//! The loss of a whole failure domain.

use kahn_protocol::time::{MILLISECOND, SECOND};
use rayon::iter::{IntoParallelIterator, ParallelIterator};

use super::{Pipelines, after, scenario, seeds, simulate};
use crate::Tally;
use crate::faults::{Fault, Trap};
use crate::scenario::AMPLE_MEMORY;

/// A job on so many quarters of the workers, of which each quarter is a domain. Its machines are not neighbours.
fn lose_a_domain(seed: u64, (size, quarters): (u32, u32), fault: Fault) -> Tally {
    let workload = Pipelines { tokens_a_second: 10, ..Pipelines::light(quarters * size, 12) }.workload(0);
    let loss = Trap { delay: fastrand::Rng::with_seed(seed).u64(..SECOND), ..after(5, fault, 20) };
    let mut scenario = scenario(4 * size, (AMPLE_MEMORY, 0), vec![workload], &[loss]);
    for (index, machine) in scenario.machines.iter_mut().enumerate() {
        machine.domain = Some(index % 2 + index / 2 / size as usize * 2);
    }
    simulate(seed, &scenario)
}

#[test]
fn a_domain_of_twenty_is_replaced_and_nothing_else_restarts() {
    for fault in [Fault::DomainCrash, Fault::DomainPowerCut] {
        let tally = seeds(8)
            .into_par_iter()
            .map(|seed| lose_a_domain(seed, (20, 3), fault))
            .reduce(Tally::default, Tally::merge);
        assert!(tally.count("lives while another was starting") > 0, "{tally}");
        assert_eq!(tally.count("restarts"), 0, "{tally}");
    }
}

#[test]
fn with_no_spare_the_seats_of_a_domain_go_to_busy_workers() {
    for fault in [Fault::DomainCrash, Fault::DomainPowerCut] {
        for seed in seeds(8) {
            let tally = lose_a_domain(seed, (10, 4), fault);
            assert!(
                tally.count("lives as guests") >= 10 && tally.count("restarts") == 0,
                "seed {seed}:\n{tally}"
            );
        }
    }
}

#[test]
fn workers_that_have_no_time_for_a_guest_share_the_work_of_a_lost_one() {
    let job = Pipelines { tokens_a_second: 10, firing_time: 15 * MILLISECOND, ..Pipelines::light(8, 12) };
    let tally = super::drill(0, 8, AMPLE_MEMORY, &[job], &[after(5, Fault::SeatCrash, 20)]);
    assert!(tally.count("lives") == 0 && tally.count("restarts") > 0, "{tally}");
}

//! The loss of a whole failure domain.

use kahn_protocol::time::SECOND;
use rayon::iter::{IntoParallelIterator, ParallelIterator};

use super::{Pipelines, after, scenario, seeds, simulate};
use crate::Tally;
use crate::faults::{Fault, Trap};
use crate::scenario::AMPLE_MEMORY;

/// A job on three quarters of the workers, of which each quarter is a domain. Its machines are not neighbours.
fn lose_a_domain(seed: u64, size: u32, fault: Fault) -> Tally {
    let workload = Pipelines { tokens_a_second: 10, ..Pipelines::light(3 * size, 12) }.workload(0);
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
            .map(|seed| lose_a_domain(seed, 20, fault))
            .reduce(Tally::default, Tally::merge);
        assert!(tally.count("lives while another was starting") > 0, "{tally}");
        assert_eq!(tally.count("restarts"), 0, "{tally}");
    }
}

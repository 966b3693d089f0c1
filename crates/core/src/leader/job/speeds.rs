//! How fast each worker can be expected to run a job.
//!
//! A starting worker spends about 10 ms timing samples of work: plain arithmetic, and the correlator's kernel with the
//! instruction set that it will use. Workers with the same processor and instruction set get their median.
//!
//! Unless it listens on loopback, it also keeps all its threads busy for 0.2 to 0.8 s. A machine that keeps up less
//! than 40% of its model's pace, because of a quota or other programs, counts as that much slower. Smaller differences
//! are noise at that moment. They, and a machine that slows down later, are found while the job runs.
//!
//! `KAHN_LOG=kahn_core::leader=debug` prints the speeds at each placement.

use std::collections::BTreeMap;
use std::net::IpAddr;

use kahn_network::Graph;
use kahn_protocol::control::Timings;

use crate::io::Link;
use crate::leader::members::Member;

/// A machine that keeps up this part of its model's best pace is taken to be like the others. Virtual machines that
/// start together fall this low on each other's account, and are no slower afterwards.
const USUAL_PACE: f64 = 0.4;

/// The speed of each worker's threads at this graph's mix of kinds.
pub(super) fn expected(graph: &Graph, workers: &[(Link, &Member)]) -> Vec<f64> {
    let mut costs = BTreeMap::<&str, f64>::new();
    graph.processes.iter().for_each(|process| *costs.entry(&process.kind).or_default() += process.cost);
    let timings: Vec<_> = workers.iter().map(|(_, member)| &member.profile.timings).collect();
    let machines: Vec<_> = workers.iter().map(|(_, member)| member.profile.contact.address.ip()).collect();
    let speeds = at_mix(&costs, &timings).into_iter().zip(paces(&machines, &timings));
    speeds.map(|(speed, pace)| speed * pace).collect()
}

/// The part of its model's speed that each worker's machine keeps up, with its clock and whatever else it runs.
/// Workers that start together disturb each other, so a machine's get their median. It is rounded to half a
/// doubling, so that noise doesn't tell like machines apart.
fn paces(machines: &[IpAddr], workers: &[&Timings]) -> Vec<f64> {
    let best = medians(workers.iter().map(|timings| (&timings.model, timings.plain)));
    let pace = |timings: &Timings| timings.sustained.map_or(1.0, |seconds| best[&timings.model] / seconds);
    let paces = medians(machines.iter().zip(workers).map(|(machine, timings)| (machine, pace(timings))));
    let rounded =
        |pace: f64| if pace < USUAL_PACE { ((2.0 * pace.log2()).round() / 2.0).exp2() } else { 1.0 };
    machines.iter().map(|machine| rounded(paces[machine])).collect()
}

fn medians<Key: Ord>(values: impl Iterator<Item = (Key, f64)>) -> BTreeMap<Key, f64> {
    let mut alike = BTreeMap::<Key, Vec<f64>>::new();
    values.for_each(|(key, value)| alike.entry(key).or_default().push(value));
    alike.into_iter().map(|(key, values)| (key, median(values))).collect()
}

/// A few milliseconds say more about a worker's neighbours than about the worker, so all of one model get
/// that model's median. Costs are taken to be those of the fastest.
fn at_mix(costs: &BTreeMap<&str, f64>, workers: &[&Timings]) -> Vec<f64> {
    let total: f64 = costs.values().sum();
    let mut slowness: BTreeMap<&str, f64> = workers.iter().map(|timings| (&*timings.model, 0.0)).collect();
    for (&kind, &cost) in costs {
        let seconds = |timings: &Timings| timings.kinds.get(kind).copied().unwrap_or(timings.plain);
        let typical = medians(workers.iter().map(|timings| (&timings.model, seconds(timings))));
        let least = typical.values().copied().fold(f64::INFINITY, f64::min);
        slowness
            .values_mut()
            .zip(typical.values())
            .for_each(|(sum, seconds)| *sum += cost / total * seconds / least);
    }
    // A graph that declares no cost gives no number.
    workers.iter().map(|timings| 1.0 / slowness[timings.model.as_str()].max(1.0)).collect()
}

pub(super) fn median(mut values: Vec<f64>) -> f64 {
    let middle = (values.len() - 1) / 2;
    *values.select_nth_unstable_by(middle, f64::total_cmp).1
}

#[cfg(test)]
mod tests {
    use super::*;

    fn timings(model: &str, plain: f64, products: f64) -> Timings {
        Timings {
            model: model.into(),
            plain,
            sustained: None,
            kinds: [("correlator".into(), products)].into(),
        }
    }

    #[test]
    fn speed_follows_the_jobs_mix_of_kinds() {
        let workers = [&timings("wide", 1.0, 4.0), &timings("narrow", 1.0, 12.0)];
        assert_eq!(at_mix(&[("add", 1.0)].into(), &workers), [1.0, 1.0]);
        assert_eq!(at_mix(&[("add", 1.0), ("correlator", 1.0)].into(), &workers), [1.0, 0.5]);
        assert_eq!(at_mix(&[("add", 0.0)].into(), &workers), [1.0, 1.0]);
    }

    #[test]
    fn a_machine_that_cannot_keep_up_its_models_pace_is_slower() {
        let seen = [(1, 1.1), (2, 1.25), (3, 4.1), (5, 2.1), (4, 1.0), (4, 3.0), (4, 1.0)];
        let machines = seen.map(|(machine, _)| IpAddr::from([10, 0, 0, machine]));
        let workers = seen.map(|(_, seconds)| Timings { sustained: Some(seconds), ..timings("a", 1.0, 1.0) });
        assert_eq!(paces(&machines, &workers.each_ref()), [1.0, 1.0, 0.25, 1.0, 1.0, 1.0, 1.0]);
    }

    #[test]
    fn a_disturbed_timing_is_outvoted() {
        let workers =
            [("a", 1.0), ("a", 9.0), ("a", 1.0), ("b", 2.0)].map(|(model, all)| timings(model, all, all));
        assert_eq!(at_mix(&[("add", 1.0)].into(), &workers.each_ref()), [1.0, 1.0, 1.0, 0.5]);
    }
}

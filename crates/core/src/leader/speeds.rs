//! How fast each worker can be expected to run a job.

use std::collections::BTreeMap;

use kahn_network::Graph;

use super::members::Member;
use crate::control::Timings;
use crate::io::Link;

/// The part of a thread that leading takes for each worker, and the most that it is taken to need.
const LEADING_PER_WORKER: f64 = 0.001;
const MOST_LEADING: f64 = 0.8;
/// Less is not worth an uneven placement.
const LEAST_LEADING: f64 = 0.05;

/// The speed of each worker's threads at this graph's mix of kinds, less what leading takes.
pub(super) fn expected(graph: &Graph, workers: &[(Link, &Member)]) -> Vec<f64> {
    let mut costs = BTreeMap::<&str, f64>::new();
    graph.processes.iter().for_each(|process| *costs.entry(&process.kind).or_default() += process.cost);
    let timings: Vec<_> = workers.iter().map(|(_, member)| &member.profile.timings).collect();
    let leading = (LEADING_PER_WORKER * workers.len() as f64).min(MOST_LEADING);
    let net = |(speed, &(link, member)): (f64, &(Link, &Member))| {
        let part = leading / f64::from(member.profile.threads);
        if link == Link::Own && part >= LEAST_LEADING { speed * (1.0 - part) } else { speed }
    };
    at_mix(&costs, &timings).into_iter().zip(workers).map(net).collect()
}

/// A few milliseconds say more about a worker's neighbours than about the worker, so all of one model get
/// that model's median. Costs are taken to be those of the fastest.
fn at_mix(costs: &BTreeMap<&str, f64>, workers: &[&Timings]) -> Vec<f64> {
    let mut models = BTreeMap::<&str, Vec<&Timings>>::new();
    workers.iter().for_each(|timings| models.entry(&timings.model).or_default().push(timings));
    let total: f64 = costs.values().sum();
    let mut slowness: BTreeMap<&str, f64> = models.keys().map(|&model| (model, 0.0)).collect();
    for (&kind, &cost) in costs {
        let seconds = |timings: &&Timings| timings.kinds.get(kind).copied().unwrap_or(timings.plain);
        let typical: Vec<f64> =
            models.values().map(|alike| median(alike.iter().map(seconds).collect())).collect();
        let least = typical.iter().copied().fold(f64::INFINITY, f64::min);
        slowness.values_mut().zip(typical).for_each(|(sum, seconds)| *sum += cost / total * seconds / least);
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
        Timings { model: model.into(), plain, kinds: [("correlator".into(), products)].into() }
    }

    #[test]
    fn speed_follows_the_jobs_mix_of_kinds() {
        let workers = [&timings("wide", 1.0, 4.0), &timings("narrow", 1.0, 12.0)];
        assert_eq!(at_mix(&[("add", 1.0)].into(), &workers), [1.0, 1.0]);
        assert_eq!(at_mix(&[("add", 1.0), ("correlator", 1.0)].into(), &workers), [1.0, 0.5]);
        assert_eq!(at_mix(&[("add", 0.0)].into(), &workers), [1.0, 1.0]);
    }

    #[test]
    fn a_disturbed_timing_is_outvoted() {
        let workers =
            [("a", 1.0), ("a", 9.0), ("a", 1.0), ("b", 2.0)].map(|(model, all)| timings(model, all, all));
        assert_eq!(at_mix(&[("add", 1.0)].into(), &workers.each_ref()), [1.0, 1.0, 1.0, 0.5]);
    }
}

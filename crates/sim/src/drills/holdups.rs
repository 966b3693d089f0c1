//! Whether the leader names what a job really waits for. Each drill knows the truth, since it has caused it.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::Range;

use fastrand::Rng;
use kahn_protocol::holdup::{Holdups, Root};
use kahn_protocol::ledger::JobOptions;
use kahn_protocol::time::{MILLISECOND, SECOND, Time};
use rayon::iter::{IntoParallelIterator, ParallelIterator};
use serde_json::json;

use super::{after, scenario, seeds};
use crate::backlogs::Draft;
use crate::faults::Fault;
use crate::scenario::{AMPLE_MEMORY, Workload};
use crate::world::World;

const RATE: u64 = 20;
const TOKEN_BYTES: u64 = 2048;

fn machine(worker: SocketAddr) -> usize {
    let SocketAddr::V4(worker) = worker else { unreachable!() };
    worker.ip().octets()[3].into()
}

fn unmoved(draft: Draft, processes: u64, workers: usize) -> Workload {
    let options = JobOptions { workers: Some(workers as u32), balance: false, ..JobOptions::default() };
    // A worker with so many processes is then half busy. A join fires for each input.
    let mut workload =
        Workload::with_even_pace(draft.network, draft.feeds, SECOND / RATE / processes / 2, options);
    for (pace, process) in workload.paces.iter_mut().zip(&workload.graph.processes) {
        pace.firing_time /= process.inputs.len().max(1) as u64;
    }
    workload
}

/// Half of the workers have a source each. Each of the others joins all those, and one joins their results, as for a beam.
pub(super) fn corner_turn(workers: usize, is_paced: bool) -> Workload {
    let (half, source) =
        (workers / 2, json!({ "tokens": 24 * RATE, "rate": is_paced.then_some(RATE), "size": TOKEN_BYTES }));
    let groups = (0..workers).flat_map(|worker| [worker; 4]);
    let mut draft = Draft::new(groups.rev().map(|group| Some(group.to_string())).collect());
    let forks = Vec::from_iter((0..half).map(|_| {
        let first = draft.add("count", source.clone(), &[]);
        ["add", "add", "fork"].into_iter().fold(first, |last, kind| draft.add(kind, json!({}), &[last]))
    }));
    let channels = Vec::from_iter((0..half).map(|channel| {
        let first =
            draft.add("zip", json!({}), &Vec::from_iter(forks.iter().map(|it| format!("{it}.{channel}"))));
        (0..if channel + 1 < half { 3 } else { 1 })
            .fold(first, |last, _| draft.add("map", json!({}), &[last]))
    }));
    let beam = draft.add("zip", json!({}), &channels);
    draft.add("sink", json!({}), &[beam]);
    unmoved(draft, 4, workers)
}

/// A line of workers. Those after a slow one are busy most of the time, and yet only its victims.
fn line(workers: usize, is_paced: bool) -> Workload {
    let mut draft = Draft::new((0..workers).rev().map(|group| Some(group.to_string())).collect());
    let source = json!({ "tokens": 40 * RATE, "rate": is_paced.then_some(RATE), "size": TOKEN_BYTES });
    let first = draft.add("count", source, &[]);
    let last = (2..workers).fold(first, |last, _| draft.add("add", json!({}), &[last]));
    draft.add("sink", json!({}), &[last]);
    unmoved(draft, 1, workers)
}

/// Pipelines that share only workers: each begins on one, and ends on the next.
fn ring(workers: usize, is_paced: bool) -> Workload {
    let groups = (0..workers).flat_map(|first| [first, first, first + 1, first + 1]);
    let mut draft = Draft::new(groups.rev().map(|group| Some((group % workers).to_string())).collect());
    for _ in 0..workers {
        let first = draft.add("count", json!({ "tokens": 30 * RATE, "rate": is_paced.then_some(RATE) }), &[]);
        ["add", "map", "sink"].into_iter().fold(first, |last, kind| draft.add(kind, json!({}), &[last]));
    }
    unmoved(draft, 4, workers)
}

fn watch(seed: u64, workload: Workload, harm: impl FnOnce(&mut World)) -> BTreeMap<Time, Holdups> {
    let scenario = scenario(workload.options.workers.unwrap(), (AMPLE_MEMORY, 0), vec![workload], &[]);
    let mut world = World::new(&scenario, Rng::with_seed(seed), std::env::var_os("TRACE").is_some());
    world.watching.answers = Some(BTreeMap::new());
    harm(&mut world);
    world.run().answers
}

pub(super) fn seconds(span: Range<u64>) -> Range<Time> {
    span.start * SECOND..span.end * SECOND
}

/// Every answer in this span gives most of the time to this cause, and if there is a culprit, to that.
fn expect(
    answers: &BTreeMap<Time, Holdups>,
    span: Range<Time>,
    cause: Root,
    culprit: Option<usize>,
    case: &str,
) {
    assert!(answers.range(span.clone()).next().is_some(), "{case}: no answer");
    for (time, answer) in answers.range(span) {
        let share = match culprit {
            Some(culprit) => answer
                .waits
                .first()
                .filter(|it| (it.cause, machine(it.worker)) == (cause, culprit))
                .map(|it| it.share),
            None => answer.causes.get(&cause).copied(),
        };
        let Holdups { waits, causes, .. } = answer;
        assert!(
            share > Some(0.5),
            "{case}, at {time}: not {cause:?} of {culprit:?}, but {causes:?} {waits:?}"
        );
    }
}

/// Each seed harms another machine, with a paced job and with an unpaced one.
fn for_all_cases(count: u64, check: impl Fn(u64, bool, usize, &str) + Sync) {
    seeds(count).into_par_iter().for_each(|seed| {
        for is_paced in [true, false] {
            check(seed, is_paced, seed as usize % 8, &format!("seed {seed}, paced: {is_paced}"));
        }
    });
}

#[test]
fn a_job_that_keeps_up_waits_for_its_clock_and_nobody_is_late() {
    let answers = watch(0, corner_turn(8, true), |_| {});
    expect(&answers, seconds(6..22), Root::Clock, None, "no harm");
    assert!(answers.values().flat_map(|it| &it.workers).all(|pace| pace.late_seconds < 0.2));
}

#[test]
fn a_slow_machine_is_named_and_not_its_victims() {
    for_all_cases(8, |seed, is_paced, slow, case| {
        for (workload, speed) in [(corner_turn(8, is_paced), 0.2), (line(8, is_paced), 0.4)] {
            let answers = watch(seed, workload, |world| {
                _ = world.weather.spells.insert(slow, vec![(seconds(2..14), speed)])
            });
            expect(&answers, seconds(7..14), Root::Cpu, Some(slow), case);
        }
    });
}

#[test]
fn a_narrow_link_is_named_at_whichever_end_it_is() {
    for_all_cases(8, |seed, is_paced, narrow, case| {
        let link = (2 * RATE * TOKEN_BYTES, 0);
        let answers = watch(seed, corner_turn(8, is_paced), |world| {
            _ = world.watching.narrow_links.insert(narrow, link)
        });
        expect(&answers, seconds(7..20), Root::Network, Some(narrow), case);
    });
}

#[test]
fn a_paused_worker_is_named_and_the_store_is_not() {
    for_all_cases(8, |seed, is_paced, paused, case| {
        let pause = crate::faults::Trap { length: 2900 * MILLISECOND, ..after(0, Fault::Pause, 0) };
        let answers =
            watch(seed, corner_turn(8, is_paced), |world| world.strike_at(5 * SECOND, pause, paused));
        // A leader that is paused gives no answer.
        for (time, answer) in answers.range(7000 * MILLISECOND..7300 * MILLISECOND) {
            let silent = answer.waits.iter().find(|it| it.cause == Root::Silence);
            assert_eq!(silent.map(|it| machine(it.worker)), Some(paused), "{case}, at {time}: {answer:?}");
        }
        let blames_store = |answer: &&Holdups| answer.causes.get(&Root::Store) > Some(&0.5);
        assert_eq!(answers.values().find(blames_store), None, "{case}");
    });
}

#[test]
fn a_slow_store_is_named_before_it_blocks_any_process() {
    let cut = after(0, Fault::SlowKeys, 10);
    let answers = watch(0, corner_turn(8, true), |world| world.strike_at(3 * SECOND, cut, 0));
    expect(&answers, seconds(12..20), Root::Store, None, "slow keys");
}

/// Three machines are slow at a time, and 5 s later three others. In a corner turn, one that the slowest starves is on time.
#[test]
fn many_slow_machines_are_late_at_once_and_no_other_is() {
    for_all_cases(2, |seed, is_paced, _, case| {
        let mut machines = Vec::from_iter(0..20);
        Rng::with_seed(seed).shuffle(&mut machines);
        let turns = Vec::from_iter([seconds(2..7), seconds(7..12)].into_iter().zip(machines.chunks(3)));
        for (workload, is_ring) in [(ring(20, is_paced), true), (corner_turn(20, is_paced), false)] {
            let answers = watch(seed, workload, |world| {
                for (span, slow) in &turns {
                    let spells = slow
                        .iter()
                        .zip([0.1, 0.15, 0.2])
                        .map(|(&it, speed)| (it, vec![(span.clone(), speed)]));
                    world.weather.spells.extend(spells);
                }
            });
            // Unpaced pipelines take the time that a slow one leaves them, and so truly set their other neighbours back.
            // Each sink there waits for a full thread of its own, so none is waited for most.
            let (is_race, fewest) = (is_ring && !is_paced, if is_ring { 3 } else { 1 });
            let mut ever_slow = BTreeSet::<usize>::new();
            for (span, slow) in turns.iter().take(if is_race { 1 } else { 2 }) {
                let answer = answers.range(..span.end).next_back().unwrap().1;
                let mut late = Vec::from_iter(answer.workers.iter().filter(|pace| pace.late_seconds > 0.3));
                late.sort_by(|one, other| other.late_seconds.total_cmp(&one.late_seconds));
                let named = late.iter().take(if is_race { 3 } else { 20 }).map(|pace| machine(pace.worker));
                let named =
                    BTreeSet::from_iter(named.chain((!is_race).then(|| machine(answer.waits[0].worker))));
                ever_slow.extend(slow.iter());
                let is_right = slow.iter().filter(|it| named.contains(it)).count() >= fewest
                    && named.is_subset(&ever_slow);
                assert!(
                    is_right,
                    "{case}: {slow:?} of {ever_slow:?} are slow, and {named:?} named: {late:?}"
                );
            }
        }
    });
}

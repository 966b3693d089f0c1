//! What lets a job ride out a machine that is slow for some seconds.

use std::ops::Range;

use fastrand::Rng;
use kahn_network::ByteSize;
use kahn_protocol::ledger::JobOptions;
use kahn_protocol::time::{MICROSECOND, MILLISECOND, SECOND, Time};
use rayon::iter::{IntoParallelIterator, ParallelIterator};
use serde_json::{Value, json};

use super::{after, scenario, seeds, simulate};
use crate::Summary;
use crate::backlogs::Draft;
use crate::faults::Fault;
use crate::kinds::REGISTRY;
use crate::scenario::{AMPLE_MEMORY, Scenario, Workload};
use crate::world::World;

/// Tokens in a second of the stream, as a channel is taken to carry if its writer does not say.
const RATE: u64 = 10;

/// Each spell has its machine, its seconds, and the part of its speed that the machine then has.
fn with_spells(mut scenario: Scenario, spells: &[(usize, Range<u64>, f64)]) -> Summary {
    let options = &mut scenario.workloads[0].options;
    *options = JobOptions { balance: false, ..*options };
    let mut world = World::new(&scenario, Rng::with_seed(1), std::env::var_os("TRACE").is_some());
    for (machine, seconds, speed) in spells {
        let spell = (seconds.start * SECOND..seconds.end * SECOND, *speed);
        world.weather.spells.entry(*machine).or_default().push(spell);
    }
    world.run()
}

/// For each save of the first sink, whose tokens have eight bytes: how long after the clock of the first token in it.
fn lags(summary: &Summary) -> Vec<Time> {
    let saves = summary.saves.values().next().expect("it has a sink");
    let lags = saves.iter().map(|&(at, from)| at + 100 * SECOND - from / 8 * SECOND / RATE);
    let least = lags.clone().min().expect("it has saved");
    lags.map(|lag| lag - least).collect()
}

/// Runs drawn scenarios, in which a third of the processes have this parameter.
fn in_any_network(key: &str, value: Value) {
    seeds(150).into_par_iter().for_each(|seed| {
        let random = &mut Rng::with_seed(seed);
        let mut scenario = Scenario::draw(random);
        for workload in &mut scenario.workloads {
            for process in workload.network.processes.iter_mut().filter(|_| random.u32(..3) == 0) {
                process.params.insert(key.into(), value.clone());
            }
            workload.graph = workload.network.resolve(&REGISTRY).unwrap();
        }
        simulate(seed, &scenario);
    });
}

#[test]
fn processes_that_may_wait_break_no_promise() {
    in_any_network("may_wait", json!(5));
}

/// The heavy branch takes half of the thread, and would take twice that during the spell.
#[test]
fn a_branch_that_may_wait_does_not_delay_the_other_on_a_slow_machine() {
    let [patient, plain] = [5, 0].map(|may_wait| {
        let mut draft = Draft::new(vec![]);
        let source = draft.add(
            "count",
            json!({ "tokens": 15 * RATE, "rate": RATE, "pace": 1, "size": 32 << 10 }),
            &[],
        );
        let fork = draft.add("fork", json!({}), &[source]);
        let light = draft.add("zip", json!({}), &[format!("{fork}.0")]);
        draft.add("sink", json!({}), &[light]);
        let heavy = draft.add("zip", json!({ "may_wait": may_wait }), &[format!("{fork}.1")]);
        let mut workload = draft.finish(&[heavy], 1, MICROSECOND, 1);
        workload.paces[4].firing_time = 50 * MILLISECOND;
        let summary = with_spells(scenario(1, (AMPLE_MEMORY, 0), vec![workload], &[]), &[(0, 3..9, 0.25)]);
        lags(&summary).into_iter().max().unwrap() / MILLISECOND
    });
    assert!(patient < 500 && plain > 2000, "{patient} ms against {plain}");
}

/// A loop of one token has 0.2 s of work, beside 10 s of other work that is always ready.
#[test]
fn one_that_may_wait_has_an_eighth_of_a_busy_thread() {
    let mut draft = Draft::new(vec![]);
    let source = draft.add("count", json!({ "tokens": 100 }), &[]);
    let sum = draft.add("zip", json!({ "may_wait": 5 }), &[source]);
    let fork = draft.add("fork", json!({}), std::slice::from_ref(&sum));
    draft.network.connect_named(format!("{fork}.0"), format!("{sum}.1")).initial([0]);
    draft.add("sink", json!({}), &[format!("{fork}.1")]);
    let busy = draft.add("count", json!({ "tokens": 10_000 }), &[]);
    let mut workload = draft.finish(&[busy], 1, MICROSECOND, 1);
    [1, 4].into_iter().for_each(|id| workload.paces[id].firing_time = MILLISECOND);
    assert_eq!(workload.paces[1].needed, 200);
    let summary = with_spells(scenario(1, (AMPLE_MEMORY, 0), vec![workload], &[]), &[]);
    let saves = summary.saves.values().next().unwrap();
    let took = (saves[saves.len() - 1].0 - saves[0].0) / MILLISECOND;
    assert!((1200..1800).contains(&took), "{took} ms");
}

/// Eight sources feed each of eight readers. The sources are in these groups, and reader `n` is in group `n`.
fn exchange(source: Value, groups: [u32; 8], capacity: Option<u64>) -> Workload {
    let in_order = groups.into_iter().flat_map(|it| [it; 2]).chain((0..8).flat_map(|it| [it; 2]));
    let mut draft = Draft::new(in_order.rev().map(|group| Some(group.to_string())).collect());
    draft.network.capacity = capacity.map(ByteSize);
    let forks = groups.map(|_| {
        let source = draft.add("count", source.clone(), &[]);
        draft.add("fork", json!({}), &[source])
    });
    let inputs = |reader: u32| forks.each_ref().map(|fork| format!("{fork}.{reader}"));
    for reader in 0..7 {
        let zip = draft.add("zip", json!({}), &inputs(reader));
        draft.add("sink", json!({}), &[zip]);
    }
    draft.finish(&inputs(7), 1, MICROSECOND, 8)
}

/// Each machine in turn loses 1.5 s of the 10 that the job needs.
#[test]
fn an_exchange_runs_at_the_mean_pace_of_machines_that_are_slow_in_turn() {
    let spells = Vec::from_iter((0..8).map(|it| (it as usize, 1 + 2 * it..3 + 2 * it, 0.25)));
    let [deep, shallow] = [None, Some(512 << 10)].map(|capacity| {
        let source = json!({ "tokens": 20 * RATE, "size": 64 << 10 });
        let mut workload = exchange(source, [0, 1, 2, 3, 4, 5, 6, 7], capacity);
        (0..8).for_each(|source| workload.paces[2 * source].firing_time = 50 * MILLISECOND);
        with_spells(scenario(8, (AMPLE_MEMORY, 0), vec![workload], &[]), &spells)
            .tally
            .count("virtual seconds")
    });
    assert!(deep <= 12 && shallow >= 15, "{deep} s against {shallow}");
}

/// One source stands still for 11 s. The other seven share a worker, which cannot keep 7 s of their tokens.
#[test]
fn deep_queues_leave_a_death_as_cheap_as_it_was() {
    let tallies = seeds(6).into_par_iter().map(|seed| {
        let source = json!({ "tokens": 14 * RATE, "rate": RATE, "pace": 1, "size": 64 << 10 });
        let mut workload = exchange(source, [0, 0, 0, 0, 0, 0, 0, 1], None);
        workload.paces[14].firing_time = MILLISECOND;
        workload.paces[14].nap = Some((RATE, 11 * SECOND));
        workload.options.balance = false;
        simulate(seed, &scenario(9, (500 << 20, 0), vec![workload], &[after(11, Fault::SeatCrash, 1)]))
    });
    for tally in tallies.collect::<Vec<_>>() {
        assert_eq!(["restarts", "lives"].map(|count| tally.count(count)), [0, 1], "{tally}");
    }
}

/// Three forks' branches wait for a verdict that comes 6 s after their first token. The clock that gives it never blocks, so
/// there is no deadlock, and doubling once a second would hold the forks' other branches up for most of that time.
#[test]
fn like_branches_borrow_as_soon_as_they_are_tight() {
    let mut draft = Draft::new(vec![]);
    let clock = draft.add("count", json!({ "tokens": 16 * RATE, "rate": RATE }), &[]);
    let late = draft.add("slice", json!({ "skip": 6 * RATE }), &[clock]);
    let verdicts = draft.add("fork", json!({}), &[late]);
    let (mut beams, mut gates) = (vec![], vec![]);
    for antenna in 0..3 {
        let source = draft.add("count", json!({ "tokens": 10 * RATE, "rate": RATE, "size": 64 << 10 }), &[]);
        let fork = draft.add("fork", json!({}), &[source]);
        beams.push(format!("{fork}.0"));
        gates.push(draft.add("zip", json!({}), &[format!("{verdicts}.{antenna}"), format!("{fork}.1")]));
    }
    let beam = draft.add("zip", json!({}), &beams);
    draft.add("sink", json!({}), &[beam]);
    let workload = draft.finish(&gates, 1, MICROSECOND, 1);
    let summary = with_spells(scenario(1, (AMPLE_MEMORY, 0), vec![workload], &[]), &[]);
    let worst = lags(&summary).into_iter().max().unwrap() / MILLISECOND;
    assert!(worst < 1000, "{worst} ms");
}

#[test]
fn rounds_break_no_promise() {
    in_any_network("step_seconds", json!(0.001));
}

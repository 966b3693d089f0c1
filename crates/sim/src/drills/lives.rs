//! Paced and live jobs on three workers, beside three spares, with faults that are aimed at one rule of floors or lives each.

use fastrand::Rng;
use kahn_network::ByteSize;
use kahn_process::engine::guarded;
use kahn_protocol::time::{MICROSECOND, MILLISECOND, SECOND};
use rayon::iter::{IntoParallelIterator, ParallelIterator};
use serde_json::json;

use super::{after, scenario, simulate};
use crate::backlogs::Draft;
use crate::faults::{Fault, Occasion, Trap};
use crate::kinds::OUTSIDE;
use crate::networks::Feed;
use crate::scenario::{AMPLE_MEMORY, Scenario, Workload};
use crate::{Tally, pick, spread};

pub(super) type Drill = fn(&mut Rng) -> Scenario;

/// Its processes are on the three workers in turn.
pub(super) fn draft(capacity: Option<u64>) -> Draft {
    let mut draft = Draft::new((0..30).rev().map(|id| Some((id % 3).to_string())).collect());
    draft.network.capacity = capacity.map(ByteSize);
    draft
}

/// Twenty tokens a second, paced or live.
pub(super) fn source(draft: &mut Draft, random: &mut Rng, seconds: u64) -> String {
    let tokens = 20 * seconds;
    if random.bool() {
        return draft.add("count", json!({ "tokens": tokens, "rate": 20 }), &[]);
    }
    let live = draft.add("live", json!({ "size": 8 }), &[]);
    let arrivals = (1..=tokens).map(|token| (token * SECOND / 20, 8 * token)).collect();
    draft
        .feeds
        .insert(live.clone(), Feed { bytes: (0..tokens).flat_map(u64::to_le_bytes).collect(), arrivals });
    live
}

/// Ten seconds through two stages with settings and a loop. One branch ends after two seconds.
pub(super) fn stream(random: &mut Rng) -> Workload {
    let mut draft = draft(pick(random, &[None, Some(24)]));
    let source = source(&mut draft, random, 10);
    let added = (0..2).fold(source, |stream, _| draft.add("add", json!({}), &[stream]));
    let sum = draft.add("zip", json!({}), &[added]);
    let fork = draft.add("fork", json!({}), std::slice::from_ref(&sum));
    draft.network.connect_named(format!("{fork}.0"), format!("{sum}.1")).initial([0]);
    let first = draft.add("slice", json!({ "take": 40 }), &[format!("{fork}.1")]);
    draft.add("sink", json!({}), &[first]);
    draft.finish(&[format!("{fork}.2")], 1, 20 * MICROSECOND, 3)
}

/// A loop that stops passing its token back, and so deadlocks after two seconds. Its sink is a second behind it.
fn deadlock(random: &mut Rng) -> Workload {
    let mut draft = draft(Some(8));
    let source = source(&mut draft, random, 3);
    let sum = draft.add("zip", json!({}), &[source]);
    let fork = draft.add("fork", json!({}), std::slice::from_ref(&sum));
    let deal = draft.add("deal", json!({ "counts": [45, 1000] }), &[format!("{fork}.0")]);
    draft.network.connect_named(format!("{deal}.0"), format!("{sum}.1")).initial([0]);
    draft.add("sink", json!({}), &[format!("{deal}.1")]);
    let passed = draft.add("add", json!({}), &[]);
    draft.network.connect_named(format!("{fork}.1"), &passed).capacity(1000);
    let clock = draft.add("count", json!({ "tokens": 60, "rate": 14 }), &[]);
    draft.finish(&[passed, clock], 1, 8 * MILLISECOND, 3)
}

/// A fork with one late branch, whose other must grow again and again.
fn uneven(random: &mut Rng) -> Workload {
    let mut draft = draft(Some(1));
    let source = source(&mut draft, random, 1);
    let slow = draft.add("count", json!({ "tokens": 2, "rate": 0.7 }), &[]);
    let both = draft.add("gather", json!({ "counts": [2, 20] }), &[slow, source]);
    let many = draft.add("repeat", json!({ "times": 30 }), &[both]);
    let fork = draft.add("fork", json!({}), &[many]);
    let late = draft.add("slice", json!({ "skip": 600 }), &[format!("{fork}.0")]);
    draft.finish(&[late, format!("{fork}.1")], 1, 20 * MICROSECOND, 3)
}

pub(super) fn beside_spares(workload: Workload, traps: &[Trap]) -> Scenario {
    scenario(6, (AMPLE_MEMORY, 0), vec![workload], traps)
}

/// A fault of six seconds, between the second second and the fourth.
pub(super) fn midway(random: &mut Rng, fault: Fault) -> Trap {
    Trap { delay: random.u64(..2 * SECOND), ..after(2, fault, 6) }
}

/// One soon after one of the next few such occasions.
fn upon(random: &mut Rng, (occasion, most): (Occasion, u64), fault: Fault) -> Trap {
    let (skips, delay) = (random.u64(..most), spread(random, 100 * MICROSECOND, 100 * MILLISECOND));
    Trap { occasion, skips, delay, fault, length: 6 * SECOND }
}

/// Two faults, of which the second comes as the job recovers from the first.
fn in_a_row(random: &mut Rng, first: Fault, second: Fault) -> [Trap; 2] {
    let occasion = pick(random, &[(Occasion::Attach, 4), (Occasion::Ready, 1), (Occasion::Floor, 4)]);
    [Trap { skips: random.u64(8..16), ..after(0, first, 6) }, upon(random, occasion, second)]
}

pub(super) fn one_death(random: &mut Rng) -> Scenario {
    beside_spares(stream(random), &[midway(random, Fault::SeatCrash)])
}

/// The old life runs on until it hears of the new one, and some of its messages are late.
pub(super) fn slow_drain(random: &mut Rng) -> Scenario {
    let drains = [
        &[after(2, Fault::SlowMessages, 6)][..],
        &[after(0, Fault::Drain, 6)],
        &[after(1, Fault::Drain, 1); 4],
    ];
    beside_spares(stream(random), &drains.concat())
}

pub(super) fn two_deaths(random: &mut Rng) -> Scenario {
    beside_spares(stream(random), &in_a_row(random, Fault::SeatCrash, Fault::SeatCrash))
}

/// The former keeper is back before the leader has given it up.
fn old_copy(random: &mut Rng, leader_dies: bool) -> Scenario {
    let trap = Trap { length: 5 * SECOND / 2, ..midway(random, Fault::OldCopy { leader_dies }) };
    scenario(8, (AMPLE_MEMORY, 0), vec![stream(random)], &[trap])
}

pub(super) fn death_after_an_end(random: &mut Rng) -> Scenario {
    beside_spares(stream(random), &[upon(random, (Occasion::Over, 2), Fault::SeatCrash)])
}

pub(super) fn death_in_a_proof(random: &mut Rng) -> Scenario {
    let wait = Trap { skips: 4, ..after(0, Fault::SlowKeys, 0) };
    let death =
        Trap { delay: random.u64(..MILLISECOND), ..upon(random, (Occasion::Probe, 60), Fault::SeatCrash) };
    beside_spares(uneven(random), &[wait, death])
}

pub(super) fn death_in_a_slow_proof(random: &mut Rng) -> Scenario {
    let death = upon(random, (Occasion::Probe, 200), Fault::SeatCrash);
    beside_spares(uneven(random), &[after(1, Fault::SlowMessages, 20), death])
}

pub(super) fn death_in_a_deadlock(random: &mut Rng) -> Scenario {
    // A new leader tells every life all that the last one had told any.
    let succession = Trap { delay: MILLISECOND, ..upon(random, (Occasion::Attach, 1), Fault::LeaderCrash) };
    beside_spares(deadlock(random), &[upon(random, (Occasion::Over, 2), Fault::SeatCrash), succession])
}

/// The worker hears nothing of its successor, or of a change of settings, and still reaches its neighbours and its keeper.
pub(super) fn unheard_worker(random: &mut Rng) -> Scenario {
    let slow = Trap { skips: random.u64(2..12), ..after(0, Fault::SlowMessages, 2) };
    beside_spares(stream(random), &[after(1, Fault::Unheard, 7), slow, after(1, Fault::Set, 0)])
}

pub(super) fn death_in_a_change(random: &mut Rng) -> Scenario {
    let change = Trap {
        delay: 250 * MILLISECOND,
        ..after(2, pick(random, &[Fault::Set, Fault::Set, Fault::Stop]), 0)
    };
    let death =
        Trap { delay: spread(random, MILLISECOND, 100 * MILLISECOND), ..after(0, Fault::SeatCrash, 6) };
    beside_spares(stream(random), &[change, death])
}

/// One thread stands still, so that its answer to a hold comes long after another's, whose worker has been replaced since.
pub(super) fn death_in_a_slow_change(random: &mut Rng) -> Scenario {
    let death = Trap { delay: random.u64(..200 * MILLISECOND), ..after(0, Fault::SeatCrash, 6) };
    beside_spares(stream(random), &[after(2, Fault::Freeze, 3), after(0, Fault::Set, 0), death])
}

/// A reader has ended, with tokens that its sink has yet to get. The floors before it may not have passed that.
pub(super) fn change_after_an_end(random: &mut Rng) -> Scenario {
    let mut draft = draft(None);
    let source = source(&mut draft, random, 10);
    let added = draft.add("add", json!({}), &[source]);
    let first = draft.add("slice", json!({ "take": random.u64(30..40) }), &[added]);
    let clock = draft.add("count", json!({ "tokens": 40, "rate": 5 }), &[]);
    let workload = draft.finish(&[first, clock], 1, 20 * MICROSECOND, 3);
    let death =
        Trap { delay: random.u64(..2 * SECOND), ..upon(random, (Occasion::Over, 1), Fault::SeatCrash) };
    let change = pick(random, &[Fault::Set, Fault::Stop]);
    beside_spares(workload, &[death, upon(random, (Occasion::Ready, 1), change)])
}

/// A loop with no token feeds no sink, so it is stopped at once. Its first floor is from before that.
fn death_after_a_pruning(random: &mut Rng) -> Scenario {
    let mut draft = draft(None);
    let source = source(&mut draft, random, 20);
    let fork = draft.add("fork", json!({}), &[source]);
    let idle = draft.add("zip", json!({}), &[format!("{fork}.0")]);
    draft.network.connect_named(&idle, format!("{idle}.1"));
    let workload = draft.finish(&[format!("{fork}.1")], 1, 20 * MICROSECOND, 3);
    beside_spares(
        workload,
        &[Trap { delay: 100 * MILLISECOND, ..upon(random, (Occasion::Over, 1), Fault::SeatCrash) }],
    )
}

/// Each worker has a pipeline to itself, so it misses nothing but its keeper. Checkpoints free what the copy would read.
pub(super) fn death_far_ahead_of_the_copy(random: &mut Rng) -> Scenario {
    let mut draft = Draft::new([2, 2, 1, 0, 2, 1, 0].map(|group| Some(group.to_string())).into());
    let sources = [(); 3].map(|()| source(&mut draft, random, 40));
    sources[..2].iter().for_each(|source| _ = draft.add("sink", json!({}), std::slice::from_ref(source)));
    let workload = draft.finish(&sources[2..], 1, 20 * MICROSECOND, 3);
    beside_spares(workload, &[after(2, Fault::Unkept, 32)])
}

pub(super) fn attempt(drill: impl Fn(&mut Rng) -> Scenario, seed: u64) -> anyhow::Result<Tally> {
    OUTSIDE.take();
    guarded(|| Ok(simulate(seed, &drill(&mut Rng::with_seed(seed)))))
}

/// Runs 24 seeds, and returns their number too. With `TRACE`, only that seed runs.
pub(super) fn repeat(drill: impl Fn(&mut Rng) -> Scenario + Sync) -> (u64, Tally) {
    let seeds = super::seeds(24);
    let passed = |seed| attempt(&drill, seed).unwrap_or_else(|error| panic!("seed {seed} {error:#}"));
    (seeds.end - seeds.start, seeds.into_par_iter().map(passed).reduce(Tally::default, Tally::merge))
}

/// Runs a drill with no spares and with them, and checks that each way reaches some counts.
fn both_ways(drill: impl Fn(&mut Rng) -> Scenario + Sync, whole: &[&str], by_lives: &[&str]) {
    let (without, with) = (repeat(|random| without_spares(drill(random))), repeat(&drill));
    for ((_, tally), expected) in [(without, whole), (with, by_lives)] {
        for reached in expected {
            assert!(tally.count(reached) > 0, "no seed reached `{reached}`:\n{tally}");
        }
    }
}

fn without_spares(mut scenario: Scenario) -> Scenario {
    scenario.machines.truncate(3);
    scenario
}

fn assert_restarts_from_fresh_floors(drill: Drill) {
    let (seeds, tally) = repeat(|random| without_spares(drill(random)));
    let counts = ["restores of floors", "floors restored that were over 5 s old"];
    assert_eq!(counts.map(|count| tally.count(count)), [seeds, 0], "not all had fresh floors:\n{tally}");
}

#[test]
fn a_death_restarts_the_job_from_fresh_floors() {
    assert_restarts_from_fresh_floors(|random| {
        beside_spares(stream(random), &[Trap { skips: 20, ..midway(random, Fault::SeatCrash) }])
    });
}

/// Floors are of no use until they have passed the end of a branch, so they rise as soon as they may.
#[test]
fn a_death_just_after_a_branch_has_ended_restarts_the_job_from_floors() {
    assert_restarts_from_fresh_floors(one_death);
}

#[test]
fn a_lost_or_drained_worker_is_replaced_from_fresh_floors_and_no_other_goes_back() {
    let (seeds, tally) = repeat(|random| {
        let fault =
            pick(random, &[Fault::SeatCrash, Fault::PowerCut, Fault::Drain, Fault::Pause, Fault::Unheard]);
        beside_spares(stream(random), &[midway(random, fault)])
    });
    let counts = ["restarts", "floors restored that were over 5 s old"];
    assert!(counts.map(|count| tally.count(count)) == [0, 0] && 2 * tally.count("lives") >= seeds, "{tally}");
}

#[test]
fn a_second_worker_dies_during_the_replay() {
    both_ways(two_deaths, &["restores of floors"], &["lives"]);
    // Few seeds strike while the first spare is still starting.
    let passed = |seed| attempt(two_deaths, seed).unwrap_or_else(|error| panic!("seed {seed} {error:#}"));
    let tally = super::seeds(200).into_par_iter().map(passed).reduce(Tally::default, Tally::merge);
    assert!(tally.count("lives while another was starting") > 0, "{tally}");
}

#[test]
fn a_worker_dies_after_its_keeper_or_with_it() {
    let after_it = |random: &mut Rng| {
        beside_spares(stream(random), &[after(2, Fault::KeeperCrash, 9), after(2, Fault::SeatCrash, 6)])
    };
    both_ways(after_it, &["restores of floors"], &["lives"]);
    let with_it = |random: &mut Rng| beside_spares(stream(random), &[midway(random, Fault::CrashWithKeeper)]);
    both_ways(with_it, &["restores that had lost a floor"], &["restores that had lost a floor"]);
}

#[test]
fn no_life_begins_from_a_former_keepers_copy() {
    for leader_dies in [false, true] {
        let (_, tally) = repeat(|random| old_copy(random, leader_dies));
        assert!(tally.count("lives") > 0 && tally.count("lives from a former keeper's copy") == 0, "{tally}");
    }
}

#[test]
fn the_leader_dies_while_it_replaces_a_worker() {
    let drill = |random: &mut Rng| {
        beside_spares(stream(random), &in_a_row(random, Fault::SeatCrash, Fault::LeaderCrash))
    };
    both_ways(drill, &["restores of floors"], &["lives", "runs adopted"]);
}

#[test]
fn a_replaced_worker_runs_on_beside_its_successor() {
    both_ways(slow_drain, &["restores of floors"], &["lives"]);
    both_ways(unheard_worker, &["restores of floors"], &["steps of a life beside its successor"]);
}

#[test]
fn a_worker_dies_during_a_set_or_a_stop() {
    let changed = ["settings that changed output", "stops that cut output short"];
    both_ways(death_in_a_change, &changed, &[&changed[..], &["lives"]].concat());
    both_ways(death_in_a_slow_change, &changed[..1], &[changed[0], "lives"]);
}

#[test]
fn checkpoints_go_on_after_a_new_life_of_a_loop_that_had_been_stopped() {
    let (seeds, tally) = repeat(death_after_a_pruning);
    assert!(
        2 * tally.count("lives") > seeds && tally.count("gaps of 10 s between checkpoints") == 0,
        "{tally}"
    );
}

/// Each life abandons a checkpoint, and only checkpoints free live input.
#[test]
fn checkpoints_go_on_while_a_worker_dies_every_second() {
    let (seeds, tally) = repeat(|random| {
        let mut draft = draft(None);
        let source = source(&mut draft, random, 25);
        let added = (0..4).fold(source, |stream, _| draft.add("add", json!({}), &[stream]));
        let deaths =
            [(); 20].map(|()| Trap { delay: random.u64(..SECOND / 4), ..after(1, Fault::SeatCrash, 1) });
        let scenario = beside_spares(draft.finish(&[added], 1, 20 * MICROSECOND, 3), &deaths);
        Scenario { store_time: 100 * MILLISECOND, ..scenario }
    });
    assert!(
        tally.count("lives") > 5 * seeds && tally.count("gaps of 10 s between checkpoints") == 0,
        "{tally}"
    );
}

#[test]
fn a_copy_that_is_older_than_the_live_input_gives_way_to_the_checkpoint() {
    let (_, tally) = repeat(death_far_ahead_of_the_copy);
    assert!(tally.count("restores that had lost a floor") > 0, "{tally}");
}

#[test]
fn a_worker_that_reaches_no_other_costs_two_spares_at_most() {
    for seed in super::seeds(12) {
        let job = super::Pipelines::light(6, 60);
        let tally = super::drill(seed, 12, AMPLE_MEMORY, &[job], &[after(2, Fault::Estranged, 55)]);
        assert!(
            (1..=2).contains(&tally.count("lives")) && tally.count("restarts") == 0,
            "seed {seed}:\n{tally}"
        );
    }
}

/// The pairs change every second, the leader's among them.
#[test]
fn pairs_that_need_relays_cost_no_worker() {
    let (_, tally) = repeat(|random| beside_spares(stream(random), &[after(1, Fault::SilentPairs, 3); 6]));
    assert!(tally.count("connections relayed") > 0, "{tally}");
    assert_eq!([tally.count("lives"), tally.count("restarts")], [0, 0], "{tally}");
}

#[test]
fn sets_stops_and_mends_cross_a_change_of_path() {
    let drill = |random: &mut Rng| {
        let change = pick(random, &[Fault::Set, Fault::Stop, Fault::Mend]);
        let soon = Trap { delay: random.u64(..SECOND / 2), ..after(0, change, 1) };
        beside_spares(stream(random), &[after(2, Fault::SilentPairs, 3), soon])
    };
    both_ways(drill, &["connections relayed"], &["connections relayed", "stops and changes beside floors"]);
}

/// The worker that was replaced still has its floors when it wakes.
#[test]
fn no_life_starts_from_the_floor_of_a_life_before_the_last() {
    let (_, tally) = repeat(|random| {
        beside_spares(stream(random), &[after(1, Fault::Pause, 5), after(5, Fault::CrashWithKeeper, 6)])
    });
    assert!(tally.count("lives") > 0 && tally.count("restores that had lost a floor") > 0, "{tally}");
}

#[test]
fn no_set_or_stop_falls_before_what_an_ended_reader_had_read() {
    both_ways(change_after_an_end, &["stops and changes beside floors"], &["lives"]);
}

#[test]
fn a_worker_dies_as_processes_end_or_deadlock() {
    for drill in [death_after_an_end, death_in_a_proof, death_in_a_slow_proof, death_in_a_deadlock] {
        both_ways(drill, &["restores of floors"], &["lives"]);
    }
}

/// A loop deadlocks on its source's first token. That source's next life may be closed before it has sent one.
#[test]
fn a_stop_does_not_undo_a_deadlock_that_outlasts_a_life() {
    let drill = |random: &mut Rng| {
        let mut draft = Draft::new(
            ["0", "0", "1", "1", "0", "0"].map(|group| Some(group.into())).into_iter().rev().collect(),
        );
        let clock = source(&mut draft, random, 2);
        draft.add("sink", json!({}), &[clock]);
        let first = draft.add("count", json!({ "tokens": 9, "rate": 4 }), &[]);
        let sum = draft.add("zip", json!({}), &[first]);
        let fork = draft.add("fork", json!({}), std::slice::from_ref(&sum));
        draft.network.connect_named(format!("{fork}.0"), format!("{sum}.1"));
        let workload = draft.finish(&[format!("{fork}.1")], 1, 20 * MICROSECOND, 2);
        let death = Trap {
            delay: random.u64(..2 * MILLISECOND),
            ..upon(random, (Occasion::Over, 2), Fault::SeatCrash)
        };
        let stop =
            Trap { delay: random.u64(..5 * MILLISECOND), ..upon(random, (Occasion::Attach, 1), Fault::Stop) };
        beside_spares(workload, &[death, stop])
    };
    assert!(repeat(drill).1.count("lives") > 0);
}

#[test]
fn a_job_is_mended_between_deaths() {
    let drill = |random: &mut Rng| {
        let [death, mend] = in_a_row(random, Fault::SeatCrash, Fault::Mend);
        beside_spares(stream(random), &[death, mend, upon(random, (Occasion::Tick, 12), Fault::SeatCrash)])
    };
    both_ways(drill, &["restores of floors", "mends after a pause"], &["lives", "mends after a pause"]);
}

#[test]
fn users_stages_and_sinks_write_the_same_bytes_in_every_life() {
    let drill = |random: &mut Rng| {
        let mut scenario = pick::<Drill>(random, &[two_deaths, unheard_worker, death_in_a_change])(random);
        super::mends::replace_kind(&mut scenario, "sink", "outside");
        super::mends::replace_kind(&mut scenario, "fork", "users_fork");
        scenario
    };
    both_ways(drill, &["restores of floors"], &["lives"]);
}

#[test]
fn a_worker_dies_while_a_paced_backlog_spills() {
    let drill = |random: &mut Rng| {
        let mut draft = draft(None);
        let (late, fork) = draft.delay(json!({ "tokens": 1200, "rate": 200, "size": 4096 }), 800);
        let workload = draft.finish(&[late, format!("{fork}.1")], 1, MICROSECOND, 3);
        let mut scenario = beside_spares(workload, &[upon(random, (Occasion::Spill, 30), Fault::SeatCrash)]);
        for machine in &mut scenario.machines {
            (machine.memory, machine.staging, machine.disk) = (1 << 20, 20_000, 1 << 30);
        }
        scenario
    };
    both_ways(drill, &["spills", "recoveries"], &["spills", "recoveries"]);
}

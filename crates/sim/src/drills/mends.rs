//! Jobs that are mended again and again, among the faults that their seeds draw.

use rayon::iter::{IntoParallelIterator, ParallelIterator};

use super::after;
use crate::Tally;
use crate::faults::Fault;
use crate::kinds::OUTSIDE;
use crate::scenario::{AMPLE_MEMORY, Scenario, Workload};
use crate::world::{Habit, World};

/// Each seed's scenario is changed in some way first. With `TRACE`, only that seed runs, and prints all that happens.
fn mend_often(habit: Habit, change: impl Fn(&mut Scenario) + Sync) -> Tally {
    let simulate = |seed: u64| {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut scenario = if seed.is_multiple_of(4) {
            crate::backlogs::draw(&mut random, false)
        } else {
            Scenario::draw(&mut random)
        };
        scenario.traps.splice(..0, [after(0, Fault::Mend, 1); 3]);
        change(&mut scenario);
        OUTSIDE.take();
        let trace = std::env::var_os("TRACE").is_some();
        trace!(trace, 0, "{scenario}");
        let mut world = World::new(&scenario, random, trace);
        world.habit = habit;
        let run = kahn_process::engine::guarded(|| Ok(world.run().tally));
        let tally = run.unwrap_or_else(|error| panic!("seed {seed} {error:#}"));
        let is_left_over = OUTSIDE.take().values().any(|rows| rows.written.len() > rows.synced);
        let has_ended = tally.count("stops that leave a loop running") == 0;
        assert!(!(is_left_over && has_ended), "seed {seed}: a sink has written beyond its end");
        tally
    };
    let tally = super::seeds(1000).into_par_iter().map(simulate).reduce(Tally::default, Tally::merge);
    println!("{tally}");
    tally
}

pub(super) fn replace_kind(scenario: &mut Scenario, old: &str, new: &str) {
    for Workload { network, graph, .. } in &mut scenario.workloads {
        let kinds = network.processes.iter_mut().map(|process| &mut process.kind);
        let kinds = kinds.chain(graph.processes.iter_mut().map(|process| &mut process.kind));
        kinds.filter(|kind| *kind == old).for_each(|kind| *kind = new.into());
    }
}

#[test]
fn branches_of_users_code_end_and_are_mended() {
    let tally = mend_often(Habit::Pauses, |scenario| replace_kind(scenario, "fork", "users_fork"));
    assert!(tally.count("mends that changed output") > 0, "no mend changed any output:\n{tally}");
}

#[test]
fn users_sinks_write_the_same_bytes_in_every_run() {
    let tally = mend_often(Habit::Pauses, |scenario| replace_kind(scenario, "sink", "outside"));
    assert!(tally.count("mends that changed output") > 0, "no mend changed any output:\n{tally}");
}

#[test]
fn stages_come_and_go_among_backlogs_and_initial_tokens() {
    // Few jobs that are drawn have initial tokens and last long enough.
    let with_a_loop = |seed| {
        let workload = super::lives::stream(&mut fastrand::Rng::with_seed(seed));
        let traps = [after(2, Fault::Mend, 1); 3];
        super::simulate(seed, &super::scenario(3, (AMPLE_MEMORY, 0), vec![workload], &traps))
    };
    let looped = super::seeds(64).into_par_iter().map(with_a_loop).reduce(Tally::default, Tally::merge);
    println!("{looped}");
    let tally = mend_often(Habit::Pauses, |_| {}).merge(looped);
    for reached in [
        "mends that add a stage",
        "mends that remove a stage",
        "mends that rename or reorder stages",
        "mends that move initial tokens",
        "mends that hand on a backlog",
        "mends refused",
    ] {
        assert!(tally.count(reached) > 0, "no seed reached `{reached}`:\n{tally}");
    }
}

#[test]
fn a_cancelled_job_repeats_what_it_had_saved_and_is_mended() {
    let tally = mend_often(Habit::Cancels, |_| {});
    assert!(tally.count("mends of a cancelled job") > 0, "no cancelled job was mended:\n{tally}");
}

#[test]
fn states_and_backlogs_follow_their_processes_to_other_ids() {
    let tally = mend_often(Habit::Renumbers, |_| {});
    for reached in [
        "mends that renumber",
        "mends that renumber a backlog",
        "mends that change a stateful stage",
        "mends afresh",
    ] {
        assert!(tally.count(reached) > 0, "no seed reached `{reached}`:\n{tally}");
    }
}

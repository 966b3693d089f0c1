//! Each rule that is too simple breaks a promise, in a drill that the real rule passes.

use kahn_protocol::planted::Planted;

use super::copies::*;
use super::lives::*;
use crate::Tally;

/// `signs` are the broken promises that show the rule's own fault.
fn assert_caught(rule: Planted, attempt: impl Fn(u64) -> anyhow::Result<Tally>, signs: &[&str]) {
    let is_caught = |&seed: &u64| {
        let outcome = rule.during(|| attempt(seed));
        outcome.is_err_and(|error| signs.iter().any(|sign| format!("{error:#}").contains(sign)))
    };
    let seed = (0..1000).find(is_caught);
    attempt(seed.unwrap_or_else(|| panic!("{rule:?} goes unnoticed"))).unwrap();
}

macro_rules! caught {
    ($attempt:ident; $($test:ident: $rule:ident, $drill:ident, $signs:expr;)*) => {$(
        #[test]
        fn $test() {
            assert_caught(Planted::$rule, |seed| $attempt($drill, seed), &$signs);
        }
    )*};
}

caught! {
    attempt;
    a_release_before_the_keeper_has_the_floor: EarlyRelease, one_death, ["that no keeper has"];
    a_floor_without_its_tokens: NewestSnapshot, one_death, ["floors lack tokens"];
    a_close_that_releases: CloseReleases, death_after_an_end, ["floors lack tokens"];
    a_writer_that_drops_what_it_replays: DropReplayed, two_deaths, ["gone for nothing"];
    an_attachment_that_releases: AttachReleases, two_deaths, ["is released to"];
    a_keeper_that_serves_a_replaced_life: OpenKeeper, unheard_worker, ["floors lack tokens", "gone for nothing"];
    output_from_a_replaced_life: AnySaves, slow_drain, ["a checkpoint is ahead", "saves wrong bytes"];
    credit_from_a_replaced_life: AnyCredit, unheard_worker, ["never taken back", "attaches first"];
    tokens_from_a_replaced_life: AnyTokens, unheard_worker, ["wrong token", "saves wrong bytes"];
    a_proof_that_outlasts_its_epoch: KeepProofs, death_in_a_proof, ["lasts"];
    probes_of_an_earlier_epoch: AnyProbes, death_in_a_slow_proof, ["had sent none", "stays open until", "had not asked", "was not deadlocked", "overflow"];
    a_stuck_process_that_is_stopped_in_its_replay: StickAnyLife, death_in_a_deadlock, ["ends wrongly"];
    a_floor_whose_input_is_freed: FreedInput, death_far_ahead_of_the_copy, ["input is freed to"];
    a_hold_that_outlasts_a_life: LastingHold, death_in_a_slow_change, ["saves wrong bytes", "wrote other tokens"];
    a_hold_that_is_never_let_go: LastingHold, death_in_a_change, ["never stops"];
}

caught! {
    amid_moves;
    a_copy_of_a_users_sink: CopyAnySink, users_sinks, ["runs as two copies"];
    a_copy_that_outlasts_a_set: CopyOutlastsSet, changes, ["saves wrong bytes", "wrote other tokens", "did not get the bytes"];
    a_copy_that_speaks_to_its_neighbours: CopySpeaks, changes, ["is not in the log"];
    a_copy_whose_floor_is_not_pinned: NoPin, changes, ["floors lack tokens", "gone for nothing"];
}

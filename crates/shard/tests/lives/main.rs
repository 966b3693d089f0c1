//! Random histories in which seats get new lives from their floors, while the others run on.
//!
//! `SEEDS=0..200000` tries more.

mod network;
mod world;

use std::collections::BTreeMap;

use kahn_process::engine::guarded;
use rayon::prelude::*;

use crate::world::{Outcome, Trouble, World};

/// The part of the histories that has each outcome. None may hang, save a wrong byte or report a deadlock.
fn outcomes(trouble: Trouble, allowed: &[Outcome]) -> BTreeMap<Outcome, f64> {
    let seeds = std::env::var("SEEDS").unwrap_or("0..400".into());
    let (from, to) = seeds.split_once("..").unwrap();
    let history = |seed| (seed, guarded(|| Ok(World::new(seed, trouble).run())));
    let histories: Vec<_> =
        (from.parse::<u64>().unwrap()..to.parse().unwrap()).into_par_iter().map(history).collect();
    let (mut parts, mut failures) = (BTreeMap::new(), vec![]);
    for (seed, outcome) in &histories {
        match outcome {
            Ok(outcome) if allowed.contains(outcome) => {
                *parts.entry(*outcome).or_default() += 1.0 / histories.len() as f64
            }
            Ok(outcome) => failures.push(format!("seed {seed}: {outcome:?}")),
            Err(error) => failures.push(format!("seed {seed}: {error:#}")),
        }
    }
    println!("{parts:?}");
    assert!(failures.is_empty(), "{} failed: {:#?}", failures.len(), &failures[..failures.len().min(10)]);
    parts
}

#[test]
fn new_lives_give_the_same_output() {
    let parts = outcomes(Trouble::None, &[Outcome::Finished, Outcome::NoFloor]);
    assert!(parts[&Outcome::Finished] > 0.97, "{parts:?}");
}

#[test]
fn a_writer_says_so_if_it_has_dropped_what_a_new_life_needs() {
    let parts = outcomes(Trouble::Dropping, &[Outcome::Finished, Outcome::NoFloor, Outcome::TokensGone]);
    assert!(parts[&Outcome::TokensGone] > 0.02, "{parts:?}");
}

#[test]
fn a_new_life_that_writes_other_tokens_than_its_readers_had_is_caught() {
    let parts = outcomes(Trouble::Salted, &[Outcome::Finished, Outcome::NoFloor, Outcome::Diverged]);
    assert!(parts[&Outcome::Diverged] > 0.05, "{parts:?}");
}

#[test]
fn it_is_caught_by_a_reader_that_was_restored_as_ended_too() {
    let parts = outcomes(Trouble::SaltedLater, &[Outcome::Finished, Outcome::NoFloor, Outcome::Diverged]);
    assert!(parts[&Outcome::Diverged] > 0.05, "{parts:?}");
}

#[test]
fn copies_that_take_over_or_are_dropped_give_the_same_output() {
    let parts = outcomes(Trouble::Copies, &[Outcome::Finished, Outcome::Copied, Outcome::NoFloor]);
    assert!(parts[&Outcome::Copied] > 0.9, "{parts:?}");
}

#[test]
fn a_copy_that_writes_other_tokens_than_the_logged_life_is_caught() {
    let parts = outcomes(Trouble::SaltedCopy, &[Outcome::Finished, Outcome::Copied, Outcome::Diverged]);
    assert!(parts[&Outcome::Diverged] > 0.05, "{parts:?}");
}

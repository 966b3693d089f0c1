//! A whole cluster in one thread, under virtual time.
//!
//! A seed chooses a network, some machines and a series of faults. The `world` drives the very nodes and
//! shards that ship, and `check` watches all of them at once. A broken promise is a panic, as is any bug
//! that the state machines notice themselves; [`simulate`] catches both.
//!
//! The design is explained in `journal/decisions/simulator.md`.

#![forbid(unsafe_code)]

/// Prints a line of the trace, if there is one.
macro_rules! trace {
    ($trace:expr, $now:expr, $($text:tt)*) => {
        if $trace {
            println!("{:11.6} {}", $now as f64 / 1e9, format_args!($($text)*));
        }
    };
}

mod backlogs;
mod calm;
mod check;
mod clocked;
mod detours;
#[cfg(test)]
mod drills;
mod faults;
mod kinds;
mod networks;
mod scenario;
mod tally;
mod world;

use kahn_process::engine::guarded;

pub use crate::tally::Tally;

/// What a seed that kept every promise did.
#[derive(Debug, PartialEq, Eq)]
pub struct Summary {
    /// A checksum of the time of every step and of every record in the log.
    pub digest: u64,
    /// How often notable things happened.
    pub tally: Tally,
    /// When its output was saved.
    pub saves: crate::check::Saves,
}

/// Runs one seed, and with `trace` prints all that happens. An error says which promise was broken.
pub fn simulate(seed: u64, trace: bool) -> anyhow::Result<Summary> {
    guarded(|| {
        let mut random = fastrand::Rng::with_seed(seed);
        let scenario = scenario::Scenario::draw(&mut random);
        trace!(trace, 0, "{scenario}");
        Ok(world::World::new(&scenario, random, trace).run())
    })
}

/// Draws a number whose logarithm is uniform, so that small values are as likely as large ones.
fn spread(random: &mut fastrand::Rng, least: u64, most: u64) -> u64 {
    let octave = least << random.u32(..=(most / least).ilog2());
    random.u64(octave..=most.min(2 * octave))
}

fn pick<T: Copy>(random: &mut fastrand::Rng, choices: &[T]) -> T {
    choices[random.usize(..choices.len())]
}

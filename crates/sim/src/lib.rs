//! A whole cluster in one thread, under virtual time.
//!
//! A seed chooses a network, some machines and a series of faults. The `world` drives the very nodes and
//! shards that ship, and `check` watches all of them at once. A broken promise is a panic, as is any bug
//! that the state machines notice themselves; [`simulate`] catches both.
//!
//! # What a seed chooses
//!
//! - Jobs: one, or up to five that share the workers.
//! - Network: forks and joins of unequal rates, feedback, true deadlocks, readers that end early, loops that feed no
//!   sink, rows of like queues, starved branches, backlogs of many pages that outlive checkpoints, endless backlogs
//!   that no sink needs.
//! - Long networks: one in 100 has some hundreds of processes: many sinks along a chain, a long true or artificial
//!   deadlock, deadlocks in series, or a starved queue far from its sink.
//! - Backlogs: one seed in 25 has a backlog of up to four times a worker's memory, with no disks, small ones, large
//!   ones or unlike ones. One in 50 has it in up to 16 branches of a fork, and in one in 100 it stands on disk for 20
//!   s.
//! - Sources: finite, endless, paced and live. In one seed in five all follow the clock for 3 to 12 s, beside up to
//!   three spares, and faults come in bursts. A quarter of those last 20 s longer, so that workers that were given up
//!   have second lives.
//! - Tokens: 0 bytes to 40 kB. The `churn` kind reads and writes up to six a port in one firing, in an order that
//!   depends on the data.
//! - Capacities: from one token up, or unstated.
//! - Firings: 0.5 µs to 100 ms, and now and then one of up to 8 s.
//! - Cluster: 1 to 6 machines of 1 to 3 threads. One seed in 100 has 48, and one in 1,000 has 400. A quarter of
//!   clusters are short of memory, and the limit on bytes going to the store is as low as 1.
//! - Planning: in one seed in three it is done beside the leader's thread, as for large networks, and takes up to 0.2 s.
//! - Moves: from [`FIRST_SEED_WITH_MOVES`] on, seats move all the time, to spares and to busy workers. In three
//!   seeds of four they do so by copies.
//! - Faults: up to 8, of 0.1 to 12 s each, which may overlap.
//!
//! A fault strikes just after some occasion: a probe, a growth, a piece of a checkpoint, a commit, the start of a run,
//! a restore, a shard's being ready, a process's end, some output, or just a time.
//!
//! - Crash: one worker, the leader, a machine that goes silent, or every worker. It comes back at the same address or
//!   another.
//! - Pause: a worker, or one of its threads; or a machine runs at a quarter of its speed.
//! - Network: slow messages, connections that take 15 s to open, a broken connection, one machine cut off, two halves,
//!   one direction only, one pair only. A third of those cuts outlast the links. Other pairs need relays.
//! - Log and store: cut off from one machine or all; requests that take seconds, or fail before or after they take
//!   effect; a tenth of the keys take 25 s; a checkpoint is lost.
//! - Disk: while a queue spills, its disk refuses writes or loses all that it has.
//! - Process: one panics in its read phase, and the failed job is submitted again.
//! - Clock: the wall clock jumps either way, by up to a day.
//! - User: a worker is drained, and a new one joins later; settings are changed; it is mended, with another parameter
//!   or with stages that come, go and change places, in one drill with sinks that must write the same bytes outside the
//!   store in every run, in another after a `cancel`, and in a third by way of a network with other ids, a changed
//!   stateful stage and `--afresh`; the job is cancelled and submitted again; or it is stopped, often beside another
//!   fault, and must then save what the reference does with its sources cut at the logged positions.
//!
//! Every fault heals, and each job must then reach its end. When one runs out of memory, the simulated user restarts
//! the workers with three times as much and submits it again.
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
use kahn_protocol::time::{MILLISECOND, SECOND};

pub use crate::tally::Tally;

/// From here on, every job follows the clock, and for 20 s its seats are moved at random, up to 20 a second.
pub const FIRST_SEED_WITH_MOVES: u64 = 5_000_000_000;

/// What a seed that kept every promise did.
#[derive(Debug, PartialEq)]
pub struct Summary {
    /// A checksum of the time of every step and of every record in the log.
    pub digest: u64,
    /// How often notable things happened.
    pub tally: Tally,
    /// When its output was saved.
    pub saves: crate::check::Saves,
    /// What the leader said that the job waits for, if it was asked.
    pub answers: std::collections::BTreeMap<kahn_protocol::time::Time, kahn_protocol::holdup::Holdups>,
}

/// Runs one seed, and with `trace` prints all that happens. An error says which promise was broken.
pub fn simulate(seed: u64, trace: bool) -> anyhow::Result<Summary> {
    guarded(|| {
        let mut random = fastrand::Rng::with_seed(seed);
        let has_moves = seed >= FIRST_SEED_WITH_MOVES;
        let scenario =
            if has_moves { clocked::draw(&mut random) } else { scenario::Scenario::draw(&mut random) };
        trace!(trace, 0, "{scenario}");
        let mut world = world::World::new(&scenario, random, trace);
        world.weather.planning = seed.is_multiple_of(3).then_some(0..200 * MILLISECOND);
        if has_moves {
            world.weather.moves = (20 * SECOND, (100 * MILLISECOND) << (seed % 5));
            world.weather.moves_plainly = seed.is_multiple_of(4);
        }
        Ok(world.run())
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

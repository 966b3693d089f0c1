//! Runs a range of seeds, and lists those that break a promise.
//!
//! # Reading a trace
//!
//! The trace starts with the network as a TOML file, the channels' numbers, the machines and the faults to come. Each
//! later line starts with the virtual time in seconds. It is long, so filter it:
//!
//! - `FAULT` shows a fault striking.
//! - `FINDS` shows what a detector reports.
//! - `LOG` shows a record of the log.
//! - `gets` and `does` show a node's inputs and actions, and a shard's messages.
//! - `is at` shows every process of a run. `p3:Write(7)[26>25>16 in 0+64]` waits to write channel 7, on which 26
//!   tokens are written, 25 received and 16 read, with shares of 0 and 64 bytes at the writer and the reader.

use std::process::ExitCode;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use clap::Parser;
use kahn_sim::{Tally, simulate};
use rayon::iter::{ParallelBridge, ParallelIterator};

/// Simulates kahn clusters on random networks, under random faults.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    first: u64,
    /// The seed after the last. Without it, one seed runs and prints all that happens.
    end: Option<u64>,
    /// Threads to use; 0 is one for each core.
    #[arg(long, default_value_t = 0)]
    threads: usize,
    /// Start no more seeds after this many have failed.
    #[arg(long, default_value_t = 20)]
    failures: u64,
}

fn main() -> anyhow::Result<ExitCode> {
    let Arguments { first, end, threads, failures } = Arguments::parse();
    rayon::ThreadPoolBuilder::new().num_threads(threads).build_global()?;
    if end.is_some() {
        std::panic::set_hook(Box::new(|_| {}));
    }
    let (began, ran, failed) = (Instant::now(), AtomicU64::new(0), AtomicU64::new(0));
    let run = |seed| {
        ran.fetch_add(1, Relaxed);
        let report = |error: &anyhow::Error| {
            failed.fetch_add(1, Relaxed);
            println!("seed {seed} {error:#}");
        };
        Some(simulate(seed, end.is_none()).inspect_err(report).ok()?.tally)
    };
    let seeds = (first..end.unwrap_or(first + 1)).take_while(|_| failed.load(Relaxed) < failures);
    print!("{}", seeds.par_bridge().filter_map(run).reduce(Tally::default, Tally::merge));
    let (ran, failed) = (ran.into_inner(), failed.into_inner());
    println!("{ran} seeds in {:.1} s, {failed} failed", began.elapsed().as_secs_f64());
    Ok(if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

//! Timing samples of work as a worker starts, so that placement knows how fast it is.

use std::collections::BTreeMap;
use std::fs::File;
use std::hint::black_box;
use std::io::{BufRead, BufReader};
use std::time::{Duration, Instant};

use kahn_process::Registry;
use kahn_protocol::control::Timings;

use crate::lane::lower_priority;

/// Each sample is repeated for this long. Its best time counts, which other programs disturb least.
const SAMPLING: Duration = Duration::from_millis(4);
const FEWEST_ROUNDS: u32 = 2;
/// Long enough to meet other programs' turns on the core, and a container's quota.
const SUSTAINING: Duration = Duration::from_millis(200);
/// A disturbance may pass, so a result this far from the best is tried again, a few times.
const DISTURBED: f64 = 1.25;
const MOST_TRIES: u32 = 4;
/// The lines of `/proc/cpuinfo` that tell models apart, on x86 and on Arm.
const MODEL_KEYS: [&str; 4] = ["cpu family", "model", "CPU implementer", "CPU part"];

/// `threads` is given if the worker may be compared with those of other machines.
pub(crate) fn take(registry: &Registry, threads: Option<u32>) -> Timings {
    let take = || {
        let plain = best_seconds(plain());
        let sustained = threads.map(|threads| least_disturbed(plain, || sustained_seconds(threads)));
        let mut timings = Timings { model: processor(), plain, sustained, kinds: BTreeMap::new() };
        for yardstick in registry.yardsticks() {
            let seconds = best_seconds((yardstick.prepare)());
            timings.kinds.extend(yardstick.kinds.iter().map(|&kind| (kind.to_owned(), seconds)));
            timings.model += &format!(" {}", yardstick.variant);
        }
        tracing::debug!("{timings:?}");
        timings
    };
    // Whatever scratch space the samples keep for their thread goes with it.
    std::thread::scope(|scope| scope.spawn(take).join().expect("a yardstick doesn't panic"))
}

fn processor() -> String {
    let lines = File::open("/proc/cpuinfo").into_iter().flat_map(|file| BufReader::new(file).lines());
    let first = lines.map_while(Result::ok).take_while(|line| !line.is_empty());
    let telling = first.filter(|line| MODEL_KEYS.iter().any(|key| line.starts_with(key)));
    telling.filter_map(|line| Some(line.split_once(':')?.1.to_owned())).collect()
}

/// Arithmetic over a buffer that fits the second-level cache.
fn plain() -> impl FnMut() {
    let mut words = vec![1u64; 16 << 10];
    move || black_box(&mut words).iter_mut().for_each(|word| *word = word.rotate_left(7).wrapping_mul(*word))
}

fn least_disturbed(best: f64, measure: impl Fn() -> f64) -> f64 {
    let again = |least: f64, _| if least > DISTURBED * best { least.min(measure()) } else { least };
    (0..MOST_TRIES).fold(f64::INFINITY, again)
}

fn sustained_seconds(threads: u32) -> f64 {
    let rounds_a_second = || {
        lower_priority();
        let (mut sample, began) = (plain(), Instant::now());
        let rounds = (0..).take_while(|_| began.elapsed() < SUSTAINING).map(|_| sample()).count();
        rounds.max(1) as f64 / began.elapsed().as_secs_f64()
    };
    std::thread::scope(|scope| {
        let all: Vec<_> = (0..threads).map(|_| scope.spawn(rounds_a_second)).collect();
        f64::from(threads) / all.into_iter().map(|one| one.join().expect("it doesn't panic")).sum::<f64>()
    })
}

fn best_seconds(mut sample: impl FnMut()) -> f64 {
    let began = Instant::now();
    let rounds = (0..).take_while(|&round| round < FEWEST_ROUNDS || began.elapsed() < SAMPLING);
    let times = rounds.map(|_| {
        let began = Instant::now();
        sample();
        began.elapsed().max(Duration::from_nanos(1))
    });
    times.min().expect("there are rounds").as_secs_f64()
}

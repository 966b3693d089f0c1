//! Timing samples of work as a worker starts, so that placement knows how fast it is.

use std::collections::BTreeMap;
use std::fs::File;
use std::hint::black_box;
use std::io::{BufRead, BufReader};
use std::time::{Duration, Instant};

use kahn_core::control::Timings;
use kahn_process::Registry;

/// Each sample is repeated for this long. Its best time counts, which other programs disturb least.
const SAMPLING: Duration = Duration::from_millis(4);
const FEWEST_ROUNDS: u32 = 2;
/// The lines of `/proc/cpuinfo` that tell models apart, on x86 and on Arm.
const MODEL_KEYS: [&str; 4] = ["cpu family", "model", "CPU implementer", "CPU part"];

pub(crate) fn take(registry: &Registry) -> Timings {
    let take = || {
        let mut timings =
            Timings { model: processor(), plain: best_seconds(plain()), kinds: BTreeMap::new() };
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

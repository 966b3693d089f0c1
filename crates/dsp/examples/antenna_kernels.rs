//! Times the per-antenna kernels on one core: `cargo run --release -p kahn-dsp --example antenna_kernels`.
//!
//! The antennas take turns, each with its own buffers, so that no repetition finds the last one's data in cache.

use std::hint::black_box;
use std::time::Instant;

use kahn_dsp::*;

const ANTENNAS: usize = 38;
const STREAMS: u64 = 4;
const ROUNDS: usize = 21;

struct Buffers {
    raw: &'static mut [Ci8],
    voltages: &'static mut [Ci16],
    calibrated: &'static mut [Ci8],
}

/// A block that starts on a cache line, as tokens do.
fn zeroed<T: bytemuck::Pod>() -> &'static mut [T] {
    let values = bytemuck::zeroed_vec::<T>(BLOCK_SAMPLES + 64).leak();
    let start = values.as_ptr().align_offset(64);
    &mut values[start..][..BLOCK_SAMPLES]
}

fn stage(isa: Isa, stage: usize, key: [u64; 3], sources: &[Source], buffers: &mut Buffers) {
    let Buffers { raw, voltages, calibrated } = black_box(buffers);
    match stage {
        0 => synthesize(isa, Noise { key, deviation: 16.0 }, sources, raw),
        1 => channelize(isa, &raw[..history_samples(CHANNELS)], raw, voltages),
        2 => _ = black_box(power_sums(isa, voltages)),
        _ => calibrate(isa, voltages, &[[0.05, 0.04]; CHANNELS], calibrated),
    }
}

/// Prints each stage's least nanoseconds per sample, doing the given (antenna, stage) pairs in order.
fn measure(isa: Isa, label: &str, order: &[(usize, usize)], sources: &[Source], antennas: &mut [Buffers]) {
    let mut seconds = [[0.0; 4]; ROUNDS];
    for (round, seconds) in seconds.iter_mut().enumerate() {
        for &(antenna, step) in order {
            let start = Instant::now();
            stage(isa, step, [1, antenna as u64, round as u64], sources, &mut antennas[antenna]);
            seconds[step] += start.elapsed().as_secs_f64();
        }
    }
    let times = [0, 1, 2, 3].map(|step| {
        let best = seconds.iter().map(|round| round[step]).fold(f64::INFINITY, f64::min);

        best * 1e9 / (ANTENNAS * BLOCK_SAMPLES) as f64
    });
    println!("{:9}{label:19}{times:6.3?} {:6.3}", isa.name(), times.iter().sum::<f64>());
}

fn main() {
    let mut antennas: Vec<_> =
        (0..ANTENNAS).map(|_| Buffers { raw: zeroed(), voltages: zeroed(), calibrated: zeroed() }).collect();
    let mut order: Vec<_> = (0..4 * ANTENNAS).map(|index| (index / 4, index % 4)).collect();
    println!("ns per sample: [synthesize with {STREAMS} streams, channelize, power_sums, calibrate] total");
    for isa in Isa::available() {
        let streams: Vec<_> = (0..STREAMS)
            .map(|stream| {
                let samples = zeroed();
                synthesize(isa, Noise { key: [0, stream, 0], deviation: STREAM_DEVIATION }, &[], samples);
                samples
            })
            .collect();
        let sources: Vec<_> =
            streams.iter().map(|samples| Source { samples, weight: [0.1, -0.05] }).collect();
        order.sort();
        measure(isa, "antenna by antenna", &order, &sources, &mut antennas);
        order.sort_by_key(|&(_, stage)| stage);
        measure(isa, "stage by stage", &order, &sources, &mut antennas);
    }
}

//! Times the filter bank, the kurtosis and the calibration at each number of channels, on one core:
//! `cargo run --release -p kahn-dsp --example channel_counts`.
//!
//! Each round goes through the same number of samples, which is too many for the cache, and the best round counts.

use std::hint::black_box;
use std::time::Instant;

use kahn_dsp::*;

const SAMPLES: usize = 32 * BLOCK_SAMPLES;
const ROUNDS: usize = 25;

/// For one sample: the taps, the transform by the usual count, the sums of powers, and the gain.
fn operations(channels: usize) -> f64 {
    f64::from(16 + 5 * channels.ilog2() + 6 + 6)
}

/// It starts on a cache line, as tokens do.
fn zeroed<T: bytemuck::Pod>() -> &'static mut [T] {
    let values = bytemuck::zeroed_vec::<T>(SAMPLES + 64).leak();
    let start = values.as_ptr().align_offset(64);
    &mut values[start..][..SAMPLES]
}

fn main() {
    let (raw, voltages, calibrated) = (zeroed::<Ci8>(), zeroed::<Ci16>(), zeroed::<Ci8>());
    println!("instructions, channels: ns a sample, operations a ns, and those over the default's");
    for isa in Isa::available() {
        synthesize(isa, Noise { key: [1; 3], deviation: 16.0 }, &[], raw);
        let mut best = CHANNEL_COUNTS.map(|channels| (channels, f64::INFINITY));
        for _ in 0..ROUNDS {
            for (channels, nanoseconds) in &mut best {
                let (length, gains, start) =
                    (*channels * SPECTRA, vec![[0.05, 0.04]; *channels], Instant::now());
                for (block, out) in raw.chunks(length).zip(calibrated.chunks_mut(length)) {
                    let voltages = &mut voltages[..length];
                    channelize(isa, &block[..history_samples(*channels)], block, voltages);
                    black_box(power_sums(isa, voltages));
                    calibrate(isa, voltages, &gains, black_box(out));
                }
                *nanoseconds = nanoseconds.min(start.elapsed().as_secs_f64() * 1e9 / SAMPLES as f64);
            }
        }
        let rate = |&(channels, nanoseconds): &(usize, f64)| operations(channels) / nanoseconds;
        let usual = best.iter().find(|one| one.0 == CHANNELS).map(rate).expect("the default is among them");
        for one in &best {
            println!(
                "{:9}{:5}: {:6.3} {:6.1} {:5.2}",
                isa.name(),
                one.0,
                one.1,
                rate(one),
                rate(one) / usual
            );
        }
    }
}

//! Times the correlator and the beamformer at full size: `per_channel [THREADS] [RMS]...`.
//!
//! Each thread takes turns among eight channels, as a worker does, so that samples and sums come from memory. An
//! RMS of 0 stands for uniform samples at full scale. `KAHN_ISA` chooses the instruction set.

#[path = "../tests/array/mod.rs"]
mod array;

use std::sync::Barrier;
use std::time::{Duration, Instant};

use array::{Noise, slices};
use kahn_dsp::{Isa, SPECTRA, beamform, correlate};

const ANTENNAS: usize = 1200;
const BEAMS: usize = 32;
const CHANNELS: usize = 8;

/// The median seconds for a call of `work`, which is given a channel.
fn time(start: &Barrier, mut work: impl FnMut(usize)) -> f64 {
    (0..CHANNELS).for_each(&mut work);
    start.wait();
    let (began, mut calls) = (Instant::now(), Vec::new());
    while began.elapsed() < Duration::from_millis(400) {
        let call = Instant::now();
        work(calls.len() % CHANNELS);
        calls.push(call.elapsed());
    }
    calls.sort();
    calls[calls.len() / 2].as_secs_f64()
}

/// Seconds for a block in the correlator, a block in the beamformer, and a read-out.
fn measure(isa: Isa, rms: f32, start: &Barrier) -> [f64; 3] {
    let mut noise = Noise(1);
    let block = if rms > 0.0 { noise.gaussian(ANTENNAS, rms) } else { noise.uniform(ANTENNAS) };
    let blocks = vec![block; CHANNELS];
    let blocks: Vec<_> = blocks.iter().map(|block| slices(block)).collect();
    let weights = noise.weights(ANTENNAS * BEAMS);
    let len = correlate::sums_len(ANTENNAS);
    let mut memory = vec![0; CHANNELS * len + 15];
    // Pages that are first read are mapped twice, which interrupts every thread.
    std::hint::black_box(&mut memory).fill(0);
    let aligned = memory.as_ptr().align_offset(64);
    let mut states: Vec<_> = memory[aligned..].chunks_exact_mut(len).map(|sums| (sums, Vec::new())).collect();
    let mut powers = [0.0; BEAMS * beamform::POWERS];
    let mut visibilities = vec![[0.0; 2]; correlate::baseline_count(ANTENNAS)];
    [
        time(start, |channel| {
            let (sums, carries) = &mut states[channel];
            correlate::accumulate(isa, &blocks[channel], sums, carries);
        }),
        time(start, |channel| beamform::form_beams(isa, &blocks[channel], &weights, &mut powers)),
        time(start, |channel| {
            let (sums, carries) = &mut states[channel];
            correlate::read_out(ANTENNAS, sums, carries, &mut visibilities);
        }),
    ]
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let isa = Isa::selected()?;
    let mut arguments = std::env::args().skip(1);
    let threads = arguments.next().map_or(Ok(1), |threads| threads.parse())?;
    let levels: Vec<f32> = arguments.map(|rms| rms.parse()).collect::<Result<_, _>>()?;
    for &rms in if levels.is_empty() { &[10.0, 18.0, 0.0] } else { &levels[..] } {
        let start = Barrier::new(threads);
        let seconds: Vec<_> = std::thread::scope(|scope| {
            let running: Vec<_> = (0..threads).map(|_| scope.spawn(|| measure(isa, rms, &start))).collect();
            running.into_iter().map(|thread| thread.join().expect("a kernel panicked")).collect()
        });
        let [correlator, beams, read_out] = [0, 1, 2]
            .map(|kernel| threads as f64 / seconds.iter().map(|seconds| 1e-3 / seconds[kernel]).sum::<f64>());
        let rate = (threads * correlate::baseline_count(ANTENNAS) * SPECTRA) as f64 / correlator / 1e6;
        println!(
            "{} x {threads}, RMS {rms}: correlator {correlator:.2} ms ({rate:.1} G CMAC/s in all), \
             beams {beams:.2} ms, read-out {read_out:.2} ms",
            isa.name()
        );
    }
    Ok(())
}

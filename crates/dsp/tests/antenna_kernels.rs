//! The per-antenna kernels against plain versions, on every instruction set.

use std::f64::consts::TAU;

use kahn_dsp::*;
use rustfft::FftPlanner;
use rustfft::num_complex::Complex64;

const HISTORY: usize = history_samples(CHANNELS);

/// What `kernel` gives, after checking that every instruction set gives the same.
fn agreed<T: PartialEq>(kernel: impl Fn(Isa) -> T) -> T {
    let available = Isa::available();
    let portable = kernel(available[0]);
    for &isa in &available[1..] {
        assert!(kernel(isa) == portable, "{} differs from the portable path", isa.name());
    }
    portable
}

fn filled<T: Clone + Default + PartialEq>(length: usize, kernel: impl Fn(Isa, &mut [T])) -> Vec<T> {
    agreed(|isa| {
        let mut out = vec![T::default(); length];
        kernel(isa, &mut out);
        out
    })
}

/// A block with its history.
fn antenna(key: [u64; 3], deviation: f32, sources: &[Source]) -> Vec<Ci8> {
    filled(HISTORY + BLOCK_SAMPLES, |isa, out| synthesize(isa, Noise { key, deviation }, sources, out))
}

fn channels_of(samples: &[Ci8]) -> usize {
    samples.len() / (SPECTRA + TAPS - 1)
}

fn channelized(samples: &[Ci8]) -> Vec<Ci16> {
    let (history, block) = samples.split_at(history_samples(channels_of(samples)));
    filled(block.len(), |isa, out| channelize(isa, history, block, out))
}

fn kurtoses(samples: &[Ci8]) -> Vec<f64> {
    let voltages = channelized(samples);
    agreed(|isa| power_sums(isa, &voltages)).into_iter().map(PowerSums::kurtosis).collect()
}

fn complex(sample: &Ci8) -> Complex64 {
    Complex64::new(sample.re.into(), sample.im.into())
}

fn voltage(value: &Ci16) -> Complex64 {
    Complex64::new(value.re.into(), value.im.into())
}

fn mean(values: impl ExactSizeIterator<Item = f64>) -> f64 {
    let count = values.len() as f64;
    values.sum::<f64>() / count
}

/// A tone at a possibly fractional channel, clipped to 8 bits.
fn tone(channel: f64, amplitude: f64) -> Vec<Ci8> {
    (0..HISTORY + BLOCK_SAMPLES)
        .map(|n| Complex64::from_polar(amplitude, TAU * n as f64 * (channel - 128.0) / 256.0))
        .map(|value| Ci8 { re: value.re.round() as i8, im: value.im.round() as i8 })
        .collect()
}

/// The filter bank in `f64`, saturated like the real one.
fn plain_filter_bank(samples: &[Ci8]) -> Vec<Complex64> {
    let channels = channels_of(samples);
    let fft = FftPlanner::new().plan_fft_forward(channels);
    let window: Vec<_> =
        (0..TAPS * channels).map(|n| window(channels, n) * 16.0 / (channels as f64).sqrt()).collect();
    let mut out = vec![Complex64::ZERO; channels * SPECTRA];
    for spectrum in 0..SPECTRA {
        let mut points = vec![Complex64::ZERO; channels];
        for (n, weight) in window.iter().enumerate() {
            points[n % channels] += weight * complex(&samples[spectrum * channels + n]);
        }
        fft.process(&mut points);
        points.rotate_left(channels / 2);
        for (channel, point) in points.iter().enumerate() {
            let [re, im] = [point.re, point.im].map(|part| part.clamp(-32768.0, 32767.0));
            out[channel * SPECTRA + spectrum] = Complex64::new(re, im);
        }
    }
    out
}

#[test]
fn any_number_of_channels_agrees_with_a_plain_filter_bank_and_never_wraps() {
    for channels in CHANNEL_COUNTS {
        let length = history_samples(channels) + channels * SPECTRA;
        let noise = Noise { key: [1, 2, 3], deviation: 16.0 };
        let mut samples = vec![Ci8::default(); length.next_multiple_of(CHANNELS)];
        synthesize(Isa::available()[0], noise, &[], &mut samples);
        let (ours, plain) = (channelized(&samples[..length]), plain_filter_bank(&samples[..length]));
        let error =
            mean(ours.iter().zip(&plain).map(|(ours, plain)| (voltage(ours) - plain).norm_sqr() / 2.0));
        let gain = mean(ours.iter().map(|value| voltage(value).norm_sqr() / 2.0)).sqrt() / 16.0;
        assert!(
            error.sqrt() < 2.2 && (gain / f64::from(NOISE_GAIN) - 1.0).abs() < 0.01,
            "{channels}: {error}, {gain}"
        );

        let loudest = channelized(&vec![Ci8 { re: -128, im: 127 }; length])[channels / 2 * SPECTRA];
        assert!(loudest.re < -16_000 && loudest.im > 16_000, "{channels}: {loudest:?}");
    }
}

#[test]
fn the_filter_bank_agrees_with_a_plain_one_even_on_clipped_input() {
    let lowest = vec![Ci8 { re: -128, im: -128 }; HISTORY + BLOCK_SAMPLES];
    let noise = [0.7, 16.0, 127.0].map(|deviation| antenna([1, 2, 3], deviation, &[]));
    let square_waves = [128.3, 144.0, 160.0, 37.5, 201.0].map(|channel| tone(channel, 1e4));
    for samples in noise.iter().chain(&square_waves).chain([&lowest]) {
        let (ours, plain) = (channelized(samples), plain_filter_bank(samples));
        let errors = || ours.iter().zip(&plain).map(|(ours, plain)| (voltage(ours) - plain).norm());
        let (typical, worst) = (mean(errors().map(|e| e * e / 2.0)).sqrt(), errors().fold(0.0, f64::max));
        assert!(typical < 1.5 && worst < 15.0, "errors of {typical}, and {worst} at worst");
    }
}

#[test]
fn a_channel_is_flat_crosses_at_half_amplitude_and_leaks_little() {
    let decibels = |offset: f64| {
        let voltages = channelized(&tone(77.0 + offset, 120.0));
        let power = mean(voltages[77 * SPECTRA..][..SPECTRA].iter().map(|value| voltage(value).norm_sqr()));
        10.0 * (power / (120.0f64 * 256.0).powi(2)).log10()
    };
    for (offset, low, high) in
        [(0.0, -0.2, 0.2), (0.2, -0.7, 0.0), (0.5, -6.2, -5.8), (1.01, -200.0, -43.0), (2.13, -200.0, -65.0)]
    {
        for response in [decibels(offset), decibels(-offset)] {
            assert!((low..high).contains(&response), "{response} dB at {offset} channels");
        }
    }
}

#[test]
fn noise_has_gaussian_moments_and_the_stated_gain() {
    let samples = antenna([5, 0, 0], STREAM_DEVIATION, &[]);
    let parts: &[i8] = bytemuck::cast_slice(&samples);
    for (order, expected, tolerance) in [(1, 0.0, 0.006), (2, 1.0, 0.008), (3, 0.0, 0.02), (4, 3.0, 0.05)] {
        let moment =
            mean(parts.iter().map(|&part| f64::from(f32::from(part) / STREAM_DEVIATION).powi(order)));
        assert!((moment - expected).abs() < tolerance, "moment {order} is {moment}");
    }
    let deviation = mean(channelized(&samples).iter().map(|value| voltage(value).norm_sqr() / 2.0)).sqrt();
    assert!((deviation / f64::from(NOISE_GAIN * STREAM_DEVIATION) - 1.0).abs() < 0.005, "{deviation}");
}

#[test]
fn noise_is_uncorrelated_between_keys_and_at_every_lag() {
    let mut planner = FftPlanner::new();
    let fft = planner.plan_fft_forward(BLOCK_SAMPLES);
    let spectrum = |key, conjugate: bool| {
        let samples = antenna(key, 16.0, &[]);
        let mut values: Vec<_> = samples[..BLOCK_SAMPLES].iter().map(complex).collect();
        if conjugate {
            values.iter_mut().for_each(|value| *value = value.conj());
        }
        fft.process(&mut values);
        values
    };
    let first = spectrum([0, 0, 0], false);
    for key in [[0, 0, 0], [1, 0, 0], [0, 1, 0], [0, 0, 1]] {
        for conjugate in [false, true] {
            let mut lags: Vec<_> =
                first.iter().zip(spectrum(key, conjugate)).map(|(a, b)| a * b.conj()).collect();
            fft.process(&mut lags);
            // Chance gives a power of 1, and over 25 once in 10^11 lags; twice that against its own conjugate.
            let chance = (BLOCK_SAMPLES as f64).powi(3) * 512.0 * 512.0;
            let itself = key == [0, 0, 0];
            let peak = lags[usize::from(itself && !conjugate)..].iter().map(|lag| lag.norm_sqr() / chance);
            let peak = peak.fold(0.0, f64::max);
            assert!(peak > 5.0 && peak < 25.0, "{peak} against {key:?}");
        }
    }
}

#[test]
fn sources_are_weighted_summed_and_clipped() {
    let streams = [1, 2, 3].map(|stream| antenna([0, stream, 0], STREAM_DEVIATION, &[]));
    let weights = [[0.11, -0.07], [-0.3, 0.2], [0.0, -2.5]];
    let sources: Vec<_> =
        streams.iter().zip(weights).map(|(samples, weight)| Source { samples, weight }).collect();
    let (noise, out) = (antenna([9, 9, 9], 16.0, &[]), antenna([9, 9, 9], 16.0, &sources));
    for (n, sample) in out.iter().enumerate() {
        let weighted =
            |s: &Source| complex(&s.samples[n]) * Complex64::new(s.weight[0].into(), s.weight[1].into());
        let sum = complex(&noise[n]) + sources.iter().map(weighted).sum::<Complex64>();
        let error =
            Complex64::new(sum.re.clamp(-127.0, 127.0), sum.im.clamp(-127.0, 127.0)) - complex(sample);
        assert!(error.re.abs().max(error.im.abs()) < 1.1, "sample {n} is off by {error}");
    }
}

#[test]
fn overloading_clips_and_never_wraps() {
    let samples = vec![Ci8 { re: -128, im: 127 }; HISTORY + BLOCK_SAMPLES];
    let out = antenna([0; 3], 1e9, &[Source { samples: &samples, weight: [1e30, 0.0] }; 5]);
    assert!(out.iter().all(|&sample| sample == Ci8 { re: -127, im: 127 }));
}

#[test]
fn kurtosis_tells_noise_from_tones_and_bursts() {
    let quiet: Vec<_> = (0..8).flat_map(|block| kurtoses(&antenna([3, 0, block], 16.0, &[]))).collect();
    let centre = mean(quiet.iter().copied());
    let spread = mean(quiet.iter().map(|kurtosis| (kurtosis - centre).powi(2))).sqrt();
    assert!((centre - 1.0).abs() < 0.005 && (spread - 0.0625).abs() < 0.004, "{centre} ± {spread}");

    let (steady, mut burst) = (tone(40.0, 100.0), tone(200.0, 100.0));
    burst[BLOCK_SAMPLES / 20..].fill(Ci8::default());
    let sources = [&steady, &burst].map(|samples| Source { samples, weight: [0.05, 0.0] });
    for (channel, kurtosis) in kurtoses(&antenna([3, 1, 0], 16.0, &sources)).into_iter().enumerate() {
        let expected = match channel {
            40 => 0.0..0.3,
            200 => 3.0..20.0,
            _ => 0.7..1.4,
        };
        assert!(expected.contains(&kurtosis), "{kurtosis} in channel {channel}");
    }
}

/// Voltages over the whole range, with the lowest in channel 0 and silence in channel 1.
fn extreme_voltages() -> Vec<Ci16> {
    let halves = [0, 1].map(|half| antenna([7, half, 0], 90.0, &[])).concat();
    let mut voltages: Vec<Ci16> = bytemuck::pod_collect_to_vec(&halves[..2 * BLOCK_SAMPLES]);
    voltages[..SPECTRA].fill(Ci16 { re: i16::MIN, im: i16::MIN });
    voltages[SPECTRA..2 * SPECTRA].fill(Ci16::default());
    voltages
}

#[test]
fn power_sums_agree_with_plain_ones() {
    let voltages = extreme_voltages();
    let sums = agreed(|isa| power_sums(isa, &voltages));
    for (channel, sums) in voltages.chunks(SPECTRA).zip(&sums) {
        for (ours, order) in [(sums.power, 1), (sums.squared_power, 2)] {
            let plain: f64 = channel.iter().map(|value| voltage(value).norm_sqr().powi(order)).sum();
            assert!((f64::from(ours) - plain).abs() <= 1e-6 * plain, "{ours} for {plain}");
        }
    }
    assert_eq!(sums[1].kurtosis(), 0.0);
}

#[test]
fn calibration_rounds_to_even_clips_and_ignores_broken_gains() {
    let mut voltages = extreme_voltages();
    voltages[2 * SPECTRA..][..256].iter_mut().zip(-128..).for_each(|(value, re)| *value = Ci16 { re, im: 0 });
    let mut gains: Vec<_> = (0..CHANNELS).map(|c| [c as f32 * 3e-5, 0.003 - c as f32 * 2e-5]).collect();
    gains[..6].copy_from_slice(&[
        [16384.0; 2],
        [1.0; 2],
        [0.5, -1.5],
        [0.0; 2],
        [f32::NAN, 1.0],
        [1.0, 1e20],
    ]);
    let out = filled(BLOCK_SAMPLES, |isa, out| calibrate(isa, &voltages, &gains, out));
    gains[4..6].fill([0.0; 2]);
    for (n, (value, ours)) in voltages.iter().zip(out).enumerate() {
        let ([gain_re, gain_im], re, im) = (gains[n / SPECTRA], f32::from(value.re), f32::from(value.im));
        let product = [re * gain_re - im * gain_im, re * gain_im + im * gain_re];
        assert_eq!([ours.re, ours.im], product.map(|part| part.round_ties_even().clamp(-127.0, 127.0) as i8));
    }
}

/// The expected sums come from a NumPy version of the arithmetic that the kernels' documentation gives.
#[test]
fn the_bits_are_the_documented_ones() {
    fn checksum<T: Copy + Into<i64>>(parts: &[T]) -> i64 {
        parts.iter().zip(1..).map(|(&part, place)| part.into() * place).sum()
    }
    let stream = antenna([1, 2, 3], STREAM_DEVIATION, &[]);
    let samples = antenna([4, 5, 6], 16.0, &[Source { samples: &stream, weight: [0.75, -1.25] }]);
    assert_eq!(checksum::<i8>(bytemuck::cast_slice(&samples)), -6649037316);
    assert_eq!(checksum::<i16>(bytemuck::cast_slice(&channelized(&samples))), -106800686604);
}

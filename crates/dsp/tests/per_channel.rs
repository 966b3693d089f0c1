//! The correlator and the beamformer against plain 64-bit arithmetic, on every instruction set.

mod array;

use array::{Noise, block, slices};
use kahn_dsp::beamform::{POWERS, SPECTRA_PER_POWER, WEIGHT_SCALE, form_beams, form_stokes, quantize_weight};
use kahn_dsp::correlate::{accumulate, baseline_count, baseline_index, carries_len, read_out, sums_len};
use kahn_dsp::{Ci8, Isa, SPECTRA};
use rustfft::num_complex::Complex;

type Block = Vec<Vec<Ci8>>;

fn parts(x: Ci8) -> (i64, i64) {
    (x.re.into(), x.im.into())
}

fn exact_visibilities(block: &Block) -> Vec<[i64; 2]> {
    let baselines = block.iter().enumerate().flat_map(|(i, x)| block[..=i].iter().map(move |y| (x, y)));
    let add = |[re, im]: [i64; 2], (&x, &y): (&Ci8, &Ci8)| {
        let ((a, b), (c, d)) = (parts(x), parts(y));
        [re + a * c + b * d, im + b * c - a * d]
    };
    baselines.map(|(x, y)| x.iter().zip(y).fold([0, 0], add)).collect()
}

fn exact_powers(block: &Block, weights: &[Ci8]) -> Vec<f32> {
    let power = |weights: &[Ci8], time: usize| {
        let (re, im) = weights.iter().zip(block).fold((0, 0), |(re, im), (&weight, samples)| {
            let ((a, b), (c, d)) = (parts(weight), parts(samples[time]));
            (re + a * c - b * d, im + a * d + b * c)
        });
        re * re + im * im
    };
    let sum =
        |weights, first| (first..first + SPECTRA_PER_POWER).map(|time| power(weights, time)).sum::<i64>();
    let firsts = || (0..SPECTRA).step_by(SPECTRA_PER_POWER);
    weights
        .chunks(block.len())
        .flat_map(|weights| firsts().map(move |first| sum(weights, first) as f32))
        .collect()
}

/// Integrates `repeats` of `block` on every instruction set, and returns whether that needed carries.
fn check_correlator(case: &str, block: &Block, repeats: i64) -> bool {
    let antennas = block.len();
    let expected: Vec<_> =
        exact_visibilities(block).iter().map(|sum| sum.map(|part| (part * repeats) as f32)).collect();
    let mut first_state = None;
    for isa in Isa::available() {
        let case = format!("{case}, {antennas} antennas, {}", isa.name());
        let (mut sums, mut carries) = (vec![0; sums_len(antennas)], Vec::new());
        (0..repeats).for_each(|_| accumulate(isa, &slices(block), &mut sums, &mut carries));
        assert!([0, carries_len(antennas)].contains(&carries.len()), "{case}");
        // The state also has the low bits that rounding hides.
        let state = (sums.clone(), carries.clone());
        assert!(state == *first_state.get_or_insert_with(|| state.clone()), "state differs: {case}");

        let mut visibilities = vec![[f32::NAN; 2]; baseline_count(antennas)];
        read_out(antennas, &mut sums, &mut carries, &mut visibilities);
        assert!(visibilities == expected, "wrong visibilities: {case}");
        assert!(sums.iter().all(|&sum| sum == 0) && carries.is_empty(), "not reset: {case}");
    }
    first_state.is_some_and(|(_, carries)| !carries.is_empty())
}

fn check_beams(case: &str, block: &Block, weights: &[Ci8]) {
    let expected = exact_powers(block, weights);
    for isa in Isa::available() {
        let mut powers = vec![f32::NAN; weights.len() / block.len() * POWERS];
        form_beams(isa, &slices(block), weights, &mut powers);
        assert!(powers == expected, "wrong powers: {case}, {} antennas, {}", block.len(), isa.name());
    }
}

/// Samples drawn from the eight reflections of `[major, minor]`; each antenna keeps its own for `hold` samples.
fn corners(noise: &mut Noise, antennas: usize, [major, minor]: [i8; 2], hold: usize) -> Block {
    let mut sample = [0; 2];
    block(antennas, |_, time| {
        if time % hold == 0 {
            let signed =
                [major, minor].map(|part| if noise.below(2) == 0 { part } else { !part.wrapping_sub(1) });
            sample = if noise.below(2) == 0 { signed } else { [signed[1], signed[0]] };
        }
        sample
    })
}

/// Both sides of each limit at which a kernel changes its method, and the ends of the range.
const LIMITS: [[i8; 2]; 12] = [
    [52, 23],
    [53, 22],
    [52, 24],
    [38, 37],
    [38, 38],
    [104, 23],
    [105, 22],
    [64, 63],
    [64, 64],
    [127, 127],
    [-128, 127],
    [-128, -128],
];

#[test]
fn a_baseline_is_the_later_antenna_times_the_conjugate_of_the_earlier() {
    let block = block(3, |antenna, _| [[1, 0], [0, 2], [3, 0]][antenna]);
    let (mut sums, mut carries, mut visibilities) = (vec![0; sums_len(3)], Vec::new(), [[0.0; 2]; 6]);
    accumulate(Isa::selected().unwrap(), &slices(&block), &mut sums, &mut carries);
    read_out(3, &mut sums, &mut carries, &mut visibilities);
    assert_eq!(visibilities[baseline_index(1, 0)], [0.0, 2048.0]);
    assert_eq!(visibilities[baseline_index(2, 1)], [0.0, -6144.0]);
}

#[test]
fn any_number_of_antennas_and_beams_is_exact_at_any_level() {
    let mut noise = Noise(1);
    for (antennas, beams) in [(1, 1), (2, 0), (15, 17), (16, 16), (17, 3), (33, 32), (49, 33), (101, 5)] {
        let weights = noise.weights(antennas * beams);
        let levels = [0.0, 3.0, 10.0, 14.0, 18.0, 30.0, 60.0];
        let mut cases: Vec<_> =
            levels.map(|rms| (format!("RMS {rms}"), noise.gaussian(antennas, rms))).into();
        cases.push(("uniform".into(), noise.uniform(antennas)));
        for (case, block) in &cases {
            assert!(!check_correlator(case, block, 2));
            check_beams(case, block, &weights);
        }
    }
}

#[test]
fn stokes_parameters_are_exact() {
    let (mut noise, antennas, beams) = (Noise(5), 19, 17);
    let (blocks, weights) =
        ([(); 2].map(|()| noise.uniform(antennas)), [(); 2].map(|()| noise.weights(antennas * beams)));
    let voltage = |side: usize, beam: usize, time: usize| {
        let wide = |value: Ci8| Complex::<i64>::new(value.re.into(), value.im.into());
        let terms = blocks[side].iter().zip(&weights[side][beam * antennas..]);
        terms.map(|(row, &weight)| wide(row[time]) * wide(weight)).sum::<Complex<i64>>()
    };
    let expected = |index: usize| {
        let (parameter, beam, value) = (index / (beams * POWERS), index / POWERS % beams, index % POWERS);
        let term = |time| {
            let (x, y) = (voltage(0, beam, time), voltage(1, beam, time));
            let crossed = x * y.conj();
            [x.norm_sqr() + y.norm_sqr(), x.norm_sqr() - y.norm_sqr(), 2 * crossed.re, 2 * crossed.im]
                [parameter]
        };
        (16 * value..16 * (value + 1)).map(term).sum::<i64>() as f32
    };
    let expected: Vec<_> = (0..4 * beams * POWERS).map(expected).collect();
    for isa in Isa::available() {
        let mut stokes = vec![f32::NAN; expected.len()];
        form_stokes(isa, [&slices(&blocks[0]), &slices(&blocks[1])], [&weights[0], &weights[1]], &mut stokes);
        assert!(stokes == expected, "{}", isa.name());
    }
}

#[test]
fn a_full_array_with_outliers_is_exact() {
    let mut noise = Noise(2);
    let mut block = noise.gaussian(1201, 11.0);
    for _ in 0..40 {
        let outlier = noise.uniform(1)[0][0];
        block[noise.below(1201) as usize][noise.below(SPECTRA as u64) as usize] = outlier;
    }
    check_correlator("outliers", &block, 1);
    check_beams("outliers", &block, &noise.weights(1201 * 32));
}

#[test]
fn samples_and_weights_at_the_limits_are_exact() {
    let mut noise = Noise(3);
    for limit in LIMITS {
        for hold in [1, SPECTRA] {
            let (case, block) = (format!("{limit:?} held for {hold}"), corners(&mut noise, 51, limit, hold));
            check_correlator(&case, &block, 1);
            for weight_limit in [[52, 23], [38, 37], [127, 127], [-128, -128]] {
                let weights = corners(&mut noise, 1, weight_limit, if hold == 1 { 1 } else { 51 });
                check_beams(&case, &block, &weights[0][..51 * 9]);
            }
        }
    }
}

/// Steady signals meet the Cauchy-Schwarz bound, so they overflow a 16-bit sum that is let run too long.
#[test]
fn steady_signals_of_every_small_size_are_exact() {
    let mut noise = Noise(4);
    for major in 1..=52 {
        for minor in [0, major / 2, major.min(75 - major)] {
            let (case, steady) =
                (format!("{major}, {minor}"), corners(&mut noise, 19, [major, minor], SPECTRA));
            check_correlator(&case, &steady, 1);
        }
        let coherent = block(300, |_, _| [major / 2, major / 2]);
        check_beams(&major.to_string(), &coherent, &[Ci8 { re: major, im: 0 }; 300]);
    }
}

/// A short burst has little energy, so only its size can keep it from a method whose products would saturate.
#[test]
fn short_bursts_of_every_size_are_exact() {
    let mut noise = Noise(6);
    for size in 40..=127 {
        for times in [&[0, 1, 4, 5][..], &[2, 6], &[14, 15], &[1023]] {
            let steady = corners(&mut noise, 35, [size, size / 4], SPECTRA);
            let sample = |antenna: usize| bytemuck::cast(steady[antenna][0]);
            let burst =
                block(35, |antenna, time| if times.contains(&time) { sample(antenna) } else { [0; 2] });
            check_correlator(&format!("{size} at {times:?}"), &burst, 1);
        }
    }
}

#[test]
fn a_long_integration_at_full_scale_is_exact() {
    let mut noise = Noise(5);
    for (limit, repeats) in [([127, 127], 96), ([-128, -128], 300), ([127, 101], 1000)] {
        assert!(check_correlator("full scale", &corners(&mut noise, 19, limit, SPECTRA), repeats));
    }
    check_beams("full scale", &block(1200, |_, _| [-128, -128]), &[Ci8 { re: 127, im: -127 }; 1200]);
}

#[test]
fn weights_are_rounded_and_clamped() {
    assert_eq!(quantize_weight(0.51, -3.0), Ci8 { re: 27, im: -WEIGHT_SCALE });
}

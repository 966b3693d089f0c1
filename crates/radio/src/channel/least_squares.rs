//! Finds the gains `g` that best fit `V[i][j] = n[i][j] g[i] conj(g[j]) M[i][j]`, where `M` is the model's
//! visibility for one block and `n` counts the blocks that both antennas had.
//!
//! Each round solves every antenna's gain with the others held fixed. Sums run in [`LANES`] fixed lanes, which
//! the compiler may put in vectors of any width without changing a bit.

use std::array::from_fn;
use std::cell::RefCell;

use kahn_dsp::correlate::{baseline_count, baseline_index};
use num_complex::Complex32;

use crate::elements::Presence;

/// Each round cuts the error by about the second source's flux over the first's.
const ROUNDS: usize = 8;

/// With fewer, the gains' amplitudes are not determined.
const FEWEST_ANTENNAS: usize = 3;

const LANES: usize = 8;
type Lanes = [f32; LANES];

/// One source's voltage at each antenna, so scaled that `v[i] conj(v[j])` is its visibility for one block.
pub type ModelSource = Vec<Complex32>;

/// A complex and a real number for each of [`LANES`] antennas. For a run of baselines they are `V conj(M)` and
/// `n |M|^2`; for gains, `g` and `|g|^2`; for a round's sums, the numerator and the denominator.
#[derive(Clone, Copy, Default)]
struct Terms {
    re: Lanes,
    im: Lanes,
    power: Lanes,
}

thread_local! {
    /// The baselines below the diagonal, row by row, each row padded with zeros to whole lanes.
    static BASELINES: RefCell<Vec<Terms>> = const { RefCell::new(Vec::new()) };
}

/// The most that [`solve`] keeps allocated in each thread that calls it.
pub fn scratch_bytes(antennas: usize) -> usize {
    (baseline_count(antennas) / LANES + antennas) * size_of::<Terms>()
}

/// The gains, up to a common phase. An antenna that cannot be solved gets 0.
pub fn solve(measured: &[Complex32], presence: &[Presence], model: &[ModelSource]) -> Vec<Complex32> {
    let is_present = |&presence: &Presence| presence.shared_with(presence) > 0;
    if presence.iter().filter(|presence| is_present(presence)).count() < FEWEST_ANTENNAS {
        return vec![Complex32::ZERO; presence.len()];
    }
    let start = presence.iter().map(|presence| Complex32::from(f32::from(is_present(presence)))).collect();
    BASELINES.with_borrow_mut(|baselines| {
        weigh(measured, presence, model, baselines);
        (0..ROUNDS).fold(start, |gains: Vec<_>, _| improve(baselines, &gains))
    })
}

fn in_lanes(values: &[Complex32]) -> impl Iterator<Item = Terms> {
    values.chunks(LANES).map(|values| {
        let mut padded = [Complex32::ZERO; LANES];
        padded[..values.len()].copy_from_slice(values);
        Terms { re: padded.map(|z| z.re), im: padded.map(|z| z.im), power: padded.map(|z| z.norm_sqr()) }
    })
}

fn weigh(measured: &[Complex32], presence: &[Presence], model: &[ModelSource], baselines: &mut Vec<Terms>) {
    let columns: Vec<Vec<Terms>> = model.iter().map(|source| in_lanes(source).collect()).collect();
    // Neighbours mostly have the same blocks, so their counts are worked out again only when that changes.
    let mut shared = vec![[0.0; LANES]; presence.len().div_ceil(LANES)];
    let mut counted = Vec::<(Presence, Vec<Lanes>)>::new();
    baselines.clear();
    baselines.reserve_exact(scratch_bytes(presence.len()) / size_of::<Terms>());
    for (row, &own) in presence.iter().enumerate() {
        let known = counted.iter().position(|(presence, _)| *presence == own).unwrap_or_else(|| {
            for (count, &other) in shared.as_flattened_mut().iter_mut().zip(presence) {
                *count = own.shared_with(other) as f32;
            }
            counted.truncate(LANES);
            counted.push((own, shared.clone()));
            counted.len() - 1
        });
        for (run, visibility) in in_lanes(&measured[baseline_index(row, 0)..][..row]).enumerate() {
            let (mut re, mut im) = ([0.0; LANES], [0.0; LANES]);
            for (source, columns) in model.iter().zip(&columns) {
                let (own, other) = (source[row], &columns[run]);
                re = from_fn(|lane| re[lane] + (own.re * other.re[lane] + own.im * other.im[lane]));
                im = from_fn(|lane| im[lane] + (own.im * other.re[lane] - own.re * other.im[lane]));
            }
            let blocks = counted[known].1[run];
            baselines.push(Terms {
                re: from_fn(|lane| visibility.re[lane] * re[lane] + visibility.im[lane] * im[lane]),
                im: from_fn(|lane| visibility.im[lane] * re[lane] - visibility.re[lane] * im[lane]),
                power: from_fn(|lane| blocks[lane] * (re[lane] * re[lane] + im[lane] * im[lane])),
            });
        }
        if let Some(last) = baselines.last_mut().filter(|_| row % LANES > 0) {
            last.power[row % LANES..].fill(0.0);
        }
    }
}

fn improve(mut baselines: &[Terms], gains: &[Complex32]) -> Vec<Complex32> {
    let columns: Vec<Terms> = in_lanes(gains).collect();
    let mut sums = vec![Terms::default(); columns.len()];
    for (row, &gain) in gains.iter().enumerate() {
        let row_baselines = baselines.split_off(..row.div_ceil(LANES)).expect("every row is there");
        let own = add_row(row_baselines, gain, &columns, &mut sums);
        let (sum, lane) = (&mut sums[row / LANES], row % LANES);
        sum.re[lane] += own.re.iter().sum::<f32>();
        sum.im[lane] += own.im.iter().sum::<f32>();
        sum.power[lane] += own.power.iter().sum::<f32>();
    }
    let fitted = |antenna: usize| match (&sums[antenna / LANES], antenna % LANES) {
        (sum, lane) if sum.power[lane] > 0.0 => Complex32::new(sum.re[lane], sum.im[lane]) / sum.power[lane],
        _ => Complex32::ZERO,
    };
    let improved: Vec<Complex32> = (0..gains.len()).map(fitted).collect();
    // Gains that are all too large give ones that are too small by the same factor: take the geometric mean.
    let power = |gains: &[Complex32]| gains.iter().map(Complex32::norm_sqr).sum::<f32>();
    let scale = if power(&improved) > 0.0 { (power(gains) / power(&improved)).sqrt().sqrt() } else { 0.0 };
    improved.into_iter().map(|gain| gain * scale).collect()
}

/// Adds a row's baselines to the sums of the antennas in its columns, and returns the sums for its own.
fn add_row(baselines: &[Terms], gain: Complex32, columns: &[Terms], sums: &mut [Terms]) -> Terms {
    let (mut own, power) = (Terms::default(), gain.norm_sqr());
    for ((baseline, other), sum) in baselines.iter().zip(columns).zip(sums) {
        for lane in 0..LANES {
            let (re, im) = (baseline.re[lane], baseline.im[lane]);
            own.re[lane] += re * other.re[lane] - im * other.im[lane];
            own.im[lane] += re * other.im[lane] + im * other.re[lane];
            own.power[lane] += baseline.power[lane] * other.power[lane];
            sum.re[lane] += re * gain.re + im * gain.im;
            sum.im[lane] += re * gain.im - im * gain.re;
            sum.power[lane] += baseline.power[lane] * power;
        }
    }
    own
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_finds_gains_of_any_phase_from_baselines_of_uneven_weight() {
        const ANTENNAS: usize = 45;
        let scattered = |step: f32| (0..ANTENNAS).map(move |n| Complex32::cis(step * (n * n) as f32));
        let model =
            [scattered(0.7).map(|v| v * 3.0).collect(), scattered(1.9).map(|v| v * 1.5).collect::<Vec<_>>()];
        let gains: Vec<_> =
            scattered(2.3).enumerate().map(|(n, gain)| gain * (0.5 + n as f32 / 40.0)).collect();
        // Antenna 0 has no block at all, and the others have more patterns than `weigh` remembers.
        let presence: Vec<_> = (0..ANTENNAS as u64).map(|n| Presence([n % 20 * 37, n])).collect();
        let pairs = (0..ANTENNAS).flat_map(|i| (0..=i).map(move |j| (i, j)));
        let measured = pairs.map(|(i, j)| {
            let sky: Complex32 = model.iter().map(|source| source[i] * source[j].conj()).sum();
            gains[i] * gains[j].conj() * sky * presence[i].shared_with(presence[j]) as f32
        });

        let solved = solve(&measured.collect::<Vec<_>>(), &presence, &model);
        assert_eq!(solved[0], Complex32::ZERO);
        let turn = Complex32::cis((gains[1] / solved[1]).arg());
        for (solved, gain) in solved.iter().zip(&gains).skip(1) {
            assert!((solved * turn - gain).norm() < 0.01, "{} for {gain}", solved * turn);
        }
    }
}

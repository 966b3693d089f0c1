//! How firmly the baselines tie each antenna to the others.
//!
//! The rounds of a fit hold all gains but one fixed. So they neither see nor mend an error that a cluster of antennas
//! shares, when the model has little on the baselines that leave it. This solves for whole groups at once, in `f64`.
//!
//! The symbols are those of `least_squares`. `T / D[i]` holds the other gains fixed, and `ratio` is what
//! their errors multiply it by. It comes from the inverse of the fit's normal matrices for phases and for
//! amplitudes. Phases count from those of the antennas that are firmly tied to the one that is best known and
//! best fitted. With over 64 antennas, those that are firmly tied to each other count as one. The same matrix
//! turns clusters that the rounds have left over 0.001 radians from their best phase, and the rounds then run
//! again. If the others add a relative variance `s` of over 0.16, the antenna has no fit. That is the case of
//! a far cluster when the calibrator's delay leaves nothing between it and the rest. Otherwise, if `ratio` is
//! over 2, `u` is multiplied by `1 + s / 2`, so that scattered phases average to the true gain.

use num_complex::Complex64;

/// Up to this many antennas, each is a group of its own.
const MOST_SINGLES: usize = 64;
const MOST_GROUPS: usize = 128;

/// An antenna joins a leader's group if their baseline has this share of an even weight.
const JOINING: f64 = 0.1;

/// A faint prior on the phase that all share, which keeps the matrices regular.
const PRIOR: f64 = 0.25;

/// Groups are turned for as long as one whose phase means something is further than this from where it fits best.
const LEAST_TURN: f64 = 1e-3;
const MOST_TURNS: usize = 24;

/// The most bytes that [`Ties::new`] allocates.
pub fn scratch_bytes(antennas: usize) -> usize {
    antennas.min(MOST_GROUPS).pow(2) * 8 * size_of::<f64>()
}

/// One baseline under the fitted gains, in units of its noise's variance.
#[derive(Clone, Copy, Default)]
pub struct Tie {
    /// The visibility times the conjugate of what is expected.
    pub product: Complex64,
    /// The square of what is expected.
    pub weight: f64,
}

/// What the baselines between groups add to each antenna's fit.
pub struct Ties {
    /// The relative variance, if the others' errors are counted too.
    pub variances: Vec<f64>,
    /// What to multiply each gain by, if any group is not where it fits best.
    pub turns: Option<Vec<Complex64>>,
}

impl Ties {
    /// `totals` sums each antenna's weights, and `tie(i, j)` is for `j < i`. The phase that errors are counted from is
    /// that of the antennas that are firmly tied to `anchor`.
    pub fn new(totals: &[f64], anchor: usize, tie: impl Fn(usize, usize) -> Tie) -> Self {
        let group_of = groups(totals, |i, j| tie(i.max(j), i.min(j)).weight);
        let count = group_of.iter().flatten().max().map_or(0, |last| last + 1);
        let members =
            || group_of.iter().enumerate().filter_map(|(antenna, group)| Some((antenna, (*group)?)));
        if count < 2 {
            return Self { variances: vec![0.0; totals.len()], turns: None };
        }
        let (mut sizes, mut between) = (vec![0.0; count], vec![vec![Tie::default(); count]; count]);
        for (i, own) in members() {
            sizes[own] += 1.0;
            for (j, other) in members().take_while(|&(j, _)| j < i) {
                let (sum, tie) = (&mut between[own][other], tie(i, j));
                *sum = Tie { product: sum.product + tie.product, weight: sum.weight + tie.weight };
            }
        }
        let both_ways = |a: usize, b: usize| Tie {
            product: between[a][b].product + between[b][a].product.conj(),
            weight: between[a][b].weight + between[b][a].weight,
        };
        // A baseline measures the difference of two phases, and the sum of two amplitudes' logarithms.
        let [phases, amplitudes] = [-1.0, 1.0].map(|sign| {
            let row = |a: usize| {
                let mut row = Vec::from_iter((0..count).map(|b| 2.0 * both_ways(a, b).weight));
                let total: f64 = row.iter().sum();
                row.iter_mut().for_each(|weight| *weight *= sign);
                row[a] += total + PRIOR / count as f64;
                row
            };
            inverse((0..count).map(row).collect())
        });

        let home = group_of[anchor].expect("the anchor has weight");
        let from_home = |a: usize| phases[a][a] - 2.0 * phases[a][home] + phases[home][home];
        let says = Vec::from_iter((0..count).map(|a| sizes[a] / from_home(a).max(2.0 / totals[anchor])));
        let mean = |row: &[f64]| dot(row, &says) / says.iter().sum::<f64>();
        let with_mean = Vec::from_iter(phases.iter().map(|row| mean(row)));
        let of_mean = mean(&with_mean);
        let of_phase = Vec::from_iter((0..count).map(|a| phases[a][a] - 2.0 * with_mean[a] + of_mean));

        let (mut turns, mut is_turned) = (vec![Complex64::ONE; count], false);
        for _ in 0..MOST_TURNS {
            let pull = |a: usize, b: usize| 2.0 * (both_ways(a, b).product * turns[a].conj() * turns[b]).im;
            let pulls = Vec::from_iter((0..count).map(|a| (0..count).map(|b| pull(a, b)).sum::<f64>()));
            let mut steps = Vec::from_iter(phases.iter().map(|row| dot(row, &pulls)));
            let shared = mean(&steps);
            steps.iter_mut().for_each(|step| *step -= shared);
            if !steps.iter().zip(&of_phase).any(|(step, &variance)| step.abs() > LEAST_TURN && variance < 1.0)
            {
                break;
            }
            for (turn, step) in turns.iter_mut().zip(steps) {
                *turn *= Complex64::new(1.0, step) / (1.0 + step * step).sqrt();
            }
            is_turned = true;
        }

        let variance = |(group, total): (&Option<usize>, &f64)| {
            group.map_or(0.0, |a| of_phase[a] + amplitudes[a][a] + (1.0 - 1.0 / sizes[a]) / total)
        };
        let turn = |group: &Option<usize>| group.map_or(Complex64::ONE, |group| turns[group]);
        Self {
            variances: group_of.iter().zip(totals).map(variance).collect(),
            turns: is_turned.then(|| group_of.iter().map(turn).collect()),
        }
    }
}

/// Each antenna's group, or none if it has no weight. The best antenna that has no group yet leads the next.
fn groups(totals: &[f64], weight: impl Fn(usize, usize) -> f64) -> Vec<Option<usize>> {
    let mut antennas = Vec::from_iter((0..totals.len()).filter(|&antenna| totals[antenna] > 0.0));
    antennas.sort_by(|&a, &b| totals[b].total_cmp(&totals[a]));
    let (mut group_of, mut leaders) = (vec![None; totals.len()], Vec::<usize>::new());
    let (all, may_join) = (totals.iter().sum::<f64>(), antennas.len() > MOST_SINGLES);
    for antenna in antennas {
        let share =
            |group: usize| weight(antenna, leaders[group]) * all / (totals[antenna] * totals[leaders[group]]);
        let mut known = 0..if may_join { leaders.len() } else { 0 };
        group_of[antenna] = known.clone().find(|&group| share(group) >= JOINING).or_else(|| {
            if leaders.len() < MOST_GROUPS {
                None
            } else {
                known.by_ref().max_by(|&a, &b| share(a).total_cmp(&share(b)))
            }
        });
        if group_of[antenna].is_none() {
            group_of[antenna] = Some(leaders.len());
            leaders.push(antenna);
        }
    }
    group_of
}

fn dot(one: &[f64], other: &[f64]) -> f64 {
    one.iter().zip(other).map(|(one, other)| one * other).sum()
}

/// Of a positive definite matrix, by Gauss and Jordan. A library would choose its order of sums by the CPU.
fn inverse(mut rows: Vec<Vec<f64>>) -> Vec<Vec<f64>> {
    for step in 0..rows.len() {
        let mut pivot = std::mem::take(&mut rows[step]);
        let scale = 1.0 / std::mem::replace(&mut pivot[step], 1.0);
        pivot.iter_mut().for_each(|value| *value *= scale);
        for row in rows.iter_mut().filter(|row| !row.is_empty()) {
            let factor = std::mem::take(&mut row[step]);
            row.iter_mut().zip(&pivot).for_each(|(value, pivot)| *value -= factor * pivot);
        }
        rows[step] = pivot;
    }
    rows
}

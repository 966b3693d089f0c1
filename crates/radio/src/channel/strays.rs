//! Antennas that no gain makes fit the model, as when two have changed places. They spoil the fit of a small array as
//! interference does, so they are told by what the applied gains leave of each baseline, which takes no fit.

use super::least_squares::Sums;
use super::solution::Solution;

/// An antenna's baselines may leave this many times their variance: twice their errors.
const MOST_RESIDUAL: f64 = 4.0;

/// Baselines that leave up to this many times their variance, on average, show the sky that the model has.
const SAME_SKY: f64 = 2.0;

/// Under another sky, an antenna's baselines may leave this many times what those of the better half of the array do.
const OTHER_SKY: f64 = 3.0;

/// An antenna that fits worst of those that are left, with the mean residual of its baselines to them, and of all theirs.
struct Rank {
    antenna: usize,
    own: f64,
    all: f64,
}

/// Which antennas must go, so that the solved gains of the rest fit as well as fits have lately done (`usual_misfit`).
///
/// If the array's power has changed, by the factor `level`, so may the sky have. It has not if half of the antennas show
/// the model, as it is or at that level. Otherwise only those go that stand out from the rest.
pub fn strays(sums: &Sums, applied: &[Solution], usual_misfit: f32, level: Option<f32>) -> Vec<bool> {
    let ranks = |level| worst_first(sums, applied, usual_misfit, level);
    let over = |ranks: &[Rank], limit| ranks.iter().take_while(|it| it.own > limit).count();
    let is_same_sky = |ranks: &[Rank]| {
        let gone = over(ranks, MOST_RESIDUAL);
        2 * gone <= ranks.len() && ranks.get(gone).is_none_or(|it| it.all <= SAME_SKY)
    };
    let plain = ranks(1.0);
    let limit = match level {
        Some(level) if !is_same_sky(&plain) && !is_same_sky(&ranks(level)) => {
            MOST_RESIDUAL.max(OTHER_SKY * plain[plain.len() / 2].all)
        }
        _ => MOST_RESIDUAL,
    };
    let mut must_go = vec![false; applied.len()];
    plain[..over(&plain, limit)].iter().for_each(|it| must_go[it.antenna] = true);
    must_go
}

/// The antennas with a solved gain and a baseline, judged by `level` times the model.
fn worst_first(sums: &Sums, applied: &[Solution], usual_misfit: f32, level: f32) -> Vec<Rank> {
    let baselines = sums.residuals(level);
    let residual = |i: usize, j: usize| {
        let (square, strength) = baselines(i, j)?;
        let [one, other] = [i, j].map(|at| applied[at].quality.error * applied[at].quality.error);
        Some(square / (usual_misfit + strength * (one + other)))
    };
    let mut kept = Vec::from_iter((0..applied.len()).filter(|&at| applied[at].quality.is_solved()));
    // Each antenna's sum of residuals with those that are kept, and their number.
    let mut totals = vec![(0.0, 0); applied.len()];
    for &own in &kept {
        let residuals = kept.iter().filter_map(|&other| residual(own, other));
        totals[own] = residuals.fold((0.0, 0), |(sum, count), it| (sum + f64::from(it), count + 1));
    }
    kept.retain(|&at| totals[at].1 > 0);
    let mean = |(sum, count): (f64, i32)| sum / f64::from(count.max(1));
    let mut ranks = Vec::new();
    while let Some(&worst) = kept.iter().max_by(|&&a, &&b| mean(totals[a]).total_cmp(&mean(totals[b]))) {
        let all = kept.iter().fold((0.0, 0), |all, &at| (all.0 + totals[at].0, all.1 + totals[at].1));
        ranks.push(Rank { antenna: worst, own: mean(totals[worst]), all: mean(all) });
        kept.retain(|&at| at != worst);
        for &own in &kept {
            if let Some(residual) = residual(own, worst) {
                totals[own] = (totals[own].0 - f64::from(residual), totals[own].1 - 1);
            }
        }
    }
    ranks
}

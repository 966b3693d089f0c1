//! Antennas that no gain makes fit the model, as when two have changed places. They spoil the fit of a small array as
//! interference does, so they are told by what the applied gains leave of each baseline, which takes no fit.

use super::least_squares::Sums;
use super::solution::Solution;

/// An antenna's baselines may leave this many times their variance: twice their errors.
const MOST_RESIDUAL: f32 = 4.0;

/// Baselines that leave up to this many times their variance, on average, show the sky that the model has.
const SAME_SKY: f64 = 2.0;

/// Which antennas must go, so that the solved gains of the rest fit as well as fits have lately done (`usual_misfit`).
///
/// If the array's `power_changed`, so may the sky have. Then none is to blame, unless half of them show the same sky.
pub fn strays(sums: &Sums, applied: &[Solution], usual_misfit: f32, power_changed: bool) -> Vec<bool> {
    let baselines = sums.residuals();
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
    let (judged, mut must_go) = (kept.len(), vec![false; applied.len()]);
    loop {
        let mean = |at: usize| totals[at].0 / f64::from(totals[at].1.max(1));
        let worst = kept.iter().copied().max_by(|&a, &b| mean(a).total_cmp(&mean(b)));
        let Some(worst) = worst.filter(|&at| mean(at) > MOST_RESIDUAL.into()) else { break };
        kept.retain(|&at| at != worst);
        must_go[worst] = true;
        for &own in &kept {
            if let Some(residual) = residual(own, worst) {
                totals[own] = (totals[own].0 - f64::from(residual), totals[own].1 - 1);
            }
        }
    }
    let (sum, count) = kept.iter().fold((0.0, 0), |all, &at| (all.0 + totals[at].0, all.1 + totals[at].1));
    if power_changed && (2 * kept.len() < judged || sum > SAME_SKY * f64::from(count)) {
        must_go.fill(false);
    }
    must_go
}

//! Antennas that no gain makes fit the model, as when two have changed places, or a source that it lacks lights up. Either spoils the
//! fit of a small array, so they are told by what the applied gains leave of each baseline, which takes no fit.
//!
//! If the median misfit is over 4, each baseline of two solved gains is compared with the model. Its squared
//! residual counts in units of its noise times the last misfit taken in (at least 1), plus the gains' stated
//! variances. The antenna with the highest mean is left out, again and again, until no mean is over 4. Those
//! left out have no weight, and keep their visibilities.

use super::least_squares::Sums;
use super::solution::Solution;

/// An antenna's baselines may leave this many times their variance: twice their errors.
pub const MOST_RESIDUAL: f64 = 4.0;

/// Which antennas must go, so that the solved gains of the rest fit as well as fits have lately done (`usual_misfit`).
pub fn strays(sums: &Sums, applied: &[Solution], usual_misfit: f32) -> Vec<bool> {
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
    let mean = |(sum, count): (f64, i32)| sum / f64::from(count.max(1));
    let mut must_go = vec![false; applied.len()];
    while let Some(&worst) = kept.iter().max_by(|&&a, &&b| mean(totals[a]).total_cmp(&mean(totals[b]))) {
        if mean(totals[worst]) <= MOST_RESIDUAL {
            break;
        }
        must_go[worst] = true;
        kept.retain(|&at| at != worst);
        for &own in &kept {
            if let Some(residual) = residual(own, worst) {
                totals[own] = (totals[own].0 - f64::from(residual), totals[own].1 - 1);
            }
        }
    }
    must_go
}

//! The fits of version 2 of the solver, for the replay after an upgrade. No bit of what this gives may change.

use super::*;

pub fn fits(measured: &[Complex32], presence: &[Presence], model: &[ModelSource]) -> Vec<Option<Fit>> {
    let unfitted = |(antenna, &own): (usize, &Presence)| {
        let power =
            measured[baseline_index(antenna, antenna)].re / (own.shared_with(own) as f32 * BLOCK_FLUX);
        (power > 0.0).then_some(Fit { power, ..Fit::NONE })
    };
    let mut fits: Vec<_> = presence.iter().enumerate().map(unfitted).collect();
    let present = fits.iter().flatten().count();
    if present < FEWEST_ANTENNAS || model.is_empty() {
        return fits;
    }
    let weights: Vec<_> = fits.iter().map(|fit| fit.map_or(0.0, |fit| 1.0 / fit.power)).collect();
    let start = fits.iter().map(|fit| Complex32::from(fit.map_or(0.0, |fit| fit.power.sqrt()))).collect();
    let (squares, (sums, change)) = SUMS.with_borrow_mut(|Sums { baselines, .. }| {
        baselines.clear();
        (weigh(measured, presence, &weights, model, baselines), settle(baselines, start))
    });

    let freedom = present as f32 - 3.0 + 1.0 / present as f32;
    for ((fit, (numerator, denominator)), square) in fits.iter_mut().zip(sums).zip(squares) {
        if let Some(fit) = fit.as_mut().filter(|_| denominator > 0.0) {
            fit.gain = numerator / denominator;
            fit.misfit = (square - fit.gain.norm_sqr() * denominator).max(0.0) / (freedom * THERMAL);
            let unsettled = STEPS_LEFT * STEPS_LEFT * change * fit.gain.norm_sqr();
            fit.variance = fit.misfit.max(1.0) * THERMAL / denominator + unsettled;
        }
    }
    fits
}

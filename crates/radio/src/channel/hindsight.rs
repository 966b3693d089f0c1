//! Whether the gains that were applied to an integration were right, going by that integration's own fit.
//!
//! An applied gain that had weight 1 and a finite error was *wrong* if its integration's own fit, turned by
//! the phase that the antennas share, differs from it by over 20% and by over five standard errors of the two
//! together (seven, if its own error was over 10%). With under three usable fits, only amplitudes are
//! compared. It is *doubtful* if the difference is over 10% and 3.5 errors (or seven) in quadrature. That
//! takes its weight but keeps its visibilities.
//!
//! **The check** covers solved gains, unless the median misfit is over 4. It takes `u` with `e` at 1 for
//! antennas that are solved and not doubtful, and at 0 for others. Its error includes the gain's stated one,
//! and is at least a fifteenth of `|u - 1|`. The error is kept in eighths of an octave, and `u - 1` in
//! eighths of the error. The **bound** is the two in quadrature.

use num_complex::Complex32;

use super::estimates::{GOOD, is_usable, phase_of};
use super::least_squares::{FEWEST_ANTENNAS, Fit};
use super::solution::Solution;
use crate::elements::Quality;

/// A gain that is off by less than this share still leaves visibilities that are of use.
pub const TOLERANCE: f32 = 0.2;

/// A gain that is off by less than this share keeps its weight, and its saved bound tells how far off it may be.
pub const WEIGHT_TOLERANCE: f32 = Quality::GOOD_ERROR;

/// By how many standard errors a good gain must be off, and a poor one, in whose place 1 was applied.
pub const ERRORS: [f32; 2] = [5.0, 7.0];

/// Noise puts a measurement this many standard errors off about five times in a million.
pub const CERTAIN: f32 = 3.5;

/// For each antenna, whether its fit shows that a gain which was applied with weight has left nothing of use.
pub fn wrong_gains(applied: &[Solution], fits: &[Option<Fit>]) -> Vec<bool> {
    contradicted(applied, fits, ERRORS, |noise| noise.max(TOLERANCE * TOLERANCE))
}

/// The same for a gain that is too far off to count as solved. A sound one may be near that limit, so noise adds to it.
pub fn doubtful_gains(applied: &[Solution], fits: &[Option<Fit>]) -> Vec<bool> {
    contradicted(applied, fits, [CERTAIN, ERRORS[1]], |noise| noise + WEIGHT_TOLERANCE * WEIGHT_TOLERANCE)
}

/// From the square of so many `errors`, `allowed` gives that of how far a gain may be off.
fn contradicted(
    applied: &[Solution],
    fits: &[Option<Fit>],
    errors: [f32; 2],
    allowed: fn(f32) -> f32,
) -> Vec<bool> {
    // The fit over the applied gain, and the square of how far that may be from the phase that all share.
    let residual = |(solution, fit): (&Solution, &Option<Fit>)| {
        let fit = fit.filter(|_| solution.quality.error.is_finite() && solution.quality.weight == 1)?;
        let stated = solution.quality.error * solution.quality.error;
        let errors = errors[usize::from(stated > GOOD)];
        let variance = stated + fit.variance / solution.gain.norm_sqr();
        Some((fit.gain / solution.gain, allowed(errors * errors * variance), is_usable(&fit)))
    };
    let residuals: Vec<_> = applied.iter().zip(fits).map(residual).collect();
    let usable = || residuals.iter().flatten().filter(|&&(_, _, is_usable)| is_usable);
    // Those that have jumped have little say in the shared phase.
    let improve = |turn: Option<Complex32>| {
        let pull = |&(ratio, allowed, _): &(Complex32, f32, bool)| {
            phase_of(ratio).unwrap_or_default()
                / (0.25 * allowed + turn.map_or(0.0, |turn| (ratio - turn).norm_sqr()))
        };
        phase_of(usable().map(pull).sum())
    };
    let turn = (0..4).fold(None, |turn, _| improve(turn));
    let turn = turn.filter(|_| usable().count() >= FEWEST_ANTENNAS);
    let is_wrong = |&(ratio, allowed, _): &(Complex32, f32, bool)| {
        // Without a shared phase, only amplitudes can be compared.
        let expected = turn.or(phase_of(ratio)).unwrap_or(Complex32::ONE);
        (ratio - expected).norm_sqr() > allowed
    };
    residuals.iter().map(|residual| residual.as_ref().is_some_and(is_wrong)).collect()
}

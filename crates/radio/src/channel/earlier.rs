//! The [earlier versions](kahn_process::earlier) of the channels' stages.

use std::collections::VecDeque;

use kahn_process::earlier::Version;
use kahn_process::prelude::*;

use super::band_check::Doubts;
use super::calibration::{Calibration, Integration};
use super::estimates::{fourth, second};
use super::gain_table::GainTable;
use super::hindsight::wrong_gains;
use super::least_squares::second::fits;
use super::solution::Solution;
use super::solver::{Solver, Solving};

/// It had no doubts, and today's has none until its solvers are upgraded.
pub struct GainTable2;

impl Version for GainTable2 {
    type Kind = GainTable;
    const NAME: &str = "gain_table@2";
    const DIFFERS: bool = false;
    type Stored = ();
    type Rest = ();

    fn convert((): ()) -> (Doubts, ()) {
        Default::default()
    }
}

/// It doubted only gains that were 20% from the median antenna's.
pub struct GainTable3;

impl Version for GainTable3 {
    type Kind = GainTable;
    const NAME: &str = "gain_table@3";
    type Stored = Token;
    type Rest = ();

    fn convert(steps: Token) -> (Doubts, ()) {
        (Doubts::of_third(steps), ())
    }

    fn fire(
        kind: &mut GainTable,
        (doubts, ()): (&mut Doubts, &mut ()),
        solutions: Vec<Token<Solution>>,
        writes: &mut Writes,
    ) -> Result<()> {
        kind.tabulate(&solutions, writes, |inputs| doubts.judge_as_third(inputs, kind.band.polarisations));
        Ok(())
    }
}

/// Its gains could be biased, so the upgrade starts from none. The last two that it solved are still applied, and are
/// judged by today's fits.
pub struct Solver2;

impl Version for Solver2 {
    type Kind = Solver;
    const NAME: &str = "gain_solver@2";
    type Stored = (u64, Self::Rest, VecDeque<Token<Solution>>);
    type Rest = [second::Estimates; 2];

    fn convert((count, estimates, latest): Self::Stored) -> (Solving, Self::Rest) {
        (Solving { count, latest, ..Solving::default() }, estimates)
    }

    fn fire(
        kind: &mut Solver,
        (state, estimates): (&mut Solving, &mut Self::Rest),
        input: <Solver as Kind>::Input,
        writes: &mut Writes,
    ) -> Result<()> {
        let update = |(estimates, integration): (&mut second::Estimates, &Integration)| {
            let &Integration { measured, presence, model, applied, seconds } = integration;
            let fits = fits(measured, presence, model).into_iter().zip(applied);
            let fits = Vec::from_iter(fits.map(|(fit, applied)| fit.map(|fit| fit.before(applied.gain))));
            let wrong = wrong_gains(applied, &fits);
            estimates.update(fits, seconds);
            let judged =
                |(solution, is_wrong): (_, bool)| Solution { was_wrong: is_wrong.into(), ..solution };
            estimates.solutions().into_iter().zip(wrong).map(judged).collect()
        };
        kind.solve(state, input, writes, |_, polarisations| {
            estimates.iter_mut().zip(polarisations).map(update).collect()
        })
    }
}

/// It followed no drift, and stated other errors. Its gains are kept.
pub struct Solver4;

impl Version for Solver4 {
    type Kind = Solver;
    const NAME: &str = "gain_solver@4";
    type Stored = Solving<Calibration<fourth::Stored>>;
    type Rest = [fourth::Lags; 2];

    fn convert(Solving { count, calibrations, cross_phase, latest }: Self::Stored) -> (Solving, Self::Rest) {
        let lags = calibrations.each_ref().map(|own| own.estimates.lags());
        let calibrations =
            calibrations.map(|own| Calibration { estimates: own.estimates.converted(), pool: own.pool });
        (Solving { count, calibrations, cross_phase, latest }, lags)
    }

    fn fire(
        kind: &mut Solver,
        (state, lags): (&mut Solving, &mut Self::Rest),
        input: <Solver as Kind>::Input,
        writes: &mut Writes,
    ) -> Result<()> {
        for (own, lags) in state.calibrations.iter_mut().zip(&mut *lags) {
            own.estimates.lags = Some(std::mem::take(lags));
        }
        kind.fire(state, input, writes)?;
        *lags = state.calibrations.each_mut().map(|own| own.estimates.lags.take().unwrap_or_default());
        Ok(())
    }
}

//! The design is explained in `journal/decisions/gain-solver.md`.

use std::borrow::Cow;
use std::collections::VecDeque;

use bytemuck::cast_slice;
use kahn_dsp::SPECTRA;
use kahn_dsp::correlate::{baseline_count, baseline_index};
use kahn_process::prelude::*;
use num_complex::Complex32;

use super::calibration::{Calibration, Integration, RIPE};
use super::cross_phase::{Cross, CrossPhase};
use super::estimates::{Estimate, Estimates, unmeasured_drift};
use super::least_squares;
use super::presence::Presence;
use super::sky_model::sky_model;
use super::solution::Solution;
use crate::band::{Band, is};
use crate::elements::{Cf32, Quality};
use crate::given::{Given, PackedGains};
use crate::sky::{Field, Layout, Source};
use crate::units::SOLUTION_DELAY;
use crate::{check_integration, check_rules};

/// Fits each integration of one channel to the sky model, adds that to what is known of the antennas' gains, and
/// writes for each antenna the gain to apply and its quality. It passes the visibilities on, with zeros for those
/// that have no weight, or whose applied gain the fit contradicts.
///
/// The model's sources are unpolarised, so each polarisation is solved by itself.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Solver {
    /// What the antennas sample.
    #[serde(default, skip_serializing_if = "Band::is_seeded")]
    pub band: Band,
    /// The frequency channel.
    pub channel: usize,
    /// The antennas.
    pub layout: Layout,
    /// The sky model.
    pub field: Field,
    /// Blocks in an integration.
    pub integration: u64,
    /// Set if the inputs have been divided by gains that were known beforehand.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub given: Option<Given>,
    /// With 1, a held gain that an integration contradicts is withdrawn, listed sources that change cost no antenna its
    /// weight, and one whose misfit stands out has none. With 2, baselines that see emission which the model lacks count
    /// for less. The nights of earlier releases replay with the number that they began with, or 0.
    #[serde(default, skip_serializing_if = "is::<0>")]
    pub rules: usize,
    /// Gains that an operator has set, which are applied in place of any others. Each input's is over its given one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub held: Option<PackedGains>,
}

/// The error that a given gain is taken to have at the start.
const GIVEN_ERROR: f32 = 0.02;

pub const MEASURED: In<Cf32> = In::new(0, "measured");
pub const PRESENCE: In<u64> = In::new(1, "presence");
pub const SOLUTIONS: Out<Solution> = Out::new(0, "solutions");
/// Each antenna's [`Quality::beam_weight`](crate::elements::Quality::beam_weight).
pub const BEAM_WEIGHTS: Out<u16> = Out::new(1, "beam_weights");
pub const VISIBILITIES: Out<Cf32> = Out::new(2, "visibilities");

#[derive(Default, Serialize, Deserialize)]
pub struct Solving {
    count: u64,
    /// For each polarisation.
    calibrations: [Calibration; 2],
    cross_phase: CrossPhase,
    /// The last [`SOLUTION_DELAY`] sets of solutions, oldest first: those of the coming integrations. None is
    /// [withdrawn](Estimates::withdraw_doubted) here, so that each is judged again.
    latest: VecDeque<Token<Solution>>,
}

impl Solver {
    /// Whether it has room to sum integrations. A large array needs none, unless the model has a very faint source.
    fn may_pool(&self) -> bool {
        const SMALL_ARRAY: usize = 128;
        let antennas = self.layout.antennas();
        let terms = (SPECTRA * antennas) as f64 * self.integration as f64;
        let is_faint = |source: &Source| source.flux * source.flux * terms * f64::from(RIPE) < 16.0;
        antennas <= SMALL_ARRAY || self.field.catalogue().sources.iter().any(is_faint)
    }

    /// What to apply to an input, so many seconds into the night, given what has been `solved`. A given gain stands
    /// while nothing better than 1 is known.
    fn choose(&self, input: usize, solved: Solution, seconds: f32) -> Solution {
        let Some(given) = &self.given else { return solved.in_channel(self.band, self.channel) };
        let mut chosen = solved;
        if given.hold {
            (chosen.gain, chosen.quality) = (Solution::NONE.gain, Solution::NONE.quality);
        }
        if chosen.gain == Solution::NONE.gain && chosen.quality.weight == 1 {
            if given.lacking.binary_search(&input).is_err() {
                let drift = if given.hold { 0.0 } else { unmeasured_drift(seconds, 0.0) };
                chosen.quality.error = chosen.quality.error.min((GIVEN_ERROR * GIVEN_ERROR + drift).sqrt());
            } else if chosen.quality.error.is_infinite()
                && given.has_any(self.layout.antennas() * self.band.polarisations)
            {
                chosen.quality.beam_weight = 0;
            }
        }
        chosen.in_channel(self.band, self.channel)
    }

    /// The same, unless an operator has set the gains.
    fn overrule(&self, input: usize, chosen: Solution) -> Solution {
        let Some(PackedGains(held)) = &self.held else { return chosen };
        let (mut gain, mut quality) = (held[input], Quality { error: GIVEN_ERROR, ..Solution::NONE.quality });
        if gain == Complex32::ZERO {
            (gain, quality) = (Solution::NONE.gain, Solution::NONE.quality);
            quality.beam_weight *= u16::from(held.iter().all(|&other| other == Complex32::ZERO));
        }
        Solution { gain, quality, ..chosen }.in_channel(self.band, self.channel)
    }

    /// Each polarisation's solutions.
    fn solve(&self, state: &mut Solving, polarisations: &[Integration]) -> Vec<Vec<Solution>> {
        let own = state.calibrations.iter_mut().zip(polarisations);
        let wrong = Vec::from_iter(
            own.map(|(own, integration)| own.update(integration, self.may_pool(), self.rules)),
        );
        let mut estimates =
            Vec::from_iter(state.calibrations[..wrong.len()].iter_mut().map(|own| &mut own.estimates));
        if let [x, y] = &mut estimates[..] {
            state.cross_phase.hold(x, y);
        }
        Estimates::choose_phase(&mut estimates);
        let judged = |(solution, (was_wrong, check))| Solution { was_wrong, check, ..solution };
        let all = estimates.iter().zip(wrong);
        all.map(|(own, wrong)| own.solutions().into_iter().zip(wrong).map(judged).collect()).collect()
    }
}

impl Kind for Solver {
    const NAME: &str = "gain_solver";
    const KEEPS_TIME: bool = true;
    const SETTINGS: Settings = Settings::named(&["held"]);
    const VERSION: u32 = 6;
    type State = Solving;
    type Input = (Token<Cf32>, Token<u64>);

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        let inputs = crate::count_inputs(self.band, self.layout.antennas(), self.field.beams())?;
        crate::check_channel(self.band, self.channel)?;
        check_integration(self.integration)?;
        check_rules(self.rules)?;
        let is_usable = |gain: &Complex32| gain.norm_sqr().is_normal() || *gain == Complex32::ZERO;
        ensure!(
            self.held.as_ref().is_none_or(|held| held.0.len() == inputs && held.0.iter().all(is_usable)),
            "`held` needs a finite gain for each input"
        );
        let (antennas, blocks) = (self.layout.antennas(), self.integration as f64);
        let [solution_bytes, weight_bytes] =
            [size_of::<Solution>(), size_of::<u16>()].map(|size| inputs * size);
        let traffic = |bytes| self.band.per_second(bytes) / blocks;
        declare.input(MEASURED);
        declare.input(PRESENCE);
        declare.output(SOLUTIONS, Size::Exactly(solution_bytes)).traffic(traffic(solution_bytes));
        declare.output(BEAM_WEIGHTS, Size::Exactly(weight_bytes)).traffic(traffic(weight_bytes));
        let visibility_bytes = baseline_count(inputs) * size_of::<Cf32>();
        declare.output(VISIBILITIES, Size::Exactly(visibility_bytes)).traffic(traffic(visibility_bytes));
        declare.state_bytes =
            inputs * (size_of::<Estimate>() + SOLUTION_DELAY as usize * size_of::<Solution>());
        declare.state_bytes += (inputs - antennas) * size_of::<Cross>();
        if self.may_pool() {
            declare.state_bytes +=
                self.band.polarisations * least_squares::sums_bytes(antennas) + inputs * size_of::<Cf32>();
        }
        declare.scratch_bytes =
            least_squares::scratch_bytes(antennas) + visibility_bytes * 3 / 4 * (self.band.polarisations - 1);
        if self.rules >= 2 {
            declare.state_bytes += inputs * size_of::<f32>();
            declare.scratch_bytes += least_squares::taper::scratch_bytes(antennas);
        }
        let each = if self.rules >= 2 { 0.04 } else { 0.016 };
        declare.cost = self
            .band
            .cost(self.band.polarisations as f64 * (20.0 + each * baseline_count(antennas) as f64) / blocks);
        Ok(())
    }

    fn read(&self, _: &Solving, reads: &mut Reads) -> Read<Self::Input> {
        Ok((reads.read(MEASURED)?, reads.read(PRESENCE)?))
    }

    fn fire(
        &mut self,
        state: &mut Solving,
        (mut measured, presence): Self::Input,
        writes: &mut Writes,
    ) -> Result<()> {
        let presence: Vec<_> = presence.chunks(Presence::words(self.integration)).map(Presence).collect();
        let (first, span) = (state.count * self.integration, Presence::span(&presence));
        let blocks = first + span.start..first + span.end;
        let positions = self.layout.positions();
        let model = sky_model(self.band, self.channel, &self.field.catalogue(), &positions, blocks);
        let applied = match state.count >= SOLUTION_DELAY {
            true => state.latest.pop_front().context("the applied gains are lost")?,
            false => Token::from_slice(&Vec::from_iter(
                (0..presence.len()).map(|input| self.choose(input, Solution::NONE, 0.0)),
            )),
        };
        let (count, seconds) =
            (self.band.polarisations, (self.integration as f64 * self.band.block_seconds()) as f32);
        if let Some(given) = self.given.as_ref().filter(|given| state.count == 0 && given.prior) {
            for (polarisation, own) in state.calibrations[..count].iter_mut().enumerate() {
                let inputs = (polarisation..applied.len()).step_by(count);
                let have = inputs.map(|input| given.lacking.binary_search(&input).is_err());
                own.estimates.start_from_ones(have, GIVEN_ERROR);
            }
        }
        let parts = Vec::from_iter((0..count).map(|polarisation| {
            let own: Vec<_> = (polarisation..applied.len()).step_by(count).collect();
            let (presence, applied): (Vec<_>, Vec<_>) =
                own.iter().map(|&input| (presence[input], applied[input])).unzip();
            (baselines_among(cast_slice(&measured), &own), presence, applied)
        }));
        let polarisations = parts.iter().map(|(measured, presence, applied)| Integration {
            measured,
            presence,
            model: &model,
            positions: &positions,
            applied,
            seconds,
        });
        let mut solved = self.solve(state, &Vec::from_iter(polarisations));
        drop(parts);
        let elapsed = (state.count + 1) as f32 * seconds;
        let chosen = |solved: &[Vec<Solution>]| {
            let choose = |input| {
                self.overrule(input, self.choose(input, solved[input % count][input / count], elapsed))
            };
            Vec::from_iter(
                (0..count).map(|first| Vec::from_iter((first..applied.len()).step_by(count).map(choose))),
            )
        };
        let by_input = |own: &[Vec<Solution>]| {
            Token::from_slice(&Vec::from_iter(
                (0..applied.len()).map(|input| own[input % count][input / count]),
            ))
        };
        state.latest.push_back(by_input(&chosen(&solved)));
        let are_held =
            self.held.is_some() || self.rules >= 1 && self.given.as_ref().is_some_and(|given| given.hold);
        if are_held {
            solved = chosen(&solved);
        }
        for (own, solutions) in state.calibrations.iter().zip(&mut solved) {
            own.estimates.withdraw_doubted(solutions, are_held);
        }
        let mut solutions = by_input(&if are_held { solved } else { chosen(&solved) });
        if are_held {
            // What spoke against the last gains says nothing of new ones.
            let kept = state.latest.back().expect("they were just kept");
            for ((sent, kept), applied) in
                solutions.make_mut().iter_mut().zip(kept.iter()).zip(applied.iter())
            {
                if kept.gain != applied.gain {
                    sent.quality = kept.quality;
                }
            }
        }
        // The masks of the weights know of no solution for the first integrations, so they learn it here.
        for &input in
            self.given.iter().filter(|_| state.count < SOLUTION_DELAY).flat_map(|given| &given.lacking)
        {
            solutions.make_mut().get_mut(input).context("`lacking` names no input")?.was_wrong =
                Solution::IN_DOUBT;
        }
        for (input, (applied, solution)) in applied.iter().zip(solutions.iter()).enumerate() {
            if applied.quality.weight == 0 || solution.was_wrong == 1 {
                zero_baselines(measured.make_mut(), input, solutions.len());
            }
        }
        writes.write(VISIBILITIES, measured);

        let weights: Vec<_> = solutions.iter().map(|solution| solution.quality.beam_weight).collect();
        writes.write(SOLUTIONS, solutions);
        writes.write(BEAM_WEIGHTS, Token::from_slice(&weights));
        state.count += 1;
        Ok(())
    }
}

/// The visibilities as if there were only these inputs, which ascend.
fn baselines_among<'a>(all: &'a [Complex32], inputs: &[usize]) -> Cow<'a, [Complex32]> {
    if baseline_count(inputs.len()) == all.len() {
        return all.into();
    }
    let row = |(row, &i): (usize, &usize)| inputs[..=row].iter().map(move |&j| all[baseline_index(i, j)]);
    inputs.iter().enumerate().flat_map(row).collect()
}

fn zero_baselines(visibilities: &mut [Cf32], antenna: usize, antennas: usize) {
    for other in 0..antennas {
        visibilities[baseline_index(antenna.max(other), antenna.min(other))] = bytemuck::Zeroable::zeroed();
    }
}

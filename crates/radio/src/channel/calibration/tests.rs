//! Gains against the truth, from visibilities with Gaussian noise.

use std::collections::VecDeque;
use std::f32::consts::TAU;

use fastrand::Rng;
use kahn_dsp::SPECTRA;

use super::*;
use crate::band::Band;
use crate::channel::sky_model::sky_model;
use crate::sky::{Catalogue, Position, Source};
use crate::units::BLOCK_FLUX;

struct Scene {
    model: Vec<ModelSource>,
    gains: Vec<Complex32>,
    blocks: u32,
    calibration: Calibration,
    /// The solutions of the next two integrations.
    coming: VecDeque<Vec<Solution>>,
    random: Rng,
}

impl Scene {
    fn new(positions: &[Position], sources: Vec<Source>, blocks: u32, mut random: Rng) -> Self {
        let catalogue =
            Catalogue { sources, beams: Vec::new(), pole: None, wideband: true, phase_centre: None };
        let band = Band { sample_rate: 32e6, ..Band::SEEDED };
        let gain = |_| Complex32::from_polar(0.7 + 0.6 * random.f32(), TAU * random.f32());
        Self {
            model: sky_model(band, 100, &catalogue, positions, 0..blocks.into()),
            gains: positions.iter().map(gain).collect(),
            blocks,
            calibration: Calibration::default(),
            coming: vec![vec![Solution::NONE; positions.len()]; 2].into(),
            random,
        }
    }

    fn integrate(&mut self, seconds: f32) -> &[Solution] {
        Self::integrate_all(std::array::from_mut(self), seconds);
        &self.coming[1]
    }

    fn integrate_all<const N: usize>(polarisations: &mut [Self; N], seconds: f32) {
        polarisations.iter_mut().for_each(|scene| scene.measure(seconds));
        Estimates::choose_phase(&mut polarisations.each_mut().map(|scene| &mut scene.calibration.estimates));
        for scene in polarisations {
            scene.coming.push_back(scene.calibration.estimates.solutions());
        }
    }

    fn measure(&mut self, seconds: f32) {
        let (applied, blocks) = (self.coming.pop_front().unwrap(), self.blocks as f32);
        let left = Vec::from_iter(self.gains.iter().zip(&applied).map(|(gain, applied)| gain / applied.gain));
        let mut measured = Vec::new();
        for (i, j) in (0..left.len()).flat_map(|i| (0..=i).map(move |j| (i, j))) {
            let size = (-(1.0 - self.random.f32()).ln() * blocks / SPECTRA as f32).sqrt() * BLOCK_FLUX;
            let noise = Complex32::from_polar(size, TAU * self.random.f32());
            let kept =
                |source: &ModelSource| source.smears.get(i).map_or(1.0, |own| own.kept(source.smears[j]));
            let sky: Complex32 =
                self.model.iter().map(|it| it.voltages[i] * it.voltages[j].conj() * kept(it)).sum();
            let sum = if i == j { Complex32::from(blocks * BLOCK_FLUX) } else { sky * blocks + noise };
            measured.push(sum * left[i] * left[j].conj());
        }
        let word = [(1 << self.blocks) - 1];
        let (measured, presence) = (&measured, &vec![Presence(&word); left.len()]);
        self.calibration.update(
            &Integration { measured, presence, model: &self.model, applied: &applied, seconds },
            true,
        );
    }

    /// For each baseline that counts as calibrated: its flux over the true one, and its stated variance.
    fn baselines(&self) -> Vec<(Complex32, f32)> {
        let solved = self.coming[1].iter().zip(&self.gains).filter(|(it, _)| it.quality.is_solved());
        let solved = Vec::from_iter(solved.map(|(it, gain)| (gain / it.gain, it.quality.error.powi(2))));
        let pairs = (0..solved.len()).flat_map(|i| (0..i).map(move |j| (i, j)));
        pairs.map(|(i, j)| (solved[i].0 * solved[j].0.conj(), solved[i].1 + solved[j].1)).collect()
    }
}

fn source(flux: f64, [east, north]: [f64; 2]) -> Source {
    Source { direction: [east, north, (1.0 - east * east - north * north).sqrt()], flux }
}

/// Antennas in clusters 60 m across, which lie this far apart from west to east.
fn clusters(antennas: usize, count: usize, metres: f64, random: &mut Rng) -> Vec<Position> {
    let place = |antenna| [(antenna % count) as f64 * metres + 60.0 * random.f64(), 60.0 * random.f64(), 0.0];
    (0..antennas).map(place).collect()
}

fn mean(values: impl IntoIterator<Item = f32>) -> f32 {
    let values = Vec::from_iter(values);
    values.iter().sum::<f32>() / values.len() as f32
}

#[test]
fn in_random_arrays_and_skies_calibrated_fluxes_are_within_their_stated_errors() {
    let (mut all, mut solved) = (Vec::new(), 0);
    for seed in 0..400 {
        let mut random = Rng::with_seed(seed);
        let antennas = if seed % 20 == 0 { random.usize(65..90) } else { random.usize(3..16) };
        let positions = clusters(antennas, random.usize(1..4), 12e3 * random.f64().powi(2), &mut random);
        let sources = (0..random.usize(1..4))
            .map(|_| source(0.01 * 30f64.powf(random.f64()), [0; 2].map(|_| 1.2 * random.f64() - 0.6)))
            .collect();
        let mut scene = Scene::new(&positions, sources, 1 << random.u32(0..6), random);
        let mut own = Vec::new();
        for _ in 0..40 {
            scene.integrate(0.1 * scene.blocks as f32);
            own.extend(scene.baselines());
        }
        if !own.is_empty() {
            let squares = own.iter().map(|(flux, variance)| (flux - 1.0).norm_sqr() / variance);
            let (usual, worst) = (mean(squares.clone()), squares.fold(0.0, f32::max));
            assert!(usual < 6.0 && worst < 36.0, "seed {seed}: {usual} variances, and {worst} at worst");
            all.push((usual, mean(own.iter().map(|(flux, _)| flux.re))));
        }
        solved += usize::from(!scene.baselines().is_empty());
    }
    let (errors, flux) = (mean(all.iter().map(|it| it.0)).sqrt(), mean(all.iter().map(|it| it.1)));
    println!("{solved} solved; true over stated errors {errors}; flux {flux}");
    assert!(solved > 300 && (0.7..1.1).contains(&errors) && (flux - 1.0).abs() < 0.01);
}

#[test]
fn a_calibrator_too_faint_for_one_integration_gives_the_true_flux() {
    for (antennas, flux) in [(4, 0.05), (8, 0.03), (8, 0.015), (30, 0.01)] {
        let last = |seed| {
            let mut random = Rng::with_seed(seed);
            let positions = clusters(antennas, 1, 0.0, &mut random);
            let mut scene = Scene::new(&positions, vec![source(flux, [0.1, 0.2])], 1, random);
            (0..200).for_each(|_| _ = scene.integrate(0.1));
            assert_eq!(scene.baselines().len(), antennas * (antennas - 1) / 2);
            mean(scene.baselines().iter().map(|(flux, _)| flux.re))
        };
        let found = mean((0..50).map(last));
        assert!((found - 1.0).abs() < 0.025, "{antennas} antennas, {flux}: {found}");
    }
}

#[test]
fn a_far_cluster_is_solved_if_anything_ties_it_and_otherwise_has_no_weight() {
    for (antennas, metres, solved) in [(8, 3500.0, 8), (8, 14e3, 4), (80, 4000.0, 80), (80, 14e3, 40)] {
        let mut random = Rng::with_seed(1);
        let positions = clusters(antennas, 2, metres, &mut random);
        let mut scene = Scene::new(&positions, vec![source(0.3, [0.7, 0.0])], 8, random);
        for _ in 0..40 {
            scene.integrate(0.1);
            assert!(
                scene.baselines().iter().all(|(flux, variance)| (flux - 1.0).norm_sqr() < 20.0 * variance)
            );
        }
        assert_eq!(scene.baselines().len(), solved * (solved - 1) / 2, "{antennas} antennas, {metres} m");
    }
}

#[test]
fn gains_that_nothing_measures_stay_applied_and_stop_counting_as_solved() {
    let mut random = Rng::with_seed(1);
    let mut scene = Scene::new(&clusters(5, 1, 0.0, &mut random), vec![source(0.3, [0.0; 2])], 32, random);
    let (first, model) = (scene.integrate(10.0).to_vec(), std::mem::take(&mut scene.model));
    for integration in 1..400 {
        for (later, first) in scene.integrate(10.0).iter().zip(&first) {
            assert!((later.gain - first.gain).norm() < 1e-3 && later.quality.weight == 1);
            assert!(later.quality.error > 0.01 * integration as f32);
            assert_eq!(later.quality.is_solved(), integration < 10);
        }
    }
    scene.model = model;
    scene.gains[2] *= Complex32::I;
    scene.integrate(10.0);
    assert!(scene.baselines().iter().filter(|(flux, _)| (flux - 1.0).norm() < 0.06).count() == 10);
}

#[test]
fn a_jump_that_no_single_fit_shows_is_followed() {
    let mut random = Rng::with_seed(1);
    let mut scene = Scene::new(&clusters(8, 1, 0.0, &mut random), vec![source(0.1, [0.0; 2])], 1, random);
    (0..500).for_each(|_| _ = scene.integrate(0.1));
    scene.gains[2] *= Complex32::cis(0.3);
    (0..25).for_each(|_| _ = scene.integrate(0.1));
    assert!(scene.baselines().iter().filter(|(flux, _)| (flux - 1.0).norm() < 0.12).count() == 28);
}

#[test]
fn the_phase_between_the_polarisations_holds_through_a_night_of_drift() {
    let mut random = Rng::with_seed(1);
    let positions = clusters(8, 1, 0.0, &mut random);
    let mut both =
        [(); 2].map(|()| Scene::new(&positions, vec![source(0.05, [0.1, 0.2])], 32, random.fork()));
    let mut phases = Vec::new();
    for integration in 0..3000 {
        for (antenna, gain) in both.iter_mut().flat_map(|scene| scene.gains.iter_mut().enumerate()) {
            *gain *= Complex32::cis(0.02 * (integration as f32 / (10 + 3 * antenna) as f32).cos());
        }
        Scene::integrate_all(&mut both, 10.0);
        let offset = |scene: &Scene| {
            scene.coming[1].iter().zip(&scene.gains).map(|(it, gain)| it.gain / gain).sum::<Complex32>()
        };
        phases.push(offset(&both[0]) / offset(&both[1]));
    }
    assert!(phases[10..].iter().all(|phase| (phase / phases[10]).arg().abs() < 0.02));
}

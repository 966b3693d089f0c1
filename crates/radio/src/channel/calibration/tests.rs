//! Gains against the truth, from visibilities with the noise of Gaussian voltages, which baselines share.

use std::collections::VecDeque;
use std::f32::consts::TAU;

use fastrand::Rng;
use kahn_dsp::SPECTRA;

use super::*;
use crate::RULES;
use crate::band::Band;
use crate::channel::cross_phase::CrossPhase;
use crate::channel::sky_model::sky_model;
use crate::elements::Quality;
use crate::sky::{Catalogue, Position, Source};
use crate::units::BLOCK_FLUX;

mod nights;

struct Scene {
    positions: Vec<Position>,
    rules: usize,
    model: Vec<ModelSource>,
    /// How many of its last sources the solver is not told of.
    unlisted: usize,
    /// What it is told in place of `model`.
    told: Option<Vec<ModelSource>>,
    cross_phase: CrossPhase,
    gains: Vec<Complex32>,
    blocks: u32,
    calibration: Calibration,
    /// The solutions of the next two integrations as they are sent, and as the solver keeps them.
    coming: VecDeque<Vec<Solution>>,
    latest: VecDeque<Vec<Solution>>,
    /// For each antenna, whether the last integration contradicted its applied gain, and what it told the band's check.
    were_wrong: Vec<bool>,
    checks: Vec<Check>,
    random: Rng,
}

impl Scene {
    fn new(positions: &[Position], sources: Vec<Source>, blocks: u32, mut random: Rng) -> Self {
        let catalogue =
            Catalogue { sources, beams: Vec::new(), pole: None, wideband: true, phase_centre: None };
        let band = Band { sample_rate: 32e6, ..Band::SEEDED };
        let gain = |_| Complex32::from_polar(0.7 + 0.6 * random.f32(), TAU * random.f32());
        Self {
            positions: positions.into(),
            rules: RULES,
            model: sky_model(band, 100, &catalogue, positions, 0..blocks.into()),
            gains: positions.iter().map(gain).collect(),
            blocks,
            unlisted: 0,
            told: None,
            cross_phase: CrossPhase::default(),
            calibration: Calibration::default(),
            coming: vec![vec![Solution::NONE; positions.len()]; 2].into(),
            latest: vec![vec![Solution::NONE; positions.len()]; 2].into(),
            were_wrong: Vec::new(),
            checks: Vec::new(),
            random,
        }
    }

    fn integrate(&mut self, seconds: f32) -> &[Solution] {
        Self::integrate_all(std::array::from_mut(self), seconds);
        &self.coming[1]
    }

    fn integrate_all<const N: usize>(polarisations: &mut [Self; N], seconds: f32) {
        polarisations.iter_mut().for_each(|scene| scene.measure(seconds));
        if let [x, y] = &mut polarisations[..] {
            x.cross_phase.hold(&x.calibration.estimates, &mut y.calibration.estimates);
        }
        Estimates::choose_phase(&mut polarisations.each_mut().map(|scene| &mut scene.calibration.estimates));
        for scene in polarisations {
            let mut solutions = scene.calibration.estimates.solutions();
            solutions
                .iter_mut()
                .zip(&scene.were_wrong)
                .for_each(|(it, &was_wrong)| it.was_wrong = was_wrong.into());
            scene.latest.push_back(solutions.clone());
            scene.calibration.estimates.withdraw_doubted(&mut solutions, false);
            scene.coming.pop_front();
            scene.coming.push_back(solutions);
        }
    }

    fn measure(&mut self, seconds: f32) {
        let (applied, blocks) = (self.latest.pop_front().unwrap(), self.blocks as f32);
        let left = Vec::from_iter(self.gains.iter().zip(&applied).map(|(gain, applied)| gain / applied.gain));
        let expected = |i: usize, j: usize| {
            let sky = self.model.iter().map(|it| it.visibility(i, j));
            sky.sum::<Complex32>() + f32::from(i == j) * BLOCK_FLUX
        };
        let means = sample_covariance(left.len(), expected, blocks * SPECTRA as f32, &mut self.random);
        let pairs = (0..left.len()).flat_map(|i| (0..=i).map(move |j| (i, j)));
        let measured =
            Vec::from_iter(pairs.zip(means).map(|((i, j), mean)| mean * blocks * left[i] * left[j].conj()));
        let model = self.told.as_deref().unwrap_or(&self.model[..self.model.len() - self.unlisted]);
        let word = [0, 64].map(|first| (((1_u128 << self.blocks) - 1) >> first) as u64);
        let (measured, presence) = (&measured, &vec![Presence(&word); left.len()]);
        let integration =
            Integration { measured, presence, model, positions: &self.positions, applied: &applied, seconds };
        let verdicts = self.calibration.update(&integration, true, self.rules);
        (self.were_wrong, self.checks) =
            verdicts.into_iter().map(|(wrong, check)| (wrong > 0, check)).unzip();
    }

    /// For each baseline that counts as calibrated: its flux over the true one, and its stated variance.
    fn baselines(&self) -> Vec<(Complex32, f32)> {
        self.baselines_where(Quality::is_solved)
    }

    fn baselines_where(&self, counts: fn(Quality) -> bool) -> Vec<(Complex32, f32)> {
        let solved = self.coming[1].iter().zip(&self.gains).filter(|(it, _)| counts(it.quality));
        let solved = Vec::from_iter(solved.map(|(it, gain)| (gain / it.gain, it.quality.error.powi(2))));
        let pairs = (0..solved.len()).flat_map(|i| (0..i).map(move |j| (i, j)));
        pairs.map(|(i, j)| (solved[i].0 * solved[j].0.conj(), solved[i].1 + solved[j].1)).collect()
    }
}

/// The lower triangle of the mean products of so many samples, by Bartlett's decomposition of Wishart's distribution.
fn sample_covariance(
    size: usize,
    expected: impl Fn(usize, usize) -> Complex32,
    samples: f32,
    random: &mut Rng,
) -> Vec<Complex32> {
    let dot =
        |a: &[Complex32], b: &[Complex32]| a.iter().zip(b).map(|(a, b)| a * b.conj()).sum::<Complex32>();
    let mut normal = || Complex32::from_polar((-(1.0 - random.f32()).ln()).sqrt(), TAU * random.f32());
    let (mut root, mut draws, mut rows) = (Vec::<Vec<Complex32>>::new(), Vec::new(), Vec::new());
    for i in 0..size {
        let mut row = Vec::new();
        for (j, other) in root.iter().enumerate() {
            row.push((expected(i, j) - dot(&row, other)) / other[j]);
        }
        row.push((expected(i, i) - dot(&row, &row)).re.sqrt().into());
        let mut own = Vec::from_iter((0..=i).map(|_| normal()));
        own[i] = (samples - i as f32 + (2.0 * samples).sqrt() * own[i].re).sqrt().into();
        draws.push(own);
        rows.push(Vec::from_iter((0..=i).map(|j| (j..=i).map(|k| row[k] * draws[k][j]).sum::<Complex32>())));
        root.push(row);
    }
    (0..size)
        .flat_map(|i| (0..=i).map(move |j| (i, j)))
        .map(|(i, j)| dot(&rows[i], &rows[j]) / samples)
        .collect()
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

#[test]
fn antennas_that_drift_or_jump_in_turn_leave_the_others_phase_between_the_polarisations() {
    for (drift, jump) in [(0.001, 0.0), (0.01, 0.0), (-0.05, 0.0), (0.0, 1.0)] {
        let mut random = Rng::with_seed(1);
        let positions = clusters(6, 1, 0.0, &mut random);
        let mut both =
            [(); 2].map(|()| Scene::new(&positions, vec![source(0.3, [0.1, 0.2])], 32, random.fork()));
        let mut phases = Vec::new();
        for integration in 0..1000 {
            both[1].gains[0] *= Complex32::cis(drift);
            if integration % 100 == 50 {
                both[1].gains[integration / 100 % 5] *= Complex32::cis(jump);
            }
            Scene::integrate_all(&mut both, 3.0);
            phases
                .push(both.iter().map(|it| it.coming[1][5].gain / it.gains[5]).reduce(|x, y| x / y).unwrap());
        }
        let [first, last] = [&phases[..50], &phases[950..]].map(|it| it.iter().sum::<Complex32>());
        assert!((last / first).arg().abs() < 0.02, "{drift}, {jump}: {}", (last / first).arg());
    }
}

/// The true errors of solved baselines over the stated ones, and the share that is solved, in twenty random arrays.
fn true_over_stated(antennas: usize, fluxes: &[f64], unlisted: usize) -> (f32, f32) {
    true_over_stated_where(Quality::is_solved, antennas, fluxes, unlisted)
}

fn true_over_stated_where(
    counts: fn(Quality) -> bool,
    antennas: usize,
    fluxes: &[f64],
    unlisted: usize,
) -> (f32, f32) {
    let (mut squares, mut solved) = (Vec::new(), 0);
    for seed in 0..20 {
        let mut random = Rng::with_seed(seed);
        let positions = clusters(antennas, 1, 0.0, &mut random);
        let sources =
            fluxes.iter().map(|&flux| source(flux, [0; 2].map(|_| 1.2 * random.f64() - 0.6))).collect();
        let mut scene = Scene { unlisted, ..Scene::new(&positions, sources, 2, random) };
        (0..30).for_each(|_| _ = scene.integrate(0.01));
        solved += scene.baselines().len();
        squares.extend(
            scene.baselines_where(counts).iter().map(|(flux, variance)| (flux - 1.0).norm_sqr() / variance),
        );
    }
    (mean(squares.iter().copied()).sqrt(), solved as f32 / (10 * antennas * (antennas - 1)) as f32)
}

#[test]
fn stated_errors_are_true_for_any_number_of_antennas_and_sources() {
    for antennas in [4, 10, 40, 100] {
        for fluxes in [&[0.05][..], &[0.5], &[0.12, 0.06, 0.03], &[0.1; 8]] {
            let (ratio, solved) = true_over_stated_where(|it| it.error.is_finite(), antennas, fluxes, 0);
            println!("{antennas} antennas, {fluxes:?}: {ratio}, {solved}");
            assert!((0.7..1.2).contains(&ratio) && solved > 0.9);
        }
    }
}

#[test]
fn a_source_that_the_model_lacks_is_in_the_stated_errors() {
    for (antennas, flux) in [(8, 0.005), (8, 0.01), (8, 0.02), (30, 0.01), (30, 0.03), (80, 0.01)] {
        let (ratio, solved) = true_over_stated_where(|it| it.error.is_finite(), antennas, &[0.1, flux], 1);
        println!("{antennas} antennas, {flux}: {ratio}, {solved}");
        assert!((0.6..1.5).contains(&ratio) && (solved > 0.8 || flux > 0.01));
    }
}

#[test]
fn solved_gains_beside_an_unlisted_source_are_within_their_errors() {
    for (antennas, flux) in [(8, 0.005), (8, 0.01), (8, 0.02), (30, 0.01), (30, 0.03), (80, 0.01), (80, 0.05)]
    {
        let (ratio, solved) = true_over_stated(antennas, &[0.1, flux], 1);
        println!("{antennas} antennas, {flux}: {ratio}, {solved}");
        assert!(ratio < 1.5 && (ratio >= 0.6 || flux > 0.03) && (solved > 0.8 || flux > 0.01));
    }
}

#[test]
fn a_gain_that_drifts_is_within_its_stated_error_when_it_is_applied() {
    for radians in [0.0, 0.02, 0.03, 0.08] {
        let mut random = Rng::with_seed(1);
        let mut scene =
            Scene::new(&clusters(12, 1, 0.0, &mut random), vec![source(0.3, [0.0; 2])], 32, random);
        let mut squares = Vec::new();
        for _ in 0..200 {
            scene.gains[0] *= Complex32::cis(radians);
            let [own, other] =
                [0, 1].map(|at| (scene.gains[at] / scene.coming[0][at].gain, scene.coming[0][at].quality));
            squares.push(
                (own.0 * other.0.conj() - 1.0).norm_sqr() / (own.1.error.powi(2) + other.1.error.powi(2)),
            );
            scene.integrate(3.0);
        }
        let ratio = mean(squares.split_off(20)).sqrt();
        println!("{radians} radians an integration: {ratio}");
        assert!((0.6..1.5).contains(&ratio) && scene.coming[0][0].quality.is_solved());
    }
}

#[test]
fn a_jump_of_over_a_tenth_takes_the_weight_until_it_is_followed() {
    for (radians, lost) in [(0.0, 0), (0.13, 2), (0.18, 2), (1.0, 2)] {
        let mut random = Rng::with_seed(1);
        let mut scene =
            Scene::new(&clusters(12, 1, 0.0, &mut random), vec![source(0.3, [0.0; 2])], 32, random);
        (0..20).for_each(|_| _ = scene.integrate(3.0));
        scene.gains[0] *= Complex32::cis(radians);
        for integration in 0..10 {
            scene.integrate(3.0);
            assert_eq!(scene.were_wrong[0], integration < lost, "{radians} radians, after {integration}");
            assert!(!scene.were_wrong[1..].contains(&true));
        }
    }
}

/// In 100 arrays whose sky of two sources `change` has altered in mid-night, given a third source: the share of the
/// baselines that have weight though they are off by half of the flux, and the share of antennas 2 and up that have weight.
fn wrong_and_kept(antennas: usize, change: impl Fn(&mut Vec<ModelSource>, ModelSource)) -> (f32, f32) {
    wrong_and_kept_after(0, antennas, change)
}

/// The same, once the change has lasted for so many integrations of 10 s.
fn wrong_and_kept_after(
    later: usize,
    antennas: usize,
    change: impl Fn(&mut Vec<ModelSource>, ModelSource),
) -> (f32, f32) {
    let (mut wrong, mut kept) = (Vec::new(), Vec::new());
    let visibility = |sky: &[ModelSource], i: usize, j: usize| {
        sky.iter().map(|it| it.voltages[i] * it.voltages[j].conj() / BLOCK_FLUX).sum::<Complex32>()
    };
    for seed in 0..100 {
        let mut random = Rng::with_seed(seed);
        let positions = clusters(antennas, 1, 0.0, &mut random);
        let sources = [0.2, 0.08, 0.1].map(|flux| source(flux, [0; 2].map(|_| 1.2 * random.f64() - 0.6)));
        let mut scene = Scene::new(&positions, sources.to_vec(), 16, random);
        let third = scene.model.pop().unwrap();
        let copy =
            |it: &ModelSource| ModelSource { voltages: it.voltages.clone(), smears: it.smears.clone() };
        scene.told = Some(scene.model.iter().map(copy).collect());
        (0..10).for_each(|_| _ = scene.integrate(1.0));
        change(&mut scene.model, third);
        (0..later).for_each(|_| _ = scene.integrate(10.0));
        for _ in 0..6 {
            let applied = scene.coming[0].clone();
            scene.integrate(1.0);
            let has_weight = |at: usize| applied[at].quality.is_solved() && !scene.were_wrong[at];
            let left = |at: usize| scene.gains[at] / applied[at].gain;
            for (i, j) in (0..antennas).flat_map(|i| (0..i).map(move |j| (i, j))) {
                let error = left(i) * left(j).conj() * visibility(&scene.model, i, j)
                    - visibility(scene.told.as_ref().unwrap(), i, j);
                wrong.push(f32::from(has_weight(i) && has_weight(j) && error.norm() > 0.1));
            }
            kept.extend((2..antennas).map(|at| f32::from(has_weight(at))));
        }
    }
    let (wrong, kept) = (mean(wrong), mean(kept));
    println!("{antennas} antennas: {wrong} are wrong, and {kept} kept");
    (wrong, kept)
}

#[test]
fn antennas_that_change_places_lose_their_weight_and_the_others_keep_theirs() {
    let swap = |sky: &mut Vec<ModelSource>, _| sky.iter_mut().for_each(|it| it.voltages.swap(0, 1));
    let outcomes = [(4, 0.7), (6, 0.9), (8, 0.9), (16, 0.9)]
        .map(|(antennas, least)| (wrong_and_kept(antennas, swap), least));
    assert!(outcomes.iter().all(|&((wrong, kept), least)| wrong < 0.01 && kept > least), "{outcomes:?}");
}

fn after_a_lasting_swap(integrations: usize, antennas: usize) -> (f32, f32) {
    wrong_and_kept_after(integrations, antennas, |sky, _| {
        sky.iter_mut().for_each(|it| it.voltages.swap(0, 1))
    })
}

#[test]
fn a_swap_that_lasts_regains_no_weight() {
    let outcomes = [20, 50].map(|after| [6, 8, 16, 48].map(|antennas| after_a_lasting_swap(after, antennas)));
    assert!(outcomes.as_flattened().iter().all(|&(wrong, _)| wrong < 0.0002), "{outcomes:?}");
}

#[test]
#[should_panic(expected = "sound antennas have no weight")]
fn a_swap_that_lasts_costs_the_others_no_weight() {
    assert!(after_a_lasting_swap(50, 8).1 > 0.9, "sound antennas have no weight");
}

#[test]
#[should_panic(expected = "sound antennas have no weight")]
fn an_unlisted_source_that_lights_up_is_no_antennas_fault() {
    let (_, kept) = wrong_and_kept(8, |sky, mut third| {
        third.voltages.iter_mut().for_each(|it| *it *= 0.7);
        sky.push(third);
    });
    assert!(kept > 0.95, "sound antennas have no weight");
}

#[test]
fn an_array_that_is_plugged_in_backwards_loses_its_weight() {
    let (wrong, _) = wrong_and_kept(8, |sky, _| sky.iter_mut().for_each(|it| it.voltages.reverse()));
    assert!(wrong < 0.01);
}

#[test]
fn an_array_that_is_plugged_in_backwards_as_a_source_lights_up_loses_its_weight() {
    let wrong = |is_reversed: bool| {
        let change = |sky: &mut Vec<ModelSource>, mut third: ModelSource| {
            third.voltages.iter_mut().for_each(|it| *it *= 0.7);
            sky.iter_mut().filter(|_| is_reversed).for_each(|it| it.voltages.reverse());
            sky.push(third);
        };
        wrong_and_kept(8, change).0
    };
    assert!(wrong(false) < 0.01);
    assert!(wrong(true) < 0.01, "the fault passes for interference");
}

/// Eight antennas that have been solved under two sources, and a third source that is not in their sky.
fn solved_scene() -> (Scene, ModelSource) {
    let mut random = Rng::with_seed(1);
    let sources = vec![source(0.2, [0.1, 0.2]), source(0.08, [-0.4, 0.3]), source(0.1, [0.5, -0.3])];
    let mut scene = Scene::new(&clusters(8, 1, 0.0, &mut random), sources, 16, random);
    let third = scene.model.pop().unwrap();
    let copy = |it: &ModelSource| ModelSource { voltages: it.voltages.clone(), smears: it.smears.clone() };
    scene.told = Some(scene.model.iter().map(copy).collect());
    (0..10).for_each(|_| _ = scene.integrate(1.0));
    assert_eq!(scene.baselines().len(), 28);
    (scene, third)
}

#[test]
fn a_gain_that_jumps_while_fits_are_ignored_is_within_its_stated_error() {
    let is_within = |is_disturbed: bool| {
        let (mut scene, third) = solved_scene();
        scene.model.extend(is_disturbed.then_some(third));
        scene.gains[0] *= Complex32::cis(0.18);
        (0..6).for_each(|_| _ = scene.integrate(1.0));
        scene.baselines().iter().all(|(flux, variance)| (flux - 1.0).norm_sqr() < 20.0 * variance)
    };
    assert!(is_within(false));
    assert!(is_within(true), "the last error is stated");
}

#[test]
fn antennas_that_change_places_leave_the_beams() {
    let (mut scene, _) = solved_scene();
    scene.model.iter_mut().for_each(|it| it.voltages.swap(0, 1));
    (0..6).for_each(|_| _ = scene.integrate(1.0));
    assert_eq!(scene.were_wrong[..2], [true; 2]);
    assert!(scene.coming[1][..2].iter().all(|it| it.quality.beam_weight == 0), "they stay in the beams");
    assert!(scene.coming[1][2..].iter().all(|it| it.quality.beam_weight > 0));
    scene.model.iter_mut().for_each(|it| it.voltages.swap(0, 1));
    assert!(scene.integrate(1.0).iter().all(|it| it.quality.is_solved() && it.quality.beam_weight > 0));
}

#[test]
fn a_sky_that_changes_keeps_its_gains_and_its_beams() {
    for lights_up in [true, false] {
        let (mut scene, third) = solved_scene();
        let before = scene.coming[1].clone();
        let gone = if lights_up { None } else { scene.model.pop() };
        scene.model.extend(lights_up.then_some(third));
        for _ in 0..6 {
            for (now, before) in scene.integrate(1.0).iter().zip(&before) {
                assert!((now.gain / before.gain - 1.0).norm() < 0.01);
                assert!(now.quality.weight == 1 && now.quality.beam_weight > 0);
            }
            assert!(lights_up || !scene.were_wrong.contains(&true));
        }
        scene.model.truncate(2);
        scene.model.extend(gone);
        scene.integrate(1.0);
        assert!(!scene.were_wrong.contains(&true) && scene.baselines().len() == 28);
    }
}

#[test]
fn a_change_of_the_sky_that_lasts_five_minutes_is_taken_into_the_errors() {
    let (mut scene, mut third) = solved_scene();
    third.voltages.iter_mut().for_each(|it| *it *= 0.5);
    scene.model.push(third);
    for seconds in (10..400).step_by(10) {
        scene.integrate(10.0);
        assert!(seconds > 10 || scene.were_wrong.contains(&true));
    }
    assert!(!scene.were_wrong.contains(&true) && scene.baselines().len() == 28);
    assert!(scene.baselines().iter().all(|(flux, variance)| (flux - 1.0).norm_sqr() < 16.0 * variance));
}

/// No array can tell this from a change of gains, and none is blamed for it for long.
#[test]
fn a_calibrator_with_a_wrong_flux_passes_for_gains() {
    let (mut scene, _) = solved_scene();
    scene.model.iter_mut().flat_map(|it| &mut it.voltages).for_each(|it| *it *= 0.8);
    scene.integrate(1.0);
    assert!(!scene.were_wrong.contains(&false));
    (0..10).for_each(|_| _ = scene.integrate(1.0));
    assert!(!scene.were_wrong.contains(&true));
    assert!((mean(scene.baselines().iter().map(|(flux, _)| flux.re)) * 0.64 - 1.0).abs() < 0.03);
}

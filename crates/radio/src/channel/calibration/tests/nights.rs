//! Random arrays and skies, judged as a user would judge them: by the baselines that have weight, when their gains are
//! applied. Both wrong values that pass and good ones that are flagged count.

use super::*;
use crate::Observation;
use crate::channel::band_check::Doubts;

const NARROWEST_BAND: usize = 64;

/// What goes wrong in a night.
#[derive(Clone, Copy, Debug, Default)]
struct Trouble {
    /// The most radians by which a phase drifts in an integration.
    drift: f32,
    /// Whether the drifts swing to and fro, with periods of 60 to 200 integrations.
    swings: bool,
    /// The integrations in which they begin and end, if they do.
    begins: usize,
    ends: Option<usize>,
    /// The most radians by which one antenna jumps, every 20 integrations.
    jump: f32,
    /// Whether half of the array jumps with it.
    together: bool,
    /// By what share the amplitudes of the first so many antennas step, in integration 30.
    step: (f32, usize),
    /// How many sources the model lacks, and the most that the root of their summed squares has of the calibrator's flux.
    unlisted: (usize, f64),
}

/// Of the baselines of many nights.
#[derive(Debug, Default)]
struct Outcome {
    /// The true errors of those with weight over the stated ones, and over their bounds.
    ratio: f64,
    ratio_to_bounds: f64,
    /// The share of them that is over four stated errors off, that is also over a fifth off, and that is over four bounds off.
    wrong: f64,
    far_wrong: f64,
    beyond_bounds: f64,
    /// The share that is over four stated errors off, and over what two errors of 10% come to.
    over_agreed: f64,
    /// The share of all that has weight.
    kept: f64,
    /// The share of all that has no weight, though it is right to 7%.
    wasted: f64,
}

impl Outcome {
    /// Whether what has weight is within its bounds and within the tolerance, but for this share.
    fn is_right(&self, most_wrong: f64) -> bool {
        self.ratio_to_bounds < 0.6 && self.beyond_bounds < 1e-5 && self.far_wrong < most_wrong
    }
}

fn nights(seeds: std::ops::Range<u64>, antennas: std::ops::Range<usize>, trouble: Trouble) -> Outcome {
    nights_in_band(1, seeds, antennas, trouble)
}

/// The channels share their troubles, but not their noise. If there are several, the band's check judges them too.
fn nights_in_band(
    channels: usize,
    seeds: std::ops::Range<u64>,
    antennas: std::ops::Range<usize>,
    trouble: Trouble,
) -> Outcome {
    const SETTLING: usize = 15;
    const JUDGED: usize = 45;
    let (mut sum, count) = (Outcome::default(), seeds.clone().count() as f64);
    for seed in seeds {
        let mut random = Rng::with_seed(seed);
        let positions = clusters(random.usize(antennas.clone()), 1, 0.0, &mut random);
        let (flux, (unlisted, most)) = (0.05 * 8f64.powf(random.f64()), trouble.unlisted);
        let other = flux * most * random.f64() / (unlisted as f64).sqrt();
        let fluxes = [flux].into_iter().chain(std::iter::repeat_n(other, unlisted));
        let sources: Vec<_> =
            fluxes.map(|flux| source(flux, [0; 2].map(|_| 1.2 * random.f64() - 0.6))).collect();
        let drift = |_| (trouble.drift * (2.0 * random.f32() - 1.0), TAU / (60.0 + 140.0 * random.f32()));
        let drifts = Vec::from_iter(positions.iter().map(drift));
        let blocks = 1 << random.u32(1..6);
        let seconds = blocks as f32 * [0.01, 0.1, 1.0][random.usize(..3)];
        let scene = |_| Scene { unlisted, ..Scene::new(&positions, sources.clone(), blocks, random.fork()) };
        let (mut band, mut doubts) = (Vec::from_iter((0..channels).map(scene)), Doubts::default());
        let each = 2.0 / (count * (channels * JUDGED * positions.len() * (positions.len() - 1)) as f64);
        for integration in 0..SETTLING + JUDGED {
            let mut turn = |antenna: usize, radians: f32| {
                band.iter_mut().for_each(|scene| scene.gains[antenna] *= Complex32::cis(radians))
            };
            for (antenna, (drift, pace)) in drifts.iter().enumerate() {
                let swing = if trouble.swings { (pace * integration as f32).cos() } else { 1.0 };
                turn(
                    antenna,
                    drift
                        * swing
                        * f32::from(
                            integration >= trouble.begins && trouble.ends.is_none_or(|end| integration < end),
                        ),
                );
            }
            if integration % 20 == 19 {
                let (radians, first) = (trouble.jump * random.f32(), random.usize(..positions.len()));
                let count = if trouble.together { positions.len() / 2 } else { 1 };
                (first..first + count).for_each(|antenna| turn(antenna % positions.len(), radians));
            }
            if integration == 30 {
                let stepping = band.iter_mut().flat_map(|scene| scene.gains.iter_mut().take(trouble.step.1));
                stepping.for_each(|gain| *gain *= 1.0 + trouble.step.0);
            }
            let applied = Vec::from_iter(band.iter().map(|scene| scene.coming[0].clone()));
            band.iter_mut().for_each(|scene| _ = scene.integrate(seconds));
            if channels > 1 {
                judge_band(&mut band, &mut doubts);
            }
            for (scene, applied) in band.iter().zip(applied).filter(|_| integration >= SETTLING) {
                let antenna = |at: usize| {
                    let Solution { gain, quality, .. } = applied[at];
                    (
                        scene.gains[at] / gain,
                        // An infinite bound would excuse anything.
                        Some(scene.checks[at].bound())
                            .filter(|it| it.is_finite())
                            .unwrap_or(Quality::GOOD_ERROR)
                            .powi(2),
                        quality.is_solved() && !scene.were_wrong[at],
                        quality.error.powi(2),
                    )
                };
                for (one, other) in
                    (0..positions.len()).flat_map(|i| (0..i).map(move |j| (antenna(i), antenna(j))))
                {
                    let square = (one.0 * other.0.conj() - 1.0).norm_sqr();
                    if one.2 && other.2 {
                        sum.kept += each;
                        sum.ratio_to_bounds += each * f64::from(square / (one.1 + other.1));
                        sum.beyond_bounds += each * f64::from(square > 16.0 * (one.1 + other.1));
                        sum.wrong += each * f64::from(square > 16.0 * (one.3 + other.3));
                        sum.ratio += each * f64::from(square / (one.3 + other.3));
                        sum.over_agreed += each * f64::from(square > (16.0 * (one.3 + other.3)).max(0.02));
                        sum.far_wrong += each * f64::from(square > (16.0 * (one.3 + other.3)).max(0.04));
                    } else {
                        sum.wasted += each * f64::from(square < 0.07 * 0.07);
                    }
                }
            }
        }
    }
    let [ratio, ratio_to_bounds] = [sum.ratio, sum.ratio_to_bounds].map(|it| (it / sum.kept).sqrt());
    let [wrong, far_wrong, beyond_bounds, over_agreed] =
        [sum.wrong, sum.far_wrong, sum.beyond_bounds, sum.over_agreed].map(|it| it / sum.kept);
    Outcome { ratio, ratio_to_bounds, wrong, far_wrong, beyond_bounds, over_agreed, ..sum }
}

/// Adds the gain table's doubts to the channels' own.
fn judge_band(band: &mut [Scene], doubts: &mut Doubts) {
    let of_antenna = |at: usize| {
        let solution = |scene: &Scene| Solution {
            check: scene.checks[at],
            was_wrong: scene.were_wrong[at].into(),
            ..scene.coming[1][at]
        };
        Token::from_slice(&Vec::from_iter(band.iter().map(solution)))
    };
    let mut inputs = Vec::from_iter((0..band[0].gains.len()).map(of_antenna));
    doubts.judge(&mut inputs, 1, RULES);
    for (antenna, solutions) in inputs.iter().enumerate() {
        for (scene, solution) in band.iter_mut().zip(solutions.iter()) {
            scene.were_wrong[antenna] |= solution.was_wrong > 0;
        }
    }
}

/// Arrays of a few, some and many antennas, with other seeds than the solver's constants were fitted to.
fn assert_nights(trouble: Trouble, most_ratio: f64, most_wrong: f64, most_wasted: f64) {
    for (antennas, count) in [(6..12, 300), (12..40, 100), (60..90, 10)] {
        let outcome = nights(7_000_000..7_000_000 + count, antennas.clone(), trouble);
        println!("{trouble:?}, {antennas:?}: {outcome:?}");
        assert!(outcome.ratio < most_ratio && outcome.wrong < most_wrong && outcome.wasted < most_wasted);
        assert!(outcome.is_right(most_wrong));
    }
}

#[test]
fn a_quiet_night_keeps_its_data() {
    assert_nights(Trouble::default(), 1.0, 1e-4, 0.002);
}

#[test]
fn drifts_are_followed() {
    for (drift, swings) in [(0.01, false), (0.04, false), (0.08, false), (0.04, true)] {
        assert_nights(Trouble { drift, swings, ..Trouble::default() }, 1.5, 0.02, 0.02);
    }
}

#[test]
fn unlisted_sources_are_in_the_stated_errors() {
    for unlisted in [(1, 0.1), (1, 0.3), (3, 0.3), (10, 0.3)] {
        assert_nights(Trouble { unlisted, ..Trouble::default() }, 1.2, 0.01, 0.08);
    }
}

#[test]
fn drifts_jumps_and_unlisted_sources_may_come_together() {
    assert_nights(
        Trouble { drift: 0.03, swings: true, jump: 1.0, unlisted: (2, 0.2), ..Trouble::default() },
        1.5,
        0.02,
        0.06,
    );
}

#[test]
fn four_or_five_antennas_show_an_unlisted_source() {
    let outcome = nights(0..300, 4..6, Trouble { unlisted: (1, 0.3), ..Trouble::default() });
    println!("{outcome:?}");
    assert!(outcome.ratio_to_bounds < 1.0 && outcome.beyond_bounds < 1e-4);
}

#[test]
#[should_panic(expected = "beyond the stated errors")]
fn four_or_five_antennas_state_the_errors_that_an_unlisted_source_makes() {
    let outcome = nights(0..300, 4..6, Trouble { unlisted: (1, 0.3), ..Trouble::default() });
    assert!(outcome.ratio < 1.2 && outcome.wrong < 0.01, "beyond the stated errors: {outcome:?}");
}

#[test]
fn no_baseline_with_weight_is_further_off_than_two_solved_gains_make_it() {
    assert_within_two_solved_gains(16..30);
}

#[test]
#[should_panic(expected = "over 14% off")]
fn no_baseline_of_a_small_array_is_that_far_off_either() {
    assert_within_two_solved_gains(6..12);
}

/// The seeds are others than the tolerances were chosen with.
fn assert_within_two_solved_gains(antennas: std::ops::Range<usize>) {
    let trouble = Trouble { jump: 0.4, together: true, ..Trouble::default() };
    let outcome = nights_in_band(NARROWEST_BAND, 9_000_000..9_000_030, antennas, trouble);
    assert!(outcome.is_right(0.003), "{outcome:?}");
    assert!(outcome.over_agreed < 0.003, "over 14% off: {outcome:?}");
}

#[test]
fn a_small_jump_is_flagged_or_within_its_bound() {
    let outcome = nights_in_band(NARROWEST_BAND, 0..300, 6..12, Trouble { jump: 0.2, ..Trouble::default() });
    println!("{outcome:?}");
    assert!(outcome.is_right(0.005) && outcome.kept > 0.93);
}

/// The band's check cannot help here.
#[test]
fn a_small_jump_in_one_channel_is_flagged_or_within_its_bound() {
    let outcome = nights(0..300, 6..12, Trouble { jump: 0.2, ..Trouble::default() });
    assert!(outcome.is_right(0.005), "{outcome:?}");
}

#[test]
fn over_the_band_what_has_weight_is_right_and_most_has_weight() {
    let quiet = Trouble::default();
    for (trouble, least_kept) in [
        (quiet, 0.999),
        (Trouble { jump: 0.4, together: true, ..quiet }, 0.8),
        (Trouble { drift: 0.01, ..quiet }, 0.9),
        (Trouble { drift: 0.04, swings: true, ..quiet }, 0.85),
        (Trouble { drift: 0.05, ends: Some(25), ..quiet }, 0.9),
        (Trouble { drift: 0.04, begins: 25, ..quiet }, 0.75),
    ] {
        let outcome = nights_in_band(NARROWEST_BAND, 7_000_000..7_000_030, 6..12, trouble);
        println!("{trouble:?}: {outcome:?}");
        assert!(outcome.is_right(0.003) && outcome.kept > least_kept);
        let is_foreseeable = trouble.jump == 0.0 && trouble.begins == 0 && trouble.ends.is_none();
        assert!(!is_foreseeable || outcome.ratio < 1.2 && outcome.wrong < 0.003);
    }
}

#[test]
fn a_step_of_amplitudes_costs_only_the_baselines_that_it_spoils() {
    let steps = [(0.25, usize::MAX), (-0.25, usize::MAX), (0.1, usize::MAX), (0.2, 4), (-0.5, 1), (0.5, 1)];
    let outcomes = steps.map(|step| {
        let trouble = Trouble { step, ..Trouble::default() };
        let outcome = nights_in_band(NARROWEST_BAND, 7_000_000..7_000_030, 6..12, trouble);
        println!("{step:?}: {outcome:?}");
        let is_tolerated = step.0.abs() <= 0.1;
        assert!(outcome.ratio < 1.2 && (is_tolerated || outcome.wrong < 0.003));
        (outcome, if step.1 == 1 { 0.9 } else { 0.7 })
    });
    for (outcome, least_kept) in outcomes {
        assert!(outcome.is_right(0.003) && outcome.kept > least_kept, "{outcome:?}");
    }
}

/// The first two antennas change places as the fainter source falls to `left` of its amplitude.
fn swapped_in_a_fade(antennas: usize, left: f32) -> (f32, f32) {
    wrong_and_kept(antennas, |sky, _| {
        sky[1].voltages.iter_mut().for_each(|it| *it *= left);
        sky.iter_mut().for_each(|it| it.voltages.swap(0, 1));
    })
}

#[test]
fn antennas_that_change_places_as_a_source_fades_lose_their_weight() {
    let outcomes = [6, 8, 16].map(|antennas| swapped_in_a_fade(antennas, 0.6));
    assert!(outcomes.iter().all(|&(wrong, kept)| wrong < 0.005 && kept > 0.85), "{outcomes:?}");
}

#[test]
fn a_source_that_fades_is_no_antennas_fault() {
    let outcomes = [4, 6, 8, 16, 70].map(|antennas| {
        wrong_and_kept(antennas, |sky, _| sky[1].voltages.iter_mut().for_each(|it| *it *= 0.6))
    });
    assert!(outcomes.iter().all(|&(wrong, kept)| wrong == 0.0 && kept > 0.95), "{outcomes:?}");
}

#[test]
fn antennas_that_grow_more_sensitive_as_a_source_fades_lose_their_weight() {
    let (mut scene, _) = solved_scene();
    scene.model[1].voltages.iter_mut().for_each(|it| *it *= 0.6);
    scene.model.iter_mut().flat_map(|source| &mut source.voltages).for_each(|it| *it *= 1.25);
    scene.integrate(1.0);
    let kept = scene.were_wrong.iter().filter(|&&was_wrong| !was_wrong).count();
    assert!(kept < 2, "a baseline has weight");
}

#[test]
fn a_step_of_all_gains_does_not_pass_for_the_fade_that_it_comes_with() {
    for step in [0.7, 1.3] {
        let (mut scene, _) = solved_scene();
        scene.model[1].voltages.iter_mut().for_each(|it| *it *= 0.6);
        scene.gains.iter_mut().for_each(|gain| *gain *= step);
        scene.integrate(1.0);
        assert!(!scene.were_wrong.contains(&false), "{step}");
    }
}

#[test]
fn two_of_four_antennas_that_change_places_as_a_source_vanishes_lose_their_weight() {
    let (wrong, _) = swapped_in_a_fade(4, 0.0);
    assert!(wrong < 0.01, "{wrong} of the baselines are wrong and have weight");
}

/// The share of a seeded night that has weight, from its third integration on. It has no interference.
fn seeded_share(antennas: usize, seed: u64, seconds: f64, channels: usize) -> f32 {
    let night =
        Observation { antennas: Some(antennas), seconds: Some(seconds), seed, ..Observation::default() };
    let crate::Truth { manifest, gains, .. } = night.truth().unwrap();
    let (blocks, mut random) = (manifest.integration_blocks, Rng::with_seed(seed));
    let scene = |channel| Scene {
        model: sky_model(Band::SEEDED, channel, &manifest.catalogue, &manifest.positions, 0..blocks),
        rules: crate::SEEDED_RULES,
        ..Scene::new(&manifest.positions, Vec::new(), blocks as u32, random.fork())
    };
    let (mut band, mut doubts, mut kept) =
        (Vec::from_iter((0..channels).map(scene)), Doubts::default(), vec![]);
    for gains in gains {
        let applied = Vec::from_iter(band.iter().flat_map(|scene| scene.coming[0].clone()));
        for scene in &mut band {
            scene.gains = gains.iter().map(|&[re, im]| Complex32::new(re as f32, im as f32)).collect();
            scene.integrate((blocks as f64 * Band::SEEDED.block_seconds()) as f32);
        }
        judge_band(&mut band, &mut doubts);
        let all = applied.iter().zip(band.iter().flat_map(|scene| &scene.were_wrong));
        kept.push(mean(all.map(|(it, was_wrong)| f32::from(it.quality.is_solved() && !was_wrong))));
    }
    mean(kept.split_off(2))
}

#[test]
fn a_seeded_night_of_any_size_keeps_its_weight() {
    for (antennas, seeds, seconds) in
        [(4, 100, 60.4), (4, 10, 600.0), (16, 20, 60.4), (12, 20, 60.4), (48, 1, 300.0), (300, 1, 40.0)]
    {
        for seed in 1..=seeds {
            let share = seeded_share(antennas, seed, seconds, if antennas > 48 { 4 } else { NARROWEST_BAND });
            assert!(share > 0.95, "{antennas} antennas, seed {seed}, {seconds} s: {share}");
        }
    }
}

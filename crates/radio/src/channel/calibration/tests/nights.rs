//! Random arrays and skies, judged as a user would judge them: by the baselines that have weight, when their gains are
//! applied. Both wrong values that pass and good ones that are flagged count.

use super::*;

/// What goes wrong in a night.
#[derive(Clone, Copy, Debug, Default)]
struct Trouble {
    /// The most radians by which a phase drifts in an integration.
    drift: f32,
    /// Whether the drifts swing to and fro, with periods of 60 to 200 integrations.
    swings: bool,
    /// The most radians by which one antenna jumps, every 20 integrations.
    jump: f32,
    /// How many sources the model lacks, and the most that the root of their summed squares has of the calibrator's flux.
    unlisted: (usize, f64),
}

/// Of the baselines of many nights.
#[derive(Debug, Default)]
struct Outcome {
    /// The true errors of those with weight over the stated ones.
    ratio: f64,
    /// The share of them that is over four stated errors off.
    wrong: f64,
    /// The share of all that has weight.
    kept: f64,
    /// The share of all that has no weight, though it is right to 7%.
    wasted: f64,
}

fn nights(seeds: std::ops::Range<u64>, antennas: std::ops::Range<usize>, trouble: Trouble) -> Outcome {
    const SETTLING: usize = 15;
    const JUDGED: usize = 45;
    let (mut sum, count) = (Outcome::default(), seeds.clone().count() as f64);
    for seed in seeds {
        let mut random = Rng::with_seed(seed);
        let positions = clusters(random.usize(antennas.clone()), 1, 0.0, &mut random);
        let (flux, (unlisted, most)) = (0.05 * 8f64.powf(random.f64()), trouble.unlisted);
        let other = flux * most * random.f64() / (unlisted as f64).sqrt();
        let fluxes = [flux].into_iter().chain(std::iter::repeat_n(other, unlisted));
        let sources = fluxes.map(|flux| source(flux, [0; 2].map(|_| 1.2 * random.f64() - 0.6))).collect();
        let drift = |_| (trouble.drift * (2.0 * random.f32() - 1.0), TAU / (60.0 + 140.0 * random.f32()));
        let drifts = Vec::from_iter(positions.iter().map(drift));
        let blocks = 1 << random.u32(1..6);
        let seconds = blocks as f32 * [0.01, 0.1, 1.0][random.usize(..3)];
        let mut scene = Scene { unlisted, ..Scene::new(&positions, sources, blocks, random.fork()) };
        let each = 2.0 / (count * (JUDGED * positions.len() * (positions.len() - 1)) as f64);
        for integration in 0..SETTLING + JUDGED {
            for (gain, (drift, pace)) in scene.gains.iter_mut().zip(&drifts) {
                let swing = if trouble.swings { (pace * integration as f32).cos() } else { 1.0 };
                *gain *= Complex32::cis(drift * swing);
            }
            if integration % 20 == 19 {
                scene.gains[random.usize(..positions.len())] *= Complex32::cis(trouble.jump * random.f32());
            }
            let applied = scene.coming[0].clone();
            scene.integrate(seconds);
            let antenna = |at: usize| {
                let Solution { gain, quality, .. } = applied[at];
                (scene.gains[at] / gain, quality.error.powi(2), quality.is_solved() && !scene.were_wrong[at])
            };
            let pairs = (0..positions.len()).flat_map(|i| (0..i).map(move |j| (antenna(i), antenna(j))));
            for (one, other) in pairs.filter(|_| integration >= SETTLING) {
                let square = (one.0 * other.0.conj() - 1.0).norm_sqr();
                if one.2 && other.2 {
                    sum.kept += each;
                    sum.ratio += each * f64::from(square / (one.1 + other.1));
                    sum.wrong += each * f64::from(square > 16.0 * (one.1 + other.1));
                } else {
                    sum.wasted += each * f64::from(square < 0.07 * 0.07);
                }
            }
        }
    }
    Outcome { ratio: (sum.ratio / sum.kept).sqrt(), wrong: sum.wrong / sum.kept, ..sum }
}

/// Arrays of a few, some and many antennas, with other seeds than the solver's constants were fitted to.
fn assert_nights(trouble: Trouble, most_ratio: f64, most_wrong: f64, most_wasted: f64) {
    for (antennas, count) in [(6..12, 300), (12..40, 100), (60..90, 10)] {
        let outcome = nights(7_000_000..7_000_000 + count, antennas.clone(), trouble);
        println!("{trouble:?}, {antennas:?}: {outcome:?}");
        assert!(outcome.ratio < most_ratio && outcome.wrong < most_wrong && outcome.wasted < most_wasted);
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
    assert_nights(Trouble { drift: 0.03, swings: true, jump: 1.0, unlisted: (2, 0.2) }, 1.5, 0.02, 0.06);
}

#[test]
#[should_panic(expected = "times their stated errors")]
fn four_or_five_antennas_show_an_unlisted_source() {
    let Outcome { ratio, .. } = nights(0..300, 4..6, Trouble { unlisted: (1, 0.3), ..Trouble::default() });
    assert!(ratio < 1.5, "they are off by {ratio} times their stated errors");
}

#[test]
#[should_panic(expected = "are over four errors off")]
fn a_small_jump_is_flagged_until_it_is_followed() {
    let Outcome { wrong, .. } = nights(0..300, 6..12, Trouble { jump: 0.2, ..Trouble::default() });
    assert!(wrong < 0.005, "{wrong} of the baselines with weight are over four errors off");
}

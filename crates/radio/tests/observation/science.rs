//! What was put in the sky comes out.

use std::f64::consts::TAU;
use std::sync::LazyLock;

use kahn_dsp::correlate::{baseline_count, baseline_index};
use kahn_dsp::{CHANNELS, Isa};
use kahn_radio::elements::{Candidate, Quality, RfiEvent};
use kahn_radio::sky::{SimulatedAntenna, Simulation, array_radius};
use kahn_radio::units::BLOCK_FLUX;
use kahn_radio::{Observation, Truth};
use num_complex::{Complex32, Complex64};

use crate::{Night, seconds};

const BLOCKS: u64 = 110;
const INTEGRATION: u64 = 20;

/// The first seed whose sky has a train of pulses, and a storm that reaches some antennas, early on.
static NIGHT: LazyLock<Night> = LazyLock::new(|| {
    let observations = (0..).map(|seed| Observation {
        antennas: Some(14),
        seconds: seconds(BLOCKS),
        integration: Some(INTEGRATION),
        seed,
        ..Observation::default()
    });
    let is_eventful = |truth: Truth| {
        truth.pulses.iter().any(|pulse| pulse.echoes > 0 && pulse.time < 5.0)
            && truth.storms.iter().any(|storm| storm.antennas.len() > 1 && storm.storm.blocks.end < 60)
    };
    Night::of(&observations.take(1000).find(|observation| is_eventful(observation.truth().unwrap())).unwrap())
});

fn is_stormy(truth: &Truth, block: u64, antenna: usize) -> bool {
    truth.storms.iter().any(|storm| storm.storm.blocks.contains(&block) && storm.antennas.contains(&antenna))
}

#[test]
fn solved_gains_match_the_injected_ones() {
    // Integration 4 was calibrated with solution 2, which was itself solved from calibrated samples.
    for integration in [3, 4] {
        let errors = NIGHT.gain_errors(integration);
        assert!(errors.iter().all(|&error| error < 0.02), "integration {integration}: {errors:?}");
    }
}

/// Each baseline's visibility, as a flux: summed over channels, and divided by its weight.
fn fluxes(integration: u64) -> Vec<(usize, usize, Complex64)> {
    let antennas = NIGHT.antennas();
    let channels: Vec<Vec<Complex32>> =
        (0..CHANNELS).map(|c| NIGHT.saved(&format!("visibilities_{c}"))).collect();
    let flux = |i, j| {
        let index = integration as usize * baseline_count(antennas) + baseline_index(i, j);
        let sum: Complex32 = channels.iter().map(|channel| channel[index]).sum();
        let blocks = integration * INTEGRATION..BLOCKS.min((integration + 1) * INTEGRATION);
        let cells = blocks.flat_map(|block| (0..CHANNELS).map(move |channel| (block, channel)));
        let weight = cells.filter(|&(b, c)| NIGHT.weight(b, i, c) * NIGHT.weight(b, j, c) == 1).count();
        Complex64::new(sum.re.into(), sum.im.into()) / (f64::from(BLOCK_FLUX) * weight.max(1) as f64)
    };
    (0..antennas).flat_map(|i| (0..=i).map(move |j| (i, j))).map(|(i, j)| (i, j, flux(i, j))).collect()
}

#[test]
fn an_image_shows_the_sources_where_they_were_put() {
    let manifest = &NIGHT.truth.manifest;
    let fringe = |i: usize, j: usize, [east, north]: [f64; 2]| {
        let (a, b) = (manifest.positions[i], manifest.positions[j]);
        Complex64::cis(
            TAU * kahn_radio::Band::SEEDED.centre_frequency / 299_792_458.0
                * ((a[0] - b[0]) * east + (a[1] - b[1]) * north),
        )
    };
    let mut residuals = fluxes(4);
    residuals.retain(|(i, j, _)| i != j);
    let pixels = (-150..=150).flat_map(|x| (-150..=150).map(move |y| [x, y].map(|n| f64::from(n) / 200.0)));
    for source in &manifest.catalogue.sources {
        let brightness =
            |pixel| residuals.iter().map(|&(i, j, flux)| (flux / fringe(i, j, pixel)).re).sum::<f64>();
        let image = pixels.clone().map(|pixel| (brightness(pixel) / residuals.len() as f64, pixel));
        let (flux, pixel) = image.max_by(|a, b| a.0.total_cmp(&b.0)).unwrap();
        let [east, north, _] = source.direction;
        assert!((pixel[0] - east).hypot(pixel[1] - north) < 0.015, "{source:?} seen at {pixel:?}");
        assert!((flux / source.flux - 1.0).abs() < 0.15, "{source:?} seen with flux {flux}");
        residuals.iter_mut().for_each(|(i, j, flux)| *flux -= source.flux * fringe(*i, *j, [east, north]));
    }
}

#[test]
fn a_solution_applies_two_integrations_later() {
    let total = 1.0 + NIGHT.truth.manifest.catalogue.sources.iter().map(|source| source.flux).sum::<f64>();
    // The last integration is a short one.
    for integration in 0..BLOCKS.div_ceil(INTEGRATION) {
        let is_calm = |antenna| (0..BLOCKS).all(|block| !is_stormy(&NIGHT.truth, block, antenna));
        for (antenna, _, flux) in fluxes(integration).into_iter().filter(|&(i, j, _)| i == j && is_calm(i)) {
            let [re, im] = NIGHT.truth.gains[integration as usize][antenna];
            let expected = if integration < 2 { total * (re * re + im * im) } else { total };
            assert!(
                (flux.re / expected - 1.0).abs() < 0.04,
                "{integration}, {antenna}: {flux} for {expected}"
            );
        }
    }
}

fn assert_pulses_are_found_and_dumped(night: &Night) {
    let Truth { manifest, seed, pulses, .. } = &night.truth;
    let candidates: Vec<Candidate> = night.saved("candidates");
    assert_eq!(candidates.len(), pulses.len(), "{candidates:?}");
    let mut dumped = Vec::new();
    for (found, pulse) in candidates.iter().zip(pulses) {
        assert_eq!((found.confirmed, usize::from(found.beam)), (1, pulse.beam));
        assert!((found.time - pulse.time).abs() < 0.005, "{found:?} for {pulse:?}");
        assert!((f64::from(found.measure) - pulse.measure).abs() < 1.0, "{found:?} for {pulse:?}");
        assert_eq!(found.verdict_blocks == 57, pulse.echoes > 0, "{found:?} for {pulse:?}");
        dumped.extend([0, 1].map(|later| u64::from(found.peak_block) + later));
        assert!(dumped.contains(&((pulse.time / crate::BLOCK_SECONDS + 0.1) as u64)));
    }
    let verdicts: Vec<_> = (0..night.truth.blocks).map(|block| u8::from(dumped.contains(&block))).collect();
    assert_eq!(night.sinks["verdicts"], verdicts);

    let simulation = Simulation {
        seed: *seed,
        antennas: night.antennas(),
        radius: array_radius(&manifest.positions),
        ..Simulation::default()
    };
    for (number, &position) in manifest.positions.iter().enumerate() {
        let antenna = SimulatedAntenna { simulation, number, position, polarisation: 0, delay: None };
        let raw = |&block: &u64| {
            antenna.block(Isa::selected().unwrap(), &manifest.catalogue, block).as_bytes().to_vec()
        };
        assert!(night.sinks[&format!("dump_{number}")] == dumped.iter().flat_map(raw).collect::<Vec<_>>());
    }
}

#[test]
fn a_train_of_pulses_takes_the_full_verdict() {
    assert_pulses_are_found_and_dumped(&NIGHT);
}

#[test]
fn every_pulse_of_a_minute_is_found() {
    let night = Night::of(&Observation { antennas: Some(4), seed: 7, ..Observation::default() });
    assert_eq!(night.truth.pulses.len(), 3);
    assert_pulses_are_found_and_dumped(&night);
}

#[test]
fn injected_interference_is_flagged_and_little_else() {
    let (mut clean, mut false_flags) = (0, 0);
    for (block, antenna) in (0..BLOCKS).flat_map(|block| (0..NIGHT.antennas()).map(move |a| (block, a))) {
        let tones: Vec<_> = NIGHT.truth.tones.iter().filter(|tone| tone.blocks.contains(&block)).collect();
        for channel in 0..CHANNELS {
            let weight = NIGHT.weight(block, antenna, channel);
            if channel == 0
                || is_stormy(&NIGHT.truth, block, antenna)
                || tones.iter().any(|tone| tone.channel == channel)
            {
                assert_eq!(weight, 0, "block {block}, antenna {antenna}, channel {channel}");
            } else {
                clean += 1;
                false_flags += u32::from(weight == 0);
            }
        }
    }
    assert!(false_flags * 1000 < clean, "{false_flags} of {clean}");
}

#[test]
fn the_log_is_in_time_order_and_reports_every_spell_within_ten_seconds() {
    let log: Vec<RfiEvent> = NIGHT.saved("rfi_log");
    assert!(log.is_sorted_by_key(|event| (event.end_block, event.antenna, event.channel)));
    assert!(log.iter().all(|event| f64::from(event.blocks) * crate::BLOCK_SECONDS <= 10.0));
    // A poor gain takes the weight too, as where a tone has left a channel only a block or two to be solved from.
    let qualities: Vec<Quality> = NIGHT.saved("gain_quality");
    let is_poor = |block: u64, antenna: usize, channel: usize| {
        let row = |solution| (solution as usize * NIGHT.antennas() + antenna) * CHANNELS;
        (block / INTEGRATION)
            .checked_sub(2)
            .is_some_and(|solution| qualities[row(solution) + channel].weight == 0)
    };
    let mut all_poor = 0;
    for antenna in 0..NIGHT.antennas() {
        let events = log.iter().filter(|event| usize::from(event.antenna) == antenna);
        let (narrowband, spells): (Vec<&RfiEvent>, Vec<_>) =
            events.partition(|event| event.class == RfiEvent::NARROWBAND);
        let mut next_block = 0;
        for spell in &spells {
            let blocks = next_block..next_block + u64::from(spell.blocks);
            next_block = blocks.end;
            assert_eq!(u64::from(spell.end_block), next_block);
            let is_storm = spell.class == RfiEvent::STORM;
            assert!(
                blocks.clone().all(|block| is_stormy(&NIGHT.truth, block, antenna) == is_storm),
                "{spell:?}"
            );
            let cells = blocks.flat_map(|block| (1..CHANNELS).map(move |channel| (block, channel)));
            let zeros = cells.filter(|&(block, channel)| NIGHT.weight(block, antenna, channel) == 0);
            let (poor, in_others): (Vec<_>, Vec<_>) =
                zeros.partition(|&(block, channel)| is_poor(block, antenna, channel));
            // Those and channel 0 have no weight whether they are flagged or not.
            let most = in_others.len() + poor.len() + usize::from(spell.blocks);
            assert!((in_others.len()..=most).contains(&(spell.flagged as usize)));
            all_poor += poor.len() as u64;
        }
        assert_eq!(next_block, BLOCKS);
        let in_quiet =
            spells.iter().filter(|spell| spell.class == RfiEvent::QUIET).map(|spell| spell.flagged);
        assert_eq!(narrowband.iter().map(|event| event.flagged).sum::<u32>(), in_quiet.sum::<u32>());
    }
    assert!(all_poor <= 2 * INTEGRATION);
}

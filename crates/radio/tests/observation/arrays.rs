//! Array files, live inputs and bad requests.

use std::collections::BTreeMap;
use std::path::Path;

use kahn_dsp::CHANNELS;
use kahn_radio::elements::{BLOCK_BYTES, Candidate, RfiEvent};
use kahn_radio::{Observation, RecordingFormat};
use num_complex::Complex32;

use crate::{Night, seconds};

const SITE: &str = "
centre_frequency = 150e6
latitude = -26.7
longitude = 116.67
start = 2025-01-05T14:00:00Z
wideband = false
sources = [{ ra = 83.63, dec = 22.01, flux = 0.2 }, { ra = 50.67, dec = -37.21, flux = 0.05 }]
beams = [{ ra = 69.32, dec = -47.25 }]
";

/// Four antennas so far apart that their fringes turn by a radian in 3 s. The first has `input`.
fn array(directory: &Path, input: &str) -> Observation {
    let others =
        ["[900, 40, 3]", "[-700, 500, 0]", "[100, -800, -2]"].map(|at| format!("{{ position = {at} }}"));
    let text =
        format!("{SITE}antennas = [{{ position = [0, 0, 0], input = {input} }}, {}]", others.join(", "));
    let path = directory.join("array.toml");
    std::fs::write(&path, text).unwrap();
    Observation { array: Some(path), integration: Some(4), ..Observation::default() }
}

const GENERATOR: &str = "{ kind = 'generator' }";

#[test]
fn directions_agree_with_astropy() {
    let directory = tempfile::tempdir().unwrap();
    let catalogue = array(directory.path(), GENERATOR).truth().unwrap().manifest.catalogue;
    for (seconds, expected) in
        [(0.0, [0.191548, 0.742594, 0.641766]), (3600.0, [-0.050391, 0.750967, 0.658414])]
    {
        let direction = catalogue.turned(catalogue.sources[0].direction, seconds);
        assert!((0..3).all(|axis| (direction[axis] - expected[axis]).abs() < 1e-5), "{direction:?}");
    }
}

#[test]
fn gains_and_beams_track_the_turning_sky() {
    let directory = tempfile::tempdir().unwrap();
    let night = Night::of(&Observation { seconds: seconds(60), ..array(directory.path(), GENERATOR) });
    let errors = night.gain_errors(14);
    assert!(errors.iter().all(|&error| error < 0.03), "{errors:?}");
    let found =
        night.saved::<Candidate>("candidates").into_iter().find(|found| found.confirmed == 1).unwrap();
    let pulse = night.truth.pulses[0];
    assert!((found.time - pulse.time).abs() < 0.025 && found.snr > 30.0, "{found:?} for {pulse:?}");
}

#[test]
fn stopped_fringes_lose_nothing_in_a_long_integration() {
    let directory = tempfile::tempdir().unwrap();
    let coherence = |centre: &str| {
        let observation = Observation {
            seconds: Some(7.0),
            channels: Some(64),
            integration: None,
            ..array(directory.path(), GENERATOR)
        };
        let path = observation.array.as_ref().unwrap();
        let text = format!("integration_seconds = 7\n{centre}\n{}", std::fs::read_to_string(path).unwrap());
        std::fs::write(path, text.replace("flux = 0.05", "flux = 1e-6")).unwrap();
        let night = Night::of(&observation);
        assert_eq!(night.truth.manifest.integration_blocks, 267);
        let errors = night.gain_errors(0);
        assert!(errors.iter().all(|&error| error < 0.05), "{errors:?}");
        let sum = |baseline: usize| {
            (1..64)
                .map(|c| night.saved::<Complex32>(&format!("visibilities_{c}"))[baseline])
                .sum::<Complex32>()
        };
        sum(4).norm() / (sum(2).re * sum(5).re).sqrt() * 1.2 / 0.2
    };
    let (turning, stopped) =
        (coherence(""), coherence("phase_centre = { ra = '5h34m31.2s', dec = '22:00:36' }"));
    // That baseline's fringe turns by 0.381 of a cycle in 7 s, and the sinc of that is 0.778.
    assert!((turning - 0.778).abs() < 0.02 && (stopped - 1.0).abs() < 0.02, "{turning} and {stopped}");
}

#[test]
fn a_recording_is_found_beside_the_array_file() {
    let directory = tempfile::tempdir().unwrap();
    let short = |input| Observation { seconds: seconds(3), ..array(directory.path(), input) };
    short(GENERATOR).record(&directory.path().join("night"), RecordingFormat::Vdif).unwrap();
    let generated = Night::of(&short(GENERATOR));
    Night::of(&short("{ kind = 'recording', path = 'night/antenna_0.vdif' }")).assert_saved(&generated.sinks);
}

#[test]
fn recordings_of_another_night_are_refused() {
    let directory = tempfile::tempdir().unwrap();
    let recorded_at = |time: &str| {
        let header = format!("HDR_SIZE 4096\nNBIT 8\nNDIM 2\nTSAMP 0.4\nUTC_START {time}\n");
        std::fs::write(directory.path().join("a.dada"), format!("{header:5000}")).unwrap();
        array(directory.path(), "{ kind = 'recording', path = 'a.dada' }")
            .network()
            .err()
            .map(|error| error.to_string())
            .unwrap_or_default()
    };
    assert!(recorded_at("2025-01-06-14:00:00").contains("--start 2025-01-06T14:00:00Z"));
    assert_eq!(["2025-01-05-14:00:00", "2000-01-01-00:00:00"].map(recorded_at), ["", ""]);
    assert!(array(directory.path(), "{ kind = 'live' }").doubts().unwrap().concat().contains("--seconds"));
}

#[test]
fn no_sample_rate_is_assumed_and_a_survey_counts_damage() {
    let directory = tempfile::tempdir().unwrap();
    let generated = Observation { antennas: Some(1), seconds: seconds(2), ..Observation::default() };
    generated.record(directory.path(), RecordingFormat::Vdif).unwrap();
    let path = directory.path().join("antenna_0.vdif");
    let mut frames = std::fs::read(&path).unwrap();
    frames.chunks_mut(8032).for_each(|frame| frame[16..32].fill(0));
    frames.drain(50 * 8032..53 * 8032);
    std::fs::write(&path, frames).unwrap();

    let mut played = Observation { input: Some(directory.path().to_owned()), ..Observation::default() };
    assert!(played.network().unwrap_err().to_string().contains("tells no sample rate"));
    played.tuning.sample_rate = Some(2.5e6);
    assert_eq!(played.survey().unwrap().next().unwrap().unwrap().2.missing_frames, 3);
}

#[test]
fn gaps_in_a_live_feed_have_no_weight_and_its_end_ends_the_observation() {
    let directory = tempfile::tempdir().unwrap();
    let generated = Observation { seconds: seconds(14), ..array(directory.path(), GENERATOR) };
    generated.record(directory.path(), RecordingFormat::Dada).unwrap();
    let recording = std::fs::read(directory.path().join("antenna_0.dada")).unwrap();
    let mut feed = recording[recording.len() - 14 * BLOCK_BYTES..].to_vec();
    // One lost packet in block 1, all of integration 2, and half of the last block.
    feed[BLOCK_BYTES + 8000..][..8000].fill(0);
    feed[8 * BLOCK_BYTES..12 * BLOCK_BYTES].fill(0);
    feed.truncate(13 * BLOCK_BYTES + BLOCK_BYTES / 2);

    let feeds = BTreeMap::from([("antenna_0".to_owned(), feed)]);
    let night = Night::fed(
        &Observation { seconds: seconds(20), ..array(directory.path(), "{ kind = 'live' }") },
        &feeds,
    );
    let is_empty = |&block: &u64| (0..CHANNELS).all(|channel| night.weight(block, 0, channel) == 0);
    assert_eq!((0..14).filter(is_empty).collect::<Vec<_>>(), [1, 8, 9, 10, 11, 13]);
    let gaps = night.saved::<RfiEvent>("rfi_log").into_iter().filter(|event| event.class == RfiEvent::GAP);
    assert_eq!(gaps.map(|gap| (gap.end_block, gap.blocks)).collect::<Vec<_>>(), [(2, 1), (12, 4), (14, 1)]);
    assert_eq!(night.sinks["verdicts"].len(), 14);

    assert!(night.gain_errors(0).iter().all(|&error| error < 0.04), "{:?}", night.gain_errors(0));
    let gains: Vec<Complex32> = night.saved("gains");
    let first_antenna: Vec<_> = gains.chunks(4 * CHANNELS).map(|table| &table[..CHANNELS]).collect();
    assert_eq!(first_antenna.len(), 4);
    let sizes = first_antenna[2].iter().zip(first_antenna[1]).map(|(now, before)| (now / before).norm());
    assert!(sizes.into_iter().all(|size| (size - 1.0).abs() < 1e-5), "a silent antenna keeps its gains");
}

#[test]
fn weights_end_with_the_shortest_input() {
    let directory = tempfile::tempdir().unwrap();
    let feeds = BTreeMap::from([("antenna_0".to_owned(), vec![1; 5 * BLOCK_BYTES])]);
    let observation = Observation { seconds: seconds(20), ..array(directory.path(), "{ kind = 'live' }") };
    assert_eq!(Night::fed(&observation, &feeds).sinks["weights_0"].len(), 5 * 4 * CHANNELS);
}

#[test]
fn a_network_file_cannot_give_a_stage_any_size() {
    let observation = Observation { antennas: Some(4), ..Observation::default() };
    for (process, count) in [
        ("antenna_0", "/field/seeded/beams"),
        ("beamformer_0", "/field/seeded/beams"),
        ("beamformer_0", "/channel"),
        ("solver_0", "/layout/seeded/antennas"),
        ("correlator_0", "/antennas"),
        ("gain_table", "/antennas"),
        ("instrument", "/layout/seeded/antennas"),
        ("boxcars_0_0", "/trials"),
    ] {
        let mut network = observation.network().unwrap();
        let params = &mut network.processes.iter_mut().find(|spec| spec.name == process).unwrap().params;
        let mut changed = serde_json::to_value(&*params).unwrap();
        *changed.pointer_mut(count).unwrap() = 1_000_000_000_000u64.into();
        *params = serde_json::from_value(changed).unwrap();
        let message = network.resolve(&crate::registry()).err().unwrap().to_string();
        assert!(message.contains(process), "{message}");
    }
}

#[test]
fn bad_requests_are_refused_with_their_cause() {
    let directory = tempfile::tempdir().unwrap();
    let assert_refused = |observation: Observation, cause: &str| {
        let message = format!("{:#}", observation.network().unwrap_err());
        assert!(message.contains(cause), "{message}");
    };
    let default = Observation::default;
    assert_refused(Observation { antennas: Some(0), ..default() }, "1 to 4096 antennas");
    assert_refused(Observation { beams: Some(1 << 40), ..default() }, "1 to 256 beams");
    assert_refused(Observation { seconds: Some(f64::NAN), ..default() }, "--seconds");
    assert_refused(Observation { pace: Some(0.0), ..default() }, "--pace");
    assert_refused(Observation { integration: Some(4001), ..default() }, "1 to 4000 blocks");
    assert_refused(
        Observation { integration_seconds: Some(0.01), ..default() },
        "from 0.1049 (one block) to 419.4",
    );
    assert_refused(Observation { channels: Some(1000), ..default() }, "a power of two from 64 to 4096");
    assert_refused(Observation { polarisations: Some(4), ..default() }, "1 or 2");
    assert_refused(array(directory.path(), "{ path = 'a.vdif' }"), "antenna 0: `input` needs a `kind`");
    assert_refused(array(directory.path(), "{ kind = 'live', size = 8 }"), "unknown field `size`");

    for (line, cause) in [
        ("search.measures = [300, 20]", "`measures` is the least and the greatest"),
        ("search.measures = [20, 1e9]", "from 0 to 4383."),
        ("search.measures = [20, 300, 400]", "expected two numbers"),
        ("search.widths = [2, 200]", "width in seconds"),
        ("search.threshold = nan", "`threshold` is from 6"),
        ("search.treshold = 9", "unknown field `treshold`"),
        ("flagging.masked = [256]", "masked"),
        ("flagging.loudest = 1", "`loudest` is a ratio"),
    ] {
        let observation = array(directory.path(), GENERATOR);
        let path = observation.array.as_ref().unwrap();
        std::fs::write(path, format!("{}\n{line}", std::fs::read_to_string(path).unwrap())).unwrap();
        assert_refused(observation, cause);
    }

    let played = || Observation { input: Some(directory.path().to_owned()), ..default() };
    assert_refused(played(), "has no antenna_0.vdif");
    std::fs::write(directory.path().join("antenna_0.vdif"), []).unwrap();
    assert_refused(Observation { antennas: Some(2), ..played() }, "1 recordings, for 2 antennas");
    std::fs::write(directory.path().join("antenna_2.vdif"), []).unwrap();
    assert_refused(played(), "antenna_2.vdif would not be played");
}

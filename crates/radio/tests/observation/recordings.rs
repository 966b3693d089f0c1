//! What an observation takes from its recordings' headers.

use std::path::Path;

use kahn_dsp::CHANNELS;
use kahn_network::Network;
use kahn_radio::elements::BLOCK_BYTES;
use kahn_radio::{Observation, RecordingFormat, Sideband, Tuning};
use num_complex::Complex32;

use crate::{Night, registry, seconds};

const AT_408: &str = "FREQ 408\nBW -10\nUTC_START 2025-01-05-14:00:00";

/// Writes an antenna's recording: uniform noise of deviation 18, whose parts have a mean of -0.5.
fn record(directory: &Path, antenna: usize, keys: &str, blocks: usize) {
    let mut bytes = format!("HDR_SIZE 4096\nNBIT 8\nNDIM 2\n{keys}\n").into_bytes();
    bytes.resize(4096, 0);
    // Neighbouring seeds give correlated streams.
    let mut random = fastrand::Rng::with_seed(fastrand::Rng::with_seed(antenna as u64).u64(..));
    bytes.extend((0..blocks * BLOCK_BYTES).map(|_| random.i8(-32..32) as u8));
    std::fs::write(directory.join(format!("antenna_{antenna}.dada")), bytes).unwrap();
}

/// Two antennas that play the directory's recordings.
fn array(directory: &Path, keys: &str) -> Observation {
    let antennas = "antennas = [{ position = [0, 0, 0] }, { position = [9, 0, 0] }]";
    let text = format!("latitude = 0\nlongitude = 0\nbeams = [{{ ra = 0, dec = 0 }}]\n{antennas}\n{keys}");
    std::fs::write(directory.join("array.toml"), text).unwrap();
    let (array, input) = (Some(directory.join("array.toml")), Some(directory.to_owned()));
    Observation { array, input, ..Observation::default() }
}

#[test]
fn recordings_give_the_band_and_the_start_and_are_lined_up() {
    let directory = tempfile::tempdir().unwrap();
    record(directory.path(), 0, AT_408, 3);
    record(directory.path(), 1, &format!("{AT_408}\nOBS_OFFSET {BLOCK_BYTES}"), 4);
    let gaps = |night: &Night, antenna| {
        let is_gap = |&block: &u64| (0..CHANNELS).all(|channel| night.weight(block, antenna, channel) == 0);
        Vec::from_iter((0..night.sinks["verdicts"].len() as u64).filter(is_gap))
    };

    let night = Night::of(&array(directory.path(), ""));
    let manifest = &night.truth.manifest;
    assert_eq!(
        (manifest.sample_rate, manifest.centre_frequency, manifest.sideband),
        (10e6, 408e6, Sideband::Lower)
    );
    assert!(manifest.catalogue.wideband && manifest.site.unwrap().start == 1_736_085_600.0);
    assert_eq!([0, 1].map(|antenna| gaps(&night, antenna)), [vec![3, 4], vec![0]]);

    let early = Night::of(&array(directory.path(), "start = 2025-01-05T13:59:59.9737856Z"));
    assert_eq!([0, 1].map(|antenna| gaps(&early, antenna)), [vec![0, 4, 5], vec![0, 1]]);
    let late = array(directory.path(), "start = 2025-01-05T14:00:00.0262144Z");
    assert_eq!([0, 1].map(|antenna| gaps(&Night::of(&late), antenna)), [vec![2, 3], vec![]]);
    assert!(late.doubts().unwrap().concat().contains("antenna_0.dada starts 26ms"));
}

#[test]
fn an_offset_that_antennas_share_does_not_correlate() {
    let directory = tempfile::tempdir().unwrap();
    (0..2).for_each(|antenna| record(directory.path(), antenna, AT_408, 4));
    let night = Night::of(&array(directory.path(), ""));
    let [own, cross, _] = night.saved::<Complex32>("visibilities_128")[..] else { panic!("one integration") };
    assert!(cross.norm() < 0.05 * own.re, "{cross} and {own}");
}

#[test]
fn what_disagrees_is_refused_by_name() {
    let directory = tempfile::tempdir().unwrap();
    record(directory.path(), 0, AT_408, 1);
    let refusals = [
        ("FREQ 408\nBW -16", "", "antenna_1.dada has a sample rate of 16 MS/s"),
        ("FREQ 409\nBW -10", "", "antenna_1.dada has a centre frequency of 409 MHz"),
        ("FREQ 408\nBW 10", "", "antenna_1.dada has the upper sideband"),
        ("BW -10\nTSAMP 0.4", "", "antenna_1.dada does not tell its band and time: TSAMP gives"),
        ("UTC_START 2025-01-05-15:00:00", "", "antenna_1.dada only starts at 2025-01-05T15:00:00Z"),
        (AT_408, "centre_frequency = 150e6", "the array file has a centre frequency of 150 MHz"),
        (AT_408, "sideband = 'upper'", "the array file has the upper sideband"),
        (AT_408, "start = 2025-01-05T12:00:00Z", "--start 2025-01-05T14:00:00Z"),
        (AT_408, "sources = [[1, 2, 0.5, 4]]", "invalid length 4"),
    ];
    for (header, keys, cause) in refusals {
        record(directory.path(), 1, header, 1);
        let message = format!("{:#}", array(directory.path(), keys).network().unwrap_err());
        assert!(message.contains(cause), "{message}");
    }
    (0..2).for_each(|antenna| record(directory.path(), antenna, "BW 10", 1));
    assert!(array(directory.path(), "").network().unwrap_err().to_string().contains("`centre_frequency`"));
    let without_array = Observation { array: None, ..array(directory.path(), "") };
    assert!(without_array.network().unwrap_err().to_string().contains("--centre-frequency"));
}

#[test]
fn generators_in_any_band_save_what_their_recordings_do() {
    let directory = tempfile::tempdir().unwrap();
    let tuning =
        Tuning { sample_rate: Some(10e6), centre_frequency: Some(408e6), sideband: Some(Sideband::Lower) };
    let generated = Observation { antennas: Some(3), seconds: seconds(1), tuning, ..Observation::default() };
    generated.record(directory.path(), RecordingFormat::Dada).unwrap();
    let night = Night::of(&generated);
    assert_eq!(night.sinks["verdicts"].len(), 4);
    assert!(night.truth.tones.iter().all(|tone| night.weight(1, 0, tone.channel) == 0));
    Night::of(&Observation { input: Some(directory.path().into()), ..Observation::default() })
        .assert_saved(&night.sinks);
}

#[test]
fn a_file_that_is_replaced_after_its_job_was_submitted_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    (0..2).for_each(|antenna| record(directory.path(), antenna, AT_408, 1));
    let own = serde_json::json!({
        "name": "own",
        "processes": {"in": {"kind": "recording", "path": directory.path().join("antenna_1.dada")}, "out": {"kind": "sink"}},
        "channels": [{"from": "in", "to": "out"}],
    });
    let own = Network::from_json(&own.to_string()).unwrap().with_pinned_files(&registry()).unwrap().unwrap();
    let observation = array(directory.path(), "").network().unwrap();
    record(directory.path(), 1, &AT_408.replace("14:", "15:"), 1);
    for network in [own, observation] {
        let message = network.resolve(&registry()).map(drop).unwrap_err().to_string();
        assert!(message.contains("antenna_1.dada has been changed or replaced"), "{message}");
    }
}

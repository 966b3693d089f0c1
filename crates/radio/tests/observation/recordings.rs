//! What an observation takes from its recordings' headers.

use std::path::Path;

use kahn_dsp::CHANNELS;
use kahn_network::Network;
use kahn_process::Result;
use kahn_radio::elements::BLOCK_BYTES;
use kahn_radio::{Observation, RecordingFormat, Sideband, Tuning};
use kahn_recordings::vdif::FrameHeader;
use kahn_recordings::{Maker, Sample, Writer};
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
fn a_rounded_interval_gives_way_to_an_exact_bandwidth() {
    let directory = tempfile::tempdir().unwrap();
    let rates =
        [("3", "0.3333", 3e6), ("12", "0.08333", 12e6), ("0.78", "1.28", 781_250.0), ("3", "0.25", 4e6)];
    for (width, interval, rate) in rates {
        let keys = format!("FREQ 408\nBW {width}\nTSAMP {interval}\nUTC_START 2025-01-05-14:00:00");
        (0..2).for_each(|antenna| record(directory.path(), antenna, &keys, 1));
        assert_eq!(Night::of(&array(directory.path(), "")).truth.manifest.sample_rate, rate);
    }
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
        ("FREQ 408\nBW -10", "", "antenna_1.dada tells no time"),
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

const LIVE: &str = "centre_frequency = 150e6\nstart = 2025-01-05T14:00:00.25Z\ninput = { kind = 'live' }";

fn noise(samples: usize) -> Vec<Sample> {
    let mut random = fastrand::Rng::with_seed(1);
    (0..samples).map(|_| Sample { re: random.i8(-32..32), im: random.i8(-32..32) }).collect()
}

fn write_both(directory: &Path, samples: &[Sample], create: impl Fn(&Path) -> Writer) {
    for antenna in 0..2 {
        let mut writer = create(&directory.join(format!("antenna_{antenna}.vdif")));
        writer.write(samples).unwrap();
        writer.finish().unwrap();
    }
}

#[test]
fn exported_input_is_played_as_real_and_at_its_time() {
    let (directory, samples) = (tempfile::tempdir().unwrap(), noise(BLOCK_BYTES));
    let live = Observation { input: None, ..array(directory.path(), LIVE) };
    let instrument = crate::instrument(&live);
    let feeds = (0..2).map(|antenna| (format!("antenna_{antenna}"), bytemuck::cast_slice(&samples).to_vec()));
    let night = Night::fed(&live, &feeds.collect());
    write_both(directory.path(), &samples, |path| instrument.vdif_writer(path, 0).unwrap());
    Night::of(&array(directory.path(), LIVE)).assert_saved(&night.sinks);

    let later = tempfile::tempdir().unwrap();
    write_both(later.path(), &samples, |path| instrument.vdif_writer(path, 250_003_000).unwrap());
    let refusal = array(later.path(), LIVE).network().unwrap_err().to_string();
    assert!(refusal.contains("--start 2025-01-05T14:01:40.2512Z"), "{refusal}");
}

#[test]
fn vdif_that_may_be_real_or_simulated_needs_wideband() {
    let directory = tempfile::tempdir().unwrap();
    write_both(directory.path(), &noise(40_000), |path| Writer::create(path, 2_500_000).unwrap());
    assert!(array(directory.path(), LIVE).network().unwrap_err().to_string().contains("`wideband = true`"));
    assert!(
        array(directory.path(), &format!("{LIVE}\nwideband = true"))
            .doubts()
            .unwrap()
            .concat()
            .contains("no date")
    );
}

/// Another recorder's file, which states no rate, with all of these frames of this many samples.
fn foreign_vdif(path: &Path, samples: usize, frames: impl Iterator<Item = usize>) {
    let (mut bytes, per_second) = (Vec::new(), 2_500_000 / samples);
    kahn_recordings::vdif::Framer::new(1000).unwrap().write(&noise(1000), &mut bytes).unwrap();
    let mut header = FrameHeader { epoch: 50, extended: [0; 4], ..FrameHeader::parse(&bytes).unwrap() };
    header.format.frame_bytes = 32 + 2 * samples;
    bytes.clear();
    let mut random = fastrand::Rng::with_seed(1);
    for frame in frames {
        FrameHeader { second: (frame / per_second) as u32, number: (frame % per_second) as u32, ..header }
            .encode(&mut bytes);
        bytes.extend((0..2 * samples).map(|_| random.u8(96..160)));
    }
    std::fs::write(path, bytes).unwrap();
}

#[test]
fn a_lost_frame_of_any_length_takes_its_blocks_weight() {
    for samples in [4, 40, 200] {
        let directory = tempfile::tempdir().unwrap();
        for (antenna, lost) in [(0, 300_000 / samples), (1, 600_000 / samples)] {
            let frames = (0..800_000 / samples).filter(|&frame| frame != lost);
            foreign_vdif(&directory.path().join(format!("antenna_{antenna}.vdif")), samples, frames);
        }
        let night = Night::of(&array(directory.path(), "sample_rate = 2.5e6\ncentre_frequency = 150e6"));
        let weights = [0, 1].map(|antenna| [0, 1, 2].map(|block| night.weight(block, antenna, 9)));
        assert_eq!(weights, [[1, 0, 1], [1, 1, 0]], "{samples}");
    }
}

#[test]
fn a_seconds_last_frame_changes_no_rate_and_no_frequency_is_assumed() {
    let directory = tempfile::tempdir().unwrap();
    foreign_vdif(&directory.path().join("antenna_0.vdif"), 4000, (500..700).filter(|&frame| frame != 624));
    foreign_vdif(&directory.path().join("antenna_1.vdif"), 4000, 500..700);
    let truth = |keys| array(directory.path(), keys).truth().map(|truth| truth.manifest.sample_rate);
    assert!(truth("centre_frequency = 74e6").unwrap_err().to_string().contains("give --sample-rate"));
    assert_eq!(truth("centre_frequency = 74e6\nsample_rate = 2.5e6").unwrap(), 2.5e6);
    assert!(array(directory.path(), "").network().unwrap_err().to_string().contains("`centre_frequency`"));
}

#[test]
fn input_that_ends_within_a_wide_block_makes_no_gap_of_it() {
    let (directory, bytes) =
        (tempfile::tempdir().unwrap(), bytemuck::cast_slice(&noise(2 * BLOCK_BYTES)).to_vec());
    let live = Observation { input: None, channels: Some(512), ..array(directory.path(), LIVE) };
    let fed = |blocks: usize| {
        let feeds =
            (0..2).map(|antenna| (format!("antenna_{antenna}"), bytes[..blocks * BLOCK_BYTES].to_vec()));
        Night::fed(&live, &feeds.collect())
    };
    fed(3).assert_saved(&fed(2).sinks);
    assert!(fed(1).sinks["verdicts"].is_empty());
}

#[test]
fn a_short_recording_costs_the_others_no_block() {
    let directory = tempfile::tempdir().unwrap();
    (0..2).for_each(|antenna| record(directory.path(), antenna, AT_408, 1 + antenna));
    let longer = std::fs::File::options().write(true).open(directory.path().join("antenna_1.dada")).unwrap();
    longer.set_len(4096 + 7 * BLOCK_BYTES as u64 / 4).unwrap();
    assert!(Night::of(&array(directory.path(), "channels = 64")).sinks["verdicts"].len() >= 7);
}

/// The files that three live antennas with these stations play, from files with these names, stations and makers.
fn replayed(stations: [&str; 3], files: &[(&str, u16, Maker)]) -> Result<Vec<String>> {
    let directory = tempfile::tempdir()?;
    for &(name, station, maker) in files {
        let writer = Writer::create(&directory.path().join(format!("antenna_{name}.vdif")), 500_000)?;
        let mut writer = writer.made_by(maker).of_station(station).starting_at(1_800_000_000, 0)?;
        writer.write(&[Sample { re: 1, im: 1 }; 20_000])?;
        writer.finish()?;
    }
    let antenna =
        |station| format!("{{ position = [0, 0, 0], input = {{ kind = 'live', station = {station} }} }}");
    let text = format!(
        "latitude = 0\nlongitude = 0\ncentre_frequency = 60e6\nbeams = [{{ ra = 0, dec = 0 }}]\n\
         input = {{ kind = 'live', sender = 'a' }}\nantennas = [{}]",
        stations.map(antenna).join(", ")
    );
    std::fs::write(directory.path().join("array.toml"), text)?;
    let (array, input) = (Some(directory.path().join("array.toml")), Some(directory.path().to_owned()));
    let name = |path: &Path| path.file_stem().unwrap().to_string_lossy().replace("antenna_", "");
    Observation { array, input, ..Observation::default() }.survey()?.map(|it| Ok(name(&it?.1))).collect()
}

#[test]
fn a_stations_file_is_played_for_the_antenna_of_that_station() {
    let dumped = [("0", 0), ("1", 1), ("2", 2), ("Ef", 0x4566)].map(|(name, id)| (name, id, Maker::Unnamed));
    assert_eq!(replayed(["2", "0", "1"], &dumped[..3]).unwrap(), ["2", "0", "1"]);
    assert_eq!(replayed(["'Ef'", "2", "0"], &dumped).unwrap(), ["Ef", "2", "0"]);
    let refusal = format!("{:#}", replayed(["0", "1", "5"], &dumped[..3]).unwrap_err());
    assert!(refusal.contains("no recording of station 5, which is antenna 2"), "{refusal}");
}

#[test]
fn files_that_tell_no_station_of_the_array_are_played_in_order() {
    for (stations, maker) in
        [([0, 1, 2], Maker::Antenna), ([0; 3], Maker::Unnamed), ([7, 8, 9], Maker::Unnamed)]
    {
        let files = [0, 1, 2].map(|place| (["0", "1", "2"][place], stations[place], maker));
        assert_eq!(replayed(["2", "0", "1"], &files).unwrap(), ["0", "1", "2"]);
    }
}

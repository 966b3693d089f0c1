use std::time::Duration;

use anyhow::Result;
use kahn_process::engine::{Blocked, OutputPort, Ports, Process, Queue, TokenSizes};
use kahn_process::{PortCounts, Registry};
use kahn_recordings::vdif::FrameHeader;
use kahn_recordings::{BLOCK_SAMPLES, Recording, Sample};
use serde_json::{Value, json};

use crate::dada::dada;
use crate::{Folder, noise};

const BLOCK_BYTES: usize = BLOCK_SAMPLES * size_of::<Sample>();

fn start(params: &Value) -> Result<Box<dyn Process>> {
    let mut registry = Registry::default();
    kahn_recordings::register(&mut registry);
    let (kind, params) = (registry.get("recording").unwrap(), params.as_object().unwrap());
    (kind.declare)(params, PortCounts { inputs: 0, outputs: 1 })?;
    let mut process = (kind.instantiate)(params)?;
    process.open().expect("a file that was declared opens");
    Ok(process)
}

/// The samples of one firing.
fn fire(process: &mut dyn Process, elapsed: Duration) -> Result<Vec<Sample>, Blocked> {
    let queues = &mut [Queue::new(TokenSizes { largest: BLOCK_BYTES as u32, uniform: true })];
    let ports = &mut Ports::new(Vec::new(), vec![OutputPort::new(0, 1, BLOCK_BYTES)]);
    process.read(queues, ports, elapsed).map_or(Ok(()), Err)?;
    process.fire(queues, ports).unwrap();
    Ok(queues[0].runs().flat_map(|run| bytemuck::cast_slice(run.bytes())).copied().collect())
}

/// Every block comes from a new process, restored from the last one's state.
fn play(params: Value) -> Vec<Sample> {
    let (mut process, mut samples) = (start(&params).unwrap(), Vec::new());
    while let Ok(block) = fire(&mut *process, Duration::MAX) {
        samples.extend(block);
        let saved = process.save().unwrap();
        process = start(&params).unwrap();
        process.restore(&saved).unwrap();
    }
    samples
}

#[test]
fn written_blocks_play_back_exactly_across_restores() {
    let (folder, samples) = (Folder::new(), noise(11 * BLOCK_SAMPLES));
    for name in ["a.vdif", "a.dada"] {
        let path = folder.recording(name, &samples);
        assert!(play(json!({ "path": path })) == samples, "{name}");
        assert!(play(json!({ "path": path, "blocks": 2 })) == samples[..2 * BLOCK_SAMPLES], "{name}");
    }
}

#[test]
fn a_short_last_block_is_filled_with_zeros() {
    let (folder, mut samples) = (Folder::new(), noise(BLOCK_SAMPLES + 5));
    let paths = ["a.vdif", "a.dada"].map(|name| folder.recording(name, &samples));
    samples.resize(2 * BLOCK_SAMPLES, Sample::default());
    for path in paths {
        assert!(play(json!({ "path": path })) == samples);
    }
}

#[test]
fn blocks_are_paced_and_checkpoints_wait_for_a_multiple() {
    let folder = Folder::new();
    let path = folder.recording("a.dada", &noise(3 * BLOCK_SAMPLES));
    let process = &mut *start(&json!({ "path": path, "pace": 2, "checkpoint_blocks": 2 })).unwrap();
    let half_a_block = Duration::from_nanos(52_428_800);
    assert_eq!(fire(process, Duration::ZERO).err(), Some(Blocked::Until(half_a_block)));
    assert!(fire(process, half_a_block).is_ok() && !process.is_cheap_to_save());
    assert!(fire(process, 2 * half_a_block).is_ok() && process.is_cheap_to_save());
}

#[test]
fn what_cannot_be_an_antenna_is_refused_when_declared() {
    let folder = Folder::new();
    let good = folder.file("good", &dada("NDIM 2", &[1; 8]));
    let fast = folder.file("fast", &dada("NDIM 2\nTSAMP 0.0625", &[1; 8]));
    let refusals = [
        (json!({ "path": folder.file("real", &dada("", &[1; 8])) }), "holds real samples"),
        (json!({ "path": fast }), "set `sample_rate = 16000000`"),
        (json!({ "path": good, "sample_rate": 1e6 }), "but `sample_rate` is 1000000"),
        (json!({ "path": good, "pace": 0 }), "`pace` must be positive"),
        (json!({ "path": good, "thread": 1 }), "DADA has no `thread`"),
        (json!({ "path": good, "chanel": 1 }), "unknown field `chanel`"),
    ];
    for (params, cause) in refusals {
        let message = format!("{:#}", start(&params).err().expect(cause));
        assert!(message.contains(cause), "{message}");
    }
    assert_eq!(
        play(json!({ "path": fast, "sample_rate": 16e6 }))[3..5],
        [Sample { re: 1, im: 1 }, Sample::default()]
    );
}

#[test]
fn recordings_that_start_apart_are_not_played_side_by_side() {
    let (folder, samples) = (Folder::new(), noise(BLOCK_SAMPLES));
    let [vdif, dada, late] =
        ["a.vdif", "b.dada", "c.vdif"].map(|name| Recording::new(folder.recording(name, &samples)));
    // Its first frame was lost.
    let bytes = std::fs::read(&late.path).unwrap();
    std::fs::write(&late.path, &bytes[FrameHeader::parse(&bytes).unwrap().format.frame_bytes..]).unwrap();
    Recording::check_in_step([&vdif, &dada]).unwrap();
    let refusal = Recording::check_in_step([&dada, &vdif, &late]).unwrap_err().to_string();
    assert!(refusal.contains("b.dada") && refusal.contains("c.vdif start 1.6ms apart"), "{refusal}");
    Recording::check_in_step([&vdif, &Recording { ignore_start: true, ..late }]).unwrap();
}

#[test]
fn a_dada_start_counts_to_a_fraction_of_a_second() {
    let folder = Folder::new();
    let [whole, fraction, picoseconds] = ["00", "00.25", "00\nPICOSECONDS 250000000000"].map(|seconds| {
        let header = format!("NDIM 2\nUTC_START 2026-03-01-22:00:{seconds}");
        Recording::new(folder.file(&format!("{}.dada", seconds.len()), &dada(&header, &[1; 8])))
    });
    Recording::check_in_step([&fraction, &picoseconds]).unwrap();
    for late in [fraction, picoseconds] {
        assert!(Recording::check_in_step([&whole, &late]).unwrap_err().to_string().contains("250ms apart"));
    }
}

use std::f64::consts::TAU;
use std::time::Duration;

use anyhow::Result;
use kahn_process::engine::{Blocked, OutputPort, Ports, Process, Queue, TokenSizes};
use kahn_process::{PortCounts, Registry};
use kahn_recordings::{BLOCK_SAMPLES, Sample};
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

fn plumbing() -> ([Queue; 1], Ports) {
    let queue = Queue::new(TokenSizes { largest: BLOCK_BYTES as u32, uniform: true });
    ([queue], Ports::new(Vec::new(), vec![OutputPort::new(0, 1, BLOCK_BYTES)]))
}

/// The samples of one firing.
fn fire(process: &mut dyn Process, elapsed: Duration) -> Result<Vec<Sample>, Blocked> {
    let (queues, ports) = &mut plumbing();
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
    let cut = folder.file("cut", &dada("NDIM 2\nFILE_SIZE 64", &[1; 8]));
    assert!(play(json!({ "path": cut })) == play(json!({ "path": good })));
    let refusals = [
        (json!({ "path": cut, "allow_truncated": false }), "was cut short"),
        (json!({ "path": good, "start": "2027-01-05T14:00:00Z" }), "tells no time"),
        (json!({ "path": good, "checksum": 1 }), "has been changed or replaced"),
        (json!({ "path": good, "sample_rate": 1e6 }), "but `sample_rate` is 1000000"),
        (json!({ "path": good, "pace": 0 }), "`pace` must be positive"),
        (json!({ "path": good, "thread": 1 }), "DADA has no `thread`"),
        (json!({ "path": good, "reordered": true }), "DADA has no frames"),
        (json!({ "path": good, "leave_out": [[9, 9]] }), "`leave_out` has [9, 9]"),
        (json!({ "path": good, "leave_out": [[90000, 99999]] }), "give a first byte, below"),
        (json!({ "path": good, "chanel": 1 }), "unknown field `chanel`"),
    ];
    for (params, cause) in refusals {
        let message = format!("{:#}", start(&params).err().expect(cause));
        assert!(message.contains(cause), "{message}");
    }
    assert_eq!(play(json!({ "path": fast }))[3..5], [Sample { re: 1, im: 1 }, Sample::default()]);
}

#[test]
fn a_start_lines_a_file_up_and_zeros_make_up_its_length() {
    let (folder, samples, zeros) =
        (Folder::new(), noise(BLOCK_SAMPLES), vec![Sample::default(); BLOCK_SAMPLES]);
    for name in ["a.vdif", "a.dada"] {
        let path = folder.recording(name, &samples);
        let early = play(json!({ "path": path, "start": "1999-12-31T23:59:59.8Z", "least_blocks": 4 }));
        let expected = [&zeros.repeat(2)[..500_000], &samples, &zeros.repeat(2)].concat();
        assert!(early == expected[..4 * BLOCK_SAMPLES], "{name}");
        let late = play(json!({ "path": path, "start": "2000-01-01T00:00:00.0100004Z" }));
        assert!(late == [&samples[25_001..], &zeros[..25_001]].concat(), "{name}");
    }
}

#[test]
fn a_state_goes_on_under_another_start_as_if_it_had_begun_there() {
    let folder = Folder::new();
    let real =
        dada("TSAMP 0.2\nUTC_START 2000-01-01-00:00:00", bytemuck::cast_slice(&noise(4 * BLOCK_SAMPLES)));
    for path in [folder.recording("a.vdif", &noise(4 * BLOCK_SAMPLES)), folder.file("real", &real)] {
        let starts = ["1999-12-31T23:59:59.7Z", "2000-01-01T00:00:00Z", "2000-01-01T00:00:00.05Z"];
        let all = starts.map(|start| json!({ "path": path, "start": start }));
        for (old, new) in all.iter().flat_map(|old| all.iter().map(move |new| (old, new))) {
            let [mut before, mut after] = [old, new].map(|params| start(params).unwrap());
            fire(&mut *before, Duration::MAX).unwrap();
            after.restore(&before.save().unwrap()).unwrap();
            let played = Vec::from_iter(std::iter::from_fn(|| fire(&mut *after, Duration::MAX).ok()));
            assert!(played.concat() == play(new.clone())[BLOCK_SAMPLES..], "from {old} to {new}");
            assert!(after.damage().is_none());
        }
    }
}

#[test]
fn real_samples_become_complex_ones_with_a_phase_that_follows_from_the_start() {
    let folder = Folder::new();
    // A tone 1.75 MHz above the band's lower edge. The file begins three real samples after the start.
    let tone = |tick: usize| (80.0 * (TAU * 0.35 * tick as f64).cos()).round() as i8 as u8;
    let payload = Vec::from_iter((3..5 * BLOCK_SAMPLES).map(tone));
    let path = folder.file("a", &dada("TSAMP 0.2\nUTC_START 2027-01-05-14:00:00\nOBS_OFFSET 3", &payload));
    let played = play(json!({ "path": path, "start": "2027-01-05T14:00:00Z" }));
    let (played, rest) = played.split_at(5 * BLOCK_SAMPLES / 2);
    assert!(rest == vec![Sample::default(); BLOCK_SAMPLES / 2]);
    for (index, sample) in played.iter().enumerate().take(played.len() - 40).skip(40) {
        let (im, re) = (TAU * 0.2 * index as f64).sin_cos();
        assert!((f64::from(sample.re) - 80.0 * re).hypot(f64::from(sample.im) - 80.0 * im) < 2.0, "{index}");
    }
}

#[test]
fn another_file_in_its_place_is_never_spliced_on() {
    let samples = noise(3 * BLOCK_SAMPLES);
    for (name, replacement) in [("a.vdif", &samples[1..]), ("a.dada", &samples[..100]), ("a.dada", &samples)]
    {
        let folder = Folder::new();
        let params = json!({ "path": folder.recording(name, &samples) });
        let mut running = start(&params).unwrap();
        fire(&mut *running, Duration::MAX).unwrap();
        std::fs::remove_file(folder.path(name)).unwrap();
        folder.recording(name, replacement);
        let mut restored = start(&params).unwrap();
        restored.restore(&running.save().unwrap()).unwrap();
        for mut process in [running, restored] {
            let (queues, ports) = &mut plumbing();
            assert_eq!(process.read(queues, ports, Duration::MAX), None);
            let refusal = process.fire(queues, ports).err().map(|error| format!("{error:#}"));
            let is_named = refusal.map(|refusal| refusal.contains(name) && refusal.contains("replaced"));
            assert_eq!(is_named, (replacement != samples).then_some(true), "{name}");
        }
    }
}

#[test]
fn long_junk_between_two_frames_costs_nothing() {
    let (folder, samples) = (Folder::new(), noise(100 * BLOCK_SAMPLES));
    let whole = std::fs::read(folder.recording("a.vdif", &samples)).unwrap();
    let (before, after) = whole.split_at(500 * 8032);
    let junk = 0x1122_3344_u32.to_le_bytes().repeat(10 << 20);
    let path = folder.file("b.vdif", &[before, &junk, after].concat());
    assert!(play(json!({ "path": path })) == samples);
    let mut process = start(&json!({ "path": path })).unwrap();
    for _ in 0..100 {
        let earlier = crate::bytes_read();
        let block = fire(&mut *process, Duration::MAX).ok().unwrap();
        assert!((block.len()..5 << 20).contains(&(crate::bytes_read() - earlier)));
    }
}

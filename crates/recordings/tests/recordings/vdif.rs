use kahn_recordings::vdif::{FrameFormat, FrameHeader};
use kahn_recordings::{Reader, Selection, Sideband};

use crate::{Folder, Random, assert_refused, assert_truncated, real_parts};

/// A frame of four 8+8-bit samples, from a recorder that states no rate.
pub fn header(thread: u16, second: u32, number: u32) -> FrameHeader {
    let format = FrameFormat { frame_bytes: 40, legacy: false, channels: 1, bits: 8, complex: true };
    FrameHeader {
        invalid: false,
        epoch: 9,
        second,
        number,
        version: 1,
        thread,
        station: 7,
        format,
        extended: [0; 4],
    }
}

fn invalid(header: FrameHeader) -> FrameHeader {
    FrameHeader { invalid: true, ..header }
}

/// Every part of every sample in frame `i` is `i + 1`.
pub fn frames(headers: &[FrameHeader]) -> Vec<u8> {
    let mut bytes = Vec::new();
    for (code, header) in (129..).zip(headers) {
        header.encode(&mut bytes);
        bytes.extend([code; 8]);
    }
    bytes
}

#[track_caller]
fn assert_plays(bytes: &[u8], selection: Selection, expected_frames: &[i8]) {
    let expected: Vec<i8> = expected_frames.iter().flat_map(|&value| [value; 4]).collect();
    assert_eq!(real_parts(&Folder::new().file("a.vdif", bytes), &selection), expected);
}

fn thread(thread: u16) -> Selection {
    Selection { thread: Some(thread), ..Selection::default() }
}

#[test]
fn any_header_encodes_as_it_was_parsed() {
    let mut random = Random(1);
    for _ in 0..1000 {
        let mut bytes: Vec<u8> = (0..32).map(|_| random.below(256) as u8).collect();
        bytes[7] &= 0x3f; // Two bits are unassigned.
        let (header, mut encoded) = (FrameHeader::parse(&bytes).unwrap(), Vec::new());
        header.encode(&mut encoded);
        assert_eq!(encoded, bytes[..header.format.header_bytes()]);
        assert!(FrameHeader::parse(&encoded[..encoded.len() - 1]).is_err());
    }
}

#[test]
fn missing_and_invalid_frames_are_zeros() {
    let at = |number| header(0, 100, number);
    let bytes = frames(&[invalid(at(3)), at(4), at(6), invalid(header(55, 0, 999)), at(8), invalid(at(9))]);
    assert_plays(&bytes, thread(0), &[0, 2, 0, 3, 0, 5, 0]);
}

#[test]
fn a_recorders_fill_pattern_is_a_missing_frame() {
    let mut bytes = frames(&[header(0, 5, 0), header(0, 5, 1), header(0, 5, 2)]);
    bytes[40..80].copy_from_slice(&0x1122_3344_u32.to_le_bytes().repeat(10));
    assert_plays(&bytes, thread(0), &[1, 0, 3]);
}

#[test]
fn threads_stay_in_step_in_any_order() {
    let bytes =
        frames(&[header(5, 1, 0), header(5, 1, 1), header(5, 1, 2), header(2, 1, 1), header(2, 1, 3)]);
    assert_plays(&bytes, thread(5), &[1, 2, 3, 0]);
    assert_plays(&bytes, Selection::default(), &[0, 4, 0, 5]);
    assert_refused(&Folder::new().file("a", &bytes), &thread(3), "no thread 3; its threads are {2, 5}");
}

#[test]
fn the_length_of_a_second_must_be_given() {
    let times = [(7, 1), (8, 0), (8, 1), (8, 2), (9, 0)];
    let bytes = frames(&times.map(|(second, number)| header(0, second, number)));
    assert_refused(&Folder::new().file("a", &bytes), &thread(0), "`sample_rate = 12`");
    let at_rate = |rate| Selection { sample_rate: Some(rate), ..thread(0) };
    assert_plays(&bytes, at_rate(12.0), &[1, 0, 2, 3, 4, 5]);
    assert_plays(&bytes, at_rate(16.0), &[1, 0, 0, 2, 3, 4, 0, 5]);
    let folder = Folder::new();
    assert_refused(&folder.file("a", &bytes), &at_rate(8.0), "a second has 2 frames");
    assert_refused(
        &folder.file("a", &bytes),
        &at_rate(400.0),
        "numbered up to 2, but at 400 samples a second",
    );
    assert_refused(&folder.file("a", &bytes), &at_rate(10.0), "2.5 of its frames");
}

#[test]
fn a_cut_last_frame_costs_only_itself() {
    let bytes = &frames(&[header(0, 0, 0), header(0, 0, 1), header(0, 0, 2)])[..115];
    assert_truncated(&Folder::new().file("a", bytes), "frame 2 at byte 80 is truncated after 35");
    assert_plays(bytes, thread(0), &[1, 2]);
    assert_refused(&Folder::new().file("a", &bytes[..35]), &thread(0), "truncated after 35");
}

#[test]
fn extended_headers_are_obeyed() {
    let with = |extended, number| FrameHeader { extended, ..header(0, 0, number) };
    let masked = [(1, 0), (0, 1), (1, 2)]
        .map(|(mask, number)| with([4 << 24 | 1 << 16, 0xacab_feed, mask, 0], number));
    assert_plays(&frames(&masked), thread(0), &[1, 0, 3]);
    let folder = Folder::new();
    for (flags, sideband) in [(0, Sideband::Lower), (1 << 16, Sideband::Upper)] {
        let path = folder.file("a", &frames(&[with([3 << 24 | 8, 0xacab_feed, 0, flags], 0)]));
        assert_eq!(Reader::open(&path, &thread(0)).unwrap().description().sideband, Some(sideband));
    }
    assert_refused(
        &folder.file("a", &frames(&[with([0xab << 24, 0, 0, 0], 0)])),
        &thread(0),
        "Mark 5B samples",
    );
}

#[test]
fn a_recording_runs_on_into_2032() {
    let last = 184 * 86_400 - 1;
    let times = [(63, last, 0), (63, last, 1), (0, 0, 0), (0, 0, 1)];
    let bytes =
        frames(&times.map(|(epoch, second, number)| FrameHeader { epoch, ..header(0, second, number) }));
    let selection = Selection { sample_rate: Some(8.0), near: Some(1_956_528_000), ..thread(0) };
    assert_plays(&bytes, selection.clone(), &[1, 2, 3, 4]);
    let folder = Folder::new();
    let reader = Reader::open(&folder.file("a", &bytes[80..]), &selection).unwrap();
    assert_eq!(reader.description().start, Some(1_956_528_000_000_000_000));
}

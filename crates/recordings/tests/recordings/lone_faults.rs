//! A VDIF file with one fault plays, wherever that lies.

use kahn_recordings::Selection;
use kahn_recordings::vdif::FrameHeader;

use crate::damage::{PER_SECOND, frame, play, timed};

const FRAMES: i64 = 600;

/// Thread 1's samples spell slots that thread 0 does not have.
fn file(threads: u16, header: impl Fn(u16, i64) -> Option<FrameHeader>) -> Vec<Vec<u8>> {
    let turn = |slot| (0..threads).map(move |thread| (thread, slot));
    let spelt = |(thread, slot)| Some(frame(header(thread, slot)?, slot + FRAMES * i64::from(thread)));
    (0..FRAMES).flat_map(turn).filter_map(spelt).collect()
}

fn played(frames: &[Vec<u8>], selection: &Selection) -> Vec<Option<i64>> {
    play(&frames.concat(), selection).unwrap().0
}

fn unrated(thread: u16, slot: i64) -> FrameHeader {
    FrameHeader { extended: [0; 4], ..timed(thread, slot) }
}

fn at_its_rate() -> Selection {
    Selection { sample_rate: Some(4.0 * PER_SECOND as f64), ..Selection::default() }
}

#[test]
fn a_flipped_bit_of_a_time_or_a_thread_costs_one_frame() {
    // The three lowest bits of a frame's number, at an edge, leave the bytes of a short loss.
    let bits = (0..30).chain(35..56).chain(112..122);
    for (threads, header) in [(1, timed as fn(u16, i64) -> FrameHeader), (2, timed), (1, unrated)] {
        let sound = file(threads, |thread, slot| Some(header(thread, slot)));
        let places = [0, 1, 2, 300, 301, sound.len() - 3, sound.len() - 2, sound.len() - 1];
        for (place, bit) in places.into_iter().flat_map(|place| bits.clone().map(move |bit| (place, bit))) {
            let mut frames = sound.clone();
            frames[place][bit / 8] ^= 1 << (bit % 8);
            let case = format!("{threads} threads, frame {place}, bit {bit}");
            let (played, _) = play(&frames.concat(), &at_its_rate()).expect(&case);
            let offsets =
                Vec::from_iter((0..).zip(&played).filter_map(|(place, slot)| Some((*slot)? - place)));
            let is_in_place = offsets.iter().all(|&it| it == offsets[0] && (0..=1).contains(&it));
            assert!(is_in_place && offsets.len() >= FRAMES as usize - 1, "{case}: {played:?}");
            assert!(played.len() <= FRAMES as usize, "{case}: {} frames", played.len());
        }
    }
}

#[test]
fn a_lone_frame_at_an_edge_plays_beyond_a_short_loss_or_invalid_frames() {
    let is_between = |slot, count| (1..=count).contains(&slot) || (1..=count).contains(&(FRAMES - 1 - slot));
    let lost = file(1, |thread, slot| (!is_between(slot, 7)).then(|| timed(thread, slot)));
    let invalid =
        file(1, |thread, slot| Some(FrameHeader { invalid: is_between(slot, 50), ..timed(thread, slot) }));
    for (frames, count) in [(lost, 7), (invalid, 50)] {
        let sound = Vec::from_iter((0..FRAMES).map(|slot| (!is_between(slot, count)).then_some(slot)));
        assert!(played(&frames, &Selection::default()) == sound);
    }
}

#[test]
fn with_no_rate_a_gap_is_measured_as_it_is_played() {
    let late =
        |slot| FrameHeader { number: slot as u32 + if slot < 598 { 0 } else { 1 << 22 }, ..unrated(0, 0) };
    let long = |slot| {
        let header = late(slot);
        let mut bytes = frame(
            FrameHeader {
                format: kahn_recordings::vdif::FrameFormat { frame_bytes: 8032, ..header.format },
                ..header
            },
            slot,
        );
        bytes.resize(8032, 1);
        bytes
    };
    let refusal = play(&Vec::from_iter((0..FRAMES).flat_map(long)), &Selection::default()).unwrap_err();
    assert_eq!(refusal.remedies[0].1.leave_out, [[598 * 8032, 600 * 8032]]);
}

#[test]
fn a_dropout_at_the_only_turn_of_a_second_keeps_the_right_rate() {
    let turn = PER_SECOND - 17;
    let without = |lost: std::ops::Range<i64>, threads| {
        file(threads, |thread, slot| {
            (slot < 400 && !(thread + 1 == threads && lost.contains(&slot))).then(|| unrated(thread, slot))
        })
    };
    let count = |frames: &[Vec<u8>], selection| played(frames, &selection).iter().flatten().count();
    assert_eq!(count(&without(turn - 30..turn + 1, 1), at_its_rate()), 369);
    assert_eq!(count(&without(turn - 30..turn, 2), at_its_rate()), 400);
    // These are the bytes of a file with a lower rate.
    let frames = without(turn - 30..turn, 1);
    let (_, ruling) = play(&frames.concat(), &at_its_rate()).unwrap_err().remedies.remove(0);
    assert_eq!(count(&frames, Selection { ruling, ..at_its_rate() }), 369);

    let is_invalid = |slot: i64| (turn - slot).rem_euclid(PER_SECOND) < 4;
    let frames =
        file(1, |thread, slot| Some(FrameHeader { invalid: is_invalid(slot + 1), ..unrated(thread, slot) }));
    assert_eq!(count(&frames, at_its_rate()), 592);
}

#[test]
fn a_frame_that_filler_runs_into_is_a_gap() {
    for (word, until) in [([0x44, 0x33, 0x22, 0x11], 301), ([0x44, 0x33, 0x22, 0x11], 305), ([0; 4], 305)] {
        let mut bytes = file(1, |thread, slot| Some(timed(thread, slot))).concat();
        bytes[300 * 40 + 32..until * 40].chunks_mut(4).for_each(|it| it.copy_from_slice(&word));
        let sound =
            Vec::from_iter((0..FRAMES).map(|slot| (!(300..until as i64).contains(&slot)).then_some(slot)));
        assert!(played(&[bytes], &Selection::default()) == sound, "{word:?} until {until}");
    }
}

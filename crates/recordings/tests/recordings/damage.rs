//! VDIF files as recorders leave them. Each frame's samples spell the slot that it belongs in.

use std::ops::Range;

use kahn_recordings::vdif::{FrameHeader, Refusal, Ruling};
use kahn_recordings::{Faults, Position, Reader, Sample, Selection};

use crate::vdif::header;
use crate::{Folder, Random, assert_refused};

/// What is in the place of a slot's frame.
type Damage<'a> = &'a dyn Fn(i64) -> Vec<u8>;

const FRAMES: i64 = 3000;
pub const PER_SECOND: i64 = 250;

/// The header of a slot, in a file that starts within a second.
pub fn timed(thread: u16, slot: i64) -> FrameHeader {
    let count = 100_000 * PER_SECOND + 17 + slot;
    let header = header(thread, (count / PER_SECOND) as u32, (count % PER_SECOND) as u32);
    FrameHeader { extended: [1 << 24 | 1, 0xacab_feed, 0, 0], ..header }
}

pub fn frame(header: FrameHeader, slot: i64) -> Vec<u8> {
    let mut bytes = Vec::new();
    header.encode(&mut bytes);
    bytes.extend((slot as u16 + 1).to_le_bytes().map(|byte| byte ^ 0x80).repeat(4));
    bytes
}

/// The slot that each frame of a stream came from, and the stream's faults.
pub type Played = (Vec<Option<i64>>, Faults);

/// What is played must not depend on how it is cut into reads.
pub fn play(bytes: &[u8], selection: &Selection) -> Result<Played, Refusal> {
    let folder = Folder::new();
    let reader = Reader::open(&folder.file("a.vdif", bytes), selection)
        .map_err(|error| error.downcast::<Refusal>().unwrap())?;
    let [whole, in_pieces] = [usize::MAX, 101].map(|piece| {
        let mut samples = vec![Sample::default(); reader.description().samples as usize];
        let mut position = Position::default();
        samples.chunks_mut(piece).for_each(|part| reader.read(&mut position, part).unwrap());
        (samples, position.faults())
    });
    assert!(whole == in_pieces, "{:?} and {:?}", whole.1, in_pieces.1);
    let spelt = |frame: &[Sample]| bytemuck::cast::<_, u16>(frame[0]).checked_sub(1).map(i64::from);
    Ok((whole.0.chunks(4).map(spelt).collect(), whole.1))
}

/// A file's turns, in each of which every thread has a frame. The damage goes to thread 0.
struct Night {
    turns: Vec<Vec<u8>>,
    threads: u16,
}

impl Night {
    fn new(threads: u16) -> Self {
        Self { turns: (0..FRAMES).map(|slot| frame(timed(0, slot), slot)).collect(), threads }
    }

    fn with(mut self, slots: Range<i64>, mut change: impl FnMut(i64) -> Vec<u8>) -> Self {
        slots.for_each(|slot| self.turns[slot as usize] = change(slot));
        self
    }

    fn bytes(&self) -> Vec<u8> {
        let others = |slot| (1..self.threads).flat_map(move |thread| frame(timed(thread, slot), 9999));
        (0..).zip(&self.turns).flat_map(|(slot, own)| own.iter().copied().chain(others(slot))).collect()
    }

    fn play(&self) -> Played {
        play(&self.bytes(), &Selection::default()).unwrap()
    }

    /// Checks that the file is refused, unless it plays just as it does without these slots' frames, which is given.
    #[track_caller]
    fn play_without(&self, wrong: &[Range<i64>]) -> Played {
        let others = 40 * u64::from(self.threads - 1);
        let byte =
            |slot: i64| self.turns[..slot as usize].iter().map(|it| it.len() as u64 + others).sum::<u64>();
        let leave_out = wrong.iter().map(|it| [byte(it.start), byte(it.end) - others]).collect();
        let ruled = Selection { ruling: Ruling { leave_out, reordered: false }, ..Selection::default() };
        let played = play(&self.bytes(), &ruled).unwrap();
        assert!(
            play(&self.bytes(), &Selection::default()).ok().is_none_or(|it| it.0 == played.0),
            "{wrong:?}"
        );
        played
    }

    /// Checks that these slots are gaps, or left off an end, and that all others have their own frames.
    #[track_caller]
    fn assert_loses(&self, lost: Range<i64>, what: &str) -> Faults {
        self.assert_lacks(self.play(), lost, what)
    }

    #[track_caller]
    fn assert_mistimed(&self, wrong: Range<i64>, what: &str) {
        self.assert_lacks(self.play_without(std::slice::from_ref(&wrong)), wrong, what);
    }

    #[track_caller]
    fn assert_lacks(&self, (played, faults): Played, lost: Range<i64>, what: &str) -> Faults {
        let mut expected = Vec::from_iter((0..FRAMES).map(|slot| (!lost.contains(&slot)).then_some(slot)));
        if played.len() < expected.len() && (lost.start == 0 || lost.end == FRAMES) {
            expected.retain(Option::is_some);
        }
        let first_wrong = played.iter().zip(&expected).position(|(one, other)| one != other);
        let context = format!("{what} at {lost:?} of {} threads", self.threads);
        assert_eq!((played.len(), first_wrong), (expected.len(), None), "{context}");
        faults
    }
}

fn places(length: i64) -> [Range<i64>; 6] {
    [0, 1, 300, 1500, FRAMES - length - 1, FRAMES - length].map(|start| start..start + length)
}

#[test]
fn frames_that_are_lost_in_any_way_anywhere_cost_only_themselves() {
    let good = |slot| frame(timed(0, slot), slot);
    let other = |slot, header| frame(header, slot);
    let random = |slot, bytes| {
        let mut random = Random(slot as u64);
        Vec::from_iter((0..bytes).map(|_| random.below(256) as u8))
    };
    let damages: [(&str, Damage); 9] = [
        ("missing", &|_| Vec::new()),
        ("invalid", &|slot| other(slot, FrameHeader { invalid: true, ..timed(0, slot) })),
        ("stale", &|slot| other(slot, FrameHeader { invalid: true, ..timed(0, slot - 500) })),
        ("filled", &|_| 0x1122_3344_u32.to_le_bytes().repeat(10)),
        ("zeroed", &|_| vec![0; 40]),
        ("junk", &|slot| random(slot, 40)),
        ("odd junk", &|slot| random(slot, 53)),
        ("foreign", &|slot| other(slot, FrameHeader { station: 8, ..timed(0, slot) })),
        ("cut", &|slot| if slot < FRAMES - 200 { good(slot)[..35].to_vec() } else { Vec::new() }),
    ];
    for (what, damage) in damages {
        for (threads, length) in [(1, 1), (1, 5), (3, 1), (1, 200)] {
            for lost in places(length) {
                Night::new(threads).with(lost.clone(), damage).assert_loses(lost, what);
            }
        }
    }
}

#[test]
fn a_wrong_time_displaces_no_frame_and_stretches_no_recording() {
    for error in
        [1, 2, 3, 20, 100, PER_SECOND, 5 * PER_SECOND, 3600 * PER_SECOND].into_iter().flat_map(|it| [it, -it])
    {
        for (threads, length) in [(1, 1), (3, 1), (1, 3), (1, 150), (1, 600)] {
            for wrong in places(length) {
                // These are the very bytes of a file with a gap near one end.
                let is_outward = if error > 0 { wrong.end == FRAMES } else { wrong.start == 0 };
                if is_outward && error.abs() < 60 * PER_SECOND {
                    continue;
                }
                let night =
                    Night::new(threads).with(wrong.clone(), |slot| frame(timed(0, slot + error), slot));
                night.assert_mistimed(wrong, &format!("an error of {error}"));
            }
        }
    }
}

#[test]
fn reordered_and_repeated_frames_lose_nothing() {
    for seed in 0..20 {
        let (mut night, mut random) = (Night::new(1 + seed as u16 % 2), Random(seed));
        for window in night.turns.chunks_mut([2, 5, 12, 60][seed as usize % 4]) {
            (1..window.len()).for_each(|last| window.swap(last, random.below(last + 1)));
            if seed >= 10 {
                window[0] = window[0].repeat(1 + random.below(2));
            }
        }
        assert_eq!(night.assert_loses(0..0, &format!("seed {seed}")).gap_samples, 0);
    }
}

#[test]
fn lost_frames_and_as_many_repeated_ones_are_no_wrong_clock() {
    for (count, later) in [(1, 2), (1, 900), (20, 300), (100, 150)] {
        let again = |last: i64| (last + 1 - count..=last).flat_map(|slot| frame(timed(0, slot), slot));
        let repeat = |slot| frame(timed(0, slot), slot).into_iter().chain(again(slot)).collect();
        for at in [1000 - later, 1000 + count + later] {
            let night = Night::new(1).with(1000..1000 + count, |_| Vec::new()).with(at..at + 1, repeat);
            night.assert_loses(1000..1000 + count, &format!("repeats at {at}"));
        }
    }
}

#[test]
fn faults_are_counted() {
    let mut night = Night::new(1)
        .with(100..103, |_| Vec::new())
        .with(200..202, |slot| frame(FrameHeader { invalid: true, ..timed(0, slot) }, slot))
        .with(300..301, |_| vec![7; 61])
        .with(400..401, |slot| frame(timed(0, slot + 900), slot));
    night.turns.swap(500, 501);
    let expected = "samples in gaps: 28, missing frames: 7, invalid frames: 2, reordered frames: 1, \
                    repeated or mistimed frames: 1, bytes of junk: 61";
    assert_eq!(night.play().1.to_string(), expected);
}

#[test]
fn long_outages_are_gaps() {
    // Of 40 s, and of most of the file.
    let paused = Night::new(1).with(1400..FRAMES, |slot| frame(timed(0, slot + 40 * PER_SECOND), slot));
    let (played, faults) = paused.play();
    assert_eq!((played[1399], played[11_400], faults.missing_frames), (Some(1399), Some(1400), 10_000));
    let invalid = |slot| frame(FrameHeader { invalid: true, ..timed(0, slot) }, slot);
    assert_eq!(
        Night::new(1).with(100..2900, invalid).assert_loses(100..2900, "invalid").invalid_frames,
        2800
    );
}

#[test]
fn sequence_numbers_between_frames_are_no_fault() {
    let night = Night::new(1)
        .with(0..FRAMES, |slot| [&slot.to_le_bytes()[..], &frame(timed(0, slot), slot)].concat());
    assert_eq!(night.assert_loses(0..0, "VTP"), Faults::default());
}

#[test]
fn a_file_that_is_mostly_corrupt_is_refused() {
    let (folder, mut random) = (Folder::new(), Random(5));
    let junk = Night::new(1).with(500..2400, |_| vec![9; 40]);
    let mistimed = Night::new(1).with(500..2400, |slot| frame(timed(0, random.below(1 << 20) as i64), slot));
    for (night, cause) in [(junk, "mostly corrupt"), (mistimed, "`leave_out = [[20000, 96000]]`")] {
        assert_refused(&folder.file("a", &night.bytes()), &Selection::default(), cause);
    }
    let shared = |slot| frame(FrameHeader { station: slot as u16 % 2, ..timed(0, slot / 2) }, slot);
    let bytes = Night::new(1).with(0..FRAMES, shared).bytes();
    assert_refused(&folder.file("a", &bytes), &Selection::default(), "mixes the frames of stations 0 and 1");
}

#[test]
fn a_thread_that_starts_late_or_comes_in_runs_is_still_the_first() {
    for lost in [20, 300, 2000] {
        Night::new(2).with(0..lost, |_| Vec::new()).assert_loses(0..lost, "a late start");
        let invalid = |slot| frame(FrameHeader { invalid: true, ..timed(0, slot) }, slot);
        Night::new(2).with(0..lost, invalid).assert_loses(0..lost, "a late start");
    }
    for (run, first) in [20, 100, 250].into_iter().flat_map(|run| [(run, 0), (run, 1)]) {
        let of_thread = |thread, start: i64| {
            (start..start + run)
                .flat_map(move |slot| frame(timed(thread, slot), slot + 5000 * i64::from(thread)))
        };
        let bytes = (0..FRAMES / run)
            .flat_map(|turn| of_thread(first, turn * run).chain(of_thread(1 - first, turn * run)));
        let folder = Folder::new();
        let path = folder.file("a.vdif", &Vec::from_iter(bytes));
        for polarization in [0, 1] {
            let played =
                crate::read_in_pieces(&path, &Selection { polarization, ..Selection::default() }, 1001)
                    .unwrap();
            let slots = played
                .chunks(4)
                .map(|frame| i64::from(bytemuck::cast::<_, u16>(frame[0])) - 1 - 5000 * polarization as i64);
            assert!(slots.eq(0..FRAMES), "thread {polarization} in runs of {run}, from thread {first}");
        }
    }
    let invalid = |slot| frame(FrameHeader { invalid: true, ..timed(0, slot) }, slot);
    let (folder, bytes) = (Folder::new(), Night::new(2).with(0..FRAMES, invalid).bytes());
    assert_refused(&folder.file("a", &bytes), &Selection::default(), "thread 0 has no valid frame");
}

#[test]
fn a_long_run_of_junk_costs_only_the_frames_that_it_replaces() {
    const FRAME_BYTES: usize = 8032;
    let (folder, samples) = (Folder::new(), crate::noise(4000 * 4000));
    let whole = std::fs::read(folder.recording("a.vdif", &samples)).unwrap();
    let (before, after) = whole.split_at(500 * FRAME_BYTES);
    let junk = 0x1122_3344_u32.to_le_bytes().repeat(1500 * FRAME_BYTES / 4);
    for replaced in [1500, 0] {
        let path = folder.file("b.vdif", &[before, &junk, &after[replaced * FRAME_BYTES..]].concat());
        let (reader, mut position) =
            (Reader::open(&path, &Selection::default()).unwrap(), Position::default());
        let (mut played, mut expected) = (samples.clone(), samples.clone());
        expected[500 * 4000..][..replaced * 4000].fill(Sample::default());
        for block in played.chunks_mut(250_000) {
            let earlier = crate::bytes_read();
            reader.read(&mut position, block).unwrap();
            assert!(crate::bytes_read() - earlier < 7 << 20);
        }
        assert!(played == expected && position.faults().junk_bytes == junk.len() as u64);
    }
}

#[test]
fn a_wrong_clock_is_noticed_though_frames_are_lost_during_it() {
    for error in [20, -20, 100, -100, PER_SECOND, -PER_SECOND] {
        let scattered = Vec::from_iter((1010..1600).step_by(70));
        for lost in
            [vec![1000], vec![1599], vec![1000, 1001, 1598, 1599], Vec::from_iter(1585..1591), scattered]
        {
            let mistimed =
                |slot| if lost.contains(&slot) { Vec::new() } else { frame(timed(0, slot + error), slot) };
            let night = Night::new(1).with(1000..1600, mistimed);
            night.assert_mistimed(1000..1600, &format!("an error of {error}, and the loss of {lost:?}"));
        }
    }
}

#[test]
fn a_wrong_clock_is_noticed_though_its_times_pass_an_end() {
    for (wrong, error) in [(2300..2900, PER_SECOND), (100..700, -PER_SECOND)] {
        let night = Night::new(1).with(wrong.clone(), |slot| frame(timed(0, slot + error), slot));
        night.assert_mistimed(wrong, &format!("an error of {error}"));
    }
}

#[test]
fn losses_and_repeats_at_random_are_no_wrong_clock() {
    for seed in 0..100 {
        let (mut night, mut random) = (Night::new(1), Random(seed));
        let mut expected = Vec::from_iter((0..FRAMES).map(Some));
        for at in (300..2700).step_by(200) {
            let slots = at..at + 1 + random.below(30);
            if random.below(2) == 0 {
                night.turns[slots.clone()].fill(Vec::new());
                expected[slots].fill(None);
            } else {
                night.turns[slots.end - 1] =
                    [&night.turns[slots.end - 1][..], &night.turns[slots.clone()].concat()].concat();
            }
        }
        assert!(night.play().0 == expected, "seed {seed}");
    }
}

#[test]
fn a_gap_is_not_taken_for_an_end_of_a_wrong_clock_elsewhere() {
    for (lost, error) in [(30, 20), (30, -20), (21, -20), (20, 20), (1, 1), (2, -1), (150, 100), (150, -100)]
    {
        for (threads, gap) in [(1, 300), (1, 700), (3, 500), (1, 2200)] {
            let (gap, wrong) = (gap..gap + lost, 1000..1600);
            let night = Night::new(threads)
                .with(gap.clone(), |_| vec![0; if threads > 1 { 40 } else { 0 }])
                .with(wrong.clone(), |slot| frame(timed(0, slot + error), slot));
            let expected =
                (0..FRAMES).map(|slot| (!gap.contains(&slot) && !wrong.contains(&slot)).then_some(slot));
            assert!(
                night.play_without(std::slice::from_ref(&wrong)).0.into_iter().eq(expected),
                "an error of {error}, and the loss of {gap:?}"
            );
        }
    }
}

#[test]
fn frames_that_change_places_cost_no_others() {
    for (start, count, distance) in [
        (300, 1, 128),
        (300, 1, -128),
        (300, 1, 900),
        (900, 1, -400),
        (300, 64, 65),
        (300, 20, 120),
        (300, 128, 128),
        (500, 20, -120),
        (1500, 20, -700),
    ] {
        for threads in [1, 3] {
            let (mut night, moved) = (Night::new(threads), start..start + count);
            let block = Vec::from_iter(night.turns.drain(moved.start as usize..moved.end as usize));
            let place = (start + distance) as usize;
            night.turns.splice(place..place, block);
            night.assert_loses(1..1, &format!("{moved:?} moved by {distance}"));
        }
    }
}

#[test]
fn frames_that_are_all_out_of_order_keep_their_places() {
    for (seed, threads, jitter) in [(0, 1, 10), (1, 3, 60), (2, 1, 128), (3, 3, 128)] {
        let (mut night, mut random) = (Night::new(threads), Random(seed));
        let mut turns = Vec::from_iter((0..).zip(night.turns.drain(300..2700)));
        turns.sort_by_cached_key(|(index, _)| index + random.below(jitter));
        night.turns.splice(300..300, turns.into_iter().map(|(_, turn)| turn));
        night.assert_loses(1..1, &format!("a jitter of {jitter}"));
    }
}

#[test]
fn no_other_fault_hides_a_wrong_clock() {
    for seed in 0..300 {
        let (mut random, mut errors) = (Random(seed), vec![Some(0); FRAMES as usize]);
        // A gap of a run's own size could be taken for one of its ends.
        let mut sizes = vec![3, 8, 17, 33, 70, 120, 300];
        let mut starts = Vec::from_iter((400..2000).step_by(20));
        let (mut wrong, mut lost) = (Vec::new(), Vec::new());
        for fault in 0..5 {
            let (size, start) =
                (sizes.remove(random.below(sizes.len())), starts.remove(random.below(starts.len())));
            if fault < 2 {
                let (run, sign) =
                    (start..start + 201 + fault + 20 * random.below(20), [1, -1][random.below(2)]);
                errors[run.clone()].iter_mut().flatten().for_each(|error| *error += sign * size as i64);
                wrong.push(run);
            } else {
                lost.push(start + 10..start + 10 + size);
            }
        }
        // So could a loss at a step change its size.
        let is_clear = |gap: &Range<usize>| {
            wrong
                .iter()
                .flat_map(|run| [run.start, run.end])
                .all(|end| gap.end + 5 < end || end + 5 < gap.start)
        };
        lost.retain(is_clear);
        lost.iter().for_each(|gap| errors[gap.clone()].fill(None));
        let stamped =
            |slot| errors[slot as usize].map_or(Vec::new(), |error| frame(timed(0, slot + error), slot));
        let present = wrong.iter().filter(|run| errors[(*run).clone()].iter().any(Option::is_some));
        let runs = Vec::from_iter(present.map(|run| run.start as i64..run.end as i64));
        let played = Night::new(1).with(0..FRAMES, stamped).play_without(&runs).0;
        let expected = (0..FRAMES).map(|slot| (errors[slot as usize] == Some(0)).then_some(slot));
        assert!(played.into_iter().eq(expected), "seed {seed}: {wrong:?} are mistimed, and {lost:?} lost");
    }
}

#[test]
fn a_wrong_clock_is_noticed_though_its_error_changes() {
    for errors in [[17, 9], [9, 17], [-17, -9], [-9, -17], [20, -5], [-20, 5]] {
        let stamped = |slot| frame(timed(0, slot + errors[usize::from(slot >= 1300)]), slot);
        Night::new(1).with(1000..1600, stamped).assert_mistimed(1000..1600, &format!("errors of {errors:?}"));
    }
}

#[test]
fn frequent_repeats_cost_nothing_behind_a_gap_or_beside_a_late_thread() {
    for (lost, every) in [(20, 50), (400, 50), (150, 2), (200, 5), (3, 1)] {
        let repeated = |slot| frame(timed(0, slot), slot).repeat(1 + usize::from(slot % every == 0));
        for (threads, start) in [(1, 200), (2, 200), (2, 0)] {
            let night =
                Night::new(threads).with(0..FRAMES, repeated).with(start..start + lost, |_| Vec::new());
            night.assert_loses(start..start + lost, &format!("a repeat every {every}"));
        }
    }
}

#[test]
fn shuffled_frames_play_in_their_places_at_a_given_rate() {
    let unrated = |slot| frame(FrameHeader { extended: [0; 4], ..timed(0, slot) }, slot);
    let rated = Selection { sample_rate: Some(4.0 * PER_SECOND as f64), ..Selection::default() };
    for seed in 0..40 {
        let (mut night, mut random) = (Night::new(1).with(0..FRAMES, unrated), Random(seed));
        for window in night.turns.chunks_mut([3, 5, 12, 60][seed as usize % 4]) {
            (1..window.len()).for_each(|last| window.swap(last, random.below(last + 1)));
        }
        night.assert_lacks(play(&night.bytes(), &rated).unwrap(), 1..1, &format!("seed {seed}"));
    }
}

#[test]
fn a_slow_clock_neither_fills_a_gap_before_it_nor_contradicts_the_frames_between() {
    for (error, lost) in [(100, 900), (100, 910), (20, 983), (5, 996), (50, 990)] {
        let wrong = 1000..1020;
        let night = Night::new(1)
            .with(lost..lost + 1, |_| Vec::new())
            .with(wrong.clone(), |slot| frame(timed(0, slot - error), slot));
        let expected = (0..FRAMES).map(|slot| (slot != lost && !wrong.contains(&slot)).then_some(slot));
        assert!(
            night.play_without(std::slice::from_ref(&wrong)).0.into_iter().eq(expected),
            "an error of {error}, and the loss of {lost}"
        );
    }
}

//! Which timestamps are believed, against a model of the rule that works frame by frame. `FUZZ_SEEDS` sets how many files.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use kahn_recordings::Selection;
use kahn_recordings::vdif::{FrameHeader, Refusal, Ruling};

use crate::Random;
use crate::damage::{PER_SECOND, frame, play, timed};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Stamped {
    stamp: i64,
    truth: i64,
}

/// Frames are named by their true slots.
#[derive(Clone, Debug)]
enum Fault {
    Lost(Range<i64>),
    /// By so many slots.
    Mistimed(Range<i64>, i64),
    /// To just before this frame.
    Moved(Range<i64>, i64),
    Repeated(Range<i64>, i64),
}
use Fault::{Lost, Mistimed, Moved, Repeated};

fn damaged(frames: i64, faults: &[Fault]) -> Vec<Stamped> {
    let mut file = Vec::from_iter((0..frames).map(|truth| Stamped { stamp: truth, truth }));
    for fault in faults {
        match fault {
            Lost(lost) => file.retain(|it| !lost.contains(&it.truth)),
            Mistimed(wrong, error) => {
                file.iter_mut().filter(|it| wrong.contains(&it.truth)).for_each(|it| it.stamp += error)
            }
            Moved(chosen, next) | Repeated(chosen, next) => {
                let copies = Vec::from_iter(file.iter().copied().filter(|it| chosen.contains(&it.truth)));
                file.retain(|it| matches!(fault, Repeated(..)) || !chosen.contains(&it.truth));
                let place = file.iter().rposition(|it| it.truth < *next).map_or(0, |before| before + 1);
                file.splice(place..place, copies);
            }
        }
    }
    file
}

fn played(file: &[Stamped], ruling: Ruling) -> Result<Vec<Option<i64>>, Refusal> {
    let bytes = Vec::from_iter(file.iter().flat_map(|it| frame(timed(0, it.stamp), it.truth)));
    play(&bytes, &Selection { ruling, ..Selection::default() }).map(|it| it.0)
}

fn by_stamp(file: impl IntoIterator<Item = Stamped>) -> Vec<Option<i64>> {
    let slots = BTreeMap::from_iter(file.into_iter().map(|it| (it.stamp, it.truth)));
    (*slots.keys().next().unwrap()..=*slots.keys().last().unwrap())
        .map(|slot| slots.get(&slot).copied())
        .collect()
}

/// What is played, unless the file is refused.
fn model(file: &[Stamped], reordered: bool) -> Option<Vec<Option<i64>>> {
    let mut seen = BTreeSet::new();
    let file = Vec::from_iter(file.iter().copied().filter(|&it| seen.insert(it)));
    let claims = |slot| file.iter().filter(|it| it.stamp == slot).count();
    let is_odd = |three: &&[Stamped]| {
        let (place, stamp) = (three[0].stamp + 1, three[1].stamp);
        three[2].stamp == place + 1
            && claims(place) == 0
            && !(reordered && claims(stamp) == 1 && (stamp - place).abs() <= 128)
    };
    let odd = Vec::from_iter(file.windows(3).filter(is_odd).map(|three| three[1]));
    let kept = Vec::from_iter(file.iter().copied().filter(|it| !odd.contains(it)));
    let slots = BTreeSet::from_iter(kept.iter().map(|it| it.stamp));
    let is_hole =
        |slot| (*slots.first().unwrap()..*slots.last().unwrap()).contains(&slot) && !slots.contains(&slot);
    let mut highest = i64::MIN;
    let steps_back_at_a_hole = kept.iter().any(|it| {
        highest = highest.max(it.stamp);
        it.stamp < highest && (it.stamp - 1..=highest + 1).any(is_hole)
    });
    (slots.len() == kept.len() && (reordered || !steps_back_at_a_hole)).then(|| by_stamp(kept))
}

/// Compares the reader with the model, and tries each remedy. Gives what is played with no ruling.
fn check(file: &[Stamped], faults: &[Fault]) -> Option<Vec<Option<i64>>> {
    let [plain, _] = [false, true].map(|reordered| {
        let outcome = played(file, Ruling { reordered, ..Ruling::default() });
        assert!(
            outcome.as_ref().ok() == model(file, reordered).as_ref(),
            "{faults:?}, {reordered}: {:?}",
            outcome.err()
        );
        if let Err(refusal) = &outcome {
            assert!(
                refusal.to_string().contains(" at byte ") && !refusal.remedies.is_empty(),
                "{faults:?}: {refusal}"
            );
            assert!(
                refusal.remedies.iter().all(|it| played(file, it.1.clone()).is_ok()),
                "{faults:?}: {refusal}"
            );
        }
        outcome.ok()
    });
    // One who knows which frames are wrong gets all the others.
    let wrong = (0..)
        .zip(file)
        .filter(|(_, it)| it.stamp != it.truth)
        .map(|(index, _)| [40 * index, 40 * index + 40]);
    assert!(
        played(file, Ruling { leave_out: wrong.collect(), reordered: true }).unwrap() == sound(file),
        "{faults:?}"
    );
    plain
}

fn sound(file: &[Stamped]) -> Vec<Option<i64>> {
    by_stamp(file.iter().copied().filter(|it| it.stamp == it.truth))
}

fn misplaces(played: &[Option<i64>]) -> bool {
    (0..).zip(played).any(|(slot, truth)| truth.is_some_and(|truth| truth != slot))
}

#[test]
fn close_faults_play_as_the_model_says_and_every_remedy_works() {
    let (refused, misplaced) = refused_and_misplaced_with_close_faults();
    println!("{refused} were refused, and {misplaced} have the bytes of a file whose times are right");
}

#[test]
#[should_panic(expected = "files play frames at a wrong time")]
fn close_faults_play_no_frame_at_a_wrong_time() {
    let (_, misplaced) = refused_and_misplaced_with_close_faults();
    assert!(misplaced == 0, "{misplaced} files play frames at a wrong time");
}

fn refused_and_misplaced_with_close_faults() -> (usize, usize) {
    let (mut refused, mut misplaced) = (0, 0);
    for seed in 0..std::env::var("FUZZ_SEEDS").map_or(1000, |seeds| seeds.parse().unwrap()) {
        let mut random = Random(seed);
        let faults = Vec::from_iter((0..=seed % 4).map(|_| {
            let (start, most) = (100 + random.below(80) as i64, [1, 3, 40][random.below(3)]);
            let (frames, step) = (start..start + 1 + random.below(most) as i64, [-1, 1][random.below(2)]);
            let reach = [3, 40][random.below(2)];
            let step = step * (1 + random.below(reach) as i64);
            match random.below(4) {
                0 => Lost(frames),
                1 => Mistimed(frames, step),
                2 => Moved(frames, start + step),
                _ => Repeated(frames.clone(), frames.end + step.abs()),
            }
        }));
        let file = damaged(300, &faults);
        let played = check(&file, &faults);
        let is_only = |is: fn(&Fault) -> bool| faults.iter().all(is);
        if is_only(|it| matches!(it, Lost(_) | Repeated(..)))
            || is_only(|it| matches!(it, Moved(..) | Repeated(..)))
        {
            assert!(played == Some(sound(&file)), "{faults:?}");
        }
        // A wrong clock passes only if another fault has hidden its step back.
        let is_misplaced = played.as_deref().is_some_and(misplaces);
        assert!(!is_misplaced || faults.len() > 1, "{faults:?}");
        (refused, misplaced) =
            (refused + usize::from(played.is_none()), misplaced + usize::from(is_misplaced));
    }
    (refused, misplaced)
}

#[test]
fn no_mix_of_faults_that_once_misled_the_reader_costs_or_misplaces_a_frame() {
    let mut cases = vec![
        vec![Lost(200..230), Mistimed(700..1500, -20)],
        vec![Mistimed(700..1500, -20)],
        vec![Mistimed(848..858, -3), Repeated(850..852, 1052), Lost(498..501)],
        vec![Lost(700..760), Mistimed(770..790, -50)],
        vec![Lost(700..760), Mistimed(770..790, -30)],
        vec![Lost(325..365), Moved(568..569, 294), Mistimed(428..429, 1)],
        vec![Moved(900..901, 400), Mistimed(420..421, 1)],
        vec![Mistimed(840..1018, 17), Lost(1070..1103)],
        vec![Mistimed(600..900, 20), Lost(899..900)],
        vec![Mistimed(600..900, -20), Lost(600..601)],
        vec![Mistimed(700..1400, 625)],
        vec![Mistimed(301..302, -1), Lost(302..303), Lost(1300..1301)],
        vec![Mistimed(605..608, 200), Moved(699..700, 698)],
        vec![Mistimed(600..601, 256), Moved(718..719, 618)],
    ];
    cases.extend(
        [(30, 20), (30, -20), (1, 1), (0, 20), (0, -20)]
            .map(|(lost, error)| vec![Lost(200..200 + lost), Mistimed(700..1000, error)]),
    );
    cases.extend(
        [(600, -100), (683, -20), (696, -5)]
            .map(|(lost, error)| vec![Lost(lost..lost + 1), Mistimed(700..720, error)]),
    );
    for faults in cases {
        let file = damaged(1500, &faults);
        assert!(check(&file, &faults).is_none_or(|played| played == sound(&file)), "{faults:?}");
    }
}

#[test]
fn ordinary_damage_needs_no_ruling() {
    let repeats = (0..1500).step_by(50).map(|it| Repeated(it..it + 1, it + 1));
    for faults in [
        vec![Lost(1395..1495)],
        vec![Moved(300..301, 431), Lost(700..800), Mistimed(900..901, -7), Mistimed(950..951, 1 << 30)],
        vec![Moved(300..301, 1201)],
        vec![Moved(900..901, 500)],
        vec![Moved(750..1500, 0)],
        repeats.chain([Lost(200..220)]).collect(),
    ] {
        let file = damaged(1500, &faults);
        assert!(check(&file, &faults) == Some(sound(&file)), "{faults:?}");
    }
}

#[test]
fn the_first_remedy_for_a_clock_that_comes_back_is_its_run() {
    for error in [1, -1, 20, -20, 400, -400, 1 << 30] {
        let refusal = played(&damaged(1500, &[Mistimed(600..900, error)]), Ruling::default()).unwrap_err();
        assert_eq!(
            refusal.remedies[0].1,
            Ruling { leave_out: vec![[600 * 40, 900 * 40]], reordered: false },
            "{error}"
        );
    }
}

#[test]
fn a_timestamp_that_nothing_contradicts_is_believed_and_its_gap_shows() {
    let file = damaged(300, &[Mistimed(100..120, 5), Lost(120..130)]);
    assert!(played(&file, Ruling::default()).unwrap() == by_stamp(file));
}

#[test]
fn a_rate_is_never_counted() {
    let last_of = |second| second * PER_SECOND + PER_SECOND - 18;
    let lost =
        |seconds: i64| Vec::from_iter((0..seconds).map(|second| Lost(last_of(second)..last_of(second) + 1)));
    let swapped =
        Vec::from_iter((0..9).map(|second| Moved(last_of(second)..last_of(second) + 1, last_of(second) + 3)));
    type Spoil = fn(FrameHeader) -> FrameHeader;
    let late_tick: Spoil = |it| FrameHeader { second: it.second - 1, number: PER_SECOND as u32, ..it };
    let flipped_bit: Spoil = |it| FrameHeader { number: it.number | 1024, ..it };
    for (faults, spoil) in [
        (lost(2), None),
        (lost(3), None),
        (lost(10), None),
        (swapped, None),
        (lost(0), Some(late_tick)),
        (lost(0), Some(flipped_bit)),
    ] {
        let mut file = damaged(2500, &faults);
        let spoil = |it: &Stamped| spoil.filter(|_| [last_of(3) + 1, last_of(6) + 1].contains(&it.truth));
        let header = |it: &Stamped| {
            spoil(it).unwrap_or(|it| it)(FrameHeader { extended: [0; 4], ..timed(0, it.stamp) })
        };
        let bytes = Vec::from_iter(file.iter().flat_map(|it| frame(header(it), it.truth)));
        let at = |frames: Option<i64>| {
            play(&bytes, &Selection { sample_rate: frames.map(|it| 4.0 * it as f64), ..Selection::default() })
        };
        assert!(at(None).unwrap_err().to_string().contains("states no sample rate"));
        assert!(at(Some(PER_SECOND - 2)).is_err() && at(Some(PER_SECOND + 3)).is_err(), "{faults:?}");
        file.retain(|it| spoil(it).is_none());
        assert!(at(Some(PER_SECOND)).unwrap().0 == sound(&file), "{faults:?}");
    }
}

//! What all of a file's headers say: where each thread's frames are, or why the file cannot be played.
//!
//! The design is explained in `journal/decisions/vdif-timestamps.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, Mutex};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::file::Frames;
use super::order::{Doubt, Order, span};
use super::packet::VTP_BYTES;
use super::rate::{self, Objection};
use super::refusal::{Refusal, Ruling};
use super::run::Run;
use super::thread::{Origin, Thread};
use super::track::{Tracks, sender, strays};
use crate::Faults;
use crate::source_file::{Identity, SourceFile};

/// More files than an array has.
const MOST_REMEMBERED: usize = 8192;

/// Planning a job opens each stream of a file many times.
static REMEMBERED: Mutex<BTreeMap<(Identity, Question), Outcome>> = Mutex::new(BTreeMap::new());

pub(super) type Outcome = Result<Arc<Survey>, Refusal>;

/// All that a survey depends on, besides the file.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Question {
    threads: BTreeSet<u16>,
    first_second: u64,
    slots_per_second: i64,
    ruling: Ruling,
    #[serde(default)]
    drops_odd_frames: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Survey {
    question: Question,
    pub(super) threads: Vec<Surveyed>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Surveyed {
    pub sender: (u16, Origin),
    pub slots: Range<i64>,
    pub runs: Vec<Run>,
    /// All but its gaps, which are counted as they are played.
    pub faults: Faults,
}

/// What one pass over the headers comes to.
pub(super) enum Verdict {
    Sound(Vec<Surveyed>),
    Doubtful(Doubt),
    /// The sample rate is unknown or wrong.
    Unrated(Objection),
}

impl Survey {
    /// Reads every header, unless an `earlier` survey of this file has the answer.
    pub(super) fn of(
        file: &SourceFile,
        frames: &mut Frames,
        thread: &Thread,
        ruling: &Ruling,
        earlier: Option<Self>,
    ) -> Result<Outcome> {
        let question = Question {
            threads: thread.all.clone(),
            first_second: thread.first_second,
            slots_per_second: thread.slots_per_second(),
            ruling: ruling.without([]),
            drops_odd_frames: thread.drops_odd_frames,
        };
        if let Some(earlier) = earlier.filter(|earlier| earlier.question == question) {
            return Ok(Ok(earlier.into()));
        }
        let (key, remembered) =
            ((file.identity(), question.clone()), || REMEMBERED.lock().expect("no holder panics"));
        if let Some(outcome) = remembered().get(&key) {
            return Ok(outcome.clone());
        }
        let outcome = match judge(frames, thread, &question.ruling)? {
            Verdict::Sound(threads) => Ok(Arc::new(Self { question, threads })),
            Verdict::Doubtful(doubt) => {
                Err(Refusal::of(doubt, &question.ruling, |ruling| judge(frames, thread, ruling))?)
            }
            Verdict::Unrated(Objection { cause, witnesses }) => {
                let ruling = question.ruling.without(witnesses);
                let works =
                    ruling != question.ruling && matches!(judge(frames, thread, &ruling)?, Verdict::Sound(_));
                let remedy = works
                    .then_some(("If that rate is right, and the second's last frames were lost", ruling));
                Err(Refusal { cause, remedies: remedy.into_iter().collect() })
            }
        };
        let mut remembered = remembered();
        if remembered.len() == MOST_REMEMBERED {
            remembered.pop_first();
        }
        remembered.insert(key, outcome.clone());
        Ok(outcome)
    }

    pub fn runs(&self) -> usize {
        self.threads.iter().map(|thread| thread.runs.len()).sum()
    }
}

fn judge(frames: &mut Frames, thread: &Thread, ruling: &Ruling) -> Result<Verdict> {
    let (mut tracks, junk_bytes) = read_headers(frames, thread, ruling)?;
    let strays = strays(frames, thread, &tracks)?;
    if thread.drops_odd_frames && !strays.is_empty() {
        (tracks, _) = read_headers(frames, thread, &ruling.without(strays))?;
    }
    let commonest = |&id: &u16| {
        let own = tracks.iter().filter(|(sender, _)| sender.0 == id);
        let (&sender, track) =
            own.max_by_key(|(sender, track)| (track.valid_frames, sender.1 == thread.origin))?;
        let has_the_rate = sender.1.sample_rate == thread.origin.sample_rate;
        has_the_rate.then(|| (sender, track, Order::of(track, thread, ruling.reordered)))
    };
    let senders = Vec::from_iter(thread.all.iter().filter_map(commonest));
    let counts = Vec::from_iter(senders.iter().map(|(_, track, order)| (order, track.invalid_count)));
    if let Some(objection) = rate::objection(thread, &counts) {
        return Ok(Verdict::Unrated(objection));
    }

    let (mut threads, mut doubts) = (Vec::new(), Vec::new());
    for (sender, track, order) in senders {
        // With one thread, a frame that names another is damaged.
        let own = || tracks.iter().filter(|(other, _)| other.0 == sender.0 || thread.all.len() == 1);
        match order.check(ruling.reordered) {
            Err(doubt) => doubts.push(doubt),
            Ok(_) if order.frames() == 0 => {}
            Ok(moved) => {
                let unplayed =
                    own().map(|(_, track)| track.valid_frames).sum::<u64>() - order.frames() as u64;
                let faults = Faults {
                    invalid_frames: own().map(|(_, track)| track.invalid_frames).sum(),
                    misplaced_frames: unplayed + moved as u64,
                    reordered_frames: moved as u64,
                    junk_bytes,
                    ..Faults::default()
                };
                // Invalid frames often have stale times, so they count only if they are in step.
                let valid = span(order.slots());
                let adjoining =
                    track.invalid_ends.iter().filter(|it| it.end == valid.start || it.start == valid.end);
                threads.push(Surveyed {
                    sender,
                    slots: span(adjoining.chain([&valid])),
                    runs: order.runs,
                    faults,
                });
            }
        }
    }
    let all = doubts.into_iter().reduce(|mut all, doubt| {
        all.suspects.extend(doubt.suspects);
        all.rivals.extend(doubt.rivals);
        all
    });
    Ok(all.map_or(Verdict::Sound(threads), Verdict::Doubtful))
}

/// Each sender's frames, and how many bytes are of no frame.
fn read_headers(frames: &mut Frames, thread: &Thread, ruling: &Ruling) -> Result<(Tracks, u64)> {
    let (mut tracks, mut from, mut junk, mut filled) = (Tracks::new(), 0, 0, 0);
    for index in 0.. {
        let frame = frames.next(from, u64::MAX)?;
        let skipped = frame.map_or(frames.file_bytes(), |frame| frame.offset) - from;
        if ![0, VTP_BYTES as u64].contains(&skipped) && !ruling.leaves_out(from) {
            junk += skipped;
            filled += if frames.is_filled(from + skipped / 2)? { skipped } else { 0 };
        }
        let Some(frame) = frame else { break };
        let track = tracks.entry(sender(&frame.header)).or_default();
        if ruling.leaves_out(frame.offset) {
            track.is_broken = true;
        } else if thread.drops_odd_frames && !frame.header.invalid && frames.ends_in_filler(&frame)? {
            let bytes = frame.end() - frame.offset;
            (track.is_broken, junk, filled) = (true, junk + bytes, filled + bytes);
        } else {
            track.add(frames, thread, frame, index)?;
        }
        from = frame.end();
    }
    let share = (junk - filled) as f64 / frames.file_bytes() as f64;
    ensure!(
        share <= 0.5,
        "it is mostly corrupt: {:.0}% of it is no frame of {}",
        100.0 * share,
        frames.format
    );
    Ok((tracks, junk))
}

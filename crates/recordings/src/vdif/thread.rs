//! Which frames of a file belong to a stream, and how their times are numbered.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use super::FrameHeader;
use super::file::{Frame, Frames, commonest};
use super::time::{counted_second_near, to_unix};
use crate::reader::instant;
use crate::{Maker, SAMPLE_RATE, Selection, Sideband};

/// How many of a thread's frames a read may pass over, beside those that it wants.
pub(super) const REORDER_FRAMES: i64 = 128;

/// The most valid frames at the start of a file that are searched for a thread.
const MOST_SURVEYED: usize = 16_384;

/// How many frames of each thread vote on what it is.
const VOTES: usize = 16;

/// A header's number has 24 bits.
const MOST_FRAMES_PER_SECOND: i64 = 1 << 24;

/// What a thread's frames have in common, besides their format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Origin {
    pub station: u16,
    pub sample_rate: Option<u64>,
    is_upper: Option<bool>,
}

impl Origin {
    pub fn of(header: &FrameHeader) -> Self {
        let is_upper = header.sideband().map(|sideband| sideband == Sideband::Upper);
        Self { station: header.station, sample_rate: header.sample_rate(), is_upper }
    }
}

/// A thread. Its time is cut into slots, of one frame each.
#[derive(Debug)]
pub(super) struct Thread {
    pub id: u16,
    pub origin: Origin,
    pub maker: Maker,
    /// The threads that take turns in the file, with this one.
    pub all: BTreeSet<u16>,
    /// The bytes that one turn of them all takes.
    turn_bytes: u64,
    pub frame_samples: u64,
    /// The second that starts with slot 0, with leap seconds counted.
    pub first_second: u64,
    /// A file that stays within one second can be played without it.
    frames_per_second: Option<i64>,
    /// The opposite of [`Selection::keeps_odd_frames`].
    pub drops_odd_frames: bool,
}

impl Thread {
    pub fn find(frames: &mut Frames, selection: &Selection) -> Result<Self> {
        let met = first_frames(frames, 0, selection.thread)?;
        // A thread with few frames is a damaged header, unless it is asked for.
        let most = met.values().map(Vec::len).max().context("it has no valid frame")?;
        let mut threads: BTreeSet<u16> = met.keys().copied().filter(|id| 4 * met[id].len() >= most).collect();
        let later = running_threads(frames, threads.len())?;
        threads.extend(later.keys());
        ensure!(
            selection.polarization == 0
                || (selection.polarization, selection.thread, threads.len()) == (1, None, 2),
            "VDIF has no `polarization` unless it has just two threads; choose a `thread` or a `channel`"
        );
        let id = selection
            .thread
            .or(threads.iter().nth(selection.polarization).copied())
            .expect("one has the most frames");
        let mut own = met.get(&id).cloned().unwrap_or_default();
        for &from in later.get(&id).into_iter().flat_map(|first| [&0, first]) {
            if own.len() < VOTES {
                own = first_frames(frames, from, Some(id))?
                    .remove(&id)
                    .filter(|it| it.len() > own.len())
                    .unwrap_or(own);
            }
        }
        ensure!(
            threads.contains(&id) || !own.is_empty(),
            "it has no thread {id}; its threads are {threads:?}"
        );
        ensure!(!own.is_empty(), "its thread {id} has no valid frame; give another `thread`, of {threads:?}");

        // The start of a file may be unlike the rest.
        let (turn_bytes, mut voters) = ((threads.len() * frames.format.frame_bytes) as u64, vec![own[0]]);
        for from in frames.places(2 * VOTES as u64) {
            let is_own = |frame: &Frame| frame.header.thread == id && !frame.header.invalid;
            voters.extend(frames.first(from, from + turn_bytes, |frame| is_own(frame).then_some(*frame))?);
        }
        let voters = if voters.len() > own.len() { &voters } else { &own };
        let origins: Vec<_> = voters.iter().map(|frame| Origin::of(&frame.header)).collect();
        let origin = commonest(&origins).expect("it has a frame");
        let others: Vec<_> = origins.iter().map(|it| it.station).filter(|&it| it != origin.station).collect();
        let votes_for = |station: &u16| others.iter().filter(|&other| other == station).count();
        if let Some(other) = commonest(&others).filter(|other| 4 * votes_for(other) > voters.len().max(VOTES))
        {
            bail!("thread {id} mixes the frames of stations {} and {other}", origin.station);
        }
        let times: Vec<_> = own.iter().map(|frame| (frame.header.epoch, frame.header.second)).collect();
        let (epoch, second) = commonest(&times).expect("it has a frame");
        ensure!(
            own.iter().any(|frame| frame.header.extended[0] >> 24 != 0xab),
            "its frames hold Mark 5B samples (EDV 0xab), whose codes are not VDIF's"
        );
        let mut this = Self {
            id,
            origin,
            maker: commonest(&Vec::from_iter(voters.iter().map(|frame| frame.header.maker())))
                .unwrap_or_default(),
            all: threads.into_iter().chain([id]).collect(),
            turn_bytes,
            frame_samples: frames.format.samples()? as u64,
            first_second: counted_second_near(epoch, second, selection.near.unwrap_or(0)),
            frames_per_second: None,
            drops_odd_frames: !selection.keeps_odd_frames,
        };
        let rate = origin.sample_rate.map(|rate| rate as f64).or(selection.sample_rate);
        this.frames_per_second = rate.map(|rate| this.whole_frames(rate)).transpose()?;
        Ok(this)
    }

    pub fn sample_rate(&self) -> Option<f64> {
        self.frames_per_second.map(|frames| frames as f64 * self.frame_samples as f64)
    }

    pub fn sideband(&self) -> Option<Sideband> {
        self.origin.is_upper.map(|is_upper| if is_upper { Sideband::Upper } else { Sideband::Lower })
    }

    pub fn slots_per_second(&self) -> i64 {
        self.frames_per_second.unwrap_or(MOST_FRAMES_PER_SECOND)
    }

    /// The same, as it is played.
    pub fn played_per_second(&self) -> i64 {
        self.frames_per_second.unwrap_or(u64::from(SAMPLE_RATE).div_ceil(self.frame_samples) as i64)
    }

    /// The slot that any frame's time stands for, if that is a time at all.
    pub fn claimed_slot(&self, header: &FrameHeader) -> Option<i64> {
        let second = counted_second_near(header.epoch, header.second, self.first_second);
        let (seconds, number) = (second as i64 - self.first_second as i64, i64::from(header.number));
        (number < self.slots_per_second()).then(|| seconds * self.slots_per_second() + number)
    }

    /// The slot that a frame claims, if it is a valid one of this thread.
    pub fn slot(&self, header: &FrameHeader) -> Option<i64> {
        self.has(header).then(|| self.claimed_slot(header))?
    }

    /// The Unix nanosecond at which a slot starts.
    pub fn start_of(&self, slot: i64, complex: bool) -> Option<u64> {
        let (seconds, number) =
            (slot.div_euclid(self.slots_per_second()), slot.rem_euclid(self.slots_per_second()));
        let second = to_unix(self.first_second.checked_add_signed(seconds)?);
        instant(second * 1_000_000_000, number as u64 * self.frame_samples, self.sample_rate(), complex)
    }

    /// About how many bytes of the file hold this many of its frames.
    pub fn bytes_for(&self, frames: i64) -> u64 {
        frames as u64 * self.turn_bytes
    }

    fn has(&self, header: &FrameHeader) -> bool {
        !header.invalid && header.thread == self.id && Origin::of(header) == self.origin
    }

    fn whole_frames(&self, sample_rate: f64) -> Result<i64> {
        let frames = sample_rate / self.frame_samples as f64;
        ensure!(
            frames.fract() == 0.0 && (1.0..=MOST_FRAMES_PER_SECOND as f64).contains(&frames),
            "{sample_rate} samples a second make {frames} of its frames, which VDIF cannot number"
        );
        Ok(frames as i64)
    }
}

/// The threads that are seen to count their frames anywhere in the file, each with the first such place at which it is
/// valid, or else the file's end. One may start late, or come in long runs.
fn running_threads(frames: &mut Frames, known: usize) -> Result<BTreeMap<u16, u64>> {
    let (mut threads, end) = (BTreeMap::new(), frames.file_bytes());
    let bytes = (4 * (known + 1) * frames.format.frame_bytes) as u64;
    for from in frames.places(2 * VOTES as u64).chain([0, end.saturating_sub(bytes)]) {
        let mut latest = BTreeMap::new();
        for Frame { offset, header } in frames.all(from, from + bytes, |frame| Some(*frame))? {
            let (second, number, run) = latest.entry(header.thread).or_insert((0, 0, 0));
            let follows = (header.second, header.number) == (*second, *number + 1);
            (*second, *number, *run) = (header.second, header.number, if follows { *run + 1 } else { 1 });
            if *run >= 3 {
                let first = threads.entry(header.thread).or_insert(end);
                *first = if header.invalid { *first } else { offset.min(*first) };
            }
        }
    }
    Ok(threads)
}

/// The first valid frames of each thread from a byte on, until all seem to have had their turns, and the wanted one too.
fn first_frames(frames: &mut Frames, from: u64, wanted: Option<u16>) -> Result<BTreeMap<u16, Vec<Frame>>> {
    let (mut met, mut valid) = (BTreeMap::<_, Vec<_>>::new(), 0);
    frames.first(from, u64::MAX, |frame| {
        let thread = met.entry((!frame.header.invalid).then_some(frame.header.thread)?).or_default();
        thread.extend((thread.len() < VOTES).then_some(*frame));
        valid += 1;
        let has_wanted = wanted.is_none_or(|id| met.get(&id).is_some_and(|own| own.len() == VOTES));
        (has_wanted && valid >= VOTES * met.len() || valid == MOST_SURVEYED).then_some(())
    })?;
    Ok(met)
}

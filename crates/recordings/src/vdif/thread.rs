//! Which frames of a file belong to a stream, and how their times are numbered.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use anyhow::{Context, Result, bail, ensure};

use super::FrameHeader;
use super::file::{Frame, Frames, commonest};
use super::time::{counted_second_near, to_unix};
use crate::reader::instant;
use crate::{Maker, Selection, Sideband};

/// How many of a thread's frames a frame may be from its place, and still be put there.
pub(super) const REORDER_FRAMES: i64 = 128;

/// The most valid frames at the start of a file that are searched for a thread.
const MOST_SURVEYED: usize = 16_384;

/// How many frames of each thread vote on what it is.
const VOTES: usize = 16;

/// A header's number has 24 bits.
const MOST_FRAMES_PER_SECOND: i64 = 1 << 24;

/// What a thread's frames have in common, besides their format.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Origin {
    station: u16,
    sample_rate: Option<u64>,
    sideband: Option<Sideband>,
}

impl Origin {
    fn of(header: &FrameHeader) -> Self {
        Self { station: header.station, sample_rate: header.sample_rate(), sideband: header.sideband() }
    }
}

/// A thread. Its time is cut into slots, of one frame each.
#[derive(Debug)]
pub(super) struct Thread {
    pub id: u16,
    origin: Origin,
    pub maker: Maker,
    /// How many threads take turns in the file.
    pub threads: u64,
    /// The bytes that one turn of them all takes.
    turn_bytes: u64,
    pub frame_samples: u64,
    /// The second that starts with slot 0, with leap seconds counted.
    first_second: u64,
    /// Unknown only if the file stays within one second, where it does not matter.
    frames_per_second: Option<i64>,
    /// Where its first valid frame is.
    pub first_offset: u64,
}

impl Thread {
    pub fn find(frames: &mut Frames, selection: &Selection) -> Result<Self> {
        let met = survey(frames, 0, selection.thread)?;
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
                own = survey(frames, from, Some(id))?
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
            threads: threads.len() as u64,
            turn_bytes,
            frame_samples: frames.format.samples()? as u64,
            first_second: counted_second_near(epoch, second, selection.near.unwrap_or(0)),
            frames_per_second: None,
            first_offset: own[0].offset,
        };
        this.frames_per_second = match origin.sample_rate {
            Some(rate) => Some(this.whole_frames(rate as f64)?),
            None => this.count_frames_per_second(frames, selection.sample_rate)?,
        };
        Ok(this)
    }

    pub fn sample_rate(&self) -> Option<f64> {
        self.frames_per_second.map(|frames| frames as f64 * self.frame_samples as f64)
    }

    pub fn sideband(&self) -> Option<Sideband> {
        self.origin.sideband
    }

    pub fn slots_per_second(&self) -> i64 {
        self.frames_per_second.unwrap_or(MOST_FRAMES_PER_SECOND)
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

    /// About how many of its frames this many bytes of the file hold.
    pub fn frames_in(&self, bytes: u64) -> i64 {
        (bytes / self.turn_bytes) as i64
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

    /// For a file that states no rate: one more than the highest frame number in its first seconds and some others, or what is
    /// `given` if the numbers allow it. Only a number that has the one before it nearby, or ends two seconds, is believed.
    fn count_frames_per_second(&self, frames: &mut Frames, given: Option<f64>) -> Result<Option<i64>> {
        let (mut previous, mut seconds, mut last_numbers) = (None, BTreeSet::new(), Vec::new());
        let (mut highest, mut met, mut nearby) = (0, 0, Nearby::default());
        frames.first(self.first_offset, u64::MAX, |frame| {
            let FrameHeader { second, number, .. } = Some(frame.header).filter(|header| self.has(header))?;
            seconds.extend(nearby.meet(second, number).then_some(second));
            let (last_second, last_number) = previous.replace((second, number))?;
            let is_new_second = (second, number) == (last_second + 1, 0);
            if is_new_second || (second, number) == (last_second, last_number + 1) {
                seconds.extend([last_second, second]);
                highest = highest.max(number).max(last_number);
                last_numbers.extend(is_new_second.then_some(last_number));
            }
            met += 1;
            // Three ends of a second are seen, so that a lost frame does not shorten them all.
            (seconds.len() > 3 || met > 4 * MOST_FRAMES_PER_SECOND).then_some(())
        })?;
        // The first seconds may all have lost their ends.
        for from in frames.places(VOTES as u64) {
            self.meet_end_of_second(frames, from, highest, &mut nearby)?;
        }
        let ends_at = |last: u32| last_numbers.iter().filter(|&&number| number == last).count();
        // One number that is out of order may be damaged, so it does not outvote two ends of a second.
        let needed = if ends_at(highest) > 1 { 2 } else { 1 };
        let highest = highest.max(nearby.reached_in(needed));
        let is_given = given == Some((f64::from(highest) + 1.0) * self.frame_samples as f64);
        let highest = nearby.agreed_end().filter(|_| !is_given).unwrap_or(highest);
        let counted = i64::from(highest) + 1;
        let Some(given) = given else { return Ok((seconds.len() > 1).then_some(counted)) };
        let expected = self.whole_frames(given)?;
        let ends = ends_at(highest);
        let is_short = ends > 1 && counted < expected || ends == 1 && counted + (VOTES as i64) < expected;
        ensure!(
            counted <= expected && !is_short,
            "its frames are numbered up to {highest}, but at {given} samples a second, a second has {expected} frames"
        );
        Ok(Some(expected))
    }

    /// Goes through the last frames of the second at this byte, which has about `highest`.
    fn meet_end_of_second(
        &self,
        frames: &mut Frames,
        from: u64,
        highest: u32,
        nearby: &mut Nearby,
    ) -> Result<()> {
        let own = |frames: &mut Frames, from: u64, count: i64| {
            frames.all(from, from + self.bytes_for(count), |frame| self.has(&frame.header).then_some(*frame))
        };
        let Some(&(mut last)) = own(frames, from, VOTES as i64)?.first() else { return Ok(()) };
        let mut stride = i64::from(highest);
        while stride > REORDER_FRAMES / 2 {
            stride /= 2;
            let found = own(frames, last.offset + self.bytes_for(stride), VOTES as i64)?;
            last = found.into_iter().find(|it| it.header.second == last.header.second).unwrap_or(last);
        }
        for Frame { header, .. } in own(frames, last.offset, REORDER_FRAMES)? {
            nearby.meet(header.second, header.number);
        }
        Ok(())
    }
}

/// How far each second is counted, by frames that may be out of order.
#[derive(Default)]
struct Nearby {
    /// The seconds and numbers of the latest frames, in the file's order and as a set.
    latest: VecDeque<(u32, u32)>,
    times: BTreeSet<(u32, u32)>,
    highest: BTreeMap<u32, u32>,
    /// The seconds whose first frame has been met.
    begun: BTreeSet<u32>,
    /// A second for each number that has come with no neighbour, just beyond the others of that second.
    lone: BTreeMap<u32, u32>,
}

impl Nearby {
    /// Takes the file's next frame, and tells whether a neighbour in time was among the latest.
    fn meet(&mut self, second: u32, number: u32) -> bool {
        if self.times.insert((second, number)) {
            self.latest.push_back((second, number));
        }
        if self.latest.len() > 2 * REORDER_FRAMES as usize + 2 {
            self.times.remove(&self.latest.pop_front().expect("it is not empty"));
        }
        self.begun.extend((number == 0).then_some(second));
        let has = |number| self.times.contains(&(second, number));
        let later = [number + 1, number].into_iter().find(|&later| later > 0 && has(later) && has(later - 1));
        if let Some(later) = later {
            self.reach(second, later);
        } else if self.highest.get(&second).is_some_and(|&it| (it..=it + VOTES as u32).contains(&number)) {
            // Two seconds are not damaged alike.
            let other = *self.lone.entry(number).or_insert(second);
            for second in [second, other].into_iter().filter(|_| other != second) {
                self.reach(second, number);
            }
        }
        later.is_some()
    }

    fn reach(&mut self, second: u32, number: u32) {
        let highest = self.highest.entry(second).or_default();
        *highest = number.max(*highest);
    }

    /// The highest number before a second's first frame, if more seconds end there than go on. One that ticks late has
    /// too many numbers, and the next then lacks its first.
    fn agreed_end(&self) -> Option<u32> {
        let ends =
            self.highest.iter().filter(|(second, _)| self.begun.contains(&(*second + 1))).map(|it| *it.1);
        let end = ends.clone().max()?;
        let beyond = Vec::from_iter(self.highest.iter().filter(|it| *it.1 > end).map(|it| it.0));
        let may_tick_late = beyond.iter().all(|&second| self.highest.contains_key(&(second + 1)));
        (may_tick_late && ends.filter(|&number| number == end).count() > beyond.len().max(1)).then_some(end)
    }

    /// The highest number that this many seconds reach.
    fn reached_in(&self, seconds: usize) -> u32 {
        let mut numbers = Vec::from_iter(self.highest.values().copied());
        numbers.sort_unstable();
        numbers.into_iter().nth_back(seconds - 1).unwrap_or(0)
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
fn survey(frames: &mut Frames, from: u64, wanted: Option<u16>) -> Result<BTreeMap<u16, Vec<Frame>>> {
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

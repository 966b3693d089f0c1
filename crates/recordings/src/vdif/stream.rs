//! One channel of one thread, with each frame put where its timestamp says.
//!
//! Frames whose times rise, and that later frames do not contradict, are in order, and always get their slots. Any
//! other frame can only fill a slot that those leave empty, and only if it lies near.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Mutex, OnceLock};

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};

use super::FrameFormat;
use super::clock::{Mistimed, Placed};
use super::extent::{self, Extent};
use super::file::{Frame, Frames, find_format};
use super::packet::VTP_BYTES;
use super::thread::{REORDER_FRAMES, Thread};
use crate::reader::{StillSearching, check_choice};
use crate::source_file::SourceFile;
use crate::{Description, Faults, Position, Sample, Selection};

/// How far a file has been read. Gaps keep it from following from the sample.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Cursor {
    /// The first byte that is not used up.
    pub offset: u64,
    /// The end of the last frame that was in order, and the slot after it.
    pub last_end: u64,
    pub next_slot: i64,
    /// The end of the last frame that was out of order. Most gaps have none to look back for.
    pub misplaced_end: u64,
    /// From where to where the last run of frames lies whose clock was wrong.
    pub mistimed: [u64; 2],
}

impl Cursor {
    fn is_mistimed(&self, frame: &Frame) -> bool {
        (self.mistimed[0]..self.mistimed[1]).contains(&frame.offset)
    }
}

/// How far beyond the frames that are wanted junk is searched at once, if time is seen to go on within it.
const JUNK_BYTES: u64 = 4 << 20;

#[derive(Debug)]
pub(crate) struct Stream {
    file: SourceFile,
    format: FrameFormat,
    thread: Thread,
    channel: usize,
    extent: Range<i64>,
    first_offset: u64,
    /// From where to where long runs of junk have been searched. This only saves doing so again.
    searched: Mutex<BTreeMap<u64, u64>>,
    /// Unless it is given, it is found when a frame first fails to follow on.
    pub mistimed: OnceLock<Mistimed>,
}

impl Stream {
    pub fn open(file: SourceFile, selection: &Selection) -> Result<(Self, Description)> {
        let opened = file.open()?;
        let format = find_format(&opened, file.bytes)?;
        let frames = &mut Frames::in_runs(&opened, file.bytes, format).headers();
        let whole = format.frame_bytes as u64;
        let truncation = frames.cut_frame()?.map(|Frame { offset, .. }| {
            let (number, rest) = (offset / whole, file.bytes - offset);
            format!("frame {number} at byte {offset} is truncated after {rest} of its {whole} bytes")
        });
        if let Some(truncation) = truncation.as_ref().filter(|_| file.bytes < whole) {
            bail!("{truncation}");
        }
        check_choice("channel", selection.channel, format.channels)?;

        let thread = Thread::find(frames, selection)?;
        let Extent { slots: extent, first_offset } = extent::find(frames, &thread)?;
        let samples = ((extent.end - extent.start) as u64).checked_mul(thread.frame_samples);
        let description = Description {
            samples: samples
                .filter(|&all| all < 1 << 62)
                .context("its timestamps span an impossible time")?,
            sample_rate: thread.sample_rate(),
            complex: format.complex,
            bits: format.bits,
            start: thread.start_of(extent.start, format.complex),
            centre_frequency: None,
            sideband: thread.sideband(),
            maker: Some(thread.maker),
            unrounded_rate: None,
            objection: None,
            truncation,
            checksum: file.checksum,
            files: vec![(file.path.clone(), file.bytes)],
        };
        Ok((
            Self {
                file,
                format,
                thread,
                channel: selection.channel,
                extent,
                first_offset,
                searched: Mutex::default(),
                mistimed: OnceLock::new(),
            },
            description,
        ))
    }

    /// Unpacks the frames that overlap `samples`, and gives the parts that they filled.
    pub fn read(&self, position: &mut Position, samples: &mut [Sample]) -> Result<Vec<Range<usize>>> {
        let Position { sample: from, cursor, faults } = position;
        let (from, to, frame_samples) = (*from, *from + samples.len() as u64, self.thread.frame_samples);
        let slots = self.extent.end - self.extent.start;
        let [first, first_whole, end] =
            [from / frame_samples, from.div_ceil(frame_samples), to.div_ceil(frame_samples)]
                .map(|slot| slots.min(slot as i64));
        let file = self.file.open()?;
        let frames = &mut Frames::in_runs(&file, self.file.bytes, self.format);
        let (mut filled, mut begun) = (Vec::<Range<usize>>::new(), 0);
        let mut unpack = |frames: &mut Frames, (slot, frame): Placed| {
            let begins = slot as u64 * frame_samples;
            let (low, high) = (begins.max(from), (begins + frame_samples).min(to));
            if low < high && frame.header.is_valid(self.channel) {
                let part = (low - from) as usize..(high - from) as usize;
                let skipped = (low - begins) as usize;
                self.format.unpack(
                    frames.contents(&frame)?,
                    self.channel,
                    skipped,
                    &mut samples[part.clone()],
                );
                let start =
                    filled.pop_if(|last| last.end == part.start).map_or(part.start, |last| last.start);
                filled.push(start..part.end);
                begun += i64::from(slot >= first_whole);
            }
            anyhow::Ok(())
        };
        loop {
            let next = self.next_in_order(frames, cursor, faults, end)?;
            let empty = cursor.next_slot.max(first)..next.map_or(end, |(slot, _)| slot.min(end));
            if !empty.is_empty() {
                for stray in self.strays(&mut frames.headers(), cursor, next.map(|(slot, _)| slot), empty)? {
                    faults.reordered_frames += u64::from(stray.0 >= first_whole);
                    unpack(frames, stray)?;
                }
            }
            let Some((slot, frame)) = next else { break };
            unpack(frames, (slot, frame))?;
            if (slot as u64 + 1) * frame_samples > to {
                break;
            }
            *cursor = Cursor { offset: frame.end(), last_end: frame.end(), next_slot: slot + 1, ..*cursor };
        }
        faults.missing_frames += (end - first_whole - begun) as u64;
        Ok(filled)
    }

    /// The slot of a valid frame of the thread, if its time is within the recording.
    fn place(&self, frame: &Frame) -> Option<Placed> {
        let slot = self.thread.slot(&frame.header).filter(|slot| self.extent.contains(slot))?;
        Some((slot - self.extent.start, *frame))
    }

    /// The first call reads every header, unless it has been given the answer.
    pub fn mistimed(&self) -> Result<&Mistimed> {
        if let Some(known) = self.mistimed.get() {
            return Ok(known);
        }
        let file = self.file.open()?;
        let frames = &mut Frames::in_runs(&file, self.file.bytes, self.format).headers();
        let found = Mistimed::find(frames, &self.thread)?;
        Ok(self.mistimed.get_or_init(|| found))
    }

    /// The frames among these bytes that have slots, and whose clock was right.
    fn well_timed(&self, frames: &mut Frames, from: u64, until: u64) -> Result<Vec<Placed>> {
        let mistimed = self.mistimed()?;
        frames.all(from, until, |frame| self.place(frame).filter(|_| mistimed.around(frame).is_none()))
    }

    /// The slot that a frame here would have if none had been lost or added since the last that was in order.
    fn slot_in_step(&self, cursor: &Cursor, frame: &Frame) -> i64 {
        cursor.next_slot + self.thread.frames_in(frame.offset - cursor.last_end)
    }

    /// Moves the cursor up to the next frame that is in order, and counts what it passes. It gives up among junk and invalid
    /// frames that are well beyond slot `end`, since those can go on for hours.
    fn next_in_order(
        &self,
        frames: &mut Frames,
        cursor: &mut Cursor,
        faults: &mut Faults,
        end: i64,
    ) -> Result<Option<Placed>> {
        loop {
            let wanted = self.thread.bytes_for((end - cursor.next_slot).max(0) + 2 * REORDER_FRAMES);
            let mut until = (cursor.last_end + wanted + JUNK_BYTES).max(cursor.offset).min(self.file.bytes);
            let mut frame = frames.next(cursor.offset, until)?;
            if frame.is_none() && !self.holds_only_later_frames(&mut frames.headers(), cursor, until)? {
                (frame, until) = (self.search_on(frames, cursor.offset, until)?, self.file.bytes);
            }
            let skipped = frame.map_or(until, |frame| frame.offset) - cursor.offset;
            faults.junk_bytes += if skipped == VTP_BYTES as u64 { 0 } else { skipped };
            cursor.offset += skipped;
            let Some(frame) = frame else { return Ok(None) };
            let placed = self.place(&frame).filter(|_| frame.offset >= self.first_offset);
            if placed.is_some_and(|(slot, _)| slot != cursor.next_slot) {
                cursor.mistimed = self.mistimed()?.around(&frame).unwrap_or(cursor.mistimed);
            }
            if let Some((slot, _)) =
                placed.filter(|&(slot, _)| slot >= cursor.next_slot && !cursor.is_mistimed(&frame))
            {
                let follows_on = slot == cursor.next_slot && slot > 0;
                if follows_on || !self.is_contradicted(&mut frames.headers(), cursor, (slot, frame))? {
                    return Ok(Some((slot, frame)));
                }
            }
            if frame.header.invalid {
                let slot = self.slot_in_step(cursor, &frame);
                let claimed = self.thread.claimed_slot(&frame.header).map(|slot| slot - self.extent.start);
                if claimed.is_some_and(|claimed| claimed >= slot) && slot > end + 2 * REORDER_FRAMES {
                    return Ok(None);
                }
            }
            // With one thread, a frame that names another is damaged.
            let is_own = frame.header.thread == self.thread.id || self.thread.threads == 1;
            if is_own && frame.header.invalid {
                faults.invalid_frames += 1;
            } else if is_own {
                faults.misplaced_frames += 1;
                cursor.misplaced_end = frame.end();
            }
            cursor.offset = frame.end();
        }
    }

    /// The frame that ends a run of junk, of which `start..until` is known. Each call searches only so much more of it.
    fn search_on(&self, frames: &mut Frames, start: u64, until: u64) -> Result<Option<Frame>> {
        let mut searched = self.searched.lock().expect("no search panics");
        let from = searched.entry(start).or_insert(until);
        let frame = frames.next(*from, *from + JUNK_BYTES)?;
        if frame.is_none() && *from + JUNK_BYTES < self.file.bytes {
            *from += JUNK_BYTES;
            bail!(StillSearching);
        }
        Ok(frame)
    }

    /// Whether the rest of the file can wait, because no slot is left or because the first frames that show at doubling
    /// distances are in step. Junk has then taken the place of frames, and has not pushed them back.
    fn holds_only_later_frames(&self, frames: &mut Frames, cursor: &Cursor, from: u64) -> Result<bool> {
        if cursor.next_slot >= self.extent.end - self.extent.start {
            return Ok(true);
        }
        let reach = self.thread.bytes_for(4);
        let places =
            std::iter::successors(Some(reach), |distance| Some(2 * distance)).map(|it| from + it - reach);
        let last = self.file.bytes.saturating_sub(reach).max(from);
        for place in places.take_while(|&place| place < last).chain([last]) {
            if let Some((slot, frame)) = frames.first(place, place + reach, |frame| self.place(frame))? {
                return Ok((slot - self.slot_in_step(cursor, &frame)).abs() <= REORDER_FRAMES);
            }
        }
        Ok(false)
    }

    /// For a frame that comes first, or skips some slots: whether later frames go back and carry on as if it had not.
    fn is_contradicted(&self, frames: &mut Frames, cursor: &Cursor, (slot, frame): Placed) -> Result<bool> {
        let jump = slot - self.slot_in_step(cursor, &frame);
        let following = |frames: &mut Frames, from: u64, count: i64| {
            self.well_timed(frames, from, from + self.thread.bytes_for(count))
        };
        let next = frames
            .all(frame.end(), frame.end() + self.thread.bytes_for(REORDER_FRAMES), |it| self.place(it))?;
        if jump <= REORDER_FRAMES && (slot + 1..).zip(next).all(|(expected, (later, _))| later == expected) {
            return Ok(false);
        }
        let skipped = cursor.next_slot..=slot;
        // The last of the slots that it and its successors take without a break.
        let (mut last, mut near, mut met) = (slot, Vec::new(), BTreeMap::from([(slot, frame)]));
        for (later, other) in following(frames, frame.end(), REORDER_FRAMES)? {
            // A frame that is sent again says nothing of the time.
            let first = *met.entry(later).or_insert(other);
            if first.offset == other.offset || !frames.are_equal(&first, &other)? {
                near.push((later, other));
            }
        }
        for (index, &(later, ref other)) in near.iter().enumerate() {
            let goes_back =
                skipped.contains(&later) || (self.slot_in_step(cursor, other)..=last).contains(&later);
            // A single frame that goes back is only late.
            if goes_back && near.get(index + 1).is_none_or(|&(then, _)| then == later + 1 || then <= last) {
                return Ok(true);
            }
            last += i64::from(later == last + 1);
        }
        // A clock can be wrong for a long time.
        let distances = std::iter::successors(Some(REORDER_FRAMES), |distance| Some(2 * distance));
        let places = distances.map(|distance| frame.offset + self.thread.bytes_for(distance));
        for from in places.take_while(|&from| jump > REORDER_FRAMES && from < self.file.bytes) {
            if let [(later, _), (then, _), ..] = following(frames, from, 4)?[..]
                && then == later + 1
                && skipped.contains(&later)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Frames for `empty` slots, from around the last frame that was in order and the `next`. Of two for one slot,
    /// the one nearer to its place counts.
    fn strays(
        &self,
        frames: &mut Frames,
        cursor: &Cursor,
        next: Option<i64>,
        empty: Range<i64>,
    ) -> Result<Vec<Placed>> {
        let (mut nearest, reach) =
            (BTreeMap::<i64, (i64, Frame)>::new(), self.thread.bytes_for(REORDER_FRAMES + 1));
        let after = (cursor.offset, next.unwrap_or(self.extent.end - self.extent.start));
        let (mut searched, mut near) = (None, Vec::new());
        for (offset, expected) in [(cursor.last_end, cursor.next_slot), after] {
            if empty.start > expected + REORDER_FRAMES || empty.end < expected - REORDER_FRAMES {
                continue;
            }
            if searched.replace(offset) != Some(offset) {
                let earliest = offset.saturating_sub(2 * reach);
                let from = if cursor.misplaced_end > earliest { earliest } else { offset };
                near = self.well_timed(frames, from, offset + reach)?;
            }
            for &(slot, frame) in near.iter().filter(|it| empty.contains(&it.0)) {
                let turn = self.thread.bytes_for(1) as i64;
                let in_step = expected + (frame.offset as i64 - offset as i64).div_euclid(turn);
                let distance = (slot - in_step).abs();
                let is_near = distance.max((slot - expected).abs()) <= REORDER_FRAMES;
                if is_near && nearest.get(&slot).is_none_or(|&(best, _)| distance < best) {
                    nearest.insert(slot, (distance, frame));
                }
            }
        }
        Ok(nearest.into_iter().map(|(slot, (_, frame))| (slot, frame)).collect())
    }
}

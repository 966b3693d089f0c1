//! When a recording starts and ends, found without reading it all and without trusting any one timestamp.

use std::ops::Range;

use anyhow::{Context, Result, ensure};

use super::FrameHeader;
use super::file::{Frame, Frames};
use super::thread::{REORDER_FRAMES, Thread};
use crate::reader::LONGEST_GAP_SECONDS;

/// Each frame beyond a gap vouches for this many missing ones.
const GAP_PER_FRAME: i64 = 8;

/// This many frames beyond a gap vouch for [`LONGEST_GAP_SECONDS`].
const RUN_FRAMES: i64 = 64;

/// How many places of a file are looked at, and how many if one of those is bad.
const PROBES: [u64; 2] = [15, 511];

/// The most frames at an end of a file that are searched for its first or last time, if its clock steps back there.
const MOST_SEARCHED: i64 = 64 * REORDER_FRAMES;

#[derive(Debug)]
pub(super) struct Extent {
    pub slots: Range<i64>,
    /// Frames before this byte have wrong times, or are out of order.
    pub first_offset: u64,
}

/// Other threads count, so that threads stay in step if one starts late.
pub(super) fn find(frames: &mut Frames, thread: &Thread) -> Result<Extent> {
    let own_slot = |header: &FrameHeader| thread.slot(header);
    let middle = middle(frames, thread)?;
    let extent = Edge::both(frames, thread, middle, &own_slot)?;
    let own = extent.slots.clone();
    check_soundness(frames, thread, &own)?;
    if thread.threads == 1 {
        return Ok(extent);
    }
    let margin = i64::from(LONGEST_GAP_SECONDS) * thread.slots_per_second();
    let is_near = |slot: &i64| (own.start - margin..own.end + margin).contains(slot);
    let any_slot =
        |header: &FrameHeader| thread.claimed_slot(header).filter(|slot| !header.invalid && is_near(slot));
    let all = Edge::both(frames, thread, middle, &any_slot)?.slots;
    Ok(Extent { slots: own.start.min(all.start)..own.end.max(all.end), ..extent })
}

/// The slot and offset of a frame whose time is right if most are: it is as far ahead of its place as the median.
fn middle(frames: &mut Frames, thread: &Thread) -> Result<(i64, u64)> {
    let mut found = Vec::new();
    for from in frames.places(2 * PROBES[0]).chain([thread.first_offset]) {
        let timed = |frame: &Frame| Some((thread.slot(&frame.header)?, frame.offset));
        found.extend(frames.first(from, from + thread.bytes_for(REORDER_FRAMES), timed)?);
    }
    found.sort_unstable_by_key(|&(slot, offset)| (slot - thread.frames_in(offset), offset));
    found.dedup();
    found.get(found.len() / 2).copied().context("it is mostly corrupt: no frame has a possible time")
}

fn check_soundness(frames: &mut Frames, thread: &Thread, extent: &Range<i64>) -> Result<()> {
    let framed = share(frames, |frames, from| {
        let until = from + frames.format.frame_bytes as u64;
        Ok(Some(frames.next(from, until)?.is_some() || frames.is_filled(from)?))
    })?;
    let timed = share(frames, |frames, from| {
        let own =
            |frame: &Frame| (frame.header.thread == thread.id && !frame.header.invalid).then_some(*frame);
        let Some(frame) = frames.first(from, from + thread.bytes_for(2), own)? else { return Ok(None) };
        let Some(slot) = thread.slot(&frame.header).filter(|slot| extent.contains(slot)) else {
            return Ok(Some(false));
        };
        let after =
            frames.all(frame.end(), frame.end() + thread.bytes_for(4), |it| thread.slot(&it.header))?;
        let is_near = |other: &i64| (1..=REORDER_FRAMES).contains(&(other - slot).abs());
        Ok(Some(after.is_empty() || after.iter().any(is_near)))
    })?;
    ensure!(
        framed * timed >= 0.5,
        "it is mostly corrupt: about {:.0}% of it is no frame of {}, and {:.0}% of the frames have a wrong time or station",
        100.0 * (1.0 - framed),
        frames.format,
        100.0 * (1.0 - timed)
    );
    Ok(())
}

/// The part of the file's places that are good, of those that can be judged.
fn share(frames: &mut Frames, is_good: impl Fn(&mut Frames, u64) -> Result<Option<bool>>) -> Result<f64> {
    let mut share = 1.0;
    for count in PROBES {
        let verdicts = frames.places(count).filter_map(|from| is_good(frames, from).transpose());
        let verdicts = verdicts.collect::<Result<Vec<_>>>()?;
        if !verdicts.contains(&false) {
            break;
        }
        share = verdicts.iter().filter(|&&is_good| is_good).count() as f64 / verdicts.len() as f64;
    }
    Ok(share)
}

/// A frame as it is seen from one end of the file.
#[derive(Clone, Copy)]
struct Mark {
    /// How many of the thread's frames would fit between it and the end.
    depth: i64,
    /// Its slot, negated at the start so that it always grows outwards.
    reach: i64,
}

impl Mark {
    /// The reach of the outermost frame if there were no more gaps. Frames that are in step agree on it.
    fn forecast(self) -> i64 {
        self.reach + self.depth
    }
}

type SlotOf<'a> = &'a dyn Fn(&FrameHeader) -> Option<i64>;

/// One end of a file.
struct Edge<'a> {
    thread: &'a Thread,
    is_start: bool,
    /// Frames whose times are believed, from the middle outwards, each about half as deep as the one before.
    anchors: Vec<Mark>,
}

impl<'a> Edge<'a> {
    fn both(frames: &mut Frames, thread: &'a Thread, middle: (i64, u64), slot_of: SlotOf) -> Result<Extent> {
        let mut reach =
            |is_start| Self { thread, is_start, anchors: Vec::new() }.reach(frames, middle, slot_of);
        let (first, last) = (reach(true)?, reach(false)?);
        let first_offset = if first.depth > REORDER_FRAMES { thread.bytes_for(first.depth) } else { 0 };
        Ok(Extent { slots: -first.reach..last.reach + 1, first_offset })
    }

    /// The frame that reaches furthest.
    fn reach(mut self, frames: &mut Frames, (slot, offset): (i64, u64), slot_of: SlotOf) -> Result<Mark> {
        let middle = self.mark(frames.file_bytes() - frames.format.frame_bytes as u64, offset, slot);
        self.anchors.push(middle);
        for depth in (0..(middle.depth.max(1) as u64).next_power_of_two().ilog2()).rev().map(|bit| 1 << bit) {
            let found = self.marks(frames, depth..depth + 4, slot_of)?;
            self.anchors.extend(found.into_iter().find(|&mark| self.is_believed(mark)));
        }

        // A long stretch without valid frames is not searched.
        let depth = self.anchors.last().map_or(0, |anchor| anchor.depth);
        let (mut from, mut outermost) = (if depth > 16 * REORDER_FRAMES { depth / 2 } else { 0 }, None);
        while outermost.is_none() && from <= middle.depth {
            let found = self.marks(frames, from..from + 16, slot_of)?;
            outermost = found.into_iter().find(|&mark| self.is_believed(mark) && !self.is_behind(mark));
            from += 16;
        }
        let outermost = outermost.unwrap_or(middle);

        // Frames near it may be out of order, and so may all those beyond a step back of the clock.
        let is_ahead = |anchor: &Mark| {
            anchor.depth <= MOST_SEARCHED && anchor.forecast() > outermost.forecast() + GAP_PER_FRAME
        };
        let step = self.outdoing(outermost, is_ahead).map_or(0, |anchor| anchor.depth);
        let near = (outermost.depth - REORDER_FRAMES).max(0)..step.max(outermost.depth + REORDER_FRAMES);
        let mut near = self.marks(frames, near, slot_of)?;
        near.sort_by_key(|mark| mark.reach);
        let follows = |last: Mark, next: Mark| (1..=GAP_PER_FRAME).contains(&(next.reach - last.reach));
        let furthest =
            near.into_iter().fold(outermost, |last, next| if follows(last, next) { next } else { last });

        // Invalid frames often have stale times, so they count only if they are in step.
        let invalid_slot = |header: &FrameHeader| self.thread.claimed_slot(header).filter(|_| header.invalid);
        let invalid = self.marks(frames, 0..outermost.depth.min(REORDER_FRAMES) + 1, &invalid_slot)?;
        let in_step = invalid.into_iter().filter(|mark| mark.forecast() == outermost.forecast());
        Ok(Mark { reach: in_step.map(|mark| mark.reach).fold(furthest.reach, i64::max), ..furthest })
    }

    /// `last` is the offset of a frame that ends the file.
    fn mark(&self, last: u64, offset: u64, slot: i64) -> Mark {
        let (bytes, reach) = if self.is_start { (offset, -slot) } else { (last - offset, slot) };
        Mark { depth: self.thread.frames_in(bytes), reach }
    }

    /// The frames at these depths, the outermost first.
    fn marks(&self, frames: &mut Frames, depths: Range<i64>, slot_of: SlotOf) -> Result<Vec<Mark>> {
        let (bytes, last) = (frames.file_bytes(), frames.file_bytes() - frames.format.frame_bytes as u64);
        let [outer, inner] = [depths.start, depths.end].map(|depth| self.thread.bytes_for(depth).min(bytes));
        let (from, until) = if self.is_start { (outer, inner) } else { (bytes - inner, bytes - outer) };
        let mut marks =
            frames.all(from, until, |frame| Some(self.mark(last, frame.offset, slot_of(&frame.header)?)))?;
        if !self.is_start {
            marks.reverse();
        }
        Ok(marks)
    }

    fn anchors_within(&self, mark: Mark) -> &[Mark] {
        &self.anchors[..self.anchors.iter().take_while(|anchor| anchor.depth > mark.depth).count().max(1)]
    }

    /// Whether enough frames lie beyond the gap that would be needed to explain its time.
    fn is_believed(&self, mark: Mark) -> bool {
        let anchors = self.anchors_within(mark);
        let gap = mark.forecast() - anchors.iter().map(|anchor| anchor.forecast()).fold(i64::MIN, i64::max);
        let beyond = anchors[anchors.len() - 1].depth.max(1);
        gap <= GAP_PER_FRAME * beyond
            || beyond >= RUN_FRAMES && gap <= i64::from(LONGEST_GAP_SECONDS) * self.thread.slots_per_second()
    }

    fn is_behind(&self, mark: Mark) -> bool {
        self.outdoing(mark, |anchor| anchor.reach > mark.reach + GAP_PER_FRAME).is_some()
    }

    /// The innermost anchor that is ahead of a frame. But if frames on both sides of that anchor are in step, it
    /// is the wrong one.
    fn outdoing(&self, mark: Mark, is_ahead: impl Fn(&Mark) -> bool) -> Option<Mark> {
        let anchors = self.anchors_within(mark);
        let index = anchors.iter().position(is_ahead)?;
        let is_wrong =
            anchors[..index].iter().any(|inner| (inner.forecast() - mark.forecast()).abs() <= GAP_PER_FRAME);
        (!is_wrong).then_some(anchors[index])
    }
}

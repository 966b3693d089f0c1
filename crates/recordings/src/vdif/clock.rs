//! Runs of frames whose clock was off, and then came back.
//!
//! Their times are those of lost frames at one end, and of repeated ones at the other. But a frame that is repeated has
//! the same samples twice, and one whose clock has stepped back does not.

use std::ops::{Range, RangeInclusive};

use anyhow::Result;

use super::file::{Frame, Frames};
use super::thread::Thread;

/// A frame and its slot.
pub(super) type Placed = (i64, Frame);

/// How many of the thread's frames are looked at for one place of the file.
const GLANCE: i64 = 4;

/// How often the end of a slow clock's run is sought anew, behind frames that were lost during it.
const MOST_SEARCHES: usize = 1024;

pub(super) struct Clock<'a> {
    pub thread: &'a Thread,
    pub place: &'a dyn Fn(&Frame) -> Option<Placed>,
}

impl Clock<'_> {
    /// For a frame that is `error` slots from following on: where the run that it starts ends, if its clock was wrong.
    pub fn end_of_fault(&self, frames: &mut Frames, first: Placed, error: i64) -> Result<Option<u64>> {
        if error == 0 || error < 0 && !self.has_stepped_back(frames, first, -error)? {
            return Ok(None);
        }
        let Some((back, size)) = self.step_after(frames, first, undoing(error))? else { return Ok(None) };
        if error < 0 {
            return Ok(Some(back.1.offset));
        }
        // This is only a gap if the step back starts a slow clock's run, whose own end fits it better.
        let is_fast = self.has_stepped_back(frames, back, -size)?
            && (error == -size
                || self.step_after(frames, back, undoing(size))?.is_none_or(|(_, forward)| forward >= error));
        Ok(is_fast.then_some(back.1.offset))
    }

    /// Whether the last of these frames, which are in the file's order, is in a run that a step back of over `least`
    /// starts among them, and whose clock comes back.
    pub fn ends_in_slow_run(&self, frames: &mut Frames, near: &[Placed], least: i64) -> Result<bool> {
        let mut steps = near.windows(2).map(|pair| (pair[1], pair[1].0 - pair[0].0 - 1));
        let Some((first, step)) = steps.rfind(|&(_, step)| step < -least.max(0)) else { return Ok(false) };
        Ok(self.end_of_fault(frames, first, step)?.is_some_and(|end| near[near.len() - 1].1.offset < end))
    }

    /// Whether the frames from this one on have times that those of the `size` before it had too, and other samples.
    fn has_stepped_back(&self, frames: &mut Frames, (mut slot, frame): Placed, size: i64) -> Result<bool> {
        let reach = self.thread.bytes_for(size.min(self.thread.frames_in(frames.file_bytes())) + GLANCE);
        for _ in 0..GLANCE {
            let before = frame.offset.saturating_sub(reach)..frame.offset;
            let Some((earlier, twin)) = self.seek(frames, before, slot)? else { break };
            let Some((later, own)) = self.seek(frames, frame.offset..frame.offset + reach, earlier)? else {
                break;
            };
            if later == earlier {
                let contents = frames.contents(&own)?.to_vec();
                return Ok(frames.contents(&twin)? != contents);
            }
            slot = later;
        }
        Ok(false)
    }

    /// The first frame among these bytes that has reached a slot, if their times rise.
    fn seek(&self, frames: &mut Frames, bytes: Range<u64>, slot: i64) -> Result<Option<Placed>> {
        let at = |distance: i64| (bytes.start + self.thread.bytes_for(distance)).min(bytes.end);
        let reached = |frame: &Frame| (self.place)(frame).filter(|placed| placed.0 >= slot);
        let (mut before, mut after) = (0, self.thread.frames_in(bytes.end - bytes.start));
        while after - before > GLANCE {
            let middle = before.midpoint(after);
            let found = frames.first(at(middle), at(middle + GLANCE), self.place)?;
            *(if found.is_some_and(|found| found.0 < slot) { &mut before } else { &mut after }) = middle;
        }
        frames.first(at(before), at(after + GLANCE), reached)
    }

    /// The frame at which the times next step by one of `sizes`, and that step. It is sought at doubling distances, and
    /// then by halving.
    fn step_after(
        &self,
        frames: &mut Frames,
        (slot, frame): Placed,
        sizes: RangeInclusive<i64>,
    ) -> Result<Option<(Placed, i64)>> {
        let at = |distance: i64| frame.offset + self.thread.bytes_for(distance);
        let (sign, least) = (sizes.start().signum(), sizes.start().abs().min(sizes.end().abs()));
        // How far the times have moved that way by then.
        let moved = |frames: &mut Frames, distance: i64| {
            let found = frames.first(at(distance), at(distance + GLANCE), self.place)?;
            anyhow::Ok(found.map(|(later, other)| {
                sign * (later - slot - self.thread.frames_in(other.offset - frame.offset))
            }))
        };
        let last = self.thread.frames_in(frames.file_bytes() - frame.end());
        // Lost frames move the times on, and may add up to as much as the step. The search then goes on behind them.
        let (mut start, mut base) = (0, 0);
        for _ in 0..if sign > 0 { MOST_SEARCHES } else { 1 } {
            let (mut before, mut after) = (start, last.min(start + 1));
            let mut end = loop {
                match moved(frames, after)? {
                    Some(moved) if 2 * (moved - base) >= least => break moved,
                    _ if after == last => return Ok(None),
                    // A step that only undoes a later one does not end this run.
                    _ => {}
                }
                (before, after) = (after, last.min(2 * after - start));
            };
            while after - before > 1 {
                let middle = before.midpoint(after);
                match moved(frames, middle)? {
                    Some(moved) if 2 * (moved - base) >= least => (after, end) = (middle, moved),
                    _ => before = middle,
                }
            }
            let near = frames.all(at((before - GLANCE).max(0)), at(after + GLANCE), self.place)?;
            let mut steps = near.windows(2).map(|pair| (pair[1], pair[1].0 - pair[0].0 - 1));
            if let found @ Some(_) = steps.find(|(_, step)| sizes.contains(step)) {
                return Ok(found);
            }
            (start, base) = (after, end);
        }
        Ok(None)
    }
}

/// The steps that may undo this one. Frames that are lost at a step add to it, so the step forward may be the larger one.
fn undoing(step: i64) -> RangeInclusive<i64> {
    let slack = (step.abs() / 2).max(1);
    if step > 0 { -step..=(slack - step).min(-1) } else { -step..=slack - step }
}

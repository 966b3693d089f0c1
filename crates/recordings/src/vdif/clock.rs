//! Runs of frames whose clock was off, and then came back.
//!
//! Their times are those of lost frames at one end, and of repeated ones at the other. But a frame that is repeated has
//! the same samples twice, and one whose clock has stepped back does not.

use anyhow::Result;

use super::file::{Frame, Frames};
use super::thread::Thread;

/// A frame and its slot.
pub(super) type Placed = (i64, Frame);

/// How many of the thread's frames are looked at for one place of the file.
const GLANCE: i64 = 4;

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
        let Some(back) = self.step_after(frames, first, -error)? else { return Ok(None) };
        Ok((error < 0 || self.has_stepped_back(frames, back, error)?).then_some(back.1.offset))
    }

    /// Whether the frame that came `size` earlier has the same time, and other samples.
    fn has_stepped_back(&self, frames: &mut Frames, (slot, frame): Placed, size: i64) -> Result<bool> {
        let from = frame.offset.saturating_sub(self.thread.bytes_for(size + GLANCE));
        let until = frame.offset.min(from + self.thread.bytes_for(2 * GLANCE));
        let twin = frames.first(from, until, |it| (self.place)(it).filter(|other| other.0 == slot))?;
        let Some((_, twin)) = twin else { return Ok(false) };
        let contents = frames.contents(&frame)?.to_vec();
        Ok(frames.contents(&twin)? != contents)
    }

    /// The frame at which the times next step by `size`. It is sought at doubling distances, and then by halving.
    fn step_after(&self, frames: &mut Frames, (slot, frame): Placed, size: i64) -> Result<Option<Placed>> {
        let at = |distance: i64| frame.offset + self.thread.bytes_for(distance);
        let is_past = |frames: &mut Frames, distance: i64| {
            let Some((later, other)) = frames.first(at(distance), at(distance + GLANCE), self.place)? else {
                return anyhow::Ok(false);
            };
            let step = later - slot - self.thread.frames_in(other.offset - frame.offset);
            Ok(2 * step * size.signum() >= size.abs())
        };
        let last = self.thread.frames_in(frames.file_bytes() - frame.end());
        let (mut before, mut after) = (0, last.min(1));
        while !is_past(frames, after)? {
            if after == last {
                return Ok(None);
            }
            (before, after) = (after, last.min(2 * after));
        }
        while after - before > 1 {
            let middle = before.midpoint(after);
            *(if is_past(frames, middle)? { &mut after } else { &mut before }) = middle;
        }
        let near = frames.all(at((before - GLANCE).max(0)), at(after + GLANCE), self.place)?;
        Ok(near.windows(2).find(|pair| pair[1].0 - pair[0].0 - 1 == size).map(|pair| pair[1]))
    }
}

//! Parts of a file in which a thread's frames are nearly in order, so that any slot is quickly found.

use std::ops::Range;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::FrameHeader;
use super::file::{Frame, Frames};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Run {
    pub bytes: Range<u64>,
    pub slots: Range<i64>,
    /// By how many slots, at most, a frame is behind any that comes before it.
    pub lateness: i64,
}

impl Run {
    /// Visits the frames that have these slots, in the file's order.
    pub fn visit(
        &self,
        frames: &mut Frames,
        slots: Range<i64>,
        slot_of: impl Fn(&FrameHeader) -> Option<i64>,
        mut visit: impl FnMut(&mut Frames, i64, Frame) -> Result<()>,
    ) -> Result<()> {
        if slots.end <= self.slots.start || self.slots.end <= slots.start {
            return Ok(());
        }
        let placed = |frame: &Frame| Some((slot_of(&frame.header)?, *frame));
        let mut from = self.seek(&mut frames.headers(), slots.start - self.lateness, placed)?;
        while let Some((slot, frame)) = frames.first(from, self.bytes.end, placed)?
            && slot < slots.end + self.lateness
        {
            if slots.contains(&slot) {
                visit(frames, slot, frame)?;
            }
            from = frame.end();
        }
        Ok(())
    }

    /// Where a frame lies that is shortly before this slot, or else where the run starts.
    fn seek(
        &self,
        frames: &mut Frames,
        slot: i64,
        placed: impl Fn(&Frame) -> Option<(i64, Frame)>,
    ) -> Result<u64> {
        let (Self { mut bytes, mut slots, .. }, frame_bytes) =
            (self.clone(), frames.format.frame_bytes as u64);
        // Proportion finds it at once among even frames, and halving bounds the search among any.
        let mut share = (slot - 1 - slots.start) as f64 / (slots.end - slots.start) as f64;
        while slots.start + 2 < slot && bytes.start + 2 * frame_bytes <= bytes.end {
            let count = (bytes.end - bytes.start) / frame_bytes;
            let guess = bytes.start + ((count as f64 * share) as u64).clamp(1, count - 1) * frame_bytes;
            match frames.first(guess, bytes.end, &placed)? {
                Some((found, frame)) if found < slot => (bytes.start, slots.start) = (frame.offset, found),
                _ => bytes.end = guess,
            }
            share = 0.5;
        }
        Ok(bytes.start)
    }
}

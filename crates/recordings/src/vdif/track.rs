//! The times of one sender's frames, in the file's order.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;

use super::FrameHeader;
use super::file::{Frame, Frames};
use super::run::Run;
use super::thread::{Origin, REORDER_FRAMES, Thread};

/// A frame is known as a repeat of any of the first so many with its slot. A clock that has stopped gives endlessly many.
const COMPARED: usize = 4;

/// How frames stand to those before them.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Claim {
    /// None had their slots.
    First,
    /// They are exact copies.
    Repeat,
    /// So many other frames, at least, had each of their slots.
    Rival(usize),
    /// No second has frames of their numbers, at the rate that was given.
    Impossible,
}

/// Frames whose slots follow on without a break.
#[derive(Clone, Debug)]
pub(super) struct Stretch {
    pub bytes: Range<u64>,
    pub slots: Range<i64>,
    /// How many frames of the file come before it.
    pub index: u64,
    pub claim: Claim,
    /// Whether anything speaks against its claim.
    pub is_contested: bool,
    /// Whether bytes that are left out, or a great many, part it from the one before.
    pub is_apart: bool,
}

impl Stretch {
    pub fn frames(&self) -> i64 {
        self.slots.end - self.slots.start
    }

    pub fn run(&self) -> Run {
        Run { bytes: self.bytes.clone(), slots: self.slots.clone(), lateness: 0 }
    }

    /// The frame that has one of its slots.
    fn frame_of(&self, frames: &Frames, thread: &Thread, own: Sender, slot: i64) -> Result<Option<Frame>> {
        let slot_of = |header: &FrameHeader| {
            thread.claimed_slot(header).filter(|_| !header.invalid && sender(header) == own)
        };
        let mut found = None;
        self.run().visit(&mut frames.headers(), slot..slot + 1, slot_of, |_, _, frame| {
            found = Some(frame);
            Ok(())
        })?;
        Ok(found)
    }
}

impl std::fmt::Display for Stretch {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "frame {} at byte {}", self.index, self.bytes.start)
    }
}

#[derive(Default)]
pub(super) struct Track {
    pub stretches: Vec<Stretch>,
    /// The stretches that were the first to claim their slots, the second, and so on, each by its first slot.
    claims: [BTreeMap<i64, usize>; COMPARED],
    pub valid_frames: u64,
    pub invalid_frames: u64,
    /// The slots of the invalid frames that count up to the first valid one, and on from the last.
    pub invalid_ends: [Range<i64>; 2],
    /// One more than the highest number of an invalid frame that counts on from a valid one.
    pub invalid_count: i64,
    /// Whether a frame has been left out since the last.
    pub is_broken: bool,
}

impl Track {
    /// Takes the sender's next frame, which is the file's frame `index`.
    pub fn add(&mut self, frames: &Frames, thread: &Thread, frame: Frame, index: u64) -> Result<()> {
        let slot = thread.claimed_slot(&frame.header);
        if frame.header.invalid {
            self.invalid_frames += 1;
            let end = &mut self.invalid_ends[usize::from(!self.stretches.is_empty())];
            match slot {
                Some(slot) if slot == end.end => {
                    end.end += 1;
                    self.invalid_count = self.invalid_count.max(i64::from(frame.header.number) + 1);
                }
                Some(slot) if self.stretches.is_empty() => *end = slot..slot + 1,
                _ => {}
            }
            return Ok(());
        }
        self.valid_frames += 1;
        let (slot, claim) = match slot {
            Some(slot) => (slot, self.claim(frames, thread, frame, slot)?),
            None if thread.origin.sample_rate.is_some() => return Ok(()),
            None => (frame.header.number.into(), Claim::Impossible),
        };
        self.invalid_ends[1] = slot + 1..slot + 1;
        let is_apart = std::mem::take(&mut self.is_broken)
            || self
                .stretches
                .last()
                .is_none_or(|last| frame.offset > last.bytes.end + thread.bytes_for(REORDER_FRAMES));
        match self.stretches.last_mut() {
            Some(last) if !is_apart && (last.slots.end, last.claim) == (slot, claim) => {
                (last.bytes.end, last.slots.end) = (frame.end(), slot + 1);
            }
            _ => {
                if let Some(claims) = match claim {
                    Claim::First => self.claims.first_mut(),
                    Claim::Rival(rank) => self.claims.get_mut(rank),
                    _ => None,
                } {
                    claims.insert(slot, self.stretches.len());
                }
                let (bytes, slots, is_contested) =
                    (frame.offset..frame.end(), slot..slot + 1, claim != Claim::First);
                self.stretches.push(Stretch { bytes, slots, index, claim, is_contested, is_apart });
            }
        }
        Ok(())
    }

    pub fn is_claimed(&self, slot: i64) -> bool {
        self.claimant(0, slot).is_some()
    }

    pub fn is_beside_a_claim(&self, slot: i64) -> bool {
        self.is_claimed(slot - 1) || self.is_claimed(slot + 1)
    }

    fn claimant(&self, rank: usize, slot: i64) -> Option<usize> {
        let (_, &index) = self.claims.get(rank)?.range(..=slot).next_back()?;
        self.stretches[index].slots.contains(&slot).then_some(index)
    }

    fn claim(&mut self, frames: &Frames, thread: &Thread, frame: Frame, slot: i64) -> Result<Claim> {
        let mut rank = 0;
        while let Some(earlier) = self.claimant(rank, slot) {
            let earlier = &mut self.stretches[earlier];
            let twin = earlier.frame_of(frames, thread, sender(&frame.header), slot)?;
            if twin.map(|twin| frames.headers().are_equal(&frame, &twin)).transpose()? == Some(true) {
                return Ok(Claim::Repeat);
            }
            (earlier.is_contested, rank) = (true, rank + 1);
        }
        Ok(if rank == 0 { Claim::First } else { Claim::Rival(rank) })
    }
}

pub(super) type Sender = (u16, Origin);
pub(super) type Tracks = BTreeMap<Sender, Track>;

pub(super) fn sender(header: &FrameHeader) -> Sender {
    (header.thread, Origin::of(header))
}

/// The bytes of each two frames that have one slot, which another thread lacks. One of the two has strayed from that
/// thread, and nothing tells which.
pub(super) fn strays(frames: &Frames, thread: &Thread, tracks: &Tracks) -> Result<Vec<Range<u64>>> {
    let lacks = |track: &Track, slot| !track.is_claimed(slot) && track.is_beside_a_claim(slot);
    let mut strays = Vec::new();
    for (&sender, track) in tracks {
        for rival in track.stretches.iter().filter(|it| it.claim == Claim::Rival(1) && it.frames() == 1) {
            let slot = rival.slots.start;
            if tracks.iter().any(|(other, track)| thread.all.contains(&other.0) && lacks(track, slot))
                && let Some(first) = track.claimant(0, slot)
                && let Some(twin) = track.stretches[first].frame_of(frames, thread, sender, slot)?
            {
                strays.extend([twin.offset..twin.end(), rival.bytes.clone()]);
            }
        }
    }
    Ok(strays)
}

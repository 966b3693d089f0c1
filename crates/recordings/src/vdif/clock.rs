//! Runs of frames whose clock was off, and then came back.
//!
//! Their times are those of lost frames at one end, and of repeated ones at the other. But a frame that is repeated has
//! the same samples twice, and one whose clock has stepped back does not. Lost frames can hide such a step from any
//! sample of the headers, so all are read.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::file::{Frame, Frames};
use super::thread::{REORDER_FRAMES, Thread};

/// A frame and its slot.
pub(super) type Placed = (i64, Frame);

/// A station, and one of its threads. Each has its own clock.
type Sender = (u16, u16);

/// How many of the thread's frames are looked at for one place of the file.
const GLANCE: i64 = 4;

/// The frames of one sender that start among some bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Run(Sender, [u64; 2]);

/// The runs of a file, in order and apart.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Mistimed(Vec<Run>);

/// A frame whose time does not follow on from those before it.
#[derive(Clone, Copy)]
struct Step {
    offset: u64,
    slot: i64,
    /// In slots. It is negative for a step back.
    size: i64,
}

impl Mistimed {
    /// Reads every header. All threads are taken to have the rate of this one.
    pub(super) fn find(frames: &mut Frames, thread: &Thread) -> Result<Self> {
        // Most files have no step back, and their gaps need not be kept.
        let mut runs = Vec::new();
        if steps(frames, thread, |step| step.size < 0)?.values().any(|steps| !steps.is_empty()) {
            for (sender, steps) in steps(frames, thread, |_| true)? {
                runs.extend(pair(&steps, thread).into_iter().map(|bytes| Run(sender, bytes)));
            }
        }
        runs.sort_unstable();
        runs.dedup_by(|Run(sender, [start, end]), Run(earlier, [_, until])| {
            let overlaps = sender == earlier && start <= until;
            *until = if overlaps { *end.max(until) } else { *until };
            overlaps
        });
        Ok(Self(runs))
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// From where to where the run lies that has this frame.
    pub(super) fn around(&self, frame: &Frame) -> Option<[u64; 2]> {
        let begun = self.0.partition_point(|run| (run.0, run.1[0]) <= (sender(frame), frame.offset));
        let &Run(own, bytes) = self.0[..begun].last()?;
        (own == sender(frame) && frame.offset < bytes[1]).then_some(bytes)
    }
}

fn sender(frame: &Frame) -> Sender {
    (frame.header.station, frame.header.thread)
}

fn timed(thread: &Thread, frame: &Frame) -> Option<Placed> {
    Some((thread.claimed_slot(&frame.header).filter(|_| !frame.header.invalid)?, *frame))
}

/// The `wanted` steps of each sender's times. Frames that are only late or repeated make none.
fn steps(
    frames: &mut Frames,
    thread: &Thread,
    wanted: impl Fn(&Step) -> bool,
) -> Result<BTreeMap<Sender, Vec<Step>>> {
    struct Track {
        last: Placed,
        lowest: i64,
        highest: i64,
        /// Where a frame is known to pass the highest slot.
        passed_at: u64,
        /// Where its times last stepped back, and to which slot.
        stepped_back: Option<(u64, i64)>,
        /// The last step forward among frames that are late. It counts only if a step back undoes it.
        late_step: Option<Step>,
        steps: Vec<Step>,
    }
    let (mut tracks, mut from, mut around) = (BTreeMap::new(), 0, frames.headers());
    while let Some((slot, frame)) = frames.first(from, u64::MAX, |frame| timed(thread, frame))? {
        from = frame.end();
        let track = tracks.entry(sender(&frame)).or_insert(Track {
            last: (slot - 1, frame),
            lowest: slot,
            highest: slot - 1,
            passed_at: 0,
            stepped_back: None,
            late_step: None,
            steps: Vec::new(),
        });
        let Track { last, lowest, highest, passed_at, stepped_back, late_step, steps } = track;
        let (previous, before) = std::mem::replace(last, (slot, frame));
        // Junk and invalid frames may stand for frames.
        let replaced = thread.frames_in(frame.offset.saturating_sub(before.end()));
        let size = if slot > *highest {
            (slot - *highest - 1 - replaced).max(0)
        } else if slot > previous {
            let size = slot - previous - 1 - replaced;
            *late_step = if size > 0 { Some(Step { offset: frame.offset, slot, size }) } else { *late_step };
            fill(steps, slot);
            continue;
        } else {
            let back = previous + 1 + replaced - slot;
            let clock =
                Clock { thread, sender: sender(&frame), rising_from: stepped_back.map_or(0, |it| it.0) };
            let has_stepped = match clock.differs_from_twin(&mut around, (slot, frame), back)? {
                Some(differs) => differs,
                // Just behind another step back, a twin may be anywhere.
                None if stepped_back
                    .is_some_and(|(at, to)| slot <= to && frame.offset <= at + thread.bytes_for(back)) =>
                {
                    true
                }
                None if back <= REORDER_FRAMES => false,
                None if slot < *lowest - REORDER_FRAMES => true,
                // Frames that fill a hole have only changed places with others, if time then goes on.
                None => {
                    if *passed_at < frame.offset {
                        *passed_at = clock.passes(&mut around, &frame, *highest, back)?.unwrap_or(0);
                    }
                    *passed_at < frame.offset
                }
            };
            if !has_stepped && *passed_at > frame.offset + thread.bytes_for(2 * REORDER_FRAMES) {
                // Those before it were early, and the times go on from here.
                steps.pop_if(|step| step.size > 0 && step.slot > slot);
                (*highest, *passed_at, *late_step) = (slot, 0, None);
                continue;
            } else if !has_stepped {
                fill(steps, slot);
                continue;
            }
            -back
        };
        *highest = slot;
        steps.extend(late_step.take().filter(|step| step.size == -size && wanted(step)));
        *stepped_back = if size < 0 { Some((frame.offset, slot)) } else { *stepped_back };
        steps
            .extend(Some(Step { offset: frame.offset, slot, size }).filter(|step| size != 0 && wanted(step)));
    }
    Ok(tracks.into_iter().map(|(sender, track)| (sender, track.steps)).collect())
}

/// Takes a late frame out of the step forward that skipped it.
fn fill(steps: &mut Vec<Step>, slot: i64) {
    // Times before a step back are those of another clock.
    let since = steps.iter().rev().take(REORDER_FRAMES as usize).take_while(|step| step.size > 0).count();
    let near = steps.len() - since;
    let skipped = |step: &Step| (1..=REORDER_FRAMES).contains(&(step.slot - slot));
    if let Some(index) = steps[near..].iter().position(skipped).map(|index| near + index) {
        steps[index].size -= 1;
        if steps[index].size == 0 {
            steps.remove(index);
        }
    }
}

/// Gives each step back the step forward that undoes it best, before or after it: the closest in size, and then the
/// nearest. Frames that are lost at either step make the step forward the larger one. One that has no such partner is a
/// clock that never came back.
fn pair(steps: &[Step], thread: &Thread) -> Vec<[u64; 2]> {
    // A clock's error may also change once on the way.
    let triples =
        (0..).zip(steps.windows(3)).filter(|(_, it)| it.iter().map(|step| step.size).sum::<i64>() == 0);
    let mut options = Vec::from_iter(triples.map(|(first, _)| (1, vec![first, first + 1, first + 2])));
    let mut forward = BTreeMap::<i64, Vec<usize>>::new();
    for (index, step) in steps.iter().enumerate().filter(|(_, step)| step.size > 0) {
        forward.entry(step.size).or_default().push(index);
    }
    for (back, step) in steps.iter().enumerate().filter(|(_, step)| step.size < 0) {
        let size = -step.size;
        // One burst of damage often spoils a header and loses the frames beside it.
        for index in [back.saturating_sub(1), back + 1] {
            let is_beside = |it: &Step| it.offset.abs_diff(step.offset) <= thread.bytes_for(GLANCE);
            if steps.get(index).is_some_and(|it| (size..=size + GLANCE).contains(&it.size) && is_beside(it)) {
                options.push((0, vec![index.min(back), index.max(back)]));
            }
        }
        for (&other, indices) in forward.range(size..=size + (size / 2).max(1)).take(GLANCE as usize) {
            let (misfit, next) = (2 * (other - size), indices.partition_point(|&index| index < back));
            let nearest =
                &indices[next.saturating_sub(GLANCE as usize)..indices.len().min(next + GLANCE as usize)];
            options.extend(nearest.iter().map(|&index| (misfit, vec![index.min(back), index.max(back)])));
        }
    }
    let bytes = |ends: &[usize]| [steps[ends[0]].offset, steps[ends[ends.len() - 1]].offset];
    options.sort_by_cached_key(|(misfit, ends)| (*misfit, bytes(ends)[1] - bytes(ends)[0], ends[0]));
    let (mut is_taken, mut runs) = (vec![false; steps.len()], Vec::new());
    for (_, ends) in options {
        if !ends.iter().any(|&end| is_taken[end]) {
            ends.iter().for_each(|&end| is_taken[end] = true);
            runs.push(bytes(&ends));
        }
    }
    runs
}

struct Clock<'a> {
    thread: &'a Thread,
    sender: Sender,
    /// Its times have not stepped back since this byte.
    rising_from: u64,
}

impl Clock<'_> {
    fn place(&self, frame: &Frame) -> Option<Placed> {
        timed(self.thread, frame).filter(|_| sender(frame) == self.sender)
    }

    /// If the frames from this one on have times that those of the `size` before it had too: whether their samples differ.
    fn differs_from_twin(
        &self,
        frames: &mut Frames,
        (mut slot, frame): Placed,
        size: i64,
    ) -> Result<Option<bool>> {
        let reach = self.thread.bytes_for(size.min(self.thread.frames_in(frames.file_bytes())) + GLANCE);
        for _ in 0..GLANCE {
            let before = frame.offset.saturating_sub(reach).max(self.rising_from)..frame.offset;
            let Some((earlier, twin)) = self.seek(frames, before, slot)? else { break };
            let own = match self.place(&frame).filter(|own| own.0 == earlier) {
                None => self.seek(frames, frame.offset..frame.offset + reach, earlier)?,
                own => own,
            };
            let Some((later, own)) = own else { break };
            if later == earlier {
                return Ok(Some(!frames.are_equal(&own, &twin)?));
            }
            slot = later;
        }
        Ok(None)
    }

    /// Where the first of about `count` frames from this one is beyond a slot. No hole is filled by more than the file has.
    fn passes(&self, frames: &mut Frames, frame: &Frame, slot: i64, count: i64) -> Result<Option<u64>> {
        if count > self.thread.frames_in(frames.file_bytes()) {
            return Ok(None);
        }
        let until = frame.offset + self.thread.bytes_for(count + GLANCE);
        frames.first(frame.offset, until, |it| self.place(it).filter(|it| it.0 > slot).map(|_| it.offset))
    }

    /// The first frame among these bytes that has reached a slot, if their times rise.
    fn seek(&self, frames: &mut Frames, bytes: Range<u64>, slot: i64) -> Result<Option<Placed>> {
        let at = |distance: i64| (bytes.start + self.thread.bytes_for(distance)).min(bytes.end);
        let reached = |frame: &Frame| self.place(frame).filter(|placed| placed.0 >= slot);
        let (mut before, mut after) = (0, self.thread.frames_in(bytes.end - bytes.start));
        while after - before > GLANCE {
            let middle = before.midpoint(after);
            let found = frames.first(at(middle), at(middle + GLANCE), |frame| self.place(frame))?;
            *(if found.is_some_and(|found| found.0 < slot) { &mut before } else { &mut after }) = middle;
        }
        frames.first(at(before), at(after + GLANCE), reached)
    }
}

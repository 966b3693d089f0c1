//! One antenna's frames, from their arrival until the journal has them.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;

/// What holding a frame costs beyond its samples.
const FRAME_OVERHEAD: u64 = 96;

/// Consecutive positions: frames' samples, or a gap if there are none.
#[derive(Debug, PartialEq)]
pub struct Run {
    pub positions: Range<u64>,
    pub samples: Vec<Bytes>,
}

pub struct Held {
    frames: BTreeMap<u64, Bytes>,
    bytes: u64,
    capacity: u64,
    /// The position up to which the journal is known to reach, once that is known.
    journalled: Option<u64>,
    /// What is missing below this position is missing for good.
    pub settled: u64,
}

impl Held {
    pub fn new(capacity: u64) -> Self {
        Self { frames: BTreeMap::new(), bytes: 0, capacity, journalled: None, settled: 0 }
    }

    /// Keeps a frame unless it is a repeat or comes too late. Returns false if the latest frames had to
    /// go to make room.
    pub fn insert(&mut self, position: u64, samples: Bytes) -> bool {
        let end = position + samples.len() as u64;
        let before_end = self.frames.range(..end).next_back();
        let overlaps = before_end.is_some_and(|(start, other)| start + other.len() as u64 > position);
        if overlaps || self.journalled >= Some(end) {
            return true;
        }
        self.bytes += cost(&samples);
        self.frames.insert(position, samples);
        let fits = self.bytes <= self.capacity;
        while self.bytes > self.capacity {
            self.bytes -= self.frames.pop_last().map_or(0, |(_, samples)| cost(&samples));
        }
        fits
    }

    pub fn release(&mut self, journalled: u64) {
        self.journalled = Some(journalled);
        while let Some(first) = self.frames.first_entry()
            && first.key() + first.get().len() as u64 <= journalled
        {
            self.bytes -= cost(&first.remove());
        }
    }

    /// The whole frames that have any of these positions.
    pub fn frames_in(&self, positions: Range<u64>) -> impl Iterator<Item = (u64, &Bytes)> {
        let start = positions.start;
        let first = self.frames.range(..=start).next_back().map_or(start, |(first, _)| *first);
        let frames = self.frames.range(first..).map(|(position, samples)| (*position, samples));
        let frames = frames.skip_while(move |(position, samples)| position + samples.len() as u64 <= start);
        frames.take_while(move |(position, _)| *position < positions.end)
    }

    /// The next positions, all below `overdue`, that have to be settled: at most `most`, or else one hole from
    /// before antennas were `first_heard`. A later hole may be a clock's passing mistake, and is not given up at once.
    /// They start near enough to the journal's end that their frames are sure of room.
    pub fn unsettled(&self, overdue: u64, first_heard: u64, most: u64) -> Option<Range<u64>> {
        let start = self.settled.max(self.journalled?);
        let end =
            overdue.min(start.saturating_add(most)).min(self.journalled?.saturating_add(self.capacity / 4))
                & !1;
        let next_frame = self.frames.range(start..).next().map_or(u64::MAX, |(position, _)| *position);
        let hole_end = next_frame.min(first_heard).min(overdue) & !1;
        (start < end).then_some(start..end.max(hole_end))
    }

    /// The stretches of these positions that no frame has.
    pub fn missing(&self, positions: Range<u64>) -> Vec<Range<u64>> {
        let (mut next, mut missing) = (positions.start, Vec::new());
        for (position, samples) in self.frames_in(positions.clone()) {
            missing.push(next..position);
            next = position + samples.len() as u64;
        }
        missing.push(next..positions.end);
        missing.retain(|range| !range.is_empty());
        missing
    }

    /// What can be journalled of these positions, from their start, with about `most` bytes of samples.
    pub fn runs(&self, Range { start, end }: Range<u64>, most: u64) -> Vec<Run> {
        let (mut next, mut taken, mut runs) = (start, 0, Vec::<Run>::new());
        let mut frames = self.frames_in(start..end);
        while next < end && taken < most {
            let frame = frames.next();
            let resumes = frame.map_or(end, |(position, _)| position);
            let gap = next..resumes.min(self.settled);
            if !gap.is_empty() {
                next = gap.end;
                runs.push(Run { positions: gap, samples: Vec::new() });
            }
            let Some((position, samples)) = frame.filter(|_| resumes <= next) else { break };
            let samples = samples
                .slice((next - position) as usize..(end - position).min(samples.len() as u64) as usize);
            let positions = next..next + samples.len() as u64;
            (next, taken) = (positions.end, taken + samples.len() as u64);
            match runs.last_mut() {
                Some(run) if !run.samples.is_empty() => {
                    run.positions.end = next;
                    run.samples.push(samples);
                }
                _ => runs.push(Run { positions, samples: vec![samples] }),
            }
        }
        runs
    }
}

fn cost(samples: &Bytes) -> u64 {
    samples.len() as u64 + FRAME_OVERHEAD
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_settled_holes_become_gaps() {
        let mut held = Held::new(1 << 20);
        for (position, samples) in [(24, "efgh"), (8, "ABCD"), (12, "abcd"), (14, "over"), (12, "copy")] {
            held.insert(position, samples.into());
        }
        let run = |positions, samples: &[&'static str]| Run {
            positions,
            samples: samples.iter().map(|&samples| samples.into()).collect(),
        };
        assert_eq!(held.missing(10..30), [16..24, 28..30]);
        assert_eq!(held.runs(10..99, 99), [run(10..16, &["CD", "abcd"])]);
        held.settled = 20;
        assert_eq!(held.runs(14..99, 99), [run(14..16, &["cd"]), run(16..20, &[])]);
        held.settled = 40;
        assert_eq!(held.runs(20..26, 99), [run(20..24, &[]), run(24..26, &["ef"])]);
        assert_eq!(held.runs(28..99, 99), [run(28..40, &[])]);
        held.release(26);
        held.insert(20, "late".into());
        assert_eq!(held.frames_in(0..99).count(), 1);
    }

    #[test]
    fn only_the_hole_before_the_first_packets_is_settled_whole() {
        let mut held = Held::new(1 << 20);
        held.release(0);
        held.insert(1 << 40, "late".into());
        assert_eq!(held.unsettled(1 << 50, 1 << 41, 100), Some(0..1 << 40));
        assert_eq!(held.unsettled(1 << 50, 0, 100), Some(0..100));
    }

    #[test]
    fn frames_from_the_future_give_way() {
        let mut held = Held::new(10 * (4 + FRAME_OVERHEAD));
        let kept = (1..1000).filter(|stray| held.insert(stray << 20, "junk".into())).count();
        (0..10).for_each(|frame| _ = held.insert(frame * 4, "good".into()));
        assert_eq!((kept, held.missing(0..40).len(), held.frames_in(0..u64::MAX).count()), (10, 0, 10));
    }
}

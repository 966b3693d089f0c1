//! One antenna's frames, from their arrival until the journal has them.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;

use super::late::Late;
use super::senders::Senders;
use super::sheets::Sheets;
use super::spell::Spell;
use super::strays::Strays;
use super::{Arrival, Dropped, FRAME_OVERHEAD, Rate};

/// Shorter ones have been joined.
const SHORTEST_FRAME: u64 = 128;

/// Consecutive positions: frames' samples, or a gap if there are none.
#[derive(Debug, PartialEq)]
pub struct Run {
    /// Which.
    pub positions: Range<u64>,
    /// Back to back.
    pub samples: Vec<Bytes>,
}

struct Kept {
    /// Empty once they are on the sheets.
    samples: Bytes,
    length: u64,
    /// Absent if another listener passed it on.
    sender: Option<SocketAddr>,
    skew: u64,
    /// Whether it began where the frame that came before it ended.
    in_sequence: bool,
    /// When it came, unless it was [late](Late).
    timely_at: Option<Duration>,
}

impl Kept {
    fn cost(&self) -> u64 {
        self.length + FRAME_OVERHEAD
    }
}

/// One antenna's frames, by position.
pub struct Held {
    frames: BTreeMap<u64, Kept>,
    /// Where their samples go, if they are wanted as whole blocks and not as frames.
    pub(crate) sheets: Option<Sheets>,
    pub(crate) senders: Senders,
    pub(super) strays: Strays,
    pub(super) late: Late,
    pub(super) spell: Option<Spell>,
    /// The first [late](Late) frame that must not fall due yet, as of the last review.
    pub(super) awaited: Option<u64>,
    bytes: u64,
    pub(super) capacity: u64,
    /// Delays differ by this many bytes' time for no reason.
    jitter: u64,
    /// The end of the frame that came last.
    last_end: u64,
    journalled: Option<u64>,
    settled: u64,
}

impl Held {
    pub(super) fn new(capacity: u64, jitter: u64, sheets: Option<Sheets>) -> Self {
        let (frames, senders, strays, late) = Default::default();
        Self {
            frames,
            sheets,
            senders,
            strays,
            late,
            spell: None,
            awaited: None,
            bytes: 0,
            capacity,
            jitter,
            last_end: 0,
            journalled: None,
            settled: 0,
        }
    }

    /// Keeps a frame, unless it is a repeat or another has a better claim to its time.
    pub(super) fn hear(&mut self, arrival: Arrival, skew: u64) -> Result<(), Dropped> {
        let Arrival { ref frame, sender, at, .. } = arrival;
        let (station, positions) = (frame.station, frame.position..frame.end());
        if let Some(kept) = self.senders.hear(sender, at) {
            return Err(Dropped::SecondSender { station, kept, dropped: sender });
        }
        let in_sequence = std::mem::replace(&mut self.last_end, positions.end) == positions.start;
        let is_late = self.late.hear(&arrival, self.jitter);
        if positions.end <= self.closed() {
            return Ok(());
        }
        let (new, mut outcome) = (
            Kept {
                length: frame.samples.len() as u64,
                samples: arrival.frame.samples,
                sender: Some(sender),
                skew,
                in_sequence,
                timely_at: (!is_late).then_some(at),
            },
            Ok(()),
        );
        loop {
            let Some((position, old)) = self.overlapping(positions.clone()).next() else { break };
            let is_same = |sheets: &Sheets| old.length == new.length && sheets.has(position, &new.samples);
            if position == positions.start && self.sheets.as_ref().map_or(old.samples == new.samples, is_same)
            {
                return outcome;
            }
            let is_as_timely = old.skew.abs_diff(skew) <= self.jitter;
            let rival = old.sender.filter(|&other| other != sender);
            if let Some(other) = rival.filter(|_| old.skew.abs_diff(skew) <= 10 * self.jitter) {
                let (kept, dropped) = self.senders.choose(other, sender);
                self.frames.retain(|_, frame| frame.sender != Some(dropped));
                self.bytes = self.frames.values().map(Kept::cost).sum();
                outcome = Err(Dropped::SecondSender { station, kept, dropped });
                if dropped == sender {
                    return outcome;
                }
                continue;
            }
            let rank = |frame: &Kept| (is_as_timely && !frame.in_sequence, frame.skew);
            outcome = Err(Dropped::Mistimed(station));
            if position < self.closed() || rank(old) <= rank(&new) {
                return outcome;
            }
            self.bytes -= self.frames.remove(&position).map_or(0, |old| old.cost());
        }
        let fits = self.keep(positions.start, new);
        if is_late && self.frames.contains_key(&positions.start) {
            self.late.hold(positions, at);
        }
        if fits { outcome } else { Err(Dropped::Full(station)) }
    }

    /// [Settles](Late::settle) the frames that came late.
    pub(super) fn review(&mut self, now: Duration, lateness: Duration, rate: Rate) {
        self.late.release(self.closed());
        let frames = self.frames.range(self.late.first_after(0)..).rev();
        self.late.settle(
            frames.map(|(&start, it)| (start..start + it.length, it.timely_at)),
            now,
            lateness,
            rate,
        );
        // The rest of a backlog needs room too.
        self.awaited = self.late.awaited(now, rate).filter(|_| self.bytes <= self.capacity / 2);
    }

    /// Takes out a sender's [late](Late) frames, since its clock has stepped back. Gives their positions and samples.
    pub(super) fn take_back(&mut self, sender: SocketAddr) -> Vec<(u64, Bytes)> {
        let closed = self.closed();
        let is_its = |position| self.frames.get(&position).is_some_and(|it| it.sender == Some(sender));
        let positions = self.late.take(|position| position >= closed && is_its(position));
        let take = |position| {
            let frame = self.frames.remove(&position)?;
            self.bytes -= frame.cost();
            let read = |sheets: &Sheets| sheets.read(position..position + frame.length);
            Some((position, self.sheets.as_ref().map_or(frame.samples, read)))
        };
        positions.into_iter().filter_map(take).collect()
    }

    /// How far the frames from a position on can be journalled before they are overdue. One that came before its turn, or
    /// [late](Late), waits, since the right one for its time may still come.
    pub(crate) fn ready_from(&self, position: u64) -> u64 {
        self.last_end.min(self.late.first_after(position))
    }

    /// Keeps a frame that another listener heard, if it fills a hole.
    pub fn fill(&mut self, position: u64, samples: Bytes) {
        let end = position.saturating_add(samples.len() as u64);
        if end > self.closed().max(position) && self.overlapping(position..end).next().is_none() {
            self.keep(
                position,
                Kept {
                    length: end - position,
                    samples,
                    sender: None,
                    skew: 0,
                    in_sequence: true,
                    timely_at: None,
                },
            );
        }
    }

    /// Returns false if the latest frames had to go to make room.
    fn keep(&mut self, position: u64, mut frame: Kept) -> bool {
        let mut room_ends = None;
        if let Some(sheets) = &mut self.sheets {
            sheets.write(position, &std::mem::take(&mut frame.samples));
            room_ends = std::iter::from_fn(|| sheets.shed(self.capacity)).last();
        }
        self.bytes += frame.cost();
        self.frames.insert(position, frame);
        // Sheets bound the samples, and have room for them however short the frames are.
        let overhead = self.sheets.as_ref().map_or(0, |_| self.capacity / SHORTEST_FRAME * FRAME_OVERHEAD);
        let capacity = self.capacity.saturating_add(overhead);
        let fits = self.bytes <= capacity && room_ends.is_none();
        while let Some(last) = self.frames.last_entry()
            && (self.bytes > capacity || room_ends.is_some_and(|end| last.key() + last.get().length > end))
        {
            self.bytes -= last.remove().cost();
        }
        fits
    }

    /// The memory that its frames take.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The position up to which the journal is known to reach, once that is known.
    pub fn journalled(&self) -> Option<u64> {
        self.journalled
    }

    /// No frame below this position is taken any more.
    pub fn closed(&self) -> u64 {
        self.settled.max(self.journalled.unwrap_or(0))
    }

    /// Gives up for good what is missing below a position.
    pub fn settle(&mut self, position: u64) {
        self.settled = self.settled.max(position);
    }

    /// Lets go of the frames below the position that the journal has reached.
    pub fn release(&mut self, journalled: u64) {
        self.journalled = Some(journalled);
        self.sheets.iter_mut().for_each(|sheets| sheets.release(journalled));
        while let Some(first) = self.frames.first_entry()
            && first.key() + first.get().length <= journalled
        {
            self.bytes -= first.remove().cost();
        }
    }

    fn overlapping(&self, positions: Range<u64>) -> impl Iterator<Item = (u64, &Kept)> {
        let start = positions.start;
        // Most frames come in order, and need no search.
        let last = self.frames.last_key_value().filter(|(last, _)| **last <= start);
        let first =
            last.or_else(|| self.frames.range(..=start).next_back()).map_or(start, |(first, _)| *first);
        let frames = self.frames.range(first..).map(|(position, frame)| (*position, frame));
        let frames = frames.skip_while(move |(position, frame)| position + frame.length <= start);
        frames.take_while(move |(position, _)| *position < positions.end)
    }

    /// The whole frames that have any of these positions.
    pub fn frames_in(&self, positions: Range<u64>) -> impl Iterator<Item = (u64, &Bytes)> {
        self.overlapping(positions).map(|(position, frame)| (position, &frame.samples))
    }

    /// The next positions, all below `overdue`, that have to be settled: at most `most`, or else one hole.
    /// They start near enough to the journal's end that their frames are sure of room.
    pub fn unsettled(&self, overdue: u64, most: u64) -> Option<Range<u64>> {
        let start = self.closed();
        let end =
            overdue.min(start.saturating_add(most)).min(self.journalled?.saturating_add(self.capacity / 4))
                & !1;
        let next_frame = self.frames_in(start..u64::MAX).next().map_or(u64::MAX, |(position, _)| position);
        (start < end).then_some(start..end.max(next_frame.min(overdue) & !1))
    }

    /// The stretches of these positions that no frame has.
    pub fn missing(&self, positions: Range<u64>) -> Vec<Range<u64>> {
        let (mut next, mut missing) = (positions.start, Vec::new());
        for (position, frame) in self.overlapping(positions.clone()) {
            missing.push(next..position);
            next = position + frame.length;
        }
        missing.push(next..positions.end);
        missing.retain(|range| !range.is_empty());
        missing
    }

    /// The end of the frame that came last.
    pub(crate) fn last_end(&self) -> u64 {
        self.last_end
    }

    /// What can be journalled of these positions, from their start, with about `most` bytes of samples.
    pub fn runs(&self, Range { start, end }: Range<u64>, most: u64) -> Vec<Run> {
        let end = end.min(self.ready_from(start.max(self.settled)).max(self.settled)).max(start);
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

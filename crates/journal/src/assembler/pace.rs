//! One station's progress along a timeline.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use super::{Arrival, Rate};

/// A frame's checksum is noted this often, and is kept for longer than the smallest step that shows by its size.
const NOTE_EVERY: Duration = Duration::from_millis(10);
const MOST_NOTES: usize = 128;

pub struct Pace {
    /// The end of its last frame, and when that came.
    pub last: (u64, Duration),
    /// The latest that its clock could then have shown, since the network only delays.
    ceiling: u64,
    /// What it would then have shown, by the median delay.
    typical: u64,
    /// The lowest that `typical` has lately been. A clock that goes back to this has only undone a step forward.
    floor: u64,
    /// Some of its last frames, in order: where each ended, its sender and its checksum.
    notes: VecDeque<(u64, SocketAddr, u32)>,
    /// When it gave other samples for a time that it had sent, if it has been behind ever since.
    pub stepped_at: Option<Duration>,
}

impl Pace {
    pub fn new(Arrival { frame, at, .. }: &Arrival) -> Self {
        let end = frame.end();
        Self {
            last: (end, *at),
            ceiling: end,
            typical: end,
            floor: end,
            notes: VecDeque::new(),
            stepped_at: None,
        }
    }

    pub fn hear(&mut self, rate: Rate, &Arrival { ref frame, at, sender }: &Arrival) {
        let (end, length, typical) = (frame.end(), frame.samples.len() as u64, self.typical(rate, at));
        self.ceiling = (self.ceiling(rate, at) - length / 64).max(end);
        self.typical = end.clamp(typical - length / 16, typical + length / 16);
        self.floor = (self.floor(rate, at) + length / 4096).min(self.typical);
        self.last = (end, at);
        if self.notes.back().is_none_or(|&(noted, ..)| end >= noted + rate.bytes(NOTE_EVERY)) {
            self.notes.drain(..self.notes.len() / MOST_NOTES);
            self.notes.push_back((end, sender, crc32fast::hash(&frame.samples)));
        }
    }

    pub fn ceiling(&self, rate: Rate, now: Duration) -> u64 {
        self.ceiling + rate.bytes(now.saturating_sub(self.last.1))
    }

    pub fn typical(&self, rate: Rate, now: Duration) -> u64 {
        self.typical + rate.bytes(now.saturating_sub(self.last.1))
    }

    pub fn floor(&self, rate: Rate, now: Duration) -> u64 {
        self.floor + rate.bytes(now.saturating_sub(self.last.1))
    }

    /// Whether a frame's sender is known to have given other samples for its time.
    pub fn is_contradicted_by(&self, Arrival { frame, sender, .. }: &Arrival) -> bool {
        let note = self.notes.binary_search_by_key(&frame.end(), |note| note.0).map(|at| self.notes[at]);
        note.is_ok_and(|(_, by, checksum)| by == *sender && checksum != crc32fast::hash(&frame.samples))
    }
}

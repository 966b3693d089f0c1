//! The samples that are compared: the same short pieces of every antenna's second.

use std::time::Duration;

use crate::assembler::fringe::PIECE;
use crate::assembler::{Frame, Rate};

/// This bounds an antenna's memory and work at any rate. At 2.5 MS/s it is a fifth of the samples.
const MOST_PER_SECOND: u64 = 2048;

/// Where the pieces are. They are numbered from the Unix epoch.
#[derive(Clone, Copy, PartialEq)]
pub struct Grid {
    pub per_second: u64,
    second: u64,
    stride: u64,
}

impl Grid {
    /// Its pieces of one `span` fit in `memory`.
    pub fn new(rate: Rate, span: Duration, memory: u64) -> Self {
        let affordable = (memory / size_of::<Piece>() as u64) as f64 / span.as_secs_f64();
        let second = rate.bytes(Duration::from_secs(1)).max(PIECE as u64);
        let per_second = (second / PIECE as u64).min(MOST_PER_SECOND).min(affordable as u64).max(1);
        Self { per_second, second, stride: (second / per_second) & !1 }
    }

    pub fn position(self, number: u64) -> u64 {
        number / self.per_second * self.second + number % self.per_second * self.stride
    }

    /// The first that begins at a position or after it.
    pub fn from(self, position: u64) -> u64 {
        let within = (position % self.second).div_ceil(self.stride).min(self.per_second);
        position / self.second * self.per_second + within
    }

    /// The first that ends after a position.
    pub fn reaching(self, position: u64) -> u64 {
        self.from(position.saturating_sub(PIECE as u64 - 1))
    }

    pub fn within(self, span: Duration) -> u64 {
        (self.per_second as f64 * span.as_secs_f64()).ceil() as u64
    }
}

/// It may take several frames.
#[derive(Clone)]
pub struct Piece {
    position: u64,
    filled: usize,
    bytes: [u8; PIECE],
}

impl Piece {
    pub fn new(position: u64) -> Self {
        Self { position, filled: 0, bytes: [0; PIECE] }
    }

    /// Takes what a frame has of the bytes that it needs next.
    pub fn fill(&mut self, frame: &Frame) {
        let offset = (self.position + self.filled as u64).checked_sub(frame.position);
        let more = offset.and_then(|it| frame.samples.get(it as usize..)).unwrap_or_default();
        let length = more.len().min(PIECE - self.filled);
        self.bytes[self.filled..][..length].copy_from_slice(&more[..length]);
        self.filled += length;
    }

    pub fn whole(&self) -> Option<&[u8; PIECE]> {
        (self.filled == PIECE).then_some(&self.bytes)
    }
}

/// One antenna's last pieces.
#[derive(Default)]
pub struct Ring {
    slots: Vec<Piece>,
    /// The number after that of its newest whole piece.
    pub end: u64,
}

impl Ring {
    pub fn keep(&mut self, frame: &Frame, grid: Grid, length: u64) {
        self.slots.resize(length as usize, Piece::new(u64::MAX));
        for number in grid.reaching(frame.position)..grid.from(frame.end()) {
            let (slot, position) = (&mut self.slots[(number % length) as usize], grid.position(number));
            if slot.position != position {
                (slot.position, slot.filled) = (position, 0);
            }
            slot.fill(frame);
            // The time itself may have been put back.
            if slot.whole().is_some() && !(self.end.saturating_sub(length)..self.end).contains(&number) {
                self.end = number + 1;
            }
        }
    }

    /// A piece that is some whole seconds from this one.
    pub fn echo(&self, number: u64, grid: Grid) -> Option<&[u8; PIECE]> {
        let at = number.checked_sub(grid.per_second)?.checked_rem(self.slots.len() as u64)?;
        self.slots[at as usize].whole()
    }

    pub fn get(&self, number: u64, grid: Grid) -> Option<&[u8; PIECE]> {
        let slot = &self.slots[number.checked_rem(self.slots.len() as u64)? as usize];
        slot.whole().filter(|_| slot.position == grid.position(number))
    }
}

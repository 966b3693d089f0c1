//! What one end has sent, kept until the far program has read it.

use std::collections::VecDeque;
use std::io::IoSlice;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// Bytes that a stream sends and keeps without copying them.
pub trait Piece: Send {
    /// How many there are.
    fn size(&self) -> usize;
    /// The memory that keeping them takes.
    fn weight(&self) -> usize;
    /// Shows them, in order.
    fn visit<'a>(&'a self, take: &mut dyn FnMut(&'a [u8]));
}

impl Piece for Vec<u8> {
    fn size(&self) -> usize {
        self.len()
    }

    fn weight(&self) -> usize {
        self.capacity()
    }

    fn visit<'a>(&'a self, take: &mut dyn FnMut(&'a [u8])) {
        take(self)
    }
}

/// The memory that is left for the pieces that a process's streams keep, and how much there was.
#[derive(Clone, Default)]
pub(super) struct Allowance(Arc<AtomicUsize>, usize);

impl Allowance {
    pub fn new(bytes: usize) -> Self {
        Self(Arc::new(bytes.into()), bytes)
    }

    pub fn left(&self) -> usize {
        self.0.load(Relaxed)
    }

    pub fn charge(&self, bytes: usize) -> Option<Charge> {
        let taken = self.0.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(bytes));
        taken.ok().map(|_| Charge(self.clone(), bytes))
    }
}

pub(super) struct Charge(Allowance, usize);

impl Drop for Charge {
    fn drop(&mut self) {
        self.0.0.fetch_add(self.1, Relaxed);
    }
}

/// Offsets count from the stream's first byte.
#[derive(Default)]
pub(super) struct Sending {
    allowance: Allowance,
    /// Pieces that the path has taken whole.
    kept: VecDeque<(Box<dyn Piece>, Option<Charge>)>,
    /// For this long it keeps pieces even beyond the allowance.
    pub must_keep_for: u64,
    kept_from: u64,
    /// The pieces that follow them.
    waiting: VecDeque<Box<dyn Piece>>,
    waiting_from: u64,
    /// The next byte for the path.
    pub cursor: u64,
    pub end: u64,
    /// The far program has read this far.
    pub acknowledged: u64,
}

impl Sending {
    pub fn new(allowance: Allowance) -> Self {
        Self { allowance, ..Self::default() }
    }

    pub fn push(&mut self, piece: Box<dyn Piece>) {
        if piece.size() > 0 {
            self.end += piece.size() as u64;
            self.waiting.push_back(piece);
        }
    }

    /// Adds the next bytes to `slices`: so many, unless that would need more than `most` slices.
    pub fn gather<'a>(&'a self, mut bytes: usize, slices: &mut Vec<IoSlice<'a>>, most: usize) {
        let mut skipped = (self.cursor - self.waiting_from) as usize;
        for piece in &self.waiting {
            if bytes == 0 || slices.len() == most {
                return;
            }
            piece.visit(&mut |chunk| {
                let rest = &chunk[skipped.min(chunk.len())..];
                skipped -= chunk.len() - rest.len();
                let wanted = &rest[..bytes.min(rest.len())];
                if !wanted.is_empty() && slices.len() < most {
                    bytes -= wanted.len();
                    slices.push(IoSlice::new(wanted));
                }
            });
        }
    }

    /// The path has taken so many more.
    pub fn advance(&mut self, bytes: u64) {
        self.cursor += bytes;
        while let Some(piece) =
            self.waiting.pop_front_if(|piece| self.waiting_from + piece.size() as u64 <= self.cursor)
        {
            self.waiting_from += piece.size() as u64;
            let charge = self.allowance.charge(piece.weight());
            if self.waiting_from > self.acknowledged && (charge.is_some() || self.must_keep_for > 0) {
                self.kept.push_back((piece, charge));
            } else {
                self.forget();
            }
        }
    }

    /// Lets go of what it keeps. It cannot go back until the far program has read that.
    pub fn forget(&mut self) {
        self.kept.clear();
        self.kept_from = self.waiting_from;
    }

    pub fn acknowledge(&mut self, offset: u64) {
        self.acknowledged = self.acknowledged.max(offset);
        while let Some((piece, _)) =
            self.kept.pop_front_if(|(piece, _)| self.kept_from + piece.size() as u64 <= self.acknowledged)
        {
            self.kept_from += piece.size() as u64;
        }
    }

    pub fn is_short_of_room(&self) -> bool {
        self.allowance.left() < self.allowance.1 / 2
    }

    pub fn can_rewind(&self) -> bool {
        self.kept_from <= self.acknowledged
    }

    /// Goes back to the first byte that the far program may lack.
    pub fn rewind(&mut self) {
        self.kept.drain(..).rev().for_each(|(piece, _)| self.waiting.push_front(piece));
        (self.waiting_from, self.cursor) = (self.kept_from, self.kept_from);
        self.advance(self.acknowledged - self.kept_from);
    }
}

//! A queue's hole: tokens in its middle that are kept elsewhere, such as on a disk.
//!
//! Tokens leave for the end of the hole and come back from its start, so there is never more than one. They keep
//! their indexes, and count as written, but the reader must wait for them.

use std::ops::Range;

use super::{Cursor, Queue, RUN_HEADER_BYTES, Segment, TokenSizes};
use crate::engine::Batch;

pub(super) const NO_HOLE: Range<u64> = u64::MAX..u64::MAX;

impl Queue {
    /// The indexes of the tokens that are elsewhere. With none, it starts at `u64::MAX`.
    #[inline(always)]
    pub fn hole(&self) -> Range<u64> {
        self.hole.clone()
    }

    /// How many tokens can be read now.
    #[inline(always)]
    pub fn readable(&self) -> u64 {
        self.pushed.min(self.hole.start).saturating_sub(self.head)
    }

    /// The index of the first token that would not fit, with those before it, in this weight.
    pub fn index_after(&self, mut weight: u64) -> u64 {
        let mut index = self.head;
        for (len, count) in self.runs().map(|run| run.shape()) {
            let fitting = (weight / self.weigh(len)).min(count as u64);
            (index, weight) = (index + fitting, weight - fitting * self.weigh(len));
            if fitting < count as u64 {
                break;
            }
        }
        index
    }

    /// Takes out tokens from index `first` on: one, and more while they weigh no more than `most`. Returns them
    /// and their weight, which counts until [`Queue::discount`].
    ///
    /// # Panics
    /// Unless that token is here, lies beyond the head, and follows the hole if there is one.
    pub fn take_out(&mut self, first: u64, most: u64) -> (Batch, u64) {
        assert!(self.head < first && first < self.pushed, "only a token that is here is taken out");
        if self.hole.is_empty() {
            let at = self.split(self.front, first - self.head);
            self.segments.insert(at, Segment::Hole);
            (self.hole, self.hole_segment) = (first..first, at + self.freed_segments);
        }
        assert_eq!(first, self.hole.end, "a queue has one hole");
        self.take_next(most)
    }

    /// Makes the tokens of an empty queue, up to this index, ones that are elsewhere.
    pub fn open_hole(&mut self, end: u64) {
        assert!(self.segments.is_empty() && self.head < end, "only a new queue starts with a hole");
        self.segments.push_back(Segment::Hole);
        (self.hole, self.hole_segment, self.pushed) = (self.head..end, self.freed_segments, end);
    }

    pub(super) fn after_hole(&self) -> Cursor {
        Cursor::at_segment(self.hole_segment - self.freed_segments + 1)
    }

    fn take_next(&mut self, most: u64) -> (Batch, u64) {
        let start = self.after_hole().segment;
        let (mut batch, mut weight, mut cursor) = (Batch::default(), 0, Cursor::at_segment(start));
        while let Some(run) = self.run_at(&mut cursor) {
            let (len, count) = run.shape();
            let fitting = (most.saturating_sub(weight) / self.weigh(len)).max(u64::from(weight == 0));
            let taken = fitting.min(count as u64) as usize;
            if taken == 0 {
                break;
            }
            batch.push(run.slice(0..taken));
            (weight, cursor.passed) = (weight + taken as u64 * self.weigh(len), cursor.passed + taken);
        }
        let end = self.split(Cursor::at_segment(start), batch.len());
        self.segments.drain(start..end);
        self.hole.end += batch.len();
        (batch, weight)
    }

    /// Has the hole begin at `first`. The tokens between are taken out in order, as by [`Queue::take_out`].
    ///
    /// # Panics
    /// Unless that token lies between the head and the hole.
    pub fn widen_hole(&mut self, first: u64, most: u64) -> Vec<(Batch, u64)> {
        assert!(
            self.head < first && first < self.hole.start && !self.hole.is_empty(),
            "only a hole is widened"
        );
        let (old, at) = (self.hole(), self.split(self.front, first - self.head));
        // The old mark stays meanwhile, and keeps the tokens beyond it from being taken.
        self.segments.insert(at, Segment::Hole);
        (self.hole, self.hole_segment) = (first..first, at + self.freed_segments);
        let parts =
            std::iter::from_fn(|| (self.hole.end < old.start).then(|| self.take_next(most))).collect();
        self.segments.remove(at + 1);
        self.hole.end = old.end;
        parts
    }

    /// Stops counting the weight of tokens that were taken out.
    pub fn discount(&mut self, weight: u64) {
        self.consumed_weight += weight;
    }

    /// Puts back the first tokens of the hole, and counts their weight anew.
    pub fn put_back(&mut self, batch: &Batch) {
        assert!(batch.len() <= self.hole.end - self.hole.start, "only what was taken out comes back");
        let mut returned =
            Self { lightest: self.lightest, ..Self::new(TokenSizes { largest: 0, uniform: false }) };
        returned.append(batch.runs());
        if let Some(Segment::Page { bytes, .. }) = returned.segments.back_mut() {
            bytes.shrink_to_fit();
        }
        // Turning the deque costs only the shorter side, and the side before the hole is short.
        let (before, added) = (self.hole_segment - self.freed_segments, returned.segments.len());
        self.segments.rotate_left(before);
        self.segments.append(&mut returned.segments);
        self.hole.start += batch.len();
        if self.hole.is_empty() {
            self.segments.pop_front();
            self.hole = NO_HOLE;
        }
        self.segments.rotate_right(before + added);
        self.hole_segment += added;
        self.written_weight += returned.written_weight;
        self.bookmark.take();
    }

    /// Drops every token, now and when it is pushed later.
    pub fn close(&mut self) {
        (self.segments, self.front, self.hole) = (Default::default(), Cursor::default(), NO_HOLE);
        (self.head, self.consumed_weight) = (u64::MAX, self.written_weight);
        self.taken = 0;
    }

    /// Makes a segment begin so many tokens after a place, and returns its position.
    fn split(&mut self, mut cursor: Cursor, mut tokens: u64) -> usize {
        self.bookmark.take();
        let (len, count) = loop {
            let Some(run) = self.run_at(&mut cursor) else {
                let is_at_hole = matches!(self.segments.get(cursor.segment), Some(Segment::Hole));
                return if is_at_hole { cursor.segment } else { self.segments.len() };
            };
            let (len, count) = run.shape();
            cursor.passed += tokens.min(count as u64) as usize;
            if tokens < count as u64 {
                break (len, count - tokens as usize);
            }
            tokens -= count as u64;
        };
        let Segment::Page { bytes, last_run } = &mut self.segments[cursor.segment] else {
            return cursor.segment;
        };
        if (cursor.run, cursor.passed) == (0, 0) {
            return cursor.segment;
        }
        let at = cursor.run + RUN_HEADER_BYTES + cursor.passed * len;
        let rest = [&(len as u16).to_le_bytes(), &(count as u16).to_le_bytes(), &bytes[at..]].concat();
        let rest_last_run =
            (*last_run + RUN_HEADER_BYTES).saturating_sub(at) * usize::from(*last_run > cursor.run);
        bytes[cursor.run + 2..][..2].copy_from_slice(&(cursor.passed as u16).to_le_bytes());
        bytes.truncate(at);
        bytes.shrink_to_fit();
        *last_run = cursor.run;
        self.segments.insert(cursor.segment + 1, Segment::Page { bytes: rest, last_run: rest_last_run });
        cursor.segment + 1
    }
}

impl Cursor {
    fn at_segment(segment: usize) -> Self {
        Self { segment, run: 0, passed: 0 }
    }
}

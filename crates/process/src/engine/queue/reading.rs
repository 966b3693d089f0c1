//! A read phase: taking tokens that stay in the queue, and then consuming them or going back.

use super::{Cursor, Queue, Segment};
use crate::engine::{Run, prefetch};
use crate::{Buffer, Token};

impl Queue {
    #[inline(always)]
    pub(crate) fn taken(&self) -> u64 {
        self.taken
    }

    /// The next token of the read phase, which must be there. It stays in the queue.
    #[inline(always)]
    pub(crate) fn take(&mut self) -> Token {
        if self.taken == 0 {
            (self.reading, self.taken_weight) = (self.front, 0);
        }
        let mut cursor = self.reading;
        let token = match self.run_at(&mut cursor).expect("the token is there") {
            Run::Packed { len, bytes, .. } => Token::from_slice(&bytes[..len]),
            Run::Whole(_) => match &mut self.segments[cursor.segment] {
                Segment::Whole(buffer) => Token::from(buffer.share()),
                _ => unreachable!(),
            },
        };
        self.reading = Cursor { passed: cursor.passed + 1, ..cursor };
        self.taken += 1;
        self.taken_weight += self.weigh(token.len());
        token
    }

    /// Begins a read phase with the first token, if that is long.
    #[inline(always)]
    pub(crate) fn take_long(&mut self) -> Option<Token> {
        let Segment::Whole(buffer) = self.segments.front_mut()? else { return None };
        let buffer = buffer.share();
        self.reading = Cursor { segment: 0, run: 0, passed: 1 };
        (self.taken, self.taken_weight) = (1, self.weigh(buffer.len()));
        Some(buffer.into())
    }

    /// Begins a read phase with so many tokens of the first run, without looking at them.
    #[inline]
    pub(super) fn take_unseen(&mut self, count: u32) {
        let mut cursor = self.front;
        let (len, _) = self.run_at(&mut cursor).expect("the tokens are there").shape();
        self.reading = Cursor { passed: cursor.passed + count as usize, ..cursor };
        (self.taken, self.taken_weight) = (count.into(), u64::from(count) * self.weigh(len));
    }

    #[inline(always)]
    pub(crate) fn prefetch_first_segment(&self) {
        self.segments.front().into_iter().for_each(prefetch);
    }

    #[inline(always)]
    pub(crate) fn prefetch_first_token(&self) {
        if let Some(Segment::Whole(buffer)) = self.segments.front() {
            buffer.prefetch_header();
        }
    }

    /// Says that the reader is blocked for one more token.
    #[inline]
    pub fn want_next(&mut self) {
        self.wanted = self.head + self.taken + 1;
    }

    /// Says that the reader has come for the tokens below this index.
    pub(crate) fn want_below(&mut self, index: u64) {
        self.wanted = self.wanted.max(index);
    }

    /// Says that the reader has found the end, and had then written at most so many tokens to its first output.
    pub fn note_end_seen(&mut self, written: u64) {
        self.written_at_end.get_or_insert(written);
    }

    /// That number, once the reader has found the end.
    pub fn written_at_end(&self) -> Option<u64> {
        self.written_at_end
    }

    /// How many tokens the reader has read or come for, or `u64::MAX` once it has found that there are no more.
    pub fn asked(&self) -> u64 {
        if self.written_at_end.is_some() { u64::MAX } else { self.head.max(self.wanted) }
    }

    pub(crate) fn rewind(&mut self) {
        self.taken = 0;
    }

    /// Removes the tokens that the read phase took.
    #[inline(always)]
    pub(crate) fn consume(&mut self) {
        if self.head + self.taken > self.summed_from {
            self.sum_taken();
        }
        if self.taken == 1 && matches!(self.segments.front(), Some(Segment::Whole(_))) {
            self.taken = 0;
            self.pop_long();
        } else if self.taken > 0 {
            self.remove_taken();
        }
    }

    /// Whether the first token is long, and may leave without a read phase.
    #[inline(always)]
    pub fn can_pop_long(&self) -> bool {
        self.summed_from == u64::MAX && matches!(self.segments.front(), Some(Segment::Whole(_)))
    }

    /// Whether a token may go straight from its writer to its reader.
    #[inline]
    pub fn can_be_bypassed(&self) -> bool {
        self.summed_from == u64::MAX && self.pushed == self.head
    }

    /// Counts long tokens that have done so, after which the reader is blocked again.
    #[inline]
    pub fn note_bypassed(&mut self, tokens: u64, bytes: u64) {
        let weight = bytes.max(tokens * self.lightest);
        (self.pushed, self.head) = (self.pushed + tokens, self.head + tokens);
        self.written_weight += weight;
        self.consumed_weight += weight;
        self.want_next();
    }

    /// Removes the first token, which must be long.
    #[inline(always)]
    pub fn pop_long(&mut self) -> Buffer {
        let Some(Segment::Whole(buffer)) = self.pop_segment() else {
            unreachable!("the first token is long")
        };
        self.head += 1;
        self.consumed_weight += self.weigh(buffer.len());
        self.shrink_if_sparse();
        buffer
    }

    /// Moves the front to `reading`.
    #[inline(always)]
    pub(super) fn remove_taken(&mut self) {
        self.front = self.reading;
        self.head += std::mem::take(&mut self.taken);
        self.consumed_weight += self.taken_weight;
        // A long token must go at once, so that the firing holds the only reference and can change it.
        let on_whole = matches!(self.segments.get(self.front.segment), Some(Segment::Whole(_)));
        if on_whole || self.front.segment > 0 || self.is_empty() {
            self.free_passed_segments(on_whole);
        }
    }
}

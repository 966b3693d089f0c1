//! A read phase: taking tokens that stay in the queue, and then consuming them or going back.
//!
//! This is most of what a light stage costs. So the common case, short tokens within one run of a page, is only
//! counted, and a cursor is moved just at the end of a run.

use super::{Cursor, Queue, Segment};
use crate::Token;
use crate::engine::Run;

/// The tokens from the front of a queue that are known to lie back to back in a page.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Stretch {
    /// The offset of the first.
    at: usize,
    len: usize,
    weight: u64,
    pub count: u64,
}

impl Queue {
    #[inline(always)]
    pub(crate) fn taken(&self) -> u64 {
        self.taken
    }

    /// The next token of the read phase, which must be there. It stays in the queue.
    #[inline(always)]
    pub(crate) fn take(&mut self) -> Token {
        let Stretch { at, len, count, .. } = self.stretch;
        match self.segments.get_mut(self.front.segment) {
            Some(Segment::Page { bytes, .. }) if self.taken < count => {
                let token = Token::from_slice(&bytes[at + self.taken as usize * len..][..len]);
                self.taken += 1;
                token
            }
            Some(Segment::Whole(buffer)) if self.taken == 0 && self.front.passed == 0 => {
                let token = Token::from(buffer.share());
                self.reading = Cursor { passed: 1, ..self.front };
                (self.taken, self.taken_weight) = (1, self.weigh(token.len()));
                token
            }
            _ => self.take_by_cursor(),
        }
    }

    #[inline(never)]
    fn take_by_cursor(&mut self) -> Token {
        self.catch_cursor_up();
        let mut cursor = self.reading;
        let run = self.run_at(&mut cursor).expect("the token is there");
        let (token, count) = match run {
            Run::Packed { len, bytes, count } => (Token::from_slice(&bytes[..len]), count as u64),
            Run::Whole(buffer) => (Token::from(buffer.clone()), 0),
        };
        let (len, weight) = (token.len(), self.weigh(token.len()));
        if self.taken == 0 && count > 0 {
            (self.front, self.stretch) = (cursor, Stretch { at: cursor.offset(len), len, weight, count });
        }
        self.reading = Cursor { passed: cursor.passed + 1, ..cursor };
        self.taken += 1;
        self.taken_weight += weight;
        token
    }

    /// Works out the place and the weight of tokens that have only been counted.
    #[inline(always)]
    fn catch_cursor_up(&mut self) {
        if self.taken <= self.stretch.count {
            self.reading = Cursor { passed: self.front.passed + self.taken as usize, ..self.front };
            self.taken_weight = self.taken * self.stretch.weight;
        }
    }

    /// Says that the reader is blocked for one more token.
    #[inline]
    pub fn want_next(&mut self) {
        self.wanted = self.head + self.taken + 1;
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
        let (taken, stretch) = (self.taken, &mut self.stretch);
        if taken < stretch.count {
            stretch.at += taken as usize * stretch.len;
            stretch.count -= taken;
            self.front.passed += taken as usize;
            self.advance_head(taken * self.stretch.weight);
        } else if taken == 1
            && self.front.segment == 0
            && self.front.passed == 0
            && matches!(self.segments.front(), Some(Segment::Whole(_)))
        {
            self.advance_head(self.taken_weight);
            self.pop_segment();
            self.shrink_if_sparse();
        } else {
            self.consume_by_cursor();
        }
    }

    #[inline(never)]
    fn consume_by_cursor(&mut self) {
        self.catch_cursor_up();
        self.remove_taken();
    }

    /// Moves the front to `reading`.
    #[inline(always)]
    pub(super) fn remove_taken(&mut self) {
        (self.front, self.stretch.count) = (self.reading, 0);
        self.advance_head(self.taken_weight);
        // A long token must go at once, so that the firing holds the only reference and can change it.
        let on_whole = matches!(self.segments.get(self.front.segment), Some(Segment::Whole(_)));
        if on_whole || self.front.segment > 0 || self.is_empty() {
            self.free_passed_segments(on_whole);
        }
    }

    #[inline(always)]
    fn advance_head(&mut self, weight: u64) {
        self.head += std::mem::take(&mut self.taken);
        self.consumed_weight += weight;
    }
}

//! The tokens of one channel that are held in one place.

mod checksums;
mod hole;
mod lease;
mod pages;
mod reading;
mod sizes;

use std::cell::Cell;
use std::collections::VecDeque;
use std::ops::Range;

use serde::{Deserialize, Serialize};

pub use self::checksums::checksum;
pub(crate) use self::lease::{ReadLease, WriteLease};
pub use self::sizes::TokenSizes;
use crate::engine::batch::PACK_BELOW;
use crate::engine::{Batch, Run};
use crate::token::Bytes;
use crate::{Buffer, Token};

const PAGE_BYTES: usize = 16 << 10;
const RUN_HEADER_BYTES: usize = 4;
/// Longer tokens share no pages with others.
const RELOCATE_UP_TO: usize = 512 << 10;

/// How a channel stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    /// Its writer ended.
    Ended,
    /// Its writer will never write again, though it has not ended. A reader that gets here is stuck too.
    Stuck,
}

#[derive(Debug)]
enum Segment {
    Page {
        bytes: Vec<u8>,
        last_run: usize,
    },
    Whole(Buffer),
    /// Stands for tokens that are elsewhere. No cursor passes it.
    Hole,
}

/// A place between two tokens.
#[derive(Clone, Copy, Debug, Default)]
struct Cursor {
    segment: usize,
    /// The offset of a run's header in a page.
    run: usize,
    /// Tokens of that run, or of a whole segment, that lie before the place.
    passed: usize,
}

/// A queue of tokens that knows their indexes in the channel. A token that is pushed with an index below
/// the head is one that the reader already had before a restore, and is dropped.
#[derive(Debug)]
pub struct Queue {
    segments: VecDeque<Segment>,
    front: Cursor,
    /// How many segments have left.
    freed_segments: usize,
    /// Where the last copy stopped, so that copying a backlog in pieces walks it only once: a token's
    /// index, and its place counting the freed segments.
    bookmark: Cell<(u64, Cursor)>,
    hole: Range<u64>,
    /// The place of [`Segment::Hole`], counting the freed segments.
    hole_segment: usize,
    head: u64,
    pushed: u64,
    written_weight: u64,
    consumed_weight: u64,
    lightest: u64,
    /// A port has a lease on one of its pages.
    is_lent: bool,
    /// The tokens that the read phase under way has taken, and if there are any, where they end and what they weigh.
    taken: u64,
    reading: Cursor,
    taken_weight: u64,
    wanted: u64,
    written_at_end: Option<u64>,
    page_bytes: usize,
    ending: Option<Ending>,
    /// The index from which reads are summed, and their sum.
    summed_from: u64,
    read_checksum: u64,
    dropped_checksum: u64,
    /// A writer stops its burst once the weight is above this.
    pub pause_above: u64,
}

impl Queue {
    /// An empty queue at the start of its channel.
    pub fn new(sizes: TokenSizes) -> Self {
        Self {
            segments: VecDeque::new(),
            front: Cursor::default(),
            freed_segments: 0,
            bookmark: Cell::default(),
            hole: hole::NO_HOLE,
            hole_segment: 0,
            head: 0,
            pushed: 0,
            written_weight: 0,
            is_lent: false,
            consumed_weight: 0,
            lightest: sizes.lightest(),
            reading: Cursor::default(),
            taken: 0,
            taken_weight: 0,
            wanted: 0,
            written_at_end: None,
            page_bytes: 64,
            ending: None,
            summed_from: u64::MAX,
            read_checksum: 0,
            dropped_checksum: 0,
            pause_above: u64::MAX,
        }
    }

    /// The index of the first token held: the reader's position.
    #[inline(always)]
    pub fn head(&self) -> u64 {
        self.head
    }

    /// The index of the next token to be pushed: the writer's position. It is below the head in a replay.
    #[inline(always)]
    pub fn pushed(&self) -> u64 {
        self.pushed
    }

    /// How many tokens it holds, with those in its [hole](Queue::hole).
    #[inline(always)]
    pub fn len(&self) -> u64 {
        self.pushed.saturating_sub(self.head)
    }

    /// Whether it holds no tokens.
    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The weight of the tokens that it holds. See [`TokenSizes::heaviest`].
    #[inline(always)]
    pub fn weight(&self) -> u64 {
        self.written_weight - self.consumed_weight
    }

    /// The weight of the tokens that have left it since it was made.
    #[inline(always)]
    pub fn consumed_weight(&self) -> u64 {
        self.consumed_weight
    }

    /// The weight of the tokens that have entered it since it was made.
    pub fn written_weight(&self) -> u64 {
        self.written_weight
    }

    /// The weight of the first token held.
    pub fn first_weight(&self) -> Option<u64> {
        self.runs().next().map(|run| self.weigh(run.shape().0))
    }

    /// The reader's next firing has asked for all the tokens below this index.
    #[inline(always)]
    pub fn wanted(&self) -> u64 {
        self.wanted
    }

    /// What follows the last token, if nothing else will.
    #[inline(always)]
    pub fn ending(&self) -> Option<Ending> {
        self.ending
    }

    /// Says that no more tokens will be pushed.
    pub fn end(&mut self, ending: Ending) {
        self.ending.get_or_insert(ending);
    }

    /// Sets the writer's position in an empty queue, to the head or below.
    pub fn resume_at(&mut self, pushed: u64) {
        assert!(self.is_empty() && pushed <= self.head);
        self.pushed = pushed;
    }

    /// Adds a token at the end.
    #[inline(always)]
    pub fn push(&mut self, token: Token) {
        match token.bytes {
            Bytes::Word(word) if self.pushed >= self.head => self.pack(8, 1, &word.to_ne_bytes()),
            Bytes::Shared(buffer) if buffer.len() >= PACK_BELOW && self.pushed >= self.head => {
                self.push_whole(buffer);
            }
            _ => self.push_other(token),
        }
    }

    #[inline(never)]
    fn push_other(&mut self, token: Token) {
        if self.pushed < self.head {
            self.drop_pushed(Run::Packed { len: token.len(), count: 1, bytes: &token });
        } else {
            self.pack(token.len(), 1, &token);
        }
    }

    /// Adds tokens at the end.
    pub fn append<'a>(&mut self, runs: impl Iterator<Item = Run<'a>>) {
        for run in runs {
            let count = run.shape().1;
            let known = self.head.saturating_sub(self.pushed).min(count as u64) as usize;
            if known > 0 {
                self.drop_pushed(run.slice(0..known));
            }
            match run.slice(known..count) {
                _ if known == count => {}
                Run::Packed { len, count, bytes } => self.pack(len, count, bytes),
                Run::Whole(buffer) => self.push_whole(buffer.clone()),
            }
        }
    }

    /// Moves here all the tokens of a queue that has never been read, and that is of no further use.
    pub(crate) fn take_all(&mut self, from: &mut Queue) {
        while let Some(Segment::Whole(buffer)) =
            from.segments.pop_front_if(|first| matches!(first, Segment::Whole(_)))
        {
            self.push(buffer.into());
        }
        self.append(from.runs());
    }

    /// Adds a batch's tokens at the end.
    pub fn push_batch(&mut self, batch: Batch) {
        match batch.into_long_tokens() {
            Ok(tokens) => tokens.into_iter().for_each(|token| self.push(token.into())),
            Err(batch) => self.append(batch.runs()),
        }
    }

    /// Adds those of a batch's tokens that it lacks, given the index of the first.
    ///
    /// # Panics
    /// If that would leave a gap.
    pub fn append_from(&mut self, first: u64, batch: &Batch) {
        let mut known = self.pushed.checked_sub(first).expect("saved tokens leave no gap");
        self.append(batch.runs().filter_map(|run| {
            let count = run.shape().1;
            let skipped = known.min(count as u64) as usize;
            known -= skipped as u64;
            (skipped < count).then(|| run.slice(skipped..count))
        }));
    }

    /// The tokens held, in order, up to any hole.
    pub fn runs(&self) -> impl Iterator<Item = Run<'_>> {
        let mut cursor = self.front;
        std::iter::from_fn(move || {
            let run = self.run_at(&mut cursor)?;
            cursor.passed += run.shape().1;
            Some(run)
        })
    }

    /// Copies out tokens from index `first` on: `at_least` of them, and more while they weigh no more than
    /// `weight` in all and lie below index `end`. A copy stops at the hole.
    ///
    /// # Panics
    /// If the first has left the queue.
    pub fn copy(&self, first: u64, end: u64, at_least: u64, weight: u64) -> Batch {
        let mut batch = Batch::default();
        self.copy_to(&mut batch, first..end, at_least, weight);
        batch
    }

    /// As [`Queue::copy`], onto the end of a batch. Returns how many tokens that is.
    pub fn copy_to(&self, batch: &mut Batch, indexes: Range<u64>, at_least: u64, weight: u64) -> u64 {
        let (first, end) = (indexes.start, indexes.end);
        assert!(first >= self.head, "tokens that have left cannot be copied");
        let (mut copied, mut room) = (0, weight);
        let (mut index, mut cursor) = match self.bookmark.get() {
            (index, at) if self.head < index && index <= first => {
                (index, Cursor { segment: at.segment - self.freed_segments, ..at })
            }
            _ => (self.head, self.front),
        };
        if index < self.hole.end && self.hole.end <= first {
            (index, cursor) = (self.hole.end, self.after_hole());
        }
        while let Some(run) = self.run_at(&mut cursor) {
            let (len, count) = run.shape();
            let from = index.max(first);
            let run_end = index + count as u64;
            if from < run_end {
                let allowed = (room / self.weigh(len)).max((first + at_least).saturating_sub(from));
                let to = run_end.min(end).min(from.saturating_add(allowed));
                if from < to {
                    batch.push(run.slice((from - index) as usize..(to - index) as usize));
                    copied += to - from;
                    room = room.saturating_sub((to - from) * self.weigh(len));
                }
                if to < run_end {
                    self.bookmark
                        .set((index, Cursor { segment: cursor.segment + self.freed_segments, ..cursor }));
                    break;
                }
            }
            index = run_end;
            cursor.passed += count;
        }
        copied
    }

    /// Drops every token below `index`, now and when it is pushed later.
    pub fn drop_below(&mut self, index: u64) {
        self.take_below(index);
        self.remove_taken();
        self.head = self.head.max(index);
    }

    /// Begins a read phase with all that it has below `index`, without looking at them.
    pub(crate) fn take_below(&mut self, index: u64) {
        // A read phase that panicked has left its count behind.
        (self.taken, self.taken_weight) = (0, 0);
        let mut cursor = self.front;
        while self.head + self.taken < index
            && let Some(run) = self.run_at(&mut cursor)
        {
            let (len, count) = run.shape();
            let count = (count as u64).min(index - self.head - self.taken);
            cursor.passed += count as usize;
            self.taken += count;
            self.taken_weight += count * self.weigh(len);
        }
        self.reading = cursor;
    }

    /// What a batch's tokens weigh in it.
    pub fn weigh_all(&self, batch: &Batch) -> u64 {
        batch.runs().map(|run| run.shape()).map(|(len, count)| self.weigh(len) * count as u64).sum()
    }

    /// What a token of this length weighs in it.
    #[inline(always)]
    pub fn weigh(&self, len: usize) -> u64 {
        self.lightest.max(len as u64)
    }
}

#[cfg(test)]
mod tests;

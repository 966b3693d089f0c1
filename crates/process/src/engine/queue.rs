//! The tokens of one channel that are held in one place.
//!
//! Short tokens are packed into pages, so that a backlog of 8-byte tokens takes little more than 8 bytes
//! each. A page is a series of runs: a 2-byte token length, a 2-byte count, and the tokens.

use std::cell::Cell;
use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::batch::PACK_BELOW;
use super::{Batch, Run};
use crate::token::Bytes;
use crate::{Buffer, Token};

const PAGE_BYTES: usize = 16 << 10;
const RUN_HEADER_BYTES: usize = 4;
/// Longer tokens share no pages with others.
const RELOCATE_UP_TO: usize = 512 << 10;

/// The sizes of a channel's tokens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenSizes {
    /// No token is longer.
    pub largest: u32,
    /// Whether the tokens are all that long, so that they can be stored most tightly.
    pub uniform: bool,
}

impl TokenSizes {
    /// The weight of the longest token. A token's weight is what it counts towards a capacity: its length,
    /// but no less than [`TokenSizes::lightest`].
    pub fn heaviest(self) -> u64 {
        u64::from(self.largest).max(self.lightest())
    }

    /// The least that a token weighs.
    pub fn lightest(self) -> u64 {
        if self.uniform { u64::from(self.largest).max(1) } else { 8 }
    }

    /// Bytes of memory for each 1,024 of weight in a queue, at worst.
    pub fn memory_per_kib(self) -> u64 {
        /// The reference count, and a slot in a deque that is being reallocated.
        const BOOKKEEPING: u64 = 48 + 2 * size_of::<Segment>() as u64;
        let len = self.heaviest();
        let (memory, weight) = match len as usize {
            // Lengths that alternate at their worst take 4% more, which the allocator's slack covers.
            _ if !self.uniform => (7, 5),
            ..PACK_BELOW => (PAGE_BYTES as u64 + BOOKKEEPING, (PAGE_BYTES as u64 - 8) / len * len),
            // Allocators round up to one of four sizes between powers of two, or to 64 KiB.
            _ => (len.next_multiple_of((len.next_power_of_two() / 8).min(1 << 20)) + BOOKKEEPING, len),
        };
        (memory * 1024).div_ceil(weight)
    }

    /// The most memory in the part-filled pages at the ends of a queue that holds up to `weight`.
    pub fn page_slack(self, weight: u64) -> u64 {
        if self.packs() { 2 * (2 * weight).min(PAGE_BYTES as u64) } else { 0 }
    }

    /// Whether some tokens may be short enough to be stored back to back.
    pub fn packs(self) -> bool {
        !self.uniform || (self.largest as usize) < PACK_BELOW
    }
}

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
    Page { bytes: Vec<u8>, last_run: usize },
    Whole(Buffer),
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
    head: u64,
    pushed: u64,
    weight: u64,
    consumed_weight: u64,
    lightest: u64,
    /// How far the read phase under way has got.
    reading: Cursor,
    taken: u64,
    taken_weight: u64,
    wanted: u64,
    page_bytes: usize,
    ending: Option<Ending>,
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
            head: 0,
            pushed: 0,
            weight: 0,
            consumed_weight: 0,
            lightest: sizes.lightest(),
            reading: Cursor::default(),
            taken: 0,
            taken_weight: 0,
            wanted: 0,
            page_bytes: 64,
            ending: None,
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

    /// How many tokens it holds.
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
        self.weight
    }

    /// The weight of the tokens that have left it since it was made.
    #[inline(always)]
    pub fn consumed_weight(&self) -> u64 {
        self.consumed_weight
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
            Bytes::Shared(buffer) if buffer.len() >= PACK_BELOW && self.pushed >= self.head => {
                self.push_whole(buffer);
            }
            _ if self.pushed < self.head => self.pushed += 1,
            _ => self.pack(token.len(), 1, &token),
        }
    }

    /// Adds tokens at the end.
    pub fn append<'a>(&mut self, runs: impl Iterator<Item = Run<'a>>) {
        for run in runs {
            let count = run.shape().1;
            let known = self.head.saturating_sub(self.pushed).min(count as u64) as usize;
            self.pushed += known as u64;
            match run.slice(known..count) {
                _ if known == count => {}
                Run::Packed { len, count, bytes } => self.pack(len, count, bytes),
                Run::Whole(buffer) => self.push_whole(buffer.clone()),
            }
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

    /// The tokens held, in order.
    pub fn runs(&self) -> impl Iterator<Item = Run<'_>> {
        let mut cursor = self.front;
        std::iter::from_fn(move || {
            let run = self.run_at(&mut cursor)?;
            cursor.passed += run.shape().1;
            Some(run)
        })
    }

    /// Copies out tokens from index `first` on: `at_least` of them, and more while they weigh no more than
    /// `weight` in all and lie below index `end`.
    pub fn copy(&self, first: u64, end: u64, at_least: u64, weight: u64) -> Batch {
        let (mut batch, mut room) = (Batch::default(), weight);
        let (mut index, mut cursor) = match self.bookmark.get() {
            (index, at) if self.head < index && index <= first => {
                (index, Cursor { segment: at.segment - self.freed_segments, ..at })
            }
            _ => (self.head, self.front),
        };
        while let Some(run) = self.run_at(&mut cursor) {
            let (len, count) = run.shape();
            let from = index.max(first);
            let run_end = index + count as u64;
            if from < run_end {
                let allowed = (room / self.weigh(len)).max((first + at_least).saturating_sub(from));
                let to = run_end.min(end).min(from.saturating_add(allowed));
                if from < to {
                    batch.push(run.slice((from - index) as usize..(to - index) as usize));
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
        batch
    }

    /// Moves its tokens to new allocations, so that the pages which they lie scattered over can be freed.
    pub fn relocate(&mut self) {
        for segment in &mut self.segments {
            match segment {
                Segment::Page { bytes, .. } => {
                    let mut moved = Vec::with_capacity(bytes.capacity());
                    moved.extend_from_slice(bytes);
                    *bytes = moved;
                }
                Segment::Whole(buffer) if buffer.len() <= RELOCATE_UP_TO => {
                    *buffer = Buffer::from_bytes(buffer)
                }
                Segment::Whole(_) => {}
            }
        }
    }

    /// Moves up to `most` short tokens of one length to another queue, stopping at its
    /// [`Queue::pause_above`], and has each changed on the way. Returns their length and number.
    #[inline(always)]
    pub(crate) fn pass_short(
        &mut self,
        to: &mut Queue,
        most: u64,
        edit: impl FnMut(&mut [u8]),
    ) -> Option<(usize, u64)> {
        let Run::Packed { len: len @ 1.., count, bytes } = self.runs().next()? else { return None };
        let room = to.pause_above.saturating_sub(to.weight) / to.weigh(len);
        let count = (count as u64).min(most).min(room.saturating_add(1));
        let tokens = &bytes[..len * count as usize];
        // A well-filled page that holds just these tokens moves as it is, if that leaves no gap behind it.
        let is_page = matches!(&self.segments[0], Segment::Page { bytes: page, .. }
            if page[RUN_HEADER_BYTES..].as_ptr_range() == tokens.as_ptr_range() && 2 * page.len() > page.capacity());
        if is_page && to.pushed == to.head {
            let Some(Segment::Page { mut bytes, last_run }) = self.segments.pop_front() else {
                unreachable!()
            };
            bytes[RUN_HEADER_BYTES..].chunks_exact_mut(len).for_each(edit);
            to.segments.push_back(Segment::Page { bytes, last_run });
            (to.pushed, to.weight) = (to.pushed + count, count * to.weigh(len));
            (self.taken, self.taken_weight) = (count, count * self.weigh(len));
            self.consume();
        } else {
            let mut tokens = tokens.to_vec();
            tokens.chunks_exact_mut(len).for_each(edit);
            to.append(std::iter::once(Run::Packed { len, count: count as usize, bytes: &tokens }));
            self.drop_below(self.head + count);
        }
        Some((len, count))
    }

    /// Drops every token below `index`, now and when it is pushed later.
    pub fn drop_below(&mut self, index: u64) {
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
        self.consume();
        self.head = self.head.max(index);
    }

    #[inline(always)]
    pub(crate) fn taken(&self) -> u64 {
        self.taken
    }

    /// The next token of the read phase, which must be there. It stays in the queue.
    #[inline(always)]
    pub(crate) fn take(&mut self) -> Token {
        let mut cursor = self.reading;
        let token = match self.run_at(&mut cursor).expect("the token is there") {
            Run::Packed { len, bytes, .. } => Token::from_slice(&bytes[..len]),
            Run::Whole(buffer) => Token::from(buffer.clone()),
        };
        cursor.passed += 1;
        self.reading = cursor;
        self.taken += 1;
        self.taken_weight += self.weigh(token.len());
        token
    }

    pub(crate) fn want_next(&mut self) {
        self.wanted = self.head + self.taken + 1;
    }

    pub(crate) fn rewind(&mut self) {
        (self.reading, self.taken, self.taken_weight) = (self.front, 0, 0);
    }

    /// Removes the tokens that the read phase took.
    #[inline(always)]
    pub(crate) fn consume(&mut self) {
        self.head += self.taken;
        self.weight -= self.taken_weight;
        self.consumed_weight += self.taken_weight;
        self.front = self.reading;
        // A long token must go at once, so that the firing holds the only reference and can change it.
        let on_whole = matches!(self.segments.get(self.front.segment), Some(Segment::Whole(_)));
        if on_whole || self.front.segment > 0 || self.is_empty() {
            self.free_passed_segments(on_whole);
        }
        self.rewind();
    }

    fn free_passed_segments(&mut self, on_whole: bool) {
        if self.is_empty() {
            self.front = Cursor { segment: self.segments.len(), run: 0, passed: 0 };
        } else if on_whole && self.front.passed == 1 {
            self.front = Cursor { segment: self.front.segment + 1, run: 0, passed: 0 };
        }
        self.freed_segments += self.front.segment;
        for _ in 0..std::mem::take(&mut self.front.segment) {
            self.segments.pop_front();
        }
        if self.segments.capacity() > 64 && self.segments.capacity() > 4 * self.segments.len() {
            self.segments.shrink_to(2 * self.segments.len());
        }
    }

    #[inline(always)]
    fn weigh(&self, len: usize) -> u64 {
        self.lightest.max(len as u64)
    }

    /// The tokens from `cursor` to the end of their run, first moving it past exhausted runs.
    #[inline(always)]
    fn run_at(&self, cursor: &mut Cursor) -> Option<Run<'_>> {
        loop {
            match self.segments.get(cursor.segment)? {
                Segment::Whole(buffer) if cursor.passed == 0 => return Some(Run::Whole(buffer)),
                Segment::Whole(_) => {}
                Segment::Page { bytes, last_run } => {
                    let (len, count) = run_header(bytes, cursor.run);
                    let (start, end) =
                        (cursor.run + RUN_HEADER_BYTES, cursor.run + RUN_HEADER_BYTES + len * count);
                    if cursor.passed < count {
                        let bytes = &bytes[start + len * cursor.passed..end];
                        return Some(Run::Packed { len, count: count - cursor.passed, bytes });
                    }
                    if cursor.run < *last_run {
                        (cursor.run, cursor.passed) = (end, 0);
                        continue;
                    }
                }
            }
            if cursor.segment + 1 == self.segments.len() {
                return None;
            }
            *cursor = Cursor { segment: cursor.segment + 1, run: 0, passed: 0 };
        }
    }

    #[inline(always)]
    fn push_whole(&mut self, buffer: Buffer) {
        if let Some(Segment::Page { bytes, .. }) = self.segments.back_mut() {
            bytes.shrink_to_fit();
            self.page_bytes = 64;
        }
        self.pushed += 1;
        self.weight += self.weigh(buffer.len());
        self.segments.push_back(Segment::Whole(buffer));
    }

    #[inline(always)]
    fn pack(&mut self, len: usize, count: usize, tokens: &[u8]) {
        self.pushed += count as u64;
        self.weight += count as u64 * self.weigh(len);
        if !self.extend_last_run(len, count, tokens) {
            self.pack_in_new_runs(len, count, tokens);
        }
    }

    #[inline(always)]
    fn extend_last_run(&mut self, len: usize, count: usize, tokens: &[u8]) -> bool {
        let Some(Segment::Page { bytes, last_run }) = self.segments.back_mut() else { return false };
        let (run_len, run_count) = run_header(bytes, *last_run);
        let fits = run_len == len
            && tokens.len() <= bytes.capacity() - bytes.len()
            && run_count + count <= PAGE_BYTES;
        if fits {
            bytes[*last_run + 2..*last_run + 4].copy_from_slice(&((run_count + count) as u16).to_le_bytes());
            bytes.extend_from_slice(tokens);
        }
        fits
    }

    fn pack_in_new_runs(&mut self, len: usize, mut count: usize, mut tokens: &[u8]) {
        while count > 0 {
            let room = |bytes: &Vec<u8>| bytes.capacity() - bytes.len();
            let has_room = matches!(self.segments.back(), Some(Segment::Page { bytes, .. })
                if room(bytes) >= RUN_HEADER_BYTES + len);
            if !has_room {
                // Pages are as large as this queue's contents have lately been.
                let needed = (self.weight as usize + RUN_HEADER_BYTES).max(self.page_bytes);
                self.page_bytes = needed.next_power_of_two().min(PAGE_BYTES);
                self.segments
                    .push_back(Segment::Page { bytes: Vec::with_capacity(self.page_bytes), last_run: 0 });
            }
            let Some(Segment::Page { bytes, last_run }) = self.segments.back_mut() else { unreachable!() };
            let fitting = (room(bytes) - RUN_HEADER_BYTES).checked_div(len).unwrap_or(PAGE_BYTES).min(count);
            *last_run = bytes.len();
            bytes.extend_from_slice(&(len as u16).to_le_bytes());
            bytes.extend_from_slice(&(fitting as u16).to_le_bytes());
            bytes.extend_from_slice(&tokens[..fitting * len]);
            (count, tokens) = (count - fitting, &tokens[fitting * len..]);
        }
    }
}

#[inline(always)]
fn run_header(page: &[u8], at: usize) -> (usize, usize) {
    let header = &page[at..at + RUN_HEADER_BYTES];
    (u16::from_le_bytes([header[0], header[1]]).into(), u16::from_le_bytes([header[2], header[3]]).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn split(batch: &Batch) -> Vec<Vec<u8>> {
        let tokens = |run: Run| {
            let (len, count) = run.shape();
            (0..count).map(|index| run.bytes()[index * len..][..len].to_vec()).collect::<Vec<_>>()
        };
        batch.runs().flat_map(tokens).collect()
    }

    #[test]
    fn behaves_like_a_plain_deque() {
        let mut seed = 1u64;
        let mut draw = |below: u64| {
            seed = seed.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            (seed >> 33) % below
        };
        let mut queue = Queue::new(TokenSizes { largest: 5000, uniform: false });
        let (mut model, mut len) = (VecDeque::<Vec<u8>>::new(), 8);
        for step in 0..100_000u64 {
            if draw(4) == 0 {
                len = [0, 1, 8, 64, 65, 1023, 1024, 5000][draw(8) as usize];
            }
            let token = vec![step as u8; len];
            let some = draw(6).min(model.len() as u64);
            match draw(8) {
                0..3 => {
                    queue.push(Token::from_slice(&token));
                    model.push_back(token);
                }
                3 => {
                    let mut batch = Batch::default();
                    (0..4).for_each(|_| batch.push_bytes(&token));
                    queue.append(batch.runs());
                    model.extend(split(&batch));
                }
                4 => {
                    (0..some as usize).for_each(|index| assert_eq!(*queue.take(), model[index]));
                    queue.rewind();
                    let copied = queue.copy(queue.head() + some / 2, queue.head() + some, 0, u64::MAX);
                    queue.relocate();
                    assert!(split(&copied).iter().eq(model.range(some as usize / 2..some as usize)));
                }
                5 => {
                    queue.drop_below(queue.head() + some);
                    model.drain(..some as usize);
                }
                _ => {
                    model.drain(..some as usize).for_each(|expected| assert_eq!(*queue.take(), expected));
                    queue.consume();
                }
            }
            assert_eq!(queue.len(), model.len() as u64);
            assert_eq!(queue.weight(), model.iter().map(|token| token.len().max(8) as u64).sum::<u64>());
        }
    }

    #[test]
    fn passes_short_tokens_on_edited_and_in_order() {
        let sizes = TokenSizes { largest: 64, uniform: false };
        let (mut from, mut to, mut passed) = (Queue::new(sizes), Queue::new(sizes), vec![]);
        let token = |index: usize| vec![index as u8; if index % 700 < 650 { 64 } else { 9 }];
        for round in 0..40 {
            (round * 300..(round + 1) * 300).for_each(|index| from.push(Token::from_slice(&token(index))));
            while from.pass_short(&mut to, [1000, 7][round % 2], |bytes| bytes[0] ^= 1).is_some() {
                let first = to.head();
                passed.extend(split(&to.copy(first, u64::MAX, 0, u64::MAX)));
                to.drop_below(to.pushed());
            }
            assert_eq!((from.weight(), to.weight(), from.consumed_weight()), (0, 0, to.consumed_weight()));
        }
        passed.iter_mut().for_each(|bytes| bytes[0] ^= 1);
        assert!(passed.into_iter().eq((0..12_000).map(token)));
    }

    #[test]
    fn drops_replayed_tokens_by_index() {
        let mut queue = Queue::new(TokenSizes { largest: 8, uniform: true });
        queue.drop_below(3);
        (0..5u64).for_each(|value| queue.push(Token::from_slice(&value.to_le_bytes())));
        assert_eq!((queue.len(), queue.take().cast::<u64>()[0]), (2, 3));
    }
}

//! How a queue's tokens are stored.
//!
//! Short tokens are packed into pages, so that a backlog of 8-byte tokens takes little more than 8 bytes
//! each. A page is a series of runs: a 2-byte token length, a 2-byte count, and the tokens.

use super::sizes::largest_page;
use super::{Cursor, PAGE_BYTES, Queue, RELOCATE_UP_TO, RUN_HEADER_BYTES, Segment};
use crate::Buffer;
use crate::engine::Run;
use crate::engine::heap::uncounted;

#[inline(always)]
pub(super) fn run_header(page: &[u8], at: usize) -> (usize, usize) {
    let header = &page[at..at + RUN_HEADER_BYTES];
    (u16::from_le_bytes([header[0], header[1]]).into(), u16::from_le_bytes([header[2], header[3]]).into())
}

impl Queue {
    /// Moves its tokens to new allocations, so that the pages which they lie scattered over can be freed.
    pub fn relocate(&mut self) {
        for segment in &mut self.segments {
            match segment {
                Segment::Page { bytes, .. } => {
                    let mut moved = Vec::with_capacity(bytes.capacity());
                    moved.extend_from_slice(bytes);
                    *bytes = moved;
                }
                Segment::Whole(buffer) if buffer.len() <= RELOCATE_UP_TO => buffer.relocate(),
                Segment::Whole(_) | Segment::Hole => {}
            }
        }
    }

    /// Moves up to `most` tokens of one length to another queue, stopping at its [`Queue::pause_above`], and
    /// has each changed on the way. Returns their length and number.
    #[inline(always)]
    pub(crate) fn pass_on(
        &mut self,
        to: &mut Queue,
        most: u64,
        mut edit: impl FnMut(&mut [u8]),
    ) -> Option<(usize, u64)> {
        if self.summed_from < u64::MAX {
            return None;
        }
        if self.can_pop_long() {
            let mut buffer = self.pop_long();
            let len = buffer.len();
            edit(buffer.make_mut());
            to.push(buffer.into());
            return Some((len, 1));
        }
        let Run::Packed { len: len @ 1.., count, bytes } = self.runs().next()? else { return None };
        let room = to.pause_above.saturating_sub(to.weight()) / to.weigh(len);
        let count = (count as u64).min(most).min(room.saturating_add(1));
        let tokens = &bytes[..len * count as usize];
        // A well-filled page that holds just these tokens moves as it is, if that leaves no gap behind it.
        let is_page = matches!(&self.segments[0], Segment::Page { bytes: page, .. }
            if page[RUN_HEADER_BYTES..].as_ptr_range() == tokens.as_ptr_range() && 2 * page.len() > page.capacity());
        let leaves_gap = match to.segments.back() {
            Some(Segment::Page { bytes, .. }) => bytes.capacity() - bytes.len() >= len,
            _ => to.pushed < to.head,
        };
        if is_page && !leaves_gap {
            let Some(Segment::Page { mut bytes, last_run }) = self.pop_segment() else { unreachable!() };
            bytes[RUN_HEADER_BYTES..].chunks_exact_mut(len).for_each(edit);
            let _uncounted = uncounted();
            to.segments.push_back(Segment::Page { bytes, last_run });
            to.pushed += count;
            to.written_weight += count * to.weigh(len);
            (self.reading, self.taken, self.taken_weight) =
                (Cursor::default(), count, count * self.weigh(len));
            self.remove_taken();
        } else {
            let mut at = self.front;
            self.run_at(&mut at);
            let Segment::Page { bytes, .. } = &mut self.segments[at.segment] else { unreachable!() };
            let tokens = &mut bytes[at.run + RUN_HEADER_BYTES + at.passed * len..][..len * count as usize];
            tokens.chunks_exact_mut(len).for_each(edit);
            to.append(std::iter::once(Run::Packed { len, count: count as usize, bytes: tokens }));
            self.drop_below(self.head + count);
        }
        Some((len, count))
    }

    #[inline(always)]
    pub(super) fn free_passed_segments(&mut self, on_whole: bool) {
        if self.is_empty() {
            self.front = Cursor { segment: self.segments.len(), run: 0, passed: 0 };
        } else if on_whole && self.front.passed == 1 {
            self.front = Cursor { segment: self.front.segment + 1, run: 0, passed: 0 };
        }
        for _ in 0..std::mem::take(&mut self.front.segment) {
            let _uncounted = uncounted();
            self.pop_segment();
        }
        self.shrink_if_sparse();
    }

    /// Every segment leaves this way, or the bookmark would point past its place.
    #[inline(always)]
    pub(super) fn pop_segment(&mut self) -> Option<Segment> {
        self.freed_segments += 1;
        self.segments.pop_front()
    }

    #[inline(always)]
    pub(super) fn shrink_if_sparse(&mut self) {
        if self.segments.capacity() > 64 && self.segments.capacity() > 4 * self.segments.len() {
            let _uncounted = uncounted();
            self.segments.shrink_to(2 * self.segments.len());
        }
    }

    /// The tokens from `cursor` to the end of their run, first moving it past exhausted runs.
    #[inline(always)]
    pub(super) fn run_at(&self, cursor: &mut Cursor) -> Option<Run<'_>> {
        loop {
            match self.segments.get(cursor.segment)? {
                Segment::Whole(buffer) if cursor.passed == 0 => return Some(Run::Whole(buffer)),
                Segment::Whole(_) => {}
                Segment::Hole => return None,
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
    pub(super) fn push_whole(&mut self, buffer: Buffer) {
        self.pushed += 1;
        self.written_weight += self.weigh(buffer.len());
        // Where the deque cannot grow, the segment is built in place. Moving one there would stall the processor.
        if self.segments.len() == self.segments.capacity()
            || matches!(self.segments.back(), Some(Segment::Page { .. }))
        {
            self.push_whole_with_room(buffer);
        } else {
            self.segments.push_back(Segment::Whole(buffer));
        }
    }

    #[inline(never)]
    fn push_whole_with_room(&mut self, buffer: Buffer) {
        let _uncounted = uncounted();
        if let Some(Segment::Page { bytes, .. }) = self.segments.back_mut() {
            bytes.shrink_to_fit();
            self.page_bytes = 64;
        }
        self.segments.push_back(Segment::Whole(buffer));
    }

    #[inline(always)]
    pub(super) fn pack(&mut self, len: usize, count: usize, tokens: &[u8]) {
        self.pushed += count as u64;
        self.written_weight += count as u64 * self.weigh(len);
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

    #[inline(never)]
    fn pack_in_new_runs(&mut self, len: usize, mut count: usize, mut tokens: &[u8]) {
        let _uncounted = uncounted();
        while count > 0 {
            let room = |bytes: &Vec<u8>| bytes.capacity() - bytes.len();
            let has_room = matches!(self.segments.back(), Some(Segment::Page { bytes, .. })
                if room(bytes) >= RUN_HEADER_BYTES + len);
            if !has_room {
                // Pages are as large as this queue's contents have lately been, up to half of its capacity.
                let needed = (self.weight() as usize + RUN_HEADER_BYTES).max(self.page_bytes);
                self.page_bytes = needed.next_power_of_two().min(largest_page(self.pause_above, len));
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

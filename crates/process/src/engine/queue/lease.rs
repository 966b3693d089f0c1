//! Stretches of a page that a port reads or writes directly, for the length of one burst.
//!
//! A queue's bookkeeping would be most of what a light stage costs. With a lease it is done once for many tokens: a read or
//! a write only moves a pointer, and the queue catches up when the lease is returned.
//!
//! A lease points into its queue's page, so nothing else may use that queue until then. [`Bursting`] borrows the queues,
//! and returns every lease when it ends or unwinds. Within it, whatever reaches a queue first passes
//! [`Queue::assert_not_lent`].
//!
//! [`Bursting`]: crate::engine::ports::Bursting

#![allow(unsafe_code)]

use std::ptr::NonNull;

use super::pages::run_header;
use super::{PAGE_BYTES, Queue, Segment};
use crate::Token;
use crate::buffer::copy_bytes;
use crate::engine::Run;

/// Room for tokens of one length, back to back.
#[derive(Debug)]
struct Lease {
    next: NonNull<u8>,
    len: usize,
    left: u32,
    /// How many there were at first, which is never 0 for a real lease.
    count: u32,
}

// SAFETY: it is empty except during a burst, whose thread has the only access to the page.
unsafe impl Send for Lease {}
// SAFETY: nothing is reached through a shared reference.
unsafe impl Sync for Lease {}

impl Default for Lease {
    fn default() -> Self {
        Self { next: NonNull::dangling(), len: 0, left: 0, count: 0 }
    }
}

impl Lease {
    /// The next token's place. One must be left.
    #[inline(always)]
    fn step(&mut self) -> NonNull<u8> {
        let place = self.next;
        self.left = self.left.checked_sub(1).expect("a token is left");
        // SAFETY: the page had room for `left` tokens from `next` on.
        self.next = unsafe { place.add(self.len) };
        place
    }
}

/// Tokens at the front of a queue.
#[derive(Debug, Default)]
pub(crate) struct ReadLease(Lease);

/// Room at the back of a queue.
#[derive(Debug, Default)]
pub(crate) struct WriteLease(Lease);

impl ReadLease {
    #[inline(always)]
    pub fn has_token(&self) -> bool {
        self.0.left > 0
    }

    #[inline(always)]
    pub fn is_open(&self) -> bool {
        self.0.count > 0
    }

    #[inline(always)]
    pub fn take(&mut self) -> Token {
        // SAFETY: these are a token's bytes, in a page that is lent.
        Token::from_slice(unsafe { NonNull::slice_from_raw_parts(self.0.step(), self.0.len).as_ref() })
    }
}

impl WriteLease {
    /// The tokens that have been put, which the queue has yet to count.
    pub fn tokens(&self) -> u64 {
        (self.0.count - self.0.left).into()
    }

    #[inline(always)]
    pub fn has_room_for(&self, len: usize) -> bool {
        self.0.left > 0 && self.0.len == len
    }

    #[inline(always)]
    pub fn is_open(&self) -> bool {
        self.0.count > 0
    }

    #[inline(always)]
    pub fn put(&mut self, token: &[u8]) {
        assert_eq!(token.len(), self.0.len);
        // SAFETY: this is spare capacity of a page that is lent, and as long as the token.
        copy_bytes(token, unsafe {
            std::slice::from_raw_parts_mut(self.0.step().cast().as_ptr(), token.len())
        });
    }
}

impl Queue {
    #[inline(always)]
    pub(crate) fn assert_not_lent(&self) {
        assert!(!self.is_lent, "two ports of a process have one queue");
    }

    /// Lends the first run, if that has several short tokens and no read phase has taken any.
    #[inline]
    pub(crate) fn lend_front(&mut self) -> Option<ReadLease> {
        let Run::Packed { len, count: count @ 2.., bytes } = self.runs().next()? else { return None };
        let lease = Lease { next: NonNull::from(bytes).cast(), len, left: count as u32, count: count as u32 };
        self.is_lent = self.taken == 0;
        self.is_lent.then_some(ReadLease(lease))
    }

    /// Consumes the tokens that a lease has given, except that the last `unfinished` stay taken by the read phase.
    pub(crate) fn return_front(&mut self, ReadLease(lease): ReadLease, unfinished: u32) {
        self.is_lent = false;
        if let finished @ 1.. = lease.count - lease.left - unfinished {
            self.take_unseen(finished);
            self.consume();
        }
        if unfinished > 0 {
            self.take_unseen(unfinished);
        }
    }

    /// Lends the room for more tokens like the last, as far as they leave it within [`Queue::pause_above`].
    #[inline]
    pub(crate) fn lend_back(&mut self) -> Option<WriteLease> {
        let (below_pause, lightest) = (self.pause_above.saturating_sub(self.weight()), self.lightest);
        let Segment::Page { bytes, last_run } = self.segments.back_mut()? else { return None };
        let (len, written) = run_header(bytes, *last_run);
        let room = bytes.spare_capacity_mut();
        let count = room.len().checked_div(len)?.min(PAGE_BYTES - written) as u64;
        let count = count.min(below_pause / lightest.max(len as u64)) as u32;
        let lease = Lease { next: NonNull::from(room).cast(), len, left: count, count };
        self.is_lent = count > 0 && self.pushed >= self.head;
        self.is_lent.then_some(WriteLease(lease))
    }

    /// Adds the tokens that a lease has been given.
    pub(crate) fn return_back(&mut self, WriteLease(lease): WriteLease) {
        let count = (lease.count - lease.left) as usize;
        self.is_lent = false;
        self.pushed += count as u64;
        self.written_weight += count as u64 * self.weigh(lease.len);
        let Some(Segment::Page { bytes, last_run }) = self.segments.back_mut() else { unreachable!() };
        let end = bytes.len() + count * lease.len;
        assert_eq!(bytes.as_ptr().wrapping_add(end), lease.next.as_ptr(), "a lease returns to its own page");
        // SAFETY: the lease has written every byte up to there.
        unsafe { bytes.set_len(end) };
        let written = (run_header(bytes, *last_run).1 + count) as u16;
        bytes[*last_run + 2..*last_run + 4].copy_from_slice(&written.to_le_bytes());
    }
}

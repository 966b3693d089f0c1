//! The tokens that a writer has sent to another shard, and that their reader may need again.
//!
//! They are *kept* until the reader *releases* them, which it does once its floor has passed them. They are no part of a
//! capacity, and nothing waits for them: when they lack memory, the oldest are dropped.
//!
//! The design is explained in `journal/decisions/kept-tokens.md`.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use kahn_process::engine::{Batch, Queue};
use kahn_protocol::budget::{Budget, Staged};
use kahn_protocol::lives::Seat;
use kahn_protocol::planted::Planted;

use super::packing::Codecs;
use super::replay::sum_batch;
use super::sending::MESSAGE_WEIGHT;
use super::{Channels, Far};
use crate::index::QueueIndex;
use crate::message::Packed;

/// Lighter messages are joined, so that their bookkeeping is small beside them.
const JOINED_WEIGHT: u64 = 2 << 10;
/// Memory is taken from the budget in this many parts, and not for each message.
const CHARGES_IN_BUDGET: u64 = 1024;

/// Tokens as they were sent. Long ones are shared with the message.
pub(super) enum Sent {
    Plain(Batch),
    Packed(Box<Packed>),
}

struct Entry {
    tokens: Range<u64>,
    weight: u64,
    sent: Sent,
}

impl Entry {
    /// At most: its lists may be half empty, and allocators round a long token up by a quarter.
    fn memory(&self) -> u64 {
        let (batch, own) = match &self.sent {
            Sent::Plain(batch) => (batch, 0),
            Sent::Packed(packed) => (&packed.batch, size_of::<Packed>() + size_of_val(&packed.lengths[..])),
        };
        let runs = batch.runs().map(|run| 2 * run.bytes().len() + 16).sum::<usize>();
        let long = batch.long_tokens().iter().map(|token| token.len() * 3 / 4 - 192).sum::<usize>();
        (2 * (2 * size_of::<Self>() + own) + runs - long) as u64
    }

    /// Those of its tokens that lie in a range.
    fn part(&self, codecs: &Codecs, tokens: &Range<u64>) -> Result<Batch> {
        let first = self.tokens.start;
        let batch = match &self.sent {
            Sent::Plain(batch) => batch.clone(),
            Sent::Packed(packed) => codecs.unpack(first, packed)?,
        };
        Ok(batch.into_part(tokens.start.saturating_sub(first)..tokens.end - first))
    }
}

/// What one writer's end keeps.
#[derive(Default)]
pub(super) struct Kept {
    /// Consecutive, up to `end`.
    entries: VecDeque<Entry>,
    /// The index of the first token that has not left the queue, or that a closed queue has dropped.
    end: u64,
    released: u64,
    memory: u64,
    /// The reader ended before the writer did, which may be why the writer has ended since.
    pub is_cut: bool,
}

impl Kept {
    /// Nobody can ask for the tokens before those that a writer's end starts with.
    pub fn starting_at(end: u64) -> Self {
        Self { end, released: end, ..Self::default() }
    }

    pub fn tokens(&self) -> Range<u64> {
        self.entries.front().map_or(self.end, |entry| entry.tokens.start)..self.end
    }

    /// No reader may start before this. Released tokens may still be here, but no floor of the writer need owe them.
    pub fn first_promised(&self) -> u64 {
        self.tokens().start.max(self.released)
    }

    /// The entries that have any of these tokens.
    fn having(&self, tokens: Range<u64>) -> impl Iterator<Item = &Entry> {
        let first = self.entries.partition_point(|entry| entry.tokens.end <= tokens.start);
        self.entries.range(first..).take_while(move |entry| entry.tokens.start.max(tokens.start) < tokens.end)
    }

    fn push(&mut self, entry: Entry) {
        assert_eq!(std::mem::replace(&mut self.end, entry.tokens.end), entry.tokens.start, "all is kept");
        let is_light = |last: &mut Entry| {
            last.weight + entry.weight <= JOINED_WEIGHT
                && matches!((&last.sent, &entry.sent), (Sent::Plain(_), Sent::Plain(_)))
        };
        let entry = match (self.entries.pop_back_if(is_light), &entry.sent) {
            (Some(mut last), Sent::Plain(more)) => {
                self.memory -= last.memory();
                if let Sent::Plain(batch) = &mut last.sent {
                    batch.extend(more.runs());
                }
                Entry { tokens: last.tokens.start..self.end, weight: last.weight + entry.weight, ..last }
            }
            _ => entry,
        };
        self.memory += entry.memory();
        self.entries.push_back(entry);
    }

    /// Drops what is released, and then the oldest until the rest fit in this memory.
    fn trim(&mut self, memory: u64) {
        while let Some(entry) =
            self.entries.pop_front_if(|entry| entry.tokens.end <= self.released || self.memory > memory)
        {
            self.memory -= entry.memory();
        }
        if self.entries.capacity() > 4 * self.entries.len() {
            self.entries.shrink_to(2 * self.entries.len());
        }
    }

    /// As [`Queue::copy`], but from one message only.
    pub fn copy_next(
        &self,
        codecs: &Codecs,
        queue: &Queue,
        first: u64,
        mut weight: u64,
    ) -> Result<Option<Batch>> {
        let Some(entry) = self.having(first..first + 1).next() else { return Ok(None) };
        let batch = entry.part(codecs, &(first..u64::MAX))?;
        let fits =
            |token: &&[u8]| weight.checked_sub(queue.weigh(token.len())).map(|left| weight = left).is_some();
        let fitting = batch.tokens().take_while(fits).count().max(1);
        Ok(Some(batch.into_part(0..fitting as u64)))
    }

    /// The weight of the messages that have tokens from this index on.
    pub fn weight_from(&self, first: u64) -> u64 {
        self.having(first..u64::MAX).map(|entry| entry.weight).sum()
    }

    /// The length of a token, if it is kept.
    pub fn length(&self, index: u64) -> Option<usize> {
        let entry = self.having(index..index + 1).next()?;
        let position = (index - entry.tokens.start) as usize;
        match &entry.sent {
            Sent::Plain(batch) => batch.tokens().nth(position).map(<[u8]>::len),
            Sent::Packed(packed) => Some(packed.lengths[position] as usize),
        }
    }
}

/// The memory of all that a shard keeps.
pub(super) struct KeptMemory {
    budget: Arc<Budget>,
    used: u64,
    charged: u64,
    charges: Vec<Staged>,
}

impl KeptMemory {
    pub fn new(budget: Arc<Budget>) -> Self {
        Self { budget, used: 0, charged: 0, charges: vec![] }
    }

    /// Makes its charges cover what is used. Returns whether they do.
    fn settle(&mut self) -> bool {
        while let Some(charge) = self.charges.pop_if(|charge| self.used + charge.bytes() <= self.charged) {
            self.charged -= charge.bytes();
        }
        if self.used > self.charged {
            let more = (self.used - self.charged).max(self.budget.limit() / CHARGES_IN_BUDGET);
            let Some(charge) = self.budget.stage_kept(self.charged, more) else { return false };
            self.charged += more;
            self.charges.push(charge);
        }
        true
    }
}

impl Channels {
    /// The seat of each reader that has not released some tokens which are gone.
    pub fn unserved(&self) -> impl Iterator<Item = Seat> {
        self.ends.iter().filter_map(|end| match &end.far {
            Far::Reader(outbound)
                if self.is_dormant || outbound.kept.tokens().start > outbound.kept.released =>
            {
                Some(outbound.reader.slot.worker)
            }
            _ => None,
        })
    }

    pub(super) fn kept(&self, index: QueueIndex) -> &Kept {
        let Far::Reader(outbound) = &self.ends[index].far else { panic!("it is not a writer's end") };
        &outbound.kept
    }

    fn change_kept(&mut self, index: QueueIndex, change: impl FnOnce(&mut Kept)) {
        if let Far::Reader(outbound) = &mut self.ends[index].far {
            let (before, kept) = (outbound.kept.memory, &mut outbound.kept);
            change(kept);
            kept.trim(u64::MAX);
            self.kept_memory.used = self.kept_memory.used + kept.memory - before;
        }
    }

    /// Takes the first tokens of a writer's queue out of it. They are in `batch`, and if they were packed, in `packed`.
    pub(super) fn keep(&mut self, index: QueueIndex, batch: &Batch, packed: Option<&Packed>) {
        let (replay, queue) = (&self.ends[index].replay, &mut self.queues[index]);
        let (first, before) = (queue.head(), queue.weight());
        let tokens = first..first + batch.len();
        if replay.is_running || replay.until.is_some() {
            let sum = || packed.map_or_else(|| sum_batch(first, batch), |packed| packed.checksum);
            replay.sum_leaving(queue, tokens.clone(), sum);
        }
        queue.drop_below(tokens.end);
        if self.is_dormant {
            self.change_kept(index, |kept| {
                kept.trim(0);
                kept.end = tokens.end;
            });
        } else if self.keeps {
            let sent = packed
                .map_or_else(|| Sent::Plain(batch.clone()), |packed| Sent::Packed(packed.clone().into()));
            let entry = Entry { tokens, weight: before - queue.weight(), sent };
            self.change_kept(index, |kept| kept.push(entry));
            while !self.kept_memory.settle() {
                self.drop_oldest(index);
            }
        }
    }

    /// Halves what the heaviest channels keep. The light ones are spared, since the floors on a loop rise by owing theirs.
    #[cold]
    fn drop_oldest(&mut self, grown: QueueIndex) {
        if self.kept(grown).memory == self.kept_memory.used {
            return self.change_kept(grown, |kept| kept.trim(kept.memory / 2));
        }
        let mean = self.kept_memory.used
            / self
                .iter()
                .filter(|(end, _)| matches!(&end.far, Far::Reader(outbound) if outbound.kept.memory > 0))
                .count() as u64;
        for index in self.indexes() {
            self.change_kept(index, |kept| {
                kept.trim(if kept.memory >= mean { kept.memory / 2 } else { u64::MAX })
            });
        }
    }

    /// Takes the tokens below this index out of a writer's queue, unsent.
    pub(super) fn pass_over(&mut self, index: QueueIndex, end: u64) {
        while let queue = &self.queues[index]
            && queue.head() < end.min(queue.pushed())
        {
            self.keep(index, &queue.copy(queue.head(), end, 1, MESSAGE_WEIGHT), None);
            if Planted::DropReplayed.is_on() {
                self.change_kept(index, |kept| kept.trim(0));
            }
        }
    }

    /// A writer's end is about to be closed. That releases nothing, as the reader's floor may be from before its end.
    pub(super) fn keep_rest(&mut self, index: QueueIndex) {
        if self.keeps {
            self.pass_over(index, u64::MAX);
            let (is_cut, is_attached) = (self.queues[index].ending().is_none(), !self.awaits_reader(index));
            self.change_kept(index, |kept| match is_attached {
                true => kept.is_cut = is_cut,
                // It cannot know how much an earlier floor of the reader would need.
                false => *kept = Kept { released: kept.released, is_cut, ..Kept::starting_at(u64::MAX) },
            });
        }
    }

    /// The sum over the kept tokens from this index on.
    pub(super) fn sum_kept(&self, index: QueueIndex, first: u64) -> Result<u64> {
        self.kept(index).having(first..u64::MAX).try_fold(0, |sum: u64, entry| {
            Ok(sum.wrapping_add(match &entry.sent {
                Sent::Packed(packed) if first <= entry.tokens.start => packed.checksum,
                _ => sum_batch(first.max(entry.tokens.start), &entry.part(&self.codecs, &(first..u64::MAX))?),
            }))
        })
    }

    /// Counted afresh, and not as they are charged.
    pub fn kept_bytes(&self) -> u64 {
        let writers = self.indexes().filter(|&index| matches!(self[index].far, Far::Reader(_)));
        let batches = writers.flat_map(|index| &self.kept(index).entries).map(|entry| match &entry.sent {
            Sent::Plain(batch) => batch,
            Sent::Packed(packed) => &packed.batch,
        });
        batches.flat_map(Batch::runs).map(|run| run.bytes().len() as u64).sum()
    }

    /// Whether some reader could not start again from its floor, for lack of tokens.
    pub fn has_dropped_kept(&self) -> bool {
        let lacks = |kept: &Kept| kept.released < kept.tokens().start;
        self.iter()
            .any(|(end, _)| matches!(&end.far, Far::Reader(outbound) if !end.closed && lacks(&outbound.kept)))
    }

    pub fn take_release(&mut self, index: QueueIndex, below: u64) {
        self.change_kept(index, |kept| kept.released = below.max(kept.released));
        self.kept_memory.settle();
    }

    /// Gives back the memory of all kept tokens.
    pub fn drop_kept(&mut self) {
        self.indexes().for_each(|index| self.change_kept(index, |kept| kept.trim(0)));
        self.kept_memory.settle();
    }

    /// For a writer's end: no floor of its reader needs a token below this index.
    pub fn released(&self, index: QueueIndex) -> u64 {
        self.kept(index).released
    }

    /// About the weight that a writer's snapshot at this position owes. `None` if it cannot be a floor before more is released.
    pub fn weigh_owed(&self, index: QueueIndex, position: u64) -> Option<u64> {
        let (kept, queue) = (self.kept(index), &self.queues[index]);
        let is_after_close = kept.is_cut && (position >= kept.end || kept.end == u64::MAX);
        if is_after_close && kept.released < u64::MAX {
            return None;
        } else if position <= kept.released {
            return Some(0);
        }
        let part = |tokens: &Range<u64>, weight: u64| {
            let owed = tokens.end.min(position).saturating_sub(tokens.start.max(kept.released));
            owed * weight.div_ceil(tokens.end.saturating_sub(tokens.start).max(1))
        };
        let sent = kept.having(kept.released..position).map(|entry| part(&entry.tokens, entry.weight));
        let queued = part(&(queue.head()..queue.pushed()), queue.weight());
        (kept.tokens().start <= kept.released).then(|| sent.sum::<u64>() + queued)
    }

    /// Copies tokens that [`Channels::weigh_owed`] has found to be at hand. Long ones that are not packed are shared.
    pub fn copy_owed(&self, index: QueueIndex, tokens: Range<u64>) -> Result<Batch> {
        let (kept, mut batch) = (self.kept(index), Batch::default());
        for entry in kept.having(tokens.clone()) {
            batch.extend(entry.part(&self.codecs, &tokens)?.runs());
        }
        if kept.end.max(tokens.start) < tokens.end {
            self.queues[index].copy_to(&mut batch, kept.end.max(tokens.start)..tokens.end, 0, u64::MAX);
        }
        assert_eq!(batch.len(), tokens.end.saturating_sub(tokens.start), "owed tokens are at hand");
        Ok(batch)
    }
}

//! One queue's tokens on their way to and from the disk.

use std::collections::VecDeque;

use kahn_process::engine::{Batch, Queue};
use kahn_protocol::budget::{Claim, Loan, Staged};
use kahn_protocol::plan::Footprint;
use kahn_protocol::time::{SECOND, Time};

use super::sizes::Sizes;
use super::{ChunkId, DiskRequest};

/// A loan is halved this often, and half as often after each time that this was a mistake.
const DECAY_PERIOD: Time = 10 * SECOND;

enum State {
    Writing,
    /// The disk refused it, so it still takes memory.
    Refused(Batch),
    Stored,
    /// A checkpoint has asked for it, and has paid for the copy.
    Copying {
        _charge: Staged,
    },
    Reading,
    Read(Batch),
}

struct Chunk {
    id: ChunkId,
    weight: u64,
    state: State,
}

pub(super) struct Spill {
    pub loan: Loan,
    sizes: Sizes,
    /// The hole's tokens, in order.
    chunks: VecDeque<Chunk>,
    /// The weight that is on its way to the disk, that it has refused, and that has been asked back.
    writing: u64,
    refused: u64,
    returning: u64,
    /// How many of the first chunks have been asked back.
    asked: usize,
    /// The queue's consumed weight at which its reader reaches the hole.
    hole_at: u64,
    /// The loan has risen since tokens were last moved.
    is_due: bool,
    /// Its share has been lowered, and too much may lie before the hole.
    has_shed: bool,
    reviewed_at: Time,
    has_decayed: bool,
    regrowths: u32,
}

impl Spill {
    pub fn new(loan: Loan, sizes: Sizes) -> Self {
        let (chunks, writing, refused, returning, asked, hole_at, reviewed_at, regrowths) =
            Default::default();
        let (is_due, has_decayed) = (false, false);
        Self {
            loan,
            sizes,
            chunks,
            writing,
            refused,
            returning,
            asked,
            hole_at,
            is_due,
            has_shed: false,
            reviewed_at,
            has_decayed,
            regrowths,
        }
    }

    /// For a queue whose hole begins at its head, and has chunks of these weights on the disk.
    pub fn restored(
        loan: Loan,
        sizes: Sizes,
        chunks: impl Iterator<Item = (ChunkId, u64)>,
        queue: &Queue,
    ) -> Self {
        let chunks = chunks.map(|(id, weight)| Chunk { id, weight, state: State::Stored }).collect();
        Self { chunks, hole_at: queue.consumed_weight(), is_due: true, ..Self::new(loan, sizes) }
    }

    pub fn chunks(&self) -> usize {
        self.chunks.len()
    }

    pub fn stored(&self) -> u64 {
        self.loan.used() - self.writing
    }

    pub fn is_busy(&self) -> bool {
        self.is_due || self.writing > 0 || self.returning > 0
    }

    pub fn raise(&mut self, now: Time, least: u64, step: u64, claim: Claim) -> bool {
        let least = least.max(self.loan.used()).max(self.loan.bytes()) + self.sizes.chunk;
        let has_room = self.loan.raise(least, step, claim);
        if has_room {
            self.regrowths += u32::from(std::mem::take(&mut self.has_decayed));
            (self.reviewed_at, self.is_due) = (now, true);
        }
        has_room
    }

    /// Gives back half of the loan that it has not used. It keeps room for some chunks, or a fork's branches could take
    /// each other's loans for ever.
    pub fn repay(&mut self) {
        let unused = self.loan.bytes().saturating_sub(self.loan.used());
        self.loan.lower(self.loan.used() + (unused / 2).max(2 * self.sizes.chunk));
    }

    /// The sizes that it would have in half of its memory, unless tokens are on their way into that.
    pub fn halved(&self, footprint: Footprint) -> Option<Sizes> {
        (self.asked == 0).then(|| self.sizes.halved(footprint))
    }

    /// Goes on with these sizes, and with a loan of what they lack of its `share`. Returns whether there was room.
    pub fn shed(&mut self, now: Time, share: u64, sizes: Sizes) -> bool {
        let has_room = self.loan.raise(self.loan.bytes() + share - sizes.share, 0, Claim::Needed);
        if has_room {
            (self.sizes, self.reviewed_at, self.is_due, self.has_shed) = (sizes, now, true, true);
        }
        has_room
    }

    /// A writer that is faster than its reader would keep any loan full, so a loan shrinks until a deadlock shows that
    /// it is needed. Returns whether the queue is done with the disk.
    pub fn decay(&mut self, now: Time, is_read: bool) -> bool {
        if now < self.reviewed_at + (DECAY_PERIOD << self.regrowths.min(10)) {
            return false;
        }
        self.reviewed_at = now;
        if is_read || self.loan.used() <= self.loan.bytes() / 4 {
            self.has_decayed = true;
            self.loan.lower(self.loan.bytes() / 2);
        }
        self.chunks.is_empty()
    }

    /// Whether [`Spill::send`] would take tokens out of the queue.
    pub fn would_send(&self, queue: &Queue, share: u64) -> bool {
        let Sizes { chunk, headroom, .. } = self.sizes;
        self.loan.used() < self.loan.bytes() && queue.weight() - self.writing >= share - headroom + chunk
    }

    /// Sends tokens to the disk while memory is nearly full, and the loan is not.
    pub fn send(&mut self, index: u32, queue: &mut Queue, share: u64, requests: &mut Vec<DiskRequest>) {
        while self.would_send(queue, share) {
            let mut writes = self.widen_hole(index, queue, share);
            if writes.is_empty() {
                writes.push(self.retry().unwrap_or_else(|| self.take_out(index, queue, share)));
            }
            for (id, batch, weight) in writes {
                self.writing += weight;
                self.loan.set_used(self.loan.used() + weight);
                requests.push(DiskRequest::Write(id, batch));
            }
        }
        self.is_due = false;
    }

    /// Takes out what lies before the hole, beyond a share that has been lowered.
    fn widen_hole(&mut self, index: u32, queue: &mut Queue, share: u64) -> Vec<(ChunkId, Batch, u64)> {
        if !std::mem::take(&mut self.has_shed) || self.chunks.is_empty() || self.asked > 0 {
            return vec![];
        }
        let mut first = queue.index_after(share - self.sizes.headroom);
        let parts =
            if first < queue.hole().start { queue.widen_hole(first, self.sizes.chunk) } else { vec![] };
        let name = |(batch, weight): (Batch, u64)| {
            let id = ChunkId { queue: index, first };
            first += batch.len();
            (id, batch, weight)
        };
        let writes = Vec::from_iter(parts.into_iter().map(name));
        for &(id, _, weight) in writes.iter().rev() {
            self.chunks.push_front(Chunk { id, weight, state: State::Writing });
            self.hole_at -= weight;
        }
        writes
    }

    fn retry(&mut self) -> Option<(ChunkId, Batch, u64)> {
        let mut chunks = self.chunks.iter_mut().skip(self.asked).take_while(|_| self.refused > 0);
        let chunk = chunks.find(|chunk| matches!(chunk.state, State::Refused(_)))?;
        let State::Refused(batch) = std::mem::replace(&mut chunk.state, State::Writing) else {
            unreachable!()
        };
        self.refused -= chunk.weight;
        Some((chunk.id, batch, chunk.weight))
    }

    fn take_out(&mut self, index: u32, queue: &mut Queue, share: u64) -> (ChunkId, Batch, u64) {
        let opens = self.chunks.is_empty();
        let first = if opens { queue.index_after(share - self.sizes.headroom) } else { queue.hole().end };
        let (batch, weight) = queue.take_out(first, self.sizes.chunk);
        if opens {
            let runs = queue.runs().map(|run| run.shape());
            let before: u64 = runs.map(|(len, count)| queue.weigh(len) * count as u64).sum();
            self.hole_at = queue.consumed_weight() + before;
        }
        let id = ChunkId { queue: index, first };
        self.chunks.push_back(Chunk { id, weight, state: State::Writing });
        (id, batch, weight)
    }

    /// Asks for the tokens that the reader will soon want, and puts back those that have come. Returns whether any had.
    pub fn fetch(&mut self, queue: &mut Queue, requests: &mut Vec<DiskRequest>) -> bool {
        while let Some(chunk) = self.chunks.get_mut(self.asked)
            && self.hole_at - queue.consumed_weight() + self.returning < self.sizes.ahead
        {
            match std::mem::replace(&mut chunk.state, State::Reading) {
                State::Stored => requests.push(DiskRequest::Read(chunk.id)),
                State::Refused(batch) => {
                    chunk.state = State::Read(batch);
                    queue.discount(chunk.weight);
                    (self.refused, self.hole_at) = (self.refused - chunk.weight, self.hole_at + chunk.weight);
                    self.loan.set_used(self.loan.used() + chunk.weight);
                }
                under_way => {
                    chunk.state = under_way;
                    break;
                }
            }
            (self.asked, self.returning) = (self.asked + 1, self.returning + chunk.weight);
        }
        let asked = self.asked;
        while let Some(Chunk { id, weight, state: State::Read(batch) }) =
            self.chunks.pop_front_if(|chunk| matches!(chunk.state, State::Read(_)))
        {
            // The first of a restored backlog may begin with tokens that had been read.
            let batch = batch.into_part(queue.hole().start - id.first..u64::MAX);
            queue.put_back(&batch);
            (self.asked, self.returning) = (self.asked - 1, self.returning - weight);
            self.hole_at += queue.weigh_all(&batch);
            self.loan.set_used(self.loan.used() - weight);
        }
        self.asked < asked
    }

    /// See [`super::Spills::copy`].
    pub fn copy(
        &mut self,
        token: u64,
        charge: impl FnOnce(u64) -> Staged,
        requests: &mut Vec<DiskRequest>,
    ) -> Option<(u64, Batch)> {
        let position = self.chunks.partition_point(|chunk| chunk.id.first <= token) - 1;
        let chunk = &mut self.chunks[position];
        match &chunk.state {
            State::Refused(batch) | State::Read(batch) => return Some((chunk.id.first, batch.clone())),
            State::Stored => {
                chunk.state = State::Copying { _charge: charge(chunk.weight) };
                requests.push(DiskRequest::Copy(chunk.id));
            }
            State::Writing | State::Copying { .. } | State::Reading => {}
        }
        None
    }

    pub fn note_copied(&mut self, id: ChunkId) {
        self.chunk(id).state = State::Stored;
    }

    fn chunk(&mut self, id: ChunkId) -> &mut Chunk {
        let position = self.chunks.binary_search_by_key(&id, |chunk| chunk.id);
        &mut self.chunks[position.expect("the disk answers for a chunk of the hole")]
    }

    pub fn note_written(&mut self, queue: &mut Queue, id: ChunkId) {
        let chunk = self.chunk(id);
        chunk.state = State::Stored;
        let weight = chunk.weight;
        queue.discount(weight);
        (self.writing, self.hole_at) = (self.writing - weight, self.hole_at + weight);
    }

    /// Nothing more is written until tokens have come back, or a deadlock has raised the loan.
    pub fn note_refused(&mut self, id: ChunkId, batch: Batch) {
        let chunk = self.chunk(id);
        chunk.state = State::Refused(batch);
        let weight = chunk.weight;
        (self.writing, self.refused) = (self.writing - weight, self.refused + weight);
        self.loan.set_used(self.loan.used() - weight);
        self.loan.lower(self.loan.used());
    }

    pub fn note_read(&mut self, id: ChunkId, batch: Batch) {
        self.chunk(id).state = State::Read(batch);
    }

    /// The chunks that the disk has, and has not been asked for.
    pub fn into_stored(self) -> impl Iterator<Item = ChunkId> {
        self.chunks.into_iter().filter(|chunk| matches!(chunk.state, State::Stored)).map(|chunk| chunk.id)
    }
}

//! Which saved tokens stay where an earlier checkpoint put them.
//!
//! A kept piece keeps its whole object in the store, and is a line in every later manifest. So a queue saves its
//! newest pieces again, as one, whenever that frees much more than it writes. The kept pieces then hold on to about three
//! times their own size at most, and there are few of them however slowly the backlog flows.

use std::collections::BTreeMap;
use std::ops::Range;

use kahn_network::{ChannelId, ProcessId};
use kahn_protocol::checkpoint::{PieceEntry, TokenSpan};

/// A byte is written again to free so many. At 1, what it leaves dead later could pay for writing it again for ever.
const FREED_PER_BYTE: u64 = 2;
/// To have one line less is worth writing this weight again...
const LINE_WEIGHT: u64 = 32 << 10;
/// ...but at most this many times what has been saved since, so that no token is written often.
const JOINING_RATIO: u64 = 4;

/// The process that saves a queue's tokens, and their channel.
type Queue = (ProcessId, ChannelId);

struct Object {
    checkpoint: u64,
    bytes: u64,
    /// How many of those are tokens of the committed checkpoint.
    live: u64,
}

#[derive(Default)]
pub(super) struct Kept {
    /// The saved tokens of the last part that was finished.
    finished: (u64, Vec<PieceEntry>),
    /// Those of the last that was committed, in order of queue and then of token.
    committed: Vec<PieceEntry>,
    objects: BTreeMap<String, Object>,
}

impl Kept {
    pub fn note_object(&mut self, name: String, checkpoint: u64, bytes: u64) {
        self.objects.insert(name, Object { checkpoint, bytes, live: 0 });
    }

    pub fn note_finished(&mut self, checkpoint: u64, pieces: &[PieceEntry]) {
        self.finished = (checkpoint, pieces.iter().filter(|entry| entry.tokens.is_some()).cloned().collect());
    }

    /// For each queue that should not keep all that this checkpoint saved: the first token to save again.
    pub fn note_committed(&mut self, checkpoint: u64) -> BTreeMap<Queue, u64> {
        if self.finished.0 != checkpoint {
            return BTreeMap::new();
        }
        self.committed = std::mem::take(&mut self.finished).1;
        self.committed.sort_by_key(|entry| (queue_of(entry), span(entry).indexes.start));
        self.objects.values_mut().for_each(|object| object.live = 0);
        for entry in &self.committed {
            self.objects.get_mut(&entry.extent.object).expect("each object is noted").live += stored(entry);
        }
        self.objects.retain(|_, object| object.live > 0);
        let queues = self.committed.chunk_by(|a, b| queue_of(a) == queue_of(b));
        queues.filter_map(|pieces| Some((queue_of(&pieces[0]), self.first_to_save_again(pieces)?))).collect()
    }

    /// The token from which on a queue's pieces gain most by being written again, if any do.
    fn first_to_save_again(&self, pieces: &[PieceEntry]) -> Option<u64> {
        let (mut gained, mut written, mut next_checkpoint) = (0, 0, None);
        let (mut most, mut first) = (0, None);
        for piece in pieces.iter().rev() {
            let object = &self.objects[&piece.extent.object];
            let dead = (object.bytes - object.live) * stored(piece) / object.live / FREED_PER_BYTE;
            // What one checkpoint has split would only be split again.
            let joins = next_checkpoint.replace(object.checkpoint) != Some(object.checkpoint);
            gained += dead.max(if joins { LINE_WEIGHT.min(JOINING_RATIO * written) } else { 0 });
            written += span(piece).weight;
            if gained > written + most {
                (most, first) = (gained - written, Some(span(piece).indexes.start));
            }
        }
        first
    }

    /// The saved tokens of the last part that was committed.
    pub fn spans(&self) -> impl Iterator<Item = &TokenSpan> {
        self.committed.iter().map(span)
    }

    /// A queue's committed pieces that have any of these tokens.
    pub fn pieces(&self, queue: Queue, tokens: Range<u64>) -> impl Iterator<Item = PieceEntry> {
        let start = self.committed.partition_point(|entry| queue_of(entry) < queue);
        self.committed[start..]
            .iter()
            .take_while(move |entry| queue_of(entry) == queue && span(entry).indexes.start < tokens.end)
            .filter(move |entry| span(entry).indexes.end > tokens.start)
            .cloned()
    }
}

fn span(entry: &PieceEntry) -> &TokenSpan {
    entry.tokens.as_ref().expect("only tokens are remembered")
}

fn queue_of(entry: &PieceEntry) -> Queue {
    (entry.process, span(entry).channel)
}

fn stored(entry: &PieceEntry) -> u64 {
    entry.extent.range.end - entry.extent.range.start
}

#[cfg(test)]
mod tests {
    use kahn_protocol::ledger::Extent;

    use super::*;

    const KIB: u64 = 1 << 10;
    const MIB: u64 = 1 << 20;

    /// The most lines and stored bytes that any checkpoint needed, and all the tokens that were written.
    #[derive(Debug, Default)]
    struct Costs {
        lines: usize,
        stored: u64,
        written: u64,
    }

    /// Takes 2,000 checkpoints, each of one object with `states` other bytes. `held` gives the queues' tokens in each.
    /// A token is a byte.
    fn costs<const N: usize>(
        states: u64,
        largest_piece: u64,
        held: impl Fn(u64) -> [(u64, u64); N],
    ) -> Costs {
        let (mut kept, mut costs, mut saved) = (Kept::default(), Costs::default(), BTreeMap::new());
        for checkpoint in 1..=2000 {
            saved.extend(kept.note_committed(checkpoint - 1));
            costs.stored = costs.stored.max(kept.objects.values().map(|object| object.bytes).sum());
            let (object, mut bytes, mut entries) = (checkpoint.to_string(), states, vec![]);
            for (channel, (head, end)) in (0..).zip(held(checkpoint)) {
                let until = saved.insert((0, channel), end).unwrap_or(0).max(head);
                let first_entry = entries.len();
                entries.extend(kept.pieces((0, channel), head..until).filter(|_| until > head));
                for first in (until..end).step_by(largest_piece as usize) {
                    let weight = largest_piece.min(end - first);
                    let extent = Extent { object: object.clone(), range: bytes..bytes + weight, crc: 0 };
                    let tokens = Some(TokenSpan {
                        channel,
                        indexes: first..first + weight,
                        weight,
                        shared: [].into(),
                    });
                    entries.push(PieceEntry { process: 0, tokens, extent });
                    bytes += weight;
                }
                let spans = Vec::from_iter(entries[first_entry..].iter().map(|entry| &span(entry).indexes));
                assert!(spans[0].contains(&head) && spans[spans.len() - 1].end == end);
                assert!(spans.windows(2).all(|two| two[0].end == two[1].start));
            }
            (costs.lines, costs.written) = (costs.lines.max(entries.len()), costs.written + bytes - states);
            kept.note_object(object, checkpoint, bytes);
            kept.note_finished(checkpoint, &entries);
        }
        costs
    }

    #[test]
    fn a_slow_backlog_has_few_pieces_and_is_seldom_written_again() {
        let costs = costs(100, MIB, |at| [(0, 20 * KIB + 16 * at)]);
        assert!(costs.lines <= 8 && costs.written < 16 * 52 * KIB, "{costs:?}");
    }

    #[test]
    fn a_slow_backlog_keeps_few_old_states() {
        let costs = costs(MIB, MIB, |at| [(0, 5 * KIB * at)]);
        assert!(costs.stored <= 3 * 10 * MIB + 2 * MIB && costs.written <= 2000 * MIB, "{costs:?}");
    }

    #[test]
    fn a_slow_backlog_does_not_keep_what_a_fast_one_has_read() {
        let costs = costs(100, MIB, |at| [(0, 5 * KIB * at), (MIB * at, MIB * (at + 10))]);
        assert!(costs.stored <= 3 * 20 * MIB + 2 * MIB && costs.written <= 2 * 2000 * MIB, "{costs:?}");
    }

    #[test]
    fn a_backlog_that_stands_or_flows_fast_is_written_once() {
        for largest_piece in [4 * KIB, MIB] {
            assert_eq!(costs(KIB, largest_piece, |_| [(0, MIB)]).written, MIB);
            let flowing = costs(KIB, largest_piece, |at| [(100 * KIB * at, 100 * KIB * (at + 9))]);
            assert_eq!(flowing.written, 100 * KIB * 2008);
        }
    }
}

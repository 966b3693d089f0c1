//! Putting large states in the store, as chunks, of which only those that have changed are written.
//!
//! Their contents decide where chunks end, so bytes that have only shifted count as unchanged. They go beside a run's
//! other uploads, a few objects at a time, and hold none of those up.
//!
//! The design is explained in `journal/decisions/large-states.md`.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use fastcdc::v2020::{AVERAGE_MAX, FastCDC};
use kahn_network::ProcessId;
use kahn_protocol::budget::Staged;
use kahn_protocol::ledger::Extent;
use kahn_protocol::lives::Tenure;

use super::{Purpose, RunRequests};
use crate::io::{Action, Io, Request};

/// A state has about this many chunks, each of which is a line in its checkpoint's manifest.
const CHUNKS: usize = 2048;
const LEAST_AVERAGE_BYTES: usize = 64 << 10;
const OBJECT_BYTES: u64 = 16 << 20;
const MOST_IN_FLIGHT: usize = 3;
/// Saving a byte that has not changed counts as this part of writing it, for the rest until the next checkpoint.
const UNCHANGED_COST_PARTS: u64 = 4;

type Hash = [u8; 32];

/// A serialized state, on its way to a thread that splits it into chunks, or back.
#[derive(Debug)]
pub struct Split {
    checkpoint: u64,
    process: ProcessId,
    state: Bytes,
    /// Each with its CRC-32.
    chunks: Vec<(Hash, u32, Bytes)>,
    charge: Staged,
}

impl Split {
    /// This reads the whole state.
    pub fn split(&mut self) {
        let average = (self.state.len() / CHUNKS).next_power_of_two().clamp(LEAST_AVERAGE_BYTES, AVERAGE_MAX);
        let chunks = FastCDC::new(&self.state, average / 4, average, average * 4)
            .map(|chunk| self.state.slice(chunk.offset..chunk.offset + chunk.length))
            .map(|bytes| (blake3::hash(&bytes).into(), crc32fast::hash(&bytes), bytes));
        self.chunks = chunks.collect();
    }
}

/// Where one checkpoint's chunks are.
#[derive(Default)]
struct Index {
    chunks: BTreeMap<Hash, Extent>,
    object_sizes: BTreeMap<String, u64>,
}

impl Index {
    /// Forgets the chunks of objects that are mostly dead, so that they are written again and those are deleted.
    fn without_sparse_objects(mut self) -> Self {
        let mut live = BTreeMap::<String, u64>::new();
        for extent in self.chunks.values() {
            *live.entry(extent.object.clone()).or_default() += extent.range.end - extent.range.start;
        }
        self.chunks.retain(|_, extent| 2 * live[&extent.object] >= self.object_sizes[&extent.object]);
        self
    }
}

/// An object that has yet to be sent.
struct Object {
    name: String,
    chunks: Vec<Bytes>,
    charge: Arc<Staged>,
}

/// An object on its way to the store. Its chunks keep the whole copy of their state in memory.
pub(super) struct Sent {
    checkpoint: u64,
    _charge: Arc<Staged>,
}

/// The large states of the checkpoint under way.
#[derive(Default)]
struct Open {
    checkpoint: u64,
    /// Objects' names start with this.
    prefix: String,
    index: Index,
    splitting: usize,
    objects: usize,
    unsent: VecDeque<Object>,
    in_flight: usize,
}

#[derive(Default)]
pub(super) struct LargeStates {
    open: Open,
    committed: Index,
}

impl LargeStates {
    pub fn begin(&mut self, checkpoint: u64, committed: u64, prefix: String) {
        let last = std::mem::replace(&mut self.open, Open { checkpoint, prefix, ..Open::default() });
        if last.checkpoint == committed {
            self.committed = last.index.without_sparse_objects();
        }
    }

    pub fn abandon(&mut self) {
        self.open = Open::default();
    }

    pub fn add(&mut self, io: &mut Io, run: Tenure, process: ProcessId, state: Bytes, charge: Staged) {
        self.open.splitting += 1;
        let split = Split { checkpoint: self.open.checkpoint, process, state, chunks: vec![], charge };
        io.act(Action::Split(run, split.into()));
    }

    /// Returns the state's process, where its bytes will be, and what they cost, unless their checkpoint is over.
    pub fn take_split(&mut self, split: Split) -> Option<(ProcessId, Vec<Extent>, u64)> {
        let open = Some(&mut self.open).filter(|open| open.checkpoint == split.checkpoint)?;
        open.splitting -= 1;
        let (charge, mut extents) = (Arc::new(split.charge), vec![]);
        let (mut filled, mut written) = (OBJECT_BYTES, 0);
        for (hash, crc, bytes) in split.chunks {
            let Index { chunks, object_sizes } = &mut open.index;
            let extent = chunks.entry(hash).or_insert_with(|| {
                if let Some(kept) = self.committed.chunks.get(&hash) {
                    object_sizes.insert(kept.object.clone(), self.committed.object_sizes[&kept.object]);
                    return kept.clone();
                }
                if filled >= OBJECT_BYTES {
                    let name = format!("{}-state-{}", open.prefix, open.objects);
                    open.unsent.push_back(Object { name, chunks: vec![], charge: charge.clone() });
                    (open.objects, filled) = (open.objects + 1, 0);
                }
                let object = open.unsent.back_mut().expect("one is being filled");
                let range = filled..filled + bytes.len() as u64;
                (filled, written) = (range.end, written + bytes.len() as u64);
                object.chunks.push(bytes);
                object_sizes.insert(object.name.clone(), filled);
                Extent { object: object.name.clone(), range, crc }
            });
            extents.push(extent.clone());
        }
        Some((split.process, extents, written.max(split.state.len() as u64 / UNCHANGED_COST_PARTS)))
    }

    pub fn send(&mut self, io: &mut Io, run: Tenure, requests: &mut RunRequests) {
        let open = &mut self.open;
        while let Some(Object { name, chunks, charge }) =
            open.unsent.pop_front_if(|_| open.in_flight < MOST_IN_FLIGHT)
        {
            open.in_flight += 1;
            let sent = Sent { checkpoint: open.checkpoint, _charge: charge };
            requests.ask(io, Request::Put { name, chunks, gatherer: None }, (run, Purpose::State(sent)));
        }
    }

    pub fn confirm(&mut self, sent: &Sent) {
        self.open.in_flight -= usize::from(sent.checkpoint == self.open.checkpoint);
    }

    /// Whether all that have been added are in the store.
    pub fn are_durable(&self) -> bool {
        self.open.splitting + self.open.unsent.len() + self.open.in_flight == 0
    }
}

#[cfg(test)]
mod tests {
    use kahn_protocol::budget::Budget;

    use super::*;

    /// Takes a checkpoint of one state. Returns the bytes written, and the objects needed.
    fn save(states: &mut LargeStates, checkpoint: u64, committed: u64, state: &[u8]) -> (usize, usize) {
        states.begin(checkpoint, committed, checkpoint.to_string());
        states.open.splitting += 1;
        let (state, charge) = (Bytes::copy_from_slice(state), Arc::new(Budget::default()).stage(0));
        let mut split = Split { checkpoint, process: 0, state, chunks: vec![], charge };
        split.split();
        states.take_split(split).unwrap();
        let written = states.open.unsent.iter().flat_map(|object| &object.chunks).map(Bytes::len).sum();
        (written, states.open.index.object_sizes.len())
    }

    #[test]
    fn only_changes_since_the_committed_checkpoint_are_written_and_no_object_stays_mostly_dead() {
        let (mut states, mut state) = (LargeStates::default(), vec![0; 8 << 20]);
        blake3::Hasher::new().finalize_xof().fill(&mut state);
        assert_eq!(save(&mut states, 1, 0, &state), (8 << 20, 1));
        assert_eq!(save(&mut states, 2, 0, &state), (8 << 20, 1));
        state.insert(1000, 7);
        let (written, objects) = save(&mut states, 3, 2, &state);
        assert!(written < 512 << 10 && objects == 2, "{written} {objects}");
        state.drain(..6 << 20);
        assert_eq!(save(&mut states, 4, 3, &state).1, 2);
        let (written, objects) = save(&mut states, 5, 4, &state);
        assert!(written > 1 << 20 && objects == 2, "{written} {objects}");
        assert!(!states.open.index.object_sizes.contains_key("2-state-0"));
    }
}

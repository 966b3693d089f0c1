//! A floor in a worker's memory. It shares what has not changed with the one before.

use std::sync::Arc;

use bytes::Bytes;
use kahn_network::ProcessId;
use kahn_protocol::budget::Staged;
use kahn_protocol::floors::{Height, Item, Label, Outline};

/// What a chunk costs besides its bytes.
pub(super) const CHUNK_BYTES: u64 = 128;

/// An item with its bytes.
pub(super) struct Entry {
    pub label: Label,
    pub chunks: Vec<Bytes>,
    pub _charges: Vec<Arc<Staged>>,
}

impl Entry {
    pub fn bytes(&self) -> usize {
        self.chunks.iter().map(Bytes::len).sum()
    }
}

pub(super) struct Floor {
    pub height: Height,
    /// A sink's output is in order.
    pub entries: Vec<Arc<Entry>>,
}

impl Floor {
    pub fn labels(&self) -> impl Iterator<Item = &Label> {
        self.entries.iter().map(|entry| &entry.label)
    }

    pub fn processes(&self) -> Vec<ProcessId> {
        self.labels().filter(|it| matches!(it.item, Item::Snapshot(_))).map(|it| it.process).collect()
    }

    pub fn outline(&self) -> Outline {
        let items = self.labels().map(|label| (label.process, label.item.clone()));
        Outline { height: self.height, items: items.collect() }
    }

    /// The offset from which each of its live sources reads.
    pub fn fed(&self) -> impl Iterator<Item = (ProcessId, u64)> {
        self.labels().filter_map(|label| match &label.item {
            Item::Snapshot(stand) => Some((label.process, stand.fed?)),
            _ => None,
        })
    }
}

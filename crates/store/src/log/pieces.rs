//! Entries of a log that are too large for one of etcd's values.
//!
//! They stay in etcd, so that a snapshot of it is a whole log, however much has been trimmed since.

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};

use super::frame::Slot;
use super::padded;
use crate::error::Kind;
use crate::etcd::{Compare, Operation, Transaction};
use crate::home::Home;
use crate::{Error, Result};

pub const PIECE_BYTES: usize = 256 << 10;
/// etcd takes 1.5 MiB in a request, unless it is told otherwise.
const PIECES_AT_ONCE: usize = 4;

/// The start of the keys of a log's pieces.
pub struct Pieces(pub String);

impl Pieces {
    fn start(&self, slot: Slot) -> String {
        match slot {
            Slot::Record(index) => format!("{}records/{}", self.0, padded(index)),
            Slot::Snapshot(index) => format!("{}snapshots/{}", self.0, padded(index)),
        }
    }

    /// Writers that race for a slot have different digests.
    fn key(&self, slot: Slot, digest: &[u8], number: usize) -> String {
        format!("{}/{}/{number}", self.start(slot), hex::encode(digest))
    }

    /// Returns the puts of the first few, for the transaction that takes the slot. The others are put now, if the
    /// slot `is_open` still, since nothing might delete them otherwise.
    pub async fn put(
        &self,
        home: &Home,
        slot: Slot,
        digest: &[u8],
        bytes: Bytes,
        is_open: Compare,
    ) -> Result<Vec<Operation>> {
        let put = |(number, piece)| Operation::put(&self.key(slot, digest, number), bytes.slice_ref(piece));
        let mut puts = Vec::from_iter(bytes.chunks(PIECE_BYTES).enumerate().map(put));
        while puts.len() > PIECES_AT_ONCE {
            let success = puts.split_off(puts.len() - PIECES_AT_ONCE);
            home.transact(Transaction { compare: vec![is_open.clone()], success, failure: Vec::new() })
                .await?;
        }
        Ok(puts)
    }

    pub async fn get(&self, home: &Home, slot: Slot, digest: &[u8], count: usize) -> Result<Bytes> {
        let get = |key: String| async move {
            let look = Transaction { success: vec![Operation::get(&key)], ..Transaction::default() };
            home.transact(look).await?.value(&key).ok_or_else(|| Error::new(Kind::NotFound, key, "not found"))
        };
        let gets = Vec::from_iter((0..count).map(|number| get(self.key(slot, digest, number))));
        let pieces: Vec<Bytes> = stream::iter(gets).buffered(PIECES_AT_ONCE).try_collect().await?;
        Ok(pieces.concat().into())
    }

    /// Deletes what the snapshot at this index replaces, with the entries that lost their races.
    pub fn trim(&self, index: u64) -> [Operation; 2] {
        [(Slot::Record(0), Slot::Record(index.saturating_add(1))), (Slot::Snapshot(0), Slot::Snapshot(index))]
            .map(|(first, kept)| Operation::delete(&self.start(first), &self.start(kept)))
    }
}

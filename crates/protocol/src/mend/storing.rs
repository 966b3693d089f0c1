//! Reading the old checkpoint's snapshots, and packing the new one's pieces into objects.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use bytes::Bytes;
use kahn_network::ProcessId;

use crate::checkpoint::{self, Piece, PieceEntry, Snapshot, TokenSpan};
use crate::ledger::{Checkpoint, Extent};

const OBJECT_BYTES: usize = 8 << 20;

/// A checkpoint that is to take the place of another. It is numbered alike, so the next one deletes the objects of both.
pub struct Packer {
    prefix: String,
    /// The new manifest so far.
    pub entries: Vec<PieceEntry>,
    open: Vec<u8>,
    objects: usize,
}

impl Packer {
    /// No other packer for this job may have had the number `unique`.
    pub fn new(folder: &str, old: &Checkpoint, unique: u64) -> Self {
        let prefix =
            format!("{folder}/checkpoints/{}-{}{}{unique:016x}", old.run, old.number, checkpoint::MEND);
        Self { prefix, entries: vec![], open: vec![], objects: 0 }
    }

    /// Returns an object to store, if that fills one.
    pub fn add(
        &mut self,
        process: ProcessId,
        tokens: Option<TokenSpan>,
        piece: &Piece,
    ) -> Option<(String, Bytes)> {
        let extent = self.append(&piece.encode().concat());
        self.entries.push(PieceEntry { process, tokens, extent });
        (self.open.len() >= OBJECT_BYTES).then(|| self.close())
    }

    /// As [`Packer::add`], for the stored tokens of a [moved](super::Carried::Moved) entry.
    pub fn add_moved(&mut self, entry: &PieceEntry, stored: &Bytes) -> Result<Option<(String, Bytes)>> {
        let (Piece::Tokens { first, batch, .. }, Some(span)) = (Piece::decode(stored)?, &entry.tokens) else {
            bail!("a snapshot is listed as tokens")
        };
        Ok(self.add(
            entry.process,
            Some(span.clone()),
            &Piece::Tokens { channel: span.channel, first, batch },
        ))
    }

    /// The last object to store, and the checkpoint.
    pub fn finish(mut self, old: &Checkpoint) -> ((String, Bytes), Checkpoint) {
        let manifests = vec![self.append(&checkpoint::encode_manifest(&self.entries))];
        (self.close(), Checkpoint { manifests, ..old.clone() })
    }

    fn append(&mut self, bytes: &[u8]) -> Extent {
        let start = self.open.len() as u64;
        self.open.extend_from_slice(bytes);
        Extent { range: start..self.open.len() as u64, ..Extent::whole(self.name(), bytes) }
    }

    fn name(&self) -> String {
        format!("{}-{}", self.prefix, self.objects)
    }

    fn close(&mut self) -> (String, Bytes) {
        let object = (self.name(), std::mem::take(&mut self.open).into());
        self.objects += 1;
        object
    }
}

/// Each process's snapshot, from the stored bytes of its entries in their order. A large one has several.
pub fn snapshots(
    parts: impl IntoIterator<Item = (ProcessId, Bytes)>,
) -> Result<BTreeMap<ProcessId, Snapshot>> {
    let mut stored = BTreeMap::<_, Vec<u8>>::new();
    parts
        .into_iter()
        .for_each(|(process, bytes)| stored.entry(process).or_default().extend_from_slice(&bytes));
    let decode = |(process, bytes): (_, Vec<u8>)| match Piece::decode(&bytes.into())? {
        Piece::Snapshot(snapshot) => Ok((process, snapshot)),
        Piece::Tokens { .. } => bail!("tokens are listed as a snapshot"),
    };
    stored.into_iter().map(decode).collect()
}

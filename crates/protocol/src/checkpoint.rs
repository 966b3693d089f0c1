//! The stored form of a checkpoint.
//!
//! Each worker writes its pieces back to back into objects. The last starts with a manifest that says where they are.
//! Every piece and manifest starts with the format's version, and has a CRC-32 in the extent that names it.
//!
//! A snapshot has a checksum for each port: a sum of XXH3 hashes of tokens, each seeded with its index. An older one
//! without them is restored unchecked. A large state may lie in objects of earlier checkpoints, and a live or mended
//! job has each of those again as `NAME-twin`. A merged manifest, `RUN-CHECKPOINT-all`, is followed by the run's
//! workers and seats.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use kahn_network::{ChannelId, ProcessId};
use kahn_process::Buffer;
use kahn_process::engine::{Batch, Ending};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::ledger::{Extent, SinkPosition};

/// The version of the format of pieces, and of manifests that say nothing of [shared](Shared) tokens.
pub const CHECKPOINT_VERSION: u8 = 1;
/// That of the other manifests.
const SHARING_VERSION: u8 = 2;

/// A process at one of its firing boundaries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Snapshot {
    /// Set if it will never fire again, in which case it has no state.
    pub ending: Option<Ending>,
    /// By port.
    pub inputs: Vec<PortSnapshot>,
    /// By port.
    pub outputs: Vec<PortSnapshot>,
    /// For a sink: how much it has written.
    pub written: SinkPosition,
    /// It has never run: a mend has added it, in the middle of its streams.
    #[serde(skip)]
    pub is_first: bool,
    /// The serialized state, which is stored after the rest.
    #[serde(skip)]
    pub state: Bytes,
}

impl Snapshot {
    /// How far its process had come, as changes of its settings count that.
    pub fn position_in(&self, schedule: &kahn_process::Schedule) -> u64 {
        let read =
            schedule.counted(&self.inputs).iter().map(|port| port.position).reduce(u64::saturating_add);
        read.or(self.outputs.first().map(|port| port.position)).unwrap_or(0)
    }
}

/// One port in a [`Snapshot`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct PortSnapshot {
    /// The index of the next token to be read or written.
    pub position: u64,
    /// The share to which this end's queue had grown, or 0.
    pub grown_share: u64,
    /// This port's part of the checksum of what its channel's reader is ahead by, if it is known.
    #[serde(skip)]
    pub checksum: Option<u64>,
    /// For an input that is closed, whose position is `u64::MAX`: the tokens that it had read, or `u64::MAX` if that is unknown.
    #[serde(skip)]
    pub closed_at: u64,
    /// For an input whose end it has found: the most that it had then written to its first output. A stop needs that.
    #[serde(skip)]
    pub written_at_end: Option<u64>,
}

/// A part of a checkpoint that belongs to one process.
#[derive(Debug)]
pub enum Piece {
    /// The process itself.
    Snapshot(Snapshot),
    /// Tokens that its writer had written and its reader had not read.
    Tokens {
        /// Their channel.
        channel: ChannelId,
        /// The index of the first.
        first: u64,
        /// The tokens. The long ones are stored after the rest.
        batch: Batch,
    },
}

/// A [`Piece`] as it is stored.
#[derive(Serialize, Deserialize)]
enum Stored<C, B> {
    /// No longer written.
    Snapshot(C),
    Tokens {
        channel: ChannelId,
        first: u64,
        batch: B,
    },
    /// With the checksums of its inputs and then of its outputs.
    CheckedSnapshot(C, Vec<Option<u64>>),
    /// The same, for one that [has never run](Snapshot::is_first).
    FirstSnapshot(C, Vec<Option<u64>>),
    /// The same, for one that has closed an input, with [where each was closed](PortSnapshot::closed_at).
    ClosedSnapshot(C, Vec<Option<u64>>, Vec<u64>),
    /// The same, for one that goes on after an input's end, with [what it had then written](PortSnapshot::written_at_end).
    OutlastingSnapshot(C, Vec<Option<u64>>, Vec<u64>, Vec<Option<u64>>),
}

impl Piece {
    /// The stored bytes, which share the state and the long tokens instead of copying them.
    pub fn encode(&self) -> Vec<Bytes> {
        match self {
            Piece::Snapshot(snapshot) => {
                let checksums =
                    snapshot.inputs.iter().chain(&snapshot.outputs).map(|port| port.checksum).collect();
                let closed_at = || snapshot.inputs.iter().map(|port| port.closed_at).collect();
                let written_at_end = || snapshot.inputs.iter().map(|port| port.written_at_end);
                let stored = if snapshot.is_first {
                    Stored::<_, &Batch>::FirstSnapshot(snapshot, checksums)
                } else if snapshot.ending.is_none() && written_at_end().any(|written| written.is_some()) {
                    Stored::OutlastingSnapshot(snapshot, checksums, closed_at(), written_at_end().collect())
                } else if snapshot.inputs.iter().any(|port| port.position == u64::MAX || port.closed_at > 0) {
                    Stored::ClosedSnapshot(snapshot, checksums, closed_at())
                } else {
                    Stored::CheckedSnapshot(snapshot, checksums)
                };
                vec![encode(&stored), snapshot.state.clone()]
            }
            &Piece::Tokens { channel, first, ref batch } => {
                let head = encode(&Stored::<&Snapshot, _>::Tokens { channel, first, batch });
                [head].into_iter().chain(batch.long_tokens().iter().cloned().map(Bytes::from_owner)).collect()
            }
        }
    }

    /// Reads a stored piece.
    pub fn decode(bytes: &Bytes) -> Result<Self> {
        let (mut stored, mut rest) = decode::<Stored<Snapshot, Batch>>(bytes)?;
        match &mut stored {
            Stored::ClosedSnapshot(snapshot, _, closed_at) => {
                snapshot.inputs.iter_mut().zip(closed_at).for_each(|(port, at)| port.closed_at = *at)
            }
            Stored::OutlastingSnapshot(snapshot, _, closed_at, written_at_end) => {
                for (port, (at, written)) in
                    snapshot.inputs.iter_mut().zip(closed_at.iter().zip(written_at_end))
                {
                    (port.closed_at, port.written_at_end) = (*at, *written);
                }
            }
            Stored::Snapshot(snapshot) | Stored::CheckedSnapshot(snapshot, _) => {
                let closed = snapshot.inputs.iter_mut().filter(|port| port.position == u64::MAX);
                closed.for_each(|port| port.closed_at = u64::MAX)
            }
            _ => {}
        }
        let is_first = matches!(stored, Stored::FirstSnapshot(..));
        let mut piece = match stored {
            Stored::Snapshot(snapshot) => Piece::Snapshot(snapshot),
            Stored::Tokens { channel, first, batch } => Piece::Tokens { channel, first, batch },
            Stored::CheckedSnapshot(mut snapshot, checksums)
            | Stored::ClosedSnapshot(mut snapshot, checksums, _)
            | Stored::OutlastingSnapshot(mut snapshot, checksums, ..)
            | Stored::FirstSnapshot(mut snapshot, checksums) => {
                snapshot.is_first = is_first;
                let ports = snapshot.inputs.iter_mut().chain(&mut snapshot.outputs);
                ports.zip(checksums).for_each(|(port, checksum)| port.checksum = checksum);
                Piece::Snapshot(snapshot)
            }
        };
        match &mut piece {
            Piece::Snapshot(snapshot) => snapshot.state = bytes.slice_ref(rest),
            Piece::Tokens { batch, .. } => {
                let long =
                    batch.long_token_lengths().map(|len| rest.split_off(..len).map(Buffer::from_bytes));
                let long = long.collect::<Option<_>>().context("saved tokens are cut short")?;
                ensure!(batch.attach(long), "saved tokens do not match their lengths");
            }
        }
        Ok(piece)
    }
}

/// Which tokens a piece holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TokenSpan {
    /// Their channel.
    pub channel: ChannelId,
    /// Their indexes.
    pub indexes: Range<u64>,
    /// Their weight in a queue.
    pub weight: u64,
    /// Those that are known to be shared.
    pub shared: Box<[Shared]>,
}

/// Long tokens of one length in a piece, whose memory other queues shared. Within a checkpoint, tokens with the same
/// number are equal.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shared {
    /// Their numbers.
    pub numbers: Range<u64>,
    /// The length of each.
    pub length: u32,
}

/// One line of a manifest.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PieceEntry {
    /// The process that it is restored with.
    pub process: ProcessId,
    /// `None` for the process's snapshot. A large one has several lines, whose bytes follow each other.
    pub tokens: Option<TokenSpan>,
    /// Where it is. A backlog that has not moved stays where an earlier checkpoint put it.
    pub extent: Extent,
}

/// A [`PieceEntry`] as it is stored. What all the lines share follows them, if anything.
type Line<E> = (ProcessId, Option<(ChannelId, Range<u64>, u64)>, E);

/// The stored form of a manifest.
pub fn encode_manifest(entries: &[PieceEntry]) -> Vec<u8> {
    let lines = Vec::from_iter(entries.iter().map(|PieceEntry { process, tokens, extent }| -> Line<_> {
        (*process, tokens.as_ref().map(|span| (span.channel, span.indexes.clone(), span.weight)), extent)
    }));
    let shared = Vec::from_iter(entries.iter().flat_map(|entry| &entry.tokens).map(|span| &span.shared));
    match shared.iter().all(|shared| shared.is_empty()) {
        true => postcard::to_extend(&lines, vec![CHECKPOINT_VERSION]),
        false => postcard::to_extend(&(lines, shared), vec![SHARING_VERSION]),
    }
    .expect("a vector has room")
}

/// A stored manifest, and the bytes after it.
pub fn decode_manifest(bytes: &[u8]) -> Result<(Vec<PieceEntry>, &[u8])> {
    let ((lines, shared), rest): ((Vec<Line<Extent>>, Vec<_>), _) = match bytes {
        [SHARING_VERSION, rest @ ..] => postcard::take_from_bytes(rest)?,
        _ => decode(bytes).map(|(lines, rest)| ((lines, vec![]), rest))?,
    };
    let mut shared = shared.into_iter();
    let mut span = |(channel, indexes, weight)| TokenSpan {
        channel,
        indexes,
        weight,
        shared: shared.next().unwrap_or_default(),
    };
    let entry =
        |(process, tokens, extent): Line<_>| PieceEntry { process, tokens: tokens.map(&mut span), extent };
    Ok((lines.into_iter().map(entry).collect(), rest))
}

/// Completes a manifest's lines. A piece that names no object is in the manifest's own, and its range counts from
/// the manifest's end, because neither place is known until the object is stored.
pub fn locate(entries: &mut [PieceEntry], manifest: &Extent) {
    for Extent { object, range, .. } in entries.iter_mut().map(|entry| &mut entry.extent) {
        if object.is_empty() {
            object.clone_from(&manifest.object);
            *range = manifest.range.end + range.start..manifest.range.end + range.end;
        }
    }
}

/// The run and the number of the checkpoint that wrote an object.
pub fn writer_of(object: &str) -> Option<(u64, u64)> {
    let file = object.rsplit_once("/checkpoints/").map_or(object, |(_, file)| file);
    let mut numbers = file.split('-').map(|number| number.parse().ok());
    numbers.next().flatten().zip(numbers.next().flatten())
}

/// What follows the run and the number in the name of an object that a mend has written.
pub(crate) const MEND: &str = "-mend-";

/// Whether a mend has written this object. Its checkpoint has no spare one, so all of its objects get twins.
pub fn is_of_mend(object: &str) -> bool {
    object.rsplit_once("/checkpoints/").is_some_and(|(_, file)| file.contains(MEND))
}

/// Where an object that two checkpoints share is stored a second time, if their job cannot replay.
pub fn twin_of(object: &str) -> String {
    format!("{object}-twin")
}

/// A value as it is stored.
fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_extend(value, vec![CHECKPOINT_VERSION]).expect("a vector has room").into()
}

/// A stored value, and the bytes after it.
fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8])> {
    let (&version, rest) = bytes.split_first().context("a part of the checkpoint is empty")?;
    ensure!(version == CHECKPOINT_VERSION, "the checkpoint has format {version}, which needs a newer kahn");
    Ok(postcard::take_from_bytes(rest)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_manifest_keeps_what_is_shared_and_is_as_of_old_without_that() {
        let extent = Extent { object: "o".into(), range: 1..2, crc: 3 };
        let with = |shared: Vec<_>| {
            let span = TokenSpan { channel: 5, indexes: 6..7, weight: 8, shared: shared.into() };
            [None, Some(span)].map(|tokens| PieceEntry { process: 4, tokens, extent: extent.clone() })
        };
        let old = b"\x01\x02\x04\x00\x01o\x01\x02\x03\x04\x01\x05\x06\x07\x08\x01o\x01\x02\x03";
        assert_eq!(encode_manifest(&with(vec![])), old);
        for entries in [with(vec![]), with(vec![Shared { numbers: 9..10, length: 2000 }])] {
            let stored = [&encode_manifest(&entries)[..], b"layout"].concat();
            let (read, rest) = decode_manifest(&stored).unwrap();
            assert_eq!((format!("{read:?}"), rest), (format!("{entries:?}"), &b"layout"[..]));
        }
    }
}

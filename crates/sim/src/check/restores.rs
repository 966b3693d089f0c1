//! A light checkpoint is right when it is committed, and a run restores exactly the bytes of one checkpoint.

use std::collections::BTreeMap;

use bytes::Bytes;
use kahn_network::ProcessId;
use kahn_protocol::checkpoint::Piece;
use kahn_protocol::ledger::{LightCheckpoint, RunId};
use kahn_protocol::light::Home;
use kahn_protocol::time::Time;

use super::Checker;

/// Each list of checksums is of pieces, and is sorted before it is compared.
#[derive(Default)]
pub(super) struct Restores {
    /// The pieces of light checkpoints that may yet be committed, as their shards reported them.
    reported: BTreeMap<(RunId, u64), Vec<(ProcessId, Bytes)>>,
    light: Vec<u32>,
    earlier_light: Vec<u32>,
    pub durable: Vec<u32>,
    restored: BTreeMap<RunId, Vec<u32>>,
}

pub(super) fn checksum(piece: &Piece) -> u32 {
    crc32fast::hash(&piece.encode().concat())
}

impl Checker<'_> {
    pub fn note_reported(&mut self, run: RunId, home: Home, number: u64, process: ProcessId, piece: &Piece) {
        if home == Home::Light {
            let bytes = piece.encode().concat().into();
            self.restores.reported.entry((run, number)).or_default().push((process, bytes));
        }
        let (Piece::Snapshot(snapshot), outputs) = (piece, &self.graphs[&run].process(process).outputs)
        else {
            return;
        };
        let mut ports = outputs.iter().zip(&snapshot.outputs);
        let is_older = ports.any(|(&channel, port)| {
            port.position + 8 < self.runs[&run].channels[channel as usize].ends[0].pushed
        });
        self.tally.add(
            if home == Home::Light { "older snapshots: light" } else { "older snapshots: durable" },
            is_older.into(),
        );
    }

    pub fn note_restored(&mut self, run: RunId, piece: &Piece) {
        self.restores.restored.entry(run).or_default().push(checksum(piece));
    }

    pub(super) fn check_light(&mut self, now: Time, light: &LightCheckpoint) {
        let id = (light.run, light.number);
        let reported = self.restores.reported.remove(&id).expect("a light checkpoint has pieces");
        self.restores.reported.retain(|&other, _| other > id);
        self.shortages.note_light(now, reported.iter().map(|(_, bytes)| bytes.len() as u64));
        let decode =
            |(process, bytes): &(_, Bytes)| (*process, Piece::decode(bytes).expect("a piece can be read"));
        let pieces: Vec<_> = reported.iter().map(decode).collect();
        self.restores.earlier_light = std::mem::take(&mut self.restores.light);
        self.restores.light = pieces.iter().map(|(_, piece)| checksum(piece)).collect();
        let snapshots = self.check_pieces(pieces);
        self.check_setting_bounds(&snapshots);
        let is_ahead =
            self.job().sinks.iter().any(|(id, sink)| snapshots[id].written.bytes > sink.position.bytes);
        self.tally.add("light checkpoints", 1);
        self.tally.add("light checkpoints with unsaved output", is_ahead.into());
    }

    /// The job's run has started.
    pub(super) fn check_restored(&mut self) {
        let (run, has_light) = (self.job().run, self.job().light.is_some());
        let has_durable = self.job().checkpoint.is_some();
        let has_earlier = self.job().earlier_light.is_some();
        let Restores { light, earlier_light, durable, restored, .. } = &mut self.restores;
        let mut restored = restored.remove(&run).unwrap_or_default();
        [&mut *light, earlier_light, durable, &mut restored]
            .into_iter()
            .for_each(|checksums| checksums.sort_unstable());
        let is_light = has_light && restored == *light;
        let is_durable = if has_durable { restored == *durable } else { restored.is_empty() };
        let is_earlier = has_earlier && !is_light && restored == *earlier_light;
        self.tally.add("restores of the light checkpoint before the last", is_earlier.into());
        if !(is_light || is_earlier || is_durable) {
            self.check_restored_floors(run);
        }
        self.tally.add("restores of light checkpoints", is_light.into());
        self.tally.add("restores that had lost a light part", (has_light && !is_light).into());
    }
}

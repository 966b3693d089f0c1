//! A run restores exactly the bytes of the durable checkpoint, or of one run's floors.

use std::collections::BTreeMap;

use kahn_network::ProcessId;
use kahn_protocol::checkpoint::Piece;
use kahn_protocol::ledger::RunId;

use super::Checker;

/// Each list of checksums is of pieces, and is sorted before it is compared.
#[derive(Default)]
pub(super) struct Restores {
    pub durable: Vec<u32>,
    restored: BTreeMap<RunId, Vec<u32>>,
}

pub(super) fn checksum(piece: &Piece) -> u32 {
    crc32fast::hash(&piece.encode().concat())
}

impl Checker<'_> {
    pub fn note_reported(&mut self, run: RunId, process: ProcessId, piece: &Piece) {
        let (Piece::Snapshot(snapshot), outputs) = (piece, &self.graphs[&run].process(process).outputs)
        else {
            return;
        };
        let mut ports = outputs.iter().zip(&snapshot.outputs);
        let is_older = ports.any(|(&channel, port)| {
            port.position + 8 < self.runs[&run].channels[channel as usize].ends[0].pushed
        });
        self.tally.add("older snapshots", is_older.into());
    }

    pub fn note_restored(&mut self, run: RunId, piece: &Piece) {
        self.restores.restored.entry(run).or_default().push(checksum(piece));
    }

    /// The job's run has started.
    pub(super) fn check_restored(&mut self) {
        let (run, has_durable) = (self.job().run, self.job().checkpoint.is_some());
        let follows_clock = self.job().is_paced || !self.job().submission.live_sources.is_empty();
        let floors = self.job().floors.range(..run).next().map(|(&run, _)| run).filter(|_| follows_clock);
        let Restores { durable, restored } = &mut self.restores;
        let mut restored = restored.remove(&run).unwrap_or_default();
        [&mut *durable, &mut restored].into_iter().for_each(|checksums| checksums.sort_unstable());
        let is_durable = if has_durable { restored == *durable } else { restored.is_empty() };
        if !is_durable {
            self.check_restored_floors(run);
        } else if let Some(last) = floors {
            self.note_floors_unused(last);
        }
        self.tally.add("restarts", (self.job().started_run > 0).into());
        self.tally.add("restores that had lost a floor", (floors.is_some() && is_durable).into());
    }
}

//! The lists of a checkpoint's pieces, which a new leader must read before anything runs.
//!
//! Hundreds take too long to fetch. So the leader stores a large checkpoint's as one, followed by where the
//! processes sat, and commits the checkpoint again with that. Nothing waits for it.

use anyhow::Result;
use kahn_protocol::checkpoint::{self, PieceEntry};
use kahn_protocol::ledger::{Checkpoint, Extent, RunChange};

use super::job::{Context, Driver, Fetching, Phase};
use crate::io::Request;

const FEWEST_MERGED: usize = 16;

impl Driver {
    /// The run is in the log, so the checkpoint that it starts from is settled.
    pub fn gather_checkpoint(&mut self, context: &mut Context) {
        let job = self.job(context);
        // A job whose sinks have all ended needs no checkpoint, and may have lost it already.
        let checkpoint =
            job.checkpoint.as_ref().filter(|_| job.sinks.values().any(|sink| sink.ending.is_none()));
        let (manifests, pieces) = match checkpoint {
            Some(last) if (last.run, last.wave) == self.known_pieces.0 => {
                (vec![], self.known_pieces.1.clone())
            }
            Some(last) => (last.manifests.clone(), vec![]),
            None => (vec![], vec![]),
        };
        self.phase = Phase::Gathering { manifests: manifests.len(), pieces, tried_at: None };
        manifests.into_iter().for_each(|manifest| self.fetch(context, manifest, Fetching::Manifest));
    }

    /// A checkpoint of this run has just been committed.
    pub fn merge_manifests(&self, context: &mut Context) {
        let (Phase::Placed(placed), Some(last)) = (&self.phase, &self.job(context).checkpoint) else {
            return;
        };
        if last.manifests.len() < FEWEST_MERGED
            || !self.is_newest(last)
            || self.is_fetching(context, |fetching| matches!(fetching, Fetching::Merger(_)))
        {
            return;
        }
        let name = format!("{}/checkpoints/{}-{}-all", self.folder, last.run, last.wave);
        let bytes = checkpoint::encode(&(&self.known_pieces.1, placed.seating()));
        let merged = Checkpoint {
            manifests: vec![Extent::whole(name.clone(), &bytes)],
            fed: last.fed.clone(),
            ..*last
        };
        let request = Request::Put { name, chunks: vec![bytes] };
        self.ask(context, request, Fetching::Merger(merged));
    }

    pub fn commit_merger(&self, context: &mut Context, merged: Checkpoint) {
        if self.is_placed() && self.is_newest(&merged) {
            self.commit(context, RunChange::Checkpoint(merged));
        }
    }

    /// Whether it is of this run, and no later one is on its way into the log.
    fn is_newest(&self, checkpoint: &Checkpoint) -> bool {
        checkpoint.run == self.run && (checkpoint.run, checkpoint.wave) == self.known_pieces.0
    }

    pub fn take_manifest(&mut self, bytes: &[u8]) -> Result<()> {
        let Phase::Gathering { manifests, pieces, .. } = &mut self.phase else { return Ok(()) };
        let (entries, seating) = checkpoint::decode::<Vec<PieceEntry>>(bytes)?;
        pieces.extend(entries);
        *manifests -= 1;
        if !seating.is_empty() && self.last_seating.0.is_empty() {
            self.last_seating = postcard::from_bytes(seating)?;
        }
        if *manifests == 0 {
            tracing::debug!("the manifests of {} are read", self.name);
        }
        Ok(())
    }
}

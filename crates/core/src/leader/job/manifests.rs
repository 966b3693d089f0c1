//! The list of a checkpoint's pieces, which a run is planned from.
//!
//! The leader that gathers a checkpoint has the list already. For the next leader it stores all the workers'
//! manifests as one, followed by the run's layout, and commits the checkpoint again with that. Nothing waits for it.

use std::collections::BTreeSet;

use anyhow::Result;
use kahn_protocol::checkpoint::{self, PieceEntry};
use kahn_protocol::ledger::{Checkpoint, Extent, RunChange, RunId};

use super::reads::Reads;
use super::roster::Layout;
use super::twins::{Twins, with_twins};
use super::wait::Wait;
use crate::io::{Io, Reply, Request, Requests, Ticket};
use crate::leader::scope::Scope;

/// A checkpoint's run and number.
type Id = (RunId, u64);

#[derive(Default)]
pub(super) struct Manifests {
    /// The pieces of the committed checkpoint, once `reads` is done. No checkpoint has none.
    known: (Id, Vec<PieceEntry>),
    /// Those of a later one that is on its way into the log.
    next: Option<(Id, Vec<PieceEntry>)>,
    /// Where the processes were when a checkpoint that was read had been taken.
    pub layout: Option<Layout>,
    reads: Reads,
    /// Why the checkpoint cannot be read. That matters only if there are no floors.
    pub damage: Option<String>,
    /// The store has only just said so.
    pub is_damage_new: bool,
    merges: Requests<Checkpoint>,
    pub twins: Twins,
}

impl Manifests {
    pub fn owns(&self, ticket: Ticket) -> bool {
        self.reads.owns(ticket) || self.merges.owns(ticket) || self.twins.owns(ticket)
    }

    pub fn cancel(&mut self, io: &mut Io) {
        if self.pieces().is_none() {
            self.forget(io);
        }
        self.merges.cancel(io, |_| true);
        self.twins.cancel(io);
    }

    pub fn forget(&mut self, io: &mut Io) {
        (self.known, self.damage) = Default::default();
        self.reads.cancel(io);
    }

    pub fn pieces(&self) -> Option<&[PieceEntry]> {
        (self.reads.is_done() && self.damage.is_none()).then_some(&self.known.1)
    }

    /// The objects that a checkpoint needs, if it is the one whose pieces are known.
    pub fn objects_of(&self, checkpoint: &Checkpoint) -> Option<BTreeSet<String>> {
        let pieces = self.pieces().filter(|_| self.known.0 == (checkpoint.run, checkpoint.number))?;
        let extents = pieces.iter().map(|piece| &piece.extent).chain(&checkpoint.manifests);
        Some(with_twins(extents.map(|extent| extent.object.clone()).collect()))
    }

    pub fn advance(&mut self, io: &mut Io) -> Option<Wait> {
        self.merges.retry(io);
        self.reads.advance(io)
    }

    /// A new run is in the log, so the checkpoint that it starts from is settled.
    pub fn gather(&mut self, scope: &mut Scope) {
        self.cancel(scope.io);
        // A job whose sinks have all ended needs no checkpoint, and may have lost it already.
        let is_needed = scope.job.sinks.values().any(|sink| sink.ending.is_none());
        let last = scope.job.checkpoint.as_ref().filter(|_| is_needed);
        let id = last.map_or((0, 0), |last| (last.run, last.number));
        if let Some(next) = self.next.take().filter(|(next, _)| *next == id) {
            self.known = next;
        } else if self.known.0 != id {
            self.known = (id, vec![]);
            last.iter()
                .flat_map(|last| &last.manifests)
                .for_each(|manifest| self.reads.ask(scope.io, manifest.clone()));
        }
    }

    pub fn note_complete(&mut self, id: Id, pieces: Vec<PieceEntry>) {
        self.next = Some((id, pieces));
    }

    /// The checkpoint that was last complete is now in the log.
    pub fn note_committed(&mut self, scope: &mut Scope, layout: &Layout) {
        self.known = self.next.take().expect("a checkpoint is complete before it is committed");
        let Some(last) = &scope.job.checkpoint else { return };
        assert_eq!(self.known.0, (last.run, last.number), "one checkpoint is taken at a time");
        if last.manifests.len() > 1 && self.merges.pending().next().is_none() {
            let name =
                format!("{}/checkpoints/{}-{}-all", scope.job.submission.folder, last.run, last.number);
            let bytes = postcard::to_extend(layout, checkpoint::encode_manifest(&self.known.1));
            let bytes = bytes::Bytes::from(bytes.expect("a vector has room"));
            let merged = Checkpoint { manifests: vec![Extent::whole(name.clone(), &bytes)], ..last.clone() };
            self.merges.ask(scope.io, Request::Put { name, chunks: vec![bytes], gatherer: None }, merged);
        }
    }

    /// An error means that the checkpoint cannot be read.
    pub fn take_answer(
        &mut self,
        scope: &mut Scope,
        ticket: Ticket,
        result: Result<Reply, String>,
    ) -> Result<()> {
        if self.twins.owns(ticket) {
            self.twins.take_answer(scope.io, ticket, result);
        } else if self.merges.owns(ticket) {
            if let Some((merged, Reply::Done)) = self.merges.answer(scope.io, ticket, result)
                && self.next.is_none()
                && (merged.run, merged.number) == self.known.0
            {
                scope.commit(RunChange::Checkpoint(merged));
            }
        } else if let Some(read) = self.reads.take_answer(scope.io, ticket, result) {
            let (extent, bytes) = read?;
            let (mut entries, layout) = checkpoint::decode_manifest(&bytes)?;
            checkpoint::locate(&mut entries, &extent);
            self.known.1.extend(entries);
            if !layout.is_empty() {
                self.layout = Some(postcard::from_bytes(layout)?);
            }
        }
        Ok(())
    }
}

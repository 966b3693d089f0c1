//! Choosing the survivors of a failure that need not go back to the checkpoint.

use std::collections::{BTreeMap, BTreeSet};

use kahn_network::{Graph, ProcessId};
use kahn_process::Role;

use crate::checkpoint::PieceEntry;
use crate::io::Link;
use crate::ledger::{Extent, Job, RunId};
use crate::shard::Offer;
use crate::time::Time;

/// What the workers of a run that lost one have offered.
pub(super) struct Salvage {
    pub run: RunId,
    pub awaited: BTreeSet<Link>,
    pub began: Time,
    pub offers: BTreeMap<ProcessId, (Link, Offer)>,
}

impl Salvage {
    /// Returns the pieces to restore, and the index in `links` of each process that carries on.
    pub fn choose(
        &self,
        job: &Job,
        graph: &Graph,
        saved: &[PieceEntry],
        links: &[Link],
    ) -> (Vec<PieceEntry>, BTreeMap<ProcessId, usize>) {
        let wave = job.checkpoint.as_ref().filter(|last| last.run == self.run).map_or(0, |last| last.wave);
        let worker: BTreeMap<Link, usize> = links.iter().copied().zip(0..).collect();
        let is_usable = |id: ProcessId, offer: &Offer| {
            graph.processes[id as usize].role != Role::Sink || offer.written <= job.sinks[&id].position.bytes
        };
        let mut fresh: BTreeMap<ProcessId, usize> = (self.offers.iter())
            .filter(|(id, (_, offer))| is_usable(**id, offer))
            .filter_map(|(&id, (link, _))| Some((id, *worker.get(link)?)))
            .collect();
        let read = |fresh: &BTreeMap<_, _>, id| {
            let channel = graph.channel(id);
            fresh
                .contains_key(&channel.reader)
                .then(|| self.offers[&channel.reader].1.inputs[channel.reader_port as usize])
        };
        let mut doubtful: Vec<ProcessId> = fresh.keys().copied().collect();
        while let Some(id) = doubtful.pop() {
            let process = &graph.processes[id as usize];
            let can_serve = |(&channel, &(position, since)): (_, &(u64, Option<u64>))| {
                since.is_some_and(|since| since <= wave)
                    || read(&fresh, channel).is_some_and(|read| read >= position)
            };
            if fresh.contains_key(&id)
                && !process.outputs.iter().zip(&self.offers[&id].1.outputs).all(can_serve)
            {
                fresh.remove(&id);
                doubtful.extend(process.inputs.iter().map(|&input| graph.channel(input).writer));
            }
        }
        let is_needed = |piece: &PieceEntry| {
            piece
                .tokens
                .as_ref()
                .is_none_or(|span| read(&fresh, span.channel).is_none_or(|read| span.indexes.end > read))
        };
        let mut pieces: Vec<PieceEntry> = (saved.iter())
            .filter(|piece| piece.tokens.is_some() || !fresh.contains_key(&piece.process))
            .cloned()
            .collect();
        for &process in fresh.keys() {
            pieces.extend((0..).zip(&self.offers[&process].1.pieces).map(|(index, tokens)| PieceEntry {
                process,
                tokens: tokens.clone(),
                extent: Extent { object: String::new(), range: index..index, crc: 0 },
            }));
        }
        pieces.retain(is_needed);
        (pieces, fresh)
    }
}

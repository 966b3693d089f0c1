//! Letting a new job read doubted samples for which the operator has since vouched.
//!
//! A released block never changes, and a replay must read what its first run did. So those samples are copied to the
//! job's folder as it is bound, and are laid over the blocks that it reads.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use kahn_journal::{Cluster, Reply, Request, Station};
use kahn_protocol::ledger::outside;
use kahn_store::ReadBack;
use serde::{Deserialize, Serialize};

use super::reading::Source;
use super::survey::CALLS_AT_ONCE;
use super::{Array, Binding};
use crate::replica::{decode, encode};

const OBJECT_BYTES: usize = 8 << 20;

/// Some bytes of an object.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stored {
    name: String,
    bytes: Range<u64>,
    checksum: u32,
}

/// Each station's pieces, by their ends. None overlaps another, or lies in two blocks.
#[derive(Default, Serialize, Deserialize)]
pub struct Index(BTreeMap<Station, BTreeMap<u64, Stored>>);

impl Index {
    fn pieces(&self, station: Station, within: Range<u64>) -> impl Iterator<Item = (Range<u64>, &Stored)> {
        let all = self.0.get(&station).into_iter().flat_map(move |it| it.range(within.start + 1..));
        let all = all.map(|(&end, it)| (end - (it.bytes.end - it.bytes.start)..end, it));
        all.take_while(move |(positions, _)| positions.start < within.end)
    }

    /// The runs of these positions that it lacks.
    pub fn lacks(&self, station: Station, [from, to]: [u64; 2]) -> Vec<[u64; 2]> {
        outside(
            &[[from, to]],
            &Vec::from_iter(self.pieces(station, from..to).map(|it| [it.0.start, it.0.end])),
        )
    }
}

/// What a listener was told is right, and how it judges each station now: see [`Reply::Accepted`].
type Answer = (SocketAddr, BTreeMap<Station, Vec<Range<u64>>>, BTreeMap<Station, Option<u64>>);

impl Array {
    pub(super) async fn ask_accepted(&self, workers: impl IntoIterator<Item = SocketAddr>) -> Vec<Answer> {
        let ask = |worker| async move {
            let Reply::Accepted(accepted, heard) = self.ask_holder(worker, Request::Accepted).await? else {
                return None;
            };
            Some((worker, accepted, heard))
        };
        let answers = stream::iter(Vec::from_iter(workers)).map(ask).buffer_unordered(CALLS_AT_ONCE);
        answers.collect::<Vec<_>>().await.into_iter().flatten().collect()
    }

    /// Stores the accepted samples that a binding reads, if the workers that answer have any. Returns their index.
    pub(super) async fn store_accepted(&self, folder: &str, binding: &Binding) -> Result<Option<Stored>> {
        let plan = self.log().await?.view().state.plan();
        let (rate, origin, mut index) = (binding.rate(), binding.origin(), Index::default());
        let is_stated = binding.stations.values().any(|it| plan.statements.contains_key(it));
        if !is_stated || rate.block(origin) > self.0.links.date() {
            return Ok(None);
        }
        let end = origin + binding.length.unwrap_or(u64::MAX / 4);
        for (worker, mut accepted, _) in self.ask_accepted(plan.machines).await {
            accepted.retain(|station, _| binding.stations.values().any(|it| it == station));
            for (station, runs) in accepted {
                for run in runs {
                    let mut pieces = Vec::<(u64, Bytes)>::new();
                    for [from, to] in index.lacks(station, [run.start.max(origin), run.end.min(end)]) {
                        let mut within = from..to;
                        let request = |within| Request::AcceptedAside { station, within };
                        while let Some(piece) = self.next_aside(worker, request, &mut within).await? {
                            pieces.push(piece);
                            if pieces.iter().map(|it| it.1.len()).sum::<usize>() >= OBJECT_BYTES {
                                index
                                    .0
                                    .entry(station)
                                    .or_default()
                                    .extend(self.store(folder, &mut pieces).await?);
                            }
                        }
                    }
                    if !pieces.is_empty() {
                        index.0.entry(station).or_default().extend(self.store(folder, &mut pieces).await?);
                    }
                }
            }
        }
        if index.0.is_empty() {
            return Ok(None);
        }
        Ok(self.store(folder, &mut vec![(0, encode(&index))]).await?.pop().map(|it| it.1))
    }

    /// Makes one object of some pieces, each with its position. Returns where they are, each with its end.
    async fn store(&self, folder: &str, pieces: &mut Vec<(u64, Bytes)>) -> Result<Vec<(u64, Stored)>> {
        let (name, chunks) =
            (format!("{folder}/accepted/piece"), pieces.iter().map(|it| it.1.clone()).collect());
        let (name, mut offset) = (self.0.links.store.put_unique(&name, chunks, ReadBack::Soon).await?, 0);
        let place = |(position, piece): (u64, Bytes)| {
            let length = piece.len() as u64;
            offset += length;
            let (name, bytes) = (name.clone(), offset - length..offset);
            (position + length, Stored { name, bytes, checksum: crc32fast::hash(&piece) })
        };
        Ok(pieces.drain(..).map(place).collect())
    }

    async fn load(&self, Stored { name, bytes, checksum }: &Stored) -> Result<Bytes> {
        let bytes = self.0.links.store.get_range(name, bytes.clone()).await?;
        ensure!(crc32fast::hash(&bytes) == *checksum, "{name} is damaged");
        Ok(bytes)
    }

    /// What a job reads in place of gaps.
    pub(super) async fn accepted(&self, folder: &str) -> Result<Arc<Index>> {
        let log = self.log().await?;
        let Some(stored) = log.view().state.accepted.get(folder).cloned() else { return Ok(Arc::default()) };
        let mut known = self.0.accepted.lock().await;
        known.retain(|folder, _| log.view().state.accepted.contains_key(folder));
        if !known.contains_key(folder) {
            known.insert(folder.into(), Arc::new(decode(&self.load(&stored).await?)?));
        }
        Ok(known[folder].clone())
    }

    /// The objects that hold those, each with a least length.
    pub(crate) async fn accepted_objects(&self, folder: &str) -> Result<Vec<(String, u64)>> {
        let index = self.accepted(folder).await?;
        Ok(index.0.values().flat_map(BTreeMap::values).map(|it| (it.name.clone(), it.bytes.end)).collect())
    }

    /// Lays accepted samples over the bytes that were read from a position on.
    pub(super) async fn with_accepted(
        &self,
        source: Source<'_>,
        start: u64,
        read: Vec<Bytes>,
    ) -> Result<Vec<Bytes>> {
        let (rate, end) = (source.binding.rate(), start + read.iter().map(|it| it.len() as u64).sum::<u64>());
        let mut pieces = Vec::from_iter(source.accepted.pieces(source.station, start..end));
        pieces.retain(|(it, _)| !source.holes.iter().any(|hole| hole.contains(&rate.block(it.start))));
        if pieces.is_empty() {
            return Ok(read);
        }
        let mut bytes = read.concat();
        for (positions, stored) in pieces {
            let (samples, first, last) =
                (self.load(stored).await?, positions.start.max(start), positions.end.min(end));
            let part = |origin: u64| (first - origin) as usize..(last - origin) as usize;
            bytes[part(start)].copy_from_slice(&samples[part(positions.start)]);
        }
        Ok(vec![bytes.into()])
    }
}

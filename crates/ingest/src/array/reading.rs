//! Reading a live source's bytes from the holders.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use kahn_journal::{Block, NoCopy, Reader, Station, find_lost};
use tokio::time::Instant;

use super::accepted::Index;
use super::bystander::Unnoticed;
use super::{AntennaMap, Array, Binding};
use crate::Lost;

const READS_AT_ONCE: usize = 4;
/// A change of holders is over sooner than this, so its errors are not passed on.
const RETRY_FOR: Duration = Duration::from_secs(4);

/// They all follow one map.
#[derive(Default)]
pub(super) struct Readers {
    map: Option<Arc<AntennaMap>>,
    of: HashMap<Station, Arc<Reader>>,
}

/// How one job reads one station.
#[derive(Clone, Copy)]
pub(super) struct Source<'a> {
    pub folder: &'a str,
    pub binding: &'a Binding,
    pub station: Station,
    /// See [`Halt`](super::halts::Halt).
    pub holes: &'a [Range<Block>],
    /// The blocks that are [in the store](super::backlog).
    pub moved: &'a Range<Block>,
    pub is_expendable: bool,
    pub accepted: &'a Index,
}

impl Array {
    /// Like [`Array::read`], but for a stream that has no cut.
    pub(super) async fn read_released(
        &self,
        source: Source<'_>,
        offset: u64,
        (least, most): (u64, u64),
        patience: Duration,
    ) -> Result<Option<(Vec<Bytes>, bool)>> {
        let Source { binding, station, .. } = source;
        let (rate, origin, length) =
            (binding.rate(), binding.origin(), binding.length.unwrap_or(u64::MAX / 4));
        let [start, enough, limit] =
            [0, least.min(most), most].map(|more| origin + offset.saturating_add(more).min(length));
        if start == limit {
            return Ok(Some((Vec::new(), offset >= length)));
        }
        let (reader, last_needed) = (self.reader(station).await?, rate.block(enough.max(start + 1) - 1));
        let Some(last) = self.await_block(source, &reader, last_needed, patience).await? else {
            return Ok(None);
        };
        // What else is released comes too, in whole tokens, so a source that is behind reads ahead in large steps.
        let released = reader.released(last_needed).max(source.moved.end).max(last_needed + 1);
        let released = rate.positions(released).start;
        let end = if released >= limit { limit } else { released - (released - start) % least.max(1) };
        let read = |block: Block| {
            let (reader, last) = (&reader, last.clone());
            async move {
                let samples = match block == last_needed {
                    true => Some(last),
                    false => self.await_block(source, reader, block, RETRY_FOR).await?,
                };
                let (positions, samples) = (rate.positions(block), samples.context("its holder is behind")?);
                let [from, to] = [start.max(positions.start), end.min(positions.end)]
                    .map(|at| (at - positions.start) as usize);
                if end <= positions.end {
                    // Other jobs share the reader, and have no part in this one's holes.
                    let is_wanted = end < origin + length && !samples.is_empty();
                    reader.keep(is_wanted.then(|| (block, samples.clone())));
                }
                if samples.is_empty() {
                    return Ok(vec![0; to - from].into());
                }
                if samples.len() as u64 != positions.end - positions.start {
                    let rate = samples.len() * 5;
                    tracing::warn!("station {station} was then recorded at {rate} samples a second");
                    bail!(Lost);
                }
                Ok(samples.slice(from..to))
            }
        };
        let blocks = stream::iter(rate.block(start)..rate.block(end - 1) + 1);
        let pieces: Vec<Result<Bytes>> = blocks.map(read).buffered(READS_AT_ONCE).collect().await;
        let pieces = self.with_accepted(source, start, pieces.into_iter().collect::<Result<_>>()?).await?;
        Ok(Some((pieces, end == origin + length)))
    }

    async fn reader(&self, station: Station) -> Result<Arc<Reader>> {
        let (here, array) = (self.0.links.here.get().map(|(here, _)| *here), &self.log().await?.view().state);
        let Readers { map, of } = &mut *self.0.readers.lock().expect("no holder panics");
        if !array.has_map(map) {
            (*map, *of) = (array.map.clone(), HashMap::new());
        }
        Ok(of.entry(station).or_insert_with(|| Reader::by_plan(station, here, array.plan()).into()).clone())
    }

    /// Whether a station's listeners have overwritten expendable samples from after a block. That may not be released yet.
    async fn is_overtaken(&self, station: Station, block: Block) -> bool {
        let map = self.map().await.ok().flatten();
        let listeners = map.and_then(|map| Some(map.routes.get(&station)?.listeners.clone()));
        let holders = self.ask_holders(listeners.unwrap_or_default(), 0..0).await;
        holders.values().map(|it| it.expended_to).min() > Some(block)
    }

    /// Gives up at the first "not yet" after `patience`.
    async fn await_block(
        &self,
        Source { folder, station, holes, moved, is_expendable, .. }: Source<'_>,
        reader: &Reader,
        block: Block,
        patience: Duration,
    ) -> Result<Option<Bytes>> {
        if holes.iter().any(|hole| hole.contains(&block)) {
            return Ok(Some(Bytes::new()));
        } else if moved.contains(&block) {
            return self.read_moved(folder, station, block).await.map(Some);
        }
        let (started, links) = (Instant::now(), &self.0.links);
        let is_overwritten = || async {
            let lost = find_lost(links, station, block..block + 1).await;
            lost.is_ok_and(|runs| !runs.is_empty()) || self.is_overtaken(station, block).await
        };
        loop {
            let read = match is_expendable {
                true => reader.read(&Unnoticed(self.clone()), block).await,
                false => reader.read(links, block).await,
            };
            match read {
                Ok(None) if started.elapsed() < patience => {}
                Err(_) if started.elapsed() < RETRY_FOR => {}
                Err(error) if is_expendable && (error.is::<NoCopy>() || is_overwritten().await) => {
                    bail!(Lost)
                }
                outcome => return outcome,
            }
        }
    }
}

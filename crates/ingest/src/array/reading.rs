//! Reading a live source's bytes from the holders.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use kahn_journal::{Block, Reader, Station};
use tokio::time::Instant;

use super::{Array, Binding};

const READS_AT_ONCE: usize = 4;
/// A change of holders is over sooner than this, so its errors are not passed on.
const RETRY_FOR: Duration = Duration::from_secs(4);

impl Array {
    /// Like [`Array::read`], but for a stream that has no cut.
    pub(super) async fn read_released(
        &self,
        binding: &Binding,
        station: Station,
        offset: u64,
        (least, most): (u64, u64),
        patience: Duration,
    ) -> Result<Option<(Vec<Bytes>, bool)>> {
        let (rate, origin, length) =
            (binding.rate(), binding.origin(), binding.length.unwrap_or(u64::MAX / 4));
        let [start, enough, limit] =
            [0, least.min(most), most].map(|more| origin + offset.saturating_add(more).min(length));
        if start == limit {
            return Ok(Some((Vec::new(), offset >= length)));
        }
        let (reader, last_needed) = (self.reader(station), rate.block(enough.max(start + 1) - 1));
        let Some(last) = self.await_block(&reader, last_needed, patience).await? else { return Ok(None) };
        // What else is released comes too, in whole tokens, so a source that is behind reads ahead in large steps.
        let released = rate.positions(reader.released(last_needed).max(last_needed + 1)).start;
        let end = if released >= limit { limit } else { released - (released - start) % least.max(1) };
        let read = |block: Block| {
            let (reader, last) = (&reader, last.clone());
            async move {
                let samples = match block == last_needed {
                    true => Some(last),
                    false => self.await_block(reader, block, RETRY_FOR).await?,
                };
                let (positions, samples) = (rate.positions(block), samples.context("its holder is behind")?);
                let [from, to] = [start.max(positions.start), end.min(positions.end)]
                    .map(|at| (at - positions.start) as usize);
                if end <= positions.end {
                    reader.keep((end < origin + length).then(|| (block, samples.clone())));
                }
                if samples.is_empty() {
                    return Ok(vec![0; to - from].into());
                }
                let is_right = samples.len() as u64 == positions.end - positions.start;
                ensure!(
                    is_right,
                    "station {station} was then recorded at {} samples a second",
                    samples.len() * 5
                );
                Ok(samples.slice(from..to))
            }
        };
        let blocks = stream::iter(rate.block(start)..rate.block(end - 1) + 1);
        let pieces: Vec<Result<Bytes>> = blocks.map(read).buffered(READS_AT_ONCE).collect().await;
        Ok(Some((pieces.into_iter().collect::<Result<_>>()?, end == origin + length)))
    }

    fn reader(&self, station: Station) -> Arc<Reader> {
        let here = self.0.links.here.get().map(|(here, _)| *here);
        let mut readers = self.0.readers.lock().expect("no holder panics");
        readers.entry(station).or_insert_with(|| Reader::new(station, here).into()).clone()
    }

    /// Gives up at the first "not yet" after `patience`.
    async fn await_block(&self, reader: &Reader, block: Block, patience: Duration) -> Result<Option<Bytes>> {
        let started = Instant::now();
        loop {
            match reader.read(&self.0.links, block).await {
                Ok(None) if started.elapsed() < patience => {}
                Err(_) if started.elapsed() < RETRY_FOR => {}
                outcome => return outcome,
            }
        }
    }
}

//! Reading what the disks happen to hold of an antenna, without keeping it and without the holders' notice.
//!
//! The design is explained in `journal/decisions/dumps.md`.

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use kahn_journal::assembler::Rate;
use kahn_journal::{
    BLOCK_TIME, Block, Cluster, Epoch, Missing, Reader, Reply, Request, Station, find_missing,
};
use tokio::time::{Instant, sleep};

use super::Array;

/// A change of holders is over sooner than this, and so is the release of a block.
const PATIENCE: Duration = Duration::from_secs(10);
/// Once that has run out, so many blocks are given up at each try.
const SKIPPED: Block = 10;

/// What a stretch of an antenna's stream is.
pub enum Held {
    /// Pairs of `i8`, with zeros in the gaps.
    Samples(Bytes),
    /// No listener heard any of it.
    Gap,
    /// It cannot be had, for this reason.
    Missing(String),
}

/// Reads one antenna's stream, in order.
pub struct Bystander {
    cluster: Unnoticed,
    station: Station,
    rate: Rate,
    reader: Reader,
    /// The positions that are still to be read.
    left: Range<u64>,
    /// The blocks that no machine which answers had, when they were last asked.
    missing: Vec<Missing>,
    failing_since: Option<Instant>,
}

/// An owner whose disk is full makes gaps for the sake of a reader that asks why it waits. So this one names no block.
pub(super) struct Unnoticed(pub Array);

impl Cluster for Unnoticed {
    async fn call(&self, to: SocketAddr, request: Request) -> Result<Reply> {
        match request {
            Request::Why { station, .. } => {
                self.0.0.links.call(to, Request::Why { station, block: None }).await
            }
            request => self.0.0.links.call(to, request).await,
        }
    }

    async fn history(&self, station: Station) -> Result<Vec<Epoch>> {
        self.0.0.links.history(station).await
    }

    async fn amend(&self, _: Station, _: impl Fn(&mut Vec<Epoch>) + Send + Sync) -> Result<Vec<Epoch>> {
        bail!("a bystander changes nothing")
    }

    fn date(&self) -> Block {
        self.0.0.links.date()
    }
}

impl Array {
    /// A reader of these samples, which count from 1970.
    pub fn bystander(&self, station: Station, sample_rate: u32, samples: Range<u64>) -> Bystander {
        Bystander {
            cluster: Unnoticed(self.clone()),
            station,
            rate: Rate(sample_rate),
            reader: Reader::new(station, None),
            left: 2 * samples.start..2 * samples.end,
            missing: Vec::new(),
            failing_since: None,
        }
    }
}

impl Bystander {
    /// The sample that comes next, unless all are read.
    pub fn position(&self) -> Option<u64> {
        (!self.left.is_empty()).then_some(self.left.start / 2)
    }

    /// The next samples' numbers, and what they are. It waits for those that are still to come.
    pub async fn next(&mut self) -> (Range<u64>, Held) {
        let block = self.rate.block(self.left.start);
        let (end, held) = self.find(block).await;
        let whole = self.rate.positions(block);
        let part = self.left.start..self.rate.positions(end).start.min(self.left.end);
        self.left.start = part.end;
        let held = match held {
            Held::Samples(samples) if samples.len() as u64 != whole.end - whole.start => {
                Held::Missing("it was recorded at another rate".into())
            }
            Held::Samples(samples) => Held::Samples(
                samples.slice((part.start - whole.start) as usize..(part.end - whole.start) as usize),
            ),
            other => other,
        };
        (part.start / 2..part.end / 2, held)
    }

    /// What a block is, and the end of those that go with it.
    async fn find(&mut self, block: Block) -> (Block, Held) {
        while self.cluster.date() <= block {
            sleep(BLOCK_TIME).await;
        }
        loop {
            if let Some(Missing { blocks, silent: None }) = self.missing_at(block) {
                let end = blocks.end;
                self.failing_since = None;
                return (end, Held::Missing("the disks no longer hold it".into()));
            }
            let cause = match self.reader.read(&self.cluster, block).await {
                Ok(Some(samples)) => {
                    self.failing_since = None;
                    return (
                        block + 1,
                        if samples.is_empty() { self.emptiness(block).await } else { Held::Samples(samples) },
                    );
                }
                Ok(None) => "its holders have not released it".into(),
                Err(_) if self.is_gone(block).await => continue,
                Err(error) => format!("{error:#}"),
            };
            if self.failing_since.get_or_insert_with(Instant::now).elapsed() > PATIENCE {
                // A new one has no pause to make up for.
                self.reader = Reader::new(self.station, None);
                return match self.missing_at(block) {
                    Some(Missing { blocks, silent: Some(worker) }) => {
                        (blocks.end, Held::Missing(format!("{worker} may hold it, and doesn't answer")))
                    }
                    _ => (block + SKIPPED, Held::Missing(cause)),
                };
            }
        }
    }

    /// Why a released block has no samples.
    async fn emptiness(&self, block: Block) -> Held {
        let is_lost = async {
            let array = &self.cluster.0;
            array.renew_lease().await?;
            let lost = &array.log().await?.view().state.lost;
            anyhow::Ok(lost.get(&self.station).into_iter().flatten().any(|run| run.contains(&block)))
        };
        match is_lost.await {
            Ok(false) => Held::Gap,
            Ok(true) => Held::Missing("its disks were given up, or the store went back to a backup".into()),
            Err(error) => Held::Missing(format!("{error:#}")),
        }
    }

    fn missing_at(&self, block: Block) -> Option<&Missing> {
        self.missing.iter().find(|run| run.blocks.contains(&block))
    }

    async fn is_gone(&mut self, block: Block) -> bool {
        let blocks = block..self.rate.block(self.left.end) + 1;
        self.missing = find_missing(&self.cluster, self.station, blocks).await.unwrap_or_default();
        let history = self.cluster.history(self.station).await.unwrap_or_default();
        self.missing.extend(history.first().map(|first| Missing { blocks: 0..first.start, silent: None }));
        self.missing_at(block).is_some_and(|run| run.silent.is_none())
    }
}

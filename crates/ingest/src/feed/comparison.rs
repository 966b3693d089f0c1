//! Checking that the input which a feeder skips is what the source already has.
//!
//! Of freed bytes only checksums are left, and one cannot be compared with a part of its stretch. An input may begin
//! within such a stretch, since a feeder may resume anywhere, but then all that follows must match, and something must.
//!
//! There are up to 96 stretches, which are shortest at the stream's end.

use std::ops::Range;

use anyhow::{Result, bail};
use bytes::Bytes;
use crc32fast::Hasher;
use kahn_retry::Backoff;
use tokio::time::{Instant, sleep};

use crate::lane::{Fingerprint, Lane};
use crate::{Complaints, Refused};

/// It must be shown the input in order.
pub struct Comparison<'a> {
    lane: &'a Lane,
    source: usize,
    /// All that is left of bytes that have been trimmed.
    fingerprints: Vec<(Fingerprint, Hasher)>,
    start: u64,
    reached: u64,
    /// The end of the last bytes that were seen to be the stream's, or else the start.
    matched: u64,
}

impl<'a> Comparison<'a> {
    pub fn new(lane: &'a Lane, source: usize, start: u64) -> Self {
        let mut comparison =
            Self { lane, source, fingerprints: Vec::new(), start, reached: start, matched: start };
        comparison.learn_fingerprints(start);
        comparison
    }

    /// Another feeder may have added some.
    fn learn_fingerprints(&mut self, from: u64) {
        self.fingerprints.retain(|(known, _)| known.offsets.end > from);
        let from = self.fingerprints.last().map_or(from, |(last, _)| last.offsets.end);
        let contents = &self.lane.contents.view().state;
        let ahead = contents.fingerprints(self.source).iter().filter(|it| it.offsets.start >= from);
        self.fingerprints.extend(ahead.map(|fingerprint| (fingerprint.clone(), Hasher::new())));
    }

    /// Compares as much of the input from `offset` on as the source has, and returns where that ends.
    pub async fn compare(&mut self, offset: u64, input: &[u8]) -> Result<u64> {
        let end = self.lane.progress(self.source).durable.min(offset + input.len() as u64);
        let slice = |from: u64, to: u64| &input[(from - offset) as usize..(to - offset) as usize];
        let mut next = self.reached.max(offset);
        if offset > self.reached {
            // This feeder has written those between.
            self.matched = offset;
        }
        self.learn_fingerprints(next);
        let mut differing = None;
        for (Fingerprint { offsets, checksum }, hasher) in &mut self.fingerprints {
            let (from, to) = (next.max(offsets.start), end.min(offsets.end));
            if from < to {
                hasher.update(slice(from, to));
                if to == offsets.end && hasher.clone().finalize() != *checksum {
                    differing.get_or_insert(offsets.clone());
                } else if to == offsets.end {
                    self.matched = self.matched.max(to);
                }
            }
        }
        loop {
            next = next.max(self.lane.progress(self.source).trimmed);
            if next >= end {
                // Bytes that are still held would have told where.
                if let Some(Range { start, end }) = differing {
                    return Err(self.differs(format!("within bytes {start} to {end}")));
                }
                self.reached = self.reached.max(end);
                if end < offset + input.len() as u64 {
                    self.check_end()?;
                }
                return Ok(end);
            }
            let held = tokio::select! { biased;
                held = self.read(next, end - next) => held?,
                () = self.wait_until_trimmed(next) => None,
            };
            let Some(held) = held else { continue };
            let given = slice(next, next + held.len() as u64);
            if given != held {
                let same = given.iter().zip(&held).take_while(|(given, held)| given == held).count();
                return Err(self.differs(format!("at byte {}", next + same as u64)));
            }
            next += held.len() as u64;
            self.matched = self.matched.max(next);
        }
    }

    /// Some of the source's bytes, unless they have been trimmed. A store that has just restarted may deny them at first.
    async fn read(&self, offset: u64, most: u64) -> Result<Option<Bytes>> {
        let (mut backoff, mut complaints) = (Backoff::default(), Complaints::default());
        let mut denied_at = None;
        loop {
            let error =
                match self.lane.troubles.persist(|| self.lane.read(self.source, offset, 1, most)).await {
                    Ok((bytes, _)) => return Ok(Some(bytes)),
                    Err(_) if self.lane.progress(self.source).trimmed > offset => return Ok(None),
                    Err(error) => error,
                };
            let is_doubted = error.downcast_ref().is_some_and(kahn_store::Error::is_not_found)
                && denied_at.get_or_insert_with(Instant::now).elapsed() < self.lane.store.disbelief();
            if !is_doubted {
                return Err(error);
            }
            complaints.make(format_args!("cannot compare the input with the journal for now: {error:#}"));
            sleep(backoff.pause()).await;
        }
    }

    /// The store may withhold an object for minutes, though the job has used it and it is being deleted.
    async fn wait_until_trimmed(&self, offset: u64) {
        let mut backoff = Backoff::default();
        while self
            .lane
            .contents
            .wait_for(|it| (it.progress(self.source).trimmed > offset).then_some(()))
            .await
            .is_err()
        {
            sleep(backoff.pause()).await;
        }
    }

    /// Refuses the input unless what it skips ends in bytes that were compared. Earlier versions left some bytes with no
    /// checksum at all, and there it refuses only a whole input that falls short of the stream and matches nowhere. They
    /// also left a long stretch at the stream's end, and a feeder must be able to resume within that.
    pub fn check_end(&self) -> Result<()> {
        let Self { start, reached, matched, .. } = *self;
        if matched >= reached || reached == self.lane.progress(self.source).durable {
            return Ok(());
        }
        let is_covered = {
            let contents = &self.lane.contents.view().state;
            contents.fingerprints(self.source).iter().any(|it| it.offsets.contains(&(reached - 1)))
        };
        if is_covered || (start == 0 && matched == 0) {
            bail!(self.refusal(format!(
                "the source has freed bytes {matched} to {reached}, so it is unknown whether the input differs there"
            )));
        }
        Ok(())
    }

    /// From where on the input would be refused as unknown, if it ended here.
    pub fn undecided_from(&self) -> Option<u64> {
        self.check_end().is_err().then_some(self.matched)
    }

    fn differs(&self, how: String) -> anyhow::Error {
        self.refusal(format!("the input differs from the source's stream {how}"))
    }

    fn refusal(&self, why: String) -> anyhow::Error {
        let durable = self.lane.progress(self.source).durable;
        let advice = format!("to add to the {durable} bytes that it has, use --offset {durable}");
        Refused(format!("{why}; {advice}")).into()
    }
}

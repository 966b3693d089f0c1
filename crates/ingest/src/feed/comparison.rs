//! Checking that the input which a feeder skips is what the source already has.

use anyhow::{Result, bail};
use crc32fast::Hasher;

use crate::Refused;
use crate::lane::{Fingerprint, Lane};

/// It must be shown the input in order.
pub struct Comparison<'a> {
    lane: &'a Lane,
    source: usize,
    /// All that is left of bytes that have been trimmed.
    fingerprints: Vec<(Fingerprint, Hasher)>,
    start: u64,
    reached: u64,
    has_matched: bool,
}

impl<'a> Comparison<'a> {
    pub fn new(lane: &'a Lane, source: usize, start: u64) -> Self {
        let known = lane.contents.view().state.fingerprints(source).to_vec();
        let ahead = known.into_iter().filter(|fingerprint| fingerprint.offsets.start >= start);
        let fingerprints = ahead.map(|fingerprint| (fingerprint, Hasher::new())).collect();
        Self { lane, source, fingerprints, start, reached: start, has_matched: false }
    }

    /// Compares as much of the input from `offset` on as the source has, and returns where that ends.
    pub async fn compare(&mut self, offset: u64, input: &[u8]) -> Result<u64> {
        let end = self.lane.progress(self.source).durable.min(offset + input.len() as u64);
        let slice = |from: u64, to: u64| &input[(from - offset) as usize..(to - offset) as usize];
        let mut next = self.reached.max(offset);
        for (Fingerprint { offsets, checksum }, hasher) in &mut self.fingerprints {
            let (from, to) = (next.max(offsets.start), end.min(offsets.end));
            if from < to {
                hasher.update(slice(from, to));
                if to == offsets.end && hasher.clone().finalize() != *checksum {
                    let how = format!("within bytes {} to {}", offsets.start, offsets.end);
                    return Err(self.differs(how));
                }
                self.has_matched |= to == offsets.end;
            }
        }
        loop {
            next = next.max(self.lane.progress(self.source).trimmed);
            if next >= end {
                self.reached = self.reached.max(end);
                return Ok(end);
            }
            let held =
                match self.lane.troubles.persist(|| self.lane.read(self.source, next, 1, end - next)).await {
                    Err(_) if self.lane.progress(self.source).trimmed > next => continue,
                    read => read?.0,
                };
            let given = slice(next, next + held.len() as u64);
            if given != held {
                let same = given.iter().zip(&held).take_while(|(given, held)| given == held).count();
                return Err(self.differs(format!("at byte {}", next + same as u64)));
            }
            (next, self.has_matched) = (next + held.len() as u64, true);
        }
    }

    /// Refuses a whole input that falls short of the stream, if none of it could be compared.
    pub fn finish(&self) -> Result<()> {
        let durable = self.lane.progress(self.source).durable;
        if self.start == 0 && (1..durable).contains(&self.reached) && !self.has_matched {
            bail!(self.differs(format!("in that it ends at byte {}", self.reached)));
        }
        Ok(())
    }

    fn differs(&self, how: String) -> anyhow::Error {
        let durable = self.lane.progress(self.source).durable;
        let advice = format!("to add to the {durable} bytes that it has, use --offset {durable}");
        Refused(format!("the input differs from the source's stream {how}; {advice}")).into()
    }
}

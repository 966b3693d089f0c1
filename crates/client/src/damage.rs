//! Keeping each sink's output in order as it is read, and saying what damage has cost.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use kahn_network::ProcessId;
use kahn_protocol::ledger::{Job, Segment, SinkPosition};

use crate::Selection;

/// Some sinks' output cannot be read past a point. All of the other sinks' was.
#[derive(Debug, Default, thiserror::Error)]
pub struct Damage {
    /// For each such sink, which bytes are lost and why.
    pub sinks: BTreeMap<ProcessId, Loss>,
}

/// The first bytes of a sink that cannot be read.
#[derive(Debug)]
pub struct Loss {
    pub(crate) bytes: Range<u64>,
    /// The checksum of all before them, if that is known.
    pub(crate) before: Option<SinkPosition>,
    message: String,
}

/// What a reader holds of this sink is not the start of its output.
#[derive(Debug, thiserror::Error)]
#[error("the store has other output")]
pub(crate) struct OtherOutput(pub ProcessId);

impl Damage {
    /// What a read of output met, unless it failed otherwise.
    pub(crate) fn of(read: anyhow::Result<()>) -> anyhow::Result<Self> {
        read.map(|()| Self::default()).or_else(anyhow::Error::downcast)
    }
}

impl fmt::Display for Damage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let first = self.sinks.values().next().map_or("", |loss| &loss.message);
        match self.sinks.len() {
            0 | 1 => write!(formatter, "{first}"),
            count => write!(formatter, "{first}; {count} sinks are damaged in all"),
        }
    }
}

/// How far each sink has been handed over.
#[derive(Default)]
pub(crate) struct Progress {
    next: BTreeMap<ProcessId, u64>,
    /// The end of each one's last segment.
    ends: BTreeMap<ProcessId, SinkPosition>,
    /// Why some of the index of output cannot be read.
    pub lost_chapter: Option<String>,
    pub damage: Damage,
    /// What the reader holds of some sinks already, until that has been compared with their first segments.
    pub held: BTreeMap<ProcessId, SinkPosition>,
}

impl Progress {
    /// For a reader that begins at the start of the selection. Any other begins wherever its first bytes are.
    pub fn from_start(selection: &Selection) -> Self {
        let next = selection.sinks.iter().map(|&sink| (sink, selection.start(sink))).collect();
        Self { next, ..Self::default() }
    }

    /// How many selected bytes are saved and not yet handed over, or `u64::MAX` if that is not known.
    pub fn bytes_to_come(&self, job: &Job, selection: &Selection) -> u64 {
        let to_come = |sink| {
            Some(
                job.sinks[sink].position.bytes.min(selection.bytes.end).saturating_sub(*self.next.get(sink)?),
            )
        };
        selection.sinks.iter().map(to_come).sum::<Option<u64>>().unwrap_or(u64::MAX)
    }

    pub fn is_damaged(&self, sink: ProcessId) -> bool {
        self.damage.sinks.contains_key(&sink)
    }

    /// Returns whether a segment's bytes come next in their sink. `failure` is why they could not be read, if so.
    pub fn admit(
        &mut self,
        job: &Job,
        selection: &Selection,
        segment: &Segment,
        failure: Option<&str>,
    ) -> bool {
        let start = segment.from.bytes.max(selection.start(segment.sink));
        self.reach(job, segment.sink, start);
        if let Some(cause) = failure {
            let before = Some(segment.from).filter(|from| from.bytes == start);
            self.lose(job, segment.sink, start..segment.to.bytes, before, cause);
        }
        self.next.insert(segment.sink, segment.to.bytes.min(selection.bytes.end));
        self.ends.insert(segment.sink, segment.to);
        !self.is_damaged(segment.sink)
    }

    /// Fails if the reader holds other bytes than those that lead up to the selected part of this segment.
    pub fn check_held(&mut self, segment: &Segment, skipped: &[u8]) -> Result<(), OtherOutput> {
        let mut position = segment.from;
        let is_same = |held| {
            position.advance(skipped);
            position == held
        };
        if self.held.remove(&segment.sink).is_none_or(is_same) {
            Ok(())
        } else {
            Err(OtherOutput(segment.sink))
        }
    }

    /// Fails unless all that is selected and saved has been handed over.
    pub fn conclude(&mut self, job: &Job, selection: &Selection) -> Result<(), Damage> {
        for &sink in &selection.sinks {
            let end = job.sinks[&sink].position.bytes.min(selection.bytes.end).max(selection.start(sink));
            self.reach(job, sink, end);
        }
        if self.damage.sinks.is_empty() { Ok(()) } else { Err(std::mem::take(&mut self.damage)) }
    }

    fn reach(&mut self, job: &Job, sink: ProcessId, offset: u64) {
        let next = *self.next.entry(sink).or_insert(offset);
        if next != offset {
            let cause = self.lost_chapter.clone().unwrap_or("the log has changed since it was read".into());
            let before = self.ends.get(&sink).copied().filter(|end| end.bytes == next.min(offset));
            self.lose(job, sink, next.min(offset)..next.max(offset), before, &cause);
        }
    }

    fn lose(
        &mut self,
        job: &Job,
        sink: ProcessId,
        bytes: Range<u64>,
        before: Option<SinkPosition>,
        cause: &str,
    ) {
        let (name, Range { start, end }) = (&job.sinks[&sink].name, bytes.clone());
        let message =
            format!("sink `{name}` cannot be read from byte {start}; try `--offset {end}`: {cause}");
        self.damage.sinks.entry(sink).or_insert(Loss { bytes, before, message });
    }
}

/// Whether a read failed for what the store holds, and not for want of an answer.
pub(crate) fn is_damage(error: &anyhow::Error) -> bool {
    error.downcast_ref::<kahn_store::Error>().is_none_or(|error| error.is_corrupt() || error.is_not_found())
}

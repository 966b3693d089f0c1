//! A job's events, in the form in which users see them.

use std::collections::BTreeMap;
use std::fmt;

use bytesize::ByteSize;
use kahn_network::changes::{Positions, SettingChange};
use serde::{Deserialize, Serialize};

use super::{Cause, Stretches};

/// Something that happened to a job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Event {
    /// When the leader learnt of it, in Unix seconds.
    pub time: f64,
    /// What.
    #[serde(flatten)]
    pub kind: EventKind,
}

/// Why a queue grew.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GrowthReason {
    /// It was on a cycle of waits.
    Deadlock,
    /// It had stopped moving, and a sink waited on its writer.
    Starvation,
    /// Like queues had just proved to need it.
    Predicted,
}

/// The kinds of event. A `cycle` or `chain` lists processes, each waiting on the next.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
#[allow(missing_docs, reason = "docs/commands.md describes the fields")]
pub enum EventKind {
    /// A full queue was grown.
    Grow { channel: String, from: u64, to: u64, reason: GrowthReason, stalled_ms: f64, cycle: Vec<String> },
    /// A queue that had to grow past the memory cap went on to disk.
    Spill { channel: String, cycle: Vec<String> },
    /// Some processes' settings change at these positions.
    Change { processes: String, values: kahn_process::Params, at: Positions },
    /// The job goes on with another network, or other code.
    Mend(super::Seam),
    /// A true deadlock.
    Deadlock { cycle: Vec<String>, waits: Vec<WaitReport> },
    /// No full queue on a cycle has the memory to grow.
    OutOfMemory { cycle: Vec<String>, waits: Vec<WaitReport>, advice: String },
    /// A sink has waited 5 s on something that is not moving.
    Stall {
        chain: Vec<String>,
        #[serde(flatten)]
        cause: Cause,
        waits: Vec<WaitReport>,
    },
    /// A run was lost, or with `fatal`, the job failed.
    Failure {
        #[serde(flatten)]
        cause: Cause,
        fatal: bool,
    },
    /// The job went on with nothing lost, after a stop or a stall.
    Resume { paused_ms: f64, cause: String },
    /// The job carried on after a failure.
    Recovery {
        lost: Vec<String>,
        /// By worker: the spare that took its place while the others ran on. It is empty if the whole job restarted.
        #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
        replaced: BTreeMap<String, String>,
        paused_ms: f64,
        #[serde(flatten)]
        cause: Cause,
    },
    /// The job's processes were moved on purpose.
    Move {
        /// As in a recovery.
        #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
        replaced: BTreeMap<String, String>,
        paused_ms: f64,
        #[serde(flatten)]
        cause: Cause,
    },
    /// No listener delivered some samples, or packets were dropped.
    Gap {
        sources: Vec<String>,
        gap_bytes: u64,
        #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
        ranges: Stretches,
        dropped_packets: u64,
        cause: String,
    },
    /// The journal no longer has these stretches, so output that is saved from now on may have zeros there.
    Lost { sources: Vec<String>, lost_bytes: u64, ranges: Stretches, cause: String },
}

/// What one process waits on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WaitReport {
    /// The process.
    pub process: String,
    /// Its worker's address.
    pub worker: String,
    /// The channel.
    pub channel: String,
    /// The index of the token that it waits to read, or of the next that it would write.
    pub position: u64,
    /// How long it had waited.
    pub waited_ms: f64,
    /// Set if it waits to write.
    pub full: Option<FullReport>,
}

/// A full queue.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FullReport {
    /// The bytes in it.
    pub fill: u64,
    /// Its capacity.
    pub capacity: u64,
    /// The free memory of the writer's worker.
    pub writer_room: u64,
    /// The free memory of the reader's worker.
    pub reader_room: u64,
}

impl fmt::Display for WaitReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { process, worker, channel, position, .. } = self;
        let Some(full) = &self.full else {
            return write!(f, "{process} on {worker} waits to read token {position} of {channel}");
        };
        let [fill, capacity, here, there] =
            [full.fill, full.capacity, full.writer_room, full.reader_room].map(ByteSize);
        write!(f, "{process} on {worker} waits to write token {position} of {channel}, ")?;
        write!(f, "which holds {fill} of {capacity}; {here} is free at the writer and {there} at the reader")
    }
}

/// Lists waits one to a line. Of a long list only the ends and the fullest queues are shown.
pub struct WaitList<'a>(pub &'a [WaitReport]);

impl fmt::Display for WaitList<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const SHOWN: usize = 4;
        let waits = self.0;
        let mut fullest: Vec<usize> = (0..waits.len()).filter(|&index| waits[index].full.is_some()).collect();
        fullest.sort_by_key(|&index| std::cmp::Reverse(waits[index].full.as_ref().map(|full| full.fill)));
        fullest.truncate(SHOWN);
        let mut skipped = 0;
        for (index, wait) in waits.iter().enumerate() {
            if waits.len() > 3 * SHOWN
                && (SHOWN..waits.len() - SHOWN).contains(&index)
                && !fullest.contains(&index)
            {
                skipped += 1;
                continue;
            }
            if skipped > 0 {
                write!(f, "\n  ... {} more (`kahn events --json` lists all)", std::mem::take(&mut skipped))?;
            }
            write!(f, "\n  {wait}")?;
        }
        Ok(())
    }
}

fn from(sources: &[String]) -> String {
    match sources {
        [] => String::new(),
        [source] => format!(" from {source}"),
        [first, others @ ..] => format!(" from {first} and {} more", others.len()),
    }
}

impl fmt::Display for EventKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Grow { channel, from, to, reason, stalled_ms, cycle } => {
                write!(f, "grew {channel} from {} to {}, ", ByteSize(*from), ByteSize(*to))?;
                match reason {
                    GrowthReason::Deadlock => {
                        write!(f, "{stalled_ms:.1} ms into a deadlock of {} processes", cycle.len())
                    }
                    GrowthReason::Starvation => write!(f, "as it was starving {}", cycle[0]),
                    GrowthReason::Predicted => write!(f, "as like queues needed to"),
                }
            }
            Self::Change { processes, values, at } => {
                SettingChange::new(processes.clone(), values.clone(), Some(at.clone())).fmt(f)
            }
            Self::Mend(super::Seam { changed, added, removed, .. }) => {
                write!(
                    f,
                    "mended: {} processes changed, {} added, {} removed",
                    changed.len(),
                    added.len(),
                    removed.len()
                )
            }
            Self::Spill { channel, .. } => write!(f, "{channel} has no more memory, and goes on to disk"),
            Self::Deadlock { waits, .. } => {
                write!(f, "deadlock: each of these waits on the next{}", WaitList(waits))
            }
            Self::OutOfMemory { waits, advice, .. } => {
                write!(
                    f,
                    "out of memory: each of these waits on the next, and no queue can grow{}\n{advice}",
                    WaitList(waits)
                )
            }
            Self::Stall { cause, waits, .. } => write!(f, "stall: {cause}{}", WaitList(waits)),
            Self::Gap { sources, gap_bytes, dropped_packets, cause, .. } => {
                let (bytes, from) = (ByteSize(*gap_bytes), from(sources));
                write!(f, "gap: {bytes} lost{from}, and {dropped_packets} packets dropped: {cause}")
            }
            Self::Lost { sources, lost_bytes, cause, .. } => {
                let (bytes, from) = (ByteSize(*lost_bytes), from(sources));
                write!(
                    f,
                    "lost: the journal no longer has {bytes}{from}, so later output may have zeros there: {cause}"
                )
            }
            Self::Move { cause, .. } if cause.reason == super::Reason::CopyDropped => write!(f, "{cause}"),
            Self::Move { paused_ms, cause, replaced } => {
                write!(f, "moved processes in {paused_ms:.0} ms: {cause}{}", replacements(replaced))
            }
            Self::Failure { cause, fatal: true } => write!(f, "failed: {cause}"),
            Self::Failure { cause, fatal: false } => write!(f, "interrupted: {cause}"),
            Self::Resume { paused_ms, cause } => write!(f, "resumed after {paused_ms:.0} ms: {cause}"),
            Self::Recovery { paused_ms, cause, replaced, .. } => {
                write!(f, "recovered after {paused_ms:.0} ms: {cause}{}", replacements(replaced))
            }
        }
    }
}

/// The end of a sentence about a recovery or a move.
pub fn replacements(replaced: &BTreeMap<String, String>) -> String {
    let pairs = Vec::from_iter(replaced.iter().map(|(last, next)| format!("{next} took over from {last}")));
    if pairs.is_empty() { String::new() } else { format!("; {} while the others ran on", pairs.join(", ")) }
}

//! Placing the gaps that `give-up` makes in input which a job may have used already.
//!
//! Output that was made of the real samples stays, so such a stretch is placed only once something is made of its
//! zeros. A reader logs that it has come to them before it hands them on, and the event is part of the first commit that
//! can depend on them. So no crash parts the two.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use kahn_network::{Graph, ProcessId};
use serde::{Deserialize, Serialize};

use super::Job;
use crate::ledger::{Event, EventKind, RunChange};

/// Ranges of offsets, by live source.
pub type Stretches = BTreeMap<String, Vec<[u64; 2]>>;

/// How a job's output depends on some of its live sources.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Dependence {
    /// Those that lead to a sink which has put something out.
    #[serde(skip)]
    pub with_output: BTreeSet<String>,
    /// The sinks that none of them leads to.
    apart: BTreeSet<ProcessId>,
    /// How often the job had then been mended.
    mends: u32,
}

/// What happens to stretches that are given up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum GivenUpChange {
    /// These may be about to become zeros.
    Withhold(Stretches, Dependence),
    /// A run reads those of this source, from this offset on.
    Read(String, u64),
    /// None is withheld any longer.
    PlaceAll,
}

/// The stretches whose gaps no event places yet.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GivenUp {
    /// Those that no reader has come to.
    pub unread: Stretches,
    read: Stretches,
    /// The gaps that have been reported within either.
    pub gaps: Stretches,
    dependence: Dependence,
}

impl GivenUp {
    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.unread.is_empty() && self.read.is_empty()
    }

    /// Keeps the gaps of an event that lie within them, and returns what is left of it.
    pub(super) fn withhold_from(&mut self, mut event: Event) -> Option<Event> {
        if let EventKind::Gap { sources, gap_bytes, ranges, .. } = &mut event.kind {
            let mut withheld = extract(ranges, &self.unread);
            add(&mut withheld, extract(ranges, &self.read));
            sources.retain(|source| ranges.contains_key(source) || !withheld.contains_key(source));
            *gap_bytes = gap_bytes.saturating_sub(length(&withheld));
            let is_spent = *gap_bytes == 0 && !withheld.is_empty();
            add(&mut self.gaps, withheld);
            return (!is_spent).then_some(event);
        }
        Some(event)
    }
}

fn length(stretches: &Stretches) -> u64 {
    stretches.values().flatten().map(|[from, to]| to - from).sum()
}

fn add(stretches: &mut Stretches, more: Stretches) {
    for (source, more) in more {
        let all = stretches.entry(source).or_default();
        all.extend(more);
        all.sort();
        all.dedup();
    }
}

/// Takes the parts of some stretches that lie `within` others out of them.
pub fn extract(stretches: &mut Stretches, within: &Stretches) -> Stretches {
    let mut extracted = Stretches::new();
    for (source, within) in within {
        let Some(mut outside) = stretches.remove(source) else { continue };
        let mut inside = Vec::new();
        for &[start, end] in within.iter().filter(|[start, end]| start < end) {
            inside.extend(outside.iter().map(|&[from, to]| [from.max(start), to.min(end)]));
            let rest = outside.iter().flat_map(|&[from, to]| [[from, to.min(start)], [from.max(end), to]]);
            outside = rest.filter(|[from, to]| from < to).collect();
            inside.retain(|[from, to]| from < to);
        }
        inside.sort();
        stretches.extend((!outside.is_empty()).then(|| (source.clone(), outside)));
        extracted.extend((!inside.is_empty()).then(|| (source.clone(), inside)));
    }
    extracted
}

impl EventKind {
    /// The event that places these stretches, if there are any.
    pub fn given_up(ranges: Stretches) -> Option<Self> {
        let gap_bytes = length(&ranges);
        let cause =
            "its disks were given up; output that the job had made of it before stays as it is".into();
        let sources = ranges.keys().cloned().collect();
        (gap_bytes > 0).then_some(Self::Gap { sources, gap_bytes, ranges, dropped_packets: 0, cause })
    }
}

impl Job {
    /// How its output depends on the live sources with these names.
    pub fn dependence(&self, graph: &Graph, sources: &BTreeSet<String>) -> Dependence {
        if self.lacks_archive() {
            return Dependence::default();
        }
        let has_output =
            |&id: &ProcessId| self.sink(id).position.bytes > 0 || self.sink(id).consumed.is_some();
        let used = graph.upstream_of(graph.sinks().filter(has_output));
        let sources = self.submission.live_sources.iter().filter(|(_, name)| sources.contains(name));
        let affected = graph.downstream_of(sources.clone().map(|&(id, _)| id));
        Dependence {
            with_output: sources.filter(|(id, _)| used.contains(id)).map(|(_, name)| name.clone()).collect(),
            apart: graph.sinks().filter(|id| !affected.contains(id)).collect(),
            mends: self.mends,
        }
    }

    pub(super) fn change_given_up(&mut self, change: &GivenUpChange, time: f64) {
        let given_up = &mut self.given_up;
        match change {
            GivenUpChange::Withhold(stretches, dependence) => {
                let is_first = given_up.is_empty();
                let earlier = std::mem::replace(&mut given_up.dependence, dependence.clone());
                let was_apart = |sink: &_| earlier.mends == dependence.mends && earlier.apart.contains(sink);
                given_up.dependence.apart.retain(|sink| is_first || was_apart(sink));
                add(&mut given_up.unread, stretches.clone());
            }
            GivenUpChange::Read(source, offset) => {
                let rest = [(source.clone(), vec![[*offset, u64::MAX]])].into();
                add(&mut given_up.read, extract(&mut given_up.unread, &rest));
            }
            GivenUpChange::PlaceAll => {
                add(&mut given_up.read, take(&mut given_up.unread));
                self.place_read(time);
            }
        }
    }

    /// Places what has been read, if this change commits output that may be made of it.
    pub(super) fn place_given_up_before(&mut self, change: &RunChange, time: f64) {
        let Dependence { apart, mends, .. } = &self.given_up.dependence;
        let is_affected = |sink| *mends != self.mends || !apart.contains(sink);
        let is_due = !self.given_up.read.is_empty()
            && match change {
                RunChange::Save(output) => output.segments.iter().any(|segment| is_affected(&segment.sink)),
                RunChange::Consumed(sinks) => sinks.iter().any(|(sink, _)| is_affected(sink)),
                RunChange::EndSink { sink, .. } => is_affected(sink),
                _ => false,
            };
        if is_due {
            self.place_read(time);
        }
    }

    fn place_read(&mut self, time: f64) {
        let read = take(&mut self.given_up.read);
        let event =
            EventKind::given_up(extract(&mut self.given_up.gaps, &read)).map(|kind| Event { time, kind });
        self.recent.events.extend(event);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_byte_is_extracted_once() {
        let of = |ranges: &[[u64; 2]]| Stretches::from([("a".into(), ranges.to_vec())]);
        let mut gaps = of(&[[0, 10], [20, 30]]);
        assert_eq!(extract(&mut gaps, &of(&[[8, 25], [5, 9], [27, 27]])), of(&[[5, 8], [8, 10], [20, 25]]));
        assert_eq!(gaps, of(&[[0, 5], [25, 30]]));
    }
}

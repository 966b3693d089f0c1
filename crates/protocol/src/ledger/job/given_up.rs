//! Reading what format 6 logged for `give-up`. Nothing writes these records now.
//!
//! They withheld some `gap` events and made others. Chapters are closed by a count of events, so a replay must do the same.

use std::collections::BTreeSet;
use std::mem::take;

use kahn_network::ProcessId;
use serde::{Deserialize, Serialize};

use super::Job;
use super::losses::{Stretches, add, length, outside};
use crate::ledger::{Event, EventKind, RunChange};

/// How a job's output depended on the sources that were given up.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Dependence {
    /// The sinks that none of them led to.
    apart: BTreeSet<ProcessId>,
    /// How often the job had then been mended.
    mends: u32,
}

/// What happened to stretches that were given up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum GivenUpChange {
    /// These might become zeros.
    Withhold(Stretches, Dependence),
    /// A run read those of this source, from this offset on.
    Read(String, u64),
    /// None was withheld any longer.
    PlaceAll,
}

/// The stretches that were given up.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GivenUp {
    unread: Stretches,
    read: Stretches,
    /// The gaps that have been withheld within either.
    gaps: Stretches,
    dependence: Dependence,
    /// Those whose gaps are withheld no longer.
    #[serde(default)]
    placed: Stretches,
}

impl GivenUp {
    pub(super) fn is_empty(&self) -> bool {
        self.unread.is_empty() && self.read.is_empty() && self.placed.is_empty()
    }

    /// Keeps the gaps of an event that are withheld, and returns what is left of it.
    pub(super) fn withhold_from(&mut self, mut event: Event) -> Option<Event> {
        if let EventKind::Gap { sources, gap_bytes, ranges, .. } = &mut event.kind {
            let mut withheld = extract(ranges, &self.unread);
            add(&mut withheld, &extract(ranges, &self.read));
            sources.retain(|source| ranges.contains_key(source) || !withheld.contains_key(source));
            *gap_bytes = gap_bytes.saturating_sub(length(withheld.values().flatten()));
            add(&mut self.gaps, &withheld);
            return (*gap_bytes > 0 || withheld.is_empty()).then_some(event);
        }
        Some(event)
    }
}

/// Takes the parts of some stretches that lie `within` others out of them.
fn extract(stretches: &mut Stretches, within: &Stretches) -> Stretches {
    let mut extracted = Stretches::new();
    for (source, within) in within {
        let Some(all) = stretches.remove(source) else { continue };
        let rest = outside(&all, within);
        let inside = outside(&all, &rest);
        stretches.extend((!rest.is_empty()).then(|| (source.clone(), rest)));
        extracted.extend((!inside.is_empty()).then(|| (source.clone(), inside)));
    }
    extracted
}

impl Job {
    /// The `lost` event that format 6 left out.
    pub fn withheld_loss(&self) -> Option<EventKind> {
        let mut stretches = self.given_up.unread.clone();
        add(&mut stretches, &self.given_up.read);
        add(&mut stretches, &self.given_up.placed);
        self.newly_lost(&stretches, "its disks were given up before the upgrade")
    }

    pub(super) fn change_given_up(&mut self, change: &GivenUpChange, time: f64) {
        let given_up = &mut self.given_up;
        match change {
            GivenUpChange::Withhold(stretches, dependence) => {
                let is_first = given_up.unread.is_empty() && given_up.read.is_empty();
                let earlier = std::mem::replace(&mut given_up.dependence, dependence.clone());
                let was_apart = |sink: &_| earlier.mends == dependence.mends && earlier.apart.contains(sink);
                given_up.dependence.apart.retain(|sink| is_first || was_apart(sink));
                add(&mut given_up.unread, stretches);
            }
            GivenUpChange::Read(source, offset) => {
                let rest = [(source.clone(), vec![[*offset, u64::MAX]])].into();
                add(&mut given_up.read, &extract(&mut given_up.unread, &rest));
            }
            GivenUpChange::PlaceAll => {
                add(&mut given_up.read, &take(&mut given_up.unread));
                self.place_read(time);
            }
        }
    }

    /// Places what has been read, if this change commits output that may be made of it.
    pub(super) fn place_given_up_before(&mut self, change: &RunChange, time: f64) {
        let Dependence { apart, mends } = &self.given_up.dependence;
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
        add(&mut self.given_up.placed, &read);
        let mut ranges = extract(&mut self.given_up.gaps, &read);
        ranges.values_mut().for_each(|ranges| ranges.sort());
        let (sources, gap_bytes) = (ranges.keys().cloned().collect(), length(ranges.values().flatten()));
        let cause =
            "its disks were given up; output that the job had made of it before stays as it is".into();
        let kind = EventKind::Gap { sources, gap_bytes, ranges, dropped_packets: 0, cause };
        self.recent.events.extend((gap_bytes > 0).then_some(Event { time, kind }));
    }
}

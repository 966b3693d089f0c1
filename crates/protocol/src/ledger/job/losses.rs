//! What a job's antennas have lost, and which of that is the job's own.
//!
//! The design is explained in `journal/decisions/lost-and-gap-events.md`.

use std::collections::BTreeMap;

use super::Job;
use crate::ledger::{Event, EventKind, JobState};

/// Ranges of offsets, by live source.
pub type Stretches = BTreeMap<String, Vec<[u64; 2]>>;

/// The parts of some ranges that lie outside of others.
pub fn outside(ranges: &[[u64; 2]], others: &[[u64; 2]]) -> Vec<[u64; 2]> {
    let without = |ranges: Vec<[u64; 2]>, &[start, end]: &[u64; 2]| {
        let parts = ranges.into_iter().flat_map(|[from, to]| [[from, to.min(start)], [from.max(end), to]]);
        parts.filter(|[from, to]| from < to).collect()
    };
    others.iter().fold(ranges.iter().copied().filter(|[from, to]| from < to).collect(), without)
}

/// Their lengths together.
pub fn length<'a>(ranges: impl IntoIterator<Item = &'a [u64; 2]>) -> u64 {
    ranges.into_iter().map(|[from, to]| to - from).sum()
}

pub(super) fn add(stretches: &mut Stretches, more: &Stretches) {
    for (source, more) in more {
        let all = stretches.entry(source.clone()).or_default();
        for range in more {
            all.extend(outside(&[*range], all));
        }
    }
}

impl Job {
    /// The stretches of a source that `lost` events have.
    pub fn lost_of(&self, source: &str) -> &[[u64; 2]] {
        self.lost.get(source).map_or(&[], Vec::as_slice)
    }

    /// The `lost` event for what no earlier one has of these stretches.
    pub fn newly_lost(&self, stretches: &Stretches, cause: &str) -> Option<EventKind> {
        let mut ranges = Stretches::new();
        add(&mut ranges, stretches);
        ranges.retain(|source, ranges| {
            *ranges = outside(ranges, self.lost_of(source));
            ranges.sort();
            ranges.dedup_by(|next, last| (last[1] == next[0]).then(|| last[1] = next[1]).is_some());
            !ranges.is_empty()
        });
        let (sources, lost_bytes) = (ranges.keys().cloned().collect(), length(ranges.values().flatten()));
        (lost_bytes > 0).then(|| EventKind::Lost { sources, lost_bytes, ranges, cause: cause.into() })
    }

    pub(super) fn note_losses(&mut self, event: &Event) {
        if let EventKind::Lost { ranges, .. } = &event.kind {
            add(&mut self.lost, ranges);
        }
        self.recent.events.extend(self.given_up.withhold_from(event.clone()));
    }

    /// Once it has finished: the offset beyond which it has read no antenna, if that is known.
    pub fn read_end(&self, token_bytes: u64) -> Option<u64> {
        let stop =
            self.stop_positions().into_iter().flat_map(BTreeMap::values).filter(|it| it.bytes.is_some());
        let tokens = self.read_to.into_iter().chain(stop.map(|it| it.tokens).max());
        let bytes = tokens.filter_map(|tokens| tokens.checked_mul(token_bytes)).chain(self.durable_at_end);
        bytes.min().filter(|&end| end < u64::MAX && self.state == JobState::Finished)
    }

    /// An event without what was lost beyond that. Holders log gaps before they know how far the job will read.
    pub fn own_part(&self, event: &Event) -> Option<Event> {
        let mut event = event.clone();
        if let Some(end) = self.antenna_token_bytes.and_then(|size| self.read_end(size))
            && let EventKind::Gap { sources, gap_bytes: bytes, ranges, .. }
            | EventKind::Lost { sources, lost_bytes: bytes, ranges, .. } = &mut event.kind
            && ranges.values().flatten().any(|&[_, to]| to > end)
        {
            // A source has no ranges if the event had no room for them.
            ranges.retain(|_, ranges| {
                let all = std::mem::replace(ranges, outside(ranges, &[[end, u64::MAX]]));
                *bytes = bytes.saturating_sub(length(&all) - length(&*ranges));
                all.is_empty() || !ranges.is_empty()
            });
            sources.retain(|source| ranges.contains_key(source));
            return ranges.values().any(|ranges| !ranges.is_empty()).then_some(event);
        }
        Some(event)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;
    use crate::ledger::{Extent, JobChange, JobOptions, StopPosition, Stopping};

    fn job() -> Job {
        let network = Extent::whole(String::new(), &[]);
        let submission =
            json!({"folder": "", "network": network, "kinds": {}, "sinks": [], "live_sources": []});
        Job::new(&serde_json::from_value(submission).unwrap(), JobOptions::default())
    }

    fn of(ranges: &[[u64; 2]]) -> Stretches {
        [("a".into(), ranges.to_vec())].into()
    }

    fn placed(kind: Option<EventKind>) -> Value {
        json!(kind)["ranges"]["a"].take()
    }

    #[test]
    fn each_lost_byte_is_told_once() {
        let mut job = job();
        let kind = job.newly_lost(&of(&[[20, 30], [10, 25]]), "").unwrap();
        job.note_losses(&Event { time: 0.0, kind: kind.clone() });
        assert_eq!(placed(Some(kind)), json!([[10, 30]]));
        assert_eq!(placed(job.newly_lost(&of(&[[0, 40]]), "")), json!([[0, 10], [30, 40]]));
        assert!(job.newly_lost(&of(&[[12, 30], [50, 50]]), "").is_none());
    }

    #[test]
    fn a_finished_job_has_no_gap_beyond_the_least_bound_on_what_it_read() {
        let (ranges, cause) = (of(&[[15, 25], [35, 60]]), String::new());
        let kind =
            EventKind::Gap { sources: vec!["a".into()], gap_bytes: 35, ranges, dropped_packets: 0, cause };
        let own =
            |job: &Job| json!(job.own_part(&Event { time: 0.0, kind: kind.clone() }))["gap_bytes"].as_u64();
        let mut job = Job { antenna_token_bytes: Some(10), read_to: Some(u64::MAX), ..job() };
        job.durable_at_end = Some(50);
        assert_eq!(own(&job), Some(35));
        job.state = JobState::Finished;
        assert_eq!(own(&job), Some(25));
        let positions = Some([("a".into(), StopPosition { tokens: 4, bytes: Some(40) })].into());
        job.stopping = Some(Stopping { positions, ..Default::default() });
        assert_eq!(own(&job), Some(15));
        assert_eq!([2, 1].map(|tokens| own(&Job { read_to: Some(tokens), ..job.clone() })), [Some(5), None]);
    }

    #[test]
    fn what_format_6_withheld_is_lost() {
        let (mut stored, dependence) = (json!(job()), json!({"apart": [], "mends": 0}));
        stored["given_up"] =
            json!({"unread": of(&[[0, 5]]), "read": of(&[[5, 9]]), "gaps": {}, "dependence": dependence});
        let mut job: Job = serde_json::from_value(stored).unwrap();
        for change in [json!({"Withhold": [of(&[[20, 30]]), dependence]}), json!({"Read": ["a", 25]})] {
            job.apply(&serde_json::from_value(json!({"GivenUp": change})).unwrap(), 0.0);
        }
        assert_eq!(placed(job.withheld_loss()), json!([[0, 9], [20, 30]]));
    }

    #[test]
    fn a_chapter_that_format_6_closed_after_a_give_up_takes_just_its_own_events() {
        let stored = |change| serde_json::from_value(json!({"GivenUp": change})).unwrap();
        let gap = |[from, to]: [u64; 2]| {
            let (sources, ranges, cause) = (vec!["a".into()], of(&[[from, to]]), String::new());
            let kind = EventKind::Gap { sources, gap_bytes: to - from, ranges, dropped_packets: 0, cause };
            JobChange::ReportGaps(Event { time: 0.0, kind }, BTreeMap::new())
        };
        // Format 6 had fewer events than reports in the first case, and more in the second.
        let cases = [(vec![gap([20, 25])], 1), (vec![gap([15, 25]), stored(json!("PlaceAll"))], 3)];
        for (changes, events) in cases {
            let mut job = job();
            let give_up = stored(json!({"Withhold": [of(&[[20, 30]]), {"apart": [], "mends": 0}]}));
            let extent = Extent::whole("/chapter".into(), &[]);
            let close =
                JobChange::CloseChapter { extent, first_output: 0, first_event: 0, outputs: 0, events };
            for change in [gap([0, 5]), give_up].into_iter().chain(changes).chain([gap([40, 45]), close]) {
                job.apply(&change, 0.0);
            }
            let left = Vec::from_iter(job.recent.events.iter().map(|event| placed(Some(event.kind.clone()))));
            assert_eq!(left, [json!([[40, 45]])]);
            assert_eq!(placed(job.withheld_loss()), json!([[20, 30]]));
        }
    }
}

//! How long a run's output waits to be saved. Only clients are told: nothing is decided by it.

use std::collections::{BTreeMap, VecDeque};

use kahn_network::ProcessId;
use kahn_protocol::ledger::Job;
use kahn_protocol::time::{SECOND, Time};
use kahn_protocol::usage::{Saving, TREND_SPAN};

/// By sink.
type Lengths = BTreeMap<ProcessId, u64>;

#[derive(Default)]
pub(super) struct Unsaved {
    /// By sink: the lengths that it has reported and the log lacks, each with when it first did.
    written: BTreeMap<ProcessId, VecDeque<(u64, Time)>>,
    /// One for each recent second: the time, the wait, and what was saved.
    readings: VecDeque<(Time, Time, Lengths)>,
    /// How often the sinks have fired, and the first reading that had that. Those that write elsewhere save no bytes.
    fired: Option<(u64, Time)>,
}

impl Unsaved {
    /// Takes what one worker's sinks have written.
    pub fn note(&mut self, now: Time, written: Lengths, job: &Job, firings: impl FnOnce() -> u64) {
        if self.is_reading_due(now) {
            self.note_firings(now, firings());
        }
        let written = written.into_iter().map(|(process, length)| (job.sink_number(process), length));
        self.add(now, written, || job.sinks.iter().map(|(&sink, it)| (sink, it.position.bytes)).collect());
    }

    fn is_reading_due(&self, now: Time) -> bool {
        self.readings.back().is_none_or(|&(at, ..)| at / SECOND != now / SECOND)
    }

    fn note_firings(&mut self, now: Time, firings: u64) {
        self.fired = self.fired.filter(|&(known, _)| known == firings).or(Some((firings, now)));
    }

    fn add(
        &mut self,
        now: Time,
        written: impl IntoIterator<Item = (ProcessId, u64)>,
        saved: impl FnOnce() -> Lengths,
    ) {
        for (sink, length) in written {
            let lengths = self.written.entry(sink).or_default();
            if lengths.back().is_none_or(|&(last, _)| length > last) {
                lengths.push_back((length, now));
            }
        }
        if !self.is_reading_due(now) {
            return;
        }
        let saved = saved();
        self.written.retain(|sink, lengths| {
            lengths.retain(|(length, _)| saved.get(sink).is_some_and(|saved| length > saved));
            !lengths.is_empty()
        });
        let oldest = self.written.values().map(|lengths| lengths[0].1).min();
        self.readings.retain(|&(at, ..)| at + TREND_SPAN >= now);
        self.readings.push_back((now, oldest.map_or(0, |at| now.saturating_sub(at)), saved));
    }

    pub fn saving(&self, now: Time) -> Option<Saving> {
        let ((then, earlier_wait, saved), (latest, wait, _)) =
            (self.readings.front()?, self.readings.back()?);
        let span = now.saturating_sub(*then);
        Some(Saving {
            wait: *wait,
            still: self.fired.map_or(0, |(_, at)| latest - at),
            span,
            earlier_wait: *earlier_wait,
            earlier_saved: saved.clone(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_wait_is_that_of_the_oldest_unsaved_byte_of_any_sink() {
        let mut unsaved = Unsaved::default();
        // Sink 0 is saved at half of its rate, and sink 1 at once. Sink 2 writes its first bytes at the end.
        for second in 0..=40 {
            let written = [(0, second), (1, 1000 * second), (2, second / 40)];
            unsaved.add(second * SECOND, written, || [(0, second / 2), (1, 1000 * second), (2, 0)].into());
        }
        let Saving { wait, span, earlier_wait, earlier_saved, .. } = unsaved.saving(40 * SECOND).unwrap();
        assert_eq!((wait, span, earlier_wait), (19 * SECOND, 14 * SECOND, 12 * SECOND));
        assert_eq!(earlier_saved[&0], 13);

        unsaved.add(41 * SECOND, [], || [(0, 40), (1, 40_000), (2, 1)].into());
        assert_eq!(unsaved.saving(41 * SECOND).unwrap().wait, 0);
        assert!(unsaved.written.is_empty());
    }

    #[test]
    fn a_run_is_still_since_any_sink_last_fired() {
        let mut unsaved = Unsaved::default();
        for second in 0..=40 {
            unsaved.note_firings(second * SECOND, second.min(10));
            unsaved.add(second * SECOND, [], Lengths::new);
        }
        assert_eq!(unsaved.saving(40 * SECOND).unwrap().still, 30 * SECOND);
    }
}

//! How long workers hold output that doesn't fill an object.
//!
//! Each object is a call to the store, and each worker's share of one is a line in the log, which all jobs share. So the
//! leader measures the rate at which they come, and lengthens the gap until that rate is bearable. Each object must also be
//! deleted one day, so long unpaced jobs get a longer gap too.
//!
//! The gap is 20 to 750 ms, and a cluster saves about 100 objects a second.
//!
//! The design is explained in `journal/decisions/own-waits.md` and `what-rm-costs.md`.

use std::collections::BTreeMap;

use kahn_protocol::ledger::{Job, Ledger};
use kahn_protocol::limits::{LONGEST_OUTPUT_GAP, SHORTEST_OUTPUT_GAP};
use kahn_protocol::time::{SECOND, Time};

use crate::io::Link;

const LINES_PER_SECOND: u64 = 500;
/// An object counts as so many lines.
const OBJECT_LINES: u64 = 5;
/// A measurement ends after a second's worth of lines, or after this long.
const LONGEST_MEASUREMENT: Time = 2 * SECOND;
/// A job's output may wait for a thousandth of its age, within so many doublings of the shortest gap.
const AGE_PER_GAP: f64 = 1000.0;
const MOST_DOUBLINGS: u32 = 3;

pub(super) struct OutputGap {
    gap: Time,
    /// What every job can wait for.
    least: Time,
    /// When the present measurement began, and the lines since.
    since: Time,
    lines: u64,
    /// When each recent sender last had output.
    sent_at: BTreeMap<Link, Time>,
}

impl OutputGap {
    pub fn new(now: Time) -> Self {
        Self {
            gap: SHORTEST_OUTPUT_GAP,
            least: SHORTEST_OUTPUT_GAP,
            since: now,
            lines: 0,
            sent_at: BTreeMap::new(),
        }
    }

    pub fn get(&self) -> Time {
        self.gap.max(self.least)
    }

    /// The output of a job that follows a clock is awaited, however old that is.
    pub fn allow_for(&mut self, ledger: &Ledger, unix: f64) {
        let age =
            |job: &Job| job.origin.filter(|_| !job.may_follow_clock()).map_or(0.0, |origin| unix - origin);
        let jobs = ledger.jobs.values().filter(|job| !job.state.has_stopped());
        self.least = jobs.map(|job| gap_at(age(job))).min().unwrap_or(SHORTEST_OUTPUT_GAP);
    }

    /// Takes output that lies at `start` in its object. A worker's rare output doesn't count, as no gap would make it rarer.
    pub fn note_output(&mut self, now: Time, from: Link, start: u64) {
        if self.sent_at.insert(from, now).is_some_and(|before| now < before + LONGEST_MEASUREMENT) {
            self.lines += if start == 0 { OBJECT_LINES } else { 1 };
        }
    }

    /// It rises at once and falls by halves. Small changes are left out, as each puts the workers out of step.
    pub fn review(&mut self, now: Time) {
        let elapsed = now - self.since;
        if self.lines < LINES_PER_SECOND && elapsed < LONGEST_MEASUREMENT {
            return;
        }
        let excess = (self.lines * SECOND / LINES_PER_SECOND) as f64 / elapsed.max(1) as f64;
        if !(0.7..1.3).contains(&excess) {
            self.gap =
                ((self.gap as f64 * excess.max(0.5)) as Time).clamp(SHORTEST_OUTPUT_GAP, LONGEST_OUTPUT_GAP);
        }
        self.sent_at.retain(|_, at| now < *at + LONGEST_MEASUREMENT);
        (self.since, self.lines) = (now, 0);
    }
}

/// It grows only by doublings, so that the workers stay in step.
fn gap_at(seconds: f64) -> Time {
    let gaps = (seconds / AGE_PER_GAP * SECOND as f64) as Time / SHORTEST_OUTPUT_GAP;
    SHORTEST_OUTPUT_GAP << gaps.max(1).ilog2().min(MOST_DOUBLINGS)
}

#[cfg(test)]
mod tests {
    use kahn_protocol::time::MILLISECOND;

    use super::*;

    /// So many workers send whenever the gap allows, into so many objects. Returns the outputs in each second.
    fn rates(gap: &mut OutputGap, [senders, objects]: [u64; 2], seconds: std::ops::Range<u64>) -> Vec<u64> {
        let in_second = |second| {
            let mut outputs = 0;
            for now in (second * SECOND..(second + 1) * SECOND).step_by(MILLISECOND as usize) {
                let sent = if now % gap.get() < MILLISECOND { senders } else { 0 };
                (0..sent).for_each(|sender| gap.note_output(now, Link::Accepted(sender), sender / objects));
                outputs += sent;
                gap.review(now);
            }
            outputs
        };
        seconds.map(in_second).collect()
    }

    #[test]
    fn the_gap_doubles_three_times_with_age() {
        let gaps = [-5.0, 39.0, 41.0, 100.0, 161.0, 43_200.0].map(|age| gap_at(age) / MILLISECOND);
        assert_eq!(gaps, [20, 20, 40, 80, 160, 160]);
    }

    #[test]
    fn the_rate_settles_within_a_second_and_the_gap_comes_back_down() {
        for senders in [2, 5, 20, 50, 150, 400] {
            let mut gap = OutputGap::new(0);
            let mean = rates(&mut gap, [senders; 2], 0..21)[1..].iter().sum::<u64>() / 20;
            assert!((60..=130.max(senders * 3 / 2)).contains(&mean), "{mean} a second from {senders}");
            rates(&mut gap, [1; 2], 21..35);
            assert_eq!(gap.get(), SHORTEST_OUTPUT_GAP);
        }
    }

    #[test]
    fn gathered_output_may_come_more_often_but_does_not_flood_the_log() {
        let mut gap = OutputGap::new(0);
        rates(&mut gap, [32, 8], 0..10);
        assert!(gap.get() < 200 * MILLISECOND, "{}", gap.get());
        assert!(rates(&mut gap, [400, 8], 10..31)[1..].iter().sum::<u64>() < 20 * 700);
    }

    #[test]
    fn a_rare_burst_from_many_workers_holds_up_nobody() {
        let mut gap = OutputGap::new(0);
        for now in (0..60 * SECOND).step_by(100 * MILLISECOND as usize) {
            let senders = if now % (10 * SECOND) == 0 { 256 } else { 1 };
            (0..senders).for_each(|sender| gap.note_output(now, Link::Accepted(sender), 0));
            gap.review(now);
            assert_eq!(gap.get(), SHORTEST_OUTPUT_GAP);
        }
    }
}

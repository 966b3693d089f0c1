//! Frames that came late, until their clock is known not to have stepped back.
//!
//! A frame of a clock that has stepped back is late by the step. If it overtakes the right frame for its time, it looks
//! like one that was held up, until that comes. So a late frame is not journalled until its sender has gone on, with no
//! hole, to one that is on time. At the latest it goes when the frame that it may have overtaken is overdue.
//! Senders that catch up take the antennas' time forward in a leap, which does not shorten that wait.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;
use std::time::Duration;

use super::pace::Pace;
use super::{Arrival, JITTER, Rate};

/// Those of one antenna.
#[derive(Default)]
pub struct Late {
    /// By their ends.
    frames: BTreeMap<u64, Waiting>,
    /// Frames below this position were overdue at the last tick.
    pub overdue: Option<u64>,
    /// A frame is on time if it is within the jitter of the quickest of these.
    pace: Option<Pace>,
    slower: Option<Slower>,
    /// The lead to which the pace last got slower, or has since recovered.
    slowed_to: Option<i64>,
    /// When it last recovered, if that is within the lateness. Its frames are then the quickest yet, and may still be late.
    recovered_at: Option<Duration>,
    /// The lead from which the pace first got slower, until it has recovered.
    slowed_from: Option<i64>,
    /// Whether it has got slower by more than the lateness, which no change of route explains.
    lags: bool,
}

struct Waiting {
    position: u64,
    at: Duration,
    /// How many bytes' time later it could have come without being overdue.
    slack: u64,
}

/// The frames since the last one that was on time.
struct Slower {
    since: Duration,
    bytes: u64,
    pace: Pace,
}

impl Late {
    /// Returns whether the frame is late.
    pub fn hear(&mut self, arrival: &Arrival, jitter: u64) -> bool {
        let pace = self.pace.get_or_insert_with(|| Pace::new(arrival));
        pace.hear(arrival);
        if let Some(lead) = self.slowed_to.as_mut().filter(|it| arrival.lead > **it + jitter as i64) {
            (*lead, self.recovered_at) = (arrival.lead, Some(arrival.at));
        }
        if pace.quickest.abs_diff(arrival.lead) <= jitter {
            self.slower = None;
        } else {
            let slower =
                self.slower.get_or_insert(Slower { since: arrival.at, bytes: 0, pace: Pace::new(arrival) });
            slower.bytes += arrival.frame.samples.len() as u64;
            slower.pace.hear(arrival);
        }
        self.slower.is_some() || self.is_unsettled()
    }

    /// Whether even the quickest frames may be late, since their sender lags or has only just gained.
    pub fn is_unsettled(&self) -> bool {
        self.recovered_at.is_some() || self.lags
    }

    /// Forgets which frames are on time.
    pub fn restart(&mut self) {
        *self = Self { frames: std::mem::take(&mut self.frames), overdue: self.overdue, ..Self::default() };
    }

    /// The lead of a frame that is on time.
    pub fn timely_lead(&self) -> Option<i64> {
        self.pace.map(|it| it.quickest)
    }

    /// That of the last frames, if at least so many bytes of them have all been late.
    pub fn slowing_lead(&self, bytes: u64) -> Option<i64> {
        self.slower.as_ref().filter(|it| it.bytes >= bytes).map(|it| it.pace.quickest)
    }

    pub fn hold(&mut self, positions: Range<u64>, at: Duration) {
        let slack = self.overdue.map_or(0, |it| positions.end.saturating_sub(it));
        self.frames.insert(positions.end, Waiting { position: positions.start, at, slack });
    }

    /// Where the first one begins that ends after a position.
    pub fn first_after(&self, position: u64) -> u64 {
        self.frames.range(position.saturating_add(1)..).next().map_or(u64::MAX, |(_, it)| it.position)
    }

    /// Where the first one begins that would not be overdue by now if the antennas' time ran at the sky's pace.
    pub fn awaited(&self, now: Duration, rate: Rate) -> Option<u64> {
        self.frames.values().find(|it| rate.bytes(now.saturating_sub(it.at)) < it.slack).map(|it| it.position)
    }

    /// Forgets a lag behind any quicker lead than this, since the route is judged afresh.
    pub fn excuse(&mut self, quickest: Option<i64>) {
        self.slowed_from = self.slowed_from.min(quickest);
    }

    /// Lets go of those that need wait no longer. `held` gives all frames from the last back to the first late one,
    /// each with when it came, if it was on time.
    pub fn settle(
        &mut self,
        held: impl Iterator<Item = (Range<u64>, Option<Duration>)>,
        now: Duration,
        lateness: Duration,
        rate: Rate,
    ) {
        let (mut next, mut right_at) = (0, None);
        for (positions, timely_at) in held {
            // A clock that was behind for a moment leaves a hole as it is set right.
            right_at = right_at.filter(|_| positions.end == next).max(timely_at);
            next = positions.start;
            if let Entry::Occupied(late) = self.frames.entry(positions.end)
                && Some(late.get().at + JITTER) < right_at
            {
                late.remove();
            }
        }
        self.frames.retain(|_, it| now <= it.at + lateness);
        // A step would have shown by now, so it is the route that has changed.
        self.recovered_at.take_if(|at| *at + lateness < now);
        let has_lasted =
            |it: &mut Slower| it.since + lateness <= it.pace.last.1 && it.bytes >= rate.bytes(lateness);
        if let Some(Slower { pace, .. }) = self.slower.take_if(has_lasted) {
            self.slowed_from = self.slowed_from.max(self.timely_lead());
            (self.pace, self.slowed_to) = (Some(pace), Some(pace.quickest));
        }
        let lag = self.slowed_from.zip(self.slowed_to).map_or(0, |(from, to)| from - to);
        self.slowed_from.take_if(|_| lag <= rate.signed(JITTER));
        self.lags = lag > rate.signed(lateness);
    }

    /// Lets go of those that end by a position.
    pub fn release(&mut self, position: u64) {
        self.frames.extract_if(..=position, |_, _| true).count();
    }

    /// Takes some out, by their positions.
    pub fn take(&mut self, which: impl Fn(u64) -> bool) -> Vec<u64> {
        self.frames.extract_if(.., |_, it| which(it.position)).map(|(_, it)| it.position).collect()
    }
}

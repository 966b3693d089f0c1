//! When a blocked process sends a probe.
//!
//! Every artificial deadlock has a *root*: a write-blocked process with another output, or one that writes
//! a feedback channel. Roots scout soon after they block and then twice a second. The processes that a
//! scout meets scout when they next block, so that the wait which closes the cycle is noticed at once.
//!
//! Scouts are held to an allowance. Once that is spent only roots scout, every few seconds, which alone
//! finds every deadlock; a sink that one holds up finds it sooner.

use kahn_protocol::time::{MICROSECOND, MILLISECOND, NEVER, SECOND, Time, scramble};

use super::growth::Decision;
use super::inquiry::SinkWatch;
use super::merging::Spokesman;
use crate::Shard;
use crate::alarms::Alarm;
use crate::index::{ProcessIndex, QueueIndex};
use crate::processes::Wait;

/// Most waits are over sooner than this.
const PROMPT_DELAY: Time = 5 * MILLISECOND;
/// For the members of a cycle that has just grown, which will probably block again.
const EAGER_DELAY: Time = 2 * MILLISECOND;
pub(super) const PERIOD: Time = 500 * MILLISECOND;
/// A root's period while there is no allowance.
const THRIFTY_PERIOD: Time = 3 * SECOND;
/// How long a root's scout keeps those that it meets on the alert.
pub(super) const LEASE: Time = SECOND;

/// The detector's notes on a process.
pub(crate) struct Watch {
    alarm: Time,
    /// When a scout last left or passed it, in this wait.
    pub(super) scouted_at: Option<Time>,
    pub(super) sought_until: Time,
    pub(super) eager_until: Time,
    /// A sink is known to wait on a cycle that it is part of.
    pub(super) wanted_until: Time,
    /// A sink waits for its next write to this end, which had this many tokens then.
    pub(super) awaited: Option<(QueueIndex, u64)>,
    /// The sink that asks, for all of them, where this wait leads.
    pub(super) spokesman: Option<Spokesman>,
    pub(super) decision: Option<Box<Decision>>,
    pub(super) sink: Option<Box<SinkWatch>>,
}

impl Watch {
    pub fn new(is_sink: bool) -> Self {
        let sink = is_sink.then(Box::default);
        Self {
            alarm: NEVER,
            scouted_at: None,
            sought_until: 0,
            eager_until: 0,
            wanted_until: 0,
            awaited: None,
            spokesman: None,
            decision: None,
            sink,
        }
    }
}

/// What searching may cost: a few thousandths of the time in firings and of the bytes sent, and a trickle.
pub(super) struct Allowance {
    steps: i64,
    bytes: i64,
    refilled_at: Time,
    token_bytes: u64,
    firing_time: Time,
}

impl Allowance {
    const STEPS_PER_SECOND: i64 = 100;
    const FIRING_TIME_PER_STEP: Time = 200 * MICROSECOND;
    const MOST_STEPS: i64 = 10_000;
    const BYTES_PER_SECOND: i64 = 100;
    const TOKEN_BYTES_PER_BYTE: u64 = 400;
    const MOST_BYTES: i64 = 256 << 10;

    /// Takes the shard's totals so far.
    pub fn refill(&mut self, now: Time, token_bytes: u64, firing_time: Time) {
        let earn = |total: u64, paid_for: &mut u64, unit: u64| {
            let units = (total - *paid_for) / unit;
            *paid_for += units * unit;
            units as i64
        };
        let seconds = earn(now, &mut self.refilled_at, SECOND);
        let steps = earn(firing_time, &mut self.firing_time, Self::FIRING_TIME_PER_STEP);
        let bytes = earn(token_bytes, &mut self.token_bytes, Self::TOKEN_BYTES_PER_BYTE);
        self.steps = (self.steps + steps + seconds * Self::STEPS_PER_SECOND)
            .clamp(-Self::MOST_STEPS, Self::MOST_STEPS);
        self.bytes = (self.bytes + bytes + seconds * Self::BYTES_PER_SECOND)
            .clamp(-Self::MOST_BYTES, Self::MOST_BYTES);
    }

    pub fn spend_step(&mut self) {
        self.steps -= 1;
    }

    pub fn spend_bytes(&mut self, bytes: u64) {
        self.bytes -= bytes as i64;
    }

    pub fn is_left(&self) -> bool {
        self.steps > 0 && self.bytes > 0
    }
}

impl Default for Allowance {
    fn default() -> Self {
        Self { steps: Self::MOST_STEPS, bytes: 16 << 10, refilled_at: 0, token_bytes: 0, firing_time: 0 }
    }
}

impl Shard {
    /// Notes that a process has begun a new wait.
    #[inline]
    pub(crate) fn watch(&mut self, slot: ProcessIndex) {
        let watch = &mut self.detector.watches[slot];
        (watch.scouted_at, watch.spokesman, watch.decision) = (None, None, None);
        self.set_watch(slot);
    }

    #[inline]
    pub(super) fn set_watch(&mut self, slot: ProcessIndex) {
        let due = self.scout_due(slot).min(self.inquiry_due(slot));
        if due < self.detector.watches[slot].alarm && self.detector.is_enabled {
            self.detector.watches[slot].alarm = due;
            self.alarms.set(due, Alarm::Watch(slot));
        }
    }

    pub(super) fn check(&mut self, slot: ProcessIndex, set_for: Time) {
        if self.detector.watches[slot].alarm != set_for {
            return;
        }
        self.detector.watches[slot].alarm = NEVER;
        self.detector.allowance.spend_step();
        if self.scout_due(slot) <= self.now && !self.grow_as_predicted(slot) {
            let sought_for = self.detector.watches[slot].sought_until.saturating_sub(self.now);
            self.scout(slot, if self.is_root(slot) { LEASE } else { sought_for });
        }
        if self.inquiry_due(slot) <= self.now {
            self.inquire(slot);
        }
        self.set_watch(slot);
    }

    fn is_root(&self, slot: ProcessIndex) -> bool {
        let slot = &self.processes[slot];
        matches!(slot.wait, Wait::Write(end) if slot.ports.outputs.len() > 1 || self.channels[end].feedback)
    }

    #[inline]
    fn scout_due(&self, index: ProcessIndex) -> Time {
        let slot = &self.processes[index];
        if !matches!(slot.wait, Wait::Read(end) | Wait::Write(end) if self.channels[end].on_cycle) {
            return NEVER;
        }
        let (watch, is_root) = (&self.detector.watches[index], self.is_root(index));
        let may_search = self.detector.allowance.is_left();
        let period =
            if may_search || !self.detector.predictions.is_empty() { PERIOD } else { THRIFTY_PERIOD };
        // Jitter keeps a long row of roots from each walking the whole row: an early one passes the rest.
        // Waking the thread costs more than a look at a root, so many are given the same time.
        let period_after = |time: Time| {
            (time + period / 2 + scramble(slot.id.into()) % (period / 2)).next_multiple_of(period / 32)
        };
        match watch.scouted_at {
            Some(at) if let Some(retry) = watch.decision.as_ref().and_then(|decision| decision.retry) => {
                at + retry
            }
            Some(at) if is_root => period_after(at),
            Some(_) => NEVER,
            None if slot.since < watch.eager_until => slot.since + EAGER_DELAY,
            None if (is_root || slot.since < watch.sought_until) && may_search => slot.since + PROMPT_DELAY,
            None if is_root => period_after(slot.since),
            None => NEVER,
        }
    }
}

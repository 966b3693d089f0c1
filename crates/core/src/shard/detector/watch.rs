//! When a blocked process sends a probe.
//!
//! Every artificial deadlock has a *root*: a write-blocked process with another output, or one that writes
//! a feedback channel. Roots scout soon after they block and then twice a second, which alone finds every
//! deadlock. To find it sooner, the processes that a scout meets scout when they next block, so that the
//! wait which closes the cycle is noticed at once. Those prompt scouts are held to an allowance.

use super::growth::Decision;
use super::inquiry::SinkWatch;
use crate::shard::{Alarm, Shard, Wait};
use crate::time::{MILLISECOND, NEVER, SECOND, Time, scramble};

/// Most waits are over sooner than this.
const PROMPT_DELAY: Time = 5 * MILLISECOND;
/// For the members of a cycle that has just grown, which will probably block again.
const EAGER_DELAY: Time = 2 * MILLISECOND;
pub(super) const PERIOD: Time = 500 * MILLISECOND;
/// How long a root's scout keeps those that it meets on the alert.
pub(super) const LEASE: Time = SECOND;

/// The detector's notes on a process.
pub(in crate::shard) struct Watch {
    alarm: Time,
    /// When a scout last left or passed it, in this wait.
    pub(super) scouted_at: Option<Time>,
    pub(super) sought_until: Time,
    pub(super) eager_until: Time,
    /// A sink is known to wait on a cycle that it is part of.
    pub(super) wanted_until: Time,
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
            decision: None,
            sink,
        }
    }

    pub fn is_sink(&self) -> bool {
        self.sink.is_some()
    }
}

/// What prompt probes may cost: a few thousandths of the thread's time and of the bytes that it sends.
pub(super) struct Allowance {
    steps: i64,
    bytes: i64,
    refilled_at: Time,
    token_bytes: u64,
}

impl Allowance {
    const STEPS_PER_SECOND: i64 = 10_000;
    const MOST_STEPS: i64 = 20_000;
    const BYTES_PER_SECOND: i64 = 1000;
    const TOKEN_BYTES_PER_BYTE: u64 = 400;
    const MOST_BYTES: i64 = 256 << 10;

    pub fn refill(&mut self, now: Time, token_bytes: u64) {
        let elapsed = ((now - self.refilled_at) / MILLISECOND) as i64;
        let earned = (token_bytes - self.token_bytes) / Self::TOKEN_BYTES_PER_BYTE;
        self.refilled_at += elapsed as Time * MILLISECOND;
        self.token_bytes += earned * Self::TOKEN_BYTES_PER_BYTE;
        self.steps =
            (self.steps + elapsed * Self::STEPS_PER_SECOND / 1000).clamp(-Self::MOST_STEPS, Self::MOST_STEPS);
        let bytes = self.bytes + earned as i64 + elapsed * Self::BYTES_PER_SECOND / 1000;
        self.bytes = bytes.clamp(-Self::MOST_BYTES, Self::MOST_BYTES);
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
        Self { steps: Self::MOST_STEPS, bytes: 16 << 10, refilled_at: 0, token_bytes: 0 }
    }
}

impl Shard {
    /// Notes that a process has begun a new wait.
    #[inline]
    pub(in crate::shard) fn watch(&mut self, slot: usize) {
        let watch = &mut self.slots[slot].watch;
        (watch.scouted_at, watch.decision) = (None, None);
        self.set_watch(slot);
    }

    #[inline]
    pub(super) fn set_watch(&mut self, slot: usize) {
        let due = self.scout_due(slot).min(self.inquiry_due(slot));
        if due < self.slots[slot].watch.alarm && self.detector.is_enabled {
            self.slots[slot].watch.alarm = due;
            self.set_alarm(due, Alarm::Watch(slot));
        }
    }

    pub(super) fn check(&mut self, slot: usize, set_for: Time) {
        if self.slots[slot].watch.alarm != set_for {
            return;
        }
        self.slots[slot].watch.alarm = NEVER;
        self.detector.allowance.spend_step();
        if self.scout_due(slot) <= self.now && !self.grow_as_predicted(slot) {
            let sought_for = self.slots[slot].watch.sought_until.saturating_sub(self.now);
            self.scout(slot, if self.is_root(slot) { LEASE } else { sought_for });
        }
        if self.inquiry_due(slot) <= self.now {
            self.inquire(slot);
        }
        self.set_watch(slot);
    }

    fn is_root(&self, slot: usize) -> bool {
        let slot = &self.slots[slot];
        matches!(slot.wait, Wait::Write(end) if slot.ports.outputs.len() > 1 || self.ends[end].feedback)
    }

    #[inline]
    fn scout_due(&self, index: usize) -> Time {
        let slot = &self.slots[index];
        if !matches!(slot.wait, Wait::Read(end) | Wait::Write(end) if self.ends[end].on_cycle) {
            return NEVER;
        }
        let (watch, is_root) = (&slot.watch, self.is_root(index));
        // Jitter keeps a long row of roots from each walking the whole row: an early one passes the rest.
        let period = || PERIOD - scramble(slot.id.into()) % (PERIOD / 2);
        match watch.scouted_at {
            Some(at) if let Some(retry) = watch.decision.as_ref().and_then(|decision| decision.retry) => {
                at + retry
            }
            Some(at) if is_root => at + period(),
            Some(_) => NEVER,
            None if slot.since < watch.eager_until => slot.since + EAGER_DELAY,
            None if (is_root || slot.since < watch.sought_until) && self.detector.allowance.is_left() => {
                slot.since + PROMPT_DELAY
            }
            None if is_root => slot.since + period(),
            None => NEVER,
        }
    }
}

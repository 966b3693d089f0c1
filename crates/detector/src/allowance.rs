//! What prompt searching may cost.
//!
//! Under backpressure nearly every process is blocked, and each wait looks like the start of a deadlock. So a
//! shard earns the time and the bytes for its searches by working. The slow searches that the promises rest on
//! are charged too, but never refused.

use kahn_protocol::time::{MICROSECOND, MILLISECOND, SECOND, Time};

/// Rough costs of following one wait, and of a message at its two workers.
const STEP_TIME: Time = 100;
const MESSAGE_TIME: Time = 100 * MICROSECOND;
const PROBE_BYTES: u64 = 48;

/// A shard's totals since its run began.
#[derive(Clone, Copy, Debug, Default)]
pub struct Work {
    /// The time spent in firings.
    pub firing_time: Time,
    /// The bytes of tokens sent to other workers.
    pub token_bytes: u64,
}

/// A balance that gains a fraction of some total, and a trickle.
struct Bucket {
    balance: i64,
    most: i64,
    /// It gains one for this much of the total.
    price: u64,
    per_second: i64,
    paid_for: u64,
}

impl Bucket {
    fn earn(&mut self, total: u64, seconds: u64) {
        let earned = (total - self.paid_for) / self.price;
        self.paid_for += earned * self.price;
        let balance = self.balance + earned as i64 + seconds as i64 * self.per_second;
        self.balance = balance.clamp(-self.most, self.most);
    }
}

pub(crate) struct Allowance {
    time: Bucket,
    bytes: Bucket,
    seconds: u64,
}

impl Allowance {
    pub fn new() -> Self {
        let (most, per_second) = (50 * MILLISECOND as i64, 500 * MICROSECOND as i64);
        Self {
            time: Bucket { balance: most, most, price: 200, per_second, paid_for: 0 },
            bytes: Bucket { balance: 16 << 10, most: 256 << 10, price: 400, per_second: 100, paid_for: 0 },
            seconds: 0,
        }
    }

    pub fn earn(&mut self, now: Time, work: Work) {
        let seconds = (now / SECOND).saturating_sub(self.seconds);
        self.seconds += seconds;
        self.time.earn(work.firing_time, seconds);
        self.bytes.earn(work.token_bytes, seconds);
    }

    pub fn spend_step(&mut self) {
        self.time.balance -= STEP_TIME as i64;
    }

    /// Pays for a message to another worker that holds this many probes.
    pub fn spend_message(&mut self, probes: usize) {
        self.time.balance -= MESSAGE_TIME as i64;
        self.bytes.balance -= (probes as u64 * PROBE_BYTES) as i64;
    }

    pub fn is_left(&self) -> bool {
        self.time.balance > 0 && self.bytes.balance > 0
    }
}

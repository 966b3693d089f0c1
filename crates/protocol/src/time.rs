//! Time, as the state machines see it: always an argument.

/// Nanoseconds, as a span or on one worker's monotonic clock.
pub type Time = u64;

/// A microsecond.
pub const MICROSECOND: Time = 1_000;
/// A millisecond.
pub const MILLISECOND: Time = 1_000_000;
/// A second.
pub const SECOND: Time = 1_000_000_000;
/// Later than everything.
pub const NEVER: Time = Time::MAX;

/// A worker's monotonic clock, with which a shard times its firings.
pub trait Clock {
    /// The time now.
    fn now(&self) -> Time;

    /// Does some work that a worker must never finish after it has been replaced. If the whole worker is paused meanwhile,
    /// or has no leader, for [`FATAL_PAUSE`](crate::limits::FATAL_PAUSE), it is killed. A simulated one is never paused within a call.
    fn unless_paused(&self, work: impl FnOnce()) {
        work()
    }
}

/// A reading of both of a worker's clocks. No decision rests on the wall clock.
#[derive(Clone, Copy, Debug)]
pub struct Moment {
    /// The monotonic clock.
    pub now: Time,
    /// Unix seconds, for events and for the origin of paced sources.
    pub unix: f64,
}

/// A span, for events.
pub fn milliseconds(span: Time) -> f64 {
    (span / MICROSECOND) as f64 / 1e3
}

/// A well-mixed function of `x`, for signatures and jitter.
pub fn scramble(x: u64) -> u64 {
    let x = (x ^ x >> 30).wrapping_add(0x9E37_79B9_7F4A_7C15).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let x = (x ^ x >> 27).wrapping_mul(0x94D0_49BB_1331_11EB);
    x ^ x >> 31
}

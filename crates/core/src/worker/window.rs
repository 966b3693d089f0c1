//! How many of a run's bytes may be on their way to the store.
//!
//! Puts that share a link all end late, so more than keeps the store busy only delays the oldest. The window aims at
//! what the store takes in about a second: each object that is stored corrects it, and it at most doubles in a round trip.
//!
//! The design is explained in `journal/decisions/puts-follow-the-stores-progress.md`.

use kahn_protocol::limits::STORE_OVERDUE;
use kahn_protocol::time::Time;

/// The narrowest window. No object is cut smaller, since a call costs the store more than so many bytes.
pub(super) const LEAST_BYTES: u64 = 256 << 10;
/// A window holds this many objects, so that the link is busy while one waits for its answer.
pub(super) const OBJECTS: usize = 4;

/// With so many bytes, an object costs the store twice as much as its call does.
const BULK_BYTES: u64 = 4 << 20;

pub(super) struct Window {
    bytes: u64,
    /// No object is cut smaller than this, unless the whole window is.
    object_bytes: u64,
    in_flight: u64,
    /// The shortest time of a put, since one was late even in the narrowest window. A store may be slow to answer
    /// and still have room.
    base: Time,
    /// When the store last took an object, or was given one after it had taken all.
    progress_at: Time,
}

/// An object's place in the window.
pub(super) struct Place {
    bytes: u64,
    /// With those that were on their way before it.
    in_flight: u64,
    sent_at: Time,
    was_narrowest: bool,
}

impl Place {
    pub fn later_by(&self, time: Time) -> Self {
        Self { sent_at: self.sent_at + time, ..*self }
    }
}

impl Default for Window {
    fn default() -> Self {
        Self { bytes: LEAST_BYTES, object_bytes: LEAST_BYTES, in_flight: 0, base: 0, progress_at: 0 }
    }
}

impl Window {
    /// Bulk comes in bursts, from all workers at once, which would be over before a narrow window had grown.
    pub fn for_bulk() -> Self {
        Self { bytes: BULK_BYTES, object_bytes: BULK_BYTES, ..Self::default() }
    }

    /// How long a put should take.
    fn target(&self) -> Time {
        (STORE_OVERDUE / 3).max(2 * self.base)
    }

    /// Nothing says how fast a store that has stopped will be when it is back.
    fn width(&self, now: Time) -> u64 {
        if self.in_flight > 0 && now > self.progress_at + self.target() { LEAST_BYTES } else { self.bytes }
    }

    /// The size of the next object, if there is room for one.
    pub fn room(&self, now: Time) -> Option<u64> {
        let width = self.width(now);
        (self.in_flight < width).then_some(width.min(self.object_bytes).max(width / OBJECTS as u64))
    }

    pub fn enter(&mut self, now: Time, bytes: u64) -> Place {
        if self.in_flight == 0 {
            self.progress_at = now;
        }
        self.in_flight += bytes;
        Place { bytes, in_flight: self.in_flight, sent_at: now, was_narrowest: self.bytes == LEAST_BYTES }
    }

    /// The store has taken an object.
    pub fn leave(&mut self, now: Time, place: &Place) {
        let taken = now.saturating_sub(place.sent_at).max(1);
        self.base = self.base.min(taken);
        let (target, in_flight) = (self.target(), place.in_flight.max(self.in_flight));
        let in_target = |bytes: u64| (bytes as f64 * target as f64 / taken as f64) as u64;
        self.bytes = if taken <= target {
            // A few bytes take as long as none, and don't show that the store is slow.
            let least = if in_flight < LEAST_BYTES { self.bytes } else { LEAST_BYTES };
            in_target(in_flight).clamp(least, self.bytes + place.bytes)
        } else {
            (self.bytes.min(in_flight) + in_target(place.bytes)).saturating_sub(place.bytes).max(LEAST_BYTES)
        };
        if place.was_narrowest && taken > target {
            self.base = taken;
        }
        (self.in_flight, self.progress_at) = (self.in_flight - place.bytes, now);
    }
}

#[cfg(test)]
mod tests {
    use kahn_protocol::time::{MILLISECOND, SECOND};

    use super::*;

    /// Sends an endless backlog through a link whose bytes a second, and then the time to answer, are `store(second)`.
    /// Returns each object's time of answer, bytes and time taken.
    fn drain(seconds: u64, store: impl Fn(u64) -> (u64, Time)) -> Vec<(Time, u64, Time)> {
        let (mut window, mut sending, mut answering, mut stored) =
            (Window::default(), vec![], vec![], vec![]);
        for now in (0..seconds * SECOND).step_by(MILLISECOND as usize) {
            while let Some(bytes) = window.room(now).map(|bytes| bytes.min(16 << 20)) {
                sending.push((bytes, window.enter(now, bytes)));
            }
            let (rate, latency) = store(now / SECOND);
            let share = rate / 1000 / sending.len().max(1) as u64;
            sending.iter_mut().for_each(|(left, _)| *left = left.saturating_sub(share));
            let sent = sending.extract_if(.., |(left, _)| *left == 0);
            answering.extend(sent.map(|(_, place)| (now + latency, place)));
            for (_, place) in answering.extract_if(.., |(at, _)| *at <= now) {
                window.leave(now, &place);
                stored.push((now, place.bytes, now - place.sent_at));
            }
        }
        stored
    }

    #[test]
    fn it_keeps_any_store_busy_with_puts_that_end_soon() {
        let stores = [(400_000, 20), (10_000_000, 100), (1_000_000_000, 5), (20_000_000, 3000)];
        let stores = stores.map(|(rate, milliseconds)| (rate, milliseconds * MILLISECOND));
        for (rate, latency) in stores {
            let mut stored = drain(160, |second| if second < 10 { stores[1] } else { (rate, latency) });
            stored.retain(|&(at, ..)| at >= 60 * SECOND);
            let bytes: u64 = stored.iter().map(|&(_, bytes, _)| bytes).sum();
            let longest = stored.iter().map(|&(.., taken)| taken).max().unwrap();
            // Objects that share a link evenly end together, and it is idle while they wait for a slow answer.
            assert!(
                bytes > if latency < SECOND { 85 } else { 45 } * rate,
                "{bytes} bytes in 100 s at {rate}"
            );
            assert!(longest < 4 * (SECOND + latency), "{longest} ns at {rate}");
        }
    }

    #[test]
    fn a_store_that_has_stopped_is_given_no_more() {
        let mut window = Window::default();
        for now in 0..20 {
            let place = window.enter(now, 1 << 20);
            window.leave(now + 1, &place);
        }
        let place = window.enter(SECOND, 1 << 20);
        assert!(window.room(SECOND) > Some(4 << 20));
        assert_eq!(window.room(3 * SECOND), None);
        window.leave(600 * SECOND, &place);
        assert_eq!(window.room(600 * SECOND), Some(LEAST_BYTES));
    }
}

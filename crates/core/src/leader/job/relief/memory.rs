//! What earlier looks have shown: of the stages, of the seats that moved, and of the workers that they left.

use std::collections::BTreeMap;

use kahn_protocol::ledger::WorkerId;
use kahn_protocol::lives::Seat;
use kahn_protocol::time::{SECOND, Time};

use super::efforts::{Showing, Usual};
use crate::leader::job::costs::SLOW;

/// A new life is left alone for the least of these times, and then for as long as it gains on its like at this pace.
const SETTLING: std::ops::Range<Time> = 3 * SECOND..20 * SECOND;
const GAINING: f64 = 1.2;
/// A seat's data may be dear. So if it is slow on its next worker too, that is disbelieved for this many times as long
/// after each move.
const DOUBT: Time = 4;
/// A worker with no seat can show no recovery, unless its host had withheld the time. So it is suspect for this long, and
/// for twice as long each further time.
const SLOW_SPELL: Time = 30 * SECOND;

#[derive(Default)]
pub(super) struct Memory {
    pub usual: Usual,
    lives: BTreeMap<Seat, Life>,
    spells: BTreeMap<WorkerId, Spell>,
}

#[derive(Default)]
struct Life {
    began: Time,
    settled_at: Time,
    /// For how long its speed is disbelieved, until it has had the usual one.
    doubt: Time,
}

struct Spell {
    speed: f64,
    began: Time,
    length: Time,
}

impl Memory {
    pub fn note_life(&mut self, now: Time, seat: Seat) {
        let life = self.lives.entry(seat).or_default();
        (life.began, life.settled_at) = (now, now + SETTLING.end);
    }

    /// A seat leaves a worker on which only its own speed was low.
    pub fn note_slow(&mut self, now: Time, seat: Seat, [worker, host]: [WorkerId; 2], speed: f64) {
        let is_suspect = self.suspected_speed(now, host).is_some();
        let life = self.lives.entry(seat).or_default();
        life.doubt = if is_suspect { 0 } else { DOUBT * life.doubt.max(SETTLING.start) };
        self.spells.retain(|_, spell| now < spell.began + 2 * spell.length);
        let length = self.spells.get(&worker).map_or(SLOW_SPELL, |last| 2 * last.length);
        self.spells.insert(worker, Spell { speed, began: now, length });
    }

    /// Returns its speed, if that is believed.
    pub fn review(&mut self, now: Time, seat: Seat, showing: Showing) -> Option<f64> {
        let Some(life) = self.lives.get_mut(&seat) else { return showing.speed };
        if showing.speed >= Some(SLOW) {
            life.doubt = 0;
        }
        if showing.pace < GAINING && now >= life.began + SETTLING.start {
            life.settled_at = life.settled_at.min(now);
        }
        showing.speed.filter(|_| now >= life.began + life.doubt)
    }

    pub fn is_settling(&self, now: Time, seat: Seat) -> bool {
        self.lives.get(&seat).is_some_and(|life| now < life.settled_at)
    }

    /// The speed that a worker is taken to have, while it is suspect.
    pub fn suspected_speed(&self, now: Time, worker: WorkerId) -> Option<f64> {
        let &Spell { speed, began, length } = self.spells.get(&worker)?;
        (now < began + length).then_some(speed)
    }
}

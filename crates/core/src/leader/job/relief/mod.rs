//! Choosing the seats that should leave their workers, and the hosts that should take them.
//!
//! A seat is due once both of these have held for long enough to pay for a move: 1 s at a quarter of a spare's speed, 2.4 s at
//! half, or 6 s at 60%.
//!
//! - **Another worker would be quicker.** Its own has under 70% of the usual speed, or several seats, and a host would do its
//!   work and the seat's in two thirds of the time.
//! - **It holds the job up.** It has a thread that is full, or it is a second late against like seats, for its threads or its network.
//!
//! Every seat must hear of each move, so a large run makes only so many: among 400 seats, eight at once and then one a second. The
//! most strained go first, and none does just after a worker was lost.
//!
//! So nothing moves among like machines, behind a slow store, or off a slow machine that keeps up.
//!
//! A worker's speed is the lesser of two: what its host does not withhold, and what its seats show. All of that comes with
//! heartbeats, so a look waits for nobody. It asks who is late only if some seat has an offer.
//!
//! | part | job |
//! | --- | --- |
//! | `efforts` | what seats show of their work and speed |
//! | `memory` | what earlier moves have shown |
//! | `survey` | both, for every worker |
//! | `choice` | ranking the hosts |
//!
//! The design is explained in `journal/decisions/whom-to-relieve.md`.

mod choice;
mod efforts;
mod memory;
mod survey;

use std::cell::LazyCell;
use std::collections::BTreeMap;

use kahn_protocol::holdup::Root;
use kahn_protocol::ledger::WorkerId;
use kahn_protocol::lives::Seat;
use kahn_protocol::plan::Contact;
use kahn_protocol::time::{MICROSECOND, SECOND, Time};

use self::memory::Memory;
pub(super) use self::survey::Survey;
use super::costs::SLOW;
use super::holdups::{Glances, Inquiry};
use super::placement::Placement;
use super::roster::Roster;
use crate::leader::scope::Scope;

/// Looks come at the longer of these periods.
const LEAST_PERIOD: Time = SECOND / 4;
const PERIOD_PER_PROCESS: Time = 30 * MICROSECOND;
/// About what a move costs, in seconds.
const PRICE: f64 = 0.6;
/// What was saved fades at this rate while there is no need or no offer.
const FADING: f64 = 0.3;
const MOST_DOUBLINGS: i32 = 4;
/// How many times a second the seats may be told of a move, all together, and the seconds' worth that may be saved up.
const TELLINGS: f64 = 400.0;
const BURST: f64 = 8.0;
/// A seat that trails its like by so many seconds holds the job up, as does one with a thread that is this busy.
const LATE: f64 = 1.0;
const FULL: f64 = 0.9;
/// Machines count as uneven for this long after one was slow.
const UNEVEN: Time = 60 * SECOND;

/// What a run's looks have shown.
#[derive(Default)]
pub(super) struct Relief {
    looked_at: Time,
    seats: BTreeMap<Seat, Standing>,
    /// The part of [`BURST`] that recent moves have used.
    spent: f64,
    memory: Memory,
    uneven_until: Time,
}

/// That of a seat's present life.
#[derive(Default)]
struct Standing {
    /// The seconds that its offers would have saved while it held the job up.
    saved: f64,
    /// How many moves it has begun. Each has come to nothing, and doubles the price of the next.
    tries: i32,
    /// Its worker, the host and its speed at the last of those, if nothing else showed that worker to be slow.
    slow: Option<([WorkerId; 2], f64)>,
}

/// The run that is looked at.
pub(super) struct Seating<'a> {
    pub roster: &'a Roster,
    /// The seats that are on their way, with their hosts.
    pub moving: BTreeMap<Seat, Contact>,
    pub glances: &'a Glances,
    pub inquiry: &'a dyn Fn() -> Option<Inquiry<'a>>,
}

pub(super) struct Look {
    /// The seats that should move, the most strained first.
    pub due: Vec<Seat>,
    /// Whether a seat has an offer because its machine's host withholds much, so that it is likely to become due.
    pub is_looming: bool,
    pub survey: Survey,
}

fn price(tries: i32) -> f64 {
    PRICE * 2f64.powi(tries)
}

fn period(placement: &Placement) -> Time {
    LEAST_PERIOD.max(placement.graph().processes.len() as Time * PERIOD_PER_PROCESS)
}

impl Relief {
    pub fn note_life(&mut self, now: Time, seat: Seat) {
        self.memory.note_life(now, seat);
        let standing = self.seats.remove(&seat).unwrap_or_default();
        if standing.tries == 0 {
            self.spent = BURST;
        }
        if let Some((workers, speed)) = standing.slow {
            self.memory.note_slow(now, seat, workers, speed);
        }
    }

    /// Whether some machine has lately been slow. No placement would then stay right for long.
    pub fn is_uneven(&self, now: Time) -> bool {
        now < self.uneven_until
    }

    pub fn can_afford_move(&self, survey: &Survey) -> bool {
        self.spent + (survey.seats.len() as f64 / TELLINGS).min(BURST) <= BURST
    }

    /// A seat that was due has begun to move.
    pub fn note_move(&mut self, survey: &mut Survey, seat: Seat, host: Contact) {
        self.spent += survey.seats.len() as f64 / TELLINGS;
        survey.transfer(seat, host);
        let worker = &survey.workers[survey.seats[&seat].0];
        let is_unexplained = worker.speed() < SLOW && worker.given >= SLOW;
        let standing = self.seats.entry(seat).or_default();
        (standing.saved, standing.tries) = (0.0, MOST_DOUBLINGS.min(standing.tries + 1));
        standing.slow = is_unexplained.then(|| ([worker.contact.id, host.id], worker.speed()));
    }

    pub fn is_due(&self, now: Time, placement: &Placement) -> bool {
        now >= self.looked_at + period(placement)
    }

    pub fn look(&mut self, scope: &Scope, placement: &Placement, run: &Seating) -> Option<Look> {
        let now = scope.io.now;
        let step = (now - std::mem::replace(&mut self.looked_at, now)).min(2 * period(placement));
        self.spent = (self.spent - step as f64 / SECOND as f64).max(0.0);
        let mut survey = Survey::take(scope, placement, (run.roster, run.glances), &mut self.memory)?;
        run.moving.iter().for_each(|(&seat, &host)| survey.transfer(seat, host));
        let lateness = LazyCell::new(|| (run.inquiry)().and_then(|it| it.present_lateness()));
        let is_late = |seat: Seat| {
            let lateness = lateness.as_ref().and_then(|seats| seats[seat as usize]);
            matches!(lateness, Some((LATE.., Root::Cpu | Root::Network | Root::Silence)))
        };
        let (mut due, mut is_looming) = (vec![], false);
        for (&seat, &(at, work)) in &survey.seats {
            let (worker, Standing { saved, tries, .. }) =
                (&survey.workers[at], self.seats.entry(seat).or_default());
            if worker.speed() < SLOW {
                self.uneven_until = now + UNEVEN;
            }
            let offers = survey.market.offers(at, work);
            let offer = offers.first().filter(|_| !run.moving.contains_key(&seat));
            is_looming |= offer.is_some() && worker.given < SLOW;
            let saving =
                offer.filter(|_| worker.busy >= FULL || is_late(seat)).map_or(-FADING, |it| it.saving);
            *saved = (*saved + saving * step as f64 / SECOND as f64).clamp(0.0, price(*tries));
            let may_give = !worker.is_settling || worker.given < SLOW;
            if saving > 0.0 && *saved >= price(*tries) && may_give {
                due.push((survey.market.strain(at), seat));
            }
        }
        due.sort_by(|one, other| other.0.total_cmp(&one.0));
        Some(Look { due: due.into_iter().map(|(_, seat)| seat).collect(), is_looming, survey })
    }
}

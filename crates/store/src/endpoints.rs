//! Spreading calls over equivalent servers, and failing over between them.

use std::{
    sync::{Mutex, MutexGuard},
    time::Duration,
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use tokio::time::{Instant, sleep, sleep_until};

use crate::{Error, Result};

/// How long a server that failed, or was overtaken, is asked last.
const SUSPICION: Duration = Duration::from_secs(30);

/// A call that every gateway has failed waits before it says so, twice as long as the one before it. That is the
/// back-off that a throttling server asks for, whatever the pace at which callers retry.
const SHORTEST_BACKOFF: Duration = Duration::from_millis(50);
const LONGEST_BACKOFF: Duration = Duration::from_millis(1500);

/// For this long after a gateway was slow but did answer, the next is asked only after twice that time. Otherwise
/// a store that is behind gets every object three times, and falls further behind.
const SLOWNESS_MEMORY: Duration = Duration::from_secs(60);
/// So that a dead gateway is still passed over well before a call gives up.
const LONGEST_SLOWNESS: Duration = Duration::from_secs(6);

/// Bounds the load that second opinions add to gateways that are all merely slow.
const MOST_GATEWAYS_AT_ONCE: usize = 3;

#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    /// Calls stay with the server that answered last. During an election every member drops requests
    /// without a word, so a waiting call keeps asking them in turn.
    ConsensusMember,
    /// Calls take turns among the servers. If all fail or are slow, the first is asked once more, since its
    /// pooled connection may have closed, or be backing off after a partition.
    Gateway,
}

#[derive(Clone, Copy)]
pub struct Patience {
    /// After this, the next server is asked too. The first is not cancelled, as it may only be busy.
    pub ask_another: Duration,
    /// In its place, for a server that has never answered. Every new command would otherwise wait for a dead one.
    pub first_contact: Option<Duration>,
    pub give_up: Duration,
}

pub struct Endpoints<Server> {
    servers: Vec<Server>,
    role: Role,
    standing: Mutex<Standing>,
}

struct Standing {
    next: usize,
    suspect_until: Vec<Instant>,
    has_answered: Vec<bool>,
    backoff: Duration,
    /// The longest that a recent answer took, and until when that counts.
    slowest: (Duration, Instant),
}

impl<Server> Endpoints<Server> {
    pub fn new(servers: Vec<Server>, role: Role) -> Self {
        let standing = Standing {
            next: fastrand::usize(..servers.len()),
            suspect_until: vec![Instant::now(); servers.len()],
            has_answered: vec![false; servers.len()],
            backoff: SHORTEST_BACKOFF,
            slowest: (Duration::ZERO, Instant::now()),
        };
        Self { servers, role, standing: Mutex::new(standing) }
    }

    /// Returns the first definite answer. `attempt` must be safe to run on several servers at once.
    pub async fn call<'a, T, Attempt: Future<Output = Result<T>>>(
        &'a self,
        place: &str,
        patience: Patience,
        attempt: impl Fn(&'a Server) -> Attempt,
    ) -> Result<T> {
        let deadline = Instant::now() + patience.give_up;
        let (order, ask_another) = (self.order(), patience.ask_another.max(2 * self.slowest()));
        let server = |position: usize| order[position % order.len()];
        let attempts = order.len() + usize::from(self.role == Role::Gateway);
        let (mut asked, mut overdue) = (0, false);
        let mut running = FuturesUnordered::new();
        loop {
            let ask = match self.role {
                Role::ConsensusMember => asked < attempts || overdue,
                Role::Gateway => asked < attempts && running.len() < MOST_GATEWAYS_AT_ONCE,
            };
            if ask {
                let (position, answer) = (asked, attempt(&self.servers[server(asked)]));
                let asked_at = Instant::now();
                running.push(async move { (position, asked_at, answer.await) });
                (asked, overdue) = (asked + 1, false);
            }
            let is_stranger = asked < order.len() && !self.standing().has_answered[server(asked - 1)];
            let wait = patience.first_contact.filter(|_| is_stranger).unwrap_or(ask_another);
            tokio::select! { biased;
                            Some((position, asked_at, answer)) = running.next() => match answer {
                                Err(error) if error.is_transient() => {
                                    if running.is_empty() && asked >= attempts {
                                        self.back_off().await;
                                        return Err(error);
                                    }
                                    tracing::debug!(%error, "trying another server");
                                }
                                answer => {
                                    self.record(&order[..position % order.len()], server(position));
                                    self.standing().has_answered[server(position)] = true;
            self.standing().backoff = SHORTEST_BACKOFF;
                                    self.note_time_taken(asked_at.elapsed(), patience);
                                    return answer;
                                }
                            },
                            () = sleep_until(deadline) => {
                                self.record(&order[..asked.min(order.len())], server(asked));
                                return Err(Error::unavailable(place, format!("no answer in {:.0?}", patience.give_up)));
                            }
                            () = sleep(wait) => overdue = true,
                        }
        }
    }

    fn slowest(&self) -> Duration {
        let (taken, until) = self.standing().slowest;
        if Instant::now() < until { taken } else { Duration::ZERO }
    }

    /// Only an answer that came near to being asked for twice counts, since a listing is slow by nature.
    fn note_time_taken(&self, taken: Duration, patience: Patience) {
        let taken = taken.min(LONGEST_SLOWNESS);
        if self.role == Role::Gateway && 2 * taken > patience.ask_another && taken >= self.slowest() {
            self.standing().slowest = (taken, Instant::now() + SLOWNESS_MEMORY);
        }
    }

    async fn back_off(&self) {
        if self.role == Role::Gateway {
            let pause = {
                let mut standing = self.standing();
                let next = (2 * standing.backoff).min(LONGEST_BACKOFF);
                std::mem::replace(&mut standing.backoff, next)
            };
            sleep(pause.mul_f64(1.0 - fastrand::f64() / 2.0)).await;
        }
    }

    fn standing(&self) -> MutexGuard<'_, Standing> {
        self.standing.lock().expect("no holder panics")
    }

    fn order(&self) -> Vec<usize> {
        let (count, now) = (self.servers.len(), Instant::now());
        let mut standing = self.standing();
        let mut order: Vec<usize> = (0..count).map(|step| (standing.next + step) % count).collect();
        order.sort_by_key(|&server| standing.suspect_until[server] > now);
        if self.role == Role::Gateway {
            standing.next = order[0] + 1;
        }
        order
    }

    fn record(&self, passed_over: &[usize], best: usize) {
        let now = Instant::now();
        let mut standing = self.standing();
        for &server in passed_over {
            standing.suspect_until[server] = now + SUSPICION;
        }
        standing.suspect_until[best] = now;
        if self.role == Role::ConsensusMember {
            standing.next = best;
        }
    }
}

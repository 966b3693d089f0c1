//! Spreading calls over equivalent servers, and failing over between them.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, sleep_until, timeout};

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

/// A server that doesn't return a greeting this soon is asked last.
const GREETING_PATIENCE: Duration = Duration::from_millis(300);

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
    pub give_up: Duration,
}

/// A cheap call with no effect, whose answer doesn't matter, to the server with this index.
pub type Greeting = Arc<dyn Fn(usize) -> BoxFuture<'static, ()> + Send + Sync>;

pub struct Endpoints<Server> {
    servers: Vec<Server>,
    role: Role,
    greeting: Option<Greeting>,
    standing: Mutex<Standing>,
}

struct Standing {
    next: usize,
    suspect_until: Vec<Instant>,
    /// Whether it answered when it was last asked.
    has_answered: Vec<bool>,
    backoff: Duration,
    /// The longest that a recent answer took, and until when that counts.
    slowest: (Duration, Instant),
}

impl Standing {
    fn suspect(&mut self, server: usize) {
        (self.suspect_until[server], self.has_answered[server]) = (Instant::now() + SUSPICION, false);
    }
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
        Self { servers, role, greeting: None, standing: Mutex::new(standing) }
    }

    /// A server that may be dead then costs a call a moment, and never the seconds that its own answer may take.
    pub fn greeted_by(self, greeting: Option<Greeting>) -> Self {
        Self { greeting, ..self }
    }

    /// Returns the first definite answer. `attempt` must be safe to run on several servers at once.
    pub async fn call<'a, T, Attempt: Future<Output = Result<T>>>(
        &'a self,
        place: &str,
        patience: Patience,
        attempt: impl Fn(&'a Server) -> Attempt,
    ) -> Result<T> {
        let deadline = Instant::now() + patience.give_up;
        let (order, ask_another) = (self.greeted_order().await, patience.ask_another.max(2 * self.slowest()));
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
            let (position, asked_at, answer) = tokio::select! { biased;
                Some(answered) = running.next() => answered,
                () = sleep_until(deadline) => break,
                () = sleep(ask_another) => {
                    overdue = true;
                    continue;
                }
            };
            match answer {
                Err(error) if error.is_transient() => {
                    if running.is_empty() && asked >= attempts {
                        self.back_off().await;
                        return Err(error);
                    }
                    tracing::debug!(%error, "trying another server");
                }
                answer => {
                    self.record(&order[..position % order.len()], server(position));
                    self.note_answer(server(position), asked_at.elapsed(), patience);
                    return answer;
                }
            }
        }
        self.record(&order[..asked.min(order.len())], server(asked));
        Err(Error::unavailable(place, format!("no answer in {:.0?}", patience.give_up)))
    }

    /// An order whose first server is known to be alive, unless the others are no better.
    async fn greeted_order(&self) -> Vec<usize> {
        let mut order = self.order();
        let Some(greet) = &self.greeting else { return order };
        for _ in 1..order.len() {
            let first = order[0];
            let needs_greeting = |standing: &Standing| {
                !standing.has_answered[first] && standing.suspect_until[order[1]] <= Instant::now()
            };
            if !needs_greeting(&self.standing()) || timeout(GREETING_PATIENCE, greet(first)).await.is_ok() {
                break;
            }
            self.standing().suspect(first);
            order.rotate_left(1);
        }
        order
    }

    fn slowest(&self) -> Duration {
        let (taken, until) = self.standing().slowest;
        if Instant::now() < until { taken } else { Duration::ZERO }
    }

    fn note_answer(&self, server: usize, taken: Duration, patience: Patience) {
        self.standing().has_answered[server] = true;
        self.standing().backoff = SHORTEST_BACKOFF;
        // Only an answer that came near to being asked for twice counts as slow, since a listing is so by nature.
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
        let mut standing = self.standing();
        passed_over.iter().for_each(|&server| standing.suspect(server));
        standing.suspect_until[best] = Instant::now();
        if self.role == Role::ConsensusMember {
            standing.next = best;
        }
    }
}

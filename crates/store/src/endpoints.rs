//! Spreading calls over equivalent servers, and failing over between them.
//!
//! A server that refuses a call is passed over at once. One that is silent keeps the call, in case it is only
//! busy, while another is asked as well. Either is then asked last for 30 s. An S3 server that has not
//! answered since then, or since the command started, must first answer an unsigned `HEAD /` within 0.3 s.
//!
//! A call that is throttled asks only one other server. When S3 fails a call, throttling included, the call
//! pauses before it is tried again: for up to 50 ms, and twice as long after each failure in a row, up to 1.5
//! s.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::{BoxFuture, select_all};
use futures_util::stream::FuturesUnordered;
use kahn_retry::{Backoff, Latency, Suspicion};
use tokio::time::{Instant, sleep, timeout};

use crate::motion::Motion;
use crate::repeats::{Repeat, Repeats};
use crate::{Error, Result};

/// A server that failed, or was overtaken, is asked last for this long at most.
const LONGEST_SUSPICION: Duration = Duration::from_secs(60);

/// Below this, a late answer is more likely this machine's doing than the server's.
pub const SHORTEST_DELAY: Duration = Duration::from_millis(250);

/// A call that every gateway has failed waits before it says so, twice as long as the one before it. That is the
/// back-off that a throttling server asks for, whatever the pace at which callers retry.
const SHORTEST_BACKOFF: Duration = Duration::from_millis(50);
const LONGEST_BACKOFF: Duration = Duration::from_millis(1500);

/// A server that doesn't return a greeting this soon is asked last.
const GREETING_TIMEOUT: Duration = Duration::from_millis(300);

/// Bounds the load that second opinions add to gateways that are all merely slow.
const MOST_GATEWAYS_AT_ONCE: usize = 6;

/// How many times its usual limit a put may take on a store that is far behind.
const MOST_STRETCH: u32 = 8;

#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    /// Calls stay with the server that answered last. During an election every member drops requests
    /// without a word, so a waiting call keeps asking them in turn.
    ConsensusMember,
    /// Calls take turns among the servers. A late call is made again, at gaps that double every other time, as far as
    /// [`Repeats`] allows. If all fail, the first is asked once more, since its pooled connection may have closed.
    Gateway,
}

/// Calls that should take about as long as each other: what they do, and the class of their size.
type CallKind = (&'static str, u32);

/// They count from when the call's bytes last [moved](Motion).
#[derive(Clone, Copy)]
pub struct Timeouts {
    /// After this, the next server is asked too. The first is not cancelled, as it may only be busy.
    pub ask_another: Duration,
    pub give_up: Duration,
    /// Once a call of this kind has been timed, its latency takes the place of `ask_another`.
    pub kind: Option<CallKind>,
    /// Whether its latency may lengthen `give_up` too, for a call whose work is lost if it is given up.
    pub may_stretch: bool,
    /// However quick such calls have been, it is not made again sooner.
    pub least_delay: Duration,
}

impl Timeouts {
    pub const fn fixed(ask_another: Duration, give_up: Duration) -> Self {
        Self { ask_another, give_up, kind: None, may_stretch: false, least_delay: Duration::ZERO }
    }

    /// For a call that must not be made twice at once, or that would gain nothing by it.
    pub fn one_at_a_time(self) -> Self {
        Self::fixed(self.give_up, self.give_up)
    }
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
    suspicions: Vec<Suspicion<Instant>>,
    /// For returning no greeting. Any server is overtaken now and then, if the call's key lies on a slow one.
    silences: Vec<Suspicion<Instant>>,
    /// Whether it answered when it was last asked.
    has_answered: Vec<bool>,
    backoff: Backoff,
    latencies: HashMap<CallKind, Latency>,
    /// By what the calls do, so that reads earn no repeats of puts.
    repeats: HashMap<Option<&'static str>, Arc<Repeats>>,
}

impl Standing {
    fn suspect(&mut self, server: usize) {
        self.suspicions[server].blame(Instant::now());
        self.has_answered[server] = false;
    }
}

/// Whether an attempt that ends now took less time than the first had had already, which was stuck then.
fn has_overtaken(start: Instant, asked_at: Instant) -> bool {
    asked_at.elapsed() < asked_at - start
}

impl<Server> Endpoints<Server> {
    pub fn new(servers: Vec<Server>, role: Role) -> Self {
        let standing = Standing {
            next: fastrand::usize(..servers.len()),
            suspicions: vec![Suspicion::new(LONGEST_SUSPICION); servers.len()],
            silences: vec![Suspicion::new(LONGEST_SUSPICION); servers.len()],
            has_answered: vec![false; servers.len()],
            backoff: Backoff::new(SHORTEST_BACKOFF, LONGEST_BACKOFF),
            latencies: HashMap::new(),
            repeats: HashMap::new(),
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
        timeouts: Timeouts,
        attempt: impl Fn(&'a Server) -> Attempt,
    ) -> Result<T> {
        let (start, give_up, trial_time) = (Instant::now(), self.give_up(timeouts), timeouts.give_up / 3);
        let repeats = self.repeats(timeouts);
        let (order, mut delay) = (self.greeted_order().await, self.delay(timeouts).max(timeouts.least_delay));
        let server = |position: usize| order[position % order.len()];
        let is_gateway = self.role == Role::Gateway;
        let attempts = order.len() + usize::from(is_gateway);
        let (mut asked, mut overdue, mut may_ask, mut repeat) = (0, false, true, None);
        let (mut last_asked_at, mut late_at, mut paid, mut has_repeated) = (start, start, 0, false);
        // The motion of all attempts together, and that of each that is running.
        let (any, mut motions) = (Motion::default(), BTreeMap::new());
        let mut running = FuturesUnordered::new();
        loop {
            if std::mem::take(&mut may_ask) {
                let (position, answer) = (asked, attempt(&self.servers[server(asked)]));
                let (asked_at, repeat, any, own) = (Instant::now(), repeat.take(), &any, Motion::default());
                motions.insert(position, own.clone());
                running.push(async move {
                    let answer = tokio::select! { biased;
                        answer = any.watch(own.watch(Box::pin(answer))) => Some(answer),
                        () = own.still_for(asked_at, trial_time), if matches!(repeat, Some(Repeat::Trial { .. })) => None,
                    };
                    (position, asked_at, matches!(repeat, Some(Repeat::Paid)), answer)
                });
                (asked, overdue, last_asked_at) = (asked + 1, false, asked_at);
            }
            let wants_second_opinion = overdue && running.len() < MOST_GATEWAYS_AT_ONCE;
            let oldest: Motion = motions.values().next().expect("an attempt is running").clone();
            let (position, asked_at, was_paid, answer) = tokio::select! { biased;
                Some(answered) = running.next() => answered,
                () = oldest.still_for(start, give_up) => break,
                granted = async { repeats.take(any.still_since(last_asked_at) + trial_time).await }, if wants_second_opinion => {
                    let is_paid = usize::from(matches!(granted, Repeat::Paid));
                    if any.still_since(late_at) > late_at {
                        repeats.give_back(is_paid);
                        overdue = false;
                    } else {
                        paid += is_paid;
                        (may_ask, repeat, has_repeated) = (true, Some(granted), true);
                    }
                    continue;
                }
                () = any.still_for(last_asked_at, delay), if !overdue => {
                    tracing::debug!(place, kind = ?timeouts.kind, asked, taken = ?start.elapsed(), "a call is late");
                    (overdue, may_ask, late_at) = (true, !is_gateway, Instant::now());
                    if is_gateway && asked % 2 == 0 {
                        delay = (2 * delay).min(trial_time).max(delay);
                    }
                    continue;
                }
            };
            let is_last_word = motions.keys().next() == Some(&position) && start.elapsed() >= give_up;
            motions.remove(&position);
            let Some(answer) = answer else {
                may_ask = running.is_empty();
                continue;
            };
            // The other gateways lead to the same busy disks, so a throttled call tries only one of them.
            let is_throttled = answer.as_ref().is_err_and(Error::is_throttled);
            let attempts = if is_throttled { 2 } else { attempts };
            if was_paid && !is_throttled && answer.as_ref().is_err_and(Error::is_transient) {
                paid -= 1;
                repeats.give_back(1);
            }
            match answer {
                Err(error)
                    if error.is_unavailable()
                        && !is_last_word
                        && (asked < attempts || !running.is_empty()) =>
                {
                    tracing::debug!(%error, "trying another server");
                    may_ask = asked < attempts || (overdue && !is_throttled);
                }
                Err(error) if error.is_transient() => {
                    drop(running);
                    self.back_off().await;
                    return Err(error);
                }
                answer => {
                    if late_at > start {
                        tracing::debug!(place, asked, taken = ?start.elapsed(), "a late call is answered");
                    }
                    match has_repeated && has_overtaken(start, asked_at) {
                        true => repeats.give_back(paid + 1),
                        false => repeats.note_success(),
                    }
                    self.record(&order[..position % order.len()], server(position));
                    self.note_answer(server(position));
                    self.note_latency(timeouts, asked_at.elapsed());
                    return answer;
                }
            }
        }
        self.record(&order[..asked.min(order.len())], server(asked));
        // Otherwise a store that is far behind would get every call several times, and never catch up.
        if is_gateway {
            self.note_latency(timeouts, give_up);
        }
        Err(Error::unavailable(place, format!("no answer in {give_up:.0?}")))
    }

    /// The store has shown that it takes such calls again, so those that are stuck may be made anew.
    pub fn allow_repeats(&self, timeouts: Timeouts) {
        self.repeats(timeouts).give_back(usize::MAX);
    }

    fn repeats(&self, timeouts: Timeouts) -> Arc<Repeats> {
        self.standing().repeats.entry(timeouts.kind.map(|(call, _)| call)).or_default().clone()
    }

    pub fn all(&self) -> &[Server] {
        &self.servers
    }

    /// The server that a call would ask first.
    pub fn best(&self) -> &Server {
        &self.servers[self.order()[0]]
    }

    /// All of them, the best first.
    pub fn ranked(&self) -> impl Iterator<Item = &Server> {
        self.order().into_iter().map(|server| &self.servers[server])
    }

    /// Whichever of the two best servers returns a greeting first, if they take any.
    pub async fn greet(&self) -> Option<&Server> {
        let (greet, order) = (self.greeting.as_ref()?, self.order());
        let ((), first, _) = select_all(order.iter().take(2).map(|&server| greet(server))).await;
        Some(&self.servers[order[first]])
    }

    /// An order whose first server is known to be alive, unless the others are no better.
    async fn greeted_order(&self) -> Vec<usize> {
        let mut order = self.order();
        let Some(greet) = &self.greeting else { return order };
        for _ in 1..order.len() {
            let first = order[0];
            let needs_greeting = |standing: &Standing| {
                !standing.has_answered[first] && !standing.silences[order[1]].holds(Instant::now())
            };
            if !needs_greeting(&self.standing()) || timeout(GREETING_TIMEOUT, greet(first)).await.is_ok() {
                break;
            }
            self.standing().suspect(first);
            self.standing().silences[first].blame(Instant::now());
            order.rotate_left(1);
        }
        order
    }

    fn latency(&self, timeouts: Timeouts) -> Option<Latency> {
        timeouts.kind.and_then(|kind| self.standing().latencies.get(&kind).copied())
    }

    /// A backlog brings sizes that have not been timed. They take no less than smaller ones, and no more for each byte.
    fn first_delay(&self, timeouts: Timeouts) -> Duration {
        let standing = self.standing();
        let smaller = standing.latencies.iter().filter_map(|(&(call, size), latency)| {
            let (_, own) = timeouts.kind.filter(|own| own.0 == call && size < own.1)?;
            Some((2 * latency.second_try_after(), own - size))
        });
        let longest = smaller.clone().map(|(delay, _)| delay).max().unwrap_or_default();
        let scaled = smaller.map(|(delay, doublings)| delay.saturating_mul(1 << doublings)).min();
        let guess =
            scaled.map_or(timeouts.ask_another, |it| it.max(SHORTEST_DELAY).min(timeouts.ask_another));
        longest.min(timeouts.give_up / 3).max(guess)
    }

    /// Puts that share too slow a link would otherwise all be given up, begun again, and never end.
    fn give_up(&self, timeouts: Timeouts) -> Duration {
        let measured = self.latency(timeouts).filter(|_| timeouts.may_stretch);
        let measured = measured.map_or(Duration::ZERO, |latency| 2 * latency.timeout());
        measured.clamp(timeouts.give_up, MOST_STRETCH * timeouts.give_up)
    }

    /// It leaves time for a dead server to be passed over well before the call gives up.
    fn delay(&self, timeouts: Timeouts) -> Duration {
        self.latency(timeouts).map_or_else(
            || self.first_delay(timeouts),
            |latency| latency.second_try_after().max(SHORTEST_DELAY).min(timeouts.give_up / 3),
        )
    }

    /// Only the attempt that won counts. So a few slow keys leave the delay short, and a slow store lengthens it.
    fn note_latency(&self, timeouts: Timeouts, taken: Duration) {
        if let Some(kind) = timeouts.kind {
            let latencies = &mut self.standing().latencies;
            latencies.entry(kind).and_modify(|latency| latency.note(taken)).or_insert(Latency::around(taken));
        }
    }

    fn note_answer(&self, server: usize) {
        let mut standing = self.standing();
        standing.has_answered[server] = true;
        standing.backoff.reset();
    }

    async fn back_off(&self) {
        if self.role == Role::Gateway {
            let pause = self.standing().backoff.pause();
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
        order.sort_by_key(|&server| {
            (standing.silences[server].holds(now), standing.suspicions[server].holds(now))
        });
        if self.role == Role::Gateway {
            standing.next = order[0] + 1;
        }
        order
    }

    fn record(&self, passed_over: &[usize], best: usize) {
        let mut standing = self.standing();
        passed_over.iter().for_each(|&server| standing.suspect(server));
        standing.suspicions[best].clear();
        standing.silences[best].clear();
        if self.role == Role::ConsensusMember {
            standing.next = best;
        }
    }
}

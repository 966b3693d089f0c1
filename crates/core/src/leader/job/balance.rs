//! Moving processes off a thread or a machine that holds the job up. The rule is the same at every size.
//!
//! A run that has floors, or may take them up, does this only for uneven stages. Its seats [leave slow machines](super::relief)
//! one by one, and it is left where it is for a minute after any was slow. So what follows about slow workers is for a job
//! that follows no clock, on one machine.
//!
//! A move is a rollback. It is made once the imbalance has cost as much as the move will: never more than twice as
//! bad as knowing how long the imbalance would last.
//!
//! The leader measures each process's time and each channel's traffic. A worker is slow if like processes take longer
//! there than elsewhere. A worker that has a thread for every core also reports its whole machine's idle time. What the
//! usual machine spends outside its firings is then the price of a byte between workers, and what one machine spends
//! beyond that is its own slowness. Until it is measured, a byte between machines is priced at 10 ns, as on small
//! virtual ones.
//!
//! Nothing is judged until a run's pace has stopped rising. On separate machines it also waits twelve times as long as
//! the run took to start, up to 30 s, for paths to open.
//!
//! The leader moves when all of these hold:
//!
//! - The busiest thread or machine works 75% of the time, or 97% if paced and live sources keep up. A one-core machine
//!   must work 97%, or 90% if they are late: otherwise something else sets the pace.
//! - A new placement, with what its crossings cost, would save 8% of the time: one heavy process cannot be spread.
//! - The imbalance has already cost as much as the move will: a short burst is not worth it. The price is the restart,
//!   and the time for which the mean thread has worked since the checkpoint began.
//! - Each recent move doubles that price; time in balance undoes it: so that it never flaps.
//! - The new placement has been planned, and fits with the checkpoint's backlog: so that a move never runs a job out of
//!   memory.
//!
//! It prefers the smallest change that works:
//!
//! 1. Spares take the whole shares of the busiest workers that are slower than usual, several at once. Those become
//!    spares themselves, and are chosen last for ten minutes.
//! 2. A few clusters move off the busiest workers. This needs a quarter of each worker's memory to be free, and must
//!    save 30% more than spares would.
//! 3. Everything is placed afresh, if that is clearly better still.
//!
//! A slow machine also holds up the checkpoint. If waiting for it would cost more than replaying, the move goes back to
//! the last one.
//!
//! After a move of the second or third sort, the leader compares the job's pace with the one before. If it has lost a
//! tenth, the move is undone, and all later ones must promise twice as much, unless a machine slows.
//!
//! A recovery or a drain leaves the others' processes where they are, unless that makes the busiest thread 15% busier
//! than new places would.
//!
//! The design is explained in `journal/decisions/balancing.md`.

use kahn_network::Graph;
use kahn_protocol::directive::Directive;
use kahn_protocol::ledger::{Cause, Reason};
use kahn_protocol::load::Load;
use kahn_protocol::time::{MICROSECOND, MILLISECOND, SECOND, Time};

use super::gauge::{Gauge, Window};
use super::improving::LEAST_GAIN;
use super::moves::Move;
use super::placement::Placement;
use super::roster::{Layout, Roster};
use super::trial::Trial;
use super::warm_up::WarmUp;
use crate::leader::members::Member;
use crate::leader::scope::Scope;

/// Readings are taken at the longest of these periods, so that they cost the leader little.
const LEAST_PERIOD: Time = 100 * MILLISECOND;
const PERIOD_PER_ITEM: Time = 4 * MICROSECOND;
/// While no thread holds the job up.
const CALM_PERIOD: Time = SECOND;
/// While only seats move, which must know whose floors are of use.
const WATCH_PERIOD: Time = SECOND / 4;
/// A job that is late for this long is not just catching up after a fault.
const LASTING: Time = 20 * SECOND;
/// An imbalance that no placement would mend is left alone for this many times the price of a move, unless
/// it gets worse.
const RESIGNED_PRICES: f64 = 20.0;
const LONGEST_RESIGNATION: Time = 60 * SECOND;
/// What a new run costs beyond the time until it goes: opening connections, and filling queues.
const WARM_UP: Time = 50 * MILLISECOND;
/// Each move doubles what the next must have to gain, up to this many times...
const MOST_DOUBLINGS: f64 = 8.0;
/// ...and an even load for this many times the price of a move undoes one doubling.
const CALM_PRICES: f64 = 4.0;
/// An uneven load takes this many times as long over that.
const UNEVEN_CALM: f64 = 4.0;
/// Slow machines are looked for in windows of this length, since a longer one would hide a change for long.
const BRIEF: Time = 2 * SECOND;

/// What a job's moves leave for its later runs.
#[derive(Default)]
pub(super) struct History {
    /// How many times recent moves have doubled what the next must gain.
    doublings: f64,
    /// Each move that was undone doubles it for good, except for a move off a slow machine. Otherwise a job could
    /// make and undo the same move for ever.
    undone: f64,
    /// The last move, until it is known whether it helped.
    trial: Option<Trial>,
}

/// A move that has yet to be planned.
pub(super) enum Idea {
    /// Back to this layout, if it still fits.
    Undo(Layout, Cause),
    /// To the best layout for the costs in this window, if [`Balance::decide`] finds that worth the replay.
    Improve { window: Window, replay: Time },
}

/// What a run's readings have shown.
pub(super) struct Balance {
    history: History,
    gauge: Gauge,
    /// Nothing is judged until it is over.
    warm_up: Option<WarmUp>,
    period: Time,
    read_at: Time,
    /// When the last reading but one was taken.
    read_before: Time,
    /// Since when its paced or live sources have been held up.
    late_since: Option<Time>,
    /// How long the run took to start, and the last urgent checkpoint to come.
    start_time: Time,
    checkpoint_time: Time,
    /// Since when it has wanted a checkpoint.
    wanted_at: Option<Time>,
    has_cycled: bool,
    /// When the checkpoint that a restart would go back to began, if this leader knows.
    restorable_at: Option<Time>,
    verdict: Verdict,
    /// The worker that held the job up by being slow, in the last brief window.
    slow: Option<usize>,
    /// The evenness that could not be bettered, and until when that is believed.
    resigned: (f64, Time),
}

#[derive(Clone, Copy)]
enum Verdict {
    Even,
    /// `mendable` is the part of the loss that a move would win back.
    Uneven {
        since: Time,
        evenness: f64,
        mendable: f64,
    },
    /// The last move has left the job with this part of its pace.
    Harmed(f64),
}

impl Balance {
    /// `start_time` is how long the run took to start, unless it is adopted.
    pub fn new(
        now: Time,
        graph: &Graph,
        roster: &Roster,
        history: History,
        start_time: Option<Time>,
    ) -> Self {
        let items = (graph.processes.len() + graph.channels.len()) as Time;
        let period = LEAST_PERIOD.max(items * PERIOD_PER_ITEM);
        Self {
            history,
            gauge: Gauge::new(roster.shards.len()),
            warm_up: start_time.map(|time| WarmUp::new(now, roster, time)),
            period,
            read_at: now,
            read_before: 0,
            late_since: None,
            start_time: start_time.unwrap_or(0) + WARM_UP,
            checkpoint_time: 0,
            wanted_at: None,
            has_cycled: false,
            restorable_at: start_time.map(|_| now),
            verdict: Verdict::Even,
            slow: None,
            resigned: (1.0, 0),
        }
    }

    /// A trial goes on only in the run that its move began.
    pub fn into_history(self, is_moving: bool) -> History {
        History { trial: self.history.trial.filter(|_| is_moving), ..self.history }
    }

    /// The weight in each process's queues.
    pub fn queued(&self) -> impl Iterator<Item = u64> {
        self.gauge.latest().processes.iter().map(|load| load.queued)
    }

    /// The time that a move loses. What a job did while it was held up takes it only as long as its threads were
    /// busy, but one that keeps up with a clock falls behind by all that it replays.
    fn price(&self, replay: Time) -> f64 {
        let part = match self.verdict {
            Verdict::Uneven { evenness, .. } if self.gauge.recent().is_late() != Some(false) => evenness,
            _ => 1.0,
        };
        self.start_time as f64 + replay as f64 * part
    }

    /// Whether the imbalance will have paid for a move by then.
    fn is_worth_moving(&self, then: Time, replay: Time) -> bool {
        let Verdict::Uneven { since, evenness, mendable } = self.verdict else { return false };
        let gain = (1.0 - evenness) * mendable;
        let doublings = self.history.doublings + if self.slow.is_some() { 0.0 } else { self.history.undone };
        self.gauge.recent().is_telling()
            && self.gauge.recent().span() >= self.start_time
            && gain * (then - since) as f64 >= self.price(replay) * doublings.exp2()
    }

    pub fn advance(&mut self, scope: &mut Scope, roster: &Roster, graph: &Graph) {
        if scope.io.now >= self.read_at && self.gauge.begin(scope.io.now, graph) {
            roster.direct(scope.io, &Directive::ReportLoad);
        }
    }

    /// Whether a move waits for a checkpoint.
    pub fn wants_checkpoint(&self) -> bool {
        self.wanted_at.is_some()
    }

    pub fn stays_late(&self, now: Time) -> bool {
        self.late_since.is_some_and(|since| now >= since + LASTING)
    }

    /// Returns whether that completes a reading, which must then be [reviewed](Balance::review).
    pub fn take_load(&mut self, scope: &Scope, roster: &Roster, load: Load) -> bool {
        // A job whose checkpoints take long has long cycles, which a window must span.
        let cycle = self.checkpoint_time.max(self.wanted_at.map_or(0, |at| scope.io.now - at));
        let machines = || members(scope, roster).map(|member| member?.status.machine).collect();
        self.gauge.take(load, machines, cycle.max(2 * self.period).max(2 * self.start_time))
    }

    /// No move is wanted for a run that `stays_put`.
    pub fn review(&mut self, scope: &Scope, roster: &Roster, stays_put: bool) {
        let (now, before) = (scope.io.now, std::mem::replace(&mut self.read_before, self.gauge.latest().at));
        // A live source shows only whether it is blocked just now, and its backlog may lie in queues that still grow.
        let (recent, is_live) = (self.gauge.recent(), !scope.job.submission.live_sources.is_empty());
        let is_late = recent.is_late() == Some(true) || is_live && recent.is_saturated();
        self.late_since = self.late_since.or(Some(now)).filter(|_| is_late);
        // The longer a reading takes to come in, the more it costs.
        let period = self.period.max(4 * (now - self.gauge.latest().at));
        self.read_at = now + period;
        if !scope.job.options.balance {
            return self.read_at = now + period.max(CALM_PERIOD);
        } else if stays_put {
            (self.warm_up, self.wanted_at, self.verdict) = (None, None, Verdict::Even);
            return self.read_at = self.gauge.latest().at + period.max(WATCH_PERIOD);
        }
        if let Some(warm_up) = &mut self.warm_up {
            if let Some((length, lost)) = warm_up.review(now, &mut self.gauge) {
                tracing::debug!(
                    "the run is steady after {} ms, of which {} were lost",
                    length / MILLISECOND,
                    lost / MILLISECOND
                );
                // Filling the queues again looks like progress, so more is lost than was seen.
                (self.warm_up, self.start_time) = (None, self.start_time + length / 2);
                self.gauge.start_afresh();
            }
            return;
        }
        self.judge(now, members(scope, roster).flatten().map(|member| member.profile.threads).sum());
        let is_calm = self.gauge.recent().span() > 0 && self.gauge.recent().holdup().is_none();
        self.read_at = now + if is_calm { period.max(CALM_PERIOD) } else { period };
        let prices = CALM_PRICES * if matches!(self.verdict, Verdict::Even) { 1.0 } else { UNEVEN_CALM };
        let calm = (self.gauge.latest().at - before) as f64 / (prices * self.price(self.checkpoint_time));
        self.history.doublings = (self.history.doublings - calm).max(0.0);
        match self.verdict {
            Verdict::Even => {}
            Verdict::Uneven { .. }
                if !self.is_worth_moving(now + self.checkpoint_time, self.checkpoint_time) => {}
            Verdict::Uneven { .. } | Verdict::Harmed(_) => _ = self.wanted_at.get_or_insert(now),
        }
    }

    fn judge(&mut self, now: Time, threads: u32) {
        if matches!(self.verdict, Verdict::Harmed(_)) {
            return;
        }
        let whole = self.gauge.whole();
        if let Some(trial) = self.history.trial.as_ref().filter(|trial| whole.span() >= trial.span) {
            match trial.harm(&whole) {
                Some(pace) => return self.verdict = Verdict::Harmed(pace),
                None => self.history.trial = None,
            }
        }
        tracing::trace!("the busiest worker and its load: {:.2?}", self.gauge.recent().busiest());
        let tolerated = if now < self.resigned.1 { self.resigned.0 } else { 1.0 };
        let evenness = self.gauge.recent().evenness(threads);
        self.verdict =
            match (evenness.filter(|&evenness| evenness < tolerated * (1.0 - LEAST_GAIN)), self.verdict) {
                (None, _) => Verdict::Even,
                (Some(evenness), Verdict::Uneven { since, mendable, .. }) => {
                    Verdict::Uneven { since, evenness, mendable }
                }
                (Some(evenness), _) => {
                    self.gauge.forget();
                    Verdict::Uneven { since: now, evenness, mendable: 1.0 }
                }
            };
    }

    /// A durable checkpoint has been committed, which waits for the job's longest cycle.
    pub fn note_cycle(&mut self, now: Time) {
        self.checkpoint_time = self.wanted_at.take().map_or(self.checkpoint_time, |at| now - at);
        self.has_cycled = true;
    }

    /// A checkpoint that began at this time has been committed, so a restart loses least now.
    pub fn after_checkpoint(
        &mut self,
        scope: &Scope,
        roster: &Roster,
        placement: &mut Placement,
        began: Time,
    ) -> Option<Idea> {
        let now = scope.io.now;
        self.restorable_at = self.restorable_at.max(Some(began));
        // Only once a whole window has shown an imbalance: a replay's load is unlike the job's.
        if !std::mem::take(&mut self.has_cycled) && !self.wants_checkpoint() {
            return None;
        }
        if let Verdict::Harmed(pace) = self.verdict {
            placement.forget_costs()?;
            self.verdict = Verdict::Even;
            self.history.undone += 1.0;
            let layout = self.history.trial.take()?.layout;
            let cause = format!("the last move left it with {:.0}% of its pace, and is undone", 100.0 * pace);
            return Some(Idea::Undo(layout, cause.into()));
        }
        self.consider(scope, roster, placement, now - began)
    }

    /// A slow machine holds up the checkpoint too. So once waiting for that costs more than the replay will, a move
    /// off it goes back to the last one.
    pub fn after_reading(
        &mut self,
        scope: &Scope,
        roster: &Roster,
        placement: &mut Placement,
    ) -> Option<Idea> {
        if self.warm_up.is_some() || !scope.job.options.balance {
            return None;
        }
        let (now, window) = (scope.io.now, self.gauge.take_brief(BRIEF)?);
        let slow =
            window.holdup().filter(|&worker| placement.has_slowed(scope, &roster.layout, &window, worker));
        let before = std::mem::replace(&mut self.slow, slow);
        if before.is_none() && slow.is_some() {
            if window.span() < self.gauge.recent().span() {
                self.gauge.keep_only(&window);
            }
            if let Verdict::Uneven { since, mendable, .. } = &mut self.verdict {
                (*since, *mendable) = ((now - window.span()).max(*since), 1.0);
            }
            self.resigned.1 = 0;
            return None;
        }
        let (Some(_), Verdict::Uneven { since, evenness, .. }) =
            (slow.filter(|_| slow == before), self.verdict)
        else {
            return None;
        };
        // What was done since it slowed is soon done again.
        let slowed_at = since.max(self.restorable_at?);
        let replay = slowed_at - self.restorable_at? + ((now - slowed_at) as f64 * evenness / 2.0) as Time;
        self.consider(scope, roster, placement, replay)
    }

    /// Leaves the present imbalance alone for a while.
    fn resign(&mut self, now: Time, replay: Time) {
        let Verdict::Uneven { evenness, .. } = self.verdict else { return };
        let resignation = LONGEST_RESIGNATION.min((RESIGNED_PRICES * self.price(replay)) as Time);
        (self.verdict, self.resigned) = (Verdict::Even, (evenness, now + resignation));
    }

    fn consider(
        &mut self,
        scope: &Scope,
        roster: &Roster,
        placement: &mut Placement,
        replay: Time,
    ) -> Option<Idea> {
        let window = self.is_worth_moving(scope.io.now, replay).then(|| self.gauge.recent())?;
        placement.learn(scope, &roster.layout, &window)?;
        Some(Idea::Improve { window, replay })
    }

    /// Takes what planning has made of an [`Idea::Improve`].
    pub fn decide(
        &mut self,
        scope: &Scope,
        roster: &Roster,
        placement: &Placement,
        (window, replay): (&Window, Time),
        better: Option<(Layout, f64)>,
    ) -> Option<Move> {
        let (now, Verdict::Uneven { since, evenness, .. }) = (scope.io.now, self.verdict) else {
            return None;
        };
        let gain = better.as_ref().map_or(0.0, |(_, gain)| *gain);
        tracing::debug!("evenness is {evenness:.2}, and a move would save {gain:.2}; {replay} ns of replay");
        self.verdict = Verdict::Uneven { since, evenness, mendable: (gain / (1.0 - evenness)).min(1.0) };
        let Some((layout, _)) = better else {
            self.resign(now, replay);
            return None;
        };
        if !self.is_worth_moving(now, replay) {
            return None;
        }
        self.history.doublings = (self.history.doublings + 1.0).min(MOST_DOUBLINGS);
        // A spare that proves no better is replaced in its turn. Going back would only return to a slow machine.
        let is_untried = layout.slots != roster.layout.slots;
        self.history.trial = is_untried.then(|| Trial::new(roster.layout.clone(), window));
        let mut cause = format!("the mean thread was {:.0}% as busy as the busiest", 100.0 * evenness);
        let busiest = window.holdup().map(|worker| roster.layout.workers[worker]);
        if let Some(worker) = busiest.filter(|worker| placement.costs.is_slow(worker.id, now)) {
            let speed = 100.0 * placement.costs.speed(worker.id, now);
            cause += &format!(", and worker {} had {speed:.0}% of the usual speed", worker.address);
        }
        Some(Move::To(layout, Reason::UnevenLoad.saying(cause)))
    }
}

fn members<'a>(scope: &'a Scope, roster: &'a Roster) -> impl Iterator<Item = Option<&'a Member>> {
    roster.layout.workers.iter().map(|worker| scope.members.find(worker.id).map(|(_, member)| member))
}

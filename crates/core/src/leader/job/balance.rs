//! Moving processes when the threads' loads are uneven.
//!
//! A move is a rollback to a checkpoint that has just been taken. It is made once the imbalance has cost as
//! much as the move will: never more than twice as bad as knowing how long the imbalance would last.

use kahn_network::Graph;
use kahn_network::placement::{bottleneck, place};
use kahn_protocol::checkpoint::PieceEntry;
use kahn_protocol::directive::Directive;
use kahn_protocol::load::Load;
use kahn_protocol::time::{MICROSECOND, MILLISECOND, SECOND, Time};

use super::checkpoints::Checkpoints;
use super::gauge::Gauge;
use super::moves::Move;
use super::placement::{Placement, contacts};
use super::roster::{Layout, Roster};
use crate::leader::scope::Scope;
use crate::plan::reservations;

/// Readings are taken at the longest of these periods, so that they cost the leader under 1% of a core.
const LEAST_PERIOD: Time = 100 * MILLISECOND;
const PERIOD_PER_ITEM: Time = 4 * MICROSECOND;
/// While no thread holds the job up.
const CALM_PERIOD: Time = SECOND;
/// The least part of the time that a move must save.
const LEAST_GAIN: f64 = 0.08;
/// An imbalance that no placement would mend is left alone for this many times the price of a move, unless
/// it gets worse.
const RESIGNED_PRICES: f64 = 20.0;
const LONGEST_RESIGNATION: Time = 60 * SECOND;
/// What a new run costs beyond the time until it goes: opening connections, and filling queues.
const LEAST_WARM_UP: Time = 50 * MILLISECOND;
/// A shorter run is a worse guide to costs than what was known before it.
const TELLING_RUN: Time = 5 * SECOND;
/// Each move doubles what the next must have to gain, up to this many times...
const MOST_DOUBLINGS: f64 = 8.0;
/// ...and an even load for this many times the price of a move undoes one doubling.
const CALM_PRICES: f64 = 4.0;

/// What a run's readings have shown.
pub(super) struct Balance {
    gauge: Gauge,
    period: Time,
    read_at: Time,
    /// How long the run took to start, and the last urgent checkpoint to come.
    start_time: Time,
    wave_time: Time,
    doublings: f64,
    imbalance: Option<Imbalance>,
    /// The evenness that could not be bettered, and until when that is believed.
    resigned: (f64, Time),
}

struct Imbalance {
    since: Time,
    evenness: f64,
    /// The part of the loss that a move would win back.
    mendable: f64,
}

impl Balance {
    pub fn new(now: Time, placement: &Placement, roster: &Roster, start_time: Time) -> Self {
        let graph = placement.graph();
        let items = (graph.processes.len() + graph.channels.len()) as Time;
        let period = LEAST_PERIOD.max(items * PERIOD_PER_ITEM);
        Self {
            gauge: Gauge::new(now, graph, roster.shards),
            period,
            read_at: now + period,
            start_time: start_time + LEAST_WARM_UP,
            wave_time: 0,
            doublings: placement.costs.doublings,
            imbalance: None,
            resigned: (1.0, 0),
        }
    }

    /// The time that a move loses, at the pace that follows it.
    fn price(&self, replay: Time, gain: f64) -> f64 {
        self.start_time as f64 + replay as f64 * (1.0 - gain)
    }

    /// Whether the imbalance will have paid for a move by then.
    fn is_worth_moving(&self, then: Time, replay: Time, doublings: f64) -> bool {
        self.imbalance.as_ref().is_some_and(|&Imbalance { since, evenness, mendable }| {
            let gain = (1.0 - evenness) * mendable;
            self.gauge.recent().span() > 0
                && gain * (then - since) as f64 >= self.price(replay, gain) * doublings.exp2()
        })
    }

    /// Returns whether the load is even enough.
    fn judge(&mut self, now: Time, threads: u32) -> bool {
        let evenness = self.gauge.recent().evenness(threads);
        self.read_at = now + if evenness.is_some() { self.period } else { self.period.max(CALM_PERIOD) };
        let tolerated = if now < self.resigned.1 { self.resigned.0 } else { 1.0 };
        match (evenness.filter(|&evenness| evenness < tolerated * (1.0 - LEAST_GAIN)), &mut self.imbalance) {
            (None, imbalance) => *imbalance = None,
            (Some(evenness), Some(imbalance)) => imbalance.evenness = evenness,
            (Some(evenness), None) => {
                self.imbalance = Some(Imbalance { since: now, evenness, mendable: 1.0 });
                self.gauge.forget();
            }
        }
        self.imbalance.is_none()
    }

    /// The weight in each process's queues.
    pub fn queued(&self) -> impl Iterator<Item = u64> {
        self.gauge.latest.processes.iter().map(|load| load.queued)
    }

    pub fn advance(&mut self, scope: &mut Scope, roster: &Roster, graph: &Graph) {
        if scope.io.now >= self.read_at && self.gauge.begin(scope.io.now, graph) {
            roster.direct(scope.io, &Directive::ReportLoad);
        }
    }

    pub fn note_checkpoint(&mut self, since_urged: Option<Time>) {
        self.wave_time = since_urged.unwrap_or(self.wave_time);
    }

    pub fn take_load(&mut self, scope: &Scope, checkpoints: &mut Checkpoints, load: Load) {
        let now = scope.io.now;
        // A job whose checkpoints take long has long cycles, which a window must span.
        let wave_time = self.wave_time.max(checkpoints.urged_at.map_or(0, |urged_at| now - urged_at));
        let before = self.gauge.latest.at;
        if !self.gauge.take(load, wave_time.max(2 * self.period)) {
            return;
        }
        let members = scope.job.workers.iter().filter_map(|worker| scope.members.find(worker.id));
        let threads = members.map(|(_, member)| member.profile.threads).sum();
        if self.judge(now, threads) {
            let calm =
                (self.gauge.latest.at - before) as f64 / (CALM_PRICES * self.price(self.wave_time, 0.0));
            self.doublings = (self.doublings - calm).max(0.0);
        } else if self.is_worth_moving(now + self.wave_time, self.wave_time, self.doublings) {
            checkpoints.urge(now);
        }
    }

    /// Keeps what a run that is ending has shown, for the next.
    pub fn hand_on(self, scope: &Scope, roster: &Roster, placement: &mut Placement) {
        placement.costs.doublings = self.doublings;
        let window = self.gauge.whole();
        if placement.wish.is_none() && window.span() >= TELLING_RUN {
            placement.learn(scope, &roster.layout, &window);
        }
    }

    /// Moves the processes if that is worth it, now that a checkpoint has taken this long.
    pub fn consider_moving(
        &mut self,
        scope: &Scope,
        roster: &Roster,
        placement: &mut Placement,
        pieces: &[PieceEntry],
        replay: Time,
    ) -> Option<Move> {
        let (now, doublings) = (scope.io.now, self.doublings);
        if !self.is_worth_moving(now, replay, doublings) {
            return None;
        }
        let window = self.gauge.recent();
        placement.learn(scope, &roster.layout, &window);
        let chosen = placement.choose(scope, Placement::candidates(scope, false));
        let (graph, hosts, workers) = (placement.graph(), placement.hosts(scope, &chosen), contacts(&chosen));
        // A move must never be what runs a job out of memory, nor read a large backlog back from the store.
        let mut restored = vec![0; roster.layout.workers.len()];
        for piece in pieces {
            restored[roster.index_of(piece.process)] +=
                piece.tokens.as_ref().map_or(0, |tokens| tokens.weight);
        }
        let most_restored = restored.into_iter().max().unwrap_or(0);
        let is_roomy = chosen.iter().all(|(_, member)| {
            member.status.room >= member.profile.memory / 4 && most_restored <= member.profile.memory / 16
        });
        let mut memory = reservations(graph, true);
        memory
            .iter_mut()
            .enumerate()
            .for_each(|(index, bytes)| *bytes += window.process(index).queued / 2 * 3);
        let seats =
            (is_roomy && workers.starts_with(&roster.layout.workers)).then(|| place(graph, &memory, &hosts));
        let seats = seats.and_then(Result::ok);
        let gain = seats.as_ref().map_or(0.0, |seats| {
            1.0 - bottleneck(graph, seats, &hosts) / bottleneck(graph, &roster.layout.seats, &hosts)
        });
        let layout = seats.filter(|_| gain >= LEAST_GAIN).map(|seats| Layout { workers, seats });

        let imbalance = self.imbalance.as_mut()?;
        let evenness = imbalance.evenness;
        tracing::debug!("evenness is {evenness:.2}, and a move would save {gain:.2}; {replay} ns of replay");
        imbalance.mendable = (gain / (1.0 - evenness)).min(1.0);
        match layout.filter(|layout| placement.fits(scope, layout, pieces)) {
            None => {
                let resignation =
                    LONGEST_RESIGNATION.min((RESIGNED_PRICES * self.price(replay, 0.0)) as Time);
                (self.imbalance, self.resigned) = (None, (evenness, now + resignation));
                None
            }
            Some(layout) if self.is_worth_moving(now, replay, doublings) => {
                self.doublings = (doublings + 1.0).min(MOST_DOUBLINGS);
                let cause = format!("the mean thread was {:.0}% as busy as the busiest", 100.0 * evenness);
                Some(Move { cause, layout: Some(layout) })
            }
            Some(_) => None,
        }
    }
}

//! Moving processes when the threads' loads are uneven.
//!
//! A move is a rollback to a checkpoint that has just been taken. It is made once the imbalance has cost as
//! much as the move will: never more than twice as bad as knowing how long the imbalance would last.

use kahn_network::Graph;
use kahn_network::placement::{bottleneck, place};
use kahn_protocol::directive::Directive;
use kahn_protocol::load::Load;
use kahn_protocol::time::{MICROSECOND, MILLISECOND, SECOND, Time};

use super::gauge::Gauge;
use super::job::{Context, Driver, Phase};
use super::seating::MANY_WORKERS;
use crate::plan::reservations;

/// Readings are taken at the longest of these periods, so that they cost the leader under 1% of a core.
const LEAST_PERIOD: Time = 100 * MILLISECOND;
const PERIOD_PER_WORKER: Time = 5 * MILLISECOND;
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
const WARM_UP_PER_WORKER: Time = 5 * MILLISECOND;
/// Each move doubles what the next must have to gain, up to this many times...
const MOST_DOUBLINGS: f64 = 8.0;
/// ...and an even load for this many times the price of a move undoes one doubling.
const CALM_PRICES: f64 = 4.0;

/// What a run's readings have shown.
pub(super) struct Balance {
    pub gauge: Gauge,
    period: Time,
    read_at: Time,
    /// How long the run took to start, and the last urgent checkpoint to come.
    start_time: Time,
    pub wave_time: Time,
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
    pub fn new(now: Time, graph: &Graph, workers: usize, shards: usize, start_time: Time) -> Self {
        let items = (graph.processes.len() + graph.channels.len()) as Time;
        let period = LEAST_PERIOD.max(workers as Time * PERIOD_PER_WORKER).max(items * PERIOD_PER_ITEM);
        Self {
            gauge: Gauge::new(now, graph, shards),
            period,
            read_at: now + period,
            start_time: start_time + LEAST_WARM_UP.max(workers as Time * WARM_UP_PER_WORKER),
            wave_time: 0,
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
}

impl Driver {
    pub fn read_loads(&mut self, context: &mut Context) {
        let (now, is_wanted) = (context.io.now, self.job(context).options.balance && self.audit.is_none());
        let (Phase::Placed(placed), Some(loaded)) = (&mut self.phase, &self.loaded) else { return };
        // On hundreds of machines, time lost to the network made measured costs a worse guide than declared ones.
        if let Some(balance) = &mut placed.balance
            && is_wanted
            && placed.workers.len() < MANY_WORKERS
            && now >= balance.read_at
            && balance.gauge.begin(now, &loaded.graph)
        {
            placed.direct(context.io, self.run, &Directive::ReportLoad);
        }
    }

    pub fn take_load(&mut self, context: &mut Context, load: Load) {
        let now = context.io.now;
        let Phase::Placed(placed) = &mut self.phase else { return };
        let Some(balance) = &mut placed.balance else { return };
        // A job whose checkpoints take long has long cycles, which a window must span.
        let wave_time = balance.wave_time.max(placed.waves.urged_at.map_or(0, |urged_at| now - urged_at));
        let before = balance.gauge.latest.at;
        if !balance.gauge.take(load, wave_time.max(2 * balance.period)) {
            return;
        }
        let threads = self.choose_workers(context).iter().map(|(_, member)| member.profile.threads).sum();
        let Phase::Placed(placed) = &mut self.phase else { return };
        let Some(balance) = &mut placed.balance else { return };
        if balance.judge(now, threads) {
            let calm = (balance.gauge.latest.at - before) as f64
                / (CALM_PRICES * balance.price(balance.wave_time, 0.0));
            self.doublings = (self.doublings - calm).max(0.0);
        } else if balance.is_worth_moving(now + balance.wave_time, balance.wave_time, self.doublings) {
            placed.waves.urge(now);
        }
    }

    /// Moves the processes if that is worth it, now that a checkpoint has taken this long.
    pub fn consider_balancing(&mut self, context: &mut Context, replay: Time) {
        let (now, doublings) = (context.io.now, self.doublings);
        let Some(balance) = self.balance() else { return };
        if !balance.is_worth_moving(now, replay, doublings) {
            return;
        }
        let window = balance.gauge.recent();
        self.learn_costs(context, &window);
        let chosen = self.choose_workers(context);
        let hosts = self.hosts(&chosen);
        let (Phase::Placed(placed), Some(loaded)) = (&self.phase, &self.loaded) else { return };
        let graph = &loaded.graph;
        // A move must never be what runs a job out of memory, nor read a large backlog back from the store.
        let mut restored = vec![0; placed.workers.len()];
        for piece in &self.known_pieces.1 {
            let worker = placed.places[piece.process as usize].seat.worker;
            restored[worker as usize] += piece.tokens.as_ref().map_or(0, |tokens| tokens.weight);
        }
        let most_restored = restored.into_iter().max().unwrap_or(0);
        let is_roomy = chosen.iter().all(|(_, member)| {
            member.room >= member.profile.memory / 4 && most_restored <= member.profile.memory / 16
        });
        let mut memory = reservations(graph, true);
        memory
            .iter_mut()
            .enumerate()
            .for_each(|(index, bytes)| *bytes += window.process(index).queued / 2 * 3);
        let workers: Vec<_> = chosen.iter().map(|(_, member)| member.profile.contact).collect();
        let present: Vec<_> = placed.places.iter().map(|place| place.seat).collect();
        let seats = (is_roomy && workers.starts_with(&placed.workers)).then(|| place(graph, &memory, &hosts));
        let seats = seats.and_then(Result::ok);
        let gain = seats.as_ref().map_or(0.0, |seats| {
            1.0 - bottleneck(graph, seats, &hosts) / bottleneck(graph, &present, &hosts)
        });

        let Some(balance) = self.balance() else { return };
        let Some(imbalance) = &mut balance.imbalance else { return };
        let evenness = imbalance.evenness;
        tracing::debug!("evenness is {evenness:.2}, and a move would save {gain:.2}; {replay} ns of replay");
        imbalance.mendable = (gain / (1.0 - evenness)).min(1.0);
        match seats.filter(|_| gain >= LEAST_GAIN) {
            None => {
                let resignation =
                    LONGEST_RESIGNATION.min((RESIGNED_PRICES * balance.price(replay, 0.0)) as Time);
                (balance.imbalance, balance.resigned) = (None, (evenness, now + resignation));
            }
            Some(seats) if balance.is_worth_moving(now, replay, doublings) => {
                self.doublings = (doublings + 1.0).min(MOST_DOUBLINGS);
                let cause = format!("the mean thread was {:.0}% as busy as the busiest", 100.0 * evenness);
                self.move_processes(context, cause, Some((workers, seats)));
            }
            Some(_) => {}
        }
    }

    pub fn balance(&mut self) -> Option<&mut Balance> {
        if let Phase::Placed(placed) = &mut self.phase { placed.balance.as_mut() } else { None }
    }
}

//! A run that is on its workers: what the leader keeps of it, its start, and its timers.

use std::collections::{BTreeMap, BTreeSet};

use kahn_protocol::control::Control;
use kahn_protocol::directive::Directive;
use kahn_protocol::ledger::{EventKind, JobState, RunChange, RunId};
use kahn_protocol::plan::{Contact, Place};
use kahn_protocol::time::{NEVER, SECOND, Time, milliseconds};
use kahn_protocol::usage::Usage;

use super::balance::Balance;
use super::exhaustion::Exhaustion;
use super::findings::Findings;
use super::hindrances::StoreWaits;
use super::job::{Context, Driver, Pause, Phase};
use super::pruning::Pruning;
use super::seating::Seating;
use super::stopping::Surveys;
use super::waves::Waves;
use crate::io::{Io, Link};

const START_PATIENCE: Time = 4 * SECOND;
const AGE_GAP: Time = SECOND;

/// A run that has been sent to its workers.
pub(super) struct Placed {
    pub workers: Vec<Contact>,
    /// The workers that have processes, with their indexes.
    pub links: BTreeMap<Link, usize>,
    pub places: Vec<Place>,
    pub unready: BTreeSet<Link>,
    /// When to report that some are still unready.
    overdue_at: Time,
    pub replay_report_at: Time,
    /// The job's age when the run started, and when that was.
    started: (Time, Time),
    aged_at: Time,
    pub waves: Waves,
    pub surveys: Surveys,
    pub findings: Findings,
    pub pruning: Pruning,
    pub exhaustion: Exhaustion,
    /// `None` until it goes.
    pub balance: Option<Balance>,
    /// The leader is leaving, and this run has had its last checkpoint.
    pub is_handed_over: bool,
    placed_at: Time,
    pub usage: BTreeMap<Link, Usage>,
    /// Two workers that have lost each other, and when to act on it.
    pub broken_link: Option<([Contact; 2], Time)>,
    pub store_waits: StoreWaits,
}

/// A last run, after a replay went wrong. It saves nothing, and tries to catch the process at fault.
pub(super) struct Audit {
    pub divergence: String,
    pub until: Time,
}

impl Placed {
    pub fn new(workers: Vec<Contact>, links: BTreeMap<Link, usize>, places: Vec<Place>, now: Time) -> Self {
        Self {
            overdue_at: now + START_PATIENCE,
            replay_report_at: now,
            started: (0, now),
            aged_at: now,
            waves: Waves::new(links.len(), places.len()),
            surveys: Surveys::default(),
            balance: None,
            is_handed_over: false,
            placed_at: now,
            findings: Findings::default(),
            pruning: Pruning::new(places.len()),
            exhaustion: Exhaustion::default(),
            unready: links.keys().copied().collect(),
            workers,
            links,
            places,
            usage: BTreeMap::new(),
            broken_link: None,
            store_waits: StoreWaits::default(),
        }
    }

    pub fn seating(&self) -> Seating {
        (self.workers.clone(), self.places.iter().map(|place| place.seat).collect())
    }

    pub fn shards(&self) -> usize {
        self.places.iter().filter(|place| place.index == 0).count()
    }

    /// The job's age, unless the log was told it a moment ago.
    pub fn age_to_log(&mut self, now: Time) -> Option<Time> {
        (now >= self.aged_at + AGE_GAP).then(|| {
            self.aged_at = now;
            self.started.0 + (now - self.started.1)
        })
    }

    pub fn direct(&self, io: &mut Io, run: RunId, directive: &Directive) {
        self.links.keys().for_each(|&link| io.send(link, Control::Direct(run, directive.clone())));
    }
}

impl Driver {
    pub fn go(&mut self, context: &mut Context) {
        let (now, unix) = (context.io.now, context.io.unix);
        let job = &context.writer.ledger().jobs[&self.name];
        let (origin, before) = (job.origin.unwrap_or(unix), job.workers.clone());
        let (Phase::Placed(placed), Some(loaded)) = (&mut self.phase, &self.loaded) else { return };
        placed.tell_stop_positions(context.io, self.run, job, &loaded.graph);
        // A date that is behind would have paced sources wait until it reached them again.
        placed.started = (((unix - origin).max(job.least_age) * 1e9) as Time, now);
        placed.direct(context.io, self.run, &Directive::Go(placed.started.0));
        placed.waves.start(now);
        tracing::debug!("all workers of {} have restored their part", self.name);
        let (workers, shards) = (placed.workers.clone(), placed.shards());
        placed.balance =
            Some(Balance::new(now, &loaded.graph, placed.links.len(), shards, now - placed.placed_at));
        self.commit(context, RunChange::Running { workers, origin });
        self.hindrance.note_start(now);
        self.has_run = true;
        let Some(Pause { since, mut lost, cause, is_planned }) =
            self.pause.take().filter(|_| self.audit.is_none())
        else {
            return;
        };
        if is_planned {
            self.record(context, EventKind::Move { paused_ms: milliseconds(now - since), cause });
        } else {
            let gone = before.iter().filter(|worker| context.members.link_of(worker.id).is_none());
            lost.extend(gone.map(|worker| worker.address.to_string()));
            let lost = BTreeSet::from_iter(lost).into_iter().collect();
            self.record(context, EventKind::Recovery { lost, paused_ms: milliseconds(now - since), cause });
        }
    }

    pub fn advance(&mut self, context: &mut Context) {
        if matches!(self.phase, Phase::Beginning | Phase::Stopping) {
            return;
        }
        if self.job(context).sinks.values().all(|sink| sink.ending.is_some()) {
            return self.tidy_up(context);
        }
        if let Some(Audit { divergence, .. }) =
            self.audit.as_ref().filter(|audit| context.io.now >= audit.until)
        {
            let cause = format!(
                "{divergence}, so a process that feeds it is not deterministic, or differs between machines"
            );
            return self.stop(context, JobState::Failed, Some(cause));
        }
        let Phase::Placed(placed) = &mut self.phase else { return self.launch(context) };
        if let Some(([from, to], _)) = placed.broken_link.filter(|(_, due)| context.io.now >= *due) {
            context.members.blame(context.io.now, &[from.id, to.id]);
            return self
                .restart(context, format!("worker {} cannot reach worker {}", from.address, to.address));
        }
        if let Some(link) = placed.unready.first().filter(|_| context.io.now >= placed.overdue_at) {
            placed.overdue_at = NEVER;
            let late = placed.workers[placed.links[link]].address;
            let cause = format!("worker {late} is still opening or restoring its processes");
            return self.record_stall(context, vec![], cause);
        }
        while let Some(directive) = placed.waves.due(context.io.now) {
            placed.direct(context.io, self.run, &directive);
        }
        self.review_hindrance(context);
        self.advance_surveys(context);
        self.read_loads(context);
        self.attend_to_leavers(context);
        self.record_folded_stalls(context);
        self.prune(context);
        self.judge_exhaustion(context);
    }
}

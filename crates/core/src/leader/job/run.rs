//! A run that is on its workers. It drives its parts, and says when it should end.

use std::collections::{BTreeMap, BTreeSet};

use kahn_network::ProcessId;
use kahn_process::engine::Ending;
use kahn_protocol::assignment::Assignment;
use kahn_protocol::control::{Control, News};
use kahn_protocol::directive::Directive;
use kahn_protocol::ledger::{Cause, Reason, RunChange, RunId, SinkPosition};
use kahn_protocol::limits::START_OVERDUE;
use kahn_protocol::lives::{Seat, Tenure};
use kahn_protocol::plan::Contact;
use kahn_protocol::planted::Planted;
use kahn_protocol::time::{NEVER, SECOND, Time};
use kahn_protocol::usage::Usage;

use super::balance::{Balance, History, Idea};
use super::candidates::{Promised, candidates};
use super::checkpoints::{Checkpoints, Complete};
use super::copies::Copies;
use super::endings::Endings;
use super::findings::{Describer, Findings};
use super::floors::Keepers;
use super::frontier::Frontier;
use super::headway::Headway;
use super::holdups::{Glances, Inquiry};
use super::moves::{self, Handover};
use super::paths::BrokenPaths;
use super::placement::Placement;
use super::relief::Relief;
use super::retiring::Retirees;
use super::room;
use super::roster::{Post, Roster};
use super::seats::{Heir, Seats, spares};
use super::settings::Settings;
use super::stand::Stand;
use super::stop::Stop;
use super::store_waits::StoreWaits;
use crate::io::Link;
use crate::leader::beside::Pending;
use crate::leader::scope::Scope;

/// Well within the time that a worker has to leave after SIGTERM.
const LEAVER_PATIENCE: Time = 15 * SECOND;
/// Fresh floors that take longer cost a slow machine more than they save.
const HANDOVER_PATIENCE: Time = SECOND;
/// A reading costs every shard a long message, and each new life begins the readings afresh.
const READING_GAP: Time = SECOND;
const AGE_GAP: Time = SECOND;
const CUT_OFF_CHECK_GAP: Time = SECOND;

/// What a run asks of its job.
pub(super) enum Outcome {
    /// Every worker has restored its part.
    Ready,
    /// So has this seat's new life.
    Seated(Seat),
    Checkpoint(Complete),
    /// Every shard has reported its load.
    Reading,
    /// A run that is coming to a stand has got further with its replay.
    Replaying,
    /// It cannot go on, for this reason, though another run could.
    Broken(Cause),
    /// It cannot go on with this worker.
    Unfit(Contact, Cause),
    /// Other jobs hold the memory that this worker should have had for it.
    NoRoom(Contact),
    /// No sink can get further without more memory. Other jobs hold much of that of these workers.
    OutOfMemory(Vec<Contact>),
    Unreadable(String),
    FloorsLost(String),
    /// Every keeper has the floors that were ordered at this time.
    Raised(Time),
    /// A process has failed, for this cause.
    Failed {
        cause: String,
        is_temporary: bool,
        is_sink: bool,
    },
    /// A user's sink has had a temporary error, with this cause.
    Down(ProcessId, String),
    /// A process holds so much that its worker has no room for more. Unless another has, it fails for this cause.
    Outgrown {
        process: ProcessId,
        held: u64,
        cause: String,
    },
    Diverged(String),
}

impl Outcome {
    pub fn for_lack_of_life(why: &str) -> Self {
        Self::Broken(
            format!("a spare cannot take over from its floors, so the whole job restarts: {why}").into(),
        )
    }
}

enum Phase {
    /// These seats have yet to restore their parts. At that time, the job says so.
    Starting { unready: BTreeSet<Seat>, overdue_at: Time },
    /// The job's age at some time, that time, and when the log was last told.
    Started { age: Time, at: Time, logged_at: Time },
}

pub(super) struct Run {
    pub roster: Roster,
    phase: Phase,
    pub seats: Seats,
    pub retirees: Retirees,
    /// When it was placed, or a seat was last given to another worker.
    placed_at: Time,
    /// Set while the seats have yet to hear of some new life: whether they may lack more than that.
    untold: Option<bool>,
    reads_at: Time,
    pub checkpoints: Checkpoints,
    /// `None` unless it has started, and raises floors.
    pub keepers: Option<Keepers>,
    /// It follows no clock, and raises floors only once a machine is slow.
    pub is_dormant: bool,
    /// The run whose floors it was restored from.
    pub floors_of: Option<RunId>,
    pub is_known_paced: bool,
    /// As [`Job::gaps_told`](kahn_protocol::ledger::Job::gaps_told), for events that may not be in the log yet.
    pub gaps_told: BTreeMap<ProcessId, u64>,
    /// As [`super::branches`] has them, once it has started.
    branches: BTreeSet<ProcessId>,
    pub frontier: Frontier,
    pub endings: Endings,
    pub stop: Stop,
    pub settings: Settings,
    pub stand: Stand,
    /// The first process to fail, and how far it had come.
    pub failed_at: Option<(ProcessId, u64)>,
    /// The processes that don't return, each with where, unless it keeps its shard from saying so.
    pub hangs: BTreeMap<ProcessId, Option<u64>>,
    pub ask_for_hangs_at: Time,
    pub findings: Findings,
    pub store_waits: StoreWaits,
    /// `None` until it has started.
    pub balance: Option<Balance>,
    pub relief: Relief,
    pub handovers: BTreeMap<Seat, Handover>,
    pub copies: Copies,
    pub headway: Headway,
    pub usage: BTreeMap<Seat, Usage>,
    pub glances: Glances,
    pub broken_paths: BrokenPaths,
    pub replay_report_at: Time,
    cut_off_check_at: Time,
    /// Whether the job could do without the workers that are cut off.
    cut_off_check: Option<Pending<bool>>,
}

impl Run {
    pub fn new(scope: &Scope, roster: Roster) -> Self {
        let (now, processes) = (scope.io.now, roster.layout.slots.len());
        Self {
            phase: Phase::Starting {
                unready: roster.posts.keys().copied().collect(),
                overdue_at: now + START_OVERDUE,
            },
            seats: Seats::default(),
            retirees: Retirees::default(),
            placed_at: now,
            untold: None,
            reads_at: 0,
            checkpoints: Checkpoints::new(
                BTreeSet::from_iter(roster.shards.iter().map(|slot| slot.worker)).len(),
                processes,
            ),
            keepers: None,
            is_dormant: false,
            floors_of: None,
            is_known_paced: scope.job.is_paced,
            gaps_told: BTreeMap::new(),
            branches: BTreeSet::new(),
            frontier: Frontier::default(),
            endings: Endings::default(),
            stop: Stop::default(),
            settings: Settings::default(),
            stand: Stand::default(),
            failed_at: None,
            hangs: BTreeMap::new(),
            ask_for_hangs_at: 0,
            findings: Findings::new(scope, processes),
            store_waits: StoreWaits::default(),
            balance: None,
            relief: Relief::default(),
            handovers: BTreeMap::new(),
            copies: Copies::default(),
            headway: Headway::new(now, scope.job),
            usage: BTreeMap::new(),
            glances: Glances::default(),
            broken_paths: BrokenPaths::default(),
            replay_report_at: now,
            cut_off_check_at: now,
            cut_off_check: None,
            roster,
        }
    }

    /// Whether nothing has run yet.
    pub fn is_starting(&self) -> bool {
        matches!(self.phase, Phase::Starting { .. })
    }

    /// Whether every seat's processes run.
    pub fn is_started(&self) -> bool {
        !self.is_starting() && self.seats.are_full()
    }

    /// Whether they all do, but for seats that only move. The job does not pause for those.
    pub fn is_in_service(&self) -> bool {
        !self.is_starting() && !self.seats.awaits_any()
    }

    /// Whether something waits for a moment with no replay, which moves must therefore leave it: a `stop`, a `set`, an ending,
    /// a deadlock, or a checkpoint that is long overdue.
    pub fn awaits_calm(&self, scope: &Scope) -> bool {
        let job = scope.job;
        job.stopping.is_some()
            || job.settings.iter().any(|change| change.at.is_none())
            || self.endings.has_unlogged(job)
            || !self.findings.proofs.is_empty()
            || self.frontier.has_proofs()
            || !self.checkpoints.may_lose_another(scope)
            || self.frontier.has_lost() && self.checkpoints.is_long_ago(scope.io.now)
    }

    pub fn is_moving(&self, seat: Seat) -> bool {
        self.handovers.contains_key(&seat) || self.copies.has(seat) || self.seats.is_vacant(seat)
    }

    /// The seats that are on their way to a worker, with that.
    pub fn moving(&self) -> impl Iterator<Item = (Seat, Contact)> {
        let handed = self.handovers.iter().filter_map(|(&seat, handover)| Some((seat, handover.host?)));
        let copied = self.copies.hosts().filter(|&(seat, _)| !self.seats.is_vacant(seat));
        handed.chain(copied).chain(self.seats.vacant().map(|seat| (seat, self.roster.worker(seat))))
    }

    /// The seat of the life whose news has this number, unless that has been replaced.
    pub fn sender(&self, scope: &Scope, link: Link, number: u64, news: &News) -> Option<Seat> {
        let life = Tenure::of_news(scope.run, number).life;
        let replaced = || {
            self.seats
                .replaced(link, life)
                .filter(|_| Planted::AnySaves.is_on() && matches!(news, News::Output(..)))
        };
        self.roster.seat_of(link, life).or_else(replaced)
    }

    pub fn note_ready(&mut self, seat: Seat) -> Option<Outcome> {
        match &mut self.phase {
            Phase::Starting { unready, .. } => {
                (unready.remove(&seat) && unready.is_empty()).then_some(Outcome::Ready)
            }
            Phase::Started { .. } => self.seats.is_vacant(seat).then_some(Outcome::Seated(seat)),
        }
    }

    /// Has the workers go.
    pub fn start(&mut self, scope: &mut Scope, placement: &Placement, history: History) {
        self.take_up(scope, placement, history, None);
        self.brief(scope, placement, None);
        tracing::debug!("all workers of {} have restored their part", scope.name);
    }

    /// Workers that an earlier leader has started know the job's age.
    fn take_up(&mut self, scope: &Scope, placement: &Placement, history: History, age: Option<Time>) {
        let (now, job) = (scope.io.now, scope.job);
        self.keepers = self.keeps_time(scope).then(Keepers::default);
        self.is_dormant = self.keepers.is_none()
            && !placement.is_audit
            && job.may_outrun_machines(&self.roster.layout.workers);
        if self.floors_of.is_some() || !job.lives.is_empty() {
            self.wake_floors();
        }
        self.branches = super::branches::of(placement.graph());
        // A date that is behind would have paced sources wait until it reached them again.
        let by_date = job.origin.map_or(0.0, |origin| scope.io.unix - origin).max(job.least_age);
        let start_time = age.is_none().then_some(now - self.placed_at);
        self.phase = Phase::Started { age: age.unwrap_or((by_date * 1e9) as Time), at: now, logged_at: now };
        self.checkpoints.start(now);
        self.balance = Some(Balance::new(now, placement.graph(), &self.roster, history, start_time));
    }

    /// Whether it follows a clock, on several workers.
    pub fn keeps_time(&self, scope: &Scope) -> bool {
        let follows_clock = self.is_known_paced || !scope.job.submission.live_sources.is_empty();
        follows_clock && self.roster.layout.workers.len() > 1
    }

    /// Whether it raises floors, or may come to.
    pub fn may_have_floors(&self) -> bool {
        self.keepers.is_some() || self.is_dormant
    }

    /// Its workers begin as soon as they are told of their keepers.
    pub fn wake_floors(&mut self) {
        if std::mem::take(&mut self.is_dormant) {
            self.keepers = Some(Keepers::default());
        }
    }

    /// Tells one seat or all what a life must know before it goes, and then to go. Those that have gone take no harm.
    fn brief(&mut self, scope: &mut Scope, placement: &Placement, only: Option<Seat>) {
        let Phase::Started { age, at, .. } = self.phase else { panic!("a run is taken up before it goes") };
        let is_meant = |index: usize| only.is_none_or(|seat| seat as usize == index);
        let tell = |scope: &mut Scope, directive: Directive| {
            self.roster.direct_each(scope.io, |index| is_meant(index).then(|| directive.clone()))
        };
        if !scope.job.lives.is_empty() {
            let lives = self.lives(scope);
            if only.is_none() {
                self.copies.tell_lives(scope, &lives);
            }
            tell(scope, lives);
        }
        // It may get a marker of one that is over.
        if self.checkpoints.last() > 0 && !self.checkpoints.is_gathering(self.checkpoints.last()) {
            tell(scope, Directive::Abandon(self.checkpoints.last()));
        }
        match &mut self.keepers {
            Some(keepers) => keepers.advance(scope, &self.roster),
            None if self.is_dormant => tell(scope, Directive::KeepNothingYet),
            None => tell(scope, Directive::KeepNothing),
        }
        if !self.branches.is_empty() {
            let mut by_worker = vec![vec![]; self.roster.layout.workers.len()];
            self.branches.iter().for_each(|&id| by_worker[self.roster.index_of(id)].push(id));
            self.roster.direct_each(scope.io, |index| {
                is_meant(index).then(|| Directive::GuardEndings(std::mem::take(&mut by_worker[index])))
            });
        }
        self.stop.tell(scope, &self.roster, placement.graph());
        self.settings.advance(scope, &self.roster, placement.graph());
        tell(scope, Directive::Go(age + (scope.io.now - at)));
    }

    /// Lives that go together cost each other seat one message, and its detector one fresh start.
    fn tell_of_lives(&mut self, scope: &mut Scope, placement: &Placement) {
        match self.untold.take() {
            Some(true) => self.brief(scope, placement, None),
            Some(false) => {
                let lives = self.lives(scope);
                self.roster.direct(scope.io, &lives);
                self.copies.tell_lives(scope, &lives);
            }
            None => {}
        }
    }

    fn lives(&self, scope: &Scope) -> Directive {
        Directive::Lives(scope.job.lives.clone(), self.seats.vacant().collect())
    }

    /// The same for a copy. Its plan has the job's changes, and it is dropped for any more.
    pub fn brief_copy(&self, scope: &mut Scope, seat: Seat, Post { link, life, .. }: Post) {
        let Phase::Started { age, at, .. } = self.phase else {
            panic!("only a run that has started has copies")
        };
        let guarded = self.branches.iter().copied().filter(|&id| self.roster.index_of(id) as Seat == seat);
        let go = Directive::Go(age + (scope.io.now - at));
        for directive in [self.lives(scope), Directive::GuardEndings(guarded.collect()), go] {
            scope.io.send(link, Control::Direct(Tenure { run: scope.run, life }, directive));
        }
    }

    /// Carries on with what an earlier leader has started.
    pub fn adopt(
        &mut self,
        scope: &Scope,
        placement: &Placement,
        assignment: &Assignment,
        age: Option<Time>,
    ) {
        self.take_up(scope, placement, History::default(), age);
        let committed = scope.job.checkpoint.as_ref().filter(|last| last.run == scope.run);
        let has_all = self.seats.are_full()
            && self.roster.shards_by_seat().values().sum::<usize>() == self.roster.shards.len();
        self.checkpoints.adopt(assignment, committed.map_or(0, |last| last.number), has_all);
        if self.may_have_floors() {
            self.frontier.go_back();
        }
        // Only the last leader knew what lives had left to their heirs.
        if !self.seats.are_full() || !scope.job.lives.is_empty() {
            self.checkpoints.lose_seat(scope.io.now, false);
        }
    }

    /// Brings every worker up to what any of them was told by that leader. With a seat vacant, that is all out of date.
    pub fn catch_up(&mut self, scope: &mut Scope, placement: &Placement, assignment: &Assignment) {
        if self.seats.are_full() {
            self.brief(scope, placement, None);
            assignment.directives().iter().for_each(|directive| self.roster.direct(scope.io, directive));
        }
    }

    /// Whether it is never restarted to even its load. One that follows a clock may not win the replay back, and
    /// among uneven machines the next placement would soon be as bad.
    pub fn stays_put(&self, scope: &Scope) -> bool {
        self.keeps_time(scope) && !spares(scope, &self.roster).is_empty()
            || self.relief.is_uneven(scope.io.now)
    }

    pub fn begin_handover(&mut self, scope: &mut Scope, seat: Seat, host: Option<Contact>, cause: Cause) {
        self.roster.tell(scope.io, seat, Directive::RaiseFloors);
        self.handovers.insert(seat, Handover { host, cause, deadline: scope.io.now + HANDOVER_PATIENCE });
    }

    /// Gives a seat to another worker. Whatever rested on the last one's answers begins again, as under a new leader.
    /// With a cause it only moves, and the job does not pause for it.
    pub fn unseat(
        &mut self,
        scope: &mut Scope,
        seat: Seat,
        heir @ (next, _): Heir,
        moved_for: Option<Cause>,
    ) {
        self.copies.drop(scope, &self.roster, seat, "its seat needed a new life at once");
        let (now, processes, last) = (scope.io.now, self.roster.processes_of(seat), self.roster.worker(seat));
        if self.roster.seats_of(last) == [seat] {
            self.broken_paths.forget(last);
        }
        if let Some(post) = self.roster.posts.get(&seat) {
            self.store_waits.note(now, post.link, next, None);
            self.keepers.iter_mut().for_each(|keepers| keepers.note_ending(seat, post.life));
        }
        self.usage.remove(&seat);
        self.handovers.remove(&seat);
        let is_heard = |post: &&Post| {
            let member = scope.members.get(post.link).filter(|member| !member.is_quiet(now));
            post.is_briefed && member.is_some_and(|member| moved_for.is_some() || member.status.is_leaving)
        };
        let retiring = self.roster.posts.get(&seat).filter(is_heard).copied();
        self.relief.note_life(now, seat);
        self.glances.forget(seat);
        self.seats.vacate(scope, &mut self.roster, seat, heir, moved_for);
        (self.placed_at, self.floors_of) = (now, Some(scope.run));
        self.hangs.retain(|process, _| !processes.contains(process));
        self.findings.forget(now, &processes);
        if let Some(post) = retiring {
            self.retirees.add(scope, seat, post, self.roster.shards_of(seat).count());
            self.frontier.retire(now, (seat, post.life));
            self.checkpoints.retire(now, (seat, post.life));
        } else {
            self.frontier.forget(seat);
            self.lose_life(scope);
        }
        self.ask_again(scope, &processes);
    }

    /// Nobody knows how far it had come, or what it had saved.
    fn lose_life(&mut self, scope: &mut Scope) {
        let is_dropped =
            self.frontier.go_back().iter().any(|change| matches!(change, RunChange::Checkpoint(_)));
        self.checkpoints.lose_seat(scope.io.now, is_dropped);
        self.roster.direct(scope.io, &Directive::Abandon(self.checkpoints.last()));
    }

    /// The frontier has gone back, and these processes with it.
    fn ask_again(&mut self, scope: &mut Scope, processes: &[ProcessId]) {
        if !Planted::LastingHold.is_on() {
            (self.stop, self.settings) = Default::default();
        }
        let mut ended = std::mem::take(&mut self.endings).into_ended();
        ended.retain(|(sink, ..)| !processes.contains(sink));
        self.end_sinks(scope, ended);
    }

    /// A seat's new life is ready. Returns whether the job has paused for it.
    pub fn go_on(&mut self, scope: &mut Scope, placement: &Placement, seat: Seat) -> bool {
        let is_awaited = self.seats.note_ready(scope, &mut self.roster, seat);
        if scope.job.lives.since(seat) > scope.job.lives.of(seat) {
            let sinks =
                scope.job.sinks_by_process().filter(|(sink, _)| self.roster.index_of(*sink) as Seat == seat);
            let saved = sinks.map(|(sink, saved)| (sink, saved.position)).collect();
            self.roster.tell(scope.io, seat, Directive::TakeOver(saved));
        }
        if !Planted::LastingHold.is_on() {
            (self.stop, self.settings) = Default::default();
        }
        // No question about a replay may reach a seat before the news of it.
        if self.awaits_calm(scope) || scope.job.pause.is_some() {
            self.brief(scope, placement, None);
        } else {
            self.brief(scope, placement, Some(seat));
            self.untold = self.untold.max(Some(is_awaited));
        }
        if !is_awaited && scope.io.now >= self.reads_at {
            self.reads_at = scope.io.now + READING_GAP;
        }
        let (now, history) =
            (scope.io.now, self.balance.take().expect("the run has started").into_history(false));
        self.balance =
            Some(Balance::new(now, placement.graph(), &self.roster, history, Some(now - self.placed_at)));
        is_awaited
    }

    pub fn end_sinks(&mut self, scope: &Scope, ended: Vec<(ProcessId, SinkPosition, Ending)>) {
        for ended in ended.into_iter().filter(|(sink, ..)| scope.job.sink(*sink).ending.is_none()) {
            let is_guarded = self.branches.contains(&ended.0);
            if is_guarded {
                self.checkpoints.urge(scope.io.now);
            }
            self.endings.note(&mut self.frontier, ended, is_guarded.then(|| self.checkpoints.last()));
        }
    }

    pub fn log_age(&mut self, scope: &mut Scope) {
        if let Phase::Started { age, at, logged_at } = &mut self.phase
            && scope.io.now >= *logged_at + AGE_GAP
        {
            *logged_at = scope.io.now;
            scope.commit(RunChange::Aged((*age + (scope.io.now - *at)) as f64 / 1e9));
        }
    }

    /// For asking what it has waited for, and which seats are late, once it has started.
    pub fn inquiry<'a>(&'a self, now: Time, placement: &'a Placement) -> Option<Inquiry<'a>> {
        let Phase::Started { age, at, .. } = self.phase else { return None };
        let network = (placement.graph(), &placement.loaded.stages[..]);
        Some(Inquiry::new(&self.glances, network, &self.roster.layout, [now, age + (now - at)]))
    }

    /// The weight in each process's queues, as last measured.
    pub fn queued(&self) -> impl Iterator<Item = u64> {
        self.balance.iter().flat_map(Balance::queued)
    }

    /// An audit takes no checkpoints, and is neither stopped nor balanced.
    pub fn advance(&mut self, scope: &mut Scope, placement: &Placement, is_audit: bool) -> Option<Outcome> {
        let (now, graph) = (scope.io.now, placement.graph());
        self.tell_of_lives(scope, placement);
        let unfit = self.broken_paths.blame(scope, self.placed_at);
        if let Some((worker, cause)) =
            unfit.or_else(|| self.cut_off_worker(scope, placement)).or_else(|| self.stranded_leaver(scope))
        {
            return Some(Outcome::Unfit(worker, cause));
        }
        if self.retirees.review(scope, &self.checkpoints) {
            self.lose_life(scope);
            self.ask_again(scope, &[]);
        }
        // Floors are checked against the log, which must first have a checkpoint that frees input.
        if !self.frontier.is_freeing
            && let Err(why) = self.seats.fill(scope, placement, &mut self.roster, &mut self.frontier)
        {
            return Some(Outcome::for_lack_of_life(&why));
        } else if self.seats.awaits_any() {
            return None;
        }
        let may_have = |seat| !self.seats.is_vacant(seat) && !self.retirees.owe_farewell(seat);
        for (seat, directive) in self.checkpoints.take_heirs(may_have) {
            self.roster.tell(scope.io, seat, directive);
        }
        if let Some(complete) = self.checkpoints.take_complete(scope) {
            return Some(Outcome::Checkpoint(complete));
        }
        if let Phase::Starting { unready, overdue_at } = &mut self.phase {
            if let Some(late) =
                unready.first().filter(|_| now >= *overdue_at).map(|&seat| self.roster.worker(seat))
            {
                *overdue_at = NEVER;
                scope.record_stall(
                    vec![],
                    format!("worker {} is still opening or restoring its processes", late.address),
                );
            }
            return None;
        }
        for proof in std::mem::take(&mut self.findings.proofs) {
            match self.may_have_floors() && !is_audit {
                true => self.frontier.cover_proof(proof),
                false => proof.stop_members(scope),
            }
        }
        if !is_audit {
            let backlog = |seat| {
                self.usage
                    .get(seat)
                    .map_or(0, |usage| usage.kinds.values().map(|kind| kind.queued_bytes).sum())
            };
            if self.frontier.has_lost() {
                self.checkpoints.note_replay(now);
            }
            if self.frontier.is_behind() {
                self.findings.note_replay(now);
            }
            while !self.frontier.has_lost()
                && let Some(directive) = self.checkpoints.due(
                    now,
                    scope.jobs,
                    scope.job,
                    self.roster.posts.keys().map(backlog),
                    self.seats.vacant(),
                )
            {
                self.roster.direct(scope.io, &directive);
            }
            if let Some(keepers) = &mut self.keepers {
                keepers.advance(scope, &self.roster);
                self.seats.warm_spares(scope, &self.roster);
            }
            let is_for_balance = self.balance.as_ref().is_some_and(Balance::wants_checkpoint);
            let has_leaver = self.checkpoints.urged_at.and_then(|_| self.roster.leaver(scope)).is_some();
            // After a checkpoint, a spare may yet take the leaver's seat.
            if (is_for_balance || has_leaver && !self.stays_put(scope))
                && let Some(keepers) = &mut self.keepers
            {
                keepers.urge(scope, &self.roster);
            }
            self.stop.tell(scope, &self.roster, graph);
            if self.awaits_calm(scope) || scope.job.pause.is_some() {
                self.frontier.hurry();
            }
            let has_anyone = self.roster.briefed().next().is_some();
            let may_survey = self.seats.are_full() || has_anyone && self.frontier.has_checkpoint();
            if !self.endings.advance(scope, &mut self.frontier) && may_survey {
                self.stop.survey(scope, &self.roster, graph, &mut self.frontier);
            }
            self.settings.advance(scope, &self.roster, graph);
            if let Some(balance) =
                self.balance.as_mut().filter(|_| self.seats.are_full() && now >= self.reads_at)
            {
                balance.advance(scope, &self.roster, graph);
            }
        }
        let describe = Describer { graph, roster: &self.roster, store_waits: &self.store_waits };
        if self.frontier.has_replayed() {
            self.findings.prune(scope, &describe);
        }
        let crowded = self.findings.advance(scope, &describe, &self.endings)?;
        Some(self.out_of_memory(scope, placement, crowded))
    }

    /// Whether to take in new workers, now that it could be restored from where it was when a checkpoint or a rise `began`.
    pub fn wants_newcomers(&self, scope: &Scope, began: Time) -> bool {
        // To a job that follows a clock and keeps up, a newcomer is worth more as a spare.
        self.balance.as_ref().is_some_and(|it| !self.keeps_time(scope) || it.stays_late(scope.io.now))
            && moves::are_newcomers_due(scope, &self.roster, scope.io.now - began)
    }

    /// How it might even its load at that point.
    pub fn idea_after(&mut self, scope: &Scope, placement: &mut Placement, began: Time) -> Option<Idea> {
        let may_move = self.headway.allows_move(scope.io.now, scope.job) && !self.stays_put(scope);
        self.balance.as_mut().filter(|_| may_move)?.after_checkpoint(scope, &self.roster, placement, began)
    }

    /// Workers that have joined since it was placed must be tried first.
    pub fn out_of_memory(&self, scope: &Scope, placement: &Placement, crowded: Vec<Contact>) -> Outcome {
        let available = placement.choose(scope, candidates(scope, false)).len();
        if crowded.is_empty() && available > self.roster.layout.distinct_workers().len() {
            return Outcome::Broken(
                Reason::QueuesTooLarge.saying("its queues need the memory of workers that have joined"),
            );
        }
        Outcome::OutOfMemory(crowded)
    }

    /// Says so, if a worker that is drained waits for a checkpoint which may never come. The job then replays instead.
    fn stranded_leaver(&self, scope: &Scope) -> Option<(Contact, Cause)> {
        self.checkpoints.urged_at.filter(|at| scope.io.now >= at + LEAVER_PATIENCE)?;
        let worker = self.roster.leaver(scope)?;
        let has_spilled = self.usage.values().any(|usage| usage.spilled_bytes > 0);
        let obstacle = match self.hangs.is_empty() {
            true if has_spilled => "a backlog on disk",
            true => self.checkpoints.awaits_replay().then_some("a replay")?,
            false => "a process that doesn't return",
        };
        Some((
            worker,
            format!("worker {} is drained, and {obstacle} allows no checkpoint", worker.address).into(),
        ))
    }

    /// Says so, if the store doesn't answer one of the run's workers, and the job could go on without it.
    fn cut_off_worker(&mut self, scope: &mut Scope, placement: &Placement) -> Option<(Contact, Cause)> {
        if scope.io.now < self.cut_off_check_at {
            return None;
        }
        self.cut_off_check_at = scope.io.now + CUT_OFF_CHECK_GAP;
        // Samples come from holders, which any other worker would wait for too.
        let reads_store = !(placement.has_antennas && self.is_started());
        let unable = if reads_store { self.store_waits.unable_alone(scope) } else { vec![] };
        let trouble = |(&seat, &Post { link, .. })| {
            let (worker, is_unable) = (self.roster.worker(seat), unable.contains(&link));
            let cause = self.store_waits.cause_on(link)?;
            (is_unable || scope.health.is_cut_off(worker.id)).then_some((link, worker, cause))
        };
        let check = self.cut_off_check.take();
        let (link, worker, cause) = self.roster.posts.iter().find_map(trouble)?;
        let check = check.unwrap_or_else(|| {
            let links = scope.members.iter().map(|(link, _)| link);
            let useless =
                BTreeSet::from_iter(links.filter(|&it| reads_store && self.store_waits.is_unable(it)));
            placement.ask(scope, &[], move |scope, placement, _| {
                let mut others = candidates(scope, false);
                others.retain(|(other, _)| !useless.contains(other));
                room::check(scope, placement, others, &mut Promised::new()).is_ok()
            })
        });
        let Some(fits) = check.take() else {
            (self.cut_off_check, self.cut_off_check_at) = (Some(check), scope.io.now);
            return None;
        };
        fits.then_some(())?;
        if unable.contains(&link) {
            scope.health.suspect(scope.io.now, worker.id);
        }
        Some((worker, cause.into()))
    }
}

//! A run that is on its workers. It routes their news to its parts, and says when the run should end.

use std::collections::{BTreeMap, BTreeSet};

use bytesize::ByteSize;
use kahn_network::ProcessId;
use kahn_protocol::assignment::Assignment;
use kahn_protocol::control::News;
use kahn_protocol::directive::{Directive, Notice};
use kahn_protocol::finding::Finding;
use kahn_protocol::ledger::{Event, EventKind, JobChange, RunChange, SavedObject, Segment};
use kahn_protocol::limits::START_OVERDUE;
use kahn_protocol::plan::Contact;
use kahn_protocol::time::{MILLISECOND, NEVER, SECOND, Time};
use kahn_protocol::usage::Usage;

use super::balance::{Balance, History};
use super::changes::Changes;
use super::checkpoints::{Checkpoints, Complete};
use super::findings::{Describer, Findings};
use super::headway::Headway;
use super::light::Lights;
use super::pausing::Hangs;
use super::placement::Placement;
use super::room::{self, Promised};
use super::roster::Roster;
use super::settings::Settings;
use super::store_waits::StoreWaits;
use crate::io::Link;
use crate::leader::log::OnCommit;
use crate::leader::scope::Scope;

/// A broken path usually means a dead worker, which the leader learns of a moment later.
const PATH_GRACE: Time = 150 * MILLISECOND;
const REPLAY_REPORT_GAP: Time = 10 * SECOND;
/// Well within the time that a worker has to leave after SIGTERM.
const LEAVER_PATIENCE: Time = 15 * SECOND;
const AGE_GAP: Time = SECOND;
const CUT_OFF_CHECK_GAP: Time = SECOND;

/// What a run asks of its job.
pub(super) enum Outcome {
    /// Every worker has restored its part.
    Ready,
    Checkpoint(Complete),
    /// Every shard has reported its load.
    Reading,
    /// It cannot go on, for this reason, though another run could.
    Broken(String),
    /// Other jobs hold the memory that this worker should have had for it.
    NoRoom(Contact),
    /// No sink can get further without more memory. Other jobs hold much of that of these workers.
    OutOfMemory(Vec<Contact>),
    Unreadable(String),
    LightLost(String),
    /// A process has failed, for this cause.
    Failed {
        cause: String,
        is_temporary: bool,
        is_sink: bool,
    },
    /// A process holds so much that its worker has no room for more. Unless another has, it fails for this cause.
    Outgrown {
        process: ProcessId,
        held: u64,
        cause: String,
    },
    Diverged(String),
}

enum Phase {
    /// These workers have yet to restore their parts. At that time, the job says so.
    Starting { unready: BTreeSet<Link>, overdue_at: Time },
    /// The job's age at some time, that time, and when the log was last told.
    Started { age: Time, at: Time, logged_at: Time },
}

pub(super) struct Run {
    pub roster: Roster,
    phase: Phase,
    placed_at: Time,
    pub checkpoints: Checkpoints,
    pub lights: Lights,
    is_known_paced: bool,
    /// As [`Job::gaps_told`](kahn_protocol::ledger::Job::gaps_told), for events that may not be in the log yet.
    gaps_told: BTreeMap<ProcessId, u64>,
    /// As [`super::branches`] has them, once it has started.
    branches: BTreeSet<ProcessId>,
    pub changes: Changes,
    pub settings: Settings,
    /// The last checkpoint before its processes were frozen, and whether the log knows that they stand at a later one.
    pub frozen_after: Option<u64>,
    pub is_standing: bool,
    /// No checkpoint can be taken while they are, since a backlog is on disk.
    pub cannot_stand: bool,
    /// The first process to fail, and how far it had come.
    pub failed_at: Option<(ProcessId, u64)>,
    pub hangs: Hangs,
    pub findings: Findings,
    pub store_waits: StoreWaits,
    /// `None` until it has started.
    pub balance: Option<Balance>,
    pub headway: Headway,
    pub usage: BTreeMap<Link, Usage>,
    /// Two workers that have lost each other, and when to act on it.
    broken_path: Option<([Contact; 2], Time)>,
    replay_report_at: Time,
    cut_off_check_at: Time,
}

/// Commits a worker's output, unless an earlier leader has.
pub(super) fn save(scope: &mut Scope, output: SavedObject) {
    let is_new = |segment: &Segment| scope.job.sink(segment.sink).position.bytes < segment.to.bytes;
    if output.segments.iter().any(is_new) {
        scope.commit(RunChange::Save(output));
    }
}

impl Run {
    pub fn new(scope: &Scope, roster: Roster) -> Self {
        let (now, processes) = (scope.io.now, roster.layout.slots.len());
        Self {
            phase: Phase::Starting {
                unready: roster.links.keys().copied().collect(),
                overdue_at: now + START_OVERDUE,
            },
            placed_at: now,
            checkpoints: Checkpoints::new(roster.links.len(), processes),
            lights: Lights::new(roster.links.len(), processes),
            is_known_paced: scope.job.is_paced,
            gaps_told: BTreeMap::new(),
            branches: BTreeSet::new(),
            changes: Changes::default(),
            settings: Settings::default(),
            frozen_after: None,
            is_standing: false,
            cannot_stand: false,
            failed_at: None,
            hangs: Hangs::default(),
            findings: Findings::new(processes, scope.job.stall.clone()),
            store_waits: StoreWaits::default(),
            balance: None,
            headway: Headway::new(now, scope.job),
            usage: BTreeMap::new(),
            broken_path: None,
            replay_report_at: now,
            cut_off_check_at: now,
            roster,
        }
    }

    pub fn is_started(&self) -> bool {
        matches!(self.phase, Phase::Started { .. })
    }

    /// Has the workers go. Those that have been told so by an earlier leader know the job's age.
    pub fn start(&mut self, scope: &mut Scope, placement: &Placement, history: History, age: Option<Time>) {
        let (now, job) = (scope.io.now, scope.job);
        if !self.is_known_paced && job.submission.live_sources.is_empty() {
            self.roster.direct(scope.io, &Directive::KeepNothing);
        }
        self.branches = super::branches::of(placement.graph());
        if !self.branches.is_empty() {
            let mut by_worker = vec![vec![]; self.roster.layout.workers.len()];
            self.branches.iter().for_each(|&id| by_worker[self.roster.index_of(id)].push(id));
            self.roster.direct_each(scope.io, |index| {
                Some(Directive::GuardEndings(std::mem::take(&mut by_worker[index])))
            });
        }
        self.changes.tell_source_ends(scope, &self.roster, placement.graph());
        self.settings.advance(scope, &self.roster, placement.graph());
        // A date that is behind would have paced sources wait until it reached them again.
        let by_date = job.origin.map_or(0.0, |origin| scope.io.unix - origin).max(job.least_age);
        let start_time = age.is_none().then_some(now - self.placed_at);
        let age = age.unwrap_or((by_date * 1e9) as Time);
        self.phase = Phase::Started { age, at: now, logged_at: now };
        self.roster.direct(scope.io, &Directive::Go(age));
        self.checkpoints.start(now);
        if self.roster.layout.workers.len() > 1 {
            self.lights.start(now);
        }
        self.balance = Some(Balance::new(now, placement.graph(), &self.roster, history, start_time));
        tracing::debug!("all workers of {} have restored their part", scope.name);
    }

    /// Brings every worker up to what any of them was told by an earlier leader.
    pub fn adopt(&mut self, scope: &mut Scope, assignment: &Assignment) {
        let committed = scope.job.checkpoint.as_ref().filter(|last| last.run == scope.run);
        self.checkpoints.adopt(assignment, committed.map_or(0, |last| last.number));
        let abandon = self.lights.adopt(assignment.last_light());
        assignment
            .directives()
            .iter()
            .chain(&abandon)
            .for_each(|directive| self.roster.direct(scope.io, directive));
    }

    pub fn take_news(
        &mut self,
        scope: &mut Scope,
        placement: &Placement,
        link: Link,
        news: News,
    ) -> Option<Outcome> {
        let (now, worker, graph) = (scope.io.now, self.roster.worker(link)?, placement.graph());
        let name = |process: ProcessId| graph.process(process).name.clone();
        match news {
            News::Ready => {
                let Phase::Starting { unready, .. } = &mut self.phase else { return None };
                return (unready.remove(&link) && unready.is_empty()).then_some(Outcome::Ready);
            }
            News::NoRoom if !self.is_started() => return Some(Outcome::NoRoom(worker)),
            News::NoRoom => {}
            News::Unreadable(error) => return Some(Outcome::Unreadable(error)),
            News::Output(output, ended) => {
                self.checkpoints.note_output();
                self.log_age(scope);
                if let Some(output) = output {
                    self.store_waits.note_output(now);
                    save(scope, output);
                }
                for (sink, at, ending) in
                    ended.into_iter().filter(|(sink, ..)| scope.job.sink(*sink).ending.is_none())
                {
                    let is_guarded = self.branches.contains(&sink);
                    if is_guarded {
                        self.checkpoints.urge(now);
                    }
                    let after = is_guarded.then(|| self.checkpoints.last());
                    self.changes.end_sink(sink, RunChange::EndSink { sink, at, ending }, after);
                }
            }
            News::Part(part) => {
                return self.checkpoints.take_part(scope.run, link, part).map(Outcome::Checkpoint);
            }
            News::LightPart(part) => {
                let light = self.lights.take_part(scope.run, link, part)?;
                self.changes.commit_after_survey(RunChange::Light(Some(light)), Some(OnCommit::FollowLight));
            }
            News::LightLost(why) => return Some(Outcome::LightLost(why)),
            News::Notice(notice) => return self.take_notice(scope, placement, link, notice),
            News::PeerLost(peer) => {
                self.broken_path
                    .get_or_insert(([worker, self.roster.layout.workers[peer as usize]], now + PATH_GRACE));
            }
            News::Hung(process) => {
                self.hangs.processes.insert(process, None);
                self.findings.note_hung(scope, process, name(process), hung(&name(process), worker));
            }
            News::StillStalled(process, waited, wait) => {
                if wait.is_none() {
                    self.hangs.processes.insert(process, None);
                }
                let describe = Describer {
                    graph: placement.graph(),
                    roster: &self.roster,
                    store_waits: &self.store_waits,
                };
                let cause = match wait {
                    Some((chain, lacks_memory)) => describe.stall(process, &chain, lacks_memory),
                    None => hung(&name(process), worker),
                };
                self.findings.take_over_stall(scope, process, waited, cause);
            }
            News::StoreWait(wait) => {
                let (process, cause) = self.store_waits.note(now, link, worker, wait)?;
                self.findings.record_stall(scope, process.map(name).into_iter().collect(), cause);
            }
        }
        None
    }

    fn take_notice(
        &mut self,
        scope: &mut Scope,
        placement: &Placement,
        link: Link,
        notice: Notice,
    ) -> Option<Outcome> {
        let (now, graph) = (scope.io.now, placement.graph());
        let name = |process: ProcessId| graph.process(process).name.clone();
        let failure = |process, error: &str| format!("process `{}` failed: {error}", name(process));
        match notice {
            Notice::Outgrown(process, held, error) => {
                return Some(Outcome::Outgrown { process, held, cause: failure(process, &error) });
            }
            Notice::Failed(process, ref error) | Notice::FailedForNow(process, ref error) => {
                return Some(Outcome::Failed {
                    cause: failure(process, error),
                    is_temporary: matches!(notice, Notice::FailedForNow(..)),
                    is_sink: graph.process(process).role == kahn_process::Role::Sink,
                });
            }
            Notice::Diverged(process) => {
                let cause = match (graph.process(process).role, name(process)) {
                    (kahn_process::Role::Sink, sink) => {
                        format!("on replay, sink `{sink}` did not get the bytes that it has saved")
                    }
                    (_, writer) => format!(
                        "on replay, process `{writer}` wrote other tokens than its reader had already read"
                    ),
                };
                return Some(Outcome::Diverged(cause));
            }
            Notice::OutOfMemory => {
                let crowded = scope.members.get(link).filter(|member| member.is_crowded(scope.run));
                let crowded = crowded.map(|member| member.contact()).into_iter().collect();
                let outcome = self.out_of_memory(scope, placement, crowded);
                if matches!(&outcome, Outcome::OutOfMemory(crowded) if crowded.is_empty()) {
                    let describe = Describer { graph, roster: &self.roster, store_waits: &self.store_waits };
                    self.findings.record_overdraft(scope, &describe, self.roster.worker(link)?);
                }
                return Some(outcome);
            }
            Notice::DiskLost(why) => {
                let worker = self.roster.worker(link)?.address;
                return Some(Outcome::Broken(format!(
                    "worker {worker} has lost the backlog on its disk: {why}"
                )));
            }
            Notice::TokensGone(_) => {
                let worker = self.roster.worker(link)?.address;
                return Some(Outcome::Broken(format!(
                    "worker {worker} no longer has the tokens that another needs again"
                )));
            }
            Notice::Consumed(sinks) => scope.commit(RunChange::Consumed(sinks)),
            Notice::AskFor(permit) => scope.commit(RunChange::Consumed(permit.sinks)),
            Notice::WritesOutside(sink) if scope.job.sink(sink).writes_outside => {}
            Notice::WritesOutside(sink) => scope.commit(RunChange::WritesOutside(sink)),
            Notice::Damaged(source, lost, cause) => {
                let (told, name) = (self.gaps_told.entry(source).or_default(), name(source));
                *told = scope.job.gaps_told.get(&name).map_or(*told, |&logged| logged.max(*told));
                // A replay finds the same gaps again.
                if lost > *told {
                    let (sources, gap_bytes) = (vec![name.clone()], lost - std::mem::replace(told, lost));
                    let kind = EventKind::Gap {
                        sources,
                        gap_bytes,
                        ranges: BTreeMap::new(),
                        dropped_packets: 0,
                        cause,
                    };
                    let event = Event { time: scope.io.unix, kind };
                    scope.commits.push(scope.name, JobChange::ReportGaps(event, [(name, lost)].into()));
                }
            }
            Notice::Spoiled(checkpoint) => {
                self.cannot_stand |= self.frozen_after.is_some_and(|after| checkpoint > after);
                if self.checkpoints.abandon(now, checkpoint) {
                    self.roster.direct(scope.io, &Directive::Abandon(checkpoint));
                }
            }
            Notice::LightSpoiled(number) => self.roster.direct(scope.io, &self.lights.abandon(now, number)?),
            Notice::Paced => {
                if !std::mem::replace(&mut self.is_known_paced, true) {
                    scope.commit(RunChange::Paced);
                }
            }
            Notice::Replaying(sink, bytes) if now >= self.replay_report_at => {
                self.replay_report_at = now + REPLAY_REPORT_GAP;
                let (sink, bytes) = (name(sink), ByteSize(bytes));
                let cause = format!(
                    "the job is replaying from its checkpoint: sink `{sink}` is {bytes} short of what it has saved"
                );
                scope.record_stall(vec![sink], cause);
            }
            Notice::Replaying(..) => {}
            Notice::Over(processes) => {
                self.changes.are_settings_covered = false;
                self.findings.note_over(now, &processes);
            }
            Notice::FailsAt(process, progress) => _ = self.failed_at.get_or_insert((process, progress)),
            Notice::HangsAt(process, progress) => _ = self.hangs.processes.insert(process, Some(progress)),
            Notice::Setting(number, slot, answer) => {
                self.settings.take_answer(scope, &self.roster, graph, (number, slot, answer))
            }
            Notice::Finding(finding) => {
                if let Finding::Resumed(process) = finding {
                    self.hangs.processes.remove(&process);
                }
                let describe = Describer { graph, roster: &self.roster, store_waits: &self.store_waits };
                self.findings.take(scope, &describe, placement.classes(), finding);
            }
            Notice::Surveyed(survey) => self.changes.take_survey(scope, graph, survey),
            Notice::Load(load) => {
                return self
                    .balance
                    .as_mut()?
                    .take_load(scope, &self.roster, load)
                    .then_some(Outcome::Reading);
            }
        }
        None
    }

    fn log_age(&mut self, scope: &mut Scope) {
        if let Phase::Started { age, at, logged_at } = &mut self.phase
            && scope.io.now >= *logged_at + AGE_GAP
        {
            *logged_at = scope.io.now;
            scope.commit(RunChange::Aged((*age + (scope.io.now - *at)) as f64 / 1e9));
        }
    }

    /// The weight in each process's queues, as last measured.
    pub fn queued(&self) -> impl Iterator<Item = u64> {
        self.balance.iter().flat_map(Balance::queued)
    }

    /// An audit takes no checkpoints, and is neither stopped nor balanced.
    pub fn advance(&mut self, scope: &mut Scope, placement: &Placement, is_audit: bool) -> Option<Outcome> {
        let (now, graph) = (scope.io.now, placement.graph());
        if let Some(([from, to], _)) = self.broken_path.filter(|(_, due)| now >= *due) {
            scope.health.blame_path(now, self.placed_at, [from.id, to.id]);
            return Some(Outcome::Broken(format!(
                "worker {} cannot reach worker {}",
                from.address, to.address
            )));
        }
        if let Some(cause) = self.cut_off_worker(scope, placement).or_else(|| self.stranded_leaver(scope)) {
            return Some(Outcome::Broken(cause));
        }
        if let Phase::Starting { unready, overdue_at } = &mut self.phase {
            if let Some(late) =
                unready.first().filter(|_| now >= *overdue_at).and_then(|&link| self.roster.worker(link))
            {
                *overdue_at = NEVER;
                scope.record_stall(
                    vec![],
                    format!("worker {} is still opening or restoring its processes", late.address),
                );
            }
            return None;
        }
        if !is_audit {
            let backlog = |link| {
                self.usage
                    .get(link)
                    .map_or(0, |usage| usage.kinds.values().map(|kind| kind.queued_bytes).sum())
            };
            while let Some(directive) =
                self.checkpoints.due(now, scope.jobs, scope.job, self.roster.links.keys().map(backlog))
            {
                self.roster.direct(scope.io, &directive);
            }
            if now >= self.lights.began + super::checkpoints::least_period(scope.jobs) {
                let is_for_move = self.balance.as_ref().is_some_and(Balance::wants_checkpoint);
                self.lights.advance(scope, &self.roster, self.checkpoints.last(), is_for_move);
            }
            self.changes.advance(scope, &self.roster, graph);
            self.settings.advance(scope, &self.roster, graph);
            if let Some(balance) = &mut self.balance {
                balance.advance(scope, &self.roster, graph);
            }
        }
        let describe = Describer { graph, roster: &self.roster, store_waits: &self.store_waits };
        let crowded = self.findings.advance(scope, &describe, self.changes.ended())?;
        Some(self.out_of_memory(scope, placement, crowded))
    }

    /// Workers that have joined since it was placed must be tried first.
    fn out_of_memory(&self, scope: &Scope, placement: &Placement, crowded: Vec<Contact>) -> Outcome {
        let available = placement.choose(scope, Placement::candidates(scope, false)).len();
        if crowded.is_empty() && available > self.roster.layout.workers.len() {
            return Outcome::Broken("its queues need the memory of workers that have joined".into());
        }
        Outcome::OutOfMemory(crowded)
    }

    /// Says so, if a worker that is drained waits for a checkpoint which may never come. The job then replays instead.
    fn stranded_leaver(&self, scope: &Scope) -> Option<String> {
        self.checkpoints.urged_at.filter(|at| scope.io.now >= at + LEAVER_PATIENCE)?;
        let worker = super::moves::leaver(scope, &self.roster)?.address;
        let has_spilled = self.usage.values().any(|usage| usage.spilled_bytes > 0);
        let obstacle = match self.hangs.processes.is_empty() {
            true => has_spilled.then_some("a backlog on disk")?,
            false => "a process that doesn't return",
        };
        Some(format!("worker {worker} is drained, and {obstacle} allows no checkpoint"))
    }

    /// Says so, if the store doesn't answer one of the run's workers, and the job could go on without it.
    fn cut_off_worker(&mut self, scope: &mut Scope, placement: &Placement) -> Option<String> {
        if scope.io.now < self.cut_off_check_at {
            return None;
        }
        self.cut_off_check_at = scope.io.now + CUT_OFF_CHECK_GAP;
        // Samples come from holders, which any other worker would wait for too.
        let reads_store = !(placement.has_antennas && self.is_started());
        let trouble = |&link: &Link| {
            let (id, is_unable) =
                (self.roster.worker(link)?.id, reads_store && self.store_waits.unable.contains(&link));
            (is_unable || scope.health.is_cut_off(id)).then_some((link, id, self.store_waits.cause_on(link)?))
        };
        let (link, id, cause) = self.roster.links.keys().find_map(trouble)?;
        let mut others = Placement::candidates(scope, false);
        others.retain(|(other, _)| !self.store_waits.unable.contains(other) || !reads_store);
        room::check(scope, placement, others, &mut Promised::new()).ok()?;
        if self.store_waits.unable.contains(&link) {
            scope.health.suspect(scope.io.now, id);
        }
        Some(cause.to_owned())
    }
}

fn hung(process: &str, worker: Contact) -> String {
    format!("process `{process}` on {} doesn't return", worker.address)
}

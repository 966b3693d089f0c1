//! A run that is on its workers: what the leader does with their news, and when its timers run out.

use std::collections::{BTreeMap, BTreeSet};

use bytesize::ByteSize;
use kahn_network::ProcessId;

use super::balance::Balance;
use super::findings::Findings;
use super::job::{Context, Driver, Pause, Phase};
use super::stopping::Surveys;
use super::waves::Waves;
use super::writer::Sequel;
use crate::control::{Control, News};
use crate::io::{Io, Link};
use crate::ledger::{EventKind, JobState, RunChange, RunId};
use crate::plan::{Contact, Place};
use crate::shard::{Directive, Notice, Usage};
use crate::time::{MILLISECOND, NEVER, SECOND, Time, milliseconds};

/// A broken link usually means a dead worker, which the leader learns of a moment later.
const LINK_GRACE: Time = 150 * MILLISECOND;
/// A worker that the store has failed for this long, while it serves others, is blamed.
const STORE_GRACE: Time = 7 * SECOND;
/// Among many, some worker's put is often slow, and a rollback would not speed it.
const GRACE_PER_WORKER: Time = 50 * MILLISECOND;
const START_PATIENCE: Time = 4 * SECOND;
const REPLAY_REPORT_GAP: Time = 10 * SECOND;
const AGE_GAP: Time = SECOND;
const AUDIT_TIME: Time = 20 * SECOND;

/// A run that has been sent to its workers.
pub(super) struct Placed {
    pub workers: Vec<Contact>,
    /// The workers that have processes, with their indexes.
    pub links: BTreeMap<Link, usize>,
    pub places: Vec<Place>,
    pub unready: BTreeSet<Link>,
    /// When to report that some are still unready.
    overdue_at: Time,
    replay_report_at: Time,
    /// The job's age when the run started, and when that was.
    started: (Time, Time),
    aged_at: Time,
    pub waves: Waves,
    pub surveys: Surveys,
    pub findings: Findings,
    /// `None` until it goes.
    pub balance: Option<Balance>,
    /// The leader is leaving, and this run has had its last checkpoint.
    pub is_handed_over: bool,
    placed_at: Time,
    pub usage: BTreeMap<Link, Usage>,
    /// Two workers that have lost each other, and when to act on it.
    broken_link: Option<([Contact; 2], Time)>,
    /// When each worker's trouble with the store began, and was last reported.
    store_trouble: BTreeMap<Link, (Time, Time)>,
}

/// A last run, after a replay went wrong. It saves nothing, and tries to catch the process at fault.
pub(super) struct Audit {
    divergence: String,
    until: Time,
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
            findings: Findings::new(places.len()),
            unready: links.keys().copied().collect(),
            workers,
            links,
            places,
            usage: BTreeMap::new(),
            broken_link: None,
            store_trouble: BTreeMap::new(),
        }
    }

    pub fn shards(&self) -> usize {
        self.places.iter().filter(|place| place.index == 0).count()
    }

    pub fn direct(&self, io: &mut Io, run: RunId, directive: &Directive) {
        self.links.keys().for_each(|&link| io.send(link, Control::Direct(run, directive.clone())));
    }
}

impl Driver {
    pub fn take_news(&mut self, context: &mut Context, link: Link, news: News) {
        let (now, Phase::Placed(placed), Some(loaded)) = (context.io.now, &mut self.phase, &self.loaded)
        else {
            return;
        };
        let Some(worker) = placed.links.get(&link).map(|&index| placed.workers[index]) else { return };
        let name = |process: ProcessId| loaded.graph.processes[process as usize].name.clone();
        match news {
            News::Ready if placed.unready.remove(&link) && placed.unready.is_empty() => self.go(context),
            News::Ready => {}
            News::NoRoom => {
                context.members.blame(now, &[worker.id]);
                self.restart(context, format!("other jobs hold the memory of worker {}", worker.address));
            }
            News::Unreadable(error) => {
                self.stop(context, JobState::Failed, Some(format!("its checkpoint cannot be read: {error}")));
            }
            News::Output(..) | News::Part(_) if self.audit.is_some() => {}
            News::Output(output, ended) => {
                placed.waves.note_output();
                if now >= placed.aged_at + AGE_GAP {
                    placed.aged_at = now;
                    let age = placed.started.0 + (now - placed.started.1);
                    self.commit(context, RunChange::Aged(age as f64 / 1e9));
                }
                output.into_iter().for_each(|output| self.commit(context, RunChange::Save(output)));
                ended.into_iter().for_each(|(sink, at, ending)| {
                    self.commit_after_survey(RunChange::EndSink { sink, at, ending }, None)
                });
            }
            News::Part(part) => {
                if let Some((checkpoint, objects, pieces)) = placed.waves.take_part(self.run, part) {
                    self.known_pieces = ((self.run, checkpoint.wave), pieces);
                    let sequel = Sequel::Checkpointed(checkpoint.wave, objects);
                    self.commit_after_survey(RunChange::Checkpoint(checkpoint), Some(sequel));
                }
            }
            News::Notice(Notice::Spoiled(wave)) => {
                if placed.waves.abandon(now, wave) {
                    placed.direct(context.io, self.run, &Directive::Abandon(wave));
                }
            }
            News::Notice(Notice::Failed(process, error)) => {
                let found =
                    self.audit.as_ref().map_or(String::new(), |audit| format!("{}; ", audit.divergence));
                let cause = format!("{found}process `{}` failed: {error}", name(process));
                self.stop(context, JobState::Failed, Some(cause));
            }
            News::Notice(Notice::Diverged(sink)) if self.audit.is_none() => {
                let divergence =
                    format!("on replay, sink `{}` did not get the bytes that it has saved", name(sink));
                self.audit = Some(Audit { divergence: divergence.clone(), until: now + AUDIT_TIME });
                self.restart(context, divergence);
            }
            News::Notice(Notice::Diverged(_)) => {
                self.audit.iter_mut().for_each(|audit| audit.until = audit.until.min(now + SECOND))
            }
            News::Notice(Notice::Replaying(sink, bytes)) if now >= placed.replay_report_at => {
                placed.replay_report_at = now + REPLAY_REPORT_GAP;
                let (sink, bytes) = (name(sink), ByteSize(bytes));
                let cause = format!(
                    "the job is replaying from its checkpoint: sink `{sink}` is {bytes} short of what it has saved"
                );
                self.record(context, EventKind::Stall { chain: vec![sink], cause, waits: vec![] });
            }
            News::Notice(Notice::Replaying(..)) => {}
            News::Notice(Notice::Over(processes)) => placed.findings.note_over(now, &processes),
            News::Notice(Notice::Finding(finding)) => self.take_finding(context, finding),
            News::Notice(Notice::Surveyed(survey)) => self.take_survey(context, survey),
            News::Notice(Notice::Load(load)) => self.take_load(context, load),
            News::PeerLost(peer) => {
                placed.broken_link.get_or_insert(([worker, placed.workers[peer as usize]], now + LINK_GRACE));
            }
            News::Hung(process) => {
                let cause = format!("process `{}` on {} doesn't return", name(process), worker.address);
                self.record(context, EventKind::Stall { chain: vec![name(process)], cause, waits: vec![] });
            }
            News::StoreTrouble(sinks, error) => {
                let (since, last) = placed.store_trouble.get(&link).copied().unwrap_or((NEVER, 0));
                let since = if now < last + STORE_GRACE { since.min(now) } else { now };
                placed.store_trouble.insert(link, (since, now));
                let is_alone =
                    2 * placed.store_trouble.values().filter(|(_, last)| now < last + STORE_GRACE).count()
                        <= placed.links.len();
                let error = error.unwrap_or_else(|| "no answer".into());
                let cause = format!("worker {} cannot reach the store: {error}", worker.address);
                if since == now {
                    let chain = sinks.into_iter().take(1).map(name).collect();
                    let stall =
                        placed.findings.stalls.admit(now, EventKind::Stall { chain, cause, waits: vec![] });
                    stall.into_iter().for_each(|stall| self.record(context, stall));
                } else if is_alone
                    && now >= since + STORE_GRACE.max(placed.links.len() as Time * GRACE_PER_WORKER)
                {
                    (0..2).for_each(|_| context.members.blame(now, &[worker.id]));
                    self.restart(context, cause);
                }
            }
        }
    }

    fn go(&mut self, context: &mut Context) {
        let (now, unix) = (context.io.now, context.io.unix);
        let job = &context.writer.ledger().jobs[&self.name];
        let (origin, before) = (job.origin.unwrap_or(unix), job.workers.clone());
        let (Phase::Placed(placed), Some(loaded)) = (&mut self.phase, &self.loaded) else { return };
        placed.tell_stop_positions(context.io, self.run, job, &loaded.graph);
        // A date that is behind would have paced sources wait until it reached them again.
        placed.started = (((unix - origin).max(job.least_age) * 1e9) as Time, now);
        placed.direct(context.io, self.run, &Directive::Go(placed.started.0));
        placed.waves.start(now);
        let (workers, shards) = (placed.workers.clone(), placed.shards());
        placed.balance =
            Some(Balance::new(now, &loaded.graph, placed.links.len(), shards, now - placed.placed_at));
        self.commit(context, RunChange::Running { workers, origin });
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
            return self.record(context, EventKind::Stall { chain: vec![], cause, waits: vec![] });
        }
        while let Some(directive) = placed.waves.due(context.io.now) {
            placed.direct(context.io, self.run, &directive);
        }
        self.advance_surveys(context);
        self.read_loads(context);
        self.attend_to_leavers(context);
        self.review_findings(context);
    }
}

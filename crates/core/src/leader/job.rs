//! One job's life under this leader: a series of runs, each begun in the log, launched, and halted by a
//! failure or by the job's end.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context as _, Result, bail};
use bytesize::ByteSize;
use kahn_network::{Graph, Network, ProcessId};
use kahn_process::Registry;
use kahn_process::engine::Ending;

use super::collect::Collection;
use super::findings::Findings;
use super::members::Members;
use super::waves::Waves;
use super::writer::{Sequel, Writer};
use crate::checkpoint::{self, PieceEntry};
use crate::control::{Control, News};
use crate::io::{Io, Link, Reply, Request, Requests};
use crate::ledger::{Event, EventKind, Extent, Job, JobChange, JobState, RunChange, RunId};
use crate::plan::{Contact, Place, Planner};
use crate::shard::{Directive, Notice, Usage};
use crate::time::{MILLISECOND, NEVER, SECOND, Time, milliseconds};

/// A broken link usually means a dead worker, which the leader learns of a moment later.
const LINK_GRACE: Time = 150 * MILLISECOND;
/// A worker that the store has failed for this long, while it serves others, is blamed.
const STORE_GRACE: Time = 7 * SECOND;
const START_PATIENCE: Time = 4 * SECOND;
const REPLAY_REPORT_GAP: Time = 10 * SECOND;
const AUDIT_TIME: Time = 20 * SECOND;

/// The rest of the leader, as a job sees it.
pub(super) struct Context<'a> {
    pub io: &'a mut Io,
    pub registry: &'a Registry,
    pub members: &'a mut Members,
    pub writer: &'a mut Writer,
    pub requests: &'a mut Requests<(String, Fetching)>,
}

/// Why a job asked the store for something.
pub(super) enum Fetching {
    Network(Extent),
    Manifest(Extent),
    Trim(Collection),
    Collection(Collection),
}

/// The job's network.
pub(super) struct Loaded {
    pub graph: Graph,
    pub classes: Vec<u32>,
}

pub(super) enum Phase {
    /// The run is on its way into the log.
    Beginning,
    /// It needs its network, this many more manifests, and workers.
    Gathering {
        manifests: usize,
        pieces: Vec<PieceEntry>,
        tried_at: Option<Time>,
    },
    Placed(Box<Placed>),
    /// The job is about to stop.
    Stopping,
}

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
    pub waves: Waves,
    pub findings: Findings,
    pub usage: BTreeMap<Link, Usage>,
    /// Two workers that have lost each other, and when to act on it.
    broken_link: Option<([Contact; 2], Time)>,
    /// When each worker's trouble with the store began, and was last reported.
    store_trouble: BTreeMap<Link, (Time, Time)>,
}

/// The time from a failure to the next run's start.
pub(super) struct Pause {
    pub since: Time,
    pub lost: Vec<String>,
    pub cause: String,
}

/// A last run, after a replay went wrong. It saves nothing, and tries to catch the process at fault.
pub(super) struct Audit {
    divergence: String,
    until: Time,
}

pub(super) struct Driver {
    pub name: String,
    pub folder: String,
    pub run: RunId,
    pub phase: Phase,
    pub loaded: Option<Loaded>,
    /// Whether a run of this leader's has started, so that it knows every worker there is to wait for.
    pub has_run: bool,
    pub pause: Option<Pause>,
    /// Why it cannot be placed, as last committed.
    pub hold: Option<String>,
    /// The true deadlocks already in the log, by their least process.
    pub deadlocks: BTreeSet<ProcessId>,
    /// It ran out of memory on this many workers, after losing some.
    pub too_few_workers: usize,
    pub audit: Option<Audit>,
    /// It ran out of memory on these workers, because other jobs held it.
    pub crowded_out_of: Vec<Contact>,
    last_usage: Usage,
}

impl Placed {
    pub fn new(workers: Vec<Contact>, links: BTreeMap<Link, usize>, places: Vec<Place>, now: Time) -> Self {
        Self {
            overdue_at: now + START_PATIENCE,
            replay_report_at: now,
            waves: Waves::new(links.len(), places.len()),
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

    pub fn direct(&self, io: &mut Io, run: RunId, directive: &Directive) {
        self.links.keys().for_each(|&link| io.send(link, Control::Direct(run, directive.clone())));
    }
}

impl Driver {
    pub fn new(name: String, context: &mut Context) -> Self {
        let job = &context.writer.ledger().jobs[&name];
        let pause = matches!(job.state, JobState::Running | JobState::Paused).then(|| Pause {
            since: context.io.now,
            lost: vec![],
            cause: "a new leader took over".into(),
        });
        let (folder, network) = (job.submission.folder.clone(), job.submission.network.clone());
        let mut driver = Self {
            name,
            folder,
            run: 0,
            phase: Phase::Beginning,
            loaded: None,
            has_run: false,
            pause,
            hold: None,
            deadlocks: BTreeSet::new(),
            too_few_workers: 0,
            audit: None,
            crowded_out_of: vec![],
            last_usage: Usage::default(),
        };
        driver.fetch(context, network, Fetching::Network);
        driver.begin(context);
        driver.pause.iter().for_each(|pause| driver.commit(context, RunChange::Hold(pause.cause.clone())));
        driver
    }

    pub fn job<'a>(&self, context: &'a Context) -> &'a Job {
        &context.writer.ledger().jobs[&self.name]
    }

    /// Whether the job in the log is still the one that this drives.
    pub fn is_current(&self, context: &Context) -> bool {
        context.writer.ledger().jobs.get(&self.name).is_some_and(|job| {
            let is_same_run = job.run == self.run || matches!(self.phase, Phase::Beginning);
            !job.state.has_stopped() && job.submission.folder == self.folder && is_same_run
        })
    }

    pub fn is_placed(&self) -> bool {
        matches!(self.phase, Phase::Placed(_))
    }

    pub fn is_held(&self) -> bool {
        self.hold.is_some()
    }

    pub fn usage(&self) -> Usage {
        let Phase::Placed(placed) = &self.phase else { return self.last_usage.clone() };
        let mut total = Usage::default();
        placed.usage.values().for_each(|usage| total.add(usage));
        total
    }

    pub fn note_usage(&mut self, context: &mut Context, link: Link, usage: &Usage) {
        if let Phase::Placed(placed) = &mut self.phase {
            placed.usage.insert(link, usage.clone());
            context.members.note_queued(
                link,
                &self.name,
                usage.kinds.values().map(|kind| kind.queued_bytes).sum(),
            );
        }
    }

    pub fn commit(&self, context: &mut Context, change: RunChange) {
        context.writer.commit(&self.name, JobChange::InRun(self.run, change));
    }

    pub fn record(&self, context: &mut Context, kind: EventKind) {
        self.commit(context, RunChange::Event(Event { time: context.io.unix, kind }));
    }

    fn fetch(&self, context: &mut Context, extent: Extent, purpose: fn(Extent) -> Fetching) {
        let request = Request::Get { name: extent.object.clone(), range: extent.range.clone() };
        context.requests.ask(context.io, request, (self.name.clone(), purpose(extent)));
    }

    /// Once the new run is in the log the old one can commit nothing, so what it starts from is settled.
    fn begin(&mut self, context: &mut Context) {
        (self.run, self.phase) = (context.writer.new_run(), Phase::Beginning);
        context.writer.commit(&self.name, JobChange::Begin(self.run));
        context.writer.then(self.run, Sequel::Begun);
    }

    fn halt(&mut self, context: &mut Context, next: Phase) {
        self.last_usage = self.usage();
        if let Phase::Placed(placed) = std::mem::replace(&mut self.phase, next) {
            placed.links.keys().for_each(|&link| context.io.send(link, Control::Stop(self.run)));
            context.members.release(context.io.now, &self.name);
        }
    }

    pub fn retire(&mut self, context: &mut Context) {
        self.halt(context, Phase::Stopping);
        context.requests.cancel(context.io, |(name, _)| *name == self.name);
    }

    /// Rolls the job back to its last checkpoint.
    pub fn restart(&mut self, context: &mut Context, cause: String) {
        tracing::info!("restarting {}: {cause}", self.name);
        self.halt(context, Phase::Beginning);
        self.begin(context);
        self.commit(context, RunChange::Hold(cause.clone()));
        if self.has_run {
            self.pause.get_or_insert(Pause { since: context.io.now, lost: vec![], cause });
        }
    }

    pub fn stop(&mut self, context: &mut Context, state: JobState, cause: Option<String>) {
        self.retire(context);
        self.commit(context, RunChange::Stop { state, cause, usage: self.last_usage.clone() });
    }

    pub fn lose_worker(&mut self, context: &mut Context, link: Link, contact: Contact, how: &str) {
        if matches!(&self.phase, Phase::Placed(placed) if placed.links.contains_key(&link)) {
            self.restart(context, format!("worker {} {how}", contact.address));
            self.pause.iter_mut().for_each(|pause| pause.lost.push(contact.address.to_string()));
        }
    }

    pub fn take_sequel(&mut self, context: &mut Context, sequel: &Sequel) {
        match (sequel, &mut self.phase) {
            (Sequel::Begun, Phase::Beginning) => {
                let job = self.job(context);
                // A job whose sinks have all ended needs no checkpoint, and may have lost it already.
                let checkpoint =
                    job.checkpoint.as_ref().filter(|_| job.sinks.values().any(|sink| sink.ending.is_none()));
                let manifests = checkpoint.map_or(vec![], |checkpoint| checkpoint.manifests.clone());
                self.phase = Phase::Gathering { manifests: manifests.len(), pieces: vec![], tried_at: None };
                manifests.into_iter().for_each(|manifest| self.fetch(context, manifest, Fetching::Manifest));
            }
            (Sequel::Stick(processes), Phase::Placed(placed)) => {
                placed.direct(context.io, self.run, &Directive::Stick(processes.clone()));
            }
            (Sequel::Checkpointed(wave, objects), Phase::Placed(placed)) => {
                placed.waves.note_commit(context.io.now, *wave);
                self.collect(context, Collection::Before(self.run, *wave, objects.clone()));
                self.use_new_workers(context);
            }
            _ => {}
        }
    }

    pub fn take_reply(&mut self, context: &mut Context, fetching: Fetching, reply: Reply) {
        let result = match fetching {
            Fetching::Network(extent) => {
                self.load(context, &extent, reply).context("its network cannot be loaded")
            }
            Fetching::Manifest(extent) => {
                self.take_manifest(&extent, reply).context("its checkpoint cannot be read")
            }
            Fetching::Trim(collection) => return self.list_checkpoints(context, collection),
            Fetching::Collection(collection) => return self.go_on_collecting(context, collection, reply),
        };
        if let Err(error) = result {
            self.stop(context, JobState::Failed, Some(format!("{error:#}")));
        }
    }

    fn load(&mut self, context: &Context, extent: &Extent, reply: Reply) -> Result<()> {
        let has_kind = |(kind, version): (&String, &u32)| {
            context.registry.get(kind).is_some_and(|kind| kind.version == *version)
        };
        // A leader that lacks a kind holds the job until another leads.
        if self.job(context).submission.kinds.iter().all(has_kind) {
            let graph =
                Network::from_json(str::from_utf8(&verified(extent, reply)?)?)?.resolve(context.registry)?;
            self.loaded = Some(Loaded { classes: Planner::classes(&graph), graph });
        }
        Ok(())
    }

    fn take_manifest(&mut self, extent: &Extent, reply: Reply) -> Result<()> {
        if let Phase::Gathering { manifests, pieces, .. } = &mut self.phase {
            pieces.extend(checkpoint::decode::<Vec<PieceEntry>>(&verified(extent, reply)?)?.0);
            *manifests -= 1;
        }
        Ok(())
    }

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
                output.into_iter().for_each(|output| self.commit(context, RunChange::Save(output)));
                ended.into_iter().for_each(|(sink, at, ending)| {
                    self.commit(context, RunChange::EndSink { sink, at, ending })
                });
            }
            News::Part(part) => {
                if let Some((checkpoint, objects)) = placed.waves.take_part(self.run, part) {
                    let wave = checkpoint.wave;
                    self.commit(context, RunChange::Checkpoint(checkpoint));
                    context.writer.then(self.run, Sequel::Checkpointed(wave, objects));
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
                    self.record(context, EventKind::Stall { chain, cause, waits: vec![] });
                } else if is_alone && now >= since + STORE_GRACE {
                    (0..2).for_each(|_| context.members.blame(now, &[worker.id]));
                    self.restart(context, cause);
                }
            }
        }
    }

    fn go(&mut self, context: &mut Context) {
        let (now, unix) = (context.io.now, context.io.unix);
        let job = self.job(context);
        let (origin, before) = (job.origin.unwrap_or(unix), job.workers.clone());
        let Phase::Placed(placed) = &mut self.phase else { return };
        placed.direct(context.io, self.run, &Directive::Go(((unix - origin).max(0.0) * 1e9) as Time));
        placed.waves.start(now);
        let workers = placed.workers.clone();
        self.commit(context, RunChange::Running { workers, origin });
        self.has_run = true;
        if let Some(Pause { since, mut lost, cause }) = self.pause.take().filter(|_| self.audit.is_none()) {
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
            self.retire(context);
            return self.collect(context, Collection::All);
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
        if let Some(directive) = placed.waves.due(context.io.now) {
            placed.direct(context.io, self.run, &directive);
        }
        self.review_findings(context);
    }

    /// Stops a job whose sinks have all ended or are stuck.
    pub fn conclude(&mut self, context: &mut Context) {
        let stuck = self.job(context).sinks.values().filter(|sink| sink.ending == Some(Ending::Stuck));
        match &stuck.map(|sink| sink.name.as_str()).collect::<Vec<_>>()[..] {
            [] => self.stop(context, JobState::Finished, None),
            [first, others @ ..] => {
                let others =
                    if others.is_empty() { String::new() } else { format!(" (like {} more)", others.len()) };
                let cause = format!("sink `{first}`{others} waits on a cycle of empty reads");
                self.stop(context, JobState::Deadlocked, Some(cause));
            }
        }
    }
}

fn verified(extent: &Extent, reply: Reply) -> Result<bytes::Bytes> {
    let Reply::Bytes(bytes) = reply else { bail!("the object {} is missing", extent.object) };
    extent.verify(&bytes)?;
    Ok(bytes)
}

//! One job's life under this leader: a series of runs, each begun in the log, launched, and halted by a
//! failure or by the job's end.

use std::collections::BTreeSet;

use anyhow::{Context as _, Result, bail};
use kahn_network::ProcessId;
use kahn_process::Registry;
use kahn_process::engine::Ending;
use kahn_protocol::checkpoint::PieceEntry;
use kahn_protocol::control::Control;
use kahn_protocol::directive::Directive;
use kahn_protocol::ledger::{
    Checkpoint, Event, EventKind, Extent, Job, JobChange, JobState, RunChange, RunId,
};
use kahn_protocol::plan::Contact;
use kahn_protocol::time::Time;
use kahn_protocol::usage::Usage;

use super::collect::{Collection, Sweep};
use super::hindrances::Hindrance;
use super::loading::Loaded;
use super::members::Members;
use super::run::{Audit, Placed};
use super::seating::Seating;
use super::writer::{Sequel, Writer};
use crate::io::{Io, Link, Reply, Request, Requests};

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
    Merger(Checkpoint),
    Trim(Collection),
    Collection(Collection),
    Strays(Sweep),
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
    /// Every sink has ended. The job stops once what it no longer needs is deleted, or at this time.
    Tidying(Time),
    /// The job is about to stop.
    Stopping,
}

/// The time from a failure, or from a move's beginning, to the next run's start.
pub(super) struct Pause {
    pub since: Time,
    pub lost: Vec<String>,
    pub cause: String,
    pub is_planned: bool,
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
    pub hindrance: Hindrance,
    /// The true deadlocks already in the log, by all their processes: after a stop, a replay may end in another.
    pub deadlocks: BTreeSet<BTreeSet<ProcessId>>,
    /// The live sources that have come to their end.
    pub ended_sources: BTreeSet<ProcessId>,
    /// It ran out of memory on this many workers, after losing some.
    pub too_few_workers: usize,
    pub audit: Option<Audit>,
    /// It ran out of memory on these workers, because other jobs held it.
    pub crowded_out_of: Vec<Contact>,
    /// The run and number of the last checkpoint that it gathered, and its pieces. They spare a recovery the
    /// reading of a manifest for each worker.
    pub known_pieces: ((RunId, u64), Vec<PieceEntry>),
    /// Where the last run's processes were, and where a move means to put them.
    pub last_seating: Seating,
    pub wish: Option<Seating>,
    /// How many times recent moves have doubled what the next must gain.
    pub doublings: f64,
    last_usage: Usage,
}

impl Driver {
    pub fn new(name: String, context: &mut Context) -> Self {
        let job = &context.writer.ledger().jobs[&name];
        let pause = matches!(job.state, JobState::Running | JobState::Paused).then(|| Pause {
            since: context.io.now,
            lost: vec![],
            cause: "a new leader took over".into(),
            is_planned: false,
        });
        // What held it up may be why the lead has passed on, and is likely to last.
        let has_cause = job.cause.is_some();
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
            hindrance: Hindrance::default(),
            deadlocks: BTreeSet::new(),
            ended_sources: BTreeSet::new(),
            too_few_workers: 0,
            audit: None,
            crowded_out_of: vec![],
            known_pieces: Default::default(),
            last_seating: Seating::default(),
            wish: None,
            doublings: 0.0,
            last_usage: Usage::default(),
        };
        driver.fetch(context, network, Fetching::Network);
        driver.begin(context);
        if let Some(pause) = driver.pause.as_ref().filter(|_| !has_cause) {
            driver.commit(context, RunChange::Hold(pause.cause.clone()));
        }
        driver
    }

    pub fn job<'a>(&self, context: &'a Context) -> &'a Job {
        &context.writer.ledger().jobs[&self.name]
    }

    /// Whether the job in the log is still the one that this drives.
    pub fn is_current(&self, context: &Context) -> bool {
        let ledger = context.writer.ledger();
        ledger.jobs.get(&self.name).is_some_and(|job| {
            // Runs reach the log in order, so a higher number is still on its way.
            let is_same_run = job.run == self.run || self.run > ledger.last_run;
            !job.state.has_stopped() && job.submission.folder == self.folder && is_same_run
        })
    }

    pub fn placed(&self) -> Option<&Placed> {
        if let Phase::Placed(placed) = &self.phase { Some(placed) } else { None }
    }

    pub fn is_placed(&self) -> bool {
        self.placed().is_some()
    }

    pub fn is_held(&self) -> bool {
        self.hold.is_some()
    }

    pub fn usage(&self) -> Usage {
        self.placed().map_or_else(|| self.last_usage.clone(), |placed| placed.usage.values().sum())
    }

    pub fn usage_on(&self, link: Link) -> Option<&Usage> {
        self.placed()?.usage.get(&link)
    }

    pub fn note_usage(&mut self, context: &mut Context, link: Link, usage: Usage) {
        if let Phase::Placed(placed) = &mut self.phase {
            let queued = usage.kinds.values().map(|kind| kind.queued_bytes).sum();
            context.members.note_queued(link, &self.name, queued);
            placed.usage.insert(link, usage);
        }
    }

    pub fn commit(&self, context: &mut Context, change: RunChange) {
        context.writer.commit(&self.name, JobChange::InRun(self.run, change));
    }

    pub fn record(&self, context: &mut Context, kind: EventKind) {
        self.commit(context, RunChange::Event(Event { time: context.io.unix, kind }));
    }

    pub fn record_stall(&self, context: &mut Context, chain: Vec<String>, cause: String) {
        self.record(context, EventKind::Stall { chain, cause, waits: vec![] });
    }

    pub fn ask(&self, context: &mut Context, request: Request, purpose: Fetching) {
        context.requests.ask(context.io, request, (self.name.clone(), purpose));
    }

    pub fn is_fetching(&self, context: &Context, is_meant: impl Fn(&Fetching) -> bool) -> bool {
        context.requests.pending().any(|((name, fetching), ..)| *name == self.name && is_meant(fetching))
    }

    pub fn fetch(&self, context: &mut Context, extent: Extent, purpose: fn(Extent) -> Fetching) {
        let request = Request::Get { name: extent.object.clone(), range: extent.range.clone() };
        self.ask(context, request, purpose(extent));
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
        self.remember_run(context);
        self.halt(context, Phase::Beginning);
        self.begin(context);
        self.commit(context, RunChange::Hold(cause.clone()));
        if self.has_run {
            // A failure during a move makes it a recovery.
            let since =
                self.pause.take_if(|pause| pause.is_planned).map_or(context.io.now, |pause| pause.since);
            self.pause.get_or_insert(Pause { since, lost: vec![], cause, is_planned: false });
        }
    }

    pub fn stop(&mut self, context: &mut Context, state: JobState, cause: Option<String>) {
        self.retire(context);
        self.commit(context, RunChange::Stop { state, cause, usage: self.last_usage.clone() });
    }

    pub fn lose_worker(&mut self, context: &mut Context, link: Link, contact: Contact, how: &str) {
        if self.placed().is_some_and(|placed| placed.links.contains_key(&link)) {
            self.restart(context, format!("worker {} {how}", contact.address));
            self.pause.iter_mut().for_each(|pause| pause.lost.push(contact.address.to_string()));
        }
    }

    pub fn take_sequel(&mut self, context: &mut Context, sequel: Sequel) {
        match (sequel, &mut self.phase) {
            (Sequel::Begun, Phase::Beginning) => self.gather_checkpoint(context),
            (Sequel::Stick(processes), Phase::Placed(placed)) => {
                // Only now is the report known to count: the log ignores one from a run that was cancelled.
                self.deadlocks.insert(processes.iter().copied().collect());
                placed.direct(context.io, self.run, &Directive::Stick(processes));
            }
            (Sequel::Checkpointed(wave, objects), Phase::Placed(placed)) => {
                placed.waves.note_commit(context.io.now, wave);
                self.collect(context, Collection::Before(self.run, wave, objects));
                self.sweep(context);
                self.merge_manifests(context);
                self.consider_moving(context);
            }
            _ => {}
        }
    }

    pub fn take_reply(&mut self, context: &mut Context, fetching: Fetching, reply: Reply) {
        let result = match fetching {
            Fetching::Network(extent) => {
                self.load(context, verified(&extent, reply)).context("its network cannot be loaded")
            }
            Fetching::Manifest(extent) => {
                let manifest = verified(&extent, reply);
                manifest.and_then(|bytes| self.take_manifest(&bytes)).context("its checkpoint cannot be read")
            }
            Fetching::Merger(checkpoint) => return self.commit_merger(context, checkpoint),
            Fetching::Trim(collection) => return self.list_checkpoints(context, collection),
            Fetching::Collection(collection) => return self.go_on_collecting(context, collection, reply),
            Fetching::Strays(sweep) => return self.go_on_sweeping(context, sweep, reply),
        };
        if let Err(error) = result {
            self.stop(context, JobState::Failed, Some(format!("{error:#}")));
        }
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

//! A worker's runs: starting and restoring their shards, and carrying their reports to the store and the
//! leader.

mod pack;
mod restore;
mod upload;

use std::collections::BTreeMap;
use std::sync::Arc;

use kahn_network::ProcessId;
use kahn_process::engine::Batch;
use kahn_protocol::budget::{Account, Budget};
use kahn_protocol::control::{Control, News, StoreWait};
use kahn_protocol::directive::{Directive, Notice};
use kahn_protocol::ledger::RunId;
use kahn_protocol::plan::WorkerPlan;
use kahn_protocol::time::{MILLISECOND, NEVER, SECOND, Time};
use kahn_protocol::usage::Usage;
use kahn_shard::{Hunger, Order, Report, ShardSeed};

use self::restore::{Fetch, Restore};
use self::upload::{Sent, Uploads};
use crate::io::{Action, Io, Reply, Request, Requests, Ticket};

/// Memory comes back from other threads without a word, so a run that waits for it looks this often.
const POLL: Time = 5 * MILLISECOND;
/// How long a run waits for its memory.
const RESERVING_PATIENCE: Time = 3 * SECOND;
/// A request to the store that takes this long is reported, again each time as long, and when it is over.
/// That is sooner than a stall is, which would otherwise be put down to a quiet source.
const STORE_PATIENCE: Time = 3 * SECOND;

enum Purpose {
    Fetch(Fetch),
    Upload(Sent),
    Journal(u32, Hunger),
}

impl Purpose {
    fn source(&self) -> Option<ProcessId> {
        if let Self::Journal(_, hunger) = self { Some(hunger.process) } else { None }
    }
}

type RunRequests = Requests<(RunId, Purpose)>;

enum Phase {
    Reserving {
        plan: Box<WorkerPlan>,
        since: Time,
        reclaim_at: Time,
    },
    Restoring(Restore),
    /// This many shards have yet to say that they are ready.
    Armed(usize),
}

struct Run {
    folder: String,
    phase: Phase,
    /// By thread, for each of its shards.
    usage: BTreeMap<u32, Usage>,
    overhead: Option<Account>,
    uploads: Uploads,
    /// Set while the leader believes that it waits for the store.
    complained_at: Option<Time>,
}

pub(crate) struct Worker {
    budget: Arc<Budget>,
    runs: BTreeMap<RunId, Run>,
    requests: RunRequests,
    news: Vec<Control>,
}

impl Worker {
    pub fn new(budget: Arc<Budget>) -> Self {
        Self { budget, runs: BTreeMap::new(), requests: Requests::default(), news: vec![] }
    }

    pub fn owns(&self, ticket: Ticket) -> bool {
        self.requests.owns(ticket)
    }

    pub fn take_news(&mut self) -> Vec<Control> {
        std::mem::take(&mut self.news)
    }

    pub fn announce_leaving(&mut self) {
        self.news.push(Control::Leaving);
    }

    pub fn is_idle(&self) -> bool {
        self.runs.is_empty()
    }

    pub fn pass_on(&mut self, run: RunId, news: News) {
        if self.runs.contains_key(&run) {
            self.news.push(Control::News(run, news));
        }
    }

    pub fn status(&self) -> Control {
        let usages = self.runs.iter().map(|(&id, run)| (id, run.usage.values().sum())).collect();
        Control::Status { room: self.budget.room(), resident: self.budget.resident(), usages }
    }

    pub fn obey(&mut self, io: &mut Io, message: Control) {
        match message {
            Control::Prepare(plan) => {
                let id = plan.run;
                let run = Run {
                    folder: plan.folder.clone(),
                    usage: BTreeMap::new(),
                    overhead: None,
                    uploads: Uploads::new(&plan, self.budget.staging_limit()),
                    complained_at: None,
                    phase: Phase::Reserving { since: io.now, reclaim_at: io.now, plan },
                };
                self.runs.insert(id, run);
            }
            Control::Direct(id, directive) => {
                let Some(run) = self.runs.get_mut(&id) else { return };
                match directive {
                    Directive::Checkpoint { wave, committed, .. } => run.uploads.begin_wave(wave, committed),
                    Directive::Abandon(wave) => run.uploads.abandon_wave(wave),
                    _ => {}
                }
                run.order(io, id, || Order::Directive(directive.clone()));
            }
            Control::Stop(run) => self.stop(io, run),
            _ => {}
        }
    }

    pub fn stop_all(&mut self, io: &mut Io) {
        while let Some((&run, _)) = self.runs.first_key_value() {
            self.stop(io, run);
        }
        self.news.clear();
    }

    fn stop(&mut self, io: &mut Io, id: RunId) {
        if self.runs.remove(&id).is_some() {
            self.requests.cancel(io, |(run, _)| *run == id);
            io.act(Action::StopRun(id));
        }
    }

    pub fn take_report(&mut self, io: &mut Io, id: RunId, thread: u32, report: Report) {
        let Some(run) = self.runs.get_mut(&id) else { return };
        match report {
            Report::Ready => {
                if let Phase::Armed(unready) = &mut run.phase {
                    *unready -= 1;
                    self.news.extend((*unready == 0).then_some(Control::News(id, News::Ready)));
                }
            }
            Report::Output(output) => run.uploads.add_output(output),
            Report::Piece { wave, process, tokens, piece, staged } => {
                run.uploads.add_piece(wave, process, tokens, &piece, staged)
            }
            Report::Keep { wave, process, channel, first } => run.uploads.keep(wave, process, channel, first),
            Report::WaveDone { wave, fed } => run.uploads.finish_shard(wave, fed),
            Report::Hungry(hunger) => run.read_journal(io, id, thread, hunger, &mut self.requests),
            Report::ShortOfMemory { squeeze } => self.reclaim(io, squeeze, Some((id, thread))),
            Report::Usage(usage) => drop(run.usage.insert(thread, usage)),
            Report::Notice(notice) => {
                // A checkpoint frees the journal of a source that is over, so its last read may fail for ever.
                if let Notice::Over(over) = &notice {
                    self.requests.cancel(io, |(run, purpose)| {
                        *run == id && purpose.source().is_some_and(|source| over.contains(&source))
                    });
                }
                self.news.push(Control::News(id, News::Notice(notice)));
            }
        }
    }

    fn reclaim(&self, io: &mut Io, squeeze: bool, except: Option<(RunId, u32)>) {
        for (&id, run) in self.runs.iter().filter(|(_, run)| matches!(run.phase, Phase::Armed(0))) {
            for &thread in run.usage.keys().filter(|&&thread| except != Some((id, thread))) {
                io.act(Action::Order(id, thread, Order::Reclaim { squeeze }));
            }
        }
    }

    pub fn take_answer(&mut self, io: &mut Io, ticket: Ticket, result: Result<Reply, String>) {
        let Some(((id, purpose), reply)) = self.requests.answer(io, ticket, result) else { return };
        let Some(run) = self.runs.get_mut(&id) else { return };
        match (purpose, reply, &mut run.phase) {
            (Purpose::Upload(sent), ..) => run.uploads.confirm(&sent),
            (Purpose::Fetch(fetch), reply, Phase::Restoring(restore)) => {
                if let Err(error) = restore.deliver(io, id, &self.budget, fetch, reply) {
                    self.news.push(Control::News(id, News::Unreadable(format!("{error:#}"))));
                }
            }
            (Purpose::Journal(thread, hunger), Reply::Fed(bytes, is_last), _) => {
                let size = hunger.token_bytes as usize;
                let whole = if is_last { bytes.len() } else { bytes.len() / size * size };
                let mut batch = Batch::default();
                bytes[..whole].chunks(size).for_each(|token| batch.push_bytes(token));
                io.act(Action::Order(id, thread, Order::Fed(hunger.end, batch, is_last)));
            }
            (Purpose::Journal(thread, hunger), Reply::Quiet, _) => {
                run.read_journal(io, id, thread, hunger, &mut self.requests)
            }
            _ => unreachable!("a reply fits its request"),
        }
    }

    /// Returns when it next has something to do.
    pub fn advance(&mut self, io: &mut Io) -> Time {
        let mut next = self.requests.retry(io);
        let mut is_short = false;
        for (&id, run) in &mut self.runs {
            if let Phase::Reserving { since, reclaim_at, .. } = &mut run.phase {
                is_short |= *reclaim_at <= io.now && *since < io.now;
                *reclaim_at = if is_short { io.now + 20 * POLL } else { *reclaim_at };
                if io.now >= since.saturating_add(RESERVING_PATIENCE) {
                    *since = NEVER;
                    self.news.push(Control::News(id, News::NoRoom));
                }
                run.try_to_start(io, id, &self.budget);
            }
            if let Phase::Restoring(restore) = &mut run.phase
                && restore.fetch(io, id, &self.budget, &mut self.requests)
            {
                run.phase = Phase::Armed(run.usage.len());
                run.order(io, id, || Order::Arm);
            }
            if !matches!(run.phase, Phase::Armed(_)) {
                next = next.min(io.now + POLL);
            }
            next = next.min(run.uploads.send(io, id, !self.budget.may_stage(), &mut self.requests));
            self.news.extend(run.uploads.take_news().map(|news| Control::News(id, news)));
            self.news.extend(run.complaint(io, id, &self.requests).map(|news| Control::News(id, news)));
        }
        if is_short {
            self.reclaim(io, true, None);
        }
        if self.budget.take_staging_awaited() {
            self.runs.iter().for_each(|(&id, run)| run.order(io, id, || Order::StagingRoom));
        }
        next
    }
}

impl Run {
    fn order(&self, io: &mut Io, id: RunId, order: impl Fn() -> Order) {
        self.usage.keys().for_each(|&thread| io.act(Action::Order(id, thread, order())));
    }

    /// Starts the shards, if the memory is there: the last run's shards may not have been dropped yet.
    fn try_to_start(&mut self, io: &mut Io, id: RunId, budget: &Arc<Budget>) {
        let Phase::Reserving { plan, .. } = &mut self.phase else { return };
        let mut account = Account::new(budget);
        let reserved = plan.overhead + plan.shards.iter().map(|shard| shard.reserved).sum::<u64>();
        if !account.try_reserve(reserved - plan.overdraft) {
            return;
        }
        account.overdraw(plan.overdraft);
        account.note_transient(plan.transient);
        io.act(Action::StartRun(id, std::mem::take(&mut plan.workers)));
        for plan in plan.shards.drain(..) {
            self.usage.insert(plan.seat.thread, Usage::default());
            io.act(Action::StartShard(id, ShardSeed { account: account.split_off(plan.reserved), plan }));
        }
        self.overhead = Some(account);
        self.phase =
            Phase::Restoring(Restore::new(std::mem::take(&mut plan.restore), budget.staging_limit()));
    }

    fn read_journal(&self, io: &mut Io, id: RunId, thread: u32, hunger: Hunger, requests: &mut RunRequests) {
        let Hunger { offset, token_bytes: least, tokens, .. } = hunger;
        let (folder, source) = (self.folder.clone(), hunger.source.clone());
        let request = Request::ReadJournal { folder, source, offset, least, most: tokens * least };
        requests.ask(io, request, (id, Purpose::Journal(thread, hunger)));
    }

    fn complaint(&mut self, io: &Io, id: RunId, requests: &RunRequests) -> Option<News> {
        let overdue = || requests.overdue(io.now, STORE_PATIENCE).filter(|((run, _), ..)| *run == id);
        let Some((_, request, error)) = overdue().next() else {
            return self.complained_at.take().map(|_| News::StoreWait(None));
        };
        if self.complained_at.is_some_and(|at| io.now < at + STORE_PATIENCE) {
            return None;
        }
        self.complained_at = Some(io.now);
        let mut processes = self.uploads.waiting_sinks();
        processes.extend(overdue().filter_map(|((_, purpose), ..)| purpose.source()));
        // Only one worker reads a source's journal, so it is alone with any object there that hangs.
        let may_be_local =
            overdue().any(|((_, purpose), _, error)| error.is_some() || purpose.source().is_none());
        let (task, error) = (request.task(), error.map(str::to_owned));
        Some(News::StoreWait(Some(StoreWait { processes, task, error, may_be_local })))
    }
}

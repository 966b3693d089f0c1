//! A worker's runs: starting and restoring their shards, and carrying their reports to the store and the
//! leader. A run goes on while there is no leader, and keeps what the next one must be told.

mod access;
mod class;
mod delays;
mod floors;
mod kept;
mod outbox;
mod pacing;
mod pack;
mod restore;
mod sharing;
mod states;
mod unsent;
mod upload;
mod window;

use std::collections::BTreeMap;
use std::sync::Arc;

use kahn_network::ProcessId;
use kahn_protocol::assignment::Assignment;
use kahn_protocol::budget::{Account, Budget, Claim};
use kahn_protocol::control::{Control, Gatherers, News, RunReport, Status, StoreWait};
use kahn_protocol::delay::Hop;
use kahn_protocol::directive::{Directive, Notice};
use kahn_protocol::glance::Glance;
use kahn_protocol::ledger::{SinkPosition, WorkerId};
use kahn_protocol::limits::{ORPHAN_TIMEOUT, SHORTEST_OUTPUT_GAP, STORE_OVERDUE};
use kahn_protocol::lives::Tenure;
use kahn_protocol::plan::{Contact, ShardPlan, WorkerPlan};
use kahn_protocol::time::{MILLISECOND, NEVER, SECOND, Time};
use kahn_protocol::usage::Usage;
use kahn_shard::{JournalRead, Order, Output, Report, ShardSeed};

use self::access::Access;
use self::class::Class;
use self::floors::{Keeper, Raising, Restoring};
use self::outbox::Outbox;
pub(crate) use self::outbox::{MOST_GROWTHS, awaits_commit, lasting_part};
use self::restore::{Fetch, Restore};
pub use self::states::Split;
use self::upload::{Sent, Uploads};
use crate::io::{Action, Io, QUIET_AFTER, Reply, Request, Requests, Ticket};

/// Memory comes back from other threads without a word, so a run that waits for it looks this often.
const POLL: Time = 5 * MILLISECOND;
/// How long a run waits for its memory.
const RESERVING_TIMEOUT: Time = 3 * SECOND;
/// How long it waits for the last run's memory, before it takes that of floors.
const FLOORS_GRACE: Time = SECOND;

enum Purpose {
    Fetch(Fetch),
    Upload(Sent),
    State(states::Sent),
    Journal(u32, JournalRead),
}

impl Purpose {
    fn source(&self) -> Option<ProcessId> {
        if let Self::Journal(_, read) = self { Some(read.process) } else { None }
    }
}

type RunRequests = Requests<(Tenure, Purpose)>;

enum Phase {
    Reserving {
        plan: Box<WorkerPlan>,
        since: Time,
        reclaim_at: Time,
    },
    Restoring(Restore),
    RestoringFloors(Restoring),
    /// It cannot be restored, and has said so.
    Lost,
    /// This many shards have yet to say that they are ready.
    Armed(usize),
}

struct Run {
    folder: String,
    phase: Phase,
    /// By thread, for each of its shards.
    usage: BTreeMap<u32, Usage>,
    /// Those for the next status.
    glances: Vec<Glance>,
    overhead: Option<Account>,
    uploads: Uploads,
    floors: Raising,
    is_from_floors: bool,
    /// It runs beside its seat's logged life, so its output waits and its floors are held nowhere.
    is_copy: bool,
    /// The unsaved output of floors, and a copy's. A run puts nothing in the store before it starts.
    restored_output: Vec<Output>,
    /// If it was a copy: how much of each sink was saved when it took over.
    saved: BTreeMap<ProcessId, SinkPosition>,
    /// Set while the leader believes that it waits for the store.
    complained_at: Option<Time>,
    /// What a new leader is told, but for the job's age.
    report: RunReport,
    /// The job's age at the start, and when that was.
    started: Option<(Time, Time)>,
    outbox: Outbox,
    /// By thread. The answers to a former leader's surveys are too old for the next one.
    surveys: BTreeMap<u32, OpenSurveys>,
    /// How many of its shards have.
    retired: usize,
}

#[derive(Default)]
struct OpenSurveys {
    stale: u32,
    current: u32,
}

pub(crate) struct Worker {
    budget: Arc<Budget>,
    runs: BTreeMap<Tenure, Run>,
    requests: RunRequests,
    access: Access,
    pub keeper: Keeper,
    /// When a leader was last heard.
    led_at: Time,
    output_gap: Time,
    gatherers: Option<Gatherers>,
    last_to_fetch: Tenure,
    /// What the store has taken.
    output_bytes: u64,
    checkpoint_bytes: u64,
}

impl Worker {
    pub fn new(id: WorkerId, budget: Arc<Budget>) -> Self {
        let (runs, requests) = Default::default();
        Self {
            keeper: Keeper::new(budget.clone()),
            budget,
            runs,
            requests,
            access: Access::new(id),
            led_at: 0,
            output_gap: SHORTEST_OUTPUT_GAP,
            gatherers: None,
            last_to_fetch: Tenure::default(),
            output_bytes: 0,
            checkpoint_bytes: 0,
        }
    }

    pub fn owns(&self, ticket: Ticket) -> bool {
        self.requests.owns(ticket) || self.access.owns(ticket)
    }

    pub fn is_idle(&self) -> bool {
        self.runs.is_empty()
    }

    pub fn is_starting(&self, run: Tenure) -> bool {
        self.runs.get(&run).is_some_and(|run| run.started.is_none())
    }

    pub fn pass_on(&mut self, run: Tenure, news: News) {
        if let Some(run) = self.runs.get_mut(&run) {
            run.outbox.push(news);
        }
    }

    pub fn lose_peer(&mut self, id: Tenure, peer: WorkerId) {
        if let Some(run) = self.runs.get_mut(&id) {
            run.outbox.push(News::PeerLost(peer, run.report.assignment.epoch().max(id.life)));
        }
    }

    /// There is a new link to a leader. Returns the runs, and has their news start again.
    pub fn rejoin(&mut self, now: Time) -> Vec<RunReport> {
        let report = |run: &mut Run| {
            run.outbox.rewind(now);
            run.complained_at = None;
            run.surveys.values_mut().for_each(|open| open.stale += std::mem::take(&mut open.current));
            let age = run.started.filter(|_| !run.is_copy).map(|(age, at)| age + (now - at));
            RunReport { age, ..run.report.clone() }
        };
        self.runs.values_mut().map(report).collect()
    }

    pub fn take_news(&mut self) -> Vec<Control> {
        let mut messages = vec![];
        for (&id, run) in &mut self.runs {
            let unsent = run.outbox.take_unsent().into_iter();
            messages.extend(unsent.map(|(number, news)| Control::News(id.run, number, news)));
        }
        messages
    }

    pub fn status(&self, now: Time) -> Status {
        Status {
            room: self.budget.room(),
            disk: self.budget.disk.limit().max(self.budget.disk.used()),
            disk_room: self.budget.disk.room_for(Claim::Needed),
            file_system: self.budget.disk.file_system(),
            resident: self.budget.resident(),
            store: self.access.status(now),
            output_bytes: self.output_bytes,
            checkpoint_bytes: self.checkpoint_bytes,
            usages: self.runs.iter().map(|(&id, run)| (id, run.usage(now))).collect(),
            ..Status::default()
        }
    }

    pub fn take_glances(&mut self) -> Vec<(Tenure, Vec<Glance>)> {
        self.runs.iter_mut().map(|(&id, run)| (id, std::mem::take(&mut run.glances))).collect()
    }

    pub fn forgive(&mut self, pause: Time) {
        self.led_at += pause;
        self.requests.forgive(pause);
    }

    pub fn obey(&mut self, io: &mut Io, message: Control) {
        self.led_at = io.now;
        match message {
            Control::Heartbeat(heartbeat) => {
                self.output_gap = heartbeat.output_gap;
                self.gatherers = heartbeat.gatherers.or(self.gatherers);
                self.access.obey(io.now, &heartbeat);
            }
            Control::Prepare(plan) => {
                let earlier = self.runs.insert(plan.tenure(), Run::new(io.now, plan, &self.budget));
                assert!(earlier.is_none(), "a worker has at most one first life in a run");
            }
            Control::Direct(id, directive) => {
                if let Some(run) = self.runs.get_mut(&id) {
                    run.direct(io, id, directive, &self.keeper);
                }
            }
            Control::Committed(run, number) => {
                let id = Tenure::of_news(run, number);
                if let Some(run) = self.runs.get_mut(&id) {
                    for segment in run.outbox.output_until(number) {
                        run.floors.note_saved(segment.sink, segment.to);
                        run.uploads.delays.note_passed(io.now, Hop::Committed, segment);
                    }
                    for permit in run.outbox.permits_until(number) {
                        io.act(Action::Order(id, permit.thread, Order::Permit(permit.clone())));
                    }
                    run.outbox.note_committed(io.now, number);
                }
            }
            Control::Warm(workers) => io.act(Action::Warm(workers)),
            Control::TryRead(number, read) => self.access.try_read(io, number, read),
            Control::Stop(id) => self.stop(io, id),
            Control::Seal(ids) => self.keeper.seal(ids),
            Control::Pin(ids) => self.keeper.pin(ids),
            Control::Unpin(ids) => self.keeper.unpin(&ids),
            Control::DropFloors(ids) => self.keeper.drop_floors(&ids),
            _ => {}
        }
    }

    fn stop(&mut self, io: &mut Io, id: Tenure) {
        if self.runs.remove(&id).is_some() {
            self.requests.cancel(io, |(run, _)| *run == id);
            self.keeper.end_run(id);
            io.act(Action::StopRun(id));
        }
    }

    pub fn take_report(&mut self, io: &mut Io, id: Tenure, thread: u32, report: Report) {
        let Some(run) = self.runs.get_mut(&id) else { return };
        match report {
            Report::Ready => {
                if let Phase::Armed(unready) = &mut run.phase {
                    *unready -= 1;
                    if *unready == 0 {
                        run.outbox.push(News::Ready);
                    }
                }
            }
            // Staging is for what the store will soon take.
            Report::Output(output) if run.is_copy => match self.budget.stage_floor(output.staged.bytes()) {
                Some(staged) => run.restored_output.push(Output { staged, ..output }),
                None => {
                    run.restored_output.push(output);
                    run.outbox.push(News::NoRoom);
                }
            },
            Report::Output(output) => run.add_output(io.now, &self.keeper, output),
            Report::Piece { number, process, tokens, piece, staged, .. } => {
                run.uploads.add_piece(io, number, process, tokens, piece, staged)
            }
            Report::Save(saving) => io.act(Action::Save(id, thread, saving)),
            Report::Keep { number, process, channel, tokens } => {
                run.uploads.keep(number, process, channel, tokens)
            }
            Report::CheckpointDone { number, fed, is_last } => run.uploads.finish_shard(number, fed, is_last),
            Report::ReadJournal(read) => run.read_journal(io, id, thread, read, &mut self.requests),
            Report::ShortOfMemory { squeeze, needs_floors } => {
                if needs_floors {
                    self.drop_floors(io);
                }
                self.reclaim(io, squeeze, Some((id, thread)));
            }
            Report::Floor(rise) => run.floors.take_rise(io, &mut self.keeper, thread, rise),
            Report::NoFloor(number) => run.floors.take_none(&mut self.keeper, thread, number),
            Report::Glance(glance) => run.glances.push(glance),
            Report::Usage(usage) => drop(run.usage.insert(thread, *usage)),
            Report::Notice(notice) => {
                // A checkpoint frees the journal of a source that is over, so its last read may fail for ever.
                if let Notice::Over(over) = &notice {
                    self.requests.cancel(io, |(run, purpose)| {
                        *run == id && purpose.source().is_some_and(|source| over.contains(&source))
                    });
                }
                // Its part of a checkpoint needs no shards, and the next life may need what their processes hold.
                run.retired += usize::from(matches!(notice, Notice::Retired(_)));
                if matches!(notice, Notice::Retired(_)) && run.retired == run.usage.len() {
                    io.act(Action::StopRun(id));
                }
                if let Notice::Surveyed(_) = notice {
                    let open = run.surveys.entry(thread).or_default();
                    if open.stale > 0 {
                        return open.stale -= 1;
                    }
                    open.current -= 1;
                }
                run.outbox.push(News::Notice(notice));
            }
        }
    }

    pub fn take_split(&mut self, id: Tenure, split: Split) {
        if let Some(run) = self.runs.get_mut(&id) {
            run.uploads.take_split(split);
        }
    }

    /// The most that any run waits to reserve.
    pub fn awaited_memory(&self) -> u64 {
        let awaited =
            |run: &Run| if let Phase::Reserving { plan, .. } = &run.phase { to_reserve(plan) } else { 0 };
        self.runs.values().map(awaited).max().unwrap_or(0)
    }

    pub fn keepers(&self) -> impl Iterator<Item = (Tenure, Option<Contact>)> {
        self.runs.iter().filter_map(|(&id, run)| Some((id, run.floors.keeper?)))
    }

    /// Gives back the memory of floors and kept tokens, as something else needs it.
    pub fn drop_floors(&mut self, io: &mut Io) {
        if self.budget.floors() > 0 {
            self.keeper.drop_all(io);
            for run in self.runs.values_mut() {
                run.floors.drop_all(io, &mut self.keeper);
                if run.is_copy {
                    run.outbox.push(News::NoRoom);
                }
            }
        }
    }

    pub fn reclaim(&self, io: &mut Io, squeeze: bool, except: Option<(Tenure, u32)>) {
        for (&id, run) in self.runs.iter().filter(|(_, run)| matches!(run.phase, Phase::Armed(0))) {
            for &thread in run.usage.keys().filter(|&&thread| except != Some((id, thread))) {
                io.act(Action::Order(id, thread, Order::Reclaim { squeeze }));
            }
        }
    }

    pub fn take_answer(&mut self, io: &mut Io, ticket: Ticket, result: Result<Reply, String>) {
        if self.access.owns(ticket) {
            return self.access.take_answer(io, ticket, result.ok());
        }
        let mut bytes = 0;
        let tried_at = self.requests.wanted(ticket).map(|(request, since, tried_at)| {
            bytes = request.put_bytes().unwrap_or(0);
            self.access.note_outcome(io.now, request, since, result.is_ok());
            tried_at
        });
        let Some(((id, purpose), reply)) = self.requests.answer(io, ticket, result) else { return };
        match &purpose {
            Purpose::Upload(sent) if sent.class != Class::Checkpoint => self.output_bytes += bytes,
            _ => self.checkpoint_bytes += bytes,
        }
        if let (Purpose::Upload(Sent { class: Class::Prompt, .. }), Reply::Stored(stored)) =
            (&purpose, &reply)
        {
            self.access.note_gathered(io.now, stored.overtaken);
        }
        if purpose.source().is_none() {
            self.access.note_answer(io.now, tried_at);
        }
        let Some(run) = self.runs.get_mut(&id) else { return };
        match (purpose, reply, &mut run.phase) {
            (Purpose::State(sent), ..) => run.uploads.states.confirm(&sent),
            (Purpose::Upload(sent), reply, _) => run.uploads.confirm(io.now, &sent, reply),
            (Purpose::Fetch(fetch), reply, Phase::Restoring(restore)) => {
                if let Err(error) = restore.deliver(io, id, &self.budget, fetch, reply) {
                    run.outbox.push(News::Unreadable(format!("{error:#}")));
                }
            }
            (Purpose::Journal(thread, read), Reply::Tokens(batch, is_last), _) => {
                io.act(Action::Order(id, thread, Order::Tokens(read.end, batch, is_last)));
            }
            (Purpose::Journal(_, read), Reply::Missing, _) => {
                let cause = format!(
                    "its input from byte {} on is missing from the store, or was expendable and has been overwritten",
                    read.offset
                );
                run.outbox.push(News::Notice(Notice::Failed(read.process, cause)));
            }
            (Purpose::Journal(thread, read), Reply::Quiet, _) if read.may_wait => {
                run.read_journal(io, id, thread, read, &mut self.requests)
            }
            (Purpose::Journal(thread, read), Reply::Quiet, _) => {
                io.act(Action::Order(id, thread, Order::Tokens(read.end, Default::default(), false)));
            }
            _ => unreachable!("a reply fits its request"),
        }
    }

    /// Offers the room for fetches to each restore, starting after the one that last took any.
    fn fetch_in_turn(&mut self, io: &mut Io) {
        let last = self.last_to_fetch;
        for is_later in [true, false] {
            for (&id, run) in self.runs.iter_mut().filter(|(id, _)| (**id > last) == is_later) {
                if run.restore_floors(io, id, &mut self.keeper) {
                    self.last_to_fetch = id;
                }
                let Phase::Restoring(restore) = &mut run.phase else { continue };
                if restore.fetch(io, id, &self.budget, &mut self.requests) {
                    self.last_to_fetch = id;
                } else if restore.is_delivered() {
                    run.arm(io, id);
                }
            }
        }
    }

    /// Returns when it next has something to do.
    pub fn advance(&mut self, io: &mut Io) -> Time {
        while io.now >= self.led_at + ORPHAN_TIMEOUT
            && let Some((&run, _)) = self.runs.first_key_value()
        {
            self.stop(io, run);
        }
        let upload_of = |(run, purpose): &(Tenure, Purpose)| {
            if let Purpose::Upload(sent) = purpose { Some((*run, sent.class)) } else { None }
        };
        let mut next = self.requests.retry_in_order(io, upload_of);
        let mut is_short = false;
        // Until such a run starts, some worker may be fetching floors. They yield only to what asks for their memory.
        let is_restoring = self.runs.values().any(|run| run.is_from_floors && run.started.is_none());
        let is_low = self.budget.room() < self.budget.limit() / 16;
        let mut needs_memory = is_low && !is_restoring;
        if io.now >= self.led_at + ORPHAN_TIMEOUT && self.budget.floors() > 0 {
            self.keeper.clear(io);
        }
        for (&id, run) in &mut self.runs {
            if let Phase::Reserving { since, reclaim_at, .. } = &mut run.phase {
                is_short |= *reclaim_at <= io.now && *since < io.now;
                *reclaim_at = if is_short { io.now + 20 * POLL } else { *reclaim_at };
                // A copy is not worth any floor.
                needs_memory |= io.now >= since.saturating_add(FLOORS_GRACE) && !run.is_copy;
                if io.now >= since.saturating_add(if run.is_copy { FLOORS_GRACE } else { RESERVING_TIMEOUT })
                {
                    *since = NEVER;
                    run.outbox.push(News::NoRoom);
                }
                run.try_to_start(io, id, &self.budget);
            }
        }
        self.fetch_in_turn(io);
        for (&id, run) in &mut self.runs {
            if !run.is_copy {
                next = next.min(run.floors.advance(io, &mut self.keeper));
            }
            if run.floors.take_raised() {
                run.outbox.push(News::Raised);
            }
            if !matches!(run.phase, Phase::Armed(_) | Phase::Lost) {
                next = next.min(io.now + POLL);
            }
            run.uploads.pacing.obey(self.output_gap, self.gatherers);
            next = next.min(run.uploads.send(io, id, !self.budget.may_stage(), &mut self.requests));
            for mut news in run.uploads.take_news(io.now) {
                if let News::Part(part) = &mut news {
                    run.floors.keep_input(io.now, &mut part.fed);
                }
                run.outbox.push(news);
            }
            if let Some(complaint) = run.complaint(io, id, &self.requests, &self.access) {
                run.outbox.push(complaint);
            }
        }
        if self.requests.overdue(io.now, STORE_OVERDUE).next().is_some() {
            self.access.doubt(io.now);
        }
        self.access.advance(io);
        if needs_memory {
            self.drop_floors(io);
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

/// What the budget must have free for a run to start.
fn to_reserve(plan: &WorkerPlan) -> u64 {
    plan.overhead + plan.shards.iter().map(|shard| shard.reserved).sum::<u64>() - plan.overdraft
}

impl Run {
    fn new(now: Time, plan: Box<WorkerPlan>, budget: &Budget) -> Self {
        let ids = |shard: &ShardPlan| {
            (shard.slot.thread, shard.processes.iter().map(|process| process.id).collect())
        };
        let report = RunReport {
            run: plan.run,
            index: plan.index,
            life: plan.life,
            processes: plan.shards.iter().map(ids).collect(),
            reserved: plan.overhead
                + plan.shards.iter().map(|shard| shard.reserved - shard.restored).sum::<u64>(),
            is_audit: plan.shards.iter().any(|shard| shard.audit),
            age: None,
            assignment: Assignment::default(),
        };
        Self {
            folder: plan.folder.clone(),
            usage: BTreeMap::new(),
            glances: vec![],
            overhead: None,
            uploads: Uploads::new(&plan, budget.staging_limit()),
            floors: Raising::new(&plan),
            is_from_floors: !plan.floors.is_empty(),
            is_copy: plan.shards.iter().any(|shard| shard.copy.is_some()),
            restored_output: vec![],
            saved: BTreeMap::new(),
            complained_at: None,
            report,
            started: None,
            outbox: Outbox::new(plan.tenure()),
            surveys: BTreeMap::new(),
            retired: 0,
            phase: Phase::Reserving { since: now, reclaim_at: now, plan },
        }
    }

    fn usage(&self, now: Time) -> Usage {
        let mut usage = self.usage.values().sum();
        self.uploads.delays.count(now, &mut usage);
        usage
    }

    fn direct(&mut self, io: &mut Io, id: Tenure, directive: Directive, keeper: &Keeper) {
        if !self.report.assignment.apply(&directive) {
            return;
        }
        match directive {
            Directive::Go(age) => {
                self.started = Some((age, io.now));
                self.resume_output(io.now, keeper);
            }
            Directive::TakeOver(ref saved) => {
                saved.iter().for_each(|(&sink, &position)| self.floors.note_saved(sink, position));
                (self.is_copy, self.saved) = (false, saved.clone());
                self.resume_output(io.now, keeper);
            }
            Directive::KeepNothing => self.floors = Raising::default(),
            Directive::KeepNothingYet if self.started.is_some() => return,
            Directive::KeepNothingYet => self.floors.is_dormant = true,
            Directive::Keeper(keeper) if self.floors.is_dormant => self.floors.set_keeper(keeper),
            Directive::Keeper(keeper) => return self.floors.set_keeper(keeper),
            Directive::RaiseFloors => return self.floors.urge(io),
            Directive::Checkpoint { number, committed, .. } => {
                self.outbox.note_checkpoint(number);
                self.uploads.begin_part(number, committed);
                let from = Arc::new(self.uploads.kept.note_committed(committed));
                if !from.is_empty() {
                    self.order(io, id, || Order::SaveAgain { committed, from: from.clone() });
                }
            }
            Directive::Abandon(number) => self.uploads.abandon_part(number),
            Directive::Survey { .. } => {
                self.usage.keys().for_each(|&thread| self.surveys.entry(thread).or_default().current += 1)
            }
            _ => {}
        }
        self.order(io, id, || Order::Directive(directive.clone()));
    }

    fn resume_output(&mut self, now: Time, keeper: &Keeper) {
        if !self.is_copy {
            std::mem::take(&mut self.restored_output)
                .into_iter()
                .for_each(|it| self.add_output(now, keeper, it));
        }
    }

    fn add_output(&mut self, now: Time, keeper: &Keeper, output: Output) {
        let saved = self.saved.get(&output.sink).copied().unwrap_or_default();
        let output = match output.beyond(saved) {
            Ok(Some(output)) => output,
            Ok(None) => return,
            Err(sink) => {
                // All that follows is then short of what is saved.
                self.saved.insert(sink, SinkPosition { bytes: u64::MAX, ..saved });
                return self.outbox.push(News::Notice(Notice::Diverged(sink)));
            }
        };
        self.floors.note_written(now, keeper, &output);
        self.uploads.add_output(now, output);
    }

    /// Returns whether it has given its shards any piece of a floor.
    fn restore_floors(&mut self, io: &mut Io, id: Tenure, keeper: &mut Keeper) -> bool {
        let Phase::RestoringFloors(restoring) = &mut self.phase else { return false };
        match restoring.advance(io, id, keeper) {
            Ok(has_given) => {
                if restoring.is_delivered() {
                    self.restored_output = std::mem::take(&mut restoring.outputs);
                    self.arm(io, id);
                }
                has_given
            }
            Err(error) => {
                self.phase = Phase::Lost;
                self.outbox.push(News::FloorsLost(format!("{error:#}")));
                false
            }
        }
    }

    fn arm(&mut self, io: &mut Io, id: Tenure) {
        self.phase = Phase::Armed(self.usage.len());
        self.order(io, id, || Order::Arm);
    }

    fn order(&self, io: &mut Io, id: Tenure, order: impl Fn() -> Order) {
        self.usage.keys().for_each(|&thread| io.act(Action::Order(id, thread, order())));
    }

    /// Starts the shards, if the memory is there: the last run's shards may not have been dropped yet.
    fn try_to_start(&mut self, io: &mut Io, id: Tenure, budget: &Arc<Budget>) {
        let Phase::Reserving { plan, .. } = &mut self.phase else { return };
        let mut account = Account::new(budget);
        if !account.try_reserve(to_reserve(plan)) {
            return;
        }
        account.overdraw(plan.overdraft);
        account.note_transient(plan.transient);
        // It would otherwise first dial its readers as it takes over, while they wait for it.
        if self.is_copy {
            io.act(Action::Warm(plan.neighbours()));
        }
        io.act(Action::StartRun(id, std::mem::take(&mut plan.workers)));
        let phase = if plan.floors.is_empty() {
            Phase::Restoring(Restore::new(plan, budget.staging_limit()))
        } else {
            Phase::RestoringFloors(Restoring::new(plan))
        };
        for plan in plan.shards.drain(..) {
            self.usage.insert(plan.slot.thread, Usage::default());
            io.act(Action::StartShard(id, ShardSeed { account: account.split_off(plan.reserved), plan }));
        }
        self.overhead = Some(account);
        self.phase = phase;
    }

    fn read_journal(
        &self,
        io: &mut Io,
        id: Tenure,
        thread: u32,
        read: JournalRead,
        requests: &mut RunRequests,
    ) {
        let JournalRead { offset, token_bytes: least, tokens, .. } = read;
        let (folder, source) = (self.folder.clone(), read.source.clone());
        let patience = if read.may_wait { QUIET_AFTER } else { 0 };
        let request = Request::ReadJournal { folder, source, offset, least, most: tokens * least, patience };
        requests.ask(io, request, (id, Purpose::Journal(thread, read)));
    }

    fn complaint(&mut self, io: &Io, id: Tenure, requests: &RunRequests, access: &Access) -> Option<News> {
        let overdue = || requests.overdue(io.now, STORE_OVERDUE).filter(|((run, _), ..)| *run == id);
        let Some((_, request, error)) = overdue().next() else {
            return self.complained_at.take().map(|_| News::StoreWait(None));
        };
        if self.complained_at.is_some_and(|at| io.now < at + STORE_OVERDUE) {
            return None;
        }
        self.complained_at = Some(io.now);
        let mut processes = self.uploads.waiting_sinks();
        processes.extend(overdue().filter_map(|((_, purpose), ..)| purpose.source()));
        let (task, error) = (request.task(), error.map(str::to_owned));
        let failing_read = requests
            .overdue(io.now, ORPHAN_TIMEOUT)
            .filter(|((run, _), _, error)| *run == id && error.is_some())
            .find_map(|(_, request, _)| access::read_of(request))
            .filter(|_| access.served_for(io.now) >= ORPHAN_TIMEOUT);
        Some(News::StoreWait(Some(StoreWait { processes, task, error, failing_read })))
    }
}

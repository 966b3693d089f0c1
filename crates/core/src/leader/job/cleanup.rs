//! Deleting checkpoints that nothing can be restored from any more, the live input behind them, and output that was
//! never committed.
//!
//! The design is explained in `journal/decisions/deletions.md`.

use std::collections::{BTreeMap, BTreeSet};

use kahn_network::ProcessId;
use kahn_process::Role;
use kahn_process::engine::Ending;
use kahn_protocol::checkpoint::{PieceEntry, writer_of};
use kahn_protocol::ledger::{FOLLOWING_SECONDS, RunChange, RunId, Sink, output_folder};
use kahn_protocol::limits::STORE_OVERDUE;
use kahn_protocol::time::{SECOND, Time};

use super::manifests::Manifests;
use super::pairings::{Pairings, is_cut_unevenly};
use super::placement::Placement;
use crate::io::{Io, Reply, Request, Requests, Ticket};
use crate::leader::scope::Scope;

/// Which of a job's checkpoint objects go.
enum Obsolete {
    /// Those of earlier checkpoints than this committed one, but for the ones that it keeps. Later
    /// checkpoints keep no others, so this is safe however late it happens.
    Before(RunId, u64, BTreeSet<String>),
    /// All: every sink has ended.
    All,
}

impl Obsolete {
    fn includes(&self, name: &str) -> bool {
        let Self::Before(run, checkpoint, kept) = self else { return true };
        writer_of(name).is_some_and(|of| of < (*run, *checkpoint)) && !kept.contains(name)
    }
}

/// What a committed checkpoint has made needless.
struct Spent {
    /// Its run and number, and how often the job had been mended.
    by: (RunId, u64, u32),
    over: BTreeSet<ProcessId>,
    obsolete: Obsolete,
}

enum Step {
    Trim,
    /// Finding how far the job can have read, since no survey has said.
    Measure,
    /// The objects of tails, up to these offsets.
    Tails(Vec<(ProcessId, u64)>),
    Checkpoints(Obsolete),
    /// A dead run's uncommitted output, and the checkpoints whose folders have yet to be looked in.
    Output(RunId, Vec<u64>),
}

#[derive(Default)]
pub(super) struct Cleanup {
    requests: Requests<Step>,
    /// If the job cannot replay, this goes only once that checkpoint is the spare one.
    spent: Option<Spent>,
    pairings: Option<Pairings>,
    /// A true deadlock may have dropped what they wrote.
    pub has_deadlock: bool,
    /// When it last began on old checkpoints, and how long that last took.
    began: Time,
    pub duration: Time,
    tails_due: Time,
    /// Every sink has ended, and what tails freed last goes at `tails_due`.
    has_last_tails: bool,
}

impl Cleanup {
    pub fn owns(&self, ticket: Ticket) -> bool {
        self.requests.owns(ticket)
    }

    pub fn is_done(&self) -> bool {
        self.requests.pending().next().is_none() && !self.has_last_tails
    }

    pub fn is_overdue(&self, now: Time) -> bool {
        self.requests.overdue(now, STORE_OVERDUE).next().is_some()
    }

    pub fn cancel(&mut self, io: &mut Io) {
        self.requests.cancel(io, |_| true);
    }

    pub fn advance(&mut self, io: &mut Io) {
        self.requests.retry(io);
    }

    /// The checkpoint that the run began from has just become the spare one. If this leader did not see it committed,
    /// the earlier ones are due all the same.
    pub fn recall_spare(&mut self, scope: &Scope, manifests: &Manifests) {
        let Some(spare) = &scope.job.spare_checkpoint else { return };
        let by = (spare.run, spare.number, scope.job.mends);
        if self.spent.as_ref().is_none_or(|spent| spent.by != by) {
            self.spent = manifests.objects_of(spare).map(|objects| Spent {
                by,
                over: BTreeSet::new(),
                obsolete: Obsolete::Before(spare.run, spare.number, objects),
            });
        }
    }

    /// A checkpoint with these pieces, in these objects, has been committed.
    pub fn follow_checkpoint(
        &mut self,
        scope: &mut Scope,
        placement: &Placement,
        pieces: &[PieceEntry],
        objects: BTreeSet<String>,
    ) {
        let Some(last) = &scope.job.checkpoint else { return };
        let graph = placement.graph();
        let is_sound =
            !self.has_deadlock && scope.job.sinks.values().all(|sink| sink.ending != Some(Ending::Stuck));
        let waiting =
            BTreeSet::from_iter(pieces.iter().filter_map(|piece| Some(piece.tokens.as_ref()?.channel)));
        let bound = |&(source, offset): &(ProcessId, u64)| {
            // A reader that is over has dropped what it did not take.
            let process = graph.process(source);
            let taken = scope.job.taken_in_run.get(&process.name).copied();
            if offset < u64::MAX {
                return Some((source, taken.map_or(offset, |taken| taken.min(offset))));
            }
            // A source that is over has no position, and may have left any amount unread.
            let is_being_read = process.outputs.iter().all(|channel| waiting.contains(channel));
            (is_sound && (is_being_read || taken == Some(u64::MAX))).then_some((source, u64::MAX))
        };
        let mut used = BTreeMap::from_iter(last.fed.iter().filter_map(bound));
        // What waits in a source's own output is not used yet, and a deadlock would drop it.
        for tokens in pieces.iter().filter_map(|piece| piece.tokens.as_ref()) {
            let writer = graph.channel(tokens.channel).writer;
            if let (Some(offset), Role::Live { token_bytes }) =
                (used.get_mut(&writer), graph.process(writer).role)
            {
                // Where that is unknown, the job must still free its input as it runs.
                let declared = graph.channel(tokens.channel).initial.len() as u64;
                let first = scope.job.first_index(graph, tokens.channel).unwrap_or(declared);
                let own = tokens.indexes.start.saturating_sub(first);
                *offset = own.saturating_mul(token_bytes as u64).min(*offset);
            }
        }
        if let Some(pairings) = self.pairings(scope, placement) {
            pairings.limit(scope.job, graph, pieces, &mut used);
        }
        // A job that a deadlock is about to stop keeps its input.
        let has_ended = |id| scope.job.sink(id).ending == Some(Ending::Ended);
        let over = last.fed.iter().filter(|(_, offset)| *offset == u64::MAX).map(|&(source, _)| source);
        let mut over = BTreeSet::from_iter(over);
        if over.len() == last.fed.len() {
            let mut downstream = graph.downstream_of(over.iter().copied()).into_iter();
            if !downstream.all(|id| graph.process(id).role != Role::Sink || has_ended(id)) {
                over.clear();
            }
        }
        let (obsolete, mends) = (Obsolete::Before(last.run, last.number, objects), scope.job.mends);
        let spent = Spent { by: (last.run, last.number, mends), over, obsolete };
        let spare = scope.job.spare_checkpoint.as_ref().map(|spare| (spare.run, spare.number, mends));
        let due = match scope.job.can_replay() {
            true => Some(spent),
            false => self.spent.replace(spent).filter(|earlier| Some(earlier.by) == spare),
        };
        // The log says what the spare one reads, so input is freed whichever leader committed that.
        let spare = BTreeMap::from_iter(scope.job.spare_checkpoint.iter().flat_map(|it| &it.fed).copied());
        used.retain(|source, offset| spare.get(source).map(|&fed| *offset = fed.min(*offset)).is_some());
        let (over, obsolete) = due.map(|spent| (spent.over, spent.obsolete)).unzip();
        self.begin(scope, (&used, &over.unwrap_or_default()), obsolete);
    }

    /// Antennas have none. Their disks must be freed as the job runs, or later samples are lost.
    fn pairings(&mut self, scope: &Scope, placement: &Placement) -> Option<&mut Pairings> {
        let found = || Pairings::new(scope.job, placement.graph());
        (!placement.has_antennas).then(|| self.pairings.get_or_insert_with(found))
    }

    /// Now and then, deletes what tails have freed, once their followers have had time to read it.
    pub fn drop_tails(&mut self, scope: &mut Scope) {
        let is_under_way = || self.requests.pending().any(|(step, ..)| matches!(step, Step::Tails(_)));
        let has_tails = self.has_last_tails || !scope.job.submission.tails.is_empty();
        if scope.io.now >= self.tails_due && has_tails && !is_under_way() {
            self.tails_due = scope.io.now + SECOND;
            let is_last = std::mem::take(&mut self.has_last_tails);
            self.drop_tails_until(scope, if is_last { f64::MAX } else { scope.io.unix });
        }
    }

    fn drop_tails_until(&mut self, scope: &mut Scope, time: f64) {
        let (mut names, mut offsets) = (vec![], BTreeMap::new());
        for (&number, sink) in &scope.job.sinks {
            let objects = sink.tail.iter().flat_map(|tail| &tail.objects);
            let deletable = sink.deletable(time);
            for (_, end, name) in objects.take_while(|&&(_, end, _)| end <= deletable) {
                names.push(name.clone());
                offsets.insert(number, *end);
            }
        }
        if !names.is_empty() {
            self.requests.ask(
                scope.io,
                Request::Delete { names },
                Step::Tails(offsets.into_iter().collect()),
            );
        }
    }

    /// Every sink has ended. Returns how long it will wait for the followers of tails.
    pub fn finish(&mut self, scope: &mut Scope, placement: Option<&Placement>) -> Time {
        self.cancel(scope.io);
        let has_freed = |sink: &Sink| {
            sink.tail.iter().flat_map(|tail| tail.objects.front()).any(|&(_, end, _)| end <= sink.freed)
        };
        self.has_last_tails = scope.job.sinks.values().any(has_freed);
        let wait = if self.has_last_tails { FOLLOWING_SECONDS as Time * SECOND } else { 0 };
        self.tails_due = scope.io.now + wait;
        let is_finished = scope.job.sinks.values().all(|sink| sink.ending == Some(Ending::Ended));
        let job = scope.job;
        let used = |(source, name): &(ProcessId, String)| Some((*source, *job.taken.get(name)?));
        let mut used: BTreeMap<_, _> =
            job.submission.live_sources.iter().filter(|_| is_finished).filter_map(used).collect();
        if is_cut_unevenly(job) && job.antenna_token_bytes.is_none() {
            // A leader that has only just taken over may lack the graph.
            let pairings = placement.and_then(|placement| self.pairings(scope, placement));
            used.retain(|&source, _| pairings.as_ref().is_some_and(|it| !it.has(source)));
        }
        self.begin(scope, (&used, &BTreeSet::new()), Some(Obsolete::All));
        if job.read_to == Some(u64::MAX) {
            let request = Request::MeasureJournal { folder: job.submission.folder.clone() };
            self.requests.ask(scope.io, request, Step::Measure);
        }
        wait
    }

    fn begin(
        &mut self,
        scope: &mut Scope,
        (used, over): (&BTreeMap<ProcessId, u64>, &BTreeSet<ProcessId>),
        obsolete: Option<Obsolete>,
    ) {
        let (job, folder) = (scope.job, &scope.job.submission.folder);
        let is_under_way =
            |is_meant: fn(&Step) -> bool| self.requests.pending().any(|(step, ..)| is_meant(step));
        let is_trimming = is_under_way(|step| matches!(step, Step::Trim));
        let is_deleting = is_under_way(|step| matches!(step, Step::Checkpoints(_)));
        let is_sweeping = is_under_way(|step| matches!(step, Step::Output(..)));
        if !is_trimming && used.len() + over.len() > 0 {
            let needed =
                |(id, name): &(ProcessId, String)| (name.clone(), used.get(id).copied().unwrap_or(0));
            let needed = job.submission.live_sources.iter().map(needed).collect();
            let over = job.submission.live_sources.iter().filter(|(id, _)| over.contains(id));
            let over = over.map(|(_, name)| name.clone()).collect();
            self.requests.ask(
                scope.io,
                Request::TrimJournal { folder: folder.clone(), needed, over },
                Step::Trim,
            );
        }
        let Some(obsolete) = obsolete else { return };
        if !is_deleting {
            self.began = scope.io.now;
            let request = Request::List { prefix: format!("{folder}/checkpoints") };
            self.requests.ask(scope.io, request, Step::Checkpoints(obsolete));
        }
        for (&run, strays) in job.strays.range(..scope.run).filter(|_| !is_sweeping) {
            self.sweep(scope, run, strays.folders(), vec![]);
        }
    }

    pub fn take_answer(&mut self, scope: &mut Scope, ticket: Ticket, result: Result<Reply, String>) {
        let Some((step, reply)) = self.requests.answer(scope.io, ticket, result) else { return };
        let mut names = match reply {
            Reply::Lengths(lengths) => {
                return scope.commit(RunChange::DurableAtEnd(lengths.into_values().max().unwrap_or(0)));
            }
            Reply::Names(names) => names,
            _ => vec![],
        };
        match step {
            Step::Trim | Step::Measure => {}
            Step::Tails(offsets) => scope.commit(RunChange::Dropped(offsets)),
            Step::Checkpoints(obsolete) => {
                names.retain(|name| obsolete.includes(name));
                if names.is_empty() {
                    self.duration = scope.io.now - self.began;
                } else {
                    self.requests.ask(scope.io, Request::Delete { names }, Step::Checkpoints(obsolete));
                }
            }
            Step::Output(run, checkpoints) => self.sweep(scope, run, checkpoints, names),
        }
    }

    fn sweep(&mut self, scope: &mut Scope, run: RunId, mut checkpoints: Vec<u64>, mut names: Vec<String>) {
        let Some(strays) = scope.job.strays.get(&run) else { return };
        names.retain(|name| strays.includes(name));
        let request = if !names.is_empty() {
            Request::Delete { names }
        } else if let Some(checkpoint) = checkpoints.pop() {
            Request::List { prefix: output_folder(&scope.job.submission.folder, run, checkpoint) }
        } else {
            return scope.commit(RunChange::Swept(run));
        };
        self.requests.ask(scope.io, request, Step::Output(run, checkpoints));
    }
}

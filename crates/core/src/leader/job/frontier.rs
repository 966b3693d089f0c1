//! How far a run must have come before anything about it may change.
//!
//! A stop, a change of settings and a mend each take effect at a cut beyond all that is visible. Some of that is
//! replayed: saved output, and what a reader has had. The shards say when they are past it. An ended sink or a checkpoint
//! is never replayed, so each is committed only after a survey, together with how far the sources, and the processes that
//! have settings, had then come.
//!
//! Floors rise with no survey. So a run that has gone back to some, in one seat or in all, may have readers that are
//! ahead of anything that a survey finds. It commits nothing here until a survey has found no writer behind its reader.
//!
//! A life that only moves says where it has stopped, and that is logged. So while no other has been lost, the log's positions
//! and a survey cover all that any life has done, and a checkpoint need not wait for the replay.
//!
//! No floor holds an ending that a survey has not covered: see `History` in the shard's `floors`. So whatever has been seen
//! is either in the log, or known to a reader that is ahead. A stop, a `set` and a mend all wait for [`Frontier::is_behind`].
//!
//! A floor can also hold a process that was stopped in a true deadlock, while the sources that led it there go back. So in a
//! run with floors a deadlock's members stop only after a survey too. They cannot wait for a replay, which may need them to.
//!
//! The design is explained in `journal/decisions/stop.md`.

use std::collections::{BTreeMap, BTreeSet};

use kahn_network::{ChannelId, Graph, ProcessId};
use kahn_process::Role;
use kahn_protocol::directive::{Behind, Directive, Survey, Taken};
use kahn_protocol::ledger::{Job, RunChange};
use kahn_protocol::lives::{Epoch, Seat};
use kahn_protocol::time::{SECOND, Time};
use kahn_retry::Backoff;

use super::roster::Roster;
use crate::leader::log::OnCommit;
use crate::leader::scope::Scope;

/// Unless something waits for the answer, nobody is asked about a move's replay until none has moved for this long.
const REST_AFTER_MOVE: Time = SECOND;

type Pending = Vec<(RunChange, Option<OnCommit>)>;

/// A true deadlock.
pub(super) struct Proof {
    pub epoch: Epoch,
    pub members: Vec<ProcessId>,
}

impl Proof {
    /// Its members stop only once the report is durable, so no sink is ever stuck without one.
    pub fn stop_members(self, scope: &mut Scope) {
        scope.then(OnCommit::Stick(self.members.into_iter().map(|id| (id, self.epoch)).collect()));
    }
}

/// A run's surveys, one at a time, and what waits for them.
#[derive(Default)]
pub(super) struct Frontier {
    survey: Option<Open>,
    /// What waits for the next.
    uncovered: Pending,
    proofs: Vec<Proof>,
    /// Unless it is nothing, some reader may be beyond the positions in the log.
    behind: Behind,
    /// They may have come from a life that never said where it stopped.
    has_lost: bool,
    /// The lives that have moved, until the log has where they stopped.
    unsettled: BTreeSet<(Seat, Epoch)>,
    /// What their readers had taken that will take no more. A vacant seat cannot say so.
    last_taken: BTreeMap<ChannelId, Taken>,
    /// The offsets from which new lives read their input, which an earlier life's part of a checkpoint may have passed.
    needed_input: BTreeMap<ProcessId, u64>,
    /// A checkpoint is on its way into the log, and can no longer keep any.
    pub is_freeing: bool,
    /// A replay may last minutes, and each survey costs every shard a message.
    backoff: Backoff<Time>,
    ask_again_at: Time,
    rests_until: Time,
}

struct Open {
    /// How many shards of each seat have yet to answer.
    unanswered: BTreeMap<Seat, usize>,
    /// The lives whose farewells stand for their answers.
    unsettled: BTreeSet<(Seat, Epoch)>,
    /// Whether every seat has had one life throughout. Only then does it show who is behind.
    is_exact: bool,
    /// The answers so far, unless a life has been lost since it was asked.
    found: Option<Survey>,
    covered: Pending,
    proofs: Vec<Proof>,
}

impl Open {
    fn is_answered(&self) -> bool {
        self.unanswered.is_empty() && self.unsettled.is_empty()
    }
}

fn is_checkpoint((change, _): &(RunChange, Option<OnCommit>)) -> bool {
    matches!(change, RunChange::Checkpoint(_))
}

impl Frontier {
    /// Commits a change, and then acts, once the log knows how far the run had come by now.
    pub fn cover(&mut self, change: RunChange, action: Option<OnCommit>) {
        self.uncovered.push((change, action));
    }

    pub fn cover_proof(&mut self, proof: Proof) {
        self.proofs.push(proof);
    }

    pub fn has_proofs(&self) -> bool {
        !self.proofs.is_empty() || self.survey.iter().any(|open| !open.proofs.is_empty())
    }

    /// Some processes start again from floors. Any change that waits here may be beyond them, so it is dropped.
    pub fn go_back(&mut self) -> Vec<RunChange> {
        (self.behind, self.has_lost) = (Behind::Writing, true);
        (self.backoff, self.ask_again_at, self.last_taken, self.unsettled) = Default::default();
        self.survey.iter_mut().for_each(|open| (open.found, open.unsettled) = Default::default());
        self.take_changes()
    }

    /// The same for a life that will say where it has stopped. A checkpoint stays.
    pub fn retire(&mut self, now: Time, life @ (seat, _): (Seat, Epoch)) {
        self.behind = Behind::Writing;
        (self.backoff, self.ask_again_at) = Default::default();
        self.rests_until = now + REST_AFTER_MOVE;
        self.unsettled.insert(life);
        self.uncovered.retain(is_checkpoint);
        if let Some(open) = &mut self.survey {
            (open.is_exact, open.proofs) = (false, vec![]);
            open.covered.retain(is_checkpoint);
            open.unsettled.extend(open.unanswered.remove(&seat).map(|_| life));
        }
    }

    /// Logs where one of that life's shards has stopped.
    pub fn take_farewell(
        &mut self,
        scope: &mut Scope,
        (seat, life): (Seat, Epoch),
        found: Survey,
        is_last: bool,
    ) {
        log_positions(scope, &found, vec![]);
        self.last_taken.extend(found.taken.iter().filter(|it| it.is_all).map(|&it| (it.channel, it)));
        if is_last {
            scope.then(OnCommit::Farewell(seat, life));
        }
    }

    /// The log has that for all of them.
    pub fn settle(&mut self, scope: &mut Scope, graph: &Graph, life: (Seat, Epoch)) {
        self.unsettled.remove(&life);
        if self.survey.as_mut().is_some_and(|open| open.unsettled.remove(&life)) {
            self.finish(scope, graph, false);
        }
    }

    /// A new life reads from these offsets, so no checkpoint may free more.
    pub fn keep_input(&mut self, fed: &[(ProcessId, u64)]) {
        self.needed_input.extend(fed.iter().copied());
    }

    /// The present life has given these for a checkpoint.
    pub fn trust_offsets(&mut self, fed: &[(ProcessId, u64)]) {
        fed.iter().for_each(|(source, _)| _ = self.needed_input.remove(source));
    }

    pub fn has_checkpoint(&self) -> bool {
        self.survey.iter().flat_map(|open| &open.covered).chain(&self.uncovered).any(is_checkpoint)
    }

    /// Whether checkpoints must wait for a replay.
    pub fn has_lost(&self) -> bool {
        self.has_lost
    }

    /// Takes back the changes that wait, uncommitted.
    pub fn take_changes(&mut self) -> Vec<RunChange> {
        let covered = self.survey.iter_mut().flat_map(|open| open.covered.drain(..));
        covered.chain(self.uncovered.drain(..)).map(|(change, _)| change).collect()
    }

    /// That seat's life will answer no more.
    pub fn forget(&mut self, seat: Seat) {
        self.survey.iter_mut().for_each(|open| _ = open.unanswered.remove(&seat));
    }

    pub fn is_behind(&self) -> bool {
        self.behind > Behind::Nothing
    }

    /// Whether no writer is behind its reader, though some reader may have yet to end again.
    pub fn has_replayed(&self) -> bool {
        self.behind < Behind::Writing
    }

    /// Whether to ask now. With `is_polled`, something else waits for the run to get further.
    pub fn is_due(&self, now: Time, is_polled: bool) -> bool {
        let is_wanted = self.uncovered.iter().any(|it| self.may_commit(it)) || !self.proofs.is_empty();
        self.is_free()
            && (is_wanted
                || (is_polled || self.is_behind() && (self.has_lost || now >= self.rests_until))
                    && now >= self.ask_again_at)
    }

    fn may_commit(&self, change: &(RunChange, Option<OnCommit>)) -> bool {
        !self.is_behind() || !self.has_lost && is_checkpoint(change)
    }

    /// Something waits for the replay.
    pub fn hurry(&mut self) {
        self.rests_until = 0;
    }

    pub fn is_free(&self) -> bool {
        self.survey.as_ref().is_none_or(Open::is_answered)
    }

    /// The last survey came too soon.
    pub fn ask_again_later(&mut self, now: Time) {
        self.ask_again_at = now + self.backoff.pause();
    }

    /// As in [`Directive::Survey`].
    pub fn ask(&mut self, scope: &mut Scope, roster: &Roster, holds: bool, watched: Vec<ProcessId>) {
        assert!(self.is_free(), "there is one survey at a time");
        assert!(!holds || !self.is_behind(), "no cut is chosen behind a reader");
        let waiting = std::mem::take(&mut self.uncovered);
        let covered;
        (covered, self.uncovered) = waiting.into_iter().partition::<Pending, _>(|it| self.may_commit(it));
        let unanswered = roster.shards_by_seat();
        let is_exact = self.unsettled.is_empty() && unanswered.values().sum::<usize>() == roster.shards.len();
        // One of an earlier epoch may rest on a life that is gone, and is proven again.
        let proofs = Vec::from_iter(
            self.proofs.drain(..).filter(|it| is_exact && it.epoch == scope.job.lives.epoch()),
        );
        let with_settings = !covered.is_empty() || !proofs.is_empty();
        self.survey = Some(Open {
            unanswered,
            unsettled: self.unsettled.clone(),
            is_exact,
            found: Some(Survey::default()),
            covered,
            proofs,
        });
        roster.direct(scope.io, &Directive::Survey { holds, with_settings, watched });
    }

    /// Returns the whole survey, once it has committed what that covers. `is_end` says that every sink has ended.
    pub fn take_answer(
        &mut self,
        scope: &mut Scope,
        graph: &Graph,
        (seat, part): (Seat, Survey),
        is_end: bool,
    ) -> Option<Survey> {
        let open = self.survey.as_mut().expect("a survey is asked before it is answered");
        *open.unanswered.get_mut(&seat).expect("each shard answers a survey once") -= 1;
        if open.unanswered[&seat] == 0 {
            open.unanswered.remove(&seat);
        }
        if let Some(found) = &mut open.found {
            found.add(part);
        }
        self.finish(scope, graph, is_end)
    }

    fn finish(&mut self, scope: &mut Scope, graph: &Graph, is_end: bool) -> Option<Survey> {
        let Open { found, covered, proofs, is_exact, .. } = self.survey.take_if(|open| open.is_answered())?;
        let mut found = found?;
        found.taken.extend(self.last_taken.values());
        if is_exact {
            self.behind = self.behind.min(found.behind);
            self.has_lost &= self.is_behind();
        }
        if !covered.is_empty() || !proofs.is_empty() {
            let taken =
                if covered.is_empty() { vec![] } else { newly_taken(scope.job, graph, &found.taken, is_end) };
            log_positions(scope, &found, taken);
        }
        proofs.into_iter().for_each(|proof| proof.stop_members(scope));
        for (mut change, action) in covered {
            if let RunChange::Checkpoint(checkpoint) = &mut change {
                self.is_freeing = true;
                for (source, offset) in &mut checkpoint.fed {
                    *offset = self.needed_input.get(source).map_or(*offset, |&needed| needed.min(*offset));
                }
            }
            scope.commit(change);
            action.into_iter().for_each(|action| scope.then(action));
        }
        if self.is_behind() {
            self.ask_again_later(scope.io.now);
            return None;
        }
        Some(found)
    }
}

/// Commits those that are beyond the log's.
fn log_positions(scope: &mut Scope, found: &Survey, taken: Vec<(String, u64)>) {
    let beyond = |found: &[(ProcessId, u64)], logged: &BTreeMap<ProcessId, u64>| {
        Vec::from_iter(found.iter().copied().filter(|(id, position)| logged.get(id).unwrap_or(&0) < position))
    };
    let settings = beyond(&found.settings_reached, &scope.job.settings_reached);
    if !settings.is_empty() {
        scope.commit(RunChange::SettingsReached(settings));
    }
    if !taken.is_empty() {
        scope.commit(RunChange::Taken(taken));
    }
    let sources = beyond(&found.reached, &scope.job.reached);
    if !sources.is_empty() {
        scope.commit(RunChange::Reached(sources));
    }
}

/// The size of a source's tokens, if it is live.
pub(super) fn token_bytes(graph: &Graph, source: ProcessId) -> Option<u64> {
    match graph.process(source).role {
        Role::Live { token_bytes } => Some(token_bytes as u64),
        _ => None,
    }
}

/// The bytes of each live source that all its readers have taken, where that is news. Until the job's end, only a
/// reader that will take no more counts: no later run can tell of it.
fn newly_taken(job: &Job, graph: &Graph, taken: &[Taken], is_end: bool) -> Vec<(String, u64)> {
    let taken = taken.iter().filter(|it| is_end || it.is_all).map(|it| (it.channel, it.tokens));
    let taken = BTreeMap::from_iter(taken);
    let own = |&id: &ChannelId| match *taken.get(&id)? {
        u64::MAX => Some(u64::MAX),
        tokens => Some(job.first_index(graph, id).map_or(0, |first| tokens.saturating_sub(first))),
    };
    let news = |(source, name): &(ProcessId, String)| {
        // It is unknown if that of any reader is.
        let tokens = graph.process(*source).outputs.iter().map(own).min()??;
        let bytes = tokens.saturating_mul(token_bytes(graph, *source)?);
        (job.taken_in_run.get(name) < Some(&bytes)).then(|| (name.clone(), bytes))
    };
    job.submission.live_sources.iter().filter_map(news).collect()
}

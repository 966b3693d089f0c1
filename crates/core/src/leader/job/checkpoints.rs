//! When a run takes checkpoints, and when one is complete.

use std::collections::{BTreeMap, BTreeSet};

use kahn_network::ProcessId;
use kahn_protocol::assignment::Assignment;
use kahn_protocol::checkpoint::PieceEntry;
use kahn_protocol::control::Part;
use kahn_protocol::directive::Directive;
use kahn_protocol::ledger::{Checkpoint, Job};
use kahn_protocol::legacy::Saved;
use kahn_protocol::limits::STALL;
use kahn_protocol::lives::{Epoch, Seat};
use kahn_protocol::time::{MICROSECOND, MILLISECOND, NEVER, SECOND, Time};

use crate::leader::scope::Scope;

/// The rest between checkpoints is the longest of these, so that they cost a small part of any job.
const LEAST_REST: Time = 250 * MILLISECOND;
const REST_PER_PROCESS: Time = 200 * MICROSECOND;
const PERIOD_PER_JOB: Time = 20 * MILLISECOND;
/// Each worker writes checkpoints at no more than this, on average.
const BYTES_PER_SECOND: u64 = 20 << 20;
/// While a job saves no output it is probably idle, and the rest doubles up to this.
const IDLE_REST: Time = 4 * SECOND;
/// A slow store lengthens the rest, up to this.
const LONGEST_REST_FOR_STORE: Time = 8 * SECOND;

/// A backlog of this size says nothing of where the large ones will be.
const SLIGHT_BACKLOG: u64 = 4 << 20;

/// After a checkpoint that could not be restored, the next waits this long at first, unless the backlog falls.
const REST_AFTER_REFUSAL: Time = 30 * SECOND;

/// After this long without a checkpoint, the status says if a backlog is the cause.
const LONG_WITHOUT: Time = 10 * SECOND;

/// Lives that could wait may abandon one checkpoint after another, until this long after the last was committed.
const LONGEST_PUT_OFF: Time = 20 * SECOND;

/// A new life may never come to a position of the last one's that nobody had seen. So a checkpoint is given up this long after
/// its last move, by when it has saved any state however dear, or after [`STALL`] if something waits for it.
const LONGEST_AFTER_MOVE: Time = 150 * SECOND;

/// The last checkpoint held more tokens than the workers could restore.
struct Refusal {
    at: Time,
    rest: Time,
    /// The job's backlog just after that.
    backlog: Option<u64>,
}

enum State {
    /// The next is ordered at this time.
    Resting(Time),
    Gathering(Box<Gathering>),
    /// It is on its way into the log. No worker wrote more than this for it.
    Committing(u64),
}

#[derive(Default)]
struct Gathering {
    /// `None` if an earlier leader may have given it, and no worker has said so. It is then given up.
    order: Option<Directive>,
    parts: BTreeMap<(Seat, Epoch), Part>,
    /// The seats whose last parts have come.
    done: BTreeSet<Seat>,
    /// The lives that had the order and have moved, each with whether its part is still needed.
    moved: BTreeMap<(Seat, Epoch), bool>,
    moved_at: Option<Time>,
    /// The seats whose lives have yet to get the order, with what earlier ones have saved.
    heirs: BTreeMap<Seat, Vec<Saved>>,
    /// What those had written to each sink. None of it was committed after their moves.
    written: Vec<(ProcessId, u64)>,
}

/// A checkpoint of which every part is durable.
pub(super) struct Complete {
    pub checkpoint: Checkpoint,
    /// The objects that it needs.
    pub objects: BTreeSet<String>,
    pub pieces: Vec<PieceEntry>,
    /// The most that any worker wrote for it.
    pub most_bytes: u64,
}

pub(super) struct Checkpoints {
    state: State,
    workers: usize,
    processes: usize,
    least_rest: Time,
    rest: Time,
    /// How long the store had been busy with a checkpoint, at the last commit.
    store_time: Time,
    /// The last that was ordered, the last that was told to hurry, and the last that was committed.
    number: u64,
    urged: u64,
    committed: u64,
    /// When the last one was ordered.
    pub began: Time,
    /// When the run last committed one, or else started.
    committed_at: Time,
    /// When it was last asked what is due.
    seen_at: Time,
    /// Since when a move has waited for a checkpoint.
    pub urged_at: Option<Time>,
    has_output: bool,
    /// A new life has cost it one since the last was committed.
    is_overdue: bool,
    /// Since then, a shard has given one up, as for a backlog on disk or in kept tokens.
    was_spoiled: bool,
    is_behind: bool,
    /// Since then, some seat has had a new life, whose markers wait behind kept tokens.
    has_new_life: bool,
    /// A seat has moved since the last was ordered. Slow seats make checkpoints rare, so if that was long ago the next is quick.
    has_moved: bool,
    refusal: Option<Refusal>,
}

/// The least time between the starts of two routine checkpoints of a job, when so many share the store and the log.
pub(super) fn least_period(jobs: usize) -> Time {
    jobs as Time * PERIOD_PER_JOB
}

/// The sum of the workers' backlogs over the largest. Until there are any, they are taken to be alike.
fn spread(backlogs: impl Iterator<Item = u64>) -> u32 {
    let sizes = backlogs.map(|bytes| bytes + SLIGHT_BACKLOG);
    let (sum, largest) = sizes.fold((0, 1), |(sum, largest), size| (sum + size, size.max(largest)));
    sum.div_ceil(largest).max(1) as u32
}

impl Checkpoints {
    pub fn new(workers: usize, processes: usize) -> Self {
        let least_rest = LEAST_REST.max(processes as Time * REST_PER_PROCESS);
        Self {
            state: State::Resting(NEVER),
            workers,
            processes,
            least_rest,
            rest: least_rest,
            store_time: 0,
            number: 0,
            urged: 0,
            committed: 0,
            began: 0,
            committed_at: NEVER,
            seen_at: 0,
            urged_at: None,
            has_output: false,
            is_overdue: false,
            was_spoiled: false,
            is_behind: false,
            has_new_life: false,
            has_moved: false,
            refusal: None,
        }
    }

    pub fn start(&mut self, now: Time) {
        (self.began, self.state) = (now, State::Resting(now + self.rest));
        self.committed_at = now;
    }

    /// Says so, if a backlog or a replay has long kept the run from committing one.
    pub fn obstacle(&self, has_spilled: bool) -> Option<String> {
        let seconds =
            self.seen_at.checked_sub(self.committed_at).filter(|&age| age >= LONG_WITHOUT)? / SECOND;
        let cause = match (&self.refusal, &self.state) {
            (Some(_), _) => "its workers lack the memory or the disks to restore its backlog",
            (None, state) if has_spilled && (self.was_spoiled || matches!(state, State::Gathering(_))) => {
                "a backlog on disk has yet to be read or saved"
            }
            _ if self.awaits_replay() => {
                "a replay waits for a slow process, or lacks the memory for its backlog"
            }
            _ => return None,
        };
        Some(format!("no checkpoint for {seconds} s, since {cause}"))
    }

    /// Carries on from what an earlier leader had ordered and committed.
    /// Unless all its workers have reported, it may have ordered one more, whose markers some shards have had.
    pub fn adopt(&mut self, assignment: &Assignment, committed: u64, has_all: bool) {
        let ordered = assignment.last_checkpoint();
        (self.number, self.committed) =
            (if has_all { ordered } else { ordered.max(committed) + 1 }, committed);
        assert!(self.committed <= self.number, "a checkpoint is ordered before it is committed");
        if self.committed < self.number && !assignment.is_abandoned() {
            self.state = State::Gathering(
                Gathering { order: assignment.checkpoint_order(), ..Gathering::default() }.into(),
            );
        }
    }

    /// Cuts the rest short, and has the checkpoint save small backlogs instead of waiting for them.
    pub fn urge(&mut self, now: Time) {
        self.urged_at.get_or_insert(now);
        if let State::Resting(due) = &mut self.state {
            *due = now;
        }
    }

    /// The same, even just after a refusal. For a run that stands still: its backlog will not fall, and it tries only once.
    pub fn demand(&mut self, now: Time) {
        self.refusal = None;
        self.urge(now);
    }

    /// The number of the last that was ordered.
    pub fn last(&self) -> u64 {
        self.number
    }

    /// None can be ordered now, since some process has yet to do again what its neighbour has seen.
    pub fn note_replay(&mut self, now: Time) {
        (self.seen_at, self.is_behind) = (now, true);
    }

    /// Whether a replay is what keeps it from committing one.
    pub fn awaits_replay(&self) -> bool {
        self.is_behind || self.was_spoiled || self.has_new_life
    }

    pub fn note_output(&mut self) {
        self.has_output = true;
    }

    pub fn due(
        &mut self,
        now: Time,
        jobs: usize,
        job: &Job,
        backlogs: impl Iterator<Item = u64> + Clone,
        vacant: impl Iterator<Item = Seat>,
    ) -> Option<Directive> {
        (self.seen_at, self.is_behind) = (now, false);
        if let (State::Resting(_), Some(refusal)) = (&self.state, &mut self.refusal) {
            let backlog: u64 = backlogs.clone().sum();
            let has_fallen = backlog < *refusal.backlog.get_or_insert(backlog) / 8 * 7;
            if !has_fallen
                && now < refusal.at + refusal.rest
                && self.urged_at.is_none_or(|at| at <= refusal.at)
            {
                return None;
            }
        }
        match self.state {
            State::Gathering(ref open)
                if open.moved_at.is_some_and(|at| {
                    now >= self.urged_at.map_or(at + LONGEST_AFTER_MOVE, |urged_at| at.max(urged_at) + STALL)
                }) =>
            {
                self.lose_seat(now, false);
                Some(Directive::Abandon(self.number))
            }
            State::Gathering(_) if self.urged_at.is_some() && self.urged < self.number => {
                self.urged = self.number;
                Some(Directive::Urge(self.number))
            }
            State::Resting(due)
                if now >= due && (self.urged_at.is_some() || now >= self.began + least_period(jobs)) =>
            {
                let is_late = std::mem::take(&mut self.has_moved) && now >= self.began + LONGEST_PUT_OFF;
                (self.number, self.began) = (self.number + 1, now);
                let order = Some(Directive::Checkpoint {
                    number: self.number,
                    committed: self.committed,
                    spread: spread(backlogs),
                    // Runs or lives that are shorter than the wait for cheap states would never free their input.
                    is_overdue: (job.has_missed_checkpoint || self.is_overdue || is_late)
                        && !job.submission.live_sources.is_empty(),
                });
                let heirs = vacant.map(|seat| (seat, vec![])).collect();
                self.state = State::Gathering(
                    Gathering { order: order.clone(), heirs, ..Gathering::default() }.into(),
                );
                order
            }
            _ => None,
        }
    }

    pub fn is_gathering(&self, number: u64) -> bool {
        number == self.number && matches!(self.state, State::Gathering(_))
    }

    /// Whether the last was committed so long ago that moves must give way to the next.
    pub fn is_long_ago(&self, now: Time) -> bool {
        now >= self.committed_at.saturating_add(LONGEST_PUT_OFF)
    }

    /// A life leaves its seat, and will hand in what it has.
    pub fn retire(&mut self, now: Time, life @ (seat, _): (Seat, Epoch)) {
        (self.has_new_life, self.has_moved) = (true, true);
        let State::Gathering(open) = &mut self.state else { return };
        open.moved_at = Some(now);
        if let std::collections::btree_map::Entry::Vacant(heir) = open.heirs.entry(seat) {
            heir.insert(vec![]);
            open.moved.insert(life, !open.done.contains(&seat));
        }
    }

    pub fn take_legacy(&mut self, life @ (seat, _): (Seat, Epoch), saved: Vec<Saved>) {
        if let State::Gathering(open) = &mut self.state
            && open.moved.contains_key(&life)
        {
            open.written.extend(saved.iter().filter(|it| it.written > 0).map(|it| (it.process, it.written)));
            open.heirs.entry(seat).or_default().extend(saved);
        }
    }

    /// Whether it needs the part of a life that has moved.
    pub fn awaits(&self, life: (Seat, Epoch)) -> bool {
        matches!(&self.state, State::Gathering(open) if open.moved.get(&life) == Some(&true))
    }

    /// What to tell the new lives that have not had the order, as far as they may now.
    pub fn take_heirs(&mut self, may_have: impl Fn(Seat) -> bool) -> Vec<(Seat, Directive)> {
        let State::Gathering(open) = &mut self.state else { return vec![] };
        let urge = (self.urged == self.number).then_some(Directive::Urge(self.number));
        let directives = |(seat, saved)| {
            let directives = [Some(Directive::Inherit(self.number, saved)), open.order.clone(), urge.clone()];
            directives.into_iter().flatten().map(move |directive| (seat, directive))
        };
        open.heirs.extract_if(.., |&seat, _| may_have(seat)).flat_map(directives).collect()
    }

    pub fn take_part(&mut self, life @ (seat, _): (Seat, Epoch), part: Part) {
        let State::Gathering(open) = &mut self.state else { return };
        if part.number == self.number {
            let is_awaited = open.moved.get_mut(&life).is_some_and(std::mem::take);
            if is_awaited || !open.done.contains(&seat) {
                open.done.extend(part.is_last.then_some(seat));
                open.parts.insert(life, part);
            }
        }
    }

    /// Gives it once, as soon as every part has come.
    pub fn take_complete(&mut self, scope: &Scope) -> Option<Complete> {
        let State::Gathering(open) = &mut self.state else { return None };
        let is_saved = |&(sink, bytes): &(ProcessId, u64)| scope.job.sink(sink).position.bytes >= bytes;
        if open.done.len() < self.workers
            || open.parts.is_empty()
            || open.moved.values().any(|&is_awaited| is_awaited)
            || !open.written.iter().all(is_saved)
        {
            return None;
        }
        let (run, parts) = (scope.run, std::mem::take(&mut open.parts));
        let most_bytes = parts.values().map(|part| part.bytes).max().unwrap_or(0);
        let checkpoint = Checkpoint { run, number: self.number, manifests: vec![], fed: vec![] };
        let mut complete = Complete { checkpoint, objects: BTreeSet::new(), pieces: vec![], most_bytes };
        for part in parts.into_values() {
            complete.checkpoint.manifests.push(part.manifest);
            complete.checkpoint.fed.extend(part.fed);
            complete.objects.extend(part.objects);
            complete.pieces.extend(part.pieces);
        }
        let saved = complete.pieces.iter().filter(|piece| piece.tokens.is_none()).map(|piece| piece.process);
        assert_eq!(BTreeSet::from_iter(saved).len(), self.processes, "every process has a snapshot");
        Some(complete)
    }

    /// Returns whether it is still the one under way, which it is until this call.
    pub fn note_complete(&mut self, complete: &Complete) -> bool {
        let is_awaited = self.is_gathering(complete.checkpoint.number);
        if is_awaited {
            self.state = State::Committing(complete.most_bytes);
        }
        is_awaited
    }

    /// `store_time` is how long the store has lately been busy with a checkpoint, to take it or to delete it.
    pub fn note_committed(&mut self, now: Time, store_time: Time) {
        let State::Committing(most_bytes) = self.state else {
            panic!("only a complete checkpoint is committed")
        };
        let idle_rest = if std::mem::take(&mut self.has_output) { 0 } else { (2 * self.rest).min(IDLE_REST) };
        (self.committed_at, self.is_overdue, self.was_spoiled) = (now, false, false);
        self.has_new_life = false;
        // A store is slow if it was so twice running. Once may be an outage, which leaves this checkpoint stale.
        let store_time = std::mem::replace(&mut self.store_time, store_time).min(store_time);
        let for_bytes = most_bytes * 1000 / BYTES_PER_SECOND * MILLISECOND;
        self.rest =
            self.least_rest.max(idle_rest).max(for_bytes).max((2 * store_time).min(LONGEST_REST_FOR_STORE));
        (self.committed, self.state, self.refusal) = (self.number, State::Resting(now + self.rest), None);
    }

    /// Gives up the one that is complete. Its objects stay until another is committed, so tries become ever rarer.
    pub fn refuse(&mut self, now: Time) {
        let rest = self
            .refusal
            .as_ref()
            .map_or(REST_AFTER_REFUSAL, |last| last.rest.saturating_mul(2).min(NEVER / 2));
        self.refusal = Some(Refusal { at: now, rest, backlog: None });
        self.state = State::Resting(now + self.least_rest);
    }

    /// Gives up the one under way, or one that is complete and `is_dropped`. The next then follows with no rest.
    pub fn lose_seat(&mut self, now: Time, is_dropped: bool) {
        self.has_new_life = true;
        if is_dropped || matches!(self.state, State::Gathering(_)) {
            (self.state, self.is_overdue) = (State::Resting(now), true);
        }
    }

    /// A life that is lost abandons a checkpoint, and only those free live input.
    pub fn may_lose_another(&self, scope: &Scope) -> bool {
        scope.job.submission.live_sources.is_empty()
            || !self.is_overdue
            || scope.io.now < self.committed_at + LONGEST_PUT_OFF
    }

    /// Returns whether that checkpoint was the one under way.
    pub fn abandon(&mut self, now: Time, number: u64) -> bool {
        let was_under_way = self.is_gathering(number);
        if was_under_way {
            (self.state, self.was_spoiled) = (State::Resting(now + self.least_rest), true);
        }
        was_under_way
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_store_lengthens_the_rest_and_an_outage_does_not() {
        let mut checkpoints = Checkpoints::new(1, 1);
        let rests = [10, 12_000, 10, 2000, 2000, 9000, 9000, 10].map(|store_ms| {
            checkpoints.state = State::Committing(0);
            checkpoints.note_output();
            checkpoints.note_committed(0, store_ms * MILLISECOND);
            checkpoints.rest / MILLISECOND
        });
        assert_eq!(rests, [250, 250, 250, 250, 4000, 4000, 8000, 250]);
    }
}

//! When a run takes light checkpoints, and whether the workers still hold one whole.

use std::collections::{BTreeMap, BTreeSet};

use kahn_network::ProcessId;
use kahn_network::placement::Slot;
use kahn_protocol::checkpoint::{PieceEntry, TokenSpan};
use kahn_protocol::control::LightPart;
use kahn_protocol::directive::Directive;
use kahn_protocol::ledger::{Checkpoint, Extent, Job, LightCheckpoint, RunId};
use kahn_protocol::light::{PartId, PartSource, partners};
use kahn_protocol::plan::{Contact, WorkerPlan};
use kahn_protocol::time::{MICROSECOND, MILLISECOND, NEVER, SECOND, Time};

use super::roster::{Layout, Roster};
use crate::io::Link;
use crate::leader::scope::Scope;

/// Checkpoints begin this far apart if they are small, and otherwise at least as far as the second.
const SHORTEST_PERIOD: Time = SECOND;
const USUAL_PERIOD: Time = 2 * SECOND;
const SMALL_PART_BYTES: u64 = 2 << 20;
/// The part of its time that the worker with the largest part spends on copies. A job that is behind gets half.
const CPU_SHARE: f64 = 0.1;
/// The CPU seconds that a byte of a copy takes at each end, even if the network is free.
const LEAST_SECONDS_PER_BYTE: f64 = 1.5e-9;
/// Saving a process takes a few microseconds, which must stay a small part of any job.
const PERIOD_PER_PROCESS: Time = 100 * MICROSECOND;
/// A checkpoint that takes this long is given up, as its first snapshots have grown old.
const TIMEOUT: Time = 30 * SECOND;
/// After a checkpoint is given up the rest doubles, up to this.
const LONGEST_REST: Time = 16 * SECOND;

enum State {
    /// The next is ordered at this time.
    Resting(Time),
    Gathering(BTreeMap<Link, LightPart>),
    /// It is on its way into the log. Its largest part has this many bytes.
    Committing(u64),
}

pub(super) struct Lights {
    state: State,
    workers: usize,
    least_period: Time,
    rest_after_failure: Time,
    /// The last that was ordered, and the last durable one that had been by then.
    number: u64,
    after: u64,
    /// Which partners get the next one's copies.
    is_second: bool,
    /// The workers that can hold copies, and the partners of each.
    holders: Vec<Contact>,
    partners: BTreeMap<Contact, [Contact; 2]>,
    /// Until one is given up, which may be for lack of memory, the one before the last is kept too.
    keeps_two: bool,
    /// When it was ordered.
    pub began: Time,
}

impl Lights {
    pub fn new(workers: usize, processes: usize) -> Self {
        Self {
            state: State::Resting(NEVER),
            workers,
            least_period: SHORTEST_PERIOD.max(processes as Time * PERIOD_PER_PROCESS),
            rest_after_failure: SHORTEST_PERIOD / 2,
            number: 0,
            after: 0,
            is_second: false,
            holders: vec![],
            partners: BTreeMap::new(),
            keeps_two: workers >= 4,
            began: 0,
        }
    }

    pub fn start(&mut self, now: Time) {
        self.state = State::Resting(now + self.least_period / 2);
    }

    /// Carries on after the last that an earlier leader ordered, which is given up.
    pub fn adopt(&mut self, number: u64) -> Option<Directive> {
        self.number = number;
        (number > 0).then_some(Directive::AbandonLight(number))
    }

    /// `durable` is the number of the last durable checkpoint that was ordered.
    pub fn advance(&mut self, scope: &mut Scope, roster: &Roster, durable: u64, is_for_move: bool) {
        let (now, job) = (scope.io.now, scope.job);
        match self.state {
            State::Gathering(_) if now >= self.began + TIMEOUT => {
                self.abandon(now, self.number).inspect(|directive| roster.direct(scope.io, directive));
            }
            // Any other job can catch up at its leisure.
            State::Resting(due)
                if now >= due && (is_for_move || job.is_paced || !job.submission.live_sources.is_empty()) =>
            {
                (self.number, self.after, self.began) = (self.number + 1, durable, now);
                self.state = State::Gathering(BTreeMap::new());
                let mut committed = job.lights().filter(|last| last.run == scope.run).map(|last| last.number);
                let kept = [committed.next(), committed.next().filter(|_| self.keeps_two)]
                    .map(|number| number.unwrap_or(0));
                self.pair(roster.layout.with_live_idlers(scope).workers);
                roster.direct_each(scope.io, |index| {
                    let partners = self.partners.get(&roster.layout.workers[index]);
                    let partner = partners.map(|partners| partners[usize::from(self.is_second)]);
                    Some(Directive::Light { number: self.number, kept, partner })
                });
            }
            _ => {}
        }
    }

    fn pair(&mut self, holders: Vec<Contact>) {
        if holders != self.holders {
            let mut sorted = holders.clone();
            sorted.sort_by_key(|holder| (holder.address, holder.id));
            let pairs =
                (0..).zip(&sorted).filter_map(|(index, &holder)| Some((holder, partners(&sorted, index)?)));
            (self.partners, self.holders) = (pairs.collect(), holders);
        }
    }

    /// Returns the checkpoint, once every part has its copy.
    pub fn take_part(&mut self, run: RunId, link: Link, part: LightPart) -> Option<LightCheckpoint> {
        let State::Gathering(parts) = &mut self.state else { return None };
        if part.number == self.number {
            parts.insert(link, part);
        }
        if parts.len() < self.workers {
            return None;
        }
        let parts = std::mem::take(parts);
        self.state = State::Committing(parts.values().map(|part| part.bytes).max().unwrap_or(0));
        let fed = parts.into_values().flat_map(|part| part.fed).collect();
        Some(LightCheckpoint { run, number: self.number, after: self.after, fed })
    }

    /// `crossing` is what a byte costs at each end of a connection, in CPU seconds.
    pub fn note_committed(&mut self, now: Time, crossing: Option<f64>) {
        let State::Committing(bytes) = self.state else { panic!("only a complete checkpoint is committed") };
        tracing::debug!(
            "a light checkpoint took {} ms, with parts up to {bytes} bytes",
            (now - self.began) / MILLISECOND
        );
        self.is_second = !self.is_second;
        let period = self.least_period.max(period_for(bytes, crossing, now - self.began));
        (self.state, self.rest_after_failure) = (State::Resting(self.began + period), SHORTEST_PERIOD / 2);
    }

    /// Gives that checkpoint up, if it is the one under way.
    pub fn abandon(&mut self, now: Time, number: u64) -> Option<Directive> {
        (number == self.number && matches!(self.state, State::Gathering(_))).then(|| {
            tracing::debug!("a light checkpoint is given up after {} ms", (now - self.began) / MILLISECOND);
            self.state = State::Resting(now + self.rest_after_failure);
            self.rest_after_failure = LONGEST_REST.min(2 * self.rest_after_failure);
            self.keeps_two = false;
            Directive::AbandonLight(number)
        })
    }
}

/// How long after one checkpoint began the next may, given its largest part and how long it took.
fn period_for(bytes: u64, crossing: Option<f64>, took: Time) -> Time {
    // Markers are slow only if they wait behind full queues.
    let share = if took > USUAL_PERIOD { CPU_SHARE / 2.0 } else { CPU_SHARE };
    // The worker sends its own part, and receives its partner's.
    let cost = 2.0 * bytes as f64 * crossing.unwrap_or(0.0).max(LEAST_SECONDS_PER_BYTE);
    let least = if bytes > SMALL_PART_BYTES { USUAL_PERIOD } else { SHORTEST_PERIOD };
    least.max((cost / share * SECOND as f64) as Time)
}

/// Has a durable checkpoint keep the live input that a later light one would read again.
pub(super) fn keep_input(job: &Job, checkpoint: &mut Checkpoint) {
    let Some(light) = job.light.as_ref().filter(|light| light.began_after(checkpoint)) else { return };
    let needed = BTreeMap::from_iter(light.fed.iter().copied());
    for (source, offset) in &mut checkpoint.fed {
        *offset = needed.get(source).map_or(*offset, |&needed| needed.min(*offset));
    }
}

/// A job's latest light checkpoint of which some worker holds each part.
pub(super) struct Whole {
    /// As for a durable checkpoint, but with only what planning needs: the weights of the tokens.
    pub pieces: Vec<PieceEntry>,
    /// The last holder is asked first.
    holders: BTreeMap<PartId, Vec<Contact>>,
    /// By process: its part, and the thread that it ran on.
    places: Vec<(PartId, u32)>,
}

impl Whole {
    pub fn find(scope: &Scope, processes: usize) -> Option<Self> {
        scope.job.lights().find_map(|light| Self::of(light, scope, processes))
    }

    fn of(light: &LightCheckpoint, scope: &Scope, processes: usize) -> Option<Self> {
        let id = |worker| PartId { run: light.run, number: light.number, worker };
        let (mut holders, mut summaries) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        for (_, member) in scope.members.iter() {
            for (&id, summary) in member.parts.range(id(0)..=id(u32::MAX)) {
                let holders = holders.entry(id).or_default();
                holders.insert(if member.status.is_leaving { 0 } else { holders.len() }, member.contact());
                summaries.insert(id, summary);
            }
        }
        if summaries.values().map(|summary| summary.processes.len()).sum::<usize>() != processes {
            return None;
        }
        let piece =
            |process, tokens| PieceEntry { process, tokens, extent: Extent::whole(String::new(), &[]) };
        // A job with no pieces would start from its initial tokens.
        let (mut pieces, mut places) = (vec![piece(0, None)], vec![(id(0), 0); processes]);
        for summary in summaries.into_values() {
            summary.processes.iter().for_each(|&(id, thread)| places[id as usize] = (summary.id, thread));
            pieces.extend(summary.tokens.iter().map(|&(process, channel, weight)| {
                piece(process, Some(TokenSpan { channel, indexes: 0..0, weight }))
            }));
        }
        Some(Self { pieces, holders, places })
    }

    /// Where the processes were, if the log still has the workers of the run that took it.
    pub fn layout(&self, job: &Job) -> Option<Layout> {
        let slots = self.places.iter().map(|&(part, thread)| Slot { worker: part.worker, thread });
        (self.places.first()?.0.run == job.started_run)
            .then(|| Layout { workers: job.workers.clone(), slots: slots.collect() })
    }

    /// Has a plan that was made from [`Whole::pieces`] restore from the parts.
    pub fn restore_in(&self, plan: &mut WorkerPlan) {
        let mut by_part = BTreeMap::<PartId, Vec<ProcessId>>::new();
        for process in plan.shards.iter().flat_map(|shard| &shard.processes) {
            by_part.entry(self.places[process.id as usize].0).or_default().push(process.id);
        }
        let source = |(id, processes)| {
            let mut holders: Vec<Contact> = self.holders[&id].clone();
            holders.retain(|&holder| holder != plan.workers[plan.index as usize]);
            PartSource { id, processes, holders }
        };
        (plan.restore, plan.parts) = (vec![], by_part.into_iter().map(source).collect());
    }
}

/// Picks the parts that some job may restore, now or once the checkpoint under way is committed.
pub(in crate::leader) fn is_part_needed<'a>(jobs: impl Iterator<Item = &'a Job>) -> impl Fn(&PartId) -> bool {
    let (mut runs, mut committed) = (BTreeSet::new(), BTreeSet::new());
    for job in jobs.filter(|job| !job.state.has_stopped()) {
        runs.insert(job.run);
        committed.extend(job.lights().map(|light| (light.run, light.number)));
    }
    move |id| runs.contains(&id.run) || committed.contains(&(id.run, id.number))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn checkpoints_are_spaced_by_what_their_copies_cost() {
        let seconds = |bytes, crossing, took| (period_for(bytes, crossing, took) as f64 / 1e8).round() / 10.0;
        assert_eq!(seconds(1 << 20, None, 0), 1.0);
        assert_eq!(seconds(50_000_000, None, 0), 2.0);
        assert_eq!(seconds(12_000_000, Some(10e-9), SECOND), 2.4);
        assert_eq!(seconds(12_000_000, Some(10e-9), 4 * SECOND), 4.8);
    }
}

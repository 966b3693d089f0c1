//! What the rest of the leader, and its clients, ask about a job.

use std::collections::BTreeSet;

use kahn_network::ProcessId;
use kahn_protocol::delay::Hop;
use kahn_protocol::glance::Glance;
use kahn_protocol::holdup::Holdups;
use kahn_protocol::ledger::{self, JobState, Reason};
use kahn_protocol::lives::{Epoch, Seat};
use kahn_protocol::time::Time;
use kahn_protocol::usage::Usage;

use super::candidates::{Promised, candidates};
use super::fitting::search;
use super::planning::Shortage;
use super::room;
use super::state::{Job, State};
use super::wait::Wait;
use crate::io::{Io, Link};
use crate::leader::beside::Pending;
use crate::leader::members::Members;
use crate::leader::scope::Scope;

impl Job {
    pub fn is_placed(&self) -> bool {
        matches!(self.state, State::Placed(_) | State::Adopting(_))
    }

    /// Whether it waits for more than workers that may be on their way, and its plans.
    pub fn is_held(&self) -> bool {
        let is_for_arrivals = |wait: &Wait| {
            matches!(wait, Wait::Wanted(_) | Wait::OwnWorkers | Wait::Newcomers | Wait::Planning)
        };
        !self.is_placed() && self.lifecycle.waits_for().is_some_and(|wait| !is_for_arrivals(wait))
    }

    /// Whether the store keeps the leader waiting to free the job's input or checkpoints.
    pub fn is_freeing_overdue(&self, now: Time) -> bool {
        self.cleanup.is_overdue(now)
    }

    pub fn needs_other_leader(&self) -> bool {
        matches!(
            self.lifecycle.waits_for(),
            Some(
                Wait::Store { is_hopeless: true }
                    | Wait::LeaderLacksKinds { has_fitter: true }
                    | Wait::LeaderTooSmall(_)
            )
        )
    }

    /// What a leader needs for it, if this one has less. Otherwise 0.
    pub fn memory_lacked_to_lead(&self) -> u64 {
        if let Some(&Wait::LeaderTooSmall(needed)) = self.lifecycle.waits_for() { needed } else { 0 }
    }

    /// Whether another leader would carry on with it just as well.
    pub fn is_at_rest(&self, job: &ledger::Job) -> bool {
        let is_moving = job.cause.as_ref().is_some_and(|cause| cause.reason == Reason::WorkersChanged);
        match &self.state {
            State::Placed(run) => job.started_run == self.run && run.seats.are_full() && !is_moving,
            State::Preparing(_) => job.state == JobState::Waiting || self.is_held(),
            State::Adopting(_) => true,
            State::Beginning | State::Tidying(_) | State::Stopping => false,
        }
    }

    /// Its run's counters, if it has one.
    pub fn usage(&self) -> Option<Usage> {
        let run = self.placed()?;
        let usage: Usage = run.usage.values().sum();
        let obstacle = run.checkpoints.obstacle(usage.spilled_bytes > 0);
        Some(Usage { no_checkpoint: obstacle.or_else(|| run.store_waits.failure()), ..usage })
    }

    pub fn note_glances(&mut self, now: Time, link: Link, life: Epoch, glances: Vec<Glance>) {
        if let State::Placed(run) = &mut self.state
            && let Some(seat) = run.roster.seat_of(link, life)
        {
            glances.into_iter().for_each(|glance| run.glances.note(now, seat, glance));
        }
    }

    /// What its run's sinks have waited for.
    pub fn holdups(&self, now: Time, members: &Members) -> Option<Holdups> {
        self.holdups_of(now, members, self.placement.as_ref()?.graph().sinks())
    }

    fn holdups_of(
        &self,
        now: Time,
        members: &Members,
        from: impl Iterator<Item = ProcessId>,
    ) -> Option<Holdups> {
        let (run, placement) = self.placed().zip(self.placement.as_ref())?;
        let saving_seconds = |process: ProcessId| {
            let usage = run.usage.get(&(run.roster.index_of(process) as Seat))?;
            let delays = usage.delays.get(&placement.loaded.stages[process as usize])?;
            Some(delays.range(Hop::Stored..).map(|(_, delay)| delay.mean()).sum())
        };
        let from = Vec::from_iter(from.map(|process| (process, saving_seconds(process).unwrap_or(0.0))));
        run.inquiry(now, placement)?.holdups(&from, |worker| members.find(worker.id)?.1.status.cores)
    }

    /// How often its run's sinks have fired.
    pub fn sinks_firings(&self) -> u64 {
        let Some((run, placement)) = self.placed().zip(self.placement.as_ref()) else { return 0 };
        let of_sinks =
            BTreeSet::from_iter(placement.graph().sinks().map(|id| placement.loaded.stages[id as usize]));
        let stages = run.usage.values().flat_map(|usage| &usage.stages);
        stages.filter(|(id, _)| of_sinks.contains(id)).map(|(_, stage)| stage.firings).sum()
    }

    pub fn usage_on(&self, link: Link) -> impl Iterator<Item = &Usage> {
        self.placed().into_iter().flat_map(move |run| {
            let seats = run.roster.posts.iter().filter(move |(_, post)| post.link == link);
            seats.filter_map(|(seat, _)| run.usage.get(seat))
        })
    }

    /// Passes a client's question on to its run, if it has one.
    pub fn ask_why(
        &mut self,
        io: &mut Io,
        members: &Members,
        client: Link,
        name: &str,
        process: &str,
    ) -> Option<Result<(), String>> {
        let Some(id) = self.placed().and(self.placement.as_ref())?.graph().find(process) else {
            return Some(Err(format!("the job `{name}` has no process `{process}`")));
        };
        let waits_for = self.holdups_of(io.now, members, [id].into_iter()).and_then(Holdups::into_chief);
        let State::Placed(run) = &mut self.state else { return None };
        run.findings.ask_why(io, &run.roster, (client, waits_for), id);
        Some(Ok(()))
    }

    /// Whether it would have to find room, if this worker left along with those that are going.
    fn must_move_for(&self, scope: &Scope, link: Link) -> bool {
        let goes =
            |&own: &Link| own == link || scope.members.get(own).is_some_and(|own| own.is_going(scope.io.now));
        match &self.state {
            State::Placed(run) => run.roster.posts.values().any(|post| goes(&post.link)),
            State::Tidying(_) | State::Stopping => false,
            // One that is paused needs room when it goes on.
            _ => {
                scope.job.state != JobState::Waiting
                    && scope.members.get(link).is_some_and(|member| member.profile.can_run(scope.job))
            }
        }
    }

    /// Whether it is known what memory the job would need, if this worker left.
    pub fn is_known_without(&self, scope: &Scope, link: Link) -> bool {
        !self.must_move_for(scope, link)
            || self.is_held()
            || self.placement.as_ref().is_some_and(|placement| placement.queued.is_steady)
    }

    /// Says why, if the job could not go on without this worker. Otherwise adds what it would take on the others.
    pub fn check_without(
        &self,
        scope: &mut Scope,
        link: Link,
        mut promised: Promised,
    ) -> Pending<Result<Promised, String>> {
        let Some(placement) = self.placement.as_ref().filter(|_| self.must_move_for(scope, link)) else {
            return Pending::ready(Ok(promised));
        };
        placement.ask(scope, &[], move |scope, placement, _| {
            let mut others = candidates(scope, true);
            others.retain(|(other, member)| *other != link && !member.is_going(scope.io.now));
            // The first counts backlogs and the other jobs that move. The second is what would place it.
            let fits =
                room::check(scope, placement, others.clone(), &mut promised).and_then(|()| {
                    match search(scope, placement, others, &[]) {
                        Ok(_) | Err(Shortage::Unknown) => Ok(promised),
                        Err(Shortage::Passing(wait)) => Err(wait.to_string()),
                        Err(Shortage::Lasting(why)) => Err(why),
                    }
                });
            fits.map_err(|why| format!("the job `{}` cannot go on without it: {why}", scope.name))
        })
    }
}

//! Getting a job on to workers: adopting the run that an earlier leader started, or placing a new one.

use std::collections::{BTreeMap, BTreeSet};

use kahn_network::ProcessId;
use kahn_network::placement::Slot;
use kahn_protocol::directive::Directive;
use kahn_protocol::ledger::JobState;
use kahn_protocol::time::Time;

use super::adoption::Adopted;
use super::floors::{Search, Whole};
use super::lifecycle::Interruption;
use super::placement::Placement;
use super::planning::Shortage;
use super::run::Run;
use super::seats::Seats;
use super::state::{Job, State};
use super::wait::Wait;
use super::{attendance, unlike};
use crate::leader::scope::Scope;

impl Job {
    pub(super) fn adopt(&mut self, scope: &mut Scope) {
        let State::Adopting(adoption) = &mut self.state else { return };
        let wait = if self.placement.is_none() { self.loader.advance(scope) } else { None };
        let stored = scope.job.submission.graph.as_ref().map(|graph| graph.processes as usize);
        let processes = self.placement.as_ref().map(|placement| placement.graph().processes.len()).or(stored);
        let is_whole = adoption.is_whole(scope, processes);
        let absent =
            processes.filter(|_| is_whole.is_err()).and_then(|all| adoption.absent_slots(scope, all));
        match (is_whole, wait, &self.placement) {
            (Err(interruption), ..) if absent.is_none() => self.restart(scope, interruption),
            // Ending the run may be what frees the leader's memory.
            (_, Some(Wait::LeaderFull), _) => self.restart(scope, Interruption::NewLeader),
            (_, Some(wait), _) => self.wait(scope, wait, 0),
            (Ok(true) | Err(_), None, Some(_)) => self.carry_on(scope, &absent.unwrap_or_default()),
            (Ok(false), None, Some(_)) => {
                self.lifecycle.wait_for_workers(scope, Wait::OwnWorkers, scope.members.arrivals.took_over_at)
            }
            (_, None, None) => {}
        }
    }

    /// Takes the run over from its reports. The seats of the `absent` processes have none, and get new lives.
    fn carry_on(&mut self, scope: &mut Scope, absent: &BTreeMap<ProcessId, Slot>) {
        let (State::Adopting(adoption), Some(placement)) = (&mut self.state, &mut self.placement) else {
            return;
        };
        let Adopted { roster, assignment, age, news } = std::mem::take(adoption).finish(scope, absent);
        tracing::info!("the run of {} is adopted", scope.name);
        placement.last = Some(roster.layout.clone());
        let mut run = Run::new(scope, roster);
        run.seats = Seats::adopted(&run.roster);
        run.adopt(scope, placement, &assignment, age);
        if absent.is_empty() {
            run.catch_up(scope, placement, &assignment);
        }
        self.cleanup.has_deadlock =
            assignment.directives().iter().any(|directive| matches!(directive, Directive::Stick(_)));
        self.enter(State::Placed(run.into()));
        self.lifecycle.note_placed();
        let mut empty = BTreeMap::<_, BTreeSet<_>>::new();
        for slot in absent.values() {
            empty.entry(scope.job.workers[slot.worker as usize]).or_default().insert(slot.worker);
        }
        for (worker, seats) in empty {
            let lost = scope.members.loss(worker.id).map(|loss| Interruption::Lost(vec![(worker, loss)]));
            if self.placed().is_some() {
                self.replace_seats(scope, &Vec::from_iter(seats), lost.unwrap_or(Interruption::NewLeader));
            }
        }
        news.into_iter().for_each(|(link, number, news)| self.take_news(scope, link, number, news));
    }

    pub(super) fn prepare(&mut self, scope: &mut Scope, since: Time) {
        if self.launch.is_planning(scope) {
            // A job that has been refused still lacks the same, for all that is known.
            if !self.launch.is_refused() {
                self.lifecycle.wait_for_workers(scope, Wait::Planning, since);
            }
            return;
        }
        let open = self.launch.open.take();
        if attendance::is_early(scope) {
            return self.lifecycle.wait(scope, Wait::Start);
        }
        let wait = if self.placement.is_none() { self.loader.advance(scope) } else { None };
        // An audit must pass again the firing that went wrong.
        let graph = self.placement.as_ref().filter(|_| !self.purpose.is_audit()).map(Placement::graph);
        let (floors, flaw) = match graph.and_then(|graph| Whole::find(scope, graph)) {
            Some(Search::Pending) => return,
            Some(Search::Found(floors)) => (Some(floors), None),
            Some(Search::Missing(flaw)) => (None, Some(flaw)),
            None => (None, None),
        };
        let is_damage_new = std::mem::take(&mut self.manifests.is_damage_new);
        if let Some(wait) = wait.or(self.manifests.advance(scope.io).filter(|_| floors.is_none())) {
            return self.wait(scope, wait, since);
        }
        if let Some(lacks) = unlike::what_workers_lack(scope) {
            return self.lifecycle.wait(scope, Wait::Unlike(lacks));
        }
        let Some(placement) = &mut self.placement else { return };
        if let Some(cause) = self.retries.awaited(scope.io.now) {
            return self.lifecycle.wait(scope, Wait::Retry(cause));
        }
        let absent = attendance::awaited(scope, since);
        if floors.is_none()
            && absent.is_none()
            && let Some(damage) = self.manifests.damage.clone().or(self.loss.cause(scope.job))
        {
            if !is_damage_new && self.loss.cause(scope.job).is_none() {
                // The checkpoint may have come back while the job waited for something else.
                self.manifests.forget(scope.io);
                return self.manifests.gather(scope);
            }
            return self.lose_checkpoint(scope, &damage);
        }
        let floors_layout = || floors.as_ref()?.layout(scope.job);
        placement.last = placement.last.take().or_else(floors_layout).or(self.manifests.layout.take());
        let pieces = floors.as_ref().map(|floors| &floors.pieces[..]).or(self.manifests.pieces());
        if let Some(wait) = absent.or_else(|| attendance::old_start(scope, placement.graph())) {
            return self.lifecycle.wait_for_workers(scope, wait, since);
        }
        let Some(pieces) = pieces else { return };
        if let Some(wait) = self.deaths.awaited(scope, placement.graph()) {
            return self.lifecycle.wait(scope, wait);
        }
        match self.launch.advance(scope, open, placement, pieces, floors.as_ref()) {
            Ok(roster) => {
                let mut run = Run::new(scope, roster);
                if let Some(floors) = floors {
                    tracing::info!("{} is restored from its floors", scope.name);
                    self.manifests.cancel(scope.io);
                    run.floors_of = Some(floors.run);
                    run.frontier.go_back();
                } else if let Some(flaw) = flaw {
                    let flaw = flaw.describe(placement.graph());
                    tracing::warn!("{} cannot use its floors, and replays more: {flaw}", scope.name);
                }
                self.deaths.tried_at = scope.io.now;
                self.enter(State::Placed(run.into()));
                self.lifecycle.note_placed();
            }
            Err(Shortage::Unknown) => {}
            // The durable checkpoint may hold fewer tokens, and so fit.
            Err(Shortage::Lasting(why) | Shortage::Passing(Wait::TooFewWorkers(_, why)))
                if let Some(floors) = floors =>
            {
                self.lose_floors(scope, Some(floors.run), &why)
            }
            Err(Shortage::Passing(wait)) => self.lifecycle.wait(scope, wait),
            Err(Shortage::Lasting(why)) => {
                self.stop(scope, JobState::OutOfMemory, Some(format!("it does not fit: {why}")))
            }
        }
    }

    /// Waits for its graph or its manifests, unless no worker could ever lead it.
    fn wait(&mut self, scope: &mut Scope, wait: Wait, since: Time) {
        let largest =
            scope.members.iter().map(|(_, member)| &member.profile).max_by_key(|profile| profile.memory);
        match (&wait, largest) {
            (&Wait::LeaderTooSmall(needed), Some(largest)) if largest.memory < needed => {
                if attendance::awaited(scope, since).is_none() {
                    let remedy = if scope.members.history > 0 { ", or remove old jobs" } else { "" };
                    let cause =
                        format!("{wait}; try --memory {}MiB{remedy}", largest.memory_for(2 * needed) >> 20);
                    self.stop(scope, JobState::OutOfMemory, Some(cause));
                }
            }
            _ => self.lifecycle.wait(scope, wait),
        }
    }
}

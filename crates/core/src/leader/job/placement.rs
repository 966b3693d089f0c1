//! Which workers a run gets, and where its processes sit on them.
//!
//! Processes stay where they were, unless new places would be much better. A newcomer takes over the whole share of
//! a worker that has gone.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use kahn_network::Graph;
use kahn_network::placement::{Host, Seat, bottleneck, place, rebalance};
use kahn_protocol::checkpoint::PieceEntry;
use kahn_protocol::control::Control;
use kahn_protocol::ledger::JobState;
use kahn_protocol::plan::{Contact, WorkerPlan};
use kahn_protocol::time::{MILLISECOND, SECOND, Time};

use super::costs::Costs;
use super::gauge::Window;
use super::lifecycle::Wait;
use super::light::Whole;
use super::loading::Loaded;
use super::roster::{Layout, Roster};
use super::speeds;
use crate::io::Link;
use crate::leader::members::{Member, Share};
use crate::leader::scope::Scope;
use crate::plan::{Planner, Unfit, reservations};

/// Processes stay unless the busiest thread would have this much more to do than with new places.
pub(super) const STAYING_ALLOWANCE: f64 = 1.15;
/// A job that could not be placed is tried again this often, and whenever workers or memory come.
const RETRY: Time = SECOND;
/// If most of a job's workers go at once, they get this long to come back.
const RETURN_TIME: Time = 500 * MILLISECOND;

pub(super) type Chosen<'a> = Vec<(Link, &'a Member)>;

/// What an earlier run has shown that the job lacks.
#[derive(Default)]
pub(super) enum Shortage {
    #[default]
    None,
    /// It ran out of memory on this many workers, after losing some.
    Workers(usize),
    /// It ran out of memory on these workers, because other jobs held it. It waits for its turn on them.
    Turn(Vec<Contact>),
    /// Other jobs have taken more of these workers' memory than was set aside for them.
    Room(Vec<Contact>),
}

/// Why a run is not placed.
pub(super) enum Refusal {
    /// It is too soon to say.
    NotYet,
    Wait(Wait),
    /// It will never fit, for this reason.
    Unfit(String),
}

struct Plans {
    layout: Layout,
    /// By worker: its link, the memory that it sets aside, and its plan.
    parts: Vec<(Link, u64, WorkerPlan)>,
}

pub(super) struct Placement {
    loaded: Loaded,
    pub costs: Costs,
    /// Where the last run's processes were, and where a move means to put them.
    pub last: Option<Layout>,
    pub wish: Option<Layout>,
    pub shortage: Shortage,
    tried_at: Option<Time>,
}

impl Placement {
    pub fn new(loaded: Loaded) -> Self {
        let costs = Costs::new(&loaded.graph);
        Self { loaded, costs, last: None, wish: None, shortage: Shortage::None, tried_at: None }
    }

    pub fn graph(&self) -> &Graph {
        &self.loaded.graph
    }

    pub fn classes(&self) -> &[u32] {
        &self.loaded.classes
    }

    /// From now on, only the room that this worker reports counts while it has other runs.
    pub fn note_full(&mut self, worker: Contact) {
        match &mut self.shortage {
            Shortage::Room(full) if full.contains(&worker) => {}
            Shortage::Room(full) => full.push(worker),
            shortage => *shortage = Shortage::Room(vec![worker]),
        }
    }

    /// The workers that the job could run on, but for suspects unless those are asked for.
    pub fn candidates<'a>(scope: &'a Scope, with_suspects: bool) -> Chosen<'a> {
        let is_fit = |(_, member): &(Link, &Member)| {
            !member.status.is_leaving
                && member.profile.can_run(scope.job)
                && (with_suspects || !scope.health.is_suspect(member.contact().id, scope.io.now))
        };
        scope.members.iter().filter(is_fit).collect()
    }

    /// Of these, the workers that a run would get now: those it had, then the least loaded and the fastest. The
    /// leader and its standby come last.
    pub fn choose<'a>(&self, scope: &Scope, mut chosen: Chosen<'a>) -> Chosen<'a> {
        let before = self.last.as_ref().map_or(&scope.job.workers, |last| &last.workers);
        let before: BTreeMap<Contact, usize> = before.iter().copied().zip(0..).collect();
        let index = |member: &Member| before.get(&member.contact()).copied().unwrap_or(usize::MAX);
        let speeds = self.hosts(scope, &chosen).into_iter().map(|host| Reverse(host.speed.to_bits()));
        let speeds: BTreeMap<Link, _> = chosen.iter().map(|&(link, _)| link).zip(speeds).collect();
        let standby = scope.members.standby();
        chosen.sort_by_cached_key(|&(link, member)| {
            let (load, is_slow) =
                (member.other_runs(scope.run).count(), self.costs.is_slow(member.contact().id));
            (
                index(member),
                is_slow,
                load,
                link == Link::Own,
                standby == Some(member.contact()),
                speeds[&link],
            )
        });
        chosen.truncate(scope.job.options.workers.map_or(usize::MAX, |workers| workers as usize));
        // The last fill the places of those that have gone, so that the others keep theirs.
        for at in 0..chosen.len().min(before.len()) {
            if index(chosen[at].1) != at {
                chosen[at..].rotate_right(1);
            }
        }
        chosen
    }

    pub fn hosts(&self, scope: &Scope, chosen: &Chosen) -> Vec<Host> {
        let host = |(&(link, member), speed): (&(Link, &Member), f64)| {
            let leading = if link == Link::Own { scope.members.leading_bytes() } else { 0 };
            let taken = member.other_runs(scope.run).map(|share| share.reserved).sum::<u64>() + leading;
            let mut memory = member.profile.memory.saturating_sub(taken);
            if matches!(&self.shortage, Shortage::Room(full) if full.contains(&member.contact()))
                && member.other_runs(scope.run).next().is_some()
            {
                memory = memory
                    .min(member.status.room + member.runs.get(&scope.run).map_or(0, |share| share.reserved));
            }
            self.costs.host(member.contact().id, Host::new(member.profile.threads, memory, speed))
        };
        chosen.iter().zip(speeds::expected(self.graph(), chosen)).map(host).collect()
    }

    /// Puts the costs of a window in the place of those known so far.
    pub fn learn(&mut self, scope: &Scope, layout: &Layout, window: &Window) {
        let members: Chosen = scope.members.iter().collect();
        let contacts = members.iter().map(|(_, member)| member.contact());
        let speeds: BTreeMap<_, _> = contacts.zip(speeds::expected(self.graph(), &members)).collect();
        // A worker that has just died was about as fast as the rest.
        let usual = speeds::median(speeds.values().copied().collect());
        let speed = |&contact: &Contact| (contact, speeds.get(&contact).copied().unwrap_or(usual));
        let workers: Vec<_> = layout.workers.iter().map(speed).collect();
        self.costs.learn(&mut self.loaded.graph, window, &layout.seats, &workers);
    }

    /// Whether the workers that the job can expect have all come. It was last interrupted at this time.
    pub fn has_its_workers(scope: &Scope, since: Time) -> bool {
        let (job, now) = (scope.job, scope.io.now);
        let up = scope.members.iter().filter(|(_, member)| member.profile.can_run(job)).count();
        let is_settled = now >= scope.members.settled_at();
        match (job.most_workers, job.options.workers) {
            (0, Some(wanted)) if !Self::has_started(scope) => up >= wanted as usize,
            (0, None) if !Self::has_started(scope) => is_settled,
            _ if 2 * up < job.workers.len() => is_settled && now >= since + RETURN_TIME,
            // Spares must not take the places of workers that are on their way to a new leader.
            _ => is_settled || !job.workers.iter().any(|worker| scope.members.is_awaited(worker.id)),
        }
    }

    /// Whether the job was running when it was last submitted, on workers that are still up.
    fn has_started(scope: &Scope) -> bool {
        scope.job.state == JobState::Paused
            && scope.job.workers.iter().any(|worker| scope.members.link_of(worker.id).is_some())
    }

    /// Sends a run's plans to its workers, if it can be placed.
    pub fn launch(
        &mut self,
        scope: &mut Scope,
        pieces: &[PieceEntry],
        light: Option<&Whole>,
        is_audit: bool,
    ) -> Result<Roster, Refusal> {
        let now = scope.io.now;
        if self
            .tried_at
            .is_some_and(|tried_at| now < tried_at + RETRY && scope.members.changed_at() <= tried_at)
        {
            return Err(Refusal::NotYet);
        }
        self.tried_at = Some(now);
        // It has been submitted again, perhaps to larger workers.
        if matches!(self.shortage, Shortage::Workers(_)) && scope.job.most_workers == 0 {
            self.shortage = Shortage::None;
        }
        let (trusted, all) = (Self::candidates(scope, false), Self::candidates(scope, true));
        let has_suspects = trusted.len() < all.len();
        let plans = match self.plan(scope, trusted, pieces, is_audit) {
            Err(_) if has_suspects => self.plan(scope, all, pieces, is_audit),
            plans => plans,
        };
        let Plans { layout, parts } = plans?;
        let has_turn = matches!(self.shortage, Shortage::Turn(_));
        let mut links = BTreeMap::new();
        for (index, (link, reserved, mut plan)) in parts.into_iter().enumerate() {
            if !plan.shards.is_empty() {
                light.inspect(|light| light.restore_in(&mut plan));
                scope.members.add_run(link, scope.run, Share { reserved, queued: 0, has_turn });
                scope.io.send(link, Control::Prepare(Box::new(plan)));
                links.insert(link, index);
            }
        }
        if has_turn {
            self.shortage = Shortage::None;
        }
        (self.last, self.wish, self.tried_at) = (Some(layout.clone()), None, None);
        Ok(Roster::new(scope.run, layout, links))
    }

    fn plan(
        &self,
        scope: &Scope,
        candidates: Chosen,
        pieces: &[PieceEntry],
        is_audit: bool,
    ) -> Result<Plans, Refusal> {
        let wished =
            self.wish.as_ref().and_then(|wish| Some((among(&candidates, &wish.workers)?, &wish.seats)));
        if let Some(plans) =
            wished.and_then(|(chosen, seats)| self.plan_exactly(scope, &chosen, seats, pieces))
        {
            return Ok(plans);
        }
        let chosen = self.choose(scope, candidates);
        let wait = |wait| Err(Refusal::Wait(wait));
        match &self.shortage {
            _ if chosen.is_empty() => return wait(Wait::NoWorker),
            Shortage::Workers(too_few) if chosen.len() <= *too_few => {
                return wait(Wait::TooFewWorkers(chosen.len(), "its queues need more memory".into()));
            }
            Shortage::Turn(workers) => {
                let mut members = workers.iter().filter_map(|worker| scope.members.find(worker.id));
                if members.any(|(_, member)| member.is_crowded(scope.run)) {
                    return wait(Wait::Memory("they hold the memory that its queues need".into()));
                }
            }
            _ => {}
        }
        let (job, hosts) = (scope.job, self.hosts(scope, &chosen));
        let is_shared = chosen.iter().any(|(_, member)| member.other_runs(scope.run).next().is_some());
        let is_short_handed = chosen.len() < job.most_workers.max(job.options.workers.unwrap_or(0)) as usize;
        let workers = contacts(&chosen);
        let planner = Planner {
            audit: is_audit,
            may_overdraw: !is_shared && !is_short_handed,
            ..self.planner(scope, &workers, &hosts, pieces)
        };
        let seats = self.last.as_ref().and_then(|last| seats_after(last, self.graph(), &workers, &hosts));
        match planner.plan(seats.as_deref()) {
            Ok(planned) => {
                let speeds = || hosts.iter().map(|host| host.speed).collect::<Vec<_>>();
                tracing::debug!("{} is placed on workers of speeds {:.2?}", scope.name, speeds());
                Ok(Plans::new(&chosen, planned))
            }
            Err(Unfit(why)) if is_shared => wait(Wait::Memory(why)),
            Err(Unfit(why)) if is_short_handed => wait(Wait::TooFewWorkers(chosen.len(), why)),
            Err(Unfit(why)) => Err(Refusal::Unfit(why)),
        }
    }

    fn planner<'a>(
        &'a self,
        scope: &'a Scope,
        workers: &'a [Contact],
        hosts: &'a [Host],
        pieces: &'a [PieceEntry],
    ) -> Planner<'a> {
        let Loaded { graph, classes, stages, .. } = &self.loaded;
        Planner {
            job: scope.job,
            graph,
            classes,
            stages,
            pieces,
            workers,
            hosts,
            audit: false,
            may_overdraw: false,
        }
    }

    fn plan_exactly(
        &self,
        scope: &Scope,
        chosen: &Chosen,
        seats: &[Seat],
        pieces: &[PieceEntry],
    ) -> Option<Plans> {
        let (workers, hosts) = (contacts(chosen), self.hosts(scope, chosen));
        let planned = self.planner(scope, &workers, &hosts, pieces).plan(Some(seats)).ok()?;
        Some(Plans::new(chosen, planned)).filter(|plans| plans.layout.seats == seats)
    }

    /// Whether a run could be restored with just this layout. A move is only made to one that could.
    pub fn fits(&self, scope: &Scope, layout: &Layout, pieces: &[PieceEntry]) -> bool {
        let chosen = among(&Self::candidates(scope, true), &layout.workers);
        chosen.is_some_and(|chosen| self.plan_exactly(scope, &chosen, &layout.seats, pieces).is_some())
    }

    /// Where the processes would go now, if that gives work to a worker that the last run didn't have.
    pub fn with_newcomers(&self, scope: &Scope) -> Option<Layout> {
        let (last, chosen) = (self.last.as_ref()?, self.choose(scope, Self::candidates(scope, false)));
        let workers = contacts(&chosen);
        let seats = seats_after(last, self.graph(), &workers, &self.hosts(scope, &chosen))?;
        seats
            .iter()
            .any(|seat| seat.worker as usize >= last.workers.len())
            .then_some(Layout { workers, seats })
    }

    /// Says why, if the job could not go on with only these workers. `queued` is by process.
    pub fn check(
        &self,
        scope: &Scope,
        candidates: Chosen,
        queued: impl Iterator<Item = u64>,
    ) -> Result<(), String> {
        let chosen = self.choose(scope, candidates);
        if matches!(self.shortage, Shortage::Workers(too_few) if chosen.len() <= too_few) {
            return Err("its queues need more memory".into());
        }
        let mut memory = reservations(self.graph(), false);
        memory.iter_mut().zip(queued).for_each(|(bytes, queued)| *bytes += queued);
        place(self.graph(), &memory, &self.hosts(scope, &chosen)).map(drop).map_err(|why| why.to_string())
    }
}

impl Plans {
    fn new(chosen: &Chosen, (layout, plans): (crate::plan::Layout, Vec<WorkerPlan>)) -> Self {
        let parts = chosen.iter().zip(layout.reserved).zip(plans);
        Self {
            layout: Layout {
                workers: contacts(chosen),
                seats: layout.places.iter().map(|place| place.seat).collect(),
            },
            parts: parts.map(|((&(link, _), reserved), plan)| (link, reserved, plan)).collect(),
        }
    }
}

pub(super) fn contacts(chosen: &Chosen) -> Vec<Contact> {
    chosen.iter().map(|(_, member)| member.contact()).collect()
}

/// These workers, in their order, if all are candidates.
pub(super) fn among<'a>(candidates: &Chosen<'a>, workers: &[Contact]) -> Option<Chosen<'a>> {
    let by_contact: BTreeMap<_, _> =
        candidates.iter().map(|&candidate| (candidate.1.contact(), candidate)).collect();
    workers.iter().map(|worker| by_contact.get(worker).copied()).collect()
}

/// The seats of a run's successor on these workers.
fn seats_after(last: &Layout, graph: &Graph, workers: &[Contact], hosts: &[Host]) -> Option<Vec<Seat>> {
    if workers.len() == last.workers.len() && can_succeed(last, workers, hosts) {
        return Some(last.seats.clone());
    }
    let (indexes, before): (BTreeMap<_, _>, BTreeSet<_>) =
        (workers.iter().zip(0..).collect(), last.workers.iter().collect());
    let successor = |(at, worker): (usize, &Contact)| {
        let has_newcomer = || workers.get(at).is_some_and(|newcomer| !before.contains(newcomer));
        indexes.get(worker).copied().or_else(|| has_newcomer().then_some(at))
    };
    let successors: Vec<_> = last.workers.iter().enumerate().map(successor).collect();
    let kept: Vec<_> = last.seats.iter().map(|seat| successors[seat.worker as usize]).collect();
    let memory = reservations(graph, true);
    let (staying, fresh) =
        (rebalance(graph, &memory, hosts, &kept).ok()?, place(graph, &memory, hosts).ok()?);
    let may_stay = bottleneck(graph, &staying, hosts) <= STAYING_ALLOWANCE * bottleneck(graph, &fresh, hosts);
    Some(if may_stay { staying } else { fresh })
}

/// Whether each worker is the one that had its place, or has as many threads and the usual speed.
fn can_succeed(last: &Layout, workers: &[Contact], hosts: &[Host]) -> bool {
    let mut threads = vec![0; workers.len()];
    for seat in &last.seats {
        threads[seat.worker as usize] = threads[seat.worker as usize].max(seat.thread + 1);
    }
    let usual = speeds::median(hosts.iter().map(|host| host.speed).collect());
    (0..workers.len()).all(|at| {
        workers[at] == last.workers[at]
            || hosts[at].threads == threads[at] && hosts[at].speed * STAYING_ALLOWANCE >= usual
    })
}

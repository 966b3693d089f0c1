//! Which workers a run gets, and where its processes sit on them.
//!
//! Processes stay where they were, unless new places would be much better. A newcomer takes over the whole share of
//! a worker that has gone.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use kahn_network::Graph;
use kahn_network::placement::{Host, Slot, bottleneck, is_on_holders, place, rebalance, station_of};
use kahn_protocol::checkpoint::PieceEntry;
use kahn_protocol::control::Control;
use kahn_protocol::plan::{Contact, WorkerPlan};
use kahn_protocol::time::{SECOND, Time};

use super::costs::{Costs, Machine, SLOW};
use super::gauge::Window;
use super::lifecycle::Wait;
use super::light::Whole;
use super::loading::Loaded;
use super::moves;
use super::order::Order;
use super::queued::Queued;
use super::room::{self, Promised};
use super::roster::{Layout, Roster};
use super::speeds;
use super::states::States;
use crate::io::Link;
use crate::leader::members::{Member, Share};
use crate::leader::scope::Scope;
use crate::plan::{Planner, Unfit, reservations, reservations_if_grown};

/// Processes stay unless the busiest thread would have this much more to do than with new places.
const STAYING_ALLOWANCE: f64 = 1.15;
/// The least part of the time that a move must save.
pub(super) const LEAST_GAIN: f64 = 0.08;
/// A worker with this part of the busiest one's load would soon hold the job up in its place.
const NEARLY_AS_BUSY: f64 = 0.6;
/// What spreading the processes must save, where spares could take the slow workers' places instead.
const GAIN_OVER_SPARES: f64 = 0.3;
/// A job that could not be placed is tried again this often, and whenever workers or memory come.
const RETRY: Time = SECOND;

pub(super) type Chosen<'a> = Vec<(Link, &'a Member)>;

/// What an earlier run has shown that the job lacks.
#[derive(Default)]
pub(super) enum Shortage {
    #[default]
    None,
    /// It ran out of memory on this many workers with this budget together, after losing some, in this way.
    Workers(usize, u64, String),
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

impl Refusal {
    /// Whether only other workers could help.
    fn is_for_size(&self) -> bool {
        matches!(self, Self::Unfit(_) | Self::Wait(Wait::TooFewWorkers(..)))
    }
}

struct Plans {
    layout: Layout,
    /// By worker: its link, the memory that it sets aside, and its plan.
    parts: Vec<(Link, u64, WorkerPlan)>,
}

pub(super) struct Placement {
    loaded: Loaded,
    /// Whether it reads antennas that workers listen to.
    pub has_antennas: bool,
    pub costs: Costs,
    pub queued: Queued,
    pub states: States,
    /// Where the last run's processes were, and where a move means to put them.
    pub last: Option<Layout>,
    pub wish: Option<Layout>,
    pub shortage: Shortage,
    pub order: Order,
    tried_at: Option<Time>,
}

impl Placement {
    pub fn new(loaded: Loaded) -> Self {
        let costs = Costs::new(&loaded.graph);
        let has_antennas = loaded.graph.processes.iter().any(|process| station_of(process).is_some());
        let (queued, states, last, wish, shortage, order, tried_at) = Default::default();
        Self { loaded, has_antennas, costs, queued, states, last, wish, shortage, order, tried_at }
    }

    pub fn graph(&self) -> &Graph {
        &self.loaded.graph
    }

    pub fn classes(&self) -> &[u32] {
        &self.loaded.classes
    }

    pub fn note_checkpoint(&mut self, pieces: &[PieceEntry]) {
        self.states.note_checkpoint(&self.loaded.graph, pieces);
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

    /// Of these, the workers that a run would get now: those it had, then the least loaded and the fastest.
    /// Listeners come first for a job that reads antennas, and after the others for any other. The
    /// leader and its standby come after those, and spares that have proved slow come last.
    pub fn choose<'a>(&self, scope: &Scope, mut chosen: Chosen<'a>) -> Chosen<'a> {
        let before = self.last.as_ref().map_or(&scope.job.workers, |last| &last.workers);
        let before: BTreeMap<Contact, usize> = before.iter().copied().zip(0..).collect();
        let index = |member: &Member| before.get(&member.contact()).copied().unwrap_or(usize::MAX);
        let speeds = self.hosts(scope, &chosen).into_iter().map(|host| Reverse(host.speed.to_bits()));
        let speeds: BTreeMap<Link, _> = chosen.iter().map(|&(link, _)| link).zip(speeds).collect();
        let standby = scope.members.standby();
        chosen.sort_by_cached_key(|&(link, member)| {
            let (load, is_slow) =
                (member.other_runs(scope.run).count(), self.costs.is_slow(member.contact().id, scope.io.now));
            let is_unsuited = member.profile.listening.stations.is_empty() == self.has_antennas;
            (
                index(member),
                is_slow,
                is_unsuited,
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
        let shared_disk = scope.members.shared_disks(false);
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
            self.costs.host(
                member.contact().id,
                Host {
                    listening: member.profile.listening.clone(),
                    disk: member.status.disk_room,
                    shared_disk: shared_disk(member),
                    ..Host::new(member.profile.threads, memory, speed)
                },
                scope.io.now,
            )
        };
        chosen.iter().zip(speeds::expected(self.graph(), chosen)).map(host).collect()
    }

    /// A run's workers. One that has no processes may have gone.
    fn machines(&self, scope: &Scope, layout: &Layout) -> Vec<Machine> {
        let members: Chosen =
            layout.workers.iter().filter_map(|worker| scope.members.find(worker.id)).collect();
        let known = members.iter().zip(speeds::expected(self.graph(), &members));
        let known: BTreeMap<_, _> = known
            .map(|((_, member), speed)| {
                (member.contact(), (member.profile.threads, speed, member.profile.listening.clone()))
            })
            .collect();
        let machine = |worker: &Contact| {
            let (threads, speed, listening) =
                known.get(worker).cloned().unwrap_or((1, 1.0, Default::default()));
            Machine { id: worker.id, threads, speed, listening }
        };
        layout.workers.iter().map(machine).collect()
    }

    /// Whether the worker with this index was far slower than it was taken to be.
    pub fn has_slowed(&self, scope: &Scope, layout: &Layout, window: &Window, worker: usize) -> bool {
        let machines = self.machines(scope, layout);
        if starved(window, &machines).is_some_and(|(starved, _)| starved == worker) {
            return true;
        }
        let speed = self.costs.speeds_in(window, &layout.slots, &machines)[worker];
        speed.is_some_and(|speed| speed < SLOW * self.costs.speed(layout.workers[worker].id, scope.io.now))
    }

    /// Puts the costs of a window in the place of those known so far.
    pub fn learn(&mut self, scope: &Scope, layout: &Layout, window: &Window) {
        let machines = self.machines(scope, layout);
        self.costs.learn(scope.io.now, &mut self.loaded.graph, window, &layout.slots, &machines);
        if let Some((worker, speed)) = starved(window, &machines) {
            self.costs.limit_speed(machines[worker].id, speed, scope.io.now);
        }
    }

    pub fn forget_costs(&mut self) {
        self.costs.forget(&mut self.loaded.graph);
    }

    /// The workers for a move: those of the run, with spares in the places of the busiest of the slower ones. Several
    /// go at once, since the next would otherwise hold the job up nearly as much.
    fn with_spares<'a>(&self, scope: &'a Scope, present: &Layout, window: &Window) -> Chosen<'a> {
        let (candidates, now) = (Self::candidates(scope, false), scope.io.now);
        let mut chosen = self.choose(scope, candidates.clone());
        if !contacts(&chosen).starts_with(&present.workers) {
            return chosen;
        }
        let speed = |member: &Member| self.costs.speed(member.contact().id, now);
        let taken: BTreeSet<Link> = chosen.iter().map(|&(link, _)| link).collect();
        let mut spares = candidates;
        spares.retain(|(link, _)| !taken.contains(link));
        // The leader and its standby go only where a worker is far too slow.
        let leads = |&(link, member): &(Link, &Member)| {
            link == Link::Own || scope.members.standby() == Some(member.contact())
        };
        let worth = |spare: &(Link, &Member)| {
            speed(spare.1).min(1.0) * if leads(spare) { SLOW } else { 1.0 - LEAST_GAIN }
        };
        spares.sort_by(|one, other| {
            worth(other).total_cmp(&worth(one)).then((one.0 == Link::Own).cmp(&(other.0 == Link::Own)))
        });
        let most = window.busiest().map_or(0.0, |(_, load)| load);
        let mut busy: Vec<_> = window.loads().filter(|(_, load)| *load >= most * NEARLY_AS_BUSY).collect();
        // Of those that have no time left, the slowest is the furthest behind.
        let urgency = |&(worker, load): &(usize, f64)| load / speed(chosen[worker].1);
        busy.sort_by(|one, other| urgency(other).total_cmp(&urgency(one)));
        let mut spares = spares.into_iter().peekable();
        for (worker, load) in busy {
            let (link, member) = chosen[worker];
            // A spare reads a listener's antennas over the network, which is no price to pay for a slight gain.
            let listens = self.has_antennas && !member.profile.listening.stations.is_empty();
            let is_dire = speed(member) < SLOW || load >= most * (1.0 - LEAST_GAIN);
            let may_go = taken.contains(&link) && (!listens || is_dire);
            let is_better = |spare: &(Link, &Member)| {
                may_go && speed(member) < worth(spare) && spare.1.profile.threads == member.profile.threads
            };
            chosen[worker] = spares.next_if(is_better).unwrap_or(chosen[worker]);
        }
        chosen
    }

    /// A layout that would be worth a move, with the part of the time that it saves. Of spares in the places of slow
    /// workers, moving a few processes, and placing all afresh, each must clearly beat those before it.
    pub fn improve(
        &self,
        scope: &Scope,
        present: &Layout,
        window: &Window,
        pieces: &[PieceEntry],
    ) -> Option<(Layout, f64)> {
        let (graph, chosen) = (self.graph(), self.with_spares(scope, present, window));
        // A move must never be what runs a job out of memory, nor read a large backlog back from the store.
        let mut restored = vec![0; present.workers.len()];
        for piece in pieces {
            let worker = present.slots[piece.process as usize].worker as usize;
            restored[worker] += piece.tokens.as_ref().map_or(0, |tokens| tokens.weight);
        }
        let most_restored = restored.into_iter().max().unwrap_or(0);
        let is_roomy = |(_, member): &(Link, &Member)| {
            member.status.room >= member.profile.memory / 4 && most_restored <= member.profile.memory / 16
        };
        let mut memory = reservations(graph, true);
        memory
            .iter_mut()
            .enumerate()
            .for_each(|(index, bytes)| *bytes += window.process(index).queued / 2 * 3);
        let (workers, hosts) = (contacts(&chosen), self.hosts(scope, &chosen));
        let has_spares = workers.len() == present.workers.len()
            && workers != present.workers
            && present.slots.iter().all(|slot| slot.thread < hosts[slot.worker as usize].threads);
        let same = has_spares.then(|| present.slots.clone());
        // What it measured is no guide, since the time that it lost was charged to whatever ran.
        if let Some((worker, speed)) = starved(window, &self.machines(scope, present))
            && has_spares
            && workers[worker] != present.workers[worker]
        {
            let layout = Layout { workers: workers.clone(), slots: present.slots.clone() };
            if self.fits(scope, &layout, pieces) && room::has_room(scope, self, present, &layout) {
                return Some((layout, 1.0 - speed));
            }
            tracing::debug!("a spare has no room for the share of a starved listener");
        }
        let others = chosen.iter().all(is_roomy).then(|| {
            [
                rebalance(graph, &memory, &hosts, &kept(present, &workers)).ok(),
                place(graph, &memory, &hosts).ok(),
            ]
        });

        let old_host = |machine: Machine| {
            let host = Host { listening: machine.listening, ..Host::new(machine.threads, 0, machine.speed) };
            self.costs.host(machine.id, host, scope.io.now)
        };
        let old_hosts: Vec<_> = self.machines(scope, present).into_iter().map(old_host).collect();
        let before = bottleneck(graph, &present.slots, &old_hosts);
        let mut best = (before, None);
        // The model knows less of what spreading costs than of a share that has been seen to run.
        let spreading_gain = if same.is_some() { GAIN_OVER_SPARES } else { LEAST_GAIN };
        let others = others.into_iter().flatten().flatten().map(|slots| (slots, spreading_gain));
        for (slots, gain) in same.map(|slots| (slots, LEAST_GAIN)).into_iter().chain(others) {
            let time = bottleneck(graph, &slots, &hosts);
            if time <= best.0 * (1.0 - gain) {
                best = (time, Some(slots));
            }
        }
        let layout = Layout { workers, slots: best.1? };
        (self.fits(scope, &layout, pieces) && room::has_room(scope, self, present, &layout))
            .then(|| (layout, 1.0 - best.0 / before))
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
        self.note_checkpoint(pieces);
        // It has been submitted again, perhaps to larger workers.
        if matches!(self.shortage, Shortage::Workers(..)) && scope.job.most_workers == 0 {
            self.shortage = Shortage::None;
        }
        let (trusted, all) = (Self::candidates(scope, false), Self::candidates(scope, true));
        if all.windows(2).any(|two| two[0].1.contact().address.ip() != two[1].1.contact().address.ip()) {
            self.costs.presume_dear_bytes();
        }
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
        let wish = self.wish.as_ref().map(|wish| wish.with_live_idlers(scope));
        let wished = wish.as_ref().and_then(|wish| Some((among(&candidates, &wish.workers)?, &wish.slots)));
        if let Some(plans) =
            wished.and_then(|(chosen, slots)| self.plan_exactly(scope, &chosen, slots, pieces))
        {
            return Ok(plans);
        }
        let (usual, roomiest) = (
            self.choose(scope, candidates.clone()),
            self.roomiest(scope, candidates.clone(), &Promised::new()),
        );
        let is_other = roomiest.iter().any(|(link, _)| !usual.iter().any(|(taken, _)| taken == link));
        let holds = |chosen| room::try_on(scope, self, chosen, &Promised::new()).is_ok();
        let needs_roomiest = is_other && !holds(&usual) && holds(&roomiest);
        let (usual, roomiest) = if needs_roomiest { (roomiest, usual) } else { (usual, roomiest) };
        let planned = match self.plan_on(scope, usual, pieces, is_audit) {
            Err(refusal) if is_other => self
                .plan_on(scope, roomiest, pieces, is_audit)
                .map_err(|other| if matches!(refusal, Refusal::Unfit(_)) { other } else { refusal }),
            planned => planned,
        };
        let Err(mut refusal) = planned else { return planned };
        let wanted = scope.job.options.workers.map_or(usize::MAX, |workers| workers as usize);
        let mut largest = candidates;
        largest.sort_by_key(|(_, member)| Reverse(member.profile.memory));
        // Larger workers may only be busy with other jobs.
        if refusal.is_for_size() {
            let largest = self.choose(scope, largest.iter().copied().take(wanted).collect());
            match self.plan_on(scope, largest, pieces, is_audit) {
                Err(other) => refusal = other,
                planned => return planned,
            }
        }
        let has_tokens = pieces.iter().any(|piece| piece.tokens.is_some());
        for chosen in with_disks(&largest, wanted).filter(|_| has_tokens) {
            match self.plan_on(scope, self.choose(scope, chosen), pieces, is_audit) {
                Err(other) if refusal.is_for_size() && !other.is_for_size() => refusal = other,
                Err(_) => {}
                planned => return planned,
            }
        }
        Err(refusal)
    }

    /// Of these, the workers that a run would get if only their memory counted.
    pub fn roomiest<'a>(&self, scope: &Scope, mut candidates: Chosen<'a>, promised: &Promised) -> Chosen<'a> {
        let free = |(link, member): &(Link, &Member)| {
            let taken: u64 = member.other_runs(scope.run).map(|share| share.reserved).sum();
            member.profile.memory.saturating_sub(taken + promised.get(link).unwrap_or(&0))
        };
        let wanted = scope.job.options.workers.map_or(usize::MAX, |workers| workers as usize);
        candidates.sort_by_cached_key(|candidate| Reverse(free(candidate)));
        // Those that tie with the last stay, for the usual choice among them.
        let least = candidates.get(wanted.saturating_sub(1)).map_or(0, free);
        let (mut larger, mut tied): (Chosen, Chosen) =
            candidates.into_iter().partition(|candidate| free(candidate) > least);
        tied.retain(|candidate| free(candidate) == least);
        larger.extend(self.choose(scope, tied).into_iter().take(wanted - larger.len()));
        self.choose(scope, larger)
    }

    /// Says what it lacked, if these have no more to offer than the workers on which the job ran out of memory.
    pub fn known_lack(&self, scope: &Scope, chosen: &Chosen) -> Option<String> {
        let Shortage::Workers(workers, memory, why) = &self.shortage else { return None };
        (chosen.len() <= *workers && memory_of(scope, &contacts(chosen)) <= *memory).then(|| why.clone())
    }

    fn plan_on(
        &self,
        scope: &Scope,
        chosen: Chosen,
        pieces: &[PieceEntry],
        is_audit: bool,
    ) -> Result<Plans, Refusal> {
        let wait = |wait| Err(Refusal::Wait(wait));
        match &self.shortage {
            _ if chosen.is_empty() => return wait(Wait::NoWorker),
            _ if let Some(why) = self.known_lack(scope, &chosen) => {
                return wait(Wait::TooFewWorkers(chosen.len(), why));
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
        let is_shared = is_shared(scope, &chosen);
        let is_short_handed = chosen.len() < job.most_workers.max(job.options.workers.unwrap_or(0)) as usize;
        let workers = contacts(&chosen);
        let planner = Planner {
            audit: is_audit,
            may_overdraw: !is_shared && !is_short_handed,
            ..self.planner(scope, &workers, &hosts, pieces)
        };
        let slots =
            self.last.as_ref().and_then(|last| slots_after(last, self.graph(), pieces, &workers, &hosts));
        let planned = planner.plan(slots.as_deref()).or_else(|unfit| {
            // The checkpoint was committed because it fits where it was taken. Placing it anew may find no such layout.
            let same = self.last.as_ref().and_then(|last| same_slots(last, &workers));
            let has_threads = |slot: &Slot| slot.thread < hosts[slot.worker as usize].threads;
            let same = same.filter(|same| Some(same) != slots.as_ref() && same.iter().all(has_threads));
            same.and_then(|same| planner.plan(Some(&same)).ok()).ok_or(unfit)
        });
        let planned = planned.or_else(|unfit| {
            let idle = |(_, member): &(Link, &Member)| {
                if member.profile.listening.stations.is_empty() { member.profile.set_aside } else { 0 }
            };
            let idle = Vec::from_iter(chosen.iter().map(idle));
            planner
                .may_overdraw
                .then(|| planner.plan_with_loans(slots.as_deref(), &idle))
                .flatten()
                .ok_or(unfit)
        });
        match planned {
            Ok(planned) => {
                let speeds = || hosts.iter().map(|host| host.speed).collect::<Vec<_>>();
                tracing::debug!("{} is placed on workers of speeds {:.2?}", scope.name, speeds());
                Ok(Plans::new(&chosen, planned))
            }
            Err(_) if Self::lacks_only_disks(&chosen, &planner) => {
                match chosen.iter().all(|(_, member)| member.most_disk.is_some()) {
                    true => wait(Wait::Disk),
                    false => Err(Refusal::NotYet),
                }
            }
            Err(Unfit(why)) if is_short_handed => wait(Wait::TooFewWorkers(chosen.len(), why)),
            Err(Unfit(why)) => match is_shared.then(|| Self::plan_alone(scope, &chosen, &planner, None)) {
                Some(Ok(())) => wait(Wait::Memory(why)),
                alone => {
                    let why = alone.and_then(Result::err).map_or(why, |Unfit(why)| why);
                    let memory = chosen.iter().map(|(_, member)| member.profile.memory);
                    // After a mend it may not fit with any disks, and then it has none to wait for.
                    let ample = |host: &Host| Host { disk: u64::MAX, shared_disk: None, ..host.clone() };
                    let ample = Vec::from_iter(hosts.iter().map(ample));
                    let has_had_disks = job.most_workers > 0
                        && planner.needs_disks(memory)
                        && (job.mends == 0
                            || is_shared
                            || Planner { hosts: &ample, ..planner }.plan(None).is_ok());
                    match has_had_disks || has_had_more(scope, &workers) {
                        true => wait(Wait::TooFewWorkers(chosen.len(), why)),
                        false => Err(Refusal::Unfit(why)),
                    }
                }
            },
        }
    }

    /// Whether the job would fit if their disks were empty and well. An earlier run may have yet to let go of them.
    fn lacks_only_disks(chosen: &Chosen, planner: &Planner) -> bool {
        let emptied = |((_, member), host): (&(Link, &Member), &Host)| {
            let known = member.most_disk.filter(|&most| most > 0 || member.profile.set_aside == 0);
            Host { disk: known.unwrap_or(u64::MAX), shared_disk: None, ..host.clone() }
        };
        let hosts = Vec::from_iter(chosen.iter().zip(planner.hosts).map(emptied));
        hosts.iter().any(|host| host.disk > 0) && Planner { hosts: &hosts, ..*planner }.plan(None).is_ok()
    }

    /// Whether the job would fit on these workers if they had no other.
    fn plan_alone(
        scope: &Scope,
        chosen: &Chosen,
        planner: &Planner,
        wish: Option<&[Slot]>,
    ) -> Result<(), Unfit> {
        let shared_disk = scope.members.shared_disks(true);
        let whole = |(&(link, member), host): (&(Link, &Member), &Host)| {
            let leading = scope.members.leading.get(scope.name).filter(|_| link == Link::Own);
            Host {
                memory: member.profile.memory.saturating_sub(leading.copied().unwrap_or(0)),
                disk: member.disk,
                shared_disk: shared_disk(member),
                ..host.clone()
            }
        };
        let hosts = Vec::from_iter(chosen.iter().zip(planner.hosts).map(whole));
        Planner { hosts: &hosts, may_overdraw: true, ..*planner }.plan(wish).map(drop)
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
            bound: &[],
            has_disks: scope.members.iter().any(|(_, member)| member.profile.set_aside > 0),
            audit: false,
            may_overdraw: false,
            grows_largest: self.order.grows_largest,
        }
    }

    fn plan_exactly(
        &self,
        scope: &Scope,
        chosen: &Chosen,
        slots: &[Slot],
        pieces: &[PieceEntry],
    ) -> Option<Plans> {
        let (workers, hosts) = (contacts(chosen), self.hosts(scope, chosen));
        let planned = self.planner(scope, &workers, &hosts, pieces).plan(Some(slots)).ok()?;
        Some(Plans::new(chosen, planned)).filter(|plans| plans.layout.slots == slots)
    }

    /// Whether a run could be restored with just this layout. A move is only made to one that could.
    pub fn fits(&self, scope: &Scope, layout: &Layout, pieces: &[PieceEntry]) -> bool {
        let layout = layout.with_live_idlers(scope);
        let chosen = among(&Self::candidates(scope, true), &layout.workers);
        chosen.is_some_and(|chosen| self.plan_exactly(scope, &chosen, &layout.slots, pieces).is_some())
    }

    /// Whether a run's workers could restore these pieces, or those that a drain leaves could.
    pub fn could_restore(&self, scope: &Scope, roster: &Roster, pieces: &[PieceEntry]) -> bool {
        let layout = &roster.layout;
        let mut restored = vec![0; layout.workers.len()];
        for (piece, tokens) in pieces.iter().filter_map(|piece| Some((piece, piece.tokens.as_ref()?))) {
            restored[layout.slots[piece.process as usize].worker as usize] += tokens.weight;
        }
        // Planning is dear, and no token takes twice its weight.
        let is_roomy = |(&link, &index): (&Link, &usize)| {
            scope.members.get(link).is_none_or(|member| {
                let reserved: u64 = member.runs.values().map(|share| share.reserved).sum();
                let taken = reserved + scope.members.leading_bytes();
                2 * restored[index] <= member.profile.memory.saturating_sub(taken)
            })
        };
        if roster.links.iter().all(is_roomy) {
            return true;
        }
        // A worker that has gone had none of its processes.
        let members: Chosen =
            layout.workers.iter().filter_map(|worker| scope.members.find(worker.id)).collect();
        let (workers, hosts) = (contacts(&members), self.hosts(scope, &members));
        let slots = same_slots(layout, &workers);
        // A restore waits for what other jobs hold, and a job that doesn't fit with no tokens gains nothing by a refusal.
        let fits = |pieces| {
            Self::plan_alone(
                scope,
                &members,
                &self.planner(scope, &workers, &hosts, pieces),
                slots.as_deref(),
            )
            .is_ok()
        };
        fits(pieces)
            || !fits(&[])
            || moves::leaver(scope, roster).is_some()
                && self.plan(scope, Self::candidates(scope, true), pieces, false).is_ok()
    }

    /// Where the processes would go now, if that gives work to a worker that the last run didn't have.
    pub fn with_newcomers(&self, scope: &Scope, pieces: &[PieceEntry]) -> Option<Layout> {
        let (last, chosen) = (self.last.as_ref()?, self.choose(scope, Self::candidates(scope, false)));
        let workers = contacts(&chosen);
        let slots = slots_after(last, self.graph(), pieces, &workers, &self.hosts(scope, &chosen))?;
        let has_newcomer = slots.iter().any(|slot| slot.worker as usize >= last.workers.len());
        Some(Layout { workers, slots })
            .filter(|layout| has_newcomer && room::has_room(scope, self, last, layout))
    }
}

impl Plans {
    fn new(chosen: &Chosen, (layout, plans): (crate::plan::Layout, Vec<WorkerPlan>)) -> Self {
        let parts = chosen.iter().zip(layout.reserved).zip(plans);
        Self {
            layout: Layout {
                workers: contacts(chosen),
                slots: layout.places.iter().map(|place| place.slot).collect(),
            },
            parts: parts.map(|((&(link, _), reserved), plan)| (link, reserved, plan)).collect(),
        }
    }
}

/// A listener that holds the job up with its machine far busier than the others, and its speed by that. The map loads
/// all listeners alike, and their firings are too small a part of their time to show it.
fn starved(window: &Window, machines: &[Machine]) -> Option<(usize, f64)> {
    let worker = window.holdup().filter(|&worker| !machines[worker].listening.stations.is_empty())?;
    let busy = window.machine(worker)?;
    let usual = speeds::median((0..machines.len()).filter_map(|other| window.machine(other)).collect());
    (usual < SLOW * busy).then_some((worker, usual / busy))
}

/// The budget of those of these workers that are up.
pub(super) fn memory_of(scope: &Scope, workers: &[Contact]) -> u64 {
    workers
        .iter()
        .filter_map(|worker| scope.members.find(worker.id))
        .map(|(_, member)| member.profile.memory)
        .sum()
}

/// Whether the job has run on more workers than these, or on more memory, since it was submitted.
pub(super) fn has_had_more(scope: &Scope, workers: &[Contact]) -> bool {
    workers.len() < scope.job.most_workers as usize || memory_of(scope, workers) < scope.job.most_memory
}

/// Choices of so many of these, which are in order of memory. Ever more of them are taken for their disks instead.
fn with_disks<'a>(largest: &Chosen<'a>, wanted: usize) -> impl Iterator<Item = Chosen<'a>> {
    // One that has just joined has yet to say what room it has.
    let unknown = |member: &Member| member.profile.set_aside > 0 && member.most_disk.unwrap_or(0) == 0;
    let mut disks = largest.clone();
    disks.retain(|(_, member)| largest.len() > wanted && (member.disk > 0 || unknown(member)));
    disks.sort_by_key(|(_, member)| Reverse(member.disk));
    let most = disks.len().min(wanted);
    let counts = std::iter::successors((most > 0).then_some(1), move |&count| {
        (count < most).then(|| most.min(2 * count))
    });
    counts.map(move |count| {
        let taken = BTreeSet::from_iter(disks[..count].iter().map(|&(link, _)| link));
        let others = largest.iter().filter(|(link, _)| !taken.contains(link));
        disks[..count].iter().chain(others).take(wanted).copied().collect()
    })
}

fn is_shared(scope: &Scope, chosen: &Chosen) -> bool {
    chosen.iter().any(|(_, member)| member.other_runs(scope.run).next().is_some())
}

fn contacts(chosen: &Chosen) -> Vec<Contact> {
    chosen.iter().map(|(_, member)| member.contact()).collect()
}

/// These workers, in their order, if all are candidates.
fn among<'a>(candidates: &Chosen<'a>, workers: &[Contact]) -> Option<Chosen<'a>> {
    let by_contact: BTreeMap<_, _> =
        candidates.iter().map(|&candidate| (candidate.1.contact(), candidate)).collect();
    workers.iter().map(|worker| by_contact.get(worker).copied()).collect()
}

/// The slots of a run's successor on these workers.
fn slots_after(
    last: &Layout,
    graph: &Graph,
    pieces: &[PieceEntry],
    workers: &[Contact],
    hosts: &[Host],
) -> Option<Vec<Slot>> {
    if can_succeed(last, graph, workers, hosts) {
        return Some(last.slots.clone());
    }
    let both = |memory: Vec<u64>| {
        Some((
            rebalance(graph, &memory, hosts, &kept(last, workers)).ok()?,
            place(graph, &memory, hosts).ok()?,
        ))
    };
    let (staying, fresh) =
        reservations_if_grown(graph, pieces).chain([reservations(graph, true)]).find_map(both)?;
    let may_stay = bottleneck(graph, &staying, hosts) <= STAYING_ALLOWANCE * bottleneck(graph, &fresh, hosts);
    Some(if may_stay { staying } else { fresh })
}

/// The last run's slots among these workers, if each of its processes still has its worker or a newcomer in its place.
fn same_slots(last: &Layout, workers: &[Contact]) -> Option<Vec<Slot>> {
    let places = kept(last, workers).into_iter().zip(&last.slots);
    places.map(|(worker, slot)| Some(Slot { worker: worker? as u32, ..*slot })).collect()
}

/// By process: the index of its last worker among these, or of the newcomer that has that one's place.
fn kept(last: &Layout, workers: &[Contact]) -> Vec<Option<usize>> {
    let (indexes, before): (BTreeMap<_, _>, BTreeSet<_>) =
        (workers.iter().zip(0..).collect(), last.workers.iter().collect());
    let successor = |(at, worker): (usize, &Contact)| {
        let has_newcomer = || workers.get(at).is_some_and(|newcomer| !before.contains(newcomer));
        indexes.get(worker).copied().or_else(|| has_newcomer().then_some(at))
    };
    let successors: Vec<_> = last.workers.iter().enumerate().map(successor).collect();
    last.slots.iter().map(|slot| successors[slot.worker as usize]).collect()
}

/// Whether each worker is the one that had its place, or has as many threads and the usual speed, and no
/// antenna's source would be away from its listeners.
fn can_succeed(last: &Layout, graph: &Graph, workers: &[Contact], hosts: &[Host]) -> bool {
    if workers.len() != last.workers.len() || !is_on_holders(graph, &last.slots, hosts) {
        return false;
    }
    let mut threads = vec![0; workers.len()];
    for slot in &last.slots {
        threads[slot.worker as usize] = threads[slot.worker as usize].max(slot.thread + 1);
    }
    let usual = speeds::median(hosts.iter().map(|host| host.speed).collect());
    (0..workers.len()).all(|at| {
        workers[at] == last.workers[at]
            || hosts[at].threads == threads[at] && hosts[at].speed * STAYING_ALLOWANCE >= usual
    })
}

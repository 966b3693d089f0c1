//! Finding better places for a run's processes, from what they have been measured to cost.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kahn_network::placement::{Host, bottleneck, place, rebalance};
use kahn_protocol::checkpoint::PieceEntry;
use kahn_protocol::plan::Contact;

use super::candidates::{Chosen, candidates, contacts};
use super::costs::{Machine, SLOW};
use super::gauge::Window;
use super::placement::Placement;
use super::roster::Layout;
use super::succession::{kept, slots_after};
use super::{fitting, room, speeds};
use crate::io::Link;
use crate::leader::members::Member;
use crate::leader::scope::Scope;
use crate::plan::reservations;

/// The least part of the time that a move must save.
pub(super) const LEAST_GAIN: f64 = 0.08;
/// A worker with this part of the busiest one's load would soon hold the job up in its place.
const NEARLY_AS_BUSY: f64 = 0.6;
/// What spreading the processes must save, where spares could take the slow workers' places instead.
const GAIN_OVER_SPARES: f64 = 0.3;

impl Placement {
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

    /// Puts the costs of a window in the place of those known so far, unless a task is reading them.
    pub fn learn(&mut self, scope: &Scope, layout: &Layout, window: &Window) -> Option<()> {
        let machines = self.machines(scope, layout);
        let graph = &mut Arc::get_mut(&mut self.loaded)?.graph;
        self.costs.learn(scope.io.now, graph, window, &layout.slots, &machines);
        if let Some((worker, speed)) = starved(window, &machines) {
            self.costs.limit_speed(machines[worker].id, speed, scope.io.now);
        }
        Some(())
    }

    /// That too fails while a task is reading them.
    pub fn forget_costs(&mut self) -> Option<()> {
        self.costs.forget(&mut Arc::get_mut(&mut self.loaded)?.graph);
        Some(())
    }

    /// The workers for a move: those of the run, with spares in the places of the busiest of the slower ones. Several
    /// go at once, since the next would otherwise hold the job up nearly as much.
    fn with_spares<'a>(&self, scope: &'a Scope, present: &Layout, window: &Window) -> Chosen<'a> {
        let (candidates, now) = (candidates(scope, false), scope.io.now);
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
        for (worker, _) in busy {
            let (link, member) = chosen[worker];
            let may_go = taken.contains(&link);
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
        let most_restored = present.restored_weights(pieces).into_iter().max().unwrap_or(0);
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
        (fitting::fits(scope, self, &layout, pieces) && room::has_room(scope, self, present, &layout))
            .then(|| (layout, 1.0 - best.0 / before))
    }

    /// Where the processes would go now, if that gives work to a worker that the last run didn't have.
    pub fn with_newcomers(&self, scope: &Scope, pieces: &[PieceEntry]) -> Option<Layout> {
        let (last, chosen) = (self.last.as_ref()?, self.choose(scope, candidates(scope, false)));
        let workers = contacts(&chosen);
        let slots = slots_after(last, self.graph(), pieces, &workers, &self.hosts(scope, &chosen))?;
        let has_newcomer = slots.iter().any(|slot| slot.worker as usize >= last.workers.len());
        Some(Layout { workers, slots })
            .filter(|layout| has_newcomer && room::has_room(scope, self, last, layout))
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

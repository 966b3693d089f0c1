//! The one answer to whether a job fits on some workers: their plans, or what is short.

use kahn_network::placement::{Host, Slot};
use kahn_protocol::checkpoint::PieceEntry;
use kahn_protocol::lives::Seat;
use kahn_protocol::plan::WorkerPlan;

use super::candidates::{Chosen, contacts, has_had_more, run_bytes};
use super::placement::{Lack, Placement};
use super::roster::{Layout, Roster};
use super::succession::{same_slots, slots_after};
use super::wait::Wait;
use crate::io::Link;
use crate::leader::members::Member;
use crate::leader::scope::Scope;
use crate::plan::{Planner, Unfit};

type Planned = (crate::plan::Layout, Vec<WorkerPlan>);

/// What a plan must keep to.
#[derive(Clone, Copy)]
pub(super) enum Terms<'a> {
    /// Processes go wherever they fit, and stay where they were if that is nearly as good.
    Anywhere,
    /// They have just these slots.
    Exactly(&'a [Slot]),
    /// Only the new lives in these seats of a run are wanted, and must fit.
    Lives(&'a Roster, &'a [Seat]),
    /// The workers are taken to have no other job. These slots are tried first.
    Alone(Option<&'a [Slot]>),
}

/// Why there is no plan.
pub(super) enum Shortage {
    /// It is too soon to say.
    Unknown,
    /// It may pass.
    Passing(Wait),
    /// The job will never fit, for this reason.
    Lasting(String),
}

impl Shortage {
    /// Whether only other workers could help.
    pub fn is_of_size(&self) -> bool {
        matches!(self, Self::Lasting(_) | Self::Passing(Wait::TooFewWorkers(..)))
    }
}

impl From<Unfit> for Shortage {
    fn from(Unfit(why): Unfit) -> Self {
        Self::Lasting(why)
    }
}

pub(super) struct Plans {
    pub layout: Layout,
    /// By worker: its link, the memory that it sets aside, and its plan.
    pub parts: Vec<(Link, u64, WorkerPlan)>,
}

/// Plans a run that restores these pieces on these workers. It changes nothing, so it serves for questions too.
pub(super) fn plan(
    scope: &Scope,
    placement: &Placement,
    pieces: &[PieceEntry],
    chosen: &Chosen,
    terms: Terms,
) -> Result<Plans, Shortage> {
    let (workers, hosts) = (contacts(chosen), placement.hosts(scope, chosen));
    let planner = placement.planner(scope, &workers, &hosts, pieces);
    let (layout, plans) = match terms {
        Terms::Anywhere => anywhere(scope, placement, chosen, planner)?,
        Terms::Exactly(slots) => planner.plan(Some(slots))?,
        Terms::Lives(Roster { layout: Layout { workers, slots }, windows, .. }, seats) => {
            let may_overdraw = seats.iter().all(|&seat| chosen[seat as usize].1.runs.is_empty());
            let mut hosts = hosts.clone();
            for &seat in seats {
                let (host, member) = (&mut hosts[seat as usize], chosen[seat as usize].1);
                host.memory =
                    host.memory.saturating_sub(member.shares(scope.run).map(|it| it.reserved).sum());
            }
            Planner { workers, hosts: &hosts, may_overdraw, ..planner }.plan_seats(slots, seats, windows)?
        }
        Terms::Alone(wish) => alone(scope, chosen, &planner, wish)?,
    };
    let slots = Vec::from_iter(layout.places.iter().map(|place| place.slot));
    if matches!(terms, Terms::Exactly(wished) if slots != wished) {
        return Err(Shortage::Lasting("its processes would have to change places".into()));
    }
    let parts = chosen.iter().zip(layout.reserved).zip(plans);
    let parts = parts.map(|((&(link, member), reserved), plan)| {
        let more = run_bytes(scope, member);
        (link, reserved + more, WorkerPlan { overhead: plan.overhead + more, ..plan })
    });
    Ok(Plans { layout: Layout { workers, slots }, parts: parts.collect() })
}

fn anywhere(
    scope: &Scope,
    placement: &Placement,
    chosen: &Chosen,
    planner: Planner,
) -> Result<Planned, Shortage> {
    if let Some(wait) = known_wait(scope, placement, chosen) {
        return Err(Shortage::Passing(wait));
    }
    let planner =
        Planner { may_overdraw: !is_shared(scope, chosen) && !is_short_handed(scope, chosen), ..planner };
    let (last, Planner { graph, pieces, workers, hosts, .. }) = (placement.last.as_ref(), &planner);
    let slots = last.and_then(|last| slots_after(last, graph, pieces, workers, hosts));
    // The checkpoint was committed because it fits where it was taken. Placing it anew may find no such layout.
    let where_taken = || {
        let has_threads = |slot: &Slot| slot.thread < hosts[slot.worker as usize].threads;
        let same = same_slots(last?, workers).filter(|same| Some(same) != slots.as_ref())?;
        same.iter().all(has_threads).then(|| planner.plan(Some(&same)).ok())?
    };
    let with_loans = || {
        let idle = |&(link, member): &(Link, &Member)| {
            // The checkpoint may have been taken before this worker led.
            let leading = if link == Link::Own { scope.members.leading_bytes() } else { 0 };
            leading + if member.profile.listening.stations.is_empty() { member.profile.set_aside } else { 0 }
        };
        let idle = Vec::from_iter(chosen.iter().map(idle));
        planner.may_overdraw.then(|| planner.plan_with_loans(slots.as_deref(), &idle))?
    };
    planner.plan(slots.as_deref()).or_else(|unfit| {
        where_taken().or_else(with_loans).ok_or_else(|| shortage(scope, chosen, &planner, unfit))
    })
}

/// What earlier runs have shown these workers to lack.
fn known_wait(scope: &Scope, placement: &Placement, chosen: &Chosen) -> Option<Wait> {
    if chosen.is_empty() {
        return Some(Wait::NoWorker);
    } else if let Some(why) = placement.known_lack(scope, chosen) {
        return Some(Wait::TooFewWorkers(chosen.len(), why));
    }
    let Lack::Turn(workers) = &placement.lack else { return None };
    let mut members = workers.iter().filter_map(|worker| scope.members.find(worker.id));
    let is_crowded = members.any(|(_, member)| member.is_crowded(scope.run));
    is_crowded.then(|| Wait::Memory("they hold the memory that its queues need".into()))
}

/// Names what a job that doesn't fit is short of.
fn shortage(scope: &Scope, chosen: &Chosen, planner: &Planner, Unfit(mut why): Unfit) -> Shortage {
    let (job, is_shared) = (scope.job, is_shared(scope, chosen));
    let of_workers = |why| Shortage::Passing(Wait::TooFewWorkers(chosen.len(), why));
    if lacks_only_disks(chosen, planner) {
        let is_known = chosen.iter().all(|(_, member)| member.most_disk.is_some());
        return if is_known { Shortage::Passing(Wait::Disk) } else { Shortage::Unknown };
    } else if is_short_handed(scope, chosen) {
        return of_workers(why);
    } else if is_shared {
        match alone(scope, chosen, planner, None) {
            Ok(_) => return Shortage::Passing(Wait::Memory(why)),
            Err(Unfit(own)) => why = own,
        }
    }
    // After a mend it may not fit with any disks, and then it has none to wait for.
    let has_had_disks = job.most_workers > 0
        && planner.needs_disks(chosen.iter().map(|(_, member)| member.profile.memory))
        && (job.mends == 0 || is_shared || fits_with_disks(planner, std::iter::repeat(u64::MAX)));
    if has_had_disks || has_had_more(scope, planner.workers) {
        of_workers(why)
    } else {
        Shortage::Lasting(why)
    }
}

/// Whether the job would fit if their disks were empty and well. An earlier run may have yet to let go of them.
fn lacks_only_disks(chosen: &Chosen, planner: &Planner) -> bool {
    let emptied = chosen.iter().map(|(_, member)| {
        member.most_disk.filter(|&most| most > 0 || member.profile.set_aside == 0).unwrap_or(u64::MAX)
    });
    emptied.clone().any(|disk| disk > 0) && fits_with_disks(planner, emptied)
}

fn fits_with_disks(planner: &Planner, disks: impl Iterator<Item = u64>) -> bool {
    let with = |(host, disk): (&Host, u64)| Host { disk, shared_disk: None, ..host.clone() };
    let hosts = Vec::from_iter(planner.hosts.iter().zip(disks).map(with));
    Planner { hosts: &hosts, ..*planner }.plan(None).is_ok()
}

fn alone(scope: &Scope, chosen: &Chosen, planner: &Planner, wish: Option<&[Slot]>) -> Result<Planned, Unfit> {
    let shared_disk = scope.members.shared_disks(true);
    let whole = |(&(link, member), host): (&(Link, &Member), &Host)| {
        let leading = scope.members.leading.get(scope.name).unwrap_or(&0) + scope.members.history;
        Host {
            memory: member.profile.memory.saturating_sub(if link == Link::Own { leading } else { 0 }),
            disk: member.disk,
            shared_disk: shared_disk(member),
            ..host.clone()
        }
    };
    let hosts = Vec::from_iter(chosen.iter().zip(planner.hosts).map(whole));
    Planner { hosts: &hosts, may_overdraw: true, ..*planner }.plan(wish)
}

fn is_shared(scope: &Scope, chosen: &Chosen) -> bool {
    chosen.iter().any(|(_, member)| member.other_runs(scope.run).next().is_some())
}

fn is_short_handed(scope: &Scope, chosen: &Chosen) -> bool {
    chosen.len() < scope.job.most_workers.max(scope.job.options.workers.unwrap_or(0)) as usize
}

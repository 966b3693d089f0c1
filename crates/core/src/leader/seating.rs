//! Which workers a run gets, what each offers, and where its processes would best sit.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use kahn_network::Graph;
use kahn_network::placement::{Host, Seat, bottleneck, place, place_around};
use kahn_protocol::plan::Contact;
use kahn_protocol::time::{SECOND, Time};

use super::gauge::Window;
use super::job::{Context, Driver, Phase};
use super::members::Member;
use super::speeds;
use crate::io::Link;
use crate::plan::reservations;

/// The leader's memory for each process and channel of a job.
const GRAPH_BYTES: (u64, u64) = (3 << 10, 1 << 10);
/// A shorter run is a worse guide to costs than what was known before it.
const TELLING_RUN: Time = 5 * SECOND;
/// Between this many workers new connections take long to open, so processes stay where they were...
pub(super) const MANY_WORKERS: usize = 64;
/// ...unless the busiest thread would have this much more to do.
const STAYING_ALLOWANCE: f64 = 1.15;

/// Workers, and each process's seat among them.
pub(super) type Seating = (Vec<Contact>, Vec<Seat>);

pub(super) type Chosen<'a> = Vec<(Link, &'a Member)>;

pub(super) fn leaders_memory(graph: &Graph, link: Link) -> u64 {
    let bytes = graph.processes.len() as u64 * GRAPH_BYTES.0 + graph.channels.len() as u64 * GRAPH_BYTES.1;
    if link == Link::Own { bytes } else { 0 }
}

impl Driver {
    /// The workers that a run would get now: those it had, then the least loaded and the fastest. The leader
    /// and its heir come last.
    pub fn choose_workers<'a>(&self, context: &'a Context) -> Chosen<'a> {
        self.choose_workers_but(context, None)
    }

    pub fn choose_workers_but<'a>(&self, context: &'a Context, except: Option<Link>) -> Chosen<'a> {
        let job = self.job(context);
        let before: BTreeMap<Contact, usize> = job.workers.iter().copied().zip(0..).collect();
        let is_fit = |&(link, member): &(Link, &Member)| {
            Some(link) != except
                && !member.is_leaving
                && member.profile.can_run(job)
                && !context.members.is_shunned(member.profile.contact.id, context.io.now)
        };
        let index = |member: &Member| before.get(&member.profile.contact).copied().unwrap_or(usize::MAX);
        let mut chosen: Vec<_> =
            context.members.iter().map(|(&link, member)| (link, member)).filter(is_fit).collect();
        let speeds = self.loaded.iter().flat_map(|loaded| speeds::expected(&loaded.graph, &chosen));
        let speeds: BTreeMap<Link, f64> = chosen.iter().map(|&(link, _)| link).zip(speeds).collect();
        chosen.sort_by_cached_key(|&(link, member)| {
            let load = member.reserved.keys().filter(|name| **name != self.name).count();
            let speed = speeds.get(&link).map(|speed| Reverse(speed.to_bits()));
            (index(member), load, link == Link::Own, context.members.heir() == Some(link), speed)
        });
        chosen.truncate(job.options.workers.map_or(usize::MAX, |workers| workers as usize));
        // The last fill the places of those that have gone, so that the others keep theirs.
        for at in 0..chosen.len().min(before.len()) {
            if index(chosen[at].1) != at {
                chosen[at..].rotate_right(1);
            }
        }
        chosen
    }

    pub fn hosts(&self, chosen: &Chosen) -> Vec<Host> {
        let Some(loaded) = &self.loaded else { return vec![] };
        let host = |(&(link, member), speed): (&(Link, &Member), f64)| {
            let others = member.reserved.iter().filter(|(name, _)| **name != self.name);
            let taken = others.map(|(_, bytes)| bytes).sum::<u64>() + leaders_memory(&loaded.graph, link);
            let speed = speed * loaded.costs.correction(member.profile.contact.id);
            Host::new(member.profile.threads, member.profile.memory.saturating_sub(taken), speed)
        };
        chosen.iter().zip(speeds::expected(&loaded.graph, chosen)).map(host).collect()
    }

    pub fn learn_costs(&mut self, context: &Context, window: &Window) {
        let (Phase::Placed(placed), Some(loaded)) = (&self.phase, &mut self.loaded) else { return };
        let members: Vec<_> = context.members.iter().map(|(&link, member)| (link, member)).collect();
        let contacts = members.iter().map(|(_, member)| member.profile.contact);
        let speeds: BTreeMap<_, _> = contacts.zip(speeds::expected(&loaded.graph, &members)).collect();
        // A worker that has just died was about as fast as the rest.
        let usual = speeds::median(speeds.values().copied().collect());
        let speed = |&contact: &Contact| (contact, speeds.get(&contact).copied().unwrap_or(usual));
        let workers: Vec<_> = placed.workers.iter().map(speed).collect();
        loaded.costs.learn(&mut loaded.graph, window, &placed.places, &workers);
    }

    /// Keeps what a run that is ending has shown, for the next.
    pub fn remember_run(&mut self, context: &Context) {
        let window = self.balance().map(|balance| balance.gauge.whole());
        if let Some(window) = window.filter(|window| self.wish.is_none() && window.span() >= TELLING_RUN) {
            self.learn_costs(context, &window);
        }
        if let Phase::Placed(placed) = &self.phase {
            self.last_seating = placed.seating();
        }
    }

    /// Seats to try before placing the job afresh.
    pub fn wished_seats(&self, graph: &Graph, workers: &[Contact], hosts: &[Host]) -> Option<Vec<Seat>> {
        if let Some((_, seats)) = self.wish.as_ref().filter(|(meant, _)| meant == workers) {
            return Some(seats.clone());
        }
        seats_after(&self.last_seating, graph, workers, hosts)
    }

    /// Whether a move would give some work to workers that have joined.
    pub fn would_use_newcomers(&self, context: &Context) -> bool {
        let (Phase::Placed(placed), Some(loaded)) = (&self.phase, &self.loaded) else { return false };
        let chosen = self.choose_workers(context);
        let workers: Vec<_> = chosen.iter().map(|(_, member)| member.profile.contact).collect();
        let is_new = |seat: &Seat| seat.worker as usize >= placed.workers.len();
        seats_after(&placed.seating(), &loaded.graph, &workers, &self.hosts(&chosen))
            .is_none_or(|seats| seats.iter().any(is_new))
    }
}

/// The seats of a large run's successor. A newcomer takes over the whole share of the worker whose place it has.
fn seats_after(
    (before, seats): &Seating,
    graph: &Graph,
    workers: &[Contact],
    hosts: &[Host],
) -> Option<Vec<Seat>> {
    if before.len() < MANY_WORKERS {
        return None;
    }
    let indexes: BTreeMap<_, _> = workers.iter().zip(0..).collect();
    let successor = |(at, worker): (usize, &Contact)| {
        let has_newcomer = || workers.get(at).is_some_and(|newcomer| !before.contains(newcomer));
        indexes.get(worker).copied().or_else(|| has_newcomer().then_some(at))
    };
    let successors: Vec<_> = before.iter().enumerate().map(successor).collect();
    let kept: Vec<_> = seats.iter().map(|seat| successors[seat.worker as usize]).collect();
    let memory = reservations(graph, true);
    let (staying, fresh) =
        (place_around(graph, &memory, hosts, &kept).ok()?, place(graph, &memory, hosts).ok()?);
    let may_stay = bottleneck(graph, &staying, hosts) <= STAYING_ALLOWANCE * bottleneck(graph, &fresh, hosts);
    Some(if may_stay { staying } else { fresh })
}

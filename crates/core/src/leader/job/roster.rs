//! Who runs what in a run.

use std::collections::{BTreeMap, BTreeSet};

use kahn_network::placement::Slot;
use kahn_network::{Graph, ProcessId};
use kahn_protocol::checkpoint::PieceEntry;
use kahn_protocol::control::Control;
use kahn_protocol::directive::Directive;
use kahn_protocol::ledger::RunId;
use kahn_protocol::lives::Seat;
use kahn_protocol::plan::{Contact, WorkerPlan};
use kahn_protocol::planted::Planted;
use serde::{Deserialize, Serialize};

use super::candidates::candidates;
use crate::io::{Io, Link};
use crate::leader::scope::Scope;
use crate::plan::windows;

/// Workers, and each process's slot among them. It is stored after a merged manifest.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Layout {
    pub workers: Vec<Contact>,
    pub slots: Vec<Slot>,
}

impl Layout {
    /// By process: whether it is on one of these workers.
    pub fn is_on(&self, workers: &[Contact]) -> Vec<bool> {
        self.slots.iter().map(|slot| workers.contains(&self.workers[slot.worker as usize])).collect()
    }

    /// By worker: the weight of the tokens that it would restore from these pieces.
    pub fn restored_weights(&self, pieces: &[PieceEntry]) -> Vec<u64> {
        let mut restored = vec![0; self.workers.len()];
        for (piece, tokens) in pieces.iter().filter_map(|piece| Some((piece, piece.tokens.as_ref()?))) {
            restored[self.slots[piece.process as usize].worker as usize] += tokens.weight;
        }
        restored
    }

    /// The loss of a worker that has no processes ends no run. This has a spare in the place of each, or else nobody.
    pub fn with_live_idlers(&self, scope: &Scope) -> Self {
        let live = BTreeSet::from_iter(candidates(scope, true).iter().map(|(_, member)| member.contact()));
        let (own, busy) = (
            BTreeSet::from_iter(self.workers.iter().copied()),
            BTreeSet::from_iter(self.slots.iter().map(|slot| slot.worker)),
        );
        let (mut spares, mut workers, mut indexes) = (live.difference(&own), vec![], vec![]);
        for (index, worker) in (0..).zip(&self.workers) {
            indexes.push(workers.len() as u32);
            workers.extend(if busy.contains(&index) || live.contains(worker) {
                Some(worker)
            } else {
                spares.next()
            });
        }
        let slots = self.slots.iter().map(|&slot| Slot { worker: indexes[slot.worker as usize], ..slot });
        Self { workers, slots: slots.collect() }
    }
}

#[derive(Clone)]
pub(super) struct Roster {
    run: RunId,
    pub layout: Layout,
    /// The workers that have processes, with their indexes in the layout. A new life has none until it has its plan.
    pub links: BTreeMap<Link, usize>,
    pub shards: BTreeSet<Slot>,
    /// By channel, as they were planned. A new leader has none until it has planned a life.
    pub windows: Vec<u64>,
}

impl Roster {
    pub fn new(run: RunId, layout: Layout, links: BTreeMap<Link, usize>) -> Self {
        let busy = BTreeSet::from_iter(layout.slots.iter().map(|slot| slot.worker as usize));
        assert!(
            links.values().all(|index| busy.contains(index)),
            "only a worker that has processes has a link"
        );
        Self { run, shards: layout.slots.iter().copied().collect(), layout, links, windows: vec![] }
    }

    /// Takes the windows from the plans of the whole run, unless it has them.
    pub fn note_windows(&mut self, graph: &Graph, parts: &[(Link, u64, WorkerPlan)]) {
        if self.windows.is_empty() {
            self.windows = windows(graph.channels.len(), parts.iter().map(|(.., plan)| plan));
        }
    }

    pub fn worker(&self, link: Link) -> Option<Contact> {
        self.links.get(&link).map(|&index| self.layout.workers[index])
    }

    /// Whether the news with this number is of a life that has a seat. Its worker may have had another before.
    pub fn is_seated(&self, scope: &Scope, link: Link, number: u64) -> bool {
        let first_news = |&index: &usize| scope.job.lives.tenure(self.run, index as Seat).first_news();
        self.links.get(&link).is_some_and(|index| number > first_news(index) || Planted::AnySaves.is_on())
    }

    /// A worker that waits for this run to let it go.
    pub fn leaver(&self, scope: &Scope) -> Option<Contact> {
        let mut leaving = scope.members.iter().filter(|(_, member)| member.status.is_leaving);
        leaving.find(|(link, _)| self.links.contains_key(link)).map(|(_, member)| member.contact())
    }

    /// A worker's seat, if that has processes.
    pub fn seat_of(&self, worker: Contact) -> Option<Seat> {
        let seat = self.layout.workers.iter().position(|&own| own == worker)? as Seat;
        self.shards_of(seat).next().map(|_| seat)
    }

    pub fn shards_of(&self, worker: Seat) -> impl Iterator<Item = &Slot> {
        self.shards.range(Slot { worker, thread: 0 }..=Slot { worker, thread: u32::MAX })
    }

    pub fn processes_of(&self, seat: Seat) -> Vec<ProcessId> {
        (0..).zip(&self.layout.slots).filter(|(_, slot)| slot.worker == seat).map(|(id, _)| id).collect()
    }

    /// How many shards each worker has.
    pub fn shards_by_link(&self) -> BTreeMap<Link, usize> {
        self.links.iter().map(|(&link, &index)| (link, self.shards_of(index as Seat).count())).collect()
    }

    pub fn index_of(&self, process: ProcessId) -> usize {
        self.layout.slots[process as usize].worker as usize
    }

    pub fn host_of(&self, process: ProcessId) -> Contact {
        self.layout.workers[self.index_of(process)]
    }

    pub fn direct(&self, io: &mut Io, directive: &Directive) {
        self.direct_each(io, |_| Some(directive.clone()));
    }

    /// Sends each worker, by its index, a directive of its own.
    pub fn direct_each(&self, io: &mut Io, mut directive: impl FnMut(usize) -> Option<Directive>) {
        for (&link, &index) in &self.links {
            if let Some(directive) = directive(index) {
                io.send(link, Control::Direct(self.run, directive));
            }
        }
    }
}

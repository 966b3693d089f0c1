//! The floors that a worker holds: its own, and the copies that it keeps for others.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use kahn_protocol::budget::Budget;
use kahn_protocol::control::Control;
use kahn_protocol::floors::{FloorId, Height, Holding, Outline, Refusal, Transfer};
use kahn_protocol::lives::Tenure;
use kahn_protocol::planted::Planted;
use kahn_protocol::time::{SECOND, Time};

use super::calls::{Calls, Entries, send_entries};
use super::floor::Floor;
use crate::io::{Io, Link};

/// Memory that was given up is not taken again for this long, so that the queue that wanted it gets it.
const ABSTENTION: Time = 10 * SECOND;
/// Beyond so many copies, it forgets what it knew of the oldest runs'.
const MOST_REMEMBERED: usize = 4096;
/// The pins of lives that are over are never taken back.
const MOST_PINNED: usize = 256;
const SEALED: Height = Height::MAX;

struct Held {
    floor: Arc<Floor>,
    is_copy: bool,
    /// A leader has its outline, and may start a run or a life from it. So it must neither change nor release anything.
    is_sealed: bool,
}

pub(crate) struct Keeper {
    budget: Arc<Budget>,
    held: BTreeMap<FloorId, Held>,
    /// The least height that it still takes for each copy, whether or not it has one. A call on a link that was given up
    /// may come after a later one. And a life may run on after its floor is sealed and dropped, and must still release nothing.
    least: BTreeMap<FloorId, Height>,
    /// As if sealed, until the leader takes that back. They need not be here any more. The latest are last.
    pinned: VecDeque<FloorId>,
    /// Those of which the leader has yet to hear.
    untold_pins: Vec<FloorId>,
    pub(super) calls: Calls,
    /// The floors that the leader takes to be here, and whether that may be out of date.
    told: BTreeSet<FloorId>,
    must_tell: bool,
    outlines: Vec<(FloorId, Option<Outline>)>,
    abstains_until: Time,
}

impl Keeper {
    pub fn new(budget: Arc<Budget>) -> Self {
        let (held, calls, told, outlines) = Default::default();
        Self {
            budget,
            held,
            least: BTreeMap::new(),
            pinned: VecDeque::new(),
            untold_pins: vec![],
            calls,
            told,
            must_tell: false,
            outlines,
            abstains_until: 0,
        }
    }

    pub(super) fn budget(&self) -> &Arc<Budget> {
        &self.budget
    }

    /// The same, unless memory has lately been short.
    pub(super) fn budget_to_keep(&self, now: Time) -> Option<&Arc<Budget>> {
        (!self.is_abstaining(now)).then_some(&self.budget)
    }

    pub fn floors(&self) -> impl Iterator<Item = (FloorId, Height)> {
        self.held.iter().map(|(&id, held)| (id, held.floor.height))
    }

    fn is_abstaining(&self, now: Time) -> bool {
        now < self.abstains_until
    }

    pub(super) fn get(&self, now: Time, id: FloorId, height: Height) -> Result<&Floor, Refusal> {
        let floor = self.held.get(&id).map(|held| &*held.floor).filter(|floor| floor.height == height);
        floor.ok_or(if self.is_abstaining(now) { Refusal::NoMemory } else { Refusal::Missing })
    }

    /// Puts a floor in the place of the one before. An empty one stands for none.
    pub(super) fn hold(&mut self, id: FloorId, floor: Arc<Floor>, is_copy: bool) -> Result<(), Refusal> {
        self.forget(id)?;
        if !floor.entries.is_empty() {
            self.held.insert(id, Held { floor, is_copy, is_sealed: false });
        } else if floor.height > 1 {
            // This life will now release what the floors of earlier ones would read. Its first report is of where it began.
            self.held.retain(|other, _| FloorId { life: id.life, ..*other } != id || other.life > id.life);
            // Others may have such floors too, so the leader is shown that the latest is empty.
            self.held
                .extend((is_copy && id.life > 0).then_some((id, Held { floor, is_copy, is_sealed: false })));
        }
        Ok(())
    }

    /// Lets a floor go at its shard's word, and returns it.
    pub(super) fn forget(&mut self, id: FloorId) -> Result<Option<Arc<Floor>>, Refusal> {
        let is_sealed =
            self.least.get(&id) == Some(&SEALED) || self.held.get(&id).is_some_and(|held| held.is_sealed);
        if is_sealed && !Planted::OpenKeeper.is_on() {
            return Err(Refusal::Sealed);
        } else if self.pinned.contains(&id) && !Planted::NoPin.is_on() {
            return Err(Refusal::Pinned);
        }
        self.must_tell = true;
        Ok(self.held.remove(&id).map(|held| held.floor))
    }

    pub fn seal(&mut self, ids: Vec<FloorId>) {
        for id in ids {
            let outline = self.held.get_mut(&id).map(|held| {
                held.is_sealed = true;
                self.least.extend(held.is_copy.then_some((id, SEALED)));
                held.floor.outline()
            });
            if outline.is_none() {
                // Its first copy may be on the way.
                self.least.insert(id, SEALED);
                self.told.remove(&id);
            }
            self.outlines.push((id, outline));
        }
    }

    pub fn pin(&mut self, ids: Vec<FloorId>) {
        self.pinned.extend(&ids);
        self.pinned.drain(..self.pinned.len().saturating_sub(MOST_PINNED));
        self.untold_pins.extend(ids);
    }

    pub fn unpin(&mut self, ids: &[FloorId]) {
        self.pinned.retain(|id| !ids.contains(id));
    }

    /// Lets floors go at the leader's word.
    pub fn drop_floors(&mut self, ids: &[FloorId]) {
        self.held.retain(|id, _| !ids.contains(id));
        self.told.retain(|id| !ids.contains(id));
    }

    /// Gives all its memory back.
    pub fn clear(&mut self, io: &mut Io) {
        self.held.clear();
        self.calls.drop_all(io);
        self.must_tell = true;
    }

    /// The same, for something that needs it.
    pub fn drop_all(&mut self, io: &mut Io) {
        if !self.is_abstaining(io.now) {
            tracing::info!("floors and kept tokens are dropped, as memory is short");
        }
        self.clear(io);
        self.abstains_until = io.now + ABSTENTION;
    }

    fn take_untold(&mut self) -> Vec<Holding> {
        let untold = self.held.iter().filter(|&(&id, _)| self.told.insert(id));
        untold
            .map(|(&id, held)| Holding { id, is_copy: held.is_copy, processes: held.floor.processes() })
            .collect()
    }

    /// All the floors, for a new leader.
    pub fn rejoin(&mut self) -> Vec<Holding> {
        (self.told, self.outlines) = Default::default();
        self.untold_pins = self.pinned.iter().copied().collect();
        self.take_untold()
    }

    /// The outlines that the leader has asked for, and what has changed since it was told.
    pub fn take_news(&mut self) -> Vec<Control> {
        let mut news = vec![];
        if !self.outlines.is_empty() {
            news.push(Control::Sealed(std::mem::take(&mut self.outlines)));
        }
        if !self.untold_pins.is_empty() {
            let outline = |id| (id, self.held.get(&id).map(|held| held.floor.outline()));
            news.push(Control::Pinned(self.untold_pins.drain(..).map(outline).collect()));
        }
        if std::mem::take(&mut self.must_tell) {
            let lost = Vec::from_iter(self.told.extract_if(.., |id| !self.held.contains_key(id)));
            let gained = self.take_untold();
            news.extend((lost.len() + gained.len() > 0).then_some(Control::Holds(gained, lost)));
        }
        news
    }

    pub fn end_run(&mut self, run: Tenure) {
        self.calls.end_run(run);
    }

    /// Returns whether it had dialled the link.
    pub fn closed(&mut self, link: Link) -> bool {
        self.calls.closed(link, Refusal::Unreachable)
    }

    pub fn receive(&mut self, io: &mut Io, link: Link, message: Transfer) {
        let (number, answer) = match message {
            Transfer::Fragments(number, fragments) => {
                let (budget, is_abstaining) = (&self.budget, self.is_abstaining(io.now));
                return self.calls.take_fragments(io.now, (link, number), fragments, |bytes| match link {
                    Link::Accepted(_) if is_abstaining => None,
                    Link::Accepted(_) => budget.stage_floor(bytes),
                    _ => budget.stage_fetched_floor(bytes),
                });
            }
            Transfer::Answer(number, answer) => return self.calls.take_answer(link, number, answer),
            Transfer::Forget(id) => return drop(self.forget(id)),
            Transfer::Keep(number, id, height, serials) => {
                let arrived = self.calls.take_arrived(link, number);
                (number, self.keep(id, height, &serials, arrived))
            }
            Transfer::Want(number, id, height, processes) => {
                let wanted = BTreeSet::from_iter(processes);
                let answer = self.get(io.now, id, height).map(|floor| {
                    let entries = floor.entries.iter().filter(|entry| wanted.contains(&entry.label.process));
                    send_entries(io, link, number, entries)
                });
                (number, answer)
            }
        };
        io.send(link, Control::Transfer(Transfer::Answer(number, answer)));
    }

    /// Makes a floor of the one before and what has arrived. It holds a whole one afterwards, or none.
    fn keep(
        &mut self,
        id: FloorId,
        height: Height,
        serials: &[u64],
        arrived: Result<Entries, Refusal>,
    ) -> Result<(), Refusal> {
        if self.least.get(&id).is_some_and(|&least| height < least && least != SEALED) {
            return Err(Refusal::Missing);
        }
        let before = self.forget(id)?;
        self.least.insert(id, height);
        if self.least.len() > MOST_REMEMBERED {
            self.least.pop_first();
        }
        let arrived = arrived?;
        let known = before.iter().flat_map(|floor| &floor.entries).chain(&arrived);
        let known = BTreeMap::from_iter(known.map(|entry| (entry.label.serial, entry)));
        let entries: Option<_> = serials.iter().map(|serial| known.get(serial).copied().cloned()).collect();
        self.hold(id, Floor { height, entries: entries.ok_or(Refusal::Missing)? }.into(), true)
    }
}

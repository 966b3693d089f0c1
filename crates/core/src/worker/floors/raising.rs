//! One run's floors, from its shards' reports to its keeper's answers.
//!
//! A floor passes three steps, and a later one may overtake it at any. It is reported; it is whole, once its sinks' output
//! is saved or at hand; and it is kept. Only then is its shard told, which releases the tokens before it. Having no floor passes
//! the same steps, as an empty one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kahn_network::ProcessId;
use kahn_protocol::checkpoint::Piece;
use kahn_protocol::floors::{FloorId, Height, Item, Label, Refusal, Stand, Transfer};
use kahn_protocol::ledger::SinkPosition;
use kahn_protocol::limits::FLOOR_PERIOD;
use kahn_protocol::plan::{Contact, WorkerPlan};
use kahn_protocol::planted::Planted;
use kahn_protocol::time::{NEVER, Time};
use kahn_retry::Backoff;
use kahn_shard::{Order, Output, ProcessFloor, Rise};

use super::floor::{CHUNK_BYTES, Entry, Floor};
use super::input::Input;
use super::keeper::Keeper;
use super::unsaved::Unsaved;
use crate::io::{Action, Io};

/// A run that raises no floors has no shards here.
#[derive(Default)]
pub(in crate::worker) struct Raising {
    /// By thread.
    shards: BTreeMap<u32, Shard>,
    /// Once the leader has said. It names none if no other worker is up.
    pub keeper: Option<Option<Contact>>,
    /// It raises none until it is told of a keeper.
    pub is_dormant: bool,
    unsaved: Unsaved,
    input: Input,
    is_urged: bool,
}

struct Shard {
    id: FloorId,
    /// The last that was reported: each process's pieces, and the bytes that it had written if it is a sink.
    reported: BTreeMap<ProcessId, (Vec<Arc<Entry>>, u64)>,
    height: Height,
    whole: Option<Arc<Floor>>,
    /// The call that carries a copy, and the last copy that was answered for.
    sending: Option<(u64, Copy)>,
    kept: Option<Copy>,
    backoff: Backoff<Time>,
    send_at: Time,
    /// The last number that the shard has been told, and the least that a move waits for.
    released: u64,
    urged: u64,
}

/// What a keeper has. It holds none of the bytes here, so that a slow keeper costs no memory.
struct Copy {
    keeper: Contact,
    number: u64,
    serials: BTreeSet<u64>,
    fed: Vec<(ProcessId, u64)>,
}

impl Raising {
    pub fn new(plan: &WorkerPlan) -> Self {
        if !plan.shards.iter().any(|shard| shard.keeps) {
            return Self::default();
        }
        let ids =
            plan.shards.iter().map(|shard| FloorId { run: plan.run, slot: shard.slot, life: plan.life });
        let shards = ids.map(|id| (id.slot.thread, Shard::new(id))).collect();
        Self { shards, unsaved: Unsaved::new(plan), ..Self::default() }
    }

    pub fn set_keeper(&mut self, keeper: Option<Contact>) {
        self.is_dormant = false;
        if self.keeper.replace(keeper) != Some(keeper) {
            self.shards.values_mut().for_each(|shard| shard.send_at = 0);
        }
    }

    /// A move waits for each shard's next floor.
    pub fn urge(&mut self, io: &mut Io) {
        self.is_urged = !self.shards.is_empty();
        for shard in self.shards.values_mut() {
            shard.urged = shard.height + 1;
            shard.order(io, Order::RaiseFloor);
        }
    }

    /// Whether the keeper has just got all of those.
    pub fn take_raised(&mut self) -> bool {
        let is_raised = |shard: &Shard| {
            shard.kept.as_ref().is_some_and(|kept| {
                kept.number >= shard.urged
                    && !kept.serials.is_empty()
                    && self.keeper == Some(Some(kept.keeper))
            })
        };
        self.shards.values().all(is_raised) && std::mem::take(&mut self.is_urged)
    }

    pub fn note_written(&mut self, now: Time, own: &Keeper, output: &Output) {
        self.unsaved.note_written(own.budget_to_keep(now).filter(|_| !self.is_dormant), output);
    }

    pub fn note_saved(&mut self, sink: ProcessId, saved: SinkPosition) {
        self.unsaved.note_saved(sink, saved);
    }

    /// Has a durable checkpoint free no input that these floors would read.
    pub fn keep_input(&mut self, now: Time, fed: &mut [(ProcessId, u64)]) {
        let needed = self.shards.values().flat_map(|shard| {
            let copies = shard.kept.iter().chain(shard.sending.iter().map(|(_, copy)| copy));
            copies
                .flat_map(|copy| copy.fed.iter().copied())
                .chain(shard.whole.iter().flat_map(|floor| floor.fed()))
        });
        self.input.keep(now, fed, needed);
    }

    pub fn take_rise(&mut self, io: &mut Io, own: &mut Keeper, thread: u32, rise: Rise) {
        let Some(shard) = self.shards.get_mut(&thread).filter(|it| rise.is_whole || !it.reported.is_empty())
        else {
            return;
        };
        shard.height = rise.number;
        drop(rise.charges);
        for floor in rise.processes {
            let (process, written) = (floor.process, floor.snapshot.written.bytes);
            let Some(entries) = entries_of(io, own, floor) else {
                return shard.drop_floor(io, own);
            };
            shard.reported.insert(process, (entries, written));
        }
        if Planted::EarlyRelease.is_on() {
            shard.release(io, rise.number);
        }
    }

    /// A shard has no floor.
    pub fn take_none(&mut self, own: &mut Keeper, thread: u32, number: u64) {
        if let Some(shard) = self.shards.get_mut(&thread) {
            (shard.reported, shard.height) = (BTreeMap::new(), number);
            shard.hold(own, vec![]);
        }
    }

    /// Gives back the memory of its floors, and has its shards do so.
    pub fn drop_all(&mut self, io: &mut Io, own: &mut Keeper) {
        self.unsaved.drop_all();
        self.shards.values_mut().for_each(|shard| shard.drop_floor(io, own));
    }

    /// Returns when it next has something to do.
    pub fn advance(&mut self, io: &mut Io, own: &mut Keeper) -> Time {
        let mut next = NEVER;
        for shard in self.shards.values_mut() {
            shard.complete(io, own, &mut self.unsaved);
            if let Some(keeper) = self.keeper {
                shard.take_answer(io, own, keeper);
                next = next.min(shard.send(io, own, keeper));
            }
        }
        next
    }
}

/// `None` if there is no memory for them.
fn entries_of(io: &mut Io, own: &Keeper, floor: ProcessFloor) -> Option<Vec<Arc<Entry>>> {
    let (ProcessFloor { process, snapshot, owed, fed }, budget) = (floor, own.budget_to_keep(io.now)?);
    let tokens = owed.into_iter().map(|(span, batch)| {
        let piece = Piece::Tokens { channel: span.channel, first: span.indexes.start, batch };
        (Item::Tokens(span), piece)
    });
    let entry = |(item, piece): (Item, Piece)| {
        let chunks = piece.encode();
        let charge = budget.stage_floor(chunks.iter().map(|chunk| chunk.len() as u64 + CHUNK_BYTES).sum())?;
        let label = Label { serial: io.number(), process, item };
        Some(Entry { label, chunks, _charges: vec![charge.into()] }.into())
    };
    [(Item::Snapshot(Stand::of(&snapshot, fed)), Piece::Snapshot(snapshot))]
        .into_iter()
        .chain(tokens)
        .map(entry)
        .collect()
}

impl Shard {
    fn new(id: FloorId) -> Self {
        let (reported, height, whole, sending, kept, backoff) = Default::default();
        Self { id, reported, height, whole, sending, kept, backoff, send_at: 0, released: 0, urged: 0 }
    }

    fn order(&self, io: &mut Io, order: Order) {
        io.act(Action::Order(self.id.tenure(), self.id.slot.thread, order));
    }

    fn release(&mut self, io: &mut Io, number: u64) {
        if self.released < number {
            self.released = number;
            self.order(io, Order::FloorKept(number));
        }
    }

    /// The keeper's copy stays good, since nothing more is released until that has heard.
    fn drop_floor(&mut self, io: &mut Io, own: &mut Keeper) {
        self.sending.take().into_iter().for_each(|(call, _)| own.calls.forget(call));
        (self.reported, self.whole) = Default::default();
        _ = own.forget(self.id);
        self.order(io, Order::DropFloor);
    }

    fn stop_sending(&mut self, io: &mut Io, own: &mut Keeper) {
        if let Some((call, copy)) = self.sending.take() {
            own.calls.forget(call);
            own.calls.tell(io, copy.keeper, Transfer::Forget(self.id));
            self.kept.take_if(|kept| kept.keeper == copy.keeper);
        }
    }

    /// Has the last keeper let its copy go, unless it is this one.
    fn forget_copy(&mut self, io: &mut Io, own: &mut Keeper, except: Option<Contact>) {
        if let Some(kept) = self.kept.take_if(|kept| Some(kept.keeper) != except) {
            own.calls.tell(io, kept.keeper, Transfer::Forget(self.id));
        }
    }

    /// Adds the unsaved output to what was last reported.
    fn complete(&mut self, io: &mut Io, own: &mut Keeper, unsaved: &mut Unsaved) {
        let is_new =
            !self.reported.is_empty() && self.whole.as_ref().is_none_or(|it| it.height != self.height);
        if !is_new || !self.reported.iter().all(|(&process, &(_, written))| unsaved.covers(process, written))
        {
            return;
        }
        let mut entries = vec![];
        for (&process, (pieces, written)) in &self.reported {
            entries.extend(pieces.iter().cloned().chain(unsaved.entries(io, process, *written)));
        }
        self.hold(own, entries);
    }

    fn hold(&mut self, own: &mut Keeper, entries: Vec<Arc<Entry>>) {
        let floor = self.whole.insert(Floor { height: self.height, entries }.into());
        self.send_at = if own.hold(self.id, floor.clone(), false).is_ok() { 0 } else { NEVER };
    }

    fn take_answer(&mut self, io: &mut Io, own: &mut Keeper, keeper: Option<Contact>) {
        let Some((call, copy)) = &self.sending else { return };
        if Some(copy.keeper) != keeper {
            return self.stop_sending(io, own);
        }
        let Some(answer) = own.calls.poll(io, *call) else { return };
        let (_, copy) = self.sending.take().expect("it was just there");
        self.kept.take_if(|kept| {
            kept.keeper == copy.keeper && !matches!(answer, Err(Refusal::Unreachable | Refusal::Pinned))
        });
        match answer {
            Ok(_) => {
                tracing::debug!(seat = self.id.slot.worker, number = copy.number, "a floor is kept");
                self.forget_copy(io, own, Some(copy.keeper));
                self.release(io, copy.number);
                self.backoff.reset();
                self.kept = Some(copy);
            }
            // This worker's own copy still serves if another fails.
            Err(Refusal::NoMemory) => {
                self.forget_copy(io, own, None);
                self.release(io, copy.number);
                self.send_at = if copy.number == self.height { NEVER } else { 0 };
            }
            Err(Refusal::Pinned) => self.send_at = io.now + FLOOR_PERIOD,
            Err(Refusal::Sealed) => self.send_at = NEVER,
            Err(Refusal::Missing | Refusal::Unreachable) => self.send_at = io.now + self.backoff.pause(),
        }
    }

    /// Sends the keeper what it lacks. Returns when it will, if that must wait.
    fn send(&mut self, io: &mut Io, own: &mut Keeper, keeper: Option<Contact>) -> Time {
        let Some(floor) = self.whole.clone().filter(|_| self.sending.is_none()) else { return NEVER };
        let (id, height) = (self.id, floor.height);
        let kept = self.kept.as_ref().filter(|kept| Some(kept.keeper) == keeper);
        if kept.is_some_and(|kept| kept.number == height) {
            return NEVER;
        } else if io.now < self.send_at {
            return self.send_at;
        }
        let Some(keeper) = keeper else {
            self.forget_copy(io, own, None);
            self.release(io, height);
            return NEVER;
        };
        let is_new =
            |entry: &&Arc<Entry>| kept.is_none_or(|kept| !kept.serials.contains(&entry.label.serial));
        let new = Vec::from_iter(floor.entries.iter().filter(is_new).cloned());
        let bytes = |entries: &[Arc<Entry>]| entries.iter().map(|entry| entry.bytes()).sum::<usize>();
        tracing::debug!("a floor has {} bytes, of which {} are new", bytes(&floor.entries), bytes(&new));
        let serials = || floor.labels().map(|label| label.serial);
        let call = own.calls.call(io, (id.tenure(), keeper), new, |call| {
            Transfer::Keep(call, id, height, serials().collect())
        });
        let copy = Copy { keeper, number: height, serials: serials().collect(), fed: floor.fed().collect() };
        self.sending = Some((call, copy));
        NEVER
    }
}

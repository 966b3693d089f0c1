//! Whichever of their floors a run's shards start again from, those are a checkpoint.
//!
//! A shard may start from the floor that its keeper has answered for, or from any that it has reported since. So each of
//! those must fit each of its neighbours', and it may release nothing that one of them would read.

use std::collections::BTreeMap;
use std::rc::Rc;

use kahn_network::placement::Slot;
use kahn_network::{ChannelId, Graph, ProcessId};
use kahn_process::Role;
use kahn_process::engine::{Batch, Ending};
use kahn_protocol::checkpoint::{Piece, Snapshot};
use kahn_protocol::floors::FloorId;
use kahn_protocol::ledger::RunId;
use kahn_protocol::lives::{Epoch, Lives};
use kahn_protocol::plan::ShardPlan;
use kahn_protocol::time::{SECOND, Time};
use kahn_shard::Rise;

use super::Checker;
use super::restores::checksum;
use super::tokens::{Span, covered_from};

/// A restore that sets a process further back than this has an old floor.
const FRESH_FOR: Time = 5 * SECOND;

/// A process, as a floor has it.
#[derive(Clone, Debug, Default, PartialEq)]
struct Stand {
    inputs: Vec<u64>,
    /// How far it had read each input that is closed.
    closed_at: Vec<u64>,
    outputs: Vec<u64>,
    ending: Option<Ending>,
    /// Checksums of the whole snapshot, and of all that it owes.
    snapshot: u32,
    tokens: u32,
    owed: Vec<Span>,
}

impl Stand {
    fn add_snapshot(&mut self, snapshot: &Snapshot) {
        [self.inputs, self.outputs] = [&snapshot.inputs, &snapshot.outputs]
            .map(|ports| ports.iter().map(|port| port.position).collect());
        self.closed_at = snapshot.inputs.iter().map(|port| port.closed_at).collect();
        (self.ending, self.snapshot) = (snapshot.ending, checksum(&Piece::Snapshot(snapshot.clone())));
    }

    fn add_tokens(&mut self, channel: ChannelId, first: u64, batch: &Batch) {
        self.owed.push((channel, first..first + batch.len()));
        self.owed.sort_by_key(|(channel, tokens)| (tokens.start, *channel));
        self.tokens =
            self.tokens.wrapping_add(checksum(&Piece::Tokens { channel, first, batch: batch.clone() }));
    }

    fn is_behind(&self, other: &Self) -> bool {
        let ports = self.inputs.iter().zip(&other.inputs).chain(self.outputs.iter().zip(&other.outputs));
        ports.into_iter().any(|(own, other)| own < other) || self.ending.is_none() && other.ending.is_some()
    }
}

type Floor = BTreeMap<ProcessId, Rc<Stand>>;

/// One life of a shard.
#[derive(Default)]
struct Tenancy {
    /// By end.
    channels: Vec<ChannelId>,
    restored: Floor,
    /// All that it has reported, by number. An empty one stands for none.
    floors: BTreeMap<u64, Floor>,
    /// The least number from which it may still start again.
    lowest: u64,
    /// The highest number that another worker has held.
    copied: u64,
}

impl Tenancy {
    fn usable(&self) -> impl Iterator<Item = &Floor> {
        self.floors.range(self.lowest..).map(|(_, floor)| floor)
    }
}

#[derive(Default)]
pub(super) struct Floors {
    tenancies: BTreeMap<FloorId, Tenancy>,
    /// By run and life: the floors that the log named as it began.
    sources: BTreeMap<(RunId, Epoch), BTreeMap<RunId, Lives>>,
}

impl Floors {
    pub fn start(&mut self, id: FloorId, plan: &ShardPlan) {
        let channels = plan.ends.iter().map(|end| end.channel).collect();
        let earlier = self.tenancies.insert(id, Tenancy { channels, ..Tenancy::default() });
        assert!(earlier.is_none(), "{id:?} is started twice");
    }

    pub fn has_successor(&self, id: FloorId) -> bool {
        self.of_run(id.run).any(|(other, _)| other.slot == id.slot && other.life > id.life)
    }

    pub fn began_over(&self, id: FloorId, process: ProcessId) -> bool {
        self.tenancies[&id].restored.get(&process).is_some_and(|stand| stand.ending.is_some())
    }

    pub fn began_from_floor(&self, id: FloorId, process: ProcessId) -> bool {
        let Some(stand) = self.tenancies[&id].restored.get(&process) else { return false };
        let others = self.tenancies.iter().filter(|&(&other, _)| other != id);
        others
            .flat_map(|(_, tenancy)| tenancy.floors.values())
            .any(|floor| floor.get(&process) == Some(stand))
    }

    pub fn note_sources(&mut self, beginning: (RunId, Epoch), floors: BTreeMap<RunId, Lives>) {
        self.sources.insert(beginning, floors);
    }

    /// The lives of a run from whose floors the log lets this run or life begin.
    fn sources(&self, beginning: (RunId, Epoch), run: RunId) -> impl Iterator<Item = (&FloorId, &Tenancy)> {
        let least = self.sources[&beginning].get(&run);
        self.of_run(run).filter(move |(id, _)| least.is_some_and(|least| id.life >= least.of(id.slot.worker)))
    }

    fn of(&mut self, id: FloorId) -> &mut Tenancy {
        self.tenancies.get_mut(&id).expect("its shard has started")
    }

    fn of_run(&self, run: RunId) -> impl Iterator<Item = (&FloorId, &Tenancy)> {
        let first = FloorId { run, slot: Slot { worker: 0, thread: 0 }, life: 0 };
        self.tenancies.range(first..).take_while(move |(id, _)| id.run == run)
    }
}

impl Checker<'_> {
    pub fn note_rise(&mut self, now: Time, id: FloorId, rise: &Rise) {
        self.shortages.note_rise(now, rise);
        let tenancy = self.floors.of(id);
        assert!(tenancy.floors.range(rise.number..).next().is_none(), "a floor's number goes back");
        let last = tenancy.floors.values().rfind(|it| !it.is_empty()).unwrap_or(&tenancy.restored).clone();
        let mut floor = if rise.is_whole { Floor::new() } else { last.clone() };
        for risen in &rise.processes {
            let mut stand = Stand::default();
            stand.add_snapshot(&risen.snapshot);
            risen
                .owed
                .iter()
                .for_each(|(span, batch)| stand.add_tokens(span.channel, span.indexes.start, batch));
            let before = last.get(&risen.process);
            assert!(
                before.is_none_or(|before| !stand.is_behind(before)),
                "the floor of p{} goes back from {before:?} to {stand:?}",
                risen.process
            );
            floor.insert(risen.process, stand.into());
        }
        // One that the log has ended may have missed a stop or a change of settings.
        if self.is_current(id) {
            for (span, batch) in rise.processes.iter().flat_map(|risen| &risen.owed) {
                assert_eq!(span.indexes.end - span.indexes.start, batch.len());
                self.check_tokens(span.channel, span.indexes.start, batch);
            }
            let others =
                self.floors.of_run(id.run).filter(|&(&other, _)| other != id && self.is_current(other));
            let others = Vec::from_iter(others.flat_map(|(_, tenancy)| tenancy.usable()).chain([&floor]));
            assert_fits(self.graphs[&id.run], &floor, &others);
            let mut sinks = rise.processes.iter().filter(|risen| risen.snapshot.written.bytes > 0);
            let is_ahead =
                sinks.any(|it| it.snapshot.written.bytes > self.job().sink(it.process).position.bytes);
            self.tally.add("floors with unsaved output", is_ahead.into());
        }
        self.tally.add("floors", 1);
        self.tally.add("floors that owe tokens", floor.values().any(|stand| !stand.owed.is_empty()).into());
        self.floors.of(id).floors.insert(rise.number, floor);
    }

    pub fn note_no_floor(&mut self, id: FloorId, number: u64) {
        let floors = &mut self.floors.of(id).floors;
        let had_one = floors.values().next_back().is_some_and(|last| !last.is_empty());
        floors.insert(number, Floor::new());
        self.tally.add("floors given up", had_one.into());
    }

    /// How far the floors of the present lives have read each channel, as the job's first network numbers those.
    pub(super) fn read_by_floors(&self) -> Vec<(ChannelId, u64)> {
        let (run, mut read) = (self.job().run, vec![]);
        for (_, tenancy) in self.floors.of_run(run).filter(|&(&id, _)| self.is_current(id)) {
            for (&process, stand) in
                tenancy.usable().filter(|floor| !floor.is_empty()).last().into_iter().flatten()
            {
                let positions = stand.inputs.iter().zip(&stand.closed_at);
                let positions = positions.map(|(&at, &closed_at)| if at < u64::MAX { at } else { closed_at });
                let inputs =
                    self.graphs[&run].process(process).inputs.iter().map(|&id| self.first_channel(id));
                read.extend(inputs.zip(positions).filter(|&(_, tokens)| tokens < u64::MAX));
            }
        }
        read
    }

    /// Counts why a run has started from the durable checkpoint, though the last one followed the clock.
    pub(super) fn note_floors_unused(&mut self, last: RunId) {
        let mut latest = BTreeMap::new();
        for (id, tenancy) in self.floors.of_run(last).filter(|(_, tenancy)| !tenancy.floors.is_empty()) {
            latest.insert(id.slot, tenancy);
        }
        let is_young =
            self.floors.of_run(last).any(|(id, _)| latest.get(&id.slot).is_none_or(|it| it.lowest == 0));
        let why = if self.least_memory < crate::scenario::AMPLE_MEMORY {
            "floors unused, with little memory"
        } else if is_young {
            "floors unused, before all were kept"
        } else if latest.values().any(|tenancy| tenancy.usable().any(Floor::is_empty)) {
            "floors unused, since one was given up"
        } else {
            "floors unused, since their holders died or a process had just ended"
        };
        self.tally.add(why, 1);
    }

    /// A reader has asked this shard for tokens that it no longer keeps.
    pub fn note_tokens_gone(&mut self, id: FloorId, channel: ChannelId) {
        let is_excused = self.least_memory < crate::scenario::AMPLE_MEMORY;
        assert!(is_excused || !self.is_current(id), "kept tokens of channel {channel} are gone for nothing");
        self.tally.add("lives that found kept tokens gone", 1);
    }

    /// A worker holds another's floor with this number.
    pub fn note_copy(&mut self, id: FloorId, number: u64) {
        assert!(!self.is_unlogged(id), "a keeper has a floor of {id:?}, which is not in the log");
        let copied = &mut self.floors.of(id).copied;
        *copied = number.max(*copied);
    }

    /// A shard is told that it may release its input up to this floor.
    pub fn note_kept(&mut self, id: FloorId, number: u64) {
        let tenancy = self.floors.of(id);
        tenancy.lowest = number.max(tenancy.lowest);
    }

    /// Its worker decides to tell it so.
    pub fn allow_release(&mut self, id: FloorId, number: u64, has_keeper: bool) {
        let is_floor = !self.floors.of(id).floors[&number].is_empty();
        let needs_copy = is_floor && has_keeper && self.least_memory == crate::scenario::AMPLE_MEMORY;
        let is_copied = number <= self.floors.of(id).copied;
        assert!(is_copied || !needs_copy, "{id:?} may release up to a floor that no keeper has");
        self.tally.add(if is_copied { "floors kept" } else { "floors with no keeper" }, 1);
    }

    /// A shard lets the writer at this end drop the tokens below an index.
    pub(super) fn note_release(&mut self, id: FloorId, (to, end): (Slot, u32), below: u64) {
        let channel = self.floors.tenancies[&FloorId { slot: to, life: 0, ..id }].channels[end as usize];
        let spec = self.graphs[&id.run].channel(channel);
        let tenancy = &self.floors.tenancies[&id];
        // Until a keeper has answered, it would start as it did this time.
        let lowest = match tenancy.lowest {
            0 => Some(&tenancy.restored),
            _ => tenancy.usable().find(|floor| !floor.is_empty()),
        };
        let needed = |floor: &Floor| match floor.get(&spec.reader) {
            Some(reader) => reader.inputs[spec.reader_port as usize],
            None => 0,
        };
        let needed = lowest.map_or(u64::MAX, needed);
        assert!(below <= needed, "channel {channel} is released to {below}, but its floor is at {needed}");
        self.tally.add("releases", 1);
    }

    pub fn note_given(&mut self, id: FloorId, process: ProcessId, piece: &Piece) {
        let stand = Rc::make_mut(self.floors.of(id).restored.entry(process).or_default());
        match piece {
            Piece::Snapshot(snapshot) => stand.add_snapshot(snapshot),
            Piece::Tokens { channel, first, batch } => stand.add_tokens(*channel, *first, batch),
        }
    }

    /// A run has been restored from something other than the durable checkpoint.
    pub(super) fn check_restored_floors(&mut self, run: RunId) {
        let first_lives = self.floors.of_run(run).filter(|(id, _)| id.life == 0);
        let restored: Floor = first_lives.flat_map(|(_, tenancy)| tenancy.restored.clone()).collect();
        let graph = self.graphs[&run];
        let is_restored = |floor: &&Floor| floor.iter().all(|(id, stand)| restored.get(id) == Some(stand));
        let has_them_all = |&&earlier: &&RunId| {
            let floors =
                self.floors.sources((run, 0), earlier).flat_map(|(_, tenancy)| tenancy.floors.values());
            Floor::from_iter(floors.filter(is_restored).flat_map(Floor::clone)).len() == graph.processes.len()
        };
        let source = self.begun.iter().filter(|&&earlier| earlier < run).rfind(has_them_all);
        let source =
            *source.expect("a run has restored other bytes than a checkpoint's, or than one run's floors");
        assert_fits(graph, &restored, &[&restored]);
        self.tally.add("restores of floors", 1);
        self.note_use(source, &restored);
    }

    /// A later life of a shard is about to go.
    pub(super) fn check_life(&mut self, id: FloorId) {
        let restored = self.floors.tenancies[&id].restored.clone();
        let sources = self.floors.sources((id.run, id.life), id.run);
        let earlier = sources.filter(|(other, _)| other.slot == id.slot && other.life < id.life);
        let is_stale = |(_, tenancy): (_, &Tenancy)| {
            let (&number, _) = tenancy.floors.iter().rfind(|(_, floor)| **floor == restored)?;
            Some(number < tenancy.lowest)
        };
        let is_stale = earlier.filter_map(is_stale).last();
        let is_stale =
            is_stale.unwrap_or_else(|| panic!("{id:?} has restored other bytes than a floor of its seat"));
        self.tally.add("lives from a former keeper's copy", is_stale.into());
        if self.is_current(id) {
            self.note_use(id.run, &restored);
        }
    }

    /// Floors of this run are in use. The live input that they read must still be there.
    fn note_use(&mut self, run: RunId, restored: &Floor) {
        let graph = self.graphs[&run];
        for (process, stand) in restored.iter().map(|(&id, stand)| (graph.process(id), stand)) {
            if let (Role::Live { token_bytes }, None) = (process.role, stand.ending) {
                let (needed, freed) =
                    (stand.inputs[0].saturating_mul(token_bytes as u64), self.input.freed(&process.name));
                assert!(
                    freed <= needed || self.has_ended(),
                    "a floor reads from {needed}, but input is freed to {freed}"
                );
            }
        }
        let outputs =
            restored.iter().flat_map(|(&id, stand)| graph.process(id).outputs.iter().zip(&stand.outputs));
        let age = outputs.map(|(&channel, &position)| self.runs[&run].time_beyond(channel, position)).max();
        self.tally.add("floors restored that were over 5 s old", (age > Some(FRESH_FOR)).into());
    }
}

/// On each channel between a floor's process and one of some other floors, one of the two owes every unread token.
fn assert_fits(graph: &Graph, floor: &Floor, others: &[&Floor]) {
    let check = |id: ChannelId, writer: &Stand, reader: &Stand| {
        let channel = graph.channel(id);
        let written = writer.outputs[channel.writer_port as usize];
        let owed = writer.owed.iter().chain(&reader.owed);
        let saved = covered_from(id, reader.inputs[channel.reader_port as usize], owed);
        assert!(saved >= written, "the floors lack tokens {saved}..{written} of channel {id}");
    };
    for (&id, stand) in floor {
        let stands = |process| others.iter().filter_map(move |other| other.get(&process));
        for &output in &graph.process(id).outputs {
            stands(graph.channel(output).reader).for_each(|reader| check(output, stand, reader));
        }
        for &input in &graph.process(id).inputs {
            stands(graph.channel(input).writer).for_each(|writer| check(input, writer, stand));
        }
    }
}

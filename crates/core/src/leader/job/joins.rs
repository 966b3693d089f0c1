//! Letting a stopped job's generators go on until the live input that they are joined to has been used.
//!
//! A join that loses its generator may end, and drop what waits on its other inputs. So the end of the live input is
//! followed downstream, survey by survey. A process has passed it once it is over, or has read all that its writers had
//! written when they passed it, and has finished that firing. Lockstep has a rule of its own.

use std::collections::{BTreeMap, BTreeSet};

use kahn_network::{ChannelId, Graph, ProcessId};
use kahn_process::Role;
use kahn_protocol::directive::Standing;
use kahn_protocol::ledger::Job;
use kahn_protocol::time::{SECOND, Time};

use crate::leader::scope::Scope;

/// A wait of this length is logged. Joins that pass their live input over for so long may want a generator to end first.
const PATIENCE: Time = 5 * SECOND;

pub(super) struct Joins {
    /// The processes on the way from a live source to a join with a generator, upstream first.
    order: Vec<ProcessId>,
    last: BTreeMap<ProcessId, Standing>,
    /// By place in that order: when and how it was first seen at its marks, and what it had written when it had passed them.
    arrived: BTreeMap<usize, (Time, Standing)>,
    marks: BTreeMap<usize, Vec<u64>>,
    /// The sum of the sources' positions.
    generated: u64,
    /// The time of the last survey, and for how long the input has been passed over.
    surveyed_at: Time,
    passed_over: Time,
    /// When the wait is to be logged, unless it has been.
    tell_at: Option<Time>,
}

/// Writers come before their readers, but where the input comes back in a loop. If it may also enter that loop at another
/// place, all from there on come a second time.
fn on_the_way(graph: &Graph) -> Vec<ProcessId> {
    let sources = (0..).zip(&graph.processes).filter(|(_, process)| process.inputs.is_empty());
    let (live, generators): (Vec<_>, Vec<_>) =
        sources.partition(|(_, it)| matches!(it.role, Role::Live { .. }));
    let [fed, generated] =
        [&live, &generators].map(|sources| graph.downstream_of(sources.iter().map(|it| it.0)));
    let joins = fed.intersection(&generated).copied().filter(|&id| graph.process(id).inputs.len() > 1);
    let way = graph.upstream_of(joins);
    let readers = |id| graph.process(id).outputs.iter().map(|&output| graph.channel(output).reader);
    let (mut order, mut seen) = (vec![], BTreeSet::new());
    let mut pending = Vec::from_iter(live.iter().map(|it| (it.0, false)));
    while let Some((id, is_done)) = pending.pop() {
        if is_done {
            order.push(id);
        } else if way.contains(&id) && seen.insert(id) {
            pending.push((id, true));
            pending.extend(readers(id).map(|reader| (reader, false)));
        }
    }
    order.reverse();

    let places = BTreeMap::from_iter(order.iter().copied().zip(0_usize..));
    let writers = |id| {
        let all = graph.process(id).inputs.iter().map(|&input| graph.channel(input).writer);
        all.filter(|writer| places.contains_key(writer))
    };
    let has_side_entry = |&first: &ProcessId| {
        let mut pending = Vec::from_iter(writers(first).filter(|writer| places[writer] > places[&first]));
        let mut seen = BTreeSet::from([first]);
        while let Some(id) = pending.pop() {
            if places[&id] < places[&first] {
                return true;
            }
            pending.extend(seen.insert(id).then(|| writers(id)).into_iter().flatten());
        }
        false
    };
    let again = graph.downstream_of(order.iter().copied().filter(has_side_entry));
    order.iter().chain(order.iter().filter(|id| again.contains(id))).copied().collect()
}

impl Joins {
    pub fn new(job: &Job, graph: &Graph, now: Time) -> Self {
        let order = if job.submission.lockstep { vec![] } else { on_the_way(graph) };
        let (last, arrived, marks) = Default::default();
        Self {
            order,
            last,
            arrived,
            marks,
            generated: 0,
            surveyed_at: now,
            passed_over: 0,
            tell_at: Some(now + PATIENCE),
        }
    }

    pub fn watched(&self) -> Vec<ProcessId> {
        let mut seen = BTreeSet::new();
        self.order.iter().copied().filter(|&id| seen.insert(id)).collect()
    }

    /// Takes a survey's answers, and returns whether the generators must go on.
    pub fn await_input(
        &mut self,
        scope: &mut Scope,
        graph: &Graph,
        found: Vec<(ProcessId, Standing)>,
        sources: &[(ProcessId, u64)],
    ) -> bool {
        // It may be a survey that was ordered before the stop.
        if found.len() < self.watched().len() {
            return true;
        }
        let (found, now) = (BTreeMap::from_iter(found), scope.io.now);
        let (is_through, unread) = self.follow(now, graph, &found);
        let last = std::mem::replace(&mut self.last, found);
        let moves = |&channel: &ChannelId| {
            let channel = graph.channel(channel);
            let (old, new) = (&last.get(&channel.reader)?.read, &self.last[&channel.reader].read);
            (old != new).then(|| old[channel.reader_port as usize] != new[channel.reader_port as usize])
        };
        // Of the readers that have moved, whether any has taken some of it.
        let is_taken = unread.iter().filter_map(moves).max();
        // A join also passes it over if it waits for generators that go on, and yet give it nothing.
        let generated = sources.iter().map(|it| it.1).fold(0, u64::wrapping_add);
        let is_generating = std::mem::replace(&mut self.generated, generated) != generated;
        let awaits_generator = |&channel: &ChannelId| {
            let reader = graph.channel(channel).reader;
            let own = &self.last[&reader];
            own.is_idle
                && graph.process(reader).inputs.len() > 1
                && graph.process(reader).inputs.iter().zip(&own.read).all(|(input, &read)| {
                    read == u64::MAX
                        || unread.contains(input)
                        || !self.last.contains_key(&graph.channel(*input).writer)
                })
        };
        let is_taken = is_taken.or((is_generating && unread.iter().any(awaits_generator)).then_some(false));
        let gap = now - std::mem::replace(&mut self.surveyed_at, now);
        self.passed_over =
            is_taken.map_or(self.passed_over, |it| if it { 0 } else { self.passed_over + gap });
        let is_given_up = self.passed_over >= PATIENCE;
        if let Some(&channel) = unread.last()
            && (is_given_up || self.tell_at.take_if(|at| now >= *at).is_some())
        {
            let (name, reader) = (graph.channel_name(channel), graph.process(graph.channel(channel).reader));
            let cause = match is_given_up {
                true => format!(
                    "the stop ends the generators, since the live input in the channel {name} is passed over"
                ),
                false => format!(
                    "the stop lets the generators go on until the live input in the channel {name} is read"
                ),
            };
            scope.record_stall(vec![reader.name.clone()], cause);
        }
        !is_through && !is_given_up
    }

    /// Returns whether all have passed the end of the input, and the channels in which some of it waits.
    fn follow(
        &mut self,
        now: Time,
        graph: &Graph,
        found: &BTreeMap<ProcessId, Standing>,
    ) -> (bool, Vec<ChannelId>) {
        let (mut before, mut passed, mut unread) = (BTreeMap::new(), BTreeSet::new(), vec![]);
        for (place, &id) in self.order.iter().enumerate() {
            let (own, inputs) = (&found[&id], &graph.process(id).inputs);
            let mut has_arrived = !inputs.is_empty();
            for (&input, &read) in inputs.iter().zip(&own.read) {
                let (writer, port) = (graph.channel(input).writer, graph.channel(input).writer_port as usize);
                let Some(earlier) = before.get(&writer).filter(|_| !own.is_over) else { continue };
                let mark = match found[&writer].is_over {
                    true => Some(u64::MAX),
                    false => passed.contains(earlier).then(|| self.marks[earlier][port]),
                };
                has_arrived &= mark.is_some_and(|mark| read >= mark);
                if read < found[&writer].written[port].min(mark.unwrap_or(u64::MAX)) {
                    unread.push(input);
                }
            }
            before.insert(id, place);
            let has_gone_on = has_arrived && {
                let (since, then) = self.arrived.entry(place).or_insert_with(|| (now, own.clone()));
                match inputs.len() {
                    1 => own.is_idle || own.read != then.read,
                    // A join may hold the last token in its state, until its other inputs have theirs.
                    _ => {
                        own.written != then.written
                            || now >= *since + PATIENCE && (own.is_idle || own.read != then.read)
                    }
                }
            };
            if own.is_over || has_gone_on || has_arrived && self.marks.contains_key(&place) {
                self.marks.entry(place).or_insert_with(|| own.written.clone());
                passed.insert(place);
            } else if !has_arrived {
                self.arrived.remove(&place);
                self.marks.remove(&place);
            }
        }
        (passed.len() == self.order.len(), unread)
    }
}

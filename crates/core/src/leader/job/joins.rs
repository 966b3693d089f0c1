//! Letting a stopped job's generators go on until the live input that they are joined to has been used.
//!
//! A join that loses its generator may end, and drop what waits on its other inputs. So the end of the live input is
//! followed downstream, survey by survey. A process has passed it once it is over, or has read all that its writers had
//! written when they passed it, and holds none of it. Lockstep has a rule of its own.
//!
//! Nothing can tell whether a join that ignores its input will ever use it. So the end is followed twice. The *exact* trail
//! gives nothing up, and only it can show that the generators may end with no loss. The *hasty* one gives up on a join after
//! 5 s, and shows what would be left. That is logged for `stop` to tell, and is dropped only on the user's word. No word is
//! needed if only a `merge` or a `gather` on no loop is short, since these go on without their generators.
//!
//! Only tokens that the generators have really made and lost count towards the 5 s, and never a wait for a clock, a link or a
//! stage. A chain of waits that stands still proves nothing, since a cut link or an outage of the store looks the same. So time
//! counts for a join that is stuck in just two cases: the detector has proven a cycle on its chain that no memory can break, or
//! all that it writes goes to joins that are given up on.
//!
//! Nothing shows what a state holds, except in the general-purpose kinds. So on the way to a join that may drop input, any other
//! kind passes the end only once it is over or its state is blank. Once it has no other reason to be short, it is given up on
//! likewise.
//!
//! A loop's entry has passed the end only once the loop has drained. It is given up on likewise, unless its backlog shrinks.
//!
//! The design is explained in `journal/decisions/stop-drops-input-only-on-the-users-word.md`.

use std::collections::{BTreeMap, BTreeSet};

use kahn_network::{ChannelId, Graph, ProcessId};
use kahn_process::Role;
use kahn_protocol::directive::Standing;
use kahn_protocol::ledger::{Job, RunChange};
use kahn_protocol::time::{SECOND, Time};

use super::laps::{Laps, Standings, holds_none};
use super::loops::loops_of;
use crate::leader::scope::Scope;

/// A wait of this length is logged. Joins that pass their live input over for so long may want a generator to end first.
const PATIENCE: Time = 5 * SECOND;
/// What a survey finds counts for no longer than this, however late it comes.
const LONGEST_GAP: Time = SECOND / 2;

pub(super) struct Joins {
    /// The joins of live input with a generator.
    joins: BTreeSet<ProcessId>,
    /// Those of them that may drop input when a generator ends.
    droppers: BTreeSet<ProcessId>,
    /// The processes, up to and with those, of whose states nothing is known.
    opaque: BTreeSet<ProcessId>,
    /// The processes on the way from a live source to such a join, upstream first.
    order: Vec<ProcessId>,
    /// All that are upstream of such a join, since it may be waiting for any.
    watched: Vec<ProcessId>,
    /// The loops on the way to one that may drop input, by their entries.
    loops: BTreeMap<ProcessId, Laps>,
    last: Standings,
    exact: Trail,
    hasty: Trail,
    surveyed_at: Time,
    /// When the wait is to be logged, unless it has been.
    tell_at: Option<Time>,
    /// An event has asked for the user's word.
    has_asked: bool,
}

/// How far the end of the input has been followed.
#[derive(Clone, Default)]
struct Trail {
    /// By place in the order: how it was first seen at its marks, and what it had written when it had passed them.
    arrived: BTreeMap<usize, Standing>,
    marks: BTreeMap<usize, Vec<u64>>,
    /// By place of a loop's entry: the least backlog since its input has all come in.
    least: BTreeMap<usize, Option<u64>>,
    /// For how long each has passed its input over.
    passed_over: BTreeMap<ProcessId, Time>,
}

impl Trail {
    fn is_given_up(&self, id: ProcessId) -> bool {
        self.passed_over.get(&id) >= Some(&PATIENCE)
    }
}

/// What one survey shows.
#[derive(Default)]
struct Course {
    /// The processes that have yet to pass the end of the input.
    short: BTreeSet<ProcessId>,
    /// Those that have some of it before them or in their state, each with its channel.
    unused: BTreeMap<ProcessId, ChannelId>,
    /// Those that are short only for what their states may hold.
    holding: BTreeSet<ProcessId>,
    /// Those that are given up on, each with a channel whose input is left, or has yet to come.
    forgone: BTreeMap<ProcessId, ChannelId>,
}

fn joins_with_generators(graph: &Graph) -> BTreeSet<ProcessId> {
    let [fed, generated] = [true, false].map(|is_live| graph.downstream_of(sources(graph, is_live)));
    fed.intersection(&generated).copied().filter(|&id| graph.process(id).inputs.len() > 1).collect()
}

fn sources(graph: &Graph, is_live: bool) -> impl Iterator<Item = ProcessId> {
    let all = (0..).zip(&graph.processes).filter(|(_, process)| process.inputs.is_empty());
    all.filter(move |(_, process)| matches!(process.role, Role::Live { .. }) == is_live).map(|(id, _)| id)
}

/// Writers come before their readers, but where the input comes back in a loop. If it may also enter that loop at another
/// place, all from there on come a second time.
fn on_the_way(graph: &Graph, way: &BTreeSet<ProcessId>) -> Vec<ProcessId> {
    let readers = |id| graph.process(id).outputs.iter().map(|&output| graph.channel(output).reader);
    let (mut order, mut seen) = (vec![], BTreeSet::new());
    let mut pending = Vec::from_iter(sources(graph, true).map(|id| (id, false)));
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

/// Whether a process writes to each output after a number of tokens that its parameters give, and so drops none for good.
fn is_sure_to_write(graph: &Graph, id: ProcessId) -> bool {
    ["zip", "slice", "deal"].contains(&&*graph.process(id).kind)
}

/// Whether the rules here know what a process can hold in its state.
fn is_transparent(graph: &Graph, id: ProcessId) -> bool {
    let process = graph.process(id);
    let kinds = ["deal", "gather", "merge", "repeat", "slice", "zip"];
    process.inputs.is_empty() || kinds.contains(&&*process.kind)
}

/// Whether a join reads each input to its end, whenever the others end.
pub(super) fn reads_all(graph: &Graph, id: ProcessId) -> bool {
    ["gather", "merge"].contains(&&*graph.process(id).kind)
}

/// The channel on which a process waits for a token that is not on its way.
fn unwritten_input(graph: &Graph, found: &Standings, id: ProcessId) -> Option<ChannelId> {
    let port = found[&id].awaited_input?;
    // A live source waits for its journal, which is no channel.
    let input = *graph.process(id).inputs.get(port)?;
    let (writer, from) = (&found[&graph.channel(input).writer], graph.channel(input).writer_port as usize);
    (!writer.is_over && writer.written[from] < found[&id].asked[port]).then_some(input)
}

/// Whether a process waits for good for what can only come out of a loop with one of these entries.
fn is_behind_drained(
    graph: &Graph,
    found: &Standings,
    entries: &BTreeSet<ProcessId>,
    mut id: ProcessId,
) -> bool {
    let mut seen = BTreeSet::new();
    while seen.insert(id) {
        let Some(channel) = unwritten_input(graph, found, id) else { return false };
        id = graph.channel(channel).writer;
    }
    !seen.is_disjoint(entries)
}

impl Joins {
    pub fn new(job: &Job, graph: &Graph, now: Time) -> Self {
        let joins = if job.submission.lockstep { BTreeSet::new() } else { joins_with_generators(graph) };
        let way = graph.upstream_of(joins.iter().copied());
        let order = on_the_way(graph, &way);
        // On a loop, any join may wait for what only a generator's tokens bring round.
        let on_loops = BTreeSet::from_iter(loops_of(graph).flatten());
        let may_drop = |id: &ProcessId| !reads_all(graph, *id) || on_loops.contains(id);
        let droppers = BTreeSet::from_iter(joins.iter().copied().filter(may_drop));
        let (before_droppers, mut loops) =
            (graph.upstream_of(droppers.iter().copied()), Laps::find(graph, &order));
        loops.retain(|entry, _| before_droppers.contains(entry));
        let (last, exact, hasty) = Default::default();
        Self {
            joins,
            droppers,
            opaque: before_droppers.into_iter().filter(|&id| !is_transparent(graph, id)).collect(),
            loops,
            order,
            watched: way.into_iter().collect(),
            last,
            exact,
            hasty,
            surveyed_at: now,
            tell_at: Some(now + PATIENCE),
            has_asked: false,
        }
    }

    pub fn watched(&self) -> Vec<ProcessId> {
        self.watched.clone()
    }

    /// Takes a survey's answers, and returns whether the generators must go on. `parked` are the members of proven cycles that
    /// cannot grow.
    pub fn await_input(
        &mut self,
        scope: &mut Scope,
        graph: &Graph,
        found: Vec<(ProcessId, Standing)>,
        parked: &BTreeSet<ProcessId>,
    ) -> bool {
        // It may be a survey that was ordered before the stop.
        if found.len() < self.watched.len() {
            return true;
        }
        let (found, now) = (Standings::from_iter(found), scope.io.now);
        let is_first = self.last.is_empty();
        if is_first {
            self.last = found.clone();
        }
        let mut trails = [&mut self.exact, &mut self.hasty].map(std::mem::take);
        let [exact, course] = trails.each_mut().map(|trail| self.follow(trail, graph, &found, is_first));
        [self.exact, self.hasty] = trails;
        let gap = LONGEST_GAP.min(now - std::mem::replace(&mut self.surveyed_at, now));
        let stuck = course.short.iter().filter_map(|&id| Some((id, self.stuck_at(graph, &found, id)?)));
        let stuck = BTreeMap::from_iter(stuck);
        // Their input cannot come until they ask for it.
        let behind_stuck = graph.downstream_of(stuck.keys().copied());
        let wanted = if stuck.is_empty() { BTreeSet::new() } else { self.wanted(scope.job, graph, &found) };
        for &id in &course.short {
            let is_join = self.joins.contains(&id);
            let is_lost = stuck.get(&id).is_some_and(|end| parked.contains(end) || !wanted.contains(&id));
            if is_join && is_lost
                || course.holding.contains(&id)
                || (course.unused.contains_key(&id) || is_join && behind_stuck.contains(&id))
                    && self.passes_over(graph, &found, &course, id)
            {
                *self.hasty.passed_over.entry(id).or_default() += gap;
            }
        }
        self.last = found;

        let at_risk = graph.upstream_of(exact.short.intersection(&self.droppers).copied());
        let left = course.forgone.iter().find(|(id, _)| at_risk.contains(id));
        let mut is_through = course.short.is_disjoint(&self.joins);
        if is_through && !at_risk.is_empty() && left.is_none() {
            // A join has gone on after all, and written more than this trail has followed.
            (self.hasty, is_through) = (self.exact.clone(), false);
        }
        let stopping = scope.job.stopping.as_ref().expect("a stop is never taken back");
        let unread = left.filter(|_| !stopping.drops_input);
        let is_through = is_through && unread.is_none();
        let name = unread.map(|(_, &channel)| graph.channel_name(channel));
        if stopping.unread != name {
            scope.commit(RunChange::Unread(name));
        }

        let mut tell =
            |reader: ProcessId, cause| scope.record_stall(vec![graph.process(reader).name.clone()], cause);
        for (&id, &channel) in course.forgone.iter().filter(|_| is_through) {
            let name = graph.channel_name(channel);
            tell(
                id,
                format!(
                    "the stop ends the generators, since the live input in the channel {name} is passed over"
                ),
            );
        }
        if let Some((&id, &channel)) = unread.filter(|_| !std::mem::replace(&mut self.has_asked, true)) {
            let name = graph.channel_name(channel);
            tell(
                id,
                format!(
                    "the stop waits until the live input in the channel {name} is used, or `kahn stop --drop-input` gives it up"
                ),
            );
        }
        if let Some((&id, &channel)) = course.unused.iter().rfind(|(id, _)| course.short.contains(id))
            && self.tell_at.take_if(|at| now >= *at).is_some()
        {
            let name = graph.channel_name(channel);
            tell(
                id,
                format!(
                    "the stop lets the generators go on until the live input in the channel {name} is read"
                ),
            );
        }
        !is_through
    }

    /// Whether a process has read other tokens since the last survey, or waits for some that a stage before it has dropped.
    fn passes_over(&self, graph: &Graph, found: &Standings, course: &Course, id: ProcessId) -> bool {
        if found[&id].read != self.last[&id].read {
            return graph.process(id).inputs.len() > 1;
        }
        let (mut reader, mut seen) = (id, BTreeSet::new());
        while seen.insert(reader) {
            let Some(channel) = unwritten_input(graph, found, reader).map(|input| graph.channel(input))
            else {
                return false;
            };
            let (old, new) = (&self.last[&channel.writer], &found[&channel.writer]);
            if new.written[channel.writer_port as usize] != old.written[channel.writer_port as usize] {
                return false;
            } else if !is_sure_to_write(graph, channel.writer)
                && (new.read != old.read || new.written != old.written)
            {
                // It may be working through live input of its own, unless that has to come from this process.
                let mut earlier = self.order.iter().take_while(|&&other| other != id);
                return !(course.short.contains(&channel.writer) && earlier.any(|&it| it == channel.writer));
            }
            reader = channel.writer;
        }
        // It waits on a true deadlock.
        true
    }

    /// The processes that lead to a running sink by way of none that is over or given up on.
    fn wanted(&self, job: &Job, graph: &Graph, found: &Standings) -> BTreeSet<ProcessId> {
        let (mut pending, mut wanted) = (Vec::from_iter(job.running_sinks()), BTreeSet::new());
        while let Some(id) = pending.pop() {
            if !self.hasty.is_given_up(id)
                && !found.get(&id).is_some_and(|own| own.is_over)
                && wanted.insert(id)
            {
                pending.extend(graph.process(id).inputs.iter().map(|&input| graph.channel(input).writer));
            }
        }
        wanted
    }

    /// Where a chain of waits in which nothing has moved comes round, or ends at a full queue of one that is given up on.
    fn stuck_at(&self, graph: &Graph, found: &Standings, mut id: ProcessId) -> Option<ProcessId> {
        let mut seen = BTreeSet::new();
        while seen.insert(id) {
            let (own, old, process) = (found.get(&id)?, self.last.get(&id)?, graph.process(id));
            if own.read != old.read || own.written != old.written {
                return None;
            } else if let Some(&output) = own.full_output.and_then(|port| process.outputs.get(port)) {
                id = graph.channel(output).reader;
                if self.hasty.is_given_up(id) {
                    break;
                }
            } else {
                id = graph.channel(unwritten_input(graph, found, id)?).writer;
            }
        }
        Some(id)
    }

    fn follow(&self, trail: &mut Trail, graph: &Graph, found: &Standings, is_first: bool) -> Course {
        let (mut before, mut passed, mut course) = (BTreeMap::new(), BTreeSet::new(), Course::default());
        let (mut drained, mut read_through) = (BTreeSet::new(), BTreeSet::new());
        for (place, &id) in self.order.iter().enumerate() {
            let (old, own, process) = (&self.last[&id], &found[&id], graph.process(id));
            let (mut has_arrived, mut has_come_back) = (!process.inputs.is_empty(), true);
            // A zip comes round to every input.
            let mut is_taking = process.inputs.is_empty() && own.written != old.written
                || process.kind == "zip" && own.read != old.read;
            let (mut first_fed, mut unread, mut to_come, mut has_had_any) = (None, None, None, false);
            // Once these have found their input's end, they may fill their queue with a generator's tokens.
            let mut written_at_end = reads_all(graph, id).then_some(0);
            for (port, &input) in process.inputs.iter().enumerate() {
                let (writer, from) = (graph.channel(input).writer, graph.channel(input).writer_port as usize);
                let Some(earlier) = before.get(&writer).filter(|_| !own.is_over) else { continue };
                let mark = match found[&writer].is_over {
                    true => Some(u64::MAX),
                    false => passed.contains(earlier).then(|| trail.marks[earlier][from]),
                };
                let end = mark.unwrap_or(u64::MAX);
                first_fed.get_or_insert(port);
                written_at_end =
                    written_at_end.zip(own.written_at_end[port]).map(|(one, other)| one.max(other));
                to_come = to_come.or(mark.is_none().then_some(input));
                has_arrived &= mark.is_some() && own.read[port] >= end;
                has_come_back &= own.asked[port] > end.min(u64::MAX - 1);
                is_taking |= own.read[port] != old.read[port] && old.read[port] < end;
                let live = found[&writer].written[from].min(end);
                has_had_any |= live > 0;
                if own.read[port] < live {
                    unread = Some(input);
                }
            }
            // Until it has read through its first place, whatever comes round again would renew its patience for ever.
            let is_next = before.insert(id, place).is_none_or(|first| read_through.contains(&first));
            let laps = self.loops.get(&id).filter(|_| has_arrived);
            let mut going_round = None;
            if let Some(laps) = laps {
                // One survey cannot show a loop at rest, since its processes answer at different times.
                let backlog = if is_first { Some(u64::MAX) } else { laps.backlog(graph, &self.last, found) };
                let least = trail.least.entry(place).or_insert(backlog);
                is_taking |= backlog < *least;
                *least = backlog.min(*least);
                drained.extend(backlog.is_none().then_some(id));
                going_round = least.map(|_| laps.feedback);
                // What it has written since its input's end is live too.
                written_at_end = written_at_end.map(|most| if least.is_none() { u64::MAX } else { most });
            } else {
                trail.least.remove(&place);
            }
            if is_next && is_taking && trail.passed_over.remove(&id) >= Some(PATIENCE) {
                trail.marks.remove(&place);
                trail.arrived.remove(&place);
            }
            // Any other join may hold the last token in its state, until its other inputs have theirs.
            let holds_none = holds_none(graph, id) || own.is_blank;
            let has_gone_on = has_arrived && (holds_none || process.kind == "zip" || has_come_back) && {
                let then = trail.arrived.entry(place).or_insert_with(|| own.clone());
                // An input is read to its end as soon as its writer ends, with no firing.
                let has_read_on =
                    own.read.iter().zip(&then.read).any(|(&now, &then)| now != then && now < u64::MAX);
                match &*process.kind {
                    _ if written_at_end.is_some() => true,
                    _ if holds_none => own.awaited_input.is_some() || has_read_on,
                    // It comes for an input's next token only once it has written the last.
                    "merge" => true,
                    // It reads its inputs in order, and writes after the last.
                    "zip" if own.awaited_input.is_some_and(|port| Some(port) < first_fed) => true,
                    _ => own.written != then.written || is_behind_drained(graph, found, &drained, id),
                }
            };
            let has_gone_on = has_gone_on && going_round.is_none();
            let is_holding = has_gone_on && has_had_any && !own.is_blank && self.opaque.contains(&id);
            course.holding.extend(is_holding.then_some(id));
            let has_gone_on = has_gone_on && !is_holding;
            let is_given_up = trail.is_given_up(id);
            if own.is_over || has_gone_on || is_given_up || has_arrived && trail.marks.contains_key(&place) {
                let most = written_at_end.filter(|_| first_fed.is_some()).unwrap_or(u64::MAX);
                trail
                    .marks
                    .entry(place)
                    .or_insert_with(|| own.written.iter().map(|&all| all.min(most)).collect());
                passed.insert(place);
                read_through.extend(has_arrived.then_some(place));
            } else {
                course.short.insert(id);
                if !has_arrived {
                    trail.arrived.remove(&place);
                    trail.marks.remove(&place);
                }
            }
            let held = first_fed.filter(|_| has_arrived && !holds_none || is_holding);
            let held = going_round.or(held.map(|port| process.inputs[port]));
            if !has_gone_on && is_given_up {
                let channel = unread.or(held).or(to_come).or(first_fed.map(|port| process.inputs[port]));
                course.forgone.extend(channel.map(|channel| (id, channel)));
            } else if !passed.contains(&place) {
                course.unused.extend(unread.or(held).map(|channel| (id, channel)));
            }
        }
        course
    }
}

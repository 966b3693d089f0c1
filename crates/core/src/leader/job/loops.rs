//! Noticing a loop that goes on by itself after a stop has ended the sources.
//!
//! It may be an iteration that will end, so it is never cut. But nothing can tell, so whoever waits for the stop is told.
//! A loop that only drains is told from it by *laps*: in one, each channel that is read at all is read as far as it had
//! been written, and tokens go round. Any token from outside starts the count again.

use std::collections::{BTreeMap, BTreeSet};

use kahn_network::{ChannelId, Graph, ProcessId};
use kahn_protocol::directive::Standing;
use kahn_protocol::ledger::RunChange;
use kahn_protocol::time::{MICROSECOND, MILLISECOND, NEVER, SECOND, Time};
use petgraph::algo::kosaraju_scc;
use petgraph::graph::DiGraph;

use crate::leader::scope::Scope;

/// It has gone round this often and for this long.
const LAPS: u32 = 20;
const PATIENCE: Time = 5 * SECOND;
/// Between surveys, whose answers grow with the loop.
const GAP: Time = 100 * MILLISECOND;
const GAP_PER_CHANNEL: Time = 10 * MICROSECOND;

pub(super) struct Loops {
    each: Vec<Loop>,
    gap: Time,
    pub due_at: Time,
}

/// Processes that can all reach one another. What an earlier loop sends them comes from outside.
struct Loop {
    members: BTreeSet<ProcessId>,
    /// How they stood when this lap began.
    marks: BTreeMap<ProcessId, Standing>,
    laps: u32,
    since: Time,
    /// One of its feedback channels, while it goes on by itself.
    looping: Option<ChannelId>,
}

/// The members of each loop.
pub(super) fn loops_of(graph: &Graph) -> impl Iterator<Item = BTreeSet<ProcessId>> {
    let edges = graph.channels.iter().map(|channel| (channel.writer, channel.reader));
    let has_feedback =
        |&id: &ProcessId| graph.process(id).inputs.iter().any(|&input| graph.channel(input).feedback);
    let components = kosaraju_scc(&DiGraph::<(), ()>::from_edges(edges)).into_iter();
    components
        .map(|nodes| BTreeSet::from_iter(nodes.iter().map(|node| node.index() as ProcessId)))
        .filter(move |members| members.iter().any(has_feedback))
}

impl Loops {
    pub fn new(graph: &Graph, now: Time) -> Self {
        let each: Vec<_> = loops_of(graph)
            .map(|members| Loop { members, marks: BTreeMap::new(), laps: 0, since: now, looping: None })
            .collect();
        let members = each.iter().flat_map(|one| &one.members);
        let channels: usize = members.map(|&id| graph.process(id).inputs.len()).sum();
        let gap = GAP + channels as Time * GAP_PER_CHANNEL;
        let due_at = if each.is_empty() { NEVER } else { now + gap };
        Self { each, gap, due_at }
    }

    fn members(&self) -> impl Iterator<Item = ProcessId> {
        self.each.iter().flat_map(|one| &one.members).copied()
    }

    /// The processes that a survey should ask about.
    pub fn watch(&mut self, now: Time) -> Vec<ProcessId> {
        if now < self.due_at {
            return vec![];
        }
        self.due_at = now + self.gap;
        self.members().collect()
    }

    /// Takes its answers.
    pub fn review(&mut self, scope: &mut Scope, graph: &Graph, found: Vec<(ProcessId, Standing)>) {
        let mut found = BTreeMap::from_iter(found);
        if found.is_empty() || !self.members().all(|id| found.contains_key(&id)) {
            return;
        }
        for one in &mut self.each {
            let own = one.members.iter().filter_map(|id| found.remove_entry(id)).collect();
            one.review(scope.io.now, graph, own);
        }
        let looping = self.each.iter().find_map(|one| one.looping).map(|round| graph.channel_name(round));
        if scope.job.stopping.as_ref().is_some_and(|stopping| stopping.looping != looping) {
            scope.commit(RunChange::Looping(looping));
        }
    }
}

impl Loop {
    fn review(&mut self, now: Time, graph: &Graph, found: BTreeMap<ProcessId, Standing>) {
        let marks = if self.marks.is_empty() { &found } else { &self.marks };
        let read = |standings: &BTreeMap<ProcessId, Standing>, channel: ChannelId| {
            let channel = graph.channel(channel);
            standings[&channel.reader].read[channel.reader_port as usize]
        };
        let inputs = self.members.iter().flat_map(|&id| &graph.process(id).inputs).copied();
        let moved = Vec::from_iter(inputs.filter(|&input| read(&found, input) != read(marks, input)));
        let is_inside = |&input: &ChannelId| self.members.contains(&graph.channel(input).writer);
        let is_passed = |&input: &ChannelId| {
            let channel = graph.channel(input);
            read(&found, input) >= marks[&channel.writer].written[channel.writer_port as usize]
        };
        let round = moved.iter().find(|&&input| graph.channel(input).feedback);
        let is_fed = self.marks.is_empty() || !moved.iter().all(is_inside);
        if is_fed || found.values().all(|standing| standing.is_over) {
            (self.marks, self.laps, self.since, self.looping) = (found, 0, now, None);
        } else if let Some(&round) = round.filter(|_| moved.iter().all(is_passed)) {
            (self.marks, self.laps) = (found, self.laps + 1);
            if self.laps >= LAPS && now >= self.since + PATIENCE {
                self.looping.get_or_insert(round);
            }
        }
    }
}

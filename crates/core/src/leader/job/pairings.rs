//! Keeping live input until it has passed the joins that pair it with another live stream.
//!
//! A stop ends all streams at once. Such a join then ends with the shortest, and drops what the others have on the way to it. So
//! their input is not used when its first reader has taken it, but only once a *wave* has come through: checkpoint by checkpoint,
//! each channel on the way has been read as far as it was written when the wave reached it. A stopped job frees no more of it.

use std::collections::{BTreeMap, BTreeSet};

use kahn_network::{ChannelId, Graph, ProcessId};
use kahn_process::Role;
use kahn_protocol::checkpoint::PieceEntry;
use kahn_protocol::ledger::Job;
use petgraph::algo::kosaraju_scc;
use petgraph::graph::DiGraph;
use petgraph::unionfind::UnionFind;

use super::joins::reads_all;

/// Bytes, by live source.
type Offsets = BTreeMap<ProcessId, u64>;

pub(super) struct Pairings(Vec<Pairing>);

/// Streams whose ways meet.
#[derive(Default)]
struct Pairing {
    /// The channels on those ways, upstream first, but for the sources' own.
    channels: Vec<ChannelId>,
    /// How far each source's input has come through.
    through: Offsets,
    wave: Option<Wave>,
}

struct Wave {
    offsets: Offsets,
    /// How far each channel that it has reached must be read.
    marks: BTreeMap<ChannelId, u64>,
}

/// By process: up to two of the live sources that feed it.
fn feeders(job: &Job, graph: &Graph) -> BTreeMap<ProcessId, BTreeSet<ProcessId>> {
    let mut found = BTreeMap::<_, BTreeSet<_>>::new();
    let mut pending = Vec::from_iter(job.submission.live_sources.iter().map(|&(id, _)| (id, id)));
    while let Some((id, source)) = pending.pop() {
        let own = found.entry(id).or_default();
        if own.len() < 2 && own.insert(source) {
            pending.extend(graph.process(id).outputs.iter().map(|&it| (graph.channel(it).reader, source)));
        }
    }
    found
}

/// In lockstep, a stop ends all streams at one position.
pub(super) fn may_pair(job: &Job) -> bool {
    !job.submission.lockstep && job.submission.live_sources.len() > 1
}

impl Pairings {
    pub fn new(job: &Job, graph: &Graph) -> Self {
        if !may_pair(job) {
            return Self(vec![]);
        }
        let feeders = feeders(job, graph);
        let is_fed = |id: &&ChannelId| feeders.contains_key(&graph.channel(**id).writer);
        let pairs = |id| graph.process(id).inputs.iter().filter(is_fed).count() > 1 && !reads_all(graph, id);
        let way =
            graph.upstream_of(feeders.iter().filter(|it| it.1.len() > 1 && pairs(*it.0)).map(|it| *it.0));
        let is_on_the_way = |id: &&ChannelId| is_fed(id) && way.contains(&graph.channel(**id).reader);
        let outputs = |id| graph.process(id).outputs.iter().filter(is_on_the_way).copied();

        let (mut groups, mut edges) = (UnionFind::new(graph.processes.len()), vec![]);
        for channel in way.iter().copied().flat_map(outputs).map(|id| graph.channel(id)) {
            groups.union(channel.writer, channel.reader);
            edges.extend((!channel.feedback).then_some((channel.writer, channel.reader)));
        }
        let order = kosaraju_scc(&DiGraph::<(), ()>::from_edges(edges)).into_iter().flatten().rev();
        let mut all = BTreeMap::<_, Pairing>::new();
        for id in order.map(|node| node.index() as ProcessId).filter(|id| way.contains(id)) {
            let pairing = all.entry(groups.find(id)).or_default();
            if !matches!(graph.process(id).role, Role::Live { .. }) {
                pairing.channels.extend(outputs(id));
            } else if outputs(id).any(|own| outputs(graph.channel(own).reader).next().is_some()) {
                pairing.through.insert(id, 0);
            }
        }
        Self(all.into_values().filter(|pairing| !pairing.through.is_empty()).collect())
    }

    /// Whether a stop can drop input that a source's own readers have taken.
    pub fn has(&self, source: ProcessId) -> bool {
        self.0.iter().any(|pairing| pairing.through.contains_key(&source))
    }

    /// Lowers what the sources' own readers have taken, by a checkpoint with these pieces, to what has come through.
    pub fn limit(&mut self, job: &Job, graph: &Graph, pieces: &[PieceEntry], taken: &mut Offsets) {
        let mut waiting = BTreeMap::new();
        for span in pieces.iter().filter(|_| !self.0.is_empty()).filter_map(|piece| piece.tokens.as_ref()) {
            let (start, end) = waiting.entry(span.channel).or_insert((u64::MAX, 0));
            (*start, *end) = (span.indexes.start.min(*start), span.indexes.end.max(*end));
        }
        for pairing in &mut self.0 {
            // A queue that a stop has dropped looks like one that has been read.
            if job.stopping.is_none() {
                pairing.advance(graph, &waiting);
                let offsets = pairing.through.keys().filter_map(|id| Some((*id, *taken.get(id)?)));
                pairing
                    .wave
                    .get_or_insert_with(|| Wave { offsets: offsets.collect(), marks: BTreeMap::new() });
                pairing.advance(graph, &waiting);
            }
            for (source, &through) in &pairing.through {
                taken.entry(*source).and_modify(|offset| *offset = through.min(*offset));
            }
        }
    }
}

impl Pairing {
    /// `waiting` has the indexes of the tokens in each queue that is not empty.
    fn advance(&mut self, graph: &Graph, waiting: &BTreeMap<ChannelId, (u64, u64)>) {
        let Some(wave) = &mut self.wave else { return };
        let mut short = BTreeSet::new();
        for &id in &self.channels {
            let (channel, (start, end)) =
                (graph.channel(id), waiting.get(&id).copied().unwrap_or((u64::MAX, 0)));
            if short.contains(&channel.writer) || start < *wave.marks.entry(id).or_insert(end) {
                short.insert(channel.reader);
            }
        }
        self.through
            .extend(self.wave.take_if(|_| short.is_empty()).into_iter().flat_map(|wave| wave.offsets));
    }
}

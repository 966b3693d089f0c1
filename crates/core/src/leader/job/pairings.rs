//! Keeping live input until it has passed the joins that pair it with another live stream.
//!
//! A stop ends all streams at once. Such a join then ends with the shortest, and drops what the others have on the way to it. So
//! their input is not used when its first reader has taken it, but only once a *wave* has come through: checkpoint by checkpoint,
//! each channel on the way has been read as far as it was written when the wave reached it. A stopped job frees no more of it.
//!
//! Streams in lockstep are paired token for token, and a stop ends them at one position unless it is told to end one short. So they
//! need no waves: none is freed beyond the shortest of those that it meets.

use std::collections::{BTreeMap, BTreeSet};

use kahn_network::{ChannelId, Graph, ProcessId};
use kahn_protocol::checkpoint::PieceEntry;
use kahn_protocol::ledger::{Job, Stopping};
use petgraph::algo::kosaraju_scc;
use petgraph::graph::DiGraph;
use petgraph::unionfind::UnionFind;

use super::frontier::token_bytes;
use super::joins::reads_all;

/// By live source.
#[derive(Default)]
pub(super) struct Pairings {
    /// Each has a wave of its own, so that a token that waits keeps only the streams that it came from.
    waves: BTreeMap<ProcessId, Pairing>,
    /// In lockstep: a number that it shares with the streams that it meets.
    groups: BTreeMap<ProcessId, ProcessId>,
}

/// A stream whose way meets another's.
struct Pairing {
    /// The channels on its way, upstream first, but for the source's own.
    channels: Vec<ChannelId>,
    /// How many bytes of its input have come through.
    through: u64,
    wave: Option<Wave>,
}

struct Wave {
    offset: u64,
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

/// Whether a stop may end one live stream before another.
pub(super) fn is_cut_unevenly(job: &Job) -> bool {
    let is_uneven = |stopping: &Stopping| stopping.ends_short || !job.submission.lockstep;
    job.stopping.as_ref().is_some_and(is_uneven) && job.submission.live_sources.len() > 1
}

impl Pairings {
    pub fn new(job: &Job, graph: &Graph) -> Self {
        if job.submission.live_sources.len() < 2 {
            return Self::default();
        }
        let feeders = feeders(job, graph);
        let is_fed = |id: &&ChannelId| feeders.contains_key(&graph.channel(**id).writer);
        let pairs = |id| graph.process(id).inputs.iter().filter(is_fed).count() > 1 && !reads_all(graph, id);
        let way =
            graph.upstream_of(feeders.iter().filter(|it| it.1.len() > 1 && pairs(*it.0)).map(|it| *it.0));
        let is_on_the_way = |id: &&ChannelId| is_fed(id) && way.contains(&graph.channel(**id).reader);
        let outputs = |id| graph.process(id).outputs.iter().filter(is_on_the_way).copied();
        let sources = job.submission.live_sources.iter().map(|it| it.0).filter(|id| way.contains(id));
        if job.submission.lockstep {
            let mut met = UnionFind::new(graph.processes.len());
            for channel in way.iter().copied().flat_map(outputs).map(|id| graph.channel(id)) {
                met.union(channel.writer, channel.reader);
            }
            return Self { groups: sources.map(|id| (id, met.find(id))).collect(), ..Self::default() };
        }

        let onward =
            way.iter().copied().flat_map(outputs).map(|id| graph.channel(id)).filter(|it| !it.feedback);
        let edges = DiGraph::<(), ()>::from_edges(onward.map(|channel| (channel.writer, channel.reader)));
        let order = kosaraju_scc(&edges).into_iter().flatten().rev();
        let places = BTreeMap::from_iter(order.map(|node| node.index() as ProcessId).zip(0_usize..));
        let pairing = |source| {
            let mut writers = Vec::from_iter(graph.downstream_of([source]));
            writers.sort_by_cached_key(|id| places.get(id));
            let channels = Vec::from_iter(writers.into_iter().filter(|&id| id != source).flat_map(outputs));
            (!channels.is_empty()).then_some((source, Pairing { channels, through: 0, wave: None }))
        };
        Self { waves: sources.filter_map(pairing).collect(), ..Self::default() }
    }

    /// Whether a stop can drop input that a source's own readers have taken.
    pub fn has(&self, source: ProcessId) -> bool {
        self.waves.contains_key(&source) || self.groups.contains_key(&source)
    }

    /// Lowers what the sources' own readers have taken, by a checkpoint with these pieces, to what has come through.
    pub fn limit(
        &mut self,
        job: &Job,
        graph: &Graph,
        pieces: &[PieceEntry],
        taken: &mut BTreeMap<ProcessId, u64>,
    ) {
        self.keep_abreast(job, graph, taken);
        let mut waiting = BTreeMap::new();
        for span in pieces.iter().filter(|_| !self.waves.is_empty()).filter_map(|piece| piece.tokens.as_ref())
        {
            let (start, end) = waiting.entry(span.channel).or_insert((u64::MAX, 0));
            (*start, *end) = (span.indexes.start.min(*start), span.indexes.end.max(*end));
        }
        let fed = job.checkpoint.iter().flat_map(|it| &it.fed);
        let ended = BTreeSet::from_iter(fed.filter(|it| it.1 == u64::MAX).map(|it| it.0));
        for (source, pairing) in &mut self.waves {
            // A queue that a stop has dropped looks like one that has been read.
            if job.stopping.is_none() {
                // No stop can cut the others short any more.
                if job.submission.live_sources.iter().all(|(id, _)| id == source || ended.contains(id)) {
                    (pairing.through, pairing.wave) =
                        (taken.get(source).copied().unwrap_or(pairing.through), None);
                }
                pairing.advance(graph, &waiting);
                if pairing.wave.is_none() {
                    pairing.wave = taken.get(source).map(|&offset| Wave { offset, marks: BTreeMap::new() });
                    pairing.advance(graph, &waiting);
                }
            }
            taken.entry(*source).and_modify(|offset| *offset = pairing.through.min(*offset));
        }
    }

    /// A stream that its feeder has ended is no limit, since the network then asks for the others' rest to be dropped.
    fn keep_abreast(&self, job: &Job, graph: &Graph, taken: &mut BTreeMap<ProcessId, u64>) {
        let bytes = |source| token_bytes(graph, source).expect("it is live");
        let mut shortest = BTreeMap::new();
        for &(source, read) in job.checkpoint.iter().flat_map(|it| &it.fed).filter(|it| it.1 < u64::MAX) {
            if let Some(group) = self.groups.get(&source) {
                let least = shortest.entry(group).or_insert(u64::MAX);
                *least = (read / bytes(source)).min(*least);
            }
        }
        for (&source, group) in &self.groups {
            let tokens =
                if is_cut_unevenly(job) { 0 } else { shortest.get(group).copied().unwrap_or(u64::MAX) };
            taken
                .entry(source)
                .and_modify(|offset| *offset = tokens.saturating_mul(bytes(source)).min(*offset));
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
        if short.is_empty() {
            (self.through, self.wave) = (wave.offset, None);
        }
    }
}

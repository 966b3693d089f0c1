//! What it costs to cut a loop that only a few tokens go round.
//!
//! Tokens normally cross in bursts, which share the cost of waking the other thread. A loop's burst is no longer
//! than the tokens that it starts with.

use petgraph::algo::kosaraju_scc;
use petgraph::graph::DiGraph;

use crate::Graph;

const WAKING_SECONDS: f64 = 20e-6;

/// For each channel, the work of waking its reader if its ends are apart. A loop with no initial tokens makes its
/// own, and nothing is known of how many.
pub(super) fn waking_work(graph: &Graph) -> Vec<f64> {
    if graph.channels.iter().all(|channel| channel.initial.is_empty()) {
        return vec![0.0; graph.channels.len()];
    }
    let edges = graph.channels.iter().map(|channel| (channel.writer, channel.reader));
    let (parts, mut part_of) =
        (kosaraju_scc(&DiGraph::<(), ()>::from_edges(edges)), vec![0; graph.processes.len()]);
    for (part, members) in parts.iter().enumerate() {
        members.iter().for_each(|member| part_of[member.index()] = part);
    }
    let loops = graph.channels.iter().map(|channel| {
        let part = part_of[channel.writer as usize];
        (channel, (part == part_of[channel.reader as usize]).then_some(part))
    });
    let mut tokens = vec![0; parts.len()];
    for (channel, part) in loops.clone() {
        part.into_iter().for_each(|part| tokens[part] += channel.initial.len());
    }
    let work = loops.map(|(channel, part)| match part.map_or(0, |part| tokens[part]) {
        0 => 0.0,
        burst => channel.traffic / channel.sizes.heaviest() as f64 * WAKING_SECONDS / burst as f64,
    });
    work.collect()
}

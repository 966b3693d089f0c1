//! The cycles of a graph. Nothing here recurses, since a chain may be very long.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use petgraph::algo::kosaraju_scc;
use petgraph::graph::DiGraph;

use crate::{ChannelId, Graph, GraphChannel};

/// Sets `on_cycle` on every channel but the bridges, which a depth-first search finds: nothing below a
/// bridge has another channel back to above it.
pub(super) fn mark_cycles(graph: &mut Graph) {
    struct Visit {
        process: usize,
        entered_by: Option<ChannelId>,
        ports_tried: usize,
    }
    const UNSEEN: usize = usize::MAX;

    let Graph { processes, channels, .. } = graph;
    channels.iter_mut().for_each(|channel| channel.on_cycle = true);
    let mut depth = vec![UNSEEN; processes.len()];
    let mut reach = depth.clone();
    let mut path = Vec::new();
    for root in 0..processes.len() {
        if depth[root] == UNSEEN {
            depth[root] = 0;
            path.push(Visit { process: root, entered_by: None, ports_tried: 0 });
        }
        while let Some(visit) = path.last_mut() {
            let Visit { process: here, entered_by, ports_tried } = *visit;
            visit.ports_tried += 1;
            match processes[here].inputs.iter().chain(&processes[here].outputs).nth(ports_tried).copied() {
                Some(channel) if Some(channel) == entered_by => {}
                Some(channel) => {
                    let GraphChannel { writer, reader, .. } = channels[channel as usize];
                    let there = if writer as usize == here { reader } else { writer } as usize;
                    if depth[there] == UNSEEN {
                        depth[there] = path.len();
                        path.push(Visit { process: there, entered_by: Some(channel), ports_tried: 0 });
                    } else {
                        reach[here] = reach[here].min(depth[there]);
                    }
                }
                None => {
                    path.pop();
                    if let (Some(channel), Some(above)) = (entered_by, path.last()) {
                        channels[channel as usize].on_cycle = reach[here] < depth[here];
                        reach[above.process] = reach[above.process].min(reach[here]);
                    }
                }
            }
        }
    }
}

/// Sets `feedback`. Each strongly connected component is put in topological order; when every process left
/// waits for another, the next is the one whose awaited inputs are lightest beside what it writes to the
/// loop, and those inputs are feedback. The lightest inputs alone would not do: they may break few loops.
pub(super) fn mark_feedback(graph: &mut Graph) {
    let Graph { processes, channels, .. } = graph;
    let edges = channels.iter().map(|channel| (channel.writer, channel.reader));
    let mut component = vec![0; processes.len()];
    for (index, members) in kosaraju_scc(&DiGraph::<(), ()>::from_edges(edges)).into_iter().enumerate() {
        members.into_iter().for_each(|member| component[member.index()] = index);
    }
    let is_in_loop = |channel: &GraphChannel| {
        channel.writer != channel.reader
            && component[channel.writer as usize] == component[channel.reader as usize]
    };
    // Whole numbers, so that taking them away again leaves exactly 0. Initial tokens show where the author
    // sees the loop close, which settles ties.
    let weight = |channel: &GraphChannel| {
        u128::from((channel.traffic * 1024.0) as u64) + 1 + u128::from(channel.initial.is_empty())
    };

    let (mut awaited, mut written) = (vec![0; processes.len()], vec![0; processes.len()]);
    for channel in channels.iter().filter(|channel| is_in_loop(channel)) {
        awaited[channel.reader as usize] += weight(channel);
        written[channel.writer as usize] += weight(channel);
    }
    // The bits of floats that aren't negative are ordered as the floats are.
    let entry = |process: usize, awaited: u128| {
        Reverse(((awaited as f64 / written[process] as f64).to_bits(), process))
    };
    let in_loops = (0..processes.len()).filter(|&process| awaited[process] > 0);
    let mut next: BinaryHeap<_> = in_loops.map(|process| entry(process, awaited[process])).collect();
    let mut is_ordered = vec![false; processes.len()];
    while let Some(Reverse((_, process))) = next.pop() {
        if std::mem::replace(&mut is_ordered[process], true) {
            continue;
        }
        for &id in &processes[process].outputs {
            let channel = &mut channels[id as usize];
            if is_in_loop(channel) {
                let reader = channel.reader as usize;
                channel.feedback = is_ordered[reader];
                awaited[reader] -= weight(channel);
                next.push(entry(reader, awaited[reader]));
            }
        }
    }
    channels.iter_mut().for_each(|channel| channel.feedback |= channel.writer == channel.reader);
}

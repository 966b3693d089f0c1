//! The memory that placement reserves for processes and their queues.
//!
//! Queued tokens take up to 1.4 times their length. If all have one size, the factor is 1.07 for sizes under 1 KiB,
//! and 1.01 for powers of two from 16 KiB. A token that a `fork` shares counts in each queue. Very large tokens are
//! reserved several times over: two for each channel, one more if it leaves its thread, one for a sink, and one or
//! two for each thread.

use std::collections::BTreeMap;

use kahn_network::{Graph, GraphChannel, GraphProcess, ProcessId};
use kahn_process::Role;
use kahn_process::engine::TokenSizes;
use kahn_protocol::checkpoint::PieceEntry;
use kahn_protocol::plan::{Beyond, EndPlan, Footprint, ShardPlan};

/// The runtime's own memory for a process, for a queue with its entries in the lists of checkpoints, and for a pair
/// of connections.
const PROCESS_BYTES: u64 = 1536;
pub(super) const END_BYTES: u64 = 1536;
pub(super) const PEER_BYTES: u64 = 96 << 10;

/// The memory for each process and its ends of channels, if every channel is `remote`, or if none is.
pub fn reservations(graph: &Graph, remote: bool) -> Vec<u64> {
    let mut memory: Vec<u64> = graph.processes.iter().map(process_bytes).collect();
    for channel in &graph.channels {
        let (writer, reader) = (channel.writer as usize, channel.reader as usize);
        memory[writer] += footprint(channel, true, false).least() + END_BYTES;
        memory[reader] += footprint(channel, false, true).least();
        if remote {
            memory[writer] += footprint(channel, true, false).memory(channel.sizes.heaviest());
            memory[reader] += END_BYTES;
        }
    }
    memory
}

/// The stored bytes of those of a checkpoint's states that have outgrown their declarations.
pub(crate) fn grown_states(graph: &Graph, pieces: &[PieceEntry]) -> BTreeMap<ProcessId, u64> {
    let mut stored = BTreeMap::<ProcessId, u64>::new();
    for PieceEntry { process, extent, .. } in pieces.iter().filter(|piece| piece.tokens.is_none()) {
        *stored.entry(*process).or_default() += extent.range.end - extent.range.start;
    }
    stored.retain(|&id, bytes| *bytes > graph.process(id).state_bytes + (1 << 20));
    stored
}

/// Guesses at [`reservations`], the safest first, if some of a checkpoint's states have outgrown their declarations.
/// Such a process may hold a few times what it stores, and needs room to grow.
pub(crate) fn reservations_if_grown(graph: &Graph, pieces: &[PieceEntry]) -> impl Iterator<Item = Vec<u64>> {
    let stored = grown_states(graph, pieces);
    [8, 4, 2, 1].into_iter().filter_map(move |times| {
        let mut memory = (!stored.is_empty()).then(|| reservations(graph, true))?;
        stored.iter().for_each(|(&id, bytes)| memory[id as usize] += times * bytes);
        Some(memory)
    })
}

/// The memory for each process and its ends of channels, without any token.
pub(super) fn lasting_memory(graph: &Graph) -> Vec<u64> {
    graph
        .processes
        .iter()
        .map(|process| own_bytes(process) + END_BYTES * process.inputs.len() as u64)
        .collect()
}

/// What some shards take even if their queues get no more than the tokens that they restore.
pub(super) fn certain_memory(graph: &Graph, shards: &[&mut ShardPlan]) -> u64 {
    let of_shard = |shard: &&mut ShardPlan| {
        let processes = shard.processes.iter().map(|process| own_bytes(graph.process(process.id)));
        processes.sum::<u64>() + END_BYTES * shard.ends.len() as u64 + shard.restored
    };
    shards.iter().map(of_shard).sum()
}

/// The most that some shards take for a moment: what a firing on each writes, or what attending to one process takes.
pub(super) fn transient_memory(graph: &Graph, shards: &[&mut ShardPlan]) -> u64 {
    let (mut written, mut passing) = (0, 0);
    for shard in shards {
        let mut most = 0;
        for process in &shard.processes {
            let outputs =
                process.outputs.iter().map(|&end| shard.ends[end as usize].footprint.write_weight());
            most = outputs.fold(0, u64::saturating_add).max(most);
            let declared = graph.process(process.id);
            passing = passing_bytes(declared, &process.inputs, &process.outputs, &shard.ends).max(passing);
        }
        written = most.saturating_add(written);
    }
    passing.max(written)
}

fn own_bytes(process: &GraphProcess) -> u64 {
    // A kind keeps its parameters in a form of its own, which is smaller.
    PROCESS_BYTES + process.state_bytes + process.table_bytes + process.long_params_bytes() / 2
}

pub(super) fn footprint(channel: &GraphChannel, writes: bool, reads: bool) -> Footprint {
    Footprint {
        sizes: channel.sizes,
        read_tokens: if reads { channel.read_tokens } else { 0 },
        write_tokens: if writes { channel.write_tokens } else { 0 },
    }
}

pub(super) fn outside_footprint(process: &GraphProcess) -> Option<Footprint> {
    match process.role {
        Role::Live { token_bytes } => {
            let sizes = TokenSizes { largest: token_bytes as u32, uniform: true };
            Some(Footprint { sizes, read_tokens: 1, write_tokens: 1 })
        }
        _ => process.saved.map(|saved| Footprint {
            sizes: saved.sizes,
            read_tokens: 0,
            write_tokens: saved.write_tokens,
        }),
    }
}

pub(super) fn process_bytes(process: &GraphProcess) -> u64 {
    let outside = outside_footprint(process).map_or(0, |footprint| footprint.least() + END_BYTES);
    own_bytes(process) + outside
}

/// Memory that a process needs only while its thread attends to it: scratch, tokens whose credit has gone
/// back before they are used, and the piece by which saving or restoring it can pass the staging limit.
pub(super) fn passing_bytes(
    process: &GraphProcess,
    inputs: &[u32],
    outputs: &[u32],
    ends: &[EndPlan],
) -> u64 {
    let end = |&index: &u32| &ends[index as usize];
    let inbound = inputs.iter().map(end).filter(|end| !matches!(end.beyond, Beyond::Nothing));
    let largest_token = inputs.iter().chain(outputs).map(|index| end(index).footprint.sizes.heaviest()).max();
    // Parameters are parsed before the first firing, and a list may double meanwhile.
    process.scratch_bytes.max(3 * process.long_params_bytes())
        + inbound.map(|end| end.footprint.read_weight()).sum::<u64>()
        + process.state_bytes.max(largest_token.unwrap_or(0))
}

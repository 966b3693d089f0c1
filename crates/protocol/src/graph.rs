//! The stored form of a job's resolved graph, with which a leader needs none of the job's kinds.
//!
//! If it is missing or of another version, the leader resolves the network again.

use bytes::Bytes;
use kahn_network::{Graph, GraphProcess};
use serde::{Deserialize, Serialize};

use crate::ledger::Extent;

/// The version of the format. Raise it whenever [`Graph`] changes.
const GRAPH_VERSION: u8 = 1;

/// What the leader needs for an initial token: in the graph, in a plan, and twice while it sends that.
const INITIAL_BYTES: u64 = 36;

/// Where a graph is stored, and how large it is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredGraph {
    /// What [`encode`] made of it.
    pub extent: Extent,
    /// How many processes it has.
    pub processes: u64,
    /// How many channels it has.
    pub channels: u64,
    /// The memory that its long parameters and initial tokens take.
    #[serde(default)]
    pub params_bytes: u64,
}

/// The memory for a graph's long parameters, for the longest to double while it is read, and for its initial tokens.
pub fn params_bytes(graph: &Graph) -> u64 {
    let each = graph.processes.iter().map(GraphProcess::long_params_bytes);
    let initial = graph.channels.iter().map(|channel| channel.initial.len() as u64).sum::<u64>();
    each.clone().sum::<u64>() + 2 * each.max().unwrap_or(0) + INITIAL_BYTES * initial
}

/// The version, and then the graph as MessagePack.
pub fn encode(graph: &Graph) -> Bytes {
    let mut bytes = vec![GRAPH_VERSION];
    rmp_serde::encode::write(&mut bytes, graph).expect("a vector has room");
    bytes.into()
}

/// `None` if another version wrote it. The graph must then be resolved from the network again.
pub fn decode(bytes: &[u8]) -> Option<Graph> {
    rmp_serde::from_slice(bytes.strip_prefix(&[GRAPH_VERSION])?).ok()
}

//! Networks of processes: how they are written down, checked, placed on workers and run for reference.
//!
//! A [`Network`] is what a file says. Resolving it against the kinds of a build gives a [`Graph`], in which
//! ports are numbers and token sizes are known.
//!
//! ```
//! use kahn_kinds::{Count, Sink};
//! use kahn_network::{Network, reference};
//!
//! let mut network = Network::new("three");
//! let numbers = network.add("numbers", Count { tokens: Some(3), ..Count::default() });
//! let out = network.add("out", Sink {});
//! network.connect(numbers.output(Count::OUT), out.input(Sink::IN));
//!
//! let registry = kahn_kinds::registry();
//! let graph = network.resolve(&registry)?;
//! let meaning = reference::run(&graph, &registry, &Default::default())?;
//! assert_eq!(meaning.sinks["out"].bytes, [0u64, 1, 2].map(u64::to_le_bytes).concat());
//! # Ok::<(), kahn_process::Error>(())
//! ```

#![forbid(unsafe_code)]

mod builder;
pub mod catalog;
pub mod changes;
mod checked;
mod error;
mod file;
mod file_sums;
mod graph;
pub mod limits;
mod names;
mod network;
mod paths;
pub mod placement;
pub mod reference;
mod resolve;
mod size;
mod stages;
mod template;
mod trial;
mod unique_keys;

pub use builder::{Inlet, Outlet, ProcessHandle};
pub use checked::instantiate_checked;
pub use error::NetworkError;
pub use file::Format;
pub use graph::{ChannelId, Graph, GraphChannel, GraphProcess, ProcessId, SavedOutput};
pub use names::{check_name, did_you_mean, stage_of};
pub use network::{ChannelSpec, Network, ProcessSpec};
pub use paths::{NamedFiles, real_path};
pub use size::ByteSize;
pub use stages::{Stage, Stages};
pub use trial::{Outcome, Trial};

/// The seconds of signal that the slowest of these processes gives in a second, if any states a `pace`.
pub fn slowest_pace<'a>(params: impl Iterator<Item = &'a kahn_process::Params>) -> Option<f64> {
    params.filter_map(|params| params.get("pace")?.as_f64()).reduce(f64::min)
}

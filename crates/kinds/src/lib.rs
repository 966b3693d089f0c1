//! The general-purpose kinds: sources, arithmetic, routing and a sink.
//!
//! They see a token as little-endian 64-bit words, the first of which is its *value*. A token whose length
//! is no multiple of 8 is read as if zeros filled its last word. Arithmetic is modulo 2^64.
//!
//! No firing reads or writes more than one token on a port, so nothing is held back while a process waits,
//! and counts of 2^62 take no memory.

mod arithmetic;
mod choosing;
mod joining;
mod params;
mod sink;
mod sources;
mod splitting;
mod words;

pub use arithmetic::{Add, Map, Zip};
pub use choosing::{Filter, Repeat, Slice};
pub use joining::{Gather, Merge, Select};
pub use kahn_network::ByteSize;
use kahn_process::Registry;
pub use params::Weights;
pub use sink::{Sink, Tail};
pub use sources::{Count, Live, LiveAntenna, Random};
pub use splitting::{Deal, Fork, Switch};

/// Adds every general-purpose kind.
pub fn register(registry: &mut Registry) {
    registry.add::<Count>().add::<Random>().add::<Live>();
    registry.add::<Map>().add::<Add>().add::<Zip>();
    registry.add::<Filter>().add::<Slice>().add::<Repeat>().add::<Sink>().add::<Tail>();
    registry.add::<Fork>().add::<Deal>().add::<Switch>();
    registry.add::<Gather>().add::<Select>().add::<Merge>();
}

/// A registry of just the general-purpose kinds.
pub fn registry() -> Registry {
    let mut registry = Registry::default();
    register(&mut registry);
    registry
}

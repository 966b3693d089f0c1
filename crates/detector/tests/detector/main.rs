//! The detector alone, in a toy cluster.

mod cycles;
mod epochs;
mod scale;
mod shapes;
mod sinks;
mod world;

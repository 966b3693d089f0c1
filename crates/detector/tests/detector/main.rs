//! The detector alone, in a toy cluster.

mod cycles;
mod scale;
mod shapes;
mod sinks;
mod world;

//! The array and what it looks at, and the simulated sky that generators give it.
//!
//! The design is explained in `journal/decisions/the-seeded-sky-is-frozen.md`.

mod draws;
mod geometry;
mod simulation;
mod streams;
mod synthesis;

pub use geometry::{Catalogue, Direction, Field, Layout, Position, Source, array_radius};
pub(crate) use geometry::{fringe_rate, lead_seconds, phasor, steady_blocks, steering};
pub use simulation::{GainDrift, Pulse, Simulation, Storm, Tone};
pub(crate) use streams::MEMO_BYTES;
pub use synthesis::SimulatedAntenna;

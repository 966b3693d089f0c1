//! How the leader makes each worker's part of a run.

mod backlogs;
mod depths;
mod memory;
mod packing;
mod planner;
mod sharing;
mod sizing;
#[cfg(test)]
mod tests;

pub(crate) use self::depths::can_keep_unpaced;
pub(crate) use self::sizing::windows;
pub use memory::reservations;
pub(crate) use memory::{grown_states, reservations_if_grown};
pub(crate) use planner::{Layout, Planner, Unfit};

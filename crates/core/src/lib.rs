//! A worker apart from its shards, as a state machine that does no I/O: events go in, actions come out, and
//! time is an argument. `kahn-runtime` drives it with threads and sockets, and `kahn-sim` with a seeded schedule.
//!
//! A [`Node`] finds or becomes the leader, starts and restores shards, and puts their output and checkpoints
//! in the store.

#![forbid(unsafe_code)]

mod election;
pub mod io;
mod leader;
mod node;
mod plan;
mod starts;
mod worker;

pub use node::{Node, NodeConfig};
pub use plan::reservations;

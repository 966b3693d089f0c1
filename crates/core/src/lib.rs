//! The logic of kahn, as state machines that do no I/O: events go in, actions come out, and time is an
//! argument. `kahn-runtime` drives them with threads and sockets, and `kahn-sim` with a seeded schedule.
//!
//! - A [`shard::Shard`] runs one thread's processes and queues, finds deadlocks and cuts checkpoints.
//! - A [`Node`] is the rest of a worker. It finds or becomes the leader, starts and restores shards, and
//!   puts their output and checkpoints in the store.
//! - The [`ledger`] is what the log's records add up to. Only what is in the log has happened.

#![forbid(unsafe_code)]

pub mod budget;
pub mod checkpoint;
pub mod control;
mod election;
pub mod io;
mod leader;
pub mod ledger;
mod node;
pub mod plan;
pub mod shard;
pub mod time;
mod worker;

pub use node::{Node, NodeConfig};

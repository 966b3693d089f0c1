//! The logic of kahn, as state machines that do no I/O: events go in, actions come out, and time is an
//! argument. `kahn-runtime` drives them with threads and sockets, and `kahn-sim` with a seeded schedule.
//!
//! - A [`shard::Shard`] runs one thread's processes and queues, finds deadlocks and cuts checkpoints.
//! - The [`ledger`] is what the log's records add up to.

pub mod budget;
pub mod checkpoint;
pub mod ledger;
pub mod plan;
pub mod shard;
pub mod time;

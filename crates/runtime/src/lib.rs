//! The threads, sockets and store calls that drive the state machines of `kahn-core`.
//!
//! | thread | runs |
//! | --- | --- |
//! | the caller's | the [`Node`](kahn_core::Node): heartbeats, uploads and leading |
//! | one *lane* for each `--threads` | shards, and so the processes; the sockets that carry their tokens |
//! | tokio's | the store, and opening connections; also a lane's messages while it is held up |

mod ask;
mod clock;
mod cores;
mod crash;
mod driver;
mod gathering;
mod inputs;
mod lane;
mod links;
mod machine;
mod memory;
mod peers;
mod releases;
mod requests;
mod spilling;
mod timings;
mod upkeep;
mod wire;
mod worker;

pub use ask::{LeaderGone, drain, going, may_leave, overview, recent_output, why};
pub use kahn_core::reservations;
pub use kahn_protocol::budget::memory_for;
pub use kahn_protocol::control::{Overview, Why, WorkerView};
pub use kahn_protocol::plan::Contact;
pub use kahn_protocol::usage::{FloorUsage, Usage};
pub use memory::can_spare_backtrace;
pub use releases::other_releases;
pub use worker::{WorkerConfig, check_disk, run_worker};

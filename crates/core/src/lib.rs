//! A worker apart from its shards, as a state machine that does no I/O: events go in, actions come out, and
//! time is an argument. `kahn-runtime` drives it with threads and sockets, and `kahn-sim` with a seeded schedule.
//!
//! A [`Node`] finds or becomes the leader, starts and restores shards, and puts their output and checkpoints
//! in the store.
//!
//! # A lost worker, worked through
//!
//! A live job runs on workers A and B, which keep each other's floors. C is a spare, and L leads. One channel goes from
//! A to B.
//!
//! ```text
//! tokens of the channel   0 ........ 100 ........ 130 ... 140
//!                                    B's floor    B has   A has
//!                                                 read    written
//! ```
//!
//! 1. B's shard takes a snapshot at 100. B adds the output that the log doesn't have yet, and sends both to its keeper.
//!    Only when that has answered does B *release* the tokens below 100. A keeps the rest. So all floors together are
//!    always a checkpoint, with no markers and no record in the log.
//! 2. B dies. L logs the next life of B's seat, and takes nothing more from the last one.
//! 3. L has the seat's floors *sealed*: they rise no more, and their keeper reports their positions. L checks that no
//!    channel lacks a token, and that no live source needs input that is freed. A stale copy fails here.
//! 4. C fetches the floors, restores them, and says that it is ready. Only then is A told. C's reader says where to go
//!    on, and A sends 100 to 139 again. A never stopped.
//! 5. C writes again what B wrote for 100 to 129. Its readers drop what they have had, its sinks skip what is saved,
//!    and checksums are compared. Until it has caught up, the run commits no checkpoint and no ending, and a stop
//!    waits.
//!
//! With no spare, L logs the next *run* instead, after which the old one can commit nothing. Steps 3 to 5 then apply to
//! every seat. If the check fails, or the job has no floors, all restore the checkpoint in the store.
//!
//! # A lost leader
//!
//! Workers go on without a leader, for up to 30 s. A link to a new one starts with the whole state of the worker's
//! runs:
//!
//! - A **report** has its processes, and its **assignment**, which is all that earlier leaders told it to do.
//! - Then comes all the news that it has not seen committed, such as output and its part of a checkpoint
//!   (`worker/outbox.rs`).
//!
//! The new leader commits the output at once. When the reports cover every process, it sends all workers the union of
//! their assignments, and carries on (`leader/job/adoption.rs`). Any of these messages may be repeated without harm,
//! since the log has the number of each worker's last finding. It waits for missing reports until 3 to 8 s after the
//! last of the run's own workers arrived (`leader/arrivals.rs`). Only the log ends a run, so a leader that has been
//! replaced cannot stop what the next one adopts.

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

//! When a process is tried again after an error, by the leader or, if it is a sink that is set apart, by its shard.

use crate::time::{MILLISECOND, SECOND, Time};

/// The wait before the first try. It doubles with each error in a row.
pub const FIRST_RETRY: Time = 250 * MILLISECOND;
/// The longest wait.
pub const LONGEST_RETRY: Time = 8 * SECOND;
/// A worker that was left for dead may only be paused, with its sinks' locks still held. For this long, any error of
/// a sink is put down to that. A live worker lets go of them only after their present firings, so an error in
/// starting a sink is put down to that for as long.
pub const LOCKS_LINGER: Time = 120 * SECOND;

//! The time limits that must keep an order, with that order asserted.
//!
//! None depends on the size of the cluster. Where a limit is a floor, measured latency can raise it.

use crate::time::{MILLISECOND, SECOND, Time};

/// How often the leader and each worker show that they are alive. The leader also does so in the log.
pub const HEARTBEAT: Time = 500 * MILLISECOND;
/// After this long without a heartbeat, the standby starts to read the log.
pub const LEADER_DOUBT: Time = SECOND;
/// A leader that refuses connections may be replaced once it has written nothing to the log for this long.
pub const LOG_SILENCE_IF_REFUSED: Time = SECOND;
/// The same, for a leader that is silent.
pub const LOG_SILENCE: Time = 1800 * MILLISECOND;
/// The other workers leave the standby this long to take over.
pub const STANDBY_HEAD_START: Time = 2500 * MILLISECOND;
/// A spare takes the seat of a worker that is silent for this long. It is a floor.
pub const QUIET: Time = 1200 * MILLISECOND;
/// A worker or a leader that is silent for this long is given up. It is a floor.
pub const SILENCE: Time = 3 * SECOND;
/// A worker that is paused, or has no leader with a log, for this long while a user's sink clears its output is killed.
pub const FATAL_PAUSE: Time = 2 * SECOND;
/// The most to which irregular heartbeats can raise [`SILENCE`].
pub const LONGEST_SILENCE: Time = 9 * SECOND;
/// A leader that invites others to take over writes to the log only this often.
pub const IDLE_HEARTBEAT: Time = 7 * SECOND;
/// Clients take a leader that has written nothing for this long to be gone.
pub const LEADER_ABSENCE: Time = 10 * SECOND;
/// A worker that has had no leader for this long drops its runs, as nothing that they save is committed.
pub const ORPHAN_TIMEOUT: Time = 30 * SECOND;

/// A request to the store that takes this long is reported.
pub const STORE_OVERDUE: Time = 3 * SECOND;
/// A worker is cut off from the store once, for this much longer, it has had no answer while others had. It is a floor.
pub const STORE_CUT_OFF: Time = 5 * SECOND;
/// A run that has not started after this long says which worker it waits for.
pub const START_OVERDUE: Time = 4 * SECOND;
/// A process whose code keeps its shard for this long is named.
pub const HUNG: Time = 4 * SECOND;
/// By now, a sink that waits on something which doesn't move has said so.
pub const STALL: Time = 5 * SECOND;

/// The bounds of the time for which a worker holds output, which the leader sets by the rate that it measures.
pub const SHORTEST_OUTPUT_GAP: Time = 20 * MILLISECOND;
/// Output must be on its way within a second, its gatherer's window included.
pub const LONGEST_OUTPUT_GAP: Time = 750 * MILLISECOND;

/// How often a stream looks at a path that has bytes on their way.
pub const PATH_LOOK: Time = 100 * MILLISECOND;
/// Once they have gone unanswered for this long and two round trips, it seeks another path.
pub const PATH_DOUBT: Time = 300 * MILLISECOND;
/// The longest that an acknowledgement waits for other bytes to go with.
pub const LONGEST_ACKNOWLEDGEMENT_DELAY: Time = 4 * SECOND;
/// TCP doubles its pause after each loss, up to this. Else a path could stay unused for as long again as it was dead.
pub const LONGEST_RESEND_PAUSE: Time = 1200 * MILLISECOND;
/// How long one try at a connection may take.
pub const CONNECT_TIMEOUT: Time = 3 * SECOND;
/// A stream that has had no sound path for this long ends, and so do the runs that use it.
pub const PATH_TIMEOUT: Time = 16 * SECOND;
/// How long two workers try for their first connection for tokens.
pub const DIAL_TIMEOUT: Time = 60 * SECOND;

const _: () = {
    assert!(2 * HEARTBEAT <= LEADER_DOUBT && 2 * HEARTBEAT <= LOG_SILENCE_IF_REFUSED);
    // The standby has watched the log for long enough by the time that it may claim, and claims first.
    assert!(LOG_SILENCE_IF_REFUSED <= LOG_SILENCE && LEADER_DOUBT + LOG_SILENCE < SILENCE);
    assert!(SILENCE < LEADER_DOUBT + STANDBY_HEAD_START);
    // Any worker can take over between two idle heartbeats, and clients still see a leader.
    assert!(LEADER_DOUBT + STANDBY_HEAD_START + LOG_SILENCE < IDLE_HEARTBEAT);
    assert!(IDLE_HEARTBEAT < LEADER_ABSENCE);
    assert!(2 * HEARTBEAT < QUIET && QUIET < SILENCE);
    // It is dead before it can have been replaced.
    assert!(HEARTBEAT + FATAL_PAUSE < SILENCE);
    // A dead worker is found by its heartbeats, before its peers blame their paths or drop their runs.
    assert!(SILENCE < LONGEST_SILENCE && LONGEST_SILENCE < PATH_TIMEOUT);
    // A heartbeat finds another path before its sender is missed. Doubt can begin two looks late, or three on a relayed path.
    assert!(PATH_LOOK < PATH_DOUBT && HEARTBEAT + 3 * PATH_LOOK + PATH_DOUBT < QUIET);
    assert!(PATH_DOUBT + 4 * CONNECT_TIMEOUT < PATH_TIMEOUT);
    // The kernel gives up no sooner than a stream does: after pauses of 0.2, 0.4 and 0.8 s, and 13 of the longest.
    assert!(PATH_TIMEOUT < 1400 * MILLISECOND + 13 * LONGEST_RESEND_PAUSE);
    assert!(PATH_TIMEOUT < ORPHAN_TIMEOUT && PATH_TIMEOUT < DIAL_TIMEOUT);
    assert!(SHORTEST_OUTPUT_GAP < LONGEST_OUTPUT_GAP && LONGEST_OUTPUT_GAP * 9 / 8 < SECOND);
    // A stall finds its true cause already known.
    assert!(STORE_OVERDUE < STALL && START_OVERDUE < STALL && HUNG < STALL && SILENCE < STALL);
};

/// A job stands still for a mend no longer than this.
pub const LONGEST_PAUSE: Time = 60 * SECOND;

/// A shard takes snapshots for its floor at least this often, unless that would take a tenth of its time.
pub const FLOOR_PERIOD: Time = 2 * SECOND;
/// It gives up a floor that durable checkpoints have passed, and that has not risen for this long.
pub const OLDEST_FLOOR: Time = 12 * SECOND;

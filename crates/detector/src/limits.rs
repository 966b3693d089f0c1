//! The detector's times and sizes.

use kahn_protocol::time::{MICROSECOND, MILLISECOND, SECOND, Time};

/// A deadlock or a starved queue must be dealt with in this long, and a stall reported after it.
const PROMISE: Time = 5 * SECOND;

/// A process scouts when it has been blocked this long. Most waits are over sooner.
pub const SCOUT_DELAY: Time = 5 * MILLISECOND;
/// The same for a member of a cycle that has just grown, which will probably block again.
pub const EAGER_DELAY: Time = 2 * MILLISECOND;
/// How long a scout or a proof keeps the processes that it meets ready to scout.
pub const ALERT_FOR: Time = SECOND;
/// A root scouts again, a sink asks again and a parked cycle is tried again, this often.
pub const PERIOD: Time = 500 * MILLISECOND;
/// A root that stays blocked inquires this often, and so does a sink whose long wait is explained.
pub const SLOW_PERIOD: Time = 2 * SECOND;

/// A scout goes this far without an allowance.
pub const SCOUT_RANGE: u32 = 128;
/// So many scouts of a root need no allowance. A proof through it gives them back.
pub const FREE_SCOUTS: u8 = 3;
/// A free scout gives one to this many of the processes that it meets.
pub const FREE_SCOUT_REACH: u32 = 16;

/// Memory that was asked back may come soon, so a parked cycle is tried again after this, and then ever later.
pub const FIRST_RETRY: Time = 10 * MILLISECOND;
/// How long a cycle's members remember that a sink has waited on them.
pub const WANTED_FOR: Time = 10 * SECOND;
/// How long a prediction also applies to queues that fill up later.
pub const PREDICTION_LIFE: Time = 2 * SECOND;
/// A prediction that cannot be met in full must still add this part of a queue's capacity.
pub const LEAST_PREDICTED_PART: u64 = 4;

/// A backlog after a fork is priced by no more than this many of its outputs.
pub const MOST_FULL_OUTPUTS: usize = 1024;

/// A sink first asks when it has waited this long.
pub const FIRST_INQUIRY: Time = 100 * MILLISECOND;
/// An inquiry stops at a junction after this many steps within a shard.
pub const JUNCTION_SPACING: u32 = 64;
/// A junction's answer stays good for this long for each wait in it. So a long chain is followed seldom, and a
/// short one is always seen afresh.
pub const ANSWER_LIFE_PER_WAIT: Time = 200 * MICROSECOND;
pub const LONGEST_ANSWER_LIFE: Time = PERIOD / 2;
/// No probe or report describes more waits than this.
pub const MOST_HOPS: usize = 256;
/// A shard's sinks have no more traces than this under way.
pub const MOST_TRACES: usize = 32;

/// A full queue from which nothing is taken for this long is starving the sinks that wait on its writer.
pub const STARVED_AFTER: Time = 2 * SECOND;
/// The same if its reader is busy, and has read from it before.
pub const STARVED_IF_READ_BEFORE: Time = 3500 * MILLISECOND;
/// After this long a busy reader is not expected back, and its queue grows without the writer waiting.
pub const ABANDONED_AFTER: Time = 30 * SECOND;
/// For this long after a starved queue has grown, the sink asks again almost at once, and then ever later.
pub const HURRY_FOR: Time = SECOND;
pub const HURRIED_INQUIRY: Time = 5 * MILLISECOND;
/// While it is still in the same wait it starts from this, since a thousand queues may have to grow for one token.
pub const NEXT_GROWTH: Time = 50 * MICROSECOND;

/// A sink that has waited this long may be stalled. It leaves time for the report.
pub const STALL_AFTER: Time = PROMISE - 100 * MILLISECOND;
/// What has not moved for this long is still. It is less, since a sink only looks once a period.
pub const STILL_AFTER: Time = STALL_AFTER - PERIOD;
/// An inquiry that has no answer for this long has met a worker that cannot be reached.
pub const ANSWER_TIMEOUT: Time = STALL_AFTER - 2 * PERIOD;
/// A cause that is usually brief, such as tokens in flight, must be found for this long to explain a stall.
pub const LASTING_AFTER: Time = 2 * SECOND;
/// A lap that took longer than this for each wait was delayed by something other than the chain's length.
pub const LONGEST_LAP_PER_WAIT: Time = 20 * MILLISECOND;

const _: () = {
    assert!(EAGER_DELAY < SCOUT_DELAY && SCOUT_DELAY < FIRST_INQUIRY && FIRST_INQUIRY < PERIOD);
    assert!(PERIOD < ALERT_FOR, "a root's next scout must come before its last one is forgotten");
    assert!(2 * SLOW_PERIOD + LONGEST_ANSWER_LIFE < PROMISE, "one inquiry may just miss a deadlock");
    assert!(STARVED_AFTER < STARVED_IF_READ_BEFORE);
    assert!(STARVED_IF_READ_BEFORE + 2 * PERIOD + LONGEST_ANSWER_LIFE < PROMISE);
    assert!(LASTING_AFTER < STILL_AFTER && FREE_SCOUT_REACH < SCOUT_RANGE);
};

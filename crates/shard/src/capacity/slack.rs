//! Slack: room in a queue that no deadlock needs, and that is there for speed.
//!
//! A cycle of queues carries its spare capacity once in each lap, so one that has only just enough is slow. Such a
//! queue is *tight*: it fills up while its reader waits for some other input, on a thread with nothing to do. Behind
//! plain backpressure the reader is busy or waits to write, so those queues get no slack.
//!
//! A channel between shards is also held back by its window. The writer widens that, and the reader's share follows
//! if the reader is waiting for input. Until it has, the window is widened no further.
//!
//! A queue with no stated capacity gains slack while half of the budget is free: up to 3 s of its traffic, or just
//! after a fork 12 s or 128 tokens. That causes no `grow` event.
//!
//! The design is explained in `journal/decisions/slack.md`.

use kahn_protocol::time::{SECOND, Time};

use crate::channels::{Channels, Far};
use crate::index::QueueIndex;
use crate::processes::{Processes, Wait};

/// A queue gets room for no more than this much of its traffic, which covers a lap on the slowest network tried.
const HORIZON: Time = 3 * SECOND;
/// A branch gets room for up to so many of those, or so many tokens if that is more.
const BRANCH_HORIZONS: u64 = 4;
pub(super) const BRANCH_TOKENS: u64 = 128;
/// In one review a share is multiplied by no more than this.
const STEEPEST_RISE: u64 = 4;
/// A thread that is idle for less than this part of its time is itself what limits the job.
const IDLE_PART: Time = 10;

/// Who gets slack first. When one queue holds a job back, those around it fill up and ask too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Rank {
    /// It follows a fork, where a cycle that lacks room comes to a stop.
    Branch,
    Other,
    /// A window never shrinks.
    Window,
}

impl Rank {
    /// What it may take now of what is `left` of the discretionary part. Half of that stays for the worker's other
    /// shards, and for the next review.
    pub fn room(self, left: u64, discretionary: u64) -> u64 {
        let for_others = match self {
            Self::Branch => 0,
            Self::Other => discretionary / 2,
            Self::Window => discretionary / 4 * 3,
        };
        left.saturating_sub(for_others) / 2
    }
}

/// The traffic through one queue.
#[derive(Clone, Copy, Default)]
pub(super) struct Meter {
    written: u64,
    /// Weight in [`HORIZON`], at the highest recent rate. A queue that has filled up is not written for a while.
    in_horizon: u64,
}

impl Meter {
    /// Takes the weight that has been written in all, `elapsed` after the last reading.
    pub fn read(&mut self, written: u64, elapsed: Time) {
        let lately = u128::from(written - std::mem::replace(&mut self.written, written));
        let in_horizon = lately * u128::from(HORIZON) / u128::from(elapsed.max(1));
        self.in_horizon = (in_horizon as u64).max(self.in_horizon / 4 * 3);
    }

    /// The largest share that a fork's branch could use. Part of it holds the backlog that the other branch needs,
    /// which is unknown, and a queue with no more than that has almost no traffic to go by.
    pub fn useful_share(self, token: u64) -> u64 {
        (BRANCH_HORIZONS * self.in_horizon).max(BRANCH_TOKENS * token)
    }

    /// How much more to give a tight queue that has `slack` in its `share`.
    fn rise(self, share: u64, slack: u64, token: u64) -> u64 {
        self.in_horizon.saturating_sub(slack).min(share.max(token).saturating_mul(STEEPEST_RISE - 1))
    }
}

/// If a queue holds its job back, how much more slack or window it could use.
pub(super) fn wish(
    index: QueueIndex,
    channels: &mut Channels,
    processes: &Processes,
    meter: Meter,
    slack: u64,
) -> Option<(Rank, u64)> {
    if matches!(channels[index].far, Far::Reader(_)) {
        let (is_short, end) = (channels.take_short_of_window(index), &channels[index]);
        let window = end.window().filter(|&window| is_short && end.far_share() >= window)?;
        return Some((Rank::Window, meter.in_horizon.saturating_sub(window).min(window)));
    }
    let end = &channels[index];
    let Wait::Read(awaited) = processes[end.reader.filter(|_| !end.closed)?].wait else { return None };
    let is_full = match end.far {
        // Credit goes back in lumps, so the writer may be waiting long before the queue is full.
        Far::Writer(_) => 2 * channels.queue(index).weight() > end.share,
        _ => channels.is_overfull(index),
    };
    let token = end.footprint.sizes.heaviest();
    let rise = meter.rise(end.share, slack, token);
    if end.on_cycle && is_full && awaited != index {
        let is_branch = end.writer.is_some_and(|writer| processes[writer].ports.outputs.len() > 1);
        let doubling = meter.useful_share(token).saturating_sub(end.share).min(end.share);
        return Some(if is_branch { (Rank::Branch, rise.max(doubling)) } else { (Rank::Other, rise) });
    }
    end.window()
        .filter(|&window| window > end.share)
        .map(|window| (Rank::Other, rise.min(window - end.share)))
}

/// Whether a thread had time to spare.
pub(super) fn is_underused(idle: Time, elapsed: Time) -> bool {
    idle > elapsed / IDLE_PART
}

/// Cuts wishes down in proportion, until together they take no more than `room`.
pub(super) fn share_out<T>(wishes: &mut [(T, u64)], room: u64) {
    let total: u128 = wishes.iter().map(|&(_, wish)| u128::from(wish)).sum();
    if total > u128::from(room) {
        wishes.iter_mut().for_each(|(_, wish)| *wish = (u128::from(*wish) * u128::from(room) / total) as u64);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_queue_that_limits_its_own_rate_rises_to_the_horizon_and_stops() {
        let (top_rate, lap) = (10_000_000, 0.5);
        let (mut meter, mut written, mut slack) = (Meter::default(), 0, 0);
        let mut rates = vec![];
        for _ in 0..10 {
            let share = 32_768 + slack;
            rates.push(top_rate.min((share as f64 / lap) as u64));
            written += rates[rates.len() - 1];
            meter.read(written, SECOND);
            slack += meter.rise(share, slack, 1024);
        }
        assert_eq!((rates[4], slack), (top_rate, 3 * top_rate));
    }

    #[test]
    fn like_wishes_get_like_parts() {
        let mut wishes = [('a', 100), ('b', 100), ('c', 200)];
        share_out(&mut wishes, 100);
        assert_eq!(wishes, [('a', 25), ('b', 25), ('c', 50)]);
    }
}

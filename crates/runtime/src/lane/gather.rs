//! Gathering a busy lane's scattered tokens into fewer packets.
//!
//! A corner turn sends a little to each of hundreds of workers, and a packet costs much the same whatever its
//! size. So while a lane has more to do, such tokens wait for the next ones. An idle lane holds nothing back.

use std::collections::BTreeMap;

use kahn_protocol::time::{MILLISECOND, Time};
use kahn_shard::Message;

/// Tokens wait only if they leave for this many workers at once.
const LEAST_SCATTER: usize = 48;
const ENOUGH_BYTES: u64 = 96 << 10;
const LONGEST_WAIT: Time = 400 * MILLISECOND;

/// By worker, each with the thread that it is for.
pub(super) type Parcels = BTreeMap<u32, Vec<(u32, Message)>>;

#[derive(Default)]
pub(super) struct Gathered {
    waiting: Parcels,
    since: Time,
}

impl Gathered {
    /// Takes a shard's new messages, and returns those to send now. Each worker's stay in order.
    pub fn pass(&mut self, now: Time, is_idle: bool, mut new: Parcels) -> Parcels {
        if self.waiting.is_empty() {
            self.since = now;
        }
        let is_due = is_idle || now >= self.since + LONGEST_WAIT;
        let may_wait = !is_due && new.len() >= LEAST_SCATTER;
        new.retain(|worker, messages| {
            if let Some(earlier) = self.waiting.remove(worker) {
                messages.splice(..0, earlier);
            }
            let waits = may_wait && token_bytes(messages).is_some_and(|bytes| bytes < ENOUGH_BYTES);
            if waits {
                self.waiting.insert(*worker, std::mem::take(messages));
            }
            !waits
        });
        if is_due {
            new.append(&mut self.waiting);
        }
        new
    }
}

/// `None` if they are not all tokens: probes, credit and markers never wait.
fn token_bytes(messages: &mut [(u32, Message)]) -> Option<u64> {
    messages.iter_mut().map(|(_, message)| message.batch_mut().map(|batch| batch.payload_bytes())).sum()
}

#[cfg(test)]
mod tests {
    use kahn_process::engine::Batch;
    use kahn_shard::ChannelMessage;

    use super::*;

    /// A token of 20 KiB for each of so many workers. The thread's number tells the rounds apart.
    fn scatter(workers: u32, round: u32) -> Parcels {
        let mut batch = Batch::default();
        batch.push_bytes(&[0; 20 << 10]);
        let parcel = || vec![(round, Message::Channel(0, ChannelMessage::Tokens(batch.clone())))];
        (0..workers).map(|worker| (worker, parcel())).collect()
    }

    fn rounds(parcels: &Parcels, worker: u32) -> Vec<u32> {
        parcels[&worker].iter().map(|(round, _)| *round).collect()
    }

    #[test]
    fn scattered_tokens_wait_until_there_are_enough() {
        let mut gathered = Gathered::default();
        assert_eq!(gathered.pass(0, false, scatter(8, 9)).len(), 8);
        for round in 0..4 {
            assert!(gathered.pass(0, false, scatter(60, round)).is_empty());
        }
        assert_eq!(rounds(&gathered.pass(0, false, scatter(60, 4)), 59), [0, 1, 2, 3, 4]);
    }

    #[test]
    fn nothing_waits_long_or_in_an_idle_lane() {
        for (now, is_idle) in [(LONGEST_WAIT, false), (0, true)] {
            let mut gathered = Gathered::default();
            gathered.pass(0, false, scatter(60, 0));
            assert_eq!(gathered.pass(now, is_idle, Parcels::new()).len(), 60);
        }
    }

    #[test]
    fn another_message_takes_the_tokens_before_it_along() {
        let mut gathered = Gathered::default();
        gathered.pass(0, false, scatter(60, 0));
        let mut next = scatter(60, 1);
        next.entry(7).or_default().push((2, Message::Channel(0, ChannelMessage::Close)));
        let sent = gathered.pass(0, false, next);
        assert_eq!((sent.len(), rounds(&sent, 7)), (1, vec![0, 1, 2]));
    }
}

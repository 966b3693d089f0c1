//! Gathering a busy lane's scattered tokens into fewer packets.
//!
//! A corner turn sends a little to each of hundreds of workers, and a packet costs much the same whatever its
//! size. So while a lane has more to do, such tokens wait for the next ones. An idle lane holds nothing back.

use std::collections::BTreeMap;

use kahn_core::shard::Message;
use kahn_core::time::{MILLISECOND, Time};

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

//! Keeping a station to one sender.
//!
//! An antenna may change its port, or send over two paths. So senders count as rivals only once they have given
//! different samples for one time.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

const FORGET_AFTER: Duration = Duration::from_secs(10);
const MOST_SENDERS: usize = 8;
/// Senders that began closer together than this may have been heard in another order by another listener.
const HEAD_START: Duration = Duration::from_secs(1);

struct Sender {
    heard: Range<Duration>,
    beaten_by: Option<(SocketAddr, Choice)>,
}

/// How a listener chose between two senders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Choice {
    /// Both were there when it began to listen.
    Guessed,
    /// It saw which began first.
    Seen,
}

#[derive(Default)]
pub struct Senders(BTreeMap<SocketAddr, Sender>);

impl Senders {
    /// Returns the sender that is kept in place of this one, if any.
    pub fn hear(&mut self, address: SocketAddr, now: Duration) -> Option<SocketAddr> {
        self.0.retain(|_, sender| sender.heard.end + FORGET_AFTER > now);
        if self.0.len() == MOST_SENDERS && !self.0.contains_key(&address) {
            let stalest =
                self.0.iter().min_by_key(|(_, sender)| sender.heard.end).map(|(address, _)| *address);
            self.0.retain(|address, _| Some(*address) != stalest);
        }
        let sender = self.0.entry(address).or_insert(Sender { heard: now..now, beaten_by: None });
        sender.heard.end = now;
        sender.beaten_by.map(|(winner, _)| winner).filter(|winner| self.0.contains_key(winner))
    }

    /// How it chose, while it keeps a rival out.
    pub fn choice(&self) -> Option<Choice> {
        self.0.values().filter_map(|sender| Some(sender.beaten_by?.1)).min()
    }

    /// Chooses between two rivals, and returns the winner and the loser.
    pub fn choose(&mut self, one: SocketAddr, other: SocketAddr) -> (SocketAddr, SocketAddr) {
        let since = |address| self.0.get(&address).map_or(Duration::MAX, |sender| sender.heard.start);
        let is_close = since(one).abs_diff(since(other)) < HEAD_START;
        let one_wins = if is_close { one < other } else { since(one) < since(other) };
        let (winner, loser) = if one_wins { (one, other) } else { (other, one) };
        let choice = if is_close { Choice::Guessed } else { Choice::Seen };
        self.0.entry(loser).and_modify(|sender| sender.beaten_by = Some((winner, choice)));
        (winner, loser)
    }
}

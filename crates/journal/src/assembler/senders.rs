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
pub const MOST_SENDERS: usize = 8;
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
    /// It saw which began first, in this life or the last.
    Seen,
}

#[derive(Default)]
pub struct Senders {
    all: BTreeMap<SocketAddr, Sender>,
    /// The one that was kept before this listener started.
    pub recalled: Option<SocketAddr>,
}

impl Senders {
    /// Returns the sender that is kept in place of this one, if any.
    pub fn hear(&mut self, address: SocketAddr, now: Duration) -> Option<SocketAddr> {
        self.all.retain(|_, sender| sender.heard.end + FORGET_AFTER > now);
        if self.all.len() == MOST_SENDERS && !self.all.contains_key(&address) {
            let stalest =
                self.all.iter().min_by_key(|(_, sender)| sender.heard.end).map(|(address, _)| *address);
            self.all.retain(|address, _| Some(*address) != stalest);
        }
        let sender = self.all.entry(address).or_insert(Sender { heard: now..now, beaten_by: None });
        sender.heard.end = now;
        self.winner_over(address)
    }

    pub fn winner_over(&self, address: SocketAddr) -> Option<SocketAddr> {
        self.all
            .get(&address)?
            .beaten_by
            .map(|(winner, _)| winner)
            .filter(|winner| self.all.contains_key(winner))
    }

    /// How it chose, while it keeps a rival out.
    pub fn choice(&self) -> Option<Choice> {
        self.all.values().filter_map(|sender| Some(sender.beaten_by?.1)).min()
    }

    /// The one that it keeps, once that has had a head start, or has won by more than a guess.
    pub fn kept(&self) -> Option<SocketAddr> {
        let unbeaten = self
            .all
            .iter()
            .filter(|(_, it)| it.beaten_by.is_none() && it.heard.start + HEAD_START <= it.heard.end);
        let (&address, _) = unbeaten.max_by_key(|(_, sender)| sender.heard.end)?;
        (self.choice() != Some(Choice::Guessed)).then_some(address)
    }

    /// Chooses between two rivals, and returns the winner and the loser.
    pub fn choose(&mut self, one: SocketAddr, other: SocketAddr) -> (SocketAddr, SocketAddr) {
        let since = |address| self.all.get(&address).map_or(Duration::MAX, |sender| sender.heard.start);
        let is_close = since(one).abs_diff(since(other)) < HEAD_START;
        let recalled = self.recalled.filter(|it| [one, other].contains(it));
        let one_wins =
            if is_close { recalled.map_or(one < other, |it| it == one) } else { since(one) < since(other) };
        let (winner, loser) = if one_wins { (one, other) } else { (other, one) };
        let choice = if is_close && recalled.is_none() { Choice::Guessed } else { Choice::Seen };
        self.all.entry(loser).and_modify(|sender| sender.beaten_by = Some((winner, choice)));
        (winner, loser)
    }
}

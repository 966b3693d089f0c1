//! A station's log of epochs, as it is stored.

use std::net::SocketAddr;
use std::ops::Range;

use anyhow::Result;
use kahn_journal::{Block, Epoch, Member};
use serde::{Deserialize, Serialize};

use crate::replica::{State, decode, decode_as};

/// Format 1 kept no more than these.
const MOST_OLD_EPOCHS: usize = 2048;

#[derive(Default, Serialize, Deserialize)]
pub struct History(pub Vec<Epoch>);

#[derive(Serialize, Deserialize)]
pub enum Amendment {
    /// These epochs take the place of those.
    Replace(Range<usize>, Vec<Epoch>),
    /// A record of format 1.
    OldEpoch(Epoch),
}

impl Amendment {
    /// What makes one history of another, if they differ.
    pub fn between(old: &[Epoch], new: &[Epoch]) -> Option<Self> {
        let head = old.iter().zip(new).take_while(|(old, new)| old == new).count();
        let tail = old[head..]
            .iter()
            .rev()
            .zip(new[head..].iter().rev())
            .take_while(|(old, new)| old == new)
            .count();
        (old != new).then(|| Self::Replace(head..old.len() - tail, new[head..new.len() - tail].into()))
    }
}

/// An epoch in format 1: its id, its holders' addresses and processes, its start and its first sealed block.
type OldEpoch = (u64, [(SocketAddr, u64); 3], Block, Block);

fn upgraded((id, holders, start, first_sealed): OldEpoch) -> Epoch {
    let holders = holders.map(|(address, process)| Member { address, process, disk: None });
    Epoch {
        id,
        holders,
        start,
        first_sealed,
        doubt: None,
        began: first_sealed,
        absent: Vec::new(),
        gives_up: false,
    }
}

impl State for History {
    type Change = Amendment;
    const FORMAT: u8 = 2;

    fn apply(&mut self, amendment: Amendment) {
        match amendment {
            Amendment::Replace(old, new) => _ = self.0.splice(old, new),
            Amendment::OldEpoch(epoch) => {
                self.0.push(epoch);
                self.0.drain(..self.0.len().saturating_sub(MOST_OLD_EPOCHS));
            }
        }
    }

    fn from_snapshot(bytes: &[u8]) -> Result<Self> {
        match bytes {
            [1, ..] => Ok(Self(decode::<Vec<_>>(bytes)?.into_iter().map(upgraded).collect())),
            _ => decode_as(Self::FORMAT, bytes),
        }
    }

    fn from_record(bytes: &[u8]) -> Result<Amendment> {
        match bytes {
            [1, ..] => Ok(Amendment::OldEpoch(upgraded(decode(bytes)?))),
            _ => decode_as(Self::FORMAT, bytes),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Epoch 7 of 10.0.0.1:1, 10.0.0.2:1 and 10.0.0.3:1, which starts at block 20 and seals from block 30 on.
    const OLD: &[u8] = &[7, 0, 10, 0, 0, 1, 1, 4, 0, 10, 0, 0, 2, 1, 5, 0, 10, 0, 0, 3, 1, 6, 20, 30];

    #[test]
    fn a_log_of_format_1_is_read_and_amended() {
        let mut history = History::from_snapshot(&[&[1, 2], OLD, OLD].concat()).unwrap();
        history.apply(History::from_record(&[&[1], OLD].concat()).unwrap());
        let Epoch { id, holders, start, first_sealed, doubt, .. } = history.0[2].clone();
        assert_eq!((id, start, first_sealed, doubt), (7, 20, 30, None));
        assert_eq!(holders[2], Member { address: ([10, 0, 0, 3], 1).into(), process: 6, disk: None });

        let other = Epoch { id: 8, ..history.0[0].clone() };
        for new in [[&history.0[..1], &[other], &history.0[1..]].concat(), history.0[1..].into()] {
            history.apply(Amendment::between(&history.0, &new).unwrap());
            assert!(history.0 == new && Amendment::between(&history.0, &new).is_none());
        }
    }
}

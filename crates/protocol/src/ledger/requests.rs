//! The last records that clients have written, so that one whose reply was lost can tell whether it was appended.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::WorkerId;

const MOST_KEPT: usize = 256;

/// Their indexes and authors, oldest first. A client is another author for each record.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Requests(VecDeque<(u64, WorkerId)>);

impl Requests {
    pub(super) fn note(&mut self, index: u64, author: WorkerId) {
        if self.0.len() >= MOST_KEPT {
            self.0.pop_front();
        }
        self.0.push_back((index, author));
    }

    /// Whether this client wrote the record at an index that the ledger has reached, unless that is too long ago to tell.
    pub fn has(&self, index: u64, author: WorkerId) -> Option<bool> {
        (self.0.len() < MOST_KEPT || self.0[0].0 <= index).then(|| self.0.contains(&(index, author)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_that_is_forgotten_is_not_denied() {
        let mut requests = Requests::default();
        requests.note(5, 50);
        assert_eq!(
            [(5, 50), (5, 51), (4, 40)].map(|(at, by)| requests.has(at, by)),
            [true, false, false].map(Some)
        );
        (6..6 + MOST_KEPT as u64).for_each(|index| requests.note(index, 10 * index));
        assert_eq!([(5, 50), (6, 60)].map(|(at, by)| requests.has(at, by)), [None, Some(true)]);
    }
}

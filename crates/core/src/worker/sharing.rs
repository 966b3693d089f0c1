//! Numbering the saved tokens that queues share, so that [a plan](crate::plan) can count each once.

use std::collections::BTreeMap;

use kahn_process::engine::Batch;
use kahn_protocol::checkpoint::{Shared, TokenSpan};

/// The batch that is saved is one owner, and the queue that it was copied from another.
const OWNERS_OF_ITS_OWN: usize = 2;

pub(super) struct Numbers {
    /// By a token's hash.
    known: BTreeMap<[u8; 32], u64>,
    next: u64,
}

impl Numbers {
    /// No other life of the run has this `worker`, and so none has its numbers.
    pub fn new(worker: u32) -> Self {
        Self { known: BTreeMap::new(), next: u64::from(worker) << 40 }
    }

    pub fn of(&mut self, batch: &Batch) -> Box<[Shared]> {
        let mut shared = Vec::<Shared>::new();
        for token in batch.long_tokens().iter().filter(|token| token.owners() > OWNERS_OF_ITS_OWN) {
            let number = *self.known.entry(blake3::hash(token).into()).or_insert(self.next);
            self.next = self.next.max(number + 1);
            match shared.last_mut() {
                Some(last) if (last.numbers.end, last.length) == (number, token.len() as u32) => {
                    last.numbers.end += 1
                }
                _ => shared.push(Shared { numbers: number..number + 1, length: token.len() as u32 }),
            }
        }
        shared.into()
    }

    /// Forgets the tokens that a checkpoint cannot keep from the last. Their numbers are never used again.
    pub fn keep_only<'a>(&mut self, spans: impl Iterator<Item = &'a TokenSpan>) {
        let runs = spans.flat_map(|span| &span.shared);
        let mut kept = Vec::from_iter(runs.flat_map(|run| run.numbers.clone()));
        kept.sort_unstable();
        self.known.retain(|_, number| kept.binary_search(number).is_ok());
    }
}

#[cfg(test)]
mod tests {
    use kahn_process::Buffer;
    use kahn_process::engine::Run;

    use super::*;

    /// The numbers of tokens that are filled with these bytes, and that so many queues hold.
    fn saved(numbers: &mut Numbers, fills: &[u8], queues: usize) -> TokenSpan {
        let (tokens, mut batch) =
            (Vec::from_iter(fills.iter().map(|&fill| Buffer::from_bytes(&[fill; 2000]))), Batch::default());
        let _queues = vec![tokens; queues];
        batch.extend(_queues[0].iter().map(Run::Whole));
        TokenSpan { channel: 0, indexes: 0..batch.len(), weight: 0, shared: numbers.of(&batch) }
    }

    fn listed(span: &TokenSpan) -> Vec<u64> {
        span.shared.iter().flat_map(|run| run.numbers.clone()).collect()
    }

    #[test]
    fn only_equal_tokens_have_one_number_though_checkpoints_pass() {
        let mut numbers = Numbers::new(0);
        assert!(saved(&mut numbers, &[1, 2], 1).shared.is_empty());
        let (first, second) = (saved(&mut numbers, &[1, 2, 3], 2), saved(&mut numbers, &[2, 3, 4], 2));
        assert_eq!((listed(&first), listed(&second), second.shared.len()), (vec![0, 1, 2], vec![1, 2, 3], 1));
        numbers.keep_only([&first].into_iter());
        assert_eq!(listed(&saved(&mut numbers, &[5, 3, 4], 2)), [4, 2, 5]);
    }
}

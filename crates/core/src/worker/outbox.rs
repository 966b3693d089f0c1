//! A run's news for the leader, and how long each piece is kept to be told again to another.

use std::collections::BTreeMap;

use kahn_network::ProcessId;
use kahn_protocol::control::News;
use kahn_protocol::directive::{Notice, Permit};
use kahn_protocol::finding::{Chain, Finding};
use kahn_protocol::ledger::Segment;
use kahn_protocol::limits::HUNG;
use kahn_protocol::lives::Tenure;
use kahn_protocol::time::Time;

/// A finding goes into one record of the log, so it has at most this many growths. It ends sooner once their cycles have
/// named so many processes.
pub(crate) const MOST_GROWTHS: usize = 100;
const MOST_NAMES: usize = 1000;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Keep {
    /// It answers a question, or is repeated while it is true.
    Not,
    UntilCommitted,
    /// Until a checkpoint after this one is ordered.
    ForCheckpoint(u64),
    /// It is part of the run's state.
    Always,
}

fn keep(news: &News) -> Keep {
    match news {
        News::Output(Some(_), _) | News::Hung(_) | News::Notice(Notice::AskFor(_)) => Keep::UntilCommitted,
        News::Part(part) => Keep::ForCheckpoint(part.number),
        News::StillStalled(..) => Keep::Not,
        News::StoreWait(_) | News::Raised => Keep::Not,
        News::Notice(Notice::Consumed(_) | Notice::Down(..)) => Keep::Not,
        News::Notice(Notice::Reached(_) | Notice::Trails(_) | Notice::Unfed) => Keep::Not,
        News::Notice(Notice::Spoiled(checkpoint)) => Keep::ForCheckpoint(*checkpoint),
        News::Notice(Notice::Load(_) | Notice::Setting(..) | Notice::Surveyed(_) | Notice::Replaying(..)) => {
            Keep::Not
        }
        News::Notice(Notice::Finding(Finding::Deadlock(_) | Finding::Parked { .. })) => Keep::Not,
        News::Notice(Notice::Finding(Finding::Held { .. } | Finding::Why(..))) => Keep::Not,
        News::Notice(Notice::Finding(_)) => Keep::UntilCommitted,
        _ => Keep::Always,
    }
}

/// Whether the worker waits to hear that what follows from this news is in the log.
pub(crate) fn awaits_commit(news: &News) -> bool {
    keep(news) == Keep::UntilCommitted
}

/// What a new leader still needs of a finding that is in the log.
pub(crate) fn lasting_part(news: News) -> Option<News> {
    match news {
        News::Hung(process) => Some(News::StillStalled(process, HUNG, None)),
        News::Notice(Notice::Finding(Finding::Stall { sink, waited, chain, lacks_memory })) => {
            Some(News::StillStalled(sink, waited, Some((chain, lacks_memory))))
        }
        News::Notice(Notice::Finding(Finding::Resumed(_))) => Some(news),
        _ => None,
    }
}

#[derive(Default)]
pub(super) struct Outbox {
    last_number: u64,
    unsent: Vec<(u64, News)>,
    kept: Vec<(u64, News)>,
    /// The committed stalls that have not ended. The log keeps only the longest, so a new leader needs them again.
    stalls: BTreeMap<ProcessId, Stall>,
}

struct Stall {
    number: u64,
    /// It had lasted so long at that time.
    age: (Time, Time),
    wait: Option<(Chain, bool)>,
}

impl Outbox {
    pub fn new(tenure: Tenure) -> Self {
        Self { last_number: tenure.first_news(), ..Self::default() }
    }

    pub fn push(&mut self, news: News) {
        match news {
            // Endings reach the log later than the output before them.
            News::Output(output @ Some(_), ended) if !ended.is_empty() => {
                self.push(News::Output(output, vec![]));
                self.push(News::Output(None, ended));
            }
            News::Notice(Notice::Finding(Finding::Grew(growths))) => {
                let mut growths = growths.into_iter().peekable();
                while growths.peek().is_some() {
                    let (mut some, mut names) = (vec![], 0);
                    while let Some(grew) =
                        growths.next_if(|_| some.len() < MOST_GROWTHS && names < MOST_NAMES)
                    {
                        names += grew.cycle.len();
                        some.push(grew);
                    }
                    self.number(News::Notice(Notice::Finding(Finding::Grew(some))));
                }
            }
            news => self.number(news),
        }
    }

    fn number(&mut self, news: News) {
        self.last_number += 1;
        self.unsent.push((self.last_number, news));
    }

    pub fn take_unsent(&mut self) -> Vec<(u64, News)> {
        self.kept.extend(self.unsent.iter().filter(|(_, news)| keep(news) != Keep::Not).cloned());
        std::mem::take(&mut self.unsent)
    }

    /// There is a new link, on which all that is kept goes first.
    pub fn rewind(&mut self, now: Time) {
        self.take_unsent();
        self.unsent = std::mem::take(&mut self.kept);
        self.unsent.extend(self.stalls.iter().map(|(&process, Stall { number, age: (age, at), wait })| {
            (*number, News::StillStalled(process, age + (now - at), wait.clone()))
        }));
        self.unsent.sort_by_key(|(number, _)| *number);
    }

    /// The output in the news that is kept, up to this number.
    pub fn output_until(&self, last: u64) -> impl Iterator<Item = &Segment> {
        self.kept.iter().flat_map(move |(number, news)| match news {
            News::Output(Some(output), _) if *number <= last => &output.segments[..],
            _ => &[],
        })
    }

    /// The same for permits.
    pub fn permits_until(&self, last: u64) -> impl Iterator<Item = &Permit> {
        self.kept.iter().filter_map(move |(number, news)| match news {
            News::Notice(Notice::AskFor(permit)) if *number <= last => Some(permit),
            _ => None,
        })
    }

    pub fn note_committed(&mut self, now: Time, last: u64) {
        for (number, news) in
            self.kept.extract_if(.., |(number, news)| *number <= last && awaits_commit(news))
        {
            match lasting_part(news) {
                Some(News::StillStalled(process, age, wait)) => {
                    self.stalls.insert(process, Stall { number, age: (age, now), wait });
                }
                Some(News::Notice(Notice::Finding(Finding::Resumed(process)))) => {
                    _ = self.stalls.remove(&process)
                }
                _ => {}
            }
        }
    }

    pub fn note_checkpoint(&mut self, ordered: u64) {
        self.kept.retain(|(_, news)| !matches!(keep(news), Keep::ForCheckpoint(of) if of < ordered));
    }
}

#[cfg(test)]
mod tests {
    use kahn_protocol::finding::Grew;
    use kahn_protocol::ledger::GrowthReason;

    use super::*;

    #[test]
    fn a_burst_of_growths_is_told_in_parts_with_numbers_of_their_own() {
        for (cycle, parts) in [(4, 25), (500, 1250)] {
            let (reason, cycle) = (GrowthReason::Predicted, vec![0; cycle]);
            let first = Grew { channel: 0, from: 1, to: 2, reason, has_spilled: false, stalled: 0, cycle };
            let growths = (0..2500).map(|channel| Grew { channel, ..first.clone() }).collect();
            let mut outbox = Outbox::default();
            outbox.push(News::Notice(Notice::Finding(Finding::Grew(growths))));
            let (numbers, news): (Vec<_>, Vec<_>) = outbox.take_unsent().into_iter().unzip();
            let told = news.into_iter().flat_map(|news| match news {
                News::Notice(Notice::Finding(Finding::Grew(growths))) => growths,
                _ => vec![],
            });
            assert!(told.map(|grew| grew.channel).eq(0..2500));
            assert_eq!(numbers, Vec::from_iter(1..=parts));
        }
    }
}

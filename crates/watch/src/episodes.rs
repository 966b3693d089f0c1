//! A job's events, folded so that a whole night's fit on a page: one cause can stall a thousand sinks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kahn_ingest::Binding;
use kahn_network::stage_of;
use kahn_protocol::ledger::{Event, EventKind, Reason, replacements};
use serde::Serialize;

/// Like events belong to one episode while they come at least this often.
const LONGEST_GAP_SECONDS: f64 = 30.0;
/// So many of each sort are kept, so that growths never push out a recovery.
const MOST_EPISODES: usize = 40;
const MOST_GROWN: usize = 12;
const MOST_BINS: usize = 240;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Sort {
    Grow,
    Stall,
    Recovery,
    Deadlock,
    OutOfMemory,
    Gap,
    Lost,
    Move,
    Failure,
    Resume,
    Change,
    Mend,
    Spill,
}

impl Sort {
    pub const ALL: [Self; 13] = {
        use Sort::*;
        [Grow, Stall, Recovery, Deadlock, OutOfMemory, Gap, Lost, Move, Failure, Resume, Change, Mend, Spill]
    };
}

/// Like events that came close together.
#[derive(Clone, Serialize)]
pub struct Episode {
    /// The number of its first event in the job.
    pub id: u64,
    sort: Sort,
    subject: String,
    first: f64,
    last: f64,
    count: u64,
    /// The longest stall at a growth, or pause at a recovery.
    worst_ms: f64,
    /// The largest capacity that a queue grew to.
    largest_bytes: u64,
    #[serde(skip)]
    likeness: String,
    /// The event with the longest stall, or else the first. That of gaps or losses has the bytes and sources of them all.
    #[serde(skip)]
    pub example: Arc<Event>,
    /// The queues that grew the largest: by channel, from what capacity to what.
    #[serde(skip)]
    pub grown: BTreeMap<String, [u64; 2]>,
}

#[derive(Clone, Default, Serialize)]
pub struct History {
    pub episodes: Vec<Episode>,
    pub totals: BTreeMap<Sort, u64>,
    /// Counts of events, by the Unix second at which a bin starts. Bins widen as the night goes on.
    bins: BTreeMap<u64, BTreeMap<Sort, u64>>,
    /// A bin lasts 2 to this power seconds.
    bin_exponent: u32,
    /// By live source.
    #[serde(skip)]
    pub gaps: BTreeMap<String, Gaps>,
    #[serde(skip)]
    events: u64,
}

/// Where a gap begins in its stream, if that is known, and the time of the first event that told of it.
#[derive(Clone, Copy)]
pub struct Onset {
    pub offset: Option<u64>,
    pub told_at: f64,
}

/// The first and the last of a source's gaps. Those that touch are one.
#[derive(Clone)]
pub struct Gaps {
    pub first: Onset,
    pub last: Onset,
    end: u64,
    /// The beginnings and ends of the latest spells of loss.
    spells: Vec<[Onset; 2]>,
}

/// A source's spell of loss is over once none has been told for so many seconds.
const SPELL_SECONDS: f64 = 10.0;
const MOST_SPELLS: usize = 5;

impl Onset {
    /// In Unix seconds. Only a binding dates a stream's bytes.
    pub fn date(self, binding: Option<&Binding>) -> f64 {
        let date = |(binding, offset): (&Binding, u64)| {
            binding.start as f64 + (offset / 2) as f64 / f64::from(binding.sample_rate)
        };
        binding.zip(self.offset).map_or(self.told_at, date)
    }
}

impl Gaps {
    pub fn spells(&self, binding: Option<&Binding>) -> Vec<[f64; 2]> {
        self.spells.iter().map(|spell| spell.map(|onset| onset.date(binding))).collect()
    }
}

impl History {
    pub fn add(&mut self, event: &Event) {
        self.events += 1;
        let new = Episode::of(self.events - 1, event);
        if let EventKind::Gap { sources, ranges, .. } = &event.kind {
            for source in sources {
                self.add_gaps(source, ranges.get(source).map_or(&[], Vec::as_slice), event.time);
            }
        }
        *self.totals.entry(new.sort).or_default() += 1;
        self.count(event.time as u64, new.sort, 1);
        while self.bins.len() > MOST_BINS {
            self.bin_exponent += 1;
            for (second, counts) in std::mem::take(&mut self.bins) {
                counts.into_iter().for_each(|(sort, count)| self.count(second, sort, count));
            }
        }

        if let Some(episode) = self.episodes.iter_mut().find(|episode| episode.goes_on_with(&new)) {
            return episode.absorb(new);
        }
        let alike = || self.episodes.iter().filter(|episode| episode.sort == new.sort);
        if alike().count() >= MOST_EPISODES {
            let stalest =
                alike().min_by(|left, right| left.last.total_cmp(&right.last)).map(|episode| episode.id);
            self.episodes.retain(|episode| Some(episode.id) != stalest);
        }
        self.episodes.push(new);
    }

    fn add_gaps(&mut self, source: &str, ranges: &[[u64; 2]], told_at: f64) {
        let first = Onset { offset: ranges.first().map(|&[start, _]| start), told_at };
        let gaps =
            self.gaps.entry(source.into()).or_insert(Gaps { first, last: first, end: 0, spells: vec![] });
        let end = Onset { offset: ranges.last().map(|&[_, end]| end), told_at };
        let goes_on = |[_, last]: &&mut [Onset; 2]| {
            told_at < last.told_at + SPELL_SECONDS || first.offset.is_some_and(|start| start <= gaps.end)
        };
        match gaps.spells.last_mut().filter(goes_on) {
            Some([_, last]) => *last = end,
            None => gaps.spells.push([first, end]),
        }
        gaps.spells.drain(..gaps.spells.len().saturating_sub(MOST_SPELLS));
        for &[start, end] in ranges {
            if start > gaps.end {
                gaps.last = Onset { offset: Some(start), told_at };
            }
            gaps.end = gaps.end.max(end);
        }
    }

    fn count(&mut self, second: u64, sort: Sort, count: u64) {
        let start = second >> self.bin_exponent << self.bin_exponent;
        *self.bins.entry(start).or_default().entry(sort).or_default() += count;
    }
}

impl Episode {
    fn of(id: u64, event: &Event) -> Self {
        let mut grown = BTreeMap::new();
        let stages = |cycle: &[String]| {
            Vec::from_iter(cycle.iter().map(|name| stage_of(name)).collect::<BTreeSet<_>>()).join(", ")
        };
        let (sort, subject, worst_ms, largest_bytes) = match &event.kind {
            EventKind::Grow { channel, from, to, stalled_ms, .. } => {
                grown.insert(channel.clone(), [*from, *to]);
                let ends = channel.split("->").map(|end| stage_of(end.split('.').next().unwrap_or(end)));
                (Sort::Grow, Vec::from_iter(ends).join(" → "), *stalled_ms, *to)
            }
            EventKind::Stall { cause, .. } => match &cause.reason {
                Reason::SinkWaits(wait) => (Sort::Stall, wait.on.clone(), 0.0, 0),
                _ => (Sort::Stall, cause.to_string(), 0.0, 0),
            },
            EventKind::Recovery { cause, paused_ms, lost, replaced } => {
                let named = if let Reason::WorkerLost(worker) = cause.reason {
                    worker.to_string()
                } else {
                    String::new()
                };
                let unnamed = Vec::from_iter(lost.iter().map(String::as_str).filter(|lost| *lost != named));
                let lost =
                    if unnamed.is_empty() { String::new() } else { format!("; lost {}", unnamed.join(", ")) };
                (Sort::Recovery, format!("{cause}{lost}{}", replacements(replaced)), *paused_ms, 0)
            }
            EventKind::Move { cause, paused_ms, replaced } => {
                (Sort::Move, format!("{cause}{}", replacements(replaced)), *paused_ms, 0)
            }
            EventKind::Gap { sources, cause, .. } if sources.is_empty() => (Sort::Gap, cause.clone(), 0.0, 0),
            EventKind::Gap { sources, .. } => (Sort::Gap, stages(sources), 0.0, 0),
            EventKind::Lost { sources, .. } => (Sort::Lost, stages(sources), 0.0, 0),
            EventKind::Failure { cause, .. } => (Sort::Failure, cause.to_string(), 0.0, 0),
            EventKind::Resume { cause, paused_ms } => (Sort::Resume, cause.clone(), *paused_ms, 0),
            EventKind::Change { .. } => (Sort::Change, event.kind.to_string(), 0.0, 0),
            EventKind::Mend(_) => (Sort::Mend, event.kind.to_string(), 0.0, 0),
            EventKind::Spill { channel, .. } => (Sort::Spill, format!("{channel} to disk"), 0.0, 0),
            EventKind::Deadlock { cycle, .. } => (Sort::Deadlock, stages(cycle), 0.0, 0),
            EventKind::OutOfMemory { cycle, .. } => (Sort::OutOfMemory, stages(cycle), 0.0, 0),
        };
        // Each recovery names its own workers.
        let likeness = if matches!(sort, Sort::Recovery | Sort::Move | Sort::Change | Sort::Mend) {
            id.to_string()
        } else if sort == Sort::Failure {
            // Workers differ only in their numbers.
            subject.clone()
        } else {
            stage_of(&subject)
        };
        let (first, last, example) = (event.time, event.time, Arc::new(event.clone()));
        Self { id, sort, subject, first, last, count: 1, worst_ms, largest_bytes, likeness, example, grown }
    }

    fn goes_on_with(&self, new: &Self) -> bool {
        self.sort == new.sort && self.likeness == new.likeness && new.first <= self.last + LONGEST_GAP_SECONDS
    }

    fn absorb(&mut self, new: Self) {
        (self.last, self.count) = (new.last, self.count + 1);
        self.largest_bytes = self.largest_bytes.max(new.largest_bytes);
        for (channel, [from, to]) in new.grown {
            self.grown.entry(channel).or_insert([from, to])[1] = to;
        }
        if self.grown.len() > MOST_GROWN
            && let Some((smallest, _)) = self.grown.iter().min_by_key(|(_, [_, to])| *to)
        {
            self.grown.remove(&smallest.clone());
        }
        if let (
            EventKind::Gap { sources, gap_bytes: bytes, .. }
            | EventKind::Lost { sources, lost_bytes: bytes, .. },
            EventKind::Gap { sources: others, gap_bytes: more, .. }
            | EventKind::Lost { sources: others, lost_bytes: more, .. },
        ) = (&mut Arc::make_mut(&mut self.example).kind, &new.example.kind)
        {
            *bytes += more;
            *sources = Vec::from_iter(BTreeSet::from_iter(sources.drain(..).chain(others.iter().cloned())));
        }
        if new.worst_ms > self.worst_ms {
            (self.worst_ms, self.example) = (new.worst_ms, new.example);
        }
    }
}

#[cfg(test)]
mod tests {
    use kahn_protocol::ledger::SinkWait;

    use super::*;

    #[test]
    fn each_spell_of_loss_has_its_dates() {
        let mut history = History::default();
        for (told_at, range) in [(5.0, [0, 8]), (9.0, [20, 24]), (60.0, [400, 500]), (90.0, [500, 900])] {
            history.add_gaps("dish", &[range], told_at);
        }
        assert_eq!(history.gaps["dish"].spells(None), [[5.0, 9.0], [60.0, 90.0]]);
    }

    fn stall(time: f64, sink: u32, on: &str) -> Event {
        let wait = SinkWait { sink: format!("dump_{sink}"), on: on.into(), quiet_source: None };
        let words = format!("{wait} for 5.{sink} s{}", " (and more)".repeat(sink as usize % 2));
        let cause = Reason::SinkWaits(wait.into()).saying(words);
        Event { time, kind: EventKind::Stall { chain: vec![], cause, waits: vec![] } }
    }

    #[test]
    fn the_stalls_of_one_cause_are_one_episode() {
        let mut history = History::default();
        for sink in 0..1200 {
            history.add(&stall(100.0, sink, &format!("the source `antenna_{sink}` has sent no whole token")));
        }
        history.add(&stall(101.0, 0, "process `solver_3` has not returned"));
        history.add(&stall(200.0, 0, "the source `antenna_0` has sent no whole token"));
        assert_eq!(Vec::from_iter(history.episodes.iter().map(|episode| episode.count)), [1200, 1, 1]);
    }

    #[test]
    fn each_worker_that_dies_is_named() {
        let mut history = History::default();
        for worker in [1, 2, 2] {
            let kind = EventKind::Failure {
                cause: format!("worker 10.0.0.{worker}:7400 died").into(),
                fatal: false,
            };
            history.add(&Event { time: 0.0, kind });
        }
        assert_eq!(Vec::from_iter(history.episodes.iter().map(|episode| episode.count)), [1, 2]);
    }

    #[test]
    fn a_long_night_stays_small_and_keeps_its_recovery() {
        let mut history = History::default();
        let recovery = EventKind::Recovery {
            lost: vec![],
            replaced: BTreeMap::new(),
            paused_ms: 300.0,
            cause: "a worker died".into(),
        };
        history.add(&Event { time: 0.0, kind: recovery });
        (0..5000).for_each(|minute| history.add(&stall(f64::from(minute * 60), 0, "quiet")));
        assert_eq!((history.episodes.len(), history.episodes[0].sort), (MOST_EPISODES + 1, Sort::Recovery));
        assert!(history.bins.len() <= MOST_BINS);
        assert_eq!(history.bins.values().flat_map(|counts| counts.values()).sum::<u64>(), 5001);
    }
}

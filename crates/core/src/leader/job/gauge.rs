//! Readings of what a run costs, and what lies between two of them.

use std::collections::BTreeMap;
use std::sync::Arc;

use kahn_network::Graph;
use kahn_network::placement::Seat;
use kahn_protocol::load::{Load, ProcessLoad};
use kahn_protocol::time::{SECOND, Time};

/// A job whose busiest thread is idle for more of its time is held up by something else.
const BUSY: f64 = 0.75;
/// One that is this busy is a bottleneck, even if the paced sources keep up.
const SATURATED: f64 = 0.97;

/// Every shard's counters at about one time.
#[derive(Default)]
pub(super) struct Reading {
    pub at: Time,
    /// Each shard's time in all, and busy.
    shards: BTreeMap<Seat, (Time, Time)>,
    is_late: Option<bool>,
    pub processes: Vec<ProcessLoad>,
    written: Vec<u64>,
}

impl Reading {
    fn zero(at: Time, graph: &Graph) -> Self {
        let processes = vec![ProcessLoad::default(); graph.processes.len()];
        Self { at, processes, written: vec![0; graph.channels.len()], ..Self::default() }
    }
}

/// The time between two readings.
pub(super) struct Window(Arc<Reading>, Arc<Reading>);

impl Window {
    pub fn span(&self) -> Time {
        self.1.at - self.0.at
    }

    pub fn seconds(&self) -> f64 {
        self.span().max(1) as f64 / SECOND as f64
    }

    /// What a process did in it.
    pub fn process(&self, index: usize) -> ProcessLoad {
        let (before, after) = (self.0.processes[index], self.1.processes[index]);
        let nanoseconds = after.nanoseconds.saturating_sub(before.nanoseconds);
        ProcessLoad { firings: after.firings - before.firings, nanoseconds, ..after }
    }

    pub fn written(&self, channel: usize) -> u64 {
        self.1.written[channel].saturating_sub(self.0.written[channel])
    }

    /// How busy the mean of so many threads was beside the busiest, if that one held the job up.
    pub fn evenness(&self, threads: u32) -> Option<f64> {
        let parts = self.1.shards.iter().map(|(seat, &(elapsed, busy))| {
            let before = self.0.shards.get(seat).copied().unwrap_or_default();
            busy.saturating_sub(before.1) as f64 / elapsed.saturating_sub(before.0).max(1) as f64
        });
        let (sum, most) = parts.fold((0.0, 0.0), |(sum, most), part| (sum + part, part.max(most)));
        let limit = if self.1.is_late == Some(false) { SATURATED } else { BUSY };
        (most >= limit).then(|| sum / f64::from(threads) / most)
    }
}

/// A run's readings.
pub(super) struct Gauge {
    shards: usize,
    /// The one that is coming in.
    partial: Option<Reading>,
    first: Arc<Reading>,
    /// The recent window begins at the first of these, and next at the second.
    marks: [Arc<Reading>; 2],
    pub latest: Arc<Reading>,
}

impl Gauge {
    pub fn new(now: Time, graph: &Graph, shards: usize) -> Self {
        let first = Arc::new(Reading::zero(now, graph));
        Self { shards, partial: None, marks: [first.clone(), first.clone()], latest: first.clone(), first }
    }

    /// Begins a reading, unless one is still coming in.
    pub fn begin(&mut self, now: Time, graph: &Graph) -> bool {
        let is_free = self.partial.is_none();
        self.partial.get_or_insert_with(|| Reading::zero(now, graph));
        is_free
    }

    /// Returns whether that completes the reading. The recent window is kept to one or two `horizon`s.
    pub fn take(&mut self, load: Load, horizon: Time) -> bool {
        let Some(reading) = &mut self.partial else { return false };
        reading.shards.insert(load.seat, (load.elapsed, load.busy));
        reading.is_late = reading.is_late.max(load.is_late);
        load.processes.into_iter().for_each(|(id, process)| reading.processes[id as usize] = process);
        load.written.into_iter().for_each(|(id, weight)| reading.written[id as usize] = weight);
        let Some(reading) = self.partial.take_if(|reading| reading.shards.len() == self.shards) else {
            return false;
        };
        self.latest = Arc::new(reading);
        if self.latest.at >= self.marks[1].at + horizon {
            self.marks = [self.marks[1].clone(), self.latest.clone()];
        }
        true
    }

    /// Leaves all that is past out of the recent window.
    pub fn forget(&mut self) {
        self.marks = [self.latest.clone(), self.latest.clone()];
    }

    pub fn recent(&self) -> Window {
        Window(self.marks[0].clone(), self.latest.clone())
    }

    pub fn whole(&self) -> Window {
        Window(self.first.clone(), self.latest.clone())
    }
}

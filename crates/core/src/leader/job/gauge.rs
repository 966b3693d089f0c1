//! Readings of what a run costs, and what lies between two of them.

use std::collections::BTreeMap;
use std::sync::Arc;

use kahn_network::Graph;
use kahn_network::placement::Slot;
use kahn_protocol::load::{Load, MachineTime, ProcessLoad};
use kahn_protocol::time::{SECOND, Time};

/// A job whose busiest thread is idle for more of its time is held up by something else.
const BUSY: f64 = 0.75;
/// One that is this busy is a bottleneck, even if the paced sources keep up.
const SATURATED: f64 = 0.97;
/// A machine that its host starves idles for a moment after each pause.
const STARVED: f64 = 0.9;
/// A machine's counters say little over fewer of their ticks.
const FEWEST_TICKS: u64 = 50;
const FEWEST_FIRINGS: u64 = 6;
const ALWAYS_TELLING: Time = 10 * SECOND;

/// Every shard's counters at about one time.
#[derive(Default)]
pub(super) struct Reading {
    pub at: Time,
    /// Each shard's time in all, and busy.
    shards: BTreeMap<Slot, (Time, Time)>,
    /// By worker, for those that have a machine to themselves.
    machines: Vec<Option<MachineTime>>,
    is_late: Option<bool>,
    pub processes: Vec<ProcessLoad>,
    written: Vec<u64>,
}

/// The time between two readings.
#[derive(Clone)]
pub(super) struct Window(Arc<Reading>, Arc<Reading>);

impl Window {
    pub fn span(&self) -> Time {
        self.1.at - self.0.at
    }

    pub fn seconds(&self) -> f64 {
        self.span().max(1) as f64 / SECOND as f64
    }

    /// Whether it is long enough to show costs: most of its time went to processes that fired several times.
    pub fn is_telling(&self) -> bool {
        let loads = || (0..self.1.processes.len()).map(|index| self.process(index));
        let steady: Time =
            loads().filter(|load| load.firings >= FEWEST_FIRINGS).map(|load| load.nanoseconds).sum();
        let all: Time = loads().map(|load| load.nanoseconds).sum();
        self.span() >= ALWAYS_TELLING || self.span() > 0 && steady >= all / 4 * 3
    }

    /// Whether a paced or live source is held up at its end, if the job has any.
    pub fn is_late(&self) -> Option<bool> {
        self.1.is_late
    }

    /// Firings a second.
    pub fn pace(&self) -> f64 {
        (0..self.1.processes.len()).map(|index| self.process(index).firings).sum::<u64>() as f64
            / self.seconds()
    }

    /// What a process did in it.
    pub fn process(&self, index: usize) -> ProcessLoad {
        let (before, after) = (self.0.processes[index], self.1.processes[index]);
        let nanoseconds = after.nanoseconds.saturating_sub(before.nanoseconds);
        ProcessLoad { firings: after.firings.saturating_sub(before.firings), nanoseconds, ..after }
    }

    pub fn written(&self, channel: usize) -> u64 {
        self.1.written[channel].saturating_sub(self.0.written[channel])
    }

    /// The part of its time in which a worker's whole machine was not idle, if that is known.
    pub fn machine(&self, worker: usize) -> Option<f64> {
        let (before, after) = ((*self.0.machines.get(worker)?)?, self.1.machines[worker]?);
        let all = after.all.checked_sub(before.all).filter(|&ticks| ticks >= FEWEST_TICKS)?;
        Some(after.busy.saturating_sub(before.busy) as f64 / all as f64)
    }

    /// How busy each shard was. Unless the job keeps up, whatever else takes its machine's time counts too.
    pub fn loads(&self) -> impl Iterator<Item = (usize, f64)> {
        let counts_machine = self.is_late() != Some(false);
        self.1.shards.iter().map(move |(slot, &(elapsed, busy))| {
            let (before, worker) =
                (self.0.shards.get(slot).copied().unwrap_or_default(), slot.worker as usize);
            let own = busy.saturating_sub(before.1) as f64 / elapsed.saturating_sub(before.0).max(1) as f64;
            (worker, own.max(self.machine(worker).filter(|_| counts_machine).unwrap_or(0.0)))
        })
    }

    pub fn busiest(&self) -> Option<(usize, f64)> {
        self.loads().max_by(|one, other| one.1.total_cmp(&other.1))
    }

    fn saturated(&self) -> Option<(usize, f64)> {
        let (worker, load) = self.busiest()?;
        // All the time of a one-thread machine is counted, so one with any to spare is only one of many that take
        // turns at being slow.
        let is_exact =
            self.machine(worker).is_some() && self.loads().filter(|it| it.0 == worker).count() == 1;
        let limit = match (self.is_late(), is_exact) {
            (Some(false), _) | (None, true) => SATURATED,
            (Some(true), true) => STARVED,
            (_, false) => BUSY,
        };
        (load >= limit).then_some((worker, load))
    }

    /// Whether some thread had no time to spare.
    pub fn is_saturated(&self) -> bool {
        self.busiest().is_some_and(|(_, load)| load >= SATURATED)
    }

    /// The worker that held the job up, if one did.
    pub fn holdup(&self) -> Option<usize> {
        self.saturated().map(|(worker, _)| worker)
    }

    /// How busy the mean of so many threads was beside the busiest, if that one held the job up.
    pub fn evenness(&self, threads: u32) -> Option<f64> {
        let (_, most) = self.saturated()?;
        Some(self.loads().map(|(_, load)| load).sum::<f64>() / f64::from(threads) / most)
    }
}

/// A run's readings. Windows begin at the first, which for an adopted run is long after its start.
pub(super) struct Gauge {
    shards: usize,
    /// The one that is coming in.
    partial: Option<Reading>,
    first: Arc<Reading>,
    /// The recent window begins at the first of these, and next at the second.
    marks: [Arc<Reading>; 2],
    /// Where the next brief window begins.
    brief: Arc<Reading>,
    latest: Arc<Reading>,
}

impl Gauge {
    pub fn new(shards: usize) -> Self {
        Self {
            shards,
            partial: None,
            first: Arc::default(),
            marks: Default::default(),
            brief: Arc::default(),
            latest: Arc::default(),
        }
    }

    pub fn latest(&self) -> &Reading {
        &self.latest
    }

    /// Begins a reading, unless one is still coming in.
    pub fn begin(&mut self, now: Time, graph: &Graph) -> bool {
        let is_free = self.partial.is_none();
        self.partial.get_or_insert_with(|| {
            let processes = vec![ProcessLoad::default(); graph.processes.len()];
            Reading { at: now, processes, written: vec![0; graph.channels.len()], ..Reading::default() }
        });
        is_free
    }

    /// Returns whether that completes the reading. The recent window is kept to one or two `horizon`s.
    pub fn take(
        &mut self,
        load: Load,
        machines: impl FnOnce() -> Vec<Option<MachineTime>>,
        horizon: Time,
    ) -> bool {
        let Some(reading) = &mut self.partial else { return false };
        reading.shards.insert(load.slot, (load.elapsed, load.busy));
        reading.is_late = reading.is_late.max(load.is_late);
        load.processes.into_iter().for_each(|(id, process)| reading.processes[id as usize] = process);
        load.written.into_iter().for_each(|(id, weight)| reading.written[id as usize] = weight);
        let Some(reading) = self.partial.take_if(|reading| reading.shards.len() == self.shards) else {
            return false;
        };
        self.latest = Arc::new(Reading { machines: machines(), ..reading });
        if self.first.shards.is_empty() {
            self.start_afresh();
        } else if self.latest.at >= self.marks[1].at + horizon
            && Window(self.marks[1].clone(), self.latest.clone()).is_telling()
        {
            self.marks = [self.marks[1].clone(), self.latest.clone()];
        }
        true
    }

    /// Leaves all that is past out of every window.
    pub fn start_afresh(&mut self) {
        (self.first, self.brief) = (self.latest.clone(), self.latest.clone());
        self.forget();
    }

    /// Leaves all that is past out of the recent window.
    pub fn forget(&mut self) {
        self.marks = [self.latest.clone(), self.latest.clone()];
    }

    /// The time since the last such window, once that is this long.
    pub fn take_brief(&mut self, span: Time) -> Option<Window> {
        let is_due = self.latest.at >= self.brief.at + span;
        is_due.then(|| Window(std::mem::replace(&mut self.brief, self.latest.clone()), self.latest.clone()))
    }

    /// Makes this the recent window.
    pub fn keep_only(&mut self, window: &Window) {
        self.marks = [window.0.clone(), window.0.clone()];
    }

    pub fn recent(&self) -> Window {
        Window(self.marks[0].clone(), self.latest.clone())
    }

    pub fn whole(&self) -> Window {
        Window(self.first.clone(), self.latest.clone())
    }
}

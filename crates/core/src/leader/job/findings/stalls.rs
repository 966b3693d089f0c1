//! The stalls that last, and folding their reports when one cause holds up a thousand sinks.

use std::collections::{BTreeMap, BTreeSet};

use kahn_network::ProcessId;
use kahn_protocol::ledger::{EventKind, Job, Reason, RunChange, Stall};
use kahn_protocol::limits::STALL;
use kahn_protocol::time::{SECOND, Time};

use crate::leader::scope::Scope;

/// The stalls of so many sinks are recorded one by one, until there has been none for a while.
const SEPARATE: usize = 24;
const CALM: Time = 10 * SECOND;
/// The rest are recorded as one event, this often.
const FOLD: Time = SECOND;

/// By this long after a replay, a detector has found again any stall that goes on.
const FINDING_AGAIN: Time = 2 * STALL;

pub(in crate::leader::job) struct Open {
    stall: Stall,
    /// What its sink had saved. A process that doesn't return may be no sink.
    saved: Option<u64>,
    /// A seat has had a new life since it began, and the replay may move its chain without giving its sink anything.
    has_outlived: bool,
    /// No detector stands by it any more. It lasts until its sink saves more, or it has not been found again in time.
    is_doubted: bool,
}

impl Open {
    /// The stall in the log, if no restart could end it.
    pub fn outlasting_its_run(job: &Job) -> Option<Self> {
        let stall = job.stall.clone()?;
        let is_for_input =
            matches!(&stall.cause.reason, Reason::SinkWaits(wait) if wait.quiet_source.is_some());
        is_for_input.then(|| Self {
            saved: saved(job, stall.sink),
            stall,
            has_outlived: true,
            is_doubted: true,
        })
    }
}

fn saved(job: &Job, sink: ProcessId) -> Option<u64> {
    job.sinks.get(&sink).map(|sink| sink.position.bytes)
}

/// The stalls that have not ended. The job's status has the longest, or first that of a sink that is down.
pub(super) struct OpenStalls {
    by_sink: BTreeMap<ProcessId, Open>,
    /// These explain others, and no detector finds them.
    down: BTreeMap<ProcessId, Stall>,
    logged: Option<Stall>,
    /// The sinks whose latest stall had no event, and so needs none at its end.
    eventless: BTreeSet<ProcessId>,
    /// When the run was last replaying, or was taken up.
    replayed_at: Time,
    /// Whether any may be doubted.
    has_doubts: bool,
}

impl OpenStalls {
    /// An adopted run goes on with the stall that the log has.
    pub fn new(scope: &Scope) -> Self {
        let logged = scope.job.stall.clone();
        let open = |stall: &Stall| {
            let saved = saved(scope.job, stall.sink);
            (stall.sink, Open { stall: stall.clone(), saved, has_outlived: false, is_doubted: true })
        };
        let by_sink = logged.iter().map(open).collect();
        let (down, eventless) = Default::default();
        Self { by_sink, down, logged, eventless, replayed_at: scope.io.now, has_doubts: true }
    }

    pub fn begin(&mut self, job: &Job, mut stall: Stall) {
        self.eventless.remove(&stall.sink);
        let saved = saved(job, stall.sink);
        let goes_on = |open: &&Open| (open.has_outlived || open.is_doubted) && open.saved == saved;
        let earlier = self.by_sink.get(&stall.sink).filter(goes_on);
        stall.since = earlier.map_or(stall.since, |open| open.stall.since.min(stall.since));
        self.by_sink
            .insert(stall.sink, Open { stall, saved, has_outlived: earlier.is_some(), is_doubted: false });
    }

    /// Returns whether the sink has been up until now.
    pub fn note_down(&mut self, stall: Stall) -> bool {
        let since = self.down.get(&stall.sink).map_or(stall.since, |known| known.since);
        self.eventless.remove(&stall.sink);
        self.down.insert(stall.sink, Stall { since, ..stall }).is_none()
    }

    pub fn note_up(&mut self, sink: ProcessId) {
        self.down.remove(&sink);
    }

    pub fn take_over(&mut self, job: &Job, stall: Stall) {
        let saved = saved(job, stall.sink);
        let open = self.by_sink.entry(stall.sink);
        open.or_insert(Open { stall, saved, has_outlived: false, is_doubted: false }).is_doubted = false;
    }

    /// These processes, which are in order, start again from their floors.
    pub fn note_life(&mut self, now: Time, processes: &[ProcessId]) {
        self.down.retain(|id, _| processes.binary_search(id).is_err());
        self.by_sink.retain(|id, open| {
            let is_replaced = processes.binary_search(id).is_ok();
            (open.has_outlived, open.is_doubted) = (true, open.is_doubted || is_replaced);
            open.saved.is_some() || !is_replaced
        });
        (self.replayed_at, self.has_doubts) = (now, true);
    }

    /// The run is starting, and an earlier one had this.
    pub fn inherit(&mut self, scope: &Scope, open: Open) {
        if scope.job.running_sinks().any(|sink| sink == open.stall.sink) {
            self.by_sink.insert(open.stall.sink, open);
            (self.replayed_at, self.has_doubts) = (scope.io.now, true);
        }
    }

    pub fn note_replay(&mut self, now: Time) {
        self.replayed_at = now;
    }

    /// Its detector has seen its chain move.
    pub fn resume(&mut self, sink: ProcessId) {
        match self.by_sink.get_mut(&sink).filter(|open| open.has_outlived && open.saved.is_some()) {
            Some(open) => (open.is_doubted, self.has_doubts) = (true, true),
            None => self.end(sink),
        }
    }

    pub fn keep_out_of_events(&mut self, sink: ProcessId) {
        self.eventless.insert(sink);
    }

    pub fn end(&mut self, sink: ProcessId) {
        self.by_sink.remove(&sink);
    }

    pub fn log(&mut self, scope: &mut Scope) {
        if self.has_doubts {
            self.has_doubts = scope.io.now < self.replayed_at + FINDING_AGAIN;
            self.by_sink.retain(|&sink, open| {
                !open.is_doubted || self.has_doubts && open.saved == saved(scope.job, sink)
            });
        }
        let is_open =
            |logged: &Stall| self.by_sink.get(&logged.sink).is_some_and(|open| open.stall == *logged);
        let by_age = |one: &&Stall, other: &&Stall| one.since.total_cmp(&other.since);
        let down = self.down.values().min_by(by_age);
        let is_current = match &self.logged {
            logged if down.is_some() => logged.as_ref() == down,
            logged => logged.as_ref().map_or(self.by_sink.is_empty(), is_open),
        };
        if is_current {
            return;
        }
        let longest = down.or_else(|| self.by_sink.values().map(|open| &open.stall).min_by(by_age)).cloned();
        scope.commit(RunChange::Stalled(longest.clone()));
        if let (Some(ended), None) = (std::mem::replace(&mut self.logged, longest), &self.logged)
            && !self.eventless.contains(&ended.sink)
        {
            let paused_ms = ((scope.io.unix - ended.since).max(0.0) * 1e3).round();
            scope.record(EventKind::Resume {
                paused_ms,
                cause: format!("a stall has ended: {}", ended.cause),
            });
        }
    }
}

#[derive(Default)]
pub(super) struct Stalls {
    /// Those sinks. As many stalls again may name none, as the store's can.
    separate: BTreeSet<String>,
    unnamed: usize,
    last_at: Time,
    /// The first that has been held back, when it came, and how many have since.
    folded: Option<(EventKind, Time, u32)>,
}

impl Stalls {
    /// Returns the stall if it is to be recorded now.
    pub fn admit(&mut self, now: Time, stall: EventKind) -> Option<EventKind> {
        if now >= std::mem::replace(&mut self.last_at, now) + CALM {
            (self.separate, self.unnamed) = Default::default();
        }
        let sink = if let EventKind::Stall { chain, .. } = &stall { chain.first().cloned() } else { None };
        // Of a few sinks, each may stall many times. Of many, only the first reports are worth an event each.
        let is_separate = if sink.is_some() { self.separate.len() } else { self.unnamed } < SEPARATE;
        self.unnamed += usize::from(sink.is_none());
        self.separate.extend(sink.filter(|_| is_separate));
        match &mut self.folded {
            _ if is_separate => return Some(stall),
            Some((.., others)) => *others += 1,
            None => self.folded = Some((stall, now, 0)),
        }
        None
    }

    /// The event that stands for those held back, once it is due.
    pub fn take_folded(&mut self, now: Time) -> Option<EventKind> {
        let (mut stall, _, others) = self.folded.take_if(|(_, since, _)| now >= *since + FOLD)?;
        if let (EventKind::Stall { cause, .. }, 1..) = (&mut stall, others) {
            cause.words += &format!(" (and {others} more stalls in the same second)");
        }
        Some(stall)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_is_folded_and_counted_and_a_later_stall_is_not() {
        let stall = || EventKind::Stall { chain: vec![], cause: "quiet".into(), waits: vec![] };
        let mut stalls = Stalls::default();
        assert_eq!((0..1000).filter_map(|now| stalls.admit(now, stall())).count(), 24);
        assert!(stalls.take_folded(SECOND / 2).is_none());
        let folded = stalls.take_folded(2 * SECOND).unwrap().to_string();
        assert_eq!(folded, "stall: quiet (and 975 more stalls in the same second)");
        assert!(stalls.take_folded(4 * SECOND).is_none());
        assert!(stalls.admit(20 * SECOND, stall()).is_some());
    }

    #[test]
    fn stalls_that_name_no_sink_leave_sinks_their_own_events() {
        let stall = |chain| EventKind::Stall { chain, cause: "quiet".into(), waits: vec![] };
        let mut stalls = Stalls::default();
        (0..100).for_each(|now| drop(stalls.admit(now, stall(vec![]))));
        assert_eq!((100..200).filter_map(|now| stalls.admit(now, stall(vec![now.to_string()]))).count(), 24);
    }
}

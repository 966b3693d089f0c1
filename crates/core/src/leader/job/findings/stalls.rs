//! The stalls that last, and folding their reports when one cause holds up a thousand sinks.

use std::collections::{BTreeMap, BTreeSet};

use kahn_network::ProcessId;
use kahn_protocol::ledger::{EventKind, RunChange, Stall};
use kahn_protocol::time::{SECOND, Time};

use crate::leader::scope::Scope;

/// The stalls of so many sinks are recorded one by one, until there has been none for a while.
const SEPARATE: usize = 24;
const CALM: Time = 10 * SECOND;
/// The rest are recorded as one event, this often.
const FOLD: Time = SECOND;

/// The stalls that have not ended. The job's status has the longest.
pub(super) struct OpenStalls {
    by_sink: BTreeMap<ProcessId, Stall>,
    logged: Option<Stall>,
    /// The sinks whose latest stall had no event, and so needs none at its end.
    eventless: BTreeSet<ProcessId>,
}

impl OpenStalls {
    /// An adopted run goes on with the stall that the log has.
    pub fn new(logged: Option<Stall>) -> Self {
        let by_sink = logged.iter().map(|stall| (stall.sink, stall.clone())).collect();
        Self { by_sink, logged, eventless: BTreeSet::new() }
    }

    pub fn begin(&mut self, stall: Stall) {
        self.eventless.remove(&stall.sink);
        self.by_sink.insert(stall.sink, stall);
    }

    pub fn take_over(&mut self, stall: Stall) {
        self.by_sink.entry(stall.sink).or_insert(stall);
    }

    pub fn keep_out_of_events(&mut self, sink: ProcessId) {
        self.eventless.insert(sink);
    }

    pub fn end(&mut self, sink: ProcessId) {
        self.by_sink.remove(&sink);
    }

    pub fn log(&mut self, scope: &mut Scope) {
        if self
            .logged
            .as_ref()
            .map_or(self.by_sink.is_empty(), |logged| self.by_sink.get(&logged.sink) == Some(logged))
        {
            return;
        }
        let longest = self.by_sink.values().min_by(|one, other| one.since.total_cmp(&other.since)).cloned();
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

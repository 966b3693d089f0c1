//! When a full queue that is on no cycle must grow, because a sink waits on its writer.
//!
//! The design is explained in `journal/decisions/starvation.md`.

use kahn_network::ProcessId;
use kahn_protocol::budget::Claim;
use kahn_protocol::finding::{Activity, Chain, ChainEnd, Full};
use kahn_protocol::time::Time;

use crate::choice::{Candidate, Choice};
use crate::limits::*;
use crate::message::{Lap, Outcome, Summary};

/// What became of the sink's last request for a growth. Each names the waits on still queues that it was about.
#[derive(Clone, Copy, Default, PartialEq)]
enum Request {
    #[default]
    None,
    Sent(Lap),
    Refused(Lap),
}

/// What the last answers showed.
#[derive(Clone, Copy, Default)]
enum Sighting {
    #[default]
    NoFullQueue,
    /// One answer, at this time, had a full queue. That is not enough, since a worker that wakes from a pause
    /// sees every queue as old.
    Once(Time),
    /// So had the one just before it.
    Again(Time),
}

#[derive(Default)]
pub(super) struct Starvation {
    sighting: Sighting,
    request: Request,
    /// When it last asked for a growth that was not refused. It outlasts the wait.
    relieved_at: Option<Time>,
    /// Whether that was in this wait.
    has_grown: bool,
}

impl Starvation {
    pub fn begin_wait(&mut self) {
        *self = Self { relieved_at: self.relieved_at, ..Self::default() };
    }

    pub fn lacks_memory(&self) -> bool {
        matches!(self.request, Request::Refused(_))
    }

    pub fn is_behind_full_queue(&self) -> bool {
        !matches!(self.sighting, Sighting::NoFullQueue)
    }

    /// The time until the next inquiry, if a queue has just grown and may soon be full again.
    pub fn hurried_delay(&self, now: Time) -> Option<Time> {
        let since = now.saturating_sub(self.relieved_at?);
        (since < HURRY_FOR).then(|| if self.has_grown { NEXT_GROWTH } else { HURRIED_INQUIRY }.max(since / 2))
    }

    /// Returns whether a queue on the chain may be starving the sink.
    pub fn take_answer(&mut self, now: Time, summary: &Summary) -> bool {
        self.sighting = match self.sighting {
            _ if summary.first_full.is_none() => Sighting::NoFullQueue,
            Sighting::Once(at) | Sighting::Again(at) if now < at + STARVED_AFTER => Sighting::Again(now),
            _ => Sighting::Once(now),
        };
        if !has_full_queue_on_the_way(summary) || summary.unmoved < STARVED_AFTER {
            self.request = Request::None;
            return false;
        }
        self.is_confirmed(now) && is_end_still(summary, summary.end).is_some()
    }

    fn is_confirmed(&self, now: Time) -> bool {
        matches!(self.sighting, Sighting::Again(_)) || self.hurried_delay(now).is_some()
    }

    /// The starved queues among the first `way` waits of a chain, if any, and the processes to report.
    pub fn choose(
        &mut self,
        now: Time,
        summary: &Summary,
        chain: &Chain,
        way: usize,
    ) -> Option<(Vec<Candidate>, Vec<ProcessId>)> {
        // A wait with tokens or credit in flight does not hold.
        let is_last_in_flight = chain.omitted == 0 && chain.end == ChainEnd::InFlight;
        let (way, rest) = chain.hops.split_at(way.min(chain.hops.len() - usize::from(is_last_in_flight)));
        let mut still = Lap::default();
        for hop in
            way.iter().filter(|hop| hop.full.as_ref().is_some_and(|full| full.unmoved >= STARVED_AFTER))
        {
            still.add(hop.process, hop.wait_number);
        }
        if self.request != Request::Refused(still) {
            self.request = Request::None;
        }
        let is_end_still = is_end_still(summary, chain.end).filter(|_| self.is_confirmed(now))?;
        let mut choice = Choice::default();
        for hop in way {
            choice.add(hop, hop.full.as_ref().is_some_and(|full| is_starved(full, is_end_still)));
        }
        let candidates = choice.of_chain();
        if candidates.is_empty() {
            return None;
        }
        if !self.lacks_memory() {
            (self.request, self.relieved_at, self.has_grown) = (Request::Sent(still), Some(now), true);
        }
        let last = match (rest.first(), chain.end) {
            (Some(next), _) => Some(next.process),
            (None, ChainEnd::Process(last, ..)) => Some(last),
            (None, _) => None,
        };
        Some((candidates, way.iter().map(|hop| hop.process).chain(last).collect()))
    }

    /// A starved queue leaves memory for deadlocks, unless that has not been enough and its reader will not come back.
    pub fn claim(&self, end: ChainEnd, candidates: &[Candidate]) -> Claim {
        let is_abandoned = |candidate: &Candidate| candidate.full.unmoved >= ABANDONED_AFTER;
        match end {
            ChainEnd::Process(_, Activity::Quiet, _) => Claim::Early,
            _ if self.lacks_memory() && candidates.iter().all(is_abandoned) => Claim::Needed,
            _ => Claim::Spare,
        }
    }

    pub fn take_outcome(&mut self, outcome: Outcome) {
        self.request = match (outcome, self.request) {
            (Outcome::NoRoom, Request::Sent(still) | Request::Refused(still)) => {
                self.relieved_at = None;
                Request::Refused(still)
            }
            _ => Request::None,
        };
    }
}

/// Whether a full queue lies before any parked cycle in which the chain ends.
pub(super) fn has_full_queue_on_the_way(summary: &Summary) -> bool {
    summary.first_full.is_some_and(|full| summary.refusal.is_none_or(|parked| parked.signature != full.cycle))
}

/// Whether the chain's end has stopped too. `None` if no queue may grow for it: it is backpressure.
fn is_end_still(summary: &Summary, end: ChainEnd) -> Option<bool> {
    match end {
        // One that is broken may form again and again, which is like a busy reader.
        ChainEnd::Cycle(_) => Some(summary.refusal.is_some()),
        ChainEnd::Process(_, Activity::Quiet, idle) => Some(idle >= STARVED_AFTER),
        ChainEnd::Process(_, Activity::Running, _) | ChainEnd::InFlight | ChainEnd::Moving => Some(false),
        ChainEnd::Process(..) | ChainEnd::Unknown => None,
    }
}

/// Unless the chain's end is still, the reader may just be slow to get round to the queue. Growing it at once
/// each time would let a fast branch run ahead until memory is gone.
fn is_starved(full: &Full, is_end_still: bool) -> bool {
    let timeout = if full.consumed > 0 && !is_end_still { STARVED_IF_READ_BEFORE } else { STARVED_AFTER };
    full.unmoved >= timeout && (is_end_still || full.waited >= timeout || full.unmoved >= ABANDONED_AFTER)
}

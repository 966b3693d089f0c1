//! A waiting sink asks where its chain of waits ends, and acts on the answer.
//!
//! | the chain ends at | the sink |
//! | --- | --- |
//! | a cycle | has it proven, as one that matters |
//! | a quiet or busy process, or a parked cycle | has a full queue on the way grown, once that has stopped moving |
//! | the store, a long firing, no answer | waits: that is backpressure |
//!
//! If whatever it waits on stays still, it reports a stall.

use kahn_network::{ChannelId, ProcessId};
use kahn_protocol::budget::Claim;
use kahn_protocol::finding::{Activity, Chain, ChainEnd, Finding, Full, Hop, wait_signature};
use kahn_protocol::ledger::GrowthReason;
use kahn_protocol::time::{MILLISECOND, NEVER, SECOND, Time};

use super::message::*;
use super::policy;
use super::probe::signature;
use super::watch::PERIOD;
use crate::Shard;
use crate::index::ProcessIndex;
use crate::processes::Wait;

const FIRST_INQUIRY: Time = 100 * MILLISECOND;
/// A full queue from which nothing is taken for this long is starving the sink.
const STARVED_AFTER: Time = 2 * SECOND;
const STARVED_IF_READ_BEFORE: Time = 3500 * MILLISECOND;
/// After this long a busy reader is not expected back, and its queue grows without the writer waiting.
const FORSAKEN_AFTER: Time = 30 * SECOND;
/// For this long after a starved queue has grown, the sink asks again almost at once, and then ever later.
const STARVING_FOR: Time = SECOND;
const STARVING_INQUIRY: Time = 5 * MILLISECOND;
/// Just under 5 s, to leave time for the report.
const STALL_AFTER: Time = 4900 * MILLISECOND;

/// What a sink remembers of its inquiries.
#[derive(Default)]
pub(super) struct SinkWatch {
    starving_until: Time,
    /// The start of the last firing that was reported for keeping it from its thread.
    held_up_since: Option<Time>,
    /// The wait to which `current` belongs.
    wait_number: u32,
    current: Findings,
}

#[derive(Default)]
struct Findings {
    asked_at: Option<Time>,
    answered_at: Time,
    /// When something on its chain last moved, as far as it knows.
    moved_at: Time,
    /// The full queues in the last answer, with how much had been read from each.
    full: Vec<(ChannelId, u64)>,
    is_behind_parked: bool,
    /// On the way to a cycle there is a full queue whose growth may be all that the sink needs.
    could_grow_on_the_way: bool,
    /// Of the still queues on the way, when it last asked for a growth.
    signature: u64,
    lacks_memory: bool,
    has_reported_stall: bool,
}

impl SinkWatch {
    fn manner(&self, now: Time) -> Manner {
        let findings = &self.current;
        let may_be_stalled = !findings.has_reported_stall && now >= findings.moved_at + STALL_AFTER - PERIOD;
        if findings.is_behind_parked || findings.lacks_memory {
            Manner::Alarmed
        } else if may_be_stalled || now < self.starving_until {
            Manner::Thorough
        } else {
            Manner::Routine
        }
    }
}

/// Of the waits on full queues that have stopped moving.
fn still_signature(way: &[Hop]) -> u64 {
    let still = way.iter().filter(|hop| hop.full.as_ref().is_some_and(|full| full.unmoved >= STARVED_AFTER));
    still.map(Hop::signature).fold(0, u64::wrapping_add)
}

impl Shard {
    #[inline]
    pub(super) fn inquiry_due(&self, index: ProcessIndex) -> Time {
        let slot = &self.processes[index];
        let (Some(sink), Wait::Read(_)) = (&self.detector.watches[index].sink, slot.wait) else {
            return NEVER;
        };
        let asked_at = sink.current.asked_at.filter(|_| sink.wait_number == slot.wait_number);
        let (last, stall) = (asked_at.unwrap_or(slot.since), slot.since + STALL_AFTER);
        let delay = if last < sink.starving_until {
            STARVING_INQUIRY.max((last + STARVING_FOR).saturating_sub(sink.starving_until) / 2)
        } else if self.detector.allowance.is_left() {
            (last - slot.since).clamp(FIRST_INQUIRY, PERIOD)
        } else {
            PERIOD
        };
        if last < stall { stall.min(last + delay) } else { last + delay }
    }

    pub(super) fn inquire(&mut self, index: ProcessIndex) {
        let (now, wait_number, since) =
            (self.now, self.processes[index].wait_number, self.processes[index].since);
        let sink = self.sink(index);
        if std::mem::replace(&mut sink.wait_number, wait_number) != wait_number {
            sink.current = Findings { answered_at: now, moved_at: since, ..Findings::default() };
        }
        sink.current.asked_at = Some(now);
        let manner = sink.manner(now);
        if now >= sink.current.answered_at + STALL_AFTER - SECOND {
            self.report_stall(index, Chain { hops: vec![], end: ChainEnd::Unknown });
        }
        let asker = Asker { place: self.place(index), wait_number, question: None };
        self.walk(index, Errand::Inquiry { asker, manner, hops: vec![] });
    }

    pub(crate) fn explain(&mut self, process: ProcessId, question: u64) {
        if let Some(slot) = self.processes.find(process) {
            let asker = Asker { place: self.place(slot), wait_number: 0, question: Some(question) };
            self.walk(slot, Errand::Inquiry { asker, manner: Manner::Thorough, hops: vec![] });
        }
    }

    /// A sink that could run has no wait to ask about, so the shard reports a firing that keeps it from that.
    pub(crate) fn report_held_up_sinks(&mut self) {
        let Some(firing) = self.processes.firing().map(|firing| &self.processes[firing]) else { return };
        let (culprit, since, now) = (firing.id, firing.since, self.now);
        if now + PERIOD < since + STALL_AFTER {
            return;
        }
        for index in self.processes.indexes() {
            let slot = &self.processes[index];
            if let (Some(watch), Wait::Ready | Wait::Firing) =
                (&mut self.detector.watches[index].sink, slot.wait)
                && watch.held_up_since.replace(since) != Some(since)
            {
                let (sink, end) =
                    (slot.id, ChainEnd::Process(slot.id, Activity::HeldUpBy(culprit), now - since));
                self.report(Finding::Stall { sink, chain: Chain { hops: vec![], end }, lacks_memory: false });
            }
        }
    }

    fn sink(&mut self, slot: ProcessIndex) -> &mut SinkWatch {
        self.detector.watches[slot].sink.as_mut().expect("only sinks inquire")
    }

    /// The asker's slot, if it is still in the wait about which it asked.
    fn still_waiting(&self, asker: Asker) -> Option<ProcessIndex> {
        let slot = &self.processes[ProcessIndex::from_raw(asker.place.index)];
        (matches!(slot.wait, Wait::Read(_)) && slot.wait_number == asker.wait_number)
            .then_some(ProcessIndex::from_raw(asker.place.index))
    }

    pub(super) fn take_answer(&mut self, asker: Asker, chain: Chain) {
        if let Some(question) = asker.question {
            return self.report(Finding::Why(question, chain));
        }
        let Some(slot) = self.still_waiting(asker) else { return };
        let now = self.now;
        let findings = &mut self.sink(slot).current;
        findings.answered_at = now;
        let end_age = if let ChainEnd::Process(.., idle) = chain.end { idle } else { NEVER };
        findings.moved_at = now.saturating_sub(chain.hops.iter().map(|hop| hop.age).fold(end_age, Time::min));
        let way = match chain.end {
            ChainEnd::Unexplored => return,
            ChainEnd::Cycle(start) => &chain.hops[..start as usize],
            ChainEnd::Process(..) => &chain.hops[..],
            ChainEnd::InFlight | ChainEnd::Unknown => chain.hops.split_last().map_or(&[][..], |(_, way)| way),
        };
        // The chain can change while the sink's own wait lasts.
        findings.lacks_memory &= findings.signature == still_signature(way);
        let has_full_queue = way.iter().any(|hop| hop.full.is_some());
        findings.could_grow_on_the_way = has_full_queue && !findings.lacks_memory;
        let (is_behind_parked, lacks_memory) = (findings.is_behind_parked, findings.lacks_memory);
        // A sink may wait long for its next token, and a queue that once had no room may have moved since.
        let is_long_blocked = |hop: &Hop| hop.full.is_some() && hop.age >= STALL_AFTER - PERIOD;
        let stays_starved = lacks_memory && chain.hops.iter().any(is_long_blocked);
        let is_still = match chain.end {
            ChainEnd::Cycle(start) => {
                let cycle = &chain.hops[start as usize..];
                // Behind a full queue the sink may only need that queue to grow, and the cycle not at all.
                let is_wanted = lacks_memory || !has_full_queue;
                if has_full_queue && is_behind_parked {
                    self.relieve_starvation(slot, way, cycle[0].process, true);
                }
                let (length, signature, first) = (cycle.len() as u32, signature(cycle), cycle[0].place);
                let proof =
                    Proof { length, signature, is_wanted, asker: Some(asker), began: 0, hops: vec![] };
                self.tell(first.seat, Body::Prove { slot: first.index, proof });
                is_behind_parked
            }
            ChainEnd::Process(last, activity, idle) => {
                if matches!(activity, Activity::Running | Activity::Quiet) {
                    let is_still = activity == Activity::Quiet && idle >= STARVED_AFTER;
                    self.relieve_starvation(slot, way, last, is_still);
                }
                stays_starved
                    || (idle >= STALL_AFTER - PERIOD
                        && !matches!(activity, Activity::Running | Activity::Over))
            }
            ChainEnd::InFlight | ChainEnd::Unexplored | ChainEnd::Unknown => {
                if let Some(last) = chain.hops.last() {
                    self.relieve_starvation(slot, way, last.process, false);
                }
                stays_starved
            }
        };
        if is_still {
            self.report_stall(slot, chain);
        }
    }

    /// Unless the chain's end `is_still`, the reader may just be slow to get round to the queue. Growing
    /// it at once each time would let a fast branch run ahead until memory is gone.
    fn relieve_starvation(&mut self, slot: ProcessIndex, way: &[Hop], last: ProcessId, is_still: bool) {
        let (now, place) = (self.now, self.place(slot));
        let sink = self.sink(slot);
        let full = way.iter().filter_map(|hop| Some((hop.channel, hop.full.as_ref()?.consumed))).collect();
        let before = std::mem::replace(&mut sink.current.full, full);
        // One sighting is not enough at first: a worker that wakes from a pause sees every queue as old.
        let is_confirmed =
            now < sink.starving_until || sink.current.full.iter().any(|full| before.contains(full));
        let is_starved = |full: &Full| {
            let patience =
                if full.consumed > 0 && !is_still { STARVED_IF_READ_BEFORE } else { STARVED_AFTER };
            full.unmoved >= patience
                && (is_still || full.waited >= patience || full.unmoved >= FORSAKEN_AFTER)
        };
        let candidates = policy::candidates(way, 0, |full| is_confirmed && is_starved(full));
        if candidates.is_empty() {
            return;
        }
        if !sink.current.lacks_memory {
            sink.starving_until = now + STARVING_FOR;
        }
        let signature = still_signature(way);
        sink.current.signature = signature;
        let mut growth =
            Growth::new(candidates, Claim::Spare, GrowthReason::Starvation, way, place, signature);
        growth.cycle.push(last);
        self.pass_on(growth);
        self.set_watch(slot);
    }

    pub(super) fn take_no_room(&mut self, slot: ProcessIndex, signature: u64) {
        if let Some(sink) =
            self.detector.watches[slot].sink.as_mut().filter(|sink| sink.current.signature == signature)
        {
            (sink.current.lacks_memory, sink.starving_until) = (true, 0);
        }
    }

    pub(super) fn take_parked(&mut self, asker: Asker, signature: u64, cycle: Vec<Hop>, claim: Claim) {
        let Some(slot) = self.still_waiting(asker) else { return };
        let findings = &mut self.sink(slot).current;
        findings.is_behind_parked = true;
        if claim == Claim::Needed && !findings.could_grow_on_the_way {
            let sink = self.processes[slot].id;
            let signature = signature.wrapping_add(wait_signature(sink, asker.wait_number));
            self.report(Finding::Held { sink, signature, cycle });
        }
    }

    fn report_stall(&mut self, slot: ProcessIndex, chain: Chain) {
        let (sink, has_waited) =
            (self.processes[slot].id, self.now >= self.processes[slot].since + STALL_AFTER);
        let findings = &mut self.sink(slot).current;
        if has_waited && !std::mem::replace(&mut findings.has_reported_stall, true) {
            let lacks_memory = findings.lacks_memory || findings.is_behind_parked;
            self.report(Finding::Stall { sink, chain, lacks_memory });
        }
    }
}

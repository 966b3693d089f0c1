//! Following a chain of waits.
//!
//! If every process on a cycle was seen blocked, and each wait held against that same sighting of the next
//! process, the cycle is deadlocked whenever each was seen: the first to move would have needed its
//! successor to move earlier. Only a growth can spoil that, and the second lap catches it.

use kahn_process::engine::Queue;
use kahn_protocol::finding::{Activity, Chain, ChainEnd, Evidence, Finding, Full, Hop, Side, wait_signature};
use kahn_protocol::time::{MILLISECOND, SECOND, Time};

use super::message::*;
use crate::Shard;
use crate::channels::End;
use crate::index::{ProcessIndex, QueueIndex};
use crate::processes::Wait;

/// A scout's first anchor is its origin, for this many hops.
const FIRST_SPAN: u32 = 64;
/// How long the members of a proven cycle scout eagerly, and remember that a sink waits on them.
const EAGER_FOR: Time = SECOND;
const WANTED_FOR: Time = 10 * SECOND;
/// A firing that has lasted this long is taken to hold up its thread.
const LONG_FIRING: Time = 500 * MILLISECOND;

impl Shard {
    pub(super) fn scout(&mut self, slot: ProcessIndex, lease: Time) {
        let (anchor, lease) = (self.processes[slot].id, (lease / MILLISECOND) as u16);
        self.walk(slot, Errand::Scout(Scout { anchor, span: FIRST_SPAN, length: 0, signature: 0, lease }));
    }

    pub(super) fn begin_proof(&mut self, slot: ProcessIndex, proof: Proof) {
        self.walk(slot, Errand::Proof(Proof { began: self.now, ..proof }));
    }

    /// Judges a wait at the far end of its channel, and goes on if it holds.
    pub(super) fn arrive(&mut self, index: QueueIndex, evidence: Evidence, mut errand: Errand) {
        if !self.channels.holds(index, evidence) {
            return self.stop(errand, ChainEnd::InFlight);
        }
        if let Errand::Proof(Proof { hops, .. }) | Errand::Inquiry { hops, .. } = &mut errand
            && let Some(full) = hops.last_mut().and_then(|hop| hop.full.as_mut())
        {
            full.far = Some(self.side(index));
            full.consumed = self.channels.queue(index).consumed_weight();
            // A reader that has yet to be told to go is not starving anybody.
            full.unmoved = (self.now - self.channels[index].moved_at).min(self.running_time());
        }
        self.note_demand(index, &errand);
        self.walk(self.channels[index].owner(), errand);
    }

    /// Follows waits from a process for as long as they stay in this shard, where they are always exact.
    pub(super) fn walk(&mut self, mut slot: ProcessIndex, mut errand: Errand) {
        loop {
            self.detector.allowance.spend_step();
            if let Errand::Scout(scout) = &errand {
                let sought_until = &mut self.detector.watches[slot].sought_until;
                *sought_until = (self.now + Time::from(scout.lease) * MILLISECOND).max(*sought_until);
            }
            let (index, next) = match self.processes[slot].wait {
                Wait::Read(end) if self.channels[end].is_channel() => (end, self.channels[end].writer),
                Wait::Write(end) if self.channels[end].is_channel() => (end, self.channels[end].reader),
                _ => return self.stop(errand, self.activity(slot)),
            };
            let passed = match errand {
                Errand::Scout(scout) => self.pass_scout(slot, index, scout),
                Errand::Proof(proof) => self.pass_proof(slot, index, proof),
                Errand::Inquiry { asker, manner, hops } => {
                    self.pass_inquiry(slot, index, asker, manner, hops)
                }
            };
            let Some(passed) = passed else { return };
            errand = passed;
            let Some(next) = next else {
                let far = self.channels[index].far_place().expect("the channel has another end");
                let evidence = self.evidence(slot, index);
                return self.tell(far.seat, Body::Probe { end: far.index, evidence, errand });
            };
            self.note_demand(index, &errand);
            slot = next;
        }
    }

    /// A sink whose inquiry has come by reads alone cannot move until this end is written, so any cycle
    /// that the writer joins before then matters, with no need for another inquiry.
    fn note_demand(&mut self, end: QueueIndex, errand: &Errand) {
        if let (Errand::Inquiry { asker, hops, .. }, Some(writer)) = (errand, self.channels[end].writer)
            && asker.question.is_none()
            && hops.iter().all(|hop| hop.full.is_none())
        {
            self.detector.watches[writer].awaited = Some((end, self.channels.queue(end).pushed()));
        }
    }

    fn pass_scout(&mut self, index: ProcessIndex, end: QueueIndex, mut scout: Scout) -> Option<Errand> {
        let slot = &self.processes[index];
        self.detector.watches[index].scouted_at = Some(self.now);
        if slot.id == scout.anchor && scout.length > 0 {
            let Scout { length, signature, .. } = scout;
            let proof =
                Proof { length, signature, is_wanted: false, asker: None, began: self.now, hops: vec![] };
            return self.pass_proof(index, end, proof);
        }
        if scout.length == scout.span {
            scout = Scout { anchor: slot.id, span: 2 * scout.span, length: 0, signature: 0, ..scout };
        }
        scout.length += 1;
        scout.signature = scout.signature.wrapping_add(wait_signature(slot.id, slot.wait_number));
        // No cycle of waits crosses a bridge, and one beyond it has roots of its own.
        self.channels[end].on_cycle.then_some(Errand::Scout(scout))
    }

    fn pass_proof(&mut self, slot: ProcessIndex, end: QueueIndex, mut proof: Proof) -> Option<Errand> {
        let hop = self.hop(slot, end);
        if proof.hops.len() < proof.length as usize {
            let watch = &mut self.detector.watches[slot];
            watch.eager_until = self.now + EAGER_FOR;
            if proof.is_wanted && proof.asker.is_some() {
                watch.wanted_until = self.now + WANTED_FOR;
            }
            proof.is_wanted |= self.now < watch.wanted_until
                || watch.awaited.is_some_and(|(end, pushed)| self.channels.queue(end).pushed() == pushed);
            proof.hops.push(hop);
            return Some(Errand::Proof(proof));
        }
        if hop.signature() == proof.hops[0].signature() && signature(&proof.hops) == proof.signature {
            let full = proof.hops.iter().filter(|hop| hop.full.is_some());
            match full.min_by_key(|hop| hop.channel).map(|hop| hop.place) {
                Some(decider) => {
                    let lap_time = self.now - proof.began;
                    self.tell(decider.seat, Body::Decide(Verdict { slot: decider.index, proof, lap_time }));
                }
                None => self.report(Finding::Deadlock(proof.hops)),
            }
        }
        None
    }

    fn pass_inquiry(
        &mut self,
        slot: ProcessIndex,
        end: QueueIndex,
        asker: Asker,
        manner: Manner,
        mut hops: Vec<Hop>,
    ) -> Option<Errand> {
        // Comparing with one earlier hop, at a power of two, finds any cycle within three laps.
        let anchor = hops.len().checked_ilog2().map(|power| (1 << power) - 1);
        let process = self.processes[slot].id;
        if let Some(anchor) = anchor.filter(|&anchor: &usize| hops[anchor].process == process) {
            let length = hops.len() - anchor;
            let start = (0..anchor)
                .find(|&start| hops[start].process == hops[start + length].process)
                .unwrap_or(anchor);
            hops.truncate(start + length);
            self.stop(Errand::Inquiry { asker, manner, hops }, ChainEnd::Cycle(start as u32));
            return None;
        }
        let is_last = asker.question.is_none() && self.cuts_short(slot, manner, &hops);
        hops.push(self.hop(slot, end));
        let errand = Errand::Inquiry { asker, manner, hops };
        if is_last {
            self.stop(errand, ChainEnd::Unexplored);
            return None;
        }
        Some(errand)
    }

    fn stop(&mut self, errand: Errand, end: ChainEnd) {
        if let Errand::Inquiry { asker, hops, .. } = errand {
            self.tell(asker.place.seat, Body::Answer { asker, chain: Chain { hops, end } });
        }
    }

    fn activity(&self, index: ProcessIndex) -> ChainEnd {
        let slot = &self.processes[index];
        let firing = self.processes.firing().map(|firing| &self.processes[firing]);
        let (activity, since) =
            match (slot.wait, firing.filter(|firing| self.now >= firing.since + LONG_FIRING)) {
                (Wait::Ready | Wait::Firing, Some(firing)) => (Activity::HeldUpBy(firing.id), firing.since),
                (Wait::Ready | Wait::Firing, None) => (Activity::Running, slot.since),
                (Wait::Timer | Wait::Read(_), _) => (Activity::Quiet, slot.since),
                (Wait::Saving | Wait::Write(_), _) => (Activity::Saving, slot.since),
                (Wait::Over(_), _) => (Activity::Over, slot.since),
            };
        ChainEnd::Process(slot.id, activity, self.now - since)
    }

    fn evidence(&self, slot: ProcessIndex, end: QueueIndex) -> Evidence {
        let queue = self.channels.queue(end);
        match self.processes[slot].wait {
            Wait::Read(_) => Evidence::Read { wanted: queue.wanted() },
            _ => Evidence::Write { sent: queue.head(), next_weight: queue.first_weight().unwrap_or(0) },
        }
    }

    fn hop(&self, index: ProcessIndex, end: QueueIndex) -> Hop {
        let (slot, queue) = (&self.processes[index], self.channels.queue(end));
        let full = (slot.wait == Wait::Write(end)).then(|| {
            Box::new(Full {
                near: self.side(end),
                far: None,
                evidence: self.evidence(index, end),
                excess: excess(queue, &self.channels[end]),
                seen_at: self.now,
                written: queue.written_weight(),
                consumed: queue.consumed_weight(),
                unmoved: if self.channels[end].reader.is_some() {
                    self.now - self.channels[end].moved_at
                } else {
                    0
                },
                waited: self.now - slot.blocked_since,
            })
        });
        Hop {
            process: slot.id,
            place: self.place(index),
            wait_number: slot.wait_number,
            age: self.now - slot.since,
            channel: self.channels[end].channel,
            position: queue.pushed(),
            full,
        }
    }

    fn side(&self, end: QueueIndex) -> Side {
        let (share, fill) = (self.channels[end].share, self.channels.queue(end).weight());
        Side { place: self.place(end), share, fill, room: self.capacity.budget().room() }
    }
}

fn excess(queue: &Queue, end: &End) -> u64 {
    let over = queue.weight().saturating_sub(end.share);
    let mut excess = 0;
    let mut runs = queue.runs();
    while excess < over
        && let Some((len, count)) = runs.next().map(|run| run.shape())
    {
        let each = queue.weigh(len);
        excess += each * (over - excess).div_ceil(each).min(count as u64);
    }
    excess
}

pub(super) fn signature(hops: &[Hop]) -> u64 {
    hops.iter().map(Hop::signature).fold(0, u64::wrapping_add)
}

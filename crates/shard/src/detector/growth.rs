//! Deciding once for each proven deadlock, and growing the queue.

use kahn_protocol::budget::Claim;
use kahn_protocol::directive::Prediction;
use kahn_protocol::finding::{Finding, Grew, Hop};
use kahn_protocol::ledger::GrowthReason;
use kahn_protocol::plan::Place;
use kahn_protocol::time::{MILLISECOND, SECOND, Time};

use super::message::*;
use super::policy;
use super::watch::PERIOD;
use crate::Shard;
use crate::index::{ProcessIndex, QueueIndex};
use crate::processes::Wait;

/// Memory that was asked back may come soon, so a parked cycle is retried after this, and then ever later.
const FIRST_RETRY: Time = 10 * MILLISECOND;
/// How long a prediction also applies to queues that fill up later.
const PREDICTION_LIFE: Time = 2 * SECOND;
/// A proof that is slow on its lap may be overtaken by this many later decisions, and still be known.
const REMEMBERED_DECISIONS: usize = 8;

/// What the deciding member of a cycle remembers, for as long as its own wait lasts.
pub(super) struct Decision {
    signature: u64,
    claim: Claim,
    /// The growth has been sent on its way, and has not come back for lack of room.
    is_open: bool,
    /// The signatures of earlier decisions that were open too, newest first.
    earlier: Vec<u64>,
    askers: Vec<Asker>,
    cycle: Vec<Hop>,
    /// Set while the cycle is parked.
    pub retry: Option<Time>,
}

impl Shard {
    pub(super) fn decide(&mut self, Verdict { slot, proof, lap_time }: Verdict) {
        let index = ProcessIndex::from_raw(slot);
        let (place, slot, watch) =
            (self.place(index), &self.processes[index], &mut self.detector.watches[index]);
        let own = proof.hops.iter().find(|hop| hop.place == place);
        if !matches!(slot.wait, Wait::Write(_)) || own.is_none_or(|hop| hop.wait_number != slot.wait_number) {
            return;
        }
        let signature = proof.signature;
        let (earlier, retry) = match watch.decision.as_deref_mut() {
            Some(last) if last.signature == signature && last.is_open => {
                return last.askers.extend(proof.asker.filter(|asker| !last.askers.contains(asker)));
            }
            Some(last) if last.earlier.contains(&signature) => return,
            Some(last) => {
                let open = last.is_open.then_some(last.signature).into_iter().chain(last.earlier.drain(..));
                (
                    open.take(REMEMBERED_DECISIONS).collect(),
                    last.retry.filter(|_| last.signature == signature),
                )
            }
            None => (vec![], None),
        };
        let claim = if proof.is_wanted { Claim::Needed } else { Claim::Unclaimed };
        let candidates = policy::candidates(&proof.hops, lap_time, |_| true);
        let growth = Growth::new(candidates, claim, GrowthReason::Deadlock, &proof.hops, place, signature);
        let (askers, cycle) = (proof.asker.into_iter().collect(), proof.hops);
        watch.decision =
            Some(Box::new(Decision { signature, claim, is_open: true, earlier, askers, cycle, retry }));
        self.pass_on(growth);
    }

    pub(super) fn pass_on(&mut self, growth: Growth) {
        match growth.candidates.last() {
            Some(candidate) => self.tell(candidate.end.seat, Body::Grow(growth)),
            None => {
                let (asked_by, signature) = (growth.asked_by, growth.signature);
                self.tell(asked_by.seat, Body::NoRoom { slot: asked_by.index, signature });
            }
        }
    }

    /// Grows the best candidate, or passes the decision on if there is no room. A candidate whose wait has
    /// ended ends the decision: the waits are no longer those that were proven.
    pub(super) fn grow(&mut self, mut growth: Growth) {
        let Candidate { end, wait_number, full, step, stalled } =
            growth.candidates.pop().expect("it was sent here");
        let index = QueueIndex::from_raw(end.index);
        let (still_holds, unsent) = match self.channels[index].writer.map(|writer| &self.processes[writer]) {
            Some(writer) => (writer.wait == Wait::Write(index) && writer.wait_number == wait_number, 0),
            None => (self.channels.holds(index, full.evidence), full.excess),
        };
        if !still_holds {
            return;
        }
        let least = self.channels.queue(index).weight() + unsent;
        let other_share =
            full.capacity() - if unsent > 0 { full.far.map_or(0, |far| far.share) } else { full.near.share };
        let from = other_share + self.channels[index].share;
        let raise =
            crate::capacity::Raise { least, step, claim: growth.claim, spared: &growth.full_channels };
        let Some(share) = self.capacity.raise(self.now, &mut self.channels, index, raise, &mut self.outbox)
        else {
            return self.pass_on(growth);
        };
        self.note_room(index);
        let channel = self.channels[index].channel;
        let grew = Grew {
            channel,
            from,
            to: other_share + share,
            reason: growth.reason,
            stalled,
            cycle: growth.cycle,
        };
        self.channels.send_credit(&mut self.outbox);
        self.tell(full.near.place.seat, Body::Grown { grew, seen_at: full.seen_at });
    }

    /// Takes back a growth for which there was no room.
    pub(super) fn park(&mut self, slot: ProcessIndex, signature: u64) {
        let watch = &mut self.detector.watches[slot];
        watch.decision.iter_mut().for_each(|last| last.earlier.retain(|&open| open != signature));
        let Some(decision) = watch.decision.as_mut().filter(|decision| decision.signature == signature)
        else {
            return self.take_no_room(slot, signature);
        };
        decision.is_open = false;
        decision.retry = Some(decision.retry.map_or(FIRST_RETRY, |retry| (2 * retry).min(PERIOD)));
        watch.scouted_at = Some(self.now);
        let (claim, cycle) = (decision.claim, std::mem::take(&mut decision.cycle));
        for asker in std::mem::take(&mut decision.askers) {
            self.tell(asker.place.seat, Body::Parked { asker, signature, cycle: cycle.clone(), claim });
        }
        self.set_watch(slot);
    }

    pub(crate) fn predict(&mut self, prediction: Prediction) {
        let class = prediction.class;
        self.detector.predictions.retain(|(known, lapses)| known.class != class && *lapses > self.now);
        self.detector.predictions.push((prediction, self.now + PREDICTION_LIFE));
        for end in self.channels.indexes() {
            if self.channels[end].class == class && self.channels[end].on_cycle {
                self.apply_prediction(end);
            }
        }
    }

    /// Returns whether the process was freed without any probe.
    pub(super) fn grow_as_predicted(&mut self, slot: ProcessIndex) -> bool {
        let Wait::Write(end) = self.processes[slot].wait else { return false };
        self.apply_prediction(end)
    }

    fn apply_prediction(&mut self, index: QueueIndex) -> bool {
        let end = &self.channels[index];
        let mut current = self.detector.predictions.iter().filter(|(_, lapses)| *lapses > self.now);
        let Some((prediction, _)) = current.find(|(prediction, _)| prediction.class == end.class) else {
            return false;
        };
        let far_share = end.far_share();
        let (least, wish) =
            (self.channels.queue(index).weight(), prediction.capacity.saturating_sub(far_share));
        if end.writer.is_none() || !self.channels.is_overfull(index) || wish < least {
            return false;
        }
        // If the first took all that is predicted, the last would get nothing, and need a detection each.
        let fair = self.capacity.budget().room_for(Claim::Predicted) / u64::from(end.alike.max(1));
        let share = end
            .footprint
            .affordable(wish, end.footprint.grant(self.capacity.granted(index)) + fair)
            .max(least);
        let (from, to) = (end.share + far_share, share + far_share);
        let (channel, cycle) = (end.channel, prediction.cycle.clone());
        let has_grown = self.capacity.raise_to(self.now, &mut self.channels, index, share, Claim::Predicted);
        if has_grown {
            self.note_room(index);
            let grew = Grew { channel, from, to, reason: GrowthReason::Predicted, stalled: 0, cycle };
            self.detector.unreported.push((grew, None));
        }
        has_grown
    }

    /// Reports growths, now that the thread is free to run their writers.
    pub(crate) fn report_growths(&mut self) {
        if !self.detector.unreported.is_empty() {
            let now = self.now;
            let timed = |(grew, seen_at): (Grew, Option<Time>)| Grew {
                stalled: grew.stalled + seen_at.map_or(0, |seen_at| now - seen_at),
                ..grew
            };
            let growths = self.detector.unreported.drain(..).map(timed).collect();
            self.report(Finding::Grew(growths));
        }
    }
}

impl Growth {
    pub fn new(
        candidates: Vec<Candidate>,
        claim: Claim,
        reason: GrowthReason,
        hops: &[Hop],
        asked_by: Place,
        signature: u64,
    ) -> Self {
        let cycle = hops.iter().map(|hop| hop.process).collect();
        let full_channels = hops.iter().filter(|hop| hop.full.is_some()).map(|hop| hop.channel).collect();
        Self { candidates, claim, reason, cycle, full_channels, asked_by, signature }
    }
}

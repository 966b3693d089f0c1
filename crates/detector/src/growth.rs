//! Growing the first of some queues that has room, and reporting it.

use kahn_network::ProcessId;
use kahn_protocol::budget::Claim;
use kahn_protocol::finding::{DiskUse, Finding, Grew};
use kahn_protocol::ledger::GrowthReason;
use kahn_protocol::time::Time;

use crate::choice::Candidate;
use crate::context::Context;
use crate::message::{Body, Growth, Outcome, Requester, Timing};
use crate::view::{Judgement, Medium, Need, Queues};

impl Growth {
    pub fn request(
        cx: &mut Context<impl Queues>,
        requester: Requester,
        candidates: Vec<Candidate>,
        claim: Claim,
        processes: Vec<ProcessId>,
        timing: Timing,
    ) {
        assert!(!candidates.is_empty(), "a growth needs a full queue");
        let spared = candidates.iter().map(|candidate| candidate.channel).collect();
        let requester = (cx.post.slot, requester);
        let candidates = with_media(candidates);
        Box::new(Self { candidates, spared, claim, processes, requester, timing }).pass_on(cx);
    }

    fn pass_on(self: Box<Self>, cx: &mut Context<impl Queues>) {
        match self.candidates.last() {
            Some((best, _)) => cx.post.send(best.side.slot, Body::Grow(self)),
            None => self.answer(cx, Outcome::NoRoom),
        }
    }

    fn answer(&self, cx: &mut Context<impl Queues>, outcome: Outcome) {
        let (slot, requester) = self.requester;
        cx.post.send(slot, Body::Outcome(requester, outcome));
    }

    /// Tries the best candidate, which is in this shard. If its wait has ended, so has the decision.
    pub fn try_best(mut self: Box<Self>, cx: &mut Context<impl Queues>) {
        let (best, medium) = self.candidates.pop().expect("a growth is sent to a candidate");
        let Candidate { channel, full, side, backlog, .. } = &best;
        assert_eq!(side.slot, cx.post.slot, "a growth came to the wrong shard");
        let is_writers_end = side.slot == full.near.slot;
        let still_holds = if is_writers_end {
            cx.blocked(full.writer).is_some_and(|blocked| blocked.number == best.wait_number)
        } else {
            matches!(cx.shard.judge(*channel, full.evidence), Judgement::Holds(_))
        };
        if !still_holds {
            return self.answer(cx, Outcome::Moved);
        }
        let before = cx.shard.queue(*channel);
        let least = before.fill + if is_writers_end { 0 } else { full.excess };
        let need = Need {
            least,
            backlog: *backlog,
            claim: self.claim,
            medium,
            spared: &self.spared,
            cycle: self.processes[0],
        };
        let Some(share) = cx.shard.grow(*channel, need) else { return self.pass_on(cx) };
        assert!(share >= least, "channel {channel} grew to {share}, but its writer needs {least}");
        self.answer(cx, Outcome::Moved);

        let other_share = full.capacity() - side.share;
        let grew = Grew {
            channel: *channel,
            from: other_share + before.share,
            to: other_share + share,
            reason: match self.requester.1 {
                Requester::Cycle(_) => GrowthReason::Deadlock,
                Requester::Sink(..) => GrowthReason::Starvation,
            },
            has_spilled: medium == Medium::Disk && before.disk != DiskUse::Spilling,
            stalled: self.stalled_when_seen(best.position),
            cycle: self.processes,
        };
        cx.post.send(full.near.slot, Body::Grown(Box::new(grew), full.seen_at));
    }

    /// For how long everything had been blocked when the wait at this position was seen.
    fn stalled_when_seen(&self, position: u32) -> Time {
        let length = self.processes.len() as Time;
        let seen = |position: u32| self.timing.lap_time * (Time::from(position) % length) / length;
        let (youngest, age) = self.timing.youngest;
        (seen(position) + age).saturating_sub(seen(youngest))
    }
}

impl Medium {
    /// In order. A queue begins to spill only if it has no memory, and the memory that spilling needs is given up only if
    /// the disk has no room.
    pub fn to_try(disk: DiskUse) -> &'static [Self] {
        match disk {
            DiskUse::None | DiskUse::Full | DiskUse::Failing => &[Self::Memory],
            DiskUse::Possible => &[Self::SpareMemory, Self::Disk, Self::Memory],
            DiskUse::Spilling => &[Self::Disk, Self::Memory],
        }
    }
}

/// The tries to make, the first last. Each queue has its first before any begins to spill, or takes the memory for that.
fn with_media(candidates: Vec<Candidate>) -> Vec<(Candidate, Medium)> {
    let media = |candidate: &Candidate| Medium::to_try(candidate.side.disk);
    let again = |medium| {
        let wanted = candidates.iter().filter(move |candidate| media(candidate)[1..].contains(&medium));
        wanted.map(move |candidate| (candidate.clone(), medium))
    };
    let mut tries = Vec::from_iter(again(Medium::Memory).chain(again(Medium::Disk)));
    tries.extend(candidates.into_iter().map(|candidate| {
        let medium = media(&candidate)[0];
        (candidate, medium)
    }));
    tries
}

/// Growths whose writers have yet to run. A stall lasts until they can.
#[derive(Default)]
pub(crate) struct Unreported(Vec<(Grew, Option<Time>)>);

impl Unreported {
    /// `seen_at` is when the writer was seen blocked, unless the growth was predicted.
    pub fn push(&mut self, grew: Grew, seen_at: Option<Time>) {
        self.0.push((grew, seen_at));
    }

    pub fn take(&mut self, now: Time) -> Option<Finding> {
        let timed = |(grew, seen_at): (Grew, Option<Time>)| Grew {
            stalled: grew.stalled + seen_at.map_or(0, |seen_at| now.saturating_sub(seen_at)),
            ..grew
        };
        (!self.0.is_empty())
            .then(|| Finding::Grew(std::mem::take(&mut self.0).into_iter().map(timed).collect()))
    }
}

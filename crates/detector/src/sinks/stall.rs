//! When a sink is stalled, and by what.

use kahn_network::ProcessId;
use kahn_protocol::finding::{Activity, Chain, ChainEnd, Finding};
use kahn_protocol::time::Time;

use crate::context::Context;
use crate::limits::{LASTING_AFTER, STALL_AFTER, STILL_AFTER};
use crate::message::Summary;
use crate::view::{Local, Waits};

/// What stalls a sink, without the details that change while it does.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Cause {
    Process(ProcessId, Activity),
    InFlight,
    Cycle,
    Memory,
    Unanswered,
}

impl Cause {
    fn of(end: ChainEnd, lacks_memory: bool) -> Option<Self> {
        match end {
            _ if lacks_memory => Some(Self::Memory),
            ChainEnd::Process(process, activity, _) => Some(Self::Process(process, activity)),
            ChainEnd::InFlight => Some(Self::InFlight),
            ChainEnd::Cycle(_) => Some(Self::Cycle),
            ChainEnd::Unknown => Some(Self::Unanswered),
            ChainEnd::Moving => None,
        }
    }

    pub fn is_unanswered(self) -> bool {
        self == Self::Unanswered
    }
}

#[derive(Default)]
pub(super) struct StallWatch {
    /// Where the last answers ended, and since when they all have.
    seen: Option<(Cause, Time)>,
    /// A stall that is to be reported once its chain is known, and when it began.
    found: Option<(Cause, Time)>,
    /// The same for the stall that has been reported. It keeps its beginning if its cause changes.
    reported: Option<(Cause, Time)>,
}

impl StallWatch {
    pub fn reported(&self) -> Option<Cause> {
        self.reported.map(|(cause, _)| cause)
    }

    /// Returns whether there is a stall to [confirm](Self::confirm). The sink has waited `since` then.
    pub fn take_answer(
        &mut self,
        cx: &mut Context<impl Waits>,
        sink: Local,
        since: Time,
        summary: &Summary,
        was_refused: bool,
    ) -> bool {
        let lacks_memory = summary.refusal.is_some() || was_refused && summary.unmoved >= STILL_AFTER;
        let Some(cause) = Cause::of(summary.end, lacks_memory) else {
            self.end(cx, sink);
            return false;
        };
        let seen_since = self.seen.filter(|(seen, _)| *seen == cause).map_or(cx.now, |(_, at)| at);
        self.seen = Some((cause, seen_since));
        let has_lasted = summary.still_for >= STILL_AFTER && cx.age(seen_since) >= LASTING_AFTER;
        let is_still = lacks_memory
            || match summary.end {
                ChainEnd::Process(_, Activity::Quiet | Activity::Running, idle) => idle >= STILL_AFTER,
                // A process that saves piece after piece is never idle for long, and yet gives nothing.
                ChainEnd::Process(_, Activity::Saving | Activity::Spilling | Activity::HeldUpBy(_), idle) => {
                    idle >= STILL_AFTER || has_lasted
                }
                _ => has_lasted,
            };
        if !is_still {
            self.resume(cx, sink);
        }
        // A stall that is about to end, with its process's turn, needs no second report.
        let may_be_ending =
            matches!(cause, Cause::Process(_, Activity::Running)) && self.reported.is_some() && !has_lasted;
        let is_new =
            is_still && cx.age(since) >= STALL_AFTER && self.reported() != Some(cause) && !may_be_ending;
        // A sink may wait an hour for a rare token. It is stalled only since its chain has stopped.
        let stopped_for = match summary.end {
            _ if lacks_memory => summary.still_for.max(summary.unmoved),
            ChainEnd::Process(.., idle) if idle >= STILL_AFTER => idle,
            _ => summary.still_for,
        };
        self.found = is_new.then_some((cause, since.max(cx.now.saturating_sub(stopped_for))));
        is_new
    }

    /// Reports the stall that the last answer found, if any, unless the chain has moved since.
    pub fn confirm(&mut self, cx: &mut Context<impl Waits>, sink: Local, chain: Chain) {
        if let Some((cause, since)) = self.found.take()
            && Cause::of(chain.end, cause == Cause::Memory) == Some(cause)
        {
            self.report(cx, sink, since, chain, cause == Cause::Memory);
        }
    }

    /// Reports a stall that has lasted `since` then, unless it is the one that was reported last.
    pub fn report(
        &mut self,
        cx: &mut Context<impl Waits>,
        sink: Local,
        since: Time,
        chain: Chain,
        lacks_memory: bool,
    ) {
        let cause = Cause::of(chain.end, lacks_memory).expect("a chain that moves is no stall");
        if self.reported() != Some(cause) {
            let since = self.reported.map_or(since, |(_, began)| began);
            self.reported = Some((cause, since));
            cx.report(Finding::Stall { sink: cx.id(sink), waited: cx.age(since), chain, lacks_memory });
        }
    }

    /// The sink, or something on its chain, has moved.
    pub fn end(&mut self, cx: &mut Context<impl Waits>, sink: Local) {
        (self.seen, self.found) = (None, None);
        self.resume(cx, sink);
    }

    fn resume(&mut self, cx: &mut Context<impl Waits>, sink: Local) {
        if self.reported.take().is_some() {
            cx.report(Finding::Resumed(cx.id(sink)));
        }
    }
}

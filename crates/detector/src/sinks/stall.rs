//! When a sink is stalled, and by what.

use kahn_network::ProcessId;
use kahn_protocol::finding::{Activity, Chain, ChainEnd, Finding};
use kahn_protocol::time::Time;

use crate::context::Context;
use crate::limits::{LASTING_AFTER, LONGEST_LAP_PER_WAIT, STALL_AFTER, STILL_AFTER};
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
    /// One whose chain was known before the sink had waited long enough.
    early: Option<(Cause, Time, Chain)>,
}

/// How much sooner a stall must be suspected on a chain with laps this long: an inquiry may just miss it, the next
/// one's answer must come back, and a trace must go round.
fn lead(lap: Time) -> Time {
    (lap / 2 * 5).min(STILL_AFTER - LASTING_AFTER)
}

impl StallWatch {
    pub fn reported(&self) -> Option<Cause> {
        self.reported.map(|(cause, _)| cause)
    }

    pub fn has_early(&self) -> bool {
        self.early.is_some()
    }

    /// Returns whether there is a stall to [confirm](Self::confirm). The sink has waited `since` then, and the answer
    /// took `lap`.
    pub fn take_answer(
        &mut self,
        cx: &mut Context<impl Waits>,
        sink: Local,
        (since, lap): (Time, Time),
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
        // One quick lap does not end a stall that was found with a slow one.
        let longest_lap = Time::from(summary.length) * LONGEST_LAP_PER_WAIT;
        let lead = lead(if self.reported() == Some(cause) { longest_lap } else { lap.min(longest_lap) });
        let still_after = STILL_AFTER - lead;
        let has_lasted = summary.still_for >= still_after && cx.age(seen_since) >= LASTING_AFTER;
        let is_still = lacks_memory
            || match summary.end {
                ChainEnd::Process(_, Activity::Quiet | Activity::Running, idle) => idle >= still_after,
                // A process that saves piece after piece is never idle for long, and yet gives nothing.
                ChainEnd::Process(
                    _,
                    Activity::Saving | Activity::Spilling | Activity::HeldUpBy(_) | Activity::Unattached(_),
                    idle,
                ) => idle >= still_after || has_lasted,
                _ => has_lasted,
            };
        self.early.take_if(|(known, ..)| !is_still || *known != cause);
        if !is_still {
            self.resume(cx, sink);
        }
        // A stall that is about to end, with its process's turn, needs no second report.
        let may_be_ending =
            matches!(cause, Cause::Process(_, Activity::Running)) && self.reported.is_some() && !has_lasted;
        let is_new = is_still
            && cx.age(since) + lead >= STALL_AFTER
            && self.reported() != Some(cause)
            && !self.has_early()
            && !may_be_ending;
        // A sink may wait an hour for a rare token. It is stalled only since its chain has stopped.
        let stopped_for = match summary.end {
            _ if lacks_memory => summary.still_for.max(summary.unmoved),
            ChainEnd::Process(.., idle) if idle >= still_after => idle,
            _ => summary.still_for,
        };
        self.found = is_new.then_some((cause, since.max(cx.now.saturating_sub(stopped_for))));
        is_new
    }

    /// Takes the chain of the stall that the last answer found, if any, unless it has moved since.
    pub fn confirm(&mut self, cx: &mut Context<impl Waits>, sink: Local, waits_since: Time, chain: Chain) {
        if let Some((cause, since)) = self.found.take()
            && Cause::of(chain.end, cause == Cause::Memory) == Some(cause)
        {
            self.early = Some((cause, since, chain));
            self.report_if_due(cx, sink, waits_since);
        }
    }

    /// Reports a confirmed stall, once the sink has waited long enough.
    pub fn report_if_due(&mut self, cx: &mut Context<impl Waits>, sink: Local, waits_since: Time) {
        if let Some((cause, since, chain)) = self.early.take_if(|_| cx.age(waits_since) >= STALL_AFTER) {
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
        (self.seen, self.found, self.early) = (None, None, None);
        self.resume(cx, sink);
    }

    fn resume(&mut self, cx: &mut Context<impl Waits>, sink: Local) {
        if self.reported.take().is_some() {
            cx.report(Finding::Resumed(cx.id(sink)));
        }
    }
}

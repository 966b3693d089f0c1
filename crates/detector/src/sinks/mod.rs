//! A waiting sink asks where its chain of waits ends, and acts on the answer.
//!
//! | the chain ends at | the sink |
//! | --- | --- |
//! | a cycle | need do nothing: its inquiry has had the cycle proven, as one that matters |
//! | a quiet or busy process, or a parked cycle | has a full queue on the way grown, once that has stopped moving |
//! | the store, a long firing, no answer | waits: that is backpressure |
//!
//! If whatever it waits on stays still, it reports a stall.

mod stall;
mod starvation;

use std::collections::{BTreeMap, VecDeque};

use kahn_protocol::budget::Claim;
use kahn_protocol::finding::{Activity, Chain, ChainEnd, Finding};
use kahn_protocol::time::{MILLISECOND, NEVER, Time};

use self::stall::{Cause, StallWatch};
use self::starvation::Starvation;
use crate::alarms::{Alarms, shared_time};
use crate::context::Context;
use crate::inquiries::outside;
use crate::limits::*;
use crate::message::{Asker, Growth, Inquiry, Mode, Outcome, Purpose, Requester, Summary, Timing, Trace};
use crate::view::{Blocked, Local, Member, Queues, Wait};

/// So many stalls in a row are reported with their waits, and the rest only with their causes.
const DETAILED_STALLS: u32 = 24;

/// Where a sink is in a round. Each round begins with an inquiry, and the later steps are taken only if needed.
#[derive(Clone, Copy)]
enum Step {
    /// Since the wait began, or the last round ended.
    Resting(Time),
    Asking(Time),
    /// A trace is queued or under way.
    Tracing(Time, Summary),
    Growing(Time),
}

struct Sink {
    /// The wait that the rest is about, and when it began.
    wait: Option<(u32, Time)>,
    step: Step,
    /// Whether the last answer ended at something that had just moved.
    is_chain_moving: bool,
    starvation: Starvation,
    stall: StallWatch,
}

pub(crate) struct Sinks {
    sinks: BTreeMap<Local, Sink>,
    /// Sinks that wait for their turn to trace, with the numbers of their waits.
    queued: VecDeque<(Local, u32)>,
    traces: usize,
    /// How many stalls have been reported with their waits since no sink was stalled.
    detailed: u32,
    /// No sink is in a hurry after this.
    hurried_until: Time,
    pub alarms: Alarms,
}

impl Sinks {
    pub fn new(members: &[Member]) -> Self {
        let sink = || Sink {
            wait: None,
            step: Step::Resting(0),
            is_chain_moving: false,
            starvation: Starvation::default(),
            stall: StallWatch::default(),
        };
        let sinks = (0..).zip(members).filter(|(_, member)| member.is_sink).map(|(index, _)| (index, sink()));
        let alarms = Alarms::new(members.len());
        Self {
            sinks: sinks.collect(),
            queued: VecDeque::new(),
            traces: 0,
            detailed: 0,
            hurried_until: 0,
            alarms,
        }
    }

    #[inline]
    pub fn note_wait(&mut self, sink: Local, blocked: &Blocked) {
        let delay = if blocked.since < self.hurried_until { HURRIED_INQUIRY } else { FIRST_INQUIRY };
        self.alarms.set(sink, (blocked.since + delay).next_multiple_of(delay / 4));
    }

    /// The sink, if it is still in this wait.
    fn waiting(&mut self, cx: &Context<impl Queues>, process: Local, number: u32) -> Option<&mut Sink> {
        let is_current = cx.blocked(process).is_some_and(|blocked| blocked.number == number);
        let sink = self.sinks.get_mut(&process).expect("only sinks ask");
        (is_current && sink.wait.is_some_and(|(known, _)| known == number)).then_some(sink)
    }

    /// Begins a round if one is due, and sets the next alarm.
    pub fn wake(&mut self, cx: &mut Context<impl Queues>, process: Local) {
        let Some(blocked) = cx.blocked(process) else { return };
        let sink = self.sinks.get_mut(&process).expect("only sinks have alarms");
        if sink.wait != Some((blocked.number, blocked.since)) {
            (sink.wait, sink.step) = (Some((blocked.number, blocked.since)), Step::Resting(blocked.since));
            sink.starvation.begin_wait();
            sink.stall.end(cx, process);
        }
        sink.stall.report_if_due(cx, process, blocked.since);
        let due = sink.due(blocked.since, cx.allowance.is_left());
        if cx.now < due {
            return self.alarms.set(process, due);
        }
        if let Step::Resting(_) = sink.step {
            sink.ask(cx, process, cx.now);
            self.alarms.set(process, sink.due(blocked.since, true));
        } else if let Step::Asking(began) | Step::Tracing(began, _) | Step::Growing(began) = sink.step {
            // The round before this one was answered.
            let since = blocked.since.max(began.saturating_sub(PERIOD));
            let chain = Chain { hops: vec![], omitted: 0, end: ChainEnd::Unknown };
            sink.stall.report(cx, process, since, chain, false);
        }
    }

    /// Begins again the rounds that are under way. Each has still had no answer since it first began.
    pub fn restart(&mut self, cx: &mut Context<impl Queues>) {
        self.queued.clear();
        self.traces = 0;
        for (&process, sink) in &mut self.sinks {
            if let Step::Asking(began) | Step::Tracing(began, _) | Step::Growing(began) = sink.step {
                sink.ask(cx, process, began);
            }
        }
    }

    pub fn take_answer(
        &mut self,
        cx: &mut Context<impl Queues>,
        process: Local,
        number: u32,
        summary: Summary,
    ) {
        let has_details_left = self.detailed < DETAILED_STALLS;
        let Some(sink) = self.waiting(cx, process, number) else { return };
        let (Step::Asking(began), Some((_, since))) = (sink.step, sink.wait) else {
            panic!("an answer came to a sink that had not asked");
        };
        sink.is_chain_moving = match summary.end {
            ChainEnd::Process(_, Activity::Running | Activity::Quiet, idle) => idle < PERIOD,
            end => end == ChainEnd::Moving,
        };
        let may_be_starved = sink.starvation.take_answer(cx.now, &summary);
        if let Some(refusal) = summary.refusal
            && refusal.claim == Claim::Needed
            && (!starvation::has_full_queue_on_the_way(&summary) || sink.starvation.lacks_memory())
        {
            cx.report(Finding::Held { sink: cx.id(process), wait_number: number, cycle: refusal.signature });
        }
        let is_new_stall = sink.stall.take_answer(
            cx,
            process,
            (since, cx.age(began)),
            &summary,
            sink.starvation.lacks_memory(),
        );
        if may_be_starved || is_new_stall && has_details_left {
            sink.step = Step::Tracing(began, summary);
            self.detailed += u32::from(is_new_stall);
            self.queued.push_back((process, number));
            return self.send_traces(cx);
        }
        if is_new_stall {
            let chain = Chain { hops: vec![], omitted: summary.length, end: summary.end };
            sink.stall.confirm(cx, process, since, chain);
        }
        self.end_round(cx, process);
    }

    fn send_traces(&mut self, cx: &mut Context<impl Queues>) {
        while self.traces < MOST_TRACES
            && let Some((process, number)) = self.queued.pop_front()
        {
            let Some(&mut Sink { step: Step::Tracing(_, summary), .. }) = self.waiting(cx, process, number)
            else {
                continue;
            };
            // A trace from the sink itself might not get as far as the full queues.
            let (from, length) = match summary.first_full {
                Some(full) if full.distance as usize > MOST_HOPS / 2 => {
                    (full.writer, summary.length - full.distance)
                }
                _ => (cx.address(process), summary.length),
            };
            let mut rest = summary;
            rest.length = length;
            Trace::send(cx, from, Purpose::Sink(process, number), rest);
            self.traces += 1;
        }
    }

    /// `way` is how many of the chain's waits come before any cycle.
    pub fn take_trace(
        &mut self,
        cx: &mut Context<impl Queues>,
        process: Local,
        number: u32,
        chain: Chain,
        way: usize,
    ) {
        self.traces -= 1;
        self.send_traces(cx);
        let Some(sink) = self.waiting(cx, process, number) else { return };
        let (Step::Tracing(began, summary), Some((_, since))) = (sink.step, sink.wait) else {
            panic!("a trace came to a sink that had sent none");
        };
        let starved = sink.starvation.choose(cx.now, &summary, &chain, way);
        if let Some((candidates, mut processes)) = starved {
            if processes[0] != cx.id(process) {
                processes.insert(0, cx.id(process));
            }
            let youngest = chain.hops[..way].iter().map(|hop| hop.age).min().unwrap_or(0);
            let timing = Timing { lap_time: 0, youngest: (0, youngest) };
            let claim = sink.starvation.claim(chain.end, &candidates);
            Growth::request(cx, Requester::Sink(process, number), candidates, claim, processes, timing);
            sink.step = Step::Growing(began);
        }
        sink.stall.confirm(cx, process, since, chain);
        match sink.step {
            Step::Growing(_) => self.hurried_until = cx.now + HURRY_FOR,
            _ => self.end_round(cx, process),
        }
    }

    pub fn take_outcome(
        &mut self,
        cx: &mut Context<impl Queues>,
        process: Local,
        number: u32,
        outcome: Outcome,
    ) {
        if let Some(sink) = self.waiting(cx, process, number) {
            assert!(
                matches!(sink.step, Step::Growing(_)),
                "an outcome came to a sink that had asked for none"
            );
            sink.starvation.take_outcome(outcome);
            self.end_round(cx, process);
        }
    }

    fn end_round(&mut self, cx: &mut Context<impl Queues>, process: Local) {
        let sink = self.sinks.get_mut(&process).expect("only sinks have rounds");
        let (_, since) = sink.wait.expect("a round is about a wait");
        sink.step = Step::Resting(cx.now);
        self.alarms.set(process, sink.due(since, cx.allowance.is_left()));
    }

    /// Reports the sinks that are held up by something other than a channel, and so have nothing to ask.
    pub fn review(&mut self, cx: &mut Context<impl Queues>) {
        for (&process, sink) in &mut self.sinks {
            let Wait::Outside(activity, since) = cx.shard.wait(process) else { continue };
            let is_held_up = matches!(
                activity,
                Activity::HeldUpBy(_) | Activity::Saving | Activity::Spilling | Activity::Running
            );
            if is_held_up && cx.age(since) >= STILL_AFTER {
                let chain = Chain { hops: vec![], omitted: 0, end: outside(cx, process, activity, since) };
                sink.stall.report(cx, process, since, chain, false);
            } else {
                sink.stall.end(cx, process);
            }
        }
        if self.sinks.values().all(|sink| sink.stall.reported().is_none()) {
            self.detailed = 0;
        }
    }
}

impl Sink {
    /// Sends the inquiry of the round that `began` then.
    fn ask(&mut self, cx: &mut Context<impl Queues>, process: Local, began: Time) {
        let (number, since) = self.wait.expect("a round is about a wait");
        let mode = if self.starvation.lacks_memory() { Mode::Insistent } else { Mode::Demand };
        let is_hurried = self.starvation.hurried_delay(cx.now).is_some();
        let youth = if is_hurried { 0 } else { (cx.age(since) / 2).min(PERIOD / 2) };
        Inquiry::send(cx, process, Asker::Sink(process, number), mode, youth);
        self.step = Step::Asking(began);
    }

    /// When its next round begins, or the one under way is taken to have no answer.
    fn due(&self, since: Time, is_allowed: bool) -> Time {
        let stall_at = (since + STALL_AFTER).next_multiple_of(20 * MILLISECOND);
        let last = match self.step {
            Step::Resting(last) => last,
            _ if self.stall.has_early() => return stall_at,
            _ if self.stall.reported().is_some_and(Cause::is_unanswered) => return NEVER,
            Step::Asking(began) | Step::Tracing(began, _) | Step::Growing(began) => {
                return stall_at.max(began + ANSWER_TIMEOUT);
            }
        };
        // Nothing can come of this wait for some seconds. A sink that gets rare tokens is here all night.
        let is_settled = (self.stall.reported().is_some() || self.is_chain_moving && last >= stall_at)
            && !self.starvation.is_behind_full_queue();
        let due = match self.starvation.hurried_delay(last) {
            Some(delay) => last + delay,
            None if is_settled => shared_time(last, SLOW_PERIOD),
            None if is_allowed && last - since < PERIOD / 2 => last + FIRST_INQUIRY.max(last - since),
            None => shared_time(last, PERIOD).max(since + PERIOD / 2),
        };
        if last < stall_at { due.min(stall_at) } else { due }
    }
}

//! Finding where a chain of waits ends, once for all who share it.
//!
//! An inquiry has a fixed size, and goes only as far as the next *junction*: a process whose wait leaves the
//! shard, or one in every 64 on the way. A junction sends one inquiry of its own onwards, however many wait for
//! it, and gives them all the answer. So a round of inquiries passes each wait about once.
//!
//! On a cycle, junctions would wait for each other for ever. So each inquiry has a random label, and a junction
//! asks again when a higher label comes. The highest then goes all the way round, and meets itself.

use std::collections::BTreeMap;

use kahn_network::ChannelId;
use kahn_protocol::finding::{Activity, ChainEnd, Evidence};
use kahn_protocol::time::{Time, scramble};

use crate::context::Context;
use crate::limits::*;
use crate::message::{Asker, Body, FirstFull, Inquiry, Lap, Mode, Probe, Refusal, Scout, Summary};
use crate::proofs::Proofs;
use crate::view::{Blocked, Judgement, Local, Peer, Wait, Waits};

impl Inquiry {
    pub fn send(cx: &mut Context<impl Waits>, process: Local, asker: Asker, mode: Mode, youth: Time) {
        let label = cx.post.unique(cx.id(process));
        let (asker, lap) = ((cx.post.slot, asker), Lap::default());
        let inquiry = Self { asker, mode, label: scramble(label), youth, lap, refusal: None };
        cx.visit(cx.address(process), Probe::Inquiry(inquiry));
    }

    pub fn answer(&self, cx: &mut Context<impl Waits>, summary: Summary) {
        let (slot, asker) = self.asker;
        cx.post.send(slot, Body::Answer(asker, summary));
    }

    /// Passes a process's wait, and returns what is known of it at this end of its channel.
    fn pass(
        &mut self,
        cx: &mut Context<impl Waits>,
        proofs: &Proofs,
        process: Local,
        wait: &Blocked,
    ) -> Summary {
        cx.allowance.spend_step();
        self.lap.add(cx.id(process), wait.number);
        self.refusal = proofs.refusal(process).or(self.refusal);
        match self.mode {
            Mode::Demand if wait.is_write() => self.mode = Mode::Plain,
            Mode::Insistent => cx.marks(process).wanted_until = cx.now + WANTED_FOR,
            _ => {}
        }
        let (writer, cycle) = (cx.address(process), cx.marks(process).cycle);
        Summary {
            length: 1,
            still_for: cx.age(wait.since),
            first_full: wait.is_write().then_some(FirstFull { writer, distance: 0, cycle }),
            ..Summary::ending(ChainEnd::Unknown)
        }
    }

    /// Comes to the process at the other end of a wait that holds, and returns what is known of it there.
    pub fn reach(
        &self,
        cx: &mut Context<impl Waits>,
        process: Local,
        channel: ChannelId,
        wait: Evidence,
    ) -> Summary {
        let mut summary = Summary::ending(ChainEnd::Unknown);
        match wait {
            Evidence::Read { wanted } if self.mode == Mode::Demand => {
                cx.marks(process).awaited = Some((channel, wanted));
            }
            Evidence::Read { .. } => {}
            Evidence::Write { .. } => summary.unmoved = cx.unmoved(&cx.shard.queue(channel)),
        }
        summary
    }
}

struct Junction {
    /// The wait that it asked about.
    wait_number: u32,
    state: State,
}

enum State {
    Asking {
        label: u64,
        /// What the label had passed before it came here.
        lap: Lap,
        /// Its own wait.
        own: Summary,
        /// Inquiries, with the waits that each has passed since its asker.
        waiting: Vec<(Inquiry, Summary)>,
    },
    Answered {
        summary: Summary,
        /// When the end of the chain was seen.
        seen_at: Time,
    },
}

#[derive(Default)]
pub(crate) struct Inquiries {
    junctions: BTreeMap<(Local, Mode), Junction>,
}

impl Inquiries {
    /// Follows waits from a process to the end of the chain, or to a junction. `passed` is the way so far.
    pub fn follow(
        &mut self,
        cx: &mut Context<impl Waits>,
        proofs: &Proofs,
        mut process: Local,
        mut inquiry: Inquiry,
        mut passed: Summary,
    ) {
        let end = loop {
            let wait = match cx.shard.wait(process) {
                Wait::Channel(wait) => wait,
                Wait::Outside(activity, since) => break outside(cx, process, activity, since),
            };
            let has_moved = !wait.is_write() && cx.age(wait.since) < inquiry.youth;
            match inquiry.mode {
                Mode::Demand if has_moved => break ChainEnd::Moving,
                Mode::Root if !wait.on_cycle => break ChainEnd::Moving,
                _ => {}
            }
            let is_junction =
                passed.length >= JUNCTION_SPACING || self.junctions.contains_key(&(process, inquiry.mode));
            let (Peer::Here(next), false) = (wait.peer, is_junction) else {
                return self.join(cx, proofs, process, &wait, inquiry, passed);
            };
            passed = passed.then(inquiry.pass(cx, proofs, process, &wait));
            passed = passed.then(inquiry.reach(cx, next, wait.channel, wait.evidence));
            process = next;
        };
        inquiry.answer(cx, passed.then(Summary::ending(end)));
    }

    fn join(
        &mut self,
        cx: &mut Context<impl Waits>,
        proofs: &Proofs,
        process: Local,
        wait: &Blocked,
        inquiry: Inquiry,
        passed: Summary,
    ) {
        let key = (process, inquiry.mode);
        let mut waiting = vec![];
        if let Some(Junction { wait_number, state }) = self.junctions.get_mut(&key) {
            let is_same_wait = *wait_number == wait.number;
            match state {
                State::Answered { summary, seen_at }
                    if is_same_wait && cx.now <= expiry(summary, *seen_at) =>
                {
                    let summary = Summary { kept_for: cx.age(*seen_at), ..*summary };
                    return inquiry.answer(cx, passed.then(summary));
                }
                State::Answered { .. } => {}
                State::Asking { label, lap, .. } if inquiry.label == *label => {
                    let end = match is_same_wait {
                        true => come_round(cx, process, inquiry.lap.since(*lap), inquiry.refusal),
                        false => Summary::ending(ChainEnd::Moving),
                    };
                    return inquiry.answer(cx, passed.then(end));
                }
                State::Asking { label, waiting, .. } if inquiry.label < *label => {
                    return waiting.push((inquiry, passed));
                }
                State::Asking { waiting: earlier, .. } => waiting = std::mem::take(earlier),
            }
        }
        waiting.push((inquiry, passed));

        let asker = (cx.post.slot, Asker::Junction(process, inquiry.mode, inquiry.label));
        let mut onward = Inquiry { asker, ..inquiry };
        let mut own = onward.pass(cx, proofs, process, wait);
        match wait.peer {
            Peer::Here(next) => {
                own = own.then(onward.reach(cx, next, wait.channel, wait.evidence));
                cx.visit(cx.address(next), Probe::Inquiry(onward));
            }
            Peer::There(slot) => cx.cross(slot, wait, Probe::Inquiry(onward)),
        }
        let state = State::Asking { label: inquiry.label, lap: inquiry.lap, own, waiting };
        self.junctions.insert(key, Junction { wait_number: wait.number, state });
    }

    /// Gives a junction's answer to all who wait for it. An answer to a label that was overtaken is ignored.
    pub fn take_answer(
        &mut self,
        cx: &mut Context<impl Waits>,
        key: (Local, Mode),
        sent: u64,
        rest: Summary,
    ) {
        let Some(Junction { wait_number, state }) = self.junctions.get_mut(&key) else { return };
        let State::Asking { label, own, waiting, .. } = state else { return };
        if *label != sent {
            return;
        }
        let summary = match cx.blocked(key.0) {
            Some(wait) if wait.number == *wait_number => own.then(unless_saving(cx, &wait, rest)),
            _ => Summary::ending(ChainEnd::Moving),
        };
        for (inquiry, passed) in waiting.drain(..) {
            inquiry.answer(cx, passed.then(summary));
        }
        *state = State::Answered { summary, seen_at: cx.now.saturating_sub(summary.kept_for) };
    }

    pub fn forget_old_answers(&mut self, now: Time) {
        self.junctions.retain(|_, junction| match &junction.state {
            State::Asking { .. } => true,
            State::Answered { summary, seen_at } => now <= expiry(summary, *seen_at),
        });
    }
}

/// The end of a chain at a process that waits on no channel.
pub(crate) fn outside(cx: &Context<impl Waits>, process: Local, activity: Activity, since: Time) -> ChainEnd {
    ChainEnd::Process(cx.id(process), activity, cx.age(since))
}

/// A reader that has issued credit takes it to be on its way. Only the writer's end knows if it has come, and the
/// tokens wait for a checkpoint.
fn unless_saving(cx: &Context<impl Waits>, wait: &Blocked, rest: Summary) -> Summary {
    if let (Evidence::Write { sent, .. }, Peer::There(_), ChainEnd::InFlight, 0) =
        (wait.evidence, wait.peer, rest.end, rest.length)
        && let Judgement::Saving(writer) = cx.shard.judge(wait.channel, Evidence::Read { wanted: sent + 1 })
    {
        return Summary::ending(outside(cx, writer, Activity::Saving, cx.now));
    }
    rest
}

/// Has a cycle proven, unless it is parked: then its least member keeps trying.
fn come_round(cx: &mut Context<impl Waits>, member: Local, lap: Lap, refusal: Option<Refusal>) -> Summary {
    let refusal = refusal.filter(|refusal| refusal.signature == lap.signature);
    if refusal.is_none() {
        // Once round, to bring it to its least member.
        let address = cx.address(member);
        cx.visit(address, Probe::Scout(Scout::new(cx.id(member), address, lap.length)));
    }
    Summary { refusal, ..Summary::ending(ChainEnd::Cycle(cx.id(member))) }
}

fn expiry(summary: &Summary, seen_at: Time) -> Time {
    seen_at + (Time::from(summary.length) * ANSWER_LIFE_PER_WAIT).min(LONGEST_ANSWER_LIFE)
}

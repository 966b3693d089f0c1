//! Finding deadlocks by following waits, and breaking the artificial ones.
//!
//! Each shard has a [`Detector`], which sees it only through [`Waits`] and [`Queues`]. A blocked process waits on
//! one channel, so waits form chains. A *probe* follows a chain, and each wait is judged by positions at the far
//! end of its channel: tokens or credit in flight mean that it doesn't hold.
//!
//! | module | probe | what it does |
//! | --- | --- | --- |
//! | `scouts` | scout | looks for a cycle just after a process blocks, within an `allowance` |
//! | `inquiries` | inquiry | finds where a chain ends, once for all the `sinks` and roots that share it |
//! | `proofs` | proof | checks a cycle with a second lap, while `choice` picks the queue for `growth` |
//! | `traces` | trace | lists the first waits of a chain, for a report |
//!
//! Messages between two shards must arrive, in order, for as long as an epoch lasts. Within one, no position goes
//! back. A new one loses messages and sets a seat back, so every search begins again.
//!
//! # One deadlock, worked through
//!
//! A fork copies numbers to a zip along two branches, one of which drops its first three tokens. Every queue holds one
//! token, and A, B and C are workers.
//!
//! ```text
//!                        ┌──────────── early ────────────┐
//! numbers ──► fork (A) ──┤                               ├──► zip (C) ──► sink
//!                        └──► skip 3 (B) ───── late ─────┘
//! ```
//!
//! The zip reads `late` first. The fork writes token 0 to both branches, and then token 1, which overfills `early`. Now
//! nobody can move, and each worker sees only one wait:
//!
//! | process | waits | on | what it knows |
//! | --- | --- | --- | --- |
//! | fork | to write `early` | zip | "I have sent every token below 1, and have no credit for the next" |
//! | zip | to read `late` | skip | "I need token 0" |
//! | skip | to read its input | fork | "I need token 2" |
//!
//! 1. **A scout finds the cycle.** The fork is a *root*: it waits to write, and has another output. Every artificial
//!    deadlock has one, so other waits start no search. After 5 ms it sends a scout, with the last column as evidence.
//!    At C, token 0 has arrived and no credit admits token 1, so the wait *holds*. At B, the skip has written nothing,
//!    and at A, the fork has not written token 2, so those hold too. Had a token or credit been on its way, the
//!    positions would have differed, and the scout would have stopped.
//! 2. **An old view is safe.** The three were seen at different times. Suppose that some have moved since, and take the
//!    first. Its wait held against a sighting of the next process, which must therefore have moved earlier still. So
//!    none has moved. That needs no clock, and a worker that is out of reach judges nothing, so a partition grows
//!    nothing.
//! 3. **A proof checks it.** Only another growth can end a wait without the next process moving. So a second lap must
//!    find the very same waits, by a hash of their numbers. The cycle's least member runs one proof at a time, so one
//!    deadlock grows one queue.
//! 4. **One queue grows.** The only full one is `early`. It holds two tokens, and grows to four times that.
//!
//! If every wait is a read, the deadlock is *true*. It has no root, so a sink's inquiry finds it. Once the leader has
//! logged it, its members drop their input and mark their outputs as stuck. A reader that reaches that point is stuck
//! too.
//!
//! # When a worker is replaced
//!
//! - Probes: Each carries its epoch. An older one is dropped, and a newer one waits until its shard has the news.
//! - Searches: At the news, a detector forgets its probes and proofs, and begins them again. The clocks of stalls and
//!   starvation run on.
//! - A reader that has not attached: Its writer waits on something outside. Nothing grows, and a stall names the
//!   reader's worker.
//! - A true deadlock: The order to stop names the epoch of the proof, and processes that were restored later ignore it.
//!   They replay up to a stuck mark, or until the deadlock is proven again.
//!
//! # What it costs
//!
//! Time, messages and memory are linear in the graph.
//!
//! - Under backpressure, every wait looks like the start of a deadlock. Scouts are held to an allowance that a shard
//!   earns by working: 0.5% of its time in firings, and 0.25% of the bytes that it sends. A message counts as 100 µs.
//! - The allowance is spent when a deadlock comes. Each root has three free scouts, and gets them back when a proof
//!   passes it. A root that stays blocked also sends an inquiry every 2 s.
//! - A thousand sinks share one long chain. An inquiry goes only to the next *junction*: where the chain leaves the
//!   shard, or after 64 waits. A junction asks onwards once, and gives everyone the answer.
//! - A cycle has 100,000 members. Scouts and inquiries have a fixed size. A proof sends the members that it has passed
//!   straight to the least one, and keeps only the best queues.
//! - Thousands of probes leave at once. A shard sends one message to each other shard for all of them.
//!
//! The design is explained in `journal/decisions/detector.md`.

#![forbid(unsafe_code)]

mod alarms;
mod allowance;
mod choice;
mod context;
mod growth;
mod inquiries;
mod limits;
mod message;
mod predictions;
mod proofs;
mod scouts;
mod sinks;
mod traces;
mod view;

use std::collections::BTreeMap;

use kahn_network::ChannelId;
use kahn_network::placement::Slot;
use kahn_protocol::directive::Prediction;
use kahn_protocol::finding::{Activity, ChainEnd, Evidence, Finding};
use kahn_protocol::lives::Epoch;
use kahn_protocol::time::Time;

use self::allowance::Allowance;
pub use self::allowance::Work;
use self::context::{Context, Marks, Post};
use self::growth::Unreported;
use self::inquiries::Inquiries;
pub use self::limits::MOST_HOPS;
pub use self::message::Message;
use self::message::{Asker, Body, Inquiry, Mode, Probe, Purpose, Requester, Summary, Trace};
use self::predictions::Predictions;
use self::proofs::Proofs;
use self::scouts::Scouts;
use self::sinks::Sinks;
pub use self::view::*;

/// One shard's detector.
pub struct Detector {
    marks: Vec<Marks>,
    post: Post,
    allowance: Allowance,
    parts: Parts,
}

struct Parts {
    scouts: Scouts,
    proofs: Proofs,
    inquiries: Inquiries,
    sinks: Sinks,
    predictions: Predictions,
    unreported: Unreported,
    /// The processes that people have asked about, by the numbers of the questions that are open.
    questions: BTreeMap<u64, Local>,
}

/// What a detector has to say.
#[derive(Debug, Default)]
pub struct Output {
    /// At most one message for each other shard.
    pub messages: Vec<(Slot, Message)>,
    /// For the leader.
    pub findings: Vec<Finding>,
}

impl Detector {
    /// For the shard at this slot. A process's index in `members` is its [`Local`].
    pub fn new(slot: Slot, members: &[Member]) -> Self {
        let parts = Parts {
            scouts: Scouts::new(members.len()),
            proofs: Proofs::new(members.len()),
            inquiries: Inquiries::default(),
            sinks: Sinks::new(members),
            predictions: Predictions::default(),
            unreported: Unreported::default(),
            questions: BTreeMap::new(),
        };
        let marks = members.iter().copied().map(Marks::new).collect();
        Self { marks, post: Post::new(slot), allowance: Allowance::new(), parts }
    }

    /// Has the largest of a cycle's full branches grow, and not the smallest.
    pub fn grow_largest(&mut self) {
        self.parts.proofs.grows_largest = true;
    }

    /// While this is set, a deadlock that passes through the shard is broken as if a sink waited on it.
    pub fn need_every_cycle(&mut self, is_needed: bool) {
        self.parts.proofs.are_all_needed = is_needed;
    }

    /// Notes that a process has begun a wait on a channel. A detector that is never told searches for nothing.
    #[inline]
    pub fn note_wait(&mut self, process: Local, blocked: &Blocked) {
        let marks = &self.marks[process as usize];
        if marks.is_sink {
            self.parts.sinks.note_wait(process, blocked);
        }
        if blocked.on_cycle {
            self.parts.scouts.note_wait(process, blocked, marks);
            self.parts.predictions.note_wait(blocked);
        }
    }

    /// Takes a message from another shard.
    pub fn receive(&mut self, message: Message) {
        self.post.receive(message);
    }

    /// Takes the news of a later epoch. Call it as the shard turns to that epoch's lives.
    pub fn enter(&mut self, epoch: Epoch) {
        self.post.enter(epoch);
    }

    /// Takes the leader's word of what the queues of a class need.
    pub fn predict(&mut self, prediction: Prediction) {
        self.post.inbox.push_back(Body::Predict(Box::new(prediction)));
    }

    /// Has it look at every sink, and forget old answers. Call it once a second.
    pub fn review(&mut self) {
        self.post.inbox.push_back(Body::Review);
    }

    /// Asks what a process waits on. The answer is a [`Finding::Why`] with this number.
    pub fn explain(&mut self, process: Local, question: u64) {
        self.post.inbox.push_back(Body::Explain(process, question));
    }

    /// When [`Self::attend`] next has something to do. It is 0 if there is something now.
    #[inline]
    pub fn next_alarm(&self) -> Time {
        let Parts { scouts, proofs, sinks, predictions, .. } = &self.parts;
        if !self.post.inbox.is_empty() || predictions.is_due() {
            return 0;
        }
        scouts.alarms.next().min(proofs.alarms.next()).min(sinks.alarms.next())
    }

    /// Does what is due. Its growths may make more due at once.
    pub fn attend(&mut self, now: Time, work: Work, shard: &mut impl Queues) -> Output {
        let Self { marks, post, allowance, parts } = self;
        allowance.earn(now, work);
        let cx = &mut Context { now, shard, marks, post, allowance };
        parts.predictions.apply(cx, &mut parts.unreported);
        loop {
            if let Some(body) = cx.post.inbox.pop_front() {
                parts.handle(cx, body);
            } else if let Some(process) = parts.proofs.alarms.pop(now) {
                parts.proofs.wake(cx, process);
            } else if let Some(process) = parts.scouts.alarms.pop(now) {
                parts.scouts.wake(cx, process);
            } else if let Some(process) = parts.sinks.alarms.pop(now) {
                parts.sinks.wake(cx, process);
            } else {
                break;
            }
        }
        Output { messages: post.take_messages(allowance), findings: std::mem::take(&mut post.findings) }
    }

    /// The growths to report, now that the shard's thread is free to run their writers.
    #[inline]
    pub fn take_growths(&mut self, now: Time) -> Option<Finding> {
        self.parts.unreported.take(now)
    }
}

impl Parts {
    fn handle(&mut self, cx: &mut Context<impl Queues>, body: Body) {
        match body {
            Body::Cross(channel, evidence, probe) => self.judge(cx, channel, evidence, probe),
            Body::Visit(process, probe) => self.follow(cx, process, probe),
            Body::Prove(least, lap) => self.proofs.prove(cx, least, lap),
            Body::Part(least, part) => self.proofs.take_part(cx, least, *part),
            Body::Disproved(least) => self.proofs.close(cx, least),
            Body::Grow(growth) => growth.try_best(cx),
            Body::Grown(grew, seen_at) => self.unreported.push(*grew, Some(seen_at)),
            Body::Outcome(Requester::Cycle(least), outcome) => self.proofs.take_outcome(cx, least, outcome),
            Body::Outcome(Requester::Sink(sink, wait), outcome) => {
                self.sinks.take_outcome(cx, sink, wait, outcome)
            }
            Body::Predict(prediction) => self.predictions.add(cx, *prediction),
            Body::PredictAtReader(prediction, queues) => {
                predictions::apply_at_readers(cx, &prediction, queues, &mut self.unreported)
            }
            Body::Review => {
                self.sinks.review(cx);
                self.inquiries.forget_old_answers(cx.now);
            }
            Body::Restart => self.restart(cx),
            Body::Explain(process, question) => {
                self.questions.insert(question, process);
                Inquiry::send(cx, process, Asker::Person(process, question), Mode::Plain, 0);
            }
            Body::Answer(asker, summary) => match asker {
                Asker::Junction(process, mode, label) => {
                    self.inquiries.take_answer(cx, (process, mode), label, summary)
                }
                Asker::Sink(sink, wait) => self.sinks.take_answer(cx, sink, wait, summary),
                Asker::Root(root, wait) => self.scouts.take_answer(cx.now, root, wait),
                Asker::Person(process, question) => {
                    Trace::send(cx, cx.address(process), Purpose::Person(question), summary);
                }
            },
            Body::Traced(Purpose::Sink(sink, wait), chain, way) => {
                self.sinks.take_trace(cx, sink, wait, *chain, way as usize);
            }
            Body::Traced(Purpose::Person(question), chain, _) => {
                self.questions.remove(&question);
                cx.report(Finding::Why(question, *chain));
            }
        }
    }

    /// Forgets every probe that is under way, and sends them again. The clocks of stalls and starvation run on.
    fn restart(&mut self, cx: &mut Context<impl Queues>) {
        self.inquiries = Inquiries::default();
        self.proofs.forget();
        self.scouts.restart(cx.now);
        self.sinks.restart(cx);
        cx.post
            .inbox
            .extend(self.questions.iter().map(|(&question, &process)| Body::Explain(process, question)));
    }

    /// Judges a wait at the far end of its channel. The probe goes on only if it holds.
    fn judge(&mut self, cx: &mut Context<impl Queues>, channel: ChannelId, evidence: Evidence, probe: Probe) {
        let end = match cx.shard.judge(channel, evidence) {
            Judgement::Holds(process) => {
                return match probe {
                    Probe::Inquiry(inquiry) => {
                        let passed = inquiry.reach(cx, process, channel, evidence);
                        self.inquiries.follow(cx, &self.proofs, process, inquiry, passed);
                    }
                    Probe::Trace(mut trace) => {
                        trace.arrive(cx);
                        trace.follow(cx, process);
                    }
                    probe => self.follow(cx, process, probe),
                };
            }
            Judgement::Saving(process) => ChainEnd::Process(cx.id(process), Activity::Saving, 0),
            Judgement::InFlight => {
                cx.shard.flush(channel);
                ChainEnd::InFlight
            }
        };
        match probe {
            Probe::Scout(_) => {}
            Probe::Proof(proof) => drop(proof.fail(cx)),
            Probe::Inquiry(inquiry) => inquiry.answer(cx, Summary::ending(end)),
            Probe::Trace(trace) => trace.finish(cx, 0, end),
        }
    }

    fn follow(&mut self, cx: &mut Context<impl Queues>, process: Local, probe: Probe) {
        match probe {
            Probe::Scout(scout) => self.scouts.follow(cx, process, scout),
            Probe::Proof(proof) => self.proofs.follow(cx, process, proof),
            Probe::Inquiry(inquiry) => {
                self.inquiries.follow(cx, &self.proofs, process, inquiry, Summary::ending(ChainEnd::Unknown));
            }
            Probe::Trace(trace) => trace.follow(cx, process),
        }
    }
}

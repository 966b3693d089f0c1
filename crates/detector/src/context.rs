//! What every kind of probe works with: the shard, the marks on its processes, and the post.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use kahn_network::placement::Slot;
use kahn_network::{ChannelId, ProcessId};
use kahn_protocol::finding::{Evidence, Finding, Full, Hop, Side};
use kahn_protocol::lives::Epoch;
use kahn_protocol::planted::Planted;
use kahn_protocol::time::Time;

use crate::allowance::Allowance;
use crate::limits::{FREE_SCOUTS, MOST_FULL_OUTPUTS};
use crate::message::{Address, Body, Message, Probe};
use crate::view::{Blocked, Judgement, Local, Member, Overfull, Peer, QueueState, Wait, Waits};

/// What probes leave on a process for each other.
pub(crate) struct Marks {
    pub id: ProcessId,
    pub is_sink: bool,
    /// It scouts if it blocks before this, since a scout has met it.
    pub alert_until: Time,
    /// It scouts sooner if it blocks before this, since it was on a proven cycle.
    pub eager_until: Time,
    /// A sink is known to have waited on it.
    pub wanted_until: Time,
    /// A sink cannot move until it has written every token below this index to this channel.
    pub awaited: Option<(ChannelId, u64)>,
    /// The outputs on which probes have found it blocked. A backlog that passes it may lie in each of them.
    full_outputs: BTreeSet<ChannelId>,
    /// The signature of the last proof that passed it.
    pub cycle: u64,
    /// How many of the scouts that it sends as a root need no allowance.
    pub free_scouts: u8,
    /// Whether the next other scout that it sends needs none.
    pub has_gift: bool,
}

impl Marks {
    pub fn new(member: Member) -> Self {
        let Member { id, is_sink } = member;
        Self {
            id,
            is_sink,
            alert_until: 0,
            eager_until: 0,
            wanted_until: 0,
            awaited: None,
            full_outputs: BTreeSet::new(),
            cycle: 0,
            free_scouts: FREE_SCOUTS,
            has_gift: false,
        }
    }
}

/// Messages and findings that have yet to be delivered.
pub(crate) struct Post {
    pub slot: Slot,
    pub epoch: Epoch,
    pub inbox: VecDeque<Body>,
    /// Messages of epochs whose news has yet to come.
    early: Vec<Message>,
    outbox: BTreeMap<Slot, Vec<Body>>,
    pub findings: Vec<Finding>,
    counter: u32,
}

impl Post {
    pub fn new(slot: Slot) -> Self {
        let (inbox, early, outbox, findings) = Default::default();
        Self { slot, epoch: 0, inbox, early, outbox, findings, counter: 0 }
    }

    pub fn receive(&mut self, message: Message) {
        match message.epoch.cmp(&self.epoch) {
            Ordering::Less if !Planted::AnyProbes.is_on() => {
                self.inbox.extend(message.bodies.into_iter().filter(Body::outlasts_its_epoch))
            }
            Ordering::Less | Ordering::Equal => self.inbox.extend(message.bodies),
            Ordering::Greater => self.early.push(message),
        }
    }

    pub fn enter(&mut self, epoch: Epoch) {
        assert!(epoch > self.epoch, "an epoch begins once");
        self.epoch = epoch;
        self.inbox.retain(Body::outlasts_its_epoch);
        self.inbox.push_front(Body::Restart);
        std::mem::take(&mut self.early).into_iter().for_each(|message| self.receive(message));
    }

    /// A number that no other call gives, in any shard. The process must be one of this shard's.
    pub fn unique(&mut self, process: ProcessId) -> u64 {
        self.counter = self.counter.wrapping_add(1);
        u64::from(process) << 32 | u64::from(self.counter)
    }

    pub fn send(&mut self, slot: Slot, body: Body) {
        if slot == self.slot {
            self.inbox.push_back(body);
        } else {
            self.outbox.entry(slot).or_default().push(body);
        }
    }

    /// Makes one message for each shard, and pays for those that search.
    pub fn take_messages(&mut self, allowance: &mut Allowance) -> Vec<(Slot, Message)> {
        let mut messages = vec![];
        for (slot, bodies) in std::mem::take(&mut self.outbox) {
            let message = Message { epoch: self.epoch, bodies };
            let probes = message.probes();
            if probes > 0 && slot.worker != self.slot.worker {
                allowance.spend_message(probes);
            }
            messages.push((slot, message));
        }
        messages
    }
}

pub(crate) struct Context<'a, S> {
    pub now: Time,
    pub shard: &'a mut S,
    pub marks: &'a mut [Marks],
    pub post: &'a mut Post,
    pub allowance: &'a mut Allowance,
}

impl<S: Waits> Context<'_, S> {
    pub fn marks(&mut self, process: Local) -> &mut Marks {
        &mut self.marks[process as usize]
    }

    pub fn id(&self, process: Local) -> ProcessId {
        self.marks[process as usize].id
    }

    pub fn address(&self, process: Local) -> Address {
        Address { slot: self.post.slot, index: process }
    }

    pub fn age(&self, since: Time) -> Time {
        self.now.saturating_sub(since)
    }

    pub fn report(&mut self, finding: Finding) {
        self.post.findings.push(finding);
    }

    /// The process's wait, if it is on a channel.
    pub fn blocked(&self, process: Local) -> Option<Blocked> {
        match self.shard.wait(process) {
            Wait::Channel(blocked) => Some(blocked),
            Wait::Outside(..) => None,
        }
    }

    /// Starts a probe at a process of any shard.
    pub fn visit(&mut self, process: Address, probe: Probe) {
        self.post.send(process.slot, Body::Visit(process.index, probe));
    }

    /// Sends a probe along a wait whose channel leads to this other shard.
    pub fn cross(&mut self, slot: Slot, blocked: &Blocked, probe: Probe) {
        self.post.send(slot, Body::Cross(blocked.channel, blocked.evidence, probe));
    }

    /// Whether a sink still waits for this process's next write.
    pub fn is_awaited(&self, process: Local) -> bool {
        self.marks[process as usize].awaited.is_some_and(|(channel, wanted)| {
            self.shard.judge(channel, Evidence::Read { wanted }) == Judgement::Holds(process)
        })
    }

    /// How long the reader has taken nothing from this shard's end of a channel.
    pub fn unmoved(&self, queue: &QueueState) -> Time {
        queue.read_at.map_or(0, |at| self.age(at))
    }

    /// Describes a wait. If it is a write to another shard, [`Self::add_far_side`] completes it there.
    pub fn hop(&mut self, process: Local, blocked: &Blocked) -> Hop {
        let queue = self.shard.queue(blocked.channel);
        let full = blocked.is_write().then(|| {
            let Overfull { excess, since, .. } =
                self.shard.overfull(blocked.channel).expect("a blocked writer has overfilled its queue");
            Box::new(Full {
                near: self.side(&queue),
                far: None,
                writer: process,
                evidence: blocked.evidence,
                excess,
                seen_at: self.now,
                written: queue.written,
                written_beside: self.note_full_output(process, blocked),
                consumed: queue.consumed,
                unmoved: if matches!(blocked.peer, Peer::Here(_)) { self.unmoved(&queue) } else { 0 },
                waited: self.age(since),
            })
        });
        Hop {
            process: self.id(process),
            slot: self.post.slot,
            wait_number: blocked.number,
            age: self.age(blocked.since),
            channel: blocked.channel,
            position: queue.position,
            full,
        }
    }

    /// Returns the weight that the process has written to its other outputs that have been full.
    fn note_full_output(&mut self, process: Local, blocked: &Blocked) -> u64 {
        let outputs = &mut self.marks[process as usize].full_outputs;
        if blocked.is_root && outputs.len() < MOST_FULL_OUTPUTS {
            outputs.insert(blocked.channel);
        }
        let others = outputs.iter().filter(|&&output| output != blocked.channel);
        others.map(|&output| self.shard.queue(output).written).sum()
    }

    pub fn add_far_side(&self, hop: &mut Hop) {
        if let Some(full) = &mut hop.full {
            let queue = self.shard.queue(hop.channel);
            full.far = Some(self.side(&queue));
            (full.consumed, full.unmoved) = (queue.consumed, self.unmoved(&queue));
        }
    }

    fn side(&self, queue: &QueueState) -> Side {
        Side {
            slot: self.post.slot,
            share: queue.share,
            fill: queue.fill,
            room: queue.room,
            has_lent: queue.has_lent,
            disk: queue.disk,
        }
    }
}

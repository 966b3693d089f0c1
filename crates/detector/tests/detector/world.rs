//! A toy cluster for the detector alone. Tokens are only counted, and a process repeats a list of steps.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use kahn_detector::*;
use kahn_network::placement::Slot;
use kahn_network::{ChannelId, ProcessId};
use kahn_protocol::directive::Prediction;
use kahn_protocol::finding::{Activity, Evidence, Finding, Grew};
use kahn_protocol::lives::Epoch;
use kahn_protocol::time::{MICROSECOND, NEVER, SECOND, Time};

const LATENCY: Time = 100 * MICROSECOND;

#[derive(Clone, Copy, Debug)]
pub enum Step {
    /// So many tokens, one at a time.
    Read(ChannelId, u64),
    Write(ChannelId, u64),
    /// Does something else for this long.
    Pause(Activity, Time),
}

#[derive(Clone, Copy)]
enum State {
    Ready,
    Reading(ChannelId),
    Writing(ChannelId),
    Paused(Activity),
}

struct Process {
    worker: u32,
    local: Local,
    /// Taken once, and then `steps` over and over.
    prelude: Vec<Step>,
    steps: Vec<Step>,
    next: usize,
    done: u64,
    outputs: u32,
    state: State,
    number: u32,
    since: Time,
}

#[derive(Default)]
pub struct Channel {
    writer: ProcessId,
    reader: ProcessId,
    pub written: u64,
    pub read: u64,
    pub capacity: u64,
    read_at: Time,
    pub on_cycle: bool,
    /// Its tokens reach the reader only when a probe asks for them.
    pub holds_back: bool,
    delivered: u64,
}

/// What the detectors have cost.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cost {
    pub looks: u64,
    pub messages: u64,
    pub bytes: u64,
    pub longest_message: u64,
}

#[derive(Default)]
pub struct World {
    pub now: Time,
    processes: Vec<Process>,
    pub channels: Vec<Channel>,
    members: Vec<Vec<ProcessId>>,
    ready: Vec<ProcessId>,
    timers: BTreeSet<(Time, ProcessId)>,
    /// In order of arrival, each with its receiver.
    wires: BTreeMap<(Time, u64), (u32, Message)>,
    /// By worker: the epoch with which its detector began.
    lives: BTreeMap<u32, Epoch>,
    detectors: Vec<Detector>,
    /// How many more tokens' worth of memory the workers have between them.
    pub room: u64,
    /// A worker that hears nothing.
    pub deaf: Option<u32>,
    pub findings: Vec<(Time, Finding)>,
    pub cost: Cost,
    looks: Cell<u64>,
}

impl World {
    pub fn new() -> Self {
        Self { room: 1 << 40, ..Self::default() }
    }

    /// A channel that holds one token.
    pub fn channel(&mut self, on_cycle: bool) -> ChannelId {
        self.channels.push(Channel { capacity: 1, on_cycle, ..Channel::default() });
        self.channels.len() as ChannelId - 1
    }

    /// A process that writes nothing is a sink.
    pub fn process(&mut self, worker: u32, prelude: &[Step], steps: &[Step]) -> ProcessId {
        let (id, mut outputs) = (self.processes.len() as ProcessId, BTreeSet::new());
        for step in prelude.iter().chain(steps) {
            match *step {
                Step::Read(channel, _) => self.channels[channel as usize].reader = id,
                Step::Write(channel, _) => {
                    self.channels[channel as usize].writer = id;
                    outputs.insert(channel);
                }
                Step::Pause(..) => {}
            }
        }
        self.members.resize(self.members.len().max(worker as usize + 1), vec![]);
        let local = self.members[worker as usize].len() as Local;
        self.members[worker as usize].push(id);
        let (prelude, steps, outputs) = (prelude.to_vec(), steps.to_vec(), outputs.len() as u32);
        let (state, next, done, number, since) = (State::Ready, 0, 0, 0, 0);
        self.processes.push(Process {
            worker,
            local,
            prelude,
            steps,
            next,
            done,
            outputs,
            state,
            number,
            since,
        });
        self.ready.push(id);
        id
    }

    pub fn explain(&mut self, process: ProcessId, question: u64) {
        let Process { worker, local, .. } = self.processes[process as usize];
        self.detectors[worker as usize].explain(local, question);
    }

    /// Tells every shard that the full queues on cycles need this capacity.
    pub fn predict(&mut self, capacity: u64) {
        for detector in &mut self.detectors {
            detector.predict(Prediction { class: 0, capacity, cycle: vec![] });
        }
    }

    pub fn growths(&self) -> Vec<(Time, &Grew)> {
        let mut growths = vec![];
        for (at, finding) in &self.findings {
            if let Finding::Grew(grown) = finding {
                growths.extend(grown.iter().map(|grew| (*at, grew)));
            }
        }
        growths
    }

    pub fn epoch(&self) -> Epoch {
        self.lives.values().copied().max().unwrap_or(0)
    }

    /// Gives a worker a new detector, which gets nothing that was meant for the old. The other workers hear of that in
    /// this order, each so long after the last.
    pub fn begin_epoch(&mut self, worker: u32, news: &[(u32, Time)]) {
        let epoch = self.epoch() + 1;
        self.lives.insert(worker, epoch);
        self.detectors[worker as usize] = self.new_detector(worker as usize);
        self.detectors[worker as usize].enter(epoch);
        for (local, &id) in (0..).zip(&self.members[worker as usize]) {
            if let Wait::Channel(blocked) = self.wait(id) {
                self.detectors[worker as usize].note_wait(local, &blocked);
            }
        }
        for &(other, delay) in news.iter().filter(|(other, _)| *other != worker) {
            self.run_until(self.now + delay);
            self.detectors[other as usize].enter(epoch);
        }
    }

    fn new_detector(&self, worker: usize) -> Detector {
        let member = |&id: &ProcessId| Member { id, is_sink: self.processes[id as usize].outputs == 0 };
        Detector::new(slot(worker as u32), &Vec::from_iter(self.members[worker].iter().map(member)))
    }

    pub fn run_until(&mut self, end: Time) {
        for worker in self.detectors.len()..self.members.len() {
            self.detectors.push(self.new_detector(worker));
        }
        loop {
            while let Some(process) = self.ready.pop() {
                self.run(process);
            }
            let alarms = self.detectors.iter().map(Detector::next_alarm);
            let others =
                [self.timers.first().map(|timer| timer.0), self.wires.keys().next().map(|key| key.0)];
            let review = (self.now + 1).next_multiple_of(SECOND);
            self.now =
                alarms.chain(others.into_iter().flatten()).fold(review, Time::min).clamp(self.now, end);
            if self.now == end {
                self.cost.looks = self.looks.get();
                return;
            }
            if self.now == review {
                self.detectors.iter_mut().for_each(Detector::review);
            }
            while let Some(&(_, process)) = self.timers.first().filter(|timer| timer.0 <= self.now) {
                self.timers.pop_first();
                self.wake(process);
            }
            while let Some(wire) = self.wires.first_entry().filter(|wire| wire.key().0 <= self.now) {
                let (worker, message) = wire.remove();
                if self.deaf != Some(worker) && self.lives.get(&worker) <= Some(&message.epoch) {
                    self.detectors[worker as usize].receive(message);
                }
            }
            (0..self.detectors.len() as u32).for_each(|worker| self.attend(worker));
        }
    }

    fn attend(&mut self, worker: u32) {
        if self.detectors[worker as usize].next_alarm() > self.now {
            return;
        }
        let (now, mut detectors) = (self.now, std::mem::take(&mut self.detectors));
        let detector = &mut detectors[worker as usize];
        // No work is done, so the allowance is soon spent.
        let output = detector.attend(now, Work::default(), &mut Shard { world: self, worker });
        self.findings
            .extend(output.findings.into_iter().chain(detector.take_growths(now)).map(|found| (now, found)));
        self.detectors = detectors;
        for (to, message) in output.messages {
            let bytes = postcard::to_stdvec(&message).unwrap();
            self.cost.messages += 1;
            self.cost.bytes += bytes.len() as u64;
            self.cost.longest_message = self.cost.longest_message.max(bytes.len() as u64);
            self.wires.insert(
                (now + LATENCY, self.cost.messages),
                (to.worker, postcard::from_bytes(&bytes).unwrap()),
            );
        }
    }

    fn wake(&mut self, id: ProcessId) {
        let process = &mut self.processes[id as usize];
        (process.state, process.since) = (State::Ready, self.now);
        self.ready.push(id);
    }

    /// Wakes whichever end of a channel need wait no longer.
    fn settle(&mut self, id: ChannelId) {
        let Channel { writer, reader, written, read, capacity, delivered, .. } = self.channels[id as usize];
        if matches!(self.processes[reader as usize].state, State::Reading(on) if on == id && delivered > read)
        {
            self.wake(reader);
        }
        if matches!(self.processes[writer as usize].state, State::Writing(on) if on == id && written - read <= capacity)
        {
            self.wake(writer);
        }
    }

    fn run(&mut self, id: ProcessId) {
        let state = loop {
            let process = &mut self.processes[id as usize];
            let step = match process.next.checked_sub(process.prelude.len()) {
                Some(next) => process.steps[next % process.steps.len()],
                None => process.prelude[process.next],
            };
            match step {
                Step::Read(_, count) | Step::Write(_, count) if process.done == count => {
                    (process.next, process.done) = (process.next + 1, 0);
                }
                Step::Read(on, _) => {
                    let channel = &mut self.channels[on as usize];
                    if channel.delivered == channel.read {
                        break State::Reading(on);
                    }
                    (channel.read, channel.read_at, process.done) =
                        (channel.read + 1, self.now, process.done + 1);
                    self.settle(on);
                }
                Step::Write(on, _) => {
                    let channel = &mut self.channels[on as usize];
                    (channel.written, process.done) = (channel.written + 1, process.done + 1);
                    if !channel.holds_back {
                        channel.delivered = channel.written;
                    }
                    let is_overfull = channel.written - channel.read > channel.capacity;
                    self.settle(on);
                    if is_overfull {
                        break State::Writing(on);
                    }
                }
                Step::Pause(activity, time) => {
                    process.next += 1;
                    if time != NEVER {
                        self.timers.insert((self.now + time, id));
                    }
                    break State::Paused(activity);
                }
            }
        };
        let process = &mut self.processes[id as usize];
        (process.state, process.since, process.number) = (state, self.now, process.number + 1);
        let (worker, local) = (process.worker, process.local);
        if let Wait::Channel(blocked) = self.wait(id) {
            self.detectors[worker as usize].note_wait(local, &blocked);
        }
    }

    fn wait(&self, id: ProcessId) -> Wait {
        let Process { worker, state, number, since, outputs, .. } = self.processes[id as usize];
        let (channel, is_write) = match state {
            State::Ready => return Wait::Outside(Activity::Running, since),
            State::Paused(activity) => return Wait::Outside(activity, since),
            State::Reading(channel) => (channel, false),
            State::Writing(channel) => (channel, true),
        };
        let Channel { writer, reader, written, read, on_cycle, .. } = self.channels[channel as usize];
        let (evidence, other) = match is_write {
            true => (Evidence::Write { sent: written, next_weight: 1 }, &self.processes[reader as usize]),
            false => (Evidence::Read { wanted: read + 1 }, &self.processes[writer as usize]),
        };
        let peer =
            if other.worker == worker { Peer::Here(other.local) } else { Peer::There(slot(other.worker)) };
        let is_root = is_write && outputs > 1;
        Wait::Channel(Blocked { channel, evidence, number, since, peer, on_cycle, is_root, class: 0 })
    }
}

fn slot(worker: u32) -> Slot {
    Slot { worker, thread: 0 }
}

/// One worker's view. A channel's tokens and capacity are all at its writer's end.
struct Shard<'a> {
    world: &'a mut World,
    worker: u32,
}

impl Shard<'_> {
    fn is_here(&self, process: ProcessId) -> bool {
        self.world.processes[process as usize].worker == self.worker
    }
}

impl Waits for Shard<'_> {
    fn wait(&self, process: Local) -> Wait {
        self.world.looks.update(|looks| looks + 1);
        self.world.wait(self.world.members[self.worker as usize][process as usize])
    }

    fn judge(&self, channel: ChannelId, evidence: Evidence) -> Judgement {
        let Channel { writer, reader, written, read, capacity, delivered, .. } =
            self.world.channels[channel as usize];
        let (holds, process) = match evidence {
            Evidence::Read { wanted } => (written < wanted, writer),
            Evidence::Write { sent, .. } => (delivered == sent && written - read > capacity, reader),
        };
        assert!(self.is_here(process), "a wait is judged at its far end");
        if holds {
            Judgement::Holds(self.world.processes[process as usize].local)
        } else {
            Judgement::InFlight
        }
    }

    fn queue(&self, channel: ChannelId) -> QueueState {
        let Channel { writer, reader, written, read, capacity, read_at, .. } =
            self.world.channels[channel as usize];
        let read_at = self.is_here(reader).then_some(read_at);
        let state =
            QueueState { position: written, written, consumed: read, read_at, ..QueueState::default() };
        match self.is_here(writer) {
            true => QueueState { share: capacity, fill: written - read, room: self.world.room, ..state },
            false => state,
        }
    }

    fn written(&self, _class: u32) -> Vec<ChannelId> {
        let ids = (0..).zip(&self.world.channels);
        ids.filter(|(_, channel)| channel.on_cycle && self.is_here(channel.writer))
            .map(|(id, _)| id)
            .collect()
    }

    fn overfull(&self, channel: ChannelId) -> Option<Overfull> {
        let Channel { writer, written, read, capacity, .. } = self.world.channels[channel as usize];
        let since = self.world.processes[writer as usize].since;
        (written - read > capacity).then_some(Overfull { excess: 1, far: None, since })
    }
}

impl Queues for Shard<'_> {
    fn flush(&mut self, id: ChannelId) {
        let channel = &mut self.world.channels[id as usize];
        channel.delivered = channel.written;
        self.world.settle(id);
    }

    fn grow(&mut self, id: ChannelId, need: Need) -> Option<u64> {
        let Channel { writer, capacity, .. } = self.world.channels[id as usize];
        let share = need.least + 3 * need.backlog;
        self.world.room =
            self.world.room.checked_sub(share.saturating_sub(capacity)).filter(|_| self.is_here(writer))?;
        self.world.channels[id as usize].capacity = share;
        self.world.settle(id);
        Some(share)
    }

    fn grow_as_predicted(&mut self, id: ChannelId, _least: u64, wish: u64) -> Option<u64> {
        self.world.channels[id as usize].capacity = wish;
        self.world.settle(id);
        Some(wish)
    }
}

//! One start of a worker: its node, and the carrying out of what that asks for.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;

use kahn_core::io::{Action, Input, Link, Ticket};
use kahn_core::{Node, NodeConfig};
use kahn_protocol::budget::Budget;
use kahn_protocol::control::{Control, Timings};
use kahn_protocol::floors::FloorId;
use kahn_protocol::ledger::RunId;
use kahn_protocol::lives::Tenure;
use kahn_protocol::load::CoreTime;
use kahn_protocol::plan::Contact;
use kahn_protocol::time::{MICROSECOND, Moment, NEVER, SECOND, Time};
use kahn_shard::{Order, Report};

use super::lane::{Lane, Mail};
use super::{Event, World};
use crate::calm::Reach;
use crate::faults::Occasion;
use crate::kinds::{METER, REGISTRY};

const UNIX_AT_START: f64 = 1.8e9;

pub(super) struct Worker {
    pub machine: usize,
    pub contact: Contact,
    pub budget: Arc<Budget>,
    pub node: Node,
    pub lanes: Vec<Lane>,
    pub disk: super::disk::Disk,
    /// Its monotonic clock starts then.
    pub born: Time,
    pub paused_until: Time,
    /// Set once it is asked to leave: how long its machine then stays out.
    pub absence: Option<Time>,
    /// The connection and its side.
    pub links: BTreeMap<Link, (usize, usize)>,
    /// The connections for shards' messages.
    pub peers: BTreeMap<Contact, usize>,
    pub tickets: BTreeSet<Ticket>,
    /// The shards that it has had.
    own_floors: BTreeSet<FloorId>,
    runs: BTreeMap<Tenure, Arc<[Contact]>>,
    inbox: Vec<Input>,
    /// Events for other times are stale.
    wake_at: Time,
}

impl Worker {
    pub fn has_run(&self, run: RunId) -> bool {
        self.runs.keys().any(|tenure| tenure.run == run)
    }

    /// Kept tokens are paid for, from a budget that is not overdrawn for them.
    pub fn audit_memory(&self) {
        let (kept, charged) = (self.lanes.iter().map(Lane::kept_bytes).sum::<u64>(), self.budget.floors());
        assert!(
            kept <= charged.min(self.budget.limit() / 2),
            "{kept} bytes are kept, and {charged} paid for"
        );
        assert!(charged <= self.budget.limit() - self.budget.room(), "floors lie outside the budget");
    }

    pub fn has_shards(&self) -> bool {
        !self.runs.is_empty()
    }
}

impl World<'_> {
    pub(super) fn boot(&mut self, machine: usize) {
        if self.machines[machine].worker.is_some() {
            return;
        }
        let (index, hardware) = (self.workers.len(), self.machines[machine].hardware);
        // Half of all workers take over the address of the one before.
        let port = if self.random.bool() { 7000 } else { 7001 + index as u16 };
        let contact = Contact {
            id: self.random.u64(1..),
            address: SocketAddr::from(([10, 0, (machine >> 8) as u8, machine as u8], port)),
        };
        trace!(self.trace, self.now, "w{index} starts as {contact:?}");
        let budget = Arc::new(Budget::new(hardware.memory, hardware.staging));
        budget.disk.offer(hardware.disk, false);
        let config = NodeConfig {
            only_job: None,
            contact,
            domain: hardware.domain.map(|domain| domain.to_string()),
            threads: hardware.threads,
            budget: budget.clone(),
            registry: REGISTRY.clone(),
            // Placement may believe anything of a machine.
            timings: Timings {
                model: machine.to_string(),
                plain: if hardware.is_as_timed { 1.0 } else { 1.0 + (contact.id % 3) as f64 },
                sustained: (contact.id.is_multiple_of(5) && !hardware.is_as_timed).then_some(4.0),
                kinds: BTreeMap::new(),
            },
        };
        let mut node = Node::new(config, self.moment(machine, self.now));
        if self.weather.moves_plainly {
            node.move_plainly();
        }
        if self.weather.planning.is_some() {
            node.plan_all_beside();
        }
        self.worker_ids.push(contact.id);
        self.workers.push(Some(Box::new(Worker {
            machine,
            contact,
            budget,
            node,
            lanes: (0..hardware.threads).map(|_| Lane::new()).collect(),
            disk: Default::default(),
            born: self.now,
            paused_until: 0,
            absence: None,
            links: BTreeMap::new(),
            peers: BTreeMap::new(),
            tickets: BTreeSet::new(),
            own_floors: BTreeSet::new(),
            runs: BTreeMap::new(),
            inbox: vec![],
            wake_at: NEVER,
        })));
        self.machines[machine].worker = Some(index);
        self.wake_node(index, self.now);
    }

    pub(super) fn kill(&mut self, machine: usize) {
        let Some(index) = self.machines[machine].worker.take() else { return };
        trace!(self.trace, self.now, "w{index} dies");
        self.deaths.insert(index, self.now);
        let worker = self.workers[index].take().expect("a machine's worker is alive");
        worker.lanes.iter().flat_map(Lane::runs).for_each(|run| self.halt(run, index));
        for &Tenure { run, .. } in worker.runs.keys().filter(|_| worker.node.is_leader()) {
            self.availability.note_seated_leaders_death(self.job_of(run), worker.contact.address);
        }
        self.close_sockets(index);
    }

    pub(super) fn worker(&mut self, index: usize) -> &mut Worker {
        self.workers[index].as_mut().expect("the worker is alive")
    }

    pub(super) fn moment(&self, machine: usize, born: Time) -> Moment {
        let unix = UNIX_AT_START + self.now as f64 / SECOND as f64 + self.machines[machine].skew;
        Moment { now: self.now - born, unix }
    }

    pub(super) fn give(&mut self, index: usize, input: Input) {
        let Some(worker) = &mut self.workers[index] else { return };
        // It only waits for the next heartbeat.
        if matches!(input, Input::Report(.., Report::Glance(_))) {
            return worker.inbox.push(input);
        }
        worker.inbox.push(input);
        let delay = self.random.u64(..100 * MICROSECOND);
        self.wake_node(index, self.now + delay);
    }

    pub(super) fn wake_node(&mut self, index: usize, time: Time) {
        let time = time.max(self.now).max(self.worker(index).paused_until);
        if time < self.worker(index).wake_at {
            self.worker(index).wake_at = time;
            self.schedule(time, Event::Node { worker: index });
        }
    }

    pub(super) fn step_node(&mut self, index: usize) {
        let now = self.now;
        let Some(worker) = self.workers[index].as_mut().filter(|worker| worker.wake_at == now) else {
            return;
        };
        worker.wake_at = NEVER;
        if now < worker.paused_until {
            return self.wake_node(index, now);
        }
        let (machine, born) = (worker.machine, worker.born);
        let (moment, trace) = (self.moment(machine, born), self.trace);
        let withheld = self.weather.is_withheld.then(|| 1.0 - self.weather.speed(machine, now) as f32);
        let worker = self.worker(index);
        if let Some(withheld) = withheld {
            worker.node.handle(moment, Input::Cores(CoreTime { running: 0.0, queued: 0.0, withheld }));
        }
        let (mut wanted, mut copies, was_leader) = (0, vec![], worker.node.is_leader());
        for input in worker.inbox.drain(..) {
            if let Input::Report(_, _, Report::ShortOfMemory { needs_floors: true, .. }) = input {
                wanted = u64::MAX;
            }
            let is_wanted = match &input {
                Input::Answer(ticket, _) => worker.tickets.remove(ticket),
                Input::Received(link, _) => worker.links.contains_key(link),
                Input::Closed { link, .. } => worker.links.remove(link).is_some(),
                _ => true,
            };
            if is_wanted {
                trace!(trace, now, "w{index} gets {:.600}", format!("{input:?}"));
                let is_transfer = matches!(input, Input::Received(_, Control::Transfer(_)));
                worker.node.handle(moment, input);
                if is_transfer {
                    copies.extend(worker.node.floors().filter(|(id, _)| !worker.own_floors.contains(id)));
                }
            }
        }
        let due = worker.node.advance(moment);
        let awaited = worker.node.awaited_memory();
        self.note_room(index, wanted, awaited);
        copies.into_iter().for_each(|(id, height)| self.checker(id.run).note_copy(id, height));
        while let Some(action) = self.worker(index).node.action() {
            trace!(trace, now, "w{index} does {:.300}", format!("{action:?}"));
            self.carry_out(index, action);
            if self.workers[index].is_none() {
                return;
            }
        }
        let (spell, length) = self.weather.slow_takeovers.clone();
        if spell.contains(&now) && !was_leader && self.worker(index).node.is_leader() {
            self.worker(index).paused_until = now + length;
            self.availability.note_delay();
            self.tally.add("slow takeovers", 1);
        }
        self.wake_node(index, due.saturating_add(born).max(now + MICROSECOND));
    }

    fn note_room(&mut self, index: usize, wanted: u64, awaited: u64) {
        let budget = &self.workers[index].as_ref().expect("the worker is alive").budget;
        self.checkers.iter_mut().for_each(|checker| checker.note_room(self.now, budget, wanted, awaited));
    }

    fn carry_out(&mut self, index: usize, action: Action) {
        match action {
            Action::Request(ticket, request) => self.request(index, ticket, request),
            Action::Cancel(ticket) => drop(self.worker(index).tickets.remove(&ticket)),
            // A bucket's put ends at once, and may still arrive. A directory's runs to its end.
            Action::Abort(ticket) if ticket.is_multiple_of(2) => {}
            Action::Abort(ticket) => {
                let input = Box::new(Input::Answer(ticket, Err("aborted".into())));
                self.schedule(self.now, Event::Give { worker: index, input });
            }
            Action::Dial(link, to) => self.dial(index, link, to),
            Action::Send(super::watching::WATCHER, answer) => self.take_answer(answer),
            Action::Send(link, message) => self.send_control(index, link, message),
            Action::HangUp(link) => self.hang_up(index, link),
            Action::StartRun(run, workers) => drop(self.worker(index).runs.insert(run, workers.into())),
            Action::Warm(workers) => {
                let own = self.worker(index).contact;
                workers.into_iter().filter(|&to| to != own).for_each(|to| _ = self.connection_to(index, to));
            }
            Action::StartShard(tenure @ Tenure { run, .. }, seed) => {
                self.occasion(Occasion::Start, Some(index));
                self.worker(index).own_floors.insert(FloorId {
                    run,
                    slot: seed.plan.slot,
                    life: seed.plan.life,
                });
                let onto_disk = seed.plan.ends.iter().filter(|end| end.restored_chunk > 0).count();
                self.tally.add("backlogs restored onto a disk", onto_disk as u64);
                let (thread, workers) = (seed.plan.slot.thread, self.worker(index).runs[&tenure].clone());
                self.post(index, thread, Mail::Start(tenure, Box::new(seed), workers));
            }
            Action::Order(tenure @ Tenure { run, .. }, thread, order) => {
                if let Order::Restore(_, piece, _) = &order {
                    let now = self.now;
                    self.checker(run).note_restoring(now);
                    self.checker(run).note_restored(run, piece);
                    self.occasion(Occasion::Restore, Some(index));
                } else if let Order::FloorKept(number) = order
                    && let Some(id) = self.worker(index).lanes[thread as usize].shard_of(tenure)
                {
                    let has_keeper = self.worker(index).node.keepers().all(|it| it != (tenure, None));
                    self.checker(run).allow_release(id, number, has_keeper);
                } else if let Order::SaveAgain { from, .. } = &order {
                    self.tally.add("queues told to save tokens again", from.len() as u64);
                }
                self.post(index, thread, Mail::Order(tenure, order));
            }
            Action::Save(run, thread, mut saving) => {
                // A sink's attempt takes its time here, and not on a lane.
                let earlier = METER.with_borrow_mut(|meter| std::mem::take(&mut meter.spent));
                saving.save();
                let took = METER.with_borrow_mut(|meter| std::mem::replace(&mut meter.spent, earlier));
                self.tally.add("large states saved", 1);
                let (time, mail) = (
                    self.now + took + self.random.u64(..2000 * MICROSECOND),
                    Mail::Order(run, Order::Saved(saving)),
                );
                self.schedule(time, Event::Post { worker: index, thread, mail: mail.into() });
            }
            Action::Split(run, mut split) => {
                split.split();
                let time = self.now + self.random.u64(..2000 * MICROSECOND);
                self.schedule(time, Event::Give { worker: index, input: Input::Split(run, split).into() });
            }
            Action::Beside(task) => {
                let length = self.weather.planning.clone().map_or(0, |lengths| self.random.u64(lengths));
                self.tally.add("tasks beside a leader", 1);
                self.schedule(self.now + length, Event::Task { worker: index, task });
            }
            Action::Exit => {
                let Worker { machine, absence, .. } = *self.worker(index);
                let until = self.now + absence.expect("only a worker that was asked to leave exits");
                self.tally.add("drains completed", 1);
                self.mishaps.calm.disturb(Reach::Log, until);
                self.restart(machine, until);
            }
            Action::StopRun(run) => {
                self.worker(index).runs.remove(&run);
                for thread in 0..self.worker(index).lanes.len() as u32 {
                    self.post(index, thread, Mail::Stop(run));
                }
            }
        }
    }
}

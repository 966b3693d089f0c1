//! Machines, their disks, the network and the log.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use fastrand::Rng;
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, sleep_until};

use super::drafts::{Decisions, Drafted};
use super::links::{Link, Offered};
use super::{FIRST_BLOCK, RATE, STATIONS, milliseconds};
use crate::assembler::Statement;
use crate::block::blocks;
use crate::holder::ENTRY_BYTES;
use crate::message::Purpose;
use crate::planted::{Bug, PLANTED, planted};
use crate::{
    Block, Claim, Cluster, Drops, Epoch, Holder, Label, Listener, Notice, Place, Plan, Reply, Request, Sign,
    Station, World,
};

/// Where the job runs and the log is. No fault strikes it.
pub const APART: usize = 40;
pub const LARGE_DISK: u64 = u64::MAX / 2;
pub const LEASE: Duration = Duration::from_secs(2);
const BATCHES_PER_SEGMENT: u32 = 16;

#[derive(Clone)]
pub struct Stored {
    pub label: Label,
    place: Place,
    pub bytes: Bytes,
    synced_at: Instant,
}

pub struct Life {
    pub holder: Arc<Holder<Node>>,
    pub listener: Listener,
    tasks: Vec<AbortHandle>,
}

#[derive(Default)]
pub struct Machine {
    pub life: Option<Life>,
    pub process: u64,
    pub is_gone: bool,
    pub disk: BTreeMap<(u32, u32), Stored>,
    pub disk_id: u64,
    pub batches: u32,
    pub capacity: u64,
    /// If its disk is small: how much room that had left after each write. It is negative if it had passed its size.
    pub rooms: BTreeMap<Instant, i64>,
    /// The versions of blocks that it has taken since its room was last above zero, and the most that those have been.
    pub excess: (u64, u64),
    /// While it is down, calls get no answer, and not even a refusal.
    pub is_silent: bool,
    pub sync_time: Duration,
    /// What drafts may take of its memory, if that is short.
    pub memory: Option<u64>,
    /// When the last write that is done began.
    pub synced_from: Option<Instant>,
    /// When the last write that has begun is done.
    pub busy_until: Option<Instant>,
    /// What its messages to and from others take beyond the usual.
    pub delay: Duration,
    /// In and out.
    pub links: [Link; 2],
    pub lateness: Duration,
    pub loss: f64,
    /// Until when no packet reaches it.
    pub deaf_until: Option<Instant>,
    pub dropped_draft: bool,
    /// Whether it can open no connection to other machines, though they can to it.
    pub cannot_call: bool,
    /// Whether a firewall refuses all connections between it and other machines. It still reaches the log.
    pub is_walled_off: bool,
    /// A fault: no new plan reaches it, so it learns nothing of what jobs keep. Every check still holds for it.
    pub has_old_plan: bool,
    /// Whether the map has dropped it. Antennas may still send to it.
    pub is_unmapped: bool,
    /// How many blocks its date is behind the others'.
    pub date_lag: u64,
    pub sign: Sign,
    /// The blocks in whose time it was down.
    pub lifeless: BTreeSet<Block>,
}

impl Machine {
    fn note_room(&mut self, versions: usize) {
        if self.capacity < LARGE_DISK {
            let used: u64 = self.disk.values().map(|it| it.bytes.len() as u64 + ENTRY_BYTES).sum();
            self.rooms.insert(Instant::now(), self.capacity as i64 - used as i64);
            let excess = if used > self.capacity { self.excess.0 + versions as u64 } else { 0 };
            self.excess = (excess, excess.max(self.excess.1));
        }
    }
}

/// May strike a machine, at these odds, at a moment at which a fault does the most harm.
pub type Trigger = fn(&Sim, usize, u16);

pub struct State {
    pub random: Rng,
    pub machines: Vec<Machine>,
    pub listeners: BTreeMap<Station, Vec<usize>>,
    pub dropped: BTreeMap<Station, BTreeMap<SocketAddr, Block>>,
    pub statements: BTreeMap<Station, Statement>,
    pub domains: Arc<kahn_retry::Domains>,
    pub logs: BTreeMap<Station, Vec<Epoch>>,
    /// Until when a pair cannot talk.
    pub cuts: BTreeMap<(usize, usize), Instant>,
    /// The chance that a message is seconds late.
    pub straggling: f64,
    /// Whether frames can be late, or differ between listeners.
    pub has_odd_frames: bool,
    /// When all antennas are silent.
    pub silence: Range<Block>,
    /// How far each antenna's clock is ahead, unless it is off.
    pub ahead: [Option<Duration>; STATIONS],
    /// How many blocks the holders' date is ahead.
    pub date_error: u64,
    /// Whether a sender at a lower address gives other samples as station 0.
    pub has_impostor: bool,
    pub trigger: Option<Trigger>,
    /// The machines that may still be destroyed, or get an old disk.
    pub allowance: usize,
    pub marks: [Block; STATIONS],
    pub keep: Block,
    /// What other jobs keep.
    pub claims: Vec<Claim>,
    /// The job's checkpoint is this many blocks behind what it has read, as one with older snapshots is.
    pub checkpoint_lag: u64,
    pub dusk: Instant,
    /// How far the job has read.
    pub read: [Block; STATIONS],
    /// Each draft that a machine took.
    pub drafted: BTreeMap<(Station, Block), Vec<Drafted>>,
    pub decisions: Decisions,
    /// Which machines heard something of a block, whether or not they could keep it.
    pub heard: BTreeSet<(Station, Block, usize)>,
    /// How far each machine, in any of its lives, has refused frames as too late.
    pub closed: BTreeMap<(usize, Station), Block>,
    /// Why holders have said that nothing is released.
    pub stalls: BTreeSet<String>,
    /// Which listeners of which stations the holders have given up by themselves, and when.
    pub given_up: Vec<(Station, usize, Instant)>,
    /// The samples that have been sent along with seals.
    pub supplied_bytes: u64,
    pub offered: Offered,
    /// The positions of the frames that have reached a listener, if a drill wants them.
    pub arrived: Option<BTreeSet<(Station, u64)>>,
}

#[derive(Clone)]
pub struct Sim(pub Arc<Mutex<State>>);

pub fn address(machine: usize) -> SocketAddr {
    ([10, 0, 0, machine as u8], 1).into()
}

pub fn machine_at(address: SocketAddr) -> usize {
    (0..APART).find(|&machine| self::address(machine) == address).unwrap()
}

impl State {
    pub fn date(&self) -> Block {
        self.date_at(Instant::now())
    }

    pub fn date_at(&self, at: Instant) -> Block {
        FIRST_BLOCK + blocks(at - self.dusk)
    }

    pub fn note_the_lifeless(&mut self) {
        let date = self.date();
        for machine in &mut self.machines {
            machine.lifeless.extend(machine.life.is_none().then_some(date));
        }
    }

    /// Prints what is known of a block.
    pub fn describe(&self, (station, block): (Station, Block)) {
        println!("listeners: {:?}", self.listeners[&station]);
        self.logs[&station].iter().for_each(|epoch| println!("{epoch:?}"));
        for (index, machine) in self.machines.iter().enumerate() {
            let lifeless = Vec::from_iter(machine.lifeless.range(block - 50..block + 100));
            println!(
                "machine {index}, with disk {}, lateness {:?} and loss {}, was lifeless at {lifeless:?}",
                machine.disk_id, machine.lateness, machine.loss
            );
            let labels = machine.disk.values().map(|stored| &stored.label);
            labels.filter(|it| (it.station, it.block) == (station, block)).for_each(|it| println!("{it:?}"));
        }
        println!("decided at {:?}", self.decided_at(station, block).map(|at| self.date_at(at)));
        self.drafted
            .range((station, block - 2)..(station, block + 3))
            .for_each(|drafts| println!("{drafts:?}"));
    }

    pub fn plan(&self) -> Plan {
        let is_mapped = |it: &usize| !self.machines[*it].is_unmapped;
        let addresses =
            |machines: &Vec<usize>| machines.iter().copied().filter(is_mapped).map(address).collect();
        let listeners =
            self.listeners.iter().map(|(&station, machines)| (station, addresses(machines))).collect();
        Plan {
            rate: RATE,
            listeners,
            dropped: self.dropped.clone(),
            statements: self.statements.clone(),
            machines: addresses(&(0..self.machines.len()).collect()),
            domains: self.domains.clone(),
            kept: self
                .claims
                .iter()
                .cloned()
                .chain([Claim { blocks: self.keep..Block::MAX, is_expendable: false }])
                .collect(),
            lease: LEASE,
            restored_at: 0,
        }
    }
}

impl Sim {
    pub fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }

    pub fn start(&self, index: usize) {
        let mut state = self.lock();
        if state.machines[index].life.is_some() || state.machines[index].is_gone {
            return;
        }
        let (plan, life) = (state.plan(), state.random.u64(..));
        let process = if planted(Bug::Named) { index as u64 } else { life };
        let machine = &state.machines[index];
        let found = Vec::from_iter(machine.disk.values().map(|stored| (stored.label.clone(), stored.place)));
        let mut listener = Listener::new(RATE, machine.lateness, 1 << 20);
        let heard = state.listeners.iter().filter(|(_, machines)| machines.contains(&index));
        listener.assembler.listen_to(heard.map(|(&station, _)| station));
        let node = Node {
            sim: self.clone(),
            index,
            capacity: machine.capacity,
            disk: machine.disk_id,
            first_draw: Some(process).into(),
        };
        let memory = machine.memory;
        drop(state);
        let mut holder = Holder::new(node, address(index), 1 << 24, plan, found);
        holder.memory = memory.unwrap_or(holder.memory);
        let holder = Arc::new(holder);
        listener.recall(&holder);
        let running = holder.clone();
        let tasks = vec![tokio::spawn(async move { running.run().await }).abort_handle()];
        let machine = &mut self.lock().machines[index];
        machine.batches = machine.batches.next_multiple_of(BATCHES_PER_SEGMENT);
        machine.process = process;
        machine.life = Some(Life { holder, listener, tasks });
    }

    /// Cuts the power, which loses any of the writes that are not synced.
    pub fn stop(&self, index: usize) {
        let state = &mut *self.lock();
        let State { machines, random, .. } = state;
        let machine = &mut machines[index];
        machine.life.take().into_iter().flat_map(|life| life.tasks).for_each(|task| task.abort());
        machine.disk.retain(|_, stored| stored.synced_at <= Instant::now() || random.bool());
        machine.is_silent = random.u8(..4) == 0;
        let disk = machine.disk_id;
        state.note_the_lifeless();
        state.note_lost_drafts(index, disk, false);
    }

    fn pull_trigger(&self, machine: usize, odds: u16) {
        let trigger = self.lock().trigger;
        trigger.into_iter().for_each(|trigger| trigger(self, machine, odds));
    }

    async fn travel(&self, from: usize, to: usize) {
        let arrival = {
            let state = &mut *self.lock();
            let straggles = from != to && state.random.f64() < state.straggling;
            let time =
                milliseconds(if straggles { state.random.u64(..2500) } else { state.random.u64(1..8) });
            let cut = state.cuts.get(&(from.min(to), from.max(to))).copied();
            let ends =
                [from, to].into_iter().filter(|_| from != to).filter_map(|end| state.machines.get(end));
            cut.unwrap_or(Instant::now()).max(Instant::now()) + time + ends.map(|end| end.delay).sum()
        };
        sleep_until(arrival).await;
    }

    async fn deliver(self, from: usize, to: usize, request: Request, caller: Weak<()>) -> Result<Reply> {
        self.lock().offered.calls += u64::from(from != to && from != APART);
        self.lock().decisions.note_request(&request);
        self.lock().note_lack_of_room(&request);
        self.carry(from, to, request.sample_bytes(), &caller).await.context("closed")?;
        self.travel(from, to).await;
        // A change that is held up here loses its race, and its copies land among the winner's blocks.
        if matches!(request, Request::Seal { purpose: Purpose::Tail, .. }) && self.lock().trigger.is_some() {
            let delay = self.lock().random.choice([0, 0, 1500, 6000]).unwrap();
            sleep(milliseconds(delay)).await;
        }
        let is_walled_off = |end| self.lock().machines.get(end).is_some_and(|it: &Machine| it.is_walled_off);
        if from != to && (is_walled_off(from) || is_walled_off(to)) {
            return Err(io::Error::from(io::ErrorKind::ConnectionRefused).into());
        }
        self.lock().supplied_bytes += request.sample_bytes() as u64;
        let is_decisive = matches!(request, Request::Seal { .. } | Request::Fence { .. });
        let answer = self.lock().machines[to].life.as_mut().map(|life| {
            let holder = life.holder.clone();
            let answer = tokio::spawn(async move { holder.answer(request).await });
            life.tasks.retain(|task| !task.is_finished());
            life.tasks.push(answer.abort_handle());
            answer
        });
        let reply = async {
            answer.ok_or(io::Error::from(io::ErrorKind::ConnectionRefused))?.await.ok().context("closed")
        }
        .await;
        if reply.is_err() && self.lock().machines[to].is_silent {
            sleep(Duration::from_secs(60)).await;
        } else if is_decisive {
            self.pull_trigger(to, 60);
        }
        let bytes = reply.iter().flatten().map(Reply::sample_bytes).sum();
        self.carry(to, from, bytes, &caller).await.context("closed")?;
        self.travel(to, from).await;
        reply?
    }
}

/// One machine's view.
pub struct Node {
    sim: Sim,
    index: usize,
    capacity: u64,
    disk: u64,
    first_draw: Mutex<Option<u64>>,
}

impl Node {
    pub fn apart(sim: &Sim) -> Self {
        Self { sim: sim.clone(), index: APART, capacity: 0, disk: 0, first_draw: None.into() }
    }
}

impl Cluster for Node {
    async fn call(&self, to: SocketAddr, request: Request) -> Result<Reply> {
        if to != address(self.index)
            && self.sim.lock().machines.get(self.index).is_some_and(|it| it.cannot_call)
        {
            std::future::pending().await
        }
        // A request arrives even if its sender has died or given up, unless a link has dropped some of it.
        let caller = Arc::new(());
        tokio::spawn(self.sim.clone().deliver(self.index, machine_at(to), request, Arc::downgrade(&caller)))
            .await?
    }

    async fn history(&self, station: Station) -> Result<Vec<Epoch>> {
        self.sim.lock().offered.calls += 1;
        self.sim.travel(self.index, APART).await;
        let history = self.sim.lock().logs.get(&station).cloned().unwrap_or_default();
        self.sim.travel(APART, self.index).await;
        Ok(history)
    }

    async fn amend(
        &self,
        station: Station,
        change: impl Fn(&mut Vec<Epoch>) + Send + Sync,
    ) -> Result<Vec<Epoch>> {
        self.sim.travel(self.index, APART).await;
        let (history, is_changed) = {
            let State { logs, machines, decisions, .. } = &mut *self.sim.lock();
            let log = logs.entry(station).or_default();
            let before = log.clone();
            change(log);
            decisions.note_log(station, &before, log);
            let stays = |it: &SocketAddr| log.last().is_some_and(|last| last.addresses().contains(it));
            let left = before.last().into_iter().flat_map(Epoch::addresses).filter(|it| !stays(it));
            for machine in left.filter(|_| planted(Bug::KeepOnLeaving)).map(machine_at) {
                machines[machine].disk.retain(|_, stored| stored.label.station != station);
            }
            assert!(
                log.windows(2).all(|pair| pair[0].first_sealed <= pair[1].start) || PLANTED.get().is_some()
            );
            (log.clone(), *log != before)
        };
        if is_changed && self.index != APART {
            self.sim.pull_trigger(self.index, 2);
        }
        self.sim.travel(APART, self.index).await;
        Ok(history)
    }

    fn date(&self) -> Block {
        let state = self.sim.lock();
        state.date() + state.date_error - state.machines.get(self.index).map_or(0, |it| it.date_lag)
    }
}

impl World for Node {
    fn disk(&self) -> u64 {
        self.disk
    }

    async fn mark(&self, station: Station) -> Result<Block> {
        Ok(if planted(Bug::Mark) { 0 } else { self.sim.lock().marks[usize::from(station) % STATIONS] })
    }

    async fn sign(&self, silences: BTreeMap<Station, Range<Block>>) -> Result<()> {
        self.sim.travel(self.index, APART).await;
        let count = self.sim.lock().machines[self.index].sign.count + 1;
        self.sim.lock().machines[self.index].sign = Sign { count, silences };
        self.sim.travel(APART, self.index).await;
        Ok(())
    }

    async fn last_sign(&self, of: SocketAddr) -> Result<Sign> {
        self.sim.travel(self.index, APART).await;
        let sign = self.sim.lock().machines[machine_at(of)].sign.clone();
        self.sim.travel(APART, self.index).await;
        Ok(sign)
    }

    async fn write(&self, entries: Vec<(Label, Bytes)>) -> Result<Vec<Place>> {
        let began = Instant::now();
        self.sim.lock().offered.written_bytes += entries.iter().map(|it| it.1.len() as u64).sum::<u64>();
        let (done_at, places) = {
            let machine = &mut self.sim.lock().machines[self.index];
            let done_at = Instant::now() + machine.sync_time;
            machine.batches += 1;
            machine.busy_until = Some(done_at);
            let store = |(number, (label, bytes)): (u32, (Label, Bytes))| {
                let (segment, offset) =
                    (machine.batches / BATCHES_PER_SEGMENT, machine.batches << 12 | number);
                let place = Place { segment, offset, length: bytes.len() as u32 };
                let lies =
                    planted(Bug::SyncAll) && self.index > 0 || planted(Bug::SyncRecord) && bytes.is_empty();
                let synced_at = done_at + milliseconds(if lies { 5000 } else { 0 });
                machine.disk.insert((segment, offset), Stored { label, place, bytes, synced_at });
                place
            };
            let versions = entries.iter().filter(|(_, bytes)| !bytes.is_empty()).count();
            let places = (0..).zip(entries).map(store).collect();
            machine.note_room(versions);
            (done_at, places)
        };
        sleep_until(done_at).await;
        self.sim.lock().machines[self.index].synced_from = Some(began);
        Ok(places)
    }

    async fn read(&self, place: Place) -> Result<Bytes> {
        sleep(milliseconds(1)).await;
        match self.sim.lock().machines[self.index].disk.get(&(place.segment, place.offset)) {
            Some(stored) => Ok(stored.bytes.clone()),
            None => bail!("it was freed"),
        }
    }

    async fn close_segment(&self) {
        let batches = &mut self.sim.lock().machines[self.index].batches;
        *batches |= BATCHES_PER_SEGMENT - 1;
    }

    async fn free(&self, segment: u32) -> Result<()> {
        self.sim.lock().machines[self.index].disk.retain(|&(of, _), _| of != segment);
        Ok(())
    }

    fn capacity(&self) -> u64 {
        self.capacity
    }

    fn random(&self) -> u64 {
        self.first_draw.lock().unwrap().take().unwrap_or_else(|| self.sim.lock().random.u64(..))
    }

    fn take_drops(&self, _: Station) -> Drops {
        Drops::default()
    }

    fn notice(&self, station: Station, notice: Notice) {
        if std::env::var_os("KAHN_SEED").is_some() {
            println!("{} machine {} station {station}: {notice:?}", self.date(), self.index);
        }
        match notice {
            Notice::DiskFull | Notice::DiskFailing(_) => {
                self.sim.lock().machines[self.index].dropped_draft = true
            }
            Notice::Stalled(why) => _ = self.sim.lock().stalls.insert(why),
            Notice::GaveUp(it) => self.sim.lock().given_up.push((station, machine_at(it), Instant::now())),
            Notice::Changed(_) => {}
        }
    }
}

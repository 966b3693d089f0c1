//! Storms of faults, with calm between them.

use std::time::Duration;

use fastrand::Rng;
use futures_util::future::join_all;
use tokio::time::{Instant, sleep, sleep_until};

use super::milliseconds;
use super::world::{APART, Node, Sim, State};
use crate::message::{Purpose, Record};
use crate::world::ask;
use crate::{Reply, Request};

const STORM: Duration = Duration::from_secs(7);

impl Sim {
    /// Gives a machine that is down an old or an empty disk, or destroys it.
    fn harm(&self, index: usize, kinds: u8) {
        let state = &mut *self.lock();
        let State { machines, random, .. } = state;
        let (machine, kept) = (&mut machines[index], random.f64());
        let (id, oldest_lost) = (machine.disk_id, machine.disk.len().saturating_sub(random.usize(..200)));
        let mut numbers = 0..;
        match random.u8(..kinds) {
            0 => machine.disk.retain(|_, _| random.f64() < kept),
            1 => machine.disk.retain(|_, _| numbers.next() < Some(oldest_lost)),
            kind => {
                machine.disk.clear();
                machine.disk_id = if kind == 2 && random.bool() { id } else { random.u64(..) };
                machine.is_gone |= kind == 3;
            }
        }
        state.note_lost_drafts(index, id, true);
    }

    /// Stops a machine, and perhaps harms it.
    fn strike(&self, index: usize, harms: bool) {
        self.stop(index);
        let down = milliseconds(self.lock().random.choice([1, 30, 300, 2000]).unwrap());
        if harms && self.lock().allowance > 0 {
            self.lock().allowance -= 1;
            self.harm(index, 4);
        }
        let sim = self.clone();
        tokio::spawn(async move {
            sleep(down).await;
            sim.start(index);
        });
    }

    /// All lose power, and come back one by one over minutes: two of them first, with old or empty disks, and perhaps
    /// all at each other's addresses.
    pub async fn black_out(&self) {
        let (mut random, count) = (self.fork_random(), 0..self.count());
        let mut order = Vec::from_iter(count.clone());
        count.for_each(|machine| self.stop(machine));
        if random.bool() {
            let machines = &mut self.lock().machines;
            let mut disks = Vec::from_iter(
                machines
                    .iter_mut()
                    .map(|it| (std::mem::take(&mut it.disk), it.disk_id, it.batches, it.capacity)),
            );
            random.shuffle(&mut disks);
            for (it, disk) in machines.iter_mut().zip(disks) {
                (it.disk, it.disk_id, it.batches, it.capacity) = disk;
            }
        }
        random.shuffle(&mut order);
        order[..2].iter().for_each(|&machine| self.harm(machine, 3));
        for machine in order {
            self.start(machine);
            sleep(Duration::from_secs(random.choice([0, 0, 2, 15, 40]).unwrap())).await;
        }
    }

    /// Some machines lose the others, and perhaps the antennas, for a long time. One side may lose the log too.
    pub async fn cut_off_rack(&self) {
        let (mut random, count) = (self.fork_random(), self.count());
        let until = Instant::now() + Duration::from_secs(random.u64(4..40));
        let (is_deaf, (far, near)) = (random.bool(), (0..count).partition::<Vec<_>, _>(|_| random.bool()));
        {
            let state = &mut *self.lock();
            let without_log = random.choice([&[][..], &[], &far, &near]).unwrap();
            state.cuts.extend(without_log.iter().map(|&one| ((one, APART), until)));
            for one in far {
                state.machines[one].deaf_until = is_deaf.then_some(until);
                state.cuts.extend(near.iter().map(|&other| ((one.min(other), one.max(other)), until)));
            }
        }
        sleep_until(until).await;
    }

    /// One listener is cut off, and alone hears the antennas for a while. Its process then ends, and is started again later.
    pub async fn lose_the_only_hearer(&self) {
        let (mut random, count) = (self.fork_random(), self.count());
        let (hearer, until) = {
            let state = &mut *self.lock();
            let hearer = *random.choice(&state.listeners[&0]).unwrap();
            let until = Instant::now() + milliseconds(random.u64(3000..15_000));
            for other in (0..count).filter(|&it| it != hearer) {
                state.machines[other].deaf_until = Some(until);
                state.cuts.insert((hearer.min(other), hearer.max(other)), until);
            }
            (hearer, until)
        };
        sleep_until(until).await;
        self.stop(hearer);
        sleep(Duration::from_secs(random.u64(1..30))).await;
        self.start(hearer);
    }

    fn fork_random(&self) -> Rng {
        self.lock().random.fork()
    }

    fn count(&self) -> usize {
        self.lock().machines.len()
    }

    pub fn has_destroyed(&self) -> bool {
        self.lock().machines.iter().any(|machine| machine.is_gone)
    }

    fn cut(&self, machine: usize, others: impl IntoIterator<Item = usize>) {
        let mut state = self.lock();
        let until = Instant::now() + milliseconds(state.random.u64(200..6000));
        let pairs = others.into_iter().filter(|&other| other != machine);
        state.cuts.extend(pairs.map(|other| ((machine.min(other), machine.max(other)), until)));
    }

    fn strike_at_a_bad_moment(&self, machine: usize, odds: u16) {
        let draw = self.lock().random.u16(..4 * odds);
        match draw {
            0 => self.strike(machine, true),
            1 => self.strike(machine, odds < 10),
            2 => self.cut(machine, 0..=APART),
            3 => self.cut_power(),
            _ => {}
        }
    }

    fn cut_power(&self) {
        let count = self.lock().machines.len();
        for machine in 0..count {
            let harms = self.lock().random.u8(..4) == 0;
            self.strike(machine, harms);
        }
    }

    /// At most `allowance` machines are harmed. Afterwards all that are not destroyed are up and well.
    pub async fn storm(&self, allowance: usize) {
        let mut random = {
            let mut state = self.lock();
            state.allowance = allowance;
            state.straggling = state.random.choice([0.0, 0.005, 0.05]).unwrap();
            state.trigger = state.random.bool().then_some(Self::strike_at_a_bad_moment);
            state.random.fork()
        };
        let (end, count, pace) = (Instant::now() + STORM, self.lock().machines.len(), random.u64(300..4000));
        while Instant::now() < end {
            let machine = random.usize(..count);
            match random.u8(..12) {
                0..3 => self.strike(machine, true),
                3 | 4 => self.strike(machine, false),
                5 => self.cut_power(),
                6 | 7 => self.cut(machine, 0..=APART),
                8 | 9 => self.cut(machine, [random.usize(..count)]),
                10 => self.lock().machines[machine].sync_time = milliseconds(random.u64(100..4000)),
                _ => self.lock().machines[machine].loss = 0.7,
            }
            sleep(milliseconds(random.u64(..pace)).min(end - Instant::now())).await;
        }
        {
            let state = &mut *self.lock();
            (state.trigger, state.straggling) = (None, 0.0);
            state.cuts.clear();
            for machine in &mut state.machines {
                machine.sync_time = milliseconds(random.u64(1..40));
                machine.loss = random.choice([0.0, 0.01, 0.2]).unwrap();
            }
        }
        (0..count).for_each(|machine| self.start(machine));
    }

    /// Does what changes would that fenced other holders than the winners did, and were paused until now.
    pub async fn finish_lost_races(&self) {
        let (node, logs) = (Node::apart(self), self.lock().logs.clone());
        for (&station, history) in &logs {
            for (epoch, next) in history.iter().zip(&history[1..]) {
                let (id, block) = (epoch.id, next.start);
                for keeper in epoch.addresses() {
                    let read =
                        ask(&node, keeper, Request::Read { station, epoch: id, block, is_final: true }).await;
                    let Ok(Reply::Block { content, .. }) = read else { continue };
                    let (records, purpose) =
                        (vec![Record::new(block, content.as_ref(), None)], Purpose::Tail);
                    let copy = Request::Seal { station, epoch: id, released: 0, records, purpose };
                    join_all(next.addresses().map(|holder| ask(&node, holder, copy.clone()))).await;
                }
            }
        }
    }

    pub fn can_do_without_the_destroyed(&self) -> bool {
        let State { machines, listeners, .. } = &*self.lock();
        let is_up = |machine: &usize| !machines[*machine].is_gone;
        (0..machines.len()).filter(is_up).count() >= 3 && listeners.values().all(|all| all.iter().any(is_up))
    }

    /// Replaces destroyed machines, after a while.
    pub async fn replace_destroyed(&self) {
        sleep(Duration::from_secs(12)).await;
        let count = self.lock().machines.len();
        for machine in 0..count {
            self.lock().machines[machine].is_gone = false;
            self.start(machine);
        }
    }
}

//! Storms of faults, with calm between them.

use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::{Instant, sleep};

use super::milliseconds;
use super::world::{APART, Node, Sim, State};
use crate::message::{Purpose, Record};
use crate::world::ask;
use crate::{Reply, Request};

/// Shorter than the wait after which a holder is given up, which would count as harm.
const STORM: Duration = Duration::from_secs(7);

impl Sim {
    /// Stops a machine, and perhaps destroys it or gives it an old disk.
    fn strike(&self, index: usize, harms: bool) {
        self.stop(index);
        let State { machines, random, allowance, .. } = &mut *self.lock();
        let mut down = milliseconds(random.choice([1, 30, 300, 2000]).unwrap());
        if harms && *allowance > 0 {
            *allowance -= 1;
            let (disk, kept) = (&mut machines[index].disk, random.f64());
            let oldest_lost = disk.len().saturating_sub(random.usize(..200));
            let mut numbers = 0..;
            match random.u8(..4) {
                0 => disk.retain(|_, _| random.f64() < kept),
                1 => disk.retain(|_, _| numbers.next() < Some(oldest_lost)),
                2 => disk.clear(),
                _ => {
                    disk.clear();
                    machines[index].is_gone = true;
                    down = Duration::ZERO;
                }
            }
        }
        let sim = self.clone();
        tokio::spawn(async move {
            sleep(down).await;
            sim.start(index);
        });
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
                    let (records, purpose) = (vec![Record::whole(block, content)], Purpose::Tail);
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

    /// Replaces destroyed machines, after long enough for them to be given up.
    pub async fn replace_destroyed(&self) {
        sleep(Duration::from_secs(12)).await;
        let count = self.lock().machines.len();
        for machine in 0..count {
            self.lock().machines[machine].is_gone = false;
            self.start(machine);
        }
    }
}

//! Springing the traps, and what is wrong at present. Every fault heals by itself.

use kahn_core::io::Input;
use kahn_protocol::ledger::{JobChange, JobState};
use kahn_protocol::time::{SECOND, Time};

use super::relays::SilentPairs;
use super::wires::SLOWEST_OPENING;
use super::worker::Worker;
use super::{Event, World};
use crate::calm::{Calm, Reach};
use crate::check::Checker;
use crate::faults::{Fault, Occasion, Trap};
use crate::scenario::{AMPLE_MEMORY, Scenario};
use crate::spread;

pub(super) struct Mishaps {
    /// The next is last.
    traps: Vec<Trap>,
    /// By the machine that sends, and the one that would receive.
    cut_until: Vec<Vec<Time>>,
    /// By machine, for the store and for the log.
    cut_off_until: Vec<[Time; 2]>,
    /// The machine on which the next process to fire panics.
    pub doomed: Option<usize>,
    pub silent_pairs: SilentPairs,
    pub slow_until: Time,
    pub slow_paths_until: Time,
    pub slow_keys_until: Time,
    /// Which, and until when.
    pub slow_machine: (Option<usize>, Time),
    pub flaky_until: Time,
    /// Whether the last fault cut the store off, while all else was well.
    pub is_store_alone: bool,
    pub calm: Calm,
}

impl Mishaps {
    pub fn new(scenario: &Scenario) -> Self {
        let machines = scenario.machines.len();
        Self {
            traps: scenario.traps.iter().rev().copied().collect(),
            cut_until: vec![vec![0; machines]; machines],
            cut_off_until: vec![[0; 2]; machines],
            doomed: None,
            silent_pairs: SilentPairs::default(),
            slow_until: 0,
            slow_paths_until: 0,
            slow_keys_until: 0,
            slow_machine: (None, 0),
            flaky_until: 0,
            is_store_alone: false,
            calm: Calm::default(),
        }
    }

    pub fn is_cut(&self, now: Time, from: usize, to: usize) -> bool {
        now < self.cut_until[from][to]
    }

    pub fn storage_reachable_at(&self, machine: usize, is_for_log: bool) -> Time {
        self.cut_off_until[machine][usize::from(is_for_log)]
    }

    fn cut(&mut self, until: Time, is_cut: impl Fn(usize, usize) -> bool) {
        for (from, row) in self.cut_until.iter_mut().enumerate() {
            let paths = row.iter_mut().enumerate().filter(|&(to, _)| from != to && is_cut(from, to));
            paths.for_each(|(_, cut_until)| *cut_until = until.max(*cut_until));
        }
    }

    fn cut_off(&mut self, until: Time, is_for_log: bool, is_cut_off: impl Fn(usize) -> bool) {
        for (_, both) in self.cut_off_until.iter_mut().enumerate().filter(|&(machine, _)| is_cut_off(machine))
        {
            both[usize::from(is_for_log)] = until.max(both[usize::from(is_for_log)]);
        }
    }
}

impl World<'_> {
    /// Half of the traps hit the worker that gave the occasion.
    pub(super) fn occasion(&mut self, occasion: Occasion, worker: Option<usize>) {
        let Some(trap) = self.mishaps.traps.last_mut().filter(|trap| trap.occasion == occasion) else {
            return;
        };
        if trap.skips > 0 {
            trap.skips -= 1;
        } else if let Some(trap) = self.mishaps.traps.pop() {
            let worker =
                worker.and_then(|worker| self.workers[worker].as_ref()).filter(|_| self.random.bool());
            let machine = worker.map_or(self.random.usize(..self.machines.len()), |worker| worker.machine);
            self.schedule(self.now + trap.delay, Event::Strike { trap, machine });
        }
    }

    pub(super) fn strike(&mut self, trap @ Trap { fault, length, .. }: Trap, machine: usize) {
        let (until, count) = (self.now + length, self.machines.len());
        let machine = match fault {
            Fault::LeaderCrash | Fault::DeafLeader => {
                self.machine_where(|worker| worker.node.is_leader(), machine)
            }
            Fault::Unheard | Fault::Unkept | Fault::Estranged => {
                self.machine_where(|worker| worker.has_shards() && !worker.node.is_leader(), machine)
            }
            Fault::OldCopy { .. } => {
                let is_apart = |worker: &Worker| {
                    let leader = self.machine_where(|worker| worker.node.is_leader(), machine);
                    worker.has_shards() && ![worker.machine, self.keeper_of(worker.machine)].contains(&leader)
                };
                let Some(worker) = self.workers.iter().flatten().find(|worker| is_apart(worker)) else {
                    return;
                };
                worker.machine
            }
            Fault::KeeperCrash => self.keeper_of(self.machine_where(Worker::has_shards, machine)),
            Fault::SlowMachine | Fault::KeyRevoked | Fault::SeatCrash | Fault::CrashWithKeeper => {
                self.machine_where(Worker::has_shards, machine)
            }
            Fault::BadDisk | Fault::FullDisk => {
                self.machine_where(|worker| worker.budget.disk.used() > 0, machine)
            }
            _ => machine,
        };
        self.foresee(fault, machine, until);
        trace!(self.trace, self.now, "FAULT {fault:?} on machine {machine} for {:.3} s", length as f64 / 1e9);
        self.tally.add(fault.name(), 1);
        self.mishaps.is_store_alone =
            matches!(fault, Fault::StoreCutOff) && self.now >= self.mishaps.calm.since;
        self.checkers.iter_mut().for_each(|checker| checker.note_fault());
        let (mishaps, random) = (&mut self.mishaps, &mut self.random);
        let (other, coin, sides) = (random.usize(..count), random.bool(), random.u32(..));
        let worker = self.machines[machine].worker.and_then(|worker| self.workers[worker].as_mut());
        let healed_at = match fault {
            Fault::Reset
            | Fault::ClockJump
            | Fault::Stop
            | Fault::StopDropping
            | Fault::Set
            | Fault::SetFilters => self.now,
            Fault::SlowPaths => until + SLOWEST_OPENING,
            Fault::SlowMessages | Fault::SilentPairs => until + SECOND,
            _ => until,
        };
        mishaps.calm.disturb(Reach::of(fault), healed_at);
        match fault {
            Fault::Crash => {
                // A thread that stands still as the next run starts gets all of that run's first mail at once.
                let freeze =
                    Trap { occasion: Occasion::Ready, skips: 0, delay: 0, fault: Fault::Freeze, length };
                mishaps.traps.extend((sides % 4 == 0).then_some(freeze));
                self.restart(machine, until);
            }
            Fault::LeaderCrash | Fault::SeatCrash | Fault::KeeperCrash => self.restart(machine, until),
            Fault::CrashWithKeeper => {
                self.restart(self.keeper_of(machine), until);
                self.restart(machine, until);
            }
            Fault::Estranged => {
                let leader = self.machine_where(|worker| worker.node.is_leader(), machine);
                self.mishaps
                    .cut(until, |from, to| [from, to].contains(&machine) && ![from, to].contains(&leader));
            }
            Fault::Unkept => {
                let pair = [machine, self.keeper_of(machine)];
                self.mishaps.cut(until, |from, to| pair.contains(&from) && pair.contains(&to));
                let trap = Trap { fault: Fault::SeatCrash, length: SECOND, ..trap };
                self.schedule(until - SECOND, Event::Strike { trap, machine });
            }
            Fault::OldCopy { leader_dies } => {
                let (keeper, deaths_at) = (self.keeper_of(machine), until - SECOND / 10);
                self.mishaps.cut(until, |from, to| from == keeper || to == keeper);
                for fault in
                    [Fault::CrashWithKeeper].into_iter().chain(leader_dies.then_some(Fault::LeaderCrash))
                {
                    self.schedule(deaths_at, Event::Strike { trap: Trap { fault, ..trap }, machine });
                }
            }
            Fault::Unheard => {
                let pair = [machine, self.machine_where(|worker| worker.node.is_leader(), machine)];
                self.mishaps.cut(until, |from, to| pair.contains(&from) && pair.contains(&to));
            }
            Fault::LostCheckpoint => {
                // Live input that has been freed cannot be replayed, and nor can a network that has been mended.
                let jobs = self.checkers.iter_mut().zip(&self.scenario.workloads);
                jobs.filter(|(checker, job)| job.feeds.is_empty() && checker.job().mends == 0)
                    .for_each(|(checker, _)| checker.checkpoint_lost_until = until);
                self.restart(machine, until);
            }
            Fault::BadDisk => worker.into_iter().for_each(|worker| worker.disk.fail(until, coin)),
            Fault::FullDisk => worker.into_iter().for_each(|worker| {
                worker.disk.fail(until, false);
                worker.budget.disk.offer(0, false);
            }),
            Fault::SlowMachine => mishaps.slow_machine = (Some(machine), until),
            Fault::SlowPaths => mishaps.slow_paths_until = until.max(mishaps.slow_paths_until),
            Fault::SlowKeys => mishaps.slow_keys_until = until.max(mishaps.slow_keys_until),
            Fault::KeyRevoked => mishaps.cut_off(until, false, |cut| cut == machine),
            Fault::Drain => {
                worker.into_iter().for_each(|worker| worker.absence = Some(length));
                self.machines[machine].worker.into_iter().for_each(|worker| self.give(worker, Input::Drain));
            }
            Fault::PowerCut => {
                mishaps.cut(until, |from, to| from == machine || to == machine);
                self.restart(machine, until);
            }
            Fault::DomainCrash | Fault::DomainPowerCut => {
                let domain = |machine: usize| self.machines[machine].hardware.domain;
                let lost = Vec::from_iter((0..count).filter(|&other| domain(other) == domain(machine)));
                if matches!(fault, Fault::DomainPowerCut) {
                    mishaps.cut(until, |from, to| lost.contains(&from) || lost.contains(&to));
                }
                lost.into_iter().for_each(|machine| self.restart(machine, until));
            }
            Fault::CrashAll => {
                for machine in 0..count {
                    let until = self.now + spread(&mut self.random, length / 8, length);
                    self.restart(machine, until);
                }
            }
            Fault::Pause => {
                worker.into_iter().for_each(|worker| worker.paused_until = until.max(worker.paused_until))
            }
            Fault::Freeze => {
                let lane = worker.and_then(|worker| random.choice(&mut worker.lanes));
                lane.into_iter().for_each(|lane| lane.busy_until = until.max(lane.busy_until));
            }
            Fault::Panic => {
                // The failed shard must go on taking mail until the leader has stopped it.
                mishaps.doomed = Some(machine);
                self.strike(Trap { fault: Fault::SlowMessages, ..trap }, machine);
            }
            Fault::Reset => self.break_any_connection(),
            Fault::Cancel => {
                let job = other % self.checkers.len();
                self.change_job(job, JobChange::Cancel);
                self.schedule(if coin { until } else { self.now }, Event::Resubmit { job });
            }
            Fault::SetFilters => self.ask_to_set_filters(other % self.checkers.len()),
            Fault::StopDropping => {
                self.ask_to_stop(0);
                self.change_job(0, kahn_protocol::ledger::JobChange::DropInput);
            }
            Fault::Stop | Fault::Set | Fault::Mend => {
                // Half of the stops come just before another fault, and a quarter just after a crash.
                let trap = Trap::draw(random);
                if coin {
                    self.schedule(self.now + trap.delay, Event::Strike { trap, machine });
                } else if sides % 2 == 0 {
                    self.strike(Trap { fault: Fault::Crash, ..trap }, machine);
                }
                match fault {
                    Fault::Stop => self.ask_to_stop(other % self.checkers.len()),
                    Fault::Mend => self.ask_to_mend(other % self.checkers.len()),
                    _ => self.ask_to_set(other % self.checkers.len()),
                }
            }
            Fault::Isolate => {
                mishaps.cut(until, |from, to| from == machine || to == machine);
                [false, true]
                    .into_iter()
                    .for_each(|log| mishaps.cut_off(until, log, |cut| coin && cut == machine));
            }
            Fault::DeafLeader => mishaps.cut(until, |from, to| from == machine || to == machine),
            Fault::Halves => {
                mishaps.cut(until, |from, to| (sides >> (from % 32) ^ sides >> (to % 32)) & 1 == 1)
            }
            Fault::OneWay => mishaps.cut(until, |from, to| machine == if coin { from } else { to }),
            Fault::Pair => {
                mishaps.cut(until, |from, to| {
                    (from, to) == (machine, other) || coin && (to, from) == (machine, other)
                });
            }
            Fault::SilentPairs => self.silence_pairs(if coin { 0.1 } else { 0.5 }, until),
            Fault::SlowMessages => mishaps.slow_until = until.max(mishaps.slow_until),
            Fault::LogCutOff => mishaps.cut_off(until, true, |cut| coin || cut == machine),
            Fault::StoreCutOff => mishaps.cut_off(until, false, |cut| coin || cut == machine),
            Fault::FlakyStore => mishaps.flaky_until = until.max(mishaps.flaky_until),
            Fault::ClockJump => {
                self.machines[machine].skew +=
                    spread(random, 1, 100_000) as f64 * if coin { 1.0 } else { -1.0 }
            }
        }
    }

    /// The first from `machine` on whose worker passes a test, or else that one.
    fn machine_where(&self, test: impl Fn(&Worker) -> bool, machine: usize) -> usize {
        let passes = |&machine: &usize| {
            self.machines[machine]
                .worker
                .and_then(|worker| self.workers[worker].as_deref())
                .is_some_and(&test)
        };
        (machine..self.machines.len()).chain(0..machine).find(passes).unwrap_or(machine)
    }

    /// The machine that keeps the floors of this one's latest run, or else this one.
    fn keeper_of(&self, machine: usize) -> usize {
        let worker = self.machines[machine].worker.and_then(|worker| self.workers[worker].as_deref());
        let keeper = worker.and_then(|worker| worker.node.keepers().last()?.1);
        self.machine_where(|worker| Some(worker.contact) == keeper, machine)
    }

    /// Tells the checker what a fault that is about to strike may cost.
    fn foresee(&mut self, fault: Fault, machine: usize, until: Time) {
        let mut live = self.checkers.iter().filter(|checker| !checker.job().state.has_stopped()).peekable();
        let is_running = |checker: &Checker| checker.is_going() && checker.job().state == JobState::Running;
        let is_steady =
            self.now >= self.mishaps.calm.since + SECOND && live.peek().is_some() && live.all(is_running);
        let is_spare = self.machines[machine].worker.is_some_and(|worker| !self.worker(worker).has_shards());
        let has_room = self.machines.iter().all(|machine| machine.hardware.memory == AMPLE_MEMORY);
        match fault {
            Fault::LeaderCrash if is_steady && is_spare && has_room => {
                self.availability.expect_adoption(self.now)
            }
            Fault::ClockJump => self.availability.note_clock_jump(),
            _ if fault.is_harmless() => self.availability.note_delay(),
            _ => {
                // The death of a follower, while all else is well, touches only the jobs that it runs.
                let worker = self.machines[machine].worker.and_then(|worker| self.workers[worker].as_deref());
                let follower = worker.filter(|worker| {
                    matches!(fault, Fault::Crash | Fault::PowerCut | Fault::SeatCrash | Fault::KeeperCrash)
                        && is_steady
                        && has_room
                        && !worker.node.is_leader()
                });
                let is_touched = |job: usize| {
                    let checker = &self.checkers[job];
                    follower.is_none_or(|worker| !checker.is_going() || worker.has_run(checker.job().run))
                };
                let touched = (0..self.checkers.len()).filter(|&job| is_touched(job));
                self.availability.excuse(touched, until.max(self.mishaps.calm.since))
            }
        }
        if matches!(fault, Fault::CrashAll) && is_steady {
            self.availability.note_blackout((until - self.now) / 8);
        }
    }

    pub(super) fn restart(&mut self, machine: usize, time: Time) {
        self.kill(machine);
        self.schedule(time, Event::Boot { machine });
    }
}

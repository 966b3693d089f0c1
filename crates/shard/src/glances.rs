//! Noting what each process is doing, at the moments at which every other shard does.

use kahn_protocol::glance::{Doing, Firings, Glance, Scene, Sight, TICK};
use kahn_protocol::time::{NEVER, Time};

use crate::channels::Far;
use crate::inspect::WaitView;
use crate::message::Report;
use crate::processes::{Process, Wait};
use crate::{Phase, Shard};

/// A shard leaves out one more tick each time for so many queues, so that no shard spends more than another on this.
const QUEUES_IN_A_TICK: usize = 4000;

/// The last glance.
#[derive(Default)]
pub(crate) struct Glances {
    at: Time,
    /// Each process's time in firings until then.
    spent: Vec<Time>,
    next_at: Time,
}

impl Shard {
    /// When [`Shard::attend`] should be called for its next glance. Only the leader's reports depend on that.
    pub fn next_glance(&self) -> Time {
        if matches!(self.phase, Phase::Running { .. }) { self.glances.next_at } else { NEVER }
    }

    pub(crate) fn await_glance(&mut self) {
        let (age, gap) = (self.job_age().as_nanos() as Time, 1 + self.channels.len() / QUEUES_IN_A_TICK);
        self.glances.next_at = self.now + (age + 1).next_multiple_of(gap as Time * TICK) - age;
    }

    /// It comes after the mail, so tokens that a starved thread has left unread count as its work.
    pub(crate) fn glance(&mut self) {
        let spent = Vec::from_iter(self.processes.iter().map(|process| process.load.nanoseconds));
        let gains =
            spent.iter().enumerate().map(|(index, all)| all - self.glances.spent.get(index).unwrap_or(&0));
        let busiest = self.processes.indexes().zip(gains).max_by_key(|&(index, gain)| {
            let Process { wait, since, .. } = self.processes[index];
            gain + if wait == Wait::Firing { self.now.saturating_sub(since) } else { 0 }
        });

        let mut written = Vec::from_iter(self.channels.iter().filter_map(|(end, queue)| {
            matches!(end.far, Far::Reader(_)).then_some((end.channel, queue.pushed()))
        }));
        written.sort_unstable();
        written.dedup_by_key(|(_, tokens)| *tokens);
        let scene = Scene {
            processes: self.processes.iter().map(|it| self.sight(it)).collect(),
            written,
            busiest: busiest.map(|(index, _)| self.processes[index].id),
        };
        let (tick, elapsed) = (self.job_age().as_nanos() as Time / TICK, self.running_time());
        let busy = elapsed.saturating_sub(self.agenda.idle_time(self.now));
        self.outbox.reports.push(Report::Glance(Glance::new(
            self.slot.thread,
            tick,
            [busy, elapsed],
            self.firings(),
            &scene,
        )));
        (self.glances.at, self.glances.spent) = (self.now, spent);
        self.await_glance();
    }

    fn firings(&self) -> Vec<Firings> {
        let mut all = Vec::from_iter(self.processes.tallies().iter().map(|tally| Firings {
            stage: tally.stage,
            processes: 0,
            count: tally.firings,
            nanoseconds: tally.nanoseconds,
        }));
        self.processes.iter().filter(|it| it.is_open()).for_each(|it| all[it.tally].processes += 1);
        all
    }

    fn doing(&self, process: &Process) -> Doing {
        match (process.wait, self.wait_view(process)) {
            (Wait::Read(queue), WaitView::Read(channel)) => {
                Doing::Read(channel, self.channels.queue(queue).pushed())
            }
            (_, WaitView::Write(channel)) => Doing::Write(channel),
            (Wait::Read(_) | Wait::Write(_), WaitView::Saving) => Doing::Disk,
            (Wait::Read(_), _) => Doing::Input,
            (Wait::Write(_) | Wait::Saving, _) => Doing::Store,
            (Wait::Timer, _) => Doing::Clock,
            (Wait::Ready | Wait::Firing, _) if process.blocked_since <= self.glances.at => Doing::Work(None),
            (Wait::Ready | Wait::Firing, _) => match process.last_wait {
                Wait::Read(queue) | Wait::Write(queue) if self.channels[queue].is_channel() => {
                    Doing::Work(Some((self.channels[queue].channel, self.channels.queue(queue).pushed())))
                }
                Wait::Read(_) => Doing::Input,
                Wait::Timer => Doing::Clock,
                _ => Doing::Work(None),
            },
            (Wait::Over(_), _) => Doing::Over,
        }
    }

    fn sight(&self, process: &Process) -> Sight {
        let read = process.inputs().map(|input| match (&self.channels[input], self.channels.queue(input)) {
            (end, _) if end.closed => (end.closed_at, Some(0)),
            (end, queue) => (queue.head(), end.is_channel().then(|| queue.len())),
        });
        let (position, backlog) = read.max().unwrap_or_else(|| {
            let written = process.outputs().map(|output| self.channels.queue(output).pushed());
            let (written, age) =
                (written.filter(|&tokens| tokens < u64::MAX).max().unwrap_or(0), self.job_age());
            let due = |lag: Time| written as f64 * lag as f64 / (age.as_nanos() as f64 - lag as f64).max(1.0);
            (written, process.lag(age).map(|lag| due(lag) as u64))
        });
        // What its other inputs hold meanwhile may be there by design.
        let doing = self.doing(process);
        let backlog = match (doing, process.last_wait) {
            (Doing::Read(..) | Doing::Work(Some(_)), Wait::Read(input)) => {
                Some(self.channels.queue(input).len())
            }
            _ => backlog,
        };
        Sight { doing, position, backlog }
    }
}

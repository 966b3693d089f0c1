//! Moves that nothing calls for. The leader refuses those that are not safe, so none excuses a lost run.

use kahn_protocol::lives::Seat;

use super::{Event, World};

impl World<'_> {
    pub(super) fn plan_move(&mut self) {
        let (until, longest_gap) = self.weather.moves;
        if self.now < until {
            let time = self.now + self.random.u64(..longest_gap);
            self.schedule(time, Event::Move);
        }
    }

    pub(super) fn ask_for_move(&mut self) {
        self.plan_move();
        let job = self.checkers[self.random.usize(..self.checkers.len())].job();
        let (run, seat) = (job.run, self.random.usize(..job.workers.len().max(1)) as Seat);
        let up = Vec::from_iter(self.machines.iter().filter_map(|machine| machine.worker));
        let Some(host) = self.random.choice(&up).map(|&host| self.worker(host).contact) else { return };
        for index in up {
            let (now, worker) = (self.now, self.worker(index));
            if worker.node.is_leader() && now >= worker.paused_until {
                let (machine, born) = (worker.machine, worker.born);
                let moment = self.moment(machine, born);
                self.worker(index).node.move_seat(moment, run, seat, host);
                self.wake_node(index, now);
            }
        }
    }
}

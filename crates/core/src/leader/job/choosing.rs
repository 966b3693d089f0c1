//! Moving the seats that [are due](super::relief) to the best hosts that can take them.

use kahn_protocol::ledger::Reason;
use kahn_protocol::lives::Seat;
use kahn_protocol::plan::Contact;

use super::relief::{Look, Seating, Survey};
use super::room;
use super::state::{Job, State};
use crate::leader::scope::Scope;

/// To ask whether a host has room takes a pass over the whole network.
const MOST_TRIED: usize = 8;

impl Job {
    pub(super) fn relieve_late_seats(&mut self, scope: &mut Scope) {
        let (State::Placed(run), Some(placement), now) = (&mut self.state, &self.placement, scope.io.now)
        else {
            return;
        };
        if !(scope.job.options.balance && run.may_have_floors() && run.relief.is_due(now, placement)) {
            return;
        }
        let mut relief = std::mem::take(&mut run.relief);
        let (moving, inquiry) = (run.moving().collect(), || run.inquiry(now, placement));
        let seating = Seating { roster: &run.roster, moving, glances: &run.glances, inquiry: &inquiry };
        let look = relief.look(scope, placement, &seating);
        run.relief = relief;
        let Some(Look { due, is_looming, mut survey }) = look else { return };
        if run.is_dormant {
            // An earlier leader may have woken them.
            let mut held = scope.members.iter().flat_map(|(_, member)| member.floors.keys());
            let is_wanted = scope.own.spreads_seats
                && (is_looming || !due.is_empty())
                && room::could_keep(scope, placement, &run.roster.layout);
            if is_wanted || held.any(|id| id.run == scope.run) {
                tracing::info!(
                    "{} raises floors from now on, so that seats can leave slow machines",
                    scope.name
                );
                run.wake_floors();
            }
            return;
        }
        due.into_iter().for_each(|seat| self.relieve(scope, &mut survey, seat));
    }

    fn relieve(&mut self, scope: &mut Scope, survey: &mut Survey, seat: Seat) {
        let Some(run) =
            self.placed().filter(|run| run.relief.can_afford_move(survey) && self.may_move(scope, seat))
        else {
            return;
        };
        let leaves_floors = |&host: &Contact| {
            let own = run.roster.seats_of(host).into_iter().filter_map(|own| run.usage.get(&own));
            let both = scope.members.find(host.id).zip(run.usage.get(&seat));
            both.is_some_and(|((_, host), guest)| room::leaves_floors(host, guest, own))
        };
        let mut hosts = survey.hosts(seat).into_iter().filter(leaves_floors).take(MOST_TRIED);
        let Some(host) = hosts.find(|&host| self.may_host(scope, seat, host)) else { return };
        let (worker, now, slowness) =
            (run.roster.layout.workers[seat as usize], scope.io.now, survey.slowness(seat));
        let cause = match slowness {
            Some(speed) => format!("worker {} had {:.0}% of the usual speed", worker.address, 100.0 * speed),
            None => format!("worker {} had more than its share", worker.address),
        };
        if self.move_seat(scope, seat, host, Reason::UnevenLoad.saying(cause))
            && let (State::Placed(run), Some(placement)) = (&mut self.state, &mut self.placement)
        {
            run.relief.note_move(survey, seat, host);
            slowness.inspect(|&speed| placement.costs.limit_speed(worker.id, speed, now));
        }
    }
}

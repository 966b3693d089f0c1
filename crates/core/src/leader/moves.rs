//! Planned restarts: just after a checkpoint, to take in new workers, to let others go, or to even the load.

use kahn_network::placement::place;
use kahn_protocol::time::Time;

use super::job::{Context, Driver, Phase};
use super::launch::SETTLE;
use super::seating::Seating;
use crate::io::Link;
use crate::plan::reservations;

const MOST_REPLAYS_AWAITED: usize = 10;

impl Driver {
    /// A checkpoint has just been committed, so a restart loses least now.
    pub fn consider_moving(&mut self, context: &mut Context) {
        let Phase::Placed(placed) = &mut self.phase else { return };
        if let (Some(urged_at), Some(balance)) = (placed.waves.urged_at.take(), &mut placed.balance) {
            balance.wave_time = context.io.now - urged_at;
        }
        // All that has run since the checkpoint began is replayed, so newcomers wait until they could have
        // done as much.
        let replay = context.io.now - placed.waves.began;
        let (workers, could_use_more) = (placed.workers.len(), placed.links.len() == placed.workers.len());
        let newcomers = self.choose_workers(context).len().saturating_sub(workers);
        let replays = workers.div_ceil(newcomers.max(1)).min(MOST_REPLAYS_AWAITED) as Time;
        let is_settled = context.io.now >= context.members.changed_at + 4 * SETTLE + replays * replay;
        if self.leaver(context).is_some() {
            self.let_go(context);
        } else if newcomers > 0 && is_settled && could_use_more && self.would_use_newcomers(context) {
            self.move_processes(context, "more workers have joined".into(), None);
        } else {
            self.consider_balancing(context, replay);
        }
    }

    pub fn move_processes(&mut self, context: &mut Context, cause: String, wish: Option<Seating>) {
        let is_paused = self.pause.is_some();
        self.wish = wish;
        self.restart(context, cause);
        self.pause.iter_mut().for_each(|pause| pause.is_planned = !is_paused);
    }

    /// A worker that waits for this run to let it go. The leader comes first: its going ends every run.
    fn leaver(&self, context: &Context) -> Option<(Link, String)> {
        let placed = self.placed()?;
        let leavers = context.members.iter().filter(|(_, member)| member.is_leaving);
        let needed = leavers.filter(|(link, _)| **link == Link::Own || placed.links.contains_key(link));
        needed.last().map(|(&link, member)| (link, member.profile.contact.address.to_string()))
    }

    /// Brings the next checkpoint forward for a worker that is leaving.
    pub fn attend_to_leavers(&mut self, context: &mut Context) {
        if self.leaver(context).is_none() {
            return;
        }
        match &mut self.phase {
            Phase::Placed(placed) if placed.unready.is_empty() && self.audit.is_none() => {
                if !placed.is_handed_over {
                    placed.waves.urge(context.io.now);
                }
            }
            _ => self.let_go(context),
        }
    }

    fn let_go(&mut self, context: &mut Context) {
        match (self.leaver(context), &mut self.phase) {
            (Some((Link::Own, _)), Phase::Placed(placed)) => placed.is_handed_over = true,
            (Some((_, address)), _) => {
                self.move_processes(context, format!("worker {address} is drained"), None)
            }
            (None, _) => {}
        }
    }

    /// Whether the leader's going would lose little of this job's work.
    pub fn is_handed_over(&self) -> bool {
        self.placed().is_none_or(|placed| placed.is_handed_over)
    }

    /// Says why, if the job could not go on without this worker.
    pub fn check_without(&self, context: &Context, link: Link) -> Result<(), String> {
        let (Phase::Placed(placed), Some(loaded)) = (&self.phase, &self.loaded) else { return Ok(()) };
        if !placed.links.contains_key(&link) {
            return Ok(());
        }
        let mut memory = reservations(&loaded.graph, false);
        let loads = placed.balance.iter().flat_map(|balance| &balance.gauge.latest.processes);
        memory.iter_mut().zip(loads).for_each(|(bytes, load)| *bytes += load.queued);
        let hosts = self.hosts(&self.choose_workers_but(context, Some(link)));
        let seats = place(&loaded.graph, &memory, &hosts);
        seats.map(drop).map_err(|why| format!("the job `{}` cannot go on without it: {why}", self.name))
    }
}

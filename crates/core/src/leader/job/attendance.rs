//! Whether the workers that a job can expect have come, so that it may be placed.

use kahn_network::Graph;
use kahn_protocol::ledger::JobState;
use kahn_protocol::limits::SILENCE;
use kahn_protocol::time::{MILLISECOND, Time};

use super::wait::Wait;
use crate::election::Loss;
use crate::leader::scope::Scope;

/// If most of a job's workers go at once, they get this long to come back.
const RETURN_TIME: Time = 500 * MILLISECOND;

/// The fresh start of an earlier run that the job must wait for. A leader that was lost, and may live, cannot tell of
/// its own, so it is given the time in which it would be killed.
pub(super) fn old_start(scope: &Scope, graph: &Graph) -> Option<Wait> {
    let (job, members, now) = (scope.job, &scope.members, scope.io.now);
    let is_own = |kind: &String| job.submission.code.contains_key(kind) || scope.own.registry.is_own(kind);
    let unheard = members.lost_leader.filter(|&(leader, loss)| {
        loss != Loss::Died
            && now < members.arrivals.took_over_at + SILENCE
            && members.link_of(leader.id).is_none()
            && (job.checkpoint.is_none() || job.mends > 0)
            && graph.sinks().any(|sink| is_own(&graph.process(sink).kind))
    });
    members.starter_for(scope.name, now).or(unheard.map(|(leader, _)| leader)).map(Wait::OldStart)
}

/// Whether the job is for later. The antennas have the last word, since the leader's date may be wrong.
pub(super) fn is_early(scope: &Scope) -> bool {
    let job = scope.job;
    let is_wanted = job.antenna_token_bytes.is_some() || job.stopping.is_some() || job.pause.is_some();
    !is_wanted && job.options.starts_at.is_some_and(|second| scope.io.unix < second as f64)
}

/// What the job still waits for. It was last interrupted at this time.
pub(super) fn awaited(scope: &Scope, since: Time) -> Option<Wait> {
    let (job, members, now) = (scope.job, &scope.members, scope.io.now);
    let up = members.iter().filter(|(_, member)| member.profile.can_run(job)).count();
    let is_growing = now < members.arrivals.settled_at();
    // One that was running when it was last submitted, on workers that are still up, has started.
    let is_new = job.most_workers == 0
        && !(job.state == JobState::Paused
            && job.workers.iter().any(|worker| members.link_of(worker.id).is_some()));
    // A replay for a mend does with any number, since the mend may state another.
    match job.options.workers.filter(|_| job.pause.is_none()) {
        Some(wanted) if is_new => (up < wanted as usize).then_some(Wait::Wanted(wanted)),
        None if is_new => is_growing.then_some(Wait::Newcomers),
        // Spares must not take the places of workers that are on their way to a new leader.
        _ if members.expects_more_of(&job.workers, now, false) => Some(Wait::OwnWorkers),
        _ => {
            let patience = if is_growing { SILENCE } else { RETURN_TIME };
            (2 * up < job.workers.len() && now < since + patience).then_some(Wait::Newcomers)
        }
    }
}

//! What keeps a job from going faster, in words.

use kahn_protocol::holdup::{Holdups, Pace, Root};

use crate::Sample;
use crate::troubles::listed;

/// A worker that is later than this is named.
const LATE_SECONDS: f64 = 0.25;

/// Names a machine and its stage, a link, the store or the input, for a job that is behind.
pub(crate) fn limit(now: &Sample) -> Option<String> {
    let holdups = now.holdups.as_ref()?;
    Some(match greatest(holdups, |root| root != Root::Clock)? {
        (Root::Input | Root::Holder, _) if now.holders_down > 0 => {
            format!("the journal, with {} of its holders down", now.holders_down)
        }
        (Root::Input, _) if now.input_start.is_some() => "the holders or listeners of its antennas".into(),
        (Root::Input | Root::Store, _) => "the store".into(),
        (cause, share) => describe(holdups, cause, share)?,
    })
}

/// What a job has lately waited for most, beside its clock and its input.
pub fn describe_waits(holdups: &Holdups) -> Option<String> {
    let (cause, share) = greatest(holdups, |root| !root.is_natural())?;
    Some(format!("{:.0}% of the time for {}", 100.0 * share, describe(holdups, cause, share)?))
}

/// The workers that are late, the latest first.
pub fn describe_late(holdups: &Holdups) -> Option<String> {
    let mut late = Vec::from_iter(holdups.workers.iter().filter(|pace| pace.late_seconds > LATE_SECONDS));
    late.sort_by(|one, other| other.late_seconds.total_cmp(&one.late_seconds));
    listed(late.into_iter().filter_map(|Pace { worker, late_seconds, late_for, .. }| {
        Some(format!("{worker} by {late_seconds:.1} s ({})", crate::metrics::spelling((*late_for)?)))
    }))
}

fn greatest(holdups: &Holdups, counts: impl Fn(Root) -> bool) -> Option<(Root, f64)> {
    let causes = holdups.causes.iter().map(|(&root, &share)| (root, share));
    causes.filter(|&(root, _)| counts(root)).max_by(|one, other| one.1.total_cmp(&other.1))
}

/// `share` is that of the cause on all workers.
fn describe(holdups: &Holdups, cause: Root, share: f64) -> Option<String> {
    let chief = holdups.waits.iter().find(|it| it.cause == cause)?;
    let cores = holdups.workers.iter().find(|pace| pace.worker == chief.worker).and_then(|pace| pace.cores);
    let split = cores.filter(|_| cause == Root::Cpu).map(|cores| format!(" ({cores})")).unwrap_or_default();
    let several = if 2.0 * chief.share > share { "" } else { "several workers, and most of all " };
    Some(format!("{several}{chief}{split}"))
}

#[cfg(test)]
mod tests {
    use kahn_protocol::holdup::Holdup;

    use super::*;

    /// The limit of a night whose workers, one after another, are waited for so.
    fn limit_of(shares: &[(Root, f64)], holders_down: usize) -> String {
        let mut holdups = Holdups::default();
        for (port, &(cause, share)) in (1..).zip(shares) {
            let (worker, process) = (([10, 0, 0, 1], port).into(), "a".into());
            *holdups.causes.entry(cause).or_default() += share;
            holdups.waits.push(Holdup {
                worker,
                cause,
                process,
                stage: 0,
                peer: None,
                share,
                late_seconds: 0.0,
            });
        }
        let (holdups, input_start) = (Some(holdups), Some(0.0));
        limit(&Sample { holdups, holders_down, input_start, ..Sample::default() }).unwrap()
    }

    #[test]
    fn a_cause_counts_on_all_workers_together() {
        let (store, cpu) = ((Root::Store, 0.2), (Root::Cpu, 0.25));
        assert_eq!(limit_of(&[cpu, store, store], 0), "the store");
        assert_eq!(limit_of(&[cpu, store], 0), "the machine 10.0.0.1:1, which has a thread busy with `a`");
        assert!(
            limit_of(&[cpu; 3], 0).starts_with("several workers, and most of all the machine 10.0.0.1:1")
        );
    }

    #[test]
    fn holders_that_are_down_are_blamed_only_if_input_is_waited_for() {
        assert_eq!(limit_of(&[(Root::Input, 1.0)], 0), "the holders or listeners of its antennas");
        assert_eq!(limit_of(&[(Root::Holder, 1.0)], 2), "the journal, with 2 of its holders down");
        assert_eq!(limit_of(&[(Root::Network, 1.0)], 2), "the network of worker 10.0.0.1:1");
    }
}

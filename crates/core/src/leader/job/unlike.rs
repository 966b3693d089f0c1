//! Telling the user why workers that are up cannot take a job, such as for another version of a package or of a kind.
//!
//! The design is explained in `journal/decisions/no-stand-ins-for-old-kinds.md`.

use std::collections::BTreeMap;

use kahn_protocol::ledger::changed_kinds;

use crate::leader::scope::Scope;

const MOST_NAMED: usize = 4;

/// What some workers lack of the job's [environment](kahn_process::Environment) or of its kinds' versions, if it must
/// wait for lack of others.
pub(super) fn what_workers_lack(scope: &Scope) -> Option<String> {
    let job = scope.job;
    let profiles = || scope.members.iter().map(|(_, member)| &member.profile);
    let wanted = job.options.workers.filter(|_| job.most_workers == 0 && job.workers.is_empty()).unwrap_or(1);
    if profiles().filter(|profile| profile.can_run(job)).take(wanted as usize).count() >= wanted as usize {
        return None;
    }
    let mut lacking = BTreeMap::new();
    for profile in
        profiles().filter(|it| it.only_job.as_ref().is_none_or(|only| *only == job.submission.folder))
    {
        let need = job.submission.unmet_need(&profile.code).map(|need| format!("lacks {need}"));
        let changed = || changed_kinds(&job.submission.kinds, |kind| profile.kinds.get(kind).copied());
        if let Some(lack) = need.or_else(|| Some(format!("has {}", changed()?))) {
            lacking.entry(lack).or_insert(profile.contact.address);
        }
    }
    let named = lacking.iter().take(MOST_NAMED).map(|(lack, worker)| format!("worker {worker} {lack}"));
    Some(named.collect::<Vec<_>>().join("; ")).filter(|text| !text.is_empty())
}

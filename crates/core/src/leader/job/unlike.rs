//! Telling the user why workers that are up cannot take a job, such as for another version of a package.

use std::collections::BTreeMap;

use super::Scope;

const MOST_NAMED: usize = 4;

/// What some workers lack of the job's [environment](kahn_process::Environment), if it must wait for lack of others.
pub(super) fn what_workers_lack(scope: &Scope) -> Option<String> {
    let job = scope.job;
    // Most jobs have no needs at all.
    job.submission.unmet_need(&BTreeMap::new())?;
    let profiles = || scope.members.iter().map(|(_, member)| &member.profile);
    let wanted = job.options.workers.filter(|_| job.most_workers == 0 && job.workers.is_empty()).unwrap_or(1);
    if profiles().filter(|profile| profile.can_run(job)).count() >= wanted as usize {
        return None;
    }
    let mut lacking = BTreeMap::new();
    for profile in
        profiles().filter(|it| it.only_job.as_ref().is_none_or(|only| *only == job.submission.folder))
    {
        if let Some(need) = job.submission.unmet_need(&profile.code) {
            lacking.entry(need).or_insert(profile.contact.address);
        }
    }
    let named = lacking.iter().take(MOST_NAMED).map(|(need, worker)| format!("worker {worker} lacks {need}"));
    Some(named.collect::<Vec<_>>().join("; ")).filter(|text| !text.is_empty())
}

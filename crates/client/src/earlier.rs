//! `kahn observe` builds a larger network than it once did, and must still resume an earlier release's night.

use std::collections::HashSet;

use kahn_network::{Network, ProcessSpec, stage_of};

const LATER_STAGES: [&str; 3] = ["block_counter", "block_fork", "summed_*"];

/// These are new, or are now worked out otherwise from the same request.
const LATER_PARAMETERS: [&str; 4] = ["calibrates", "least_blocks", "least_gap", "ut1_error"];

/// Whether `old` is the observation `new`, without what has been added to every observation since.
pub(crate) fn is_earlier_form(old: &Network, new: &Network) -> bool {
    let is_later =
        |name: &str| LATER_STAGES.contains(&stage_of(name.split('.').next().unwrap_or(name)).as_str());
    let earlier = |process: &ProcessSpec| {
        let mut process = process.clone();
        process.params.retain(|key, _| !LATER_PARAMETERS.contains(&key.as_str()));
        process
    };
    let kept = new.processes.iter().filter(|process| !is_later(&process.name));
    let channels = HashSet::<_>::from_iter(old.channels.iter().map(|channel| format!("{channel:?}")));
    let counts = |network: &Network| network.processes.iter().any(|process| process.kind == "block_counter");
    counts(new)
        && !counts(old)
        && kept.map(earlier).eq(old.processes.iter().map(earlier))
        && new
            .channels
            .iter()
            .all(|it| is_later(&it.from) || is_later(&it.to) || channels.contains(&format!("{it:?}")))
}

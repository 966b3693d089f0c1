//! Machines and inputs that are of no use to a job, in the words that the page and `kahn status` share.

use kahn_ingest::{Binding, DiskStatus};
use kahn_process::view::Weight;
use kahn_protocol::control::WorkerView;

use crate::Sample;

const MOST_NAMED: usize = 10;

/// Names the holders of the journal that don't answer, and says whether input is still taken. A job's binding and sample
/// give stations their antennas' names.
pub fn disk_trouble(disks: &DiskStatus, job: Option<(&Binding, &Sample)>) -> Option<String> {
    let down = listed(disks.silent.iter().map(ToString::to_string))?;
    let name = |station| {
        let (binding, sample) = job?;
        sample.antenna(binding.stations.iter().find(|(_, it)| **it == station)?.0).cloned()
    };
    let unheard = disks.unheard.iter().map(|&station| name(station).unwrap_or(format!("station {station}")));
    let input = match (disks.seconds_left, listed(unheard)) {
        (None, _) => "no input is taken".into(),
        (Some(_), Some(unheard)) => format!("no listener is left for {unheard}, whose input is being lost"),
        (Some(0), None) => "another's disk is full, and what doesn't fit is lost".into(),
        (Some(_), None) => "the others still take input".into(),
    };
    Some(format!("these holders of the journal don't answer: {down}; {input}"))
}

/// A job's sources of which no listener answers.
pub fn unheard_sources(binding: &Binding, disks: &DiskStatus) -> Vec<String> {
    let unheard = binding.stations.iter().filter(|(_, station)| disks.unheard.contains(station));
    unheard.map(|(source, _)| source.clone()).collect()
}

/// Names the workers that cannot run a job, and gives the first one's reason.
pub fn unfit_workers<'a>(workers: impl IntoIterator<Item = &'a WorkerView>, job: &str) -> Option<String> {
    let unfit =
        workers.into_iter().filter_map(|worker| Some((worker.address.clone(), worker.cannot_run.get(job)?)));
    let (addresses, reasons): (Vec<_>, Vec<_>) = unfit.unzip();
    Some(format!("{} cannot run it: {}", listed(addresses.into_iter())?, reasons[0]))
}

/// Gives the share of the data that has weight, and names the inputs without it.
pub fn describe_weight(weight: &Weight) -> String {
    let without = listed(weight.without.iter().cloned()).map(|names| format!(" (without: {names})"));
    format!("{:.1}% of the latest data has weight{}", 100.0 * weight.share, without.unwrap_or_default())
}

pub(crate) fn listed(mut names: impl Iterator<Item = String>) -> Option<String> {
    let named = Vec::from_iter(names.by_ref().take(MOST_NAMED)).join(", ");
    match names.count() {
        0 => Some(named).filter(|named| !named.is_empty()),
        more => Some(format!("{named} and {more} more")),
    }
}

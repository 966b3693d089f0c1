//! Machines that are of no use to a job, in the words that the page and `kahn status` share.

use anyhow::{Context, Result};
use kahn_ingest::{DiskStatus, Journal};
use kahn_protocol::control::WorkerView;

const MOST_NAMED: usize = 10;

/// Names the holders of the journal that don't answer, and says whether input is still taken.
pub async fn disk_trouble(journal: &Journal, disks: Option<&DiskStatus>) -> Result<Option<String>> {
    let Some(disks) = disks.filter(|disks| disks.down > 0) else { return Ok(None) };
    let array = journal.array();
    let machines = array.map().await?.context("there is no map")?.machines();
    let up = array.ask_holders(machines.iter().copied(), 0..0).await;
    let down = machines.iter().filter(|machine| !up.contains_key(machine)).map(ToString::to_string);
    let input = match disks.seconds_left {
        Some(_) => "the others still take input",
        None => "no input is taken",
    };
    Ok(listed(down).map(|down| format!("these holders of the journal don't answer: {down}; {input}")))
}

/// Names the workers that cannot run a job, and gives the first one's reason.
pub fn unfit_workers<'a>(workers: impl IntoIterator<Item = &'a WorkerView>, job: &str) -> Option<String> {
    let unfit =
        workers.into_iter().filter_map(|worker| Some((worker.address.clone(), worker.cannot_run.get(job)?)));
    let (addresses, reasons): (Vec<_>, Vec<_>) = unfit.unzip();
    Some(format!("{} cannot run it: {}", listed(addresses.into_iter())?, reasons[0]))
}

fn listed(mut names: impl Iterator<Item = String>) -> Option<String> {
    let named = Vec::from_iter(names.by_ref().take(MOST_NAMED)).join(", ");
    match names.count() {
        0 => Some(named).filter(|named| !named.is_empty()),
        more => Some(format!("{named} and {more} more")),
    }
}

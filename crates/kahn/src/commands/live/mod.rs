//! The commands for input that cannot be replayed, and what they share.

#[cfg(feature = "radio")]
mod antenna_sim;
mod binding;
#[cfg(feature = "radio")]
mod capture;
#[cfg(feature = "radio")]
mod domains;
#[cfg(feature = "radio")]
mod dump;
mod feed;
mod give_up;
#[cfg(feature = "radio")]
mod map;
#[cfg(feature = "radio")]
mod rehearsal;
#[cfg(feature = "radio")]
mod senders;
#[cfg(feature = "radio")]
mod sizing;
mod spool;
#[cfg(feature = "radio")]
mod streams;

use std::time::Duration;

use anyhow::Result;
use kahn_client::ledger::Job;
use kahn_client::{Client, bad_input};
use kahn_ingest::Refused;
use kahn_network::did_you_mean;

#[cfg(feature = "radio")]
pub use self::antenna_sim::AntennaSim;
pub use self::binding::Sources;
#[cfg(feature = "radio")]
pub use self::capture::Capture;
#[cfg(feature = "radio")]
pub use self::dump::Dump;
pub use self::feed::Feed;
pub use self::give_up::give_up;
#[cfg(feature = "radio")]
pub use self::map::{Map, follow_array_file};
#[cfg(feature = "radio")]
pub use self::rehearsal::Rehearsal;
#[cfg(feature = "radio")]
pub use self::senders::send;
#[cfg(feature = "radio")]
pub use self::sizing::Sizing;
pub use self::spool::Spool;
#[cfg(feature = "radio")]
use self::streams::{Streams, parse_seconds};

const LOOK_AT_JOB_EVERY: Duration = Duration::from_secs(1);

fn check_source(job: &Job, source: &str) -> Result<()> {
    let names = job.submission.live_sources.iter().map(|(_, name)| name.as_str());
    if names.clone().any(|name| name == source) {
        return Ok(());
    }
    let hint = if names.len() == 0 { "it has none".into() } else { did_you_mean(source, names) };
    Err(bad_input(format!("the job has no live source `{source}`; {hint}")))
}

/// A job's journal goes when the job is removed, and the errors of writing to it then mean nothing.
async fn unless_removed<T>(client: &mut Client, name: &str, folder: &str, outcome: Result<T>) -> Result<T> {
    if outcome.is_err() && client.refresh().await.is_ok() {
        let is_there = client.job(name).is_ok_and(|job| job.submission.folder == folder);
        anyhow::ensure!(is_there, "job `{name}` was removed");
    }
    outcome
}

/// What the journal refuses is the request's fault.
fn blame(error: anyhow::Error) -> anyhow::Error {
    if error.is::<Refused>() { bad_input(error) } else { error }
}

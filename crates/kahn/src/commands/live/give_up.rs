//! `give-up`: letting a job go on without samples whose machines are gone for good.

use std::collections::BTreeSet;

use anyhow::Result;
use kahn_client::Cursor;
use kahn_client::ledger::Dependence;
use kahn_ingest::Journal;

use super::blame;
use crate::commands::JobArgument;
use crate::terminal::{confirm, counted};

pub async fn give_up(JobArgument { name, store }: &JobArgument) -> Result<()> {
    let client = store.open().await?;
    let events = async |folder: &str| {
        let mut events = Vec::new();
        for job in client.ledger().jobs.values().filter(|job| job.submission.folder == folder) {
            let keep = |event: &_| {
                events.push(Clone::clone(event));
                Ok(())
            };
            client.read_events(job, &mut Cursor::default(), keep).await?;
        }
        Ok(events)
    };
    let dependence = async |folder: &str, sources: &BTreeSet<String>| {
        let job = client.ledger().jobs.values().find(|job| job.submission.folder == folder);
        let Some(job) = job else { return Ok(Dependence::default()) };
        Ok(client.stored_graph(job).await?.map(|graph| job.dependence(&graph, sources)).unwrap_or_default())
    };
    let (journal, folder) = (Journal::new(client.store().clone()), &client.job(name)?.submission.folder);
    let lost = journal.array().give_up(folder, events, dependence).await.map_err(blame)?;
    let outcome = match journal.array().station_ahead(folder).await? {
        Some(station) => format!(
            "still waits, since the clock of station {station} is ahead of the workers' date: set the wrong one right. It does"
        ),
        None => "goes on".into(),
    };
    confirm(format!(
        "job `{name}` {outcome} without the workers that are out of reach; {} that only they had released are now gaps",
        counted(lost, "byte")
    ));
    Ok(())
}

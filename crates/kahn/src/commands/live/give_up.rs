//! `give-up`: letting a job go on without samples whose machines are gone for good.

use anyhow::Result;
use kahn_ingest::Journal;

use super::blame;
use crate::commands::JobArgument;
use crate::terminal::{confirm, counted};

pub async fn give_up(JobArgument { name, store }: &JobArgument) -> Result<()> {
    let client = store.open().await?;
    let (journal, folder) = (Journal::new(client.store().clone()), &client.job(name)?.submission.folder);
    let lost = journal.array().give_up(folder).await.map_err(blame)?;
    client.confirm_changes().await?;
    let outcome = match journal.array().station_ahead(folder).await? {
        Some(station) => format!(
            "still waits, since the clock of station {station} is ahead of the workers' date: set the wrong one right. It does"
        ),
        None => "goes on".into(),
    };
    confirm(format!(
        "job `{name}` {outcome} without the workers that are out of reach; {} that only they had released are lost, and read as zeros",
        counted(lost, "byte")
    ));
    Ok(())
}

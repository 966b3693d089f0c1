//! `spool`: copying what an earlier version kept on a spool to the store.

use std::path::PathBuf;

use anyhow::{Result, bail};
use clap::Args;
use kahn_ingest::import_spool;

use super::blame;
use crate::commands::StoreArgument;
use crate::terminal::{confirm, counted};

#[derive(Args)]
pub struct Spool {
    /// The spool's directory, which is left as it is
    directory: PathBuf,
    #[command(flatten)]
    store: StoreArgument,
}

impl Spool {
    pub async fn run(self) -> Result<()> {
        let client = self.store.open().await?;
        let jobs = client.ledger().jobs.values().map(|job| job.submission.folder.clone()).collect();
        let imported = import_spool(client.store(), &self.directory, &jobs).await.map_err(blame)?;
        client.confirm_input().await?;
        confirm(format!("copied {} to the store", counted(imported.objects as u64, "object")));
        if let Some(first) = imported.damaged.first() {
            let count = imported.damaged.len();
            bail!("{count} more are damaged here, such as {first}; the other spools may have sound copies");
        }
        Ok(())
    }
}

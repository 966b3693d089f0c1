//! `spool`: lending a disk to the journal.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use kahn_client::Client;
use kahn_ingest::Journal;
use kahn_network::ByteSize;
use tokio::sync::Mutex;

use super::blame;
use crate::commands::StoreArgument;

#[derive(Args)]
pub struct Spool {
    /// A directory on this machine's own disk: new, empty, or a spool of this cluster
    directory: PathBuf,
    #[command(flatten)]
    store: StoreArgument,
    /// Where others reach it; across machines use 0.0.0.0:PORT. Port 0 picks a free one
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:0", value_parser = crate::address::socket)]
    listen: SocketAddr,
    /// Spools with the same name never count as two copies [default: one for each running kernel]
    #[arg(long, value_name = "NAME")]
    machine: Option<String>,
    /// The most to hold [default: all but 256MiB of the file system]
    #[arg(long, value_name = "SIZE")]
    size: Option<ByteSize>,
    /// Take checkpoints too, in place of the store
    #[arg(long)]
    checkpoints: bool,
}

impl Spool {
    pub async fn run(self) -> Result<()> {
        let client = Client::open_or_create(&self.store.location).await?;
        let journal = Journal::new(client.store().clone());
        let client = Mutex::new(client);
        let folders = || async {
            let mut client = client.lock().await;
            client.refresh().await?;
            Ok(client.ledger().jobs.values().map(|job| job.submission.folder.clone()).collect())
        };
        let Self { directory, listen, machine, size, checkpoints, .. } = self;
        let spool = kahn_ingest::Spool {
            directory,
            listen,
            machine,
            checkpoints,
            size: size.map_or(u64::MAX, |size| size.0),
        };
        spool.run(&journal, folders).await.map_err(blame)
    }
}

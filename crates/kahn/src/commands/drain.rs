//! `drain`: taking a worker out of a running cluster.

use std::net::SocketAddr;

use anyhow::Result;
use clap::Args;
use kahn_client::bad_input;

use super::StoreArgument;
use super::ask::ask_leader;
use crate::address;
use crate::terminal::{confirm, note};

#[derive(Args)]
pub struct Drain {
    /// The worker's address, as `kahn workers` lists it
    #[arg(value_parser = address::socket)]
    worker: SocketAddr,
    #[command(flatten)]
    store: StoreArgument,
}

impl Drain {
    pub async fn run(self) -> Result<()> {
        let (mut client, address) = (self.store.open_for_cluster().await?, self.worker);
        let worker = ask_leader(&mut client, async |store, leader| {
            kahn_runtime::may_leave(store, leader, address).await
        })
        .await?;
        let worker = worker.ok_or_else(|| {
            bad_input(format!("no worker has the address {address}; `kahn workers` lists those that are up"))
        })?;
        kahn_ingest::Journal::new(client.store().clone()).array().await_relief(address).await?;
        note(format!("draining {address}: it exits after its jobs' next checkpoint"));
        kahn_runtime::drain(client.store(), worker).await?;
        confirm(format!("worker {address} has left"));
        Ok(())
    }
}

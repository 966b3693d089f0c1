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
        let journal = kahn_ingest::Journal::new(client.store().clone());
        // A drain makes itself known before it looks for others, so of two at once, one sees the other.
        let mut counted_on = None::<Vec<_>>;
        let worker = loop {
            let (worker, workers) = ask_leader(&mut client, async |store, leader| {
                let worker = kahn_runtime::may_leave(store, leader, address).await?;
                Ok((worker, kahn_runtime::going(store, leader).await?))
            })
            .await?;
            let worker = worker.ok_or_else(|| {
                bad_input(format!(
                    "no worker has the address {address}; `kahn workers` lists those that are up"
                ))
            })?;
            let others = workers.keys().copied().filter(|&other| other != address);
            let (going, staying): (Vec<_>, Vec<_>) = others.partition(|other| workers[other]);
            if counted_on.is_some_and(|all| all.iter().all(|other| staying.contains(other))) {
                break worker;
            }
            journal.array().await_relief(address, &going).await.map_err(|why| match going.first() {
                Some(other) => why.context(format!("{other} is being drained too; drain one at a time")),
                None => why,
            })?;
            counted_on = Some(staying);
        };
        // A log that was restored without its last changes of holders would look for the samples on this worker.
        client.confirm_changes().await?;
        note(format!("draining {address}: it exits once other workers have its jobs"));
        kahn_runtime::drain(client.store(), worker).await?;
        client.confirm_changes().await?;
        confirm(format!("worker {address} has left"));
        Ok(())
    }
}

//! `drain`: taking a worker out of a running cluster.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use kahn_client::{Client, bad_input};
use tokio::time::sleep;

use super::StoreArgument;
use super::ask::ask_leader;
use crate::address;
use crate::terminal::{confirm, note};

const LOOK_EVERY: Duration = Duration::from_secs(1);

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
            counted_on = tokio::select! {
                relief = journal.array().await_relief(address, &going) => {
                    relief.map_err(|why| match going.first() {
                        Some(other) => why.context(format!("{other} is being drained too; drain one at a time")),
                        None => why,
                    })?;
                    Some(staying)
                }
                () = await_one_staying(&mut client, &going) => None,
            };
            if counted_on.is_none() {
                // Two that have waited for each other must not ask together again.
                sleep(LOOK_EVERY.mul_f64(2.0 * fastrand::f64())).await;
            }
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

/// Returns once one that was `going` is not after all. Its own drain may have been refused, or wait for this one.
async fn await_one_staying(client: &mut Client, going: &[SocketAddr]) {
    loop {
        sleep(LOOK_EVERY).await;
        if !going.is_empty()
            && let Ok(workers) =
                ask_leader(client, async |store, it| kahn_runtime::going(store, it).await).await
            && going.iter().any(|other| workers.get(other) == Some(&false))
        {
            return;
        }
    }
}

//! `submit`, and `run`, which also starts the workers and sees the job to its end.

use anyhow::Result;
use clap::{Args, value_parser};
use kahn_client::Client;
use kahn_client::ledger::JobOptions;
use kahn_process::Registry;

use super::local_cluster::LocalCluster;
use super::{NetworkFile, StoreArgument};
use crate::exit::Exit;
use crate::terminal::{print, state_name};

#[derive(Args)]
pub struct Switches {
    /// Never look for deadlocks, to measure what looking costs
    #[arg(long, hide = true)]
    no_detection: bool,
    /// Never move processes to even the load
    #[arg(long)]
    no_balancing: bool,
}

impl Switches {
    pub fn options(&self, workers: Option<u32>) -> JobOptions {
        JobOptions { workers, detect: !self.no_detection, balance: !self.no_balancing }
    }
}

#[derive(Args)]
pub struct Submit {
    #[command(flatten)]
    network: NetworkFile,
    #[command(flatten)]
    store: StoreArgument,
    /// Start once this many workers are up, and leave any more as spares [default: use all that are up]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    workers: Option<u32>,
    #[command(flatten)]
    switches: Switches,
}

impl Submit {
    pub async fn run(self, registry: &Registry) -> Result<()> {
        let (network, graph) = self.network.load(registry)?;
        let mut client = Client::open_or_create(&self.store.location).await?;
        let job = client.submit(&network, &graph, registry, self.switches.options(self.workers)).await?;
        print(format!("job `{}` is {}", network.name, state_name(job.state)))
    }
}

#[derive(Args)]
pub struct Run {
    #[command(flatten)]
    network: NetworkFile,
    #[command(flatten)]
    cluster: LocalCluster,
}

impl Run {
    pub async fn run(self, registry: &Registry) -> Result<Exit> {
        let (network, graph) = self.network.load(registry)?;
        Ok(self.cluster.run(&network, &graph, registry).await?.exit)
    }
}

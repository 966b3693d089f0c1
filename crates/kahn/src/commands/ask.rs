//! `workers` and `why`: what only the leader knows.

use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use kahn_client::ledger::JobState;
use kahn_client::{Client, NO_WORKER, Status, bad_input};
use kahn_network::{ByteSize, did_you_mean};
use kahn_runtime::Usage;
use tokio::time::timeout;

use super::{JobArgument, StoreArgument};
use crate::terminal::{print, print_json, table};

/// A status is wanted most when something is broken, so it doesn't wait long for the leader.
const STATUS_PATIENCE: Duration = Duration::from_secs(1);

/// A running job's counters, if the leader gives them promptly.
pub async fn usage_now(client: &Client, status: &Status<'_>) -> Option<Usage> {
    let leader = client.leader().filter(|_| status.state == JobState::Running)?;
    let overview = timeout(STATUS_PATIENCE, kahn_runtime::overview(client.store(), leader)).await;
    overview.ok()?.ok()?.jobs.remove(status.name)
}

#[derive(Args)]
pub struct Workers {
    #[command(flatten)]
    store: StoreArgument,
    /// Print one JSON object, which also has each running job's counters
    #[arg(long)]
    json: bool,
}

impl Workers {
    pub async fn run(self) -> Result<()> {
        let client = self.store.open().await?.look_for_leader().await?;
        let overview = kahn_runtime::overview(client.store(), client.leader().context(NO_WORKER)?).await?;
        if self.json {
            return print_json(&overview);
        }
        let rows = overview.workers.into_iter().map(|worker| {
            let role = if worker.is_leader { "leader" } else { "" };
            let [memory, free, resident] =
                [worker.memory, worker.room, worker.resident].map(|bytes| ByteSize(bytes).to_string());
            [
                worker.address,
                role.into(),
                worker.threads.to_string(),
                memory,
                free,
                resident,
                worker.jobs.join(", "),
            ]
        });
        print(table(["WORKER", "ROLE", "THREADS", "BUDGET", "FREE", "RESIDENT", "JOBS"], rows))
    }
}

#[derive(Args)]
pub struct Why {
    #[command(flatten)]
    job: JobArgument,
    /// The process's name
    process: String,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

impl Why {
    pub async fn run(self) -> Result<()> {
        let (client, job) = (self.job.store.open().await?, &self.job.name);
        let network = client.network(client.job(job)?).await?;
        let names = || network.processes.iter().map(|process| process.name.as_str());
        if !names().any(|name| name == self.process) {
            let hint = did_you_mean(&self.process, names());
            return Err(bad_input(format!("the job has no process `{}`; {hint}", self.process)));
        }
        let why = kahn_runtime::why(client.store(), client.leader().context(NO_WORKER)?, job, &self.process)
            .await?;
        if self.json {
            return print_json(&why);
        }
        print(why.waits.iter().map(|wait| format!("{wait}\n")).chain([why.end]).collect::<String>())
    }
}

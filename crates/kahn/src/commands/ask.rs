//! `workers` and `why`: what only the leader knows.

use anyhow::{Context, Result};
use clap::Args;
use kahn_client::{NO_WORKER, bad_input};
use kahn_network::{ByteSize, did_you_mean};

use super::{JobArgument, StoreArgument};
use crate::terminal::{print, print_json, table};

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
        let client = self.store.open().await?;
        let overview = kahn_runtime::overview(client.store(), client.leader().context(NO_WORKER)?).await?;
        if self.json {
            return print_json(&overview);
        }
        let rows = overview.workers.into_iter().map(|worker| {
            let role = if worker.is_leader { "leader" } else { "" };
            let [memory, free] = [worker.memory, worker.room].map(|bytes| ByteSize(bytes).to_string());
            [worker.address, role.into(), worker.threads.to_string(), memory, free, worker.jobs.join(", ")]
        });
        print(table(["WORKER", "ROLE", "THREADS", "BUDGET", "FREE", "JOBS"], rows))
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

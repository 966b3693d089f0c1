//! `workers` and `why`: what only the leader knows.

use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use clap::Args;
use kahn_client::{Client, NO_WORKER, Status, bad_input};
use kahn_network::{ByteSize, did_you_mean};
use kahn_runtime::{Contact, LeaderGone, Overview};
use kahn_store::Store;
use tokio::time::timeout;

use super::{JobArgument, StoreArgument};
use crate::terminal::{print, print_json, table};

/// A status is wanted most when something is broken, so it doesn't wait long for the leader.
const STATUS_PATIENCE: Duration = Duration::from_secs(1);
/// Long enough for workers that have just started, or have just lost their leader, to find one.
const ELECTION_PATIENCE: Duration = Duration::from_secs(3);

/// Puts a question to the leader, and waits a moment if there is none.
pub async fn ask_leader<T>(
    client: &mut Client,
    ask: impl AsyncFn(&Store, Contact) -> Result<T>,
) -> Result<T> {
    let mut deadline = Instant::now() + ELECTION_PATIENCE;
    let mut last_asked = None;
    loop {
        let asked = client.leader();
        let error = match asked {
            Some(leader) => match ask(client.store(), leader).await {
                Err(error) if error.is::<LeaderGone>() => error,
                outcome => return outcome,
            },
            None => anyhow!(NO_WORKER),
        };
        // It may have gone only just now, after a long time over its answer.
        if asked.is_some() && std::mem::replace(&mut last_asked, asked) != asked {
            deadline = Instant::now() + ELECTION_PATIENCE;
        }
        tokio::time::sleep(ELECTION_PATIENCE / 30).await;
        client.refresh().await?;
        // Waiting for a silent leader takes longer than replacing it.
        if Instant::now() >= deadline && client.leader().is_none_or(|leader| Some(leader) == asked) {
            return Err(other_releases(client).await.into_iter().fold(error, anyhow::Error::context));
        }
    }
}

/// What the leader promptly shows of builds that cannot talk to this one.
pub async fn other_releases(client: &Client) -> Option<String> {
    timeout(STATUS_PATIENCE, kahn_runtime::other_releases(client.store(), client.leader()?)).await.ok()?
}

/// The workers and the counters, if the job has not stopped and the leader gives them promptly.
pub async fn overview_now(client: &Client, status: &Status<'_>) -> Option<Overview> {
    let leader = client.leader().filter(|_| !status.state.has_stopped())?;
    timeout(STATUS_PATIENCE, kahn_runtime::overview(client.store(), leader)).await.ok()?.ok()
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
        let overview = ask_leader(&mut self.store.open_for_cluster().await?, kahn_runtime::overview).await?;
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
                worker.domain.unwrap_or_default(),
                worker.jobs.join(", "),
            ]
        });
        print(table(["WORKER", "ROLE", "THREADS", "BUDGET", "FREE", "RESIDENT", "DOMAIN", "JOBS"], rows))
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
        let (mut client, job) = (self.job.open().await?, &self.job.name);
        let network = client.network(client.job(job)?).await?;
        let names = || network.processes.iter().map(|process| process.name.as_str());
        if !names().any(|name| name == self.process) {
            let hint = did_you_mean(&self.process, names());
            return Err(bad_input(format!("the job has no process `{}`; {hint}", self.process)));
        }
        let why = ask_leader(&mut client, async |store, leader| {
            kahn_runtime::why(store, leader, job, &self.process).await
        })
        .await?;
        if self.json {
            return print_json(&why);
        }
        let lately = why.waits_for.map(|it| {
            format!(
                "\nfor {:.0}% of the last seconds, `{}` has waited for {it}",
                100.0 * it.share,
                self.process
            )
        });
        print(
            why.waits
                .iter()
                .map(|wait| format!("{wait}\n"))
                .chain([why.end])
                .chain(lately)
                .collect::<String>(),
        )
    }
}

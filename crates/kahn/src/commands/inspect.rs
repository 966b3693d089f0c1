//! `status`, `events` and `jobs`: what the log says.

use anyhow::Result;
use clap::Args;
use kahn_client::Cursor;
use kahn_client::ledger::Event;
use kahn_network::ByteSize;
use kahn_watch::Lag;
use serde::Serialize;

use super::ask::usage_now;
use super::{JobArgument, StoreArgument};
use crate::journal_status::JournalStatus;
use crate::terminal::{Output, local_time, note, print, print_json, sink_table, state_name, table};

#[derive(Args)]
pub struct Status {
    #[command(flatten)]
    job: JobArgument,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct FullStatus<'a> {
    #[serde(flatten)]
    status: kahn_client::Status<'a>,
    #[serde(flatten)]
    journal: JournalStatus,
    #[serde(flatten)]
    lag: Lag,
}

impl Status {
    pub async fn run(self) -> Result<()> {
        let client = self.job.open().await?.look_for_leader().await?;
        let status = client.status(&self.job.name)?;
        let job = client.job(&self.job.name)?;
        let (journal, usage) = tokio::join!(JournalStatus::of(&client, job), usage_now(&client, &status));
        let lag = Lag::of(job, usage.as_ref(), journal.sources());
        if self.json {
            return print_json(&FullStatus { status, journal, lag });
        }
        let facts = [
            ("state", Some(state_name(status.state))),
            ("cause", status.cause.map(String::from)),
            (
                "stall",
                status.stall.map(|stall| match status.cause {
                    Some(_) => format!("for {:.0} s", stall.seconds),
                    None => format!("for {:.0} s: {}", stall.seconds, stall.cause),
                }),
            ),
            ("workers", status.origin.map(|_| status.workers.len().to_string())),
            ("started", status.origin.map(local_time)),
            ("stopping", status.stop.map(|stop| local_time(stop.asked_at))),
            ("stopped", status.stopped_at.map(local_time)),
            ("lag", lag.lag_seconds.map(|seconds| format!("{seconds:.1} s behind the clock"))),
            ("unread", lag.unread_bytes.map(|bytes| format!("{} of live input", ByteSize(bytes)))),
        ];
        let facts: String =
            facts.into_iter().filter_map(|(name, fact)| Some(format!("{name:9}{}\n", fact?))).collect();
        print(format!("{facts}\n{}{journal}", sink_table(&status)))
    }
}

#[derive(Args)]
pub struct Events {
    #[command(flatten)]
    job: JobArgument,
    /// Print one JSON object a line
    #[arg(long)]
    json: bool,
    /// Go on until the job has stopped
    #[arg(long, short)]
    follow: bool,
}

impl Events {
    pub async fn run(self) -> Result<()> {
        let mut client = self.job.open().await?;
        let (mut cursor, mut output) = (Cursor::default(), Output::open()?);
        let mut show = |event: &Event| match self.json {
            true => output.line(serde_json::to_string(event)?),
            false => output.line(format!("{}  {}", local_time(event.time), event.kind)),
        };
        loop {
            let job = client.job(&self.job.name)?;
            client.read_events(job, &mut cursor, &mut show).await?;
            if !self.follow || job.state.has_stopped() {
                return Ok(());
            }
            client.poll(&self.job.name).await?;
        }
    }
}

#[derive(Args)]
pub struct Jobs {
    #[command(flatten)]
    store: StoreArgument,
    /// Print each job's status, as one JSON object a line
    #[arg(long)]
    json: bool,
}

impl Jobs {
    pub async fn run(self) -> Result<()> {
        let client = self.store.open().await?.look_for_leader().await?;
        let jobs: Vec<_> =
            client.ledger().jobs.keys().map(|name| client.status(name)).collect::<Result<_>>()?;
        for name in client.ledger().removed.values() {
            note(format!("the removed job `{name}` may still have objects; `kahn rm {name}` deletes them"));
        }
        if self.json {
            return jobs.iter().try_for_each(print_json);
        }
        let rows = jobs.iter().map(|job| {
            let (saved, started) = (ByteSize(job.saved_bytes()), job.origin.map(local_time));
            let cause = job.cause.and_then(|cause| cause.lines().next()).unwrap_or_default();
            [
                job.name.into(),
                state_name(job.state),
                saved.to_string(),
                started.unwrap_or_default(),
                cause.into(),
            ]
        });
        print(table(["JOB", "STATE", "SAVED", "STARTED", "CAUSE"], rows))
    }
}

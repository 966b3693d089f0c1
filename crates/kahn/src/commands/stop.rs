//! `stop`: ending a job's sources, so that it finishes with what it has.

use std::collections::BTreeMap;

use anyhow::Result;
use clap::Args;
use kahn_client::NO_WORKER;
use kahn_client::ledger::{Job, JobState};
use kahn_network::{ByteSize, stage_of};

use super::JobArgument;
use crate::exit::{self, Exit};
use crate::terminal::{counted, note, print, state_name};

#[derive(Args)]
pub struct Stop {
    #[command(flatten)]
    job: JobArgument,
}

impl Stop {
    pub async fn run(self) -> Result<Exit> {
        let (name, mut client) = (&self.job.name, self.job.store.open().await?);
        let state = client.job(name)?.state;
        if state.is_final() {
            print(format!("job `{name}` is already {}", state_name(state)))?;
            return exit::of_job(&client, name, &Default::default()).await;
        }
        client.ask_to_stop(name).await?;
        if client.leader().is_some() && matches!(state, JobState::Waiting | JobState::Paused) {
            note(format!("job `{name}` is {}, and stops once it runs", state_name(state)));
        }
        for (source, bytes) in client.end_live_streams(name).await? {
            note(format!("nothing feeds `{source}`, so its last {} are a gap", ByteSize(bytes)));
        }
        loop {
            let status = client.status(name)?;
            if status.state.is_final() || status.state.has_stopped() && !state.has_stopped() {
                break;
            } else if status.state.has_stopped() || client.leader().is_none() {
                let cause = status.cause.unwrap_or(NO_WORKER);
                print(format!(
                    "the stop is recorded, and job `{name}` finishes when it next runs ({cause})"
                ))?;
                return Ok(Exit::Success);
            }
            client.poll(name).await?;
        }
        let job = client.job(name)?;
        print(format!("job `{name}` is {}{}", state_name(job.state), positions(job)))?;
        exit::of_job(&client, name, &Default::default()).await
    }
}

/// A line for each stage of sources.
fn positions(job: &Job) -> String {
    let mut stages = BTreeMap::<_, Vec<_>>::new();
    for (name, position) in job.stop_positions().into_iter().flatten() {
        stages.entry(stage_of(name)).or_default().push((position.tokens, name));
    }
    let line = |(stage, sources): (String, Vec<(u64, &String)>)| {
        let &(tokens, name) = sources.iter().max().expect("a stage has a source");
        let name = if sources.len() == 1 { name } else { &stage };
        format!("\n  {name} wrote at most {}", counted(tokens, "token"))
    };
    stages.into_iter().map(line).collect()
}

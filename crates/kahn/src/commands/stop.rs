//! `stop`: ending a job's sources, so that it finishes with what it has.

use anyhow::Result;
use clap::Args;
use kahn_client::NO_WORKER;
use kahn_client::ledger::Job;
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

/// A line for each run of sources of one stage that ended alike.
fn positions(job: &Job) -> String {
    let positions: Vec<_> = job.stop_positions().into_iter().flatten().collect();
    let alike =
        positions.chunk_by(|(a, at_a), (b, at_b)| at_a.tokens == at_b.tokens && stage_of(a) == stage_of(b));
    let line = |alike: &[(&String, &kahn_client::ledger::StopPosition)]| {
        let (name, position) = alike[0];
        let name = if alike.len() == 1 { name.clone() } else { stage_of(name) };
        format!("\n  {name} wrote at most {}", counted(position.tokens, "token"))
    };
    alike.map(line).collect()
}

//! `stop`: ending a job's sources, so that it finishes with what it has.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use clap::Args;
use kahn_client::ledger::{Job, JobState};
use kahn_client::{Client, NO_WORKER, Shortfall, Shortfalls};
use kahn_ingest::Journal;
use kahn_network::{ByteSize, stage_of};
use kahn_process::Registry;

use super::JobArgument;
use super::instrument_of;
use crate::exit::{self, Exit};
use crate::journal_events::{NO_PACKETS, report_gaps};
use crate::terminal::{confirm, counted, note, print, state_name};

#[derive(Args)]
pub struct Stop {
    #[command(flatten)]
    job: JobArgument,
    /// In lockstep, fill a live source that nothing feeds with zeros [default: only in an observation]
    #[arg(long)]
    fill_gaps: bool,
    /// In lockstep, end such a source where it is, before the others
    #[arg(long, conflicts_with = "fill_gaps")]
    end_short: bool,
}

/// How far a stop has come.
enum Outcome {
    /// The job had ended before.
    Needless,
    /// The job cannot run now, for this reason.
    Recorded(String),
    Stopped,
}

impl Stop {
    pub async fn run(self, registry: &Registry) -> Result<Exit> {
        let (name, mut client) = (&self.job.name, self.job.open().await?);
        let outcome = client.acknowledged(async |client| self.stop(client, registry).await).await?;
        let job = client.job(name)?;
        match outcome {
            Outcome::Needless => confirm(format!("job `{name}` is already {}", state_name(job.state))),
            Outcome::Stopped => {
                confirm(format!("job `{name}` is {}{}", state_name(job.state), positions(job)))
            }
            Outcome::Recorded(cause) => {
                print(format!(
                    "the stop is recorded, and job `{name}` finishes when it next runs ({cause})"
                ))?;
                return Ok(Exit::Success);
            }
        }
        exit::of_job(&client, name, &Default::default()).await
    }

    async fn stop(&self, client: &mut Client, registry: &Registry) -> Result<Outcome> {
        let name = &self.job.name;
        let state = client.job(name)?.state;
        if state.is_final() {
            return Ok(Outcome::Needless);
        }
        client.ask_to_stop(name).await?;
        if client.leader().is_some() && matches!(state, JobState::Waiting | JobState::Paused) {
            note(format!("job `{name}` is {}, and stops once it runs", state_name(state)));
        }
        let job = client.job(name)?;
        if job.awaits_fed() {
            note(format!(
                "it ends after all that its antennas' listeners have heard, and some workers don't answer or have yet to release that. \
                 If this lasts, `kahn events {name}` names them: bring them back, or run `kahn give-up {name}`"
            ));
        }
        let shortfalls = match self.fill_gaps || self.end_short {
            true => client.end_live_streams_at_once(name).await?,
            false => client.end_live_streams(name).await?,
        };
        self.end_silent_streams(client, &shortfalls).await?;
        loop {
            let job = client.job(name)?;
            // No worker of this release has an earlier version of a kind.
            let is_outdated = job.state != JobState::Running
                && job
                    .submission
                    .kinds
                    .iter()
                    .any(|(kind, &old)| registry.get(kind).is_some_and(|it| it.version > old));
            let can_run = !job.state.has_stopped() && !is_outdated && client.has_leader().await?;
            let status = client.status(name)?;
            if status.state.is_final() || status.state.has_stopped() && !state.has_stopped() {
                return Ok(Outcome::Stopped);
            } else if !can_run {
                return Ok(Outcome::Recorded(status.cause.unwrap_or(NO_WORKER).into()));
            } else if let Some(channel) =
                client.job(name)?.stopping.as_ref().and_then(|it| it.looping.as_ref())
                && status.state == JobState::Running
            {
                bail!(
                    "the sources of job `{name}` have ended, but it goes on, since tokens still go round the loop through {channel}\n\
                     if that will end, use `kahn wait {name}`; if not, `kahn cancel {name}`"
                );
            }
            client.poll(name).await?;
        }
    }

    /// Zeros have no weight in an observation, but any other network would take them for data. Ending short may
    /// leave the other sources' input unused. Neither can be undone, so the user chooses.
    async fn end_silent_streams(&self, client: &Client, shortfalls: &Shortfalls) -> Result<()> {
        let (name, journal) = (&self.job.name, Journal::new(client.store().clone()));
        // A capture that was ended has not told of its last gaps.
        let sources = Vec::from_iter(client.job(name)?.submission.live_sources.iter().map(|it| it.1.clone()));
        report_gaps(&mut client.clone(), (name, &sources), &journal, NO_PACKETS).await;
        if shortfalls.is_empty() {
            return Ok(());
        }
        let fills = self.fill_gaps
            || !self.end_short && instrument_of(&client.network(client.job(name)?).await?).is_some();
        let outcome = if fills { "are a gap" } else { "are missing" };
        for (source, &Shortfall { missing, .. }) in shortfalls {
            note(format!("nothing feeds `{source}`, so its last {} {outcome}", ByteSize(missing)));
        }
        ensure!(
            fills || self.end_short,
            "job `{name}` waits for those bytes. Feed them and run `kahn stop {name}` again; or add --fill-gaps to \
             put zeros in their place, or --end-short to do without them"
        );
        let lengths =
            shortfalls.iter().map(|(source, short)| (source.clone(), if fills { short.position } else { 0 }));
        client.end_streams_at(name, &lengths.collect()).await?;
        report_gaps(
            &mut client.clone(),
            (name, &sources),
            &journal,
            "nothing fed it when the job was stopped",
        )
        .await;
        Ok(())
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

//! `stop`: ending a job's sources, so that it finishes with what it has.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use clap::Args;
use kahn_client::ledger::{Job, JobState};
use kahn_client::{Client, NO_WORKER, Shortfall, Shortfalls};
use kahn_ingest::Journal;
use kahn_network::{ByteSize, Graph, stage_of};
use kahn_process::Registry;

use super::{Delay, JobArgument, instrument_of};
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
    /// Outside lockstep, give up for good the live input that a join with a generator has not used for 5 s
    #[arg(long)]
    drop_input: bool,
}

/// How far a stop has come.
enum Outcome {
    /// The job had ended before.
    Needless,
    /// The job cannot run now, for this reason.
    Recorded(String),
    /// The same, and its next run may wait for input, as this says.
    RecordedShort(String, String),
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
            Outcome::RecordedShort(cause, shortfall) => {
                print(format!(
                    "the stop is recorded, but job `{name}` is not running ({cause}), and cannot finish until {shortfall}\n\
                     if nothing will feed that, run `kahn stop {name}` with --fill-gaps or --end-short once the job runs"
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
        if self.drop_input {
            client.drop_unused_input(name).await?;
        }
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
        // Only a run can tell how far generators have got, and a stream that has ended can be filled no further.
        let awaits_generators = has_generator_in_step(client, name).await?;
        let is_at_once = self.fill_gaps && !awaits_generators || self.end_short;
        let mut is_settled = self.end_streams(client, is_at_once).await?;
        let mut delay = Delay::new();
        loop {
            let job = client.job(name)?;
            // No worker of this release has an earlier version of a kind.
            let is_outdated = job.state != JobState::Running
                && job
                    .submission
                    .kinds
                    .iter()
                    .any(|(kind, &old)| registry.get(kind).is_some_and(|it| it.version > old));
            // The user may never want that.
            let awaits_take_over = job.cause.as_ref().is_some_and(|it| it.ends_with("--take-over`"));
            let can_run =
                !job.state.has_stopped() && !is_outdated && !awaits_take_over && client.has_leader().await?;
            let status = client.status(name)?;
            if status.state.is_final() || status.state.has_stopped() && !state.has_stopped() {
                return Ok(Outcome::Stopped);
            } else if !can_run {
                let job = client.job(name)?;
                let is_unsettled = job.submission.lockstep && job.awaits_fed()
                    || awaits_generators && !self.end_short && job.stop_positions().is_none();
                let (cause, short) =
                    (status.cause.unwrap_or(NO_WORKER).into(), client.short_sources(name).await?);
                let shortfall = match short.first() {
                    _ if is_unsettled => {
                        "its live sources are fed up to a position that its next run chooses".into()
                    }
                    Some(first) => {
                        format!("each short live source, such as `{first}`, is fed up to the stop's position")
                    }
                    None => return Ok(Outcome::Recorded(cause)),
                };
                return Ok(Outcome::RecordedShort(cause, shortfall));
            } else if !is_settled {
                // A leader has come since.
                is_settled = self.end_streams(client, is_at_once).await?;
                continue;
            }
            let stopping = client.job(name)?.stopping.as_ref().filter(|_| status.state == JobState::Running);
            if let Some(channel) = stopping.filter(|it| !it.drops_input).and_then(|it| it.unread.as_ref()) {
                bail!(
                    "job `{name}` goes on until it has used the live input in the channel {channel} or in its reader's state, and \
                     has not been seen to use any for 5 s\n\
                     if it will, use `kahn wait {name}`; if not, `kahn stop {name} --drop-input` gives that input up for good"
                );
            } else if let Some(channel) = stopping.and_then(|it| it.looping.as_ref()) {
                bail!(
                    "the sources of job `{name}` have ended, but it goes on, since tokens still go round the loop through {channel}\n\
                     if that will end, use `kahn wait {name}`; if not, `kahn cancel {name}`"
                );
            }
            delay.tell(&status);
            client.poll(name).await?;
        }
    }

    /// Returns false if some may have stayed open, for want of a position.
    async fn end_streams(&self, client: &mut Client, is_at_once: bool) -> Result<bool> {
        let name = &self.job.name;
        let shortfalls = match is_at_once {
            true => client.end_live_streams_at_once(name).await?,
            false => client.end_live_streams(name).await?,
        };
        let Job { submission, .. } = client.job(name)?;
        let needs_position = submission.lockstep && !submission.live_sources.is_empty();
        let is_settled = !needs_position || client.job(name)?.stop_positions().is_some();
        self.end_silent_streams(client, &shortfalls).await?;
        Ok(is_settled)
    }

    /// Zeros have no weight in an observation, but any other network would take them for data. Ending short may
    /// leave the other sources' input unused, though it is kept. Neither can be undone, so the user chooses.
    async fn end_silent_streams(&self, client: &mut Client, shortfalls: &Shortfalls) -> Result<()> {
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
        let lengths = shortfalls.iter().map(|(source, short)| (source.clone(), short.position));
        match fills {
            true => client.end_streams_at(name, &lengths.collect()).await?,
            false => client.end_streams_short(name, shortfalls).await?,
        }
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

/// Whether a generator is in lockstep with live sources. An observation's only writes a header.
async fn has_generator_in_step(client: &Client, name: &str) -> Result<bool> {
    let job = client.job(name)?;
    let live = job.submission.live_sources.len();
    if !job.submission.lockstep || live == 0 || instrument_of(&client.network(job).await?).is_some() {
        return Ok(false);
    }
    let sources = |graph: Graph| graph.processes.iter().filter(|it| it.inputs.is_empty()).count();
    Ok(client.stored_graph(job).await?.is_some_and(|graph| sources(graph) > live))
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

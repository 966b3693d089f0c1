//! `feed`: journalling standard input, or what a program writes.
//!
//! The design is explained in `journal/decisions/feed-command.md`.

use std::ffi::OsString;
use std::ops::Range;
use std::process::Stdio;
use std::sync::OnceLock;

use anyhow::{Context, Result, bail};
use clap::Args;
use kahn_client::ledger::JobState;
use kahn_client::{Client, JobDemand, bad_input};
use kahn_external::Writers;
use kahn_ingest::{Journal, Progress, Refused, Unwanted};
use kahn_network::ProcessId;
use tokio::process::Command;

use super::{LOOK_AT_JOB_EVERY, blame, check_source, unless_removed};
use crate::commands::JobArgument;
use crate::journal_events::with_stall_events;
use crate::terminal::{Output, note, state_name};

/// A pipe's usual 64 KiB costs a hand-over between threads for each.
const PIPE_BYTES: usize = 1 << 20;

#[derive(Args)]
pub struct Feed {
    #[command(flatten)]
    job: JobArgument,
    /// The name of a `live` process
    source: String,
    /// Where the input starts in the source's stream; bytes that it already has are skipped
    #[arg(long, value_name = "N", default_value_t = 0)]
    offset: u64,
    /// Print how many of the stream's bytes are durable, at the start and whenever that grows
    #[arg(long)]
    acks: bool,
    /// With each of those, print the offset up to which this input is durable or has been found to be the stream's, and
    /// that up to which it cannot be compared yet
    #[arg(long, hide = true, requires = "acks")]
    compared: bool,
    /// Don't end the stream at the end of the input
    #[arg(long)]
    keep_open: bool,
    /// After `--`: feed this command's output in place of standard input, and end the stream only if it exits 0
    #[arg(value_name = "COMMAND")]
    producer: Vec<OsString>,
}

impl Feed {
    pub async fn run(self) -> Result<()> {
        // It comes first, since a producer that has died can no longer be found.
        let writers = (self.producer.is_empty() && !self.keep_open).then(Writers::find);
        let mut client = self.job.open().await?;
        let (name, source) = (&self.job.name, &self.source);
        let job = client.job(name)?;
        check_source(job, source)?;
        let folder = job.submission.folder.clone();
        let (mut output, mut acknowledged, mut has_gaps) = (Output::open()?, None, false);
        let acknowledge = |Progress { durable, gap_bytes, .. }, Range { start, end }: Range<u64>| {
            has_gaps = gap_bytes > 0;
            if acknowledged.is_none() && durable > self.offset {
                note(format!(
                    "`{source}` has {durable} bytes, so input up to there is skipped; new input needs --offset {durable}"
                ));
            }
            let line = if self.compared { format!("{durable} {start} {end}") } else { durable.to_string() };
            if acknowledged.replace(line.clone()).as_ref() != Some(&line) && self.acks {
                // Samples matter more than whoever was listening.
                output.line(line).ok();
            }
        };
        let journal = Journal::new(client.store().clone());
        if job.state == JobState::Finished
            && !journal.progress(&folder).await?.get(source).is_some_and(|source| source.ended)
        {
            bail!(finished(name));
        }
        let demand = JobDemand::new(&client, &journal, name, source)?
            .asking(|client, name, id, end| Box::pin(waits_for(client, name, id, end)));
        let watcher = client.clone();
        let (reporter, fed) =
            (client.clone(), Box::pin(self.journal_input(writers, &demand, &journal, &folder, acknowledge)));
        let told = async {
            journal.wait_for_end(&folder, source).await.ok()?;
            news_of_stop(&mut client, &journal, name, source).await
        };
        // A stop must also reach a feeder whose input is quiet.
        let fed = tokio::select! {
            biased;
            error = tell_of_stops(watcher, name, source) => Err(error),
            fed = with_stall_events(&reporter, (name, source), &journal, reporter.store().copying_logs(fed)) => fed,
            Some(news) = told => bail!(news),
        };
        if let Some(&Unwanted(length)) = fed.as_ref().err().and_then(anyhow::Error::downcast_ref) {
            bail!(why_unwanted(&mut client, &journal, (name, source), length).await?);
        }
        // Bytes for which a stop has put a gap are skipped like any that the source has, but are not durable.
        if fed.as_ref().map_or_else(|error| error.is::<Refused>(), |failure| failure.is_none() && has_gaps)
            && let Some(news) = news_of_stop(&mut client, &journal, name, source).await
        {
            bail!(news);
        }
        let failure = unless_removed(&mut client, name, &folder, fed.map_err(blame)).await?;
        client.confirm_input().await?;
        failure.map_or(Ok(()), |why| bail!("{why}; what it wrote is durable, and `{source}` stays open"))
    }

    /// Gives how the producer failed, if it did.
    async fn journal_input(
        &self,
        writers: Option<Writers>,
        demand: &JobDemand<'_>,
        journal: &Journal,
        folder: &str,
        acknowledge: impl FnMut(Progress, Range<u64>),
    ) -> Result<Option<String>> {
        let feed = kahn_ingest::Feed { offset: self.offset, keep_open: self.keep_open, acks: self.acks };
        let stream = (folder, self.source.as_str());
        let [program, arguments @ ..] = &self.producer[..] else {
            rustix::pipe::fcntl_setpipe_size(std::io::stdin(), PIPE_BYTES).ok();
            let casualty = OnceLock::new();
            let is_whole = || casualty.get_or_init(|| writers.as_ref()?.casualty()).is_none();
            feed.run_for(demand, journal, stream, (tokio::io::stdin(), is_whole), acknowledge).await?;
            let failure = |(id, status)| format!("process {id}, which wrote the input, failed ({status})");
            return Ok(casualty.into_inner().flatten().map(failure));
        };
        let name = program.display();
        let producer =
            Command::new(program).args(arguments).stdout(Stdio::piped()).kill_on_drop(true).spawn();
        let mut producer = producer.map_err(|error| bad_input(format!("cannot run {name}: {error}")))?;
        let output = producer.stdout.take().context("its output is piped")?;
        rustix::pipe::fcntl_setpipe_size(&output, PIPE_BYTES).ok();
        feed.run_for(demand, journal, stream, (output, || false), acknowledge).await?;
        let status = producer.wait().await?;
        if !status.success() {
            return Ok(Some(format!("{name} failed ({status})")));
        }
        feed.run(journal, folder, &self.source, tokio::io::empty(), |_, _| {}).await.map(|()| None)
    }
}

/// Whether a job waits for a source's bytes from `end` on, if its leader answers.
async fn waits_for(client: &Client, name: &str, id: ProcessId, end: u64) -> Option<bool> {
    let (store, leader, job) = (client.store(), client.leader()?, client.job(name).ok()?);
    let overview = kahn_runtime::overview(store, leader).await.ok()?;
    let next = overview.jobs.get(name).and_then(|usage| usage.next_tokens.get(&id));
    let (has_read_all, sources) = (next.is_some_and(|token| token.end > end), &job.submission.live_sources);
    if !has_read_all || sources.len() == 1 {
        return Some(has_read_all);
    }
    // Input that has been read is still kept while it waits at a join for another stream. So a sink must want more.
    let source = format!("`{}`", sources.iter().find(|(source, _)| *source == id)?.1);
    for sink in job.sinks.values().filter(|sink| sink.ending.is_none()) {
        if kahn_runtime::why(store, leader, name, &sink.name).await.is_ok_and(|why| why.end.contains(&source))
        {
            return Some(true);
        }
    }
    Some(false)
}

fn finished(name: &str) -> String {
    format!("job `{name}` has finished, so nothing would read the input")
}

/// What to tell a feeder whose job takes no more than `length` bytes. A stream that is at a stop's position is ended.
async fn why_unwanted(
    client: &mut Client,
    journal: &Journal,
    (name, source): (&str, &str),
    length: u64,
) -> Result<String> {
    client.refresh().await?;
    let job = client.job(name)?;
    if job.stop_positions().and_then(|positions| positions.get(source)?.bytes).is_some_and(|at| at <= length)
    {
        client.end_streams_at(name, &[(source.into(), 0)].into()).await?;
    }
    let why = match job.state {
        JobState::Finished => finished(name),
        _ => format!("job `{name}` was stopped: `{source}` takes no more than {length} bytes"),
    };
    Ok(news_of_stop(client, journal, name, source).await.unwrap_or(why))
}

/// Says whenever the job has stopped reading. Returns only if the job is gone.
async fn tell_of_stops(mut client: Client, name: &str, source: &str) -> anyhow::Error {
    let mut told = None;
    loop {
        if let Ok(job) = client.job(name)
            && told.replace(job.state) != Some(job.state)
            && job.state.has_stopped()
            && job.state != JobState::Finished
            && !(job.submission.lockstep && job.stopping.is_some())
        {
            let until =
                if job.state.is_final() { "never read" } else { "not read until it is submitted again" };
            note(format!(
                "job `{name}` has stopped ({}): input to `{source}` is kept, but {until}",
                state_name(job.state)
            ));
        }
        tokio::time::sleep(LOOK_AT_JOB_EVERY).await;
        if let Err(error) = client.poll(name).await {
            return error;
        }
    }
}

/// What to tell a feeder, if a stop has ended its stream.
async fn news_of_stop(client: &mut Client, journal: &Journal, name: &str, source: &str) -> Option<String> {
    client.refresh().await.ok()?;
    let job = client.job(name).ok().filter(|job| job.stopping.is_some())?;
    let progress = journal.progress(&job.submission.folder).await.ok()?;
    let Progress { durable: length, gap_bytes, .. } =
        *progress.get(source).filter(|progress| progress.ended)?;
    let position = job.stop_positions().and_then(|positions| positions.get(source)?.bytes);
    let used = position.map_or(length, |position| position.min(length));
    let gaps = if gap_bytes > 0 { format!(" ({gap_bytes} of them in gaps)") } else { String::new() };
    Some(format!("job `{name}` was stopped: `{source}` ends after {used} bytes{gaps}, and takes no more"))
}

//! How much of a live source's stream a job will still read.

use anyhow::{Context, Result};
use futures_util::future::BoxFuture;
use kahn_ingest::{Demand, Journal};
use kahn_network::{Graph, ProcessId};
use kahn_process::Role;
use kahn_protocol::ledger::{Job, JobState};
use tokio::sync::{Mutex, MutexGuard};

use crate::Client;

/// Asks a client's leader whether the job of this name waits for a source's bytes from this offset on. `None` if it does not answer.
pub type AskLeader = for<'a> fn(&'a Client, &'a str, ProcessId, u64) -> BoxFuture<'a, Option<bool>>;

/// A job's demand for one source's bytes, as the log has it.
///
/// A stop is recorded before its position is taken from the journal. So bytes that were durable before the log was
/// seen to have no stop come before any.
pub struct JobDemand<'a> {
    client: Mutex<Client>,
    journal: &'a Journal,
    name: &'a str,
    source: &'a str,
    is_lockstep: bool,
    sources: u64,
    ask_leader: AskLeader,
}

impl<'a> JobDemand<'a> {
    /// Does no I/O.
    pub fn new(client: &Client, journal: &'a Journal, name: &'a str, source: &'a str) -> Result<Self> {
        let submission = &client.job(name)?.submission;
        let (is_lockstep, sources) = (submission.lockstep, submission.live_sources.len() as u64);
        let ask_leader: AskLeader = |_, _, _, _| Box::pin(async { None });
        Ok(Self { client: client.clone().into(), journal, name, source, is_lockstep, sources, ask_leader })
    }

    /// Has it ask the leader whether the job waits for input. The log tells that later, and not behind a join.
    pub fn asking(self, ask_leader: AskLeader) -> Self {
        Self { ask_leader, ..self }
    }

    fn id(&self, job: &Job) -> Result<ProcessId> {
        let mut sources = job.submission.live_sources.iter();
        Ok(sources.find(|(_, name)| name == self.source).context("the source was removed")?.0)
    }

    /// Whether the job has read all the whole tokens before `end`, and waits for more. Input is refused at once by one that has finished or that
    /// a stop keeps from reading more.
    async fn has_read(&self, end: u64) -> Result<bool> {
        let client = self.refreshed().await?;
        let job = client.job(self.name)?;
        if job.state == JobState::Finished || self.before_stop(&client, end + 1).await? == Some(end) {
            return Ok(true);
        }
        let id = self.id(job)?;
        if let Some(is_waiting) = (self.ask_leader)(&client, self.name, id, end).await {
            return Ok(is_waiting);
        }
        let read = job.checkpoint.iter().flat_map(|last| &last.fed).find(|(source, _)| *source == id);
        let each = client.stored_graph(job).await?.and_then(|graph| token_bytes(&graph, id));
        Ok(read.is_some_and(|&(_, read)| read.saturating_add(each.unwrap_or(1)) > end))
    }

    async fn refreshed(&self) -> Result<MutexGuard<'_, Client>> {
        let mut client = self.client.lock().await;
        client.refresh().await?;
        Ok(client)
    }

    async fn before_stop(&self, client: &Client, end: u64) -> Result<Option<u64>> {
        let job = client.job(self.name)?;
        if job.stopping.is_none() || !job.submission.lockstep {
            return Ok(Some(end));
        } else if let Some(positions) = job.stop_positions() {
            return Ok(Some(positions.get(self.source).and_then(|at| at.bytes).unwrap_or(end).min(end)));
        }
        let graph = client.stored_graph(job).await?;
        let least = self.least_position(job, graph.as_ref())?;
        let is_choosing = !job.state.has_stopped() && client.leader().is_some();
        // Only a run can tell how far a generator has got.
        let sources = graph.iter().flat_map(|graph| &graph.processes).filter(|it| it.inputs.is_empty());
        let may_rise = is_choosing || job.awaits_fed() || sources.count() > job.submission.live_sources.len();
        Ok((end <= least || !may_rise || job.state.is_final()).then_some(end.min(least)))
    }

    /// The offset in this source that the furthest had been fed at the stop.
    fn least_position(&self, job: &Job, graph: Option<&Graph>) -> Result<u64> {
        let own = self.id(job)?;
        let fed = job.stopping.iter().flat_map(|stopping| &stopping.fed);
        let token_bytes = |source| token_bytes(graph?, source);
        let offset = |(&source, &bytes): (_, &u64)| match token_bytes(source).zip(token_bytes(own)) {
            Some((its, own)) => Some(bytes.div_ceil(its).saturating_mul(own)),
            None => (source == own).then_some(bytes),
        };
        Ok(fed.filter_map(offset).max().unwrap_or(0))
    }
}

fn token_bytes(graph: &Graph, source: ProcessId) -> Option<u64> {
    match graph.process(source).role {
        Role::Live { token_bytes } => Some(token_bytes as u64),
        _ => None,
    }
}

impl Demand for JobDemand<'_> {
    async fn wanted(&self, end: u64) -> Result<Option<u64>> {
        let client = self.refreshed().await?;
        let job = client.job(self.name)?;
        if job.state != JobState::Finished {
            return self.before_stop(&client, end).await;
        }
        let progress = self.journal.progress(&job.submission.folder).await?;
        let progress = progress.get(self.source).copied().unwrap_or_default();
        Ok(Some(if progress.ended { end } else { end.min(progress.durable) }))
    }

    async fn confirmed(&self, end: u64) -> Result<Option<u64>> {
        match self.is_lockstep {
            true => self.before_stop(&*self.refreshed().await?, end).await,
            false => Ok(Some(end)),
        }
    }

    async fn is_waiting(&self, end: u64) -> bool {
        self.has_read(end).await.unwrap_or(false)
    }

    fn sources(&self) -> u64 {
        self.sources
    }
}

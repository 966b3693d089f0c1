//! Stopping a job early, so that it finishes with what it has.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Result;
use kahn_ingest::Journal;
use kahn_network::placement::station_of;
use kahn_process::Role;
use kahn_protocol::ledger::{Change, Job, JobChange, JobState};

use crate::{Client, bad_input};

/// Longer than captures take to make gaps of their own when all of their antennas fall silent.
const FEEDER_PATIENCE: Duration = Duration::from_secs(5);

/// The live streams that no feeder has brought to a stop's position.
pub type Shortfalls = BTreeMap<String, Shortfall>;

/// How a live stream falls short of a stop's position, in bytes.
#[derive(Clone, Copy, Debug)]
pub struct Shortfall {
    /// The length that it should have.
    pub position: u64,
    /// How much of that it lacks.
    pub missing: u64,
}

impl Client {
    /// Asks the job to stop, unless it has been asked or has nothing more to save. All that its live
    /// sources have acknowledged by now comes before the stop. [`Client::end_live_streams`] is next.
    pub async fn ask_to_stop(&mut self, name: &str) -> Result<()> {
        let Job { submission, state, .. } = self.job(name)?;
        if !submission.can_stop && !state.is_final() {
            return Err(bad_input(format!(
                "job `{name}` was submitted by a kahn without `stop`; use `kahn cancel {name}`"
            )));
        }
        if let Some(graph) = self.stored_graph(self.job(name)?).await?.filter(|_| !state.is_final()) {
            let sources = (0..).zip(&graph.processes).filter(|(_, process)| process.inputs.is_empty());
            let fed = graph.downstream_of(sources.map(|(id, _)| id));
            // With no source at all behind it, a sink ends by itself or never.
            let job = self.job(name)?;
            let is_going = job.state == JobState::Running;
            if let Some(sink) = job.running_sinks().find(|sink| is_going && !fed.contains(sink)) {
                return Err(bad_input(format!(
                    "no source feeds sink `{}`, so a stop cannot end it; use `kahn cancel {name}`",
                    graph.process(sink).name
                )));
            }
        }
        let folder = submission.folder.clone();
        let ask = |fed| Change::Job(name.into(), JobChange::AskToStop { fed });
        self.change_job(name, |job| {
            Ok((job.stopping.is_none() && !job.state.is_final()).then(|| ask(BTreeMap::new())))
        })
        .await?;
        if !self.job(name)?.awaits_fed() {
            return Ok(());
        }
        // Feeders rely on this coming after the request. The leader finds out what is unknown now.
        let progress = Journal::new(self.store.clone()).exact_progress(&folder).await?;
        self.change_job(name, |job| {
            // A mend may have given the sources other ids by now.
            let durable = |(id, name): &(_, String)| {
                let progress = progress.get(name).copied().unwrap_or_default();
                (!progress.is_unknown).then_some((*id, progress.durable))
            };
            let fed = job.submission.live_sources.iter().filter_map(durable).collect();
            Ok((job.awaits_fed() && !job.state.is_final()).then(|| ask(fed)))
        })
        .await
    }

    /// Lets the stop of a job drop live input that a join with a generator has not used for 5 s.
    pub async fn drop_unused_input(&mut self, name: &str) -> Result<()> {
        self.change_job(name, |job| {
            let is_news = job.stopping.as_ref().is_some_and(|it| !it.drops_input) && !job.state.is_final();
            Ok(is_news.then(|| Change::Job(name.into(), JobChange::DropInput)))
        })
        .await
    }

    /// Ends live streams in lockstep where they are, before the stop's position. The job keeps what the others have beyond.
    pub async fn end_streams_short(&mut self, name: &str, sources: &Shortfalls) -> Result<()> {
        self.change_job(name, |job| {
            let is_news = job.stopping.as_ref().is_some_and(|it| !it.ends_short) && !job.state.is_final();
            Ok(is_news.then(|| Change::Job(name.into(), JobChange::EndShort)))
        })
        .await?;
        self.end_streams_at(name, &sources.keys().map(|source| (source.clone(), 0)).collect()).await
    }

    /// Ends the live streams of a job that has been asked to stop. One with a position ends once it is there;
    /// those that no feeder brings there stay open, and are returned.
    ///
    /// Positions are chosen by the leader. Without one, streams that need them stay open.
    pub async fn end_live_streams(&mut self, name: &str) -> Result<Shortfalls> {
        self.end_streams(name, false).await
    }

    /// The same, for a caller that will end the short ones too. If no leader can choose positions now, the stream that
    /// has got furthest stands for them, so that the job's next run needs nobody.
    ///
    /// That needs feeders, which keep to what the stop has recorded. Antennas go on, and a run may have saved what they gave since.
    pub async fn end_live_streams_at_once(&mut self, name: &str) -> Result<Shortfalls> {
        let graph = self.stored_graph(self.job(name)?).await?;
        let is_fed = graph.is_some_and(|graph| graph.processes.iter().all(|it| station_of(it).is_none()));
        self.end_streams(name, is_fed).await
    }

    /// The length of each live stream of a job in lockstep, if it has as many tokens as the furthest had when the stop came.
    async fn level_lengths(&self, name: &str) -> Result<Option<BTreeMap<String, u64>>> {
        let job = self.job(name)?;
        let stopping = job.stopping.as_ref().filter(|_| !job.awaits_fed());
        let Some((stopping, graph)) = stopping.zip(self.stored_graph(job).await?) else { return Ok(None) };
        let token_bytes = |id| match graph.process(id).role {
            Role::Live { token_bytes } => token_bytes as u64,
            _ => 1,
        };
        let tokens =
            stopping.fed.iter().map(|(&id, bytes)| bytes.div_ceil(token_bytes(id))).fold(1, u64::max);
        let length = |(id, source): &(_, String)| (source.clone(), tokens.saturating_mul(token_bytes(*id)));
        Ok(Some(job.submission.live_sources.iter().map(length).collect()))
    }

    /// The open live sources of a job in lockstep that are short of its stop's position, as far as that is known with no run.
    pub async fn short_sources(&self, name: &str) -> Result<Vec<String>> {
        let job = self.job(name)?;
        let mut lengths =
            self.level_lengths(name).await?.filter(|_| job.submission.lockstep).unwrap_or_default();
        let progress = Journal::new(self.store.clone()).progress(&job.submission.folder).await?;
        lengths.retain(|source, &mut length| {
            let length = job.stop_positions().and_then(|all| all[source].bytes).unwrap_or(length);
            progress.get(source).is_none_or(|it| !it.ended && it.durable < length)
        });
        Ok(lengths.into_keys().collect())
    }

    async fn end_streams(&mut self, name: &str, is_at_once: bool) -> Result<Shortfalls> {
        let (journal, submission) = (Journal::new(self.store.clone()), self.job(name)?.submission.clone());
        let mut open: BTreeMap<_, _> =
            submission.live_sources.into_iter().map(|(_, name)| (name, 0)).collect();
        while submission.lockstep && !open.is_empty() {
            let job = self.job(name)?;
            if let Some(positions) = job.stop_positions() {
                open.iter_mut().for_each(|(source, end)| *end = positions[source].bytes.unwrap_or(0));
                break;
            } else if job.state.has_stopped() || !self.has_leader().await? {
                match self.level_lengths(name).await?.filter(|_| is_at_once) {
                    Some(lengths) => open = lengths,
                    None => return Ok(Shortfalls::new()),
                }
                break;
            }
            self.poll(name).await?;
        }
        let (mut missing, mut moved_at) = (u64::MAX, Instant::now());
        while !open.is_empty() {
            let progress = journal.progress(&submission.folder).await?;
            let lack = |source: &String, end: u64| match progress.get(source) {
                Some(progress) if progress.ended => 0,
                progress => end.saturating_sub(progress.map_or(0, |progress| progress.durable)),
            };
            let now_missing =
                open.iter().map(|(source, &end)| lack(source, end)).fold(0, u64::saturating_add);
            if now_missing < missing {
                (missing, moved_at) = (now_missing, Instant::now());
            }
            let is_silent = moved_at.elapsed() >= FEEDER_PATIENCE;
            let due = open.extract_if(.., |source, end| lack(source, *end) == 0).collect();
            journal.end(&submission.folder, &due).await?;
            if is_silent {
                let shortfall = |(source, position)| {
                    let missing = lack(&source, position);
                    (source, Shortfall { position, missing })
                };
                return Ok(open.into_iter().map(shortfall).collect());
            }
            self.poll(name).await?;
        }
        Ok(Shortfalls::new())
    }

    /// Ends live streams. One that is shorter than the length given for it is first filled up with a gap.
    pub async fn end_streams_at(&self, name: &str, lengths: &BTreeMap<String, u64>) -> Result<()> {
        Journal::new(self.store.clone()).end(&self.job(name)?.submission.folder, lengths).await
    }
}

//! A job's status, as users see it.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::Result;
use kahn_process::engine::Ending;
use kahn_protocol::ledger::{JobState, StopPosition};
use kahn_protocol::limits::{HEARTBEAT, LEADER_ABSENCE};
use kahn_protocol::plan::Contact;
use kahn_protocol::usage::Usage;
use serde::Serialize;

use crate::Client;
use crate::client::unix_time;

const TWO_BEATS: Duration = Duration::from_nanos(2 * HEARTBEAT);

/// What it means when there is no [`Client::leader`].
pub const NO_WORKER: &str = "no worker is up";

const NEW_LEADER: &str = "it has had no leader, and a new one is taking it over";

/// Where a job stands.
#[derive(Clone, Debug, Serialize)]
pub struct Status<'a> {
    /// The job's name.
    pub name: &'a str,
    /// As in the log, but a running job that has no leader is paused.
    pub state: JobState,
    /// Why it is not running, unless it has finished.
    pub cause: Option<&'a str>,
    /// What has held it up the longest, while that lasts: a sink's wait, or whatever has paused the job.
    pub stall: Option<StallStatus<'a>>,
    /// The workers on which it last ran.
    pub workers: Vec<SocketAddr>,
    /// When it first started, in Unix seconds.
    pub origin: Option<f64>,
    /// When it stopped, in Unix seconds.
    pub stopped_at: Option<f64>,
    /// Set once it has been asked to stop.
    pub stop: Option<StopStatus<'a>>,
    /// The changes of settings that have been asked for, in order.
    pub changes: &'a [kahn_network::changes::SettingChange],
    /// The version of each kind that it was submitted with.
    pub kinds: &'a BTreeMap<String, u32>,
    /// By name.
    pub sinks: BTreeMap<&'a str, SinkStatus>,
    /// Its last run's counters, once it has stopped.
    pub usage: Option<&'a Usage>,
}

/// Something that holds a job up.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct StallStatus<'a> {
    /// What.
    pub cause: &'a str,
    /// Since when, in Unix seconds.
    pub since: f64,
    /// For how long by now.
    pub seconds: f64,
}

/// A request that a job's sources end.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct StopStatus<'a> {
    /// When it was made, in Unix seconds.
    pub asked_at: f64,
    /// Where each source ends, once that is settled.
    pub positions: Option<&'a BTreeMap<String, StopPosition>>,
}

/// What one sink has saved.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct SinkStatus {
    /// How many bytes.
    pub saved_bytes: u64,
    /// How many of the first have been freed, and can no longer be read.
    pub freed_bytes: u64,
    /// Their CRC-32.
    pub crc32: u32,
    /// Whether its input has ended, and all of it is saved.
    pub ended: bool,
    /// Whether it has saved all that it can, and waits on a true deadlock.
    pub stuck: bool,
}

impl Status<'_> {
    /// The bytes that all of the sinks have saved.
    pub fn saved_bytes(&self) -> u64 {
        self.sinks.values().map(|sink| sink.saved_bytes).sum()
    }
}

impl Client {
    /// The leader, unless it has been silent for too long to be alive.
    pub fn leader(&self) -> Option<Contact> {
        // A beat that is dated in the future says nothing of how old it is.
        let by_date = Duration::try_from_secs_f64(unix_time() - self.ledger().beat + TWO_BEATS.as_secs_f64());
        let unseen =
            by_date.map_or(Duration::MAX, |age| age.saturating_sub(TWO_BEATS).max(self.opened_at.elapsed()));
        let silence = self.beat_seen_at.map_or(unseen, |seen| seen.elapsed());
        self.ledger().leader.filter(|_| silence < Duration::from_nanos(LEADER_ABSENCE))
    }

    /// If a running job's leader seems dead, watches for a beat: its date may only differ from this machine's.
    pub async fn look_for_leader(mut self) -> Result<Self> {
        let deadline = Instant::now() + TWO_BEATS;
        let is_running =
            |client: &Self| client.ledger().jobs.values().any(|job| !job.state.has_stopped() && job.run > 0);
        while self.leader().is_none() && is_running(&self) && Instant::now() < deadline {
            tokio::time::sleep(TWO_BEATS / 20).await;
            self.refresh().await?;
        }
        Ok(self)
    }

    /// Whether a leader is alive, for a command that would otherwise leave its work for later. No date is trusted: it
    /// takes a whole absence, by this machine's own clock, to say no.
    pub async fn has_leader(&mut self) -> Result<bool> {
        let is_unsure = |client: &Self| {
            client.ledger().leader.is_some()
                && client.quiet_since.elapsed() < Duration::from_nanos(LEADER_ABSENCE)
        };
        while self.leader().is_none() {
            self.refresh().await?;
            if !is_unsure(self) {
                break;
            }
            tokio::time::sleep(TWO_BEATS / 20).await;
        }
        Ok(self.leader().is_some())
    }

    /// A job's status, as last read.
    pub fn status<'a>(&'a self, name: &'a str) -> Result<Status<'a>> {
        let job = self.job(name)?;
        // No leader's word on it has come with the record by which it leads.
        let is_unled = job.paused_at.is_some_and(|at| self.ledger().beat - at >= LEADER_ABSENCE as f64 / 1e9);
        let (state, cause) = match job.state {
            JobState::Running if is_unled && self.leader().is_some() => (JobState::Paused, Some(NEW_LEADER)),
            state if state.has_stopped() || self.leader().is_some() => (state, job.cause.as_deref()),
            state => (
                if state == JobState::Running { JobState::Paused } else { state },
                Some(self.log_trouble.as_deref().unwrap_or(NO_WORKER)),
            ),
        };
        let stall = match (state, cause) {
            (JobState::Running, _) => job.stall.as_ref().map(|stall| (&*stall.cause, stall.since)),
            (JobState::Paused, Some(cause)) => Some((cause, job.paused_at.unwrap_or(self.ledger().beat))),
            _ => None,
        };
        let stall =
            stall.map(|(cause, since)| StallStatus { cause, since, seconds: (unix_time() - since).max(0.0) });
        let sinks = job.sinks.iter().map(|(&number, sink)| {
            let (ended, stuck) = (sink.ending == Some(Ending::Ended), sink.ending == Some(Ending::Stuck));
            let position = sink.position;
            (
                sink.name.as_str(),
                SinkStatus {
                    saved_bytes: position.bytes,
                    freed_bytes: job.first_kept(number),
                    crc32: position.crc,
                    ended,
                    stuck,
                },
            )
        });
        Ok(Status {
            name,
            state,
            cause,
            stall,
            workers: job.workers.iter().map(|worker| worker.address).collect(),
            origin: job.origin,
            stopped_at: job.stopped_at,
            stop: job
                .stopping
                .as_ref()
                .map(|stop| StopStatus { asked_at: stop.asked_at, positions: stop.positions.as_ref() }),
            sinks: sinks.collect(),
            kinds: &job.submission.kinds,
            changes: &job.settings,
            usage: job.usage.as_ref(),
        })
    }
}

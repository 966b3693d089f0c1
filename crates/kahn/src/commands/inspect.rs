//! `status`, `events` and `jobs`: what the log says.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use clap::Args;
use futures_util::future::OptionFuture;
use kahn_client::ledger::{Event, JobState};
use kahn_client::{Client, Cursor};
use kahn_ingest::Journal;
use kahn_network::ByteSize;
use kahn_process::Registry;
use kahn_process::view::Weight;
use kahn_runtime::Overview;
use kahn_watch::{
    Alarms, Behind, Health, Hops, Lag, Loss, Outline, Sample, Verdict, Views, describe_late, describe_waits,
    describe_weight, is_only_delayed, unfit_workers,
};
use serde::Serialize;
use tokio::time::timeout;

use super::ask::{other_releases, overview_now};
use super::{JobArgument, StoreArgument};
use crate::floor_status::Floors;
use crate::journal_status::JournalStatus;
use crate::terminal::{Output, local_time, note, print, print_json, sink_table, state_name, table};

/// Counters change once a second.
const TREND_SPAN: Duration = Duration::from_secs(2);
const ALARM_PATIENCE: Duration = Duration::from_secs(2);
const MOST_LOSSES: usize = 10;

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
    behind_seconds: Option<f64>,
    hops: Option<Hops>,
    weight: Option<&'a Weight>,
    verdict: Verdict,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    data_unchecked: bool,
    slack_bytes: Option<u64>,
    spill: Option<Spill>,
    floors: Option<Floors>,
    #[serde(skip_serializing_if = "Option::is_none")]
    no_checkpoint: Option<String>,
    confirmed: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    store_trouble: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    other_releases: Option<String>,
}

/// What a job's queues have on disks.
#[derive(Clone, Copy, Serialize)]
struct Spill {
    bytes: u64,
    seconds_left: Option<u64>,
}

impl std::fmt::Display for Spill {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} of backlog on disk, ", ByteSize(self.bytes))?;
        match self.seconds_left {
            Some(seconds) => write!(f, "which will be full in {seconds} s at this rate"),
            None => write!(f, "which is not filling"),
        }
    }
}

impl Status {
    pub async fn run(self, registry: &Registry) -> Result<()> {
        let name = &self.job.name;
        let mut client =
            Client::open_to_look_at(&self.job.store.location, name).await?.look_for_leader().await?;
        let has_stopped = client.job(name)?.state.has_stopped();
        let releases = async { if has_stopped { None } else { other_releases(&client).await } };
        let is_running = client.status(name)?.state == JobState::Running;
        let network = async || timeout(TREND_SPAN, client.network(client.job(name).ok()?)).await.ok()?.ok();
        let is_wanted = is_running || is_only_delayed(client.job(name)?, &client.status(name)?);
        let early = OptionFuture::from(is_wanted.then(&network));
        let (sampled, other_releases, early) = tokio::join!(sample(&client, name), releases, early);
        let (mut journal, mut now, unfit_workers) = sampled?;
        let (mut before, mut outline) = (None, None);
        let later = tokio::time::sleep(TREND_SPAN);
        // A network that cannot be read costs only the trend, the views and the antennas' names.
        let has_losses = !now.unheard.is_empty() || !Loss::all(&now, None).is_empty();
        let network = if early.is_none() && has_losses { network().await } else { early.flatten() };
        if let Some(network) = network {
            let views = Views::of(&network, registry);
            let timetable = views.as_deref().map(Views::timetable);
            (now.timetable, outline) = (timetable.clone(), Some(Arc::new(Outline::of(&network)?)));
            if is_running && now.needs_trend(client.job(name)?) {
                later.await;
                let object = client.job(name)?.submission.network.object.clone();
                before = Some(now);
                client.refresh().await?;
                (journal, now, _) = sample(&client, name).await?;
                // A mend numbers the stages anew.
                let is_same = client.job(name)?.submission.network.object == object;
                outline = outline.filter(|_| is_same);
            }
            // Last, so that they are of the output that the status lists.
            let alarms = alarms(&client, name, views.as_ref().filter(|_| is_running)).await?;
            (now.alarms, now.timetable, now.outline) = (alarms, timetable, outline.clone());
        }
        journal.name_trouble(&now);
        let confirmed = client.store().mark_sight().await;
        let store_trouble = client.store().absence_of_objects().map(ToString::to_string);
        let data_unchecked = is_running && now.alarms.as_ref().is_none_or(|alarms| !alarms.errors.is_empty());
        let (job, mut status, lag) = (client.job(name)?, client.status(name)?, now.lag);
        let verdict = Verdict::of(job, &status, &now, before.as_ref());
        let behind_seconds = Behind::of(job, &now, before.as_ref())
            .filter(|_| status.state == JobState::Running)
            .map(|it| it.seconds);
        let trickle = now.trickle(job).filter(|_| status.state == JobState::Running);
        if let Some((stall, cause)) = status.stall.as_mut().zip(trickle.as_deref()) {
            stall.cause = cause;
        }
        let slack_bytes = now.usage.as_ref().map(|usage| usage.slack_bytes);
        let spilling = now.usage.as_ref().filter(|usage| usage.spilled_bytes > 0);
        let spill = spilling
            .map(|usage| Spill { bytes: usage.spilled_bytes, seconds_left: usage.spill_seconds_left });
        let floors = now.usage.as_ref().and_then(|usage| usage.floors).map(Floors::from);
        let no_checkpoint = now.usage.as_ref().and_then(|usage| usage.no_checkpoint.clone());
        if self.json {
            return print_json(&FullStatus {
                status,
                journal,
                lag,
                behind_seconds,
                hops: outline.and_then(|outline| Hops::of(job, &now, &outline)),
                weight: now.weight(),
                verdict,
                data_unchecked,
                slack_bytes,
                spill,
                floors,
                no_checkpoint,
                confirmed,
                store_trouble,
                other_releases,
            });
        }
        let facts = [
            ("state", Some(state_name(status.state))),
            (
                "verdict",
                Some(if status.cause.is_some() { verdict.health.to_string() } else { verdict.to_string() }),
            ),
            ("cause", status.cause.map(String::from)),
            (
                "stall",
                status.stall.filter(|_| verdict.health != Health::Waiting).map(|stall| match status.cause {
                    Some(_) => format!("for {:.0} s", stall.seconds),
                    None => format!("for {:.0} s: {}", stall.seconds, stall.cause),
                }),
            ),
            ("workers", status.origin.map(|_| status.workers.len().to_string())),
            ("unfit", unfit_workers),
            ("releases", other_releases),
            ("started", status.origin.map(local_time)),
            ("stopping", status.stop.map(|stop| local_time(stop.asked_at))),
            ("stopped", status.stopped_at.map(local_time)),
            ("weight", now.weight().map(describe_weight)),
            (
                "behind",
                behind_seconds.map(|seconds| format!("{seconds:.1} s from a sample to its saved output")),
            ),
            ("lag", lag.lag_seconds.map(|seconds| format!("{seconds:.1} s behind the clock"))),
            ("waits", now.holdups.as_ref().and_then(describe_waits)),
            ("late", now.holdups.as_ref().and_then(describe_late)),
            ("unread", lag.unread_bytes.map(|bytes| format!("{} of live input", ByteSize(bytes)))),
            ("spill", spill.map(|spill| spill.to_string())),
            ("unsaved", no_checkpoint),
            ("floors", floors.map(|floors| floors.to_string())),
            ("confirmed", (!confirmed).then(|| "no: the store has no note of the newest records yet".into())),
            (
                "store",
                store_trouble.map(|trouble| {
                    format!("out of reach, so this is only from etcd and the workers: {trouble}")
                }),
            ),
            (
                "slack",
                slack_bytes
                    .map(|bytes| format!("{} of queues for speed, apart from growth", ByteSize(bytes))),
            ),
        ];
        let facts: String =
            facts.into_iter().filter_map(|(name, fact)| Some(format!("{name:8} {}\n", fact?))).collect();
        print(format!("{facts}\n{}{journal}{}", sink_table(&status), loss_table(&now)))
    }
}

/// Also names the workers that cannot run the job.
async fn sample(client: &Client, name: &str) -> Result<(JournalStatus, Sample, Option<String>)> {
    let (job, status) = (client.job(name)?, client.status(name)?);
    let log_time = SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64();
    let journal = Journal::new(client.store().clone());
    let overview = async {
        let overview = overview_now(client, &status).await?;
        journal
            .array()
            .expect_only(overview.workers.iter().filter_map(|it| it.address.parse().ok()).collect());
        Some(overview)
    };
    let (journal, overview) = tokio::join!(JournalStatus::of(client, &journal, job), overview);
    let Overview { workers, mut jobs } = overview.unwrap_or(Overview { workers: vec![], jobs: [].into() });
    let usage = jobs.remove(name);
    let time = SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64();
    let sample = Sample::new(time, job, usage, journal.sources().cloned());
    let sample = Sample {
        holders_down: journal.holders_down(),
        unheard: journal.unheard.clone(),
        disk_seconds_left: journal.disk_seconds_left(),
        log_time,
        input_start: journal.input_start(),
        ..sample
    };
    Ok((journal, sample, unfit_workers(&workers, name)))
}

/// `None` if they could not be read in time.
async fn alarms(client: &Client, name: &str, views: Option<&Arc<Views>>) -> Result<Option<Alarms>> {
    let Some(views) = views else { return Ok(Some(Alarms::default())) };
    let (reader, job) = (Arc::new(client.clone()), Arc::new(client.job(name)?.clone()));
    _ = timeout(ALARM_PATIENCE, views.read_alarms(&reader, &job)).await;
    Ok(views.known_alarms())
}

fn loss_table(now: &Sample) -> String {
    let losses = Loss::all(now, None);
    let rows = losses.iter().take(MOST_LOSSES).map(|loss| {
        [
            now.antenna(&loss.source).unwrap_or(&loss.source).clone(),
            ByteSize(loss.gap_bytes).to_string(),
            format!("{:.2}%", 100.0 * loss.part),
        ]
    });
    let table = table(["SOURCE WITH GAPS", "LOST", "SHARE"], rows);
    match losses.len() {
        0 => String::new(),
        1..=MOST_LOSSES => format!("\n{table}"),
        count => format!("\n{table}and {} more, which --json lists\n", count - MOST_LOSSES),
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
        let mut shown = None;
        loop {
            let job = client.job(&self.job.name)?;
            let events = Some(job.recent.first_event + job.recent.events.len() as u64);
            if std::mem::replace(&mut shown, events) != events {
                client.store().mark_sight().await;
            }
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
        client.store().mark_sight().await;
        let (mut jobs, mut outcome) = (Vec::new(), Ok(()));
        for name in client.ledger().jobs.keys() {
            match client.status(name) {
                Ok(status) => jobs.push(status),
                Err(error) if outcome.is_ok() => outcome = Err(error),
                Err(error) => note(format!("{error:#}")),
            }
        }
        for name in client.ledger().forgotten.values() {
            note(format!(
                "a restore has lost a job `{name}`, whose objects stay; `kahn rm {name}` deletes them once no job has that name"
            ));
        }
        for (folder, name) in &client.ledger().removed {
            let remains = kahn_client::name_of_remains(folder);
            note(format!(
                "the removed job `{name}` may still have objects; `kahn rm {remains}` deletes them"
            ));
        }
        if self.json {
            return jobs.iter().try_for_each(print_json).and(outcome);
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
        print(table(["JOB", "STATE", "SAVED", "STARTED", "CAUSE"], rows)).and(outcome)
    }
}

//! Following one job, and putting its graph, counters and events together.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use kahn_client::{Client, Cursor, Status};
use kahn_ingest::{Binding, DiskStatus, Progress};
use kahn_process::Registry;
use kahn_process::view::Weight;
use kahn_protocol::ledger::{Event, Job, JobState, RunId};
use kahn_protocol::usage::{QueueUsage, StageId, StageUsage, Usage};
use serde::{Serialize, Serializer};
use tokio::task::{JoinHandle, spawn_local};
use tokio::time::timeout;

use crate::episodes::History;
use crate::outline::{Link, Outline, Stage};
use crate::window::Window;
use crate::workers::Worker;
use crate::{
    Alarms, Behind, Hops, Lag, Loss, Sample, Verdict, Views, disk_trouble, unfit_workers, unheard_sources,
};

const TREND_SECONDS: f64 = 300.0;
/// A long night's history may take a while to read, and the rest of the page doesn't wait for it.
const HISTORY_PATIENCE: Duration = Duration::from_millis(300);

/// A job at one moment. Rates are per second, and missing unless it is running.
#[derive(Serialize)]
pub struct JobView {
    pub name: String,
    /// Another job of that name has another, and so has this one after a mend.
    network: String,
    state: JobState,
    pub verdict: Verdict,
    cause: Option<String>,
    origin: Option<f64>,
    stopped_at: Option<f64>,
    workers: usize,
    unfit_workers: Option<String>,
    /// As the cluster's, but with its antennas' names.
    disk_trouble: Option<String>,
    band: Option<serde_json::Value>,
    #[serde(flatten)]
    pub lag: Lag,
    /// The time from a sample to its saved output.
    pub behind_seconds: Option<f64>,
    pub hops: Option<Hops>,
    pub weight: Option<Weight>,
    /// The sums over its live sources.
    pub fed: Option<Progress>,
    pub losses: Vec<LossView>,
    /// Whether it has live sources of which every listener is silent, and no other.
    is_unheard: bool,
    /// The capacity that queues have for speed, apart from what they have grown to.
    slack_bytes: Option<u64>,
    saved_bytes: u64,
    save_rate: Option<f64>,
    pub stages: Vec<StageView>,
    pub links: Vec<LinkView>,
    trend: Vec<Moment>,
    pub history: History,
    pub is_history_whole: bool,
    /// How many have given its counters.
    #[serde(skip)]
    pub shards: usize,
    #[serde(skip)]
    pub outline: Arc<Outline>,
    /// Its views, and the record that says what they can read. The page is told only whether it has any.
    #[serde(rename = "has_views", serialize_with = "is_some")]
    pub views: Option<(Arc<Views>, Arc<Job>)>,
}

fn is_some<T, S: Serializer>(value: &Option<T>, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bool(value.is_some())
}

#[derive(Serialize)]
pub struct LossView {
    #[serde(flatten)]
    pub loss: Loss,
    antenna: Option<String>,
    since: Option<f64>,
    /// When its latest spells of loss began and ended.
    spells: Vec<[f64; 2]>,
}

#[derive(Serialize)]
pub struct StageView {
    #[serde(flatten)]
    pub stage: Stage,
    pub usage: Option<StageUsage>,
    /// Set for sinks.
    pub saved_bytes: Option<u64>,
    /// How many of its sinks wait on a true deadlock. Only sinks tell: a process that nobody reads any more
    /// stops in the same way as one on a deadlock.
    pub stuck: usize,
    /// Bytes written, or saved.
    rate: Option<f64>,
    /// How many threads its firings keep busy.
    cores: Option<f64>,
}

#[derive(Serialize)]
pub struct LinkView {
    #[serde(flatten)]
    pub link: Link,
    pub usage: Option<QueueUsage>,
    rate: Option<f64>,
}

#[derive(Clone, Copy, Serialize)]
struct Moment {
    time: f64,
    source_rate: Option<f64>,
    behind_seconds: Option<f64>,
    queued_bytes: u64,
}

pub struct JobWatch {
    outline: Arc<Outline>,
    pub views: Option<Arc<Views>>,
    run: RunId,
    usage: Window<Usage>,
    /// By stage.
    saved: Window<Vec<Option<u64>>>,
    samples: Window<Sample>,
    /// The journal as it was before the last pause, for the first sample after it.
    before_pause: Option<Sample>,
    trend: VecDeque<Moment>,
    history: Rc<RefCell<History>>,
    cursor: Cursor,
    reading: Option<JoinHandle<Cursor>>,
}

/// What has just been learnt of a job.
pub struct Reading<'a> {
    pub time: f64,
    pub job: &'a Job,
    pub status: Status<'a>,
    /// Set while it is on its workers.
    pub usage: Option<&'a Usage>,
    /// Set if it has live sources, and their journal could be read.
    pub journal: Option<BTreeMap<String, Progress>>,
    pub disks: Option<&'a DiskStatus>,
    pub log_time: f64,
    pub binding: Option<Arc<Binding>>,
    pub log_trouble: Option<String>,
    pub views: Option<(Arc<Views>, Arc<Job>)>,
    pub workers: &'a [Worker],
}

impl JobWatch {
    pub async fn new(client: &Client, job: &Job, registry: &Registry) -> Result<Self> {
        let network = client.network(job).await?;
        let (outline, views) = (Arc::new(Outline::of(&network)?), Views::of(&network, registry));
        let (usage, saved, samples, trend, history, cursor) = Default::default();
        Ok(Self {
            outline,
            views,
            run: job.run,
            usage,
            saved,
            samples,
            before_pause: None,
            trend,
            history,
            cursor,
            reading: None,
        })
    }

    /// Reads the new events. What is missed is read the next time.
    pub async fn read_events(&mut self, client: &Arc<Client>, job: &Job) {
        if self.reading.is_none() && self.cursor != Cursor::after_events(job) {
            let (client, job, history, mut cursor) =
                (client.clone(), job.clone(), self.history.clone(), self.cursor);
            self.reading = Some(spawn_local(async move {
                let add = |event: &Event| {
                    history.borrow_mut().add(event);
                    Ok(())
                };
                if let Err(error) = client.read_events(&job, &mut cursor, add).await {
                    tracing::warn!("cannot read a job's events: {error:#}");
                }
                cursor
            }));
        }
        if let Some(reading) = &mut self.reading
            && let Ok(cursor) = timeout(HISTORY_PATIENCE, reading).await
        {
            (self.cursor, self.reading) = (cursor.expect("reading events doesn't panic"), None);
        }
    }

    pub fn view(&mut self, reading: Reading) -> JobView {
        let Reading {
            time,
            job,
            status,
            usage: counters,
            journal,
            disks,
            log_time,
            binding,
            log_trouble,
            views,
            workers,
        } = reading;
        let usage = counters.filter(|_| job.state == JobState::Running);
        let workers = workers.iter().map(|worker| &worker.view);
        let fed = journal.as_ref().map(|sources| total(sources.values()));
        if std::mem::replace(&mut self.run, job.run) != job.run || usage.is_none() {
            self.usage = Window::default();
        }
        // What was lost in a pause says nothing of whether the job is now gaining.
        if usage.is_some() && self.usage.earlier().is_none() {
            let last = std::mem::take(&mut self.samples).into_last();
            self.before_pause =
                last.map(|Sample { time, journal, .. }| Sample { time, journal, ..Sample::default() });
        }
        if let Some(usage) = usage {
            self.usage.push_from_zero(usage.mean_nanoseconds() as f64 / 1e9, usage.clone());
        }
        let mut saved = vec![None; self.outline.stages.len()];
        for sink in job.sinks.values() {
            // A sink that a mend has removed has no stage.
            if let Some(stage) = self.outline.stage(&sink.name) {
                *saved[stage].get_or_insert(0) += sink.position.bytes;
            }
        }
        self.saved.push(time, saved.clone());

        let alarms = self.views.as_ref().map_or(Some(Alarms::default()), |views| views.known_alarms());
        let now = Sample {
            alarms,
            holders_down: disks.map_or(0, |disks| disks.down),
            disk_seconds_left: disks.and_then(|disks| disks.seconds_left),
            log_time,
            timetable: self.views.as_deref().map(Views::timetable),
            input_start: binding.as_ref().map(|binding| binding.start as f64),
            unheard: binding
                .as_ref()
                .zip(disks)
                .map(|(it, disks)| unheard_sources(it, disks))
                .unwrap_or_default(),
            log_trouble,
            outline: Some(self.outline.clone()),
            ..Sample::new(time, job, counters.cloned(), journal)
        };
        self.samples.push(time, now.clone());
        let (earlier, lag) = (self.samples.earlier().or(self.before_pause.as_ref()), now.lag);
        let received =
            earlier.and_then(|earlier| now.rate_since(earlier, |it| it.durable.saturating_sub(it.gap_bytes)));
        let is_running = usage.is_some();
        let behind_seconds =
            Behind::of(job, &now, earlier).filter(|_| !job.state.has_stopped()).map(|it| it.seconds);
        // A job's last counters are up to a second old, which misleads unless it had come to a stand.
        let shown = usage.or(job.usage.as_ref().filter(|_| job.state == JobState::OutOfMemory));
        let (mut stages, links) = (self.stages(shown, &saved, is_running), self.links(shown));
        let stuck = status.sinks.iter().filter(|(_, sink)| sink.stuck);
        stuck.filter_map(|(name, _)| self.outline.stage(name)).for_each(|stage| stages[stage].stuck += 1);
        if is_running {
            // What live sources write includes their gaps, so they count by what has been received.
            let is_live =
                |view: &StageView| view.usage.as_ref().is_some_and(|usage| usage.fed_bytes.is_some());
            let others = stages.iter().filter(|view| view.stage.is_source && !is_live(view));
            self.trend.push_back(Moment {
                time,
                source_rate: others.map(|view| view.rate).chain(fed.map(|_| received)).sum(),
                behind_seconds,
                queued_bytes: links.iter().filter_map(|link| Some(link.usage?.queued_bytes)).sum(),
            });
        }
        self.trend.retain(|moment| moment.time > time - TREND_SECONDS);
        let history = self.history.borrow().clone();
        let loss_view = |loss: Loss| LossView {
            antenna: self.outline.antennas.get(&loss.source).cloned(),
            since: history.gaps.get(&loss.source).map(|gaps| loss.since(gaps, binding.as_deref())),
            spells: history
                .gaps
                .get(&loss.source)
                .map(|gaps| gaps.spells(binding.as_deref()))
                .unwrap_or_default(),
            loss,
        };
        JobView {
            name: status.name.into(),
            network: job.submission.network.object.clone(),
            state: status.state,
            verdict: Verdict::of(job, &status, &now, earlier),
            cause: status.cause.map(String::from),
            origin: job.origin,
            stopped_at: job.stopped_at,
            workers: job.workers.len(),
            unfit_workers: unfit_workers(workers, status.name),
            disk_trouble: disks
                .and_then(|disks| disk_trouble(disks, binding.as_deref().map(|it| (it, &now)))),
            lag,
            behind_seconds,
            hops: Hops::of(job, &now, &self.outline),
            weight: now.weight().filter(|_| !job.state.has_stopped()).cloned(),
            fed,
            losses: Loss::all(&now, earlier).into_iter().map(loss_view).collect(),
            is_unheard: !job.state.has_stopped()
                && now.unheard.len() == job.submission.live_sources.len().max(1),
            slack_bytes: usage.map(|usage| usage.slack_bytes),
            saved_bytes: status.saved_bytes(),
            save_rate: self.saved.rate(|saved| saved.iter().flatten().sum()).filter(|_| is_running),
            stages,
            links,
            trend: self.trend.iter().copied().collect(),
            history,
            is_history_whole: self.cursor == Cursor::after_events(job),
            shards: shown.map_or(0, |usage| usage.shards as usize),
            band: self.outline.band.clone(),
            outline: self.outline.clone(),
            views,
        }
    }

    fn stages(&self, usage: Option<&Usage>, saved: &[Option<u64>], is_running: bool) -> Vec<StageView> {
        let view = |(index, stage): (usize, &Stage)| {
            let id = index as StageId;
            let rate_of = |counter: fn(&StageUsage) -> u64| {
                self.usage.rate(|usage| usage.stages.get(&id).map_or(0, counter))
            };
            let rate = match saved[index] {
                Some(_) => self.saved.rate(|saved| saved[index].unwrap_or(0)).filter(|_| is_running),
                None => rate_of(|stage| stage.outputs.values().map(|queues| queues.written_bytes).sum()),
            };
            StageView {
                stage: stage.clone(),
                usage: usage.and_then(|usage| usage.stages.get(&id)).cloned(),
                saved_bytes: saved[index],
                stuck: 0,
                rate,
                cores: rate_of(|stage| stage.nanoseconds).map(|rate| rate / 1e9),
            }
        };
        self.outline.stages.iter().enumerate().map(view).collect()
    }

    fn links(&self, usage: Option<&Usage>) -> Vec<LinkView> {
        let view = |&link: &Link| {
            let queues = |usage: &Usage| usage.stages.get(&link.from)?.outputs.get(&link.to).copied();
            let rate = self.usage.rate(|usage| queues(usage).map_or(0, |queues| queues.written_bytes));
            LinkView { link, usage: usage.and_then(queues), rate }
        };
        self.outline.links.iter().map(view).collect()
    }
}

impl Drop for JobWatch {
    fn drop(&mut self) {
        self.reading.iter().for_each(JoinHandle::abort);
    }
}

fn total<'a>(sources: impl Iterator<Item = &'a Progress>) -> Progress {
    let add = |sum: Progress, source: Progress| Progress {
        durable: sum.durable + source.durable,
        is_unknown: sum.is_unknown || source.is_unknown,
        ended: sum.ended && source.ended,
        gap_bytes: sum.gap_bytes + source.gap_bytes,
        lost_bytes: sum.lost_bytes + source.lost_bytes,
        trimmed: sum.trimmed + source.trimmed,
        recent_gaps: None,
    };
    sources.copied().reduce(add).unwrap_or_default()
}

//! Passing a holder's troubles on: to its own log, and as events to the jobs that they touch.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use kahn_journal::{Notice, Station};
use kahn_protocol::ledger::EventKind;
use tokio::time::{Instant, sleep_until};

use super::jobs::Jobs;
use crate::Complaints;
use crate::array::Array;
use crate::array::map::Bound;

const SHORTEST_REST: Duration = Duration::from_secs(1);
/// All holders may have news at once, and their appends must not crowd the leader's out.
const REST_PER_MACHINE: Duration = Duration::from_millis(100);
const LONGEST_REST: Duration = Duration::from_secs(120);
/// A rest that has grown beyond so many of the shortest is never cut short, or a flapping antenna would flood the log.
const PROMPT_RESTS: u32 = 16;
/// A change of holders fails once or twice in passing.
const STALLS_BEFORE_EVENT: u32 = 6;

const MOST_RANGES: usize = 500;

/// What has happened to a station since the last events.
#[derive(Default)]
struct Happened {
    gaps: Vec<Range<u64>>,
    dropped_packets: u64,
    /// Why samples were lost here. Other holders mostly make up for it.
    cause: Option<String>,
    /// What the operators must hear of even so.
    alarm: Option<String>,
    stall: Option<(u32, String)>,
}

#[derive(Default)]
struct Pending {
    stations: BTreeMap<Station, Happened>,
    complaints: Complaints,
    /// Whether a gap has come since this was last cleared.
    has_new_gap: bool,
}

#[derive(Default)]
pub struct News(Mutex<Pending>);

impl News {
    fn lock(&self) -> MutexGuard<'_, Pending> {
        self.0.lock().expect("no holder panics")
    }

    pub fn take(&self, station: Station, notice: Notice) {
        let Pending { stations, complaints, has_new_gap } = &mut *self.lock();
        let happened = stations.entry(station).or_default();
        let alarm = match notice {
            Notice::Gap(gap) => {
                *has_new_gap = true;
                let before = happened.gaps.pop_if(|last| last.end == gap.start);
                return happened.gaps.push(before.map_or(gap.start, |before| before.start)..gap.end);
            }
            Notice::Changed(epoch) => {
                let ([owner, second, third], block) =
                    (epoch.holders.map(|it| it.address), epoch.first_sealed);
                happened.stall = None;
                return tracing::info!(
                    "station {station} is held by {owner}, {second} and {third} from block {block}"
                );
            }
            Notice::Stalled(why) => {
                let why = format!("nothing of station {station} is released: {why}");
                let count = happened.stall.as_ref().map_or(1, |(count, _)| count + 1);
                complaints.make(&why);
                return happened.stall = Some((count, why));
            }
            Notice::DiskFull => {
                "a worker's disk is full of samples that jobs keep, so it drops new ones".into()
            }
            Notice::DiskFailing(why) => format!("a worker's disk fails, so it drops samples: {why}"),
            Notice::GaveUp(absent) => {
                format!(
                    "station {station} goes on without {absent:?}, on the word of holders that have restarted"
                )
            }
        };
        complaints.make(&alarm);
        happened.alarm = Some(alarm);
    }

    pub fn drop_packet(&self, station: Option<Station>, why: String, is_alarm: bool) {
        let Pending { stations, complaints, .. } = &mut *self.lock();
        complaints.make(&why);
        if let Some(happened) = station.map(|station| stations.entry(station).or_default()) {
            happened.dropped_packets += 1;
            *if is_alarm { &mut happened.alarm } else { &mut happened.cause } = Some(why);
        }
    }

    /// Ends early once gaps have stopped coming, since those that wait here are lost with the worker.
    async fn rest(&self, rest: Duration, shortest: Duration) {
        let end = Instant::now() + rest.mul_f64(0.5 + fastrand::f64());
        while Instant::now() < end {
            sleep_until(end.min(Instant::now() + shortest / 2)).await;
            let pending = &mut *self.lock();
            let has_stopped = !std::mem::take(&mut pending.has_new_gap);
            if has_stopped
                && rest <= shortest * PROMPT_RESTS
                && pending.stations.values().any(|it| !it.gaps.is_empty())
            {
                return;
            }
        }
    }

    /// Events get rarer while troubles go on, so that the log's traffic stays small.
    pub async fn pass_on(self: Arc<Self>, array: Array, jobs: Arc<Jobs>) {
        let (log, mut rest) = (array.log().await.expect("it is open"), SHORTEST_REST);
        loop {
            let machines = log.view().state.machines() as u32;
            let shortest = SHORTEST_REST.max(REST_PER_MACHINE * machines);
            rest = rest.max(shortest);
            self.rest(rest, shortest).await;
            let stations = {
                let pending = &mut self.lock().stations;
                let is_brewing =
                    |it: &Happened| it.stall.as_ref().is_some_and(|(count, _)| *count < STALLS_BEFORE_EVENT);
                BTreeMap::from_iter(
                    pending
                        .extract_if(.., |_, it| !is_brewing(it) || !it.gaps.is_empty() || it.alarm.is_some()),
                )
            };
            let mut bound = log.view().state.jobs.clone();
            bound.retain(|_, job| job.needed.is_some() || job.binding.length.is_some());
            let mut is_quiet = true;
            for (folder, job) in bound {
                for event in events(&job, &stations) {
                    is_quiet = false;
                    if let Err(error) = jobs.report(&folder, event).await {
                        self.lock().complaints.make(format_args!("cannot log an event: {error:#}"));
                    }
                }
            }
            jobs.forget().await;
            rest = if is_quiet { SHORTEST_REST } else { LONGEST_REST.min(2 * rest) };
        }
    }
}

/// A job that has finished hears only of gaps in what it read.
fn events(Bound { binding, needed }: &Bound, stations: &BTreeMap<Station, Happened>) -> Vec<EventKind> {
    let offset =
        |position: u64| position.saturating_sub(binding.origin()).min(binding.length.unwrap_or(u64::MAX));
    let (mut ranges, mut listed, mut gap_bytes, mut dropped_packets) = (BTreeMap::new(), 0, 0, 0);
    let (mut alarm, mut cause, mut stall) = (None, None, None);
    for (source, happened) in binding.stations.iter().filter_map(|(name, it)| Some((name, stations.get(it)?)))
    {
        let gaps = happened.gaps.iter().map(|gap| [gap.start, gap.end].map(offset));
        let mut gaps = Vec::from_iter(gaps.filter(|[start, end]| start < end));
        gap_bytes += gaps.iter().map(|[start, end]| end - start).sum::<u64>();
        dropped_packets += happened.dropped_packets;
        if !gaps.is_empty() {
            gaps.truncate(MOST_RANGES - listed);
            listed += gaps.len();
            ranges.insert(source.clone(), gaps);
            cause = cause.or(happened.cause.clone());
        }
        if needed.is_some() {
            alarm = alarm.or(happened.alarm.clone());
            if let Some((STALLS_BEFORE_EVENT.., cause)) = happened.stall.clone() {
                stall = Some(EventKind::Stall { chain: vec![source.clone()], cause, waits: vec![] });
            }
        }
    }
    let (is_news, sources) = (gap_bytes > 0 || alarm.is_some(), ranges.keys().cloned().collect());
    let cause = alarm.or(cause).unwrap_or_else(|| "no holder had packets for that time".into());
    let gap = is_news.then_some(EventKind::Gap { sources, gap_bytes, ranges, dropped_packets, cause });
    gap.into_iter().chain(stall).collect()
}

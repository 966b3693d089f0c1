//! Passing a holder's troubles on: to its own log, and as events to the jobs that they touch.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use kahn_journal::{Block, Notice, Station};
use kahn_protocol::ledger::EventKind;
use tokio::time::sleep;

use super::jobs::Jobs;
use crate::Complaints;
use crate::array::{Array, Binding};

const SHORTEST_REST: Duration = Duration::from_secs(1);
const LONGEST_REST: Duration = Duration::from_secs(120);
/// A change of holders fails once or twice in passing.
const STALLS_BEFORE_EVENT: u32 = 6;

/// What has happened to a station since the last events.
#[derive(Default)]
struct Happened {
    gaps: Vec<(Range<Block>, u64)>,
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
}

#[derive(Default)]
pub struct News(Mutex<Pending>);

impl News {
    fn lock(&self) -> MutexGuard<'_, Pending> {
        self.0.lock().expect("no holder panics")
    }

    pub fn take(&self, station: Station, notice: Notice) {
        let Pending { stations, complaints } = &mut *self.lock();
        let happened = stations.entry(station).or_default();
        let alarm = match notice {
            Notice::Gap { blocks, bytes } => return happened.gaps.push((blocks, bytes)),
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
        let Pending { stations, complaints } = &mut *self.lock();
        complaints.make(&why);
        if let Some(happened) = station.map(|station| stations.entry(station).or_default()) {
            happened.dropped_packets += 1;
            *if is_alarm { &mut happened.alarm } else { &mut happened.cause } = Some(why);
        }
    }

    /// Events get rarer while troubles go on, so that the log's traffic stays small.
    pub async fn pass_on(self: Arc<Self>, array: Array, jobs: Arc<Jobs>) {
        let (log, mut rest) = (array.log().await.expect("it is open"), SHORTEST_REST);
        loop {
            sleep(rest).await;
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
            bound.retain(|_, job| job.needed.is_some());
            let mut is_quiet = true;
            for (folder, job) in bound {
                for event in events(&job.binding, &stations) {
                    is_quiet = false;
                    if let Err(error) = jobs.report(&folder, event).await {
                        self.lock().complaints.make(format_args!("cannot log an event: {error:#}"));
                    }
                }
            }
            rest = if is_quiet { SHORTEST_REST } else { LONGEST_REST.min(2 * rest) };
        }
    }
}

fn events(binding: &Binding, stations: &BTreeMap<Station, Happened>) -> Vec<EventKind> {
    let wanted = binding.blocks(u64::MAX);
    let within = |(blocks, bytes): &(Range<Block>, u64)| {
        let count = blocks.end.min(wanted.end).saturating_sub(blocks.start.max(wanted.start));
        (u128::from(*bytes) * u128::from(count) / u128::from(blocks.end - blocks.start)) as u64
    };
    let (mut sources, mut gap_bytes, mut dropped_packets) = (Vec::new(), 0, 0);
    let (mut alarm, mut cause, mut stall) = (None, None, None);
    for (source, happened) in binding.stations.iter().filter_map(|(name, it)| Some((name, stations.get(it)?)))
    {
        let bytes: u64 = happened.gaps.iter().map(within).sum();
        if bytes > 0 {
            sources.push(source.clone());
            cause = cause.or(happened.cause.clone());
        }
        (gap_bytes, dropped_packets) = (gap_bytes + bytes, dropped_packets + happened.dropped_packets);
        alarm = alarm.or(happened.alarm.clone());
        if let Some((STALLS_BEFORE_EVENT.., cause)) = happened.stall.clone() {
            stall = Some(EventKind::Stall { chain: vec![source.clone()], cause, waits: vec![] });
        }
    }
    let is_news = gap_bytes > 0 || alarm.is_some();
    let cause = alarm.or(cause).unwrap_or_else(|| "no holder had packets for that time".into());
    is_news
        .then_some(EventKind::Gap { sources, gap_bytes, dropped_packets, cause })
        .into_iter()
        .chain(stall)
        .collect()
}

//! Passing a holder's troubles on: to its own log, and as events to the jobs that they touch.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use kahn_journal::{Drops, Notice, Station};
use kahn_protocol::ledger::{EventKind, Job, JobState};
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::Complaints;
use crate::array::Array;
use crate::array::jobs::Jobs;
use crate::array::map::Bound;

const SHORTEST_REST: Duration = Duration::from_secs(1);
/// All holders may have news at once, and their appends must not crowd the leader's out.
const REST_PER_MACHINE: Duration = Duration::from_millis(100);
/// All may change holders at once, and a process's first copy is of all the logs.
const COPY_REST_PER_MACHINE: Duration = Duration::from_millis(500);
const LONGEST_REST: Duration = Duration::from_secs(120);
/// A change of holders fails once or twice in passing.
const STALLS_BEFORE_EVENT: u32 = 6;
/// A dropped packet is in the status for this long.
const REFUSALS_SHOW_FOR: Duration = Duration::from_secs(10);

/// What has happened to a station since the last events.
#[derive(Default)]
struct Happened {
    dropped_packets: u64,
    /// What the operators must hear of, even if other holders make up for it.
    alarm: Option<String>,
    stall: Option<(u32, String)>,
}

#[derive(Default)]
struct Pending {
    stations: BTreeMap<Station, Happened>,
    complaints: Complaints,
    drops: BTreeMap<Station, Drops>,
    /// Those of all stations and of none, with the time of the last.
    refusals: Option<(Instant, Drops)>,
}

impl Pending {
    fn refusals(&self) -> Option<&Drops> {
        self.refusals.as_ref().filter(|(at, _)| at.elapsed() < REFUSALS_SHOW_FOR).map(|(_, drops)| drops)
    }
}

#[derive(Default)]
pub struct News {
    pending: Mutex<Pending>,
    has_changed_holders: Notify,
}

impl News {
    fn lock(&self) -> MutexGuard<'_, Pending> {
        self.pending.lock().expect("no holder panics")
    }

    pub fn take(&self, me: SocketAddr, station: Station, notice: Notice) {
        let Pending { stations, complaints, drops, .. } = &mut *self.lock();
        let happened = stations.entry(station).or_default();
        let alarm = match notice {
            Notice::Changed(epoch) => {
                self.has_changed_holders.notify_one();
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
            Notice::GaveUp(listener) => format!(
                "station {station} has given up {listener}, which is out of reach, since waiting would soon fill the \
                 disks. Frames that only it heard are gaps"
            ),
            Notice::DiskFull => {
                format!("{me}'s disk is full of samples that jobs keep, so it drops new ones")
            }
            Notice::DiskFailing(why) => format!("{me}'s disk fails, so it drops samples: {why}"),
        };
        complaints.make(&alarm);
        drops.entry(station).or_default().cause = Some(alarm.clone());
        happened.alarm = Some(alarm);
    }

    pub fn drop_packet(&self, station: Option<Station>, why: String, is_alarm: bool) {
        let pending = &mut *self.lock();
        let packets = pending.refusals().map_or(0, |it| it.packets) + 1;
        let Pending { stations, complaints, drops, refusals } = pending;
        *refusals = Some((Instant::now(), Drops { packets, cause: Some(why.clone()) }));
        complaints.make(&why);
        let Some(station) = station else { return };
        if is_alarm {
            let happened = stations.entry(station).or_default();
            (happened.dropped_packets, happened.alarm) = (happened.dropped_packets + 1, Some(why));
        } else {
            let drops = drops.entry(station).or_default();
            (drops.packets, drops.cause) = (drops.packets + 1, Some(why));
        }
    }

    pub fn alarm(&self, station: Station, why: String) {
        let Pending { stations, complaints, .. } = &mut *self.lock();
        complaints.make(&why);
        stations.entry(station).or_default().alarm = Some(why);
    }

    pub fn refusals(&self) -> Drops {
        self.lock().refusals().cloned().unwrap_or_default()
    }

    pub fn take_drops(&self, station: Station) -> Drops {
        self.lock().drops.remove(&station).unwrap_or_default()
    }

    /// Has the store's copy of the logs name the holders that this machine has chosen. A job that stands still makes no copy.
    pub async fn keep_copying_logs(self: Arc<Self>, array: Array) {
        let (log, mut rest) = (array.log().await.expect("it is open"), SHORTEST_REST);
        loop {
            self.has_changed_holders.notified().await;
            let machines = log.view().state.machines() as u32;
            sleep(rest.max(COPY_REST_PER_MACHINE * machines).mul_f64(0.5 + fastrand::f64())).await;
            rest = match array.0.links.store.copy_logs().await {
                Ok(()) => SHORTEST_REST,
                Err(error) => {
                    tracing::debug!(%error, "the store has no copy of the last change of holders");
                    self.has_changed_holders.notify_one();
                    LONGEST_REST.min(2 * rest)
                }
            };
        }
    }

    /// Events get rarer while troubles go on, so that the log's traffic stays small.
    pub async fn pass_on(self: Arc<Self>, array: Array, jobs: Arc<Jobs>) {
        let (log, mut rest) = (array.log().await.expect("it is open"), SHORTEST_REST);
        loop {
            let machines = log.view().state.machines() as u32;
            rest = rest.max(REST_PER_MACHINE * machines);
            sleep(rest.mul_f64(0.5 + fastrand::f64())).await;
            let stations = {
                let pending = &mut self.lock().stations;
                let is_brewing =
                    |it: &Happened| it.stall.as_ref().is_some_and(|(count, _)| *count < STALLS_BEFORE_EVENT);
                BTreeMap::from_iter(pending.extract_if(.., |_, it| !is_brewing(it) || it.alarm.is_some()))
            };
            let mut bound = log.view().state.jobs.clone();
            bound.retain(|_, job| job.needed.is_some());
            let mut is_quiet = true;
            for (folder, job) in bound {
                for event in events(&job, &stations) {
                    is_quiet = false;
                    let unless_finished =
                        |job: &Job| (job.state != JobState::Finished).then(|| event.clone());
                    if let Err(error) = jobs.report(&folder, &job.binding, unless_finished).await {
                        self.lock().complaints.make(format_args!("cannot log an event: {error:#}"));
                    }
                }
            }
            jobs.forget().await;
            rest = if is_quiet { SHORTEST_REST } else { LONGEST_REST.min(2 * rest) };
        }
    }
}

/// A `gap` event that warns of losses, and places none.
fn alarm(cause: String, dropped_packets: u64) -> EventKind {
    EventKind::Gap { sources: vec![], gap_bytes: 0, ranges: BTreeMap::new(), dropped_packets, cause }
}

fn events(job: &Bound, stations: &BTreeMap<Station, Happened>) -> Vec<EventKind> {
    let touched = || job.binding.stations.iter().filter_map(|(name, it)| Some((name, stations.get(it)?)));
    let dropped_packets = touched().map(|(_, it)| it.dropped_packets).sum();
    let alarm = touched().find_map(|(_, it)| Some(alarm(it.alarm.clone()?, dropped_packets)));
    let stall = touched().find_map(|(source, it)| match it.stall.clone()? {
        (STALLS_BEFORE_EVENT.., cause) => {
            Some(EventKind::Stall { chain: vec![source.clone()], cause: cause.into(), waits: vec![] })
        }
        _ => None,
    });
    alarm.into_iter().chain(stall).collect()
}

//! Taking turns at logging jobs' gaps. One holder does it, and another steps in when that one gets nowhere.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::time::{Instant, sleep};

use crate::Complaints;
use crate::array::jobs::Jobs;
use crate::array::map::Logged;
use crate::array::{AntennaMap, Array};

const SHORTEST_PERIOD: Duration = Duration::from_secs(1);
/// Each turn asks every holder, and wakes each with a record in the array's log.
const PERIOD_PER_MACHINE: Duration = Duration::from_millis(10);
/// Turns get rarer while gaps go on, so that a dead antenna doesn't fill the night's events.
const LONGEST_REST: Duration = Duration::from_secs(30);
const PROMPT_TURNS: u32 = 5;
const MISSED_TURNS: u32 = 3;
/// Lost blocks must not make the disks keep all later ones.
const GIVE_UP_AFTER: Duration = Duration::from_secs(120);

/// A job's record as this holder last saw it.
struct Seen {
    turns: (u64, Instant),
    to: (u64, Instant),
    /// When this holder last took a turn.
    tried_at: Option<Instant>,
}

/// For how long a value has been what it is.
fn age(seen: &mut (u64, Instant), value: u64) -> Duration {
    if seen.0 != value {
        *seen = (value, Instant::now());
    }
    seen.1.elapsed()
}

/// Spares have the time, so they come first. The first of them leads the cluster.
fn rank(map: &AntennaMap, me: SocketAddr) -> Option<usize> {
    let spare = map.spares.iter().rev().position(|&spare| spare == me);
    spare.or_else(|| Some(map.spares.len() + map.machines().iter().position(|&it| it == me)?))
}

/// Whoever logs gaps sees to stopped jobs too. That one may be dead, or cut off from the store, so about one other joins
/// in each period.
pub async fn keep_reviewing_halts(array: Array, me: SocketAddr) {
    let jobs = &Jobs::new(array.0.links.store.clone());
    // A slow store must not keep later samples from giving way.
    tokio::join!(
        see_to(&array, me, jobs, || array.review_halts(jobs)),
        see_to(&array, me, jobs, || array.move_backlogs(jobs))
    );
}

async fn see_to<Work: Future<Output = Result<()>>>(
    array: &Array,
    me: SocketAddr,
    jobs: &Jobs,
    work: impl Fn() -> Work,
) {
    let (log, mut complaints) = (array.log().await.expect("it is open"), Complaints::default());
    for turn in 0usize.. {
        let period = period(log.view().state.machines());
        sleep(period).await;
        let is_mine = {
            let state = &log.view().state;
            let rank = state.map.as_ref().and_then(|map| map.machines().iter().position(|&it| it == me));
            let bound = || state.jobs.values().filter(|job| job.needed.is_some());
            // A job gives way only to another.
            let joins = bound().count() > 1 && rank.is_some_and(|rank| turn % state.machines() == rank);
            joins || bound().any(|job| job.logged.by == Some(me))
        };
        if !is_mine {
            jobs.forget().await;
        } else if let Err(error) = work().await {
            complaints.make(format_args!("cannot see to stopped jobs' samples for now: {error:#}"));
        }
    }
}

fn period(machines: usize) -> Duration {
    SHORTEST_PERIOD.max(PERIOD_PER_MACHINE * machines as u32)
}

pub async fn keep_logging(array: Array, jobs: Arc<Jobs>, me: SocketAddr) {
    let (log, mut complaints) = (array.log().await.expect("it is open"), Complaints::default());
    let mut seen = BTreeMap::<String, Seen>::new();
    loop {
        let period = period(log.view().state.machines());
        sleep(period).await;
        let mut due = Vec::new();
        {
            let state = &log.view().state;
            seen.retain(|folder, _| state.jobs.contains_key(folder));
            let Some(rank) = state.map.as_ref().and_then(|map| rank(map, me)) else { continue };
            for (folder, job) in state.jobs.iter().filter(|(_, job)| job.has_unlogged()) {
                let (&Logged { to, by, turns, spell, .. }, now) = (&job.logged, Instant::now());
                let seen = seen.entry(folder.clone()).or_insert(Seen {
                    turns: (turns, now),
                    to: (to, now),
                    tried_at: None,
                });
                let (idle, stuck) = (age(&mut seen.turns, turns), age(&mut seen.to, to));
                let rest = LONGEST_REST.min(period * spell.saturating_sub(PROMPT_TURNS))
                    * u32::from(job.needed.is_some());
                let patience = period * (rank as u32 + if by.is_some() { MISSED_TURNS } else { 0 });
                // While nobody can get further, about one tries in each period, and not all.
                let has_rested =
                    seen.tried_at.is_none_or(|at| at.elapsed() >= period * state.machines() as u32);
                if if by == Some(me) { idle >= rest } else { idle >= rest + patience && has_rested } {
                    seen.tried_at = Some(now);
                    due.push((folder.clone(), stuck > GIVE_UP_AFTER));
                }
            }
        }
        for (folder, gives_up) in due {
            if let Err(error) = array.log_gaps_as(Some(me), &jobs, &folder, gives_up).await {
                complaints.make(format_args!("cannot log gaps for now: {error:#}"));
            }
        }
    }
}

//! How far a job's antennas have come. A holder that is silent, or has restarted, may not tell all.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use kahn_journal::{
    BLOCK_TIME, Block, Cluster, Doubt, Epoch, HolderStatus, Reply, Request, Station, StationStatus,
    decided_end,
};
use kahn_protocol::ledger::{self, Job, outside};
use tokio::time::{Instant, sleep};

use super::Array;
use super::gaps::own_end;
use super::map::{Cut, Rest};
use super::survey::{CALLS_AT_ONCE, by_station};
use crate::Progress;

/// An owner that gets nowhere for this long is held up. Callers ask again.
const STANDSTILL: Duration = Duration::from_secs(3);

/// What a position must cover, or else be unknown.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(super) enum Cover {
    /// What is released, on the word of any owner that is at work.
    Nearly,
    Released,
    /// Also what the listeners heard while the owner knew that nothing could be released.
    Backlog,
    /// All that they had heard before the call. That waits for the owners.
    Heard,
}

impl Array {
    /// By source. It is cheap while the owners are at work.
    pub(crate) async fn progress(&self, folder: &str) -> Result<BTreeMap<String, Progress>> {
        self.measure(folder, Cover::Nearly).await
    }

    /// By source. What is not unknown is at least what anybody was told or given before the call.
    pub async fn released_progress(&self, folder: &str) -> Result<BTreeMap<String, Progress>> {
        self.measure(folder, Cover::Released).await
    }

    /// Like [`Array::released_progress`], but unknown while a stream that ended there would lack what was heard.
    pub(crate) async fn exact_progress(&self, folder: &str) -> Result<BTreeMap<String, Progress>> {
        self.measure(folder, Cover::Heard).await
    }

    /// The progress by source, with what only the job's own log knows: what is lost, and where it has ended. Gaps
    /// beyond that count only if they were logged before.
    pub async fn progress_of(&self, job: &Job) -> Result<BTreeMap<String, Progress>> {
        self.measure_with(&job.submission.folder, Cover::Nearly, Some(job)).await
    }

    pub(super) async fn measure(&self, folder: &str, cover: Cover) -> Result<BTreeMap<String, Progress>> {
        self.measure_with(folder, cover, None).await
    }

    async fn measure_with(
        &self,
        folder: &str,
        cover: Cover,
        record: Option<&Job>,
    ) -> Result<BTreeMap<String, Progress>> {
        let map = self.map().await?;
        let (job, cuts) = {
            let array = &self.log().await?.view().state;
            (array.jobs.get(folder).cloned(), array.cuts.get(folder).cloned().unwrap_or_default())
        };
        let Some((map, job)) = map.zip(job) else { return Ok(BTreeMap::new()) };
        let (binding, mut unlogged) = (&job.binding, job.unlogged());
        let end = record.and_then(|record| own_end(record, binding)).unwrap_or(u64::MAX);
        unlogged.end = unlogged.end.min(binding.origin().saturating_add(end));
        let holders = self.ask_holders(map.machines(), unlogged).await;
        let (stations, length) = (by_station(&holders), binding.length.unwrap_or(u64::MAX));
        let offset = |block| binding.rate().positions(block).start.saturating_sub(binding.origin());
        let told = |station: Station| stations.get(&station).copied().unwrap_or_default();
        let proved = job.needed.unwrap_or(0).max(job.logged.to);
        let is_doubtful = |station: &Station| {
            let (released, route) = (told(*station).released, map.routes.get(station));
            let have_answered =
                route.is_some_and(|it| it.listeners.iter().all(|it| holders.contains_key(it)));
            // Disks that have restarted show their last round as not yet released.
            let is_owned = told(*station).current_in.is_some();
            let is_plain = cover == Cover::Nearly
                && have_answered
                && is_owned
                && released > 0
                && offset(released) >= proved;
            let is_over = job.needed.is_none() && binding.length.is_some();
            !is_plain && !is_over && offset(released).max(proved) < length
        };
        let proved_block = binding.rate().block(binding.origin().saturating_add(proved));
        let reached = |station| (station, told(station).released.max(proved_block));
        let doubtful = binding.stations.values().copied().filter(is_doubtful).map(reached).collect();
        let vouched = self.vouch(doubtful, &holders, cover).await?;

        let progress = |source: &str, &station: &Station| {
            let StationStatus { released, gap_bytes, recent_gaps, .. } = told(station);
            let (released, is_unknown) = match vouched.get(&station) {
                Some(&(least, is_known)) => (offset(released.max(least)), !is_known),
                None => (offset(released), false),
            };
            let (durable, ended, is_unknown, filled) = match cuts.get(&station) {
                Some(&Cut { at, rest: Rest::Nothing }) => (at, true, false, 0),
                Some(&Cut { at, rest: Rest::Gap }) => {
                    (length, true, false, length.min(end).saturating_sub(at.max(job.logged.to)))
                }
                cut => {
                    let is_over = job.needed.is_none() && binding.length.is_some();
                    let durable = if is_over { length } else { released.max(proved).min(length) };
                    (durable, durable == length && cut.is_none(), is_unknown, 0)
                }
            };
            let lost = outside(record.map_or(&[], |record| record.lost_of(source)), &[[end, u64::MAX]]);
            // Holders cannot tell those zeros from gaps.
            let unlogged = if lost.iter().any(|&[_, to]| to > job.logged.to) { 0 } else { gap_bytes };
            let gap_bytes = unlogged + filled + job.logged.bytes.get(&station).unwrap_or(&0);
            let trimmed = job.needed.unwrap_or(durable).min(durable);
            Progress {
                durable,
                ended,
                gap_bytes,
                lost_bytes: ledger::length(&lost),
                trimmed,
                is_unknown,
                recent_gaps: Some(recent_gaps).filter(|_| !ended),
            }
        };
        Ok(binding
            .stations
            .iter()
            .map(|(source, station)| (source.clone(), progress(source, station)))
            .collect())
    }

    /// For each station: the blocks that its log shows as released, and whether nothing more is but what these holders
    /// have said. Only the last epoch's owner, in the life in which it became that, is sure to know, and not even that
    /// while an earlier epoch may have ended beyond what the station is known to have `reached`.
    async fn vouch(
        &self,
        reached: BTreeMap<Station, Block>,
        holders: &BTreeMap<SocketAddr, HolderStatus>,
        cover: Cover,
    ) -> Result<BTreeMap<Station, (Block, bool)>> {
        let histories = self.histories(reached.keys().copied().collect()).await?;
        let owners = histories.values().filter_map(|history| Some(history.last()?.holders[0].address));
        let owners = BTreeSet::from_iter(owners.filter(|owner| holders.contains_key(owner)));
        let greet = |owner| async move {
            let Reply::Hello(hello) = self.ask_holder(owner, Request::Hello).await? else { return None };
            Some(hello.member.process)
        };
        let greetings = stream::iter(owners).map(greet).buffer_unordered(CALLS_AT_ONCE);
        let lives = BTreeSet::from_iter(greetings.collect::<Vec<_>>().await.into_iter().flatten());
        let judge = |station: Station, history: &[Epoch]| {
            let Some(last) = history.last() else { return (0, true) };
            let ahead = history.iter().find(|epoch| epoch.doubt == Some(Doubt::Future));
            let told = holders.get(&last.holders[0].address).and_then(|it| it.stations.get(&station));
            let is_current = ahead.is_some() || told.is_some_and(|it| it.current_in == Some(last.id));
            let least = ahead.map_or(decided_end(history, last.first_sealed), |epoch| epoch.start);
            let may_hide_more =
                |it: &Epoch| it.doubt == Some(Doubt::Tail) && it.first_sealed > least.max(reached[&station]);
            let is_told = is_current || cover < Cover::Backlog && !history.iter().any(may_hide_more);
            (least, is_told && lives.contains(&last.holders[0].process))
        };
        let mut vouched =
            BTreeMap::from_iter(histories.iter().map(|(&station, it)| (station, judge(station, it))));
        if cover == Cover::Heard {
            let is_at_work = |(station, history): &(&Station, &Vec<Epoch>)| {
                vouched[*station].1 && history.iter().all(|epoch| epoch.doubt != Some(Doubt::Future))
            };
            let owners = histories.iter().filter(is_at_work).filter_map(|(&station, history)| {
                let owner = history.last()?.holders[0].address;
                Some((station, (owner, *holders.get(&owner)?.stations.get(&station)?)))
            });
            for (station, released) in self.await_release(owners.collect()).await {
                let (least, is_known) = vouched.get_mut(&station).expect("it has a history");
                (*least, *is_known) = (released.unwrap_or(0).max(*least), released.is_some());
            }
        }
        Ok(vouched)
    }

    /// How far each station has come once its owner has released all that was heard when it told this, unless that
    /// is held up. An owner takes itself for current until it notices that a holder is silent, or while a disk is full.
    async fn await_release(
        &self,
        mut owners: BTreeMap<Station, (SocketAddr, StationStatus)>,
    ) -> BTreeMap<Station, Option<Block>> {
        let mut ends = BTreeMap::from_iter(owners.keys().map(|&station| (station, None)));
        let (mut moves, began) = (BTreeMap::new(), Instant::now());
        while !owners.is_empty() {
            sleep(BLOCK_TIME).await;
            let holders = self.ask_holders(BTreeSet::from_iter(owners.values().map(|it| it.0)), 0..0).await;
            owners.retain(|&station, (owner, first)| {
                let (last, moved_at) = moves.entry(station).or_insert(((first.laps, first.released), began));
                let told = holders.get(owner).and_then(|it| it.stations.get(&station));
                match told.filter(|told| told.current_in == first.current_in) {
                    Some(told) if told.laps >= first.laps + 2 => {
                        ends.insert(station, Some(told.released));
                        return false;
                    }
                    Some(told) if (told.laps, told.released) != *last => {
                        (*last, *moved_at) = ((told.laps, told.released), Instant::now());
                    }
                    _ => {}
                }
                moved_at.elapsed() < STANDSTILL
            });
        }
        ends
    }

    pub(super) async fn histories(&self, stations: Vec<Station>) -> Result<BTreeMap<Station, Vec<Epoch>>> {
        let read = |station| async move { Ok((station, self.0.links.history(station).await?)) };
        stream::iter(stations).map(read).buffer_unordered(CALLS_AT_ONCE).try_collect().await
    }
}

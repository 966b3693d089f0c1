//! Knowing which machines answer, and which disk each has.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use tokio::sync::MutexGuard;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Holder;
use super::health::is_queued;
use crate::message::{Hello, Room};
use crate::world::{PATIENCE, SILENCE, announce};
use crate::{BLOCK_TIME, Epoch, Reply, Request, Station, World};

const GREETING_PATIENCE: Duration = Duration::from_millis(1500);
/// An overdue call is given so many of this machine's round trips more.
const ROUND_TRIPS: u32 = 4;
const PROBE_EVERY: Duration = Duration::from_millis(200);
/// A silent machine is no longer probed once nobody has asked after it for this long.
const FORGET_AFTER: Duration = Duration::from_secs(600);
pub const CENSUS_AT_ONCE: usize = 64;
const SHORTEST_CENSUS_REST: Duration = Duration::from_secs(1);
const CENSUS_REST_PER_MACHINE: Duration = Duration::from_millis(25);

/// The disk at each address of the map that answered. All of a machine's stations share one.
#[derive(Default)]
pub struct Census {
    disks: BTreeMap<SocketAddr, Option<u64>>,
    /// Those that could take a full holder's place.
    roomy: Vec<SocketAddr>,
    stale_at: Option<Instant>,
}

impl Census {
    fn relocate(&self, history: &mut [Epoch]) {
        let found = BTreeMap::from_iter(self.disks.iter().map(|(&address, &disk)| (disk, address)));
        for holder in history.iter_mut().flat_map(|epoch| &mut epoch.holders) {
            if holder.disk.is_some() && self.disks.get(&holder.address) != Some(&holder.disk) {
                holder.address = found.get(&holder.disk).copied().unwrap_or(holder.address);
            }
        }
    }
}

/// At each address: the disk, and how many blocks it has of each epoch.
type Survey = BTreeMap<SocketAddr, (Option<u64>, BTreeMap<u64, u64>)>;

/// Names the disks of an epoch of format 1. A holder at whose address is one that lacks the epoch is sought at others.
fn identify(epoch: &mut Epoch, survey: &Survey) {
    let blocks = |address: &SocketAddr| survey.get(address)?.1.get(&epoch.id).copied();
    let mut moved = Vec::from_iter(survey.keys().copied().filter(|it| {
        blocks(it).is_some()
            && !epoch
                .holders
                .iter()
                .any(|holder| holder.disk.map_or(holder.address == *it, |disk| Some(disk) == survey[it].0))
    }));
    // The next holders have its last few blocks too.
    moved.sort_by_key(blocks);
    for holder in epoch.holders.iter_mut().filter(|it| it.disk.is_none() && survey.contains_key(&it.address))
    {
        if let Some(address) = blocks(&holder.address).map(|_| holder.address).or_else(|| moved.pop()) {
            (holder.address, holder.disk) = (address, survey[&address].0);
        }
    }
}

impl<W: World> Holder<W> {
    /// Asks a holder, which is soon replaced if it is gone.
    pub(super) async fn ask(&self, to: SocketAddr, request: Request) -> Result<Reply> {
        self.ask_unless(to, request, true).await
    }

    /// Asks one whose frames are waited for in any case.
    pub(super) async fn ask_listener(
        &self,
        station: Station,
        to: SocketAddr,
        request: Request,
    ) -> Result<Reply> {
        let (asked, reply) = (Instant::now(), self.ask_unless(to, request, false).await);
        if is_queued(asked.elapsed(), Duration::ZERO) {
            self.lock().shelf(station).delayed_at = Some(Instant::now());
        }
        reply
    }

    /// The time for which this machine itself stands still is not the other's silence.
    async fn ask_unless(&self, to: SocketAddr, request: Request, greets: bool) -> Result<Reply> {
        let asked = Instant::now();
        let mut reply = self.ask_while_it_runs(to, request.clone(), greets).await;
        if reply.is_err() && self.lock().was_held_up_since(asked) {
            reply = self.ask_while_it_runs(to, request, greets).await;
        }
        if reply.is_err() && asked.elapsed() >= 2 * PATIENCE {
            self.lock().silent.insert(to, Instant::now());
        }
        reply
    }

    /// An answer that is overdue may wait for a disk, but a greeting waits for nothing. So it tells sooner that a machine is
    /// gone. Both get longer if all others are slow to answer too.
    async fn ask_while_it_runs(&self, to: SocketAddr, request: Request, greets: bool) -> Result<Reply> {
        let silence = async {
            let deadline = Instant::now() + SILENCE;
            sleep(PATIENCE + BLOCK_TIME).await;
            if !greets || timeout(PATIENCE, self.world.call(to, Request::Hello)).await.is_ok() {
                sleep_until(deadline).await;
            }
            sleep(ROUND_TRIPS * self.round_trip().await.unwrap_or_default()).await;
        };
        tokio::select! {
            biased;
            reply = self.world.call(to, request) => reply.with_context(|| format!("cannot ask {to}")),
            () = silence => bail!("{to} doesn't answer"),
        }
    }

    pub(super) async fn greet(&self, to: SocketAddr) -> Option<Hello> {
        // One that was silent already may answer another call meanwhile.
        let (asked, was_silent) = (Instant::now(), self.lock().silent.contains_key(&to));
        let reply = timeout(GREETING_PATIENCE, self.world.call(to, Request::Hello)).await;
        let mut state = self.lock();
        match reply {
            Ok(Ok(Reply::Hello(hello))) => {
                state.silent.remove(&to);
                return Some(hello);
            }
            Err(_) if !was_silent && !state.was_held_up_since(asked) => {
                _ = state.silent.entry(to).or_insert(asked)
            }
            _ => {}
        }
        None
    }

    /// Whether asking a machine would only cost a wait. That ends as soon as it answers a probe.
    pub(super) fn is_silent(&self, address: SocketAddr) -> bool {
        self.lock().silent.get_mut(&address).map(|wanted_at| *wanted_at = Instant::now()).is_some()
    }

    pub(super) async fn probe_the_silent(&self) {
        loop {
            sleep(PROBE_EVERY).await;
            self.lock().silent.retain(|_, wanted_at| wanted_at.elapsed() < FORGET_AFTER);
            let silent = Vec::from_iter(self.lock().silent.keys().copied());
            join_all(silent.into_iter().map(|address| self.greet(address))).await;
        }
    }

    /// Asks which epochs each disk was a holder of, if the log doesn't say. Returns nothing if that has just been done,
    /// or if one has stopped answering.
    async fn survey(&self, station: Station, history: &[Epoch], census: &Census) -> Option<Survey> {
        if history.iter().flat_map(|epoch| epoch.holders).all(|holder| holder.disk.is_some()) {
            return Some(Survey::new());
        }
        let is_fresh = self.lock().shelf(station).surveyed_at.replace(census.stale_at?) == census.stale_at;
        if is_fresh {
            return None;
        }
        let ask = |address| async move {
            let Ok(Reply::Epochs(member, epochs)) = self.ask(address, Request::Epochs { station }).await
            else {
                return None;
            };
            Some((address, (member.disk, epochs)))
        };
        let asked = stream::iter(Vec::from_iter(census.disks.keys().copied())).map(ask);
        asked.buffer_unordered(CENSUS_AT_ONCE).collect::<Vec<_>>().await.into_iter().collect()
    }

    async fn census(&self) -> MutexGuard<'_, Census> {
        let mut census = self.census.lock().await;
        if census.stale_at.is_none_or(|at| at <= Instant::now()) {
            let machines = self.lock().plan.machines.clone();
            let rest = SHORTEST_CENSUS_REST.max(CENSUS_REST_PER_MACHINE * machines.len() as u32);
            let greet = |address| async move { Some((address, self.greet(address).await?)) };
            let answers: Vec<_> =
                stream::iter(machines).map(greet).buffer_unordered(CENSUS_AT_ONCE).collect().await;
            let answers = || answers.iter().flatten();
            let roomy = answers()
                .filter(|(_, it)| it.is_fit && !it.is_starved && !it.is_slow && it.room == Room::Ample);
            *census = Census {
                disks: answers().map(|(address, hello)| (*address, hello.member.disk)).collect(),
                roomy: roomy.map(|(address, _)| *address).collect(),
                stale_at: Some(Instant::now() + rest),
            };
        }
        census
    }

    /// Whether a machine with room could take the place of one of an epoch's holders.
    pub(super) async fn has_roomy_spare(&self, epoch: &Epoch) -> bool {
        self.census().await.roomy.iter().any(|it| !epoch.addresses().contains(it))
    }

    /// Has the log say where the disks of a station's holders are now, and returns whether that is final: none had
    /// moved, and every machine of the map answered.
    pub(super) async fn find_disks(&self, station: Station, history: &[Epoch]) -> Result<bool> {
        let census = self.census().await;
        let Some(survey) = self.survey(station, history, &census).await else { return Ok(false) };
        let relocate = |history: &mut Vec<Epoch>| {
            history.iter_mut().for_each(|epoch| identify(epoch, &survey));
            census.relocate(history);
        };
        let mut moved = history.to_vec();
        relocate(&mut moved);
        if moved == history {
            return Ok(self.lock().plan.machines.iter().all(|it| census.disks.contains_key(it)));
        }
        let history = self.world.amend(station, relocate).await?;
        drop(census);
        announce(&self.world, station, &history).await;
        Ok(false)
    }
}

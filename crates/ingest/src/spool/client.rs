//! Writing to a cluster's spools, and reading from them.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::{self, FuturesUnordered};
use kahn_store::Store;
use kahn_transport::Stream;
use tokio::sync::OnceCell;
use tokio::time::{Instant, timeout};

use super::protocol::{Reply, Request, Room};
use super::roster::{self, Holder, Roster};
use super::{COPIES, SpoolStatus};
use crate::replica::Replica;
use crate::{Complaints, wire};

const ROSTER_LASTS: Duration = Duration::from_secs(2);
/// A spool that failed or was slow is passed over for this long.
const SHUN_FOR: Duration = Duration::from_secs(5);
const CLOSE_IDLE_AFTER: Duration = Duration::from_secs(20);
const QUESTIONS_AT_ONCE: usize = 64;

/// After this long, a spool that was given `bytes` has another put beside it.
fn slow(bytes: u64) -> Duration {
    Duration::from_millis(300) + Duration::from_micros(bytes / 50)
}

#[derive(Default)]
struct Experience {
    idle: Vec<(u64, Instant, Stream)>,
    shunned: HashMap<u64, Instant>,
    roster_read: Option<Instant>,
    complaints: Complaints,
}

pub struct Spools {
    store: Store,
    roster: OnceCell<Arc<Replica<Roster>>>,
    experience: Mutex<Experience>,
}

impl Spools {
    pub fn new(store: Store) -> Self {
        Self { store, roster: OnceCell::new(), experience: Mutex::default() }
    }

    fn experience(&self) -> MutexGuard<'_, Experience> {
        self.experience.lock().expect("no holder panics")
    }

    /// As of a moment ago.
    pub(super) async fn roster(&self) -> Result<&Replica<Roster>> {
        let open = || async { Replica::open(self.store.named_log(roster::LOG).await?).await };
        let roster = self.roster.get_or_try_init(open).await?;
        if self.experience().roster_read.is_none_or(|read| read.elapsed() > ROSTER_LASTS) {
            roster.refresh().await?;
            self.experience().roster_read = Some(Instant::now());
        }
        Ok(roster)
    }

    pub(super) async fn ranked(&self, folder: &str, object: &str) -> Result<Vec<Holder>> {
        Ok(self.roster().await?.view().state.ranked(folder, object))
    }

    pub(super) fn is_shunned(&self, holder: &Holder) -> bool {
        self.experience().shunned.get(&holder.id).is_some_and(|since| since.elapsed() < SHUN_FOR)
    }

    fn shun(&self, holder: &Holder, cause: impl std::fmt::Display) {
        let mut experience = self.experience();
        experience.shunned.insert(holder.id, Instant::now());
        experience.complaints.make(format_args!("passing over the spool at {}: {cause:#}", holder.address));
    }

    pub(super) async fn call(
        &self,
        holder: &Holder,
        request: Request,
        payload: &[Bytes],
    ) -> Result<(Reply, Bytes)> {
        let idle = {
            let idle = &mut self.experience().idle;
            idle.retain(|(_, since, _)| since.elapsed() < CLOSE_IDLE_AFTER);
            idle.iter().rposition(|(id, ..)| *id == holder.id).map(|place| idle.remove(place).2)
        };
        let bytes = match &request {
            Request::Get { range, .. } => range.end - range.start,
            _ => payload.iter().map(|chunk| chunk.len() as u64).sum(),
        };
        let (credentials, request) = (self.store.credentials(), (holder.id, request));
        let call = wire::call(idle, kahn_transport::connect(holder.address, &credentials), &request, payload);
        let answered = timeout(4 * slow(bytes), call).await.context("it doesn't answer").flatten();
        let (reply, bytes, stream) = answered.inspect_err(|error| self.shun(holder, error))?;
        self.experience().idle.push((holder.id, Instant::now(), stream));
        Ok((reply, bytes))
    }

    /// Returns whether the spool has synced the object.
    pub(super) async fn put_one(
        &self,
        holder: &Holder,
        folder: &str,
        object: &str,
        chunks: &[Bytes],
    ) -> bool {
        matches!(
            self.call(holder, Request::Put { folder: folder.into(), object: object.into() }, chunks).await,
            Ok((Reply::Done, _))
        )
    }

    /// Returns the spools, each on its own machine, that have synced the object. Returns none if too few
    /// are up, have room and are quick.
    pub async fn put(&self, folder: &str, object: &str, chunks: &[Bytes]) -> Result<Vec<u64>> {
        let ranked = self.ranked(folder, object).await?;
        let mut machines = BTreeSet::new();
        let mut spares: Vec<_> = ranked
            .iter()
            .filter(|holder| {
                holder.takes(folder) && !self.is_shunned(holder) && machines.insert(&holder.machine)
            })
            .collect();
        spares.reverse();
        let patience = slow(chunks.iter().map(|chunk| chunk.len() as u64).sum());
        let (mut puts, mut awaited, mut done) = (FuturesUnordered::new(), Vec::new(), Vec::new());
        while done.len() < COPIES {
            if done.len() + awaited.len() + spares.len() < COPIES {
                return Ok(Vec::new());
            }
            while done.len() + awaited.len() < COPIES
                && let Some(holder) = spares.pop()
            {
                awaited.push(holder);
                puts.push(async move { (holder.id, self.put_one(holder, folder, object, chunks).await) });
            }
            match timeout(patience, puts.next()).await {
                Ok(Some((id, is_synced))) => {
                    awaited.retain(|holder| holder.id != id);
                    done.extend(is_synced.then_some(id));
                }
                // Their puts go on, and count if they finish first.
                _ => awaited.drain(..).for_each(|holder| self.shun(holder, "it is slow")),
            }
        }
        Ok(done)
    }

    /// Finds a copy of these bytes that `is_intact`. The holders that took the object are asked first, and
    /// then the rest, to one of which it may have been copied since.
    pub async fn get(
        &self,
        (folder, object): (&str, &str),
        holders: &[u64],
        range: Range<u64>,
        is_intact: impl Fn(&[u8]) -> bool,
    ) -> Result<Option<Bytes>> {
        let mut ranked = self.ranked(folder, object).await?;
        ranked.sort_by_cached_key(|holder| (self.is_shunned(holder), !holders.contains(&holder.id)));
        for holder in &ranked {
            let request = Request::Get { folder: folder.into(), object: object.into(), range: range.clone() };
            match self.call(holder, request, &[]).await {
                Ok((Reply::Done, bytes)) if is_intact(&bytes) => return Ok(Some(bytes)),
                Ok((Reply::Done, _)) => {
                    self.shun(holder, format_args!("its copy of {folder}/{object} is corrupt"))
                }
                _ => {}
            }
        }
        Ok(None)
    }

    /// Every spool's reply, if it gives one.
    pub(super) async fn ask_all(&self, request: &Request) -> Result<Vec<Option<Reply>>> {
        let holders: Vec<_> = self.roster().await?.view().state.0.values().cloned().collect();
        let ask = |holder: Holder| async move {
            let call = (!self.is_shunned(&holder)).then(|| self.call(&holder, request.clone(), &[]))?;
            call.await.ok().map(|(reply, _)| reply)
        };
        Ok(stream::iter(holders).map(ask).buffer_unordered(QUESTIONS_AT_ONCE).collect().await)
    }

    /// Asks every spool for its room.
    pub async fn status(&self) -> Result<Option<SpoolStatus>> {
        let answers = self.ask_all(&Request::Room).await?;
        let room = |reply: &Reply| if let Reply::Room(room) = reply { Some(*room) } else { None };
        let rooms: Vec<Room> = answers.iter().flatten().filter_map(room).collect();
        let free_bytes = rooms.iter().map(|room| room.free_bytes).sum();
        let intake: f64 = rooms.iter().map(|room| room.bytes_per_second).sum();
        Ok((!answers.is_empty()).then(|| SpoolStatus {
            up: rooms.len(),
            down: answers.len() - rooms.len(),
            used_bytes: rooms.iter().map(|room| room.used_bytes).sum(),
            free_bytes,
            seconds_left: (intake > 0.0).then(|| (free_bytes as f64 / intake).floor()),
        }))
    }
}

//! Answering requests from a spool's disk.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use tokio::sync::Semaphore;

use super::disk::{Disk, blocking};
use super::protocol::{Reply, Request};
use super::roster::is_checkpoints;

const BACKLOG_BYTES: usize = 128 << 20;
const THREADS: usize = 8;

/// Bounds the memory that requests take while the disk is slow.
pub struct Desk {
    disk: Arc<Disk>,
    backlog: Semaphore,
    threads: Semaphore,
}

impl Desk {
    pub fn new(disk: Arc<Disk>) -> Arc<Self> {
        Arc::new(Self { disk, backlog: Semaphore::new(BACKLOG_BYTES), threads: Semaphore::new(THREADS) })
    }

    pub async fn take(
        self: Arc<Self>,
        request: (u64, Request),
        payload: Bytes,
    ) -> Result<(Reply, Vec<Bytes>)> {
        let _room = self.backlog.try_acquire_many(payload.len() as u32).ok().context("its disk is behind")?;
        let _thread = self.threads.acquire().await?;
        blocking(&self.disk, move |disk| answer(disk, request, &payload)).await
    }
}

fn answer(disk: &Disk, (meant, request): (u64, Request), payload: &[u8]) -> Result<(Reply, Vec<Bytes>)> {
    ensure!(meant == disk.id, "another spool has its address now");
    let reply = match request {
        Request::Put { folder, object } => disk.put(&folder, &object, payload).map(|()| Reply::Done)?,
        Request::Get { folder, object, range } => {
            let found = match is_checkpoints(&folder) {
                // Its reader takes the first copy that it gets, so that has to be a sound one.
                true => {
                    let whole = disk.load(&folder, &object)?.filter(|whole| range.end <= whole.len() as u64);
                    whole.map(|whole| whole.slice(range.start.min(range.end) as usize..range.end as usize))
                }
                false => disk.get(&folder, &object, range)?,
            };
            return Ok((if found.is_some() { Reply::Done } else { Reply::Missing }, Vec::from_iter(found)));
        }
        Request::Which { folder, mut objects } => {
            objects.retain(|object| disk.age(&folder, object).is_some());
            Reply::These(objects)
        }
        Request::List { folder } => Reply::These(disk.objects(&folder)?),
        Request::Delete(objects) => {
            objects.into_iter().try_for_each(|(folder, object)| disk.delete(&folder, &[object]))?;
            Reply::Done
        }
        Request::Room => Reply::Room(disk.room()?),
    };
    Ok((reply, Vec::new()))
}

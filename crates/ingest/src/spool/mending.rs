//! A spool's housekeeping: deleting what no job needs, and copying what too few machines have.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};

use super::disk::Disk;
use super::roster::{Holder, stay};
use super::{COPIES, Reply, Request, blocking};
use crate::Journal;
use crate::lane::{Lane, ObjectId};

/// A younger object may still be on its way to its other holders.
const SETTLED_AFTER: Duration = Duration::from_secs(2);
/// After a power cut the other holders are starting too, and are not to be taken for lost.
const OTHERS_START_WITHIN: Duration = Duration::from_secs(60);
/// Copies are looked for this far down the ranking. One that is further down is merely made again.
const HOLDERS_ASKED: usize = 8;
const COPIES_AT_ONCE: usize = 4;

pub struct Mender<'a> {
    pub journal: &'a Journal,
    pub disk: &'a Arc<Disk>,
    pub machine: &'a str,
    pub started: Instant,
}

impl Mender<'_> {
    /// `folders` must give those of all the jobs that exist when it is called.
    pub async fn sweep(&self, folders: impl Future<Output = Result<BTreeSet<String>>>) -> Result<()> {
        // A lane's job was submitted before its first object came, so the lanes are listed first.
        let lanes = blocking(self.disk, |disk| disk.lanes()).await?;
        if lanes.is_empty() {
            return Ok(());
        }
        let (folders, mut outcome) = (folders.await?, Ok(()));
        for name in lanes {
            let swept = match folders.iter().any(|folder| name.starts_with(&format!("{folder}/"))) {
                true => self.sweep_lane(name).await,
                false => blocking(self.disk, move |disk| disk.delete_lane(&name)).await,
            };
            outcome = outcome.and(swept);
        }
        outcome
    }

    async fn sweep_lane(&self, name: String) -> Result<()> {
        let listed = name.clone();
        let mut objects = blocking(self.disk, move |disk| disk.objects(&listed)).await?;
        // The logs of jobs that finished long ago are not worth polling.
        if objects.is_empty() {
            return Ok(());
        }
        let lane = self.journal.lane_named(name.clone()).await?;
        lane.contents.refresh().await?;
        let horizon = lane.contents.view().state.horizon();
        let uptime = self.started.elapsed();
        let ages = SETTLED_AFTER..=if uptime < OTHERS_START_WITHIN { uptime } else { Duration::MAX };
        let kept = blocking(self.disk, move |disk| {
            let mut kept = objects.split_off(objects.partition_point(|object| object.born < horizon));
            disk.delete(&name, &objects)?;
            kept.retain(|&object| disk.age(&name, object).is_some_and(|age| ages.contains(&age)));
            Ok(kept)
        });
        let kept = kept.await?;
        let stays: Vec<_> = kept.chunk_by(|one, other| stay(*one) == stay(*other)).collect();
        for objects in stays {
            self.mend(&lane, objects).await?;
        }
        Ok(())
    }

    /// The objects rank the spools alike.
    async fn mend(&self, lane: &Lane, objects: &[ObjectId]) -> Result<()> {
        let spools = &self.journal.spools;
        let mut others = spools.ranked(&lane.name, objects[0]).await?;
        others.retain(|holder| holder.machine != self.machine && !spools.is_shunned(holder));
        // For each object with too few copies, the other machines that have one.
        let mut short: BTreeMap<_, _> = objects.iter().map(|&object| (object, BTreeSet::new())).collect();
        for holder in others.iter().take(HOLDERS_ASKED) {
            let request =
                Request::Which { lane: lane.name.clone(), objects: short.keys().copied().collect() };
            if let Ok((Reply::These(found), _)) = spools.call(holder, request, &[]).await {
                for object in found {
                    short.entry(object).and_modify(|machines| _ = machines.insert(holder.machine.clone()));
                }
            }
            short.retain(|_, machines| 1 + machines.len() < COPIES);
            if short.is_empty() {
                break;
            }
        }
        let copies = stream::iter(short).map(|(object, machines)| self.copy(lane, object, machines, &others));
        copies.buffer_unordered(COPIES_AT_ONCE).try_collect().await
    }

    /// Gives an object to more machines, or to the store if there are too few.
    async fn copy(
        &self,
        lane: &Lane,
        object: ObjectId,
        mut machines: BTreeSet<String>,
        others: &[Holder],
    ) -> Result<()> {
        let Journal { store, spools, .. } = self.journal;
        let (name, lane_name) = (lane.object_name(object), lane.name.clone());
        let is_spare = |holder: &Holder, machines: &BTreeSet<_>| {
            !machines.contains(&holder.machine) && !spools.is_shunned(holder)
        };
        if !others.iter().any(|holder| is_spare(holder, &machines)) && store.has(&name).await {
            return Ok(());
        }
        let load = move |disk: &Disk| {
            let bytes = disk.load(&lane_name, object)?;
            if bytes.is_none() {
                tracing::warn!("deleting a corrupt copy of {lane_name}/{object}");
                disk.delete(&lane_name, &[object])?;
            }
            Ok(bytes)
        };
        let Some(bytes) = blocking(self.disk, load).await? else { return Ok(()) };
        for holder in others {
            if is_spare(holder, &machines)
                && spools.put_one(holder, &lane.name, object, std::slice::from_ref(&bytes)).await
            {
                machines.insert(holder.machine.clone());
            }
            if 1 + machines.len() >= COPIES {
                return Ok(());
            }
        }
        Ok(store.put(&name, vec![bytes]).await?)
    }
}

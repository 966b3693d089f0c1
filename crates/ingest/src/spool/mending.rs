//! A spool's housekeeping: deleting what no job needs, and copying what too few machines have.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};

use super::COPIES;
use super::disk::{Disk, blocking};
use super::protocol::{Reply, Request};
use super::roster::{Holder, is_checkpoints, stay};
use crate::Journal;
use crate::lane::ObjectId;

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
    /// By folder, the objects that the store has acknowledged. That it shows one is no proof of a durable copy.
    pub stored: Mutex<BTreeMap<String, BTreeSet<String>>>,
}

impl Mender<'_> {
    /// `folders` must give those of all the jobs that exist when it is called.
    pub async fn sweep(&self, folders: impl Future<Output = Result<BTreeSet<String>>>) -> Result<()> {
        // A job was submitted before its first object came, so the disk is listed first.
        let held = blocking(self.disk, |disk| disk.folders()).await?;
        if held.is_empty() {
            return Ok(());
        }
        self.stored().retain(|folder, _| held.contains(folder));
        let (jobs, mut outcome) = (folders.await?, Ok(()));
        for folder in held {
            let swept = match jobs.iter().any(|job| folder.starts_with(&format!("{job}/"))) {
                true => self.sweep_folder(&folder).await,
                false => blocking(self.disk, move |disk| disk.delete_folder(&folder)).await,
            };
            outcome = outcome.and(swept);
        }
        outcome
    }

    async fn sweep_folder(&self, folder: &str) -> Result<()> {
        let name = folder.to_owned();
        let mut objects = blocking(self.disk, move |disk| disk.objects(&name)).await?;
        let mut first_kept = String::new();
        // The leader collects checkpoints, and the logs of jobs that finished long ago are not worth polling.
        if !is_checkpoints(folder) && !objects.is_empty() {
            let lane = self.journal.lane_named(folder.into()).await?;
            lane.contents.refresh().await?;
            first_kept = ObjectId::first_name(lane.contents.view().state.horizon());
        }
        let (name, uptime) = (folder.to_owned(), self.started.elapsed());
        let ages = SETTLED_AFTER..=if uptime < OTHERS_START_WITHIN { uptime } else { Duration::MAX };
        let kept = blocking(self.disk, move |disk| {
            let mut kept = objects.split_off(objects.partition_point(|object| *object < first_kept));
            disk.delete(&name, &objects)?;
            kept.retain(|object| disk.age(&name, object).is_some_and(|age| ages.contains(&age)));
            Ok(kept)
        });
        let kept = kept.await?;
        if let Some(stored) = self.stored().get_mut(folder) {
            stored.retain(|object| kept.binary_search(object).is_ok());
        }
        let stays: Vec<_> = kept.chunk_by(|one, other| stay(folder, one) == stay(folder, other)).collect();
        for objects in stays {
            self.mend(folder, objects).await?;
        }
        Ok(())
    }

    /// The objects rank the spools alike.
    async fn mend(&self, folder: &str, objects: &[String]) -> Result<()> {
        let spools = &self.journal.spools;
        let mut others = spools.ranked(folder, &objects[0]).await?;
        others.retain(|holder| {
            holder.takes(folder) && holder.machine != self.machine && !spools.is_shunned(holder)
        });
        // For each object with too few copies, the other machines that have one.
        let mut short: BTreeMap<_, _> =
            objects.iter().map(|object| (object.clone(), BTreeSet::new())).collect();
        for holder in others.iter().take(HOLDERS_ASKED) {
            let request = Request::Which { folder: folder.into(), objects: short.keys().cloned().collect() };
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
        let copies =
            stream::iter(short).map(|(object, machines)| self.copy(folder, object, machines, &others));
        copies.buffer_unordered(COPIES_AT_ONCE).try_collect().await
    }

    /// Gives an object to more machines, or to the store if there are too few.
    async fn copy(
        &self,
        folder: &str,
        object: String,
        mut machines: BTreeSet<String>,
        others: &[Holder],
    ) -> Result<()> {
        let Journal { store, spools, .. } = self.journal;
        let is_stored = self.stored().get(folder).is_some_and(|stored| stored.contains(&object));
        let is_spare = |holder: &Holder, machines: &BTreeSet<_>| {
            !machines.contains(&holder.machine) && !spools.is_shunned(holder)
        };
        if !others.iter().any(|holder| is_spare(holder, &machines)) && is_stored {
            return Ok(());
        }
        let own = (folder.to_owned(), object.clone());
        let load = move |disk: &Disk| {
            let (folder, object) = own;
            let bytes = disk.load(&folder, &object)?;
            if bytes.is_none() && disk.age(&folder, &object).is_some() {
                tracing::warn!("deleting a corrupt copy of {folder}/{object}");
                disk.delete(&folder, &[object])?;
            }
            Ok(bytes)
        };
        let Some(bytes) = blocking(self.disk, load).await? else { return Ok(()) };
        for holder in others {
            if is_spare(holder, &machines)
                && spools.put_one(holder, folder, &object, std::slice::from_ref(&bytes)).await
            {
                machines.insert(holder.machine.clone());
            }
            if 1 + machines.len() >= COPIES {
                return Ok(());
            }
        }
        if !is_stored {
            store.put_again(&format!("{folder}/{object}"), vec![bytes]).await?;
            self.stored().entry(folder.into()).or_default().insert(object);
        }
        Ok(())
    }

    fn stored(&self) -> MutexGuard<'_, BTreeMap<String, BTreeSet<String>>> {
        self.stored.lock().expect("no holder panics")
    }
}

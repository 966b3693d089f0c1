//! The store's objects, of which spools may hold the checkpoints.
//!
//! No record names a checkpoint's holders. They are found by their rank, and the leader collects from them all.

use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::{Result, bail};
use bytes::Bytes;

use super::protocol::{Reply, Request};
use super::roster::is_checkpoints;
use crate::Journal;
use crate::wire::LONGEST_PAYLOAD;

/// The calls of a [`Store`](kahn_store::Store), with the objects in `FOLDER/checkpoints/` on the spools that
/// take checkpoints, if there are enough of them.
#[derive(Clone, Copy)]
pub struct Objects<'a>(pub(crate) &'a Journal);

enum Search {
    Found(Bytes),
    Absent,
    /// This many spools did not say.
    Silent(usize),
}

/// A checkpoint object's folder, and its name there.
fn split(name: &str) -> Option<(&str, &str)> {
    name.rsplit_once('/').filter(|(folder, _)| is_checkpoints(folder))
}

impl Objects<'_> {
    /// Returns once the object is durable.
    pub async fn put(self, name: &str, chunks: Vec<Bytes>) -> Result<()> {
        let fits = chunks.iter().map(Bytes::len).sum::<usize>() <= LONGEST_PAYLOAD as usize;
        if let Some((folder, object)) = split(name).filter(|_| fits)
            && !self.0.spools.put(folder, object, &chunks).await?.is_empty()
        {
            return Ok(());
        }
        Ok(self.0.store.put(name, chunks).await?)
    }

    /// Returns `None` if these bytes are nowhere. While a spool that may have them is down, that is an error.
    pub async fn get(self, name: &str, range: Range<u64>) -> Result<Option<Bytes>> {
        let store = &self.0.store;
        // A bucket's "not found" takes long to be sure of, so that comes last.
        if let Some(place) = split(name) {
            if let Ok(bytes) = store.look_for_range(name, range.clone()).await {
                return Ok(Some(bytes));
            }
            match self.ask_spools(place, range.clone()).await? {
                Search::Found(bytes) => return Ok(Some(bytes)),
                Search::Absent => {}
                Search::Silent(spools) => {
                    bail!("{name} is not within reach, and {spools} of the spools are down")
                }
            }
        }
        match store.get_range(name, range).await {
            Err(error) if error.is_not_found() || error.is_corrupt() => Ok(None),
            found => Ok(Some(found?)),
        }
    }

    async fn ask_spools(self, (folder, object): (&str, &str), range: Range<u64>) -> Result<Search> {
        let spools = &self.0.spools;
        // Its holders may have joined a moment ago.
        spools.roster().await?.refresh().await?;
        let mut holders = spools.ranked(folder, object).await?;
        holders.sort_by_cached_key(|holder| spools.is_shunned(holder));
        let mut silent = 0;
        for holder in &holders {
            let request = Request::Get { folder: folder.into(), object: object.into(), range: range.clone() };
            match spools.call(holder, request, &[]).await {
                Ok((Reply::Done, bytes)) => return Ok(Search::Found(bytes)),
                Ok(_) => {}
                Err(_) => silent += 1,
            }
        }
        Ok(if silent == 0 { Search::Absent } else { Search::Silent(silent) })
    }

    /// For collecting garbage. What is on a spool that is down is left out.
    pub async fn list(self, folder: &str) -> Result<Vec<String>> {
        let mut names = BTreeSet::from_iter(self.0.store.list(folder).await?);
        if is_checkpoints(folder) {
            for reply in self.0.spools.ask_all(&Request::List { folder: folder.into() }).await? {
                if let Some(Reply::These(objects)) = reply {
                    names.extend(objects.iter().map(|object| format!("{folder}/{object}")));
                }
            }
        }
        Ok(names.into_iter().collect())
    }

    /// Deletes objects. A spool that is down keeps its copies until they are listed and deleted again.
    pub async fn delete(self, names: Vec<String>) -> Result<()> {
        let objects = names.iter().filter_map(|name| split(name));
        let objects: Vec<_> = objects.map(|(folder, object)| (folder.into(), object.into())).collect();
        if !objects.is_empty() {
            self.0.spools.ask_all(&Request::Delete(objects)).await?;
        }
        Ok(self.0.store.delete_all(&names).await?)
    }
}

//! Copying a spool, which earlier versions kept live input and checkpoints on, to the store.
//!
//! | path | holds |
//! | --- | --- |
//! | `spool` | the format, the cluster and the spool's id |
//! | `folders/FOLDER/OBJECT` | an object's bytes, and then their CRC-32. Both names are percent-encoded |

use std::collections::BTreeSet;
use std::fs::{self, DirEntry};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use kahn_store::{Patience, Store};
use percent_encoding::percent_decode;

use crate::Refused;

const COPIES_AT_ONCE: usize = 8;

/// What [`import_spool`] did with a spool's objects.
#[derive(Debug, Default)]
pub struct Imported {
    /// How many the store now has.
    pub objects: usize,
    /// Those whose copy here is damaged. Another spool may have a sound one.
    pub damaged: Vec<String>,
}

/// Gives the store a spool's objects of the jobs with these folders, under the names by which the log knows them.
/// The spool is not changed, and the call may be repeated.
pub async fn import_spool(store: &Store, directory: &Path, jobs: &BTreeSet<String>) -> Result<Imported> {
    let label = fs::read_to_string(directory.join("spool")).unwrap_or_default();
    ensure!(
        label.starts_with(&format!("kahn spool 1 of cluster {} ", store.cluster_id())),
        Refused(format!("{} is not a spool of this cluster", directory.display()))
    );
    let mut objects = Vec::new();
    for (folder, path) in entries(&directory.join("folders"))? {
        if jobs.iter().any(|job| folder.starts_with(&format!("{job}/"))) {
            objects
                .extend(entries(&path)?.into_iter().map(|(name, path)| (format!("{folder}/{name}"), path)));
        }
    }
    let copy = |(name, path): (String, PathBuf)| async move {
        let file = Bytes::from(tokio::task::spawn_blocking(|| fs::read(path)).await?.context(name.clone())?);
        let intact =
            file.split_last_chunk().filter(|(bytes, sum)| crc32fast::hash(bytes).to_le_bytes() == **sum);
        let Some((bytes, _)) = intact else { return anyhow::Ok(Some(name)) };
        Patience::BRIEF.retry(|| store.put_again(&name, vec![file.slice_ref(bytes)])).await?;
        Ok(None)
    };
    let outcomes: Vec<_> =
        stream::iter(objects).map(copy).buffer_unordered(COPIES_AT_ONCE).try_collect().await?;
    let damaged = Vec::from_iter(outcomes.iter().flatten().cloned());
    Ok(Imported { objects: outcomes.len() - damaged.len(), damaged })
}

fn entries(directory: &Path) -> Result<Vec<(String, PathBuf)>> {
    let named = |entry: DirEntry| {
        (percent_decode(entry.file_name().as_encoded_bytes()).decode_utf8_lossy().into(), entry.path())
    };
    let entries = directory.read_dir().and_then(|entries| entries.map(|entry| entry.map(named)).collect());
    entries.with_context(|| format!("cannot read {}", directory.display()))
}

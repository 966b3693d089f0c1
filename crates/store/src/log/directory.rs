//! The log as files: one for each record, which takes its name only if that is free.
//!
//! Trimming frees names again, so a writer that was paused can still make a file at a trimmed index.
//! But a snapshot is durable before anything under it is deleted. So writers and readers look at the
//! newest snapshot *after* touching a record, and disregard the record if the snapshot covers it.
//! No lock is taken, so a paused process holds nobody up.

use std::fs;
use std::path::{Path, PathBuf};

use bytes::Bytes;

use super::frame::Slot;
use super::turns::Attempt;
use super::{Tail, beyond_the_end, missing, padded};
use crate::Result;
use crate::error::{At, optional};
use crate::files::{self, Staged, sync_directory};

pub struct DirectoryLog {
    pub root: PathBuf,
    records: PathBuf,
    /// Holds so few files that one system call lists them, at one instant.
    snapshots: PathBuf,
    staging: PathBuf,
}

impl DirectoryLog {
    pub fn new(root: &Path) -> Self {
        let [records, snapshots, staging] = ["records", "snapshots", "staging"].map(|name| root.join(name));
        Self { root: root.into(), records, snapshots, staging }
    }

    pub fn create(&self) -> Result<()> {
        [&self.records, &self.snapshots, &self.staging]
            .into_iter()
            .try_for_each(|path| files::make_private_directory(path))
    }

    /// A request for a turn is only a hint, so it is not synced, and failing to leave or take one is no error.
    pub fn append(&self, index: u64, record: &[u8], request: Option<String>) -> Result<Attempt> {
        let turn = self.root.join("turn");
        if self.claim(index, record)? {
            let request = fs::read(&turn).ok().filter(|_| fs::remove_file(&turn).is_ok());
            return Ok(Attempt::Won { request: request.map(Bytes::from) });
        }
        _ = request.map(|request| fs::write(&turn, request));
        Ok(Attempt::Lost)
    }

    fn claim(&self, index: u64, record: &[u8]) -> Result<bool> {
        self.require(index - 1)?;
        let slot = Slot::Record(index);
        let created = !self.exists(index)? && self.publish(slot, record)?;
        let ours = created || self.load(slot)?.is_some_and(|found| found == record);
        if !ours {
            return Ok(false);
        }
        sync_directory(&self.records)?;
        Ok(self.trimmed()? < index)
    }

    pub fn read(&self, from: u64) -> Result<Tail> {
        let mut tail = Tail::default();
        let mut first = from;
        loop {
            let records = self.records_from(first);
            let trimmed = self.trimmed()?;
            if trimmed < first {
                tail.records = records?;
                break;
            }
            // If it has gone, a newer one has come.
            if let Some(state) = self.load(Slot::Snapshot(trimmed))? {
                sync_directory(&self.snapshots)?;
                tail.snapshot = Some((trimmed, state));
                first = trimmed + 1;
            }
        }
        if !tail.records.is_empty() {
            // A name is visible before its writer has synced it.
            sync_directory(&self.records)?;
        }
        Ok(tail)
    }

    pub fn compact(&self, index: u64, snapshot: &[u8]) -> Result<()> {
        self.require(index)?;
        if self.trimmed()? < index {
            self.publish(Slot::Snapshot(index), snapshot)?;
        }
        let trimmed = self.trimmed()?;
        sync_directory(&self.snapshots)?;
        let records = indexes(&self.records)?.into_iter().filter(|&old| old <= trimmed).map(Slot::Record);
        let snapshots =
            indexes(&self.snapshots)?.into_iter().filter(|&old| old < trimmed).map(Slot::Snapshot);
        for path in records.chain(snapshots).map(|slot| self.path(slot)) {
            optional(fs::remove_file(&path).at(&path))?;
        }
        files::sweep(&self.staging, |_| true);
        Ok(())
    }

    fn records_from(&self, first: u64) -> Result<Vec<Bytes>> {
        let mut records = Vec::new();
        loop {
            let index = first + records.len() as u64;
            match self.load(Slot::Record(index))? {
                Some(record) => records.push(record),
                // The second look tells a lost file from two appends since the first.
                None if self.exists(index.saturating_add(1))? && !self.exists(index)? => {
                    return Err(missing(self.records.display(), index));
                }
                None => return Ok(records),
            }
        }
    }

    /// Fails unless the log has, or once had, this record.
    fn require(&self, index: u64) -> Result<()> {
        let reached = self.exists(index)? || self.trimmed()? >= index;
        if reached { Ok(()) } else { Err(beyond_the_end(self.root.display(), index)) }
    }

    /// The index of the newest snapshot, or 0.
    fn trimmed(&self) -> Result<u64> {
        Ok(indexes(&self.snapshots)?.into_iter().max().unwrap_or(0))
    }

    fn path(&self, slot: Slot) -> PathBuf {
        match slot {
            Slot::Record(index) => self.records.join(padded(index)),
            Slot::Snapshot(index) => self.snapshots.join(padded(index)),
        }
    }

    fn exists(&self, index: u64) -> Result<bool> {
        let path = self.path(Slot::Record(index));
        path.try_exists().at(&path)
    }

    fn publish(&self, slot: Slot, payload: &[u8]) -> Result<bool> {
        Staged::write(&self.staging, &[&slot.header(payload), payload])?.create(&self.path(slot))
    }

    fn load(&self, slot: Slot) -> Result<Option<Bytes>> {
        let path = self.path(slot);
        optional(fs::read(&path).at(&path))?.map(|frame| slot.open(path.display(), frame.into())).transpose()
    }
}

fn indexes(directory: &Path) -> Result<Vec<u64>> {
    let mut indexes = Vec::new();
    for entry in fs::read_dir(directory).at(directory)? {
        let name = entry.at(directory)?.file_name();
        let name = name.to_string_lossy();
        indexes.extend(name.parse().ok().filter(|&index| padded(index) == name));
    }
    Ok(indexes)
}

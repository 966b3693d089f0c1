//! The log as files: one for each record, which takes its name only if that is free.
//!
//! Trimming frees names again, so a writer that was paused can still make a file at a trimmed index.
//! But a snapshot is durable before anything under it is deleted. So writers and readers look at the
//! newest snapshot *after* touching a record, and disregard the record if the snapshot covers it.
//! No lock is taken, so a paused process holds nobody up.
//!
//! The log's *mark* is a file elsewhere with the index of a durable record, usually the newest. A log that falls
//! short of it has lost files, or has been put back from a backup.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use bytes::Bytes;

use super::frame::Slot;
use super::mark::Mark;
use super::reserve::{Reserve, Share};
use super::witness::Witness;
use super::{Attempt, Tail, beyond_the_end, missing, padded, removed};
use crate::anchor::gone;
use crate::descriptor::Descriptor;
use crate::error::{At, optional};
use crate::files::{self, Staged, sync_directory};
use crate::guard::key_replaced;
use crate::site::{LOG, MARKS, NAMED_LOGS};
use crate::{Error, Result, descriptor};

const USUAL_RECORD_BYTES: usize = 16 << 10;
const PLENTY_BYTES: u64 = 64 << 20;

pub struct DirectoryLog {
    pub root: PathBuf,
    records: PathBuf,
    /// Holds so few files that one system call lists them, at one instant.
    snapshots: PathBuf,
    staging: PathBuf,
    mark: Mark,
    heeds_mark: bool,
    /// The logs that name objects have one.
    witness: Option<Witness>,
    /// The store's descriptor, and the key that it must hold, as text.
    key: Option<(PathBuf, String)>,
    absence: Absence,
}

/// What it means if the log's directory is not there.
#[derive(Clone, Copy, PartialEq)]
pub enum Absence {
    Damage,
    Removal,
    /// This process could not make it, and nobody has yet.
    Emptiness,
}

impl DirectoryLog {
    /// The log at a path within a store.
    pub fn new(store: &Path, path: &str, descriptor: Option<&Descriptor>, absence: Absence) -> Self {
        let (root, mark) = (store.join(path), Mark(store.join(MARKS).join(path)));
        let [records, snapshots, staging] = ["records", "snapshots", "staging"].map(|name| root.join(name));
        let key = descriptor.map(|descriptor| (store.join(descriptor::NAME), descriptor.key_text()));
        let witness =
            (path == LOG || path.starts_with(&format!("{NAMED_LOGS}/jobs/"))).then(|| Witness::new(store));
        Self { root, records, snapshots, staging, mark, heeds_mark: true, witness, key, absence }
    }

    /// The log as it is, however far it or the objects once came.
    pub fn disregarding_marks(self) -> Self {
        Self { heeds_mark: false, witness: None, ..self }
    }

    /// A record that it must have reached.
    fn least(&self) -> u64 {
        if self.heeds_mark { self.mark.get() } else { 0 }
    }

    /// Some tools copy no empty folders. This makes those that are missing, if the log is whole without them.
    pub fn remake_empty_folders(&self) -> Result<()> {
        let is_whole = match [&self.records, &self.snapshots, &self.staging].map(|folder| folder.exists()) {
            [true, true, true] => return Ok(()),
            [true, true, false] => true,
            [true, false, _] => self.exists(1)?,
            [false, true, _] => self.trimmed()? >= self.least().max(1),
            [false, false, _] => false,
        };
        if is_whole { self.create() } else { Ok(()) }
    }

    /// Whether it has any record or snapshot.
    pub fn is_used(&self) -> bool {
        [&self.records, &self.snapshots]
            .into_iter()
            .any(|folder| indexes(folder).is_ok_and(|all| !all.is_empty()))
    }

    /// Whether a backup seems to have been copied over the store, and has left the newer records. A power cut can leave
    /// the same signs, so they are no ground for dropping any.
    pub fn shows_a_backup(&self) -> Result<bool> {
        let (mark, mut newest) = (self.mark.get(), 0);
        for folder in [&self.records, &self.snapshots] {
            newest = optional(indexes(folder))?.into_iter().flatten().fold(newest, u64::max);
        }
        // A writer may have been killed between its record and the mark.
        let is_mark_back = mark > 0 && newest > mark + 1;
        Ok(is_mark_back || self.witness.as_ref().map_or(Ok(false), Witness::has_an_earlier_count)?)
    }

    /// Runs a call on the log, unless the store is unmounted, has a new key, or has logs and objects of different ages. Says
    /// what a missing folder means.
    pub fn checked<T>(&self, call: impl FnOnce(&Self) -> Result<T>) -> Result<T> {
        let _held = self.hold()?;
        let outcome = self.witness.iter().try_for_each(Witness::check).and_then(|()| call(self));
        if outcome.is_err() {
            // A lazy unmount doesn't wait.
            self.hold()?;
        }
        outcome.map_err(|error| match self.absence {
            _ if !error.is_not_found() => error,
            Absence::Removal if !self.mark.0.exists() => removed(self.root.display()),
            _ => Error::corrupt("the log has lost a folder", error),
        })
    }

    /// The store's descriptor, which refuses a plain unmount while it is open. Unlike an [anchor](crate::anchor), this
    /// needs no objects.
    fn hold(&self) -> Result<Option<File>> {
        let Some((path, key)) = &self.key else { return Ok(None) };
        let read = File::open(path).and_then(|file| Ok((io::read_to_string(&file)?, file)));
        let (descriptor, file) = read.map_err(|error| gone(path.display(), error))?;
        if descriptor.contains(key) { Ok(Some(file)) } else { Err(key_replaced(path.display())) }
    }

    pub fn create(&self) -> Result<()> {
        [&self.records, &self.snapshots, &self.staging]
            .into_iter()
            .try_for_each(|path| files::make_private_directory(path))
    }

    /// A request for a turn is only a hint, so it is not synced, and failing to leave or take one is no error.
    pub fn append(
        &self,
        index: u64,
        record: &[u8],
        request: Option<String>,
        share: Share,
    ) -> Result<Attempt> {
        let turn = self.root.join("turn");
        if !self.reaches(index - 1)? {
            return Ok(Attempt::Short);
        }
        if self.claim(index, record, share)? {
            _ = self.mark.set(index);
            self.witness.iter().for_each(Witness::mark);
            let request = fs::read(&turn).ok().filter(|_| fs::remove_file(&turn).is_ok());
            return Ok(Attempt::Won { request: request.map(Bytes::from) });
        }
        _ = request.map(|request| fs::write(&turn, request));
        Ok(Attempt::Lost)
    }

    fn claim(&self, index: u64, record: &[u8], share: Share) -> Result<bool> {
        let slot = Slot::Record(index);
        let created = !self.exists(index)? && self.publish(slot, record, share)?;
        let ours = created || self.load(slot)?.is_some_and(|found| found == record);
        if !ours {
            return Ok(false);
        }
        sync_directory(&self.records)?;
        Ok(self.trimmed()? < index)
    }

    /// Returns `None` if the log falls short of `seen`.
    pub fn read(&self, from: u64, seen: u64) -> Result<Option<Tail>> {
        let mut least = self.least();
        if self.absence == Absence::Emptiness && least == 0 && !self.root.exists() {
            return Ok(Some(Tail::default()));
        }
        if seen == 0 {
            least = indexes(&self.records)?.into_iter().fold(least, u64::max);
        } else if !self.reaches(seen)? {
            return Ok(None);
        }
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
        let next = first + tail.records.len() as u64;
        if next <= least {
            return Err(missing(self.records.display(), next));
        }
        if !tail.records.is_empty() {
            // A name is visible before its writer has synced it.
            sync_directory(&self.records)?;
        }
        Ok(Some(tail))
    }

    pub fn compact(&self, index: u64, snapshot: &[u8]) -> Result<()> {
        if !self.reaches(index)? {
            return Err(beyond_the_end(self.root.display(), index));
        }
        if self.trimmed()? < index {
            self.publish(Slot::Snapshot(index), snapshot, Share::None)?;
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

    /// Whether the log has, or once had, this record.
    fn reaches(&self, index: u64) -> Result<bool> {
        Ok(self.exists(index)? || self.trimmed()? >= index)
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

    fn publish(&self, slot: Slot, payload: &[u8], share: Share) -> Result<bool> {
        let parts = [&slot.header(payload), payload];
        let staged = match Staged::write(&self.staging, &parts) {
            Err(full) if full.is_full() => self.reserve().write(share, &self.staging, &parts).ok_or(full),
            staged => staged,
        };
        staged?.create(&self.path(slot))
    }

    fn reserve(&self) -> Reserve {
        Reserve(self.root.join("reserve"))
    }

    pub fn refill_reserve(&self) -> Result<()> {
        self.reserve().refill(&self.staging)
    }

    pub fn refill_reserve_from(&self, folder: &Path) {
        self.reserve().refill_from(folder, &self.staging);
    }

    /// Readers ask often, so it syncs only on a disk that is nearly full. Any other may yet lack inodes, or quota.
    pub fn check_room(&self) -> Result<()> {
        if rustix::fs::statvfs(&self.root)
            .is_ok_and(|disk| disk.f_bavail.saturating_mul(disk.f_frsize) > PLENTY_BYTES)
        {
            let trial = tempfile::tempfile_in(&self.staging);
            return trial.and_then(|mut file| file.write_all(&[1; USUAL_RECORD_BYTES])).at(&self.staging);
        }
        Staged::write(&self.staging, &[&[1; USUAL_RECORD_BYTES]]).map(drop)
    }

    fn load(&self, slot: Slot) -> Result<Option<Bytes>> {
        let path = self.path(slot);
        optional(fs::read(&path).at(&path))?.map(|frame| slot.open(path.display(), frame.into())).transpose()
    }
}

pub fn indexes(directory: &Path) -> Result<Vec<u64>> {
    let mut indexes = Vec::new();
    for entry in fs::read_dir(directory).at(directory)? {
        let name = entry.at(directory)?.file_name();
        let name = name.to_string_lossy();
        indexes.extend(name.parse().ok().filter(|&index| padded(index) == name));
    }
    Ok(indexes)
}

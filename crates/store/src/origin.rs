//! Which of a store's jobs came with a copy or a backup. Those may have run since, in the original.
//!
//! A store with its own log notes which directory it is, in `marks/origin`, so the first writer of a copy sees that it is
//! another. With etcd, a copy needs `kahn init`, and a restore lists its jobs in etcd's key `inherited`.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::error::{At, optional};
use crate::etcd::{Operation, Transaction};
use crate::files::{Staged, is_copy, make_private_directory, off_thread, sync_directory};
use crate::home::Home;
use crate::log::{Absence, DirectoryLog};
use crate::objects::Objects;
use crate::place::Place;
use crate::site::{LOG, MARKS, OBJECTS};
use crate::{Error, Result};

const FILE: &str = "origin";
const KEY: &str = "inherited";
/// It has the place of a directory over which a backup seemed to have been copied.
const OVERWRITTEN: &str = "overwritten";

pub const UNRECORDED: &str = "an earlier release wrote this store, and it cannot be told from a copy, so it can only be \
                              read. Run `kahn init` if it is the original, or `kahn init --restored` if it is a copy";

#[derive(Default, Serialize, Deserialize)]
pub struct Origin {
    /// The inode of its objects, or else its location.
    directory: String,
    /// When that was made, and where it was last seen. A copy on a new disk, or a snapshot, may have the same inode.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    born: Option<u64>,
    #[serde(default)]
    location: String,
    /// What tells it from an original that has its inode.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub suffix: String,
    /// Whether `kahn init --take-over` has put this very store in the original's place.
    pub is_restored: bool,
    /// The jobs' folders.
    pub inherited: BTreeSet<String>,
    /// Whether it came from another store, even if with no job.
    #[serde(default)]
    is_derived: bool,
}

impl Origin {
    pub fn is_copy(&self) -> bool {
        (self.is_derived || !self.inherited.is_empty()) && !self.is_restored
    }

    /// Whether it is a copy whose etcd may have the original's URLs. Earlier releases made none such.
    pub fn may_share_urls(&self) -> bool {
        self.is_derived && !self.is_restored
    }
}

/// A store whose origin is wanted.
pub struct Lineage<'a> {
    pub place: &'a Place,
    /// All of the store's.
    pub objects: &'a Objects,
    pub home: Option<&'a Home>,
}

impl Lineage<'_> {
    /// Whether it is a directory whose own log is in use, and that has not noted which it is.
    pub async fn is_unrecorded(&self) -> Result<bool> {
        let log = DirectoryLog::new(Path::new(&self.place.location), LOG, None, Absence::Damage);
        // A new store has its origin before its first record, so the log is looked at first.
        let is_used = off_thread(&self.place.location, move || Ok(log.is_used()));
        Ok(self.home.is_none() && is_used.await? && self.load().await?.is_none())
    }

    /// Takes such a directory for the original. A full disk has room only for an empty note, which makes it a copy.
    pub async fn record(&self) -> Result<()> {
        match self.save(&self.here(Origin::default())).await {
            Err(error) if error.is_full() => self.write(FILE, Vec::new()).await,
            saved => saved,
        }
    }

    /// Finishes a new store whose maker was killed. Any process may be the one to append its first record.
    pub async fn note_if_new(&self) -> Result<()> {
        if self.load().await?.is_none() {
            self.find().await?;
        }
        Ok(())
    }

    /// Whether a backup seems ever to have been copied over this directory. The next append clears the signs of that, so
    /// they are noted.
    pub async fn was_overwritten(&self) -> Result<bool> {
        let log = DirectoryLog::new(Path::new(&self.place.location), LOG, None, Absence::Damage);
        // Appends that fall within one look leave the same signs.
        if off_thread(&self.place.location, move || Ok(log.shows_a_backup()? && log.shows_a_backup()?))
            .await?
        {
            _ = self.write(OVERWRITTEN, self.place.to_json()).await;
            return Ok(true);
        }
        Ok(self.read(OVERWRITTEN).await? == Some(self.place.to_json()))
    }

    /// For a writer, before it adds any job.
    pub async fn find(&self) -> Result<Origin> {
        let origin = match self.load().await? {
            noted if self.home.is_some() => return Ok(noted.unwrap_or_default()),
            Some(noted) if !self.is_of_this_directory(&noted).await? => self.inheriting().await?,
            Some(noted) if (noted.born, &noted.location) == (self.place.born, &self.place.location) => {
                return Ok(noted);
            }
            noted => self.here(noted.unwrap_or_default()),
        };
        // A full disk must not keep a user from emptying it. The next process finds the same.
        _ = self.save(&origin).await;
        Ok(origin)
    }

    /// Unless it `takes_over`, the original may live on.
    pub async fn note_restore(&self, takes_over: bool) -> Result<()> {
        self.save(&Origin { is_restored: takes_over, ..self.inheriting().await? }).await
    }

    async fn inheriting(&self) -> Result<Origin> {
        let inherited = self.objects.within(OBJECTS).folders("jobs").await?.into_iter().collect();
        let noted = self.load().await?.unwrap_or_default();
        let suffix = match noted.directory == self.directory() && !self.is_of_this_directory(&noted).await? {
            true => format!(" of {} at {}", self.place.born.unwrap_or(0), self.place.location),
            false => noted.suffix,
        };
        Ok(self.here(Origin { inherited, is_derived: true, suffix, ..Origin::default() }))
    }

    fn here(&self, origin: Origin) -> Origin {
        let Place { born, location, .. } = self.place.clone();
        Origin { directory: self.directory(), born, location, ..origin }
    }

    async fn is_of_this_directory(&self, noted: &Origin) -> Result<bool> {
        let (place, born, original) = (self.place.clone(), noted.born, noted.location.clone());
        let is_another = move || {
            let note = Path::new(&place.location).join(MARKS).join(FILE);
            let is_younger =
                place.born.is_some_and(|own| born.map_or_else(|| is_copy(&note), |born| born != own));
            Ok(is_younger || !original.is_empty() && place.is_snapshot_of(&original, OBJECTS))
        };
        Ok(noted.directory == self.directory() && !off_thread(&self.place.location, is_another).await?)
    }

    fn directory(&self) -> String {
        self.place.inode.map_or_else(|| self.place.location.clone(), |inode| inode.to_string())
    }

    /// One that is damaged is of no directory.
    async fn load(&self) -> Result<Option<Origin>> {
        let bytes = match self.home {
            Some(home) => {
                let key = home.key(KEY);
                let look = Transaction { success: vec![Operation::get(&key)], ..Transaction::default() };
                home.transact(look).await?.value(&key).map(Vec::from)
            }
            None => self.read(FILE).await?,
        };
        Ok(bytes.map(|bytes| serde_json::from_slice(&bytes).unwrap_or_default()))
    }

    async fn save(&self, origin: &Origin) -> Result<()> {
        let json = serde_json::to_vec(origin).map_err(|error| Error::refused(&self.place.location, error))?;
        if let Some(home) = self.home {
            let success = vec![Operation::put(&home.key(KEY), json)];
            return home.transact(Transaction { success, ..Transaction::default() }).await.map(drop);
        }
        self.write(FILE, json).await
    }

    async fn read(&self, note: &str) -> Result<Option<Vec<u8>>> {
        let path = Path::new(&self.place.location).join(MARKS).join(note);
        off_thread(&self.place.location, move || optional(fs::read(&path).at(&path))).await
    }

    async fn write(&self, note: &'static str, json: Vec<u8>) -> Result<()> {
        let [folder, log] = [MARKS, LOG].map(|name| Path::new(&self.place.location).join(name));
        let write = move || {
            make_private_directory(&folder)?;
            Staged::write(&log.join("staging"), &[&json])?.replace(&folder.join(note))?;
            sync_directory(&folder)
        };
        off_thread(&self.place.location, write).await
    }
}

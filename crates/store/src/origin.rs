//! Which of a store's jobs came with a copy or a backup. Those may have run since, in the original.
//!
//! A store with its own log notes which directory it is, in `marks/origin`, so the first writer of a copy sees that it is
//! another. With etcd, a copy needs `kahn init`, and a restore lists its jobs in etcd's key `inherited`.

use std::collections::BTreeSet;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::error::{At, optional};
use crate::etcd::{Operation, Transaction};
use crate::files::{Staged, make_private_directory, off_thread, sync_directory};
use crate::home::Home;
use crate::objects::Objects;
use crate::place::Place;
use crate::site::{LOG, MARKS, OBJECTS};
use crate::{Error, Result};

const FILE: &str = "origin";
const KEY: &str = "inherited";

#[derive(Default, Serialize, Deserialize)]
pub struct Origin {
    /// The inode of its objects, or else its location.
    directory: String,
    /// Whether `kahn init --restored` has put this very store in the original's place.
    pub is_restored: bool,
    /// The jobs' folders.
    pub inherited: BTreeSet<String>,
}

/// A store whose origin is wanted.
pub struct Lineage<'a> {
    pub place: &'a Place,
    /// All of the store's.
    pub objects: &'a Objects,
    pub home: Option<&'a Home>,
}

impl Lineage<'_> {
    /// For a writer, before it adds any job.
    pub async fn find(&self) -> Result<Origin> {
        let noted = self.load().await?;
        let origin = match noted {
            Some(noted) if self.home.is_some() || noted.directory == self.directory() => return Ok(noted),
            None if self.home.is_some() => return Ok(Origin::default()),
            Some(_) => self.inheriting().await?,
            None => Origin { directory: self.directory(), ..Origin::default() },
        };
        // A full disk must not keep a user from emptying it. The next process finds the same.
        _ = self.save(&origin).await;
        Ok(origin)
    }

    /// With `is_beside`, the original may live on.
    pub async fn note_restore(&self, is_beside: bool) -> Result<()> {
        self.save(&Origin { is_restored: !is_beside, ..self.inheriting().await? }).await
    }

    async fn inheriting(&self) -> Result<Origin> {
        let inherited = self.objects.within(OBJECTS).folders("jobs").await?.into_iter().collect();
        Ok(Origin { directory: self.directory(), is_restored: false, inherited })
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
            None => {
                let path = Path::new(&self.place.location).join(MARKS).join(FILE);
                off_thread(&self.place.location, move || optional(std::fs::read(&path).at(&path))).await?
            }
        };
        Ok(bytes.map(|bytes| serde_json::from_slice(&bytes).unwrap_or_default()))
    }

    async fn save(&self, origin: &Origin) -> Result<()> {
        let json = serde_json::to_vec(origin).map_err(|error| Error::refused(&self.place.location, error))?;
        if let Some(home) = self.home {
            let success = vec![Operation::put(&home.key(KEY), json)];
            return home.transact(Transaction { success, ..Transaction::default() }).await.map(drop);
        }
        let [folder, log] = [MARKS, LOG].map(|name| Path::new(&self.place.location).join(name));
        let write = move || {
            make_private_directory(&folder)?;
            Staged::write(&log.join("staging"), &[&json])?.replace(&folder.join(FILE))?;
            sync_directory(&folder)
        };
        off_thread(&self.place.location, write).await
    }
}

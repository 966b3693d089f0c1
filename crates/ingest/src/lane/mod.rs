//! A lane: the sources that one feeder or one pair of captures writes, with a log of their own.
//!
//! Writers of different lanes never contend, and a worker follows only the lanes that it reads.

mod contents;
mod reading;
mod writing;

use std::collections::BTreeMap;
use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use anyhow::Result;
use kahn_store::Store;

use self::contents::{Batch, Contents};
pub use self::contents::{Fingerprint, ObjectId, Progress, beyond, unless_absent};
pub use self::reading::ReadingRoom;
pub use self::writing::{Content, Piece, Writer};
use crate::Journal;
use crate::replica::Replica;
use crate::troubles::Troubles;

pub struct Lane {
    pub store: Store,
    pub troubles: Troubles,
    room: Arc<ReadingRoom>,
    /// The name of its log, and the folder of its objects.
    pub name: String,
    pub contents: Arc<Replica<Contents>>,
    /// The page that was read last.
    page: Mutex<Option<(ObjectId, Arc<[Batch]>)>>,
    /// By source: since when the store has denied every read.
    denied_since: Mutex<HashMap<usize, Instant>>,
    /// The horizon below which this process has collected objects.
    collected: Mutex<u64>,
}

impl Lane {
    pub async fn open(journal: &Journal, name: String) -> Result<Arc<Self>> {
        let Journal { store, troubles, room, .. } = journal;
        let contents = Replica::open(store.named_log(&name).await?).await?;
        Ok(Arc::new(Self {
            store: store.clone(),
            troubles: troubles.clone(),
            room: room.clone(),
            name,
            contents,
            page: Mutex::default(),
            denied_since: Mutex::default(),
            collected: Mutex::default(),
        }))
    }

    /// As of the last look at the log.
    pub fn progress(&self, source: usize) -> Progress {
        self.contents.view().state.progress(source)
    }

    pub async fn wait_for_end(&self, source: usize) -> Result<u64> {
        let length = |contents: &Contents| Some(contents.progress(source)).filter(|progress| progress.ended);
        Ok(self.contents.wait_for(length).await?.durable)
    }

    /// Drops what lies below the offset from which each source is `needed`, and deletes the objects that
    /// are then of no use, those of writers that crashed or lost a race included.
    pub async fn trim(&self, needed: BTreeMap<usize, u64>) -> Result<()> {
        // Every checkpoint asks this of every lane, however silent.
        if needed.iter().any(|(&source, &offset)| self.progress(source).trimmed < offset) {
            self.contents
                .change(|contents| Ok(contents.trim(|source| needed.get(&source).copied().unwrap_or(0))))
                .await?;
        }
        let horizon = self.contents.view().state.horizon();
        if horizon <= *self.collected.lock().expect("no holder panics") {
            return Ok(());
        }
        let mut names = self.store.list(&self.name).await?;
        let first_kept = format!("{}/{}", self.name, ObjectId::first_name(horizon));
        names.retain(|name| *name < first_kept);
        self.store.delete_all(&names).await?;
        *self.collected.lock().expect("no holder panics") = horizon;
        Ok(())
    }

    fn new_object(&self) -> ObjectId {
        ObjectId { born: self.contents.view().index, random: crate::unique() }
    }

    fn object_name(&self, object: ObjectId) -> String {
        format!("{}/{object}", self.name)
    }
}

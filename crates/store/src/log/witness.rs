//! Noticing that the objects have gone back in time, while the log beside them has not.
//!
//! Every few seconds, an append leaves an empty folder `objects/marks/INDEX`, and once that is durable, notes the
//! index outside the objects. So objects that lack every folder from the noted one on have been put back.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use super::directory::indexes;
use super::mark::Mark;
use super::padded;
use crate::error::{At, optional};
use crate::files::sync_directory;
use crate::marks::OLDER;
use crate::site::{MARKS, OBJECTS};
use crate::{Error, Result};

const REST: Duration = Duration::from_secs(2);

pub struct Witness {
    objects: PathBuf,
    noted: Mark,
    checked_at: Mutex<Option<Instant>>,
    marked_at: Mutex<Option<Instant>>,
}

impl Witness {
    pub fn new(store: &Path) -> Self {
        let (noted, (checked_at, marked_at)) = (Mark(store.join(MARKS).join(OBJECTS)), Default::default());
        Self { objects: store.join(OBJECTS), noted, checked_at, marked_at }
    }

    /// Fails if the objects are older. The log goes on while they are only out of reach.
    pub fn check(&self) -> Result<()> {
        unless_done_lately(&self.checked_at, || match self.are_older() {
            // A listing can miss both the folder that comes and the one that goes.
            Ok(true) if self.are_older()? => Err(Error::unavailable(self.objects.display(), OLDER)),
            _ => Ok(()),
        })
    }

    fn are_older(&self) -> Result<bool> {
        let noted = self.noted.get();
        let found = optional(indexes(&self.objects.join(MARKS)))?.unwrap_or_default();
        Ok(found.into_iter().max().unwrap_or(0) < noted && self.objects.is_dir())
    }

    /// Has the objects remember that the log has this record. A later append makes up for a failure.
    pub fn mark(&self, index: u64) {
        _ = unless_done_lately(&self.marked_at, || {
            if self.are_older()? {
                return Ok(());
            }
            let folder = self.objects.join(MARKS);
            let name = |index| folder.join(padded(index));
            if fs::create_dir(&folder).is_ok() {
                sync_directory(&self.objects)?;
            }
            fs::create_dir(name(index)).at(&folder)?;
            sync_directory(&folder)?;
            self.noted.set(index).at(&self.noted.0)?;
            let mut earlier = indexes(&folder)?.into_iter().filter(|&earlier| earlier < index);
            earlier.try_for_each(|earlier| fs::remove_dir(name(earlier)).at(&folder))
        });
    }

    /// Takes the objects to belong to the log, whichever is older.
    pub fn forget(&self) -> Result<()> {
        let folder = self.objects.join(MARKS);
        optional(fs::remove_file(&self.noted.0).at(&self.noted.0))?;
        optional(sync_directory(self.noted.0.parent().expect("it is in the store")))?;
        optional(fs::remove_dir_all(&folder).at(&folder)).map(drop)
    }
}

fn unless_done_lately(done_at: &Mutex<Option<Instant>>, work: impl FnOnce() -> Result<()>) -> Result<()> {
    let done_at = || done_at.lock().expect("no holder panics");
    if done_at().is_none_or(|at| at.elapsed() >= REST) {
        work()?;
        *done_at() = Some(Instant::now());
    }
    Ok(())
}

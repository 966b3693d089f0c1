//! Noticing that the objects or the logs beside them have gone back in time, while the others have not.
//!
//! Every few seconds, an append raises a count, in three steps: an empty file `marks/begun/COUNT`, another
//! `objects/marks/COUNT`, and once those are durable, a note outside the objects. So the objects' count lies between
//! the other two, unless one side has been put back.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use super::directory::indexes;
use super::mark::Mark;
use super::padded;
use crate::error::{At, optional};
use crate::files::sync_directory;
use crate::guard::went_back;
use crate::marks::OLDER;
use crate::site::{MARKS, OBJECTS};
use crate::{Error, Result};

const REST: Duration = Duration::from_secs(2);

pub struct Witness {
    objects: PathBuf,
    begun: PathBuf,
    noted: Mark,
    checked_at: Mutex<Option<Instant>>,
    marked_at: Mutex<Option<Instant>>,
}

impl Witness {
    pub fn new(store: &Path) -> Self {
        let (noted, (checked_at, marked_at)) = (Mark(store.join(MARKS).join(OBJECTS)), Default::default());
        Self {
            objects: store.join(OBJECTS),
            begun: store.join(MARKS).join("begun"),
            noted,
            checked_at,
            marked_at,
        }
    }

    /// Fails if either is older. The log goes on while the objects are only out of reach.
    pub fn check(&self) -> Result<()> {
        // A listing can miss both the file that comes and the one that goes.
        let look = || self.compare().unwrap_or(Ok(0)).map(drop);
        unless_done_lately(&self.checked_at, || look().or_else(|_| look()).or_else(|_| look()))
    }

    /// The highest count, or which side is older. The outer error is a failure to look.
    fn compare(&self) -> Result<Result<u64>> {
        let count = |folder: &Path| Ok(optional(indexes(folder))?.into_iter().flatten().max());
        let (noted, found) = (self.noted.get(), count(&self.objects.join(MARKS))?.unwrap_or(0));
        Ok(match count(&self.begun)? {
            _ if found < noted && self.objects.is_dir() => {
                Err(Error::unavailable(self.objects.display(), OLDER))
            }
            Some(begun) if begun < found => Err(went_back(self.begun.display())),
            // An earlier release began none.
            begun => Ok(begun.unwrap_or(found).max(noted)),
        })
    }

    /// Has both sides remember that they have come this far together. A later append makes up for a failure.
    pub fn mark(&self) {
        _ = unless_done_lately(&self.marked_at, || {
            let (count, folder) = (self.compare()?? + 1, self.objects.join(MARKS));
            raise(&self.begun, count)?;
            drop_earlier(&self.begun, count)?;
            raise(&folder, count)?;
            self.noted.set(count).at(&self.noted.0)?;
            drop_earlier(&folder, count)
        });
    }

    /// Whether both sides have a count back that a higher one had replaced, and the note has gone back with it. A backup
    /// that was copied over an earlier one has that one's count too, but its own note.
    pub fn has_an_earlier_count(&self) -> Result<bool> {
        let counts = |folder: &Path| Result::<_>::Ok(optional(indexes(folder))?.unwrap_or_default());
        let (begun, found) = (counts(&self.begun)?, counts(&self.objects.join(MARKS))?);
        let replaced = self.noted.get()..found.iter().copied().max().unwrap_or(0);
        Ok(found.iter().any(|count| begun.contains(count) && replaced.contains(count)))
    }

    /// Takes the objects to belong to the log, whichever is older.
    pub fn forget(&self) -> Result<()> {
        let folder = self.objects.join(MARKS);
        optional(fs::remove_file(&self.noted.0).at(&self.noted.0))?;
        optional(sync_directory(self.noted.0.parent().expect("it is in the store")))?;
        optional(fs::remove_dir_all(&folder).at(&folder)).map(drop)
    }
}

fn raise(folder: &Path, count: u64) -> Result<()> {
    if fs::create_dir(folder).is_ok() {
        sync_directory(folder.parent().expect("it is in the store"))?;
    }
    fs::File::create_new(folder.join(padded(count))).at(folder)?;
    sync_directory(folder)
}

fn drop_earlier(folder: &Path, count: u64) -> Result<()> {
    let mut earlier = indexes(folder)?.into_iter().filter(|&earlier| earlier < count);
    earlier.try_for_each(|earlier| {
        let path = folder.join(padded(earlier));
        // Earlier releases made folders.
        optional(fs::remove_dir(&path).or_else(|_| fs::remove_file(&path)).at(folder)).map(drop)
    })
}

fn unless_done_lately(done_at: &Mutex<Option<Instant>>, work: impl FnOnce() -> Result<()>) -> Result<()> {
    let done_at = || done_at.lock().expect("no holder panics");
    if done_at().is_none_or(|at| at.elapsed() >= REST) {
        work()?;
        *done_at() = Some(Instant::now());
    }
    Ok(())
}

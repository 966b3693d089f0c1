//! Which processes belong together, for kinds that start programs.
//!
//! The processes of one job on one thread may share a program, since they take turns and fail together. When their
//! run stops it can be killed, which frees a thread that is stuck waiting for it.

use std::cell::RefCell;
use std::fs;
use std::hash::{BuildHasher, RandomState};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Arc, Weak};

thread_local! {
    static CURRENT: RefCell<Scope> = RefCell::default();
}

/// One attempt at a job.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct JobRun {
    /// No other job has it, in any store but a copy of this one.
    pub job: String,
    /// A later run of the job has a higher one.
    pub number: u64,
    /// Where the job's store is, and then what it is known by. It keeps some of those when it is renamed or restored, and
    /// a copy has none.
    pub store: Vec<String>,
    /// The job came with a copy or a backup of a store, so it may have run further than this one knows.
    pub is_inherited: bool,
    /// Whether that has been adopted with `kahn init --restored --take-over`.
    pub is_restored: bool,
}

impl JobRun {
    /// Whether the original of a copy may still own all that the job has outside the store.
    pub fn is_in_copy(&self) -> bool {
        self.is_inherited && !self.is_restored
    }

    /// Whether its store is that of an earlier run, and no copy of it. It blocks.
    pub fn is_in_store_of(&self, earlier: &Self) -> bool {
        // A file system's snapshot has the inodes of the original, which may be in sight.
        let device =
            |run: &Self| Some(fs::metadata(Path::new(run.store.first()?).join("objects")).ok()?.dev());
        let is_elsewhere = device(self).zip(device(earlier)).is_some_and(|(own, other)| own != other);
        let mut names =
            self.store.iter().skip(1).filter(|name| !(is_elsewhere && name.starts_with("inode ")));
        names.any(|name| earlier.store.contains(name))
    }
}

/// Its [`Scope`] ends when this is dropped.
#[derive(Default)]
pub struct ScopeOwner(Arc<()>, Option<Arc<JobRun>>);

impl ScopeOwner {
    /// For some of this run's processes.
    pub fn new(run: JobRun) -> Self {
        Self(Arc::default(), Some(Arc::new(run)))
    }

    /// The scope.
    pub fn scope(&self) -> Scope {
        Scope(Some(Arc::downgrade(&self.0)), self.1.clone())
    }
}

/// Some processes that are opened together. The default is a process by itself, and never ends.
#[derive(Clone, Debug, Default)]
pub struct Scope(Option<Weak<()>>, Option<Arc<JobRun>>);

impl Scope {
    /// That of the processes which this thread is opening.
    pub fn current() -> Self {
        CURRENT.with_borrow(Self::clone)
    }

    /// Makes this the current one while `open` runs.
    pub fn enter<T>(&self, open: impl FnOnce() -> T) -> T {
        let outer = CURRENT.replace(self.clone());
        let opened = open();
        CURRENT.set(outer);
        opened
    }

    /// The run that its processes are in. Outside a worker, each call gives a job of its own.
    pub fn run(&self) -> JobRun {
        let alone =
            || JobRun { job: format!("{:016x}", RandomState::new().hash_one(())), ..JobRun::default() };
        self.1.as_deref().cloned().unwrap_or_else(alone)
    }

    /// Whether their processes belong together.
    pub fn is_same(&self, other: &Self) -> bool {
        self.0.as_ref().zip(other.0.as_ref()).is_some_and(|(own, other)| own.ptr_eq(other))
    }

    /// Whether its processes are no longer wanted.
    pub fn has_ended(&self) -> bool {
        self.0.as_ref().is_some_and(|owner| owner.strong_count() == 0)
    }
}

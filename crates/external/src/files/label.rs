//! The label beside a written file, which says which run of which job may add to it.
//!
//! A run that has been replaced may live on, paused or cut off. So each run puts a label of its own in place of the
//! last. Before a write, a run first notes in its label where the write will end, and then looks whether that label is
//! still in place. A new run first replaces the label, and then reads the old one's note. So either the old run sees
//! that it is replaced, or the new one sees the write, even one that has yet to happen. No lock is held across a pause.
//!
//! A label is a tag, two little-endian words, and then the job's folder, its store's names and the jobs that had the
//! file before, parted by zeros.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use kahn_process::engine::JobRun;

const FORMAT: &[u8; 8] = b"kahn 1\n\0";
/// After the format come these two, as little-endian words, and then the job its store's names and the jobs before it,
/// parted by zeros.
const END_AT: usize = 8;
const RUN_AT: usize = 16;
const JOB_AT: usize = 24;
const LONGEST: usize = 16 << 10;
/// It marks the name of a job that had the file before.
const AFTER: &str = "after ";
const MOST_BEFORE: usize = 64;

#[derive(Debug)]
pub struct Label {
    path: PathBuf,
    file: File,
    /// It cannot pass to another file while this one is open.
    inode: u64,
    pub run: JobRun,
    /// The other jobs that have had the file, the latest first. One with no checkpoint cannot tell that by itself.
    pub before: Vec<String>,
}

impl Label {
    /// That of the file at this real path, if it has one.
    pub fn of(written: &Path) -> io::Result<Option<Self>> {
        let path = path_beside(written, "");
        let file = match File::open(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        let mut bytes = vec![];
        io::Read::read_to_end(&mut io::Read::take(&file, LONGEST as u64), &mut bytes)?;
        let Some(job) = bytes.get(JOB_AT..).filter(|_| bytes.starts_with(FORMAT)) else {
            return Err(io::Error::other(format!("{} is no label of this kahn's", path.display())));
        };
        let mut names = job.split(|&byte| byte == 0).map(|name| String::from_utf8_lossy(name).into_owned());
        let job = names.next().unwrap_or_default();
        let (before, store): (Vec<_>, _) = names.partition(|name| name.starts_with(AFTER));
        let before = before.iter().map(|name| name[AFTER.len()..].to_owned()).collect();
        let run = JobRun { job, number: word(&file, RUN_AT)?, store, ..JobRun::default() };
        Ok(Some(Self { path, inode: file.metadata()?.ino(), file, run, before }))
    }

    /// Puts a label for this run in place, durably. It takes over the note of an `earlier` one of the same job, if
    /// that is beyond `end`.
    pub fn put(written: &Path, run: JobRun, earlier: Option<&Self>, end: u64) -> io::Result<Self> {
        let noted = || earlier.map_or(Ok(0), Self::end).map(|noted| noted.max(end));
        let (path, draft) = (path_beside(written, ""), path_beside(written, &format!("-{}", run.number)));
        let mut file = File::options().read(true).write(true).create(true).truncate(true).open(&draft)?;
        let words = [noted()?, run.number].map(u64::to_le_bytes);
        let jobs = Self::of(written)?.into_iter().flat_map(|last| [vec![last.run.job], last.before].concat());
        let before = Vec::from_iter(jobs.filter(|job| *job != run.job).take(MOST_BEFORE));
        let marked = Vec::from_iter(before.iter().map(|job| format!("{AFTER}{job}")));
        let names = [std::slice::from_ref(&run.job), &run.store, &marked].concat().join("\0");
        file.write_all(&[FORMAT, words.as_flattened(), names.as_bytes()].concat())?;
        file.sync_all()?;
        fs::rename(&draft, &path)?;
        // This makes the name of a new file durable too.
        File::open(path.with_file_name(""))?.sync_all()?;
        let label = Self { path, inode: file.metadata()?.ino(), file, run, before };
        label.note_end(noted()?).map(|()| label)
    }

    /// How far its job has written, or may be about to.
    pub fn end(&self) -> io::Result<u64> {
        word(&self.file, END_AT)
    }

    pub fn note_end(&self, end: u64) -> io::Result<()> {
        self.file.write_all_at(&end.to_le_bytes(), END_AT as u64)
    }

    pub fn is_in_place(&self) -> io::Result<bool> {
        match fs::metadata(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
            named => Ok(named?.ino() == self.inode),
        }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }
}

fn word(file: &File, offset: usize) -> io::Result<u64> {
    let mut word = [0; 8];
    file.read_exact_at(&mut word, offset as u64).map(|()| u64::from_le_bytes(word))
}

pub fn path_beside(written: &Path, suffix: &str) -> PathBuf {
    written.with_file_name(format!(".{}.kahn{suffix}", written.file_name().unwrap_or_default().display()))
}

//! What the log means: its records, and the state that they add up to.
//!
//! Records, snapshots and chapters are JSON, each with the version of the format.

mod archive;
mod cause;
mod copies;
mod event;
mod job;
mod mend;
mod record;
mod requests;
mod spent;
mod strays;
mod tails;

use std::collections::{BTreeMap, VecDeque};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use self::archive::Archive;
pub use self::cause::{Cause, Reason, SinkWait};
pub use self::copies::Copies;
pub use self::event::*;
pub use self::job::restore_points::RestorePoint;
pub use self::job::{Chapter, Job, Sink};
pub use self::mend::{Mend, Pause, Seam};
pub use self::record::*;
pub use self::requests::Requests;
pub use self::spent::Census;
pub use self::strays::{Strays, output_folder, output_object};
pub use self::tails::{FOLLOWING_SECONDS, Keep, Tail};
use crate::plan::Contact;

/// The version of the format of records, snapshots and chapters.
pub const LEDGER_VERSION: u32 = 7;

const MOST_EMPTIED: usize = 32;

/// Drawn at random at each start of a worker or a client.
pub type WorkerId = u64;

/// A job's life from one start or recovery to the next. No two in a store have the same number.
pub type RunId = u64;

/// A folder for a job. A file's name has up to 255 bytes, and the store spells each that is not ASCII with three. So a
/// job's name that would not fit is cut short, and ends in its checksum.
pub fn folder_for(job: &str, random: u64) -> String {
    let fits =
        |name: &str| name.bytes().map(|byte| if byte.is_ascii() { 1 } else { 3 }).sum::<usize>() <= 255;
    let (checksum, mut start) = (crc32fast::hash(job.as_bytes()), job.to_owned());
    let mut name = format!("{job}-{random:016x}");
    while !fits(&name) && start.pop().is_some() {
        name = format!("{start}-{checksum:08x}-{random:016x}");
    }
    format!("jobs/{name}")
}

/// The name of the job that was given this folder, as [that has it](folder_for).
pub fn job_of_folder(folder: &str) -> Option<&str> {
    Some(folder.strip_prefix("jobs/")?.rsplit_once('-')?.0)
}

/// Whether a job of this name was given the folder.
pub fn is_folder_of(folder: &str, job: &str) -> bool {
    [Some(job), job_of_folder(&folder_for(job, 0))].contains(&job_of_folder(folder))
}

/// The end of the log, as read from some index on.
#[derive(Clone, Debug, Default)]
pub struct LogTail {
    /// If that index was trimmed: a later one, and the state after it.
    pub snapshot: Option<(u64, Bytes)>,
    /// The records that follow.
    pub records: Vec<Bytes>,
}

/// The state of the cluster after some record.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ledger {
    /// The index of that record.
    pub index: u64,
    /// The worker that last took the lead.
    pub leader: Option<Contact>,
    /// When the leader last wrote, in Unix seconds.
    pub beat: f64,
    /// The highest run number used.
    pub last_run: RunId,
    /// By name.
    pub jobs: BTreeMap<String, Job>,
    /// The folders of removed jobs that may still hold objects, each with its job's name.
    #[serde(default)]
    pub removed: BTreeMap<String, String>,
    /// The last few that have been emptied. A put may yet arrive there.
    #[serde(default, skip_serializing_if = "VecDeque::is_empty")]
    pub emptied: VecDeque<String>,
    /// The last records that no leader wrote.
    #[serde(default)]
    pub requests: Requests,
    /// The same for jobs that the log lost when it was restored. Their objects stay until they are removed by name.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub forgotten: BTreeMap<String, String>,
}

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    version: u32,
    body: T,
}

/// The stored form of a record, a snapshot or a chapter.
pub fn encode(body: &impl Serialize) -> Bytes {
    serde_json::to_vec(&Versioned { version: LEDGER_VERSION, body })
        .expect("the ledger's types are JSON")
        .into()
}

/// Reads what [`encode`] wrote.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let Versioned::<&serde_json::value::RawValue> { version, body } = serde_json::from_slice(bytes)?;
    ensure!(version <= LEDGER_VERSION, "it has format {version}, which needs a newer kahn");
    Ok(serde_json::from_str(body.get())?)
}

impl Ledger {
    /// Applies what was read from index `self.index + 1` on.
    pub fn catch_up(&mut self, tail: &LogTail) -> Result<()> {
        if let Some((index, snapshot)) = &tail.snapshot {
            *self =
                decode(snapshot).with_context(|| format!("the log's snapshot at {index} cannot be read"))?;
        }
        for record in &tail.records {
            self.apply(
                &decode(record)
                    .with_context(|| format!("record {} of the log cannot be read", self.index + 1))?,
            );
        }
        Ok(())
    }

    /// Applies the next record. A change that no longer makes sense, such as output from a run that has
    /// been replaced, does nothing.
    pub fn apply(&mut self, record: &Record) {
        self.index += 1;
        for change in &record.changes {
            match change {
                Change::Lead(leader) => {
                    self.leader = Some(*leader);
                    self.jobs.values_mut().for_each(|job| job.lose_leader(self.beat));
                }
                Change::Submit(name, submission, options) => {
                    self.forgotten.remove(&submission.folder);
                    self.jobs.entry(name.clone()).or_insert_with(|| Job::new(submission, *options));
                }
                Change::Remove(name) if self.jobs.get(name).is_some_and(|job| job.state.has_stopped()) => {
                    let job = self.jobs.remove(name);
                    self.removed.extend(job.map(|job| (job.submission.folder, name.clone())));
                }
                Change::Remove(name) if !self.jobs.contains_key(name) => {
                    self.removed.extend(self.forgotten.extract_if(.., |_, forgotten| forgotten == name));
                }
                Change::Remove(_) => {}
                Change::Found(folders) => {
                    self.forgotten.clone_from(folders);
                    for folder in
                        self.jobs.values().map(|job| &job.submission.folder).chain(self.removed.keys())
                    {
                        self.forgotten.remove(folder);
                    }
                }
                Change::Emptied(folder) => {
                    self.emptied.extend(self.removed.remove_entry(folder).map(|(folder, _)| folder));
                    self.emptied.drain(..self.emptied.len().saturating_sub(MOST_EMPTIED));
                }
                Change::Restore(run) => {
                    // The objects may be from before they were removed, and wanted.
                    self.emptied.clear();
                    self.last_run = self.last_run.max(*run);
                    self.jobs.values_mut().for_each(Job::spare_strays);
                }
                Change::Job(name, change) => {
                    if let JobChange::Begin(run) = change {
                        self.last_run = self.last_run.max(*run);
                    }
                    self.jobs.get_mut(name).into_iter().for_each(|job| job.apply(change, record.time));
                }
            }
        }
        if self.leader.is_some_and(|leader| leader.id == record.author) {
            self.beat = record.time;
        } else {
            self.requests.note(self.index, record.author);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_name_that_would_not_fit_is_cut_short_and_it_still_knows_its_folder() {
        for name in ["n".repeat(128), "я".repeat(39) + "1234"] {
            assert_eq!(job_of_folder(&folder_for(&name, 7)), Some(&*name));
        }
        let [one, other] = ["1", "2"].map(|end| "я".repeat(63) + end);
        let folder = folder_for(&one, 7);
        assert!(folder.len() < one.len() && is_folder_of(&folder, &one) && !is_folder_of(&folder, &other));
    }
}

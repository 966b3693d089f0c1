//! What tells that a user's sink will find earlier output where it writes.

use std::collections::{BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use super::Job;

const MOST_REMOVED: usize = 256;

/// What is known of a user's sink when it is submitted.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Leftovers {
    /// A checksum of its kind and parameters.
    pub form: u32,
    /// One of its job's graph and code, unless that has live input.
    pub whole_sum: Option<u32>,
    /// An earlier sink of that form, in words.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub twin: Option<String>,
    /// The files that its parameters name, and that were not empty. It may only read them.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub files: BTreeSet<String>,
}

impl Leftovers {
    /// The sign that applies to a sink which is seen to write to these files.
    pub fn sign(&self, written: &[String]) -> Option<String> {
        let file = written.iter().find(|file| self.files.contains(*file));
        file.map(|file| format!("{file} was not empty")).or_else(|| self.twin.clone())
    }
}

/// A user's sink of a job that has been removed. What it wrote elsewhere has not been.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RemovedSink {
    /// As in [`Leftovers`].
    pub form: u32,
    /// Its job's name.
    pub job: String,
    /// As in [`Leftovers`], unless the job was mended.
    pub whole_sum: Option<u32>,
}

impl RemovedSink {
    /// Adds those of a job, and forgets the oldest.
    pub(super) fn note_all(known: &mut VecDeque<Self>, name: &str, job: &Job) {
        for &Leftovers { form, whole_sum, .. } in
            job.submission.leftovers.values().filter(|_| job.origin.is_some())
        {
            let sink = Self { form, job: name.to_owned(), whole_sum: whole_sum.filter(|_| job.mends == 0) };
            known.retain(|other| *other != sink);
            known.push_back(sink);
            known.drain(..known.len().saturating_sub(MOST_REMOVED));
        }
    }
}

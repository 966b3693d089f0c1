//! Finding output that a run put in the store, but died before committing.
//!
//! Output is filed by run and by the last checkpoint that its worker knew of. A checkpoint commits after all
//! the output sent before it began, so only two folders can hold strays, and no night's worth need be listed.
//!
//! The design is explained in `journal/decisions/stray-output.md`.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::RunId;

/// Where one run may have left strays.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Strays {
    /// The checkpoints whose folders may hold some.
    #[serde(rename = "waves")]
    checkpoints: Vec<u64>,
    /// Those that did when one of its lives ended.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    of_lives: BTreeSet<u64>,
    /// By worker, the number of its last saved object. A worker's objects are committed in order. One that
    /// is shared counts as saved once anybody's output in it is.
    last_saved: BTreeMap<u32, u64>,
    /// The log is from a backup, and may have forgotten some of what the run saved.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_spared: bool,
}

impl Default for Strays {
    fn default() -> Self {
        Self {
            checkpoints: vec![0],
            of_lives: BTreeSet::new(),
            last_saved: BTreeMap::new(),
            is_spared: false,
        }
    }
}

impl Strays {
    pub(super) fn note_saved(&mut self, object: &str) {
        if let Some((worker, number)) = maker(object) {
            let last = self.last_saved.entry(worker).or_default();
            *last = number.max(*last);
        }
    }

    pub(super) fn note_checkpoint(&mut self, number: u64) {
        if self.checkpoints.last() != Some(&number) {
            self.checkpoints = self.checkpoints.last().copied().into_iter().chain([number]).collect();
        }
    }

    pub(super) fn note_life(&mut self) {
        // A life begins in the run's first folder.
        self.of_lives.extend(self.checkpoints.iter().chain(&[0]));
    }

    /// The checkpoints whose folders may hold some.
    pub fn folders(&self) -> Vec<u64> {
        BTreeSet::from_iter(self.of_lives.iter().chain(&self.checkpoints)).into_iter().copied().collect()
    }

    /// Whether an object in one of the folders was never saved. It is final once a later run has begun.
    pub fn includes(&self, object: &str) -> bool {
        maker(object)
            .filter(|_| !self.is_spared)
            .is_some_and(|(worker, number)| self.last_saved.get(&worker).is_none_or(|&last| number > last))
    }
}

/// The folder for output that a run puts after a checkpoint has begun.
pub fn output_folder(job_folder: &str, run: RunId, number: u64) -> String {
    format!("{job_folder}/output/{run}-{number}")
}

/// The name of one of a worker's objects there.
pub fn output_object(folder: &str, worker: u32, number: u64) -> String {
    format!("{folder}/{worker}-{number}")
}

impl super::Job {
    /// Keeps all that its runs have put so far. The latest may go on, so what is known of that one stays.
    pub(super) fn spare_strays(&mut self) {
        self.strays.retain(|&run, _| run == self.run);
        self.strays.values_mut().for_each(|strays| strays.is_spared = true);
    }

    /// Whether the run that put an object of output is over, so that the log will take no more of it.
    pub fn is_settled(&self, object: &str) -> bool {
        let present = format!("{}/output/{}-", self.submission.folder, self.run);
        self.state.has_stopped() || !object.starts_with(&present)
    }
}

fn maker(object: &str) -> Option<(u32, u64)> {
    let (worker, number) = object.rsplit_once('/')?.1.split_once('-')?;
    Some((worker.parse().ok()?, number.split('.').next()?.parse().ok()?))
}

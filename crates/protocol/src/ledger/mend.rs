//! What the log knows of a job that goes on with another network or other code.

use std::collections::{BTreeMap, BTreeSet};

use kahn_network::changes::SettingChange;
use kahn_network::{ChannelId, Graph, ProcessId};
use serde::{Deserialize, Serialize};

use super::{Checkpoint, Event, EventKind, Job, JobState, Sink, Submission};

/// A user's request that a job stand still, at a checkpoint from which some of its processes can be changed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pause {
    /// Those processes.
    pub changed: Vec<ProcessId>,
    /// Whether the job's checkpoint is that one.
    pub is_ready: bool,
    /// If the job runs only for this: how and why it had stopped. It does so again, unless it is mended.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stopped: Option<(JobState, Option<super::Cause>)>,
}

/// Where a job's old network ended and its new one began.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Seam {
    /// The processes that have other code, parameters or ports.
    pub changed: BTreeSet<String>,
    /// The new ones.
    pub added: BTreeSet<String>,
    /// Those that are gone.
    pub removed: BTreeSet<String>,
    /// For each sink whose output may differ for that: the offset from which it is the new network's.
    pub sinks: BTreeMap<String, u64>,
}

/// All of a job that changes at a seam. It is made from the log's very last state.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are those of a job")]
pub struct Mend {
    pub seam: Seam,
    pub submission: Submission,
    pub checkpoint: Option<Checkpoint>,
    pub sinks: BTreeMap<ProcessId, Sink>,
    pub sink_numbers: BTreeMap<ProcessId, ProcessId>,
    pub reached: BTreeMap<ProcessId, u64>,
    pub settings_reached: BTreeMap<ProcessId, u64>,
    /// Before format 5 they stayed as they were.
    #[serde(default)]
    pub settings: Option<Vec<SettingChange>>,
    /// Empty before format 6.
    #[serde(default)]
    pub first_indexes: BTreeMap<String, Vec<u64>>,
}

impl Job {
    /// The key in [`Job::sinks`], and in the saved output, of the sink that is this process of the present graph.
    pub fn sink_number(&self, process: ProcessId) -> ProcessId {
        self.sink_numbers.get(&process).copied().unwrap_or(process)
    }

    /// The sink that is this process.
    pub fn sink(&self, process: ProcessId) -> &Sink {
        &self.sinks[&self.sink_number(process)]
    }

    /// The keys in [`Job::sinks`] of those that an earlier release has removed, with no record of where they wrote.
    pub fn sinks_removed_unrecorded(&self) -> BTreeSet<ProcessId> {
        let unmarked = self.sinks.iter().filter(|(_, sink)| self.mends > 0 && !sink.is_removed);
        &BTreeSet::from_iter(unmarked.map(|(&id, _)| id)) - &self.sink_numbers.values().copied().collect()
    }

    /// The sinks of the present graph, by process. After a mend those are not the keys of [`Job::sinks`].
    pub fn sinks_by_process(&self) -> impl Iterator<Item = (ProcessId, &Sink)> {
        let plain = self.sinks.keys().filter(|_| self.sink_numbers.is_empty());
        plain.chain(self.sink_numbers.keys()).map(|&process| (process, self.sink(process)))
    }

    /// The processes that are sinks and have not ended.
    pub fn running_sinks(&self) -> impl Iterator<Item = ProcessId> {
        self.sinks_by_process().filter(|(_, sink)| sink.ending.is_none()).map(|(process, _)| process)
    }

    /// The index of a live source's first token in one of its channels. That counts the `initial` tokens with which the
    /// stream began, wherever a mend has declared them since. It is unknown after a mend before format 6.
    pub fn first_index(&self, graph: &Graph, channel: ChannelId) -> Option<u64> {
        let channel = graph.channel(channel);
        if self.mends == 0 {
            return Some(channel.initial.len() as u64);
        }
        self.first_indexes
            .get(&graph.process(channel.writer).name)?
            .get(channel.writer_port as usize)
            .copied()
    }

    pub(super) fn mend(&mut self, mend: Mend, time: f64) {
        let Mend { seam, submission, checkpoint, sinks, sink_numbers, reached, settings_reached, .. } = mend;
        self.first_indexes = mend.first_indexes;
        if let Some(settings) = mend.settings {
            self.settings = settings;
        }
        if let Some(stopping) = &mut self.stopping {
            let old = self.submission.live_sources.iter();
            let fed = BTreeMap::from_iter(old.filter_map(|(id, name)| Some((name, *stopping.fed.get(id)?))));
            stopping.fed = submission
                .live_sources
                .iter()
                .filter_map(|(id, name)| Some((*id, *fed.get(name)?)))
                .collect();
        }
        self.end_pause(time);
        self.floors.clear();
        self.spare_checkpoint = None;
        // The new network may never read what the old one had, beyond the checkpoint.
        self.taken.clear();
        (self.submission, self.checkpoint, self.archive) = (submission, checkpoint, None);
        (self.sinks, self.sink_numbers, self.deaths) = (sinks, sink_numbers, 0);
        (self.reached, self.settings_reached, self.mends) = (reached, settings_reached, self.mends + 1);
        self.recent.events.push(Event { time, kind: EventKind::Mend(seam) });
    }

    /// Ends the run that stands still, and has the next one begin.
    pub(super) fn end_pause(&mut self, time: f64) {
        self.paused_at = self.origin.and(self.paused_at.or(self.stopped_at).or(Some(time)));
        (self.state, self.cause, self.stopped_at) = (JobState::Waiting, None, None);
        (self.run, self.stall, self.pause) = (0, None, None);
    }
}

//! A job that finishes frees the live input that it has used, whatever faults it had.

use std::collections::BTreeMap;

use kahn_network::{ChannelId, ProcessId};
use kahn_process::Role;
use kahn_process::engine::Ending;
use kahn_protocol::ledger::RunId;
use kahn_shard::{Shard, WaitView};

use super::Checker;

/// Both are in bytes, by live source.
#[derive(Default)]
pub(super) struct Input {
    /// What each of its readers had taken while a sink was still live, in the last run in which that could read.
    taken: BTreeMap<String, Vec<u64>>,
    /// What the leader has asked to free.
    freed: BTreeMap<String, u64>,
}

impl Input {
    pub fn note_trimming(&mut self, needed: &BTreeMap<String, u64>) {
        for (source, &needed) in needed {
            let freed = self.freed.entry(source.clone()).or_default();
            *freed = needed.max(*freed);
        }
    }

    /// Returns how many sources were used, and not to their end.
    pub fn assert_freed(&self) -> usize {
        let freed = |source| self.freed.get(source).copied().unwrap_or(0);
        let used = self.taken.iter().map(|(source, each)| (source, each.iter().copied().min().unwrap_or(0)));
        for (source, taken) in used.clone() {
            assert!(freed(source) >= taken, "{source} is used to {taken}, but kept from {}", freed(source));
        }
        used.filter(|&(source, taken)| taken > 0 && freed(source) < u64::MAX).count()
    }
}

impl Checker<'_> {
    /// Call it before the picture takes the shard in.
    pub(super) fn note_taken(&mut self, run: RunId, shard: &Shard) {
        let (picture, job) = (&self.runs[&run], self.job());
        if job.submission.live_sources.is_empty() || run != job.run || job.state.has_stopped() {
            return;
        }
        let is_live = |sink: ProcessId| !matches!(picture.processes[sink as usize].wait, WaitView::Over(_));
        if !picture.is_running() || !picture.graph.sinks().any(is_live) {
            return;
        }
        for view in shard.queues().filter(|view| view.reader.is_some()) {
            // A reader may take the last token and close its queue in one step. What arrives later is not taken.
            let was_open = |&id: &ChannelId| picture.channels[id as usize].ends[1].head < u64::MAX;
            let Some(channel) = view.channel.filter(was_open).map(|id| picture.graph.channel(id)) else {
                continue;
            };
            let source = picture.graph.process(channel.writer);
            let Role::Live { token_bytes } = source.role else { continue };
            let head = if view.queue.head() < u64::MAX { view.queue.head() } else { view.closed_at };
            let is_used_up = head == view.queue.pushed() && view.queue.ending() == Some(Ending::Ended);
            let tokens = head.saturating_sub(channel.initial.len() as u64);
            let each = self.input.taken.entry(source.name.clone()).or_default();
            each.resize(source.outputs.len(), 0);
            each[channel.writer_port as usize] =
                if is_used_up { u64::MAX } else { tokens * token_bytes as u64 };
        }
    }
}

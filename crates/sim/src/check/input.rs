//! A job that finishes frees the live input that it has used, whatever faults it had.

use std::collections::BTreeMap;

use kahn_network::ProcessId;
use kahn_process::Role;
use kahn_process::engine::Ending;
use kahn_protocol::ledger::RunId;
use kahn_shard::{QueueView, Shard, WaitView};

use super::Checker;

/// Both are in bytes, by live source.
#[derive(Default)]
pub(super) struct Input {
    /// What its reader had taken while a sink was still live, in the last run in which it could read.
    taken: BTreeMap<String, u64>,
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
        for (source, &taken) in &self.taken {
            assert!(freed(source) >= taken, "{source} is used to {taken}, but kept from {}", freed(source));
        }
        self.taken.iter().filter(|(source, taken)| **taken > 0 && freed(source) < u64::MAX).count()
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
        // A reader may take the last token and close its queue in one step.
        let is_known = |view: &QueueView| view.queue.head() < u64::MAX || view.was_used_up;
        for view in shard.queues().filter(|view| view.reader.is_some() && is_known(view)) {
            let Some(channel) = view.channel.map(|id| picture.graph.channel(id)) else { continue };
            let source = picture.graph.process(channel.writer);
            if let (Role::Live { token_bytes }, [_]) = (source.role, &source.outputs[..]) {
                let tokens = view.queue.head().saturating_sub(channel.initial.len() as u64);
                let is_used_up =
                    view.was_used_up || view.queue.is_empty() && view.queue.ending() == Some(Ending::Ended);
                let bytes = if is_used_up { u64::MAX } else { tokens * token_bytes as u64 };
                self.input.taken.insert(source.name.clone(), bytes);
            }
        }
    }
}

//! A job that finishes frees the live input that it has used, whatever faults it had, and none that it has not.
//!
//! What the log cannot know to be used is kept: that is all that was read by a thread that hangs at the end.
//! So is what a stop may have dropped before a join of two live streams. Which sources that affects is checked by drills.
//! A mend, like a new run or life, unreads what lies beyond the point that it starts from.

use std::collections::BTreeMap;

use kahn_network::{ChannelId, ProcessId};
use kahn_process::Role;
use kahn_process::engine::Ending;
use kahn_protocol::floors::FloorId;
use kahn_protocol::ledger::Job;
use kahn_protocol::time::{SECOND, Time};
use kahn_shard::{Shard, WaitView};

use super::Checker;
use crate::Tally;

/// Amounts are in bytes, by live source.
#[derive(Default)]
pub(super) struct Input {
    /// What each of its readers had taken while a sink was still live, in the last run in which that could read.
    taken: BTreeMap<String, Vec<u64>>,
    /// The most that each has taken, in any run since the last mend.
    most_taken: BTreeMap<String, Vec<u64>>,
    /// What the leader has asked to free.
    freed: BTreeMap<String, u64>,
    /// How often any of those has grown.
    trims: u64,
    /// Until then, a fault may keep a thread's answer from the leader.
    pub disturbed_until: Time,
    is_unsurveyed: bool,
}

impl Input {
    pub fn note_trimming(&mut self, needed: &BTreeMap<String, u64>) {
        for (source, &needed) in needed {
            let freed = self.freed.entry(source.clone()).or_default();
            self.trims += u64::from(needed > *freed);
            *freed = needed.max(*freed);
        }
    }

    pub fn note_mend(&mut self) {
        (self.taken, self.most_taken) = Default::default();
    }

    /// How much of a source all of its readers have taken.
    pub fn most_used(&self, source: &str) -> u64 {
        self.most_taken.get(source).into_iter().flatten().copied().min().unwrap_or(0)
    }

    pub fn freed(&self, source: &str) -> u64 {
        self.freed.get(source).copied().unwrap_or(0)
    }

    pub fn assert_freed(&self, job: &Job, tally: &mut Tally) {
        let is_cut_unevenly =
            job.stopping.is_some() && !job.submission.lockstep && job.submission.live_sources.len() > 1;
        tally.add("trims that free input", self.trims);
        let freed = |source: &String| self.freed(source);
        let used = self.taken.iter().map(|(source, each)| (source, each.iter().copied().min().unwrap_or(0)));
        for (source, taken) in used {
            let is_kept = freed(source) < taken;
            assert!(
                !is_kept || self.is_unsurveyed || is_cut_unevenly,
                "{source} is used to {taken}, but kept from {}",
                freed(source)
            );
            tally.add("live sources that keep used input", is_kept.into());
            tally.add("bytes freed of those", if is_kept { freed(source) } else { 0 });
            tally.add(
                "live sources that are freed short of their end",
                (taken > 0 && freed(source) < u64::MAX).into(),
            );
        }
    }
}

impl Checker<'_> {
    /// The leader has given up its last survey.
    pub(super) fn note_unsurveyed(&mut self, now: Time) {
        let hung_until = self.input.disturbed_until.max(self.naps.end);
        assert!(now < hung_until + SECOND, "the last survey is given up for nothing");
        self.input.is_unsurveyed = true;
        self.tally.add("jobs that end with no last survey", 1);
    }

    /// Call it before the picture takes the shard in.
    pub(super) fn note_taken(&mut self, id @ FloorId { run, .. }: FloorId, shard: &Shard) {
        let (picture, job) = (&self.runs[&run], self.job());
        if job.submission.live_sources.is_empty() || run != job.run || job.state.has_stopped() {
            return;
        }
        let is_live = |sink: ProcessId| !matches!(picture.processes[sink as usize].wait, WaitView::Over(_));
        let (is_mended, has_open_sink) =
            (job.mends > 0, job.sinks.values().any(|sink| sink.ending.is_none()));
        let must_be_freed = picture.is_running() && picture.graph.sinks().any(is_live);
        for view in shard.queues().filter(|view| view.reader.is_some()) {
            // A reader may take the last token and close its queue in one step. What arrives later is not taken.
            let was_open = |&id: &ChannelId| picture.channels[id as usize].ends[1].head < u64::MAX;
            let Some(channel) = view.channel.filter(was_open).map(|id| picture.graph.channel(id)) else {
                continue;
            };
            let source = picture.graph.process(channel.writer);
            let Role::Live { token_bytes } = source.role else { continue };
            let Some(head) = [view.queue.head(), view.closed_at].into_iter().find(|&at| at < u64::MAX) else {
                continue;
            };
            let is_used_up = head == view.queue.pushed() && view.queue.ending() == Some(Ending::Ended);
            let tokens = head.saturating_sub(channel.initial.len() as u64);
            let bytes = if is_used_up { u64::MAX } else { tokens * token_bytes as u64 };
            let (port, none) = (channel.writer_port as usize, || vec![0; source.outputs.len()]);
            let most = &mut self.input.most_taken.entry(source.name.clone()).or_insert_with(none)[port];
            *most = bytes.max(*most);
            // A mend forgets that the stream had ended there, so it is freed up to its last token.
            let was_over = is_mended && self.floors.began_over(id, channel.reader);
            let bytes = if was_over { tokens * token_bytes as u64 } else { bytes };
            if must_be_freed {
                self.input.taken.entry(source.name.clone()).or_insert_with(none)[port] = bytes;
            } else if let Some(taken) = self.input.taken.get_mut(&source.name)
                && bytes < taken[port]
                && (self.floors.began_from_floor(id, channel.reader)
                    || has_open_sink && !self.floors.began_over(id, channel.reader))
            {
                // It has been set back, and need not take again what no sink needs. It may be stopped before the run is whole.
                taken[port] = bytes;
            }
        }
    }
}

//! Partial rollback: what a shard keeps so that its processes need not go back to the checkpoint.
//!
//! A process may carry on from where a failure found it if it can resend all that it has written since its
//! last committed cut. Retention is soft: a channel that writes too much, or lacks the memory, just stops.

use std::collections::VecDeque;

use kahn_network::ProcessId;
use kahn_process::engine::Batch;
use serde::{Deserialize, Serialize};

use super::channel::Far;
use super::{Report, Shard, Wait};
use crate::budget::{Account, Claim};
use crate::checkpoint::{Piece, TokenSpan};

const MOST_RETAINED: u64 = 24 << 20;

/// The tokens that one output has written lately.
#[derive(Default)]
pub(super) struct Retention {
    /// It holds all since the cut of this wave, or with 0 since the run began. `None` if it has given up.
    since: Option<u64>,
    next: u64,
    batches: VecDeque<(TokenSpan, Batch)>,
    weight: u64,
    cuts: Vec<(u64, u64)>,
    /// It gives up for twice as many waves each time.
    failures: u32,
    resume_at: u64,
}

/// A process as a failure found it.
#[derive(Debug, Serialize, Deserialize)]
pub struct Offer {
    /// Which.
    pub process: ProcessId,
    /// Its positions, by port.
    pub inputs: Vec<u64>,
    /// By port: its position, and the wave since which it has retained everything.
    pub outputs: Vec<(u64, Option<u64>)>,
    /// For a sink, the bytes that it has written.
    pub written: u64,
    /// What each of its pieces holds.
    pub pieces: Vec<Option<TokenSpan>>,
}

impl Shard {
    pub(super) fn begin_retaining(&mut self, end: usize) {
        if self.ends[end].is_channel() {
            self.ends[end].retention =
                Retention { since: Some(0), next: self.queues[end].pushed(), ..Retention::default() };
        }
    }

    #[inline]
    pub(super) fn retain(&mut self, end: usize) {
        if self.ends[end].retention.since.is_some()
            && self.ends[end].retention.next < self.queues[end].pushed()
        {
            self.retain_new_tokens(end);
        }
    }

    fn retain_new_tokens(&mut self, index: usize) {
        let (end, queue) = (&mut self.ends[index], &self.queues[index]);
        let (first, retention) = (end.retention.next, &mut end.retention);
        if first < queue.head() {
            return self.give_up_retaining(index);
        }
        let batch = queue.copy(first, u64::MAX, 0, u64::MAX);
        let lightest = end.footprint.sizes.lightest();
        let weight = batch
            .runs()
            .map(|run| run.shape())
            .map(|(len, count)| lightest.max(len as u64) * count as u64)
            .sum();
        if retention.weight + cost(weight) > MOST_RETAINED
            || self.account.budget().room_for(Claim::Spare) < self.account.budget().limit() / 8
            || !self.account.try_reserve(cost(weight))
        {
            return self.give_up_retaining(index);
        }
        (retention.weight, retention.next) = (retention.weight + cost(weight), queue.pushed());
        retention
            .batches
            .push_back((TokenSpan { channel: end.channel, indexes: first..queue.pushed(), weight }, batch));
    }

    pub(super) fn give_up_retaining(&mut self, end: usize) {
        let retention = &mut self.ends[end].retention;
        if retention.since.is_some() {
            self.account.release(retention.weight);
            let failures = (retention.failures + 1).min(20);
            *retention =
                Retention { failures, resume_at: self.wave.number + (1 << failures), ..Retention::default() };
        }
    }

    pub(super) fn note_cut(&mut self, end: usize, wave: u64) {
        let (position, is_channel) = (self.queues[end].pushed(), self.ends[end].is_channel());
        let retention = &mut self.ends[end].retention;
        if retention.since.is_some() {
            retention.cuts.push((wave, position));
        } else if is_channel && wave >= retention.resume_at {
            (retention.since, retention.next) = (Some(wave), position);
        }
    }

    pub(super) fn release_retained(&mut self, committed: u64) {
        for retention in self.ends.iter_mut().map(|end| &mut end.retention) {
            let Some(&(_, position)) = retention.cuts.iter().find(|(wave, _)| *wave == committed) else {
                continue;
            };
            retention.cuts.retain(|(wave, _)| *wave > committed);
            retention.since = Some(committed);
            while let Some((span, _)) =
                retention.batches.pop_front_if(|(span, _)| span.indexes.end <= position)
            {
                retention.weight -= cost(span.weight);
                self.account.release(cost(span.weight));
            }
        }
    }

    /// Stops for good, and hands the worker each process that could carry on.
    pub(super) fn salvage(&mut self) {
        self.is_salvaging |= self.started.take().is_some();
        self.wave.void();
        if self.agenda.firing.is_some() {
            return;
        }
        let mut salvaged = vec![];
        for index in (0..self.slots.len()).filter(|_| self.is_salvaging).collect::<Vec<_>>() {
            let slot = &self.slots[index];
            let outputs: Vec<usize> = slot.ports.outputs.iter().map(|port| port.queue).collect();
            // A process that is over, or that has lost a reader, may be so only in this run.
            let is_unsettled = |&end: &usize| {
                self.ends[end].closed
                    || (matches!(self.ends[end].far, Far::Store(_)) && !self.queues[end].is_empty())
            };
            if matches!(slot.wait, Wait::Over(_)) || outputs.iter().any(is_unsettled) {
                continue;
            }
            let Ok(cut) = self.cut_of(index) else { continue };
            self.slots[index].process = None;
            let output = |&end: &usize| (self.queues[end].pushed(), self.ends[end].retention.since);
            let mut offer = Offer {
                process: self.slots[index].id,
                inputs: cut.inputs.iter().map(|port| port.position).collect(),
                outputs: outputs.iter().map(output).collect(),
                written: cut.written.bytes,
                pieces: vec![None],
            };
            let mut pieces = vec![Piece::Cut(cut)];
            for (span, batch) in
                outputs.iter().flat_map(|&end| std::mem::take(&mut self.ends[end].retention.batches))
            {
                pieces.push(Piece::Tokens { channel: span.channel, first: span.indexes.start, batch });
                offer.pieces.push(Some(span));
            }
            salvaged.push((offer, pieces));
        }
        self.is_salvaging = false;
        self.is_salvaged = true;
        let account = Account::new(self.account.budget());
        self.outbox.reports.push(Report::Salvaged(salvaged, std::mem::replace(&mut self.account, account)));
    }
}

/// With the allocator's rounding, and the batch itself.
fn cost(weight: u64) -> u64 {
    weight + weight / 4 + 256
}

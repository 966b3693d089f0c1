//! When a run takes checkpoints, and when one is complete.

use std::collections::BTreeSet;

use kahn_protocol::checkpoint::PieceEntry;
use kahn_protocol::control::Part;
use kahn_protocol::directive::Directive;
use kahn_protocol::ledger::{Checkpoint, RunId};
use kahn_protocol::time::{MICROSECOND, MILLISECOND, NEVER, SECOND, Time};

/// The rest between checkpoints is the longest of these, so that they cost a small part of any job.
const LEAST_REST: Time = 250 * MILLISECOND;
const REST_PER_PROCESS: Time = 200 * MICROSECOND;
/// From the start of one to the start of the next, for each worker: a store takes about 100 puts a second.
const PERIOD_PER_WORKER: Time = 10 * MILLISECOND;
/// Each worker writes checkpoints at no more than this, on average.
const BYTES_PER_SECOND: u64 = 20 << 20;
/// While a job saves no output it is probably idle, and the rest doubles up to this.
const IDLE_REST: Time = 4 * SECOND;

pub(super) struct Waves {
    workers: usize,
    least_rest: Time,
    rest: Time,
    number: u64,
    committed: u64,
    due: Time,
    /// When the last one was ordered.
    pub began: Time,
    /// Since when a move has waited for a checkpoint, and the last one that was told so.
    pub urged_at: Option<Time>,
    last_urged: u64,
    /// `None` unless one is under way.
    parts: Option<Vec<Part>>,
    most_bytes: u64,
    has_output: bool,
}

impl Waves {
    pub fn new(workers: usize, processes: usize) -> Self {
        let least_rest = LEAST_REST.max(processes as Time * REST_PER_PROCESS);
        Self {
            workers,
            least_rest,
            rest: least_rest,
            number: 0,
            committed: 0,
            due: NEVER,
            began: 0,
            urged_at: None,
            last_urged: 0,
            parts: None,
            most_bytes: 0,
            has_output: false,
        }
    }

    pub fn start(&mut self, now: Time) {
        self.began = now;
        self.rest_from(now, self.rest);
    }

    fn rest_from(&mut self, now: Time, rest: Time) {
        self.due = (now + rest).max(self.began + self.workers as Time * PERIOD_PER_WORKER);
    }

    /// Cuts the rest short, and has the checkpoint save small backlogs instead of waiting for them.
    pub fn urge(&mut self, now: Time) {
        self.urged_at.get_or_insert(now);
        if self.due != NEVER {
            self.due = now;
        }
    }

    pub fn note_output(&mut self) {
        self.has_output = true;
    }

    pub fn due(&mut self, now: Time) -> Option<Directive> {
        if self.urged_at.is_some() && self.parts.is_some() && self.last_urged < self.number {
            self.last_urged = self.number;
            return Some(Directive::Urge(self.number));
        }
        (now >= self.due).then(|| {
            self.began = now;
            (self.number, self.due, self.parts) = (self.number + 1, NEVER, Some(vec![]));
            Directive::Checkpoint {
                wave: self.number,
                committed: self.committed,
                workers: self.workers as u32,
            }
        })
    }

    /// Returns the checkpoint, the objects that it needs and its pieces, once every part is in.
    pub fn take_part(
        &mut self,
        run: RunId,
        part: Part,
    ) -> Option<(Checkpoint, BTreeSet<String>, Vec<PieceEntry>)> {
        self.parts.as_mut().filter(|_| part.wave == self.number)?.push(part);
        let parts = self.parts.take_if(|parts| parts.len() == self.workers)?;
        self.most_bytes = parts.iter().map(|part| part.bytes).max().unwrap_or(0);
        let (mut checkpoint, mut objects) =
            (Checkpoint { run, wave: self.number, manifests: vec![], fed: vec![] }, BTreeSet::new());
        let mut pieces = vec![];
        for part in parts {
            checkpoint.manifests.push(part.manifest);
            checkpoint.fed.extend(part.fed);
            objects.extend(part.objects);
            pieces.extend(part.pieces);
        }
        Some((checkpoint, objects, pieces))
    }

    pub fn note_commit(&mut self, now: Time, wave: u64) {
        let idle_rest = if std::mem::take(&mut self.has_output) { 0 } else { (2 * self.rest).min(IDLE_REST) };
        self.rest =
            self.least_rest.max(idle_rest).max(self.most_bytes * 1000 / BYTES_PER_SECOND * MILLISECOND);
        self.committed = wave;
        self.rest_from(now, self.rest);
    }

    /// Returns whether that checkpoint was the one under way.
    pub fn abandon(&mut self, now: Time, wave: u64) -> bool {
        let was_under_way = wave == self.number && self.parts.take().is_some();
        if was_under_way {
            self.rest_from(now, self.least_rest);
        }
        was_under_way
    }
}

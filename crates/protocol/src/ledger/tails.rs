//! Sinks that keep only the end of their output.
//!
//! Such a sink has objects of its own. Each save frees those that are no longer among its last, and the leader deletes
//! them a moment later, so that a reader who follows it is not overtaken.

use std::collections::VecDeque;

use kahn_network::{ByteSize, GraphProcess};
use kahn_process::Registry;
use serde::{Deserialize, Serialize};

/// How long an object stays once it is freed.
pub const FOLLOWING_SECONDS: f64 = 2.0;

/// How much a sink keeps: whichever is less. These are the parameters of the kind `tail`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Keep {
    bytes: Option<ByteSize>,
    seconds: Option<f64>,
}

impl Keep {
    /// A user's own kind of that name is no reason to free anything.
    pub(super) fn of(process: &GraphProcess, registry: &Registry) -> Option<Self> {
        let is_tail = process.kind == "tail" && registry.get("tail").is_some_and(|kind| kind.is_trusted);
        is_tail.then(|| Self::deserialize(&process.params).expect("the kind has checked them"))
    }
}

/// The objects of such a sink that are not deleted yet.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tail {
    /// `None` if it has since been mended into an ordinary sink.
    pub keep: Option<Keep>,
    /// In order: when each was saved, the offset at which it ends, and its name.
    pub objects: VecDeque<(f64, u64, String)>,
}

impl Tail {
    /// Notes an object, and returns the offset below which nothing is kept, if that has risen above `freed`.
    pub(super) fn add(&mut self, (time, end, object): (f64, u64, &str), freed: u64) -> Option<u64> {
        self.keep?;
        let freed = self.let_go(time, end, freed);
        self.objects.push_back((time, end, object.into()));
        freed
    }

    /// How far above `freed` a save at this time, up to this offset, lets go of the output before it.
    fn let_go(&self, time: f64, end: u64, freed: u64) -> Option<u64> {
        let Keep { bytes, seconds } = self.keep?;
        let is_old = |&&(saved_at, until, _): &&(f64, u64, String)| {
            until < end
                && (bytes.is_some_and(|bytes| end - until >= bytes.0)
                    || seconds.is_some_and(|seconds| time - saved_at >= seconds))
        };
        let kept = self.objects.range(self.objects.partition_point(|&(_, until, _)| until <= freed)..);
        kept.take_while(is_old).last().map(|&(_, until, _)| until)
    }
}

impl super::Sink {
    /// Whether it lets go of its output by itself.
    pub fn is_tail(&self) -> bool {
        self.tail.as_ref().is_some_and(|tail| tail.keep.is_some())
    }

    /// The offset below which it had let go of its output [`FOLLOWING_SECONDS`] before this time.
    pub fn deletable(&self, now: f64) -> u64 {
        let Some(tail) = self.tail.as_ref().filter(|_| self.is_tail()) else { return self.freed };
        let then =
            tail.objects.iter().take_while(|(saved_at, ..)| *saved_at <= now - FOLLOWING_SECONDS).last();
        then.and_then(|&(time, end, _)| tail.let_go(time, end, 0)).unwrap_or(0).min(self.freed)
    }
}

//! Which objects of output are needed, and which may be deleted.
//!
//! Workers share objects, and commit their parts apart. So that nothing names a part is no proof that it can be spared.
//!
//! The design is explained in `journal/decisions/freeing.md`.

use std::collections::BTreeMap;
use std::ops::Range;

use kahn_network::ProcessId;

use super::{Job, SavedObject};

impl SavedObject {
    /// Its bytes that a reader needs, if each sink is kept from this offset on. They are those that the log has no copy of.
    pub fn needed(&self, first_kept: impl Fn(ProcessId) -> u64) -> impl Iterator<Item = Range<u64>> {
        self.ranges().enumerate().filter_map(move |(place, (segment, range))| {
            (segment.to.bytes > first_kept(segment.sink) && self.copies.get(place, segment).is_none())
                .then_some(range)
        })
    }
}

/// What the log says of an object's bytes.
#[derive(Default)]
struct Contents {
    named: u64,
    freed: u64,
    is_needed: bool,
}

/// Goes through all of a job's saves, to find the objects that it has no more use for.
pub struct Census<'a> {
    job: &'a Job,
    sizes: &'a BTreeMap<String, u64>,
    first_kept: BTreeMap<ProcessId, u64>,
    objects: BTreeMap<String, Contents>,
    has_lost_chapter: bool,
}

impl<'a> Census<'a> {
    /// `sizes` are those of the objects that the store still has, and `now` is in Unix seconds.
    pub fn new(job: &'a Job, sizes: &'a BTreeMap<String, u64>, now: f64) -> Self {
        let freed = |sink| job.freed.get(sink).copied().unwrap_or(0);
        let first_kept =
            job.sinks.iter().map(|(id, sink)| (*id, sink.deletable(now).max(freed(id)))).collect();
        Self { job, sizes, first_kept, objects: BTreeMap::new(), has_lost_chapter: false }
    }

    /// Each save must be counted once.
    pub fn count(&mut self, saved: &SavedObject) {
        if !self.sizes.contains_key(&saved.object) {
            return;
        }
        let contents = self.objects.entry(saved.object.clone()).or_default();
        contents.is_needed |= saved.needed(|sink| self.first_kept[&sink]).next().is_some();
        for segment in &saved.segments {
            let bytes = segment.to.bytes - segment.from.bytes;
            contents.named += bytes;
            if segment.to.bytes <= self.first_kept[&segment.sink] {
                contents.freed += bytes;
            }
        }
    }

    /// Some saves cannot be counted.
    pub fn note_lost_chapter(&mut self) {
        self.has_lost_chapter = true;
    }

    /// The objects that may be deleted, and the freed bytes in the others.
    pub fn finish(mut self) -> (Vec<String>, u64) {
        let is_spent = |name: &String, contents: &mut Contents| {
            // Bytes that no save has named may yet be committed, or be in a lost chapter.
            let is_known =
                contents.named == self.sizes[name] || self.job.is_settled(name) && !self.has_lost_chapter;
            contents.freed > 0 && !contents.is_needed && is_known
        };
        let spent = self.objects.extract_if(.., is_spent).map(|(name, _)| name).collect();
        (spent, self.objects.into_values().map(|contents| contents.freed).sum())
    }
}

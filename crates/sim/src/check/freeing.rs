//! No save names an object that a client might have deleted, had it freed all output as soon as that was saved.

use std::collections::BTreeMap;

use kahn_protocol::ledger::{Census, Job, SavedObject};

/// By object, the saves that name it.
#[derive(Default)]
pub struct Freeing(BTreeMap<String, Vec<SavedObject>>);

impl Freeing {
    /// Takes in a save, and the job as it was before. The object has `size` bytes.
    pub fn check(&mut self, job: &Job, saved: &SavedObject, size: u64) {
        let earlier = self.0.entry(saved.object.clone()).or_default();
        if !earlier.is_empty() {
            let freed = job.sinks.iter().map(|(&sink, saved)| (sink, saved.position.bytes)).collect();
            let (job, sizes) = (Job { freed, ..job.clone() }, [(saved.object.clone(), size)].into());
            let mut census = Census::new(&job, &sizes, 0.0);
            earlier.iter().for_each(|saved| census.count(saved));
            assert!(census.finish().0.is_empty(), "a client may have deleted {}", saved.object);
        }
        let mut saved = saved.clone();
        saved.segments.iter_mut().for_each(|segment| segment.sink = job.sink_number(segment.sink));
        earlier.push(saved);
    }
}

//! What is wrong with a recording.

use serde::{Deserialize, Serialize};

/// Counts of a stream's faults. Gaps and missing frames are those that have been read; the others are the whole file's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Faults {
    /// Samples that the file has nothing good for, which were read as zeros.
    pub gap_samples: u64,
    /// The same in VDIF frames, whatever the cause.
    pub missing_frames: u64,
    /// Frames that the recorder marked as bad.
    pub invalid_frames: u64,
    /// Frames that were not where their time belongs in the file, or were of another station.
    pub misplaced_frames: u64,
    /// Those of them that were near enough to be put in their place.
    pub reordered_frames: u64,
    /// Bytes that belong to no whole frame.
    pub junk_bytes: u64,
}

impl Faults {
    /// A number that every fault raises.
    pub(crate) fn weight(&self) -> u64 {
        self.gap_samples + self.invalid_frames + self.misplaced_frames + self.junk_bytes
    }
}

impl std::fmt::Display for Faults {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let counts = [
            ("missing frames", self.missing_frames),
            ("invalid frames", self.invalid_frames),
            ("reordered frames", self.reordered_frames),
            ("repeated or mistimed frames", self.misplaced_frames.saturating_sub(self.reordered_frames)),
            ("bytes of junk", self.junk_bytes),
        ];
        write!(f, "samples in gaps: {}", self.gap_samples)?;
        let mut found = counts.into_iter().filter(|&(_, count)| count > 0);
        found.try_for_each(|(what, count)| write!(f, ", {what}: {count}"))
    }
}

//! What each live source has lost.

use serde::Serialize;

use crate::Sample;

/// The gaps of one live source.
#[derive(Clone, Debug, Serialize)]
pub struct Loss {
    /// The source's name.
    pub source: String,
    /// All of its gaps.
    pub gap_bytes: u64,
    /// The part of its stream that they are.
    pub part: f64,
    /// The same for the last few seconds, if its stream went on in them.
    pub recent_part: Option<f64>,
}

impl Loss {
    /// The sources that have gaps. Those that are now losing the most come first.
    pub fn all(now: &Sample, earlier: Option<&Sample>) -> Vec<Self> {
        let before = earlier.and_then(|earlier| earlier.journal.as_ref());
        let lossy = now.journal.iter().flatten().filter(|(_, progress)| progress.gap_bytes > 0);
        let mut losses = Vec::from_iter(lossy.map(|(source, now)| {
            let before = before.map(|before| before.get(source).copied().unwrap_or_default());
            Self {
                source: source.clone(),
                gap_bytes: now.gap_bytes,
                part: now.gap_bytes as f64 / now.durable as f64,
                recent_part: before.filter(|before| now.durable > before.durable).map(|before| {
                    now.gap_bytes.saturating_sub(before.gap_bytes) as f64
                        / (now.durable - before.durable) as f64
                }),
            }
        }));
        let weight = |loss: &Self| loss.losing().map_or(loss.part, |part| 1.0 + part);
        losses.sort_by(|left, right| weight(right).total_cmp(&weight(left)));
        losses
    }

    /// The part that it is losing now, if any.
    pub(crate) fn losing(&self) -> Option<f64> {
        self.recent_part.filter(|&part| part > 0.0)
    }
}

//! What each live source has lost.

use std::collections::BTreeMap;

use anyhow::Result;
use kahn_client::Client;
use kahn_ingest::{Binding, Journal, Progress};
use kahn_protocol::ledger::Job;
use serde::Serialize;

use crate::Sample;
use crate::episodes::Gaps;

/// How far a job's live sources have come, with the same gaps and losses as its events.
pub async fn input_progress(
    client: &Client,
    journal: &Journal,
    job: &Job,
) -> Result<BTreeMap<String, Progress>> {
    let mut progress = journal.array().progress_of(job).await?;
    if let Some(end) = job.antenna_token_bytes.and_then(|size| job.read_end(size)) {
        for (source, beyond) in client.gaps_beyond(job, end).await? {
            progress.entry(source).and_modify(|it| it.gap_bytes = it.gap_bytes.saturating_sub(beyond));
        }
    }
    progress.values_mut().for_each(|it| it.gap_bytes = it.gap_bytes.min(it.durable));
    progress.extend(journal.stored_progress(&job.submission.folder).await?);
    Ok(progress)
}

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
            let since = |before: Progress| {
                (now.gap_bytes.saturating_sub(before.gap_bytes), now.durable.saturating_sub(before.durable))
            };
            let recent = before.map(since).or(now.recent_gaps).filter(|&(_, length)| length > 0);
            Self {
                source: source.clone(),
                gap_bytes: now.gap_bytes,
                part: now.gap_bytes as f64 / now.durable as f64,
                recent_part: recent.map(|(gaps, length)| gaps as f64 / length as f64),
            }
        }));
        let weight = |loss: &Self| loss.losing().map_or(loss.part, |part| 1.0 + part);
        losses.sort_by(|left, right| weight(right).total_cmp(&weight(left)));
        losses
    }

    /// When its silence began, if it is silent, and else its first gap.
    pub(crate) fn since(&self, gaps: &Gaps, binding: Option<&Binding>) -> f64 {
        if self.recent_part >= Some(1.0) { gaps.last } else { gaps.first }.date(binding)
    }

    /// The part that it is losing now, if any.
    pub(crate) fn losing(&self) -> Option<f64> {
        self.recent_part.filter(|&part| part > 0.0)
    }
}

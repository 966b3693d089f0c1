//! Counting the samples and packets that never reach the journal.

use std::collections::BTreeSet;

use tokio::sync::watch;

/// What has been lost since somebody last asked.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Losses {
    /// The sources that got gaps.
    pub sources: BTreeSet<String>,
    /// The length of those gaps.
    pub gap_bytes: u64,
    /// Packets from antennas that could not be used.
    pub dropped_packets: u64,
    /// Why the first of them could not.
    pub cause: Option<String>,
}

/// Adds [`Losses`] up, from any thread.
#[derive(Clone, Default)]
pub struct LossTally(watch::Sender<Losses>);

impl LossTally {
    pub(crate) fn add_packet(&self, cause: String) {
        self.0.send_modify(|losses| {
            losses.dropped_packets += 1;
            losses.cause.get_or_insert(cause);
        });
    }

    pub(crate) fn add_gap(&self, source: &str, bytes: u64) {
        self.0.send_modify(|losses| {
            losses.gap_bytes += bytes;
            losses.sources.insert(source.into());
        });
    }

    /// Waits until there is a loss.
    pub async fn wait(&self) {
        _ = self.0.subscribe().wait_for(|losses| *losses != Losses::default()).await;
    }

    /// Returns the losses, if there are any, and starts again from none.
    pub fn take(&self) -> Option<Losses> {
        Some(self.0.send_replace(Losses::default())).filter(|losses| *losses != Losses::default())
    }
}

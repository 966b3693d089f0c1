//! All that the protocol asks of the outside.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::future::join_all;

use crate::{Block, Drops, Epoch, Label, Reply, Request, Station};

/// No request asks a holder to wait for longer.
pub(crate) const PATIENCE: Duration = Duration::from_secs(1);
/// A holder that takes this long to answer is taken for dead.
pub(crate) const SILENCE: Duration = Duration::from_secs(3);

/// The network and the log, which are all that a reader needs.
pub trait Cluster: Send + Sync + 'static {
    /// Asks a holder, which may be this machine's own. The call may never return, and may be dropped.
    fn call(&self, to: SocketAddr, request: Request) -> impl Future<Output = Result<Reply>> + Send;

    /// A station's epochs, including all that were committed before this call.
    fn history(&self, station: Station) -> impl Future<Output = Result<Vec<Epoch>>> + Send;

    /// Commits what `change` makes of a station's latest epochs, and returns them. It may be called more than once.
    fn amend(
        &self,
        station: Station,
        change: impl Fn(&mut Vec<Epoch>) + Send + Sync,
    ) -> impl Future<Output = Result<Vec<Epoch>>> + Send;

    /// The present by this machine's date, which may be wrong.
    fn date(&self) -> Block;
}

/// Where an entry is on a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    /// The file, which is freed as a whole.
    pub segment: u32,
    /// Where its bytes begin there.
    pub offset: u32,
    /// How many there are.
    pub length: u32,
}

/// A listener's word that it is alive, though an owner has stopped asking it.
#[derive(Clone, Debug, Default)]
pub struct Sign {
    /// How many it has left.
    pub count: u64,
    /// For each station: from the end of the last block that it has heard, to the first that it may still hear.
    pub silences: BTreeMap<Station, Range<Block>>,
}

/// What a holder needs besides.
pub trait World: Cluster {
    /// The blocks before this one are released, as the jobs' logs show.
    fn mark(&self, station: Station) -> impl Future<Output = Result<Block>> + Send;

    /// Adds to this machine's signs of life in the log.
    fn sign(&self, silences: BTreeMap<Station, Range<Block>>) -> impl Future<Output = Result<()>> + Send;

    /// The last sign of life that a machine at an address has left.
    fn last_sign(&self, of: SocketAddr) -> impl Future<Output = Result<Sign>> + Send;

    /// Appends to the disk, and syncs. Only one call is made at a time.
    fn write(&self, entries: Vec<(Label, Bytes)>) -> impl Future<Output = Result<Vec<Place>>> + Send;

    /// Reads an entry's bytes back. They need not be checked.
    fn read(&self, place: Place) -> impl Future<Output = Result<Bytes>> + Send;

    /// Has the next write begin a new segment.
    fn close_segment(&self) -> impl Future<Output = ()> + Send;

    /// Deletes a segment.
    fn free(&self, segment: u32) -> impl Future<Output = Result<()>> + Send;

    /// How many bytes the journal may take of the disk, in all.
    fn capacity(&self) -> u64;

    /// The disk's id, which stays with it at any address.
    fn disk(&self) -> u64;

    /// A number that nobody else draws.
    fn random(&self) -> u64;

    /// Passes news on to the operators.
    fn notice(&self, station: Station, notice: Notice);

    /// What was dropped of a station since this was last called.
    fn take_drops(&self, station: Station) -> Drops;

    /// The packets that have been dropped with no long pause, if that still goes on.
    fn refusals(&self) -> Drops {
        Drops::default()
    }
}

/// News of a station.
#[derive(Clone, Debug)]
pub enum Notice {
    /// A draft was dropped, since this disk is full of samples that jobs keep.
    DiskFull,
    /// A draft was dropped, or nothing could be written, for this reason.
    DiskFailing(String),
    /// This machine began an epoch.
    Changed(Box<Epoch>),
    /// Nothing can be released, for this reason.
    Stalled(String),
    /// This listener is not waited for any more, since disks are about to fill.
    GaveUp(SocketAddr),
}

/// Tells a station's holders that the log has changed within their epoch.
pub(crate) async fn announce(cluster: &impl Cluster, station: Station, history: &[Epoch]) {
    let holders = history.last().into_iter().flat_map(Epoch::addresses);
    join_all(holders.map(|holder| ask(cluster, holder, Request::Amended { station }))).await;
}

pub(crate) async fn ask(cluster: &impl Cluster, to: SocketAddr, request: Request) -> Result<Reply> {
    let reply = tokio::time::timeout(SILENCE, cluster.call(to, request)).await;
    reply.with_context(|| format!("{to} doesn't answer"))?.with_context(|| format!("cannot ask {to}"))
}

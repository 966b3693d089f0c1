//! Handing on the samples of a machine that leaves, and that no job keeps. Holders copy the others by themselves.

use std::net::SocketAddr;
use std::time::Duration;

use futures_util::future::join_all;

use crate::epoch::epoch_of;
use crate::world::ask;
use crate::{BLOCK_TIME, Block, Cluster, Epoch, Reply, Request, Station};

/// One at a time, each would wait for a sync of its own.
pub(crate) const COPIES_AT_ONCE: u64 = 4;
/// The past is copied at twice the pace of the sky.
pub(crate) const COPYING_TIME: Duration = BLOCK_TIME.saturating_mul(COPIES_AT_ONCE as u32 / 2);

/// Has the `takers` copy these released blocks, which are in order, as far back as each has room. Returns how many are
/// left because one has failed.
pub async fn hand_over(
    cluster: &impl Cluster,
    (from, station): (SocketAddr, Station),
    history: &[Epoch],
    blocks: &[Block],
    takers: &[SocketAddr],
) -> usize {
    let give = async |&taker: &SocketAddr| {
        let runs = blocks
            .chunk_by(|&one, &next| one + 1 == next && epoch_of(history, one) == epoch_of(history, next));
        let mut left = blocks.len();
        for run in runs.rev().flat_map(|run| run.rchunks(COPIES_AT_ONCE as usize)) {
            let Some(index) = epoch_of(history, run[0]) else { break };
            let (epoch, blocks) = (history[index].id, run[0]..run[0] + run.len() as Block);
            match ask(cluster, taker, Request::Copy { station, epoch, blocks, from }).await {
                Ok(Reply::Done) => left -= run.len(),
                Ok(Reply::Full) => break,
                _ => return left,
            }
        }
        0
    };
    join_all(takers.iter().map(give)).await.into_iter().max().unwrap_or(blocks.len())
}

//! Copying released blocks to a holder that lacks them.

use std::net::SocketAddr;
use std::ops::Range;

use anyhow::Result;
use futures_util::future::{BoxFuture, join, join_all, try_join_all};
use tokio::time::{Instant, sleep};

use super::Holder;
use super::duty::LOOK_AT_HISTORY_EVERY;
use crate::epoch::{epoch_of, keepers};
use crate::leaving::{COPIES_AT_ONCE, COPYING_TIME};
use crate::message::{Purpose, Record};
use crate::planted::{Bug, planted};
use crate::world::{SILENCE, ask};
use crate::{Block, Digest, Epoch, Reply, Request, Station, World};

/// Copies that are late have met a full link or disk, which live samples need. They rest for so many times as long.
const YIELDING: u32 = 8;

impl<W: World> Holder<W> {
    /// Copies the kept blocks of earlier epochs that it lacks, newest first, at up to twice the pace of the sky.
    pub(super) async fn copy_history(&self, station: Station, history: &[Epoch]) {
        let mut copied_from = history.last().map_or(0, |last| last.start);
        loop {
            let (mut block, mut is_whole) = (copied_from, true);
            let last_kept = |end| self.lock().plan.kept.last_before(end).filter(|_| !planted(Bug::Recopy));
            while let Some(kept) = last_kept(block) {
                // A later job may keep what is passed over.
                is_whole &= std::mem::replace(&mut block, kept.end) == kept.end;
                let Some(index) = epoch_of(history, block - 1) else { break };
                if block <= history[index].first_sealed {
                    block = history[index].start;
                } else {
                    let first = history[index].first_sealed.max(kept.start);
                    let blocks = first.clamp(block.saturating_sub(COPIES_AT_ONCE), block - 1)..block;
                    block = blocks.start;
                    let copies = blocks.map(|block| self.copy_block(station, history, index, block));
                    let (began, copies) = (Instant::now(), join_all(copies).await);
                    is_whole &= copies.iter().all(|&it| it != Copied::Not);
                    if copies.contains(&Copied::Now) {
                        sleep(YIELDING * began.elapsed().min(SILENCE).saturating_sub(COPYING_TIME)).await;
                    }
                }
                copied_from = if is_whole { block } else { copied_from };
            }
            sleep(LOOK_AT_HISTORY_EVERY).await;
        }
    }

    async fn copy_block(&self, station: Station, history: &[Epoch], index: usize, block: Block) -> Copied {
        let epoch = history[index].id;
        if self.has_sealed(station, block, epoch) {
            return Copied::Needlessly;
        }
        let copy = async {
            if !self.lock().space.has_room(self.world.capacity()) {
                return Copied::Not;
            }
            let mut keepers = keepers(history, index);
            keepers.retain(|&keeper| keeper != self.me.address);
            // A listener that comes back has heard most of it.
            let mut draft = self.lock().shelf(station).digests(block, 1).remove(&block);
            loop {
                let record = match self.copy_of(station, epoch, block, &keepers, draft.as_ref()).await {
                    Ok(Some(record)) => record,
                    outcome => {
                        // A disk that has it may be at another address by now.
                        _ = self.find_disks(station, history).await;
                        return if outcome.is_ok() { Copied::Needlessly } else { Copied::Not };
                    }
                };
                match self.store(station, epoch, 0, vec![record], Purpose::History).await {
                    Ok(Reply::Done) => return Copied::Now,
                    Ok(Reply::Missing) if draft.take().is_some() => {}
                    _ => return Copied::Not,
                }
            }
        };
        join(copy, sleep(COPYING_TIME)).await.0
    }

    /// A block as an epoch sealed it, from the first of these machines that has it, or `None` if all lack it. Only what
    /// the `draft` lacks is sent.
    pub(super) async fn copy_of(
        &self,
        station: Station,
        epoch: u64,
        block: Block,
        keepers: &[SocketAddr],
        draft: Option<&Digest>,
    ) -> Result<Option<Record>> {
        let mut outcome = Ok(None);
        for &keeper in keepers {
            match ask(&self.world, keeper, Request::Mend { station, epoch, block, draft: draft.cloned() })
                .await
            {
                Ok(Reply::Record(record)) => return Ok(Some(record)),
                Ok(_) => {}
                Err(error) => outcome = Err(error),
            }
        }
        outcome
    }

    /// See [`Request::Copy`]. It is boxed, since it is an answer that makes calls, and a call may be an answer.
    pub(super) fn take_over(
        &self,
        station: Station,
        epoch: u64,
        blocks: Range<Block>,
        from: SocketAddr,
    ) -> BoxFuture<'_, Result<Reply>> {
        Box::pin(async move {
            let lacking = Vec::from_iter(blocks.filter(|&block| !self.has_sealed(station, block, epoch)));
            let Some(&first) = lacking.first() else { return Ok(Reply::Done) };
            if !self.lock().has_room_for_spent(self.world.capacity(), first) {
                return Ok(Reply::Full);
            }
            let from = [from];
            let copies =
                try_join_all(lacking.iter().map(|&block| self.copy_of(station, epoch, block, &from, None)));
            let records = join(copies, sleep(COPYING_TIME)).await.0?.into_iter().flatten().collect();
            self.store(station, epoch, 0, records, Purpose::History).await
        })
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Copied {
    Now,
    /// It was here already, or is nowhere.
    Needlessly,
    /// It should be tried again.
    Not,
}

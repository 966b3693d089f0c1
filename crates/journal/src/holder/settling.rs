//! Deciding the stretches that were left in doubt, once those who know of them answer.

use std::time::Duration;

use anyhow::Result;
use tokio::time::sleep;

use super::owner::{Owner, Round};
use super::{Holder, WINDOW};
use crate::tail::Tail;
use crate::world::announce;
use crate::{Block, Doubt, Epoch, Station, World};

const RETRY_AFTER: Duration = Duration::from_secs(1);
/// A change of holders loses the work on one piece.
const MOST_BLOCKS_IN_PIECE: u64 = 600;

impl Epoch {
    /// Leaves the blocks before `end` to the epoch before.
    pub(crate) fn follow_tail(&mut self, end: Block) {
        self.leave(end.clamp(self.start, self.first_sealed));
    }

    fn leave(&mut self, end: Block) {
        (self.start, self.doubt) = (end, (end < self.first_sealed).then_some(Doubt::Frames));
    }
}

impl<W: World> Holder<W> {
    /// Works on the doubts that jobs wait for, and on one other in turn, since a dump or a later job may want that. It
    /// never returns; the history changes instead.
    pub(super) async fn settle(&self, station: Station, history: &[Epoch]) {
        let doubts = || (0..history.len()).filter(|&index| history[index].doubt.is_some());
        let is_kept = |&index: &usize| {
            self.lock().plan.kept.within(history[index].start..history[index].first_sealed).next().is_some()
        };
        let mut turns = doubts().rev().cycle();
        loop {
            let other = turns.next().filter(|it| !is_kept(it));
            for index in doubts().filter(is_kept).chain(other) {
                // Readers say what a stretch waits for.
                _ = self.settle_some(station, history, index).await;
            }
            sleep(RETRY_AFTER).await;
        }
    }

    async fn settle_some(&self, station: Station, history: &[Epoch], index: usize) -> Result<()> {
        let (epoch, holders) = (&history[index], history[history.len() - 1].holders);
        let (mut rest, mut piece) = (epoch.clone(), None);
        match (epoch.doubt, history[..index].last()) {
            (Some(Doubt::Tail), Some(before)) => {
                let tail = Tail::ask(&self.world, station, before).await;
                if !self.proves(station, history, &tail, epoch.start).await? {
                    return Ok(());
                }
                self.hand_on(station, before, &tail, holders).await?;
                rest.follow_tail(tail.unconfirmed.end);
            }
            (Some(Doubt::Future), _) if epoch.first_sealed <= self.world.date() => rest.leave(epoch.start),
            (Some(Doubt::Frames), _) if epoch.leaps(self.world.date()) => rest.doubt = Some(Doubt::Future),
            (Some(Doubt::Frames), _) => {
                let blank = Epoch { id: self.world.random(), holders, doubt: None, ..epoch.clone() };
                let (sealed, end) = self.seal_piece(station, &history[..=index], blank).await;
                rest.leave(end);
                piece = Some(sealed).filter(|piece| piece.start < end);
            }
            _ => {}
        }
        if rest != *epoch {
            let replace = |history: &mut Vec<Epoch>| {
                if let Some(at) = history.iter().position(|it| it == epoch) {
                    history.splice(at..=at, piece.iter().chain([&rest]).cloned());
                }
            };
            announce(&self.world, station, &self.world.amend(station, replace).await?).await;
        }
        Ok(())
    }

    /// Seals the first blocks of the last epoch's doubt as an epoch of their own, and returns that with its end.
    /// None of them is released until the log has it.
    async fn seal_piece(&self, station: Station, history: &[Epoch], piece: Epoch) -> (Epoch, Block) {
        let (mut first_sealed, mut end) = (piece.start, piece.start);
        let owner = Owner { holder: self, station, epoch: &piece, until: Some(piece.first_sealed) };
        while end < piece.first_sealed.min(first_sealed + MOST_BLOCKS_IN_PIECE) {
            match owner.round(history, end, WINDOW).await {
                Ok(Round::Sealed { until, .. }) => end = until,
                Ok(Round::Silent { until }) if end == piece.start => (first_sealed, end) = (until, until),
                Ok(Round::Awaits { listener, .. }) if end == piece.start && owner.is_awaited(end) => {
                    self.give_up_if_due(station, &history[history.len() - 1], listener).await;
                    break;
                }
                _ => break,
            }
        }
        (Epoch { first_sealed, ..piece }, end)
    }
}

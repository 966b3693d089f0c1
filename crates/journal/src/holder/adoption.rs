//! Having an outvoted listener adopt the verdict on a clock.
//!
//! Evidence is in one listener's memory. Once all judge alike, and have noted that delay, it may be lost.

use std::net::SocketAddr;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::sleep;

use super::Holder;
use super::vote::{is_mistimed, is_mistimed_by_evidence};
use crate::assembler::Ruling;
use crate::{Block, Reply, Request, Station, World};

const ASK_EVERY: Duration = Duration::from_millis(500);
/// Listeners are compared on a block that is this far behind the last one that was refused, so that others have it.
const BEHIND: u64 = 5;

impl<W: World> Holder<W> {
    /// The rulings that its listener has yet to follow.
    pub(crate) fn take_rulings(&self) -> Vec<(Station, Ruling)> {
        std::mem::take(&mut self.lock().rulings).into_iter().collect()
    }

    /// One that refuses frames sees to it, so nothing is asked while no clock is in doubt.
    pub(super) async fn settle_disputes(&self) {
        loop {
            sleep(ASK_EVERY).await;
            let date = self.world.date();
            let disputes = Vec::from_iter(self.lock().shelves.iter().filter_map(|(&station, shelf)| {
                // Frames that wait to be judged hold back what it has heard.
                let block = shelf.refused.end.min(shelf.heard().max(date)).checked_sub(BEHIND)?;
                (shelf.is_doubting() && shelf.refused.contains(&block)).then_some((station, block))
            }));
            join_all(disputes.into_iter().map(|(station, block)| self.settle_dispute(station, block))).await;
        }
    }

    async fn settle_dispute(&self, station: Station, block: Block) {
        let ask = async |listener: SocketAddr| match self
            .ask(listener, Request::Drafts { station, term: None, from: block, until: block })
            .await
        {
            Ok(Reply::Drafts(drafts)) => Some((listener, drafts)),
            _ => None,
        };
        let listeners = self.listeners(station);
        let asked = listeners.iter().copied().filter(|&it| !self.is_silent(it));
        let all = Vec::from_iter(join_all(asked.map(ask)).await.into_iter().flatten());
        let own = all
            .iter()
            .find(|(listener, it)| *listener == self.me.address && !it.digests.contains_key(&block));
        let Some(objection) = own.map(|(_, it)| it.objection) else { return };
        let drafts = || all.iter().map(|it| &it.1);
        // A step of a clock shows to all listeners, and a queue on the way only to those behind it.
        let is_outvoted = 2 * drafts().filter(|it| it.digests.contains_key(&block)).count() > listeners.len()
            && !is_mistimed(drafts(), block);
        match is_mistimed_by_evidence(drafts(), block).or(is_outvoted.then_some(false)) {
            Some(false) => _ = self.lock().rulings.insert(station, Ruling::Right(objection)),
            Some(true) => {
                for (listener, drafts) in all.iter().filter(|(_, it)| it.digests.contains_key(&block)) {
                    let Some(belief) = drafts.belief_at(block) else { continue };
                    _ = self
                        .ask(*listener, Request::Rule { station, ruling: Ruling::Wrong(belief, objection) })
                        .await;
                }
            }
            None => {}
        }
    }
}

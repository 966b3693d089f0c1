//! Taking the time from other machines' antennas, for a listener whose own have never been heard.

use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::sleep;

use super::Holder;
use crate::{Block, Reply, Request, World};

const LOOK_EVERY: Duration = Duration::from_secs(1);
const ASKED_AT_ONCE: usize = 2;

impl<W: World> Holder<W> {
    /// A station's end counts once it has been seen to advance, and never beyond what the lender has heard
    /// or this machine's date.
    pub(super) async fn borrow_time(&self) {
        let (mut lender, mut seen) = (None, None);
        loop {
            sleep(LOOK_EVERY).await;
            let machines = {
                let state = &mut *self.lock();
                let is_needed = state.plan.kept.first() < Block::MAX
                    && !state.shelves.is_empty()
                    && state.shelves.values().all(|shelf| shelf.over.is_none());
                if !is_needed {
                    (state.borrowed_time, lender, seen) = (None, None, None);
                    continue;
                }
                state.plan.machines.clone()
            };
            let pick = |_| machines.get(self.world.random() as usize % machines.len().max(1)).copied();
            let ask = |address| async move {
                let Ok(Reply::Status(status)) = self.ask(address, Request::Status(0..0)).await else {
                    return None;
                };
                let (from, &station) = status.stations.iter().map(|(id, it)| (it.released, id)).max()?;
                // An epoch may have been begun by the date alone, which says nothing of the antennas' time.
                let request = Request::Drafts { station, term: None, from, until: from };
                let Ok(Reply::Drafts(drafts)) = self.ask(address, request).await else { return None };
                Some((from.min(drafts.heard.max(drafts.heard_before)), address))
            };
            let asked = (0..ASKED_AT_ONCE).filter_map(pick).chain(lender);
            let Some((released, address)) = join_all(asked.map(ask)).await.into_iter().flatten().max() else {
                continue;
            };
            if lender.replace(address) == Some(address) && seen < Some(released) {
                let state = &mut *self.lock();
                if state.borrowed_time.replace(released.min(self.world.date())).is_none() {
                    state.shelves.values().for_each(|shelf| shelf.changed.notify_waiters());
                }
            }
            seen = Some(released);
        }
    }
}

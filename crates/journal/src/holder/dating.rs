//! Asking whether other machines' antennas agree with this one's date, when those that it hears cannot tell.

use std::cmp::Ordering;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use super::Holder;
use crate::block::blocks;
use crate::{BLOCK_TIME, Block, Reply, Request, Station, World};

const ASK_EVERY: Duration = Duration::from_millis(500);
const STATIONS_ASKED: usize = 7;
/// A later answer tells the time too roughly.
const PATIENCE: Duration = Duration::from_millis(300);
/// By so many blocks an antenna may seem to differ from a date with which it agrees.
const LEEWAY: u64 = 2;
/// So many of an antenna's last drafts are looked at, and none that is older than this many blocks.
const LAST_DRAFTS: u64 = 4;

impl<W: World> Holder<W> {
    /// Whether most antennas that it doesn't listen to agree with its date. That is asked only after [`Heard::Astray`](crate::Heard::Astray).
    /// The answer holds until there is another, or the date is set.
    pub fn is_date_right(&self) -> bool {
        let checked = self.lock().date_checked_at;
        checked.is_some_and(|(at, date)| (date + blocks(at.elapsed())).abs_diff(self.world.date()) <= LEEWAY)
    }

    pub(super) async fn check_date(&self) {
        loop {
            sleep(BLOCK_TIME).await;
            let mut others = {
                let state = self.lock();
                if state.astray_at.is_none_or(|at| at.elapsed() > ASK_EVERY) {
                    continue;
                }
                let others = state.plan.listeners.iter().filter(|(_, all)| !all.contains(&self.me.address));
                Vec::from_iter(others.map(|(&station, all)| (station, all.clone())))
            };
            let (turn, count) = (self.world.random() as usize, others.len());
            others.rotate_left(turn % count.max(1));
            let ask = async |(station, all): &(Station, Vec<SocketAddr>)| {
                let ask = |&listener| timeout(PATIENCE, self.agrees_with_date(*station, listener));
                // A listener that is held up only makes its antenna seem to disagree.
                join_all(all.iter().map(ask)).await.into_iter().flatten().flatten().max()
            };
            let answers = join_all(others.iter().take(STATIONS_ASKED).map(ask)).await;
            let count = |answer| answers.iter().filter(|&&it| it == Some(answer)).count();
            match count(true).cmp(&count(false)) {
                Ordering::Greater => self.lock().date_checked_at = Some((Instant::now(), self.world.date())),
                _ if count(false) > 0 => self.lock().date_checked_at = None,
                _ => {}
            }
            sleep(ASK_EVERY - BLOCK_TIME).await;
        }
    }

    /// Nothing, unless the listener is hearing the station.
    async fn agrees_with_date(&self, station: Station, listener: SocketAddr) -> Option<bool> {
        let drafts = async |from: Block| {
            let request = Request::Drafts { station, term: None, from, until: from };
            let Ok(Reply::Drafts(drafts)) = self.world.call(listener, request).await else { return None };
            Some(drafts)
        };
        let last = drafts(drafts(0).await?.heard.saturating_sub(LAST_DRAFTS)).await?.origins;
        let ages = last.iter().map(|(block, origin)| (block, blocks(origin.ago)));
        let present =
            ages.filter(|&(_, age)| age <= LAST_DRAFTS).map(|(block, age)| block + 1 + age).max()?;
        Some(present.abs_diff(self.world.date()) <= LEEWAY)
    }
}

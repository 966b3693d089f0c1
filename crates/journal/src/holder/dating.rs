//! Asking whether other machines' antennas agree with this one's date, when those that it hears cannot tell.

use std::net::SocketAddr;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use super::Holder;
use crate::block::blocks;
use crate::{BLOCK_TIME, Block, Reply, Request, Station, World};

const ASK_EVERY: Duration = Duration::from_millis(500);
/// Antennas that begin together are believed within so many rounds of questions. Until then their silence says nothing.
const ROUNDS_TO_BEGIN: u32 = 3;
const STATIONS_ASKED: usize = 7;
/// A later answer tells the time too roughly.
const PATIENCE: Duration = Duration::from_millis(300);
/// A date that has moved by more blocks than this has been set.
const LEEWAY: u64 = 2;
/// So many of an antenna's last drafts are looked at, and none that is older than this many blocks.
const LAST_DRAFTS: u64 = 4;

impl<W: World> Holder<W> {
    /// Whether most antennas that it doesn't listen to side with its date, against the one that is [astray](crate::Heard::Astray).
    /// It is unknown until their listeners have answered. A yes holds until the date is set.
    pub fn is_date_right(&self) -> Option<bool> {
        let (is_right, at, date) = self.lock().date_checked?;
        ((date + blocks(at.elapsed())).abs_diff(self.world.date()) <= LEEWAY).then_some(is_right)
    }

    pub(super) async fn check_date(&self) {
        let mut rounds = 0;
        loop {
            sleep(BLOCK_TIME).await;
            let astray = self.lock().astray.filter(|(at, _)| at.elapsed() <= ASK_EVERY);
            match (self.is_date_right(), astray) {
                (Some(true), _) => rounds = 0,
                (_, None) => (rounds, self.lock().date_checked) = (0, None),
                (_, Some((_, ahead))) => {
                    rounds += 1;
                    let (at, date) = (Instant::now(), self.world.date());
                    if let Some(is_right) = self.ask_about_date(ahead, rounds >= ROUNDS_TO_BEGIN).await {
                        self.lock().date_checked = Some((is_right, at, date));
                    }
                    sleep(ASK_EVERY - BLOCK_TIME).await;
                }
            }
        }
    }

    /// Each antenna sides with whichever it is nearer to: the date, or the antenna that is so many blocks ahead of that.
    async fn ask_about_date(&self, ahead: i64, does_silence_count: bool) -> Option<bool> {
        let mut others = {
            let state = self.lock();
            let others = state.plan.listeners.iter().filter(|(_, all)| !all.contains(&self.me.address));
            Vec::from_iter(others.map(|(&station, all)| (station, all.clone())))
        };
        let (turn, count) = (self.world.random() as usize, others.len());
        others.rotate_left(turn % count.max(1));
        let ask = async |(station, all): &(Station, Vec<SocketAddr>)| {
            let ask = |&listener| timeout(PATIENCE, self.ahead_of_date(*station, listener));
            // A listener that is held up only makes its antenna seem behind, or silent.
            join_all(all.iter().map(ask)).await.into_iter().flatten().flatten().max()
        };
        let answers = join_all(others.iter().take(STATIONS_ASKED).map(ask)).await;
        let times = Vec::from_iter(answers.iter().flatten().flatten());
        let for_date = times.iter().filter(|time| time.unsigned_abs() < time.abs_diff(ahead)).count();
        let is_answered = !times.is_empty() || does_silence_count && answers.iter().all(Option::is_some);
        is_answered.then_some(2 * for_date > times.len())
    }

    /// The listener's answer, if it gives one: by how many blocks the station is ahead of this date, if it is being heard.
    async fn ahead_of_date(&self, station: Station, listener: SocketAddr) -> Option<Option<i64>> {
        let drafts = async |from: Block| {
            let request = Request::Drafts { station, term: None, from, until: from };
            let Ok(Reply::Drafts(drafts)) = self.world.call(listener, request).await else { return None };
            Some(drafts)
        };
        let last = drafts(drafts(0).await?.heard.saturating_sub(LAST_DRAFTS)).await?.origins;
        let ages = last.iter().map(|(block, origin)| (block, blocks(origin.ago)));
        let present = ages.filter(|&(_, age)| age <= LAST_DRAFTS).map(|(block, age)| block + 1 + age).max();
        Some(present.map(|present| present.wrapping_sub(self.world.date()) as i64))
    }
}

//! Telling a listener that may live from one whose process has ended.
//!
//! Silence proves nothing: a paused or cut-off listener is silent too. Only an address that refuses connections has no
//! process, unless a firewall refuses them. So a listener that no owner asks leaves signs in the log.
//!
//! The design is explained in `journal/decisions/waiting-for-a-listener.md`.

use std::io::{self, ErrorKind::ConnectionRefused};
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use futures_util::future::{OptionFuture, join, join_all};
use tokio::time::{Instant, sleep, timeout};

use super::Holder;
use crate::world::SILENCE;
use crate::{Block, Request, Station, World};

/// A listener is lost once its address has refused every call for this long, and it has left no sign.
const LOST_AFTER: Duration = Duration::from_secs(4);
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A dead one is found lost by then: a look comes first, and another last, and each may have been just missed.
pub const LOST_WITHIN: Duration = LOST_AFTER.saturating_add(LOOK_EVERY.saturating_mul(4));
/// An owner that is at work asks more often than this.
const UNASKED_AFTER: Duration = Duration::from_millis(1500);
const FORGET_AFTER: Duration = Duration::from_secs(30);

/// What is known of a listener that has failed to answer.
pub struct Vigil {
    wanted_at: Instant,
    /// When it may last have been alive.
    alive_at: Instant,
    signs: Option<u64>,
    is_lost: bool,
}

impl<W: World> Holder<W> {
    /// The first call for a listener begins to watch it.
    pub(super) fn is_lost(&self, listener: SocketAddr) -> bool {
        let (mut state, now) = (self.lock(), Instant::now());
        let new = Vigil { wanted_at: now, alive_at: now, signs: None, is_lost: false };
        let vigil = state.vigils.entry(listener).or_insert(new);
        vigil.wanted_at = now;
        vigil.is_lost
    }

    /// The blocks of which a listener has itself said that it has nothing, and will hear nothing.
    pub(super) async fn alibi(&self, station: Station, listener: SocketAddr) -> Option<Range<Block>> {
        timeout(SILENCE, self.world.last_sign(listener)).await.ok()?.ok()?.silences.remove(&station)
    }

    pub(super) async fn keep_vigil(&self) {
        loop {
            self.lock().vigils.retain(|_, vigil| vigil.wanted_at.elapsed() < FORGET_AFTER);
            let listeners = Vec::from_iter(self.lock().vigils.keys().copied());
            join(join_all(listeners.into_iter().map(|it| self.look_for_life(it))), sleep(LOOK_EVERY)).await;
        }
    }

    async fn look_for_life(&self, listener: SocketAddr) {
        let began = Instant::now();
        let (sign, is_refused) = join(self.world.last_sign(listener), self.is_refused(listener)).await;
        let mut state = self.lock();
        let was_held_up = state.was_held_up_since(began);
        let Some(vigil) = state.vigils.get_mut(&listener) else { return };
        // While the log is down, nobody can leave a sign.
        let may_have_signed = sign.map_or(true, |sign| vigil.signs.replace(sign.count) != Some(sign.count));
        if !is_refused || may_have_signed {
            (vigil.alive_at, vigil.is_lost) = (Instant::now(), false);
        } else if began >= vigil.alive_at + LOST_AFTER && !was_held_up {
            vigil.is_lost = true;
        }
    }

    async fn is_refused(&self, listener: SocketAddr) -> bool {
        let Ok(Err(error)) = timeout(2 * LOOK_EVERY, self.world.call(listener, Request::Hello)).await else {
            return false;
        };
        error.downcast_ref().map(io::Error::kind) == Some(ConnectionRefused)
    }

    pub(super) async fn show_life(&self) {
        loop {
            let silences = {
                let state = self.lock();
                let is_unasked = |shelf: &super::Shelf| {
                    (shelf.over.is_some() || !shelf.history.is_empty())
                        && shelf.asked_at.unwrap_or(self.started).elapsed() > UNASKED_AFTER
                };
                let listens = |station| {
                    state.plan.listeners.get(station).is_some_and(|all| all.contains(&self.me.address))
                };
                let shelves = || state.shelves.iter().filter(|(station, _)| listens(*station));
                // A time that is ahead of the date may be taken back, and its frames then heard after all.
                let over = |shelf: &super::Shelf| shelf.over.unwrap_or(0).min(self.world.date());
                let silence = |shelf: &super::Shelf| shelf.heard_before(shelf.heard())..over(shelf);
                let silences = || shelves().map(|(&station, shelf)| (station, silence(shelf))).collect();
                shelves().any(|(_, shelf)| is_unasked(shelf)).then(silences)
            };
            // The log's troubles are told by those who need it for more.
            let sign = OptionFuture::from(silences.map(|silences| self.world.sign(silences)));
            join(sign, sleep(LOOK_EVERY)).await;
        }
    }
}

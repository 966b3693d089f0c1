//! Telling a listener that is cut off, paused or restarting from one that is lost.
//!
//! One that no owner asks leaves signs in the log. The machine of one that is paused or starting takes connections.

use std::net::SocketAddr;
use std::time::Duration;

use futures_util::future::{join, join_all};
use tokio::time::{Instant, sleep, timeout};

use super::Holder;
use crate::{Request, World};

/// A listener is lost once it has shown no life for this long.
pub const LOST_AFTER: Duration = Duration::from_secs(4);
const LOOK_EVERY: Duration = Duration::from_millis(500);
const KNOCK_PATIENCE: Duration = Duration::from_millis(400);
/// An owner that is at work asks more often than this.
const UNASKED_AFTER: Duration = Duration::from_millis(1500);
const FORGET_AFTER: Duration = Duration::from_secs(30);

/// What is known of a listener that has failed to answer.
pub struct Vigil {
    wanted_at: Instant,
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

    pub(super) async fn keep_vigil(&self) {
        loop {
            self.lock().vigils.retain(|_, vigil| vigil.wanted_at.elapsed() < FORGET_AFTER);
            let listeners = Vec::from_iter(self.lock().vigils.keys().copied());
            join(join_all(listeners.into_iter().map(|it| self.look_for_life(it))), sleep(LOOK_EVERY)).await;
        }
    }

    async fn look_for_life(&self, listener: SocketAddr) {
        let began = Instant::now();
        let (signs, is_there) = join(self.world.signs(listener), self.knock(listener)).await;
        let mut state = self.lock();
        let was_held_up = state.was_held_up_since(began);
        let Some(vigil) = state.vigils.get_mut(&listener) else { return };
        // While the log is down, nobody can leave a sign.
        let may_have_signed =
            signs.map_or(true, |signs| vigil.signs.replace(signs).is_none_or(|known| known != signs));
        if is_there || may_have_signed {
            (vigil.alive_at, vigil.is_lost) = (Instant::now(), false);
        } else if began >= vigil.alive_at + LOST_AFTER && !was_held_up {
            vigil.is_lost = true;
        }
    }

    /// Whether a holder's process is there, even if it doesn't run.
    async fn knock(&self, listener: SocketAddr) -> bool {
        match timeout(KNOCK_PATIENCE, self.world.call(listener, Request::Hello)).await {
            Ok(reply) => reply.is_ok(),
            Err(_) => timeout(KNOCK_PATIENCE, self.world.takes_connections(listener)).await == Ok(true),
        }
    }

    pub(super) async fn show_life(&self) {
        loop {
            let is_unasked = {
                let state = self.lock();
                let is_unasked = |shelf: &super::Shelf| {
                    (shelf.over.is_some() || !shelf.history.is_empty())
                        && shelf.asked_at.unwrap_or(self.started).elapsed() > UNASKED_AFTER
                };
                let listens = |station| {
                    state.plan.listeners.get(station).is_some_and(|all| all.contains(&self.me.address))
                };
                state.shelves.iter().any(|(station, shelf)| is_unasked(shelf) && listens(station))
            };
            // The log's troubles are told by those who need it for more.
            let sign = async { _ = is_unasked && self.world.sign().await.is_ok() };
            join(sign, sleep(LOOK_EVERY)).await;
        }
    }
}

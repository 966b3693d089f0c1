//! How this machine's own link is doing. A machine whose link is full finds all others slow, so it looks here before it
//! blames one, or asks to be a holder again.
//!
//! The design is explained in `journal/decisions/holders-settle.md`.

use std::net::SocketAddr;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout};

use super::owner::{DEAF, SLOW};
use super::{Holder, State};
use crate::world::{PATIENCE, SILENCE};
use crate::{BLOCK_TIME, Request, Station, World};

/// Loss of up to this share is mended by the owner, at less cost than a stand-in.
const ORDINARY_LOSS: f32 = 0.3;
/// So many machines are greeted, since some may be slow or silent themselves.
const PEERS: usize = 3;
/// A listener comes back only when it is this far within the bounds at which it is replaced.
const MARGIN: f32 = 0.8;
const LOOK_EVERY: Duration = Duration::from_secs(2);

/// The share of frames that a listener may miss, beside others that miss these. Loss that they share is not of its link.
pub fn tolerable_loss(others: impl IntoIterator<Item = f32>) -> f32 {
    others.into_iter().reduce(f32::min).map_or(ORDINARY_LOSS, |least| ORDINARY_LOSS.max(2.0 * least))
}

/// Whether an answer that took this long has waited in a queue, while others take the `usual` time.
pub fn is_queued(took: Duration, usual: Duration) -> bool {
    took > 2 * BLOCK_TIME + 3 * usual
}

impl State {
    /// The share of recent frames that its listener has missed, over all its antennas.
    pub fn loss(&self) -> f32 {
        let heard = || self.mapped_shelves().filter(|shelf| shelf.over.is_some());
        heard().map(|shelf| shelf.loss).sum::<f32>() / heard().count().max(1) as f32
    }
}

impl<W: World> Holder<W> {
    /// How long the quickest of a few others takes to answer a greeting, if any does. All its stations share one look.
    pub(super) async fn round_trip(&self) -> Option<Duration> {
        let mut known = self.round_trip.lock().await;
        if known.is_none_or(|(at, _)| at.elapsed() > PATIENCE) {
            let mut peers = {
                let state = self.lock();
                let is_peer = |it: &SocketAddr| *it != self.me.address && !state.silent.contains_key(it);
                Vec::from_iter(state.plan.machines.iter().copied().filter(is_peer))
            };
            // Neighbours in the map may fail together.
            let (turn, step) = (self.me.process as usize % peers.len().max(1), peers.len() / PEERS);
            peers.rotate_left(turn);
            let peers = peers.into_iter().step_by(step.max(1)).take(2 * PEERS);
            let greetings = FuturesUnordered::from_iter(peers.map(|it| self.world.call(it, Request::Hello)));
            let (asked, answer) = (Instant::now(), greetings.any(|it| std::future::ready(it.is_ok())));
            let time = timeout(SILENCE, answer).await.is_ok_and(|it| it).then(|| asked.elapsed());
            // Answers that were sent before a spell ended are still late.
            let before = known.filter(|(at, _)| at.elapsed() < 2 * SILENCE).and_then(|(_, time)| time);
            *known = Some((Instant::now(), time.map(|it| it.max(before.unwrap_or_default() / 2))));
        }
        known.and_then(|(_, time)| time)
    }

    /// While it is slow, deaf, starved or full, it would only hold these `listeners` up again.
    pub(super) async fn await_health(&self, station: Station, listeners: &[SocketAddr]) {
        let is_well = |state: &mut State| {
            let shelf = state.shelf(station);
            shelf.wanted = 0;
            let is_quick = shelf.lacking < MARGIN * DEAF && state.space.write_time() < SLOW / 2;
            (is_quick && !state.is_starved() && state.space.has_room(self.world.capacity())).then_some(())
        };
        loop {
            if self.wait(station, LOOK_EVERY, is_well).await.is_none() {
                continue;
            }
            let greet = async |&listener: &SocketAddr| {
                let asked = Instant::now();
                self.greet(listener).await.map(|hello| (hello.loss, asked.elapsed()))
            };
            let others = Vec::from_iter(join_all(listeners.iter().map(greet)).await.into_iter().flatten());
            let hears_well = self.lock().loss() < MARGIN * tolerable_loss(others.iter().map(|it| it.0));
            let is_near = others.iter().any(|it| it.1 < SLOW / 2);
            // If others answer and they do not, it may have to take their place.
            if hears_well && is_near
                || others.is_empty() && self.round_trip().await.is_some_and(|it| it < SLOW / 2)
            {
                return;
            }
            sleep(LOOK_EVERY).await;
        }
    }
}

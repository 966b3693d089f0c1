//! What a machine does for one station: own it, watch its owner, or ask to be taken back.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use kahn_retry::Backoff;
use tokio::time::{Instant, sleep, timeout};

use super::health::is_queued;
use super::owner::{Ending, Owner};
use super::{Holder, State, WINDOW};
use crate::epoch::next_doubt;
use crate::message::Term;
use crate::world::{PATIENCE, SILENCE};
use crate::{Epoch, Notice, Reply, Request, Station, World};

/// Holders try a change one after another, since racing only wastes work.
const TURN: Duration = Duration::from_millis(150);
/// A listener that was left out waits this long to come back, and twice as long each further time.
const FIRST_EXILE: Duration = Duration::from_secs(2);
const LONGEST_EXILE: Duration = Duration::from_secs(300);
/// An owner is too slow if, in this time, it releases some blocks but under [`SLOWEST_PACE`] of those that are heard.
const OWNERS_TRIAL: Duration = Duration::from_secs(10);
const SLOWEST_PACE: f64 = 0.8;
const IDLE: Duration = Duration::from_secs(3600);
pub const LOOK_AT_HISTORY_EVERY: Duration = Duration::from_secs(2);

impl<W: World> Holder<W> {
    pub(super) async fn serve(&self, station: Station) {
        let (mut exile, mut returned_at) = (Backoff::new(FIRST_EXILE, LONGEST_EXILE), Instant::now());
        let mut backoff = Backoff::default();
        loop {
            let named_in = self.lock().shelf(station).named_in;
            let history = match self.read_history(station).await {
                Ok(history) => history,
                Err(error) => {
                    self.world.notice(station, Notice::Stalled(format!("{error:#}")));
                    sleep(backoff.pause()).await;
                    continue;
                }
            };
            let listeners = self.lock().plan.listeners.get(&station).cloned();
            let is_outdated = |state: &mut State| {
                let is_unknown = |epoch| !history.iter().any(|known| known.id == epoch);
                let named_now = state.shelf(station).named_in;
                let is_dropped = state.plan.listeners.contains_key(&station) != listeners.is_some();
                (named_now != named_in && named_now.is_some_and(is_unknown) || is_dropped).then_some(())
            };
            // Unoptimized code has many copies of a future on its stack, and these are large.
            let play = Box::pin(async {
                let last = history.last();
                match last.zip(last.and_then(|last| last.holders.iter().position(|&it| it == self.me))) {
                    _ if listeners.is_none() => std::future::pending().await,
                    Some((epoch, rank)) => tokio::select! {
                        biased;
                        suspect = self.hold(station, epoch, rank) => suspect,
                        () = self.tend_history(station, rank) => unreachable!("it never returns"),
                    },
                    None => {
                        let was_left_out = history.iter().flat_map(|it| it.holders).any(|it| it == self.me)
                            || self.lock().shelf(station).has_left_itself_out;
                        if was_left_out || last.is_some() && self.lock().is_starved() {
                            if returned_at.elapsed() > LONGEST_EXILE {
                                exile.reset();
                            }
                            sleep(exile.pause()).await;
                            let holders = last.into_iter().flat_map(Epoch::addresses);
                            let others = Vec::from_iter(
                                holders.filter(|it| listeners.iter().any(|all| all.contains(it))),
                            );
                            // Without another listener, nothing is released until it is back.
                            if !others.is_empty()
                                && listeners.iter().any(|all| all.contains(&self.me.address))
                            {
                                _ = timeout(LONGEST_EXILE, self.await_health(station, &others)).await;
                            }
                            returned_at = Instant::now();
                        }
                        self.await_turn(station, last).await;
                        None
                    }
                }
            });
            let work = Box::pin(async {
                let suspect = play.await;
                self.resign(station);
                if let Err(error) = self.change(station, history.last(), suspect).await {
                    self.world.notice(station, Notice::Stalled(format!("{error:#}")));
                    sleep(backoff.pause()).await;
                } else {
                    backoff.reset();
                }
            });
            tokio::select! {
            biased;
            () = async { while self.wait(station, IDLE, is_outdated).await.is_none() {} } => self.resign(station),
            () = work => {}
            }
        }
    }

    /// An owner that has stopped must never start again in the same epoch, since it has forgotten its decisions.
    fn resign(&self, station: Station) {
        self.change_shelf(station, |shelf| {
            (shelf.current_in, shelf.why) = (None, None);
            shelf.fenced.extend(shelf.owned.take());
        });
    }

    /// Returns when this machine, which is not in the last epoch, should make a change.
    async fn await_turn(&self, station: Station, last: Option<&Epoch>) {
        let here = self.me.address;
        let rank = |state: &mut State| {
            let listens = state.plan.listeners.get(&station)?.iter().position(|&listener| listener == here);
            let has_restarted = last.is_some_and(|last| last.addresses().contains(&here));
            let has_work = last.is_some() || state.borrowed_time.or(state.shelf(station).over).is_some();
            listens
                .or(has_restarted.then_some(3))
                .filter(|_| has_work && state.space.is_fit(self.world.capacity()))
        };
        loop {
            if let Some(rank) = self.wait(station, SILENCE, rank).await {
                return sleep(TURN * rank as u32).await;
            }
        }
    }

    /// Returns when the epoch needs a change, with the holder that is to blame.
    async fn hold(&self, station: Station, epoch: &Epoch, rank: usize) -> Option<SocketAddr> {
        let is_fenced = self.change_shelf(station, |shelf| {
            shelf.owned = (rank == 0).then_some(epoch.id);
            shelf.named_in = Some(epoch.id);
            shelf.fenced.contains(&epoch.id)
        });
        let ending = match rank {
            _ if is_fenced => Ending::Elsewhere,
            0 => {
                let Err(ending) = Owner { holder: self, station, epoch, until: None }.run().await;
                ending
            }
            _ => self.watch(station, epoch).await,
        };
        let (turn, suspect) = match ending {
            Ending::Elsewhere => (rank + 2, None),
            Ending::Change(suspect) => (rank.saturating_sub(1), suspect),
        };
        sleep(TURN * turn as u32).await;
        suspect
    }

    async fn watch(&self, station: Station, epoch: &Epoch) -> Ending {
        let (owner, mut seen_at) = (epoch.holders[0], Instant::now());
        let term = Term { epoch: epoch.id, process: owner.process };
        let progress = || {
            let mut state = self.lock();
            (
                Instant::now(),
                state.shelf(station).over,
                state.shelf(station).released_in(epoch.id).max(epoch.first_sealed),
            )
        };
        let (mut trial, mut queued_since) = (progress(), None);
        loop {
            if trial.0.elapsed() >= OWNERS_TRIAL {
                let (_, was_over, was_released) = std::mem::replace(&mut trial, progress());
                let (heard, released) = (
                    trial.1.zip(was_over).map_or(0, |(now, was)| now.saturating_sub(was)),
                    trial.2 - was_released,
                );
                // One that releases nothing is silent, or waits for room on a disk.
                let was_behind = was_over > Some(was_released + 2 * WINDOW);
                let is_slow = was_behind && released > 0 && (released as f64) < SLOWEST_PACE * heard as f64;
                if is_slow {
                    return Ending::Change(Some(owner.address));
                }
            }
            // As the next owner, it would otherwise wait for these all over again.
            epoch.absent.iter().for_each(|&listener| _ = self.is_lost(listener));
            let (asked, reply) =
                (Instant::now(), self.ask(owner.address, Request::Watch { station, term }).await);
            let (delay, (_, over, released)) = (asked.elapsed().saturating_sub(PATIENCE), progress());
            let is_late =
                reply.is_ok() && is_queued(delay, Duration::ZERO) && over > Some(released + 2 * WINDOW);
            if !is_late {
                queued_since = None;
            } else if self.round_trip().await.is_none_or(|usual| !is_queued(delay, usual)) {
                // All are slow, or this one is, and it could do no better.
                (trial, queued_since) = (progress(), None);
            } else if queued_since.get_or_insert_with(Instant::now).elapsed() > 2 * PATIENCE {
                return Ending::Change(Some(owner.address));
            }
            if self.lock().was_held_up_since(seen_at) && reply.is_ok() {
                seen_at = Instant::now();
            }
            let is_silent = seen_at.elapsed() >= SILENCE || reply.is_err() && self.is_silent(owner.address);
            match reply {
                Ok(Reply::Done) => seen_at = Instant::now(),
                // It waits for a listener, and is not slow.
                Ok(Reply::Why(_)) => (seen_at, trial) = (Instant::now(), progress()),
                Ok(Reply::NotYet) if !is_silent => {}
                Ok(Reply::Fenced) => return Ending::Elsewhere,
                _ => return Ending::Change(is_silent.then_some(owner.address)),
            }
        }
    }

    /// Copies and settles the past, and starts over whenever the log is amended.
    async fn tend_history(&self, station: Station, rank: usize) {
        loop {
            let history = self.lock().shelf(station).history.clone();
            let is_amended =
                |state: &mut State| (!Arc::ptr_eq(&state.shelf(station).history, &history)).then_some(());
            let await_amendment = async {
                while self.wait(station, LOOK_AT_HISTORY_EVERY, is_amended).await.is_none() {
                    let keep = self.lock().plan.kept.first();
                    // The news of its end may be lost.
                    if next_doubt(&history, keep).is_some() {
                        _ = self.read_history(station).await;
                    }
                }
            };
            tokio::select! {
                biased;
                () = await_amendment => {}
                () = self.copy_history(station, &history) => {}
                () = self.settle(station, &history), if rank == 0 => {}
            }
        }
    }
}

//! Putting many workers' small objects in the store as one, since a call costs the store more than its bytes.
//!
//! A worker offers its bytes to the *gatherer* that its request names, and is told where they went. A large object goes to a
//! bucket from its own worker, but in a turn that the gatherer gives, and the gatherer confirms it. So only a few processes
//! look at the store's marks.
//!
//! Nothing depends on a gatherer. If it fails, or has lost the store, the worker asks a second one, and then does all that
//! itself. Output that is late also goes to the second, but only if that gets its own puts done much sooner. So a slow machine
//! costs one more call, and a slow store none.
//!
//! The design is explained in `journal/decisions/store-calls.md` and `urgent-output-first.md`.

mod gatherer;
mod offers;
mod pace;
mod recent;
#[cfg(test)]
mod tests;
mod turns;

use std::future::pending;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use kahn_core::io::{CHECKPOINT_PATIENCE, Gathering, LARGEST_GATHERED, Stored};
use kahn_protocol::budget::Budget;
use kahn_protocol::control::Gatherers;
use kahn_protocol::ledger::WorkerId;
use kahn_protocol::plan::Contact;
use kahn_protocol::time::Time;
use kahn_store::{ReadBack, Store, Urgency};
use kahn_transport::Streams;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};

pub(crate) use self::gatherer::Gatherer;
use self::offers::Offers;
pub(crate) use self::recent::fetch as fetch_recent;

/// What a gatherer is asked. It is answered by an [`Answer`] in a `Some`, and until then by a `None` now and then while
/// waiting makes sense.
#[derive(Clone, Serialize, Deserialize)]
enum Ask {
    /// The bytes follow.
    Gather(Offer),
    /// For a large put. It lasts until the next question on this connection, or its end. See [`Gathering::patience`].
    Turn(Duration),
    /// See [`Store::confirm_put`].
    Confirm(String),
    /// How long its puts take now.
    Pace,
    /// For these bytes of an object that it has just put.
    Recent(String, Range<u64>),
}

#[derive(Clone, Serialize, Deserialize)]
enum Outcome {
    Done,
    Stored(Stored),
    Pace(Duration),
    Bytes(Bytes),
}

#[derive(Clone, Serialize, Deserialize)]
struct Offer {
    /// The whole object is named after the first offer in it.
    name: String,
    group: String,
    window: Duration,
    is_read_back: bool,
    length: u32,
}

/// A gatherer that gives no sign is awaited for this long at least.
const LEAST_WAIT: Duration = Duration::from_secs(1);
/// Output is not late before this has passed, after its window.
const LEAST_LATENESS: Duration = Duration::from_millis(250);

type Answer = Result<Outcome, String>;

/// A worker's way to put an object under a name of the store's choosing.
pub(crate) struct Puts {
    id: WorkerId,
    store: Store,
    pub gatherer: Arc<Gatherer>,
    offers: Offers,
}

impl Puts {
    pub fn new(id: WorkerId, store: Store, budget: Arc<Budget>, streams: Arc<Streams>) -> Self {
        let (gatherer, offers) = (Gatherer::new(store.clone(), budget), Offers::new(streams));
        Self { id, store, gatherer, offers }
    }

    pub async fn put(
        &self,
        name: String,
        chunks: Vec<Bytes>,
        is_read_back: bool,
        gathering: Option<Gathering>,
    ) -> Result<Stored> {
        let alone = Box::pin(put_alone(&self.store, &name, chunks.clone(), is_read_back));
        let Some(Gathering { by, group, window, patience }) = gathering else { return alone.await };
        let length = chunks.iter().map(Bytes::len).sum::<usize>() as u64;
        if length > LARGEST_GATHERED {
            let urgency = if patience == 0 { Urgency::Urgent } else { Urgency::Patient };
            let put = self.store.put_unique_unconfirmed(&name, chunks, read_back(is_read_back), urgency);
            let (object, queued) = self.put_in_turn(by, patience, Box::pin(put)).await?;
            return Ok(Stored { object, start: 0, object_bytes: length, overtaken: None, queued });
        }
        let window = Duration::from_nanos(window);
        let offer = Offer { name: name.clone(), group, window, is_read_back, length: length as u32 };
        match Box::pin(self.gather(by, offer, chunks.clone(), patience == 0)).await {
            Some(stored) => Ok(stored),
            None => alone.await.inspect(|stored| self.gatherer.keep(stored, &chunks, is_read_back)),
        }
    }

    fn sound(&self, by: Gatherers) -> impl Iterator<Item = Contact> {
        [by.first].into_iter().chain(by.second).filter(|it| !self.offers.is_suspect(it.id))
    }

    /// Has the first gatherer put the bytes, or the second if that is sooner.
    async fn gather(
        &self,
        by: Gatherers,
        offer: Offer,
        chunks: Vec<Bytes>,
        is_urgent: bool,
    ) -> Option<Stored> {
        let (mut sound, put_at) = (self.sound(by), Instant::now() + offer.window);
        let (first, second) = (sound.next()?, sound.next());
        let mut usual = pin!(self.offer(first, offer.clone(), chunks.clone()));
        let Some(second) = second else { return usual.await };
        let other = pin!(async {
            let stored = self.offer(second, offer.clone(), chunks.clone()).await?;
            Some(Stored { overtaken: Some(first.id), ..stored })
        });
        tokio::select! { biased;
            stored = &mut usual => return if stored.is_some() { stored } else { other.await },
            () = self.until_quicker(second, put_at), if is_urgent => kahn_store::count_repeat(offer.length as usize),
        }
        tokio::select! { biased;
            Some(stored) = usual => Some(stored),
            Some(stored) = other => Some(stored),
            else => None,
        }
    }

    /// Returns once this gatherer could have made two puts since `start`.
    async fn until_quicker(&self, gatherer: Contact, start: Instant) {
        let mut due = start + LEAST_LATENESS;
        loop {
            sleep_until(due).await;
            let pace = if gatherer.id == self.id {
                self.gatherer.pace()
            } else if let Some(Outcome::Pace(pace)) = self.offers.ask(gatherer, None, Ask::Pace, vec![]).await
            {
                pace
            } else {
                return pending().await;
            };
            due = start + 2 * pace;
            if due <= Instant::now() {
                return;
            }
        }
    }

    async fn offer(&self, to: Contact, offer: Offer, chunks: Vec<Bytes>) -> Option<Stored> {
        let outcome = if to.id == self.id {
            self.gatherer.add(offer, chunks, None).1.await.ok()
        } else {
            self.offers.ask(to, None, Ask::Gather(offer), chunks).await
        };
        if let Outcome::Stored(stored) = outcome? { Some(stored) } else { None }
    }

    /// Puts an object under this very name.
    pub async fn put_named(&self, name: String, chunks: Vec<Bytes>, by: Option<Gatherers>) -> Result<()> {
        let Some(by) = by else { return Ok(self.store.put(&name, chunks).await?) };
        let put = async {
            self.store.put_unconfirmed(&name, chunks, Urgency::Patient).await.map(|()| name.clone())
        };
        self.put_in_turn(by, CHECKPOINT_PATIENCE, Box::pin(put)).await.map(drop)
    }

    /// Makes a put that gives its object's name, and has that confirmed. Also returns how long it waited for its turn.
    /// Another machine may see a directory's files late.
    async fn put_in_turn(
        &self,
        by: Gatherers,
        patience: Time,
        put: impl Future<Output = kahn_store::Result<String>>,
    ) -> Result<(String, Time)> {
        let (patience, start) = (Duration::from_nanos(patience), Instant::now());
        let put = async {
            let queued = start.elapsed().as_nanos() as Time;
            put.await.map(|object| (object, queued))
        };
        let (done, is_confirmed) = match self.sound(by).next().filter(|_| self.store.is_bucket()) {
            None => (put.await?, false),
            Some(by) if by.id == self.id => {
                let (turn, done) = (self.gatherer.turns.take(patience).await, put.await?);
                turn.finish();
                (done, false)
            }
            Some(by) => {
                let (turn, done) = (self.offers.take_turn(by, patience).await, put.await?);
                let confirmed = self.offers.ask(by, turn, Ask::Confirm(done.0.clone()), vec![]).await;
                (done, confirmed.is_some())
            }
        };
        if !is_confirmed {
            Box::pin(self.gatherer.confirm(&done.0)).await?;
        }
        Ok(done)
    }
}

fn read_back(is_read_back: bool) -> ReadBack {
    if is_read_back { ReadBack::Soon } else { ReadBack::Later }
}

async fn put_alone(store: &Store, name: &str, chunks: Vec<Bytes>, is_read_back: bool) -> Result<Stored> {
    let read_back = read_back(is_read_back);
    let object_bytes = chunks.iter().map(|chunk| chunk.len() as u64).sum();
    let object = store.put_unique(name, chunks, read_back).await?;
    Ok(Stored { object, start: 0, object_bytes, overtaken: None, queued: 0 })
}

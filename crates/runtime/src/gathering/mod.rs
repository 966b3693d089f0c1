//! Putting many workers' small objects in the store as one, since a call costs the store more than its bytes.
//!
//! A worker offers its bytes to the *gatherer* that its request names, and is told where they went. A large object goes to a
//! bucket from its own worker, but in a turn that the gatherer gives, and the gatherer confirms it. So only a few processes
//! look at the store's marks.
//!
//! Nothing depends on the gatherer: if it fails, or has lost the store, the worker does all that itself. A slow store is
//! no reason to leave it, since the workers' own calls would be many more.
//!
//! The design is explained in `journal/decisions/store-calls.md`.

mod gatherer;
mod offers;
#[cfg(test)]
mod tests;
mod turns;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use kahn_core::io::{Gathering, LARGEST_GATHERED, Stored};
use kahn_protocol::budget::Budget;
use kahn_protocol::ledger::WorkerId;
use kahn_protocol::plan::Contact;
use kahn_store::{ReadBack, Store};
use kahn_transport::Streams;
use serde::{Deserialize, Serialize};

pub(crate) use self::gatherer::Gatherer;
use self::offers::Offers;

/// What a gatherer is asked. It is answered by an [`Answer`] in a `Some`, and until then by a `None` now and then while
/// waiting makes sense.
#[derive(Serialize, Deserialize)]
enum Ask {
    /// The bytes follow.
    Gather(Offer),
    /// For a large put. It lasts until the next question on this connection, or its end.
    Turn,
    /// See [`Store::confirm_put`].
    Confirm(String),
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

/// An offer is not late before this. It leaves the gatherer time to overtake its own slow put.
const LEAST_WAIT: Duration = Duration::from_secs(1);

/// Only bytes that are gathered have a place.
type Answer = Result<Option<Stored>, String>;

/// A worker's way to put an object under a name of the store's choosing.
pub(crate) struct Puts {
    id: WorkerId,
    store: Store,
    pub gatherer: Arc<Gatherer>,
    offers: Offers,
}

impl Puts {
    pub fn new(id: WorkerId, store: Store, budget: Arc<Budget>, streams: Arc<Streams>) -> Self {
        let (gatherer, offers) = (Gatherer::new(store.clone(), budget), Offers::new(store.clone(), streams));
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
        let Some(Gathering { by, group, window }) = gathering else { return alone.await };
        let length = chunks.iter().map(Bytes::len).sum::<usize>() as u64;
        if length > LARGEST_GATHERED {
            let put = self.store.put_unique_unconfirmed(&name, chunks, read_back(is_read_back));
            return Ok(Stored {
                object: self.put_in_turn(by, Box::pin(put)).await?,
                start: 0,
                object_bytes: length,
            });
        }
        let window = Duration::from_nanos(window);
        let offer = Offer { name: name.clone(), group, window, is_read_back, length: length as u32 };
        if by.id != self.id {
            return self.offers.make(by, offer, chunks, alone).await;
        }
        match self.gatherer.add(offer, chunks, None).1.await {
            Ok(Some(stored)) => Ok(stored),
            _ => alone.await,
        }
    }

    /// Puts an object under this very name.
    pub async fn put_named(&self, name: String, chunks: Vec<Bytes>, gatherer: Option<Contact>) -> Result<()> {
        let Some(by) = gatherer else { return Ok(self.store.put(&name, chunks).await?) };
        let put = async { self.store.put_unconfirmed(&name, chunks).await.map(|()| name.clone()) };
        self.put_in_turn(by, Box::pin(put)).await.map(drop)
    }

    /// Makes a put that gives its object's name, and has that confirmed. Another machine may see a directory's files late.
    async fn put_in_turn(
        &self,
        by: Contact,
        put: impl Future<Output = kahn_store::Result<String>>,
    ) -> Result<String> {
        let (object, is_confirmed) = if !self.store.is_bucket() {
            (put.await?, false)
        } else if by.id == self.id {
            let (turn, object) = (self.gatherer.turns.take().await, put.await?);
            turn.finish();
            (object, false)
        } else {
            let (turn, object) = (self.offers.ask(by, None, Ask::Turn).await, put.await?);
            let confirmed = self.offers.ask(by, turn, Ask::Confirm(object.clone())).await;
            (object, confirmed.map(|stream| self.offers.keep(by, stream)).is_some())
        };
        if !is_confirmed {
            Box::pin(self.store.confirm_put(&object)).await?;
        }
        Ok(object)
    }
}

fn read_back(is_read_back: bool) -> ReadBack {
    if is_read_back { ReadBack::Soon } else { ReadBack::Later }
}

async fn put_alone(store: &Store, name: &str, chunks: Vec<Bytes>, is_read_back: bool) -> Result<Stored> {
    let read_back = read_back(is_read_back);
    let object_bytes = chunks.iter().map(|chunk| chunk.len() as u64).sum();
    Ok(Stored { object: store.put_unique(name, chunks, read_back).await?, start: 0, object_bytes })
}

//! Putting many workers' small objects in the store as one, since a call costs the store more than its bytes.
//!
//! A worker offers its bytes to the *gatherer* that its request names, and is told where they went. Nothing depends
//! on the gatherer: if it fails, or its put stands still, the worker puts the bytes itself.
//!
//! The design is explained in `journal/decisions/store-calls.md`.

mod gatherer;
mod offers;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use kahn_core::io::{Gathering, Stored};
use kahn_protocol::budget::Budget;
use kahn_protocol::ledger::WorkerId;
use kahn_store::{ReadBack, Store};
use serde::{Deserialize, Serialize};

pub(crate) use self::gatherer::Gatherer;
use self::offers::Offers;

/// What precedes the bytes on a connection to a gatherer. It is answered by an [`Answer`] in a `Some`, and until then
/// by a `None` now and then while the object's bytes move.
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

type Answer = Result<Stored, String>;

/// A worker's way to put an object under a name of the store's choosing.
pub(crate) struct Puts {
    id: WorkerId,
    store: Store,
    pub gatherer: Arc<Gatherer>,
    offers: Offers,
}

impl Puts {
    pub fn new(id: WorkerId, store: Store, budget: Arc<Budget>) -> Self {
        let (gatherer, offers) = (Gatherer::new(store.clone(), budget), Offers::new(store.clone()));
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
        let length = chunks.iter().map(Bytes::len).sum::<usize>() as u32;
        let offer =
            Offer { name: name.clone(), group, window: Duration::from_nanos(window), is_read_back, length };
        if by.id != self.id {
            return self.offers.make(by, offer, chunks, alone).await;
        }
        match self.gatherer.add(offer, chunks, None).1.await {
            Ok(stored) => Ok(stored),
            Err(_) => alone.await,
        }
    }
}

async fn put_alone(store: &Store, name: &str, chunks: Vec<Bytes>, is_read_back: bool) -> Result<Stored> {
    let read_back = if is_read_back { ReadBack::Soon } else { ReadBack::Later };
    let object_bytes = chunks.iter().map(|chunk| chunk.len() as u64).sum();
    Ok(Stored { object: store.put_unique(name, chunks, read_back).await?, start: 0, object_bytes })
}

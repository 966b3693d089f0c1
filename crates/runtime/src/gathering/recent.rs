//! The output that a gatherer has just put, for followers whom the store keeps waiting.
//!
//! A put that a slow server holds up can be made again elsewhere. An object that has been put is on that server, and nowhere else.
//!
//! The design is explained in `journal/decisions/urgent-output-first.md`.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use kahn_core::io::{RECENT_OUTPUT, Stored};
use kahn_protocol::budget::Budget;
use kahn_protocol::plan::Contact;
use kahn_transport::{Credentials, Streams};
use tokio::task::JoinSet;

use super::offers::Offers;
use super::{Ask, Outcome};

/// They take at most this part of the memory for what is on its way to the store.
const STAGING_PARTS: u64 = 4;

#[derive(Clone, Default)]
pub(super) struct Recent(Arc<Mutex<HashMap<String, Bytes>>>);

impl Recent {
    pub fn keep(&self, budget: &Arc<Budget>, Stored { object, object_bytes, .. }: &Stored, chunks: &[Bytes]) {
        let kept: u64 = self.objects().values().map(|bytes| bytes.len() as u64).sum();
        if kept + object_bytes > budget.staging_limit() / STAGING_PARTS || !budget.may_stage() {
            return;
        }
        // A copy, since the chunks may hold more memory than their length.
        let (recent, object, charge) = (self.clone(), object.clone(), budget.stage(*object_bytes));
        self.objects().insert(object.clone(), chunks.concat().into());
        tokio::spawn(async move {
            tokio::time::sleep(Duration::from_nanos(RECENT_OUTPUT)).await;
            drop((recent.objects().remove(&object), charge));
        });
    }

    pub fn get(&self, object: &str, range: Range<u64>) -> Option<Bytes> {
        let bytes = self.objects().get(object)?.clone();
        bytes.get(range.start as usize..range.end as usize).map(|part| bytes.slice_ref(part))
    }

    fn objects(&self) -> MutexGuard<'_, HashMap<String, Bytes>> {
        self.0.lock().expect("no holder panics")
    }
}

/// These bytes, if one of the gatherers still has them.
pub(crate) async fn fetch(
    credentials: Credentials,
    gatherers: Vec<Contact>,
    object: String,
    range: Range<u64>,
) -> Option<Bytes> {
    let offers = Arc::new(Offers::new(Streams::for_client(credentials)));
    let mut answers = JoinSet::from_iter(gatherers.into_iter().map(|gatherer| {
        let (offers, ask) = (offers.clone(), Ask::Recent(object.clone(), range.clone()));
        async move { offers.ask(gatherer, None, ask, vec![]).await }
    }));
    while let Some(answer) = answers.join_next().await {
        if let Ok(Some(Outcome::Bytes(bytes))) = answer {
            return (bytes.len() as u64 == range.end - range.start).then_some(bytes);
        }
    }
    None
}

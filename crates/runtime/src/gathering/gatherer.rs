//! Taking other workers' bytes, and putting those of a group that come close together as one object.

use std::collections::HashMap;
use std::io;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use kahn_core::io::{LARGEST_GATHERED, Stored};
use kahn_protocol::budget::{Budget, Staged};
use kahn_store::{Motion, Store};
use kahn_transport::Stream;
use tokio::io::AsyncReadExt;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use super::{Answer, LEAST_WAIT, Offer, put_alone};
use crate::wire;

pub(crate) struct Gatherer {
    store: Store,
    budget: Arc<Budget>,
    /// By group.
    open: Mutex<HashMap<String, Batch>>,
}

#[derive(Default)]
struct Batch {
    chunks: Vec<Bytes>,
    length: u64,
    charges: Vec<Staged>,
    motion: Motion,
    /// Where each offer's bytes start, and who waits to hear.
    offers: Vec<(u64, oneshot::Sender<Answer>)>,
}

impl Gatherer {
    pub(super) fn new(store: Store, budget: Arc<Budget>) -> Arc<Self> {
        Arc::new(Self { store, budget, open: Mutex::default() })
    }

    /// Answers offers, one at a time, until the connection ends.
    pub async fn serve(self: &Arc<Self>, mut stream: Stream) -> io::Result<()> {
        loop {
            let offer: Offer = wire::read(&mut stream).await?;
            if u64::from(offer.length) > LARGEST_GATHERED || !self.budget.may_stage() {
                return Err(io::Error::other("there is no room for another worker's object"));
            }
            let (charge, mut bytes) =
                (self.budget.stage(offer.length.into()), vec![0; offer.length as usize]);
            stream.read_exact(&mut bytes).await?;
            let (motion, answer) = self.add(offer, vec![bytes.into()], Some(charge));
            let (mut answer, mut told_at) = (pin!(answer), Instant::now());
            let answer = loop {
                if let Ok(answer) = timeout(LEAST_WAIT / 4, &mut answer).await {
                    break answer;
                } else if motion.still_since(told_at) > told_at {
                    told_at = Instant::now();
                    wire::write(&mut stream, &None::<Answer>).await?;
                }
            };
            wire::write(&mut stream, &Some(answer)).await?;
        }
    }

    pub(super) fn add(
        self: &Arc<Self>,
        offer: Offer,
        chunks: Vec<Bytes>,
        charge: Option<Staged>,
    ) -> (Motion, impl Future<Output = Answer> + use<>) {
        let ((sender, answer), mut open) = (oneshot::channel(), self.open());
        let batch = open.entry(offer.group.clone()).or_default();
        batch.offers.push((batch.length, sender));
        batch.length += u64::from(offer.length);
        batch.chunks.extend(chunks);
        batch.charges.extend(charge);
        if batch.offers.len() == 1 {
            tokio::spawn(self.clone().put_after_window(offer));
        }
        (batch.motion.clone(), async { answer.await.unwrap_or_else(|error| Err(error.to_string())) })
    }

    async fn put_after_window(self: Arc<Self>, first: Offer) {
        tokio::time::sleep(first.window).await;
        let batch = self.open().remove(&first.group).expect("only this closes a batch");
        let whole = put_alone(&self.store, &first.name, batch.chunks, first.is_read_back);
        let whole = batch.motion.watch(whole).await.map_err(|error| format!("{error:#}"));
        for (start, sender) in batch.offers {
            _ = sender.send(whole.clone().map(|whole| Stored { start, ..whole }));
        }
    }

    fn open(&self) -> MutexGuard<'_, HashMap<String, Batch>> {
        self.open.lock().expect("no holder panics")
    }
}

//! Offering bytes to another worker's gatherer, and doing without one that fails or is late.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use kahn_core::io::Stored;
use kahn_protocol::ledger::WorkerId;
use kahn_protocol::plan::Contact;
use kahn_retry::{Latency, Suspicion};
use kahn_store::Store;
use kahn_transport::{Resumable, Streams};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::{Answer, Ask, LEAST_WAIT, Offer};
use crate::wire::{self, Greeting};

/// Longer than a put may stand still. A gatherer that failed or was late gets no offer for this long at most.
const GIVE_UP: Duration = Duration::from_secs(60);
const FORGET_AFTER: Duration = Duration::from_secs(300);

pub(super) struct Offers {
    store: Store,
    streams: Arc<Streams>,
    gatherers: Mutex<HashMap<WorkerId, Arc<Remote>>>,
}

/// What is known of one gatherer.
struct Remote(Mutex<Standing>);

struct Standing {
    idle: Vec<Resumable>,
    /// Of its answers, less their windows.
    latency: Latency,
    suspicion: Suspicion<Instant>,
    used_at: Instant,
}

impl Offers {
    pub fn new(store: Store, streams: Arc<Streams>) -> Self {
        Self { store, streams, gatherers: Mutex::default() }
    }

    /// `alone` is begun only if the gatherer fails or is late. Then the first to succeed counts.
    pub async fn make(
        &self,
        to: Contact,
        offer: Offer,
        chunks: Vec<Bytes>,
        alone: impl Future<Output = Result<Stored>>,
    ) -> Result<Stored> {
        let (remote, start) = (self.remote(to.id), Instant::now());
        if remote.standing().suspicion.holds(Instant::now()) {
            return alone.await;
        }
        let limit = offer.window + remote.limit();
        let (signs, answer) = self.begin(to, None, Ask::Gather(offer), chunks);
        let mut gathered = pin!(async {
            let (stream, stored) = answer.await?;
            self.keep(to, stream);
            stored
        });
        match unless_still_for(limit, signs, &mut gathered).await {
            Some(Some(stored)) => Ok(stored),
            Some(None) => alone.await,
            None => {
                remote.standing().suspicion.blame(Instant::now());
                let mut alone = pin!(alone);
                let gathered = tokio::select! {
                    gathered = gathered => gathered,
                    stored = self.store.repeat_put(start, &mut alone) => return stored,
                };
                if let Some(stored) = gathered { Ok(stored) } else { alone.await }
            }
        }
    }

    /// Asks something that needs no bytes, and returns the connection if the gatherer has agreed.
    pub async fn ask(&self, to: Contact, stream: Option<Resumable>, ask: Ask) -> Option<Resumable> {
        let remote = self.remote(to.id);
        if remote.standing().suspicion.holds(Instant::now()) {
            return None;
        }
        let (signs, answer) = self.begin(to, stream, ask, vec![]);
        let answer = unless_still_for(remote.limit(), signs, answer).await;
        if answer.is_none() {
            remote.standing().suspicion.blame(Instant::now());
        }
        answer?.map(|(stream, _)| stream)
    }

    /// Keeps a connection for a later question.
    pub fn keep(&self, to: Contact, stream: Resumable) {
        self.remote(to.id).standing().idle.push(stream);
    }

    /// Returns the gatherer's signs that waiting makes sense, and its answer.
    fn begin(
        &self,
        to: Contact,
        stream: Option<Resumable>,
        ask: Ask,
        chunks: Vec<Bytes>,
    ) -> (watch::Receiver<()>, impl Future<Output = Option<(Resumable, Option<Stored>)>> + use<>) {
        let (remote, (moves, signs)) = (self.remote(to.id), watch::channel(()));
        let stream = stream.or_else(|| remote.standing().idle.pop());
        // It outlives its caller, since its outcome tells whether the gatherer is back.
        let answer = tokio::spawn(remote.ask(to, self.streams.clone(), stream, ask, chunks, moves));
        (signs, async { answer.await.ok().flatten() })
    }

    fn remote(&self, id: WorkerId) -> Arc<Remote> {
        let (mut gatherers, now) = (self.gatherers.lock().expect("no holder panics"), Instant::now());
        gatherers.retain(|_, remote| now < remote.standing().used_at + FORGET_AFTER);
        let remote = gatherers.entry(id).or_insert_with(|| {
            let (latency, suspicion) = (Latency::around(LEAST_WAIT / 2), Suspicion::new(GIVE_UP));
            Arc::new(Remote(Mutex::new(Standing { idle: vec![], latency, suspicion, used_at: now })))
        });
        remote.standing().used_at = now;
        remote.clone()
    }
}

/// A timeout that starts anew with each sign of motion.
async fn unless_still_for<T>(
    limit: Duration,
    mut signs: watch::Receiver<()>,
    call: impl Future<Output = T>,
) -> Option<T> {
    let mut call = pin!(call);
    loop {
        tokio::select! { biased;
            outcome = &mut call => return Some(outcome),
            Ok(()) = signs.changed() => {}
            () = sleep(limit) => return None,
        }
    }
}

impl Remote {
    /// How long it may give no sign.
    fn limit(&self) -> Duration {
        self.standing().latency.second_try_after().max(LEAST_WAIT)
    }

    async fn ask(
        self: Arc<Self>,
        to: Contact,
        streams: Arc<Streams>,
        stream: Option<Resumable>,
        ask: Ask,
        chunks: Vec<Bytes>,
        moves: watch::Sender<()>,
    ) -> Option<(Resumable, Option<Stored>)> {
        let asked_at = Instant::now();
        let exchange = async {
            let mut stream = match stream {
                Some(stream) => stream,
                None => wire::open(&streams, to, |from, end| Greeting::Offers { from, end }).await?,
            };
            let mut frame = vec![];
            wire::encode(&mut frame, &ask);
            // One write, as packets cost more than a copy.
            chunks.into_iter().for_each(|chunk| frame.extend_from_slice(&chunk));
            stream.push(std::mem::take(&mut frame));
            loop {
                match wire::read::<Option<Answer>>(&mut stream).await? {
                    Some(answer) => return Ok((stream, answer.map_err(anyhow::Error::msg)?)),
                    None => moves.send_replace(()),
                }
            }
        };
        let outcome = unless_still_for(GIVE_UP, moves.subscribe(), exchange).await;
        let outcome = outcome.unwrap_or_else(|| Err(anyhow::anyhow!("no answer")));
        let (mut standing, now) = (self.standing(), Instant::now());
        match outcome {
            Ok(answer) => {
                if let Ask::Gather(offer) = ask {
                    standing.latency.note((now - asked_at).saturating_sub(offer.window));
                }
                standing.suspicion.clear();
                Some(answer)
            }
            Err(error) => {
                tracing::debug!("worker {} gathers no objects: {error:#}", to.address);
                standing.idle.clear();
                standing.suspicion.blame(now);
                None
            }
        }
    }

    fn standing(&self) -> MutexGuard<'_, Standing> {
        self.0.lock().expect("no holder panics")
    }
}

//! Asking another worker's gatherer, and noticing when it has failed or fallen silent.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use kahn_protocol::ledger::WorkerId;
use kahn_protocol::plan::Contact;
use kahn_retry::{Latency, Suspicion};
use kahn_transport::{Resumable, Streams};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::{Answer, Ask, LEAST_WAIT, Outcome};
use crate::wire::{self, Greeting};

/// Longer than a put may stand still. A gatherer that failed or fell silent gets no offer for this long at most.
const GIVE_UP: Duration = Duration::from_secs(60);
const FORGET_AFTER: Duration = Duration::from_secs(300);

pub(super) struct Offers {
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
    pub fn new(streams: Arc<Streams>) -> Self {
        Self { streams, gatherers: Mutex::default() }
    }

    /// Whether it has lately failed, or fallen silent.
    pub fn is_suspect(&self, id: WorkerId) -> bool {
        self.remote(id).standing().suspicion.holds(Instant::now())
    }

    /// Gives up on a gatherer that fails, or gives no sign that waiting makes sense.
    pub async fn ask(
        &self,
        to: Contact,
        turn: Option<Resumable>,
        ask: Ask,
        chunks: Vec<Bytes>,
    ) -> Option<Outcome> {
        let (stream, outcome) = self.exchange(to, turn, ask, chunks).await?;
        self.remote(to.id).standing().idle.push(stream);
        Some(outcome)
    }

    /// The turn lasts until the connection is dropped, or used for a question.
    pub async fn take_turn(&self, to: Contact, patience: Duration) -> Option<Resumable> {
        self.exchange(to, None, Ask::Turn(patience), vec![]).await.map(|(stream, _)| stream)
    }

    async fn exchange(
        &self,
        to: Contact,
        stream: Option<Resumable>,
        ask: Ask,
        chunks: Vec<Bytes>,
    ) -> Option<(Resumable, Outcome)> {
        if self.is_suspect(to.id) {
            return None;
        }
        let (remote, (moves, signs)) = (self.remote(to.id), watch::channel(()));
        let stream = stream.or_else(|| remote.standing().idle.pop());
        let limit =
            remote.limit() + if let Ask::Gather(offer) = &ask { offer.window } else { Duration::ZERO };
        // It outlives its caller, since its outcome tells whether the gatherer is back.
        let answer = tokio::spawn(remote.clone().ask(to, self.streams.clone(), stream, ask, chunks, moves));
        let answer = unless_still_for(limit, signs, answer).await;
        if answer.is_none() {
            remote.standing().suspicion.blame(Instant::now());
        }
        answer?.ok()?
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
    ) -> Option<(Resumable, Outcome)> {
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

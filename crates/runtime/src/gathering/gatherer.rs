//! Taking other workers' bytes, and putting those of a group that come close together as one object.

use std::collections::HashMap;
use std::io;
use std::pin::pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use kahn_core::io::{GATHERED_AT_ONCE, LARGEST_GATHERED, LONGEST_GATHERING, Stored};
use kahn_protocol::budget::{Budget, Staged};
use kahn_store::{Motion, Store, Urgency};
use kahn_transport::Resumable;
use tokio::io::AsyncReadExt;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{Instant, sleep, timeout};

use super::pace::Pace;
use super::recent::Recent;
use super::turns::{Turn, Turns};
use super::{Answer, Ask, LEAST_WAIT, Offer, Outcome, read_back};
use crate::wire;

pub(crate) struct Gatherer {
    store: Store,
    budget: Arc<Budget>,
    /// By group.
    open: Mutex<HashMap<String, Batch>>,
    places: Semaphore,
    pace: Mutex<Pace>,
    recent: Recent,
    pub(super) turns: Arc<Turns>,
    /// Whether its last call did. A store that is in reach may still take nothing from this worker.
    has_failed: AtomicBool,
    reached_at: tokio::sync::Mutex<Option<Instant>>,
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
        Arc::new(Self {
            store,
            budget,
            open: Mutex::default(),
            places: Semaphore::new(GATHERED_AT_ONCE),
            pace: Mutex::default(),
            recent: Recent::default(),
            turns: Turns::new(),
            has_failed: false.into(),
            reached_at: None.into(),
        })
    }

    /// Answers questions, one at a time, until the connection ends.
    pub async fn serve(self: &Arc<Self>, mut stream: Resumable) -> io::Result<()> {
        let mut turn = None;
        loop {
            let ask = wire::read(&mut stream).await?;
            turn.take().into_iter().for_each(Turn::finish);
            let answer = match ask {
                Ask::Gather(offer) => {
                    if u64::from(offer.length) > LARGEST_GATHERED || !self.budget.may_stage() {
                        return Err(io::Error::other("there is no room for another worker's object"));
                    }
                    let (charge, mut bytes) =
                        (self.budget.stage(offer.length.into()), vec![0; offer.length as usize]);
                    stream.read_exact(&mut bytes).await?;
                    let (motion, answer) = self.add(offer, vec![bytes.into()], Some(charge));
                    self.keep_waiting(&mut stream, Some(motion), answer).await?
                }
                Ask::Turn(patience) => {
                    turn = Some(self.keep_waiting(&mut stream, None, self.turns.take(patience)).await?);
                    Ok(Outcome::Done)
                }
                Ask::Recent(object, range) => {
                    self.recent.get(&object, range).map(Outcome::Bytes).ok_or_else(String::new)
                }
                Ask::Pace => Ok(Outcome::Pace(self.pace())),
                Ask::Confirm(name) => {
                    let confirm = Box::pin(self.confirm(&name));
                    let confirmed = self.keep_waiting(&mut stream, Some(Motion::default()), confirm).await?;
                    self.note_outcome(confirmed.map(|()| Outcome::Done).map_err(|error| error.to_string()))
                }
            };
            wire::write(&mut stream, &Some(answer)).await?;
        }
    }

    /// Tells the asker to wait for some work. If that is a call with this `motion`, its bytes must move, or the store be in reach.
    async fn keep_waiting<T>(
        &self,
        stream: &mut Resumable,
        motion: Option<Motion>,
        work: impl Future<Output = T>,
    ) -> io::Result<T> {
        let (mut work, mut told_at) = (pin!(work), Instant::now());
        loop {
            let has_hope = async {
                sleep(LEAST_WAIT / 4).await;
                motion.as_ref().is_none_or(|motion| motion.still_since(told_at) > told_at)
                    || self.has_store().await
            };
            tokio::select! { biased;
                done = &mut work => return Ok(done),
                has_hope = has_hope => if has_hope {
                    told_at = Instant::now();
                    wire::write(stream, &None::<Answer>).await?;
                }
            }
        }
    }

    /// Its calls are small, so their time shows how long urgent output waits at the store.
    pub(super) async fn confirm(&self, name: &str) -> kahn_store::Result<()> {
        let start = Instant::now();
        self.store.confirm_put(name).await.inspect(|()| self.turns.note_small_calls(start.elapsed()))
    }

    /// How long a put of gathered bytes would take now.
    pub(super) fn pace(&self) -> Duration {
        self.lock_pace().get()
    }

    fn lock_pace(&self) -> MutexGuard<'_, Pace> {
        self.pace.lock().expect("no holder panics")
    }

    /// All who wait share one look.
    async fn has_store(&self) -> bool {
        let mut reached_at = self.reached_at.lock().await;
        if reached_at.is_none_or(|at| at.elapsed() > LEAST_WAIT / 4) {
            let is_in_reach = timeout(LEAST_WAIT, Box::pin(self.store.is_in_reach())).await == Ok(true);
            *reached_at = is_in_reach.then(Instant::now);
        }
        reached_at.is_some() && !self.has_failed.load(Relaxed)
    }

    fn note_outcome<T>(&self, outcome: Result<T, String>) -> Result<T, String> {
        self.has_failed.store(outcome.is_err(), Relaxed);
        outcome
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
        sleep(first.window).await;
        let _place = timeout(Duration::from_nanos(LONGEST_GATHERING), self.places.acquire()).await;
        let batch = self.open().remove(&first.group).expect("only this closes a batch");
        let start = self.lock_pace().begin();
        let put = async {
            let (chunks, read_back) = (batch.chunks.clone(), read_back(first.is_read_back));
            let object =
                self.store.put_unique_unconfirmed(&first.name, chunks, read_back, Urgency::Urgent).await?;
            self.confirm(&object).await?;
            Ok::<_, kahn_store::Error>(Stored {
                object,
                start: 0,
                object_bytes: batch.length,
                overtaken: None,
                queued: 0,
            })
        };
        let whole = self.note_outcome(batch.motion.watch(put).await.map_err(|error| error.to_string()));
        self.lock_pace().end(start);
        whole.iter().for_each(|whole| self.keep(whole, &batch.chunks, first.is_read_back));
        for (start, sender) in batch.offers {
            _ = sender.send(whole.clone().map(|whole| Outcome::Stored(Stored { start, ..whole })));
        }
    }

    /// Keeps output for its followers, if a server may hold their reads up.
    pub(super) fn keep(&self, stored: &Stored, chunks: &[Bytes], is_read_back: bool) {
        if !is_read_back && self.store.is_bucket() {
            self.recent.keep(&self.budget, stored, chunks);
        }
    }

    fn open(&self) -> MutexGuard<'_, HashMap<String, Batch>> {
        self.open.lock().expect("no holder panics")
    }
}

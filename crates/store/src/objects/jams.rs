//! Getting a MinIO server to pass over a peer whose process is frozen.
//!
//! MinIO sends a large object's shards over plain connections, and waits without end for each peer's reply. A frozen peer's
//! kernel takes a shard that fits its buffers, so the connection never fails. Small objects go another way, and pass. Only
//! a shard that overfills those buffers makes the server give that peer up, until it answers again. So of the processes whose
//! large puts all stand still, one sends each server that takes a small put a very large one, and deletes it.
//!
//! The design is explained in `journal/bugs/known/frozen-minio-server.md`.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, stream};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, PutPayload};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{Objects, SILENCE, timeouts, trial_name};
use crate::Result;
use crate::motion::Motion;

/// MinIO keeps shards of up to 128 KiB with their metadata, or 16 KiB if the bucket keeps versions. An object has at least two.
const SMALL_BYTES: usize = 32 << 10;
/// MinIO's peers take up to twice this to notice a freeze, and from then on take small puts.
const PATIENCE: Duration = Duration::from_secs(15);
/// A shard must have 8 MiB, and there are up to 12. The first flush is for the fewest.
const FLUSH_MEBIBYTES: [usize; 2] = [32, 128];
const PROMPT: Duration = Duration::from_secs(1);
const SERVERS_AT_ONCE: usize = 4;

/// Whether large puts get through.
pub struct Jam {
    store: Path,
    /// By the puts' sizes, rounded up to a power of two. What is small depends on the bucket, so only a put that is no
    /// smaller ends a wait.
    waits: Mutex<BTreeMap<usize, Wait>>,
}

#[derive(Clone, Copy)]
struct Wait {
    flush_at: Instant,
    flushes: u32,
}

/// The time that follows a flush, after so many others.
fn rest(flushes: u32) -> Duration {
    PATIENCE * (1 << flushes.min(4))
}

impl Jam {
    pub fn new(store: &Path) -> Self {
        Self { store: store.clone(), waits: Mutex::default() }
    }

    fn waits(&self) -> MutexGuard<'_, BTreeMap<usize, Wait>> {
        self.waits.lock().expect("no holder panics")
    }

    /// Runs a large put, and calls `flush` with the number of earlier flushes whenever one is due, less and less often.
    async fn watch<T>(
        &self,
        bytes: usize,
        put: impl Future<Output = Result<T>>,
        flush: impl Fn(u32),
    ) -> Result<T> {
        let (start, motion, size) = (Instant::now(), Motion::default(), bytes.next_power_of_two());
        let flushing = async {
            loop {
                let first = Wait { flush_at: Instant::now() + PATIENCE, flushes: 0 };
                let flush_at = self.waits().entry(size).or_insert(first).flush_at;
                sleep_until(flush_at).await;
                motion.still_for(start, PROMPT).await;
                if let Some(wait) = self.waits().get_mut(&size).filter(|wait| wait.flush_at == flush_at) {
                    flush(wait.flushes);
                    wait.flush_at = Instant::now() + rest(wait.flushes);
                    wait.flushes += 1;
                }
            }
        };
        tokio::select! { biased;
            outcome = motion.watch(put) => outcome.inspect(|_| self.waits().retain(|&other, _| other > size)),
            never = flushing => never,
        }
    }
}

impl Objects {
    /// Runs a put of so many bytes to a bucket.
    pub(super) async fn unjamming<T>(&self, bytes: usize, put: impl Future<Output = Result<T>>) -> Result<T> {
        let put = Box::pin(put);
        // It outlasts the put, which its caller may give up.
        let flush = |flushes| _ = tokio::spawn(self.clone().flush_unless_another_does(bytes, flushes));
        if bytes > SMALL_BYTES { self.jam.watch(bytes, put, flush).await } else { put.await }
    }

    /// A flush frees the servers for everybody. So each period of the date has one, by the first process to claim it.
    async fn flush_unless_another_does(self, bytes: usize, flushes: u32) {
        let rest = rest(flushes);
        let period = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() / rest.as_secs();
        let key = self.jam.store.clone().join(format!("kahn-trial-{}-{period}", rest.as_secs()));
        // It waits until that server takes small puts again.
        let claim = async {
            self.servers
                .greet()
                .await?
                .plain
                .put_opts(&key, PutPayload::new(), PutMode::Create.into())
                .await
                .ok()
        };
        if let Ok(Some(_)) = timeout(2 * PATIENCE, claim).await {
            tokio::join!(self.flush(bytes, FLUSH_MEBIBYTES[usize::from(flushes > 0)]), sleep(rest));
            _ = self.delete_key(&key, &self.place).await;
        }
    }

    /// Frees puts of so many `bytes`.
    async fn flush(&self, bytes: usize, mebibytes: usize) {
        let servers = Vec::from_iter(self.servers.all().iter().map(|server| server.plain.clone()));
        let objects = self;
        let flush = |server: Arc<dyn ObjectStore>| async move {
            let key = objects.jam.store.clone().join(trial_name());
            let put = |limit, payload| {
                timeout(limit, server.put(&key, payload)).map(|put| matches!(put, Ok(Ok(_))))
            };
            // The first waits until the server takes small puts again. One that is slow at everything is given no more to do.
            let is_quick = put(2 * PATIENCE, PutPayload::new()).await && put(PROMPT, PutPayload::new()).await;
            // If it has only just become quick, the large puts are about to pass.
            sleep(PROMPT).await;
            if is_quick && objects.jam.waits().contains_key(&bytes.next_power_of_two()) {
                let zeros = std::iter::repeat_n(Bytes::from(vec![0; 1 << 16]), mebibytes << 4);
                let is_taken = put(2 * SILENCE, zeros.collect()).await;
                if is_taken {
                    objects.servers.allow_repeats(timeouts("put", 0));
                }
                tracing::debug!(
                    mebibytes,
                    is_taken,
                    "large puts stand still, so a server was sent a larger one"
                );
            }
            _ = objects.delete_key(&key, &objects.place).await;
        };
        stream::iter(servers).for_each_concurrent(SERVERS_AT_ONCE, flush).await;
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::future::pending;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn flushes_come_only_while_no_large_put_succeeds_however_often_those_are_given_up() {
        let (jam, start, flushes) = (Jam::new(&Path::default()), Instant::now(), RefCell::new(Vec::new()));
        let note = |before| flushes.borrow_mut().push((start.elapsed().as_secs(), before));
        let stuck = |seconds| {
            timeout(Duration::from_secs(seconds), jam.watch(1 << 20, pending::<Result<()>>(), note))
        };
        for _ in 0..15 {
            jam.watch(100 << 10, async { Ok(()) }, note).await.unwrap();
            _ = tokio::join!(stuck(6), stuck(6));
        }
        assert_eq!(flushes.take(), [(15, 0), (30, 1), (60, 2)]);
        for _ in 0..15 {
            jam.watch(1 << 20, async { Ok(()) }, note).await.unwrap();
            _ = stuck(14).await;
        }
        assert_eq!(flushes.take(), []);
    }
}

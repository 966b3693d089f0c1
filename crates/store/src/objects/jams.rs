//! Getting a MinIO server to pass over a peer whose process is frozen.
//!
//! MinIO sends a large object's shards over plain connections, and waits without end for each peer's reply. A frozen peer's
//! kernel takes a shard that fits its buffers, so the connection never fails. Small objects go another way, and pass. Only
//! a shard that overfills those buffers makes the server give that peer up, until it answers again. So a process whose large
//! puts all stand still sends each server that takes a small put a very large one, and deletes it.
//!
//! The design is explained in `journal/bugs/known/frozen-minio-server.md`.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, stream};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutPayload};
use tokio::time::{Instant, sleep_until, timeout};

use super::{Objects, SILENCE, timeouts, trial_name};
use crate::Result;
use crate::motion::Motion;

/// MinIO keeps shards of up to 128 KiB with their metadata, and an object has at least two.
const SMALL_BYTES: usize = 256 << 10;
/// MinIO's peers take up to twice this to notice a freeze, and from then on take small puts.
const PATIENCE: Duration = Duration::from_secs(15);
/// A shard must have 8 MiB, and there are up to 12. The first flush is for the fewest.
const FLUSH_MEBIBYTES: [usize; 2] = [32, 128];
const PROMPT: Duration = Duration::from_secs(1);
const SERVERS_AT_ONCE: usize = 4;

/// Whether large puts get through.
pub struct Jam {
    store: Path,
    state: Mutex<Option<Wait>>,
}

/// Since the last large put that succeeded.
#[derive(Clone, Copy)]
struct Wait {
    flush_at: Instant,
    flushes: u32,
}

impl Jam {
    pub fn new(store: &Path) -> Self {
        Self { store: store.clone(), state: Mutex::default() }
    }

    fn state(&self) -> MutexGuard<'_, Option<Wait>> {
        self.state.lock().expect("no holder panics")
    }

    /// Runs a large put, and calls `flush` with a number of mebibytes whenever that is due, less and less often.
    async fn watch<T>(&self, put: impl Future<Output = Result<T>>, flush: impl Fn(usize)) -> Result<T> {
        let (start, motion) = (Instant::now(), Motion::default());
        let flushing = async {
            loop {
                let first = Wait { flush_at: Instant::now() + PATIENCE, flushes: 0 };
                let flush_at = self.state().get_or_insert(first).flush_at;
                sleep_until(flush_at).await;
                motion.still_for(start, PROMPT).await;
                if let Some(wait) = self.state().as_mut().filter(|wait| wait.flush_at == flush_at) {
                    flush(FLUSH_MEBIBYTES[usize::from(wait.flushes > 0)]);
                    wait.flush_at = Instant::now() + PATIENCE * (1 << wait.flushes.min(4));
                    wait.flushes += 1;
                }
            }
        };
        tokio::select! { biased;
            outcome = motion.watch(put) => outcome.inspect(|_| *self.state() = None),
            never = flushing => never,
        }
    }
}

impl Objects {
    /// Runs a put of so many bytes to a bucket.
    pub(super) async fn unjamming<T>(&self, bytes: usize, put: impl Future<Output = Result<T>>) -> Result<T> {
        // It outlasts the put, which its caller may give up.
        let flush = |mebibytes| _ = tokio::spawn(self.clone().flush(mebibytes));
        if bytes > SMALL_BYTES { self.jam.watch(Box::pin(put), flush).await } else { Box::pin(put).await }
    }

    async fn flush(self, mebibytes: usize) {
        let servers = Vec::from_iter(self.servers.all().iter().map(|server| server.plain.clone()));
        let objects = &self;
        let flush = |server: Arc<dyn ObjectStore>| async move {
            let key = objects.jam.store.clone().join(trial_name());
            let put = |limit, payload| {
                timeout(limit, server.put(&key, payload)).map(|put| matches!(put, Ok(Ok(_))))
            };
            // The first waits until the server takes small puts again. One that is slow at everything is given no more to do.
            if put(2 * PATIENCE, PutPayload::new()).await && put(PROMPT, PutPayload::new()).await {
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
        let note = |mebibytes| flushes.borrow_mut().push((start.elapsed().as_secs(), mebibytes));
        let stuck = |seconds| timeout(Duration::from_secs(seconds), jam.watch(pending::<Result<()>>(), note));
        for _ in 0..15 {
            _ = tokio::join!(stuck(6), stuck(6));
        }
        assert_eq!(flushes.take(), [(15, 32), (30, 128), (60, 128)]);
        for _ in 0..15 {
            jam.watch(async { Ok(()) }, note).await.unwrap();
            _ = stuck(14).await;
        }
        assert_eq!(flushes.take(), []);
    }
}

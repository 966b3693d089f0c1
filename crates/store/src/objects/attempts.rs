//! Where a put that is stuck is made again.
//!
//! A slow server holds up the keys of its erasure set, and no client can work out which those are. But a look at an unused key
//! is cheap, and is held up likewise. So a repeat looks at several, through as many servers, and goes where one answers first.
//!
//! The design is explained in `journal/decisions/urgent-output-first.md`.

use std::sync::Arc;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};

use super::Objects;
use crate::count_repeat;

/// The attempts at one put.
pub(super) struct Attempts<'a> {
    objects: &'a Objects,
    bytes: usize,
    /// Each that is under way has a clone.
    under_way: Arc<()>,
}

impl<'a> Attempts<'a> {
    pub fn new(objects: &'a Objects, bytes: usize) -> Self {
        Self { objects, bytes, under_way: Arc::default() }
    }

    /// Makes one, at a `fresh` key. It goes to this `server`, unless it repeats another and a better one is found.
    pub async fn make<T, Put: Future<Output = T>>(
        &self,
        server: &'a dyn ObjectStore,
        fresh: impl Fn() -> Path,
        put: impl FnOnce(&'a dyn ObjectStore, Path) -> Put,
    ) -> T {
        let (is_repeat, _under_way) = (Arc::strong_count(&self.under_way) > 1, self.under_way.clone());
        let mut found = None;
        if is_repeat {
            found = self.quickest(&fresh).await;
            count_repeat(self.bytes);
        }
        let (server, key) = found.unwrap_or_else(|| (server, fresh()));
        put(server, key).await
    }

    async fn quickest(&self, fresh: impl Fn() -> Path) -> Option<(&'a dyn ObjectStore, Path)> {
        let count = Some(self.objects.keys_for_a_quick_one()).filter(|&count| count > 1)?;
        let mut looks = FuturesUnordered::new();
        for server in self.objects.servers.ranked().take(count) {
            let key = fresh();
            looks.push(async move { (server.plain.head(&key).await, &*server.plain, key) });
        }
        while let Some((answer, server, key)) = looks.next().await {
            if let Err(object_store::Error::NotFound { .. }) = answer {
                return Some((server, key));
            }
        }
        None
    }
}

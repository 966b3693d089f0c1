//! Objects that only keep room, in a store whose log is in etcd.
//!
//! Nothing is deleted until the log has been [copied](crate::log::Copies), and that takes room. So when the store is
//! full, these make way for the copy, or for a command's mark. They are put back after the next deletion.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use bytes::Bytes;
use futures_util::future::try_join_all;

use crate::objects::Objects;
use crate::site::LOG;
use crate::{ReadBack, Result};

/// They go one at a time, since another writer may take the room first.
const PIECES: usize = 8;
const LEAST_BYTES: usize = 1 << 20;

pub struct Ballast {
    objects: Objects,
    wanted_bytes: AtomicUsize,
    may_be_short: AtomicBool,
}

impl Ballast {
    /// `objects` are all of the store's.
    pub fn new(objects: &Objects) -> Self {
        let objects = objects.within(LOG).within("ballast");
        Self { objects, wanted_bytes: LEAST_BYTES.into(), may_be_short: true.into() }
    }

    /// Has the next refill keep room for a put of this size, twice over.
    pub fn provide_for(&self, bytes: usize) {
        self.wanted_bytes.store((2 * bytes).max(LEAST_BYTES), SeqCst);
        self.may_be_short.store(true, SeqCst);
    }

    /// Repeats a put for as long as the store is full and there is a piece to delete.
    pub async fn make_way_for<T, F: Future<Output = Result<T>>>(&self, put: impl Fn() -> F) -> Result<T> {
        let mut outcome = put().await;
        let is_full = |outcome: &Result<T>| outcome.as_ref().is_err_and(crate::Error::is_full);
        if is_full(&outcome) {
            self.may_be_short.store(true, SeqCst);
            let mut pieces = self.objects.list("").await?;
            while let Some(piece) = pieces.pop_if(|_| is_full(&outcome)) {
                self.objects.delete(&piece).await?;
                outcome = put().await;
            }
        }
        outcome
    }

    /// The next call makes up for a failure.
    pub async fn refill(&self) {
        if self.may_be_short.swap(false, SeqCst) && self.fill().await.is_err() {
            self.may_be_short.store(true, SeqCst);
        }
    }

    async fn fill(&self) -> Result<()> {
        let (wanted, held) = (self.wanted_bytes.load(SeqCst), self.objects.sizes("").await?);
        let lacking = wanted.saturating_sub(held.values().sum::<u64>() as usize);
        // A file system that compresses would keep no room for zeros.
        let mut noise = vec![0; lacking.min(wanted / PIECES)];
        fastrand::fill(&mut noise);
        let noise = Bytes::from(noise);
        let put = |_| self.objects.put_unique("piece", vec![noise.clone()], ReadBack::Later);
        try_join_all((0..lacking / (wanted / PIECES)).map(put)).await.map(drop)
    }
}

//! Keeping for a while what only an earlier state of the log needs.
//!
//! A snapshot of etcd names the checkpoints and the input of its moment. A live or mended job cannot go on from it
//! without them.

use std::collections::HashSet;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::timeout;

use crate::{Result, Store};

const KEPT_FOR: Duration = Duration::from_secs(300);

/// The objects that this process is going to delete. If it ends first, whoever finds them next starts their time anew.
#[derive(Default)]
pub struct Retired {
    names: Mutex<HashSet<String>>,
    is_room_needed: Notify,
}

impl Retired {
    fn names(&self) -> MutexGuard<'_, HashSet<String>> {
        self.names.lock().expect("no holder panics")
    }

    /// Passes a put's result on. A running job matters more than a backup, so a full store keeps nothing.
    pub fn heed<T>(&self, put: Result<T>) -> Result<T> {
        if put.as_ref().is_err_and(crate::Error::is_full) {
            self.is_room_needed.notify_waiters();
        }
        put
    }
}

impl Store {
    /// Like [`Store::delete_all`], for objects that a backup of the log may name. If the log is in etcd, and so can be
    /// restored apart from them, they go five minutes later.
    pub async fn retire(&self, mut names: Vec<String>) -> Result<()> {
        if self.0.descriptor.etcd.is_empty() {
            return self.delete_all(&names).await;
        }
        self.0.guard.may_write()?;
        names.retain(|name| self.0.retired.names().insert(name.clone()));
        if names.is_empty() {
            return Ok(());
        }
        let store = self.clone();
        tokio::spawn(async move {
            _ = timeout(KEPT_FOR, store.0.retired.is_room_needed.notified()).await;
            // They are found again with the next that are retired.
            if let Err(error) = store.delete_all(&names).await {
                tracing::warn!("cannot delete old checkpoints or input: {error}");
            }
            names.iter().for_each(|name| _ = store.0.retired.names().remove(name));
        });
        Ok(())
    }
}

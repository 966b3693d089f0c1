//! Noticing that etcd has gone back in time, by a count that the store keeps too.
//!
//! A few seconds at most after any append, the count in etcd's key `mark` goes up, and then the store gets an empty
//! object `marks/COUNT`. So a store whose count is the higher has seen a later etcd than this one.

use std::sync::Arc;

use crate::etcd::{Compare, Operation, Relation, Transaction};
use crate::home::Home;
use crate::log::padded;
use crate::objects::Objects;
use crate::{Error, Result};

/// More than the count can have gone up during a restore.
const LEAP: u64 = 1000;

pub struct Marks {
    pub home: Arc<Home>,
    pub objects: Objects,
}

struct Counts {
    names: Vec<String>,
    in_store: u64,
    in_etcd: u64,
}

impl Marks {
    pub async fn in_etcd(&self) -> Result<u64> {
        let key = self.home.key("mark");
        let look = Transaction { success: vec![Operation::get(&key)], ..Transaction::default() };
        let value = self.home.transact(look).await?.value(&key);
        Ok(value.and_then(|text| str::from_utf8(&text).ok()?.parse().ok()).unwrap_or(0))
    }

    /// The store is read first, since its count follows.
    async fn counts(&self) -> Result<Counts> {
        let names = self.objects.list("").await?;
        let in_store = names.iter().filter_map(|name| name.parse().ok()).max().unwrap_or(0);
        Ok(Counts { names, in_store, in_etcd: self.in_etcd().await? })
    }

    async fn checked_counts(&self) -> Result<Counts> {
        let counts = self.counts().await?;
        if counts.in_store > counts.in_etcd {
            return Err(crate::guard::went_back(self.home.etcd.place()));
        }
        Ok(counts)
    }

    /// Fails if etcd is older than the store.
    pub async fn check(&self) -> Result<()> {
        self.checked_counts().await.map(drop)
    }

    /// Fails if either is older than the other.
    pub async fn check_both(&self) -> Result<()> {
        let Counts { in_store, in_etcd, .. } = self.checked_counts().await?;
        let cause = "this copy is older than the log, and lacks what was saved since. Copy it again with every \
                     worker stopped, or accept the loss with `kahn init --restored`";
        if in_etcd > in_store + 1 { Err(Error::refused(self.objects.place(""), cause)) } else { Ok(()) }
    }

    /// Has the store remember that etcd has come as far as it now has.
    pub async fn advance(&self) -> Result<()> {
        let mut counts = self.checked_counts().await?;
        // Finishing another's step first keeps etcd at most one ahead.
        if counts.in_etcd > counts.in_store {
            self.objects.put_again(&padded(counts.in_etcd), Vec::new()).await?;
            counts.names.push(padded(counts.in_etcd));
        }
        self.count_up(counts.in_etcd + 1, counts).await
    }

    /// Takes etcd and the store to belong together, whichever is older.
    pub async fn accept(&self) -> Result<()> {
        let counts = self.counts().await?;
        self.count_up(counts.in_store.max(counts.in_etcd) + 1, counts).await
    }

    /// Tells later processes that etcd has gone back, though perhaps by less than one count.
    pub async fn denounce(&self) -> Result<()> {
        let Counts { in_etcd, .. } = self.checked_counts().await?;
        self.objects.put_again(&padded(in_etcd + LEAP), Vec::new()).await
    }

    async fn count_up(&self, next: u64, Counts { names, in_etcd, .. }: Counts) -> Result<()> {
        let key = self.home.key("mark");
        let unchanged = match in_etcd {
            0 => Compare::absent(&key),
            count => Compare::text(&key, Relation::Equal, padded(count)),
        };
        let success = vec![Operation::put(&key, padded(next))];
        let step = Transaction { compare: vec![unchanged], success, failure: Vec::new() };
        // Otherwise another process is at it.
        if self.home.transact(step).await?.succeeded {
            self.objects.put(&padded(next), Vec::new()).await?;
            self.objects.delete_all(&names).await?;
        }
        Ok(())
    }
}

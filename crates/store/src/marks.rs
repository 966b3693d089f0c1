//! Noticing that etcd or the objects have gone back in time, by a count that both keep.
//!
//! A few seconds at most after any append, the count in etcd's key `mark` goes up, and then the store gets an empty
//! object `marks/COUNT`. So a store whose count is the higher has seen a later etcd than this one. Then etcd's key
//! `marked` gets the count too, so a store whose count is lower than that has lost objects.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};

use crate::etcd::{Compare, Operation, Relation, Transaction};
use crate::home::Home;
use crate::log::padded;
use crate::objects::{DISBELIEF, Objects};
use crate::{Error, Result};

/// More than the count can have gone up during a restore.
const LEAP: u64 = 1000;

/// A listing can miss both the mark that comes and the one that goes.
const LOOKS: usize = 3;

/// A cluster that has a leader makes a mark within this.
const MARKING_TIME: Duration = Duration::from_secs(4);

/// A new mark waits no longer for the old ones to go.
const TIDYING_TIME: Duration = Duration::from_secs(1);

pub const OLDER: &str = "these objects are older than the log, and lack what was saved since. Put the newest back, or \
                     copy them again with every worker stopped, or accept the loss with `kahn init --restored`";

pub struct Marks {
    pub home: Arc<Home>,
    objects: Objects,
    /// Since when the store has seemed older than etcd. A bucket that restarts, or a client's cache, can do that.
    behind_since: Mutex<Option<Instant>>,
}

struct Counts {
    names: Vec<String>,
    in_store: u64,
    in_etcd: u64,
    is_store_behind: bool,
}

/// The store may have been made among somebody's own files.
fn count_of(name: &str) -> Option<u64> {
    name.parse().ok().filter(|&count| padded(count) == name)
}

impl Marks {
    pub fn new(home: Arc<Home>, objects: Objects) -> Self {
        Self { home, objects, behind_since: Mutex::default() }
    }

    pub async fn in_etcd(&self) -> Result<u64> {
        Ok(self.look().await?.0)
    }

    /// etcd's count, and the one that the store is known to have reached.
    async fn look(&self) -> Result<(u64, u64)> {
        let keys = ["mark", "marked"].map(|name| self.home.key(name));
        let success = keys.iter().map(|key| Operation::get(key)).collect();
        let outcome = self.home.transact(Transaction { success, ..Transaction::default() }).await?;
        let count = |text: bytes::Bytes| str::from_utf8(&text).ok()?.parse().ok();
        let [mark, marked]: [u64; 2] = keys.map(|key| outcome.value(&key).and_then(count).unwrap_or(0));
        Ok((mark, marked.max(mark.saturating_sub(1))))
    }

    /// The store's count follows etcd's. So it is ahead only of a later look at etcd, and behind only an earlier one.
    async fn counts(&self) -> Result<Counts> {
        let (mut least, mut looks) = (None, 0);
        loop {
            let mut names = self.objects.list("").await?;
            names.retain(|name| count_of(name).is_some());
            let in_store = names.iter().filter_map(|name| name.parse().ok()).max().unwrap_or(0);
            let (in_etcd, reached) = self.look().await?;
            let is_store_behind = in_store < *least.get_or_insert(reached);
            looks += 1;
            if !is_store_behind || looks > LOOKS {
                return Ok(Counts { names, in_store, in_etcd, is_store_behind });
            }
        }
    }

    async fn checked_counts(&self) -> Result<Counts> {
        let counts = self.counts().await?;
        if counts.in_store > counts.in_etcd {
            return Err(crate::guard::went_back(self.home.etcd.place()));
        }
        let mut behind_since = self.behind_since.lock().expect("no holder panics");
        *behind_since = counts.is_store_behind.then(|| behind_since.unwrap_or_else(Instant::now));
        match *behind_since {
            None => Ok(counts),
            Some(since) if since.elapsed() < DISBELIEF => {
                Err(Error::unavailable(self.objects.place(""), OLDER))
            }
            Some(_) => Err(Error::superseded(self.objects.place(""), OLDER)),
        }
    }

    /// Fails if the objects were older at the last look.
    pub fn recall(&self) -> Result<()> {
        let behind_since = *self.behind_since.lock().expect("no holder panics");
        behind_since.map_or(Ok(()), |_| Err(Error::unavailable(self.objects.place(""), OLDER)))
    }

    /// Whether a mark that is made from now on shows here, as it would in no copy.
    pub async fn are_arriving(&self) -> Result<bool> {
        let (before, start) = (self.counts().await?, Instant::now());
        while start.elapsed() < MARKING_TIME {
            sleep(MARKING_TIME / 16).await;
            if self.counts().await?.in_store > before.in_store.max(before.in_etcd) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Fails if either is older than the other.
    pub async fn check(&self) -> Result<()> {
        self.checked_counts().await.map(drop)
    }

    /// As [`Marks::check`], for a copy that nobody writes to, and so that will not catch up.
    pub async fn check_copy(&self) -> Result<()> {
        match self.counts().await?.is_store_behind {
            true => Err(Error::refused(self.objects.place(""), OLDER)),
            false => self.check().await,
        }
    }

    /// Has the store remember that etcd has come as far as it now has.
    pub async fn advance(&self) -> Result<()> {
        let mut counts = self.checked_counts().await?;
        // Finishing another's step first keeps etcd at most one ahead.
        if counts.in_etcd > counts.in_store {
            self.put_again(counts.in_etcd).await?;
            counts.names.push(padded(counts.in_etcd));
        }
        self.count_up(counts.in_etcd + 1, counts).await
    }

    /// Whether a backup as old as etcd has been copied over the store: its mark is back, beside one that had replaced it.
    pub async fn show_a_backup(&self) -> Result<bool> {
        let (names, (in_etcd, reached)) = (self.objects.list("").await?, self.look().await?);
        let counts = Vec::from_iter(names.iter().filter_map(|name| count_of(name)));
        let is_back = counts.iter().any(|count| (reached..=in_etcd).contains(count));
        let was_replaced = counts.iter().any(|&count| count > in_etcd && count != in_etcd + LEAP);
        // A store that fails deletes keeps every mark.
        let never_went = [1, 2].iter().all(|step| counts.contains(&(in_etcd + step)));
        Ok(is_back && was_replaced && !never_went)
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
        if !self.home.transact(step).await?.succeeded {
            // Another process has raised it since the look, but may never get further.
            return self.put_again(in_etcd + 1).await;
        }
        self.unless_overtaken(next, self.objects.put(&padded(next), Vec::new()).await).await?;
        let compare = vec![Compare::text(&key, Relation::Equal, padded(next))];
        let success = vec![Operation::put(&self.home.key("marked"), padded(next))];
        self.home.transact(Transaction { compare, success, failure: Vec::new() }).await?;
        // Only the highest mark counts, and the next step deletes what this one leaves.
        let objects = self.objects.clone();
        _ = timeout(TIDYING_TIME, tokio::spawn(async move { objects.delete_all(&names).await })).await;
        Ok(())
    }

    async fn put_again(&self, count: u64) -> Result<()> {
        self.unless_overtaken(count, self.objects.put_again(&padded(count), Vec::new()).await).await
    }

    /// Whoever makes a higher mark deletes this one, even in the midst of its put. The higher one serves as well.
    async fn unless_overtaken(&self, count: u64, put: Result<()>) -> Result<()> {
        let Err(error) = put else { return Ok(()) };
        for _ in 0..LOOKS {
            let Ok(whole) = self.objects.sizes("").await else { break };
            if whole.keys().any(|name| count_of(name) > Some(count)) {
                return Ok(());
            }
        }
        Err(error)
    }
}

//! Noticing that etcd or the objects have gone back in time, by a count that both keep.
//!
//! A few seconds at most after any append, the count in etcd's key `mark` goes up, and then the store gets an empty
//! object `marks/COUNT`. So a store whose count is the higher has seen a later etcd than this one. Then etcd's key
//! `marked` gets the count too, so a store whose count is lower than that has lost objects.
//!
//! A reader may see an append before that. It leaves an empty object `marks/COUNT-APPENDS`, with the version of etcd's key
//! `appends`, which every append to any log puts. It changes nothing in etcd, so no copy of the store becomes too old.
//!
//! An object counts as saved only once the store has shown etcd's newest mark, and after that the object. So
//! a bucket that is swapped for an older copy, and back, costs only time. Saving waits while etcd is silent.
//!
//! The design is explained in `journal/decisions/put-then-mark-then-object.md`.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, SystemTime};

use tokio::time::{Instant, sleep, timeout};

use crate::endpoints::SHORTEST_DELAY;
use crate::etcd::{Compare, Operation, Relation, Transaction};
use crate::home::Home;
use crate::log::padded;
use crate::objects::{DISBELIEF, Objects, SILENCE};
use crate::{Error, ReadBack, Result};

/// More than the count can have gone up during a restore.
const LEAP: u64 = 1000;

/// A listing can miss both the mark that comes and the one that goes.
const LOOKS: usize = 3;

/// A bucket that keeps versions must pass every deleted key in a listing. So one starts this many marks before the newest.
const RECENT: u64 = 64;

/// A cluster that has a leader makes a mark within this.
const MARKING_TIME: Duration = Duration::from_secs(4);

/// A new mark waits no longer for the old ones to go.
const TIDYING_TIME: Duration = Duration::from_secs(1);

/// For this long, what etcd has said of the newest mark will do.
pub const MEMORY: Duration = Duration::from_secs(2);

pub const APPENDS: &str = "appends";
/// etcd's key for a count below which every mark has been deleted. Only its presence is read: earlier releases lack it.
pub const CLEARED: &str = "cleared";

pub const OLDER: &str = "these objects are older than the log, and lack what was saved since. Put the newest back, or \
                     copy them again with every worker stopped, or accept the loss with `kahn init --restored`";

pub struct Marks {
    pub home: Arc<Home>,
    objects: Objects,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    /// Since when the store has seemed older than etcd. A bucket that restarts, or a client's cache, can do that.
    behind_since: Option<Instant>,
    /// The mark that the store must have, and when etcd was last asked for that and answered.
    newest: u64,
    asked_at: Option<Instant>,
    /// The furthest that the store has from a reader.
    sight: Sight,
    /// Which of its keys showed a mark last.
    quick_key: usize,
}

/// etcd's count, and how many appends it had taken.
type Sight = (u64, u64);

struct InEtcd {
    mark: u64,
    marked: u64,
    appends: u64,
    /// Whether the store has a mark from after the last of them.
    is_covered: bool,
}

impl InEtcd {
    /// The count that the store is known to have reached.
    fn reached(&self) -> u64 {
        self.marked.max(self.mark.saturating_sub(1))
    }
}

struct Counts {
    names: Vec<String>,
    in_store: u64,
    in_etcd: u64,
    is_store_behind: bool,
    is_etcd_behind: bool,
}

/// The store may have been made among somebody's own files.
fn count_of(name: &str) -> Option<u64> {
    name.parse().ok().filter(|&count| padded(count) == name)
}

fn sight_of(name: &str) -> Option<Sight> {
    let (count, appends) = name.split_once('.')?.0.split_once('-')?;
    count_of(count).zip(count_of(appends))
}

/// Succeeds if a glance at one mark does, or else the full check. A dead server can leave that mark locked, while the
/// check lists the marks and takes no lock. So it begins once the glance has fallen silent.
async fn glance_or(
    glance: impl Future<Output = bool>,
    check: impl Future<Output = Result<()>>,
) -> Result<()> {
    let (mut glance, check) = (Box::pin(glance), Box::pin(check));
    match timeout(SILENCE, &mut glance).await {
        Ok(true) => Ok(()),
        Ok(false) => check.await,
        Err(_) => tokio::select! {
            true = glance => Ok(()),
            checked = check => checked,
        },
    }
}

/// Waits for a look at a mark, and gives false once a newer one has replaced it. While a mark is deleted, a slow server keeps
/// all of its keys locked. Every worker may be waiting, so none lists the marks for that.
async fn unless_replaced<Asked: Future<Output = bool>>(
    look: impl Future<Output = bool>,
    is_replaced: impl Fn() -> Asked,
) -> bool {
    let replacement = async {
        sleep(2 * SHORTEST_DELAY).await;
        while !Box::pin(is_replaced()).await {
            sleep(2 * SHORTEST_DELAY).await;
        }
    };
    tokio::select! { biased;
        is_there = Box::pin(look) => is_there,
        () = replacement => false,
    }
}

impl Marks {
    pub fn new(home: Arc<Home>, objects: Objects) -> Self {
        Self { home, objects, known: Mutex::default() }
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().expect("no holder panics")
    }

    pub async fn in_etcd(&self) -> Result<u64> {
        Ok(self.look().await?.mark)
    }

    async fn look(&self) -> Result<InEtcd> {
        self.look_with(vec![Operation::get(&self.home.key(APPENDS))]).await
    }

    async fn look_with(&self, mut success: Vec<Operation>) -> Result<InEtcd> {
        let keys = ["mark", "marked", APPENDS].map(|name| self.home.key(name));
        success.push(Operation::range(&keys[0], &format!("{}\0", keys[1])));
        let asked_at = Some(Instant::now());
        let outcome = self.home.transact(Transaction { success, ..Transaction::default() }).await?;
        let count =
            |key| outcome.value(key).and_then(|text| str::from_utf8(&text).ok()?.parse().ok()).unwrap_or(0);
        let (mark, marked) = (count(&keys[0]), count(&keys[1]));
        let is_covered = mark == marked && outcome.put_at(&keys[0]) > outcome.put_at(&keys[2]);
        let found = InEtcd { mark, marked, appends: outcome.puts_of(&keys[2]), is_covered };
        let mut known = self.known();
        (known.newest, known.asked_at) = (known.newest.max(found.reached()), known.asked_at.max(asked_at));
        Ok(found)
    }

    /// The store's count follows etcd's. So it is ahead only of a later look at etcd, and behind only an earlier one.
    async fn counts(&self) -> Result<Counts> {
        let (mut least, mut looks) = (None, 0);
        let known = Some(self.known().newest).filter(|&newest| newest > 0);
        let mut newest = if let Some(known) = known { known } else { self.look().await?.reached() };
        loop {
            let names = self.names_from(newest.saturating_sub(RECENT)).await?;
            let in_store = names.iter().filter_map(|name| count_of(name)).max().unwrap_or(0);
            let sight = names.iter().filter_map(|name| sight_of(name)).max().unwrap_or_default();
            let etcd @ InEtcd { mark: in_etcd, marked, appends, .. } = self.look().await?;
            // The mark before stays until a step is over. Without it, the new one has strayed into older objects.
            let is_stray =
                marked > 0 && [in_store, in_etcd] == [marked + 1; 2] && !names.contains(&padded(marked));
            let is_store_behind = in_store < *least.get_or_insert(etcd.reached()) || is_stray;
            (looks, newest) = (looks + 1, etcd.reached().min(newest));
            if !is_store_behind || looks > LOOKS {
                self.known().sight = sight;
                let is_etcd_behind = in_store > in_etcd || sight > (in_etcd, appends);
                return Ok(Counts { names, in_store, in_etcd, is_store_behind, is_etcd_behind });
            }
        }
    }

    /// The marks and the readers' notes, from this count on.
    async fn names_from(&self, count: u64) -> Result<Vec<String>> {
        let mut names = self.objects.list_from("", &padded(count)).await?;
        // Deletes have failed, so there may be older ones.
        if count > 0 && names.contains(&padded(count)) {
            names = self.objects.list("").await?;
        }
        names.retain(|name| count_of(name).is_some() || sight_of(name).is_some());
        Ok(names)
    }

    async fn checked_counts(&self) -> Result<Counts> {
        let counts = self.counts().await?;
        if counts.is_etcd_behind {
            return Err(crate::guard::went_back(self.home.etcd.place()));
        }
        let mut known = self.known();
        let behind_at = counts.is_store_behind.then(Instant::now);
        known.behind_since = behind_at.map(|now| known.behind_since.unwrap_or(now));
        match known.behind_since {
            None => Ok(counts),
            Some(since) if since.elapsed() < DISBELIEF => {
                Err(Error::unavailable(self.objects.place(""), OLDER))
            }
            Some(_) => Err(Error::superseded(self.objects.place(""), OLDER)),
        }
    }

    /// Whether the objects were older at the last check.
    pub fn were_older(&self) -> bool {
        self.known().behind_since.is_some()
    }

    /// Whether only earlier releases have written to this etcd. Those kept no list of their restores.
    pub async fn predate_restores(&self) -> Result<bool> {
        Ok(!self.home.is_new && self.look().await?.appends == 0)
    }

    /// A cheaper [`Marks::check`] of the objects alone, which usually takes one call. False proves nothing.
    pub async fn is_newest_there(&self) -> bool {
        let (mut must_ask, mut missed) = (self.known().asked_at.is_none_or(|at| at.elapsed() > MEMORY), None);
        for _ in 0..LOOKS {
            if must_ask && self.look_with(Vec::new()).await.is_err() {
                break;
            }
            let newest = self.known().newest;
            let is_replaced =
                || async { self.look_with(Vec::new()).await.is_ok_and(|it| it.reached() > newest) };
            if missed == Some(newest) {
                break;
            } else if unless_replaced(self.has(newest), is_replaced).await {
                return true;
            }
            (must_ask, missed) = (true, Some(newest));
        }
        false
    }

    async fn has(&self, count: u64) -> bool {
        if count == 0 {
            return true;
        }
        let first = self.known().quick_key;
        let found = self.objects.find_spread(&padded(count), first).await;
        found.map(|key| self.known().quick_key = key).is_some()
    }

    /// Has the store remember every append so far, with no write to etcd. If it does already, that needs no leave.
    pub async fn note_sight(&self, may_write: Result<()>) -> Result<()> {
        let InEtcd { mark, appends, is_covered, .. } = self.look().await?;
        if appends > 0 && !is_covered && (mark, appends) > self.known().sight {
            may_write?;
            let name = [mark, appends].map(padded).join("-");
            self.objects.put_unique(&name, Vec::new(), ReadBack::Later).await?;
            self.known().sight = (mark, appends);
        }
        Ok(())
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

    /// Whether marks are being made that don't show here, so that another store is using this etcd.
    pub async fn are_going_elsewhere(&self) -> Result<bool> {
        let before = self.in_etcd().await?;
        sleep(MARKING_TIME).await;
        let after = self.counts().await?;
        Ok(after.in_etcd > before && after.is_store_behind)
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
        let before = counts.in_etcd;
        self.count_up(before + 1, before, counts).await
    }

    /// Whether the mark of a restored etcd is beside a later one.
    pub async fn has_old_mark(&self) -> Result<bool> {
        let (names, etcd) = (self.objects.list("").await?, self.look().await?);
        let counts = Vec::from_iter(names.iter().filter_map(|name| count_of(name)));
        Ok(counts.iter().any(|count| (etcd.reached()..=etcd.mark).contains(count))
            && counts.iter().any(|&count| count > etcd.mark && count != etcd.mark + LEAP))
    }

    /// Takes etcd and the store to belong together, whichever is older.
    ///
    /// The count leaps to the time in milliseconds, past those of every history before, even one whose marks are all gone.
    /// So a backup of any of them is known for older.
    pub async fn accept(&self) -> Result<()> {
        let counts = Counts { names: self.names_from(0).await?, ..self.counts().await? };
        let seen = self.known().sight.0;
        let now = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_millis() as u64);
        self.count_up(counts.in_store.max(counts.in_etcd).max(seen).max(now) + 1, 0, counts).await
    }

    /// Tells later processes that etcd has gone back, though perhaps by less than one count.
    pub async fn denounce(&self) -> Result<()> {
        let Counts { in_etcd, .. } = self.checked_counts().await?;
        self.objects.put_again(&padded(in_etcd + LEAP), Vec::new()).await
    }

    /// The store must have the mark `before`, unless that is 0.
    async fn count_up(&self, next: u64, before: u64, Counts { names, in_etcd, .. }: Counts) -> Result<()> {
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
        self.unless_overtaken(next, self.objects.put_spread(&padded(next)).await).await?;
        // Older objects must not pass for these by getting this mark.
        glance_or(self.has(before), self.check()).await?;
        let compare = vec![Compare::text(&key, Relation::Equal, padded(next))];
        let success = vec![Operation::put(&self.home.key("marked"), padded(next))];
        self.home.transact(Transaction { compare, success, failure: Vec::new() }).await?;
        // Only the highest mark counts, and the next step deletes what this one leaves.
        let (objects, home) = (self.objects.clone(), self.home.clone());
        let tidy = async move {
            objects.delete_all(&names).await?;
            let success = vec![Operation::put(&home.key(CLEARED), padded(next))];
            home.transact(Transaction { success, ..Transaction::default() }).await
        };
        _ = timeout(TIDYING_TIME, tokio::spawn(tidy)).await;
        Ok(())
    }

    async fn put_again(&self, count: u64) -> Result<()> {
        self.unless_overtaken(count, self.objects.put_again(&padded(count), Vec::new()).await).await
    }

    /// Whoever makes a higher mark deletes this one, even in the midst of its put. The higher one serves as well.
    async fn unless_overtaken(&self, count: u64, put: Result<()>) -> Result<()> {
        let Err(error) = put else { return Ok(()) };
        for _ in 0..LOOKS {
            let Ok(whole) = self.objects.sizes_from("", &padded(count)).await else { break };
            if whole.keys().any(|name| count_of(name) > Some(count)) {
                return Ok(());
            }
        }
        Err(error)
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_locked_mark_is_awaited_only_until_a_newer_one_shows() {
        let start = Instant::now();
        assert!(!unless_replaced(pending(), || ready(start.elapsed() > SILENCE)).await);
        assert_eq!(start.elapsed(), SILENCE + 2 * SHORTEST_DELAY);
        for is_there in [false, true] {
            let slow = async move {
                sleep(4 * SILENCE).await;
                is_there
            };
            assert_eq!(unless_replaced(slow, || ready(false)).await, is_there);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_locked_or_missing_mark_is_left_to_the_check() {
        let start = Instant::now();
        glance_or(pending(), ready(Ok(()))).await.unwrap();
        assert_eq!(start.elapsed(), SILENCE);
        let older = || ready(Err(Error::superseded("the store", OLDER)));
        assert!(glance_or(ready(false), older()).await.unwrap_err().is_superseded());
        glance_or(ready(true), older()).await.unwrap();
    }
}

//! Copies of etcd's logs among the objects, from which a restored etcd catches up.
//!
//! A snapshot of etcd names checkpoints and input that are deleted seconds later. So before anything is deleted, the
//! store gets the logs as they then are, which no longer need it. It also gets them before a user is told that
//! anything is safe. All are read at one revision, so they agree.
//! They lie within `objects/`, so that they go back in time with what they name.
//!
//! A copy is named `INDEX-REVISION-SINCE`: it has the keys that were put after the revision `SINCE`, up to `REVISION`,
//! when the cluster's log ended at `INDEX`. One since 0 is whole, and replaces those that sort before it.
//!
//! The store has one whole copy and up to 64 additions. Each is a CRC-32 and etcd's own reply.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::{Instant, sleep_until, timeout};

use super::backups::OldCopy;
use super::etcd::HEADS;
use super::frame::Slot;
use super::padded;
use super::pieces::PIECE_BYTES;
use super::restores::{Kinship, Point, RESTORES, Restore, kinship};
use crate::ballast::Ballast;
use crate::error::optional;
use crate::etcd::{Compare, KeyValue, Operation, Outcome, Relation, Transaction};
use crate::home::Home;
use crate::marks::CLEARED;
use crate::objects::{Objects, SILENCE};
use crate::site::{MARKS, NAMED_LOGS, OBJECTS};
use crate::{Error, Result};

/// The folder of the named logs that matter only while their writers live. They are many and busy, and are not copied.
pub const FLEETING_LOGS: &str = "array/signs";

/// A whole copy follows this many others, or sooner once they are as large as it was.
const MOST_ADDITIONS: usize = 64;
const LEAST_ADDED_BYTES: usize = 1 << 20;
/// A read of the logs is followed by a rest of this many times its length, which spares etcd.
const REST: u32 = 4;
/// A read that takes longer is held up by the link, and not by etcd.
const LONGEST_WORK: Duration = Duration::from_secs(5);
/// etcd takes 128 operations and 1.5 MiB in a transaction, unless it is told otherwise.
const PUTS_AT_ONCE: usize = 64;
const LOGS_AT_ONCE: usize = 60;
const BYTES_AT_ONCE: usize = 4 * PIECE_BYTES;

pub struct Copies {
    pub home: Arc<Home>,
    objects: Objects,
    pub ballast: Ballast,
    made: Mutex<Made>,
}

/// What this process has copied.
#[derive(Default)]
struct Made {
    revision: i64,
    /// How many more copies, and bytes, may be added to the last whole one.
    allowance: (usize, usize),
    read_at: Option<Instant>,
    rests_until: Option<Instant>,
    /// The named logs that had changed for the last addition, and so may have again.
    busy: BTreeSet<String>,
}

type Keys = BTreeMap<String, Bytes>;

/// A whole copy with its additions.
#[derive(Default)]
struct Chain {
    keys: Keys,
    /// The index of the cluster's log, and the revision, that those are of.
    index: u64,
    reached: u64,
    /// What the sound additions have that follow a hole, and the name of the first.
    beyond: Keys,
    first_beyond: Option<String>,
    /// Where the logs and the count of marks ended in the whole copy.
    whole: Option<Keys>,
    /// The index and the name of the last piece that is listed after those, and cannot be read.
    unread: Option<(u64, String)>,
}

impl Copies {
    /// `objects` are all of the store's.
    pub fn new(home: Arc<Home>, objects: &Objects) -> Self {
        Self { home, objects: folder(objects), ballast: Ballast::new(objects), made: Mutex::default() }
    }

    /// Whether there is any among all of a store's objects.
    pub async fn exist(objects: &Objects) -> Result<bool> {
        Ok(!folder(objects).is_empty().await?)
    }

    /// Returns once the store has all that was appended before this call. Calls at the same time share a copy.
    ///
    /// A dead server can leave an earlier copy locked for minutes. So their deletion is awaited only until it has fallen silent.
    pub async fn make(&self) -> Result<()> {
        // Other calls wait too, or a command could exit in the midst of that deletion.
        let Some((whole, _turn)) = self.put().await? else { return Ok(()) };
        let objects = self.objects.clone();
        let tidy = async move {
            if let Err(error) = delete_where(&objects, |other| *other < *whole).await {
                tracing::debug!(%error, "earlier copies of the log stay until the next whole one");
            }
        };
        _ = timeout(SILENCE, tokio::spawn(tidy)).await;
        Ok(())
    }

    /// After a restore, earlier copies may be of a history that has been given up, so this replaces them all.
    pub async fn begin_anew(self) -> Result<()> {
        let Some((whole, _turn)) = self.put().await? else { return Ok(()) };
        delete_where(&self.objects, |other| other != whole).await
    }

    /// Deletes them all, for their history has been given up.
    pub async fn discard(&self) -> Result<()> {
        delete_where(&self.objects, |_| true).await
    }

    /// Returns the name of the copy, if it has made a whole one, and what keeps other calls waiting.
    async fn put(&self) -> Result<Option<(String, MutexGuard<'_, Made>)>> {
        let asked_at = Instant::now();
        let mut made = self.made.lock().await;
        if made.read_at > Some(asked_at) {
            return Ok(None);
        }
        sleep_until(made.rests_until.unwrap_or(asked_at)).await;
        let (copies, bytes) = made.allowance;
        let (read_at, since) = (Instant::now(), if copies.min(bytes) > 0 { made.revision } else { 0 });
        let found = self.read_changes(since, &mut made.busy).await?;
        made.rests_until = Some(Instant::now() + read_at.elapsed().min(LONGEST_WORK) * REST);
        let (index, revision) = (self.index_in(found.value(&self.home.key("last")))?, found.revision());
        let name = [index, revision as u64, since as u64].map(padded).join("-");
        let payload = Bytes::from(found.encode_to_vec());
        drop(found);
        let (header, length) = (Slot::Snapshot(index).header(&payload), payload.len());
        let chunks = vec![header.to_vec().into(), payload];
        self.ballast.make_way_for(|| self.put_anew_if_deleted(&name, &chunks)).await?;
        (made.revision, made.read_at) = (revision, Some(read_at));
        if since > 0 {
            made.allowance = (copies - 1, bytes.saturating_sub(length));
            return Ok(None);
        }
        made.allowance = (MOST_ADDITIONS, length.max(LEAST_ADDED_BYTES));
        self.ballast.provide_for(length);
        Ok(Some((name, made)))
    }

    /// Whoever makes a whole copy deletes the earlier ones, and in a directory that fails a put which is under way.
    async fn put_anew_if_deleted(&self, name: &str, chunks: &[Bytes]) -> Result<String> {
        let mut repeats = if self.objects.is_directory() { 2 } else { 0 };
        loop {
            match self.objects.put_unique(name, chunks.to_vec(), crate::ReadBack::Later).await {
                Err(error) if error.is_unavailable() && repeats > 0 => repeats -= 1,
                outcome => return outcome,
            }
        }
    }

    /// As [`Copies::read_logs`]. etcd fetches a whole range before it drops the old keys, so this names only the logs that
    /// have changed.
    async fn read_changes(&self, since: i64, busy: &mut BTreeSet<String>) -> Result<Outcome> {
        let heads = self.home.key(&format!("{HEADS}/"));
        loop {
            let is_whole = since == 0 || busy.len() > LOGS_AT_ONCE;
            let mut ranges = self.all_but(NAMED_LOGS, since);
            for log in busy.iter().map(|name| self.home.key(&format!("{NAMED_LOGS}/{name}"))) {
                ranges.push(Operation::range_since(&format!("{log}/"), &format!("{log}0"), since));
                // They may be older than the change that they are part of.
                ranges.push(Operation::range(&format!("{log}/pieces/"), &format!("{log}/pieces0")));
            }
            let found =
                if is_whole { self.read_logs(since).await } else { self.home.read_much(ranges).await }?;
            let changed = found.found().filter_map(|entry| entry.key.strip_prefix(&heads)).map(String::from);
            let changed = BTreeSet::from_iter(changed.filter(|_| since > 0));
            if is_whole || changed.is_subset(busy) {
                *busy = changed;
                return Ok(found);
            }
            busy.extend(changed);
        }
    }

    async fn read_logs(&self, since: i64) -> Result<Outcome> {
        self.home.read_much(self.all_but(&format!("{NAMED_LOGS}/{FLEETING_LOGS}"), since)).await
    }

    fn all_but(&self, folder: &str, since: i64) -> Vec<Operation> {
        let (all, folder) = (self.home.key(""), self.home.key(folder));
        // '0' is the byte after '/'.
        vec![
            Operation::range_since(&all, &format!("{folder}/"), since),
            Operation::range_since(&format!("{folder}0"), &format!("{}0", all.trim_end_matches('/')), since),
        ]
    }

    fn index_in(&self, value: Option<Bytes>) -> Result<u64> {
        value.and_then(|text| str::from_utf8(&text).ok()?.parse().ok()).ok_or_else(|| self.home.lost())
    }

    /// The logs that the store has more of than etcd, the cluster's own last. It changes nothing.
    ///
    /// It fails if there is more beyond a hole, since what the logs need before that has been deleted. So it does if
    /// there may be more in a piece that cannot be read.
    pub async fn lead(&self) -> Result<Lead> {
        let ((Chain { keys: copied, beyond, first_beyond, whole, unread, .. }, wholes), own) =
            (self.newest().await?, self.home.key("last"));
        let present = keys_in(&self.read_logs(0).await?);
        let is_news = |(key, index): (&String, &Bytes)| {
            key.ends_with("/last") && Some(index) > copied.get(key).max(present.get(key))
        };
        let kinship = kinship(
            (&self.restores_in(&copied)?, self.end_of(&copied).unwrap_or_default()),
            (&self.restores_in(&present)?, self.end_of(&present)?),
        );
        if let Some(name) = first_beyond
            && (copied.is_empty() || kinship == Kinship::Descendant)
            && beyond.iter().any(is_news)
        {
            let cause = format!(
                "a piece of the log's copy before {name} is missing or damaged. Put it back, or try again if the store is \
                 healing. To give up all that was logged and saved since, move {name} and every later piece out of this folder"
            );
            return Err(Error::refused(self.objects.place(""), cause));
        }
        if let Some((index, name)) = unread
            && index >= self.end_of(&present)?.index
        {
            let cause = "this piece of the log's copy cannot be read. Put it back, or try again if the store is healing. To \
                         give up all that was logged and saved since, move it out of this folder";
            return Err(Error::refused(self.objects.place(&name), cause));
        }
        match kinship {
            Kinship::Descendant => {}
            Kinship::Outdated => return Ok(Lead::default()),
            Kinship::Forked => return Ok(Lead { is_forked: true, ..Lead::default() }),
        }
        // An older copy may have logs that have been removed since, or be of a history that has been given up.
        if [&own, &self.home.key("mark")].iter().any(|key| copied.get(*key) < present.get(*key)) {
            return Ok(Lead::default());
        }
        let lasts = copied.keys().filter(|key| key.ends_with("/last") && **key != own).chain([&own]);
        let lasts = lasts.filter(|last| copied.get(*last) > present.get(*last));
        let log =
            |last: &String| (last.strip_suffix("last").unwrap_or(last).into(), present.get(last).cloned());
        // A log that the snapshot lacks may have been removed since the copy was made.
        let is_old =
            |ends: &Keys| ends.iter().all(|(key, end)| present.get(key).is_none_or(|its| end <= its));
        let old_copy = match whole {
            Some(ends) if is_old(&ends) => OldCopy::InUse,
            Some(_) if wholes.iter().any(is_old) => OldCopy::Replaced,
            // The key came with the release in which every command copies the log.
            _ if present.contains_key(&self.home.key(CLEARED)) => OldCopy::Gone,
            _ => OldCopy::Unknown,
        };
        Ok(Lead { logs: lasts.map(log).collect(), copied, old_copy, is_forked: false })
    }

    /// Records that a new history starts where the log now ends, once it has caught up with this lead, if any.
    pub async fn note_restore(&self, given: Option<&Lead>) -> Result<()> {
        let success = ["mark", RESTORES].map(|name| Operation::get(&self.home.key(name))).into();
        let present = keys_in(&self.home.transact(Transaction { success, ..Transaction::default() }).await?);
        let (mut restores, mut end) = (self.restores_in(&present)?, self.end_of(&present)?);
        if let Some(lead) = given {
            end.mark = end.mark.max(self.end_of(&lead.copied).unwrap_or_default().mark);
        }
        restores.push(Restore::from(end));
        let json = serde_json::to_vec(&restores).expect("restores are plain JSON");
        let success = vec![Operation::put(&self.home.key(RESTORES), json)];
        self.home.transact(Transaction { success, ..Transaction::default() }).await.map(drop)
    }

    fn restores_in(&self, keys: &Keys) -> Result<Vec<Restore>> {
        let key = self.home.key(RESTORES);
        let parse = |json: &Bytes| serde_json::from_slice(json).map_err(|error| Error::corrupt(&key, error));
        keys.get(&key).map_or(Ok(Vec::new()), parse)
    }

    fn end_of(&self, keys: &Keys) -> Result<Point> {
        let count = |name| self.index_in(keys.get(&self.home.key(name)).cloned());
        Ok(Point { index: count("last")?, mark: count("mark").unwrap_or(0) })
    }

    /// The last whole copy that can be read, with all that follows on from it. And where the logs ended in every whole
    /// copy, of whichever key, since a backup may be from before the key was replaced.
    ///
    /// An earlier release's restore leaves the copies of the history that it gives up, which may be the longer one. But it
    /// replaces the cluster's key, and raises the [count](crate::marks) past that history's.
    async fn newest(&self) -> Result<(Chain, Vec<Keys>)> {
        let (mut by_key, mut wholes) = (BTreeMap::<Option<Bytes>, Chain>::new(), Vec::new());
        let mut unread = None;
        for name in self.objects.sizes("").await?.into_keys() {
            let numbers: Vec<u64> = stem(&name).split('-').filter_map(|number| number.parse().ok()).collect();
            let [index, revision, since] = numbers[..] else { continue };
            let Some(found) = self.read(&name, index).await? else {
                unread = Some((index, revision, name));
                continue;
            };
            let chain = by_key.entry(found.value(&self.home.key("key"))).or_default();
            if since > chain.reached {
                chain.beyond.extend(keys_in(&found));
                chain.first_beyond.get_or_insert(name);
                continue;
            }
            if since == 0 {
                let mut ends = keys_in(&found);
                ends.retain(|key, _| key.ends_with("/last") || *key == self.home.key("mark"));
                wholes.push(ends.clone());
                *chain = Chain { whole: Some(ends), ..Chain::default() };
            }
            chain.keys.extend(keys_in(&found));
            (chain.index, chain.reached) = (index, revision);
        }
        let age = |chain: &Chain| {
            let furthest = |key: String| chain.keys.get(&key).max(chain.beyond.get(&key)).cloned();
            (["mark", "last"].map(|name| furthest(self.home.key(name))), chain.reached)
        };
        let chain = by_key.into_values().max_by_key(age).unwrap_or_default();
        let unread = unread.filter(|&(index, revision, _)| (index, revision) > (chain.index, chain.reached));
        Ok((Chain { unread: unread.map(|(index, _, name)| (index, name)), ..chain }, wholes))
    }

    async fn read(&self, name: &str, index: u64) -> Result<Option<Outcome>> {
        let Some(frame) = optional(self.objects.get(name, None).await)? else { return Ok(None) };
        let place = self.objects.place(name);
        let decode = |payload| Outcome::decode(payload).map_err(|error| Error::corrupt(&place, error));
        let found = Slot::Snapshot(index).open(&place, frame).and_then(decode);
        Ok(found.inspect_err(|error| tracing::warn!("a copy of the log is damaged: {error}")).ok())
    }
}

fn folder(objects: &Objects) -> Objects {
    objects.within(OBJECTS).within(MARKS).within("copies")
}

async fn delete_where(copies: &Objects, is_replaced: impl Fn(&str) -> bool) -> Result<()> {
    let mut names = copies.list("").await?;
    names.retain(|name| is_replaced(stem(name)));
    copies.delete_all(&names).await
}

fn keys_in(outcome: &Outcome) -> Keys {
    outcome.found().map(|KeyValue { key, value, .. }| (key.clone(), value.clone())).collect()
}

/// A copy's name, without what makes it unique.
fn stem(name: &str) -> &str {
    name.split_once('.').map_or(name, |(stem, _)| stem)
}

/// What the copies have, and etcd lacks.
#[derive(Default)]
pub struct Lead {
    copied: Keys,
    /// The start of each such log's keys, and its index in etcd.
    logs: Vec<(String, Option<Bytes>)>,
    pub old_copy: OldCopy,
    /// The copies are of another history than etcd's, so there is no catching up with them.
    pub is_forked: bool,
}

impl Lead {
    pub fn is_empty(&self) -> bool {
        self.logs.is_empty() && !self.is_forked
    }

    /// Puts it in etcd. Each log moves on in one step, so this may be cut short and done again.
    pub async fn give_to(&self, home: &Home) -> Result<()> {
        for (log, present) in &self.logs {
            let last = format!("{log}last");
            let is_unchanged = match present {
                Some(index) => Compare::text(&last, Relation::Equal, String::from_utf8_lossy(index).into()),
                None => Compare::absent(&last),
            };
            for success in self.steps(log) {
                let (compare, failure) = (vec![is_unchanged.clone()], vec![Operation::get(&last)]);
                let outcome = home.transact(Transaction { compare, success, failure }).await?;
                // An attempt whose reply was lost may have taken the last step.
                if !outcome.succeeded && outcome.value(&last).as_ref() != self.copied.get(&last) {
                    let cause = "the log is in use: stop every worker, feeder and capture, and try again";
                    return Err(Error::refused(home.etcd.place(), cause));
                }
            }
        }
        Ok(())
    }

    /// The puts of a log's entries, and last those that make them count.
    fn steps(&self, log: &str) -> Vec<Vec<Operation>> {
        let put = |(key, value): (&String, &Bytes)| Operation::put(key, value.clone());
        let within = |part| self.copied.range(format!("{log}{part}/")..format!("{log}{part}0"));
        let (mut steps, mut step, mut bytes) = (Vec::new(), Vec::new(), 0);
        for entry in within("pieces").chain(within("records")) {
            if step.len() == PUTS_AT_ONCE || bytes + entry.1.len() > BYTES_AT_ONCE {
                steps.push(std::mem::take(&mut step));
                bytes = 0;
            }
            bytes += entry.1.len();
            step.push(put(entry));
        }
        let heads = ["snapshot", "trimmed", RESTORES, "last"].map(|name| format!("{log}{name}"));
        steps
            .extend([step, heads.iter().filter_map(|key| self.copied.get_key_value(key)).map(put).collect()]);
        steps
    }
}

//! The log in etcd, under `kahn/CLUSTER/`.
//!
//! | key | value |
//! | --- | --- |
//! | `last` | the index of the newest record. An append moves it by one, so no index is ever won twice |
//! | `trimmed` | the index of the snapshot, or 0 |
//! | `turn` | a request from a writer that keeps losing, until the next append takes it |
//! | `snapshot`, `records/INDEX` | a frame that holds the bytes, or their digest and the number of their pieces |
//! | `pieces/` | the [pieces](super::pieces) of large entries |
//!
//! A named log has the same under `logs/NAME/`. Each change to one puts `heads/NAME`, for the [copies](super::copies).

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};

use aws_lc_rs::digest::{SHA256, digest};
use bytes::Bytes;
use tokio::time::{Instant, timeout_at};

use super::frame::Slot;
use super::pieces::{PIECE_BYTES, Pieces};
use super::{Attempt, FLEETING_LOGS, Tail, beyond_the_end, missing, padded, removed};
use crate::etcd::{Compare, KeyValue, Operation, Outcome, Relation, Transaction, Watch};
use crate::files::off_thread;
use crate::home::Home;
use crate::marks::{APPENDS, MEMORY};
use crate::objects::Objects;
use crate::site::NAMED_LOGS;
use crate::{Error, Result};

pub const HEADS: &str = "heads";
const RECORDS_PER_PAGE: u64 = 64;
const INLINE: u8 = 0;
/// The digest of an object. It is no longer written, and such objects stay, for the backups that name them.
const POINTER: u8 = 1;
const PIECES: u8 = 2;

pub struct EtcdLog {
    pub home: Arc<Home>,
    cluster: String,
    keys: Keys,
    large: Objects,
    pieces: Pieces,
    /// Whether it has been seen to exist. Until then it is empty if it is absent, and not removed.
    is_made: AtomicBool,
    /// With the index of the newest record when it began.
    watch: Mutex<Option<(u64, Watch)>>,
}

struct Keys {
    last: String,
    trimmed: String,
    turn: String,
    snapshot: String,
    records: String,
    head: Option<String>,
}

impl Keys {
    fn new(cluster: &str) -> Self {
        let [last, trimmed, turn, snapshot, records] =
            ["last", "trimmed", "turn", "snapshot", "records/"].map(|name| format!("kahn/{cluster}/{name}"));
        let named = cluster
            .split_once(&format!("/{NAMED_LOGS}/"))
            .filter(|(_, name)| !name.starts_with(FLEETING_LOGS));
        let head = named.map(|(cluster, name)| format!("kahn/{cluster}/{HEADS}/{name}"));
        Self { last, trimmed, turn, snapshot, records, head }
    }

    fn note_change(&self) -> Option<Operation> {
        self.head.as_ref().map(|head| Operation::put(head, ""))
    }

    fn record(&self, index: u64) -> String {
        format!("{}{}", self.records, padded(index))
    }
}

/// What one look at etcd found.
enum Page {
    Records(Vec<KeyValue>),
    Trimmed { index: u64, snapshot: Bytes },
}

impl EtcdLog {
    /// Only this makes the counters, so an etcd that has lost its data can't pass for an empty log.
    pub fn creation(cluster: &str) -> Transaction {
        let keys = Keys::new(cluster);
        let mut success =
            vec![Operation::put(&keys.last, padded(0)), Operation::put(&keys.trimmed, padded(0))];
        success.extend(keys.note_change());
        let compare = vec![Compare::absent(&keys.last)];
        Transaction { compare, success, failure: Vec::new() }
    }

    /// Deletes every log whose keys start with `kahn/FOLDER/`.
    pub async fn remove_all(home: &Home, folder: &str) -> Result<()> {
        // '0' is the byte after '/'.
        let delete = |folder| Operation::delete(&format!("{folder}/"), &format!("{folder}0"));
        let success =
            [format!("kahn/{folder}")].into_iter().chain(Keys::new(folder).head).map(delete).collect();
        home.transact(Transaction { success, ..Transaction::default() }).await.map(drop)
    }

    pub fn new(home: Arc<Home>, cluster: &str, large: Objects) -> Self {
        Self {
            home,
            cluster: cluster.into(),
            keys: Keys::new(cluster),
            large,
            pieces: Pieces(format!("kahn/{cluster}/pieces/")),
            // Only `kahn init` makes the cluster's own.
            is_made: (!cluster.contains('/')).into(),
            watch: Mutex::default(),
        }
    }

    /// Makes the log, unless it has been seen.
    pub async fn make(&self) -> Result<()> {
        if !self.is_made.load(SeqCst) {
            self.home.transact(Self::creation(&self.cluster)).await?;
            self.is_made.store(true, SeqCst);
        }
        Ok(())
    }

    pub async fn append(&self, index: u64, record: Bytes, request: Option<String>) -> Result<Attempt> {
        self.make().await?;
        let (keys, slot) = (&self.keys, Slot::Record(index));
        let is_open = Compare::text(&keys.last, Relation::Equal, padded(index - 1));
        let (key, (frame, pieces)) = (keys.record(index), self.seal(slot, record, is_open.clone()).await?);
        let request = request.map(|request| Operation::put(&keys.turn, request));
        let mut transaction = Transaction {
            compare: vec![is_open],
            success: vec![
                Operation::put(&key, frame.clone()),
                Operation::put(&keys.last, padded(index)),
                Operation::put(&self.home.key(APPENDS), ""),
                Operation::get(&keys.turn),
                Operation::delete(&keys.turn, ""),
            ],
            failure: [Operation::get(&keys.last), Operation::get(&key)].into_iter().chain(request).collect(),
        };
        transaction.success.extend(pieces.into_iter().chain(keys.note_change()));
        let outcome = self.home.transact(transaction).await?;
        if outcome.succeeded {
            return Ok(Attempt::Won { request: outcome.value(&keys.turn) });
        }
        if self.counter(outcome.value(&keys.last))? < index {
            return Ok(Attempt::Short);
        }
        let Some(found) = outcome.value(&key) else { return Ok(Attempt::Lost) };
        slot.open(self.home.etcd.place(), found.clone())?;
        Ok(if found == frame { Attempt::Won { request: None } } else { Attempt::Lost })
    }

    /// Whether this is its newest record, at the cost of one key. False proves nothing.
    pub async fn ends_at(&self, index: u64) -> Result<bool> {
        let found = self.home.etcd.transact(self.look_at_end()).await?;
        Ok(found.value(&self.keys.last).is_some_and(|last| last == padded(index)))
    }

    fn look_at_end(&self) -> Transaction {
        Transaction { success: vec![Operation::get(&self.keys.last)], ..Transaction::default() }
    }

    /// Waits for the record at `index` until the deadline. Returns `None` if only a read can tell what the log has.
    pub async fn watch(&self, index: u64, seen: u64, deadline: Instant) -> Result<Option<Tail>> {
        let (keys, etcd) = (&self.keys, &self.home.etcd);
        let kept = self.watch.lock().expect("no holder panics").clone();
        let (last, mut watch) = match kept.filter(|(_, watch)| etcd.serves(watch)) {
            Some(kept) => kept,
            None => {
                let (last, found) = self.transact_finding_end(self.look_at_end()).await?;
                if last < seen {
                    return Ok(None);
                }
                let watch = etcd.watch(&keys.records, &keys.trimmed, found.revision());
                self.watch.lock().expect("no holder panics").insert((last, watch)).clone()
            }
        };
        if last >= index {
            return Ok(None);
        }
        let key = keys.record(index);
        Ok(match timeout_at(deadline, watch.reach(&key)).await {
            Ok(Some(newest)) if newest.key == key => {
                self.is_made.store(true, SeqCst);
                let record = self.unseal(Slot::Record(index), newest.value).await;
                record.ok().map(|record| Tail { snapshot: None, records: vec![record] })
            }
            Ok(_) => None,
            // A member that answers other calls would have told of a record.
            Err(_) => (etcd.serves(&watch) && self.home.silence() < MEMORY / 2).then(Tail::default),
        })
    }

    /// The transaction must read the key `last`, whose index is returned too.
    async fn transact_finding_end(&self, transaction: Transaction) -> Result<(u64, Outcome)> {
        let was_made = self.is_made.load(SeqCst);
        let outcome = self.home.transact(transaction).await?;
        let last = outcome.value(&self.keys.last);
        self.is_made.fetch_or(last.is_some(), SeqCst);
        Ok((if last.is_some() || was_made { self.counter(last)? } else { 0 }, outcome))
    }

    /// Returns `None` if the log falls short of `seen`.
    pub async fn read(&self, from: u64, seen: u64) -> Result<Option<Tail>> {
        let mut tail = Tail::default();
        let (mut next, mut doubt) = (from, self.large.doubt());
        // A distant reader that chased the newest record might never catch up.
        let mut end = None;
        loop {
            let (last, page) = self.page(next).await?;
            if last < seen {
                return Ok(None);
            }
            let end = *end.get_or_insert(last);
            let wanted = next;
            match self.absorb(page, last, &mut next, &mut tail).await {
                Ok(()) if next > end => return Ok(Some(tail)),
                Ok(()) => {}
                // A compaction may have collected a large entry since the page was read.
                Err((slot, error)) if error.is_not_found() => {
                    let overtaken = match (self.page(wanted).await?.1, slot) {
                        (Page::Trimmed { index, .. }, Slot::Record(record)) => index >= record,
                        (Page::Trimmed { index, .. }, Slot::Snapshot(snapshot)) => index > snapshot,
                        (Page::Records(_), _) => false,
                    };
                    if !overtaken && !doubt.remains().await {
                        return Err(Error::corrupt(format!("{slot} of the log"), error));
                    }
                }
                Err((_, error)) => return Err(error),
            }
        }
    }

    pub async fn compact(&self, index: u64, snapshot: Bytes) -> Result<()> {
        if index == 0 {
            return Ok(());
        }
        let keys = &self.keys;
        let is_open = Compare::text(&keys.trimmed, Relation::Less, padded(index));
        let (frame, pieces) = self.seal(Slot::Snapshot(index), snapshot, is_open.clone()).await?;
        let mut transaction = Transaction {
            compare: vec![is_open, Compare::text(&keys.last, Relation::Greater, padded(index - 1))],
            success: vec![
                Operation::put(&keys.snapshot, frame),
                Operation::put(&keys.trimmed, padded(index)),
                Operation::delete(&keys.records, &keys.record(index.saturating_add(1))),
            ],
            failure: vec![Operation::get(&keys.trimmed)],
        };
        transaction
            .success
            .extend(pieces.into_iter().chain(self.pieces.trim(index)).chain(keys.note_change()));
        let outcome = self.home.transact(transaction).await?;
        let trimmed = if outcome.succeeded { index } else { self.counter(outcome.value(&keys.trimmed))? };
        if trimmed < index {
            return Err(beyond_the_end(self.home.etcd.place(), index));
        }
        self.home.etcd.forget_history(outcome.revision()).await;
        Ok(())
    }

    /// Returns the index of the newest record, and the records from `first` or the snapshot that covers it.
    async fn page(&self, first: u64) -> Result<(u64, Page)> {
        let keys = &self.keys;
        let end = keys.record(first.saturating_add(RECORDS_PER_PAGE));
        let transaction = Transaction {
            compare: vec![Compare::text(&keys.trimmed, Relation::Less, padded(first))],
            success: vec![Operation::get(&keys.last), Operation::range(&keys.record(first), &end)],
            failure: [&keys.last, &keys.trimmed, &keys.snapshot].map(|key| Operation::get(key)).into(),
        };
        let (last, outcome) = self.transact_finding_end(transaction).await?;
        if outcome.succeeded || last == 0 {
            let records = outcome.found().filter(|entry| entry.key.starts_with(&keys.records));
            return Ok((last, Page::Records(records.cloned().collect())));
        }
        let index = self.counter(outcome.value(&keys.trimmed))?;
        Ok((last, Page::Trimmed { index, snapshot: outcome.value(&keys.snapshot).unwrap_or_default() }))
    }

    /// Adds a page to the tail, and moves `next` past what was added.
    async fn absorb(
        &self,
        page: Page,
        last: u64,
        next: &mut u64,
        tail: &mut Tail,
    ) -> Result<(), (Slot, Error)> {
        match page {
            Page::Trimmed { index, snapshot } => {
                let slot = Slot::Snapshot(index);
                let state = self.unseal(slot, snapshot).await.map_err(|error| (slot, error))?;
                *tail = Tail { snapshot: Some((index, state)), records: Vec::new() };
                *next = index + 1;
            }
            Page::Records(found) => {
                let mut found = found.into_iter();
                for index in *next..=last.min(next.saturating_add(RECORDS_PER_PAGE - 1)) {
                    let slot = Slot::Record(index);
                    let entry = found.next().filter(|entry| entry.key == self.keys.record(index));
                    let entry = entry.ok_or_else(|| (slot, missing(self.home.etcd.place(), index)))?;
                    tail.records.push(self.unseal(slot, entry.value).await.map_err(|error| (slot, error))?);
                    *next = index + 1;
                }
            }
        }
        Ok(())
    }

    fn counter(&self, value: Option<Bytes>) -> Result<u64> {
        // The cluster's own log is there, or the transaction would have failed.
        let text = value.ok_or_else(|| removed(self.home.etcd.place()))?;
        str::from_utf8(&text).ok().and_then(|text| text.parse().ok()).ok_or_else(|| self.home.lost())
    }

    /// Makes the value for etcd, and for large bytes the puts of pieces that must go with it. Equal bytes give
    /// equal values, which is how a retry recognizes its own record.
    async fn seal(&self, slot: Slot, bytes: Bytes, is_open: Compare) -> Result<(Bytes, Vec<Operation>)> {
        let mut pieces = Vec::new();
        let payload = if bytes.len() <= PIECE_BYTES {
            [&[INLINE], &bytes[..]].concat()
        } else {
            let (digest, count) =
                (fingerprint(slot, bytes.clone()).await?, bytes.len().div_ceil(PIECE_BYTES));
            pieces = self.pieces.put(&self.home, slot, &digest, bytes, is_open).await?;
            [&[PIECES], &(count as u32).to_le_bytes()[..], &digest[..]].concat()
        };
        Ok(([&slot.header(&payload), &payload[..]].concat().into(), pieces))
    }

    async fn unseal(&self, slot: Slot, frame: Bytes) -> Result<Bytes> {
        let place = self.home.etcd.place();
        let payload = slot.open(place, frame)?;
        let (bytes, digest, place) = match payload.split_first() {
            Some((&INLINE, bytes)) => return Ok(Bytes::copy_from_slice(bytes)),
            Some((&PIECES, rest)) if let Some((count, digest)) = rest.split_first_chunk() => {
                let count = u32::from_le_bytes(*count) as usize;
                (self.pieces.get(&self.home, slot, digest, count).await?, digest, place.to_owned())
            }
            Some((&POINTER, digest)) => {
                let name = format!("{slot}-{}", hex::encode(digest));
                (self.large.get(&name, None).await?, digest, self.large.place(&name))
            }
            _ => return Err(slot.damaged(place)),
        };
        if fingerprint(slot, bytes.clone()).await? == digest { Ok(bytes) } else { Err(slot.damaged(place)) }
    }
}

async fn fingerprint(slot: Slot, bytes: Bytes) -> Result<Vec<u8>> {
    off_thread(slot, move || Ok(digest(&SHA256, &bytes).as_ref().to_vec())).await
}

//! What etcd records of the one store that may use its log, under `kahn/CLUSTER/`.
//!
//! | key | value |
//! | --- | --- |
//! | `place` | where the store is, as JSON |
//! | `machine` | a fingerprint of a machine on which the store was at that place. Earlier releases lack it |
//! | `urls` | those at which the store reaches etcd, with commas between. They lack that too |
//! | `key` | a fingerprint of the cluster's key. Every change to a log is on condition that it is the writer's |
//!
//! A store from before these keys has none, and can only be read, until `kahn init` opens it.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::time::Instant;

use crate::descriptor::Descriptor;
use crate::etcd::{Client, Compare, Length, NO_LOG, Operation, Outcome, Relation, Transaction};
use crate::files::off_thread;
use crate::log::padded;
use crate::objects::Objects;
use crate::place::{Place, this_machine};
use crate::{Error, Result};

const MACHINE: &str = "machine";
const URLS: &str = "urls";

/// etcd, as one store's logs reach it.
pub struct Home {
    pub etcd: Arc<Client>,
    /// Where processes take turns at making room in etcd, if this one may write there.
    turns: Option<Objects>,
    /// When etcd last answered, and had this store's key.
    checked_at: Mutex<Instant>,
    prefix: String,
    fingerprint: String,
    pub is_recorded: bool,
    /// Whether its log had no record at opening, so that a copy has nothing to take.
    pub is_new: bool,
    /// Whether the directory that is recorded can be seen from here.
    pub is_original_in_sight: bool,
    /// The place that is recorded, if that was [disregarded](Claim::Disregard).
    pub disregarded: Option<Place>,
    /// Whether the record was made on another machine, where the same location may be another place.
    pub was_recorded_elsewhere: bool,
    /// The URLs by which the store at that place knows its etcd. This one may be a snapshot of that.
    pub recorded_urls: Vec<String>,
}

/// What to do about the record at opening.
#[derive(Clone, Copy, PartialEq)]
pub enum Claim {
    /// Check it, if there is one.
    None,
    /// Check it, or make it for a new store.
    IfNew,
    /// Check it, or make it. Only `kahn init` may.
    IfUnclaimed,
    /// Check only that the log is there.
    Disregard,
    /// Replace it, which shuts out every process that has another key.
    Replace { may_have_moved: bool },
}

impl Claim {
    /// Whether it records a store that has no record.
    pub fn takes(self, home: &Home) -> bool {
        matches!(self, Self::IfUnclaimed | Self::Replace { .. }) || (self == Self::IfNew && home.is_new)
    }
}

impl Home {
    pub async fn open(
        etcd: Arc<Client>,
        descriptor: &Descriptor,
        place: &Place,
        claim: Claim,
        turns: Option<Objects>,
    ) -> Result<Self> {
        let prefix = format!("kahn/{}/", descriptor.cluster);
        let mut home = Self {
            etcd,
            turns,
            checked_at: Instant::now().into(),
            prefix,
            fingerprint: descriptor.credentials.fingerprint(),
            is_recorded: false,
            is_new: false,
            is_original_in_sight: false,
            disregarded: None,
            was_recorded_elsewhere: false,
            recorded_urls: Vec::new(),
        };
        let keys = ["last", "key", "place", MACHINE, URLS].map(|name| home.key(name));
        let look = || Vec::from_iter(keys.iter().map(|key| Operation::get(key)));
        let [last, key, place_key, machine, urls] = keys.clone();
        let first = Transaction { success: look(), ..Transaction::default() };
        let mut found = home.transact_unchecked(first, Length::Short).await?;
        let replaces = matches!(claim, Claim::Replace { .. });
        home.is_new = found.value(&last).is_some_and(|index| index == padded(0));
        if replaces || (claim.takes(&home) && found.value(&key).is_none()) {
            let record = vec![
                Operation::put(&key, home.fingerprint.clone()),
                Operation::put(&place_key, place.to_json()),
            ];
            let compare = Vec::from_iter((!replaces).then(|| Compare::absent(&key)));
            let transaction = Transaction {
                compare,
                success: [record, home.surroundings(descriptor), look()].concat(),
                failure: look(),
            };
            found = home.transact_unchecked(transaction, Length::Short).await?;
        }
        let (Some(recorded), Some(fingerprint)) = (found.value(&place_key), found.value(&key)) else {
            return Ok(home);
        };
        let recorded = serde_json::from_slice::<Place>(&recorded);
        if claim == Claim::Disregard {
            let fingerprint = String::from_utf8_lossy(&fingerprint).into();
            let was_recorded_elsewhere = found.value(&machine).is_some_and(|it| it != this_machine());
            let urls = found.value(&urls).unwrap_or_default();
            let recorded_urls =
                String::from_utf8_lossy(&urls).split_terminator(',').map(String::from).collect();
            let disregarded = recorded.ok();
            return Ok(Self { fingerprint, disregarded, was_recorded_elsewhere, recorded_urls, ..home });
        }
        let recorded = recorded.map_err(|error| Error::corrupt(&place_key, error))?;
        let (here, there) = (place.clone(), recorded.clone());
        let look = move || Ok((here.is(&there), there.is_in_sight()));
        let (is_here, is_original_in_sight) = off_thread(&place.location, look).await?;
        if !is_here || fingerprint != home.fingerprint {
            let cause = format!(
                "this is a copy of the store that was at {}, and {} holds that one's log. If this is to take \
                 its place, run `kahn init --moved`, or `kahn init --restored --take-over` for a backup",
                recorded.location,
                home.etcd.place()
            );
            return Err(Error::refused(&place.location, cause));
        }
        let home = Self { is_recorded: true, is_original_in_sight, ..home };
        if claim != Claim::None && found.value(&machine).is_none() {
            // If etcd takes no writes, the next writer tries again.
            _ = home
                .transact(Transaction { success: home.surroundings(descriptor), ..Transaction::default() })
                .await;
        }
        Ok(home)
    }

    /// The puts that go with each record of the place.
    pub fn surroundings(&self, descriptor: &Descriptor) -> Vec<Operation> {
        let values = [(MACHINE, this_machine()), (URLS, descriptor.etcd.join(","))];
        values.map(|(name, value)| Operation::put(&self.key(name), value)).into()
    }

    /// Whether etcd has recorded another key than this descriptor's.
    pub fn has_another_key(&self, descriptor: &Descriptor) -> bool {
        self.fingerprint != descriptor.credentials.fingerprint()
    }

    pub fn key(&self, name: &str) -> String {
        format!("{}{name}", self.prefix)
    }

    /// Runs a transaction, unless the log is no longer this store's.
    pub async fn transact(&self, transaction: Transaction) -> Result<Outcome> {
        self.transact_for(transaction, Length::Short).await
    }

    /// Reads any number of keys, at one revision. Only one member is asked at a time, so a short call first finds one that
    /// answers.
    pub async fn read_much(&self, ranges: Vec<Operation>) -> Result<Outcome> {
        self.transact(Transaction::default()).await?;
        self.transact_for(Transaction { success: ranges, ..Transaction::default() }, Length::Any).await
    }

    async fn transact_for(&self, mut transaction: Transaction, length: Length) -> Result<Outcome> {
        let [last, key] = ["last", "key"].map(|name| self.key(name));
        if self.is_recorded && transaction.reads().is_none() {
            transaction.compare.push(Compare::text(&key, Relation::Equal, self.fingerprint.clone()));
        }
        for branch in [&mut transaction.success, &mut transaction.failure] {
            // No key lies between the two.
            branch.push(Operation::range(&key, &format!("{last}\0")));
        }
        let outcome = self.transact_unchecked(transaction, length).await?;
        if outcome.value(&key).map_or(self.is_recorded, |key| key != self.fingerprint) {
            return Err(crate::guard::key_replaced(self.etcd.place()));
        }
        *self.checked_at.lock().expect("no holder panics") = Instant::now();
        Ok(outcome)
    }

    /// How long ago a transaction last succeeded.
    pub fn silence(&self) -> Duration {
        self.checked_at.lock().expect("no holder panics").elapsed()
    }

    /// It must read the key `last`.
    async fn transact_unchecked(&self, transaction: Transaction, length: Length) -> Result<Outcome> {
        let outcome = self.etcd.transact_finding(&self.key("last"), transaction, length).await;
        if let Some(turns) = self.turns.as_ref().filter(|_| outcome.as_ref().is_err_and(Error::is_full)) {
            self.etcd.make_room(turns.clone());
        }
        outcome?.ok_or_else(|| self.lost())
    }

    /// Fails if etcd would refuse a write, and writes nothing. A full etcd refuses a put even in a branch that
    /// is not taken.
    pub async fn check_room(&self) -> Result<()> {
        let last = self.key("last");
        let success = vec![Operation::put(&self.key("unused"), "")];
        let never = vec![Compare::absent(&last), Compare::text(&last, Relation::Greater, String::new())];
        self.transact(Transaction { compare: never, success, failure: Vec::new() }).await.map(drop)
    }

    pub fn lost(&self) -> Error {
        Error::corrupt(self.etcd.place(), NO_LOG)
    }
}

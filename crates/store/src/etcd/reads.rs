//! Reading from an etcd that is over its quota.
//!
//! Older versions then refuse every transaction, even one that only reads, but answer plain reads. Those of one revision give the same.

use bytes::Bytes;

use super::messages::{KeyRange, RangeResponse};
use super::{Client, Member, Outcome, Transaction, encode};
use crate::{Error, Result};

impl Client {
    /// `body` is the transaction, encoded.
    pub(super) async fn transact_on(
        &self,
        member: &Member,
        transaction: &Transaction,
        body: &Bytes,
    ) -> Result<Outcome> {
        tracing::trace!(key = transaction.first_key(), writes = transaction.reads().is_none(), "asking etcd");
        let full = match self.call_member(member, "KV/Txn", body).await {
            Err(error) if error.is_full() => error,
            outcome => return outcome,
        };
        let Some([success, failure]) = transaction.reads() else { return Err(full) };
        // A user with rights to only some keys has them to this one.
        let Some(first) = success.iter().chain(&failure).next() else { return Err(full) };
        let mut outcome = Outcome::as_of(self.read_at(member, first, 0).await?);
        for compare in &transaction.compare {
            outcome.succeeded &=
                compare.holds(&self.read_at(member, &compare.read(), outcome.revision()).await?);
        }
        for range in if outcome.succeeded { success } else { failure } {
            outcome.add(self.read_at(member, range, outcome.revision()).await?);
        }
        Ok(outcome)
    }

    async fn read_at(&self, member: &Member, range: &KeyRange, revision: i64) -> Result<RangeResponse> {
        let mut range = range.clone();
        range.revision = revision;
        match self.call_member(member, "KV/Range", &encode(&range)).await {
            // The revision has been compacted meanwhile, which says nothing of the keys.
            Err(error) if error.is_not_found() => Err(Error::unavailable(&self.place, error)),
            reply => reply,
        }
    }
}

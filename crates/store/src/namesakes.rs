//! Telling a bucket from a copy of it on another server, which has its name and may have its dates.
//!
//! etcd lists the addresses at which the bucket has been reached, under `gateways/`. A process that has none of them
//! puts an object, and looks for it through those.

use std::time::Duration;

use object_store::PutMode;
use tokio::time::timeout;

use crate::descriptor::{self, Descriptor};
use crate::error::optional;
use crate::etcd::{Operation, Transaction};
use crate::home::{Claim, Home};
use crate::objects::Objects;
use crate::site::Site;
use crate::{Error, Result, s3};

/// The known addresses may be out of this machine's reach.
const LOOKING_TIME: Duration = Duration::from_secs(2);

impl Site {
    /// Fails if another server is seen to have the bucket that this log belongs to.
    pub async fn refuse_namesake(
        &self,
        objects: &Objects,
        home: &Home,
        cluster: &str,
        claim: Claim,
    ) -> Result<()> {
        let own = s3::endpoints(&self.settings)?;
        // '0' is the byte after '/'.
        let (start, end) = (home.key("gateways/"), home.key("gateways0"));
        let run = |success| home.transact(Transaction { success, ..Transaction::default() });
        match claim {
            Claim::Disregard => return Ok(()),
            Claim::Replace => drop(run(vec![Operation::delete(&start, &end)]).await?),
            Claim::None | Claim::IfUnclaimed => {}
        }
        let listed = run(vec![Operation::range(&start, &end)]).await?;
        let known = Vec::from_iter(listed.found().filter_map(|entry| entry.key.strip_prefix(&start)));
        let is_known = own.iter().any(|url| known.contains(&url.as_str()));
        // Only a writer says where the original is.
        if is_known || own.is_empty() || (known.is_empty() && claim == Claim::None) {
            return Ok(());
        }
        let theirs = self.bucket_at(&known, cluster).await;
        let is_same = match theirs {
            Some(theirs) => match are_one(objects, &theirs).await? {
                // A copy on a full disk takes no object, but its commands could still change the log.
                None => are_one(&theirs, objects).await?,
                known => known,
            },
            None => Some(true),
        };
        // Keys that can only read run no job, and vouch for no address.
        let Some(is_same) = is_same else { return Ok(()) };
        if !is_same {
            let cause = format!(
                "this is a copy of the store at {}, and {} holds that one's log. If this is to take its place, \
                 run `kahn init --moved`, or `kahn init --restored` for a backup",
                known.join(","),
                home.etcd.place()
            );
            return Err(Error::refused(&self.location, cause));
        }
        // If etcd takes no writes, the next process looks again.
        for url in &own {
            _ = run(vec![Operation::put(&format!("{start}{url}"), "")]).await;
        }
        Ok(())
    }

    /// This cluster's bucket at some other addresses, if it can be reached there.
    async fn bucket_at(&self, urls: &[&str], cluster: &str) -> Option<Objects> {
        let (mut elsewhere, first) = (self.clone(), urls.first()?);
        elsewhere.settings.0.insert(s3::ENDPOINTS.into(), urls.join(","));
        let theirs = elsewhere.objects().await.ok()?;
        let descriptor = timeout(LOOKING_TIME, theirs.get(descriptor::NAME, None)).await.ok()?.ok()?;
        (Descriptor::decode(first, &descriptor).ok()?.cluster == cluster).then_some(theirs)
    }
}

/// Whether an object that is put in one shows in the other. `None` if none can be put.
async fn are_one(own: &Objects, theirs: &Objects) -> Result<Option<bool>> {
    let trial = format!("kahn-trial-{:016x}", fastrand::u64(..));
    match own.put_in_place(&trial, "?".into(), PutMode::Overwrite).await {
        Err(error) if !error.is_unavailable() => return Ok(None),
        put => put?,
    }
    let shown = optional(theirs.get_or_prove_absent(&trial).await);
    own.delete(&trial).await?;
    Ok(Some(shown?.is_some()))
}

//! Telling a store from a copy that has its name, dates and inodes: a bucket on another server, or the snapshot of a
//! file system.
//!
//! etcd lists the addresses at which the store has been reached, under `gateways/`: a bucket's servers, or the paths at
//! which a directory's file system begins. A process writes to any other only once it has proof that this leads to the
//! same store. It gets that from a known address, or else by seeing another process's mark arrive.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use object_store::PutMode;
use tokio::time::timeout;

use crate::descriptor::{self, Descriptor};
use crate::error::optional;
use crate::etcd::{Operation, Transaction};
use crate::files::off_thread;
use crate::home::{Claim, Home};
use crate::location::Location;
use crate::marks::Marks;
use crate::objects::{Objects, trial_name};
use crate::origin::UNRECORDED;
use crate::site::{Found, MARKS, Site};
use crate::{Error, Result, s3};

/// The known addresses may be out of this machine's reach.
const LOOKING_TIME: Duration = Duration::from_secs(2);

const ADVICE: &str = "If this is to take its place, run `kahn init --moved`, or `kahn init --restored --take-over` for a backup";

impl Site {
    /// Fails if another server is seen to have the bucket that this log belongs to. If it may be a copy, returns why
    /// this process must not write. If only some of its addresses may lead to one, `objects` lose those.
    pub async fn refuse_namesake(
        &self,
        objects: &mut Objects,
        home: &Arc<Home>,
        found: &Found,
        claim: Claim,
    ) -> Result<Option<Error>> {
        let own = self.addresses(found).await?;
        let (start, end) = gateways(home);
        let run = |success| home.transact(Transaction { success, ..Transaction::default() });
        if claim == Claim::Disregard {
            return Ok(None);
        }
        let listed = run(vec![Operation::range(&start, &end)]).await?;
        let mut known = Vec::from_iter(listed.found().filter_map(|entry| entry.key.strip_prefix(&start)));
        // A copy may come to answer at any of the others.
        if claim == (Claim::Replace { may_have_moved: true }) {
            let others = known.extract_if(.., |url| !own.iter().any(|own| own == url));
            run(others.map(|url| Operation::delete(&format!("{start}{url}"), "")).collect()).await?;
        }
        let (mut proved, new): (Vec<_>, Vec<_>) =
            own.iter().map(String::as_str).partition(|url| known.contains(url));
        if !claim.takes(home) && (!home.is_recorded || (known.is_empty() && !new.is_empty())) {
            return Ok((!home.is_new).then(|| Error::refused(&self.location, UNRECORDED)));
        }
        if new.is_empty() {
            return Ok(None);
        }
        let original =
            format!("the store at {}, and {} holds that one's log", known.join(","), home.etcd.place());
        let references = if proved.is_empty() { known.clone() } else { proved.clone() };
        let prove = |url| self.prove(url, &references, objects, home, found);
        let (mut failure, proofs) = (None, join_all(Vec::from_iter(new.iter().copied().map(prove))).await);
        for (url, proof) in new.into_iter().zip(proofs) {
            match proof {
                Ok(Some(true)) => {
                    // If etcd takes no writes, the next process looks again.
                    _ = run(vec![Operation::put(&format!("{start}{url}"), "")]).await;
                    proved.push(url);
                }
                Ok(Some(false)) => {
                    let cause = format!("at {url}, this is a copy of {original}. {ADVICE}");
                    return Err(Error::refused(&self.location, cause));
                }
                Ok(None) => {}
                Err(error) => failure = Some(error),
            }
        }
        if proved.is_empty() {
            failure.map_or(Ok(()), Err)?;
            let doubt = format!(
                "this may be a copy of {original}. It can only be read until that is in reach or has a worker \
                 running. {ADVICE}"
            );
            return match claim {
                Claim::IfNew => Err(Error::unavailable(&self.location, doubt)),
                _ => Ok(Some(Error::refused(&self.location, doubt))),
            };
        }
        if proved.len() < own.len() {
            tracing::warn!(
                "only {} will be used, since the other S3 addresses are new and give no proof",
                proved.join(",")
            );
            *objects = self.through(&proved).objects().await?;
        }
        Ok(None)
    }

    async fn addresses(&self, found: &Found) -> Result<Vec<String>> {
        let place = found.place.clone();
        match self.location {
            Location::S3 { .. } => s3::endpoints(&self.settings),
            _ => off_thread(&self.location, move || Ok(Vec::from_iter(place.file_system()))).await,
        }
    }

    /// Fails unless a backup that is not to take over has this etcd to itself: it is the store that etcd knows, or etcd is
    /// neither the one that the backup `came_with`, nor the one that the original has had since. An idle original's etcd has just what its snapshot has.
    pub async fn refuse_originals_etcd(
        &self,
        marks: &Marks,
        found: &Found,
        came_with: &Descriptor,
    ) -> Result<()> {
        let home = &marks.home;
        let Some(recorded) = home.disregarded.clone() else { return Ok(()) };
        let (mut is_originals, mut original) = (false, came_with.clone());
        for urls in
            BTreeSet::from([&came_with.etcd, &home.recorded_urls]).into_iter().filter(|urls| !urls.is_empty())
        {
            original.etcd.clone_from(urls);
            is_originals =
                is_originals || *urls == found.descriptor.etcd || self.is_etcd_of(home, &original).await?;
        }
        if !is_originals {
            return Ok(());
        }
        let (place, location) = (found.place.clone(), recorded.location.clone());
        let mut is_own = off_thread(&self.location, move || Ok(place.is(&recorded))).await?;
        // The objects may have been put back. On another machine they may as well be a copy.
        if !is_own && location == found.place.location && !home.was_recorded_elsewhere {
            is_own = !marks.are_going_elsewhere().await?;
        }
        if let Location::S3 { .. } = self.location {
            let (start, end) = gateways(home);
            let success = vec![Operation::range(&start, &end)];
            let listed = home.transact(Transaction { success, ..Transaction::default() }).await?;
            let is_known = |url: &String| listed.value(&format!("{start}{url}")).is_some();
            is_own &= listed.found().next().is_none() || self.addresses(found).await?.iter().any(is_known);
        }
        let cause = format!(
            "this is a copy of the store that was at {location}, and {} holds that one's log. Restore its snapshot to \
             another etcd, at other URLs, and give those with --etcd. If the original is out of use, add --take-over",
            home.etcd.place()
        );
        if is_own { Ok(()) } else { Err(Error::refused(&self.location, cause)) }
    }

    /// Whether a key that is put in this etcd shows at a descriptor's URLs.
    async fn is_etcd_of(&self, home: &Home, descriptor: &Descriptor) -> Result<bool> {
        let trial = home.key(&trial_name());
        let only = |operation| Transaction { success: vec![operation], ..Transaction::default() };
        home.transact(only(Operation::put(&trial, "?"))).await?;
        let look = async { self.etcd(descriptor).await?.transact(only(Operation::get(&trial))).await };
        let shown = timeout(LOOKING_TIME, look).await;
        home.transact(only(Operation::delete(&trial, ""))).await?;
        Ok(matches!(shown, Ok(Ok(found)) if found.value(&trial).is_some()))
    }

    /// Whether a new address leads to the same store as the known ones, if that can be told.
    async fn prove(
        &self,
        url: &str,
        known: &[&str],
        objects: &Objects,
        home: &Arc<Home>,
        found: &Found,
    ) -> Result<Option<bool>> {
        let cluster = &found.descriptor.cluster;
        let (objects, is_same) = match self.location {
            _ if known.is_empty() => return Ok(Some(true)),
            Location::S3 { .. } => {
                // A lone address has just given the descriptor, however slowly.
                let is_alone = s3::endpoints(&self.settings)?.len() == 1;
                let own =
                    if is_alone { Some(objects.clone()) } else { self.bucket_at(&[url], cluster).await };
                let Some(own) = own else { return Ok(None) };
                let is_same = self.is_bucket_at(&own, known, cluster).await?;
                (own, is_same)
            }
            // Had it been on another device, it would have been refused by now.
            _ => (objects.clone(), home.is_original_in_sight.then_some(true)),
        };
        if is_same.is_some() {
            return Ok(is_same);
        }
        // A store with no mark has no records yet, and whichever is written to first makes the other too old.
        let marks = Marks::new(home.clone(), objects.within(MARKS));
        Ok((marks.in_etcd().await? == 0 || marks.are_arriving().await?).then_some(true))
    }

    /// Whether these addresses lead to this very bucket, if that can be told.
    async fn is_bucket_at(&self, own: &Objects, urls: &[&str], cluster: &str) -> Result<Option<bool>> {
        let Some(theirs) = self.bucket_at(urls, cluster).await else { return Ok(None) };
        match are_one(own, &theirs).await? {
            // A copy on a full disk takes no object, but its commands could still change the log.
            None => are_one(&theirs, own).await,
            known => Ok(known),
        }
    }

    /// This cluster's bucket at some addresses, if it can be reached there.
    async fn bucket_at(&self, urls: &[&str], cluster: &str) -> Option<Objects> {
        let (first, theirs) = (urls.first()?, self.through(urls).objects().await.ok()?);
        let descriptor = timeout(LOOKING_TIME, theirs.get(descriptor::NAME, None)).await.ok()?.ok()?;
        (Descriptor::decode(first, &descriptor).ok()?.cluster == cluster).then_some(theirs)
    }

    fn through(&self, urls: &[&str]) -> Self {
        let mut site = self.clone();
        site.settings.0.insert(s3::ENDPOINTS.into(), urls.join(","));
        site
    }
}

/// Has an etcd that is to be a copy's own forget the original, so that an `init` which is cut short can be run again.
pub async fn forget_original(home: &Home, found: &Found) -> Result<()> {
    let ((start, end), mut success) = (gateways(home), home.surroundings(&found.descriptor));
    success
        .extend([Operation::put(&home.key("place"), found.place.to_json()), Operation::delete(&start, &end)]);
    home.transact(Transaction { success, ..Transaction::default() }).await.map(drop)
}

/// The range of the keys that list the addresses.
fn gateways(home: &Home) -> (String, String) {
    // '0' is the byte after '/'.
    (home.key("gateways/"), home.key("gateways0"))
}

/// Whether an object that is put in one shows in the other. `None` if none can be put.
async fn are_one(own: &Objects, theirs: &Objects) -> Result<Option<bool>> {
    let trial = trial_name();
    match own.put_in_place(&trial, "?".into(), PutMode::Overwrite).await {
        Err(error) if !error.is_unavailable() => return Ok(None),
        put => put?,
    }
    let shown = optional(theirs.get_or_prove_absent(&trial).await);
    own.delete(&trial).await?;
    Ok(Some(shown?.is_some()))
}

//! Setting a store up, and changing where it is or what its key is.
//!
//! The design is explained in `journal/decisions/only-init-says-who-a-store-is.md`.

use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use kahn_transport::Credentials;

use crate::ballast::Ballast;
use crate::descriptor::Descriptor;
use crate::error::{At, optional};
use crate::etcd::{Operation, Transaction};
use crate::files::off_thread;
use crate::guard::Guard;
use crate::home::Claim;
use crate::location::Location;
use crate::log::{Absence, Backend, Copies, Direction, DirectoryLog, EtcdLog, Witness, direction};
use crate::marks::Marks;
use crate::mounts::Mounts;
use crate::namesakes::forget_original;
use crate::origin::Lineage;
use crate::privacy::{Outsiders, close};
use crate::site::{Found, LOG, MARKS, NAMED_LOGS, Root, Save, Site, foreign_owner};
use crate::{Error, Log, Patience, Result, Store, http, link, s3};

const TOO_OLD: &str = "etcd's snapshot is from an earlier release, and these objects have been restored, moved or given a \
                       new key since, so their history may be another. Put back a newer snapshot, or the whole directory \
                       or prefix that was copied with this one";

/// How to set a store up.
#[derive(Clone, Debug, Default)]
pub struct InitOptions {
    /// The client URLs of the etcd servers that are to hold the log. With none, a directory holds its own.
    pub etcd: Vec<String>,
    /// Whether S3 and etcd may be reached over `http://` on other machines.
    pub is_network_trusted: bool,
    /// What has happened to an existing store. It gets a new key, which shuts out every process that has it open.
    pub adoption: Option<Adoption>,
    /// Whether a restored store gets the original's files and disks. If not, it is a copy.
    pub takes_over: bool,
    /// The user's word on a restore of etcd, for when a backup may have been copied over the store.
    pub direction: Option<Direction>,
}

impl InitOptions {
    /// Whether the store is to have the folders that its [links](link) lead to, whoever has had them.
    fn takes_links(&self) -> bool {
        self.takes_over || matches!(self.adoption, Some(Adoption::Moved))
    }
}

/// Why a store gets a new key.
#[derive(Clone, Debug)]
pub enum Adoption {
    /// Only the key is to change.
    NewKey,
    /// This is a whole copy, and the log is to be its own from now on.
    Moved,
    /// The log, the objects or both are from a backup. This record is appended once the key has changed.
    Restored(Bytes),
}

impl Site {
    pub async fn init(&self, options: InitOptions) -> Result<Store> {
        let etcd = self.etcd_addresses(&options)?;
        let root = self.root().await?;
        let mut found = match self.load(&root).await? {
            Some(found) => found,
            None if options.adoption.is_some() => return Err(self.refusal("there is no kahn store here")),
            None => self.create(&root, &etcd).await?,
        };
        if let (Root::Directory(path), true) = (root.clone(), options.takes_links()) {
            found.read_only = off_thread(&self.location, move || foreign_owner(&path)).await?;
        }
        found.read_only.clone().map_or(Ok(()), Err)?;
        if let Root::Directory(path) = root.clone() {
            off_thread(&self.location, move || {
                close(&path, Outsiders::All);
                Ok(())
            })
            .await?;
        }
        let (came_with, mut has_caught_up) = (found.descriptor.clone(), false);
        let is_adopted = options.adoption.is_some();
        if self.readdress(&mut found, etcd, &options).await? || is_adopted {
            found = self.rewrite(&root, found, &came_with, options, &mut has_caught_up).await?;
        }
        if let Root::Directory(path) = root.clone() {
            off_thread(&self.location, move || Ok(Mounts::of_this_user().forget(&path))).await?;
        }
        let store = self.open_found(&root, found, Claim::IfUnclaimed).await?;
        store.0.has_caught_up.get_or_init(|| has_caught_up);
        store.log().read(u64::MAX).await?;
        // Earlier releases acknowledged what they had not copied.
        if !is_adopted
            && store.0.copies.as_ref().is_some_and(|copies| !copies.home.is_new)
            && let Err(error) = store.copy_logs().await
        {
            tracing::warn!("cannot copy the log to the store: {error}");
        }
        store.refill_ballast().await;
        if let Root::S3(_) = root {
            let success = vec![Operation::put(&self.tenant_key(), store.cluster_id().to_owned())];
            // A full etcd must not keep the store from being opened.
            _ = self
                .etcd(&store.0.descriptor)
                .await?
                .transact(Transaction { success, ..Transaction::default() })
                .await;
        }
        if let Root::S3(objects) = &root
            && objects.keeps_versions().await.unwrap_or(false)
        {
            tracing::warn!(
                "the bucket keeps versions, so what kahn deletes still takes room: turn that off, or have a lifecycle \
                 rule expire old versions and delete markers"
            );
        }
        Ok(store)
    }

    pub fn etcd_addresses(&self, options: &InitOptions) -> Result<Vec<String>> {
        let etcd = http::parse_endpoints("etcd", &options.etcd)?;
        if !options.is_network_trusted {
            self.refuse_plain_http(&etcd)?;
        }
        Ok(etcd)
    }

    /// Gives the descriptor these addresses, if there are any, and returns whether they are new. It saves nothing.
    pub async fn readdress(
        &self,
        found: &mut Found,
        etcd: Vec<String>,
        options: &InitOptions,
    ) -> Result<bool> {
        if found.descriptor.etcd.is_empty() && !etcd.is_empty() {
            let cause =
                "this store keeps its log in its directory, and can't move it to etcd: use a new store";
            return Err(self.refusal(cause));
        }
        let is_new = !etcd.is_empty() && etcd != found.descriptor.etcd;
        if is_new {
            found.descriptor.etcd = etcd;
            self.etcd(&found.descriptor).await?.check_members(&found.descriptor.cluster).await?;
        }
        if !options.is_network_trusted {
            self.refuse_plain_http(&found.descriptor.etcd)?;
        }
        Ok(is_new)
    }

    fn refusal(&self, cause: &str) -> Error {
        Error::refused(&self.location, cause)
    }

    fn refuse_plain_http(&self, etcd: &[String]) -> Result<()> {
        let is_bucket = matches!(self.location, Location::S3 { .. });
        let s3 = if is_bucket { s3::endpoints(&self.settings)? } else { Vec::new() };
        for (endpoints, harm) in [(&s3[..], "read the cluster's key"), (etcd, "rewrite the log")] {
            if let Some(url) = endpoints.iter().find(|url| http::is_exposed(url)) {
                let advice = "Use https://, or pass --trusted-network if only the cluster is on that network";
                return Err(Error::refused(
                    url,
                    format!("over http://, anyone on the network can {harm}. {advice}"),
                ));
            }
        }
        Ok(())
    }

    async fn create(&self, root: &Root, etcd: &[String]) -> Result<Found> {
        let fresh = Descriptor::generate(etcd.to_vec());
        // The log comes first, so that no descriptor names a log that was never made.
        if !etcd.is_empty() {
            self.create_log(&fresh).await?;
        } else if let Root::S3(_) = root {
            return Err(self.refusal("an S3 store needs etcd for its log: pass --etcd URL,URL,URL"));
        }
        self.save(root, fresh, Save::IfAbsent).await
    }

    async fn create_log(&self, descriptor: &Descriptor) -> Result<()> {
        let etcd = self.etcd(descriptor).await?;
        etcd.check_members(&descriptor.cluster).await?;
        etcd.transact(EtcdLog::creation(&descriptor.cluster)).await.map(drop)
    }

    /// Replaces the descriptor, and then what etcd records of it. If it is cut short between the two, the store
    /// passes for a copy until it is adopted.
    async fn rewrite(
        &self,
        root: &Root,
        mut found: Found,
        came_with: &Descriptor,
        options: InitOptions,
        has_caught_up: &mut bool,
    ) -> Result<Found> {
        let (takes_links, InitOptions { adoption, takes_over, direction: asked, .. }) =
            (options.takes_links(), options);
        let mut objects = self.objects_of(root, &found).await?;
        let is_elsewhere = matches!(adoption, Some(Adoption::Moved | Adoption::Restored(_)));
        let claim = if is_elsewhere { Claim::Disregard } else { Claim::IfUnclaimed };
        // etcd's snapshot may be from before the store was made. At other addresses it may as well be the wrong etcd.
        let may_begin_anew =
            asked.map_or(came_with.etcd == found.descriptor.etcd, |it| it == Direction::Forward);
        let marks = match self.marks(&mut objects, &mut found, claim).await {
            Err(lost)
                if lost.is_corrupt() && takes_over && may_begin_anew && Copies::exist(&objects).await? =>
            {
                self.create_log(&found.descriptor).await?;
                self.marks(&mut objects, &mut found, claim).await?
            }
            marks => marks?,
        };
        let unguarded = |found: &Found, marks: &Option<Marks>| {
            let home = marks.as_ref().map(|marks| marks.home.clone());
            Result::<_>::Ok(
                self.assemble(objects.clone(), found.clone(), home, Guard::new(None, None))?.log(),
            )
        };
        found.read_only.clone().map_or(Ok(()), Err)?;
        // A descriptor that etcd cannot record would shut everybody out. Meanwhile, room is made if it can be.
        if let Some(marks) = &marks {
            Patience::BRIEF.retry(|| marks.home.check_room()).await?;
        }
        let (mut lead, mut goes_back, mut new_home) = (None, false, None);
        match (marks, &adoption) {
            (None, Some(Adoption::Restored(_))) => {
                if (Lineage { place: &found.place, objects: &objects, home: None }).was_overwritten().await? {
                    return Err(self.refusal(
                        "a backup seems to have been copied over newer files of the log, which would undo it. Empty \
                         the directory and copy the backup again, or to keep the newer log, delete the folder `marks`",
                    ));
                }
            }
            (None, _) => {}
            // A log that cannot be read costs no key.
            (Some(marks), Some(Adoption::Restored(_))) => {
                if !takes_over {
                    self.refuse_originals_etcd(&marks, &found, came_with).await?;
                    new_home = (came_with.etcd != found.descriptor.etcd).then(|| marks.home.clone());
                }
                if marks.home.has_another_key(&found.descriptor) && marks.predate_restores().await? {
                    return Err(self.refusal(TOO_OLD));
                }
                let found_lead = Copies::new(marks.home.clone(), &objects).lead().await?;
                if !found_lead.is_empty() {
                    let chosen = direction(&found_lead, marks.has_old_mark().await?, asked);
                    goes_back = chosen.map_err(|cause| self.refusal(cause))? == Direction::Back;
                    // No process may start on the log before it has caught up. This fails if none could anyway.
                    _ = marks.denounce().await;
                }
                unguarded(&found, &Some(marks))?.read(1).await?;
                lead = Some(found_lead);
            }
            (Some(marks), Some(Adoption::Moved)) => marks.check_copy().await?,
            (Some(marks), _) => marks.check().await?,
        }
        if let Some(home) = new_home {
            forget_original(&home, &found).await?;
        }
        if adoption.is_some() {
            found.descriptor.credentials = Credentials::generate();
        }
        let ballast = Ballast::new(&objects);
        if let (Root::Directory(path), true) = (root, takes_links) {
            let claim = || {
                let path = path.clone();
                off_thread(&self.location, move || link::claim(&path))
            };
            ballast.make_way_for(claim).await?;
        }
        let mut found =
            ballast.make_way_for(|| self.save(root, found.descriptor.clone(), Save::Replace)).await?;
        let marks = self
            .marks(&mut objects.clone(), &mut found, Claim::Replace { may_have_moved: is_elsewhere })
            .await?;
        // It may have been moved onto a backup, whose copies of the log would show a later restore that it is to go back.
        if let (Some(Adoption::Moved), Some(marks)) = (&adoption, &marks)
            && let Err(error) = Copies::new(marks.home.clone(), &objects).begin_anew().await
        {
            tracing::warn!("cannot copy the log to the store: {error}");
        }
        let Some(Adoption::Restored(record)) = adoption else { return Ok(found) };

        let lineage = Lineage {
            place: &found.place,
            objects: &objects,
            home: marks.as_ref().map(|marks| &*marks.home),
        };
        if let (None, Root::Directory(path)) = (&marks, root) {
            return self
                .restore_own_log(path.clone(), lineage, record, takes_over)
                .await
                .map(|()| found.clone());
        }
        lineage.note_restore(takes_over).await?;
        if let Some((lead, marks)) = lead.as_ref().filter(|lead| !lead.is_empty()).zip(marks.as_ref()) {
            if goes_back {
                Copies::new(marks.home.clone(), &objects).discard().await?;
                tracing::warn!(
                    "a backup has been copied over the store, so the log stays as etcd's snapshot has it"
                );
            } else {
                lead.give_to(&marks.home).await?;
                *has_caught_up = !marks.home.is_new;
                tracing::warn!(
                    "the log has caught up with the store's copy of it, so commands since etcd's snapshot still hold"
                );
            }
        }
        if let Some(marks) = &marks {
            let given = lead.as_ref().filter(|_| !goes_back);
            Copies::new(marks.home.clone(), &objects).note_restore(given).await?;
        }
        append(&unguarded(&found, &marks)?, record).await?;
        if let Some(marks) = marks {
            if let Err(error) = Copies::new(marks.home.clone(), &objects).begin_anew().await {
                tracing::warn!("cannot copy the log to the store: {error}");
            }
            ballast.make_way_for(|| marks.accept()).await?;
        }
        Ok(found)
    }

    /// The marks go last, so that a store whose restore was cut short is still refused.
    async fn restore_own_log(
        &self,
        root: PathBuf,
        lineage: Lineage<'_>,
        record: Bytes,
        takes_over: bool,
    ) -> Result<()> {
        let log = Arc::new(DirectoryLog::new(&root, LOG, None, Absence::Damage).disregarding_marks());
        let copied = log.clone();
        off_thread(&self.location, move || copied.remake_empty_folders()).await?;
        lineage.note_restore(takes_over).await?;
        append(&Log::new(Backend::Directory(log), Guard::new(None, None), true), record).await?;
        off_thread(&self.location, move || {
            let (named, witness) = (root.join(MARKS).join(NAMED_LOGS), Witness::new(&root));
            optional(std::fs::remove_dir_all(&named).at(&named))?;
            witness.forget().map(|()| witness.mark())
        })
        .await
    }
}

async fn append(log: &Log, record: Bytes) -> Result<()> {
    let mut next = 1;
    loop {
        let tail = log.read(next).await?;
        next = tail.snapshot.map_or(next, |(index, _)| index + 1) + tail.records.len() as u64;
        if log.append(next, record.clone()).await? {
            return Ok(());
        }
    }
}

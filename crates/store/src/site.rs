//! Finding and opening a store.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use object_store::PutMode;
use tokio::time::{sleep, timeout};

use crate::anchor::Anchor;
use crate::bookmark::Bookmark;
use crate::descriptor::{self, Descriptor};
use crate::error::{At, Kind, optional};
use crate::files::{self, Staged, off_thread};
use crate::guard::Guard;
use crate::home::{Claim, Home};
use crate::location::Location;
use crate::log::{Absence, Backend, Copies, DirectoryLog, EtcdLog, NamedLogs};
use crate::marks::Marks;
use crate::mounts::Mounts;
use crate::objects::Objects;
use crate::origin::{Lineage, UNRECORDED};
use crate::place::Place;
use crate::privacy::{Outsiders, close};
use crate::settings::Settings;
use crate::store::Parts;
use crate::{Error, InitOptions, Log, Result, Store, etcd, link, names};

pub const OBJECTS: &str = "objects";
pub const LOG: &str = "log";
pub const NAMED_LOGS: &str = "logs";
pub const MARKS: &str = "marks";

/// A client that has a bookmark waits no longer for a bucket's descriptor.
const BUCKET_PATIENCE: Duration = Duration::from_secs(2);

/// A location where a store is, or may be made.
#[derive(Clone)]
pub struct Site {
    pub location: Location,
    pub settings: Settings,
}

#[derive(Clone)]
pub enum Root {
    Directory(PathBuf),
    S3(Objects),
}

pub enum Save {
    IfAbsent,
    Replace,
}

/// A store, before its log has been looked at.
#[derive(Clone)]
pub struct Found {
    pub descriptor: Descriptor,
    pub place: Place,
    /// Why this process must not write to it, if so.
    pub read_only: Option<Error>,
}

impl Site {
    pub fn new(location: &str, settings: Settings) -> Result<Self> {
        Ok(Self { location: Location::parse(location)?, settings })
    }

    pub async fn open(&self) -> Result<Store> {
        let root = self.root().await?;
        let found = match (self.load_if_mounted(&root).await?, &self.location) {
            (Some(found), _) => found,
            (None, Location::Directory(_)) => {
                self.save(&root, Descriptor::generate(Vec::new()), Save::IfAbsent).await?
            }
            (None, Location::S3 { .. }) => return Err(self.absent()),
        };
        found.read_only.clone().map_or(Ok(()), Err)?;
        let store = self.open_found(&root, found, Claim::IfNew).await?;
        // An earlier release made none.
        store.log().refill_reserve().await;
        Ok(store)
    }

    pub async fn open_existing(&self) -> Result<Store> {
        let root = self.root().await?;
        let found = self.load_if_mounted(&root).await?.ok_or_else(|| self.absent())?;
        self.open_found(&root, found, Claim::None).await
    }

    /// A dead MinIO server can leave the descriptor locked for minutes. A listing takes no lock, and shows whether it
    /// has been written since the bookmark was.
    async fn find_by_bookmark(&self, root: &Root) -> Option<Found> {
        let Root::S3(objects) = root else { return None };
        sleep(BUCKET_PATIENCE).await;
        let noted = self.bookmarked().await.ok()??;
        let written = objects.listed_time(descriptor::NAME).await.ok()??;
        let written = written.duration_since(std::time::UNIX_EPOCH).ok()?.as_secs() as i64;
        (noted.place == Place::in_bucket(self.location.to_string(), written)).then_some(noted)
    }

    async fn bookmarked(&self) -> Result<Option<Found>> {
        let bookmark = Bookmark::of(self);
        off_thread(&self.location, move || Ok(bookmark.and_then(|it| it.read()))).await
    }

    /// See [`Store::open_even_without_objects`].
    pub async fn open_even_without_objects(&self) -> Result<Store> {
        let Some(noted) = self.bookmarked().await? else {
            return self.open_existing().await;
        };
        let root = self.root().await?;
        let silence = |_| Error::unavailable(&self.location, format!("no answer in {BUCKET_PATIENCE:?}"));
        match timeout(BUCKET_PATIENCE, self.load(&root)).await.map_err(silence).flatten() {
            Err(absence) if absence.is_unavailable() => {
                self.open_logs(&root, noted, absence.clone().for_good()).await.map_err(|_| absence)
            }
            found => self.open_found(&root, found?.ok_or_else(|| self.absent())?, Claim::None).await,
        }
    }

    /// etcd's key for the cluster that was last set up here. An earlier one's keys stay, and agree with its bookmarks.
    pub fn tenant_key(&self) -> String {
        format!("kahn/tenants/{}", self.location)
    }

    /// etcd refuses a descriptor that is out of date.
    async fn open_logs(&self, root: &Root, found: Found, absence: Error) -> Result<Store> {
        let (etcd, key) = (Arc::new(self.etcd(&found.descriptor).await?), self.tenant_key());
        let look = etcd::Transaction { success: vec![etcd::Operation::get(&key)], ..Default::default() };
        if etcd.transact(look).await?.value(&key).is_some_and(|tenant| tenant != found.descriptor.cluster) {
            return Err(absence);
        }
        let home = Home::open(etcd, &found.descriptor, &found.place, Claim::None, None).await?;
        let mut objects = self.objects_of(root, &found).await?;
        objects.absence = Some(absence.clone());
        self.assemble(objects, found, Some(home.into()), Guard::new(Some(absence), None))
    }

    /// See [`Store::open_copy`].
    pub async fn open_copy(&self, options: &InitOptions) -> Result<Store> {
        let (root, etcd) = (self.root().await?, self.etcd_addresses(options)?);
        let mut found = self.load(&root).await?.ok_or_else(|| self.absent())?;
        self.readdress(&mut found, etcd, options).await?;
        let mut objects = self.objects_of(&root, &found).await?;
        let marks = self.marks(&mut objects, &mut found, Claim::Disregard).await?;
        if let Some(marks) = &marks {
            marks.check_copy().await?;
        }
        let guard =
            Guard::new(Some(Error::refused(&self.location, "this copy is only being looked at")), None);
        self.assemble(objects, found, marks.map(|marks| marks.home), guard)
    }

    async fn load_if_mounted(&self, root: &Root) -> Result<Option<Found>> {
        let found = tokio::select! {
            found = self.load(root) => found?,
            Some(noted) = Box::pin(self.find_by_bookmark(root)) => Some(noted),
        };
        let Root::Directory(path) = root.clone() else { return Ok(found) };
        let cluster = found.as_ref().map(|found| found.descriptor.cluster.clone());
        off_thread(&self.location, move || Mounts::of_this_user().check(&path, cluster.as_deref())).await?;
        // It may have been mounted just now.
        if found.is_some() { Ok(found) } else { self.load(root).await }
    }

    pub async fn open_found(&self, root: &Root, mut found: Found, claim: Claim) -> Result<Store> {
        let mut objects = self.objects_of(root, &found).await?;
        let marks = self.marks(&mut objects, &mut found, claim).await?;
        if let (Some(_), Root::Directory(path)) = (&marks, root.clone()) {
            let cluster = found.descriptor.cluster.clone();
            off_thread(&self.location, move || Ok(Mounts::of_this_user().remember(&path, &cluster))).await?;
        }
        if let (None, Root::Directory(path)) = (&found.read_only, root.clone()) {
            let has_log = marks.is_none();
            off_thread(&self.location, move || {
                if claim != Claim::None {
                    close(&path, Outsiders::BeyondItsGroup);
                }
                // If this fails, the log says which folder it lacks.
                _ = has_log
                    .then(|| DirectoryLog::new(&path, LOG, None, Absence::Damage).remake_empty_folders());
                Ok(())
            })
            .await?;
        }
        let home = marks.as_ref().map(|marks| marks.home.clone());
        let lineage = Lineage { place: &found.place, objects: &objects, home: home.as_deref() };
        if found.read_only.is_none() && lineage.is_unrecorded().await? {
            match claim {
                Claim::IfUnclaimed => lineage.record().await?,
                _ => found.read_only = Some(Error::refused(&self.location, UNRECORDED)),
            }
        }
        found.read_only.clone().filter(|_| claim != Claim::None).map_or(Ok(()), Err)?;
        if found.read_only.is_none() && home.is_none() {
            lineage.note_if_new().await?;
            // This only takes a note for a later restore. The log goes on while the objects are out of reach.
            _ = lineage.was_overwritten().await;
        }
        let guard = Guard::new(found.read_only.clone(), marks);
        guard.confirm().await?;
        let origin = if claim == Claim::None { Default::default() } else { lineage.find().await? };
        let store = self.assemble(objects, found, home, guard)?;
        store.0.origin.get_or_init(|| origin);
        Ok(store)
    }

    /// `None` if the log is in the store's directory. What may be a copy becomes read-only, and a writer waits.
    /// `objects` lose the addresses that may lead to a copy.
    pub async fn marks(
        &self,
        objects: &mut Objects,
        found: &mut Found,
        claim: Claim,
    ) -> Result<Option<Marks>> {
        if found.descriptor.etcd.is_empty() {
            return Ok(None);
        }
        let etcd = self.etcd(&found.descriptor).await?.into();
        let turns = found.read_only.is_none().then(|| objects.within(LOG).within("turns"));
        let home = Home::open(etcd, &found.descriptor, &found.place, claim, turns).await?;
        let home = Arc::new(home);
        found.read_only =
            self.refuse_namesake(objects, &home, found, claim).await?.or(found.read_only.take());
        Ok(Some(Marks::new(home, objects.within(MARKS))))
    }

    pub fn assemble(
        &self,
        objects: Objects,
        Found { descriptor, place, .. }: Found,
        home: Option<Arc<Home>>,
        guard: Arc<Guard>,
    ) -> Result<Store> {
        let copies = home.clone().map(|home| Copies::new(home, &objects));
        let (log, named_logs, credentials) = match (home, &self.location) {
            (Some(home), _) => {
                let log = EtcdLog::new(home.clone(), &descriptor.cluster, objects.within(LOG));
                let named_logs = NamedLogs::Etcd(home, objects.clone());
                (Backend::Etcd(log.into()), named_logs, descriptor.credentials.clone())
            }
            // A copy has a log of its own, which names the original's workers. They must not know each other.
            (None, Location::Directory(root)) => (
                Backend::Directory(DirectoryLog::new(root, LOG, Some(&descriptor), Absence::Damage).into()),
                NamedLogs::Directory(anchor(root, &descriptor, &place).into()),
                descriptor.credentials.bound_to(&place.on_this_machine()),
            ),
            (None, Location::S3 { .. }) => {
                return Err(Error::corrupt(&self.location, "the descriptor names no etcd server"));
            }
        };
        let (log, objects) = (Log::new(log, guard.clone(), true), objects.within(OBJECTS));
        let location = self.location.clone();
        Ok(Store(Arc::new(Parts {
            location,
            place,
            descriptor,
            credentials,
            guard,
            objects,
            log,
            named_logs,
            copies,
            origin: Default::default(),
            has_caught_up: Default::default(),
        })))
    }

    fn absent(&self) -> Error {
        let cause = match self.location {
            Location::Directory(_) => "there is no kahn store here",
            Location::S3 { .. } => "there is no kahn store here: make one with `kahn init`",
        };
        Error::new(Kind::NotFound, &self.location, cause)
    }

    pub async fn objects(&self) -> Result<Objects> {
        let site = self.clone();
        off_thread(&self.location, move || Objects::open(&site.location, &site.settings)).await
    }

    pub async fn objects_of(&self, root: &Root, found: &Found) -> Result<Objects> {
        Ok(match root {
            Root::S3(objects) => objects.clone(),
            Root::Directory(root) => {
                self.objects().await?.anchored(anchor(root, &found.descriptor, &found.place))
            }
        })
    }

    pub async fn etcd(&self, descriptor: &Descriptor) -> Result<etcd::Client> {
        let (endpoints, settings) = (descriptor.etcd.clone(), self.settings.clone());
        names::await_any(&endpoints).await;
        off_thread(&self.location, move || etcd::Client::new(endpoints, &settings)).await
    }

    /// Opened once, so that what the first call learns of its servers is kept. A directory may not exist yet.
    pub async fn root(&self) -> Result<Root> {
        Ok(match &self.location {
            Location::Directory(root) => Root::Directory(root.clone()),
            Location::S3 { .. } => Root::S3(self.objects().await?),
        })
    }

    /// Returns `None` only if there is nothing of a store.
    pub async fn load(&self, root: &Root) -> Result<Option<Found>> {
        if let Some(found) = self.find(root).await? {
            return Ok(Some(found));
        }
        let has_data = match root.clone() {
            Root::Directory(path) => off_thread(&self.location, move || Ok(has_data(&path))).await?,
            Root::S3(objects) => !objects.within(OBJECTS).within("jobs").is_empty().await?,
        };
        if !has_data {
            return Ok(None);
        }
        // Another process may have made it just now.
        let cause = format!("this store has lost its file {}: put it back from a backup", descriptor::NAME);
        self.find(root).await?.map(Some).ok_or_else(|| Error::corrupt(&self.location, cause))
    }

    async fn find(&self, root: &Root) -> Result<Option<Found>> {
        let name = format!("{}/{}", self.location, descriptor::NAME);
        match root.clone() {
            Root::Directory(path) => off_thread(name, move || find_in_directory(&path)).await,
            Root::S3(objects) => {
                let found = optional(objects.get_or_prove_absent(descriptor::NAME).await)?;
                let Some((bytes, written)) = found else { return Ok(None) };
                let place = Place::in_bucket(self.location.to_string(), written);
                Ok(Some(Found { descriptor: Descriptor::decode(&name, &bytes)?, place, read_only: None }))
            }
        }
    }

    /// Returns what is in force afterwards.
    pub async fn save(&self, root: &Root, descriptor: Descriptor, mode: Save) -> Result<Found> {
        match root.clone() {
            Root::Directory(path) => {
                off_thread(&self.location, move || write_descriptor(&path, &descriptor, mode)).await?;
            }
            Root::S3(objects) => {
                let mode = match mode {
                    Save::IfAbsent => PutMode::Create,
                    Save::Replace => PutMode::Overwrite,
                };
                objects.put_in_place(descriptor::NAME, descriptor.encode().into(), mode).await?;
            }
        }
        self.find(root).await?.ok_or_else(|| self.absent())
    }
}

fn anchor(root: &Path, descriptor: &Descriptor, place: &Place) -> Anchor {
    Anchor { root: root.into(), cluster: descriptor.cluster.clone(), inode: place.inode }
}

fn has_data(root: &Path) -> bool {
    root.join(OBJECTS).join("jobs").exists() || DirectoryLog::new(root, LOG, None, Absence::Damage).is_used()
}

fn find_in_directory(root: &Path) -> Result<Option<Found>> {
    let path = root.join(descriptor::NAME);
    let Some(bytes) = optional(fs::read(&path).at(&path))? else { return Ok(None) };
    // Whoever made it may not have got this far.
    files::sync_directory(root)?;
    let descriptor = Descriptor::decode(&path.display().to_string(), &bytes)?;
    let place = optional(Place::in_directory(root, OBJECTS))?;
    let place =
        place.ok_or_else(|| Error::corrupt(root.display(), "the store has lost its folder `objects`"))?;
    Ok(Some(Found { descriptor, place, read_only: foreign_owner(root)?.or_else(|| link::refusal(root)) }))
}

/// Root can write to another user's store, but that user could not read what it wrote.
pub fn foreign_owner(root: &Path) -> Result<Option<Error>> {
    let path = root.join(descriptor::NAME);
    let owner = fs::metadata(&path).at(&path)?.uid();
    // A file server may give this user's files to another.
    let writes_as_owner = rustix::process::geteuid().as_raw() == owner
        || tempfile::tempfile_in(root).and_then(|file| file.metadata()).is_ok_and(|file| file.uid() == owner);
    let cause =
        format!("the store belongs to user {owner}, and others may only read it: use `sudo -u '#{owner}'`");
    Ok((!writes_as_owner).then(|| Error::refused(root.display(), cause)))
}

fn write_descriptor(root: &Path, descriptor: &Descriptor, mode: Save) -> Result<()> {
    let path = root.join(descriptor::NAME);
    if let Save::Replace = mode {
        Staged::write(root, &[&descriptor.encode()])?.replace(&path)?;
        return Ok(());
    }
    files::make_private_directory(root)?;
    files::claim_if_empty(root)?;
    for folder in [OBJECTS, LOG] {
        files::make_private_directory(&root.join(folder))?;
    }
    let log = descriptor.etcd.is_empty().then(|| DirectoryLog::new(root, LOG, None, Absence::Damage));
    log.iter().try_for_each(DirectoryLog::create)?;
    if Staged::write(root, &[&descriptor.encode()])?.create(&path)? {
        // The first compaction tries again.
        _ = log.iter().try_for_each(DirectoryLog::refill_reserve);
    }
    Ok(())
}

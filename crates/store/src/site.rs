//! Finding, setting up and opening a store.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use object_store::PutMode;

use crate::descriptor::{self, Descriptor};
use crate::error::{At, Kind, optional};
use crate::files::{self, Staged, off_thread};
use crate::location::Location;
use crate::log::{DirectoryLog, EtcdLog, NamedLogs};
use crate::objects::Objects;
use crate::settings::Settings;
use crate::store::Parts;
use crate::{Error, InitOptions, Result, Store, etcd, http, s3};

const OBJECTS: &str = "objects";
const LOG: &str = "log";
const NAMED_LOGS: &str = "logs";

/// A place where a store is, or may be made.
#[derive(Clone)]
pub struct Site {
    location: Location,
    settings: Settings,
}

#[derive(Clone)]
enum Root {
    Directory(PathBuf),
    S3(Objects),
}

enum Save {
    IfAbsent,
    Replace,
}

impl Site {
    pub fn new(location: &str, settings: Settings) -> Result<Self> {
        Ok(Self { location: Location::parse(location)?, settings })
    }

    pub async fn open(&self) -> Result<Store> {
        let root = self.root().await?;
        let descriptor = match (self.load(&root).await?, &self.location) {
            (Some(descriptor), _) => descriptor,
            (None, Location::Directory(_)) => {
                self.save(&root, Descriptor::generate(Vec::new()), Save::IfAbsent).await?
            }
            (None, Location::S3 { .. }) => return Err(self.absent()),
        };
        self.assemble(root, descriptor).await
    }

    pub async fn open_existing(&self) -> Result<Store> {
        let root = self.root().await?;
        let descriptor = self.load(&root).await?.ok_or_else(|| self.absent())?;
        self.assemble(root, descriptor).await
    }

    pub async fn init(&self, options: InitOptions) -> Result<Store> {
        let etcd = http::parse_endpoints("etcd", &options.etcd)?;
        let refuse = |cause| Err(Error::refused(&self.location, cause));
        let root = self.root().await?;
        let mut descriptor = match self.load(&root).await? {
            Some(existing) => existing,
            None if etcd.is_empty() && matches!(self.location, Location::S3 { .. }) => {
                return refuse("an S3 store needs etcd for its log: pass --etcd URL,URL,URL");
            }
            None => {
                let fresh = Descriptor::generate(etcd.clone());
                // The log comes first, so that no descriptor names a log that was never made.
                if !etcd.is_empty() {
                    EtcdLog::create(&self.etcd(&fresh).await?, &fresh.cluster).await?;
                }
                self.save(&root, fresh, Save::IfAbsent).await?
            }
        };
        if descriptor.etcd.is_empty() && !etcd.is_empty() {
            return refuse(
                "this store keeps its log in its directory, and can't move it to etcd: use a new store",
            );
        }
        let moved = !etcd.is_empty() && etcd != descriptor.etcd;
        if moved {
            descriptor.etcd = etcd;
        }
        let store = self.assemble(root.clone(), descriptor.clone()).await?;
        store.log().read(u64::MAX).await?;
        self.warn_of_plain_http(&descriptor)?;
        if moved {
            self.save(&root, descriptor, Save::Replace).await?;
        }
        Ok(store)
    }

    fn warn_of_plain_http(&self, descriptor: &Descriptor) -> Result<()> {
        let exposed = |endpoints: &[String]| endpoints.iter().any(|endpoint| http::is_exposed(endpoint));
        if matches!(self.location, Location::S3 { .. }) && exposed(&s3::endpoints(&self.settings)?) {
            tracing::warn!(
                "S3 is reached over http://, so whoever can watch the network can read the cluster's key"
            );
        }
        if exposed(&descriptor.etcd) {
            tracing::warn!("etcd is reached over http://, so whoever is on that network can rewrite the log");
        }
        Ok(())
    }

    fn absent(&self) -> Error {
        let cause = match self.location {
            Location::Directory(_) => "there is no kahn store here",
            Location::S3 { .. } => "there is no kahn store here: make one with `kahn init`",
        };
        Error::new(Kind::NotFound, &self.location, cause)
    }

    async fn objects(&self) -> Result<Objects> {
        let site = self.clone();
        off_thread(&self.location, move || Objects::open(&site.location, &site.settings)).await
    }

    async fn etcd(&self, descriptor: &Descriptor) -> Result<etcd::Client> {
        let (endpoints, settings) = (descriptor.etcd.clone(), self.settings.clone());
        off_thread(&self.location, move || etcd::Client::new(endpoints, &settings)).await
    }

    /// Opened once, so that what the first call learns of its servers is kept. A directory may not exist yet.
    async fn root(&self) -> Result<Root> {
        Ok(match &self.location {
            Location::Directory(root) => Root::Directory(root.clone()),
            Location::S3 { .. } => Root::S3(self.objects().await?),
        })
    }

    async fn load(&self, root: &Root) -> Result<Option<Descriptor>> {
        let place = format!("{}/{}", self.location, descriptor::NAME);
        let bytes = match root.clone() {
            Root::Directory(path) => off_thread(&place, move || read_descriptor(&path)).await,
            Root::S3(objects) => objects.get_or_prove_absent(descriptor::NAME).await,
        };
        optional(bytes)?.map(|bytes| Descriptor::decode(&place, &bytes)).transpose()
    }

    /// Returns the descriptor that is in force afterwards.
    async fn save(&self, root: &Root, descriptor: Descriptor, mode: Save) -> Result<Descriptor> {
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
        self.load(root).await?.ok_or_else(|| self.absent())
    }

    async fn assemble(&self, root: Root, descriptor: Descriptor) -> Result<Store> {
        let objects = match root {
            Root::Directory(_) => self.objects().await?,
            Root::S3(objects) => objects,
        };
        let (log, named_logs) = match &self.location {
            _ if !descriptor.etcd.is_empty() => {
                let etcd = Arc::new(self.etcd(&descriptor).await?);
                let log = EtcdLog::new(etcd.clone(), &descriptor.cluster, objects.within(LOG));
                let prefix = format!("{}/{NAMED_LOGS}", descriptor.cluster);
                (log.into(), NamedLogs::Etcd { etcd, prefix, large: objects.within(NAMED_LOGS) })
            }
            Location::Directory(directory) => (
                DirectoryLog::new(&directory.join(LOG)).into(),
                NamedLogs::Directory(directory.join(NAMED_LOGS)),
            ),
            Location::S3 { .. } => {
                return Err(Error::corrupt(&self.location, "the descriptor names no etcd server"));
            }
        };
        let objects = objects.within(OBJECTS);
        Ok(Store(Arc::new(Parts { location: self.location.clone(), descriptor, objects, log, named_logs })))
    }
}

fn read_descriptor(root: &Path) -> Result<Bytes> {
    let path = root.join(descriptor::NAME);
    let bytes = std::fs::read(&path).at(&path)?;
    // Whoever made it may not have got this far.
    files::sync_directory(root)?;
    Ok(bytes.into())
}

fn write_descriptor(root: &Path, descriptor: &Descriptor, mode: Save) -> Result<()> {
    files::make_private_directory(root)?;
    files::claim_if_empty(root)?;
    for folder in [OBJECTS, LOG] {
        files::make_private_directory(&root.join(folder))?;
    }
    if descriptor.etcd.is_empty() {
        DirectoryLog::new(&root.join(LOG)).create()?;
    }
    let (staged, path) = (Staged::write(root, &[&descriptor.encode()])?, root.join(descriptor::NAME));
    match mode {
        Save::IfAbsent => staged.create(&path).map(drop),
        Save::Replace => staged.replace(&path).map(drop),
    }
}

//! Logs beside the cluster's own, for writers that should not contend with the leader.

use std::path::PathBuf;
use std::sync::Arc;

use super::{Absence, Backend, DirectoryLog, EtcdLog};
use crate::anchor::Anchor;
use crate::descriptor::Descriptor;
use crate::error::{At, optional};
use crate::files::off_thread;
use crate::home::Home;
use crate::objects::Objects;
use crate::site::{MARKS, NAMED_LOGS};
use crate::{Error, Result};

pub enum NamedLogs {
    Directory(Arc<Anchor>),
    /// With all of the store's objects.
    Etcd(Arc<Home>, Objects),
}

impl NamedLogs {
    pub async fn open(&self, descriptor: &Descriptor, name: &str, may_write: bool) -> Result<Backend> {
        let path = path(name)?;
        match self {
            Self::Directory(anchor) => {
                let absence = if may_write { Absence::Removal } else { Absence::Emptiness };
                let (log, anchor) =
                    (DirectoryLog::new(&anchor.root, &path, Some(descriptor), absence), anchor.clone());
                let create = move || {
                    let _held = anchor.hold()?;
                    if may_write { log.create().map(|()| log) } else { Ok(log) }
                };
                Ok(Backend::Directory(off_thread(name, create).await?.into()))
            }
            Self::Etcd(home, objects) => {
                let prefix = format!("{}/{path}", descriptor.cluster);
                Ok(Backend::Etcd(EtcdLog::new(home.clone(), &prefix, within(objects, &path)).into()))
            }
        }
    }

    pub async fn remove(&self, descriptor: &Descriptor, folder: &str) -> Result<()> {
        let path = path(folder)?;
        match self {
            Self::Directory(anchor) => {
                let folders = [anchor.root.join(MARKS).join(&path), anchor.root.join(&path)];
                let remove =
                    |folder: &PathBuf| optional(std::fs::remove_dir_all(folder).at(folder)).map(drop);
                let anchor = anchor.clone();
                off_thread(folder, move || {
                    anchor.hold().and_then(|_held| folders.iter().try_for_each(remove))
                })
                .await
            }
            Self::Etcd(home, objects) => {
                EtcdLog::remove_all(home, &format!("{}/{path}", descriptor.cluster)).await?;
                objects.remove_folder(&path).await
            }
        }
    }
}

fn within(objects: &Objects, name: &str) -> Objects {
    name.split('/').fold(objects.clone(), |objects, folder| objects.within(folder))
}

fn path(name: &str) -> Result<String> {
    if name.split('/').any(|part| matches!(part, "" | "." | "..")) {
        return Err(Error::refused(name, "no part of a log's name may be empty, \".\" or \"..\""));
    }
    Ok(format!("{NAMED_LOGS}/{name}"))
}

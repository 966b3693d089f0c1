//! Logs beside the cluster's own, for writers that should not contend with the leader.

use std::path::PathBuf;
use std::sync::Arc;

use super::{DirectoryLog, EtcdLog, Log};
use crate::error::{At, optional};
use crate::etcd::Client;
use crate::files::off_thread;
use crate::objects::Objects;
use crate::{Error, Result};

pub enum NamedLogs {
    Directory(PathBuf),
    Etcd { etcd: Arc<Client>, prefix: String, large: Objects },
}

impl NamedLogs {
    pub async fn open(&self, name: &str) -> Result<Log> {
        check(name)?;
        match self {
            Self::Directory(root) => {
                let log = DirectoryLog::new(&root.join(name));
                off_thread(name, move || log.create().map(|()| log.into())).await
            }
            Self::Etcd { etcd, prefix, large } => {
                let prefix = format!("{prefix}/{name}");
                EtcdLog::create(etcd, &prefix).await?;
                Ok(EtcdLog::new(etcd.clone(), &prefix, within(large, name)).into())
            }
        }
    }

    pub async fn remove(&self, folder: &str) -> Result<()> {
        check(folder)?;
        match self {
            Self::Directory(root) => {
                let path = root.join(folder);
                off_thread(folder, move || optional(std::fs::remove_dir_all(&path).at(&path)).map(drop)).await
            }
            Self::Etcd { etcd, prefix, large } => {
                EtcdLog::remove_all(etcd, &format!("{prefix}/{folder}")).await?;
                large.remove_folder(folder).await
            }
        }
    }
}

fn within(objects: &Objects, name: &str) -> Objects {
    name.split('/').fold(objects.clone(), |objects, folder| objects.within(folder))
}

fn check(name: &str) -> Result<()> {
    if name.split('/').any(|part| matches!(part, "" | "." | "..")) {
        return Err(Error::refused(name, "no part of a log's name may be empty, \".\" or \"..\""));
    }
    Ok(())
}

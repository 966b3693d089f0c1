//! Telling a directory store that has been deleted from one whose file system is unmounted. Its calls fail alike.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::anyhow;
use kahn_store::{DESCRIPTOR, Store};
use rustix::fs::{AtFlags, CWD, Statx, StatxFlags, statx};
use rustix::io::Errno;

const LOOK_GAP: Duration = Duration::from_millis(500);

/// Where a file system is mounted, and its device. A mount's id would not do, since it has another when it comes back.
type Mount = (PathBuf, u32, u32);

/// Returns once the store's descriptor is gone from a file system that is still mounted in its place. Nothing is held open,
/// since that would refuse an unmount.
pub async fn store_deleted(store: &Store) -> anyhow::Error {
    let path = PathBuf::from(store.to_string()).join(DESCRIPTOR);
    if let Some(path) = off_thread(move || path.canonicalize().ok()).await {
        let mut home = None;
        loop {
            let path = path.clone();
            match off_thread(move || look_for(&path)).await {
                Some((true, mount)) => home = Some(mount),
                Some((false, mount)) if home.as_ref() == Some(&mount) => {
                    return anyhow!("the store {store} has been deleted or moved, and the job with it");
                }
                _ => {}
            }
            tokio::time::sleep(LOOK_GAP).await;
        }
    }
    std::future::pending().await
}

async fn off_thread<T: Send + 'static>(look: impl FnOnce() -> Option<T> + Send + 'static) -> Option<T> {
    tokio::task::spawn_blocking(look).await.ok()?
}

fn stat(path: &Path) -> Result<Statx, Errno> {
    statx(CWD, path, AtFlags::empty(), StatxFlags::MNT_ID)
}

/// Whether a file is there, and the mount that its path leads to.
fn look_for(path: &Path) -> Option<(bool, Mount)> {
    let is_missing = |path: &&Path| stat(path).is_err_and(|error| error == Errno::NOENT);
    let nearest = path.ancestors().find(|path| !is_missing(path))?;
    let mount_of = |path| stat(path).ok().map(|it| (it.stx_mnt_id, it.stx_dev_major, it.stx_dev_minor));
    let mount @ (_, major, minor) = mount_of(nearest)?;
    let point = nearest.ancestors().take_while(|&above| mount_of(above) == Some(mount)).last()?;
    // It may have been mounted or unmounted between those looks.
    let is_there = nearest == path;
    (is_there != is_missing(&path)).then(|| (is_there, (point.to_owned(), major, minor)))
}

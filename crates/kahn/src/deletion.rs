//! Telling a directory store that has been deleted from one whose file system is unmounted. Its calls fail alike.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::anyhow;
use kahn_store::{DESCRIPTOR, Store};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use rustix::io::Errno;

const LOOK_GAP: Duration = Duration::from_millis(500);

/// A mount's id, and its device.
type Mount = (u64, u32, u32);

/// Returns once the store's descriptor is gone from a file system that is still mounted in its place. Nothing is held open,
/// since that would refuse an unmount.
pub async fn store_deleted(store: &Store) -> anyhow::Error {
    let path = PathBuf::from(store.to_string()).join(DESCRIPTOR);
    if let Some((path, Some(home))) = off_thread(move || path.canonicalize().ok().map(with_mount)).await {
        loop {
            tokio::time::sleep(LOOK_GAP).await;
            let path = path.clone();
            if off_thread(move || mount_that_lacks(&path)).await == Some(home) {
                return anyhow!("the store {store} has been deleted or moved, and the job with it");
            }
        }
    }
    std::future::pending().await
}

async fn off_thread<T: Send + 'static>(look: impl FnOnce() -> Option<T> + Send + 'static) -> Option<T> {
    tokio::task::spawn_blocking(look).await.ok()?
}

fn with_mount(path: PathBuf) -> (PathBuf, Option<Mount>) {
    let mount = mount_of(&path).ok();
    (path, mount)
}

fn mount_of(path: &Path) -> Result<Mount, Errno> {
    statx(CWD, path, AtFlags::empty(), StatxFlags::MNT_ID)
        .map(|found| (found.stx_mnt_id, found.stx_dev_major, found.stx_dev_minor))
}

/// That of the nearest folder above a file that is missing.
fn mount_that_lacks(path: &Path) -> Option<Mount> {
    let (missing, mount) = path.ancestors().map(mount_of).enumerate().find(|it| it.1 != Err(Errno::NOENT))?;
    // It may have been mounted again between two of those looks.
    mount.ok().filter(|_| missing > 0 && mount_of(path) == Err(Errno::NOENT))
}

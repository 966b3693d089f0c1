//! Telling a directory that needs setting up from one whose file system has yet to be mounted.
//!
//! A bare mount point is like any empty directory. It is known from `/etc/fstab`, or from a note that this user has
//! opened a shared store there. All of this blocks.

use std::fs;
use std::path::{Path, PathBuf};

use aws_lc_rs::digest::{SHA256, digest};

use crate::settings::state_folder;
use crate::{Error, Result};

pub struct Mounts {
    pub mounted: PathBuf,
    pub planned: PathBuf,
    /// Has a file for each shared store, which holds its mount point and, on another line, its cluster.
    pub notes: Option<PathBuf>,
}

impl Mounts {
    pub fn of_this_user() -> Self {
        let notes = state_folder().map(|state| state.join("mounts"));
        Self { mounted: "/proc/self/mounts".into(), planned: "/etc/fstab".into(), notes }
    }

    fn note(&self, root: &Path) -> Option<PathBuf> {
        let name = hex::encode(digest(&SHA256, root.as_os_str().as_encoded_bytes()));
        Some(self.notes.as_ref()?.join(name))
    }

    /// Notes which file system a store is on, if it can.
    pub fn remember(&self, root: &Path, cluster: &str) -> Option<()> {
        let (note, real) = (self.note(root)?, root.canonicalize().ok()?);
        let point = points(&self.mounted).into_iter().filter(|point| real.starts_with(point)).max()?;
        // Those of the whole system are there before any worker is.
        if point.parent().is_none() || std::env::temp_dir().starts_with(&point) {
            return fs::remove_file(note).ok();
        }
        let text = format!("{}\n{cluster}", point.to_str()?);
        if fs::read_to_string(&note).is_ok_and(|noted| noted == text) {
            return Some(());
        }
        fs::create_dir_all(note.parent()?).ok()?;
        fs::write(note, text).ok()
    }

    /// The user wants the store that is there now.
    pub fn forget(&self, root: &Path) -> Option<()> {
        fs::remove_file(self.note(root)?).ok()
    }

    /// Fails if another store may appear with a mount, in a directory that has this cluster's or none.
    pub fn check(&self, root: &Path, found: Option<&str>) -> Result<()> {
        let note = self.note(root).and_then(|note| fs::read_to_string(note).ok());
        let noted = note.as_ref().and_then(|note| match note.rsplit_once('\n') {
            Some((point, cluster)) => (found != Some(cluster)).then_some(point),
            None => found.is_none().then_some(note),
        });
        if found.is_some() && noted.is_none() {
            return Ok(());
        }
        let real = root
            .ancestors()
            .find_map(|path| Some(path.canonicalize().ok()?.join(root.strip_prefix(path).ok()?)));
        let is_bare = |point: &PathBuf| point.read_dir().map_or(true, |mut entries| entries.next().is_none());
        let is_above = |point: &PathBuf| real.as_ref().is_some_and(|real| real.starts_with(point));
        let planned = points(&self.planned).into_iter().filter(is_above).filter(is_bare);
        let mounted = points(&self.mounted);
        match planned
            .chain(noted.map(PathBuf::from))
            .find(|point| !mounted.is_empty() && !mounted.contains(point))
        {
            None => Ok(()),
            Some(point) => Err(Error::unavailable(
                root.display(),
                format!(
                    "{} is not mounted; mount it, or use a store beneath it after `kahn init`",
                    point.display()
                ),
            )),
        }
    }
}

/// The mount points in a table such as `/etc/fstab`.
fn points(table: &Path) -> Vec<PathBuf> {
    let text = String::from_utf8_lossy(&fs::read(table).unwrap_or_default()).into_owned();
    let lines = text.lines().filter(|line| !line.trim_start().starts_with('#'));
    let points =
        lines.filter_map(|line| line.split_whitespace().nth(1)).filter(|point| point.starts_with('/'));
    points
        .map(|point| point.replace("\\040", " ").replace("\\011", "\t").replace("\\134", "\\").into())
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bare_mount_point_is_known_from_the_table_or_from_earlier_use() {
        for is_planned in [true, false] {
            let directory = tempfile::tempdir().unwrap();
            let at = |name: &str| directory.path().canonicalize().unwrap().join(name);
            let mounts = Mounts { mounted: at("mounted"), planned: at("planned"), notes: Some(at("notes")) };
            let (root, line) =
                (at("my disk/store"), format!("nas:/x {}\\040disk nfs rw 0 0\n", at("my").display()));
            fs::create_dir_all(&root).unwrap();
            fs::write(&mounts.mounted, format!("disk / ext4 rw 0 0\n{line}")).unwrap();
            match is_planned {
                true => fs::write(&mounts.planned, line).unwrap(),
                false => mounts.remember(&root, "real").unwrap(),
            }
            fs::remove_dir(&root).unwrap();
            mounts.check(&root, None).unwrap();
            fs::write(&mounts.mounted, "disk / ext4 rw 0 0\n").unwrap();
            assert!(mounts.check(&root, None).unwrap_err().is_transient());
            assert_eq!(mounts.check(&root, Some("beneath")).is_ok(), is_planned);
            mounts.check(&root, Some("real")).unwrap();
            mounts.check(&at("another/store"), None).unwrap();
        }
    }
}

//! What tells a store from a copy of it, since their contents are the same.
//!
//! The design is explained in `journal/decisions/store-identity.md`.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use aws_lc_rs::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};

use crate::error::At;
use crate::{Result, descriptor};

/// What `statfs` calls FUSE and overlay file systems, whose directories' inode numbers may not last.
const RENUMBERING: [u32; 2] = [0x6573_5546, 0x794c_7630];

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Place {
    pub location: String,
    /// A directory keeps this when it is renamed, or mounted elsewhere.
    pub inode: Option<u64>,
    /// In Unix seconds. It tells a bucket from its namesake on another server.
    made: Option<i64>,
    /// A directory's `made`, in nanoseconds.
    #[serde(skip)]
    pub born: Option<u64>,
    /// It means nothing on another machine, or after a restart.
    #[serde(skip)]
    device: u64,
}

/// A fingerprint of its name and its id, since machines that are made from one image may share either.
pub fn this_machine() -> String {
    let names =
        ["/proc/sys/kernel/hostname", "/etc/machine-id"].map(|path| fs::read(path).unwrap_or_default());
    hex::encode(digest(&SHA256, &names.concat()))
}

impl Place {
    pub fn in_bucket(location: String, descriptor_written: i64) -> Self {
        Self { location, inode: None, made: Some(descriptor_written), born: None, device: 0 }
    }

    /// It goes by a folder that was made with the store, since the root may be a whole disk's. It blocks.
    pub fn in_directory(root: &Path, folder: &str) -> Result<Self> {
        let (folder, location) = (root.join(folder), root.canonicalize().at(root)?.display().to_string());
        let metadata = fs::metadata(&folder).at(&folder)?;
        if rustix::fs::statfs(&folder).is_ok_and(|disk| RENUMBERING.contains(&(disk.f_type as u32))) {
            return Ok(Self { location, inode: None, made: None, born: None, device: 0 });
        }
        let made = metadata.created().ok().and_then(|time| time.duration_since(std::time::UNIX_EPOCH).ok());
        let (made, born) = made.map(|since| (since.as_secs() as i64, since.as_nanos() as u64)).unzip();
        Ok(Self { location, inode: Some(metadata.ino()), made, born, device: metadata.dev() })
    }

    pub fn to_json(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("a place is plain JSON")
    }

    /// Whether this is the place that was recorded, perhaps on another machine. It blocks.
    pub fn is(&self, recorded: &Self) -> bool {
        let is_as_old = self.made.zip(recorded.made).is_none_or(|(made, recorded)| made == recorded);
        let Some((inode, recorded_inode)) = self.inode.zip(recorded.inode) else {
            return is_as_old && self.location == recorded.location;
        };
        // A file system's snapshot has the inodes of the original, which may be in sight.
        let original = fs::metadata(Path::new(&recorded.location).join(descriptor::NAME));
        let own = fs::metadata(Path::new(&self.location).join(descriptor::NAME));
        let is_snapshot = matches!((original, own), (Ok(original), Ok(own)) if original.dev() != own.dev());
        is_as_old && inode == recorded_inode && !is_snapshot
    }

    /// Whether the directory at another location is the original of this one, on another device. It blocks.
    pub fn is_snapshot_of(&self, location: &str, folder: &str) -> bool {
        let is_twin =
            |other: Self| (other.inode, other.born) == (self.inode, self.born) && other.device != self.device;
        location != self.location && Self::in_directory(Path::new(location), folder).is_ok_and(is_twin)
    }

    /// Where its file system begins, if a snapshot of that would pass for it. It blocks.
    pub fn file_system(&self) -> Option<String> {
        let is_within = |path: &&Path| fs::metadata(path).is_ok_and(|found| found.dev() == self.device);
        let top = Path::new(&self.location).ancestors().take_while(is_within).last();
        self.inode.and(top).map(|top| top.display().to_string())
    }

    /// Whether this machine has a store at its location. It blocks.
    pub fn is_in_sight(&self) -> bool {
        self.inode.is_some() && Path::new(&self.location).join(descriptor::NAME).exists()
    }

    /// The same for all processes on one machine that use this very directory, for as long as it is mounted.
    pub fn on_this_machine(&self) -> String {
        self.inode.map_or_else(|| self.location.clone(), |inode| format!("{}:{inode}", self.device))
    }
}

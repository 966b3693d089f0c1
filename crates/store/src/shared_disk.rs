//! Whether several machines can share a store's log.
//!
//! A log in a directory fences a paused writer by listing its snapshots. NFS and SMB clients answer from a
//! cache, so two machines could each believe a different record at one index.

use crate::descriptor::{self, Descriptor};
use crate::location::Location;

/// What `statfs` calls NFS, SMB, SMB 2 and CIFS.
const CACHING: [u32; 4] = [0x6969, 0x517b, 0xfe53_4d42, 0xff53_4d42];

/// Whether the store's log is, or would be made, in a directory that other machines may see late. It blocks.
pub fn is_log_cached(location: &str) -> bool {
    is_log_on(&CACHING, location)
}

fn is_log_on(file_systems: &[u32], location: &str) -> bool {
    let Ok(Location::Directory(root)) = Location::parse(location) else { return false };
    let descriptor = std::fs::read(root.join(descriptor::NAME)).ok();
    let descriptor = descriptor.and_then(|bytes| Descriptor::decode(location, &bytes).ok());
    let disk = root.ancestors().find_map(|path| rustix::fs::statfs(path).ok());
    descriptor.is_none_or(|descriptor| descriptor.etcd.is_empty())
        && disk.is_some_and(|disk| file_systems.contains(&(disk.f_type as u32)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_log_in_a_directory_of_such_a_file_system_counts() {
        let directory = tempfile::tempdir().unwrap();
        let here = [rustix::fs::statfs(directory.path()).unwrap().f_type as u32];
        let location = directory.path().to_str().unwrap();
        assert!(is_log_on(&here, &format!("{location}/yet/to/be/made")));
        assert!(!is_log_on(&[!here[0]], location) && !is_log_on(&here, "s3://bucket"));
        for (etcd, counts) in [(vec![], true), (vec!["http://127.0.0.1:2379".into()], false)] {
            std::fs::write(directory.path().join(descriptor::NAME), Descriptor::generate(etcd).encode())
                .unwrap();
            assert_eq!(is_log_on(&here, location), counts);
        }
    }
}

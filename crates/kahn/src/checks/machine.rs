//! Whether this machine, or its container, can give a worker what it is told to use.

use std::net::{Ipv4Addr, UdpSocket};
use std::path::Path;

use kahn_ingest::DiskSettings;
use kahn_network::ByteSize;
use kahn_runtime::WorkerConfig;
use rustix::fs::{Access, access, statfs, statvfs};
use rustix::net::sockopt;
use rustix::process::{Resource, getrlimit};

use super::Check;
use crate::terminal::counted;

/// A worker may have several connections to each of 1,000 others.
const LEAST_FILES: u64 = 8192;
/// Beside a busy pipeline, the kernel's default of 208 KiB loses a third of the packets, and this almost none.
const LEAST_BUFFER: usize = 4 << 20;
const GOOD_BUFFER: usize = 32 << 20;
const LEAST_DISK: u64 = 1 << 30;
/// What `statfs` calls tmpfs and ramfs.
const IN_MEMORY: [u32; 2] = [0x0102_1994, 0x8584_58f6];

pub(super) fn all(worker: &WorkerConfig) -> Vec<Check> {
    let mut findings = vec![
        ("cores", check_cores(worker.threads)),
        ("memory", check_memory(worker.memory)),
        ("open files", check_files()),
    ];
    if let Some(disk) = &worker.disk {
        findings.push(("disk", check_disk(disk).unwrap_or_else(|error| Err(unusable(disk, error)))));
        findings.push(("packet buffers", check_buffers().unwrap_or_else(|error| Err(error.to_string()))));
    }
    findings.into_iter().map(|(subject, finding)| Check { subject, finding }).collect()
}

/// The cores that this process may use.
pub fn cores() -> u32 {
    std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32)
}

/// The most that one worker should take of the machine's memory, or of its container's. The rest is for the kernel's
/// buffers, which count against the same limit.
pub fn usable_memory() -> u64 {
    let machine = rustix::system::sysinfo();
    let groups = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let limit = group_limit(Path::new("/sys/fs/cgroup"), &groups).unwrap_or(u64::MAX);
    limit.min(machine.totalram * u64::from(machine.mem_unit)) / 10 * 9
}

/// The least limit of the process's control groups and their ancestors, in either version.
fn group_limit(root: &Path, groups: &str) -> Option<u64> {
    let files = groups.lines().filter_map(|line| match line.splitn(3, ':').collect::<Vec<_>>()[..] {
        [_, "", group] => Some((root.to_owned(), group, "memory.max")),
        [_, "memory", group] => Some((root.join("memory"), group, "memory.limit_in_bytes")),
        _ => None,
    });
    let limits = files.flat_map(|(mount, group, file)| {
        let read =
            move |group| std::fs::read_to_string(mount.join(group).join(file)).ok()?.trim().parse().ok();
        Path::new(group.trim_start_matches('/')).ancestors().filter_map(read)
    });
    limits.min()
}

type Finding = Result<String, String>;

fn check_cores(threads: u32) -> Finding {
    let found = format!("{} on {}", counted(threads.into(), "thread"), counted(cores().into(), "core"));
    match threads <= cores() {
        true => Ok(found),
        false => Err(format!("{found}, so the leader gives it too much work: use --threads {}", cores())),
    }
}

fn check_memory(memory: u64) -> Finding {
    let usable = usable_memory();
    match memory <= usable {
        true => Ok(format!("{} of {}", ByteSize(memory), ByteSize(usable))),
        false => Err(format!(
            "the kernel may kill it before it has {}: use --memory {}MiB, or give its machine or container more",
            ByteSize(memory),
            usable >> 20
        )),
    }
}

fn check_files() -> Finding {
    match getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) {
        files @ LEAST_FILES.. => Ok(format!("up to {files}")),
        files => Err(format!(
            "{files} are too few for a large cluster: raise the hard limit to 65536 (`ulimit -Hn`, or LimitNOFILE)"
        )),
    }
}

fn check_buffers() -> std::io::Result<Finding> {
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
    sockopt::set_socket_recv_buffer_size_force(&socket, GOOD_BUFFER)
        .or_else(|_| sockopt::set_socket_recv_buffer_size(&socket, GOOD_BUFFER))?;
    // The kernel reports twice what it granted.
    let granted = sockopt::socket_recv_buffer_size(&socket)? / 2;
    let found = ByteSize(granted as u64).to_string();
    Ok(match granted {
        LEAST_BUFFER.. => Ok(found),
        _ => Err(format!(
            "{found} would lose antennas' packets: run `sysctl -w net.core.rmem_max={GOOD_BUFFER}`"
        )),
    })
}

fn check_disk(DiskSettings { directory, size, .. }: &DiskSettings) -> std::io::Result<Finding> {
    let (whole, shown) = (std::path::absolute(directory)?, directory.display());
    let existing = whole.ancestors().find(|path| path.exists()).unwrap_or(&whole);
    access(existing, Access::WRITE_OK)?;
    let (space, sort) = (statvfs(existing)?, statfs(existing)?.f_type as u32);
    let files = walkdir::WalkDir::new(directory).into_iter().filter_map(|file| file.ok()?.metadata().ok());
    let room = space.f_bavail * space.f_frsize + files.map(|file| file.len()).sum::<u64>();
    let found = format!("{shown} has room for {}", ByteSize(room));
    Ok(if IN_MEMORY.contains(&sort) {
        Err(format!("{shown} is in memory, so a restart of the machine empties it: name a real disk"))
    } else if room < size.unwrap_or(LEAST_DISK) {
        Err(format!("{found} only: free some, or use a smaller --disk-size"))
    } else {
        Ok(found)
    })
}

fn unusable(disk: &DiskSettings, error: std::io::Error) -> String {
    format!("{} cannot be written: {error}", disk.directory.display())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_least_limit_of_a_group_and_its_ancestors_counts() {
        let root = tempfile::tempdir().unwrap();
        for (file, limit) in [
            ("slurm/memory.max", "300\n"),
            ("slurm/job/memory.max", "max\n"),
            ("memory/memory.limit_in_bytes", "200\n"),
        ] {
            std::fs::create_dir_all(root.path().join(file).parent().unwrap()).unwrap();
            std::fs::write(root.path().join(file), limit).unwrap();
        }
        assert_eq!(group_limit(root.path(), "0::/slurm/job\n"), Some(300));
        // A container sees its own group at the root, and its name on the host.
        assert_eq!(group_limit(root.path(), "5:cpu:/\n4:memory:/docker/abc\n0::/\n"), Some(200));
        assert_eq!(group_limit(root.path(), "0::/other\n"), None);
    }
}

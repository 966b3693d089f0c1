//! Learning whether the processes that wrote to standard input have finished or crashed, which its end doesn't tell.
//!
//! The design is explained in `journal/decisions/feed-command.md`.

use std::fs::{self, DirEntry, File};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::FileTypeExt;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::ExitStatus;

use rustix::process::{Pid, PidfdFlags, pidfd_open};

use crate::descendants::{Status, all_processes};

/// With these a user asks a producer to end, as `timeout` does, or its own reader has ended.
const REQUESTS: [i32; 4] = [libc::SIGTERM, libc::SIGINT, libc::SIGHUP, libc::SIGPIPE];

/// The processes that write to this one's standard input.
pub struct Writers(Vec<Writer>);

struct Writer {
    id: Pid,
    stat: File,
    handle: Option<OwnedFd>,
}

impl Writers {
    /// Those that can be seen now, if it is a pipe. It blocks.
    pub fn find() -> Self {
        let input = Path::new("/proc/self/fd/0");
        let is_pipe = fs::metadata(input).is_ok_and(|input| input.file_type().is_fifo());
        let pipe = fs::read_link(input).ok().filter(|_| is_pipe);
        Self(Vec::from_iter(
            pipe.iter().flat_map(|pipe| all_processes().filter_map(|id| Writer::open(id, pipe))),
        ))
    }

    /// One that has crashed or been killed, and how. One that closes the pipe by dying has its status by then.
    pub fn casualty(&self) -> Option<(i32, ExitStatus)> {
        let mut endings = self.0.iter().filter_map(|writer| Some((writer.id.as_raw_pid(), writer.ending()?)));
        endings.find(|(_, status)| status.signal().is_some_and(|signal| !REQUESTS.contains(&signal)))
    }
}

impl Writer {
    fn open(id: Pid, pipe: &Path) -> Option<Self> {
        // A link's mode is that with which its file was opened.
        let writes = |link: DirEntry| {
            fs::read_link(link.path()).is_ok_and(|target| target == pipe)
                && link.metadata().is_ok_and(|link| !link.permissions().readonly())
        };
        let folder = Path::new("/proc").join(id.as_raw_pid().to_string());
        fs::read_dir(folder.join("fd")).ok()?.flatten().any(writes).then_some(())?;
        let handle = pidfd_open(id, PidfdFlags::empty()).ok();
        Some(Self { id, stat: File::open(folder.join("stat")).ok()?, handle })
    }

    fn ending(&self) -> Option<ExitStatus> {
        Status::of(&self.stat).map_or_else(|| self.reaped(), |status| status.ending).map(ExitStatus::from_raw)
    }

    /// Its status once its parent has taken that, which Linux keeps from 6.15 on.
    #[allow(unsafe_code)]
    fn reaped(&self) -> Option<i32> {
        let (handle, wanted) = (self.handle.as_ref()?.as_raw_fd(), u64::from(libc::PIDFD_INFO_EXIT));
        // SAFETY: the struct has only integers, and the request writes no more than its size.
        let (outcome, info) = unsafe {
            let mut info = std::mem::zeroed::<libc::pidfd_info>();
            info.mask = wanted;
            (libc::ioctl(handle, libc::PIDFD_GET_INFO, &raw mut info), info)
        };
        (outcome == 0 && info.mask & wanted != 0).then_some(info.exit_code)
    }
}

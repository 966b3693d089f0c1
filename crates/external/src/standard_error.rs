//! Standard error, which may be closed, full or unread without changing what a command or a stage does.

use std::io::{self, Write};
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// How long a line waits for a reader that has kept up so far.
const PATIENCE: Timespec = Timespec { tv_sec: 0, tv_nsec: 50_000_000 };

static IS_STUCK: AtomicBool = AtomicBool::new(false);

/// Writes to standard error, and drops what cannot be written.
pub struct Log;

impl Write for Log {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let mut error = io::stderr().lock();
        // A pipe that is ready takes this much without blocking.
        let is_written = bytes.chunks(rustix::pipe::PIPE_BUF).all(|piece| {
            let patience = if IS_STUCK.load(Ordering::Relaxed) { Timespec::default() } else { PATIENCE };
            poll(&mut [PollFd::new(&error, PollFlags::OUT)], Some(&patience)) != Ok(0)
                && error.write_all(piece).is_ok()
        });
        IS_STUCK.store(!is_written, Ordering::Relaxed);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

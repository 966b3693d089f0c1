//! Standard error, which may be closed, full or unread without changing what a command does.

use std::io::{self, IsTerminal, Write};
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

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

/// Sends `tracing`'s events here, unless the binary has set up logging of its own.
pub fn start() {
    let filter =
        EnvFilter::builder().with_env_var("KAHN_LOG").with_default_directive(LevelFilter::WARN.into());
    let logger = tracing_subscriber::fmt().with_env_filter(filter.from_env_lossy()).with_writer(|| Log);
    logger.with_ansi(io::stderr().is_terminal()).try_init().ok();
}

//! The log, on standard error.

use std::io::{self, IsTerminal};

pub use kahn_external::Log;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

/// Sends `tracing`'s events here, unless the binary has set up logging of its own.
pub fn start() {
    let filter =
        EnvFilter::builder().with_env_var("KAHN_LOG").with_default_directive(LevelFilter::WARN.into());
    let logger = tracing_subscriber::fmt().with_env_filter(filter.from_env_lossy()).with_writer(|| Log);
    logger.with_ansi(io::stderr().is_terminal()).try_init().ok();
}

//! Kahn process networks on many workers: the command line, and all that a binary with kinds of its own needs.
//!
//! ```no_run
//! fn main() -> std::process::ExitCode {
//!     let mut registry = kahn::registry();
//!     // registry.add::<YourKind>();
//!     kahn::main(registry)
//! }
//! ```

#![forbid(unsafe_code)]
// A few helpers have no user but the commands for antennas.
#![cfg_attr(not(feature = "radio"), allow(dead_code))]

mod address;
mod checks;
mod commands;
mod deletion;
mod ending;
mod exit;
mod floor_status;
mod journal_events;
mod journal_status;
mod local_workers;
mod log;
mod progress;
mod terminal;

use std::process::ExitCode;

use clap::Parser;
pub use kahn_client as client;
pub use kahn_external as external;
pub use kahn_kinds as kinds;
pub use kahn_network as network;
pub use kahn_process as process;
pub use kahn_process::Registry;
#[cfg(feature = "radio")]
pub use kahn_radio as radio;
pub use kahn_spectra as spectra;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Everything that writing and testing a kind usually needs.
pub mod prelude {
    pub use kahn_network::{Network, Trial};
    pub use kahn_process::prelude::*;
    pub use kahn_process::{FED, SAVED};
}

/// The kinds that come with kahn: the general-purpose ones, programs, files, recordings and the radio stages.
pub fn registry() -> Registry {
    let mut registry = kahn_kinds::registry();
    kahn_external::register(&mut registry);
    #[cfg(feature = "radio")]
    kahn_recordings::register(&mut registry);
    #[cfg(feature = "radio")]
    kahn_radio::register(&mut registry);
    registry.trust_all().mark_built_in();
    registry
}

/// Runs the command line with these kinds. Call it from the main thread, as all that `main` does: `run`
/// starts the same executable again for each worker.
pub fn main(registry: Registry) -> ExitCode {
    let command = match commands::Command::try_parse() {
        Ok(command) => command,
        Err(error) => return exit::of_arguments(error).into(),
    };
    log::start();
    ending::end_at_a_panic();
    raise_file_limit();
    command.run(registry).unwrap_or_else(exit::of_error).into()
}

/// A worker of a large cluster has more connections than the usual soft limit of 1,024.
fn raise_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!("the limit on open files cannot be raised: {error}");
    }
}

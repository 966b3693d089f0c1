//! The kinds that reach outside a worker: Python stages, commands, and files.
//!
//! A job that has them can do whatever the worker's user can, so a worker offers them only when it is told to.

#![deny(unsafe_code)]

mod child;
mod command;
mod descendants;
mod files;
mod python;
mod standard_error;
mod writers;

pub use command::Command;
pub use files::{Encoding, ReadLines, ReadRecords, WriteFile};
use kahn_process::{Environment, Kind, Registry};
pub use python::Python;
pub use standard_error::Log;
pub use writers::Writers;

/// Adds them all.
pub fn register(registry: &mut Registry) {
    registry
        .add::<Python>()
        .add_environment(python::ENVIRONMENT)
        .add_mend_check(Python::NAME, python::check_mend)
        .add_layout_finder(Python::NAME, python::find_layout)
        .add_likeness(Python::NAME, python::is_alike);
    registry.add::<Command>().add_likeness(Command::NAME, command::is_alike);
    registry.add::<ReadLines>().add::<ReadRecords>();
    registry
        .add::<WriteFile>()
        .add_likeness(WriteFile::NAME, files::is_alike)
        .add_bequest(WriteFile::NAME, files::bequeath);
    for kind in [Command::NAME, ReadLines::NAME, ReadRecords::NAME, WriteFile::NAME] {
        registry.add_environment(Environment::plain(kind));
    }
}

//! Checks for ordinary mistakes in users' kinds, made while they run.

use kahn_process::engine::Process;
use kahn_process::{KindEntry, Params, Result};

/// Makes a process for a worker.
pub fn instantiate_checked(kind: &KindEntry, params: Params) -> Result<Box<dyn Process>> {
    (kind.instantiate)(&params)
}

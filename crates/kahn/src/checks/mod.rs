//! What a worker checks as it starts, and what it tells its operator to change.
//!
//! It warns of these:
//!
//! - `--threads` is over the cores allowed, or `--memory` over nine tenths of the memory.
//! - The hard limit on open files is under 8,192.
//! - `--disk` is unwritable, in memory or too small, or a socket cannot hold 4 MiB.
//! - The store or another worker is out of reach.
//! - Its build lacks a kind, or that version of it, which a job needs.
//!
//! The design is explained in `journal/decisions/starting-a-cluster.md`.

pub mod machine;
mod reach;

use std::process::{Command, Stdio};

use anyhow::{Result, ensure};
use kahn_process::Registry;
use kahn_runtime::WorkerConfig;

use crate::terminal::{confirm, counted, note};

/// If every worker of a large cluster called all of the others, a start would take a million connections.
const PEERS_AT_START: usize = 8;

/// One thing that was looked at.
struct Check {
    subject: &'static str,
    /// What was found, or as an error what is wrong and what to change.
    finding: Result<String, String>,
}

/// Prints every check, and fails if any does.
pub async fn print_all(worker: &WorkerConfig, registry: &Registry) -> Result<()> {
    let mut checks = machine::all(worker);
    checks.extend(reach::all(worker, registry, usize::MAX).await);
    for Check { subject, finding } in &checks {
        match finding {
            Ok(found) => confirm(format!("{subject:16}ok: {found}")),
            Err(advice) => confirm(format!("{subject:16}WRONG: {advice}")),
        }
    }
    let failed = checks.iter().filter(|check| check.finding.is_err()).count();
    ensure!(failed == 0, "{} failed", counted(failed as u64, "check"));
    Ok(())
}

/// Warns of what is wrong with the machine. In a cluster that may span machines, this command is then run again with
/// `--check-reach`, so that the worker neither waits for that nor pays for it in memory.
pub fn at_start(worker: &WorkerConfig) -> Result<()> {
    warn(machine::all(worker));
    if !worker.listen.ip().is_loopback() || worker.store.starts_with("s3:") {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(std::env::args_os().skip(1)).arg("--check-reach").stdin(Stdio::null());
        command.env("KAHN_OWNER", std::process::id().to_string()).env("KAHN_LOG", "off");
        std::thread::Builder::new().name("checks".into()).spawn(move || command.status())?;
    }
    Ok(())
}

/// The worker itself says if the store doesn't answer.
pub async fn warn_of_reach(worker: &WorkerConfig, registry: &Registry) -> Result<()> {
    let checks = reach::all(worker, registry, PEERS_AT_START).await;
    warn(checks.into_iter().filter(|check| check.subject != "store"));
    Ok(())
}

fn warn(checks: impl IntoIterator<Item = Check>) {
    for Check { subject, finding } in checks {
        finding.err().into_iter().for_each(|advice| note(format!("warning: {subject}: {advice}")));
    }
}

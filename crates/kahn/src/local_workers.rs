//! Worker processes on this machine, which never outlive the process that started them.

use std::collections::BTreeSet;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus, Stdio};

use anyhow::{Context, Result, ensure};
use kahn_client::ledger::Submission;
use rustix::process::{Pid, Signal, getppid, set_parent_process_death_signal};

/// The workers that are still alive. Dropping this kills them, which is as safe as any crash.
pub struct LocalWorkers(Vec<Child>);

impl LocalWorkers {
    /// Starts the current executable as workers for a job, one for each list of further flags.
    /// They die with the calling thread.
    pub fn start(
        flags: Vec<Vec<String>>,
        threads: u32,
        memory: u64,
        store: &str,
        job: &Submission,
        allowed_kinds: &BTreeSet<String>,
    ) -> Result<Self> {
        let mut workers = Self(Vec::new());
        for (number, flags) in (1..).zip(flags) {
            let mut command = Command::new(std::env::current_exe()?);
            command.args([
                "worker".into(),
                format!("--store={store}"),
                format!("--threads={threads}"),
                format!("--memory={memory}"),
                format!("--only-job={}", job.folder),
                format!("--parent={}", std::process::id()),
            ]);
            command.args(allowed_kinds.iter().map(|kind| format!("--allow-kind={kind}")));
            // In groups of their own they miss Ctrl-C, so that it is never taken for a crash.
            command.args(flags).stdin(Stdio::null()).process_group(0);
            workers.0.push(command.spawn().with_context(|| format!("worker {number} cannot be started"))?);
        }
        Ok(workers)
    }

    pub fn count(&self) -> u32 {
        self.0.len() as u32
    }

    /// The process ids and the fates of those that have died since the last call.
    pub fn take_dead(&mut self) -> Vec<(u32, ExitStatus)> {
        let mut dead = Vec::new();
        self.0.retain_mut(|child| {
            let status = child.try_wait().ok().flatten();
            dead.extend(status.map(|status| (child.id(), status)));
            status.is_none()
        });
        dead
    }
}

impl Drop for LocalWorkers {
    fn drop(&mut self) {
        self.0.iter_mut().for_each(|child| _ = child.kill());
        self.0.iter_mut().for_each(|child| _ = child.wait());
    }
}

/// Has the kernel kill this process when its parent dies, however that happens.
pub fn die_with(parent: i32) -> Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(Pid::as_raw(getppid()) == parent, "process {parent}, which started this worker, has gone");
    Ok(())
}

//! Seeing to it that the OS process ends when it should.

use std::io::{self, Write};
use std::{env, panic, process, thread};

use anyhow::{Context, Result};
use kahn_process::engine::is_guarded;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::{Errno, retry_on_intr};
use rustix::process::{Pid, PidfdFlags, pidfd_open};
use tokio::signal::unix::{SignalKind, signal};

use crate::exit::Exit;

/// Ends the process when any of its threads or tasks panics. Without that thread a command would look
/// healthy and lose data, while a supervisor can start a dead one again.
///
/// A panic in a stage fails only its job. Ours all have names, so a thread without one is taken for a stage's.
pub fn end_at_a_panic() {
    let wants_backtrace = env::var_os("RUST_BACKTRACE").is_some_and(|style| style != "0");
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        if wants_backtrace && !kahn_runtime::can_spare_backtrace() {
            let why =
                "a worker prints a backtrace only if it has a --memory of 1GiB or more, and room to spare";
            _ = writeln!(
                io::stderr(),
                "thread '{}' {panic}\nnote: {why}",
                thread::current().name().unwrap_or("<unnamed>")
            );
        } else {
            report(panic);
        }
        if !is_guarded() && thread::current().name().is_some() {
            process::exit(Exit::Failure as i32);
        }
    }));
}

/// Makes these signals end the process even as process 1 of a container, to which the kernel delivers only
/// those that it handles.
pub fn end_at_signals(kinds: &[SignalKind]) -> Result<()> {
    if process::id() != 1 {
        return Ok(());
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    for &kind in kinds {
        let mut signals = runtime.block_on(async { signal(kind) })?;
        runtime.spawn(async move {
            signals.recv().await;
            process::exit(128 + kind.as_raw_value())
        });
    }
    thread::Builder::new()
        .name("signals".into())
        .spawn(move || runtime.block_on(std::future::pending::<()>()))?;
    Ok(())
}

/// Ends the process when the one named by `KAHN_OWNER` ends. The kernel's signal at a parent's death won't
/// do: it comes when the *thread* that started the command ends.
pub fn end_with_owner() -> Result<()> {
    let Ok(owner) = env::var("KAHN_OWNER") else { return Ok(()) };
    let owner = owner.trim().parse().ok().filter(|&id| id > 0).and_then(Pid::from_raw);
    let owner = match pidfd_open(owner.context("KAHN_OWNER is not a process's id")?, PidfdFlags::empty()) {
        Ok(owner) => owner,
        Err(Errno::SRCH) => anyhow::bail!("the process that KAHN_OWNER names has ended"),
        Err(error) => {
            tracing::warn!("this command may outlive the process that KAHN_OWNER names: {error}");
            return Ok(());
        }
    };
    thread::Builder::new().name("owner".into()).spawn(move || {
        retry_on_intr(|| poll(&mut [PollFd::new(&owner, PollFlags::IN)], None)).ok();
        process::exit(Exit::Failure as i32)
    })?;
    Ok(())
}

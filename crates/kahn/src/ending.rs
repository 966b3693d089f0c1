//! Seeing to it that the OS process ends when it should.

use std::{panic, process, thread};

use anyhow::Result;
use kahn_process::engine::is_guarded;
use tokio::signal::unix::{SignalKind, signal};

use crate::exit::Exit;

/// Ends the process when any of its threads or tasks panics. Without that thread a command would look
/// healthy and lose data, while a supervisor can start a dead one again.
///
/// A panic in a stage fails only its job. Ours all have names, so a thread without one is taken for a stage's.
pub fn end_at_a_panic() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        report(panic);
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

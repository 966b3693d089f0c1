//! How a command ends: its exit code, and the cause on standard error.

use std::collections::BTreeSet;
use std::error::Error;
use std::process::ExitCode;

use anyhow::Result;
use kahn_client::ledger::{Event, EventKind, JobState};
use kahn_client::{BadInput, Client, Cursor};

use crate::address::Fault;
use crate::terminal::{ReaderGone, note, state_name};

const MOST_CYCLES_SHOWN: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    Success = 0,
    Failure = 1,
    BadInput = 2,
    Deadlocked = 3,
    OutOfMemory = 4,
    Interrupted = 130,
}

impl From<Exit> for ExitCode {
    fn from(exit: Exit) -> Self {
        Self::from(exit as u8)
    }
}

/// A name that cannot be looked up is no wrong setting, so a supervisor may try again.
pub fn of_arguments(error: clap::Error) -> Exit {
    match error.source().and_then(|cause| cause.downcast_ref()) {
        Some(Fault::LookUp(_)) => {
            _ = error.print();
            Exit::Failure
        }
        _ => error.exit(),
    }
}

pub fn of_error(error: anyhow::Error) -> Exit {
    if error.is::<ReaderGone>() {
        return Exit::Success;
    }
    note(format!("error: {error:#}"));
    if error.is::<BadInput>() { Exit::BadInput } else { Exit::Failure }
}

/// Says why a job has stopped, unless it has finished. It repeats none of the reports in `told`.
pub async fn of_job(client: &Client, name: &str, told: &BTreeSet<String>) -> Result<Exit> {
    let job = client.job(name)?;
    let exit = match job.state {
        JobState::Finished => return Ok(Exit::Success),
        JobState::Deadlocked => Exit::Deadlocked,
        JobState::OutOfMemory => Exit::OutOfMemory,
        _ => Exit::Failure,
    };
    let mut reports = Vec::new();
    let collect = |event: &Event| {
        match (&event.kind, exit) {
            (EventKind::Deadlock { .. }, Exit::Deadlocked) => reports.push(event.kind.to_string()),
            // Earlier ones may be from runs with less memory.
            (EventKind::OutOfMemory { .. }, Exit::OutOfMemory) => reports = vec![event.kind.to_string()],
            _ => {}
        }
        Ok(())
    };
    client.read_events(job, &mut Cursor::default(), collect).await?;
    reports.retain(|report| !told.contains(report));
    reports.iter().take(MOST_CYCLES_SHOWN).for_each(note);
    if reports.len() > MOST_CYCLES_SHOWN {
        note(format!("... and {} more; `kahn events {name}` lists all", reports.len() - MOST_CYCLES_SHOWN));
    }
    let cause = job.cause.as_ref().map(|cause| format!(": {cause}")).unwrap_or_default();
    note(format!("job `{name}` stopped ({}){cause}", state_name(job.state)));
    Ok(exit)
}

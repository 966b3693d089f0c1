//! What `run` shows while a job goes on: a progress line on a terminal, and noteworthy events.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::Result;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use kahn_client::ledger::{Event, EventKind, Job};
use kahn_client::{Client, Cursor};
use kahn_network::ByteSize;

use crate::terminal::{counted, note, state_name};

const REDRAW_INTERVAL: Duration = Duration::from_millis(200);

/// Starting and recovering pass through holds that are not worth a line.
const HOLD_WORTH_TELLING: Duration = Duration::from_secs(3);

/// The events of one `run`.
#[derive(Default)]
pub struct Seen {
    pub growths: u64,
    /// The reports of deadlocks and of lack of memory that have been shown.
    pub reports: BTreeSet<String>,
}

pub struct Progress {
    line: ProgressBar,
    drawn_at: Instant,
    cursor: Cursor,
    pub seen: Seen,
    /// Why the job is not running, and since when, until that has been told.
    hold: (Option<String>, Option<Instant>),
}

impl Progress {
    /// Leaves out the events that the job has had so far.
    pub fn new(job: &Job) -> Result<Self> {
        let style = ProgressStyle::with_template("{elapsed_precise} {wide_msg}")?;
        let line = ProgressBar::new_spinner().with_style(style).with_finish(ProgressFinish::AndClear);
        Ok(Self {
            line,
            drawn_at: Instant::now(),
            cursor: Cursor::after_events(job),
            seen: Seen::default(),
            hold: (None, None),
        })
    }

    pub fn tell(&self, text: impl std::fmt::Display) {
        self.line.suspend(|| note(text));
    }

    pub async fn update(&mut self, client: &Client, name: &str) -> Result<()> {
        let job = client.job(name)?;
        let show = |event: &Event| {
            if let EventKind::Grow { .. } = event.kind {
                self.seen.growths += 1;
                return Ok(());
            }
            self.line.suspend(|| note(&event.kind));
            if let EventKind::Deadlock { .. } | EventKind::OutOfMemory { .. } = event.kind {
                self.seen.reports.insert(event.kind.to_string());
            }
            Ok(())
        };
        client.read_events(job, &mut self.cursor, show).await?;
        if self.drawn_at.elapsed() < REDRAW_INTERVAL {
            return Ok(());
        }
        self.drawn_at = Instant::now();

        let status = client.status(name)?;
        let state = state_name(status.state);
        if self.hold.0.as_deref() != status.cause {
            self.hold = (status.cause.map(String::from), Some(Instant::now()));
        }
        if let Some(cause) = status.cause
            && self.hold.1.take_if(|since| since.elapsed() > HOLD_WORTH_TELLING).is_some()
        {
            self.tell(format!("{state}: {cause}"));
        }
        let (saved, workers) =
            (ByteSize(status.saved_bytes()), counted(status.workers.len() as u64, "worker"));
        self.line.set_message(match status.cause {
            Some(cause) => format!("{state}: {cause}"),
            None => {
                format!("{state} on {workers}: {saved} saved, {}", counted(self.seen.growths, "queue growth"))
            }
        });
        Ok(())
    }
}

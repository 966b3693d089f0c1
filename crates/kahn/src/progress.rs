//! What `run` and `rm` show as they go: a progress line on a terminal, and noteworthy events.

use std::collections::{BTreeSet, HashMap};
use std::mem::{Discriminant, discriminant};
use std::time::{Duration, Instant};

use anyhow::Result;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use kahn_client::ledger::{EventKind, Job};
use kahn_client::{Client, Cursor};
use kahn_network::ByteSize;

use crate::terminal::{counted, note, state_name};

const REDRAW_INTERVAL: Duration = Duration::from_millis(200);

/// One cause can stall a thousand sinks, so of a burst of like events only the first are shown.
const BURST: Duration = Duration::from_secs(10);
const SHOWN_OF_A_BURST: u32 = 2;

/// Removes a job, and counts its objects as they go.
pub async fn remove(mut client: Client, name: &str) -> Result<()> {
    let (line, store) = (line()?, client.store().clone());
    let mut removal = std::pin::pin!(client.remove(name));
    loop {
        match tokio::time::timeout(REDRAW_INTERVAL, &mut removal).await {
            Ok(outcome) => return outcome,
            Err(_) if store.removed_objects() == 0 => line.set_message("deleting"),
            Err(_) => line.set_message(format!("deleted {}", counted(store.removed_objects(), "object"))),
        }
    }
}

fn line() -> Result<ProgressBar> {
    let style = ProgressStyle::with_template("{elapsed_precise} {wide_msg}")?;
    Ok(ProgressBar::new_spinner().with_style(style).with_finish(ProgressFinish::AndClear))
}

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
    /// For each kind of event: when its latest burst began, and how many that has had.
    bursts: HashMap<Discriminant<EventKind>, (Instant, u32)>,
    /// The last stall of the job as a whole, and when it was seen.
    hold: Option<(String, Instant)>,
    pub seen: Seen,
}

impl Progress {
    /// Leaves out the events that the job has had so far.
    pub fn new(job: &Job) -> Result<Self> {
        Ok(Self {
            line: line()?,
            drawn_at: Instant::now(),
            cursor: Cursor::after_events(job),
            bursts: HashMap::new(),
            hold: None,
            seen: Seen::default(),
        })
    }

    pub fn tell(&self, text: impl std::fmt::Display) {
        self.line.suspend(|| note(text));
    }

    /// Why the leader has been unable to start the job again, if that has lasted so long.
    pub fn held_for<'a>(&self, job: &'a Job, span: Duration) -> Option<&'a str> {
        let (held_by, since) = self.hold.as_ref()?;
        job.cause.as_deref().filter(|cause| cause == held_by && since.elapsed() > span)
    }

    pub async fn update(&mut self, client: &Client, name: &str) -> Result<()> {
        let mut cursor = self.cursor;
        let notice = client.read_events(client.job(name)?, &mut cursor, |event| {
            self.notice(&event.kind, name);
            Ok(())
        });
        notice.await?;
        self.cursor = cursor;
        if self.drawn_at.elapsed() > REDRAW_INTERVAL {
            self.drawn_at = Instant::now();
            let status = client.status(name)?;
            let (state, saved) = (state_name(status.state), ByteSize(status.saved_bytes()));
            let workers = counted(status.workers.len() as u64, "worker");
            self.line.set_message(match status.cause {
                Some(cause) => format!("{state}: {cause}"),
                None => format!(
                    "{state} on {workers}: {saved} saved, {}",
                    counted(self.seen.growths, "queue growth")
                ),
            });
        }
        Ok(())
    }

    fn notice(&mut self, event: &EventKind, job: &str) {
        match event {
            EventKind::Grow { .. } => {
                self.seen.growths += 1;
                return;
            }
            // The command's last words are the cause.
            EventKind::Failure { fatal: true, .. } => return,
            EventKind::Stall { chain, cause, .. } if chain.is_empty() => {
                self.hold = Some((cause.to_string(), Instant::now()))
            }
            _ => {}
        }
        let (start, count) = self.bursts.entry(discriminant(event)).or_insert((Instant::now(), 0));
        if start.elapsed() > BURST {
            (*start, *count) = (Instant::now(), 0);
        }
        *count += 1;
        if *count == SHOWN_OF_A_BURST + 1 {
            self.tell(format!("... and more like that; `kahn events {job}` lists all"));
        } else if *count <= SHOWN_OF_A_BURST {
            self.tell(event);
            if let EventKind::Deadlock { .. } | EventKind::OutOfMemory { .. } = event {
                self.seen.reports.insert(event.to_string());
            }
        }
    }
}

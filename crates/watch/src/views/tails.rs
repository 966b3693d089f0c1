//! Reading the ends of sinks, and each byte only once.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use kahn_client::{Client, Cursor, Selection};
use kahn_process::view::{MOST_READ_BYTES, Saved};
use kahn_protocol::ledger::Job;
use tokio::runtime::Handle;

const FORGET_AFTER: Duration = Duration::from_secs(60);

/// What was last read of each sink.
#[derive(Default)]
pub struct Tails(HashMap<String, Tail>);

struct Tail {
    start: u64,
    bytes: Vec<u8>,
    /// As much is kept as was ever asked for at once.
    longest_read: usize,
    read_at: Instant,
}

impl Tails {
    /// It blocks, so it is for a thread outside the runtime that has entered it.
    pub fn reader<'a>(
        &'a mut self,
        client: &'a Arc<Client>,
        job: &'a Arc<Job>,
        process: &'a str,
    ) -> impl Saved + 'a {
        self.0.retain(|_, tail| tail.read_at.elapsed() < FORGET_AFTER);
        Reader { tails: self, client, job, process }
    }
}

struct Reader<'a> {
    tails: &'a mut Tails,
    client: &'a Arc<Client>,
    job: &'a Arc<Job>,
    process: &'a str,
}

impl Reader<'_> {
    fn select(&self, sink: &str) -> Result<Selection> {
        let selection = Selection::named(self.job, &[sink])?;
        ensure!(selection.sinks.len() == 1, "`{sink}` is several sinks");
        Ok(selection)
    }

    /// As a task, which the runtime drops if it ends first. A timer that was polled on this thread would panic then.
    fn fetch(&self, selection: Selection) -> Result<Vec<u8>> {
        let (client, job) = (self.client.clone(), self.job.clone());
        Handle::current().block_on(tokio::spawn(async move {
            let mut fetched = vec![];
            let collect = |_, bytes: &[u8]| {
                fetched.extend_from_slice(bytes);
                Ok(())
            };
            client.read_output(&job, &selection, &mut Cursor::default(), collect).await?;
            Ok(fetched)
        }))?
    }
}

impl Saved for Reader<'_> {
    fn process(&self) -> &str {
        self.process
    }

    fn length(&self, sink: &str) -> Result<u64> {
        Ok(self.select(sink)?.sinks.iter().map(|id| self.job.sinks[id].position.bytes).sum())
    }

    fn freed(&self, sink: &str) -> Result<u64> {
        Ok(self.select(sink)?.sinks.iter().map(|&id| self.job.first_kept(id)).sum())
    }

    fn read(&mut self, sink: &str, Range { start, end }: Range<u64>) -> Result<&[u8]> {
        let (selection, length) = (self.select(sink)?, self.length(sink)?);
        ensure!(start <= end && end <= length, "`{sink}` has saved {length} bytes, not {start} to {end}");
        ensure!(end - start <= MOST_READ_BYTES, "a view reads at most {MOST_READ_BYTES} bytes at once");
        let wanted = (end - start) as usize;
        let fresh = Tail { start, bytes: vec![], longest_read: 0, read_at: Instant::now() };
        let known = self.tails.0.remove(sink);
        let is_of_use = |tail: &Tail| (tail.start..=tail.start + tail.bytes.len() as u64).contains(&start);
        let mut tail = known.filter(is_of_use).unwrap_or(fresh);
        let missing = tail.start + tail.bytes.len() as u64..end;
        if !missing.is_empty() {
            tail.bytes.append(&mut self.fetch(Selection { bytes: missing, ..selection })?);
        }
        (tail.longest_read, tail.read_at) = (tail.longest_read.max(wanted), Instant::now());
        let spare = tail.bytes.len().saturating_sub(tail.longest_read).min((start - tail.start) as usize);
        tail.start += tail.bytes.drain(..spare).len() as u64;
        let tail = self.tails.0.entry(sink.into()).or_insert(tail);
        Ok(&tail.bytes[(start - tail.start) as usize..][..wanted])
    }
}

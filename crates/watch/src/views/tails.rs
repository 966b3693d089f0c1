//! Reading the ends of sinks, and each byte only once.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use kahn_client::{Client, Cursor, Selection};
use kahn_network::ProcessId;
use kahn_process::view::{MOST_READ_BYTES, Saved};
use kahn_protocol::ledger::Job;
use tokio::runtime::Handle;

const FORGET_AFTER: Duration = Duration::from_secs(60);

/// What was last read of each sink.
#[derive(Default)]
pub struct Tails(HashMap<ProcessId, Tail>);

struct Tail {
    start: u64,
    bytes: Vec<u8>,
    /// As much is kept as was ever asked for at once.
    longest_read: usize,
    read_at: Instant,
}

impl Tail {
    fn end(&self) -> u64 {
        self.start + self.bytes.len() as u64
    }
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
    fn number(&self, sink: &str) -> Result<ProcessId> {
        match self.job.sinks.iter().find(|(_, it)| it.name == sink) {
            Some((&number, _)) => Ok(number),
            None => match Vec::from_iter(Selection::named(self.job, &[sink])?.sinks)[..] {
                [number] => Ok(number),
                _ => bail!("`{sink}` is several sinks"),
            },
        }
    }

    /// As a task, which the runtime drops if it ends first. A timer that was polled on this thread would panic then.
    fn fetch(&self, missing: BTreeMap<ProcessId, Range<u64>>) -> Result<BTreeMap<ProcessId, Vec<u8>>> {
        let (client, job, mut fetched) = (self.client.clone(), self.job.clone(), BTreeMap::new());
        let Some(end) = missing.values().map(|bytes| bytes.end).max() else { return Ok(fetched) };
        let starts = missing.iter().map(|(&sink, bytes)| (sink, bytes.start)).collect();
        let selection = Selection { sinks: missing.keys().copied().collect(), bytes: 0..end, starts };
        Handle::current().block_on(tokio::spawn(async move {
            let collect = |sink, bytes: &[u8]| {
                let (own, wanted): (&mut Vec<u8>, _) = (fetched.entry(sink).or_default(), &missing[&sink]);
                let room = (wanted.end - wanted.start) as usize - own.len();
                own.extend_from_slice(&bytes[..room.min(bytes.len())]);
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
        Ok(self.job.sinks[&self.number(sink)?].position.bytes)
    }

    fn freed(&self, sink: &str) -> Result<u64> {
        Ok(self.job.first_kept(self.number(sink)?))
    }

    fn read(&mut self, sink: &str, bytes: Range<u64>) -> Result<&[u8]> {
        self.read_ahead(&[(sink, bytes.clone())])?;
        let tail = &self.tails.0[&self.number(sink)?];
        Ok(&tail.bytes[(bytes.start - tail.start) as usize..(bytes.end - tail.start) as usize])
    }

    fn read_ahead(&mut self, reads: &[(&str, Range<u64>)]) -> Result<()> {
        let (mut starts, mut missing, mut total) = (BTreeMap::new(), BTreeMap::new(), 0);
        for &(sink, Range { start, end }) in reads {
            let (number, length) = (self.number(sink)?, self.length(sink)?);
            ensure!(start <= end && end <= length, "`{sink}` has saved {length} bytes, not {start} to {end}");
            ensure!(starts.insert(number, start).is_none(), "`{sink}` is asked for twice");
            total += end - start;
            ensure!(total <= MOST_READ_BYTES, "a view reads at most {MOST_READ_BYTES} bytes at once");
            let fresh = || Tail { start, bytes: vec![], longest_read: 0, read_at: Instant::now() };
            let tail = self.tails.0.entry(number).or_insert_with(fresh);
            if !(tail.start..=tail.end()).contains(&start) {
                *tail = fresh();
            }
            (tail.longest_read, tail.read_at) =
                (tail.longest_read.max((end - start) as usize), Instant::now());
            missing.extend((tail.end() < end).then_some((number, tail.end()..end)));
        }
        for (number, mut bytes) in self.fetch(missing)? {
            let tail = self.tails.0.get_mut(&number).expect("it was just added");
            tail.bytes.append(&mut bytes);
            let passed = (starts[&number] - tail.start) as usize;
            let spare = tail.bytes.len().saturating_sub(tail.longest_read).min(passed);
            tail.start += tail.bytes.drain(..spare).len() as u64;
        }
        Ok(())
    }
}

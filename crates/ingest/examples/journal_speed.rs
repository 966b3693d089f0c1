//! Feeds a journal at an antenna station's pace and then flat out, and reads it back.
//!
//! `journal_speed STORE [FOLDER]`

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use kahn_ingest::{Feed, Journal};
use kahn_store::Store;
use tokio::io::AsyncWriteExt;

const WRITE_BYTES: u64 = 600_000;
/// With that, 60 MB/s.
const WRITE_EVERY: Duration = Duration::from_millis(10);
const WRITES: u32 = 1000;
const READ_BYTES: u64 = 4 << 20;

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let store = Store::open(&std::env::args().nth(1).context("usage: journal_speed STORE [FOLDER]")?).await?;
    let folder = std::env::args().nth(2).unwrap_or_else(|| format!("speed-{}", fastrand::u64(..)));
    let journal = Journal::new(store);
    let total = WRITE_BYTES * u64::from(WRITES);

    let paced = format!("paced-{}", fastrand::u64(..));
    let mut delays = feed(&journal, &folder, &paced, WRITE_EVERY).await?;
    delays.sort_unstable();
    let [median, tail, worst] = [500, 990, 999].map(|rank| delays[rank * delays.len() / 1000]);
    println!("at 60 MB/s, acknowledged after {median:.0?} (median), {tail:.0?} (p99), {worst:.0?} (worst)");

    let (source, start) = (format!("flat-out-{}", fastrand::u64(..)), Instant::now());
    feed(&journal, &folder, &source, Duration::ZERO).await?;
    println!("fed at {:.0} MB/s", total as f64 / 1e6 / start.elapsed().as_secs_f64());

    let (mut offset, start) = (0, Instant::now());
    while offset < total {
        let (bytes, _) = journal.read(&folder, &source, offset, 1, READ_BYTES).await?;
        ensure!(!bytes.is_empty(), "the stream is short");
        offset += bytes.len() as u64;
    }
    println!("read at {:.0} MB/s", total as f64 / 1e6 / start.elapsed().as_secs_f64());
    journal
        .trim(&folder, |name| if [&paced, &source].iter().any(|ours| *ours == name) { total } else { 0 })
        .await
}

/// Returns how long after it was due each write was acknowledged.
async fn feed(journal: &Journal, folder: &str, source: &str, pause: Duration) -> Result<Vec<Duration>> {
    let (mut pipe, input) = tokio::io::duplex(1 << 20);
    let (start, mut delays) = (Instant::now(), Vec::new());
    tokio::spawn(async move {
        let mut bytes = vec![0; WRITE_BYTES as usize];
        fastrand::fill(&mut bytes);
        for write in 0..WRITES {
            if !pause.is_zero() {
                tokio::time::sleep_until((start + pause * write).into()).await;
            }
            pipe.write_all(&bytes).await?;
        }
        anyhow::Ok(())
    });
    let acknowledge = |progress: kahn_ingest::Progress, _| {
        for write in delays.len() as u32..(progress.durable / WRITE_BYTES) as u32 {
            delays.push((start + pause * write).elapsed());
        }
    };
    Feed::default().run(journal, folder, source, input, acknowledge).await?;
    Ok(delays)
}

//! Journalling a stream of bytes.

mod comparison;
mod demand;
mod room;

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::{BufMut, Bytes};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, timeout_at};

use self::comparison::Comparison;
pub use self::demand::{Demand, Unwanted};
use self::demand::{Everything, decided};
use self::room::Room;
use crate::lane::{Content, Piece, beyond};
use crate::{Journal, Progress};

const BATCH_BYTES: usize = 8 << 20;
/// The least time between two batches that aren't full.
const BATCH_INTERVAL: Duration = Duration::from_millis(50);
/// Lets input that has queued up behind a slow store fill a batch.
const GATHER_FOR: Duration = Duration::from_millis(10);
const UPLOADS_AT_ONCE: usize = 4;

/// How to send a stream of bytes to a live source.
#[derive(Clone, Copy, Debug, Default)]
pub struct Feed {
    /// The offset of the input's first byte. Bytes that the source already has are skipped, and refused if
    /// they are seen to differ.
    pub offset: u64,
    /// Whether to leave the stream open at the end of the input.
    pub keep_open: bool,
    /// Whether the sender acts on acknowledgements. Each then waits until a log that lost it would be noticed.
    pub acks: bool,
}

impl Feed {
    /// Returns once all of the input is durable. Reports the source's progress at the start and as it advances, with
    /// the part of this input that is undecided: all before it is durable or has been found to be the stream's, and it
    /// can be compared only once the rest of its freed stretch has come.
    pub async fn run(
        self,
        journal: &Journal,
        folder: &str,
        source: &str,
        input: impl AsyncRead + Unpin,
        acknowledge: impl FnMut(Progress, Range<u64>),
    ) -> Result<()> {
        self.run_for(&Everything, journal, (folder, source), (input, || true), acknowledge).await
    }

    /// Like [`Feed::run`], but acknowledges only what the job will read, and is [`Unwanted`] if there is more. The
    /// stream stays open unless `is_whole` says, at the input's end, that it has not been cut short. While the store is short
    /// of space, it waits for the job.
    pub async fn run_for(
        self,
        demand: &impl Demand,
        journal: &Journal,
        (folder, source): (&str, &str),
        (mut input, is_whole): (impl AsyncRead + Unpin, impl Fn() -> bool),
        mut acknowledge: impl FnMut(Progress, Range<u64>),
    ) -> Result<()> {
        let names = [source.to_owned()];
        let seat = journal.troubles.persist(|| journal.seat(folder, &names)).await?[0];
        let writer = journal.troubles.persist(|| journal.writer(folder, seat.lane)).await?;
        let progress = || writer.lane.progress(seat.source);
        if self.offset > progress().durable {
            bail!(beyond(self.offset, progress().durable));
        }
        let piece = |offset, content| Piece { source: seat.source, offset, content };
        let confirmed = || async {
            let progress = progress();
            let durable = decided(&journal.troubles, || demand.confirmed(progress.durable)).await?;
            anyhow::Ok(Progress { durable, ..progress })
        };
        let acknowledged = confirmed().await?;
        let mut marked = 0;
        let mut tell = async |acknowledged: Progress, undecided| {
            if self.acks && acknowledged.durable > marked {
                journal.troubles.persist(|| async { Ok(journal.store.mark_logs().await?) }).await?;
                marked = acknowledged.durable;
            }
            acknowledge(acknowledged, undecided);
            anyhow::Ok(())
        };
        let (committed, mut news) = watch::channel((acknowledged, 0..0));

        let (uploading, mut uploads) = mpsc::channel(UPLOADS_AT_ONCE - 1);
        let upload = async {
            let uploading = uploading;
            let (mut offset, mut due) = (self.offset, Instant::now());
            let (mut room, mut unsent, mut has_ended) = (Room::default(), Bytes::new(), false);
            loop {
                let turn = uploading.reserve().await?;
                if unsent.is_empty() {
                    let batch = read_batch(&mut input, due).await.context("cannot read the input")?;
                    (unsent, has_ended, due) = (batch.0.into(), batch.1, Instant::now() + BATCH_INTERVAL);
                }
                let mut end = offset + unsent.len() as u64;
                if end > progress().durable.max(offset) {
                    let place = (&*writer.lane, seat.source);
                    end = end.min(Box::pin(room.beyond(offset, (journal, folder), place, demand)).await?);
                }
                let bytes = unsent.split_to((end - offset) as usize);
                let is_last = has_ended && unsent.is_empty();
                let mut pieces = Vec::new();
                if end > progress().durable.max(offset) {
                    pieces.push(piece(offset, Content::Bytes(bytes.clone())));
                }
                if is_last && !self.keep_open && is_whole() {
                    pieces.push(piece(end, Content::End));
                }
                let writer = writer.clone();
                turn.send((offset, bytes, is_last, tokio::spawn(async move { writer.stage(pieces).await })));
                offset = end;
                if is_last {
                    return anyhow::Ok(());
                }
            }
        };
        let commit = async {
            let committed = committed;
            let mut comparison = Comparison::new(&writer.lane, seat.source, self.offset);
            while let Some((offset, mut bytes, is_last, staged)) = uploads.recv().await {
                let (mut staged, given) = (staged.await??, offset + bytes.len() as u64);
                let end = decided(&journal.troubles, || demand.wanted(given)).await?.max(offset);
                if end < given {
                    bytes.truncate((end - offset) as usize);
                    staged = writer.stage(vec![piece(offset, Content::Bytes(bytes.clone()))]).await?;
                }
                // Another feeder may commit some of these offsets meanwhile.
                let undecided_from = loop {
                    let compared = comparison.compare(offset, &bytes).await?;
                    let undecided_from = comparison.undecided_from().filter(|_| compared == end);
                    if is_last && end == given {
                        comparison.check_end()?;
                    }
                    if writer
                        .commit_if(&mut staged, |contents| {
                            contents.progress(seat.source).durable.min(end) == compared
                        })
                        .await?
                    {
                        break undecided_from;
                    }
                };
                let acknowledged = confirmed().await?;
                let accepted = end.min(acknowledged.durable);
                committed.send_replace((acknowledged, undecided_from.unwrap_or(end).min(accepted)..accepted));
                ensure!(accepted == given, Unwanted(accepted));
            }
            Ok(())
        };
        // Commits don't wait for this, and one that fails lets it finish.
        let tell_news = async {
            let start = self.offset.min(acknowledged.durable);
            tell(acknowledged, start..start).await?;
            while news.changed().await.is_ok() {
                let (acknowledged, undecided) = news.borrow_and_update().clone();
                tell(acknowledged, undecided).await?;
            }
            anyhow::Ok(())
        };
        let fed = async { Ok(tokio::try_join!(upload, commit).map(drop)) };
        tokio::try_join!(fed, tell_news)?.0
    }
}

/// Waits for some input, then takes what more comes until `due`. Also returns whether the input has ended.
async fn read_batch(input: &mut (impl AsyncRead + Unpin), due: Instant) -> std::io::Result<(Vec<u8>, bool)> {
    let mut batch = Vec::with_capacity(BATCH_BYTES).limit(BATCH_BYTES);
    let mut is_last = input.read_buf(&mut batch).await? == 0;
    let due = due.max(Instant::now() + GATHER_FOR);
    while !is_last && batch.has_remaining_mut() {
        let Ok(read) = timeout_at(due, input.read_buf(&mut batch)).await else { break };
        is_last = read? == 0;
    }
    Ok((batch.into_inner(), is_last))
}

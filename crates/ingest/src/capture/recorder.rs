//! Moving a lane's held frames into the journal.
//!
//! Both captures could commit everything, since the log takes each offset once. To spare the store, the one
//! that committed last goes on, and the other holds its frames until it sees them in the log.

use std::time::{Duration, Instant};

use anyhow::Result;
use kahn_journal::assembler::Run;
use tokio::time::{MissedTickBehavior, interval, sleep};

use super::inbox::Inbox;
use crate::LossTally;
use crate::lane::{Content, Piece, Writer};

const COMMIT_EVERY: Duration = Duration::from_millis(50);
const BATCH_BYTES: u64 = 32 << 20;
/// The other capture is relieved when a stream has stood still for this much longer than a frame may be late.
const RELIEVE_AFTER: Duration = Duration::from_millis(700);

pub struct Stream {
    pub station: u16,
    name: String,
    pub source: usize,
    durable: u64,
    gap_bytes: u64,
    moved_at: Instant,
}

impl Stream {
    pub fn new(station: u16, name: &str, source: usize) -> Self {
        Self { station, name: name.into(), source, durable: 0, gap_bytes: 0, moved_at: Instant::now() }
    }
}

pub struct Recorder {
    pub inbox: Inbox,
    pub losses: LossTally,
    pub writer: Writer,
    /// In order of source.
    pub streams: Vec<Stream>,
    /// The position of offset 0.
    pub origin: u64,
    /// The position at which the streams end.
    pub end: u64,
    pub lateness: Duration,
}

impl Recorder {
    /// Returns once every stream has ended.
    pub async fn run(mut self) -> Result<()> {
        let mut ticks = interval(COMMIT_EVERY);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            self.writer.lane.troubles.persist(|| self.writer.lane.contents.refresh()).await?;
            self.release();
            if self.streams.is_empty() {
                return Ok(());
            }
            let last_writer = self.writer.lane.contents.view().state.writer;
            let is_stuck = |stream: &Stream| stream.moved_at.elapsed() > self.lateness + RELIEVE_AFTER;
            if [0, self.writer.id].contains(&last_writer) || self.streams.iter().any(is_stuck) {
                let pieces: Vec<_> = self.streams.iter().flat_map(|stream| self.pieces(stream)).collect();
                if !pieces.is_empty() {
                    self.while_following(self.commit(pieces)).await?;
                }
            }
        }
    }

    /// While the store holds this capture up, the other may go on. Frames that the journal has must not fill the memory.
    async fn while_following(&self, work: impl Future<Output = Result<()>>) -> Result<()> {
        let follow = async {
            loop {
                sleep(RELIEVE_AFTER).await;
                // The work reports a log that fails.
                _ = self.writer.lane.contents.refresh().await;
                self.streams.iter().for_each(|stream| self.release_frames(stream));
            }
        };
        tokio::select! {
            outcome = work => outcome,
            outcome = follow => outcome,
        }
    }

    async fn commit(&self, pieces: Vec<Piece>) -> Result<()> {
        let gap_bytes = |stream: &Stream| self.writer.lane.progress(stream.source).gap_bytes;
        let before: Vec<_> = self.streams.iter().map(gap_bytes).collect();
        let outcome = self.writer.commit(self.writer.stage(pieces).await?).await;
        for (stream, before) in
            self.streams.iter().zip(before).filter(|(stream, before)| gap_bytes(stream) > *before)
        {
            self.losses.add_gap(&stream.name, gap_bytes(stream) - before);
        }
        match outcome {
            // Somebody has ended one of the streams meanwhile. The next batch leaves it out.
            Err(_) if self.streams.iter().any(|stream| self.writer.lane.progress(stream.source).ended) => {
                Ok(())
            }
            outcome => outcome,
        }
    }

    /// Lets go of the frames that the journal has, and of the streams that have ended.
    fn release(&mut self) {
        self.streams.iter().for_each(|stream| self.release_frames(stream));
        self.streams.retain_mut(|stream| {
            let progress = self.writer.lane.progress(stream.source);
            let has_frames =
                self.inbox.lock().stream_mut(stream.station).frames_in(0..u64::MAX).next().is_some();
            // Gaps alone are no progress, while there are frames to write.
            let gaps = if has_frames { progress.gap_bytes - stream.gap_bytes } else { 0 };
            if progress.durable > stream.durable + gaps {
                stream.moved_at = Instant::now();
            }
            (stream.durable, stream.gap_bytes) = (progress.durable, progress.gap_bytes);
            !progress.ended
        });
    }

    fn release_frames(&self, stream: &Stream) {
        let progress = self.writer.lane.progress(stream.source);
        let journalled = if progress.ended { u64::MAX } else { self.origin + progress.durable };
        let mut inbox = self.inbox.lock();
        let held = inbox.stream_mut(stream.station);
        // The peer may have told of more.
        held.release(journalled.max(held.journalled().unwrap_or(0)));
    }

    fn pieces(&self, stream: &Stream) -> Vec<Piece> {
        let (start, most) = (self.origin + stream.durable, BATCH_BYTES / self.streams.len() as u64);
        let runs = self.inbox.lock().stream_mut(stream.station).runs(start..self.end.max(start), most);
        let reached = runs.last().map_or(start, |run| run.positions.end);
        let piece =
            |position, content| Piece { source: stream.source, offset: position - self.origin, content };
        let pieces = runs.into_iter().map(|Run { positions, samples }| match samples[..] {
            [] => piece(positions.start, Content::Gap(positions.end - positions.start)),
            _ => piece(positions.start, Content::Bytes(samples.concat().into())),
        });
        pieces.chain((reached >= self.end).then(|| piece(reached, Content::End))).collect()
    }
}

//! Settling overdue frames: each is asked of the other capture before it is given up.

use std::future::pending;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use kahn_journal::assembler::Rate;
use kahn_transport::{Credentials, Listener, Stream, connect};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::inbox::Inbox;
use super::relay::LONGEST_LOOK;
use crate::lane::unless_absent;
use crate::{Complaints, wire};

const SETTLE_EVERY: Duration = Duration::from_millis(20);
const TELL_EVERY: Duration = Duration::from_millis(500);
const BYTES_PER_QUESTION: u64 = 4 << 20;
const ANSWER_WITHIN: Duration = Duration::from_secs(1);
/// A peer is given up once it has been out of reach for this long, both directly and through the store, if memory lasts.
pub const GIVE_UP_AFTER: Duration = Duration::from_secs(3);

#[derive(Clone, Serialize, Deserialize)]
pub struct Question {
    pub folder: String,
    pub station: u16,
    pub missing: Vec<Range<u64>>,
    /// What the journal has, which a capture that is cut off from the log cannot see.
    #[serde(deserialize_with = "unless_absent")]
    pub journalled: Option<Range<u64>>,
}

impl Question {
    pub fn answer(&self, inbox: &Inbox, folder: &str) -> Result<Answer> {
        let station = self.station;
        ensure!(self.folder == folder, "it captures for another job");
        self.journalled.iter().for_each(|told| inbox.release(station, told.clone()));
        let (arrears, hears, received) = (inbox.arrears(), inbox.has_heard(GIVE_UP_AFTER), inbox.lock());
        // It believes no time while the journal is ahead of all that it hears.
        let overdue = hears.then(|| received.overdue().unwrap_or(0));
        let awaited = received.overdue_of(station).filter(|&it| Some(it) < received.overdue());
        let held =
            received.stream(station).with_context(|| format!("it doesn't capture station {station}"))?;
        let frames = self.missing.iter().flat_map(|positions| held.frames_in(positions.clone()));
        Ok(Answer { frames: first_frames(frames), arrears, awaited, overdue })
    }
}

/// By position. They stop once they come to [`BYTES_PER_QUESTION`].
type Frames = Vec<(u64, Bytes)>;

#[derive(Clone, Serialize, Deserialize)]
pub struct Answer {
    pub frames: Frames,
    /// See [`Inbox::arrears`].
    arrears: Duration,
    /// The first of the frames that have come, and that it has yet to judge.
    awaited: Option<u64>,
    /// How far frames are overdue by its own time, which a longer route puts behind, unless it hears none.
    overdue: Option<u64>,
}

impl Answer {
    /// Keeps its frames. Returns the position from which the peer may have more, if frames were `overdue` so far when it
    /// was asked.
    pub fn fill(&self, inbox: &Inbox, station: u16, overdue: u64, rate: Rate) -> u64 {
        for (position, samples) in &self.frames {
            inbox.lock().stream_mut(station).fill(*position, samples.clone());
        }
        let unread = overdue.saturating_sub(rate.bytes(self.arrears));
        // One that has no time, or is far behind, must not hold the stream up for good.
        let unheard = self.overdue.map(|it| it.max(overdue.saturating_sub(rate.bytes(GIVE_UP_AFTER))));
        cut_short_at(&self.frames).into_iter().chain(self.awaited).chain(unheard).fold(unread, u64::min)
    }
}

fn first_frames<'a>(frames: impl Iterator<Item = (u64, &'a Bytes)>) -> Frames {
    let mut bytes = 0;
    let has_room = |(_, samples): &(u64, &Bytes)| {
        let had_room = bytes < BYTES_PER_QUESTION;
        bytes += samples.len() as u64;
        had_room
    };
    frames.take_while(has_room).map(|(position, samples)| (position, samples.clone())).collect()
}

/// The position after which the peer may have more, if its answer is full.
fn cut_short_at(answer: &Frames) -> Option<u64> {
    let bytes: u64 = answer.iter().map(|(_, samples)| samples.len() as u64).sum();
    let (position, samples) = answer.last().filter(|_| bytes >= BYTES_PER_QUESTION)?;
    Some(position + samples.len() as u64)
}

pub async fn answer(listener: Listener, inbox: Inbox, folder: String) -> Result<()> {
    wire::serve(listener, move |question: Question| question.answer(&inbox, &folder)).await
}

/// What the two ways of asking know of the peer.
#[derive(Default)]
pub struct Reach {
    is_failing: AtomicBool,
    absent_at: Mutex<Option<Instant>>,
}

impl Reach {
    /// Whether the last direct question failed.
    pub fn is_failing(&self) -> bool {
        self.is_failing.load(SeqCst)
    }

    /// Takes the time of a look at the store that has found it not worth waiting for.
    pub fn note_absent(&self, at: Option<Instant>) {
        *self.absent_at.lock().expect("no holder panics") = at;
    }

    fn is_absent(&self) -> bool {
        self.absent_at.lock().expect("no holder panics").is_some_and(|at| at.elapsed() < LONGEST_LOOK)
    }
}

pub struct Peer {
    address: SocketAddr,
    credentials: Credentials,
    folder: String,
    patience: Duration,
    idle: Option<Stream>,
    /// When it first failed since its last answer, and when it failed last.
    failing: Option<Range<Instant>>,
    complaints: Complaints,
}

impl Peer {
    pub fn new(address: SocketAddr, credentials: Credentials, folder: String, patience: Duration) -> Self {
        Self {
            address,
            credentials,
            folder,
            patience,
            idle: None,
            failing: None,
            complaints: Complaints::default(),
        }
    }

    async fn ask(
        &mut self,
        station: u16,
        missing: Vec<Range<u64>>,
        journalled: Option<Range<u64>>,
    ) -> Option<Answer> {
        let question = Question { folder: self.folder.clone(), station, missing, journalled };
        let call = wire::call(self.idle.take(), connect(self.address, &self.credentials), &question);
        match timeout(ANSWER_WITHIN, call).await.context("it doesn't answer").flatten() {
            Ok((answer, stream)) => {
                (self.idle, self.failing) = (Some(stream), None);
                Some(answer)
            }
            Err(error) => {
                let address = self.address;
                self.complaints
                    .make(format_args!("cannot ask the capture at {address} for missed frames: {error:#}"));
                // An old failure says nothing of how the peer has been since.
                let now = Instant::now();
                let recent = self.failing.take().filter(|failing| now - failing.end < 2 * ANSWER_WITHIN);
                self.failing = Some(recent.map_or(now, |failing| failing.start)..now);
                None
            }
        }
    }

    fn is_given_up(&self) -> bool {
        self.failing.as_ref().is_some_and(|failing| failing.end - failing.start >= self.patience)
    }
}

/// Tells the peer how far the journal has come, so that it has room for newer frames. It never returns.
pub async fn keep_telling(inbox: &Inbox, peer: Option<Peer>) -> Result<()> {
    let (Some(mut peer), stations) = (peer, Vec::from_iter(inbox.lock().stations())) else {
        return pending().await;
    };
    loop {
        sleep(TELL_EVERY).await;
        for &station in &stations {
            if peer.ask(station, Vec::new(), inbox.journalled(station)).await.is_none() {
                break;
            }
        }
    }
}

/// Moves each stream's `settled` position along behind the clock.
pub async fn settle(inbox: &Inbox, rate: Rate, mut peer: Option<Peer>, reach: &Reach) -> Result<()> {
    let stations: Vec<_> = inbox.lock().stations().collect();
    loop {
        sleep(SETTLE_EVERY).await;
        // One failure stands for the whole round, which would otherwise take a timeout for each stream.
        let mut has_failed = false;
        for &station in &stations {
            let overdue = inbox.lock().overdue_of(station).unwrap_or(0);
            loop {
                let Some(mut positions) =
                    inbox.lock().stream_mut(station).unsettled(overdue, BYTES_PER_QUESTION)
                else {
                    break;
                };
                let missing = inbox.lock().stream_mut(station).missing(positions.clone());
                if let Some(peer) = peer.as_mut().filter(|_| !missing.is_empty()) {
                    let answer = if has_failed { None } else { peer.ask(station, missing, None).await };
                    has_failed = answer.is_none();
                    reach.is_failing.store(has_failed, SeqCst);
                    match answer {
                        Some(answer) => {
                            positions.end = positions.end.min(answer.fill(inbox, station, overdue, rate))
                        }
                        None if peer.is_given_up() && reach.is_absent() => {}
                        None => break,
                    }
                }
                if positions.is_empty() {
                    break;
                }
                inbox.lock().stream_mut(station).settle(positions.end);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_answer_says_where_to_ask_from() {
        let frame = Bytes::from(vec![0; 3 << 19]);
        let answer = |frames: u64| first_frames((0..frames).map(|number| (number << 30, &frame)));
        assert_eq!((answer(2).len(), cut_short_at(&answer(2))), (2, None));
        assert_eq!((answer(99).len(), cut_short_at(&answer(99))), (3, Some((2 << 30) + (3 << 19))));
    }
}

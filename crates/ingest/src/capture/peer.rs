//! Settling overdue frames: each is asked of the other capture before it is given up.

use std::net::SocketAddr;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use kahn_journal::assembler::Rate;
use kahn_transport::{Credentials, Listener, Stream, connect};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::inbox::Inbox;
use crate::{Complaints, wire};

const SETTLE_EVERY: Duration = Duration::from_millis(20);
const BYTES_PER_QUESTION: u64 = 4 << 20;
const ANSWER_WITHIN: Duration = Duration::from_secs(1);
/// A peer that cannot be asked gets this long to commit what it has by itself.
pub const GIVE_UP_AFTER: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
struct Question {
    folder: String,
    station: u16,
    missing: Vec<Range<u64>>,
}

/// By position. They stop once they come to [`BYTES_PER_QUESTION`].
type Frames = Vec<(u64, Bytes)>;

#[derive(Serialize, Deserialize)]
struct Answer {
    frames: Frames,
    /// See [`Inbox::arrears`].
    arrears: Duration,
    /// The first of the frames that have come, and that it has yet to judge.
    awaited: Option<u64>,
    /// How far frames are overdue by its own time, which a longer route puts behind.
    overdue: Option<u64>,
}

impl Answer {
    /// The position from which the peer may have more than it gave, if frames were `overdue` so far when it was asked.
    fn final_to(&self, overdue: u64, rate: Rate) -> u64 {
        let unread = overdue.saturating_sub(rate.bytes(self.arrears));
        // One whose time stands, or is far behind, must not hold the stream up for good.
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
    let find = move |question: Question| {
        ensure!(question.folder == folder, "it captures for another job");
        let (arrears, received) = (inbox.arrears(), inbox.lock());
        let awaited = received.overdue_of(question.station).filter(|&it| Some(it) < received.overdue());
        let held = received.stream(question.station);
        let held = held.with_context(|| format!("it doesn't capture station {}", question.station))?;
        let frames = question.missing.into_iter().flat_map(|positions| held.frames_in(positions));
        Ok(Answer { frames: first_frames(frames), arrears, awaited, overdue: received.overdue() })
    };
    wire::serve(listener, find).await
}

pub struct Peer {
    address: SocketAddr,
    credentials: Credentials,
    folder: String,
    idle: Option<Stream>,
    /// When it first failed since its last answer, and when it failed last.
    failing: Option<Range<Instant>>,
    complaints: Complaints,
}

impl Peer {
    pub fn new(address: SocketAddr, credentials: Credentials, folder: String) -> Self {
        Self { address, credentials, folder, idle: None, failing: None, complaints: Complaints::default() }
    }

    async fn ask(&mut self, station: u16, missing: Vec<Range<u64>>) -> Option<Answer> {
        let question = Question { folder: self.folder.clone(), station, missing };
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
        self.failing.as_ref().is_some_and(|failing| failing.end - failing.start >= GIVE_UP_AFTER)
    }
}

/// Moves each stream's `settled` position along behind the clock.
pub async fn settle(inbox: &Inbox, rate: Rate, mut peer: Option<Peer>) -> Result<()> {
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
                    let answer = if has_failed { None } else { peer.ask(station, missing).await };
                    has_failed = answer.is_none();
                    if has_failed && !peer.is_given_up() {
                        break;
                    }
                    match answer {
                        Some(answer) => {
                            positions.end = positions.end.min(answer.final_to(overdue, rate));
                            for (position, samples) in answer.frames {
                                inbox.lock().stream_mut(station).fill(position, samples);
                            }
                        }
                        None => inbox.note_unasked(positions.end),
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

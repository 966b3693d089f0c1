//! Shards' messages as bytes.
//!
//! A message is one frame, and its long tokens follow it, uncopied. They are cut into slices, between which other
//! runs have their turns, so that a huge token of one job doesn't hold up another's.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::io;

use bytes::{BufMut, Bytes};
use kahn_process::{Buffer, Filling};
use kahn_protocol::ledger::RunId;
use kahn_shard::Message;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::wire;

/// The most bytes of long tokens that follow one frame, and about the most in one run's turn.
pub(super) const SLICE_BYTES: usize = 512 << 10;

#[derive(Serialize, Deserialize)]
enum Frame<M> {
    /// For a run's shard on a thread.
    Message(RunId, u32, M),
    /// The next slice of the run's last message.
    More(RunId),
}

/// Bytes that must be written without another run's between them.
type Turn = Vec<Bytes>;

pub(super) fn encode(run: RunId, messages: impl Iterator<Item = (u32, Message)>) -> Vec<Turn> {
    let (mut turns, mut turn, mut turn_bytes, mut frames) = (vec![], vec![], 0, vec![]);
    let seal = |frames: &mut Vec<u8>| Bytes::from(std::mem::take(frames).into_boxed_slice());
    for (thread, mut message) in messages {
        if turn_bytes + frames.len() >= SLICE_BYTES {
            turn.push(seal(&mut frames));
            turns.push(std::mem::take(&mut turn));
            turn_bytes = 0;
        }
        wire::encode(&mut frames, &Frame::Message(run, thread, &message));
        let mut room = SLICE_BYTES;
        for token in message.batch_mut().map_or(&[][..], |batch| batch.long_tokens()) {
            let mut rest = Bytes::from_owner(token.clone());
            while !rest.is_empty() {
                if room == 0 {
                    turns.push(std::mem::take(&mut turn));
                    wire::encode(&mut frames, &Frame::<&Message>::More(run));
                    (room, turn_bytes) = (SLICE_BYTES, 0);
                }
                let slice = rest.split_to(room.min(rest.len()));
                (room, turn_bytes) = (room - slice.len(), turn_bytes + frames.len() + slice.len());
                turn.extend([seal(&mut frames), slice]);
            }
        }
    }
    turn.push(seal(&mut frames));
    turns.push(turn);
    turns
}

/// What waits for room in a socket.
#[derive(Default)]
pub(super) struct Backlog {
    /// The next bytes, in order.
    pub chunks: VecDeque<Bytes>,
    turns: BTreeMap<RunId, VecDeque<Turn>>,
}

impl Backlog {
    pub fn add(&mut self, run: RunId, turns: Vec<Turn>) {
        self.turns.entry(run).or_default().extend(turns);
    }

    /// Gives each run a turn, if the last round has been written. Returns whether there are bytes to write.
    pub fn refill(&mut self) -> bool {
        while self.chunks.is_empty() && !self.turns.is_empty() {
            self.turns.retain(|_, turns| {
                self.chunks.extend(turns.pop_front().into_iter().flatten().filter(|chunk| !chunk.is_empty()));
                !turns.is_empty()
            });
        }
        !self.chunks.is_empty()
    }
}

/// A message whose long tokens are still coming.
struct Partial {
    thread: u32,
    message: Message,
    tokens: Vec<Buffer>,
    /// One at a time, so that memory is taken for what comes and not for what is claimed.
    filling: Option<Filling>,
}

impl Partial {
    fn next_length(&mut self) -> Option<usize> {
        self.message.batch_mut()?.long_token_lengths().nth(self.tokens.len())
    }

    /// Returns whether that was the last.
    async fn read_slice(&mut self, socket: &mut (impl AsyncRead + Unpin)) -> io::Result<bool> {
        let mut room = SLICE_BYTES;
        while let Some(length) = self.next_length().filter(|_| room > 0) {
            let filling = self.filling.get_or_insert_with(|| Filling::new(length));
            room -= match socket.read_buf(&mut filling.limit(room)).await? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                read => read,
            };
            if let Some(filled) = self.filling.take_if(|filling| !filling.has_remaining_mut()) {
                self.tokens.push(filled.finish());
            }
        }
        Ok(self.next_length().is_none())
    }
}

#[derive(Default)]
pub(super) struct Decoder(HashMap<RunId, Partial>);

impl Decoder {
    /// Reads one frame and its slice. If that completes a message, returns it with its run and thread.
    pub async fn read(
        &mut self,
        socket: &mut (impl AsyncRead + Unpin),
    ) -> io::Result<Option<(RunId, u32, Message)>> {
        let malformed = || io::Error::other("a batch of tokens is malformed");
        let (run, mut partial) = match wire::read::<Frame<Message>>(socket).await? {
            Frame::Message(run, thread, message) => {
                (run, Partial { thread, message, tokens: vec![], filling: None })
            }
            Frame::More(run) => (run, self.0.remove(&run).ok_or_else(malformed)?),
        };
        if partial.read_slice(socket).await? {
            let is_whole = partial.message.batch_mut().is_none_or(|batch| batch.attach(partial.tokens));
            return if is_whole {
                Ok(Some((run, partial.thread, partial.message)))
            } else {
                Err(malformed())
            };
        }
        self.0.insert(run, partial);
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use kahn_process::engine::Batch;
    use kahn_shard::ChannelMessage;

    use super::*;

    fn tokens(lengths: &[usize]) -> Vec<Vec<u8>> {
        lengths
            .iter()
            .map(|&length| (0..length).map(|index| (index % 251 + length) as u8).collect())
            .collect()
    }

    fn message(lengths: &[usize]) -> (u32, Message) {
        let mut batch = Batch::default();
        tokens(lengths).iter().for_each(|token| batch.push_bytes(token));
        (3, Message::Channel(0, ChannelMessage::Tokens(batch)))
    }

    #[tokio::test]
    async fn a_small_message_overtakes_a_huge_token_of_another_run_and_all_arrive_whole() {
        let huge = [8, 3 * SLICE_BYTES + 5, 2000, SLICE_BYTES - 2005];
        let mut backlog = Backlog::default();
        backlog.add(1, encode(1, [message(&huge), message(&[SLICE_BYTES]), message(&[9])].into_iter()));
        backlog.add(2, encode(2, [message(&[4096, 0])].into_iter()));
        let mut bytes = vec![];
        while backlog.refill() {
            backlog.chunks.drain(..).for_each(|chunk| bytes.extend(chunk));
        }
        let (mut decoder, mut rest) = (Decoder::default(), &bytes[..]);
        for (run, lengths) in [(2, &[4096, 0][..]), (1, &huge), (1, &[SLICE_BYTES]), (1, &[9])] {
            let (read_run, thread, mut message) = loop {
                if let Some(whole) = decoder.read(&mut rest).await.unwrap() {
                    break whole;
                }
            };
            let read: Vec<_> = message.batch_mut().unwrap().tokens().collect();
            assert!((read_run, thread) == (run, 3) && read == tokens(lengths));
        }
        assert!(rest.is_empty());
    }
}

//! Shards' messages as bytes.
//!
//! A message is one frame, and its long tokens follow it, uncopied. They are cut into slices, between which other
//! runs have their turns, so that a huge token of one job doesn't hold up another's.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::io;
use std::ops::Range;

use bytes::BufMut;
use kahn_process::{Buffer, Filling};
use kahn_protocol::lives::Tenure;
use kahn_shard::Letter;
use kahn_transport::Piece;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::wire;

/// The most bytes of long tokens that follow one frame, and about the most in one run's turn.
pub(super) const SLICE_BYTES: usize = 512 << 10;

#[derive(Serialize, Deserialize)]
enum Frame<M> {
    /// For a run's shard on a thread.
    Message(Tenure, u32, M),
    /// The next slice of the run's last message.
    More(Tenure),
}

/// Bytes that must be written without another run's between them.
#[derive(Default)]
pub(super) struct Turn {
    frames: Vec<u8>,
    /// Parts of long tokens, each with its place in `frames`.
    slices: Vec<(usize, Buffer, Range<usize>)>,
    slice_bytes: usize,
}

impl Turn {
    fn add_slice(&mut self, token: Buffer, range: Range<usize>) {
        self.slice_bytes += range.len();
        self.slices.push((self.frames.len(), token, range));
    }
}

impl Piece for Turn {
    fn size(&self) -> usize {
        self.frames.len() + self.slice_bytes
    }

    /// A token counts whole with its last slice, which is kept longest.
    fn weight(&self) -> usize {
        let ended = self.slices.iter().filter(|(_, token, range)| range.end == token.len());
        let places = self.slices.capacity() * size_of::<(usize, Buffer, Range<usize>)>();
        self.frames.capacity() + places + ended.map(|(_, token, _)| token.len()).sum::<usize>()
    }

    fn visit<'a>(&'a self, take: &mut dyn FnMut(&'a [u8])) {
        let mut from = 0;
        for (at, token, range) in &self.slices {
            take(&self.frames[std::mem::replace(&mut from, *at)..*at]);
            take(&token[range.clone()]);
        }
        take(&self.frames[from..]);
    }
}

pub(super) fn encode(run: Tenure, messages: impl Iterator<Item = (u32, Letter)>) -> Vec<Turn> {
    let (mut turns, mut turn) =
        (vec![], Turn { frames: Vec::with_capacity(512), slices: Vec::with_capacity(16), slice_bytes: 0 });
    for (thread, mut letter) in messages {
        if turn.size() >= SLICE_BYTES {
            turns.push(std::mem::take(&mut turn));
        }
        wire::encode(&mut turn.frames, &Frame::Message(run, thread, &letter));
        let mut room = SLICE_BYTES;
        for token in letter.message.batch_mut().into_iter().flat_map(|batch| batch.detach()) {
            let (mut from, len) = (0, token.len());
            while len - from > room {
                turn.add_slice(token.clone(), from..from + room);
                turns.push(std::mem::take(&mut turn));
                wire::encode(&mut turn.frames, &Frame::<&Letter>::More(run));
                (from, room) = (from + room, SLICE_BYTES);
            }
            room -= len - from;
            turn.add_slice(token, from..len);
        }
    }
    turns.push(turn);
    turns
}

/// What waits for room in a stream.
#[derive(Default)]
pub(super) struct Backlog(BTreeMap<Tenure, VecDeque<Turn>>);

impl Backlog {
    pub fn add(&mut self, run: Tenure, turns: Vec<Turn>) {
        self.0.entry(run).or_default().extend(turns);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Gives each run a turn. Returns whether there was any.
    pub fn take_round(&mut self, mut take: impl FnMut(Turn)) -> bool {
        let has_any = !self.is_empty();
        self.0.retain(|_, turns| {
            turns.pop_front().map(&mut take);
            !turns.is_empty()
        });
        has_any
    }
}

/// A message whose long tokens are still coming.
struct Partial {
    thread: u32,
    letter: Letter,
    /// One at a time, so that memory is taken for what comes and not for what is claimed.
    filling: Option<Filling>,
}

impl Partial {
    fn next_length(&mut self) -> Option<usize> {
        let batch = self.letter.message.batch_mut()?;
        batch.long_token_lengths().nth(batch.long_tokens().len())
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
                self.letter.message.batch_mut().expect("it has tokens").attach_next(filled.finish());
            }
        }
        Ok(self.next_length().is_none())
    }
}

#[derive(Default)]
pub(super) struct Decoder(HashMap<Tenure, Partial>);

impl Decoder {
    /// Reads one frame and its slice. If that completes a message, returns it with its run and thread.
    pub async fn read(
        &mut self,
        socket: &mut (impl AsyncRead + Unpin),
    ) -> io::Result<Option<(Tenure, u32, Letter)>> {
        let malformed = || io::Error::other("a batch of tokens is malformed");
        let (run, mut partial) = match wire::read::<Frame<Letter>>(socket).await? {
            Frame::Message(run, thread, letter) => (run, Partial { thread, letter, filling: None }),
            Frame::More(run) => (run, self.0.remove(&run).ok_or_else(malformed)?),
        };
        if partial.read_slice(socket).await? {
            let is_whole = partial.letter.message.batch_mut().is_none_or(|batch| batch.is_well_formed());
            return if is_whole { Ok(Some((run, partial.thread, partial.letter))) } else { Err(malformed()) };
        }
        self.0.insert(run, partial);
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use kahn_process::engine::Batch;
    use kahn_shard::{ChannelMessage, Message};

    use super::*;

    fn tokens(lengths: &[usize]) -> Vec<Vec<u8>> {
        lengths
            .iter()
            .map(|&length| (0..length).map(|index| (index % 251 + length) as u8).collect())
            .collect()
    }

    fn message(lengths: &[usize]) -> (u32, Letter) {
        let mut batch = Batch::default();
        tokens(lengths).iter().for_each(|token| batch.push_bytes(token));
        (3, Letter { seat: 0, life: 0, message: Message::Channel(0, ChannelMessage::Tokens(batch)) })
    }

    fn run(run: u64) -> Tenure {
        Tenure { run, life: 0 }
    }

    #[tokio::test]
    async fn a_small_message_overtakes_a_huge_token_of_another_run_and_all_arrive_whole() {
        let huge = [8, 3 * SLICE_BYTES + 5, 2000, SLICE_BYTES - 2005];
        let mut backlog = Backlog::default();
        backlog.add(
            run(1),
            encode(run(1), [message(&huge), message(&[SLICE_BYTES]), message(&[9])].into_iter()),
        );
        backlog.add(run(2), encode(run(2), [message(&[4096, 0])].into_iter()));
        let mut bytes = vec![];
        while backlog.take_round(|turn| turn.visit(&mut |chunk| bytes.extend(chunk))) {}
        let (mut decoder, mut rest) = (Decoder::default(), &bytes[..]);
        for (number, lengths) in [(2, &[4096, 0][..]), (1, &huge), (1, &[SLICE_BYTES]), (1, &[9])] {
            let (read_run, thread, mut letter) = loop {
                if let Some(whole) = decoder.read(&mut rest).await.unwrap() {
                    break whole;
                }
            };
            let read: Vec<_> = letter.message.batch_mut().unwrap().tokens().collect();
            assert!((read_run, thread) == (run(number), 3) && read == tokens(lengths));
        }
        assert!(rest.is_empty());
    }
}

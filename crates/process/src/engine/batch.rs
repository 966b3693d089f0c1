//! Consecutive tokens on their way to another thread, a socket or the store.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Buffer;

/// A batch's long tokens. Most batches have just one, which then takes no allocation.
pub(super) type LongTokens = SmallVec<[Buffer; 2]>;

/// Shorter tokens are stored back to back; longer ones keep a buffer each, and are never copied.
pub(crate) const PACK_BELOW: usize = 1024;

/// Consecutive tokens of one length.
#[derive(Clone, Copy, Debug)]
pub enum Run<'a> {
    /// Short tokens, back to back.
    Packed {
        /// Bytes in each.
        len: usize,
        /// How many.
        count: usize,
        /// `len * count` bytes.
        bytes: &'a [u8],
    },
    /// One long token.
    Whole(&'a Buffer),
}

impl<'a> Run<'a> {
    /// One token.
    pub fn of(token: &'a Buffer) -> Self {
        match token.len() {
            len @ ..PACK_BELOW => Run::Packed { len, count: 1, bytes: token },
            _ => Run::Whole(token),
        }
    }

    /// Each token's bytes.
    pub fn tokens(self) -> impl Iterator<Item = &'a [u8]> {
        let ((len, count), bytes) = (self.shape(), self.bytes());
        (0..count).map(move |index| &bytes[index * len..][..len])
    }

    /// The length of each token, and how many there are.
    pub fn shape(&self) -> (usize, usize) {
        match *self {
            Run::Packed { len, count, .. } => (len, count),
            Run::Whole(buffer) => (buffer.len(), 1),
        }
    }

    /// The tokens' bytes, back to back.
    pub fn bytes(&self) -> &'a [u8] {
        match *self {
            Run::Packed { bytes, .. } => bytes,
            Run::Whole(buffer) => buffer,
        }
    }

    /// The tokens in a range that isn't empty.
    pub(crate) fn slice(self, tokens: std::ops::Range<usize>) -> Self {
        match self {
            Run::Packed { len, bytes, .. } => {
                Run::Packed { len, count: tokens.len(), bytes: &bytes[tokens.start * len..tokens.end * len] }
            }
            Run::Whole(_) => self,
        }
    }
}

/// Consecutive tokens. Serializing a batch leaves out its long tokens, so that they need no copy: send
/// [`Batch::long_tokens`] after it, and put them back with [`Batch::attach`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Batch {
    /// Token length and count.
    shapes: SmallVec<[(u32, u32); 2]>,
    #[serde(with = "serde_bytes")]
    packed: Vec<u8>,
    #[serde(skip)]
    whole: LongTokens,
}

impl<'a> Extend<Run<'a>> for Batch {
    fn extend<I: IntoIterator<Item = Run<'a>>>(&mut self, runs: I) {
        runs.into_iter().for_each(|run| self.push(run));
    }
}

impl Batch {
    /// Adds tokens at the end.
    pub fn push(&mut self, run: Run) {
        let (len, count) = run.shape();
        match self.shapes.last_mut() {
            Some(last) if last.0 as usize == len => last.1 += count as u32,
            _ => self.shapes.push((len as u32, count as u32)),
        }
        match run {
            Run::Packed { bytes, .. } => self.packed.extend_from_slice(bytes),
            Run::Whole(buffer) => self.whole.push(buffer.clone()),
        }
    }

    /// Adds a copy of one token at the end.
    pub fn push_bytes(&mut self, bytes: &[u8]) {
        match bytes.len() {
            len @ ..PACK_BELOW => self.push(Run::Packed { len, count: 1, bytes }),
            _ => self.push(Run::Whole(&Buffer::from_bytes(bytes))),
        }
    }

    /// Adds one token at the end, which is a copy of these pieces.
    pub fn push_pieces(&mut self, pieces: &[&[u8]]) {
        match pieces.iter().map(|piece| piece.len()).sum() {
            ..PACK_BELOW => self.push_bytes(&pieces.concat()),
            len => {
                let mut filling = crate::Filling::new(len);
                pieces.iter().for_each(|piece| bytes::BufMut::put_slice(&mut filling, piece));
                self.push(Run::Whole(&filling.finish()));
            }
        }
    }

    /// Those of its tokens that lie at these positions in it.
    pub fn into_part(self, positions: std::ops::Range<u64>) -> Self {
        if positions.start == 0 && positions.end >= self.len() {
            return self;
        }
        let (mut part, mut at) = (Self::default(), 0);
        for run in self.runs() {
            let count = run.shape().1 as u64;
            let [from, to] =
                [positions.start, positions.end].map(|to| to.saturating_sub(at).min(count) as usize);
            if from < to {
                part.push(run.slice(from..to));
            }
            at += count;
        }
        part
    }

    /// How many tokens it holds.
    pub fn len(&self) -> u64 {
        self.shapes.iter().map(|&(_, count)| u64::from(count)).sum()
    }

    /// Whether it holds no tokens.
    pub fn is_empty(&self) -> bool {
        self.shapes.is_empty()
    }

    /// The bytes in all of its tokens.
    pub fn payload_bytes(&self) -> u64 {
        self.shapes.iter().map(|&(len, count)| u64::from(len) * u64::from(count)).sum()
    }

    /// The tokens, in order.
    pub fn runs(&self) -> impl Iterator<Item = Run<'_>> {
        let (mut packed, mut whole) = (&self.packed[..], &self.whole[..]);
        self.shapes.iter().flat_map(move |&(len, count)| {
            let (len, count) = (len as usize, count as usize);
            let (short, long) = if len < PACK_BELOW { (len * count, 0) } else { (0, count) };
            let bytes = packed.split_off(..short).expect("a batch holds its short tokens");
            let buffers = whole.split_off(..long).expect("a batch holds its long tokens");
            let packed_run = (len < PACK_BELOW).then_some(Run::Packed { len, count, bytes });
            packed_run.into_iter().chain(buffers.iter().map(Run::Whole))
        })
    }

    /// Each token's bytes.
    pub fn tokens(&self) -> impl Iterator<Item = &[u8]> {
        self.runs().flat_map(Run::tokens)
    }

    /// The tokens that serializing leaves out.
    pub fn long_tokens(&self) -> &[Buffer] {
        &self.whole
    }

    /// Takes out the tokens that serializing leaves out.
    pub fn detach(&mut self) -> impl Iterator<Item = Buffer> + use<> {
        std::mem::take(&mut self.whole).into_iter()
    }

    /// Its tokens, if all are long.
    pub(super) fn into_long_tokens(self) -> Result<LongTokens, Self> {
        if self.len() == self.whole.len() as u64 { Ok(self.whole) } else { Err(self) }
    }

    /// The lengths of the long tokens, which a deserialized batch lacks.
    pub fn long_token_lengths(&self) -> impl Iterator<Item = usize> + '_ {
        let long = self.shapes.iter().filter(|&&(len, _)| len as usize >= PACK_BELOW);
        long.flat_map(|&(len, count)| std::iter::repeat_n(len as usize, count as usize))
    }

    /// Completes a deserialized batch. Returns whether it is now well-formed.
    #[must_use]
    pub fn attach(&mut self, long_tokens: Vec<Buffer>) -> bool {
        self.whole = long_tokens.into();
        self.is_well_formed()
    }

    /// Gives a deserialized batch its next long token. Check [`Batch::is_well_formed`] after the last.
    pub fn attach_next(&mut self, token: Buffer) {
        self.whole.push(token);
    }

    /// Whether a deserialized batch has the bytes that its lengths add up to.
    pub fn is_well_formed(&self) -> bool {
        let long_bytes: usize = self.whole.iter().map(|buffer| buffer.len()).sum();
        self.long_token_lengths().eq(self.whole.iter().map(|buffer| buffer.len()))
            && self.payload_bytes() == (long_bytes + self.packed.len()) as u64
    }
}

//! An object being put together.

use bytes::Bytes;
use kahn_protocol::budget::Staged;

/// Shorter chunks are copied together, since each chunk costs the store a call.
const JOIN_BELOW: usize = 32 << 10;

/// Bytes for one object, with the charges for the memory that they hold.
#[derive(Default)]
pub(super) struct Pack {
    chunks: Vec<Bytes>,
    joined: Vec<u8>,
    pub len: u64,
    charges: Vec<Staged>,
    pub charged: u64,
}

impl Pack {
    pub fn push(&mut self, chunk: Bytes) {
        if chunk.len() < JOIN_BELOW {
            return self.push_copy(&chunk);
        }
        self.seal();
        self.len += chunk.len() as u64;
        self.chunks.push(chunk);
    }

    pub fn push_copy(&mut self, bytes: &[u8]) {
        if self.joined.len() + bytes.len() > 4 * JOIN_BELOW {
            self.seal();
        }
        self.len += bytes.len() as u64;
        self.joined.extend_from_slice(bytes);
    }

    pub fn charge(&mut self, staged: Staged) {
        self.charged += staged.bytes();
        self.charges.push(staged);
    }

    pub fn append(&mut self, other: Pack) {
        let (chunks, charges) = other.finish();
        chunks.into_iter().for_each(|chunk| self.push(chunk));
        charges.into_iter().for_each(|staged| self.charge(staged));
    }

    pub fn to_vec(&self) -> Vec<u8> {
        self.chunks.iter().flatten().chain(&self.joined).copied().collect()
    }

    pub fn finish(mut self) -> (Vec<Bytes>, Vec<Staged>) {
        self.seal();
        (self.chunks, self.charges)
    }

    fn seal(&mut self) {
        if !self.joined.is_empty() {
            self.chunks.push(std::mem::take(&mut self.joined).into_boxed_slice().into());
        }
    }
}

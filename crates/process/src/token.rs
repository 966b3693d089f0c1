//! Tokens: byte strings with typed views.
//!
//! The design is explained in `journal/decisions/light-stages.md`.

use std::fmt;
use std::marker::PhantomData;
use std::ops::Deref;

use bytemuck::Pod;
use bytes::BufMut;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Buffer, Filling};

/// What a token is an array of. Its alignment must be 8 or less.
pub trait Element: Pod + Send + Sync {
    /// Both ends of a channel must name the same type, unless one is `u8`, which matches any.
    const TYPE: &'static str;
}

macro_rules! elements {
    ($($element:ident)*) => { $(impl Element for $element { const TYPE: &'static str = stringify!($element); })* };
}
elements!(u8 u16 u32 u64 i8 i16 i32 i64 f32 f64);

const WORD_BYTES: usize = 8;

/// A tag and one word, so that a token moves in two registers. Anything larger is moved through memory, in wider
/// pieces than it was written in, and the processor stalls on each such move.
#[derive(Clone)]
pub(crate) enum Bytes {
    Word(u64),
    /// Up to seven bytes, and then their number.
    Short(u64),
    Shared(Buffer),
}

impl Bytes {
    /// At most a word of zeros.
    #[inline(always)]
    fn inline(len: usize) -> Self {
        if len == WORD_BYTES { Self::Word(0) } else { Self::Short(((len as u64) << 56).to_le()) }
    }
}

#[inline(always)]
fn short_len(word: u64) -> usize {
    (u64::from_le(word) >> 56) as usize % WORD_BYTES
}

/// One token, seen as a slice of `T`. Clones share their bytes, so sending a token to many ports copies
/// nothing. A token of more than 64 bytes is aligned to 64.
#[derive(Clone)]
pub struct Token<T: Element = u8> {
    pub(crate) bytes: Bytes,
    element: PhantomData<T>,
}

impl<T: Element> Token<T> {
    #[inline(always)]
    pub(crate) fn new(bytes: Bytes) -> Self {
        const { assert!(align_of::<T>() <= 8 && size_of::<T>() > 0) };
        Self { bytes, element: PhantomData }
    }

    /// A token of `len` zero elements, to fill through [`Token::make_mut`].
    #[inline(always)]
    pub fn zeroed(len: usize) -> Self {
        Self::new(match len * size_of::<T>() {
            len @ ..=WORD_BYTES => Bytes::inline(len),
            len => Bytes::Shared(Buffer::zeroed(len)),
        })
    }

    /// A token of `len` arbitrary elements, which spares clearing a long one. Overwrite every one of them through
    /// [`Token::make_mut`], or the kind is not deterministic.
    pub fn for_overwrite(len: usize) -> Self {
        match len * size_of::<T>() {
            ..=WORD_BYTES => Self::zeroed(len),
            bytes => Self::new(Bytes::Shared(Buffer::for_overwrite(bytes))),
        }
    }

    /// A token of `len` elements, each the next result of `next`. A long one needs no clearing first.
    #[inline(always)]
    pub fn repeat_with(len: usize, mut next: impl FnMut() -> T) -> Self {
        if len * size_of::<T>() <= WORD_BYTES {
            let mut word = [0u64];
            let elements = &mut bytemuck::cast_slice_mut::<_, u8>(&mut word)[..len * size_of::<T>()];
            bytemuck::cast_slice_mut(elements).fill_with(&mut next);
            return Token::<u8>::from_slice(elements).cast();
        }
        let mut filling = Filling::new(len * size_of::<T>());
        filling.put_each(next);
        Self::new(Bytes::Shared(filling.finish()))
    }

    /// A copy of `elements`.
    #[inline(always)]
    pub fn from_slice(elements: &[T]) -> Self {
        let bytes: &[u8] = bytemuck::cast_slice(elements);
        Self::new(match bytes.len() {
            WORD_BYTES => Bytes::Word(bytemuck::pod_read_unaligned(bytes)),
            len @ ..WORD_BYTES => {
                let word = bytes.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte));
                Bytes::Short((word | (len as u64) << 56).to_le())
            }
            _ => Bytes::Shared(Buffer::from_bytes(bytes)),
        })
    }

    /// A copy of `pieces`, back to back.
    pub fn from_pieces<'a>(pieces: impl Iterator<Item = &'a [T]> + Clone) -> Self {
        let len: usize = pieces.clone().map(size_of_val).sum();
        if len <= WORD_BYTES {
            return Self::from_slice(&pieces.flatten().copied().collect::<Vec<_>>());
        }
        let mut filling = Filling::new(len);
        pieces.for_each(|piece| filling.put_slice(bytemuck::cast_slice(piece)));
        Self::new(Bytes::Shared(filling.finish()))
    }

    /// All of the token's bytes.
    #[inline(always)]
    pub fn as_bytes(&self) -> &[u8] {
        match &self.bytes {
            Bytes::Word(word) => bytemuck::bytes_of(word),
            Bytes::Short(word) => &bytemuck::bytes_of(word)[..short_len(*word)],
            Bytes::Shared(buffer) => buffer,
        }
    }

    /// The elements, to change in place. They are copied first if another token shares them.
    #[inline(always)]
    pub fn make_mut(&mut self) -> &mut [T] {
        let bytes = match &mut self.bytes {
            Bytes::Word(word) => bytemuck::bytes_of_mut(word),
            Bytes::Short(word) => {
                let len = short_len(*word);
                &mut bytemuck::bytes_of_mut(word)[..len]
            }
            Bytes::Shared(buffer) => buffer.make_mut(),
        };
        let whole = bytes.len() - bytes.len() % size_of::<T>();
        bytemuck::cast_slice_mut(&mut bytes[..whole])
    }

    /// The same bytes as another type. A view leaves out trailing bytes that make no whole element.
    #[inline(always)]
    pub fn cast<U: Element>(self) -> Token<U> {
        Token::new(self.bytes)
    }
}

impl From<Buffer> for Token {
    #[inline(always)]
    fn from(buffer: Buffer) -> Self {
        Self::new(Bytes::Shared(buffer))
    }
}

impl<T: Element> Deref for Token<T> {
    type Target = [T];

    #[inline(always)]
    fn deref(&self) -> &[T] {
        let bytes = self.as_bytes();
        bytemuck::cast_slice(&bytes[..bytes.len() - bytes.len() % size_of::<T>()])
    }
}

impl<T: Element> Default for Token<T> {
    #[inline(always)]
    fn default() -> Self {
        Self::zeroed(0)
    }
}

impl<T: Element> PartialEq for Token<T> {
    fn eq(&self, other: &Self) -> bool {
        self.as_bytes() == other.as_bytes()
    }
}

impl<T: Element> fmt::Debug for Token<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Token<{}>({} bytes)", T::TYPE, self.as_bytes().len())
    }
}

/// A token serializes as one copy of its bytes, which makes it the fastest array to keep in a state.
impl<T: Element> Serialize for Token<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.as_bytes())
    }
}

impl<'de, T: Element> Deserialize<'de> for Token<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes: std::borrow::Cow<[u8]> = serde_bytes::deserialize(deserializer)?;
        Ok(Token::<u8>::from_slice(&bytes).cast())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn changing_a_clone_leaves_the_original() {
        for len in [1, 8, 9, 1000] {
            let original = Token::<u64>::from_slice(&vec![7; len]);
            let mut clone = original.clone();
            clone.make_mut()[0] = 8;
            assert_eq!((original[0], clone[0], clone.len()), (7, 8, len));
        }
    }

    #[test]
    fn pieces_of_any_length_are_joined() {
        let whole: Vec<u16> = (0..500).collect();
        for (len, piece) in [(0, 1), (32, 5), (33, 5), (500, 7), (128, 32)] {
            assert_eq!(*Token::from_pieces(whole[..len].chunks(piece)), whole[..len]);
        }
    }

    #[test]
    fn elements_are_made_in_order() {
        for len in [0, 1, 32, 33, 500] {
            let mut numbers = 1..;
            let token = Token::<u16>::repeat_with(len.into(), || numbers.next().unwrap());
            assert_eq!(*token, *Vec::from_iter(1..=len));
        }
    }

    #[test]
    fn a_view_leaves_out_a_partial_element_but_keeps_its_bytes() {
        let token: Token<u64> = Token::<u8>::from_slice(&[1; 77]).cast();
        assert_eq!((token.len(), token.as_bytes().len()), (9, 77));
        assert_eq!(token.as_ptr() as usize % 64, 0);
    }
}

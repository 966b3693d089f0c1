//! Tokens as 64-bit words.

use kahn_process::Token;
use multiversion::multiversion;

const _: () = assert!(cfg!(target_endian = "little"), "words are read in the machine's byte order");

/// The step between the words of a fresh token: 2^64 over the golden ratio.
pub(crate) const GOLDEN: u64 = 0x9E37_79B9_7F4A_7C15;

/// Up to this many words, choosing a vector loop costs more than it saves.
const FEW_WORDS: usize = 8;

/// The SplitMix64 finalizer.
#[inline(always)]
pub(crate) fn mix(x: u64) -> u64 {
    let x = (x ^ x >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let x = (x ^ x >> 27).wrapping_mul(0x94D0_49BB_1331_11EB);
    x ^ x >> 31
}

/// Defines a function of so many words that uses the widest vectors of this CPU, unless they are few.
macro_rules! vectorized {
    (fn $name:ident($words:ident: $type:ty $(, $arg:ident)?) $(-> $result:ty)?, $count:expr => $body:block) => {
        #[inline(always)]
        fn $name($words: $type $(, $arg: u64)?) $(-> $result)? {
            #[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
            fn many($words: $type $(, $arg: u64)?) $(-> $result)? $body

            if $count > FEW_WORDS {
                return many($words $(, $arg)?);
            }
            $body
        }
    };
}

vectorized!(fn fresh_words(words: usize, value) -> Token<u64>, words => {
    let mut next = value;
    Token::repeat_with(words, || {
        let word = next;
        next = next.wrapping_add(GOLDEN);
        word
    })
});

vectorized!(fn add_to_words(words: &mut [[u8; 8]], amount), words.len() => {
    for word in words {
        *word = u64::from_le_bytes(*word).wrapping_add(amount).to_le_bytes();
    }
});

vectorized!(fn sum_words(words: &[u64]) -> u64, words.len() => {
    words.iter().fold(0, |sum, word| sum.wrapping_add(*word))
});

/// A fresh token: word `j` is `value + j * GOLDEN`.
#[inline(always)]
pub(crate) fn fresh(value: u64, bytes: u64) -> Token<u64> {
    fresh_words(bytes as usize / 8, value)
}

/// Word 0.
#[inline(always)]
pub(crate) fn value(token: &Token<u64>) -> u64 {
    token.first().copied().unwrap_or_else(|| partial_word(token.as_bytes()))
}

/// The sum of all words.
#[inline(always)]
pub(crate) fn sum(token: &Token<u64>) -> u64 {
    sum_words(token).wrapping_add(if is_whole(token) { 0 } else { partial_word(token.as_bytes()) })
}

/// Adds to every word, and to the bytes after the last as if they were filled with zeros.
#[inline(always)]
pub(crate) fn add(token: &mut [u8], amount: u64) {
    let (words, tail) = token.as_chunks_mut();
    add_to_words(words, amount);
    if !tail.is_empty() {
        let word = partial_word(tail).wrapping_add(amount);
        tail.copy_from_slice(&word.to_le_bytes()[..tail.len()]);
    }
}

#[inline(always)]
fn is_whole(token: &Token<u64>) -> bool {
    token.as_bytes().len().is_multiple_of(8)
}

/// The bytes after the last whole word, filled with zeros.
#[cold]
fn partial_word(token: &[u8]) -> u64 {
    token.as_chunks::<8>().1.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte))
}

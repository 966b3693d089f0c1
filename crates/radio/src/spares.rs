//! Large tokens that have been read, kept for the thread's next writer. A spare is often still in the cache.

use std::cell::RefCell;
use std::collections::BTreeMap;

use kahn_process::{Element, Token};

const BYTES_PER_SIZE: usize = 16 << 20;

/// The most that a thread keeps: blocks of samples, and blocks of voltages.
pub const SPARE_BYTES: usize = 2 * BYTES_PER_SIZE;

thread_local! {
    static SPARES: RefCell<BTreeMap<usize, Vec<Token>>> = const { RefCell::new(BTreeMap::new()) };
}

/// A token of `len` elements with any contents, all of which the caller must overwrite.
pub fn take<T: Element>(len: usize) -> Token<T> {
    let spare = SPARES.with_borrow_mut(|spares| spares.get_mut(&(len * size_of::<T>()))?.pop());
    spare.map_or_else(|| Token::for_overwrite(len), Token::cast)
}

/// Keeps a token for [`take`], if there is room. One that is still shared is copied when it is next written.
pub fn give<T: Element>(token: Token<T>) {
    let bytes = token.as_bytes().len();
    SPARES.with_borrow_mut(|spares| {
        let like = spares.entry(bytes).or_default();
        if (like.len() + 1) * bytes <= BYTES_PER_SIZE {
            like.push(token.cast());
        }
    });
}

//! A batch of firings, in the memory that is shared with Python. `kahn/stages/batch.py` is the other end.
//!
//! A request is a table of 64-bit words, and then the tokens:
//!
//! - the progress, a 0, the most firings, their nanoseconds, and where the tokens end;
//! - for each input, how many tokens it offers, and whether no more will ever come;
//! - for each output, its room, and the least that a token weighs;
//! - for each input, its tokens' starts, and then their lengths.
//!
//! Python writes its tokens after those, back to back, and then a word for each, with its port and length. After the progress, the table then has the
//! firings done, their nanoseconds, where those words start, how many they are, and the tokens taken from each input. It does so too
//! for the firings before one that raises.

use std::time::Duration;

use kahn_process::prelude::*;

const HEAD_WORDS: usize = 5;
const WORD: usize = size_of::<u64>();
const PORT_SHIFT: u32 = 40;
/// Some libraries' results depend on where an array begins, which must not follow from its place in a batch.
pub const TOKEN_ALIGNMENT: usize = 64;

/// The firings that Python is asked for. It can do at least one.
pub struct Batch<'a> {
    /// For each input, its next tokens, and whether no more will ever come.
    pub inputs: Vec<(Vec<&'a [u8]>, bool)>,
    /// As from [`Ready::room`](kahn_process::engine::Ready::room).
    pub rooms: Vec<(u64, u64)>,
    pub firings: u32,
    pub time: Duration,
}

/// What it has done.
#[derive(Default)]
pub struct Fired<'a> {
    pub firings: u32,
    pub time: Duration,
    /// If it has failed, how far it had come, even if Python has died of that.
    pub progress: u64,
    /// By input.
    pub taken: Vec<u64>,
    notes: &'a [[u8; WORD]],
    written: &'a [u8],
}

impl Batch<'_> {
    /// Puts the table at `start`. Returns where Python's tokens will begin.
    pub fn lay_out(&self, memory: &mut [u8], start: usize) -> Result<usize> {
        let nanoseconds = self.time.as_nanos().try_into().unwrap_or(u64::MAX);
        let mut table = vec![0, 0, self.firings.into(), nanoseconds, 0];
        table.extend(self.inputs.iter().flat_map(|(tokens, is_all)| [tokens.len() as u64, (*is_all).into()]));
        table.extend(self.rooms.iter().flat_map(|&(room, lightest)| [room, lightest]));
        let count: usize = self.inputs.iter().map(|(tokens, _)| tokens.len()).sum();
        let mut free = (start + WORD * (table.len() + 2 * count)).next_multiple_of(TOKEN_ALIGNMENT);
        for (tokens, _) in &self.inputs {
            for token in tokens {
                let place = memory.get_mut(free..free + token.len()).context("one firing reads too much")?;
                place.copy_from_slice(token);
                table.push(free as u64);
                free = (free + token.len()).next_multiple_of(TOKEN_ALIGNMENT);
            }
            table.extend(tokens.iter().map(|token| token.len() as u64));
        }
        table[HEAD_WORDS - 1] = free as u64;
        let words = memory[start..].as_chunks_mut().0;
        words.iter_mut().zip(table).for_each(|(place, word)| *place = word.to_ne_bytes());
        Ok(free)
    }
}

impl<'a> Fired<'a> {
    pub fn read(memory: &'a [u8], start: usize, free: usize, inputs: usize) -> Self {
        let word = |index: usize| u64::from_ne_bytes(memory[start..].as_chunks().0[index]);
        let [progress, firings, nanoseconds, notes, count] = std::array::from_fn(word);
        if firings == 0 {
            return Self { progress, ..Self::default() };
        }
        Self {
            firings: firings as u32,
            time: Duration::from_nanos(nanoseconds),
            progress,
            taken: (HEAD_WORDS..HEAD_WORDS + inputs).map(word).collect(),
            notes: &memory[notes as usize..].as_chunks().0[..count as usize],
            written: &memory[free..notes as usize],
        }
    }

    /// In order, the runs of like tokens: their port, length and number, and their bytes.
    pub fn writes(&self) -> impl Iterator<Item = (usize, usize, usize, &'a [u8])> {
        let mut rest = self.written;
        self.notes.chunk_by(PartialEq::eq).map(move |run| {
            let note = u64::from_ne_bytes(run[0]) as usize;
            let (port, len) = (note >> PORT_SHIFT, note % (1 << PORT_SHIFT));
            (port, len, run.len(), rest.split_off(..len * run.len()).expect("Python has written them"))
        })
    }
}

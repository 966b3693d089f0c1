//! Packets of spectra from F-engines, and the streams in which workers keep them.
//!
//! A [`Format`] says what a datagram holds. The [`Gatherer`] turns such packets into frames of one **stream** for each
//! input, which the journal keeps and times just as it does samples. [`Spectra::unpack`] gives a job its channels back.
//!
//! A stream is a row of **tiles**, each `[channel][spectrum]` as in a packet, so that a lost packet is one gap. A tile has
//! as many spectra as a heap, or one in a format without heaps. The journal needs a whole number of byte pairs in a
//! second, so zeros may follow the last channel.
//!
//! The design is explained in `journal/decisions/channelized-packets.md`.

#![forbid(unsafe_code)]

mod codes;
mod description;
mod formats;
mod gatherer;
#[cfg(test)]
mod tests;
mod turn;

pub use codes::Coding;
pub use description::{Spectra, Stated};
pub use formats::{Format, Packet, register};
pub use gatherer::{Gatherer, Run};

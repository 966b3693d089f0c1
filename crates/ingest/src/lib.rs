//! Live input: the [`Journal`] of bytes that cannot be replayed, and what writes it.
//!
//! A byte is acknowledged, and can be read, once it is in a durable object that a linearizable log names.
//! The log gives each offset to one writer, so any number may race or crash.
//!
//! ```
//! # #[tokio::main(flavor = "current_thread")]
//! # async fn main() -> anyhow::Result<()> {
//! # let directory = tempfile::tempdir()?;
//! # let store = kahn_store::Store::open(directory.path().to_str().unwrap()).await?;
//! use kahn_ingest::{Feed, Journal};
//!
//! let journal = Journal::new(store);
//! Feed::default().run(&journal, "jobs/night", "antenna", &b"samples"[..], |_, _| {}).await?;
//! assert_eq!(journal.read("jobs/night", "antenna", 3, 1, 100).await?, ("ples".into(), true));
//! # Ok(())
//! # }
//! ```

#![forbid(unsafe_code)]

mod antennas;
mod array;
mod capture;
mod catalog;
mod feed;
mod journal;
mod lane;
mod losses;
mod packets;
mod replica;
mod spool;
mod troubles;
mod wire;

pub use antennas::{Antenna, Antennas, Signal};
pub use array::{
    AntennaMap, Array, Binding, Bystander, DiskSettings, DiskStatus, FOLLOWED_WITHIN, HOLDER_GREETING, Held,
    Memo, Proposal, Route, Service, is_missing_frames,
};
pub use capture::Capture;
pub use feed::{Demand, Feed, Unwanted};
pub use journal::Journal;
pub use kahn_journal::held_bytes;
pub use lane::Progress;
pub use losses::{LossTally, Losses};
pub use spool::{Imported, import_spool};
use troubles::Complaints;
pub use troubles::Trouble;

/// A request that the journal can never meet. Trying again is of no use.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Refused(String);

/// The store no longer has input that the journal's log names.
#[derive(Debug, thiserror::Error)]
#[error("the store has lost them")]
pub struct Lost;

/// A number that no other process draws.
fn unique() -> u64 {
    getrandom::u64().expect("the system has a source of randomness")
}

/// The stack of a thread that runs this crate's futures. They are large and deep, and an unoptimized build needs more than
/// the usual 2 MiB for them. Pages that are never used cost no memory.
pub const STACK_BYTES: usize = 8 << 20;

//! A client of a kahn cluster. It talks only to the store and the log, so it needs no worker to be up.
//!
//! ```no_run
//! # async fn example() -> anyhow::Result<()> {
//! use kahn_client::{Client, Selection};
//!
//! let mut client = Client::open("kahn-store").await?;
//! let job = client.wait("observation").await?.clone();
//! let selection = Selection::named(&job, &["candidates"])?;
//! client.export(&job, &selection, "results".as_ref()).await?;
//! # Ok(())
//! # }
//! ```
//!
//! The design is explained in `journal/decisions/client.md`.

#![forbid(unsafe_code)]

mod adoption;
mod archive;
mod client;
mod damage;
mod demand;
mod destination;
mod export;
mod freeing;
mod history;
mod jobs;
mod mending;
mod output;
mod removal;
mod settings;
mod stand_in;
mod status;
mod stopping;
#[cfg(test)]
mod tests;

pub use client::Client;
pub use damage::{Damage, Loss};
pub use demand::{AskLeader, JobDemand};
pub use destination::{Durability, PartialFolder};
pub use export::SinkFiles;
pub use freeing::{Archived, Freed};
pub use history::Cursor;
pub use kahn_protocol::ledger;
pub use mending::Consent;
pub use output::Selection;
pub use removal::name_of_remains;
pub use stand_in::StandIn;
pub use status::{NO_WORKER, SinkStatus, StallStatus, Status, StopStatus};
pub use stopping::{Shortfall, Shortfalls};

/// An error that is the request's fault, such as a name that no job has. Nothing was changed.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct BadInput(pub String);

/// Makes a [`BadInput`] of a message, or of an error with its causes.
pub fn bad_input(message: impl std::fmt::Display) -> anyhow::Error {
    BadInput(format!("{message:#}")).into()
}

/// A store that cannot be opened is [`BadInput`] if its location or its settings are wrong.
pub fn opening_error(error: kahn_store::Error) -> anyhow::Error {
    let is_stores_fault = error.is_transient() || error.is_corrupt() || error.is_superseded();
    if is_stores_fault { error.into() } else { bad_input(error) }
}

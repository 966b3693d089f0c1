//! Carrying a checkpoint over to another network, by the names of its processes.
//!
//! A changed process writes other tokens at the same indexes, and so does all that is downstream of it. None of those
//! may have a reader that is ahead, or output that is saved beyond the checkpoint. All the rest replays as usual.
//!
//! `difference` compares the networks, `streams` their channels, `layouts` those channels' tokens, and `parts` how they are
//! dealt out. `settings` compares the job's changes with the new network. `pieces` makes the new checkpoint, and `storing`
//! its objects.
//!
//! The design is explained in `journal/decisions/mending.md`.

mod difference;
mod layouts;
mod outside;
mod parts;
mod pieces;
mod settings;
mod storing;
mod streams;

pub use self::difference::{Difference, Version};
pub use self::pieces::{Carried, Unaligned};
pub use self::settings::is_put_back;
pub use self::storing::{Packer, snapshots};

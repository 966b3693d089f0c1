//! The rules of the journal of antennas' samples, without I/O.
//!
//! Each antenna has three **holders**, which keep its samples on their own disks, in **blocks** of a tenth of a
//! second. A holder to which the antenna sends is a **listener**. The first holder is the **owner**.
//!
//! 1. A [`Listener`] puts frames in order, and gives its [`Holder`] a **draft** of each block. That needs no agreement.
//! 2. The owner joins the three drafts, and **seals** the block: all three sync it, with a record of its checksum.
//! 3. The block is then **released**. A [`Reader`] can have it, and it never changes.
//!
//! An [`Epoch`] names the holders from some block on. Only a change of epoch is written to the log.
//! What cannot be decided yet is left in [`Doubt`]. The module `holder` has the rules.
//!
//! The network, the log and the disk are reached through [`World`], and time through tokio's clock, so a simulation
//! runs this very code.
//!
//! The design is explained in `journal/decisions/holders.md`.

#![forbid(unsafe_code)]

pub mod assembler;
mod backlog;
mod block;
mod epoch;
mod give_up;
mod holder;
mod kept;
mod leaving;
mod listener;
mod message;
mod planted;
mod reader;
#[cfg(test)]
mod sim;
mod tail;
mod world;

pub use backlog::backlog;
pub use block::{BLOCK_TIME, Block, Content, Digest, blocks};
pub use epoch::{Doubt, Epoch, Member, decided_end, keepers};
pub use give_up::{Missing, find_lost, find_missing, find_unwitnessed, give_up_absent, give_up_lost};
pub use holder::{Holder, Label, Leeway, Plan, held_bytes};
pub use kept::{Claim, Kept};
pub use leaving::hand_over;
pub use listener::{Heard, LINGER, Leads, Listener};
pub use message::{Drops, Gaps, HolderStatus, Reply, Request, StationStatus};
pub use reader::{NoCopy, Reader};
pub use world::{Cluster, Notice, Place, Sign, World};

/// An antenna's number in its packets.
pub type Station = u16;

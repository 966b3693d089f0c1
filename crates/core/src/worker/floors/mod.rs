//! A worker's side of floors.
//!
//! | part | what it alone changes |
//! | --- | --- |
//! | `floor` | nothing: it is what a floor is made of |
//! | `calls` | the calls between workers, and the bytes that arrive for them |
//! | `keeper` | the floors in this worker's memory, which outlive their runs |
//! | `raising` | one run's floors, from its shards' reports to its keeper's answers |
//! | `unsaved` | one run's output, until it is known to be saved |
//! | `input` | how much live input one run's floors keep from being freed |
//! | `restoring` | the floors that a new run or life has yet to read |
//!
//! The design is explained in `journal/decisions/keepers.md`.

mod calls;
mod floor;
mod input;
mod keeper;
mod raising;
mod restoring;
mod unsaved;

pub(super) use self::keeper::Keeper;
pub(super) use self::raising::Raising;
pub(super) use self::restoring::Restoring;

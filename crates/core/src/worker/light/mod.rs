//! A worker's side of light checkpoints.
//!
//! | part | what it alone changes |
//! | --- | --- |
//! | `parts` | the parts in this worker's memory, which outlive their runs, and the calls between workers |
//! | `taking` | one run's part of the checkpoint under way |
//! | `unsaved` | one run's output, until it is known to be saved |
//! | `restoring` | the parts that a new run has yet to read |
//!
//! The design is explained in `journal/decisions/light-checkpoints.md`.

mod parts;
mod restoring;
mod taking;
mod unsaved;

pub(super) use self::parts::Parts;
pub(super) use self::restoring::Restoring;
pub(super) use self::taking::Taking;

//! The leader's side of floors. It hears nothing as they rise, and the log has nothing of them but their runs.
//!
//! | part | job |
//! | --- | --- |
//! | `choice` | which worker should keep each seat's floors |
//! | `keepers` | telling a run's workers so, dropping floors that others have replaced, and having floors raised for a move |
//! | `whole` | finding the floors for a new run or life |
//! | `check` | whether those fit together |
//!
//! # When floors cannot be used
//!
//! In these cases a job that fails goes back to its checkpoint, and the leader logs why:
//!
//! - A worker and its keeper are both lost. If ten of 400 workers die at once, that happens one time in nine.
//! - A worker is short of memory: under an eighth of its budget is free, floors would take over half of it or over
//!   twice what they leave, or a queue or another job needs it. It tries again after 12 s.
//! - A floor does not fit on the worker that fetches it.
//! - A backlog has held a writer's floor behind the checkpoint for 12 s. That lasts until the backlog is read.
//! - A sink behind a fork has just ended, or a reader of live input has, and the log or the floors have yet to pass that.
//! - `kahn give-up` has made zeros of a stretch that a source's floor has yet to reach.
//! - The job has been mended, and its next run has no floors yet.
//!
//! `KAHN_LOG=kahn_core::worker::floors=debug` makes each worker log its floors and their sizes.
//!
//! The design is explained in `journal/decisions/keepers.md`.

mod check;
mod choice;
mod keepers;
mod whole;

pub(super) use self::keepers::Keepers;
pub(super) use self::whole::{Search, Whole};

//! The leader's side of floors. It hears nothing as they rise, and the log has nothing of them but their runs.
//!
//! | part | job |
//! | --- | --- |
//! | `choice` | which worker should keep each seat's floors |
//! | `keepers` | telling a run's workers so, dropping floors that others have replaced, and having floors raised for a move |
//! | `whole` | finding the floors for a new run or life |
//! | `check` | whether those fit together |
//!
//! The design is explained in `journal/decisions/keepers.md`.

mod check;
mod choice;
mod keepers;
mod whole;

pub(super) use self::keepers::Keepers;
pub(super) use self::whole::{Search, Whole};

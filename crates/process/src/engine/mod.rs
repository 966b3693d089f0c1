//! What an executor needs to run processes. Kinds do not use this module.

mod batch;
pub mod heap;
mod ports;
mod prefetch;
mod process;
mod queue;
mod ready;
mod scope;
mod stand_ins;
#[cfg(test)]
mod tests;

pub use batch::{Batch, Run};
pub use ports::{InputPort, OutputPort, Ports};
pub use prefetch::prefetch;
pub(crate) use process::Instance;
pub use process::{Blocked, Burst, Oversized, Process, Quantum, guarded, is_guarded};
pub use queue::{Ending, Queue, TokenSizes, checksum};
pub use ready::{BatchLimits, Ready};
pub use scope::{JobRun, Scope, ScopeOwner};
pub use stand_ins::StandIns;

pub use crate::buffer::renew_spares;

//! Where checkpoints are kept.

use serde::{Deserialize, Serialize};

/// Where a checkpoint is kept. A run may have one of each under way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Home {
    /// In the store.
    Durable,
    /// In memory.
    Light,
}

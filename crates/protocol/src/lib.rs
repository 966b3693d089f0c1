//! What the parts of kahn tell each other and store: messages, plans, checkpoints and the log's records.
//!
//! The [`ledger`] is what the log's records add up to. Only what is in the log has happened.

#![forbid(unsafe_code)]

pub mod assignment;
pub mod budget;
pub mod checkpoint;
pub mod control;
pub mod delay;
pub mod directive;
pub mod finding;
pub mod floors;
pub mod glance;
pub mod graph;
pub mod holdup;
pub mod ledger;
pub mod legacy;
pub mod limits;
pub mod lives;
pub mod load;
pub mod mend;
pub mod plan;
pub mod planted;
pub mod retries;
pub mod time;
pub mod usage;

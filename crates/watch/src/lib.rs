//! What an operator sees of a cluster: a web page, its JSON, and Prometheus metrics.
//!
//! The server is a client like any other, and changes nothing. It looks at the cluster only when it is asked
//! for something, and at most once a second however many ask.
//!
//! The design is explained in `journal/decisions/watching.md`.

#![forbid(unsafe_code)]

mod access;
mod connections;
mod ends;
mod episodes;
mod hops;
mod job;
mod lag;
mod lateness;
mod limit;
mod loss;
mod metrics;
mod observer;
mod outline;
mod server;
mod timetable;
mod troubles;
mod verdict;
mod views;
mod window;
mod workers;

pub use access::Access;
pub use hops::Hops;
pub use lag::Lag;
pub use lateness::Behind;
pub use loss::{Loss, input_progress};
pub use outline::Outline;
pub use server::serve;
pub use timetable::Timetable;
pub use troubles::{describe_weight, disk_trouble, unfit_workers};
pub use verdict::{Health, Sample, Trend, Verdict, is_only_delayed};
pub use views::{Alarms, Views};

//! What an operator sees of a cluster: a web page, its JSON, and Prometheus metrics.
//!
//! The server is a client like any other, and changes nothing. It looks at the cluster only when it is asked
//! for something, and at most once a second however many ask.
//!
//! # The page
//!
//! | part | shows |
//! | --- | --- |
//! | banners | the verdict's reasons, a store, leader or holder of the journal that doesn't answer, stations that have no listener left, workers that cannot run the job, another job that has failed since the page was opened. If the server itself doesn't answer, the page fades |
//! | input | the sources' rate without gaps, and an observation's band unless that is the default |
//! | lag | the time from a sample to its saved output. Amber from 10 s, red from 60 s |
//! | has weight | the share of the latest data that has weight, and the antennas without it. Amber if there are any, red under half |
//! | disk left | how long the workers' disks would last if the pipeline stood still. Amber under 5 minutes or with a listener down, red under 1 minute |
//! | queued | what the queues hold, their capacity, and how much of that is slack rather than growth |
//! | fullest worker | the most of any worker's budget that is granted to processes and queues. Amber from 90% |
//! | science | the antennas, a beam and the pulses, or the figures of your own views |
//! | pipeline | a box for each stage, with the rate that it writes, the cores that it keeps busy (by the clock, so more on a crowded machine), and a bar of what its processes are doing. A line's width follows its rate; it is amber when its queues are 80% full, and dashed if it feeds back. The largest backlogs are labelled |
//! | lost input | each live source that has gaps: the share that it is losing now, all that it has lost, and its first `gap` event. It stays once the job has stopped |
//! | workers | a cell for each, filled by memory or by load, and the five highest. The leader is outlined, and those without the job are faint |
//! | timeline | growths, stalls, gaps, recoveries, moves, failures, resumes and deadlocks since the job began. Like events within 30 s of each other are one line; the latest 40 lines of each sort are kept |
//! | lag by hop | where the lag arises, what the job waits for, and the workers that are late |
//! | where the memory and the time go | the five longest queues and busiest stages. *Blocked* counts writers that wait for room |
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
mod sums;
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
pub use limit::{describe_late, describe_waits};
pub use loss::{Loss, input_progress};
pub use outline::Outline;
pub use server::serve;
pub use timetable::Timetable;
pub use troubles::{describe_weight, disk_trouble, unfit_workers, unheard_sources};
pub use verdict::{Health, Sample, Verdict, is_only_delayed};
pub use views::{Alarms, Views};

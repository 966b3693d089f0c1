//! One job's life under this leader: a series of runs, each begun in the log, placed, and ended by a failure, a
//! move or the job's end.
//!
//! No module here uses one in an earlier row, and no two use each other.
//!
//! | modules | what they do |
//! | --- | --- |
//! | `routing`, `preparing`, `outcomes`, `weighing`, `choosing`, `relieving`, `replacing`, `pausing`, `fallback`, `finishing`, `questions` | a job's steps |
//! | `state`, `purpose`, `lifecycle` | where it stands, what its runs are for, and what the log says of that |
//! | `news`, `run` | a run that is on its workers |
//! | `retiring`, `stop`, `settings`, `stand`, `endings`, `frontier` | changes to it, and how far it must have come for one |
//! | `seats`, `floors`, `findings`, `checkpoints`, `balance`, `relief`, `spreading`, `moves` | its other parts |
//! | `lodging`, `launch`, `attempt`, `improving`, `fitting`, `planning`, `room`, `placement` | where its processes go |
//!
//! The design is explained in `journal/decisions/leaders-parts.md`.

mod adoption;
mod attempt;
mod attendance;
mod balance;
mod branches;
mod candidates;
mod checkpoints;
mod choosing;
mod cleanup;
mod copies;
mod costs;
mod deaths;
mod dooms;
mod endings;
mod fallback;
mod fed;
mod findings;
mod finishing;
mod fitting;
mod floors;
mod frontier;
mod gauge;
mod headway;
mod holdups;
mod improving;
mod joins;
mod laps;
mod launch;
mod lifecycle;
mod loading;
mod lodging;
mod loops;
mod loss;
mod manifests;
mod moves;
mod news;
mod order;
mod outcomes;
mod pairings;
mod paths;
mod pausing;
mod placement;
mod planning;
mod preparing;
mod purpose;
mod questions;
mod queued;
mod reads;
mod relief;
mod relieving;
mod replacing;
mod retiring;
mod retries;
mod room;
mod roster;
mod routing;
mod run;
mod seats;
mod settings;
mod speeds;
mod spreading;
mod stand;
mod state;
mod states;
mod stop;
mod store_waits;
mod succession;
mod trial;
mod twins;
mod unlike;
mod wait;
mod warm_up;
mod weighing;

pub(super) use self::candidates::Promised;
pub(super) use self::state::Job;

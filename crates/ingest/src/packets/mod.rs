//! Taking antennas' packets off the network, for captures and workers alike.

mod bundles;
mod frame;
mod overruns;
mod shortfalls;
mod socket;

use std::sync::LazyLock;
use std::time::{Instant, SystemTime};

use kahn_journal::assembler::Moment;

pub use self::frame::{Expected, HIGHEST_SAMPLE_RATE, Room, parse, station_of};
pub use self::overruns::{Overruns, TooFast};
pub use self::socket::{REJOIN_EVERY, Socket};

/// This machine's clocks.
pub fn moment() -> Moment {
    static STARTED: LazyLock<Instant> = LazyLock::new(Instant::now);
    Moment { now: STARTED.elapsed(), date: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default() }
}

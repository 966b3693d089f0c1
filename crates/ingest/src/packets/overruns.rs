//! Noticing an antenna that samples faster than it should, where its frames state no rate.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use kahn_journal::Station;
use kahn_journal::assembler::{Frame, Rate};
use kahn_vdif::Overrun;

use super::shortfalls::Shortfalls;

/// Such an antenna overruns each of its seconds, and a packet may be lost.
const MEMORY: Duration = Duration::from_millis(2500);

/// Any frame of a sender that keeps overrunning its seconds.
#[derive(Debug, thiserror::Error)]
#[error("station {0} sends more frames than fit in a second, so its sample rate is another")]
pub struct TooFast(Station);

/// The last overrun of each sender's station, when it came, and whether another had come shortly before.
#[derive(Default)]
pub struct Overruns(BTreeMap<(Station, SocketAddr), (Overrun, Duration, bool)>, Shortfalls);

impl Overruns {
    /// Refuses all frames of a sender while it overruns, since none of them is of the time that its number would mean.
    /// One such frame may just be damaged. The same goes for a sender that [falls short](Shortfalls).
    pub fn vet(
        &mut self,
        parsed: Result<Frame>,
        sender: SocketAddr,
        now: Duration,
        rate: Rate,
    ) -> Result<Frame> {
        parsed.iter().try_for_each(|frame| self.1.vet(frame, sender, now, rate))?;
        let overrun = parsed.as_ref().err().and_then(|why| why.downcast_ref::<Overrun>()).copied();
        let Some(station) = overrun.map(|it| it.station).or(parsed.as_ref().ok().map(|it| it.station)) else {
            return parsed;
        };
        if let Some(overrun) = overrun {
            let is_repeated =
                |&(last, at, was): &(Overrun, _, bool)| now < at + MEMORY && (was || last != overrun);
            let is_repeated = self.0.get(&(station, sender)).is_some_and(is_repeated);
            if self.0.insert((station, sender), (overrun, now, is_repeated)).is_none() {
                self.0.retain(|_, (_, at, _)| now < *at + MEMORY);
            }
        }
        match self.0.get(&(station, sender)) {
            Some(&(_, at, true)) if now < at + MEMORY => Err(TooFast(station).into()),
            _ => parsed,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_sender_that_keeps_overrunning_is_refused() {
        let (mut overruns, senders) = (Overruns::default(), [1, 2].map(|port| ([127, 0, 0, 1], port).into()));
        let mut takes = |overrun: Option<u32>, sender: usize, second: u32| {
            let frame = Frame { station: 7, position: 0, samples: Default::default() };
            let parsed =
                overrun.map_or(Ok(frame), |number| Err(Overrun { station: 7, second, number }.into()));
            overruns.vet(parsed, senders[sender], Duration::from_secs(second.into()), Rate(64)).is_ok()
        };
        assert!(!takes(Some(625), 0, 0) && !takes(Some(625), 0, 0) && takes(None, 0, 0));
        assert!(!takes(Some(625), 0, 1) && !takes(None, 0, 1) && takes(None, 1, 1));
        assert!(!takes(None, 0, 3) && takes(None, 0, 4));
    }
}

//! Putting antennas' frames in order of time, and judging when a missing one is overdue.

mod clock;
mod held;
mod pace;
mod senders;
mod sheets;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;

use self::clock::{Clock, Verdict};
pub use self::held::{Held, Run};
pub use self::senders::Choice;
use self::sheets::Sheets;
use crate::Station;

/// What holding a frame costs beyond its samples.
const FRAME_OVERHEAD: u64 = 192;
/// Packets are read up to 20 ms after they come.
const JITTER: Duration = Duration::from_millis(30);

/// An antenna's complex samples a second. A sample is two bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rate(pub u32);

impl Rate {
    /// The bytes of the whole samples in a span of time.
    pub fn bytes(self, span: Duration) -> u64 {
        let rate = u64::from(self.0);
        2 * (span.as_secs() * rate + u64::from(span.subsec_nanos()) * rate / 1_000_000_000)
    }
}

/// A reading of both of a machine's clocks.
#[derive(Clone, Copy, Debug)]
pub struct Moment {
    /// The monotonic clock.
    pub now: Duration,
    /// The time since the Unix epoch, which may be wrong.
    pub date: Duration,
}

/// One antenna's consecutive samples.
#[derive(Clone, Debug)]
pub struct Frame {
    /// The antenna.
    pub station: Station,
    /// The bytes that the antenna would have given from the Unix epoch to the first sample.
    pub position: u64,
    /// Pairs of `i8`.
    pub samples: Bytes,
}

impl Frame {
    fn end(&self) -> u64 {
        self.position + self.samples.len() as u64
    }

    fn cost(&self) -> u64 {
        self.samples.len() as u64 + FRAME_OVERHEAD
    }
}

pub(crate) struct Arrival {
    frame: Frame,
    sender: SocketAddr,
    at: Duration,
}

/// Why a frame is not used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Dropped {
    #[error("station {0} is not listened to here")]
    Unknown(Station),
    #[error("it came too late, or the clock of station {0} is behind")]
    Late(Station),
    #[error("the clock of station {0} has jumped, or is ahead of the others")]
    Mistimed(Station),
    #[error(
        "{kept} and {dropped} send different samples as station {station}, and only those of {kept} are kept"
    )]
    SecondSender { station: Station, kept: SocketAddr, dropped: SocketAddr },
    #[error("the memory for station {0} is full of samples that wait for the journal")]
    Full(Station),
}

/// Several antennas' frames, and the time that they tell.
pub struct Assembler {
    rate: Rate,
    lateness: Duration,
    memory: u64,
    clock: Clock,
    streams: BTreeMap<Station, Held>,
    /// Frames before this position are of no interest.
    start: Option<u64>,
    makes_blocks: bool,
}

impl Assembler {
    /// A frame may come `lateness` after its neighbours in time. Each station may hold `memory` bytes of frames
    /// that wait for the journal. Frames whose time is in doubt may take half as much again.
    pub fn new(
        rate: Rate,
        stations: impl IntoIterator<Item = Station>,
        lateness: Duration,
        memory: u64,
    ) -> Self {
        let (clock, streams) = (Clock::new(rate, 0), BTreeMap::new());
        let mut assembler = Self { rate, lateness, memory, clock, streams, start: None, makes_blocks: false };
        assembler.listen_to(stations);
        assembler
    }

    /// One with no stations yet, whose frames are taken out as whole blocks.
    pub(crate) fn of_blocks(rate: Rate, lateness: Duration, memory: u64) -> Self {
        let mut assembler = Self { makes_blocks: true, ..Self::new(rate, [], lateness, memory) };
        assembler.clock.is_one_of_many = true;
        assembler
    }

    /// Changes what [`Assembler::new`] was given, and keeps every frame.
    pub fn set_lateness(&mut self, lateness: Duration, memory: u64) {
        (self.lateness, self.memory) = (lateness, memory);
        self.streams.values_mut().for_each(|held| held.capacity = held.capacity.max(memory));
    }

    /// Changes the stations. Those that stay keep their frames.
    pub fn listen_to(&mut self, stations: impl IntoIterator<Item = Station>) {
        let (mut old, jitter) = (std::mem::take(&mut self.streams), self.rate.bytes(JITTER));
        let new = || Held::new(self.memory, jitter, self.makes_blocks.then(|| Sheets::new(self.rate)));
        let held = |station| (station, old.remove(&station).unwrap_or_else(new));
        self.streams = stations.into_iter().map(held).collect();
        self.clock.memory = self.memory / 2 * self.streams.len() as u64;
    }

    /// Says where the streams begin.
    pub fn start_at(&mut self, position: u64) {
        self.start = Some(position);
    }

    /// Takes a frame. The error may be about another frame, which this one has displaced.
    pub fn hear(&mut self, frame: Frame, sender: SocketAddr, now: Duration) -> Result<(), Dropped> {
        let (station, end) = (frame.station, frame.end());
        let closed = self.streams.get(&station).ok_or(Dropped::Unknown(station))?.closed();
        let is_set = self.first().is_some();
        if !is_set && self.start >= Some(end) {
            return Ok(());
        }
        let fills_hole = self.streams[&station].has_hole(frame.position..end);
        let outcome = match self.clock.hear(Arrival { frame, sender, at: now }, fills_hole, self.lateness) {
            Verdict::Usable(arrival, skew) => self.stream_mut(station).hear(arrival, skew),
            Verdict::Doubted if is_set => Err(Dropped::Mistimed(station)),
            Verdict::Doubted => Ok(()),
        };
        // Another listener may have journalled a frame that is in good time here.
        let is_late = end <= closed
            && closed < u64::MAX
            && end <= self.overdue(now).unwrap_or(closed.saturating_sub(self.rate.bytes(self.lateness)));
        if is_late { Err(Dropped::Late(station)) } else { outcome }
    }

    /// Lets the clock weigh what it has heard. Call it every few hundredths of a second.
    pub fn tick(&mut self, moment: Moment) -> Vec<Dropped> {
        let reached = self.streams.values().filter_map(Held::journalled).min().or(self.start);
        let believed = self.clock.review(moment, reached, self.streams.len());
        let time = self.clock.time(moment.now).filter(|_| self.makes_blocks && !believed.is_empty());
        if time.zip(reached).is_some_and(|(time, reached)| time + self.rate.bytes(clock::FAR_BACK) < reached)
        {
            // The time that it had was wrong, and must not keep the right frames out.
            let stations = std::mem::take(&mut self.streams).into_keys();
            self.listen_to(stations);
        }
        let mut dropped = self.keep(believed);
        dropped.extend(self.admit_quicker(moment, false));
        dropped
    }

    /// Whether an antenna is doubted that would be right if the date were known to be.
    pub(crate) fn has_quicker(&self, moment: Moment) -> bool {
        !self.clock.quicker(moment, self.lateness).is_empty()
    }

    /// Believes the antennas that only have a quicker route than those which have set the time.
    pub(crate) fn admit_quicker(&mut self, moment: Moment, is_date_right: bool) -> Vec<Dropped> {
        let mut quicker = self.clock.quicker(moment, self.lateness);
        quicker.retain(|it| it.is_dated || is_date_right);
        let believed = self.clock.admit(&quicker);
        self.keep(believed)
    }

    /// Takes the time from an antenna that agrees with the date, if another that does not has set it alone. Call it only
    /// while the date is known to be right.
    pub(crate) fn side_with_date(&mut self, moment: Moment) -> Vec<Dropped> {
        let Some((mistimed, believed)) = self.clock.side_with_date(moment, self.lateness) else {
            return Vec::new();
        };
        // Its frames must not be drafted by the right time.
        let stations = Vec::from_iter(self.stations());
        self.streams.remove(&mistimed);
        self.listen_to(stations);
        self.keep(believed)
    }

    fn keep(&mut self, believed: VecDeque<Arrival>) -> Vec<Dropped> {
        let keep = |arrival: Arrival| self.streams.get_mut(&arrival.frame.station)?.hear(arrival, 0).err();
        believed.into_iter().filter_map(keep).collect()
    }

    /// Frames below this position should have come by now. It is unknown until the antennas' time is.
    pub fn overdue(&self, now: Duration) -> Option<u64> {
        Some(self.clock.time(now)?.saturating_sub(self.rate.bytes(self.lateness)))
    }

    /// Whether two antennas agree on the time, or one and the machine's date.
    pub(crate) fn is_confirmed(&self, moment: Moment) -> bool {
        self.clock.is_confirmed(moment)
    }

    /// The antenna that alone tells the time, if the machine's date disagrees.
    pub(crate) fn astray(&self, moment: Moment) -> Option<Station> {
        self.clock.astray(moment, self.lateness)
    }

    /// Whether all have been silent for so long that the clock has stopped.
    pub(crate) fn stands(&self, now: Duration) -> bool {
        self.clock.stands(now)
    }

    /// The stations that have sent frames since then whose time is not believed, each with the end of the last.
    pub(crate) fn doubted_since(&self, since: Duration) -> impl Iterator<Item = (Station, u64)> {
        self.clock.doubted_since(since)
    }

    /// The position at which the antennas were first heard, once their time is known.
    pub fn first(&self) -> Option<u64> {
        self.clock.first()
    }

    /// The stations.
    pub fn stations(&self) -> impl Iterator<Item = Station> {
        self.streams.keys().copied()
    }

    /// A station's frames.
    pub fn stream(&self, station: Station) -> Option<&Held> {
        self.streams.get(&station)
    }

    /// # Panics
    /// If the station is not one of these.
    pub fn stream_mut(&mut self, station: Station) -> &mut Held {
        self.streams.get_mut(&station).expect("the station is listened to")
    }
}

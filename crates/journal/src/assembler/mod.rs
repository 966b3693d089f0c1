//! Putting antennas' frames in order of time, and judging when a missing one is overdue.

mod clock;
mod floor;
mod fringe;
mod gain;
mod held;
mod late;
mod pace;
mod route;
mod run;
mod senders;
mod sheets;
mod sky;
mod spell;
mod strays;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use self::clock::Clock;
pub use self::held::{Held, Run};
pub use self::route::{Belief, Objection, Ruling};
use self::route::{Delay, Route};
pub use self::senders::Choice;
use self::sheets::Sheets;
pub(crate) use self::sheets::Stage;
use self::sky::Finding;
use self::spell::Spell;
use self::strays::Sifted;
use crate::{BLOCK_TIME, Block, Station};

/// What holding a frame costs beyond its samples.
const FRAME_OVERHEAD: u64 = 192;
/// A frame that comes within this of when it is due has the right time.
pub(crate) const JITTER: Duration = Duration::from_millis(30);

/// An antenna's complex samples a second. A sample is two bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rate(pub u32);

impl Rate {
    /// The bytes of the whole samples in a span of time.
    pub fn bytes(self, span: Duration) -> u64 {
        let rate = u64::from(self.0);
        2 * (span.as_secs() * rate + u64::from(span.subsec_nanos()) * rate / 1_000_000_000)
    }

    fn signed(self, span: Duration) -> i64 {
        self.bytes(span) as i64
    }
}

/// The operator's last word on a station's route.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statement {
    /// Tells it from earlier ones.
    pub id: u64,
    /// How much later its packets come than other antennas'. Without one, that is measured.
    pub delay: Option<Duration>,
}

/// What a listener has learnt of a station's route, for its next life.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Measurement {
    pub(crate) statement: u64,
    rate: u32,
    delay: Delay,
}

/// What a listener notes of a station on its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Noted {
    /// Whose frames it keeps, once that is more than a guess.
    pub(crate) sender: Option<SocketAddr>,
    /// That sender's.
    pub(crate) delay: Option<Measurement>,
    /// See [`Belief::taken_on_trust`].
    pub(crate) taken_on_trust: Option<Block>,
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

#[derive(Clone)]
pub(crate) struct Arrival {
    frame: Frame,
    sender: SocketAddr,
    at: Duration,
    /// The frame's end less `at`, in bytes. It stays the same while the clock is right and the route steady.
    lead: i64,
    /// Whether it has been set aside on the disk, since it had to wait.
    is_aside: bool,
}

impl Arrival {
    fn new(frame: Frame, sender: SocketAddr, at: Duration, rate: Rate) -> Self {
        Self { lead: frame.end() as i64 - rate.signed(at), frame, sender, at, is_aside: false }
    }
}

/// Adds those of some waiting frames that are not yet aside, once one of them came before `since`.
fn set_aside<'a>(waiting: impl Iterator<Item = &'a mut Arrival>, since: Duration, aside: &mut Vec<Frame>) {
    let new = Vec::from_iter(waiting.filter(|it| !it.is_aside));
    if new.iter().any(|it| it.at <= since) {
        for arrival in new {
            arrival.is_aside = true;
            aside.push(arrival.frame.clone());
        }
    }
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
    #[error("one frame of station {0} has a time that does not fit its neighbours'")]
    Stray(Station),
    #[error(
        "station {station} comes {} ms {} than it is due, so its clock has stepped or its route has changed",
        late_ms.abs(),
        if *late_ms < 0 { "earlier" } else { "later" }
    )]
    Doubted { station: Station, late_ms: i64 },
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
    memory: u64,
    clock: Clock,
    /// The id of the [`Statement`] that each route follows.
    statements: BTreeMap<Station, u64>,
    /// The stations whose clocks the operator has said are right.
    vouched_for: BTreeSet<Station>,
    /// The end of each station's furthest frame that has been set aside, in this life or an earlier one.
    aside_ends: BTreeMap<Station, u64>,
    streams: BTreeMap<Station, Held>,
    /// Frames before this position are of no interest.
    start: Option<u64>,
    makes_blocks: bool,
    /// It is empty between calls.
    sifted: Sifted,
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
        let (clock, (streams, statements, vouched_for, aside_ends, sifted)) =
            (Clock::new(rate, lateness), Default::default());
        let mut assembler = Self {
            rate,
            memory,
            clock,
            statements,
            vouched_for,
            aside_ends,
            streams,
            start: None,
            makes_blocks: false,
            sifted,
        };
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
        (self.clock.lateness, self.memory) = (lateness, memory);
        self.streams.values_mut().for_each(|held| held.capacity = held.capacity.max(memory));
    }

    /// Has a hole in a station's frames be overdue already when they, and the time, are this much further on.
    pub fn set_overtaking(&mut self, overtaking: Duration) {
        self.clock.overtaking = overtaking;
    }

    /// Changes the stations. Those that stay keep their frames.
    pub fn listen_to(&mut self, stations: impl IntoIterator<Item = Station>) {
        let (mut old, jitter) = (std::mem::take(&mut self.streams), self.rate.bytes(JITTER));
        let new = || Held::new(self.memory, jitter, self.makes_blocks.then(|| Sheets::new(self.rate)));
        let held = |station| (station, old.remove(&station).unwrap_or_else(new));
        self.streams = stations.into_iter().map(held).collect();
        self.statements.retain(|station, _| self.streams.contains_key(station));
        self.clock.listen_to(self.streams.keys().copied(), self.memory / 2);
    }

    /// Judges a station afresh if the statement is new to it, by what was `measured` since that was made, if anything.
    pub fn follow(
        &mut self,
        station: Station,
        Statement { id, delay }: Statement,
        measured: Option<Measurement>,
    ) {
        if self.statements.insert(station, id) != Some(id) {
            let measured = measured.filter(|it| (it.statement, it.rate) == (id, self.rate.0));
            let route = Route::new(measured.map(|it| it.delay), delay.map(|it| self.rate.signed(it)));
            self.replace_route(station, route);
            if id != Statement::default().id {
                self.vouch_for(station);
            }
        }
    }

    /// The same for a listener, whose last life may have taken that delay on trust.
    pub(crate) fn recall(&mut self, station: Station, statement: Statement, noted: Option<Noted>) {
        let is_new = self.statements.get(&station) != Some(&statement.id);
        self.follow(station, statement, noted.and_then(|it| it.delay));
        if let Some(route) = self.clock.routes.get_mut(&station).filter(|it| is_new && it.is_recalled) {
            route.inherited_trust = noted.and_then(|it| it.taken_on_trust);
        }
    }

    /// What a listener's next life needs of a station, if anything.
    pub(crate) fn to_note(&self, station: Station) -> Option<Noted> {
        let senders = &self.streams.get(&station)?.senders;
        let sender = senders.kept().or(senders.recalled);
        let taken_on_trust = self.clock.routes.get(&station)?.taken_on_trust();
        let noted = Noted { sender, delay: sender.and(self.measurement(station)), taken_on_trust };
        (sender.is_some() || taken_on_trust.is_some()).then_some(noted)
    }

    /// Takes the operator's word that a station's clock is right, though its fringe may be at another time.
    pub fn vouch_for(&mut self, station: Station) {
        self.vouched_for.insert(station);
        self.clock.judged.sky.excuse(station);
    }

    /// What is known of a route that [follows](Assembler::follow) a statement.
    pub fn measurement(&self, station: Station) -> Option<Measurement> {
        let (statement, delay) = (*self.statements.get(&station)?, self.clock.lasting_delay(station)?);
        Some(Measurement { statement, rate: self.rate.0, delay })
    }

    /// Says where the streams begin.
    pub fn start_at(&mut self, position: u64) {
        self.start = Some(position);
    }

    /// Takes a frame that reached this machine at `now`. The error may be about another frame, which this one has displaced.
    pub fn hear(&mut self, frame: Frame, sender: SocketAddr, now: Duration) -> Result<(), Dropped> {
        let (station, end) = (frame.station, frame.end());
        self.streams.get(&station).ok_or(Dropped::Unknown(station))?;
        if self.first().is_none() && self.start >= Some(end) {
            return Ok(());
        }
        let arrival = Arrival::new(frame, sender, now, self.rate);
        if self.streams[&station].senders.winner_over(sender).is_some()
            && let Some(kept) = self.stream_mut(station).senders.hear(sender, now)
        {
            self.clock.disown(station, sender);
            return Err(Dropped::SecondSender { station, kept, dropped: sender });
        }
        let (clock, held) = (&self.clock, self.streams.get_mut(&station).expect("it was found"));
        held.strays.hear(arrival, |it| clock.has_other(it), clock.limits(), &mut self.sifted);
        self.judge_sifted().pop().map_or(Ok(()), Err)
    }

    fn judge_sifted(&mut self) -> Vec<Dropped> {
        let mut sifted = std::mem::take(&mut self.sifted);
        let mut dropped = Vec::from_iter(sifted.strays.iter().map(|it| Dropped::Stray(it.frame.station)));
        for stray in &sifted.strays {
            self.stream_mut(stray.frame.station).spell.iter_mut().for_each(|it| it.except(stray));
        }
        self.clock.judged.doubted.append(&mut sifted.strays);
        dropped.extend(sifted.passed.drain(..).filter_map(|it| self.judge(it).err()));
        self.sifted = sifted;
        dropped
    }

    fn judge(&mut self, arrival: Arrival) -> Result<(), Dropped> {
        let (station, end, sender, now) =
            (arrival.frame.station, arrival.frame.end(), arrival.sender, arrival.at);
        let closed = self.streams[&station].closed();
        // Another listener may have journalled a frame that is in good time here.
        let is_late = end <= closed
            && closed < u64::MAX
            && end
                <= self
                    .clock
                    .overdue_of(station)
                    .unwrap_or(closed.saturating_sub(self.rate.bytes(self.clock.lateness)));
        let (skew, limits) = (self.clock.skew(&arrival), self.clock.limits());
        let claimed = self.aside_ends.get(&station).copied().unwrap_or(0);
        self.stream_mut(station)
            .spell
            .get_or_insert_with(|| Spell::new(&arrival, claimed))
            .hear(&arrival, claimed, limits);
        self.clock.judged.shows_step = false;
        let offset = self.clock.hear(arrival);
        let dropped = self.keep(skew).pop();
        if self.clock.judged.shows_step {
            self.stream_mut(station).spell.iter_mut().for_each(Spell::step);
            self.take_back(station, sender, now);
        }
        let outcome = match (dropped, offset) {
            (Some(why @ Dropped::SecondSender { .. }), _) | (Some(why), None) => Err(why),
            (_, Some(bytes)) => {
                let late_ms = (bytes as f64 * 500.0 / f64::from(self.rate.0)).round() as i64;
                return Err(Dropped::Doubted { station, late_ms });
            }
            (None, None) => Ok(()),
        };
        if is_late { Err(Dropped::Late(station)) } else { outcome }
    }

    /// Doubts the [late] frames of a sender whose clock has stepped back.
    fn take_back(&mut self, station: Station, sender: SocketAddr, at: Duration) {
        let (lateness, rate) = (self.clock.wait_for_holes(), self.rate);
        self.stream_mut(station).review(at, lateness, rate);
        for (position, samples) in self.stream_mut(station).take_back(sender) {
            let frame = Frame { station, position, samples };
            self.clock.routes.entry(station).and_modify(|route| route.take_back(position));
            self.clock.judged.doubted.push(Arrival::new(frame, sender, at, rate));
        }
    }

    /// Lets the clock weigh what it has heard. Call it every few hundredths of a second, with a moment before which it
    /// has been given every frame that came.
    pub fn tick(&mut self, moment: Moment) -> Vec<Dropped> {
        let (since, limits) = (moment.now.saturating_sub(self.clock.wait_for_holes()), self.clock.limits());
        let ahead = self
            .clock
            .time(moment.now)
            .map(|it| it.saturating_sub(self.rate.bytes(self.clock.wait_for_holes())));
        for held in self.streams.values_mut() {
            held.strays.settle(since, ahead.map_or(0, |it| it + limits.jitter), limits, &mut self.sifted);
        }
        let mut dropped = self.judge_sifted();
        let reached = self.streams.values().filter_map(Held::journalled).min().or(self.start);
        let is_new = self.clock.review(moment, reached);
        let time = self.clock.time(moment.now).filter(|_| self.makes_blocks && is_new);
        if time.zip(reached).is_some_and(|(time, reached)| time + self.rate.bytes(clock::FAR_BACK) < reached)
        {
            // The time that it had was wrong, and must not keep the right frames out.
            let stations = std::mem::take(&mut self.streams).into_keys();
            self.listen_to(stations);
        }
        dropped.extend(self.keep(0));
        if let Some(Finding { station, late_by, has_stepped }) = self.clock.judged.sky.audit()
            && let (Some(belief), _) = self.evidence(station)
            && (has_stepped || !self.vouched_for.contains(&station))
        {
            self.adopt(
                station,
                Ruling::Wrong(belief, Objection { late_by, is_refuted: true, ..Objection::default() }),
            );
        }
        self.clock.judged.doubted.retain(|_| self.makes_blocks);
        let lateness = self.clock.wait_for_holes();
        for (&station, held) in &mut self.streams {
            held.late.excuse(self.clock.routes.get(&station).and_then(|it| it.floor.record));
            held.review(moment.now, lateness, self.rate);
            held.late.overdue = self.clock.overdue_of(station);
            if let Some(route) = self.clock.routes.get_mut(&station) {
                (route.timely_lead, route.is_unsettled) = (held.late.timely_lead(), held.late.is_unsettled());
                route.slowing_lead = held.late.slowing_lead(self.rate.bytes(clock::RECENT));
            }
        }
        dropped
    }

    /// The frames that have been doubted since the last call, or have come to wait for as long as a block lasts, if they
    /// are near enough to the time to be right.
    pub(crate) fn take_aside(&mut self, Moment { now, date }: Moment) -> Vec<Frame> {
        let (time, since) =
            (self.clock.running(now).unwrap_or(self.rate.bytes(date)), now.saturating_sub(BLOCK_TIME));
        let doubted = self.clock.judged.doubted.drain(..).filter(|it| !it.is_aside);
        let mut frames = Vec::from_iter(doubted.map(|it| it.frame));
        self.clock.set_aside(since, &mut frames);
        self.streams.values_mut().for_each(|it| set_aside(it.strays.waiting_mut(), since, &mut frames));
        frames.retain(|it| it.position.abs_diff(time) < 2 * self.rate.bytes(clock::FAR_BACK));
        frames.iter().for_each(|it| self.note_aside(it.station, it.end()));
        frames.sort_by_key(|it| (it.station, it.position));
        let runs = frames.chunk_by(|one, next| {
            (one.station, one.end(), self.rate.block(one.position))
                == (next.station, next.position, self.rate.block(next.position))
        });
        let join = |run: &[Frame]| Vec::from_iter(run.iter().map(|it| &it.samples[..])).concat().into();
        runs.map(|run| Frame { samples: join(run), ..run[0] }).collect()
    }

    pub(crate) fn note_aside(&mut self, station: Station, end: u64) {
        let known = self.aside_ends.entry(station).or_default();
        *known = end.max(*known);
    }

    /// The positions that the operator has [vouched for](spell) since the last call.
    pub(crate) fn take_accepted(&mut self) -> Vec<(Station, Range<u64>)> {
        let mut accepted = Vec::new();
        for (&station, held) in &mut self.streams {
            let statement = self.statements.get(&station).copied().unwrap_or_default();
            let kept = self.clock.routes.get(&station).and_then(Route::kept_to).unwrap_or(0);
            accepted.extend(
                held.spell
                    .iter_mut()
                    .flat_map(|it| it.take_accepted(statement, kept))
                    .map(|it| (station, it)),
            );
        }
        accepted
    }

    /// Takes the time from an antenna that agrees with the date, if another that does not has set it alone. Call it only
    /// while the date is known to be right.
    pub(crate) fn side_with_date(&mut self) -> Vec<Dropped> {
        let Some(mistimed) = self.clock.side_with_date() else {
            return Vec::new();
        };
        // Its frames must not be drafted by the right time.
        let stations = Vec::from_iter(self.stations());
        self.streams.remove(&mistimed);
        self.listen_to(stations);
        self.keep(0)
    }

    fn keep(&mut self, skew: u64) -> Vec<Dropped> {
        let keep = |arrival: Arrival| self.streams.get_mut(&arrival.frame.station)?.hear(arrival, skew).err();
        self.clock.judged.kept.drain(..).filter_map(keep).collect()
    }

    /// Frames below this position should have come by the last tick. It is unknown until the antennas' time is.
    pub fn overdue(&self) -> Option<u64> {
        self.clock.overdue
    }

    /// The same for one station, whose holes may be [overdue sooner](Assembler::set_overtaking). It does not pass a
    /// frame that came in time, and waits for its sender to catch up or because it is late.
    pub fn overdue_of(&self, station: Station) -> Option<u64> {
        let awaited = self.clock.routes.get(&station).and_then(Route::awaited);
        let late = self.streams.get(&station).and_then(|it| it.awaited);
        let lone = self.streams.get(&station).into_iter().flat_map(|it| it.strays.waiting());
        Some(
            awaited
                .into_iter()
                .chain(late)
                .chain(lone.map(|it| it.frame.position))
                .fold(self.clock.overdue_of(station)?, u64::min),
        )
    }

    /// The position that the antennas have reached.
    pub(crate) fn present(&self, now: Duration) -> Option<u64> {
        self.clock.time(now)
    }

    /// The position that their clocks have reached. Unlike the present, it does not stand when they fall silent.
    pub(crate) fn running(&self, now: Duration) -> Option<u64> {
        self.clock.running(now)
    }

    /// Whether two antennas agree on the time, or one and the machine's date.
    pub(crate) fn is_confirmed(&self, moment: Moment) -> bool {
        self.clock.is_confirmed(moment)
    }

    /// The antenna that alone tells the time, if the machine's date disagrees.
    pub(crate) fn astray(&self) -> Option<Station> {
        self.clock.astray()
    }

    /// Whether all have been silent for so long that the clock has stopped.
    pub(crate) fn stands(&self, now: Duration) -> bool {
        self.clock.stands(now)
    }

    /// The stations that have sent frames since then whose time is not believed, each with the end of the last.
    pub(crate) fn doubted_since(&self, since: Duration) -> impl Iterator<Item = (Station, u64)> {
        let all = self.streams.values().filter(|_| self.clock.overdue.is_none());
        let first = all.flat_map(|it| it.strays.waiting()).filter(move |it| it.at >= since);
        self.clock.doubted_since(since).chain(first.map(|it| (it.frame.station, it.frame.end())))
    }

    /// Why it keeps a station's frames, and why it would refuse them.
    pub(crate) fn evidence(&self, station: Station) -> (Option<Belief>, Objection) {
        self.clock.evidence(station)
    }

    /// Judges a station as the listeners do that have seen more.
    pub(crate) fn adopt(&mut self, station: Station, ruling: Ruling) {
        let spell = self.streams.get_mut(&station).and_then(|it| it.spell.as_mut());
        if let (Ruling::Vouched(statement), Some(spell)) = (ruling, spell) {
            spell.vouched_by = Some(statement);
        }
        self.clock.after(station, ruling).into_iter().for_each(|route| self.replace_route(station, route));
    }

    fn replace_route(&mut self, station: Station, route: Route) {
        self.clock.replace(station, route);
        self.streams.entry(station).and_modify(|it| it.late.restart());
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

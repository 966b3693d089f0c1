//! Cutting what a machine hears into drafts of blocks.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::assembler::{
    Assembler, Belief, Choice, Dropped, Frame, Held, JITTER, Moment, Noted, Objection, Rate, Ruling, Stage,
};
use crate::{BLOCK_TIME, Block, Content, Holder, Station, World};

/// Once frames have come that are this much later than a block, what it lacks is most likely lost.
const REORDERING: Duration = Duration::from_millis(30);

/// A listener goes on hearing an antenna for this long after a map has taken it away, since workers follow a map each
/// at its own moment.
pub const LINGER: Duration = Duration::from_secs(2);

/// By how many milliseconds an antenna's clock is ahead of the machine's date, and of its monotonic clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Leads([i64; 2]);

impl Leads {
    fn new(position: u64, rate: Rate, Moment { now, date }: Moment) -> Self {
        let time = (u128::from(position) * 1000 / u128::from(rate.bytes(Duration::from_secs(1)))) as i64;
        Self([date, now].map(|it| time - it.as_millis() as i64))
    }

    /// One of the two outlasts a new date, and the other a new start of the machine.
    pub(crate) fn is_same_clock(self, other: Self) -> bool {
        self.0.into_iter().zip(other.0).any(|(one, other)| one.abs_diff(other) <= JITTER.as_millis() as u64)
    }
}

/// What a listener tells its holder of a station.
#[derive(Debug)]
pub enum Heard {
    /// A block's newest version. Until the block is over, a later one may still take its place.
    Draft(Block, Content),
    /// What it has of a block that must wait to be drafted, if anything is left of that.
    Undecided(Block, Option<Content>),
    /// A draft that stands only if the antenna's clock, which had these leads, turns out to be right.
    Undated(Block, Content, Leads),
    /// The antenna's clock is believed, and has these leads.
    Dated(Leads),
    /// It takes no more frames for blocks before the first. The antennas' clocks are in the second, even if they are silent.
    Over(Block, Block),
    /// Whose frames it keeps, and with what delay, as of a block.
    Route(Block, Noted),
    /// Samples that are left out of the drafts, though their time may be right.
    SetAside(Frame),
    /// The operator has vouched for those at these positions.
    Accepted(Range<u64>),
    /// It keeps one of two senders out.
    Chose(Choice),
    /// Whether two antennas now agree on its time, or one and the machine's date.
    Confirmed(bool),
    /// It has no time to go by, so it has no say in gaps.
    NoTime,
    /// Frames have come whose time it does not believe yet.
    Doubted,
    /// Frames have come for this block that disagree with the time that it believes.
    Refused(Block, Objection),
    /// Why it keeps the frames that it does.
    Believed(Option<Belief>),
    /// An antenna says that this block is the present. Whether it is right depends on whether the machine's date is.
    Astray(Block),
}

/// A machine's assembler, and how far each station has been drafted.
pub struct Listener {
    /// Takes the frames.
    pub assembler: Assembler,
    /// See [`Holder::is_date_right`](crate::Holder::is_date_right).
    is_date_right: Option<bool>,
    rate: Rate,
    ticked_at: Duration,
    /// The block that the antennas' clocks were last in.
    running: Block,
    /// What all stations were last told.
    is_confirmed: Option<bool>,
    beliefs: BTreeMap<Station, Option<Belief>>,
}

impl Listener {
    /// It has no stations yet. The arguments are those of [`Assembler::new`].
    pub fn new(rate: Rate, lateness: Duration, memory: u64) -> Self {
        Self {
            assembler: Assembler::of_blocks(rate, lateness, memory),
            is_date_right: None,
            rate,
            ticked_at: Duration::ZERO,
            running: 0,
            is_confirmed: None,
            beliefs: BTreeMap::new(),
        }
    }

    /// Changes the stations. Those that stay keep their frames, and what is left of the others is drafted.
    pub fn listen_to(&mut self, stations: &[Station], mut tell: impl FnMut(Station, Heard)) {
        for station in Vec::from_iter(self.assembler.stations().filter(|it| !stations.contains(it))) {
            let held = self.assembler.stream_mut(station);
            let end = self.rate.positions(self.rate.block(held.last_end()) + 1).start;
            draft_blocks(held, self.rate, end, |(block, content)| {
                tell(station, Heard::Draft(block, content))
            });
            tell(station, Heard::NoTime);
        }
        self.assembler.listen_to(stations.iter().copied());
        self.is_confirmed = None;
    }

    /// Takes the senders and delays that its holder has noted, and what the operator has stated of routes. A noted sender
    /// wins where two begin together.
    pub fn recall(&mut self, holder: &Holder<impl World>) {
        for station in Vec::from_iter(self.assembler.stations()) {
            let (statement, noted) = holder.route(station);
            self.assembler.stream_mut(station).senders.recalled = noted.and_then(|it| it.sender);
            self.assembler.note_aside(station, holder.aside_end(station));
            self.assembler.recall(station, statement, noted);
        }
    }

    /// Takes what its holder has learnt from other machines. Call it before each tick.
    pub fn heed(&mut self, holder: &Holder<impl World>) {
        self.heed_with(holder.is_date_right(), holder.take_rulings());
    }

    pub(crate) fn heed_with(&mut self, is_date_right: Option<bool>, rulings: Vec<(Station, Ruling)>) {
        self.is_date_right = is_date_right;
        rulings.into_iter().for_each(|(station, ruling)| self.assembler.adopt(station, ruling));
    }

    /// Drafts the blocks that are whole, overdue or passed by. Call it every few hundredths of a second, with a moment
    /// before which it has been given every frame that came.
    pub fn tick(&mut self, moment: Moment, mut tell: impl FnMut(Station, Heard)) -> Vec<Dropped> {
        let mut dropped = self.assembler.tick(moment);
        if self.is_date_right == Some(true) {
            dropped.extend(self.assembler.side_with_date());
        }
        self.assembler.take_aside(moment).into_iter().for_each(|it| tell(it.station, Heard::SetAside(it)));
        self.assembler
            .take_accepted()
            .into_iter()
            .for_each(|(station, it)| tell(station, Heard::Accepted(it)));
        let since = std::mem::replace(&mut self.ticked_at, moment.now);
        let Some(overdue) = self.assembler.overdue().filter(|_| !self.assembler.stands(moment.now)) else {
            self.assembler.doubted_since(since).for_each(|(station, _)| tell(station, Heard::Doubted));
            self.assembler.stations().for_each(|station| tell(station, Heard::NoTime));
            return dropped;
        };
        let astray = self.assembler.astray();
        let running = self.assembler.running(moment.now).unwrap_or(overdue);
        let leads = Leads::new(running, self.rate, moment);
        if let Some(lone) = astray {
            let present = self.rate.block(self.assembler.present(moment.now).unwrap_or(overdue));
            self.assembler.stations().for_each(|station| tell(station, Heard::Astray(present)));
            if self.is_date_right.is_none() {
                let overdue = self.assembler.overdue_of(lone).unwrap_or(overdue);
                let held = self.assembler.stream_mut(lone);
                let over = draft_blocks(held, self.rate, overdue, |(block, content)| {
                    tell(lone, Heard::Undated(block, content, leads))
                });
                held.release(self.rate.positions(over).start);
                self.assembler.stations().for_each(|station| tell(station, Heard::Doubted));
                return dropped;
            }
        }
        let mistimed = astray.filter(|_| self.is_date_right == Some(true));
        // Another antenna that tells another time may be right, and needs a time to be drafted by.
        let is_alone = |&lone: &Station| self.assembler.doubted_since(Duration::ZERO).all(|it| it.0 == lone);
        if let Some(lone) = mistimed.filter(is_alone) {
            let held = self.assembler.stream_mut(lone);
            let over = draft_blocks(held, self.rate, overdue, |_| dropped.push(Dropped::Mistimed(lone)));
            held.release(self.rate.positions(over).start);
            self.assembler.stations().for_each(|station| tell(station, Heard::NoTime));
            return dropped;
        }
        let (rate, is_confirmed) = (self.rate, self.assembler.is_confirmed(moment));
        if self.is_confirmed.replace(is_confirmed) != Some(is_confirmed) {
            self.assembler.stations().for_each(|station| tell(station, Heard::Confirmed(is_confirmed)));
        }
        for (station, end) in self.assembler.doubted_since(since) {
            tell(station, Heard::Refused(rate.block(end), self.assembler.evidence(station).1));
        }
        let running = rate.block(running);
        let is_new_block = std::mem::replace(&mut self.running, running) != running;
        for station in Vec::from_iter(self.assembler.stations()) {
            let overdue = self.assembler.overdue_of(station).unwrap_or(overdue);
            let (belief, _) = self.assembler.evidence(station);
            let is_new_belief = self.beliefs.insert(station, belief) != Some(belief);
            if is_new_belief {
                tell(station, Heard::Believed(belief));
            }
            let held = self.assembler.stream_mut(station);
            held.senders.choice().into_iter().for_each(|choice| tell(station, Heard::Chose(choice)));
            let over = draft_blocks(held, rate, overdue, |(block, content)| {
                if mistimed == Some(station) {
                    dropped.push(Dropped::Mistimed(station));
                } else {
                    tell(station, Heard::Draft(block, content));
                }
            });
            if over > rate.block(held.closed()) {
                held.release(rate.positions(over).start);
                if mistimed != Some(station) {
                    tell(station, Heard::Dated(leads));
                }
                tell(station, Heard::Over(over, running.max(over)));
            }
            if mistimed != Some(station) {
                save_undecided(held, rate, moment.now, |block, it| {
                    tell(station, Heard::Undecided(block, it))
                });
            }
            if (is_new_block || is_new_belief)
                && let Some(noted) = self.assembler.to_note(station)
            {
                tell(station, Heard::Route(over, noted));
            }
        }
        dropped
    }
}

/// Returns the first block that is neither whole nor overdue.
///
/// A block that lacks frames is drafted without waiting for them, and so are those after it. Otherwise the owner,
/// which goes on with another listener's, would have to send all of them and not just what is missing.
fn draft_blocks(held: &mut Held, rate: Rate, overdue: u64, mut draft: impl FnMut((Block, Content))) -> Block {
    let mut over = rate.block(overdue.max(held.closed()));
    for (block, stage) in Vec::from_iter(held.sheets.iter().flat_map(|sheets| sheets.blocks())) {
        let (positions, is_drafted) = (rate.positions(block), stage == Stage::Drafted);
        let is_awaited = block >= over && held.ready_from(positions.start) < positions.end;
        if is_awaited || is_drafted && block > over || positions.end <= held.closed() {
            continue;
        }
        let (gaps, is_empty) = gaps_in(held, &positions);
        let is_passed = held.last_end() >= positions.end + rate.bytes(REORDERING);
        over += u64::from(block == over && gaps.is_empty());
        if (block < over || gaps.is_empty() || is_passed && !is_drafted) && !is_empty {
            let content = held.sheets.as_mut().and_then(|sheets| sheets.draft(block, gaps, Stage::Drafted));
            content.into_iter().for_each(|content| draft((block, content)));
        }
    }
    over
}

/// Gives the blocks that cannot be drafted yet, once they are whole or should be, and again whenever they change.
fn save_undecided(held: &mut Held, rate: Rate, now: Duration, mut save: impl FnMut(Block, Option<Content>)) {
    let blocks = held.sheets.iter().flat_map(|sheets| sheets.blocks()).filter(|it| it.1 != Stage::Drafted);
    for (block, stage) in Vec::from_iter(blocks) {
        let ((gaps, is_empty), Some(sheets)) = (gaps_in(held, &rate.positions(block)), &mut held.sheets)
        else {
            return;
        };
        if (stage == Stage::Undecided
            || gaps.is_empty()
            || sheets.open_for(block, now) >= BLOCK_TIME + REORDERING)
            && let Some(content) = sheets.draft(block, gaps, Stage::Undecided)
        {
            save(block, (!is_empty).then_some(content));
        }
    }
}

/// A block's gaps, and whether that is all of it.
fn gaps_in(held: &Held, positions: &Range<u64>) -> (Box<[Range<u32>]>, bool) {
    let (missing, within) = (held.missing(positions.clone()), |position| (position - positions.start) as u32);
    (
        missing.iter().map(|gap| within(gap.start)..within(gap.end)).collect(),
        missing.first() == Some(positions),
    )
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use super::*;

    /// A frame lasts 10 ms, and a block has ten.
    const RATE: Rate = Rate(3200);
    const FRAME: u64 = 64;
    const DUSK: u64 = 180_000_000_000;

    fn span(frames: u64) -> Duration {
        Duration::from_millis(10 * frames)
    }

    /// Three stations send for 10 s, and each frame of the first is `late` by so many. A hole may wait for 0.1 s, and a
    /// silence for 2 s. Returns that station's lost frames, the most frames by which a block was over late, and the reports.
    fn listen(late: impl Fn(u64) -> Option<u64>) -> (Vec<u64>, u64, Vec<Dropped>) {
        let mut listener = Listener::new(RATE, span(200), 1 << 20);
        listener.assembler.set_overtaking(span(10));
        listener.listen_to(&[0, 1, 2], |_, _| {});
        let (first, sender) = (RATE.block(DUSK * FRAME), SocketAddr::from(([10, 0, 0, 1], 1)));
        let (mut drafts, mut over, mut longest, mut dropped) = (BTreeMap::new(), first, 0, vec![]);
        for now in 0..1000 {
            let due =
                (0..=now).filter(|&number| late(number) == Some(now - number)).map(|number| (0, number));
            for (station, number) in due.chain([(1, now), (2, now)]) {
                let samples = (number + 1).to_le_bytes().repeat(8).into();
                let frame = Frame { station, position: (DUSK + number) * FRAME, samples };
                dropped.extend(listener.assembler.hear(frame, sender, span(now + 1)).err());
            }
            let moment = Moment { now: span(now + 1), date: span(DUSK + now + 1) };
            dropped.extend(listener.tick(moment, |station, heard| match (station, heard) {
                (0, Heard::Draft(block, content)) if block >= over => {
                    _ = drafts.insert(block - first, content.digest.gaps)
                }
                (0, Heard::Over(block, _)) => over = block,
                _ => {}
            }));
            if now > 300 {
                longest = longest.max((now + 1).saturating_sub(10 * (over - first + 1)));
            }
        }
        let is_lost = |number: &u64| {
            let offset = (number % 10 * FRAME) as u32;
            drafts.get(&(number / 10)).is_none_or(|gaps| gaps.iter().any(|gap| gap.contains(&offset)))
        };
        ((0..700).filter(is_lost).collect(), longest, dropped)
    }

    #[test]
    fn a_hole_is_over_once_later_frames_have_passed_it() {
        for hole in [409..410, 403..408] {
            let (lost, longest, _) = listen(|number| (!hole.contains(&number)).then_some(0));
            assert!(lost == Vec::from_iter(hole) && longest <= 10, "{lost:?}, {longest}");
        }
    }

    #[test]
    fn an_overtaken_frame_is_kept_within_its_time_and_reported_after_it() {
        for by in 1..=10 {
            assert_eq!(listen(|number| Some(if number == 409 { by } else { 0 })).0, [], "{by}");
        }
        let (lost, _, dropped) = listen(|number| Some(if number == 409 { 30 } else { 0 }));
        assert_eq!((lost, dropped), (vec![409], vec![Dropped::Late(0)]));
    }

    #[test]
    fn a_frame_that_steps_back_to_end_a_block_is_set_aside_and_never_drafted() {
        let mut listener = Listener::new(RATE, span(30), 1 << 20);
        listener.listen_to(&[0, 1, 2], |_, _| {});
        let samples = |number: u64| (number + 1).to_le_bytes().repeat(8);
        let (mut drafted, mut aside) = (vec![], vec![]);
        for now in 0..600 {
            // Each is a station, a stamp and the samples' true time.
            let first = match now {
                ..409 => Some((0, now, now)),
                419.. => Some((0, now - 10, now)),
                _ => None,
            };
            let overtaken = (now == 430).then_some((0, 409, 409));
            for (station, stamp, number) in
                [first, overtaken, Some((1, now, now)), Some((2, now, now))].into_iter().flatten()
            {
                let frame =
                    Frame { station, position: (DUSK + stamp) * FRAME, samples: samples(number).into() };
                _ = listener.assembler.hear(frame, ([10, 0, 0, 1], 1).into(), span(now + 1));
            }
            let moment = Moment { now: span(now + 1), date: span(DUSK + now + 1) };
            listener.tick(moment, |station, heard| match (station, heard) {
                (0, Heard::Draft(_, content)) => drafted.extend_from_slice(&content.samples),
                (0, Heard::SetAside(frame)) => aside.extend_from_slice(&frame.samples),
                _ => {}
            });
        }
        let has = |bytes: &[u8], number| bytes.chunks(FRAME as usize).any(|it| it == samples(number));
        assert!((300..409).all(|it| has(&drafted, it)));
        assert!((419..500).all(|it| has(&aside, it) && !has(&drafted, it)));
    }

    #[test]
    #[should_panic(expected = "they are nowhere")]
    fn frames_of_a_clock_that_is_far_off_are_set_aside() {
        let (mut listener, mut aside) = (Listener::new(RATE, span(30), 1 << 20), [0; 2]);
        listener.listen_to(&[0, 1, 2, 3, 4], |_, _| {});
        for now in 0..1000u64 {
            // After 4 s, the first is 2 s ahead and the second a minute.
            for (station, ahead) in (0..).zip([200, 6000, 0, 0, 0]) {
                let position = (DUSK + now + if now < 400 { 0 } else { ahead }) * FRAME;
                let frame = Frame { station, position, samples: (now + 1).to_le_bytes().repeat(8).into() };
                _ = listener.assembler.hear(frame, ([10, 0, 0, 1], 1).into(), span(now + 1));
            }
            listener.tick(Moment { now: span(now + 1), date: span(DUSK + now + 1) }, |station, heard| {
                if let Heard::SetAside(frame) = heard {
                    aside[usize::from(station)] += frame.samples.len() as u64 / FRAME;
                }
            });
        }
        assert!(aside[0] > 500, "{aside:?}");
        assert!(aside[1] > 500, "they are nowhere");
    }

    #[test]
    fn a_remeasure_does_not_vouch_for_times_that_an_earlier_clock_has_claimed() {
        let (mut listener, mut accepted) = (Listener::new(RATE, span(30), 1 << 20), vec![]);
        listener.listen_to(&[0, 1, 2], |_, _| {});
        for now in 0..1200u64 {
            if now == 1100 {
                listener.assembler.adopt(0, Ruling::Vouched(1));
                listener.assembler.follow(0, crate::assembler::Statement { id: 1, delay: None }, None);
            }
            // It is 4 s ahead, then an hour, and then right, by a slower route.
            let first = match now {
                ..300 => now,
                300..400 => now + 400,
                400..450 => now + 360_000,
                _ => now - 6,
            };
            for (station, stamp) in [(0, first), (1, now), (2, now)] {
                let samples = (now + 1).to_le_bytes().repeat(8).into();
                let frame = Frame { station, position: (DUSK + stamp) * FRAME, samples };
                _ = listener.assembler.hear(frame, ([10, 0, 0, 1], 1).into(), span(now + 1));
            }
            listener.tick(Moment { now: span(now + 1), date: span(DUSK + now + 1) }, |_, heard| {
                if let Heard::Accepted(positions) = heard {
                    accepted.push(positions.start / FRAME - DUSK);
                }
            });
        }
        assert_eq!(accepted, [800]);
    }

    #[test]
    fn the_shortest_frames_have_room_behind_a_hole() {
        let (rate, lateness) = (Rate(6400), span(200));
        let mut listener = Listener::new(rate, lateness, rate.bytes(lateness + span(300)));
        listener.listen_to(&[0], |_, _| {});
        for now in (0..1000u64).filter(|&it| it != 400) {
            let frame = Frame {
                station: 0,
                position: (DUSK + now) * 128,
                samples: now.to_le_bytes().repeat(16).into(),
            };
            assert_eq!(listener.assembler.hear(frame, ([10, 0, 0, 1], 1).into(), span(now + 1)), Ok(()));
            assert_eq!(
                listener.tick(Moment { now: span(now + 1), date: span(DUSK + now + 1) }, |_, _| {}),
                []
            );
        }
    }

    #[test]
    fn a_sender_that_stalls_is_waited_for_as_a_silence() {
        let stalled = |number| if (400..550).contains(&number) { 550 - number } else { 0 };
        assert_eq!(listen(|number| Some(stalled(number))).0, []);
        assert_eq!(listen(|number| (number != 420).then_some(stalled(number))).0, [420]);
        let (lost, longest, _) = listen(|number| (number < 400).then_some(0));
        assert!(lost == Vec::from_iter(400..700) && (190..=210).contains(&longest), "{longest}");
    }
}

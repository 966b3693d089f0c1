mod backlogs;
mod bursts;
mod delays;
mod late;
mod routes;
mod skies;
mod stalls;
mod starved;
mod strays;
mod twins;
mod zeros;

use std::ops::Range;

use super::*;

/// A frame lasts 10 ms. With a shorter one, the steps by which a delay follows its route would round to 0.
const RATE: Rate = Rate(3200);
const FRAME: u64 = 64;
const ZEROS: [u8; FRAME as usize] = [0; _];
const SECOND: i64 = 100;
const HOUR: i64 = 3600 * SECOND;
/// The number of the night's first frame.
const DUSK: i64 = 1_800_000_000 * SECOND;

/// A listener that journals as a capture does.
struct Night {
    assembler: Assembler,
    /// In frames since dusk.
    now: i64,
    date_error: i64,
    origin: Option<u64>,
    journal: BTreeMap<Station, Vec<u8>>,
    dropped: Vec<Dropped>,
}

fn span(frames: i64) -> Duration {
    Duration::from_millis(10 * frames as u64)
}

fn samples(number: i64, port: u16) -> [u8; FRAME as usize] {
    let mut samples = ZEROS;
    samples[..8].copy_from_slice(&(number + 1 + (i64::from(port) << 32)).to_le_bytes());
    samples
}

/// Adds what a capture would to a station's bytes, which begin at `origin`.
fn journal(assembler: &mut Assembler, station: Station, origin: u64, bytes: &mut Vec<u8>) {
    let (overdue, longest) =
        (assembler.overdue_of(station).unwrap_or(0), assembler.rate.bytes(span(1 << 17)));
    let held = assembler.stream_mut(station);
    held.settle(overdue);
    for run in held.runs(origin + bytes.len() as u64..u64::MAX, u64::MAX) {
        assert!(run.positions.end - origin < longest, "the night was stretched");
        bytes.extend(run.samples.concat());
        bytes.resize((run.positions.end - origin) as usize, 0);
    }
    held.release(origin + bytes.len() as u64);
}

impl Night {
    fn new(stations: Station, date_error: i64, has_start: bool) -> Self {
        let assembler = Assembler::new(RATE, 0..stations, Duration::from_millis(300), 1 << 20);
        let (origin, journal) = (has_start.then_some(DUSK as u64 * FRAME), BTreeMap::new());
        Self { assembler, now: 0, date_error, origin, journal, dropped: vec![] }
    }

    fn send(&mut self, station: Station, error: i64, port: u16) {
        let position = (DUSK + self.now + error) as u64 * FRAME;
        let frame = Frame { station, position, samples: samples(self.now, port).to_vec().into() };
        let sender = SocketAddr::from(([10, 0, 0, 1], port));
        self.dropped.extend(self.assembler.hear(frame, sender, span(self.now)).err());
    }

    fn step(&mut self) {
        let moment = Moment { now: span(self.now), date: span(DUSK + self.now + self.date_error) };
        self.now += 1;
        self.dropped.extend(self.assembler.tick(moment));
        self.origin =
            self.origin.or(self.assembler.first().map(|first| first - first % RATE.bytes(span(SECOND))));
        let Some(origin) = self.origin else { return };
        self.assembler.start_at(origin);
        for station in Vec::from_iter(self.assembler.stations()) {
            journal(&mut self.assembler, station, origin, self.journal.entry(station).or_default());
        }
    }

    /// `error` gives each station's clock's error at each frame, or nothing if the frame is lost.
    fn run(&mut self, frames: i64, error: impl Fn(Station, i64) -> Option<i64>) {
        for _ in 0..frames {
            for station in Vec::from_iter(self.assembler.stations()) {
                error(station, self.now).into_iter().for_each(|error| self.send(station, error, 1));
            }
            self.step();
        }
    }

    /// The frames that are gaps, and those that hold anything else but what was sent then from port 1.
    fn flaws(&self, station: Station) -> (Vec<i64>, Vec<i64>) {
        assert_eq!(self.origin, Some(DUSK as u64 * FRAME));
        let frames = || (0..).zip(self.journal[&station].as_chunks().0);
        let gaps = frames().filter(|(_, frame)| **frame == ZEROS).map(|(number, _)| number);
        let wrong = frames().filter(|(number, frame)| ![ZEROS, samples(*number, 1)].contains(frame));
        (gaps.collect(), wrong.map(|(number, _)| number).collect())
    }

    fn assert_lacks(&self, station: Station, gap: Range<i64>) {
        assert_eq!(self.flaws(station), (gap.collect(), vec![]), "station {station}");
        assert_eq!(self.journal[&station].len() as u64, self.now as u64 * FRAME);
    }
}

#[test]
fn a_clock_fault_costs_only_its_own_length() {
    let years = 26 * 365 * 24 * HOUR;
    let faults =
        [(HOUR, 60), (HOUR, 20 * SECOND), (-HOUR, 60), (-years, 9 * SECOND), (SECOND, 60), (-SECOND, 60)];
    for (error, length) in
        faults.into_iter().chain([(5 * SECOND, 4 * SECOND), (40, 20), (20, 10), (5, 1), (-5, 1)])
    {
        for (stations, date_error) in [(1, 0), (1, 99 * HOUR), (4, 0), (4, 99 * HOUR)] {
            let (mut night, fault) = (Night::new(stations, date_error, false), 300..300 + length);
            night.run(30 * SECOND, |_, now| Some(if fault.contains(&now) { error } else { 0 }));
            night.assert_lacks(0, fault);
            assert!(!night.dropped.is_empty(), "an error of {error} went unnoticed");
        }
    }
}

#[test]
fn a_frame_stamped_one_ahead_gives_way_to_the_right_one() {
    let mut night = Night::new(1, 0, true);
    night.run(500, |_, now| Some(i64::from(now == 300)));
    assert_eq!(night.flaws(0).1, []);
    assert!(night.flaws(0).0.len() <= 2);
}

#[test]
fn wrong_times_before_the_night_set_neither_its_start_nor_a_gap() {
    for (error, frames) in [(HOUR, 3), (-DUSK / 2, 3), (HOUR, 150), (-DUSK / 2, 150)] {
        for (date_error, has_start) in [(0, false), (0, true), (99 * HOUR, false), (99 * HOUR, true)] {
            let mut night = Night::new(1, date_error, has_start);
            night.run(frames, |_, _| Some(error));
            night.run(20 * SECOND, |_, _| Some(0));
            let skipped = if has_start { 0 } else { frames / SECOND * SECOND };
            assert_eq!(night.origin, Some((DUSK + skipped) as u64 * FRAME));
            let kept = night.journal[&0].chunks(FRAME as usize).filter(|frame| **frame != ZEROS).count();
            assert_eq!(kept as i64, 20 * SECOND);
        }
    }
}

#[test]
fn one_station_with_a_wrong_clock_costs_the_others_nothing() {
    for error in [HOUR, -HOUR, SECOND, -SECOND] {
        let mut night = Night::new(3, 99 * HOUR, false);
        night.run(20 * SECOND, |station, _| Some(if station == 0 { error } else { 0 }));
        (1..3).for_each(|station| night.assert_lacks(station, 0..0));
        assert!(error < 0 || night.flaws(0).1.is_empty());
    }
}

#[test]
fn a_clock_that_steps_back_among_few_gives_gaps() {
    for (stations, step) in
        [(2, -SECOND), (2, -2 * SECOND), (3, -SECOND), (4, -SECOND), (4, -2 * SECOND), (5, -2 * SECOND)]
    {
        let mut night = Night::new(stations, 0, true);
        night.run(10 * SECOND, |station, now| Some(if station == 0 && now >= 300 { step } else { 0 }));
        let (gaps, wrong) = night.flaws(0);
        assert_eq!((gaps.first(), wrong), (Some(&300), vec![]), "{stations} stations, a step of {step}");
        night.assert_lacks(1, 0..0);
    }
}

#[test]
fn the_clock_coasts_through_silence_and_the_antennas_come_back_in_time() {
    let mut night = Night::new(2, 99 * HOUR, false);
    night.run(40 * SECOND, |_, now| (now < 500).then_some(0));
    assert!((37 * SECOND..38 * SECOND).contains(&(night.journal[&0].len() as i64 / FRAME as i64)));
    night.run(SECOND, |_, _| Some(0));
    night.assert_lacks(1, 500..4000);
    assert_eq!(night.dropped, []);
}

#[test]
fn a_short_replay_and_one_faster_than_the_sky_are_taken() {
    let mut night = Night::new(1, 99 * HOUR, false);
    night.run(4 * SECOND, |_, now| (now < SECOND).then_some(0));
    assert!(
        night.flaws(0).0.iter().all(|&gap| gap >= SECOND) && night.journal[&0].len() >= 100 * FRAME as usize
    );

    let mut night = Night::new(1, 99 * HOUR, false);
    for _ in 0..SECOND {
        (0..20).for_each(|extra| night.send(0, 19 * night.now + extra, 1));
        night.step();
    }
    assert_eq!((night.journal[&0].len(), night.flaws(0).0), (2000 * FRAME as usize, vec![]));
}

#[test]
fn two_senders_of_one_station_are_not_mixed_but_one_may_change_its_port() {
    let mut night = Night::new(1, 0, false);
    for now in 0..500 {
        let ports = if now % 3 == 0 { [2, 1] } else { [1, 2] };
        ports.into_iter().filter(|&port| (now, port) != (400, 1)).for_each(|port| night.send(0, 0, port));
        night.step();
    }
    night.assert_lacks(0, 400..401);
    assert!(matches!(night.dropped[0], Dropped::SecondSender { dropped, .. } if dropped.port() == 2));

    let mut night = Night::new(1, 0, false);
    for now in 0..500 {
        night.send(0, 0, 1 + now / 10);
        night.step();
    }
    assert_eq!(
        (night.flaws(0).0, &night.dropped, night.journal[&0].len()),
        (vec![], &vec![], 500 * FRAME as usize)
    );
}

#[test]
#[should_panic(expected = "the other sender is saved")]
fn of_two_senders_that_begin_together_the_wrong_one_is_not_saved() {
    let mut night = Night::new(1, 0, true);
    for _ in 0..500 {
        [1, 0].into_iter().for_each(|port| night.send(0, 0, port));
        night.step();
    }
    assert!(night.flaws(0).1.is_empty(), "the other sender is saved");
}

#[test]
fn a_late_frame_is_reported_and_a_repeat_is_not() {
    let mut night = Night::new(1, 0, true);
    night.run(200, |_, now| (now != 100).then_some(0));
    night.send(0, -2, 1);
    assert_eq!(night.dropped, []);
    night.send(0, -100, 1);
    assert_eq!(night.dropped, [Dropped::Late(0)]);
}

#[test]
fn only_settled_holes_become_gaps() {
    let mut held = Held::new(1 << 20, 0, None);
    for (position, samples) in [(24, "efgh"), (8, "ABCD"), (12, "abcd"), (14, "over"), (12, "copy")] {
        held.fill(position, samples.into());
    }
    let run = |positions, samples: &[&'static str]| Run {
        positions,
        samples: samples.iter().map(|&samples| samples.into()).collect(),
    };
    assert_eq!(held.missing(10..30), [16..24, 28..30]);
    held.settle(20);
    assert_eq!(held.runs(10..99, 99), [run(10..16, &["CD", "abcd"]), run(16..20, &[])]);
    held.settle(40);
    assert_eq!(held.runs(20..26, 99), [run(20..24, &[]), run(24..26, &["ef"])]);
    held.release(26);
    held.fill(20, "late".into());
    assert_eq!(held.frames_in(0..99).count(), 1);

    held.release(40);
    held.fill(1 << 40, "next".into());
    assert_eq!(held.unsettled(1 << 50, 100), Some(40..1 << 40));
}

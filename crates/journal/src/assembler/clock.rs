//! What time it is for the antennas, which decides when a missing frame is overdue.
//!
//! A gap cannot be taken back, so a jump in the timestamps is believed only once it has lasted as long as it is
//! wide. A clock fault then costs about its own length. The machine's date can confirm what the packets say, but
//! never sets the time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use super::pace::Pace;
use super::{Arrival, Moment, Rate};
use crate::Station;

/// How far a frame may be ahead of its station's earlier ones. It is less than a frame may be late by default,
/// so a wrong time within it makes no gap.
const LEEWAY: Duration = Duration::from_millis(250);
/// Clocks that are no further apart than this agree.
const CLOSE: Duration = Duration::from_millis(100);
/// How far stations may be apart. A wrong clock is mostly wrong by whole seconds.
const SPREAD: Duration = Duration::from_millis(900);
/// A station that has been silent for this long has no say in the time.
const RECENT: Duration = Duration::from_millis(500);
/// When every antenna is silent, the clock stands for this long and then runs on by itself.
const COAST_AFTER: Duration = Duration::from_secs(2);
/// It stands again after this long, so that an array which is off for days fills no disk with gaps.
const COAST_FOR: Duration = Duration::from_secs(3600);
const DATE_WITHIN: Duration = Duration::from_secs(2);
/// A frame that is this far behind is not just late.
pub const FAR_BACK: Duration = Duration::from_secs(3);
/// Late frames with no timely one among them for this long are those of a clock that has stepped.
const STEP_AFTER: Duration = Duration::from_millis(50);
const MOST_RIVALS: usize = 4;

/// The samples for each station that make a timeline believable, if the machine's date agrees with it.
const PROOF_WITH_DATE: Duration = Duration::from_millis(100);
/// The same if it has fallen silent, and there is no other.
const PROOF_IF_ALONE: Duration = Duration::from_millis(700);
/// The same if it is the first, and most stations follow it.
const PROOF_BY_MAJORITY: Duration = Duration::from_secs(2);
/// The same if nothing else speaks for it.
const LONGEST_PROOF: Duration = Duration::from_secs(10);

/// Frames whose times agree with each other and with the time that passed between them.
struct Timeline {
    stations: BTreeMap<Station, Pace>,
    /// [`SPREAD`] in bytes.
    spread: u64,
    first: (u64, Duration),
    heard_at: Duration,
    heard_bytes: u64,
    /// Its frames, until it is believed.
    waiting: VecDeque<Arrival>,
    waiting_bytes: u64,
}

impl Timeline {
    fn new(rate: Rate, arrival: &Arrival) -> Self {
        let first = (arrival.frame.position, arrival.at);
        let (stations, waiting) = Default::default();
        let spread = rate.bytes(SPREAD);
        Self { stations, spread, first, heard_at: arrival.at, heard_bytes: 0, waiting, waiting_bytes: 0 }
    }

    fn admits(&self, rate: Rate, Arrival { frame, at, .. }: &Arrival) -> bool {
        let Some(pace) = self.stations.get(&frame.station) else {
            return self.running(rate, *at).abs_diff(frame.end()) <= self.spread;
        };
        frame.end() + self.spread >= pace.last.0 && frame.position <= pace.ceiling(rate, *at + LEEWAY)
    }

    /// The other stations that are being heard.
    fn others(&self, &Arrival { ref frame, at, .. }: &Arrival) -> impl Iterator<Item = &Pace> {
        let own = frame.station;
        self.stations
            .iter()
            .filter(move |&(&it, pace)| it != own && pace.last.1 + RECENT >= at)
            .map(|it| it.1)
    }

    /// Whether a station that was behind has leapt forward, but no further than another, or to a `date` that does not
    /// set it apart from them all. Its clock has been set right then, or its packets have a quicker route.
    fn has_caught_up(&self, rate: Rate, arrival @ Arrival { frame, at, .. }: &Arrival, date: u64) -> bool {
        let is_dated = frame.end().abs_diff(date) <= rate.bytes(CLOSE);
        let lead = if is_dated { SPREAD } else { CLOSE };
        let foremost = || self.others(arrival).map(|other| other.ceiling(rate, *at + lead)).max();
        self.stations.get(&frame.station).is_some_and(|pace| frame.position > pace.ceiling(rate, *at))
            && foremost().map_or(is_dated, |foremost| frame.position <= foremost)
    }

    /// Whether a station has sent two frames for one time, and has since been behind itself, most others and the
    /// `date`. That shows a step back which is too small to show by its size.
    ///
    /// A clock that is set right on a slow route looks the same, so one that stays within the `lateness` is believed
    /// in the end.
    fn has_slipped(
        &mut self,
        rate: Rate,
        arrival @ Arrival { frame, at, .. }: &Arrival,
        date: u64,
        lateness: Duration,
    ) -> bool {
        let Some(own) = self.stations.get(&frame.station) else { return false };
        let has_lasted = own.stepped_at.is_some_and(|then| then + LONGEST_PROOF <= *at);
        let allowed = rate.bytes(if has_lasted { lateness.max(CLOSE) } else { CLOSE });
        let is_behind_most = || {
            let others = self.others(arrival).count();
            let ahead = self.others(arrival).filter(|it| frame.end() + allowed < it.typical(rate, *at));
            // None may have been heard for a while because the listener was held up.
            2 * ahead.count() > others || others == 0 && own.stepped_at.is_some()
        };
        let has_slipped = frame.end() + rate.bytes(CLOSE) < own.floor(rate, *at)
            && (own.stepped_at.is_some() || own.is_contradicted_by(arrival))
            && is_behind_most()
            && frame.end().abs_diff(date) > allowed;
        let stepped_at = has_slipped.then(|| own.stepped_at.unwrap_or(*at));
        self.stations.entry(frame.station).and_modify(|own| own.stepped_at = stepped_at);
        has_slipped
    }

    fn hear(&mut self, rate: Rate, arrival @ Arrival { frame, at, .. }: &Arrival) {
        self.stations.entry(frame.station).or_insert_with(|| Pace::new(arrival)).hear(rate, arrival);
        self.first.0 = self.first.0.min(frame.position);
        (self.heard_at, self.heard_bytes) = (*at, self.heard_bytes + frame.samples.len() as u64);
    }

    fn heard_since(&self, since: Duration) -> impl Iterator<Item = u64> {
        self.stations.values().filter(move |pace| pace.last.1 >= since).map(|pace| pace.last.0)
    }

    /// The lower quartile of its stations, since running late only delays a gap and running early makes one.
    /// One that is far behind half of them has no say, however few they are: no step ahead of all is admitted, so it
    /// is the one that has stepped.
    fn reading(&self) -> u64 {
        let mut ends: Vec<_> = self.heard_since(self.heard_at.saturating_sub(RECENT)).collect();
        let last = ends.len() - 1;
        let median = *ends.select_nth_unstable(last.div_ceil(2)).1;
        let behind = ends.iter().filter(|&&end| end + self.spread < median).count();
        *ends.select_nth_unstable(behind.max(last / 4)).1
    }

    fn running(&self, rate: Rate, now: Duration) -> u64 {
        self.reading() + rate.bytes(now.saturating_sub(self.heard_at))
    }

    fn proof(&self) -> u64 {
        self.heard_bytes / self.stations.len() as u64
    }
}

/// What the clock makes of a frame.
pub enum Verdict {
    /// It is not ahead of the time. The number says how far off the usual delay it came, in bytes.
    Usable(Arrival, u64),
    /// It waits until its time is believed, if ever.
    Doubted,
}

/// See [`Clock::quicker`].
pub struct Quicker {
    rival: usize,
    station: Station,
    /// Whether it is so near the date that each confirms the other.
    pub is_dated: bool,
}

/// Times are positions in an antenna's stream.
pub struct Clock {
    rate: Rate,
    /// The most bytes of frames that a rival keeps.
    pub memory: u64,
    /// Whether it only drafts, so that other listeners' clocks check it, and a wrong time can be taken back.
    pub is_one_of_many: bool,
    believed: Option<Timeline>,
    rivals: Vec<Timeline>,
    first: Option<u64>,
    reviewed: Moment,
}

impl Clock {
    pub fn new(rate: Rate, memory: u64) -> Self {
        let reviewed = Moment { now: Duration::ZERO, date: Duration::ZERO };
        Self {
            rate,
            memory,
            is_one_of_many: false,
            believed: None,
            rivals: Vec::new(),
            first: None,
            reviewed,
        }
    }

    pub fn hear(&mut self, arrival: Arrival, fills_hole: bool, lateness: Duration) -> Verdict {
        let rate = self.rate;
        let skew = self.skew(&arrival);
        let date = rate.bytes(self.reviewed.date + arrival.at.saturating_sub(self.reviewed.now));
        let has_slipped =
            self.believed.as_mut().is_some_and(|it| it.has_slipped(rate, &arrival, date, lateness));
        // A frame that fills a hole is just late.
        let has_stepped = has_slipped || !fills_hole && self.has_stepped_back(&arrival);
        let admits = |it: &Timeline| it.admits(rate, &arrival) || it.has_caught_up(rate, &arrival, date);
        if let Some(believed) = self.believed.as_mut().filter(|it| !has_stepped && admits(it)) {
            believed.hear(rate, &arrival);
            return Verdict::Usable(arrival, skew);
        }
        let index = self.rivals.iter().position(|rival| rival.admits(rate, &arrival)).unwrap_or_else(|| {
            if self.rivals.len() == MOST_RIVALS {
                let strength =
                    |rival: &Timeline| (rival.heard_at + COAST_AFTER > arrival.at, rival.heard_bytes);
                self.rivals.sort_by_key(strength);
                self.rivals.remove(0);
            }
            self.rivals.push(Timeline::new(rate, &arrival));
            self.rivals.len() - 1
        });
        let rival = &mut self.rivals[index];
        rival.hear(rate, &arrival);
        let behind =
            self.believed.as_ref().map_or(0, |it| it.reading().saturating_sub(arrival.frame.position));
        let ahead = self
            .believed
            .as_ref()
            .map_or(0, |it| it.running(rate, arrival.at).saturating_sub(arrival.frame.position));
        if behind > 0 && !has_stepped && !(self.is_one_of_many && ahead > rate.bytes(FAR_BACK)) {
            return Verdict::Usable(arrival, skew);
        }
        rival.waiting_bytes += arrival.frame.cost();
        rival.waiting.push_back(arrival);
        while self.rivals.iter().map(|rival| rival.waiting_bytes).sum::<u64>() > self.memory {
            let fullest =
                self.rivals.iter_mut().max_by_key(|rival| rival.waiting_bytes).expect("there is one");
            fullest.waiting_bytes -= fullest.waiting.pop_front().map_or(0, |oldest| oldest.frame.cost());
        }
        Verdict::Doubted
    }

    /// Whether a station has gone back over its own frames, and stays behind. A slower route would have left a pause
    /// instead, and late frames come among timely ones.
    fn has_stepped_back(&self, arrival @ Arrival { frame, at, .. }: &Arrival) -> bool {
        let heard_at = |timeline: &Timeline| Some(timeline.stations.get(&frame.station)?.last.1);
        let Some((believed, left_at)) = self.believed.as_ref().and_then(|it| Some((it, heard_at(it)?)))
        else {
            return false;
        };
        let goes_on = |rival: &Timeline| {
            heard_at(rival).is_some_and(|then| then > left_at && then + RECENT > *at)
                && rival.admits(self.rate, arrival)
        };
        left_at + STEP_AFTER <= *at
            && self.rivals.iter().any(goes_on)
            && frame.end() + believed.spread < believed.stations[&frame.station].ceiling(self.rate, *at)
    }

    fn skew(&self, Arrival { frame, at, .. }: &Arrival) -> u64 {
        let pace = self.believed.as_ref().and_then(|believed| believed.stations.get(&frame.station));
        pace.map_or(0, |pace| pace.typical(self.rate, *at).abs_diff(frame.end()))
    }

    /// Changes to a rival that has proved itself, and returns its frames. `reached` is where the journal ends, if
    /// that is known, and `stations` is how many should be heard.
    pub fn review(&mut self, moment: Moment, reached: Option<u64>, stations: usize) -> VecDeque<Arrival> {
        self.reviewed = moment;
        let proved = (0..self.rivals.len()).filter(|&index| self.is_proved(index, moment, reached, stations));
        let best = proved.max_by_key(|&index| self.rivals[index].heard_bytes);
        best.map(|index| self.believe(index)).unwrap_or_default()
    }

    /// Changes from an antenna that is [astray](Clock::astray) to another that is not, since the date is known to be
    /// right. Returns the former, and the frames of the latter.
    pub fn side_with_date(
        &mut self,
        moment: Moment,
        lateness: Duration,
    ) -> Option<(Station, VecDeque<Arrival>)> {
        let lone = self.astray(moment, lateness)?;
        let is_right = |(&station, pace): (&Station, &Pace)| {
            station != lone && pace.last.1 + RECENT >= moment.now && self.fits_date(pace, moment, lateness)
        };
        let index = self.rivals.iter().position(|rival| rival.stations.iter().any(is_right))?;
        Some((lone, self.believe(index)))
    }

    /// The antennas that are ahead of the believed time only since that comes by a slow route, within the `lateness`.
    /// They are not ahead of the date, and have not leapt out of that time.
    pub fn quicker(&self, Moment { now, date }: Moment, lateness: Duration) -> Vec<Quicker> {
        let Some(believed) = self.believed.as_ref().filter(|_| !self.rivals.is_empty()) else {
            return Vec::new();
        };
        let (rate, time) = (self.rate, believed.running(self.rate, now));
        if time < rate.bytes(date.saturating_sub(lateness)) {
            return Vec::new();
        }
        let proved =
            self.rivals.iter().enumerate().filter(|(_, it)| it.proof() >= rate.bytes(PROOF_WITH_DATE));
        let paces = proved.flat_map(|(index, it)| it.stations.iter().map(move |pace| (index, pace)));
        let quicker = |(rival, (&station, pace)): (usize, (&Station, &Pace))| {
            let own = pace.ceiling(rate, now);
            let is_quicker = !believed.stations.contains_key(&station)
                && pace.last.1 + RECENT >= now
                && (time..=rate.bytes(date + LEEWAY)).contains(&own);
            is_quicker.then(|| Quicker {
                rival,
                station,
                is_dated: own + believed.spread / 2 >= rate.bytes(date),
            })
        };
        paces.filter_map(quicker).collect()
    }

    /// Believes some of [those](Clock::quicker) along with the others, and returns their frames.
    pub fn admit(&mut self, quicker: &[Quicker]) -> VecDeque<Arrival> {
        let mut frames = VecDeque::new();
        let Some(believed) = &mut self.believed else { return frames };
        for index in BTreeSet::from_iter(quicker.iter().map(|it| it.rival)).into_iter().rev() {
            let is_admitted = |station| quicker.iter().any(|it| (it.rival, it.station) == (index, station));
            // The rest of it begins anew.
            let rival = self.rivals.remove(index);
            for (station, pace) in rival.stations.into_iter().filter(|it| is_admitted(it.0)) {
                believed.heard_at = believed.heard_at.max(pace.last.1);
                believed.stations.insert(station, pace);
            }
            frames.extend(rival.waiting.into_iter().filter(|it| is_admitted(it.frame.station)));
        }
        frames
    }

    fn believe(&mut self, rival: usize) -> VecDeque<Arrival> {
        let mut timeline = self.rivals.remove(rival);
        let frames = std::mem::take(&mut timeline.waiting);
        self.first.get_or_insert(timeline.first.0);
        self.believed = Some(Timeline { waiting_bytes: 0, ..timeline });
        self.rivals.clear();
        frames
    }

    fn is_proved(
        &self,
        index: usize,
        Moment { now, date }: Moment,
        reached: Option<u64>,
        stations: usize,
    ) -> bool {
        let (rate, rival) = (self.rate, &self.rivals[index]);
        let has = |proof| rival.proof() >= rate.bytes(proof);
        let is_dated = |timeline: &Timeline| {
            timeline.running(rate, now).abs_diff(rate.bytes(date)) <= rate.bytes(DATE_WITHIN)
        };
        let voices = |timeline: &Timeline| timeline.heard_since(now.saturating_sub(RECENT)).count();
        if let Some(believed) = &self.believed {
            if is_dated(rival) && !is_dated(believed) {
                return has(PROOF_WITH_DATE) && voices(rival) > 0 && voices(rival) >= voices(believed);
            }
            let jump = rival.running(rate, now).abs_diff(believed.running(rate, now));
            // Between two times that nothing confirms, the one that was kept for longer is the better guess.
            let outlasts = !is_dated(believed) && has(3 * LONGEST_PROOF) && rival.proof() > believed.proof();
            return voices(rival) > voices(believed) && (rival.proof() >= jump || outlasts);
        }
        if reached.is_some_and(|reached| rival.reading() <= reached) {
            return false;
        }
        let fills_memory = rival.waiting_bytes > self.memory / 2;
        // Gaps wait for a listener that hears only a little, so it must come to draft that.
        let has_waited = self.is_one_of_many && now >= rival.first.1 + RECENT;
        if is_dated(rival) && (has(PROOF_WITH_DATE) || has_waited) || has(LONGEST_PROOF) || fills_memory {
            return true;
        }
        match reached {
            Some(reached) => {
                let (jump, age) = (rival.first.0.saturating_sub(reached), now.saturating_sub(rival.first.1));
                jump <= rate.bytes(age) && (jump <= rate.bytes(LEEWAY) || has(PROOF_WITH_DATE))
            }
            None => {
                let is_all_silent = self.rivals.iter().all(|rival| rival.heard_at + COAST_AFTER <= now);
                has(PROOF_BY_MAJORITY) && 2 * rival.stations.len() > stations
                    || has(PROOF_IF_ALONE) && is_all_silent
            }
        }
    }

    /// Unknown until the antennas have been heard for a moment.
    pub fn time(&self, now: Duration) -> Option<u64> {
        let believed = self.believed.as_ref()?;
        Some(believed.running(self.rate, now.saturating_sub(COAST_AFTER).min(believed.heard_at + COAST_FOR)))
    }

    pub fn is_confirmed(&self, Moment { now, date }: Moment) -> bool {
        self.believed.as_ref().is_some_and(|believed| {
            let is_dated =
                believed.running(self.rate, now).abs_diff(self.rate.bytes(date)) <= believed.spread / 2;
            believed.heard_since(now.saturating_sub(RECENT)).count() + usize::from(is_dated) >= 2
        })
    }

    /// Whether an antenna and the date can both be right. Its quickest frames count, since the last may have been held up.
    fn fits_date(&self, pace: &Pace, Moment { now, date }: Moment, lateness: Duration) -> bool {
        let allowed =
            self.rate.bytes(date.saturating_sub(SPREAD.max(lateness)))..self.rate.bytes(date + SPREAD);
        allowed.contains(&pace.ceiling(self.rate, now))
    }

    /// The antenna whose time alone is believed, if that does not fit the date.
    pub fn astray(&self, moment: Moment, lateness: Duration) -> Option<Station> {
        let stations = &self.believed.as_ref()?.stations;
        let (&station, pace) = stations.first_key_value().filter(|_| stations.len() == 1)?;
        (!self.fits_date(pace, moment, lateness)).then_some(station)
    }

    pub fn stands(&self, now: Duration) -> bool {
        self.believed.as_ref().is_some_and(|believed| now > believed.heard_at + COAST_AFTER + COAST_FOR)
    }

    pub fn doubted_since(&self, since: Duration) -> impl Iterator<Item = (Station, u64)> {
        let paces = self.rivals.iter().flat_map(|rival| &rival.stations);
        paces.filter(move |(_, pace)| pace.last.1 >= since).map(|(&station, pace)| (station, pace.last.0))
    }

    /// The earliest frame of the time that was first believed.
    pub fn first(&self) -> Option<u64> {
        self.first
    }
}

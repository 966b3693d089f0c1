//! What time it is for the antennas, which decides when a missing frame is overdue.
//!
//! A gap cannot be taken back, so a jump in the timestamps is believed only once it has lasted as long as it is
//! wide. A clock fault then costs about its own length. The machine's date can confirm what the packets say, but
//! never sets the time.
//!
//! Until the packets' time is believed, a listener makes no gap and chooses no start, and their frames wait
//! in memory.
//!
//! | the packets' time | is believed after |
//! | --- | --- |
//! | is within 2 s of this machine's date | 0.1 s of samples, or on a worker 0.5 s |
//! | is the first that a capture hears, and the job has a start | as long as it is beyond the journal's end, and at most 10 s |
//! | is the first heard, otherwise | 2 s if most stations follow it, or else 10 s. A short burst that nothing follows needs 0.7 s |
//! | has jumped, for most stations | as long as the jump is wide |
//!
//! A worker that hears only one antenna, which is over 0.9 s off its date, asks other antennas' listeners. If
//! most of those antennas are nearer the date, that antenna is a gap. Its frames wait in memory for the
//! answer, and those that don't fit are a gap too.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use super::pace::Pace;
use super::route::{Belief, Delay, Judged, Objection, Route, Ruling, Terms, align};
use super::strays::Limits;
use super::{Arrival, Frame, JITTER, Moment, Rate, set_aside};
use crate::Station;

/// How far a frame may be ahead of its station's earlier ones. It is less than a frame may be late by default,
/// so a wrong time within it makes no gap.
const LEEWAY: Duration = Duration::from_millis(250);
/// How far stations may be apart. A wrong clock is mostly wrong by whole seconds.
const SPREAD: Duration = Duration::from_millis(900);
/// A station that has been silent for this long has no say in the time.
pub const RECENT: Duration = Duration::from_millis(500);
/// When every antenna is silent, the clock stands for this long and then runs on by itself.
const COAST_AFTER: Duration = Duration::from_secs(2);
/// It stands again after this long, so that an array which is off for days fills no disk with gaps.
const COAST_FOR: Duration = Duration::from_secs(3600);
const DATE_WITHIN: Duration = Duration::from_secs(2);
/// A frame that is this far behind is not just late.
pub const FAR_BACK: Duration = Duration::from_secs(3);
const MOST_RIVALS: usize = 4;

/// The samples for each station that make a timeline believable, if the machine's date agrees with it.
const PROOF_WITH_DATE: Duration = Duration::from_millis(100);
/// The same if it has fallen silent, and there is no other.
const PROOF_IF_ALONE: Duration = Duration::from_millis(700);
/// The same if it is the first, and most stations follow it.
const PROOF_BY_MAJORITY: Duration = Duration::from_secs(2);
/// The same if nothing else speaks for it.
const LONGEST_PROOF: Duration = Duration::from_secs(10);

/// How long a frame waits to be judged.
fn patience(lateness: Duration) -> Duration {
    lateness + RECENT
}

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

    fn admits(&self, rate: Rate, Arrival { frame, at, lead, .. }: &Arrival) -> bool {
        let Some(pace) = self.stations.get(&frame.station) else {
            return self.running(rate, *at).abs_diff(frame.end()) <= self.spread;
        };
        frame.end() + self.spread >= pace.last.0
            && lead - frame.samples.len() as i64 <= pace.quickest + rate.signed(LEEWAY)
    }

    /// Returns whether any station is left.
    fn forget(&mut self, station: Station) -> bool {
        if self.stations.contains_key(&station) {
            self.heard_bytes -= self.proof();
            self.stations.remove(&station);
            self.heard_at = self.stations.values().map(|pace| pace.last.1).max().unwrap_or_default();
            self.waiting.retain(|it| it.frame.station != station);
            self.waiting_bytes = self.waiting.iter().map(|it| it.frame.cost()).sum();
        }
        !self.stations.is_empty()
    }

    fn hear(&mut self, arrival @ Arrival { frame, at, .. }: &Arrival) {
        self.stations.entry(frame.station).or_insert_with(|| Pace::new(arrival)).hear(arrival);
        self.first.0 = self.first.0.min(frame.position);
        (self.heard_at, self.heard_bytes) =
            (self.heard_at.max(*at), self.heard_bytes + frame.samples.len() as u64);
    }

    fn heard_since(&self, since: Duration) -> impl Iterator<Item = u64> {
        self.stations.values().filter(move |pace| pace.last.1 >= since).map(|pace| pace.last.0)
    }

    /// The stations that have a say in its time.
    fn voices(&self) -> impl Iterator<Item = (&Station, &Pace)> {
        self.stations.iter().filter(|(_, pace)| pace.last.1 + RECENT >= self.heard_at)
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

/// Times are positions in an antenna's stream.
pub struct Clock {
    rate: Rate,
    /// The most bytes of frames that rivals keep.
    memory: u64,
    pub lateness: Duration,
    /// A frame that its station's later ones have overtaken may be only this late, if that is less.
    pub overtaking: Duration,
    /// Whether it only drafts, so that other listeners' clocks check it, and a wrong time can be taken back.
    pub is_one_of_many: bool,
    believed: Option<Timeline>,
    rivals: Vec<Timeline>,
    pub routes: BTreeMap<Station, Route>,
    /// Those of the believed time.
    terms: Option<Terms>,
    pub judged: Judged,
    /// Frames below this position were due at the last review, and none of them waited on after it.
    pub overdue: Option<u64>,
    first: Option<u64>,
    reviewed: Moment,
}

impl Clock {
    pub fn new(rate: Rate, lateness: Duration) -> Self {
        let reviewed = Moment { now: Duration::ZERO, date: Duration::ZERO };
        Self {
            rate,
            memory: 0,
            lateness,
            overtaking: Duration::MAX,
            routes: BTreeMap::new(),
            terms: None,
            judged: Judged::new(rate),
            overdue: None,
            is_one_of_many: false,
            believed: None,
            rivals: Vec::new(),
            first: None,
            reviewed,
        }
    }

    /// Changes the stations, each of which may have `memory` bytes in doubt.
    pub fn listen_to(&mut self, stations: impl Iterator<Item = Station>, memory: u64) {
        self.routes = stations.map(|it| (it, self.routes.remove(&it).unwrap_or_default())).collect();
        self.memory = memory * self.routes.len() as u64;
        self.judged.sky.set_memory(self.memory / 4);
    }

    /// Adds to what is [judged](Clock::judged). If this frame is in doubt, it returns by how many bytes it is late.
    pub fn hear(&mut self, arrival: Arrival) -> Option<i64> {
        let (station, sender, before) = (arrival.frame.station, arrival.sender, self.judged.kept.len());
        let Some(terms) = &self.terms else {
            self.hear_rival(arrival);
            return None;
        };
        let route = self.routes.get_mut(&station)?;
        let had_run = route.has_run_of(sender);
        let waiting = route.hear(arrival, terms, &mut self.judged);
        let offset = route.doubts(terms).find(|it| waiting.is_some() && it.0 == sender).map(|it| it.2);
        match waiting {
            Some(arrival) => {
                // The time was taken from a few frames, perhaps in a burst or a stall. So it follows those that go on from them.
                let is_first = route.sender().is_none() && route.is_open();
                let goes_on = |it: &&mut Timeline| {
                    let ahead =
                        it.stations.get(&station).is_some_and(|pace| pace.last.0 < arrival.frame.end());
                    is_first && ahead && it.admits(self.rate, &arrival)
                };
                self.believed.as_mut().filter(goes_on).into_iter().for_each(|it| it.hear(&arrival));
                self.hear_rival(arrival);
            }
            None if had_run => self.rivals.retain_mut(|rival| rival.forget(station)),
            None => {}
        }
        self.advance(before);
        offset
    }

    /// Whether another frame of its station has come for its time.
    pub fn has_other(&self, arrival @ Arrival { frame, .. }: &Arrival) -> bool {
        let is_other = |Arrival { frame: it, .. }: &Arrival| {
            (it.station, it.position) == (frame.station, frame.position) && it.samples != frame.samples
        };
        match self.terms {
            Some(_) => self.routes.get(&frame.station).is_some_and(|it| it.has_other(arrival)),
            None => self.rivals.iter().flat_map(|it| &it.waiting).any(is_other),
        }
    }

    /// Adds the frames that have waited `since` then, and have not been added before.
    pub fn set_aside(&mut self, since: Duration, aside: &mut Vec<Frame>) {
        self.routes.values_mut().for_each(|it| set_aside(it.waiting_mut(), since, aside));
        // Otherwise the routes have the same frames.
        for rival in self.rivals.iter_mut().filter(|_| self.believed.is_none()) {
            set_aside(rival.waiting.iter_mut(), since, aside);
        }
    }

    pub fn limits(&self) -> Limits {
        let [jitter, lateness, reach] =
            [JITTER, self.lateness, self.lateness.max(FAR_BACK)].map(|it| self.rate.bytes(it));
        Limits { jitter, lateness, reach }
    }

    /// Tells the time by the frames that were kept, from this one on.
    fn advance(&mut self, from: usize) {
        let Some(believed) = &mut self.believed else { return };
        for arrival @ Arrival { frame, .. } in &self.judged.kept[from..] {
            if believed.stations.get(&frame.station).is_none_or(|pace| pace.last.0 < frame.end()) {
                believed.hear(arrival);
            }
        }
    }

    /// [Settles](Route::settle) every route. What one keeps moves the time on, and may make another's frames overdue.
    fn settle(&mut self) {
        let (now, was_overdue) = (self.reviewed.now, self.overdue.unwrap_or(0));
        while let Some((terms, time)) = self.terms.as_ref().zip(self.time(now)) {
            let (before, overdue) = (self.judged.kept.len(), time.saturating_sub(terms.lateness));
            self.overdue = Some(overdue);
            align(&mut self.routes, terms);
            // Where all have lost packets at once, those whose delay is the same become the others' partners.
            let mut routes = Vec::from_iter(self.routes.values_mut());
            routes.sort_by_cached_key(|it| !it.has_plain_loss(terms));
            routes.into_iter().for_each(|it| it.settle(now, overdue, terms, &mut self.judged));
            if self.judged.kept.len() == before {
                self.routes.values_mut().for_each(|it| it.await_backlog(now, was_overdue, terms));
                break;
            }
            for Arrival { frame, .. } in &self.judged.kept[before..] {
                self.rivals.retain_mut(|rival| rival.forget(frame.station));
            }
            self.advance(before);
        }
    }

    /// How late a frame may be that later ones have overtaken.
    pub fn wait_for_holes(&self) -> Duration {
        self.overtaking.min(self.lateness)
    }

    /// A station's frames below this position are overdue. A hole need not be waited for as long as a silence.
    pub fn overdue_of(&self, station: Station) -> Option<u64> {
        let (overdue, wait) = (self.overdue?, self.rate.bytes(self.wait_for_holes()));
        let passed = self.routes.get(&station).map_or(0, |route| route.passed(wait));
        Some(passed.clamp(overdue, overdue + self.rate.bytes(self.lateness) - wait))
    }

    /// Measures a station's delay again, if a sender that is not the antenna has had a part in it.
    pub fn disown(&mut self, station: Station, sender: SocketAddr) {
        if let Some(route) = self.routes.get_mut(&station).filter(|it| it.sender() == Some(sender)) {
            *route = Route::default();
        }
    }

    /// Judges a station by a new route, and doubts the frames that waited.
    pub fn replace(&mut self, station: Station, route: Route) {
        let old = self.routes.insert(station, route);
        self.judged.doubted.extend(old.into_iter().flat_map(|mut it| it.restart()));
        // Its pace was counted with the old delay.
        self.believed.iter_mut().filter(|it| it.stations.len() > 1).for_each(|it| _ = it.forget(station));
    }

    pub fn after(&self, station: Station, ruling: Ruling) -> Option<Route> {
        self.routes.get(&station)?.after(ruling, self.terms.as_ref()?)
    }

    pub fn evidence(&self, station: Station) -> (Option<Belief>, Objection) {
        let route = self.routes.get(&station).zip(self.terms.as_ref());
        route.map(|(it, terms)| (it.belief(), it.objection(terms))).unwrap_or_default()
    }

    fn hear_rival(&mut self, arrival: Arrival) {
        let rate = self.rate;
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
        rival.hear(&arrival);
        rival.waiting_bytes += arrival.frame.cost();
        rival.waiting.push_back(arrival);
        while self.rivals.iter().map(|rival| rival.waiting_bytes).sum::<u64>() > self.memory {
            let fullest =
                self.rivals.iter_mut().max_by_key(|rival| rival.waiting_bytes).expect("there is one");
            fullest.waiting_bytes -= fullest.waiting.pop_front().map_or(0, |oldest| oldest.frame.cost());
        }
    }

    /// How far off its station's usual delay a frame came, in bytes.
    pub fn skew(&self, Arrival { frame, lead, .. }: &Arrival) -> u64 {
        let pace = self.believed.as_ref().and_then(|believed| believed.stations.get(&frame.station));
        pace.map_or(0, |pace| pace.typical.abs_diff(*lead))
    }

    /// The lead of a frame that has the machine's date.
    fn date(&self) -> i64 {
        self.rate.signed(self.reviewed.date) - self.rate.signed(self.reviewed.now)
    }

    /// The leads with which both an antenna and the date can be right.
    fn dated(&self) -> Range<i64> {
        self.date() - self.rate.signed(SPREAD.max(self.lateness))..self.date() + self.rate.signed(SPREAD)
    }

    /// The lead of a frame with no delay.
    fn time_of(&self, timeline: &Timeline) -> i64 {
        self.median(timeline, |_, pace| pace.quickest)
    }

    /// That of the stations' leads, without their delays. The date decides between two middles.
    fn median(&self, timeline: &Timeline, lead: impl Fn(Station, &Pace) -> i64) -> i64 {
        let delay = |station| self.delay(station).map_or(0, |it| it.latest);
        let mut all =
            Vec::from_iter(timeline.voices().map(|(&station, pace)| lead(station, pace) + delay(station)));
        all.sort_unstable();
        std::cmp::min_by_key(all[(all.len() - 1) / 2], all[all.len() / 2], |it| it.abs_diff(self.date()))
    }

    fn delay(&self, station: Station) -> Option<Delay> {
        self.routes.get(&station)?.delay
    }

    /// What a station's delay will come to, if all routes stay as they are. A delay follows a slower route by only a
    /// 64th of the time that passes, and a listener's next life has nothing else to go by.
    pub fn lasting_delay(&self, station: Station) -> Option<Delay> {
        let (delay, tremor) = (self.delay(station)?, (self.rate.signed(JITTER) / 4).max(1));
        let lead = |station, pace: &Pace| {
            let timely = self.routes.get(&station).and_then(|it| it.slowing_lead.or(it.timely_lead));
            timely.map_or(pace.quickest, |it| it.min(pace.quickest))
        };
        let lasting = self.believed.as_ref().and_then(|believed| {
            let pace = believed.stations.get(&station)?;
            let is_slower = pace.quickest - lead(station, pace) > tremor;
            let time = self.median(believed, lead);
            (is_slower || self.time_of(believed) - time > tremor).then(|| time - lead(station, pace))
        });
        // Each new value is written to a disk.
        Some(lasting.map_or(delay, |it| Delay { latest: it / tremor * tremor, ..delay }))
    }

    fn terms_of(&self, timeline: &Timeline) -> Terms {
        let (rate, time, dated) = (self.rate, self.time_of(timeline), self.dated());
        let (lateness, near) = (rate.signed(self.lateness), rate.signed(self.lateness.min(SPREAD)));
        // No route explains why one of two antennas that are far apart is ahead of a date which the other has.
        let is_ahead = (dated.end..dated.end + lateness).contains(&time);
        let quickest =
            if dated.contains(&time) { (dated.end - time).clamp(near, lateness) } else { lateness };
        let mut leads = Vec::from_iter(timeline.voices().map(|(_, pace)| pace.quickest));
        leads.sort_unstable();
        Terms {
            rate,
            time,
            date: self.date(),
            voices: leads.len(),
            peers: [leads[leads.len() / 2], leads[leads.len() - 1]],
            lag: (time - self.median(timeline, |_, pace| pace.latest)).max(0),
            heard_at: timeline.heard_at,
            first: time - if is_ahead { near } else { lateness }..=time + quickest,
            measured_over: rate.bytes(RECENT),
            jitter: rate.signed(JITTER),
            lateness: rate.bytes(self.lateness),
            reach: self.limits().reach,
            patience: patience(self.lateness),
            memory: self.memory / self.routes.len().max(1) as u64,
        }
    }

    /// Changes to a rival that has proved itself, and returns whether there was one. `reached` is where the journal
    /// ends, if that is known.
    pub fn review(&mut self, moment: Moment, reached: Option<u64>) -> bool {
        let since = std::mem::replace(&mut self.reviewed, moment).now;
        let stations = self.routes.iter().map(|(&station, route)| (station, route.is_broken_off()));
        self.judged.sky.review(moment.now, patience(self.lateness), stations);
        let proved = (0..self.rivals.len()).filter(|&index| self.is_proved(index, moment, reached));
        let best = proved.max_by_key(|&index| self.rivals[index].heard_bytes);
        best.into_iter().for_each(|index| self.believe(index));
        self.terms = self.believed.as_ref().map(|it| self.terms_of(it));
        if let Some(terms) = self.terms.as_ref().filter(|_| !self.is_stale()) {
            self.routes.values_mut().for_each(|it| it.review(since, terms));
        }
        self.settle();
        best.is_some()
    }

    /// Whether a station tells the time by old frames, since its newer ones wait. While senders catch up, any other
    /// would then seem to have found a quicker route, and be held to that for good.
    fn is_stale(&self) -> bool {
        let Some(believed) = &self.believed else { return false };
        believed.voices().any(|(station, _)| self.routes.get(station).is_some_and(Route::is_broken_off))
    }

    /// Changes from an antenna that is [astray](Clock::astray) to another that is not, since the date is known to be
    /// right. Returns the former.
    pub fn side_with_date(&mut self) -> Option<Station> {
        let lone = self.astray()?;
        let is_right = |(&station, pace): (&Station, &Pace)| {
            station != lone && pace.last.1 + RECENT >= self.reviewed.now && self.fits_date(pace)
        };
        self.believe(self.rivals.iter().position(|rival| rival.stations.iter().any(is_right))?);
        Some(lone)
    }

    /// Gives the stations whose frames have gone on unbroken their delays by a rival's time, if the others have only moved
    /// within the lateness, as a starved sender's do.
    fn carry_over(&mut self, rival: usize) {
        let (Some(believed), rival) = (&self.believed, &self.rivals[rival]) else { return };
        let shift = self.time_of(rival) - self.time_of(believed);
        let have_moved = rival.stations.keys().all(|it| believed.stations.contains_key(it));
        if !have_moved || shift.abs() > self.rate.signed(self.lateness) {
            return;
        }
        for (station, _) in
            believed.stations.iter().filter(|(_, pace)| pace.last.1 + RECENT >= rival.heard_at)
        {
            let route = self.routes.get_mut(station).filter(|it| !it.is_broken_off());
            route.into_iter().for_each(|it| it.shift(shift));
        }
    }

    /// Judges all frames that wait by a rival's time.
    fn believe(&mut self, rival: usize) {
        self.carry_over(rival);
        self.judged.sky.forget();
        let mut frames =
            Vec::from_iter(self.rivals.iter_mut().flat_map(|it| std::mem::take(&mut it.waiting)));
        frames.extend(self.routes.values_mut().flat_map(Route::restart));
        frames.sort_by_key(|it| it.at);
        let mut timeline = std::mem::take(&mut self.rivals).swap_remove(rival);
        timeline.stations.values_mut().for_each(|pace| pace.typical = pace.quickest);
        self.first.get_or_insert(timeline.first.0);
        self.terms = Some(self.terms_of(&timeline));
        self.believed = Some(Timeline { waiting_bytes: 0, ..timeline });
        frames.into_iter().for_each(|it| _ = self.hear(it));
        self.settle();
    }

    fn is_proved(&self, index: usize, Moment { now, date }: Moment, reached: Option<u64>) -> bool {
        let (rate, rival) = (self.rate, &self.rivals[index]);
        let has = |proof| rival.proof() >= rate.bytes(proof);
        let is_dated = |timeline: &Timeline| {
            timeline.running(rate, now).abs_diff(rate.bytes(date)) <= rate.bytes(DATE_WITHIN)
        };
        if let Some(believed) = &self.believed {
            // A station stays with the believed time until its frames have shown another.
            let is_open = |station| self.routes.get(station).is_some_and(Route::is_open);
            let is_refuted = |station| self.routes.get(station).is_some_and(Route::is_refuted);
            let is_heard = |pace: &Pace| pace.last.1 + RECENT >= now;
            let voices =
                rival.stations.iter().filter(|(station, pace)| is_heard(pace) && !is_open(*station)).count();
            let loyal = believed
                .stations
                .iter()
                .filter(|(station, pace)| pace.last.1 + RECENT >= rival.heard_at || is_open(*station))
                .count();
            // Its last frames may be a backlog's.
            let has_date =
                is_dated(believed) || self.time_of(believed).abs_diff(self.date()) <= rate.bytes(DATE_WITHIN);
            if is_dated(rival) && !has_date {
                return has(PROOF_WITH_DATE) && voices > 0 && voices >= loyal;
            }
            let jump = rival.running(rate, now).abs_diff(believed.running(rate, now));
            // Between two times that nothing confirms, the one that was kept for longer is the better guess.
            let outlasts = !has_date && has(3 * LONGEST_PROOF) && rival.proof() > believed.proof();
            // One antenna alone cannot take the time further from a date that agreed with it.
            let (time, other) = (self.time_of(believed), self.time_of(rival));
            let is_nearer = time.abs_diff(self.date()) < other.abs_diff(self.date());
            // Nor can it take the time only a part of the way back to where it was.
            let falls_short = |(station, pace): (&Station, &Pace)| {
                let route = self.routes.get(station).zip(self.terms.as_ref());
                route.is_some_and(|(it, terms)| it.falls_short(pace.quickest, terms))
            };
            let is_astray = is_nearer || rival.stations.iter().all(falls_short);
            let of_date = usize::from(has_date && is_astray && !self.stands(rival.first.1));
            // Stations that have outvoted it don't take that back by falling silent.
            let is_against = |(station, pace): &(&Station, &Pace)| {
                pace.last.1 >= rival.first.1 + RECENT
                    && !rival.stations.contains_key(station)
                    && !self.stands(now)
            };
            // A lost fringe shows that two clocks differ, but not which is right.
            let is_contradicted =
                loyal > 0 && (is_nearer || !has_date) && rival.stations.keys().any(is_refuted);
            return time.abs_diff(other) > rate.bytes(JITTER)
                && !is_contradicted
                && voices > loyal.max(of_date)
                && voices >= believed.stations.iter().filter(is_against).count() + of_date
                && (rival.proof() >= jump || outlasts);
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
                has(PROOF_BY_MAJORITY) && 2 * rival.stations.len() > self.routes.len()
                    || has(PROOF_IF_ALONE) && is_all_silent
            }
        }
    }

    pub fn running(&self, now: Duration) -> Option<u64> {
        Some(self.believed.as_ref()?.running(self.rate, now))
    }

    /// Unknown until the antennas have been heard for a moment. Frames that came after the last review may be unread.
    pub fn time(&self, now: Duration) -> Option<u64> {
        let now = now.min(self.reviewed.now).saturating_sub(COAST_AFTER);
        self.running(now.min(self.believed.as_ref()?.heard_at + COAST_FOR))
    }

    pub fn is_confirmed(&self, Moment { now, date }: Moment) -> bool {
        self.believed.as_ref().is_some_and(|believed| {
            let is_dated =
                believed.running(self.rate, now).abs_diff(self.rate.bytes(date)) <= believed.spread / 2;
            believed.heard_since(now.saturating_sub(RECENT)).count() + usize::from(is_dated) >= 2
        })
    }

    /// Whether an antenna and the date can both be right. Its last frame may have been held up.
    fn fits_date(&self, pace: &Pace) -> bool {
        self.dated().start <= pace.quickest && pace.typical < self.dated().end
    }

    /// The antenna whose time alone is believed, if that does not fit the date.
    pub fn astray(&self) -> Option<Station> {
        let stations = &self.believed.as_ref()?.stations;
        let (&station, pace) = stations.first_key_value().filter(|_| stations.len() == 1)?;
        (!self.fits_date(pace)).then_some(station)
    }

    pub fn stands(&self, now: Duration) -> bool {
        self.believed.as_ref().is_some_and(|believed| now > believed.heard_at + COAST_AFTER + COAST_FOR)
    }

    pub fn doubted_since(&self, since: Duration) -> impl Iterator<Item = (Station, u64)> {
        let rivals = self.rivals.iter().filter(|_| self.believed.is_none()).flat_map(|rival| &rival.stations);
        let runs = self.terms.iter().flat_map(|terms| {
            self.routes.iter().flat_map(move |(station, it)| it.doubts(terms).map(move |it| (station, it.1)))
        });
        let paces = rivals.chain(runs).filter(move |(_, pace)| pace.last.1 >= since);
        paces.map(|(&station, pace)| (station, pace.last.0))
    }

    /// The earliest frame of the time that was first believed.
    pub fn first(&self) -> Option<u64> {
        self.first
    }
}

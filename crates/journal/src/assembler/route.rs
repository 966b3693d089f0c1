//! Which of one station's frames have the right time.
//!
//! An arrival shows only the clock's error less the route's delay. But a clock that steps breaks the sequence of
//! timestamps, and a route that changes does not. So frames are kept while they follow each other, and after a break
//! only once they come when they are due, and a [`Trial`] has shown that the quickest of them does.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Arrival;
use super::pace::Pace;
use super::senders::MOST_SENDERS;
use super::trial::Trial;

/// Samples are noise, so this many bytes tell a repeat from another frame for the same time.
const TELLING_BYTES: usize = 64;

/// How far a station's frames are behind the antennas' time when they come, in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delay {
    /// The least that its own route has given it.
    pub least: i64,
    pub latest: i64,
}

impl Delay {
    pub fn steady(bytes: i64) -> Self {
        Self { least: bytes, latest: bytes }
    }
}

/// What all routes are judged by. Numbers are bytes, or [leads](Arrival::lead).
pub struct Terms {
    /// The lead of a frame with no delay.
    pub time: i64,
    /// How much later than that the stations' last frames came.
    pub lag: i64,
    /// The leads at which a station may first be heard.
    pub first: RangeInclusive<i64>,
    /// A delay is measured over this many samples, since the first frames may have been held up.
    pub measured_over: u64,
    /// Delays differ by this much for no reason.
    pub jitter: i64,
    /// A frame that is further behind its station's last is neither late nor a repeat.
    pub reach: u64,
    /// How long a frame waits for its run to be kept.
    pub patience: Duration,
    /// What a station's waiting frames may cost.
    pub memory: u64,
}

impl Terms {
    /// A hole that is shorter than the jitter is no break.
    fn is_break(&self, before: Option<Pace>, position: u64) -> bool {
        before.is_none_or(|it| it.last.0 + (self.jitter as u64) < position)
    }
}

/// The frames that have been judged.
#[derive(Default)]
pub struct Judged {
    pub kept: Vec<Arrival>,
    pub doubted: Vec<Arrival>,
    /// Copies of those that have begun to wait, and may tell another time.
    pub waiting: Vec<Arrival>,
}

/// Why frames may be late after a break.
#[derive(Clone, Copy)]
struct Excuse {
    /// What holds the others up may hold them up too.
    lag: i64,
    /// The lead to which their station had fallen before it.
    lead: Option<i64>,
}

/// One sender's frames since a break.
struct Run {
    pace: Pace,
    /// By position.
    waiting: BTreeMap<u64, Arrival>,
    cost: u64,
    /// Whether it has gone back over frames that were kept.
    has_stepped: bool,
    /// Whether some of it has waited in vain.
    has_lasted: bool,
    /// Whether no later frame has been kept.
    is_latest: bool,
}

impl Run {
    fn new(arrival: &Arrival) -> Self {
        let (pace, waiting) = (Pace::new(arrival), BTreeMap::new());
        Self { pace, waiting, cost: 0, has_stepped: false, has_lasted: false, is_latest: true }
    }

    fn start(&self) -> u64 {
        self.waiting.first_key_value().map_or(self.pace.last.0, |(&position, _)| position)
    }

    /// Whether delays and losses on the way explain it.
    fn is_sound(&self) -> bool {
        !self.has_stepped && !self.has_lasted
    }

    /// Whether it has the same samples for a frame's time, if it has any.
    fn agrees_with(&self, Arrival { frame, .. }: &Arrival) -> Option<bool> {
        Some(self.waiting.get(&frame.position)?.frame.samples == frame.samples)
    }

    fn is_ended_by(&self, arrival: &Arrival, terms: &Terms) -> bool {
        let (end, at) = self.pace.last;
        arrival.frame.position != end && at + terms.patience < arrival.at
            || self.agrees_with(arrival) == Some(false)
    }

    fn add(&mut self, arrival: Arrival) {
        self.pace.hear(&arrival);
        (self.is_latest, self.cost) = (true, self.cost + arrival.frame.cost());
        self.cost -= self.waiting.insert(arrival.frame.position, arrival).map_or(0, |it| it.frame.cost());
    }

    /// Doubts its first frames, for as long as they are too many or too old.
    fn shed(&mut self, room: u64, since: Duration, judged: &mut Judged) {
        while let Some(first) =
            self.waiting.first_entry().filter(|it| self.cost > room || it.get().at < since)
        {
            (self.has_lasted, self.cost) = (true, self.cost - first.get().frame.cost());
            judged.doubted.push(first.remove());
        }
    }

    fn doubt(self, judged: &mut Judged) {
        judged.doubted.extend(self.waiting.into_values());
    }

    /// The frames that a right one at this position vouches for. A break may be where a wrong clock was set right.
    fn vouched_by(
        mut self,
        mut position: u64,
        terms: &Terms,
        judged: &mut Judged,
    ) -> impl Iterator<Item = Arrival> + use<> {
        for (&start, it) in self.waiting.range(..position).rev() {
            if !self.is_sound() && it.frame.end() + (terms.jitter as u64) < position {
                break;
            }
            position = start;
        }
        let vouched = self.waiting.split_off(&position);
        self.doubt(judged);
        vouched.into_values()
    }
}

fn checksum(Arrival { frame, .. }: &Arrival) -> u32 {
    crc32fast::hash(&frame.samples[..frame.samples.len().min(TELLING_BYTES)])
}

#[derive(Default)]
pub struct Route {
    /// Unknown until it is stated, recalled or measured.
    pub delay: Option<Delay>,
    /// How many more samples its measurement takes.
    unmeasured: u64,
    /// The lead of its frames when the delay last changed.
    lead: Option<i64>,
    /// That of the frames that are kept, and who sent the last.
    kept: Option<(Pace, SocketAddr)>,
    /// Their positions and checksums, in order.
    notes: VecDeque<(u64, u32)>,
    runs: BTreeMap<SocketAddr, Run>,
    /// The kept frames that may yet be taken back.
    trial: Option<Trial>,
}

impl Route {
    pub fn new(delay: Option<Delay>) -> Self {
        Self { delay, ..Self::default() }
    }

    pub fn sender(&self) -> Option<SocketAddr> {
        self.kept.as_ref().map(|(_, sender)| *sender)
    }

    /// That of the frames that are kept for good.
    fn pace(&self) -> Option<Pace> {
        self.trial.as_ref().map_or(self.kept.map(|(pace, _)| pace), |it| it.before)
    }

    /// By how much a lead is later than any delay that the route has had, or earlier if that is negative.
    /// It is 0 within the jitter, and if it is excused.
    fn offset(&self, lead: i64, excuse: Option<Excuse>, terms: &Terms) -> i64 {
        let (mut slowest, mut quickest) = match self.delay.filter(|_| self.unmeasured == 0) {
            Some(Delay { least, latest }) => (terms.time - least.max(latest), terms.time - least.min(latest)),
            None => terms.first.clone().into_inner(),
        };
        if let Some(Excuse { lag, lead }) = excuse {
            slowest = (slowest - lag).min(lead.unwrap_or(slowest));
        }
        if let Some(pace) = self.pace() {
            (slowest, quickest) = (slowest.min(pace.quickest), quickest.max(pace.quickest));
        }
        let offset = lead.clamp(slowest, quickest) - lead;
        if offset.abs() <= terms.jitter { 0 } else { offset }
    }

    pub fn hear(&mut self, arrival: Arrival, terms: &Terms, judged: &mut Judged) {
        let (position, end) = (arrival.frame.position, self.kept.as_ref().map(|(pace, _)| pace.last.0));
        let is_behind = Some(position) < end;
        let note = is_behind.then(|| self.notes.binary_search_by_key(&position, |it| it.0).ok()).flatten();
        if note.is_some_and(|at| self.notes[at].1 == checksum(&arrival)) {
            return self.pass_on(arrival, judged);
        }
        let mut run = self.runs.remove(&arrival.sender);
        run.take_if(|it| it.is_ended_by(&arrival, terms)).into_iter().for_each(|it| it.doubt(judged));
        let latest = run.as_ref().filter(|it| it.is_latest);
        // One frame of a clock that is ahead may be held up by just as much.
        let own = latest.filter(|it| position >= it.start());
        // An excuse ends no doubt.
        let excuse = (latest.is_none_or(|it| it.is_sound()) && !is_behind)
            .then(|| Excuse { lag: terms.lag, lead: self.kept.map(|(pace, _)| pace.latest) });
        let is_timely =
            self.offset(own.map_or(arrival.lead, |it| it.pace.quickest.max(arrival.lead)), excuse, terms)
                == 0;
        let follows = !terms.is_break(self.kept.map(|(pace, _)| pace), position)
            && end <= Some(position + terms.reach)
            && note.is_none()
            && !latest.is_some_and(|it| it.has_stepped);
        let is_early = run.as_ref().is_some_and(|it| self.offset(it.pace.quickest, None, terms) < 0);
        // Its break has been filled by frames that it overtook. An early one must go on, or its clock was just set right.
        let has_overtaken = run.as_ref().filter(|it| it.is_sound() && !is_behind).is_some_and(|it| {
            let is_reached =
                end.is_some_and(|end| (end..=position.min(end + terms.jitter as u64)).contains(&it.start()));
            is_reached && (!is_timely || it.pace.last.0 == position)
                || follows && !is_early && it.start() == arrival.frame.end()
        });
        if is_timely || follows || has_overtaken {
            let ended = run.take_if(|_| has_overtaken || is_timely && !is_behind && !is_early);
            self.runs.extend(run.map(|it| (arrival.sender, it)));
            let twins = self.runs.extract_if(.., |_, it| it.agrees_with(&arrival) == Some(true));
            let runs = ended.into_iter().chain(twins.map(|(_, run)| run));
            let mut earlier = Vec::from_iter(runs.flat_map(|it| it.vouched_by(position, terms, judged)));
            let later = Vec::from_iter(earlier.extract_if(.., |it| it.frame.position > position));
            earlier.into_iter().chain([arrival]).chain(later).for_each(|it| self.keep(it, terms, judged));
            return;
        }
        if note.is_some() && self.sender() != Some(arrival.sender) {
            // Which of two senders is the antenna is not for their clocks to decide.
            self.pass_on(arrival.clone(), judged);
        } else if note.is_some() && self.trial.as_ref().is_some_and(|it| it.covers(position)) {
            // Its clock has gone back, and may have been ahead since the break.
            judged.doubted.extend(self.take_back());
        }
        run.take_if(|it| is_early && position + (terms.jitter as u64) < it.start())
            .into_iter()
            .for_each(|it| it.doubt(judged));
        let mut run = run.unwrap_or_else(|| Run::new(&arrival));
        run.has_stepped |= is_behind;
        self.wait(run, arrival, terms, judged);
    }

    /// Adds a frame to its sender's run, which has been taken out.
    fn wait(&mut self, mut run: Run, arrival: Arrival, terms: &Terms, judged: &mut Judged) {
        run.add(arrival.clone());
        if self.runs.len() == MOST_SENDERS {
            self.runs.pop_last().into_iter().for_each(|(_, it)| it.doubt(judged));
        }
        run.shed(
            terms.memory.saturating_sub(self.runs.values().map(|it| it.cost).sum()),
            Duration::ZERO,
            judged,
        );
        self.runs.insert(arrival.sender, run);
        judged.waiting.push(arrival);
    }

    fn keep(&mut self, arrival: Arrival, terms: &Terms, judged: &mut Judged) {
        let (position, note) = (arrival.frame.position, (arrival.frame.position, checksum(&arrival)));
        let unmeasured = self.delay.map_or(terms.measured_over, |_| self.unmeasured);
        self.unmeasured = unmeasured.saturating_sub(arrival.frame.samples.len() as u64);
        self.delay.get_or_insert(Delay::steady(terms.time - arrival.lead));
        self.lead.get_or_insert(arrival.lead);
        if unmeasured == 0 && self.trial.is_none() && terms.is_break(self.pace(), position) {
            self.trial = Some(Trial::new(self.pace(), terms));
        }
        if self.notes.back().is_none_or(|last| last.0 < position) {
            let (pace, sender) = self.kept.get_or_insert_with(|| (Pace::new(&arrival), arrival.sender));
            pace.hear(&arrival);
            *sender = arrival.sender;
            self.runs.entry(arrival.sender).and_modify(|it| it.is_latest = false);
            self.notes.push_back(note);
            while self.notes.pop_front_if(|first| first.0 + terms.reach < position).is_some() {}
        } else if let Err(at) = self.notes.binary_search_by_key(&position, |it| it.0) {
            self.notes.insert(at, note);
        }
        self.pass_on(arrival, judged);
    }

    fn pass_on(&mut self, arrival: Arrival, judged: &mut Judged) {
        match self.trial.as_mut().filter(|it| it.covers(arrival.frame.position)) {
            Some(trial) => trial.add(arrival),
            None => judged.kept.push(arrival),
        }
    }

    /// Judges the frames on trial, break by break, as far as they have shown their delay or can wait no longer.
    pub fn settle(&mut self, now: Duration, overdue: u64, terms: &Terms, judged: &mut Judged) {
        let mut cost: u64 = self.trial.iter().flat_map(|it| &it.frames).map(|it| it.frame.cost()).sum();
        while let Some(trial) = &self.trial {
            let Arrival { frame, at, .. } = &trial.frames[0];
            let can_wait = frame.position >= overdue && now < *at + terms.patience && cost <= terms.memory;
            // The frames that fill a break may be those of a clock that was set right, and go on over this one.
            if can_wait && trial.last < frame.position {
                break;
            }
            if terms.is_break(trial.before, frame.position) {
                let envelope = trial.envelope(terms);
                // The break may have cut a burst short, which would have risen as these do.
                let lead = trial.before.map(|it| it.latest.max(it.slowest + envelope.rise));
                let offset = self.offset(envelope.quickest, Some(Excuse { lag: trial.lag, lead }), terms);
                if can_wait && !envelope.is_known && offset >= 0 {
                    break;
                }
                if offset != 0 {
                    for arrival in self.take_back() {
                        let mut run = self.runs.remove(&arrival.sender).unwrap_or_else(|| Run::new(&arrival));
                        run.has_lasted |= offset > 0;
                        self.wait(run, arrival, terms, judged);
                    }
                    break;
                }
            }
            cost -= frame.cost();
            judged.kept.extend(self.trial.as_mut().and_then(Trial::pass));
            self.trial.take_if(|it| it.frames.is_empty());
        }
        self.trial.iter_mut().for_each(|it| it.lag = it.lag.min(terms.lag));
    }

    /// Ends the trial as if its frames had not come.
    pub fn take_back(&mut self) -> VecDeque<Arrival> {
        let Some(trial) = self.trial.take() else { return VecDeque::new() };
        self.notes.retain(|it| !trial.covers(it.0));
        self.kept = trial.before.zip(self.sender());
        trial.frames
    }

    pub fn is_on_trial(&self) -> bool {
        self.trial.is_some()
    }

    /// Follows a change of route, if it has been heard `since` then, and doubts the frames that have waited too long.
    pub fn review(&mut self, since: Duration, now: Duration, terms: &Terms, judged: &mut Judged) {
        if let (Some(pace), Some(delay)) = (self.pace(), &mut self.delay) {
            let latest = terms.time - pace.quickest;
            // The time is made of the delays, and would wander if they followed every tremor.
            if pace.last.1 >= since && (latest - delay.latest).abs() > terms.jitter / 4 {
                // A delay also falls while most other routes get slower, and this one was no quicker for that.
                let gain = self.lead.replace(pace.quickest).map_or(0, |before| pace.quickest - before);
                let is_quicker = 2 * gain > (delay.latest - latest).abs();
                *delay =
                    Delay { least: if is_quicker { delay.least.min(latest) } else { delay.least }, latest };
            }
        }
        self.runs.values_mut().for_each(|it| it.shed(u64::MAX, now.saturating_sub(terms.patience), judged));
        self.runs.retain(|_, it| it.is_latest || !it.waiting.is_empty());
    }

    pub fn has_run_of(&self, sender: SocketAddr) -> bool {
        self.runs.contains_key(&sender)
    }

    /// The runs that no passing delay explains, each with its [offset](Route::offset).
    pub fn doubts(&self, terms: &Terms) -> impl Iterator<Item = (SocketAddr, &Pace, i64)> {
        self.runs.iter().filter_map(move |(&sender, run)| {
            let offset = self.offset(run.pace.quickest, None, terms);
            (offset < 0 || !run.is_sound()).then_some((sender, &run.pace, offset))
        })
    }
}

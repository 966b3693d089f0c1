//! One sender's frames since a break in their timestamps, and the delay that they show.
//!
//! One frame shows little: it may have waited in its sender or on the way, by just as much as its clock has stepped
//! forward. Only the quickest has not waited, and in a burst that is the last. So frames are judged a [`Stretch`] at a time.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Arrival;
use super::floor::Floor;
use super::gain::Gain;
use super::pace::Pace;
use super::route::Terms;
use super::sky::{Sky, Trial, Verdict};

/// Frames have shown their delay once they last this many times as long as their leads differ.
pub const SPREADS: u64 = 4;

/// Frames with no break between them, so that they have one clock.
#[derive(Clone, Copy)]
pub struct Stretch {
    /// Its first frame's position, and when that came.
    pub first: (u64, Duration),
    pub pace: Pace,
    /// The most that a frame's lead has gained on an earlier one's.
    pub rise: i64,
    /// The bytes after its first frame.
    length: u64,
    gain: Gain,
}

impl Stretch {
    fn new(arrival: &Arrival) -> Self {
        Self {
            first: (arrival.frame.position, arrival.at),
            pace: Pace::new(arrival),
            rise: 0,
            length: 0,
            gain: Gain::new(arrival),
        }
    }

    /// Returns whether the frame belongs to it.
    fn extend(&mut self, arrival @ Arrival { frame, lead, .. }: &Arrival, terms: &Terms) -> bool {
        let belongs = frame.end() > self.pace.last.0 && terms.follows(&self.pace, frame.position);
        if belongs {
            self.pace.hear(arrival);
            self.gain.hear(arrival, terms);
            self.rise = self.rise.max(lead - self.pace.slowest);
            self.length += frame.samples.len() as u64;
        }
        belongs
    }

    /// Whether no later frame will be much quicker. A route that was even `before` the break needs only one frame
    /// that comes just as they did.
    pub fn has_shown_its_delay(&self, before: Option<Pace>, terms: &Terms) -> bool {
        let Pace { quickest, slowest, .. } = self.pace;
        let change =
            before.map_or(u64::MAX, |it| it.quickest.abs_diff(quickest)).min(terms.jitter as u64 / SPREADS);
        let usual = before.map_or(0, |it| it.quickest.abs_diff(it.typical));
        !self.gain.goes_on(terms)
            && self.length >= terms.proof(quickest.abs_diff(slowest).max(usual).max(change))
    }
}

pub struct Run {
    pub pace: Pace,
    /// The position of its sender's last frame, which may have been kept.
    pub last: u64,
    /// Whether that frame is one of its own.
    pub is_latest: bool,
    /// Whether it has gone back over earlier frames.
    pub has_stepped: bool,
    /// Whether some of its frames have lacked the fringe that its station had.
    pub is_refuted: bool,
    /// Whether its first frames waited for the sky's verdict when it was last looked at.
    pub is_on_trial: bool,
    /// Whether it had yet to show any delay when it was last looked at.
    pub is_open: bool,
    pub began: Duration,
    pub gain: Gain,
    pub floor: Floor,
    /// The least [lag](Terms::lag) that the stations have had since.
    pub lag: Option<i64>,
    /// Their lead as it began, without their delays.
    pub time: Option<i64>,
    /// The quickest lead that a right clock could have given it, when it was last looked at.
    pub ceiling: Option<i64>,
    /// By position.
    waiting: BTreeMap<u64, Arrival>,
    cost: u64,
    /// The last frames that have waited in vain.
    doubted: Option<Stretch>,
    trials: Vec<Trial>,
}

impl Run {
    pub fn new(arrival: &Arrival) -> Self {
        Self {
            pace: Pace::new(arrival),
            last: arrival.frame.position,
            is_latest: true,
            has_stepped: false,
            is_refuted: false,
            is_on_trial: false,
            is_open: true,
            began: arrival.at,
            gain: Gain::new(arrival),
            floor: Floor::default(),
            lag: None,
            time: None,
            ceiling: None,
            waiting: BTreeMap::new(),
            cost: 0,
            doubted: None,
            trials: Vec::new(),
        }
    }

    /// A run of the frames that still wait, with nothing against it.
    pub fn rest(self, terms: &Terms) -> Option<Self> {
        let mut new = Self::new(self.first()?);
        self.waiting.values().for_each(|it| new.gain.hear(it, terms));
        Some(Self {
            last: self.last,
            is_latest: self.is_latest,
            waiting: self.waiting,
            cost: self.cost,
            trials: self.trials,
            ..new
        })
    }

    pub fn first(&self) -> Option<&Arrival> {
        self.waiting.values().next()
    }

    /// The first position from this one on that has a frame.
    pub fn first_from(&self, position: u64) -> Option<u64> {
        self.waiting.range(position..).next().map(|(&position, _)| position)
    }

    pub fn waiting_mut(&mut self) -> impl Iterator<Item = &mut Arrival> {
        self.waiting.values_mut()
    }

    pub fn cost(&self) -> u64 {
        self.cost
    }

    /// Whether delays and losses on the way explain it.
    pub fn is_sound(&self) -> bool {
        !self.has_stepped && !self.is_refuted && self.doubted.is_none()
    }

    /// The sky's verdict on each of its stretches. `is_usual` says whether a lead is just what the route had before.
    pub fn try_by(
        &mut self,
        sky: &mut Sky,
        stretches: &[Stretch],
        is_usual: impl Fn(i64) -> bool,
    ) -> Vec<Verdict> {
        let Some(station) = self.first().map(|it| it.frame.station) else { return Vec::new() };
        let mut old = std::mem::take(&mut self.trials);
        let judge =
            |&Stretch { first: (start, _), pace: Pace { last: (end, _), quickest, .. }, .. }: &Stretch| {
                let known = old.iter().position(|it| (start..=end).contains(&it.reached));
                let mut trial = known.map_or_else(|| Trial::new(start), |at| old.swap_remove(at));
                trial.is_plain_loss = self.is_sound() && is_usual(quickest);
                let verdict = sky.judge(station, &mut trial, &self.waiting, end);
                self.trials.push(trial);
                verdict
            };
        stretches.iter().map(judge).collect()
    }

    pub fn is_early(&self, stretch: &Stretch, terms: &Terms) -> bool {
        self.ceiling.is_some_and(|it| stretch.pace.quickest > it + terms.jitter)
    }

    /// Whether it has other samples for a frame's time.
    pub fn contradicts(&self, Arrival { frame, .. }: &Arrival) -> bool {
        self.waiting.get(&frame.position).is_some_and(|it| it.frame.samples != frame.samples)
    }

    /// Whether it has been silent for so long before a frame that the two have nothing in common.
    pub fn is_over(&self, arrival: &Arrival, terms: &Terms) -> bool {
        let (end, at) = self.pace.last;
        arrival.frame.position != end && at + terms.patience < arrival.at
    }

    /// Begins again, since this frame contradicts it. Returns how far its clock had got.
    pub fn step_back(&mut self, arrival: &Arrival, doubted: &mut Vec<Arrival>) -> u64 {
        let end = self.waiting.values().next_back().map_or(self.pace.last.0, |it| it.frame.end());
        doubted
            .extend(std::mem::replace(self, Self { has_stepped: true, ..Self::new(arrival) }).into_frames());
        end
    }

    pub fn add(&mut self, arrival: Arrival, terms: &Terms) {
        self.gain.hear(&arrival, terms);
        self.pace.hear(&arrival);
        self.floor.hear(&arrival, &self.pace, terms);
        self.cost += arrival.frame.cost();
        self.cost -= self.waiting.insert(arrival.frame.position, arrival).map_or(0, |it| it.frame.cost());
    }

    pub fn take(&mut self, which: impl Fn(&Arrival) -> bool) -> Vec<Arrival> {
        let taken = Vec::from_iter(self.waiting.extract_if(.., |_, it| which(it)).map(|it| it.1));
        self.cost -= taken.iter().map(|it| it.frame.cost()).sum::<u64>();
        taken
    }

    pub fn into_frames(self) -> impl Iterator<Item = Arrival> {
        self.waiting.into_values()
    }

    /// Gives up first frames that can be spared until the others fit. That says nothing against their clock.
    pub fn make_room(&mut self, room: u64, is_spare: impl Fn(&Arrival) -> bool, doubted: &mut Vec<Arrival>) {
        while self.cost > room
            && let Some(first) = self.waiting.first_entry().filter(|it| is_spare(it.get()))
        {
            self.cost -= first.get().frame.cost();
            doubted.push(first.remove());
        }
    }

    /// Gives up its first frames, for as long as they must go.
    pub fn shed(
        &mut self,
        goes: impl Fn(&Self, &Arrival) -> bool,
        terms: &Terms,
        doubted: &mut Vec<Arrival>,
    ) {
        while self.first().is_some_and(|it| goes(self, it))
            && let Some((_, arrival)) = self.waiting.pop_first()
        {
            self.cost -= arrival.frame.cost();
            if !self.doubted.as_mut().is_some_and(|it| it.extend(&arrival, terms)) {
                self.doubted = Some(Stretch::new(&arrival));
            }
            doubted.push(arrival);
        }
    }

    /// Those of the frames up to a position. The first may have begun with frames that were given up.
    pub fn stretches(&self, to: u64, terms: &Terms) -> Vec<Stretch> {
        let mut stretches = Vec::<Stretch>::new();
        for (_, arrival) in self.waiting.range(..=to) {
            if !stretches.last_mut().is_some_and(|it| it.extend(arrival, terms)) {
                let mut doubted = self.doubted;
                stretches
                    .push(doubted.take_if(|it| it.extend(arrival, terms)).unwrap_or(Stretch::new(arrival)));
            }
        }
        stretches
    }
}

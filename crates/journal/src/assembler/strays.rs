//! Frames whose timestamp alone is wrong.
//!
//! One frame proves nothing: it must neither show a step nor set a time. So one that is out of sequence waits for its
//! sender's next. If the sender goes on as though it had been in sequence, and another frame has its time, it is a
//! **stray**, and nothing else hears of it. A frame that only follows a loss, or that has overtaken others, goes on.

use std::net::SocketAddr;
use std::time::Duration;

use super::Arrival;
use super::pace::Pace;

/// More frames than this that are each ahead of their neighbours are no accident.
const MOST_AHEAD: usize = 8;

/// Numbers are bytes.
#[derive(Clone, Copy)]
pub struct Limits {
    pub jitter: u64,
    pub lateness: u64,
    /// Nothing is known of frames that are further back.
    pub reach: u64,
}

/// What has become of some frames.
#[derive(Default)]
pub struct Sifted {
    pub passed: Vec<Arrival>,
    pub strays: Vec<Arrival>,
}

/// A frame whose sender has gone on before it.
struct Ahead {
    arrival: Arrival,
    /// Where its sender left out just one frame for it, unless that has come.
    slot: Option<u64>,
}

/// Those of one station.
#[derive(Default)]
pub struct Strays {
    sender: Option<SocketAddr>,
    /// That of the frames that have gone on.
    pace: Option<Pace>,
    /// Whether the last of them came as quickly as the one before.
    is_even: bool,
    /// Where they had got when one last went back. Among such frames, none is the odd one.
    went_back_from: Option<u64>,
    /// It came last and out of sequence, with the end of the frame before it.
    suspect: Option<(Arrival, Option<u64>)>,
    ahead: Vec<Ahead>,
}

fn length(arrival: &Arrival) -> u64 {
    arrival.frame.samples.len() as u64
}

fn is_repeat(Arrival { frame: one, .. }: &Arrival, Arrival { frame: other, .. }: &Arrival) -> bool {
    one.position == other.position && one.samples == other.samples
}

impl Strays {
    /// `is_taken` says whether another frame is known for the time of one that goes back.
    pub fn hear(
        &mut self,
        new: Arrival,
        is_taken: impl Fn(&Arrival) -> bool,
        limits: Limits,
        sifted: &mut Sifted,
    ) {
        if self.sender.replace(new.sender).is_some_and(|it| it != new.sender) {
            sifted
                .passed
                .extend(self.ahead.drain(..).map(|it| it.arrival).chain(self.suspect.take().map(|it| it.0)));
            return self.pass(new, limits, sifted);
        }
        let mut waiting = self.suspect.iter().map(|it| &it.0).chain(self.ahead.iter().map(|it| &it.arrival));
        if waiting.any(|it| is_repeat(it, &new)) {
            return;
        }
        let position = new.frame.position;
        if let Some((suspect, end)) = self.suspect.take() {
            self.decide(suspect, end, position, limits, sifted);
        }
        let is_borne_out = |Ahead { arrival, .. }: &mut Ahead| {
            (arrival.frame.end()..=arrival.frame.end() + limits.jitter).contains(&position)
                && arrival.lead <= new.lead + limits.jitter as i64
        };
        for Ahead { arrival, .. } in Vec::from_iter(self.ahead.extract_if(.., is_borne_out)) {
            self.pass(arrival, limits, sifted);
        }
        let first = self.ahead.first().map(|it| &it.arrival.frame).filter(|_| self.pace.is_none());
        let end = self.pace.map(|it| it.last.0).or(first.map(|it| it.end()));
        let is_suspect = match (first, end) {
            // Only a third frame tells which of the first two is the odd one.
            (Some(first), _) => {
                new.frame.end() > first.position || position + limits.lateness < first.position
            }
            (_, Some(end)) if position + limits.reach < end => true,
            (_, Some(end)) if self.went_back_from.is_some_and(|it| end <= it + limits.lateness) => false,
            (_, Some(end)) if position < end => is_taken(&new),
            (_, Some(end)) => position > end && !(self.is_even && self.keeps_pace(&new)),
            (_, None) => true,
        };
        if is_suspect { self.suspect = Some((new, end)) } else { self.pass(new, limits, sifted) }
    }

    /// Judges a frame by the `end` of the one before it, and the position of the `next`.
    fn decide(&mut self, arrival: Arrival, end: Option<u64>, next: u64, limits: Limits, sifted: &mut Sifted) {
        let slot = Some(next.saturating_sub(length(&arrival))).filter(|&it| end == Some(it));
        let (position, end) = (arrival.frame.position, end.unwrap_or(0));
        let is_ahead = position >= end && (end..arrival.frame.end()).contains(&next);
        if position < end && (slot.is_some() || position + limits.reach < end && next >= end) {
            sifted.strays.push(arrival);
        } else if is_ahead && self.ahead.len() < MOST_AHEAD {
            self.ahead.push(Ahead { arrival, slot });
        } else {
            self.pass(arrival, limits, sifted);
        }
    }

    fn keeps_pace(&self, arrival: &Arrival) -> bool {
        self.pace.is_some_and(|it| 2 * it.latest.abs_diff(arrival.lead) < length(arrival))
    }

    fn is_early(&self, arrival: &Arrival, limits: Limits) -> bool {
        self.pace.is_some_and(|it| arrival.lead > it.quickest + limits.jitter as i64)
    }

    fn pass(&mut self, new: Arrival, limits: Limits, sifted: &mut Sifted) {
        self.is_even = self.keeps_pace(&new);
        let end = self.pace.map(|it| it.last.0);
        self.went_back_from = end.filter(|&it| new.frame.position < it).or(self.went_back_from);
        self.pace.get_or_insert_with(|| Pace::new(&new)).hear(&new);
        for mut ahead in std::mem::take(&mut self.ahead) {
            ahead.slot.take_if(|it| *it == new.frame.position);
            let Ahead { arrival: old, slot } = &ahead;
            if new.frame.end() <= old.frame.position {
                self.ahead.push(ahead);
            } else if new.frame.position < old.frame.end() || slot.is_some() && self.is_early(old, limits) {
                // The right frame for its time has come, or has been lost.
                sifted.strays.push(ahead.arrival);
            } else {
                sifted.passed.push(ahead.arrival);
            }
        }
        sifted.passed.push(new);
    }

    /// The frames that wait for their turn.
    pub fn waiting(&self) -> impl Iterator<Item = &Arrival> {
        let suspect = self.suspect.iter().filter(|(it, end)| *end <= Some(it.frame.position));
        suspect.map(|it| &it.0).chain(self.ahead.iter().map(|it| &it.arrival))
    }

    pub fn waiting_mut(&mut self) -> impl Iterator<Item = &mut Arrival> {
        self.suspect.iter_mut().map(|it| &mut it.0).chain(self.ahead.iter_mut().map(|it| &mut it.arrival))
    }

    /// Decides on those that came before `since`, or begin by `due`.
    pub fn settle(&mut self, since: Duration, due: u64, limits: Limits, sifted: &mut Sifted) {
        let is_due = |it: &Arrival| it.at < since || it.frame.position <= due;
        // One that goes back has no turn to miss.
        let must_go =
            |(it, end): &mut (Arrival, _)| it.at < since || is_due(it) && *end <= Some(it.frame.position);
        if let Some((suspect, _)) = self.suspect.take_if(must_go) {
            self.pass(suspect, limits, sifted);
        }
        for Ahead { arrival, slot } in Vec::from_iter(self.ahead.extract_if(.., |it| is_due(&it.arrival))) {
            let is_overtaken = self.pace.is_some_and(|it| it.last.0 + limits.jitter < arrival.frame.position);
            let is_stray = (slot.is_some() || is_overtaken) && self.is_early(&arrival, limits);
            if is_stray { &mut sifted.strays } else { &mut sifted.passed }.push(arrival);
        }
    }
}

//! Which of one station's frames have the right time.
//!
//! An arrival shows only the clock's error less the route's delay. But a clock that steps breaks the sequence of
//! timestamps, and a route that changes does not. So frames are kept while they follow each other, and after a break
//! only once the quickest of their [`Run`] comes when it is due.
//!
//! A listener measures each antenna's **delay** when it first hears it within `--lateness` of its other
//! antennas, and a worker keeps that on its disk. Arrival times are the kernel's, so a listener that is held
//! up judges alike.
//!
//! | what happens | result |
//! | --- | --- |
//! | timestamps stay consecutive, and come earlier or later | a change of route, or a sender that stalled. Nothing is lost |
//! | timestamps break off, and the quickest frames after that come within 30 ms of [a delay that is known](delays) | lost packets, or an antenna that was off. Its frames are kept |
//! | they go on with any other delay | the antenna is **doubted**: a gap, whose event gives the offset. It ends when the clock is right again |
//! | two antennas are first heard over 0.9 s apart, and only the slower fits the date | the other is doubted |
//! | most of a listener's antennas step together | the listener's time follows them. One antenna alone cannot take it further from the date |
//!
//! After a break, an even sender's frames are kept at once. Those of a sender with bursts wait for about four
//! bursts, but not past their deadline. Only while their sender is [catching up](super::gain) does the deadline
//! wait for them. A route that drops over 30 ms and returns with a new delay is doubted, since a stepped clock
//! gives the very same packets.

mod delays;
mod evidence;
mod zero;

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::evidence::{Belief, Objection, Ruling};
pub use self::zero::align;
use super::floor::Floor;
use super::pace::Pace;
use super::run::{Run, SPREADS, Stretch};
use super::senders::MOST_SENDERS;
use super::sky::{Sky, Verdict};
use super::{Arrival, JITTER, Rate};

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
    pub rate: Rate,
    /// The lead of a frame with no delay.
    pub time: i64,
    /// That of one which comes just as the machine's date reaches its end.
    pub date: i64,
    /// The quickest leads of the middle station and of the quickest, whatever their delays.
    pub peers: [i64; 2],
    /// How many stations have a say in that.
    pub voices: usize,
    /// How much later than that the stations' last frames came.
    pub lag: i64,
    /// When the last of them came.
    pub heard_at: Duration,
    /// The leads at which a station may first be heard.
    pub first: RangeInclusive<i64>,
    /// A delay is measured over at least this many samples, since the first frames may have been held up.
    pub measured_over: u64,
    /// Delays differ by this much for no reason.
    pub jitter: i64,
    /// A frame that is this far behind the others is overdue.
    pub lateness: u64,
    /// A frame that is further behind its station's last is neither late nor a repeat.
    pub reach: u64,
    /// How long a frame waits for its run to be kept.
    pub patience: Duration,
    /// What a station's waiting frames may cost.
    pub memory: u64,
}

impl Terms {
    /// The samples that show the delay of frames whose leads differ by this much. No burst is longer than the lateness.
    pub fn proof(&self, spread: u64) -> u64 {
        spread.saturating_mul(SPREADS).min(self.lateness)
    }

    /// By how much the quickest frames of a steady route differ. Long bursts make that larger.
    pub fn tremor(&self, quickest: i64, typical: i64) -> i64 {
        ((quickest - typical) / 4).clamp(self.jitter / 4, self.jitter)
    }

    /// The quickest of some leads that is within the jitter of this one.
    fn near(&self, lead: i64, others: impl IntoIterator<Item = i64>) -> Option<i64> {
        others.into_iter().filter(|it| (it - lead).abs() <= self.jitter).max()
    }

    /// Whether there is no break between these frames and a position. A hole that is shorter than the jitter is none.
    pub fn follows(&self, frames: &Pace, position: u64) -> bool {
        position <= frames.last.0 + self.jitter as u64
    }
}

/// The frames that have been judged.
pub struct Judged {
    pub kept: Vec<Arrival>,
    pub doubted: Vec<Arrival>,
    /// Whether one had other samples than an earlier frame for its time.
    pub shows_step: bool,
    pub sky: Sky,
}

impl Judged {
    pub fn new(rate: Rate) -> Self {
        Self { kept: Vec::new(), doubted: Vec::new(), shows_step: false, sky: Sky::new(rate) }
    }
}

fn checksum(Arrival { frame, .. }: &Arrival) -> u32 {
    crc32fast::hash(&frame.samples[..frame.samples.len().min(TELLING_BYTES)])
}

#[derive(Default)]
pub struct Route {
    /// Unknown until it is stated, recalled or measured.
    pub delay: Option<Delay>,
    is_stated: bool,
    /// Whether its delay is of the listener's last life, and no such delay has been [found to fit](zero) in this one.
    pub is_recalled: bool,
    /// See [`Route::taken_on_trust`], until it has a belief.
    pub inherited_trust: Option<crate::Block>,
    /// Its quickest lead, if it has since broken off and has yet to settle there again. A step may hide in its lag.
    unproved: Option<i64>,
    /// Whether the sky has shown its clock to be wrong, since it last kept a frame after a break.
    was_refuted: bool,
    /// See [`Objection::adopted_from`].
    adopted_from: Option<crate::Block>,
    /// With the delay that it began with.
    belief: Option<(Belief, i64)>,
    pub floor: Floor,
    /// The lead of a frame that is not [late](super::late). It follows a slower route within the lateness.
    pub timely_lead: Option<i64>,
    /// That of a slower route, until the other has followed it.
    pub slowing_lead: Option<i64>,
    /// Whether its last frames may yet be taken back, so that they show no delay.
    pub is_unsettled: bool,
    /// How many samples have been kept, while its delay is being measured.
    measuring: Option<u64>,
    /// The lead of its frames when the delay last changed.
    lead: Option<i64>,
    /// That of the frames that are kept, and who sent the last.
    kept: Option<(Pace, SocketAddr)>,
    /// The quickest of them. Unlike the pace's, it does not fade while frames are held up.
    best: Option<i64>,
    /// Their positions and checksums, in order. One that was taken back has no checksum, so nothing agrees with it.
    notes: VecDeque<(u64, Option<u32>)>,
    /// Where the last doubt ended. A late frame from before that has the wrong clock.
    right_from: u64,
    /// What a doubted clock has last gone back over. Only an even pace tells its new frames there from late old ones.
    contested: Range<u64>,
    runs: BTreeMap<SocketAddr, Run>,
    awaited: Option<u64>,
}

impl Route {
    pub fn new(recalled: Option<Delay>, stated: Option<i64>) -> Self {
        let delay = recalled.or(stated.map(Delay::steady));
        let floor = Floor::new(delay.is_some().into());
        Self { delay, is_stated: stated.is_some(), is_recalled: recalled.is_some(), floor, ..Self::default() }
    }

    pub fn sender(&self) -> Option<SocketAddr> {
        self.kept.as_ref().map(|(_, sender)| *sender)
    }

    /// The end of the frames that it has kept.
    pub fn kept_to(&self) -> Option<u64> {
        self.pace().map(|it| it.last.0)
    }

    pub fn waiting_mut(&mut self) -> impl Iterator<Item = &mut Arrival> {
        self.runs.values_mut().flat_map(Run::waiting_mut)
    }

    fn pace(&self) -> Option<Pace> {
        self.kept.map(|(pace, _)| pace)
    }

    /// Whether the frame that was kept for its time has the same samples, if there is one.
    fn agrees_with(&self, arrival @ Arrival { frame, .. }: &Arrival) -> Option<bool> {
        self.notes.back().filter(|last| frame.position <= last.0)?;
        let at = self.notes.binary_search_by_key(&frame.position, |it| it.0).ok()?;
        Some(self.notes[at].1 == Some(checksum(arrival)))
    }

    /// Whether another frame has been kept for its time, or waits.
    pub fn has_other(&self, arrival: &Arrival) -> bool {
        self.agrees_with(arrival) == Some(false) || self.runs.values().any(|it| it.contradicts(arrival))
    }

    /// Keeps no frame for this position from now on, not even a repeat of the one that it kept.
    pub fn take_back(&mut self, position: u64) {
        if let Ok(at) = self.notes.binary_search_by_key(&position, |it| it.0) {
            self.notes[at].1 = None;
        }
    }

    fn is_behind(&self, position: u64) -> bool {
        self.kept.is_some_and(|(pace, _)| position < pace.last.0)
    }

    /// Whether it goes on from the kept frames, or fills a hole between them.
    fn follows(&self, arrival @ Arrival { frame, .. }: &Arrival, terms: &Terms) -> bool {
        self.kept.is_some_and(|(pace, _)| {
            terms.follows(&pace, frame.position)
                && pace.last.0 <= frame.position + terms.reach
                && (frame.position <= pace.last.0 || !self.contested.contains(&frame.position))
        }) && self.agrees_with(arrival) != Some(false)
            && self.limit(terms).is_none_or(|it| arrival.lead <= it + terms.jitter)
    }

    /// Gives the frame back too, if it has to wait.
    pub fn hear(&mut self, arrival: Arrival, terms: &Terms, judged: &mut Judged) -> Option<Arrival> {
        let (sender, position) = (arrival.sender, arrival.frame.position);
        let run = self.runs.get(&sender);
        let steps = run.is_none_or(|it| !it.has_stepped) && self.agrees_with(&arrival) == Some(false);
        if run.is_none() && self.runs.len() == MOST_SENDERS {
            self.settle(arrival.at, u64::MAX, terms, judged);
            self.runs.pop_last();
        } else if steps || run.is_some_and(|it| it.contradicts(&arrival) || it.is_over(&arrival, terms)) {
            // What has shown its delay by now is not doubted with it.
            self.settle(arrival.at, 0, terms, judged);
        }
        let agrees = self.agrees_with(&arrival);
        if agrees == Some(true) {
            judged.kept.push(arrival);
            return None;
        }
        let mut run = self.runs.remove(&sender).filter(|it| !it.is_over(&arrival, terms));
        // The frame that it contradicts may only just have been kept.
        let steps = steps || agrees == Some(false) && run.as_ref().is_none_or(|it| !it.has_stepped);
        judged.shows_step |= agrees == Some(false) || run.as_ref().is_some_and(|it| it.contradicts(&arrival));
        if let Some(run) = run.as_mut().filter(|it| it.contradicts(&arrival)) {
            let end = run.step_back(&arrival, &mut judged.doubted).max(self.contested.end);
            self.contested = position..end.min(position + terms.lateness);
        } else if steps {
            // Right frames from before the step must not vouch for those after it.
            judged.doubted.extend(run.take().into_iter().flat_map(Run::into_frames));
        }
        let (follows, is_behind) = (!steps && self.follows(&arrival, terms), self.is_behind(position));
        let offset = self.offset(arrival.lead, 0, terms);
        let is_right = match run.as_ref().filter(|it| it.has_stepped) {
            _ if is_behind && agrees.is_none() => offset == 0,
            _ if is_behind => offset == 0 && self.is_set_right_by(arrival.lead, terms),
            // A clock that has stepped back comes to follow the kept frames again, but late.
            Some(run) => {
                follows
                    && offset == 0
                    && self.is_set_right_by(arrival.lead, terms)
                    && !terms.follows(&run.pace, position)
            }
            None => follows,
        };
        if is_right {
            let undone = run.take_if(|it| it.has_stepped && it.began + terms.patience < arrival.at);
            judged.doubted.extend(undone.into_iter().flat_map(Run::into_frames));
            if let Some(mut run) = run {
                (run.last, run.is_latest) = (position, false);
                self.runs.insert(sender, run);
            }
            self.keep(arrival, terms, judged);
            return None;
        }
        if follows && run.as_ref().is_none_or(|it| !it.has_stepped) {
            self.runs.extend(run.map(|it| (sender, it)));
            if position < self.right_from {
                judged.doubted.push(arrival);
            } else {
                self.keep(arrival, terms, judged);
            }
            return None;
        }
        if agrees.is_some() && self.sender() != Some(sender) {
            // Which of two senders is the antenna is not for their clocks to decide.
            judged.kept.push(arrival.clone());
        }
        let mut run = run.unwrap_or_else(|| Run::new(&arrival));
        run.is_refuted |= self.was_refuted && self.sender().is_none_or(|it| it == sender);
        (run.last, run.is_latest) = (position, true);
        run.has_stepped |= is_behind;
        // What the clock stamped before it went back must not vouch for the run either.
        let is_old = run.has_stepped && follows && !terms.follows(&run.pace, position);
        let is_contested = (self.contested.start..self.contested.end + terms.lateness).contains(&position);
        if is_old || offset < 0 && is_contested {
            judged.doubted.push(arrival.clone());
        } else {
            run.add(arrival.clone(), terms);
        }
        self.runs.insert(sender, run);
        Some(arrival)
    }

    /// Judges the frames that wait, as far as they have shown their delay or can wait no longer.
    pub fn settle(&mut self, now: Duration, overdue: u64, terms: &Terms, judged: &mut Judged) {
        let room = terms.memory / self.runs.values().filter_map(Run::first).count().max(1) as u64;
        let is_overdue = |it: &Arrival| it.frame.position < overdue || it.at + terms.patience < now;
        let mut runs = std::mem::take(&mut self.runs);
        while let Some((sender, mut run)) = runs.pop_first() {
            if terms.heard_at > run.began {
                run.lag = Some(run.lag.map_or(terms.lag, |it| it.min(terms.lag)));
                run.time.get_or_insert(terms.time - terms.lag);
            }
            let may_wait = self.is_catching_up(&run, now, terms);
            if may_wait {
                let is_too_late = |it: &Arrival| self.offset(it.lead, 0, terms) > terms.lateness as i64;
                run.make_room(room, is_too_late, &mut judged.doubted);
            }
            let all = if self.is_measured() { run.stretches(u64::MAX, terms) } else { Vec::new() };
            let verdicts = run.try_by(&mut judged.sky, &all, |lead| self.is_usual(lead, terms));
            let proved = verdicts.iter().position(|it| matches!(it, Verdict::Right(_)));
            run.is_refuted |= verdicts[..proved.unwrap_or(all.len())].contains(&Verdict::Wrong);
            self.was_refuted |= run.is_refuted && self.sender() == Some(sender);
            if let Some(at) = proved {
                self.accept_proved(&mut run, &all[..=at], verdicts[at], terms, judged);
                runs.extend(run.rest(terms).map(|it| (sender, it)));
                continue;
            }
            let is_open = |it: &Verdict| matches!(it, Verdict::Open | Verdict::Unlikely);
            run.is_on_trial = verdicts.first().is_some_and(is_open) && now <= all[0].first.1 + terms.patience;
            let may_wait = may_wait || run.is_on_trial;
            let must_go = |run: &Run, first: &Arrival| !may_wait && is_overdue(first) || run.cost() > room;
            let is_due = run.first().is_some_and(|it| must_go(&run, it));
            // A frame waits for its turn, since a clock that was set right may yet go over it.
            let stretches = run.stretches(
                if is_due && run.is_sound() || !self.is_measured() { u64::MAX } else { run.last },
                terms,
            );
            let ceiling = self.ceiling(&run, &stretches, terms).or(run.ceiling);
            run.ceiling = ceiling.map(|it| it.min(self.limit(terms).unwrap_or(it)));
            let joined = stretches.first().filter(|it| self.has_overtaken(&run, it, terms));
            // Arrivals decide only what the sky cannot.
            let may_guess = |stretch: &&Stretch| match all
                .iter()
                .position(|it| it.first.0 == stretch.first.0)
                .map(|at| verdicts[at])
            {
                // A lag that wanders passes every delay, so only a steady one ends what the sky has shown.
                _ if run.is_refuted
                    && (run.floor.steadiness < 0 || !self.is_usual(stretch.pace.quickest, terms)) =>
                {
                    false
                }
                None | Some(Verdict::Unknown) => is_due || !verdicts.iter().any(is_open),
                Some(verdict) => verdict == Verdict::Open && is_due && !run.is_refuted,
            };
            let guess = || self.timely(&run, &stretches, is_due, terms).filter(may_guess);
            if let Some(right) = joined.or_else(guess) {
                if let Some(first) = run.first().filter(|_| joined.is_none()) {
                    let is_known = self.kept.is_none() && self.is_measured();
                    if !is_known && !self.is_usual(right.pace.quickest, terms) {
                        judged.sky.guess(first.frame.station, right.first.0);
                    }
                    self.await_proof(terms);
                    self.note_belief(right, false, terms);
                }
                self.accept(&mut run, right, &stretches, terms, judged);
                runs.extend(run.rest(terms).map(|it| (sender, it)));
            } else {
                run.shed(must_go, terms, &mut judged.doubted);
                let is_known =
                    |it: &Stretch| it.has_shown_its_delay(self.pace(), terms) || run.is_early(it, terms);
                run.is_open = run.first().is_some() && (may_wait || !stretches.last().is_some_and(is_known));
                self.runs.extend((run.is_latest || run.first().is_some()).then_some((sender, run)));
            }
        }
    }

    /// Whether a run may be a right clock's backlog, of which more is to come.
    fn is_catching_up(&self, run: &Run, now: Duration, terms: &Terms) -> bool {
        let is_early = self.offset(run.pace.quickest, 0, terms) < 0;
        run.is_latest && run.is_sound() && !is_early && run.gain.may_go_on(now, terms)
    }

    /// Finds what is [awaited](Route::awaited). Frames below `was_overdue` were overdue at the last call.
    pub fn await_backlog(&mut self, now: Duration, was_overdue: u64, terms: &Terms) {
        let from = self.awaited.map_or(was_overdue, |it| it.min(was_overdue));
        let backlogs = self.runs.values().filter(|it| it.is_on_trial || self.is_catching_up(it, now, terms));
        self.awaited = backlogs.filter_map(|it| it.first_from(from)).min();
    }

    /// The position of the first frame that came in time, and waits for its sender to catch up or for the sky.
    pub fn awaited(&self) -> Option<u64> {
        self.awaited
    }

    /// Whether a run's break has been filled by frames that it overtook. If they go on past early ones, and have left
    /// room for those, its clock may have been ahead for a moment.
    fn has_overtaken(&self, run: &Run, stretch: &Stretch, terms: &Terms) -> bool {
        let has_no_other_place = |Arrival { frame, lead, .. }: &Arrival| {
            let reach = self.offset(*lead, 0, terms).unsigned_abs() + terms.lateness;
            let [from, to] = [frame.position.saturating_sub(reach), frame.position]
                .map(|at| self.notes.partition_point(|it| it.0 < at));
            let length = frame.samples.len() as u64;
            (reach / length).saturating_sub((to - from) as u64) * length
                < stretch.pace.last.0 - frame.position
        };
        let first = run.first().filter(|it| run.is_sound() && self.follows(it, terms));
        first.filter(|it| !self.contested.contains(&it.frame.position)).is_some_and(|it| {
            !self.is_behind(it.frame.position)
                || self.offset(it.lead, 0, terms) >= 0
                || has_no_other_place(it)
        })
    }

    /// Keeps one of a run's stretches, and those before it that it vouches for.
    fn accept(
        &mut self,
        run: &mut Run,
        right: &Stretch,
        all: &[Stretch],
        terms: &Terms,
        judged: &mut Judged,
    ) {
        let &Stretch { first: (mut start, began), pace, rise, .. } = right;
        let was_early = all.iter().any(|it| it.first.0 < start && run.is_early(it, terms));
        if was_early || !run.is_sound() || run.gain.at + terms.patience < began {
            // Its break may be where a wrong clock was set right.
            if rise > terms.jitter && self.contested.start < pace.last.0 {
                start = start.max(self.contested.end);
            }
            let is_old = |it: &Arrival| it.frame.position >= pace.last.0 && it.at <= began;
            judged.doubted.extend(run.take(|it| it.frame.position < start || is_old(it)));
            self.right_from = start;
        }
        (self.was_refuted, self.adopted_from) = (false, None);
        let leads = all.iter().filter(|it| !run.is_early(it, terms)).map(|it| it.pace.quickest);
        let quickest = leads.fold(pace.quickest, i64::max);
        self.measuring = self.delay.map_or(Some(0), |_| self.measuring);
        self.delay.get_or_insert(Delay::steady(terms.time - quickest));
        self.lead.get_or_insert(quickest);
        run.take(|it| it.frame.position < pace.last.0)
            .into_iter()
            .for_each(|it| self.keep(it, terms, judged));
    }

    /// Keeps the last of these stretches, which has a fringe, and those before it that nothing speaks against.
    fn accept_proved(
        &mut self,
        run: &mut Run,
        all: &[Stretch],
        by: Verdict,
        terms: &Terms,
        judged: &mut Judged,
    ) {
        let (Some(&(mut right)), Verdict::Right(from)) = (all.last(), by) else { return };
        (right.first.0, run.is_refuted) = (right.first.0.max(from), run.is_refuted || from > 0);
        run.ceiling = self.ceiling(run, all, terms).max(Some(right.pace.quickest));
        self.unproved = None;
        self.note_belief(&right, true, terms);
        self.accept(run, &right, all, terms, judged);
    }

    fn is_measured(&self) -> bool {
        self.delay.is_some() && self.measuring.is_none()
    }

    /// The first of a run's stretches that is known to come when it is due, or seems to and can wait no longer.
    fn timely<'a>(&self, run: &Run, all: &'a [Stretch], is_due: bool, terms: &Terms) -> Option<&'a Stretch> {
        let rise = all.iter().map(|it| it.rise).max()?;
        let is_timely = |stretch @ &Stretch { pace, .. }: &Stretch, is_sound: bool| {
            // It may be held up as the others are, or as it was before the break, but that ends no doubt.
            // The break may have cut a burst short, which would have risen as these do.
            let keeps_up = pace.last.1.abs_diff(terms.heard_at) <= JITTER
                && self.offset(pace.latest, terms.lag, terms) == 0;
            let lag = run.lag.filter(|_| is_sound && keeps_up).unwrap_or(0);
            let before = self.pace().filter(|_| is_sound).map(|it| it.latest.max(it.slowest + rise));
            // A part of a burst is as late as that part always is.
            let in_burst =
                self.pace().filter(|_| is_sound && !stretch.has_shown_its_delay(self.pace(), terms));
            let in_burst = in_burst.map(|it| it.slowest.max(2 * it.typical - it.quickest) + rise);
            self.offset(pace.quickest, lag, terms) <= 0
                && (!run.has_stepped || self.is_set_right(pace.quickest, terms))
                || self.was_steady_at(pace.quickest, run, terms)
                || before
                    .into_iter()
                    .chain(in_burst)
                    .chain(self.timely_lead.filter(|_| is_sound))
                    .any(|it| pace.quickest + terms.jitter >= it)
        };
        // After one stretch has shown a wrong time, no other gets the benefit of the doubt.
        let (mut first, mut is_sound) = (None, run.is_sound());
        for stretch in all {
            let is_shown = stretch.has_shown_its_delay(self.pace(), terms);
            if run.is_early(stretch, terms) {
                (first, is_sound) = (None, false);
            } else if is_timely(stretch, is_sound) {
                // The end of a backlog speaks for all of it.
                first = first
                    .filter(|it: &&Stretch| !is_sound || it.pace.last.1 >= run.gain.at)
                    .or(Some(stretch));
                if is_shown {
                    return first;
                }
            } else if is_shown && first.is_none() {
                is_sound = false;
            }
        }
        first.filter(|_| is_due && is_sound || !self.is_measured())
    }

    fn keep(&mut self, arrival: Arrival, terms: &Terms, judged: &mut Judged) {
        let (position, note) = (arrival.frame.position, (arrival.frame.position, Some(checksum(&arrival))));
        let spread = self.pace().map_or(0, |it| it.quickest.abs_diff(it.slowest));
        let needed = terms.proof(spread).max(terms.measured_over);
        // A backlog shows no delay.
        let gain = self.pace().map_or(0, |it| (arrival.lead - it.quickest).max(0) as u64);
        let shown = (arrival.frame.samples.len() as u64).saturating_sub(gain.saturating_mul(SPREADS));
        if let Some(delay) = self.delay.as_mut().filter(|it| self.measuring.is_some() && it.latest > 0) {
            *delay = Delay::steady((delay.latest - gain as i64).max(0));
        }
        self.measuring = self.measuring.map(|it| it + shown).filter(|&it| it < needed);
        if self.notes.back().is_none_or(|last| last.0 < position) {
            let (pace, sender) = self.kept.get_or_insert_with(|| (Pace::new(&arrival), arrival.sender));
            pace.hear(&arrival);
            *sender = arrival.sender;
            let steady_delay = self.floor.steady_delay;
            self.floor.hear(&arrival, pace, terms);
            if self.is_unsettled {
                self.floor.steady_delay = steady_delay;
            }
            if pace.quickest - arrival.lead <= terms.jitter {
                let faded = self.best.map(|it| it - arrival.frame.samples.len() as i64 / 64);
                self.best = faded.max(Some(pace.quickest));
            }
            self.notes.push_back(note);
            while self.notes.pop_front_if(|first| first.0 + terms.reach < position).is_some() {}
        } else if let Err(at) = self.notes.binary_search_by_key(&position, |it| it.0) {
            self.notes.insert(at, note);
        }
        judged.sky.keep(&arrival);
        judged.kept.push(arrival);
    }

    /// Follows a change of route, if it has been heard `since` then.
    pub fn review(&mut self, since: Duration, terms: &Terms) {
        self.review_belief(terms);
        self.unproved = self.unproved.filter(|&top| !self.is_settled_at(top, terms));
        if let (Some(delay), Some((pace, _))) = (&mut self.delay, &self.kept) {
            let latest = terms.time - pace.quickest;
            // The time is made of the delays, and would wander if they followed every tremor.
            if pace.last.1 >= since
                && !self.is_unsettled
                && (latest - delay.latest).abs() > terms.tremor(pace.quickest, pace.typical)
            {
                // A delay also falls while most other routes get slower, and this one was no quicker for that.
                let gain = self.lead.replace(pace.quickest).map_or(0, |before| pace.quickest - before);
                let is_quicker = 2 * gain > (delay.latest - latest).abs();
                let least = if is_quicker { delay.least.min(latest) } else { delay.least };
                *delay = Delay { least: self.measuring.map_or(least, |_| latest), latest };
            }
        }
    }

    /// Forgets all but a measured delay, and returns the frames that waited.
    pub fn restart(&mut self) -> impl Iterator<Item = Arrival> + use<> {
        let delay = self.delay.filter(|_| self.is_measured());
        let floor = Floor::new(self.floor.steadiness);
        let Self { is_stated, is_recalled, .. } = *self;
        let inherited_trust = delay.and(self.taken_on_trust());
        let new = Self { delay, is_stated, is_recalled, inherited_trust, floor, ..Self::default() };
        let Self { runs, .. } = std::mem::replace(self, new);
        runs.into_values().flat_map(Run::into_frames)
    }

    /// The position before which its kept frames have passed every hole by so many bytes, and no frame waits.
    pub fn passed(&self, by: u64) -> u64 {
        let waiting = self.runs.values().filter_map(Run::first);
        let passed = self.pace().map_or(0, |it| it.last.0.saturating_sub(by));
        waiting.map(|it| it.frame.position).fold(passed, u64::min)
    }

    /// Whether frames wait that have yet to show their delay.
    pub fn is_open(&self) -> bool {
        self.runs.values().any(|it| it.is_open)
    }

    /// Whether the sky has shown that the clock of frames which still come is wrong.
    pub fn is_refuted(&self) -> bool {
        self.runs.values().any(|it| it.is_refuted && it.is_latest)
    }

    /// Whether its frames go on after a break just as they came before.
    pub fn has_plain_loss(&self, terms: &Terms) -> bool {
        self.runs.values().any(|it| it.is_sound() && self.is_usual(it.pace.quickest, terms))
    }

    /// Whether its own sender's last frame came after a break, and has not been kept.
    pub fn is_broken_off(&self) -> bool {
        self.runs.iter().any(|(&sender, run)| run.is_latest && self.sender().is_none_or(|it| it == sender))
    }

    pub fn has_run_of(&self, sender: SocketAddr) -> bool {
        self.runs.contains_key(&sender)
    }

    /// The runs that no passing delay explains, each with its [offset](Route::offset).
    pub fn doubts(&self, terms: &Terms) -> impl Iterator<Item = (SocketAddr, &Pace, i64)> {
        self.runs.iter().filter_map(move |(&sender, run)| {
            let early =
                run.ceiling.map(|it| it - run.pace.quickest).filter(|&it| it < -terms.jitter && !run.is_open);
            let offset = early.unwrap_or_else(|| self.offset(run.pace.quickest, 0, terms));
            (offset < 0 || offset > 0 && !run.is_sound() || run.is_refuted)
                .then_some((sender, &run.pace, offset))
        })
    }
}

//! Letting the sky judge a clock after a break, by whether its samples have a [fringe](super::fringe) with those of
//! two believed antennas, its **partners**.
//!
//! | the stretch shows | verdict |
//! | --- | --- |
//! | a fringe, and none with the partner's samples of a second earlier | right, whatever its delay |
//! | none, though it had a clear one from as many samples before the break, and its partners still have one | wrong, unless it has just the steady delay that it had |
//! | too few samples yet | open. If no more come, arrivals decide, unless half as many as it needs have shown nothing |
//! | anything else | unknown: [arrivals](super::route) decide |
//!
//! Between breaks nothing is computed. The reasons are in `journal/decisions/the-sky-judges-clocks.md`.

mod pieces;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use self::pieces::{Grid, Piece, Ring};
use super::fringe::{CLEAR, Cross, FAINT, Halves, PIECE, Spectrum};
use super::{Arrival, Rate};
use crate::Station;

const PARTNERS: usize = 2;
/// So many antennas are asked whether they had a fringe with one that has broken off.
const CANDIDATES: usize = 4;
/// A fringe that takes more spectra than this would not be missed before its frames fall due.
const MOST_BEFORE: u64 = 1024;
/// The sky turns, so a sum begins again after this many, which is 4 s or more.
const MOST_AFTER: u64 = 8192;
/// What a listener computes in a second at most, however many antennas break off. It is about a fifth of a core.
const SPECTRA_PER_SECOND: f64 = 128_000.0;
/// What it may compute at once, while packets wait in its socket.
const MOST_AT_ONCE: i64 = 8192;
/// A listener of a few slow antennas may take this much, whatever their share.
const LEAST_MEMORY: u64 = 3 << 20;
/// A signal that repeats has a fringe at wrong times too. Most such periods, and all frames, divide a second.
const ECHO: Duration = Duration::from_secs(1);

/// How long pieces are kept. It is whole seconds, so that an old piece can stand in for an echo that was lost.
fn span(patience: Duration) -> Duration {
    ECHO * (patience + ECHO).div_duration_f64(ECHO).ceil() as u32
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verdict {
    /// From this position on.
    Right(u64),
    Wrong,
    Open,
    /// It is open, but half of the samples that it needs have shown nothing.
    Unlikely,
    Unknown,
}

/// The fringe that two antennas had before one of them broke off.
#[derive(Clone)]
struct Before {
    /// The pieces that were looked at.
    pieces: Range<u64>,
    /// How many made it clear, if any did.
    needed: Option<u64>,
}

#[derive(Default)]
struct Antenna {
    kept: Ring,
    kept_at: Duration,
    is_broken_off: bool,
    /// The piece from which on no break of its clock has been passed by its arrivals alone.
    sure_from: u64,
    /// By partner.
    before: BTreeMap<Station, Before>,
}

/// One stretch's running sums.
pub struct Trial {
    /// The position up to which it has been compared.
    pub reached: u64,
    /// That at which the sums began.
    from: u64,
    /// With each partner, and with that partner's [`ECHO`] in so many spectra.
    sums: Vec<(Station, Halves, (Cross, u64))>,
    /// Of the partners with each other.
    control: Cross,
    /// How many sums have shown nothing, not even between the partners. Each time other partners get their turn.
    turns: usize,
    /// Whether its frames come just as those before did. A missing fringe then shows only that a signal has gone.
    pub is_plain_loss: bool,
    /// It stays when the sums begin again.
    verdict: Verdict,
}

impl Trial {
    pub fn new(from: u64) -> Self {
        let (sums, control) = Default::default();
        Self { reached: from, from, sums, control, turns: 0, is_plain_loss: false, verdict: Verdict::Open }
    }

    fn begin(&mut self, partners: &[Station]) {
        self.sums = partners.iter().map(|&it| (it, Halves::default(), Default::default())).collect();
        (self.from, self.control) = (self.reached, Cross::default());
    }

    fn or(&self, verdict: Verdict) -> Verdict {
        if self.verdict == Verdict::Open { verdict } else { self.verdict }
    }
}

/// What the believed antennas have lately heard.
pub struct Sky {
    rate: Rate,
    memory: u64,
    grid: Grid,
    antennas: BTreeMap<Station, Antenna>,
    /// How long frames wait for a verdict.
    patience: Duration,
    now: Duration,
    /// The spectra that may yet be computed, and how many of those for one stretch at a time.
    credit: i64,
    share: i64,
}

impl Sky {
    pub fn new(rate: Rate) -> Self {
        let (antennas, patience, now) = Default::default();
        Self { rate, memory: 0, grid: Grid::new(rate, ECHO, 0), antennas, patience, now, credit: 0, share: 0 }
    }

    /// Changes what all antennas' pieces should fit in.
    pub fn set_memory(&mut self, bytes: u64) {
        self.memory = bytes.max(LEAST_MEMORY);
    }

    /// Forgets all that was believed.
    pub fn forget(&mut self) {
        self.antennas.values_mut().for_each(|it| *it = Antenna::default());
    }

    /// Takes the time, and every station with whether it has broken off.
    pub fn review(&mut self, now: Duration, patience: Duration, all: impl Iterator<Item = (Station, bool)>) {
        let mut old = std::mem::take(&mut self.antennas);
        let antenna =
            |(it, is_broken_off)| (it, Antenna { is_broken_off, ..old.remove(&it).unwrap_or_default() });
        self.antennas = all.map(antenna).collect();
        let grid = Grid::new(self.rate, span(patience), self.memory / self.antennas.len().max(1) as u64);
        if std::mem::replace(&mut self.grid, grid) != grid {
            self.forget();
        }
        let earned = SPECTRA_PER_SECOND * now.saturating_sub(self.now).as_secs_f64();
        self.credit = (self.credit + earned as i64).min(MOST_AT_ONCE);
        self.share = self.credit / self.antennas.values().filter(|it| it.is_broken_off).count().max(1) as i64;
        (self.now, self.patience) = (now, patience);
    }

    pub fn keep(&mut self, Arrival { frame, at, .. }: &Arrival) {
        let (length, has_others) = (self.grid.within(span(self.patience)), self.antennas.len() > 1);
        if let Some(antenna) = self.antennas.get_mut(&frame.station).filter(|_| has_others) {
            antenna.kept.keep(frame, self.grid, length);
            (antenna.kept_at, antenna.is_broken_off) = (antenna.kept_at.max(*at), false);
        }
    }

    /// Notes that a station's frames are kept from a position on, for their arrivals alone, though those have changed.
    pub fn guess(&mut self, station: Station, position: u64) {
        self.antennas.entry(station).and_modify(|it| it.sure_from = self.grid.from(position));
    }

    fn can_witness(&self, station: Station) -> bool {
        let is_heard = |it: &Antenna| it.kept.end > 0 && it.kept_at + self.patience >= self.now;
        self.antennas.get(&station).is_some_and(|it| !it.is_broken_off && is_heard(it))
    }

    /// The spectra that gave a station a clear fringe with a partner, if that partner's clock is still the same.
    fn needed(&self, station: Station, partner: Station) -> Option<u64> {
        let before = self.antennas[&station].before.get(&partner)?;
        before.needed.filter(|_| before.pieces.start >= self.antennas[&partner].sure_from)
    }

    /// Finds the fringe that a station's last kept frames had with a partner's, unless that is known. Returns false if
    /// that has to wait.
    fn look_back(&mut self, station: Station, partner: Station) -> bool {
        let (own, other, grid) = (&self.antennas[&station], &self.antennas[&partner], self.grid);
        let end = own.kept.end;
        // A fresh look is due once there are as many new pieces as the last one took.
        let is_known = |it: &Before| {
            end.abs_diff(it.pieces.end) <= it.pieces.end - it.pieces.start
                && (end == it.pieces.end || it.pieces.start >= other.sure_from)
        };
        if own.before.get(&partner).is_some_and(is_known) {
            return true;
        } else if self.credit <= 0 {
            return false;
        }
        let first = end.saturating_sub(grid.within(self.patience + ECHO)).max(other.sure_from);
        let both = (first..end)
            .rev()
            .filter_map(|at| Some((at, own.kept.get(at, grid)?, other.kept.get(at, grid)?)));
        let (mut sum, mut before) = (Halves::default(), Before { pieces: end..end, needed: None });
        for (number, one, other) in both.take(MOST_BEFORE as usize) {
            (before.pieces.start, self.credit) = (number, self.credit - 2);
            let look = sum.add(&Spectrum::of(one), &Spectrum::of(other));
            before.needed = look.filter(|it| it.is_proof && it.height >= CLEAR).map(|it| it.spectra);
            if before.needed.is_some() {
                break;
            }
        }
        // Too few pieces in common say nothing against the fringe that they had.
        let old = own.before.get(&partner).filter(|it| it.needed > Some(sum.spectra()));
        if let Some(old) = old.filter(|it| it.pieces.start >= other.sure_from) {
            before = Before { pieces: old.pieces.start..end, needed: old.needed };
        }
        self.antennas.entry(station).and_modify(|it| _ = it.before.insert(partner, before));
        true
    }

    /// Those with which it had a fringe come first, and then those that have been believed for longest.
    fn choose_partners(&mut self, station: Station, turns: usize) -> Option<Vec<Station>> {
        let mut all =
            Vec::from_iter(self.antennas.keys().copied().filter(|&it| it != station && self.can_witness(it)));
        all.sort_by_key(|&it| (self.needed(station, it).is_none(), self.antennas[&it].sure_from));
        let mut found = 0;
        for &partner in all.iter().take(CANDIDATES) {
            if found < PARTNERS {
                self.look_back(station, partner).then_some(())?;
                found += usize::from(self.needed(station, partner).is_some());
            }
        }
        let skipped = if found == 0 { turns * PARTNERS % all.len().max(1) } else { 0 };
        all.rotate_left(skipped);
        all.sort_by_key(|&it| self.needed(station, it).is_none());
        all.truncate(PARTNERS);
        Some(all)
    }

    /// Goes on with the trial of a station's unbroken frames, which end at `end`. They are those of `waiting` from
    /// where the trial has reached.
    pub fn judge(
        &mut self,
        station: Station,
        trial: &mut Trial,
        waiting: &BTreeMap<u64, Arrival>,
        end: u64,
    ) -> Verdict {
        if matches!(trial.verdict, Verdict::Right(_)) || !self.antennas.contains_key(&station) {
            return trial.or(Verdict::Unknown);
        }
        if trial.sums.is_empty() || !trial.sums.iter().all(|it| self.can_witness(it.0)) {
            let Some(partners) = self.choose_partners(station, trial.turns) else { return trial.verdict };
            trial.begin(&partners);
        }
        let Some(known) = trial.sums.iter().map(|it| self.antennas[&it.0].kept.end).min() else {
            return trial.or(Verdict::Unknown);
        };
        let had_one =
            !trial.is_plain_loss && trial.sums.iter().any(|it| self.needed(station, it.0).is_some());
        let (grid, mut share) = (self.grid, self.share.min(self.credit));
        let (oldest, newest) =
            (known.saturating_sub(grid.within(self.patience + ECHO)), known + grid.within(self.patience));
        trial.reached = trial.reached.max(waiting.keys().next().map_or(end, |&it| it.min(end)));
        let numbers = grid.from(trial.reached).max(oldest)..grid.reaching(end).min(known);
        let is_near = grid.from(trial.reached) < newest && oldest < grid.reaching(end);
        for number in numbers {
            if share <= 0 || trial.sums.is_empty() || matches!(trial.verdict, Verdict::Right(_)) {
                break;
            }
            let (position, mut piece) = (grid.position(number), Piece::new(grid.position(number)));
            let first = waiting.range(..=position).next_back().map_or(position, |(&it, _)| it);
            waiting.range(first..position + PIECE as u64).for_each(|(_, it)| piece.fill(&it.frame));
            trial.reached = position + PIECE as u64;
            let cost = piece.whole().map_or(0, |own| self.compare(station, trial, number, own));
            (share, self.credit) = (share - cost, self.credit - cost);
        }
        trial.or(match had_one && is_near {
            true if self.lacks_fringe(station, trial, 2) => Verdict::Unlikely,
            true => Verdict::Open,
            false => Verdict::Unknown,
        })
    }

    /// Whether a trial shows no fringe, from at least this part of the spectra that gave a clear one.
    fn lacks_fringe(&self, station: Station, trial: &Trial, part: u64) -> bool {
        let is_enough = |(partner, sum, _): &(Station, Halves, _)| {
            self.needed(station, *partner).is_some_and(|it| it <= part * sum.spectra())
        };
        !trial.is_plain_loss
            && trial.sums.iter().any(is_enough)
            && trial.sums.iter().all(|it| it.1.height() < FAINT)
            // What gave the fringe may have gone for all antennas.
            && (trial.sums.len() < PARTNERS || trial.control.height() >= FAINT)
    }

    /// Adds a piece to a trial's sums, if all partners have it. Returns how many spectra that took.
    fn compare(&self, station: Station, trial: &mut Trial, number: u64, own: &[u8; PIECE]) -> i64 {
        let piece = |partner, number| self.antennas[&partner].kept.get(number, self.grid);
        let Some(others) = trial.sums.iter().map(|it| piece(it.0, number)).collect::<Option<Vec<_>>>() else {
            return 0;
        };
        let (own, others) = (Spectrum::of(own), Vec::from_iter(others.into_iter().map(Spectrum::of)));
        if let [one, other] = &others[..] {
            trial.control.add(one, other);
        }
        let mut looks = Vec::new();
        for ((partner, sum, (echo, echoes)), other) in trial.sums.iter_mut().zip(&others) {
            let earlier = self.antennas[partner].kept.echo(number, self.grid);
            earlier.into_iter().for_each(|it| echo.add(&own, &Spectrum::of(it)));
            *echoes += u64::from(earlier.is_some());
            if let Some(look) = sum.add(&own, other) {
                // Where the partner had too few samples then, an echo cannot be ruled out.
                let has_no_echo = echo.height() < FAINT * (*echoes as f32 / look.spectra as f32).sqrt();
                looks.push((look, has_no_echo));
            }
        }
        if looks.iter().any(|(look, has_no_echo)| look.is_proof && *has_no_echo) {
            trial.verdict = Verdict::Right(if trial.verdict == Verdict::Wrong { trial.from } else { 0 });
        } else if !looks.is_empty() && self.lacks_fringe(station, trial, 1) {
            trial.verdict = Verdict::Wrong;
            trial.sums.clear();
        }
        if looks.iter().any(|it| it.0.spectra >= MOST_AFTER) {
            let are_deaf = trial.control.height() < FAINT;
            (trial.verdict, trial.turns) = (trial.or(Verdict::Unknown), trial.turns + usize::from(are_deaf));
            trial.sums.clear();
        }
        1 + 2 * others.len() as i64
    }
}

//! Finding a wrong clock that no break has shown: one that was wrong when first heard, or whose step was small or hidden.
//!
//! In each round, every believed antenna is compared with one of them. If most have a fringe, one that has none is
//! [searched](super::search) for a fringe at another time. Only that counts against it, since it may just be deaf.

use std::time::Duration;

use super::search::{Outcome, Search};
use super::{Before, Sky};
use crate::Station;
use crate::assembler::clock::RECENT;
use crate::assembler::fringe::PIECE;
use crate::assembler::{Frame, JITTER};

const ROUND: Duration = Duration::from_millis(500);
/// An antenna that is deaf is searched no more often than this.
const SEARCH_EVERY: Duration = Duration::from_secs(5);
/// It is about a hundredth of a core.
const SPECTRA_PER_SECOND: f64 = 8000.0;
/// A clock that is further off is not believed in the first place.
const FURTHEST: Duration = Duration::from_secs(1);
/// In this time, the turning sky moves no fringe by much.
const LATELY: Duration = Duration::from_secs(60);

/// An antenna whose fringe is at another time.
pub struct Finding {
    pub station: Station,
    /// By how many bytes its clock is behind.
    pub late_by: i64,
    /// Whether it has lately had a fringe at the right time.
    pub has_stepped: bool,
}

#[derive(Default)]
pub struct Audit {
    /// The last one is compared with the others. It changes while most have no fringe with it.
    all: Vec<Station>,
    turns: usize,
    /// The spectra that each of those so far has needed, if it had a fringe.
    needed: Vec<Option<u64>>,
    /// Nothing is compared before then.
    rests_until: Duration,
    /// With the spectra that a fringe should take.
    search: Option<(Search, u64)>,
}

impl Audit {
    pub fn hear(&mut self, frame: &Frame) {
        self.search.iter_mut().for_each(|(it, _)| it.hear(frame));
    }
}

impl Sky {
    /// Forgets that a station has had a fringe, so that its present clock counts as no step.
    pub fn excuse(&mut self, station: Station) {
        self.antennas.entry(station).and_modify(|it| it.agreed_at = None);
    }

    /// Does a moment's work.
    pub fn audit(&mut self) -> Option<Finding> {
        if self.now >= self.audit.rests_until {
            self.compare_next();
        }
        let (search, needed) = self.audit.search.as_mut()?;
        let ([station, partner], needed, outcome) = (search.stations, Some(*needed), search.go_on(self.now)?);
        self.audit.search = None;
        let (Outcome::At(late_by), Some(antenna)) = (outcome, self.antennas.get_mut(&station)) else {
            return None;
        };
        let has_stepped = antenna.agreed_at.take().is_some_and(|it| self.now < it + LATELY);
        // No baseline on Earth has a delay as long as the jitter.
        let least = if has_stepped { 2 * PIECE as u64 } else { self.rate.bytes(JITTER) };
        (late_by.unsigned_abs() > least).then(|| {
            antenna.before.insert(partner, Before { pieces: antenna.kept.end..antenna.kept.end, needed });
            Finding { station, late_by, has_stepped }
        })
    }

    fn compare_next(&mut self) {
        if self.audit.all.is_empty() {
            let mut all = Vec::from_iter(self.antennas.keys().copied().filter(|&it| self.can_witness(it)));
            // Of two, neither is the wrong one.
            if all.len() < 3 {
                return;
            }
            let turn = self.audit.turns % all.len();
            all.rotate_left(turn);
            self.audit.all = all;
        }
        let Audit { all, needed, .. } = &self.audit;
        let pair = [all[needed.len()], all[all.len() - 1]];
        let (fringe, spectra) = match pair.map(|it| self.antennas.get(&it)) {
            [Some(one), Some(other)] => self.last_fringe(one, other, 0),
            _ => (Before { pieces: 0..0, needed: None }, 0),
        };
        self.audit.needed.push(fringe.needed);
        self.audit.rests_until =
            self.now + Duration::from_secs_f64(2.0 * spectra as f64 / SPECTRA_PER_SECOND);
        if self.audit.needed.len() + 1 == self.audit.all.len() {
            self.audit.rests_until = self.audit.rests_until.max(self.now + ROUND);
            self.end_round();
        }
    }

    fn end_round(&mut self) {
        let (all, needed) = (std::mem::take(&mut self.audit.all), std::mem::take(&mut self.audit.needed));
        let Some(&most) =
            needed.iter().flatten().max().filter(|_| 2 * (needed.iter().flatten().count() + 1) > all.len())
        else {
            self.audit.turns += 1;
            return;
        };
        for (station, needed) in all.iter().zip(needed.iter().chain([&Some(most)])) {
            let Some(antenna) = self.antennas.get_mut(station) else { continue };
            antenna.agreed_at = needed.map(|_| self.now).or(antenna.agreed_at);
            antenna.is_at_odds = needed.is_none();
            self.audit.search.take_if(|(it, _)| it.stations[0] == *station && needed.is_some());
        }
        let pair = |(&station, needed): (&Station, &Option<u64>)| {
            let pair = [station, all[all.len() - 1]];
            let is_due =
                self.antennas.get(&station)?.searched_at.is_none_or(|it| it + SEARCH_EVERY <= self.now);
            (needed.is_none() && is_due && pair.iter().all(|&it| self.can_witness(it))).then_some(pair)
        };
        let next =
            all.iter().zip(&needed).filter_map(pair).min_by_key(|it| self.antennas[&it[0]].searched_at);
        let Some(pair) = next.filter(|_| self.audit.search.is_none()) else { return };
        let start = pair.map(|it| self.grid.position(self.antennas[&it].kept.end));
        let reach = (self.patience.saturating_sub(RECENT) + JITTER).min(FURTHEST);
        let search = Search::new(pair, self.rate, (start[0].max(start[1]), self.now), reach, most);
        self.audit.search = Some((search, most));
        self.antennas.entry(pair[0]).and_modify(|it| it.searched_at = Some(self.now));
    }
}

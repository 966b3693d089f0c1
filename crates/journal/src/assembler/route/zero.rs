//! Delays that were not measured against this listener's present antennas.
//!
//! A delay is counted from the middle antenna's. One that was recalled may be counted from other antennas than are
//! heard now, and one that was stated from those of the whole array. All such delays are then off by the same amount.

use std::collections::BTreeMap;

use super::{Delay, Route, Terms};
use crate::Station;

impl Route {
    /// By how much its delay would have to grow to fit its first frames, once they have shown theirs.
    fn misfit(&self, terms: &Terms) -> Option<i64> {
        let run = self.runs.values().find(|it| it.is_latest && !it.has_stepped && !it.is_refuted)?;
        let shown = run.stretches(u64::MAX, terms).pop().filter(|it| it.has_shown_its_delay(None, terms))?;
        Some(terms.time - shown.pace.quickest - self.delay?.latest)
    }

    pub fn shift(&mut self, by: i64) {
        self.delay = self.delay.map(|it| Delay { least: it.least + by, latest: it.latest + by });
    }
}

/// Counts such delays from the present antennas, when their own are first heard.
pub fn align(routes: &mut BTreeMap<Station, Route>, terms: &Terms) {
    for route in routes.values_mut().filter(|it| it.is_stated && !it.is_recalled && it.kept.is_none()) {
        // Most of an array has next to no delay against the date.
        let fits_date = |by: &i64| (terms.time - by - terms.date).abs() <= terms.jitter;
        let by = route.misfit(terms).filter(|it| it.abs() > terms.jitter).filter(fits_date);
        by.into_iter().for_each(|by| route.shift(by));
    }
    let mut recalled = Vec::from_iter(routes.values_mut().filter(|it| it.is_recalled));
    if recalled.iter().all(|it| it.kept.is_none()) {
        let misfits = recalled.iter().filter(|it| !it.runs.is_empty()).map(|it| it.misfit(terms));
        let Some(mut all) = misfits.collect::<Option<Vec<_>>>().filter(|it| !it.is_empty()) else { return };
        all.sort_unstable();
        let by = std::cmp::min_by_key(all[(all.len() - 1) / 2], all[all.len() / 2], |it| it.abs());
        // No antenna's frames come before the date, so delays were not counted from there.
        let is_stepped = (terms.time..terms.time - by).contains(&(terms.date + terms.jitter));
        if is_stepped || by.abs() <= terms.jitter || by.unsigned_abs() > terms.lateness {
            return;
        }
        recalled.iter_mut().for_each(|it| it.shift(by));
    }
    recalled.iter_mut().for_each(|it| it.is_recalled = false);
}

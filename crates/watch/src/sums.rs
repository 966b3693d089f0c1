//! Counters that never fall, from sums whose parts come and go. Prometheus takes any fall for a start from zero.

use std::collections::HashMap;

/// Prometheus has dropped a series that it has not seen for half as long.
const FORGET_SECONDS: f64 = 600.0;

#[derive(Default)]
pub struct Sums {
    time: f64,
    series: HashMap<(&'static str, Vec<String>), Series>,
}

struct Series {
    total: f64,
    sum: f64,
    parts: usize,
    time: f64,
}

impl Sums {
    /// Begins a scrape, at this Unix time.
    pub fn forget_old(&mut self, time: f64) {
        self.time = time;
        self.series.retain(|_, series| series.time > time - FORGET_SECONDS);
    }

    /// All that a sum has been seen to rise while it had the same parts, on top of its first value.
    pub fn total(&mut self, name: &'static str, labels: &[(&str, &str)], parts: usize, sum: f64) -> f64 {
        let first = Series { total: sum, sum, parts, time: self.time };
        let key = (name, labels.iter().map(|label| label.1.into()).collect());
        let series = self.series.entry(key).or_insert(first);
        let rise = if series.parts == parts { (sum - series.sum).max(0.0) } else { 0.0 };
        *series = Series { total: series.total + rise, sum, parts, time: self.time };
        series.total
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_part_that_goes_or_returns_is_neither_taken_off_nor_counted_again() {
        let mut sums = Sums::default();
        let readings = [(4, 400.0), (4, 440.0), (4, 360.0), (4, 400.0), (1, 110.0), (4, 480.0), (4, 520.0)];
        let totals = readings.map(|(parts, sum)| sums.total("firings", &[], parts, sum));
        assert_eq!(totals, [400.0, 440.0, 440.0, 480.0, 480.0, 480.0, 520.0]);
    }
}

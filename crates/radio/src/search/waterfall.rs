//! A few seconds of one beam's deviations, in which boxcars are measured, fitted and erased.
//!
//! The design is explained in `journal/decisions/doubtful-pulses.md` and `journal/decisions/steps-are-subtracted.md`.

use std::collections::VecDeque;
use std::ops::Range;

use kahn_dsp::beamform::POWERS;
use kahn_process::Token;

use super::Boxcar;
use super::settings::delay;
use super::{DEVIATION_STEPS, Grid};

/// Changes to a boxcar's start, width, sweep, first channel and last channel.
type Move = [i32; 5];

/// Either edge, both, and the sweep about the top, the middle and the bottom of the band.
const PULSE_MOVES: [Move; 6] =
    [[1, 0, 0, 0, 0], [0, 1, 0, 0, 0], [-1, 1, 0, 0, 0], [0, 0, 1, 0, 0], [-1, 0, 2, 0, 0], [-1, 0, 1, 0, 0]];
/// A pulse that lies within single values gains only if its width and its sweep come right at once.
const NARROWING_MOVES: [Move; 2] = [[-1, 1, 1, 0, 0], [0, 1, -1, 0, 0]];
const BURST_MOVES: [Move; 5] =
    [[1, 0, 0, 0, 0], [0, 1, 0, 0, 0], [-1, 1, 0, 0, 0], [0, 0, 0, 1, 0], [0, 0, 0, 0, 1]];

/// A boxcar's neighbour in time with this signal-to-noise ratio is part of the same event.
const WING: f64 = 3.0;

pub struct Waterfall<'a> {
    grid: &'a Grid,
    shares: &'a [f64],
    /// The times that it holds. All else counts as 0.
    times: Range<i64>,
    /// For each channel, the sum before each time and after the last.
    totals: Vec<Vec<i32>>,
}

impl<'a> Waterfall<'a> {
    /// `blocks` are `[channel][time]`, and the first starts at `first`.
    pub fn new(grid: &'a Grid, shares: &'a [f64], first: i64, blocks: &VecDeque<Token<i16>>) -> Self {
        let totals = |channel: usize| {
            let (mut totals, mut total) = (Vec::with_capacity(blocks.len() * POWERS + 1), 0);
            totals.push(0);
            for block in blocks {
                totals.extend(block[channel * POWERS..][..POWERS].iter().map(|&value| {
                    total += i32::from(value);
                    total
                }));
            }
            totals
        };
        let times = first..first + (blocks.len() * POWERS) as i64;
        Self { grid, shares, times, totals: (0..grid.channels).map(totals).collect() }
    }

    /// The part of a channel that a boxcar covers, counted from the waterfall's first time.
    pub fn span(&self, boxcar: Boxcar, channel: usize) -> Range<usize> {
        let Range { start: first, end } = self.times;
        let late = i64::from(delay(boxcar.sweep, self.shares[channel]));
        let index = |time: i64| ((time + late).max(first).min(end) - first) as usize;
        index(boxcar.start)..index(boxcar.end())
    }

    pub fn value(&self, channel: usize, time: usize) -> i64 {
        self.sum_over(channel, time..time + 1)
    }

    fn sum(&self, boxcar: Boxcar, channel: usize) -> i64 {
        self.sum_over(channel, self.span(boxcar, channel))
    }

    fn sum_over(&self, channel: usize, span: Range<usize>) -> i64 {
        let totals = &self.totals[channel];
        i64::from(totals[span.end]) - i64::from(totals[span.start])
    }

    /// The same boxcar, with the signal-to-noise ratio that it has here.
    pub fn measured(&self, boxcar: Boxcar) -> Boxcar {
        let sum: i64 = boxcar.channels().map(|channel| self.sum(boxcar, channel)).sum();
        Boxcar { snr: sum as f64 / self.grid.noise(boxcar.channels().len(), boxcar.width), ..boxcar }
    }

    /// A pulse's signal-to-noise ratio, given for each block the channels in the parts that took their own levels, or 0.
    /// Such a level has taken a share of the pulse, but also of the noise.
    pub fn snr_within_parts(&self, pulse: Boxcar, parts: &VecDeque<u16>) -> f64 {
        let channels = self.grid.channels;
        let spans: Vec<_> = (0..channels).map(|channel| self.span(pulse, channel)).collect();
        let mut excess = (0..channels).map(|channel| self.sum(pulse, channel)).sum::<i64>() as f64;
        let mut taken = 0.0;
        for (block, &part) in parts.iter().enumerate().filter(|&(_, &part)| part > 0) {
            let (start, end, part) = (block * POWERS, (block + 1) * POWERS, usize::from(part));
            for (first, spans) in (0..).step_by(part).zip(spans.chunks(part)) {
                let inside: usize =
                    spans.iter().map(|span| (span.start.max(start)..span.end.min(end)).len()).sum();
                let sum: i64 =
                    (first..first + spans.len()).map(|channel| self.sum_over(channel, start..end)).sum();
                let share = inside as f64 / (spans.len() * POWERS) as f64;
                excess -= share * sum as f64;
                taken += share * inside as f64;
            }
        }
        let kept = 1.0 - taken / (channels as f64 * f64::from(pulse.width));
        if kept > 0.0 { excess / (self.grid.noise(channels, pulse.width) * kept.sqrt()) } else { 0.0 }
    }

    /// A boxcar's signal-to-noise ratio against the rest of the blocks that it crosses, each with its own mean and noise in
    /// each channel. No step between blocks can add to that. Zeros are left out, since erasing makes them.
    pub fn snr_within_blocks(&self, boxcar: Boxcar) -> f64 {
        let (mut excess, mut variance) = (0.0, 0.0);
        for channel in boxcar.channels() {
            let span = self.span(boxcar, channel);
            for first in (span.start - span.start % POWERS..span.end).step_by(POWERS) {
                let [count, sum, squares] = self.moments(channel, first..first + POWERS);
                let [inside, own, _] =
                    self.moments(channel, span.start.max(first)..span.end.min(first + POWERS));
                if count > 1.0 {
                    excess += own - inside * sum / count;
                    variance +=
                        (squares - sum * sum / count) / (count - 1.0) * inside * (1.0 - inside / count);
                }
            }
        }
        if variance > 0.0 { excess / f64::sqrt(variance) } else { 0.0 }
    }

    /// How many of these values are not 0, their sum, and that of their squares.
    fn moments(&self, channel: usize, span: Range<usize>) -> [f64; 3] {
        let values =
            self.totals[channel][span.start..=span.end].windows(2).map(|pair| f64::from(pair[1] - pair[0]));
        values.fold([0.0; 3], |[count, sum, squares], it| {
            [count + f64::from(it != 0.0), sum + it, squares + it * it]
        })
    }

    /// The best dispersed boxcar across the whole band that can be reached from `hit`.
    pub fn fit_pulse(&self, hit: Boxcar) -> Boxcar {
        let narrowing = if self.grid.is_coarse { &NARROWING_MOVES[..] } else { &[] };
        self.climb(hit, &[&PULSE_MOVES, narrowing].concat(), self.grid.widest())
    }

    /// The best undispersed boxcar, over any run of channels, that can be reached from where `pulse` is strongest.
    pub fn fit_burst(&self, pulse: Boxcar) -> Boxcar {
        let mut totals = vec![0];
        for channel in 0..self.grid.channels {
            totals.push(totals[channel] + self.sum(pulse, channel));
        }
        let mut best = (f64::MIN, 0..self.grid.channels);
        for count in (0..=self.grid.channels.ilog2()).map(|doublings| 1 << doublings) {
            for first in 0..=self.grid.channels - count {
                let strength = (totals[first + count] - totals[first]) as f64 / (count as f64).sqrt();
                if strength > best.0 {
                    best = (strength, first..first + count);
                }
            }
        }
        let Range { start: first, end } = best.1;
        let start = pulse.start + i64::from(delay(pulse.sweep, self.shares[first.midpoint(end)]));
        let burst = Boxcar { start, sweep: 0, first_channel: first as i32, end_channel: end as i32, ..pulse };
        self.climb(self.measured(burst), &BURST_MOVES, 4 * self.grid.widest())
    }

    /// Takes the best move for as long as one gains, first with long strides and then with ever shorter ones.
    fn climb(&self, mut best: Boxcar, moves: &[Move], widest: i32) -> Boxcar {
        let is_allowed = |boxcar: &Boxcar| {
            (1..=widest).contains(&boxcar.width)
                && (0..=self.grid.longest()).contains(&boxcar.sweep)
                && (0..boxcar.end_channel).contains(&boxcar.first_channel)
                && boxcar.end_channel <= self.grid.channels as i32
        };
        let mut stride = 1 << best.width.max(4).ilog2();
        while stride > 0 {
            let moved = |step: Move| Boxcar {
                start: best.start + i64::from(step[0]),
                width: best.width + step[1],
                sweep: best.sweep + step[2],
                first_channel: best.first_channel + step[3],
                end_channel: best.end_channel + step[4],
                snr: 0.0,
            };
            let steps = moves.iter().flat_map(|step| [stride, -stride].map(|by| step.map(|part| part * by)));
            let tried = steps.map(moved).filter(is_allowed).map(|boxcar| self.measured(boxcar));
            match tried.fold(best, Boxcar::or_stronger) {
                next if next.snr > best.snr => best = next,
                _ => stride /= 2,
            }
        }
        best
    }

    /// Takes an event out, with its wings and what the filter bank leaks of it. Returns all that it changed.
    ///
    /// Where an undispersed one is weaker than the noise, only its channels' mean at each time is subtracted, which
    /// spares a pulse that crosses it. All else is set to 0.
    pub fn erase(&mut self, event: Boxcar) -> Boxcar {
        let stride = event.width + event.sweep / self.grid.channels as i32;
        let is_lit = |start| self.measured(Boxcar { start, width: stride, ..event }).snr >= WING;
        let (mut start, mut end) = (event.start, event.end());
        while is_lit(start - i64::from(stride)) {
            start -= i64::from(stride);
        }
        while is_lit(end) {
            end += i64::from(stride);
        }
        let margin = 2 + event.width / 4 + 2 * event.sweep / self.grid.channels as i32;
        let erased = Boxcar {
            start: start - i64::from(margin),
            width: (end - start) as i32 + 2 * margin,
            first_channel: (event.first_channel - 1).max(0),
            end_channel: (event.end_channel + 1).min(self.grid.channels as i32),
            ..event
        };
        let spared = if event.is_pulse() { 0..0 } else { event.channels() };
        let count = spared.len() as i64;
        let sum_at = |time| spared.clone().map(|channel| self.value(channel, time)).sum();
        let sums: Vec<i64> = self.span(erased, spared.start).map(sum_at).collect();
        for channel in erased.channels() {
            let span = self.span(erased, channel);
            // Whole numbers that add up to the sum.
            let share = |sum: i64| {
                (sum * (channel as i64 + 1)).div_euclid(count) - (sum * channel as i64).div_euclid(count)
            };
            let left = |time: usize| match spared.contains(&channel).then(|| sums[time - span.start]) {
                Some(sum) if sum <= count * DEVIATION_STEPS as i64 => self.value(channel, time) - share(sum),
                _ => 0,
            };
            let values: Vec<_> = span.clone().map(left).collect();
            self.replace(channel, span.start, &values);
        }
        erased
    }

    fn replace(&mut self, channel: usize, first: usize, values: &[i64]) {
        let totals = &mut self.totals[channel][first..];
        let before = totals[values.len()];
        for (time, &value) in values.iter().enumerate() {
            totals[time + 1] = totals[time] + value as i32;
        }
        let removed = before - totals[values.len()];
        totals[values.len() + 1..].iter_mut().for_each(|total| *total -= removed);
    }
}

//! Looking for two antennas' fringe at every offset within some reach.
//!
//! Two stretches of the first antenna's samples are slid along the other's, and must both fit at one place.

use std::sync::Arc;
use std::time::Duration;

use rustfft::num_complex::Complex32;
use rustfft::{Fft, FftPlannerScalar};

use crate::Station;
use crate::assembler::fringe::phase;
use crate::assembler::{Frame, Rate};

/// Samples are added up until a second has no more than this, which bounds memory and work.
const MOST_PER_SECOND: u64 = 400_000;
/// A stretch has this many sums for each spectrum that a clear fringe takes, which makes that about 7 high or more.
const SUMS_PER_SPECTRUM: u64 = 512;
const LONGEST: u64 = 1 << 17;
/// Noise is this high at one offset in 10^11.
const HEIGHT: f32 = 5.0;
/// Beyond the time that its samples take.
const PATIENCE: Duration = Duration::from_secs(3);

pub enum Outcome {
    /// The first antenna's clock is behind by this many bytes.
    At(i64),
    Nowhere,
}

/// One antenna's sums.
struct Record {
    start: u64,
    sums: Vec<[i16; 2]>,
    is_whole: bool,
}

pub struct Search {
    pub stations: [Station; 2],
    records: [Record; 2],
    /// The bytes of a sum, and the sums of the reach and of a stretch.
    step: u64,
    reach: usize,
    length: usize,
    ends_at: Duration,
    fft: Option<Arc<dyn Fft<f32>>>,
    /// How many places have been tried, and the best with its height.
    tried: usize,
    best: (usize, f32),
}

impl Search {
    /// It takes the samples from a position on, which is the present.
    pub fn new(
        stations: [Station; 2],
        rate: Rate,
        (start, now): (u64, Duration),
        reach: Duration,
        spectra: u64,
    ) -> Self {
        let step = 2 * u64::from(rate.0).div_ceil(MOST_PER_SECOND);
        let (reach, length) = (rate.bytes(reach) / step, (spectra * SUMS_PER_SPECTRUM).min(LONGEST));
        let record = |start, count| Record { start, sums: vec![[0; 2]; count as usize], is_whole: false };
        let records = [record(start + reach * step, 2 * length), record(start, 2 * (reach + length))];
        let ends_at =
            now + Duration::from_secs_f64(((reach + length) * step) as f64 / f64::from(rate.0)) + PATIENCE;
        let (reach, length) = (reach as usize, length as usize);
        Self { stations, records, step, reach, length, ends_at, fft: None, tried: 0, best: (0, 0.0) }
    }

    pub fn hear(&mut self, frame: &Frame) {
        let Some(which) = self.stations.iter().position(|&it| it == frame.station) else { return };
        let Record { start, sums, is_whole } = &mut self.records[which];
        let end = *start + sums.len() as u64 * self.step;
        *is_whole |= frame.end() >= end;
        for position in (frame.position.max(*start)..frame.end().min(end)).step_by(2) {
            let sum = &mut sums[((position - *start) / self.step) as usize];
            let sample = &frame.samples[(position - frame.position) as usize..];
            sum.iter_mut()
                .zip(sample)
                .for_each(|(sum, &part)| *sum = sum.saturating_add((part as i8).into()));
        }
    }

    /// Tries a stretch's length of places, once it has its samples.
    pub fn go_on(&mut self, now: Duration) -> Option<Outcome> {
        if !self.records.iter().all(|it| it.is_whole) {
            return (now > self.ends_at).then_some(Outcome::Nowhere);
        } else if self.tried <= 2 * self.reach {
            let places = (self.tried..=2 * self.reach).zip(self.heights(0, self.tried));
            self.best = places.fold(self.best, |best, it| if it.1 > best.1 { it } else { best });
            self.tried += self.length;
            return None;
        }
        let (place, height) = self.best;
        let is_found = height >= HEIGHT && self.heights(self.length, place + self.length)[0] >= HEIGHT;
        Some(if is_found {
            Outcome::At((place as i64 - self.reach as i64) * self.step as i64)
        } else {
            Outcome::Nowhere
        })
    }

    /// How well the first antenna's stretch from one sum on fits the other's sums, at each place from one on.
    fn heights(&mut self, own: usize, other: usize) -> Vec<f32> {
        let (length, points) = (self.length, 2 * self.length);
        let fft = self.fft.get_or_insert_with(|| FftPlannerScalar::new().plan_fft_forward(points));
        let spectrum = |sums: &[[i16; 2]], weight: &dyn Fn(usize) -> f32| {
            let point = |at: usize| {
                sums.get(at)
                    .map_or(Complex32::ZERO, |it| Complex32::new(it[0].into(), it[1].into()) * weight(at))
            };
            let mut points = Vec::from_iter((0..points).map(point));
            fft.process(&mut points);
            points
        };
        // A sharp edge would spread a tone over every channel.
        let taper = |at: usize| (8.0 * at.min(length - at) as f32 / length as f32).min(1.0);
        let mut cross = spectrum(&self.records[0].sums[own..own + length], &taper);
        for (own, other) in cross.iter_mut().zip(spectrum(&self.records[1].sums[other..], &|_| 1.0)) {
            *own = phase(*own) * phase(other).conj();
        }
        fft.process(&mut cross);
        cross[..length].iter().map(|it| (it.norm_sqr() / points as f32).sqrt()).collect()
    }
}

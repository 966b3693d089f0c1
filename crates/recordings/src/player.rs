//! A stream as an antenna gives it: complex samples, from a chosen instant on.

use std::ops::Range;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::{Description, Faults, Position, REAL_MARGIN, Reader, Sample, real_to_complex};

/// Plays a stream.
#[derive(Debug)]
pub struct Player {
    reader: Reader,
    lead: i64,
    span: Range<u64>,
}

/// How far a stream has been played. The default is its start.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    played: u64,
    position: Position,
    /// The real samples on both sides of the next output. The reader is already past them.
    margins: Vec<i8>,
}

impl Progress {
    /// How many complex samples have been played.
    pub fn played(&self) -> u64 {
        self.played
    }

    /// What was wrong with the file so far.
    pub fn faults(&self) -> Faults {
        self.position.faults
    }
}

impl Player {
    /// Starts at this Unix nanosecond. Without one, or if the file tells no time, it starts with the file.
    pub fn new(reader: Reader, start: Option<i128>) -> Self {
        Self { lead: reader.description().lead(start), span: reader.description().span(start), reader }
    }

    /// What the file holds.
    pub fn description(&self) -> &Description {
        self.reader.description()
    }

    /// The complex samples that come from the file. All others are zeros.
    pub fn span(&self) -> Range<u64> {
        self.span.clone()
    }

    /// Fills `samples`, and moves `progress` past them.
    pub fn play(&self, progress: &mut Progress, samples: &mut [Sample]) -> Result<()> {
        self.play_with_holes(progress, samples).map(drop)
    }

    /// The same, which tells about where in `samples` the file has holes.
    pub(crate) fn play_with_holes(
        &self,
        progress: &mut Progress,
        samples: &mut [Sample],
    ) -> Result<Vec<Range<usize>>> {
        let first = progress.played;
        progress.played += samples.len() as u64;
        if self.description().complex {
            return self.read(&mut progress.position, first as i64, samples);
        }
        let mut real = vec![Sample::default(); 2 * (samples.len() + REAL_MARGIN)];
        let start = 2 * first as i64 - REAL_MARGIN as i64;
        if progress.position.sample != self.in_file(start + progress.margins.len() as i64) {
            // A mend has chosen another instant, so they are from another place.
            progress.margins.clear();
        }
        let known = progress.margins.len();
        real.iter_mut().zip(&progress.margins).for_each(|(sample, &re)| sample.re = re);
        let holes = self.read(&mut progress.position, start + known as i64, &mut real[known..])?;
        progress.margins = real[2 * samples.len()..].iter().map(|sample| sample.re).collect();
        real_to_complex(&real, self.description().bits, first, samples);
        // The filter rings on beyond the file's ends.
        let span = self.span();
        let [start, end] =
            [span.start, span.end].map(|at| (at.clamp(first, progress.played) - first) as usize);
        samples[..start].fill(Sample::default());
        samples[end..].fill(Sample::default());
        let place = |real: usize| ((known + real).saturating_sub(REAL_MARGIN) / 2).min(samples.len());
        Ok(holes.into_iter().map(|hole| place(hole.start)..place(hole.end)).collect())
    }

    /// The file's first sample that is at least `from` after the chosen instant.
    fn in_file(&self, from: i64) -> u64 {
        (from - self.lead).max(0) as u64
    }

    /// Reads the file's samples from the one that is `from` after the chosen instant.
    fn read(&self, position: &mut Position, from: i64, samples: &mut [Sample]) -> Result<Vec<Range<usize>>> {
        let (early, rest) = samples.split_at_mut((self.lead - from).clamp(0, samples.len() as i64) as usize);
        early.fill(Sample::default());
        if rest.is_empty() {
            return Ok(Vec::new());
        }
        position.sample = self.in_file(from);
        let holes = self.reader.read_with_holes(position, rest)?;
        Ok(holes.into_iter().map(|hole| early.len() + hole.start..early.len() + hole.end).collect())
    }
}

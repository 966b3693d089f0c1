//! One channel of one thread, with each frame put where its timestamp says.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Context, Result, bail};

use super::file::{Frame, Frames, find_format};
use super::survey::{Outcome, Survey, Surveyed};
use super::thread::Thread;
use super::{FrameFormat, Refusal};
use crate::reader::{LONGEST_GAP_SECONDS, check_choice};
use crate::source_file::SourceFile;
use crate::{Description, Faults, Position, Sample, Selection};

#[derive(Debug)]
pub(crate) struct Stream {
    file: SourceFile,
    format: FrameFormat,
    thread: Thread,
    channel: usize,
    extent: Range<i64>,
    survey: Outcome,
}

impl Stream {
    /// A file that its survey refuses still opens, as its first frame, so that its band can be told.
    pub fn open(
        file: SourceFile,
        selection: &Selection,
        earlier: Option<Survey>,
    ) -> Result<(Self, Description)> {
        let opened = file.open()?;
        let format = find_format(&opened, file.bytes)?;
        let frames = &mut Frames::in_runs(&opened, file.bytes, format).headers();
        let whole = format.frame_bytes as u64;
        let truncation = frames.cut_frame()?.map(|Frame { offset, .. }| {
            let (number, rest) = (offset / whole, file.bytes - offset);
            format!("frame {number} at byte {offset} is truncated after {rest} of its {whole} bytes")
        });
        if let Some(truncation) = truncation.as_ref().filter(|_| file.bytes < whole) {
            bail!("{truncation}");
        }
        check_choice("channel", selection.channel, format.channels)?;

        let thread = Thread::find(frames, selection)?;
        let survey = Survey::of(&file, frames, &thread, &selection.ruling, earlier)?;
        let extent = survey.as_ref().map_or(Ok(0..1), |survey| extent(survey, &thread))?;
        let samples = ((extent.end - extent.start) as u64).checked_mul(thread.frame_samples);
        let description = Description {
            samples: samples
                .filter(|&all| all < 1 << 62)
                .context("its timestamps span an impossible time")?,
            sample_rate: thread.sample_rate(),
            complex: format.complex,
            bits: format.bits,
            start: thread.start_of(extent.start, format.complex),
            centre_frequency: None,
            sideband: thread.sideband(),
            maker: Some(thread.maker),
            station: Some(thread.origin.station),
            unrounded_rate: None,
            objection: None,
            truncation,
            checksum: file.checksum,
            files: vec![(file.path.clone(), file.bytes)],
        };
        Ok((Self { file, format, thread, channel: selection.channel, extent, survey }, description))
    }

    pub fn survey(&self) -> Result<&Survey, Refusal> {
        self.survey.as_deref().map_err(Refusal::clone)
    }

    /// Unpacks the frames that overlap `samples`, and gives the parts that they filled.
    pub fn read(&self, position: &mut Position, samples: &mut [Sample]) -> Result<Vec<Range<usize>>> {
        let own = own(self.survey()?, &self.thread)?;
        let (from, to, frame_samples) =
            (position.sample, position.sample + samples.len() as u64, self.thread.frame_samples);
        let [first, first_whole, end] =
            [from / frame_samples, from.div_ceil(frame_samples), to.div_ceil(frame_samples)]
                .map(|slot| self.extent.end.min(self.extent.start + slot as i64));
        let file = self.file.open()?;
        let (frames, mut filled) =
            (&mut Frames::in_runs(&file, self.file.bytes, self.format), BTreeMap::new());
        let mut unpack = |frames: &mut Frames, slot: i64, frame: Frame| {
            let begins = (slot - self.extent.start) as u64 * frame_samples;
            let (low, high) = (begins.max(from), (begins + frame_samples).min(to));
            if low < high && frame.header.is_valid(self.channel) {
                let (part, skipped) =
                    ((low - from) as usize..(high - from) as usize, (low - begins) as usize);
                self.format.unpack(
                    frames.contents(&frame)?,
                    self.channel,
                    skipped,
                    &mut samples[part.clone()],
                );
                filled.insert(slot, part);
            }
            Ok(())
        };
        for run in &own.runs {
            run.visit(frames, first..end, |header| self.thread.slot(header), &mut unpack)?;
        }
        let Faults { gap_samples, mut missing_frames, .. } = position.faults;
        missing_frames += (end - first_whole) as u64 - filled.range(first_whole..).count() as u64;
        position.faults = Faults { gap_samples, missing_frames, ..own.faults };
        Ok(filled.into_values().collect())
    }
}

fn own<'a>(survey: &'a Survey, thread: &Thread) -> Result<&'a Surveyed> {
    let own = survey.threads.iter().find(|it| it.sender == (thread.id, thread.origin));
    own.with_context(|| {
        format!("most frames of its thread {} are left out, corrupt or of other stations", thread.id)
    })
}

/// Other threads count if they are near, so that threads stay in step if one starts late.
fn extent(survey: &Survey, thread: &Thread) -> Result<Range<i64>> {
    let (own, margin) =
        (&own(survey, thread)?.slots, i64::from(LONGEST_GAP_SECONDS) * thread.slots_per_second());
    let ends = survey.threads.iter().flat_map(|it| [it.slots.start, it.slots.end]);
    let near = ends.filter(|slot| (own.start - margin..=own.end + margin).contains(slot));
    Ok(near.fold(own.clone(), |all, slot| all.start.min(slot)..all.end.max(slot)))
}

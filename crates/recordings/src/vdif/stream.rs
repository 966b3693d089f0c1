//! One channel of one thread, with each frame put where its timestamp says.

use std::collections::BTreeSet;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};

use super::file::FrameFile;
use super::{FrameHeader, unix_second};
use crate::reader::{LONGEST_GAP_SECONDS, RUN_BYTES, check_choice, instant};
use crate::{Description, Position, Sample, Selection};

/// How many valid frames at the start of a file are searched for a thread, and how many invalid ones at
/// either end can add to its length.
const MOST_SURVEYED: usize = 16_384;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Time {
    second: u32,
    number: u32,
}

impl Time {
    fn of(header: &FrameHeader) -> Self {
        Self { second: header.second, number: header.number }
    }
}

impl std::fmt::Display for Time {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "number {} of second {}", self.number, self.second)
    }
}

/// The frames near one end of a file.
#[derive(Default)]
struct Survey {
    /// The first valid frame met of each thread, with its index.
    threads: Vec<(u64, FrameHeader)>,
    times: BTreeSet<Time>,
}

impl Survey {
    /// Reads headers until all threads seem to have had their turns, and the wanted one is among them.
    fn new(
        frames: &FrameFile,
        file: &File,
        indices: impl Iterator<Item = u64>,
        wanted: Option<u16>,
        most_valid: usize,
    ) -> Result<Self> {
        let (mut survey, mut valid) = (Self::default(), 0);
        for index in indices {
            let Some(header) = frames.header(file, index)? else { continue };
            if survey.times.len() < MOST_SURVEYED {
                survey.times.insert(Time::of(&header));
            }
            if header.invalid {
                continue;
            }
            if survey.find(header.thread).is_none() {
                survey.threads.push((index, header));
            }
            valid += 1;
            let has_wanted = wanted.is_none_or(|thread| survey.find(thread).is_some());
            if (has_wanted && valid >= 8 * survey.threads.len()) || valid == most_valid {
                break;
            }
        }
        Ok(survey)
    }

    fn find(&self, thread: u16) -> Option<(u64, FrameHeader)> {
        self.threads.iter().copied().find(|(_, header)| header.thread == thread)
    }

    /// The times met that are too near to `time` to be corrupt, in order.
    fn near(&self, time: Time) -> impl DoubleEndedIterator<Item = Time> {
        let is_near = move |other: &Time| other.second.abs_diff(time.second) <= LONGEST_GAP_SECONDS;
        self.times.iter().copied().filter(is_near)
    }
}

#[derive(Debug)]
pub(crate) struct Stream {
    frames: FrameFile,
    /// The thread's first valid frame.
    first: FrameHeader,
    channel: usize,
    start: Time,
    end: Time,
    /// Unknown only if the file stays within one second, where it does not matter.
    frames_per_second: Option<u64>,
}

impl Stream {
    pub fn open(path: &Path, selection: &Selection) -> Result<(Self, Description)> {
        let file = File::open(path)?;
        let frames = FrameFile::new(path, &file, selection.allow_truncated)?;
        ensure!(selection.polarization == 0, "VDIF has no `polarization`; choose a `thread` or a `channel`");
        check_choice("channel", selection.channel, frames.format.channels)?;

        let head = Survey::new(&frames, &file, 0..frames.frames, selection.thread, MOST_SURVEYED)?;
        let threads: BTreeSet<u16> = head.threads.iter().map(|(_, header)| header.thread).collect();
        let thread = selection.thread.unwrap_or(*threads.first().context("it has no valid frame")?);
        let Some((first_index, first)) = head.find(thread) else {
            bail!("it has no thread {thread}; its threads are {threads:?}");
        };
        let tail = Survey::new(&frames, &file, (0..frames.frames).rev(), Some(thread), usize::MAX)?;
        let (last_index, last) = tail.find(thread).context("it changed while it was read")?;
        let (first_time, last_time) = (Time::of(&first), Time::of(&last));
        ensure!(
            first_time <= last_time,
            "{}: it is {last_time}, earlier than its thread's first frame, {first_time}",
            frames.place(last_index)
        );
        // Other threads and invalid frames count here, so that threads stay in step if one starts late.
        let start = head.near(first_time).next().map_or(first_time, |time| time.min(first_time));
        let end = tail.near(last_time).next_back().map_or(last_time, |time| time.max(last_time));

        let known_rate = first.sample_rate().map(|rate| rate as f64).or(selection.sample_rate);
        let frames_per_second = match known_rate {
            Some(rate) => Some(whole_frames(rate, frames.frame_samples)?),
            None if start.second == end.second => None,
            None => Some(count_frames_per_second(&frames, &file, first_index)?),
        };
        let stream = Self { frames, first, channel: selection.channel, start, end, frames_per_second };
        stream.slot(&first).with_context(|| stream.frames.place(first_index))?;
        stream.slot(&last).with_context(|| stream.frames.place(last_index))?;
        let FrameFile { format, frame_samples, .. } = stream.frames;
        let samples = (stream.frames_until(end) + 1).checked_mul(frame_samples).filter(|&all| all < 1 << 62);
        let sample_rate = frames_per_second.map(|frames| (frames * frame_samples) as f64);
        let second = unix_second(first.epoch, start.second);
        let description = Description {
            start: instant(second * 1_000_000_000, u64::from(start.number) * frame_samples, sample_rate),
            samples: samples.context("its timestamps span an impossible time")?,
            sample_rate,
            complex: format.complex,
            bits: format.bits,
        };
        Ok((stream, description))
    }

    /// Unpacks the frames that overlap `samples`, and gives the index of the first that is not used up.
    pub fn read(&self, position: Position, samples: &mut [Sample]) -> Result<u64> {
        let FrameFile { format, frame_samples, frames: count, .. } = self.frames;
        let file = File::open(&self.frames.path)?;
        let (from, to) = (position.sample, position.sample + samples.len() as u64);
        let run_frames = (RUN_BYTES / format.frame_bytes).max(1);
        let mut buffer = vec![0; run_frames * format.frame_bytes];
        // The frame at `position` was checked against its forerunner by the read that stopped at it.
        let mut previous: Option<FrameHeader> = None;
        for run_start in (position.frame..count).step_by(run_frames) {
            let run = &mut buffer[..run_frames.min((count - run_start) as usize) * format.frame_bytes];
            file.read_exact_at(run, self.frames.offset(run_start))
                .with_context(|| self.frames.place(run_start))?;
            for (index, frame) in (run_start..).zip(run.chunks_exact(format.frame_bytes)) {
                let header = self.frames.check(frame, index)?;
                let Some(header) =
                    header.filter(|header| !header.invalid && header.thread == self.first.thread)
                else {
                    continue;
                };
                let slot = check_order(previous.replace(header), &header).and_then(|()| self.slot(&header));
                let begins = slot.with_context(|| self.frames.place(index))? * frame_samples;
                let (low, high) = (begins.max(from), (begins + frame_samples).min(to));
                if low < high {
                    let part = &mut samples[(low - from) as usize..(high - from) as usize];
                    format.unpack(frame, self.channel, (low - begins) as usize, part);
                }
                if begins + frame_samples > to {
                    return Ok(index);
                }
            }
        }
        Ok(count)
    }

    /// How many frames of the thread, present or not, come before this one.
    fn slot(&self, header: &FrameHeader) -> Result<u64> {
        let (time, Self { start, end, first, .. }) = (Time::of(header), self);
        ensure!(header.epoch == first.epoch, "its epoch is {}, not {}", header.epoch, first.epoch);
        ensure!(header.station == first.station, "its station is {}, not {}", header.station, first.station);
        ensure!((start..=end).contains(&&time), "it is {time}, but the file runs from {start} to {end}");
        if let Some(frames) = self.frames_per_second {
            ensure!(u64::from(time.number) < frames, "it is {time}, but a second has only {frames} frames");
        }
        Ok(self.frames_until(time))
    }

    fn frames_until(&self, time: Time) -> u64 {
        let whole_seconds = u64::from(time.second - self.start.second) * self.frames_per_second.unwrap_or(0);
        (whole_seconds + u64::from(time.number)).saturating_sub(self.start.number.into())
    }
}

fn check_order(previous: Option<FrameHeader>, header: &FrameHeader) -> Result<()> {
    let Some(previous) = previous else { return Ok(()) };
    let (before, time) = (Time::of(&previous), Time::of(header));
    ensure!(time != before, "it repeats {time} of its thread");
    ensure!(time > before, "it is {time}, out of order after {before} of its thread");
    ensure!(
        time.second - before.second <= LONGEST_GAP_SECONDS,
        "it is {time}, more than {LONGEST_GAP_SECONDS} s after {before} of its thread"
    );
    Ok(())
}

fn whole_frames(sample_rate: f64, frame_samples: u64) -> Result<u64> {
    let frames = sample_rate / frame_samples as f64;
    ensure!(
        frames.fract() == 0.0 && (1.0..=f64::from(1 << 24)).contains(&frames),
        "{sample_rate} samples a second make {frames} of its frames, which VDIF cannot number"
    );
    Ok(frames as u64)
}

/// For a file that states no rate: one more than the highest frame number met, up to the end of the first
/// second that frame `from` is followed into.
fn count_frames_per_second(frames: &FrameFile, file: &File, from: u64) -> Result<u64> {
    let (mut first_second, mut highest) = (None, 0);
    for index in from..frames.frames {
        let Some(header) = frames.header(file, index)?.filter(|header| !header.invalid) else { continue };
        // Two ends of a second are seen, so that one lost frame does not shorten them all.
        if header.second > *first_second.get_or_insert(header.second) + 1 {
            break;
        }
        highest = highest.max(header.number);
    }
    Ok(u64::from(highest) + 1)
}

//! Cuts samples into frames.

use std::io::{self, Write};

use anyhow::{Context, Result, ensure};

use super::header::HEADER_BYTES;
use super::{FrameFormat, FrameHeader, Maker};
use crate::Sample;
use crate::packing::OFFSET_BINARY;
use crate::time::header_time;

/// A frame of this many samples still fits in a jumbo Ethernet packet.
const MOST_FRAME_SAMPLES: u32 = 4096;

/// Makes EDV 1 frames of one channel of 8+8-bit samples, and hands each to one `write_all`.
#[derive(Debug)]
pub struct Framer {
    header: FrameHeader,
    frames_per_second: u32,
    frame: Vec<u8>,
    marks_gaps: bool,
}

impl Framer {
    /// Starts at second 0 of epoch 0, in thread 0.
    pub fn new(sample_rate: u32) -> Result<Self> {
        ensure!(
            sample_rate > 0 && sample_rate.is_multiple_of(1000),
            "VDIF states sample rates in whole kHz, which {sample_rate} Hz is not"
        );
        // A second is a whole number of frames, and a frame a whole number of 8-byte words.
        let samples = (4..=MOST_FRAME_SAMPLES)
            .rfind(|&samples| samples % 4 == 0 && sample_rate.is_multiple_of(samples));
        let samples = samples.expect("1000 divides the rate");
        let frame_bytes = HEADER_BYTES + samples as usize * size_of::<Sample>();
        let header = FrameHeader {
            invalid: false,
            epoch: 0,
            second: 0,
            number: 0,
            version: 1,
            thread: 0,
            station: 0,
            format: FrameFormat { frame_bytes, legacy: false, channels: 1, bits: 8, complex: true },
            extended: FrameHeader::stating_rate(sample_rate / 1000),
        };
        Ok(Self {
            header,
            frames_per_second: sample_rate / samples,
            frame: Vec::with_capacity(frame_bytes),
            marks_gaps: false,
        })
    }

    /// Says in every header what made the samples.
    pub fn name(&mut self, maker: Maker) {
        self.header.extended[2..].copy_from_slice(&maker.name());
    }

    /// Says in every header whose samples they are, and marks a frame as invalid if it has only zeros.
    pub fn of_station(&mut self, station: u16) {
        (self.header.station, self.marks_gaps) = (station, true);
    }

    /// Makes the first sample the one that is `sample` after a Unix second. Zeros fill its frame up to it.
    pub fn start_at(&mut self, second: u64, sample: u64) -> Result<()> {
        let (frames, rest) = (sample / self.frame_samples() as u64, sample as usize % self.frame_samples());
        let time = header_time(second + frames / u64::from(self.frames_per_second));
        (self.header.epoch, self.header.second) = time.context("VDIF's dates are from 2000 to 2063")?;
        self.header.number = (frames % u64::from(self.frames_per_second)) as u32;
        Ok(self.write(&vec![Sample::default(); rest], &mut io::sink())?)
    }

    /// The samples in each frame.
    pub fn frame_samples(&self) -> usize {
        (self.header.format.frame_bytes - HEADER_BYTES) / size_of::<Sample>()
    }

    /// Adds samples, and writes the frames that they complete.
    pub fn write(&mut self, samples: &[Sample], out: &mut impl Write) -> io::Result<()> {
        let frame_bytes = self.header.format.frame_bytes;
        let mut parts: &[u8] = bytemuck::cast_slice(samples);
        while !parts.is_empty() {
            if self.frame.is_empty() {
                self.header.encode(&mut self.frame);
            }
            let (fitting, rest) = parts.split_at(parts.len().min(frame_bytes - self.frame.len()));
            self.frame.extend(fitting.iter().map(|part| part ^ OFFSET_BINARY));
            parts = rest;
            if self.frame.len() == frame_bytes {
                self.write_frame(out)?;
                self.frame.clear();
                self.header.number = (self.header.number + 1) % self.frames_per_second;
                self.header.second += u32::from(self.header.number == 0);
            }
        }
        Ok(())
    }

    /// Fills a frame that was begun with zero samples, and writes it.
    pub fn finish(mut self, out: &mut impl Write) -> io::Result<()> {
        if self.frame.is_empty() {
            return Ok(());
        }
        self.frame.resize(self.header.format.frame_bytes, OFFSET_BINARY);
        self.write_frame(out)
    }

    fn write_frame(&mut self, out: &mut impl Write) -> io::Result<()> {
        if self.marks_gaps && self.frame[HEADER_BYTES..].iter().all(|&part| part == OFFSET_BINARY) {
            self.frame.clear();
            FrameHeader { invalid: true, ..self.header }.encode(&mut self.frame);
            self.frame.resize(self.header.format.frame_bytes, OFFSET_BINARY);
        }
        out.write_all(&self.frame)
    }
}

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use kahn_process::prelude::*;

/// A run of times in each of a run of a beam's channels, which is later in the lower ones. Times are in beam values.
#[derive(Clone, Copy, Debug, PartialEq, Pod, Zeroable, Serialize, Deserialize)]
#[repr(C)]
pub struct Boxcar {
    /// Where it starts at the top of the band, since the observation began.
    pub start: i64,
    /// The signal-to-noise ratio of the sum over it.
    pub snr: f64,
    /// Its length.
    pub width: i32,
    /// How much later it starts in channel 0.
    pub sweep: i32,
    /// Its lowest channel.
    pub first_channel: i32,
    /// The channel above its highest.
    pub end_channel: i32,
}

impl Boxcar {
    pub(super) fn across_band(channels: usize, start: i64, width: i32, sweep: i32, snr: f64) -> Self {
        Self { start, snr, width, sweep, first_channel: 0, end_channel: channels as i32 }
    }

    pub(super) fn end(self) -> i64 {
        self.start + i64::from(self.width)
    }

    pub(super) fn channels(self) -> Range<usize> {
        self.first_channel as usize..self.end_channel as usize
    }

    /// A verifier reports interference without a sweep.
    pub(super) fn is_pulse(self) -> bool {
        self.sweep > 0
    }

    /// A pulse covers the whole band, so a verifier reports a doubtful one by starting its channels where they end.
    pub(super) fn doubted(self) -> Self {
        Self { first_channel: self.end_channel, ..self }
    }

    pub(super) fn is_doubtful(self) -> bool {
        self.first_channel > 0 && self.channels().is_empty()
    }

    /// The stronger of the two, or `self` on a tie.
    pub(super) fn or_stronger(self, other: Self) -> Self {
        if other.snr > self.snr { other } else { self }
    }
}

impl Element for Boxcar {
    const TYPE: &'static str = "boxcar";
}

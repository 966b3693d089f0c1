use bytemuck::{Pod, Zeroable};
use kahn_process::Element;
use num_complex::Complex32;

use super::band_check::Check;
use crate::band::Band;
use crate::elements::Quality;

/// What is applied to one channel of one antenna.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub struct Solution {
    /// What the voltages are divided by.
    pub gain: Complex32,
    /// How far it can be trusted.
    pub quality: Quality,
    /// 1 if the integration that this was solved from showed its own applied gain to be wrong, and otherwise 0
    /// or [`Solution::IN_DOUBT`].
    pub was_wrong: u8,
    /// For the gain table. A solver of your own may leave it zero.
    pub check: Check,
}

impl Solution {
    /// What is applied while nothing is known.
    pub const NONE: Self = Self {
        gain: Complex32::ONE,
        quality: Quality { error: f32::INFINITY, weight: 1, beam_weight: Quality::FULL_BEAM_WEIGHT },
        was_wrong: 0,
        check: Check::NONE,
    };

    /// The applied gain was off by too much to count as solved, or the band as a whole showed that it was wrong.
    /// The channel's visibilities have been saved.
    pub const IN_DOUBT: u8 = 2;

    /// The same as it applies to this channel.
    pub fn in_channel(mut self, band: Band, channel: usize) -> Self {
        self.quality.weight *= u16::from(!band.is_aliased(channel));
        self
    }
}

impl Element for Solution {
    const TYPE: &'static str = "solution";
}

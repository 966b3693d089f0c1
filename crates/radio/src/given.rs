//! Gains that are known beforehand. They are taken out of the inputs as cables are, and the solvers find what is left.
//!
//! The design is explained in `journal/decisions/given-gains.md`.

use base64::prelude::*;
use kahn_process::prelude::*;
use num_complex::Complex32;
use serde::{Deserializer, Serializer, de};

/// An array's gains.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct GivenGains {
    /// `[input][channel]`.
    pub gains: PackedGains,
    /// Whether they are applied all night, and not only until better ones are solved.
    pub hold: bool,
}

/// Gains, with 0 where none is known. They are written as little-endian `f32`, real part first, in Base64.
#[derive(Clone, Debug, JsonSchema)]
pub struct PackedGains(#[schemars(with = "String")] pub Vec<Complex32>);

impl Serialize for PackedGains {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        BASE64_STANDARD.encode(bytemuck::cast_slice::<_, u8>(&self.0)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for PackedGains {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = BASE64_STANDARD.decode(String::deserialize(deserializer)?).map_err(de::Error::custom)?;
        Ok(Self(bytemuck::pod_collect_to_vec(&bytes)))
    }
}

/// What one channel's solver is told of them.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Given {
    /// The inputs that have none, in order.
    pub lacking: Vec<usize>,
    /// Whether they are applied all night.
    pub hold: bool,
    /// Whether the solver's estimates start from them, so that each fit is weighed against them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub prior: bool,
}

impl Given {
    /// Whether any of so many inputs has a gain. Those that lack one are then left out of the beams.
    pub(crate) fn has_any(&self, inputs: usize) -> bool {
        self.lacking.len() < inputs
    }
}

impl GivenGains {
    pub(crate) fn of_input(&self, input: usize, channels: usize) -> PackedGains {
        PackedGains(self.gains.0[input * channels..][..channels].into())
    }

    pub(crate) fn of_channel(&self, channel: usize, channels: usize) -> Given {
        let gains = self.gains.0[channel..].iter().step_by(channels).enumerate();
        let lacking = gains.filter(|(_, gain)| **gain == Complex32::ZERO).map(|(input, _)| input);
        Given { lacking: lacking.collect(), hold: self.hold, prior: !self.hold }
    }
}

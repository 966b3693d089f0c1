//! The size of the corner turn's packets.
//!
//! The design is explained in `journal/decisions/packet-size.md`.

use kahn_process::prelude::*;

/// Nine cost the full array's machines a ninth less CPU, but one slow owner then holds the night up, and its memory
/// keeps too few tokens for a worker to be replaced alone. State more where workers are larger than two cores and 2 GiB.
const USUAL: usize = 3;
const MOST: usize = 64;

/// How many neighbouring inputs share a packer, and so the packets of the corner turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(try_from = "usize")]
pub struct PacketInputs(usize);

impl PacketInputs {
    /// The number itself.
    pub fn get(self) -> usize {
        self.0
    }

    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

impl Default for PacketInputs {
    fn default() -> Self {
        Self(USUAL)
    }
}

impl TryFrom<usize> for PacketInputs {
    type Error = String;

    fn try_from(inputs: usize) -> Result<Self, String> {
        let is_allowed = (1..=MOST).contains(&inputs);
        is_allowed.then_some(Self(inputs)).ok_or(format!("a packet has 1 to {MOST} inputs, not {inputs}"))
    }
}

impl std::str::FromStr for PacketInputs {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        text.parse::<usize>().map_err(|error| error.to_string())?.try_into()
    }
}

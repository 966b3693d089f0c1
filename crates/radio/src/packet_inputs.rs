//! The size of the corner turn's packets.
//!
//! The design is explained in `journal/decisions/packet-size.md`.

use kahn_process::prelude::*;

const LEAST_USUAL: usize = 3;
/// Nine live antennas take most of a core, and their dump queues a third of 2 GiB.
const MOST_USUAL: usize = 9;
/// Packets get three inputs more for each so many in the array, which leaves 134 packers to share out.
const INPUTS_FOR_STEP: usize = 400;
const MOST: usize = 64;

/// How many neighbouring inputs share a packer, and so the packets of the corner turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(try_from = "usize")]
pub struct PacketInputs(usize);

impl PacketInputs {
    /// The usual size. It does not depend on the cluster, so that a job can go on with other workers.
    pub fn for_array(inputs: usize) -> Self {
        Self((inputs / INPUTS_FOR_STEP * LEAST_USUAL).clamp(LEAST_USUAL, MOST_USUAL))
    }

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
        Self(LEAST_USUAL)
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

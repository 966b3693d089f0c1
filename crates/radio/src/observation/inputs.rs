//! Where each antenna's raw blocks come from.

use std::num::NonZeroU64;
use std::path::Path;

use kahn_kinds::{Live, Slice};
use kahn_network::{ByteSize, Network, ProcessHandle};
use kahn_process::Params;
use kahn_process::prelude::*;
use kahn_recordings::Recording;

use super::Plan;
use super::live::Sending;
use crate::antenna::channelizer::LEAST_GAP;
use crate::antenna::generator::Generator;

/// An antenna's source: a `kind` and its parameters, less those that the observation fills in.
#[derive(Debug, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum Input {
    Generator {},
    Recording(Box<Recording>),
    Live(Sending),
    /// Any other kind with no input, whose one output has raw blocks.
    #[serde(skip)]
    Other {
        kind: String,
        params: Params,
    },
}

impl Input {
    /// Reads an `input` table. A recording's path is taken from `directory`.
    pub fn parse(mut table: Params, directory: &Path) -> Result<Self> {
        let kind =
            table.get("kind").and_then(|kind| kind.as_str()).context("`input` needs a `kind`")?.to_owned();
        if ![Generator::NAME, Recording::NAME, Live::NAME].contains(&kind.as_str()) {
            table.remove("kind");
            return Ok(Self::Other { kind, params: table });
        }
        let mut input = Self::deserialize(table)?;
        if let Self::Recording(recording) = &mut input {
            recording.path = std::path::absolute(directory.join(&recording.path))?;
        }
        Ok(input)
    }

    /// Makes it that of one of two polarisations, where the array has one `input` for both.
    pub fn of_polarisation(mut self, polarisation: usize) -> Result<Self> {
        ensure!(
            !matches!(&self, Self::Live(sending) if sending.station.is_some()),
            "X and Y each need their own station; give a list of two inputs, or a table's `station_x` and `station_y`"
        );
        if let Some(recording) = self.recording_mut() {
            ensure!(
                recording.thread.is_none() && recording.polarization == 0,
                "its `input` picks one stream; give a list of two inputs, for X and Y"
            );
            recording.polarization = polarisation;
        }
        Ok(self)
    }

    pub fn recording_mut(&mut self) -> Option<&mut Recording> {
        if let Self::Recording(recording) = self { Some(recording) } else { None }
    }

    /// Adds the source of antenna `number`, and returns the process whose output 0 has its blocks.
    pub fn add_to(&self, network: &mut Network, plan: &Plan, number: usize) -> ProcessHandle {
        let (name, integration) = (format!("antenna_{number}"), plan.checkpoint_blocks());
        let size = ByteSize(plan.instrument.source_bytes() as u64);
        if let antenna @ Some(_) = plan.live_antenna(number) {
            return network.add(name, Live { size, antenna });
        }
        let endless = match self {
            Self::Generator {} => {
                let generator = Generator {
                    antenna: plan.simulated[number],
                    field: plan.instrument.field.clone(),
                    blocks: plan.simulated_blocks(),
                    integration,
                    pace: plan.pace,
                    gaps: Vec::new(),
                    catalogue: Default::default(),
                };
                return network.add(name, generator);
            }
            Self::Recording(given) => {
                let recording = Recording {
                    path: given.path.clone(),
                    leave_out: given.leave_out.clone(),
                    blocks: plan.blocks.into_iter().chain(given.blocks).min(),
                    least_gap: given.least_gap.max(Some(LEAST_GAP as u16)),
                    pace: plan.pace.or(given.pace),
                    checkpoint_blocks: NonZeroU64::new(integration),
                    player: None,
                    file_sums: Vec::new(),
                    guards: Vec::new(),
                    ..**given
                };
                return network.add(name, recording);
            }
            Self::Live(_) => network.add(name, Live { size, antenna: None }),
            Self::Other { kind, params } => network.add_untyped(name, kind, params.clone()),
        };
        let Some(blocks) = plan.blocks else { return endless };
        let limit = network.add(format!("time_limit_{number}"), Slice { skip: 0, take: Some(blocks) });
        network.connect(endless.output_at(0), limit.input(Slice::IN));
        limit
    }
}

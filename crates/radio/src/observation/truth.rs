//! What the generators put in the sky, to check results against.

use kahn_process::Result;
use serde::Serialize;

use super::{Manifest, Plan};
use crate::sky::{Pulse, Storm, Tone};
use crate::units::CHANNELS;

/// All that a simulated observation should find.
#[derive(Clone, Debug, Serialize)]
pub struct Truth {
    /// The array, the sources and the beams.
    #[serde(flatten)]
    pub manifest: Manifest,
    /// The seed.
    pub seed: u64,
    /// How many blocks of 262,144 samples each source gives. Storms and tones count in these, and in 256 channels.
    pub blocks: u64,
    /// The pulses.
    pub pulses: Vec<Pulse>,
    /// The storms.
    pub storms: Vec<StormTruth>,
    /// The background interference, in order of its start.
    pub tones: Vec<Tone>,
    /// For each integration, each input's gain in the middle of it, as real and imaginary part.
    pub gains: Vec<Vec<[f64; 2]>>,
}

/// A storm, and whom it reaches.
#[derive(Clone, Debug, Serialize)]
pub struct StormTruth {
    /// When and where.
    #[serde(flatten)]
    pub storm: Storm,
    /// The antennas within it.
    pub antennas: Vec<usize>,
}

impl Truth {
    pub(super) fn of(plan: &Plan) -> Result<Self> {
        let (simulation, blocks) = (plan.simulated[0].simulation, plan.simulated_blocks());
        let band = plan.instrument.band;
        let (integration, all) =
            (plan.instrument.integration, (blocks * CHANNELS as u64).div_ceil(band.channels as u64));
        let reach = |storm: Storm| {
            let covered = plan.simulated.iter().filter(|antenna| storm.covers(antenna.position));
            StormTruth { antennas: covered.map(|antenna| antenna.number).collect(), storm }
        };
        let starting =
            |block| simulation.tones(block).into_iter().filter(move |tone| tone.blocks.start == block);
        let gains_from = |first: u64| {
            let middle = band.source_blocks(first.midpoint(all.min(first + integration)));
            let gains =
                (0..plan.simulated.len()).map(|antenna| simulation.gain(antenna).at(simulation.band, middle));
            gains.map(|gain| [gain.re, gain.im]).collect()
        };
        Ok(Self {
            manifest: plan.instrument.manifest()?,
            seed: simulation.seed,
            blocks,
            pulses: simulation.pulses(0..blocks, plan.instrument.field.beams()).collect(),
            storms: simulation.storms(0..blocks).map(reach).collect(),
            tones: (0..blocks).flat_map(starting).collect(),
            gains: (0..all).step_by(integration as usize).map(gains_from).collect(),
        })
    }
}

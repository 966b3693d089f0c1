//! Forming one channel's beams.
//!
//! An antenna's weight in the beam towards `d` is `round(52 * conj(a(r, d)) * beam_weight / 256)`. A value is
//! `|sum(weight * q)|^2`, summed exactly over 16 spectra and rounded to `f32`. Under a turning sky, `d` is
//! taken in the middle of each run of 8 blocks. For an array whose default integration is under 32 blocks, a
//! run is a quarter of that. With two polarisations, whose sums are `x` and `y`, I, Q, U and V are the sums
//! of `|x|^2 + |y|^2`, `|x|^2 - |y|^2`, and twice the real and the imaginary part of `x conj(y)`.

use std::collections::BTreeMap;
use std::ops::Range;

use kahn_dsp::beamform::{POWERS, form_beams, form_stokes, quantize_weight, scratch_bytes};
use kahn_dsp::{Ci8, SPECTRA};
use kahn_process::prelude::*;

use super::antenna_rows;
use crate::band::Band;
use crate::elements::{Quality, Sample};
use crate::saturation::SaturatedRows;
use crate::sky::{Direction, Field, Layout, steady_blocks, steering};
use crate::{PacketInputs, check_integration, selected_isa, takes_solution};

/// Under a turning sky, the beams are steered afresh after this many blocks, or sooner in a large array.
const STEERING_BLOCKS: u64 = 8;

/// The second half of the corner turn: reads one channel's packet from each packer, writes the beams' powers
/// as `[beam][time]`, and passes the packets on, less what is saturated. From the third integration on, it reads the antennas' weights at
/// the start of each. With two polarisations, the beams' Stokes Q, U and V follow their powers.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Beamformer {
    /// What the antennas sample.
    #[serde(default, skip_serializing_if = "Band::is_seeded")]
    pub band: Band,
    /// The frequency channel.
    pub channel: usize,
    /// The antennas.
    pub layout: Layout,
    /// The beams.
    pub field: Field,
    /// Blocks in an integration.
    pub integration: u64,
    /// Inputs in each packet but the last: three unless stated.
    #[serde(default, skip_serializing_if = "PacketInputs::is_default")]
    pub packet_inputs: PacketInputs,
    /// The inputs that are left out until the first solution, in order: those with no given gain, where others have one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lacking: Vec<usize>,
    /// By number, the beams that an operator has pointed elsewhere. As in the field, a direction is that at the start.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub pointings: BTreeMap<usize, Direction>,
    /// The weights as `[polarisation][beam][antenna]`, and the blocks that they are for.
    #[serde(skip)]
    pub steered: Option<(Range<u64>, Vec<Ci8>)>,
}

pub const WEIGHTS: In<u16> = In::new(0, "weights");
pub const PACKERS: In<Sample> = In::new(1, "packer");
pub const PACKETS: Out<Sample> = Out::new(0, "packets");
pub const BEAMS: Out<f32> = Out::new(1, "powers");

#[derive(Default, Serialize, Deserialize)]
pub struct Forming {
    next_block: u64,
    /// Each antenna's [`Quality::beam_weight`], or none before the first solution.
    shares: Token<u16>,
}

impl Beamformer {
    /// What it writes for a block.
    fn values(&self) -> usize {
        self.band.polarisations.pow(2) * self.field.beams() * POWERS
    }

    fn weights(&mut self, &Forming { next_block: block, ref shares }: &Forming) -> &[Ci8] {
        self.steered.take_if(|(blocks, _)| !blocks.contains(&block));
        let (_, weights) = self.steered.get_or_insert_with(|| {
            let (catalogue, positions) = (self.field.catalogue(), self.layout.positions());
            let run = match catalogue.pole {
                Some(_) => (steady_blocks(self.band, &positions) / 4).clamp(1, STEERING_BLOCKS),
                None => u64::MAX,
            };
            let first = block / run * run;
            let seconds = (first as f64 + run as f64 / 2.0) * self.band.block_seconds();
            let frequency = catalogue.phase_frequency(self.band, self.channel);
            let full = Quality::FULL_BEAM_WEIGHT;
            let (count, each) = (self.band.polarisations, catalogue.beams.len() * positions.len());
            let mut weights = vec![Ci8::default(); count * each];
            for (beam, direction) in catalogue.beams.iter().enumerate() {
                let offset = catalogue.offset(*self.pointings.get(&beam).unwrap_or(direction), seconds);
                for (antenna, &position) in positions.iter().enumerate() {
                    let phase = steering(position, offset, frequency);
                    for polarisation in 0..count {
                        let input = antenna * count + polarisation;
                        let first_share = || full * u16::from(self.lacking.binary_search(&input).is_err());
                        let share = shares.get(input).copied().unwrap_or_else(first_share);
                        let weight = phase * (f64::from(share) / f64::from(full));
                        weights[polarisation * each + beam * positions.len() + antenna] =
                            quantize_weight(weight.re as f32, -weight.im as f32);
                    }
                }
            }
            (first..first + run, weights)
        });
        weights
    }
}

impl Kind for Beamformer {
    const NAME: &str = "beamformer";
    const KEEPS_TIME: bool = true;
    const SETTINGS: Settings = Settings { names: &["pointings"], input: 1 };
    const VERSION: u32 = 2;
    type State = Forming;
    type Input = (Vec<Token<Sample>>, Option<Token<u16>>);

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        let beams = self.field.beams();
        let inputs = crate::count_inputs(self.band, self.layout.antennas(), beams)?;
        crate::check_channel(self.band, self.channel)?;
        check_integration(self.integration)?;
        for (&beam, direction) in &self.pointings {
            let length: f64 = direction.iter().map(|part| part * part).sum();
            ensure!(
                beam < self.field.beams() && (length - 1.0).abs() < 1e-6,
                "pointing {beam} must be a beam's, and a unit vector"
            );
        }
        let packers = inputs.div_ceil(self.packet_inputs.get());
        let (row_bytes, power_bytes) = (SPECTRA * size_of::<Sample>(), self.values() * size_of::<f32>());
        declare.input(WEIGHTS);
        declare.input_row(PACKERS, packers);
        (declare.output(PACKETS, Size::Exactly(inputs.min(self.packet_inputs.get()) * row_bytes)))
            .tokens(packers as u32)
            .traffic(self.band.per_second(inputs * row_bytes));
        declare.output(BEAMS, Size::Exactly(power_bytes)).traffic(self.band.per_second(power_bytes));
        declare.state_bytes = inputs * size_of::<u16>();
        declare.table_bytes = beams * inputs * size_of::<Ci8>();
        declare.scratch_bytes = self.band.polarisations * scratch_bytes(self.layout.antennas(), beams);
        declare.cost = self.band.cost(2.0 + inputs as f64 * (0.5 + 0.02 * beams as f64));
        Ok(())
    }

    fn step(&self) -> Option<f64> {
        Some(self.band.block_seconds())
    }

    fn read(&self, state: &Forming, reads: &mut Reads) -> Read<Self::Input> {
        let is_due = takes_solution(state.next_block, self.integration);
        Ok((
            reads.read_row(PACKERS, reads.input_count() - 1)?,
            is_due.then(|| reads.read(WEIGHTS)).transpose()?,
        ))
    }

    fn fire(
        &mut self,
        state: &mut Forming,
        (mut packets, shares): Self::Input,
        writes: &mut Writes,
    ) -> Result<()> {
        if let Some(shares) = shares.filter(|shares| **shares != *state.shares) {
            (state.shares, self.steered) = (shares, None);
        }
        let inputs = self.layout.antennas() * self.band.polarisations;
        let saturated = SaturatedRows::unmark(&mut packets);
        if !saturated.are_most_of(inputs) {
            saturated.zero(&mut packets);
        }
        let rows = antenna_rows(&packets, inputs)?;
        let mut powers = Token::zeroed(self.values());
        if self.band.polarisations == 1 {
            form_beams(selected_isa()?, &rows, self.weights(state), powers.make_mut());
        } else {
            let (x, y): (Vec<_>, Vec<_>) = rows.as_chunks().0.iter().map(|&[x, y]| (x, y)).unzip();
            let weights = self.weights(state);
            form_stokes(
                selected_isa()?,
                [&x, &y],
                weights.split_at(weights.len() / 2).into(),
                powers.make_mut(),
            );
        }
        writes.write(BEAMS, powers);
        saturated.zero(&mut packets);
        packets.into_iter().for_each(|packet| writes.write(PACKETS, packet));
        state.next_block += 1;
        Ok(())
    }
}

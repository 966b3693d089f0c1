use kahn_dsp::beamform::{POWERS, form_beams, quantize_weight, scratch_bytes};
use kahn_dsp::{Ci8, SPECTRA};
use kahn_process::prelude::*;

use super::antenna_rows;
use crate::band::Band;
use crate::elements::Sample;
use crate::selected_isa;
use crate::sky::{Field, Layout, steering};
use crate::units::PACKET_ANTENNAS;

/// Under a turning sky, the beams are steered afresh after this many blocks.
const STEERING_BLOCKS: u64 = 8;

/// The second half of the corner turn: reads one channel's packet from each packer, writes the beams' powers
/// as `[beam][time]`, and passes the packets on.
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
    /// The weights, and the run of [`STEERING_BLOCKS`] that they are for.
    #[serde(skip)]
    pub steered: Option<(u64, Vec<Ci8>)>,
}

pub const PACKERS: In<Sample> = In::new(0, "packer");
pub const PACKETS: Out<Sample> = Out::new(0, "packets");
pub const BEAMS: Out<f32> = Out::new(1, "powers");

impl Beamformer {
    fn weights(&mut self, block: u64) -> &[Ci8] {
        let is_turning = matches!(&self.field, Field::Listed(catalogue) if catalogue.pole.is_some());
        let run = if is_turning { block / STEERING_BLOCKS } else { 0 };
        self.steered.take_if(|(steered, _)| *steered != run);
        let (_, weights) = self.steered.get_or_insert_with(|| {
            let (catalogue, positions) = (self.field.catalogue(), self.layout.positions());
            let seconds = (run as f64 + 0.5) * STEERING_BLOCKS as f64 * self.band.block_seconds();
            let frequency = catalogue.phase_frequency(self.band, self.channel);
            let mut weights = Vec::with_capacity(catalogue.beams.len() * positions.len());
            for &beam in &catalogue.beams {
                let direction = catalogue.turned(beam, seconds);
                let phases = positions.iter().map(|&position| steering(position, direction, frequency));
                weights.extend(phases.map(|phase| quantize_weight(phase.re as f32, -phase.im as f32)));
            }
            (run, weights)
        });
        weights
    }
}

impl Kind for Beamformer {
    const NAME: &str = "beamformer";
    /// The next block.
    type State = u64;
    type Input = Vec<Token<Sample>>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        let (antennas, beams) = (self.layout.antennas(), self.field.beams());
        let packers = antennas.div_ceil(PACKET_ANTENNAS);
        let (row_bytes, power_bytes) = (SPECTRA * size_of::<Sample>(), beams * POWERS * size_of::<f32>());
        declare.input_row(PACKERS, packers);
        (declare.output(PACKETS, Size::Exactly(antennas.min(PACKET_ANTENNAS) * row_bytes)))
            .tokens(packers as u32)
            .traffic(self.band.per_second(antennas * row_bytes));
        declare.output(BEAMS, Size::Exactly(power_bytes)).traffic(self.band.per_second(power_bytes));
        declare.table_bytes = beams * antennas * size_of::<Ci8>();
        declare.scratch_bytes = scratch_bytes(antennas, beams);
        declare.cost = self.band.cost(2.0 + antennas as f64 * (0.5 + 0.02 * beams as f64));
        Ok(())
    }

    fn read(&self, _: &u64, reads: &mut Reads) -> Read<Self::Input> {
        reads.read_row(PACKERS, reads.input_count())
    }

    fn fire(&mut self, block: &mut u64, packets: Self::Input, writes: &mut Writes) -> Result<()> {
        let rows = antenna_rows(&packets, self.layout.antennas())?;
        let mut powers = Token::zeroed(self.field.beams() * POWERS);
        form_beams(selected_isa()?, &rows, self.weights(*block), powers.make_mut());
        writes.write(BEAMS, powers);
        packets.into_iter().for_each(|packet| writes.write(PACKETS, packet));
        *block += 1;
        Ok(())
    }
}

use std::time::Duration;

use kahn_process::prelude::*;

use crate::elements::{BLOCK_BYTES, Sample};
use crate::selected_isa;
use crate::sky::{Catalogue, Field, MEMO_BYTES, SimulatedAntenna};
use crate::spares::SPARE_BYTES;

/// Writes a simulated antenna's blocks of raw samples.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Generator {
    /// Which antenna, under which sky.
    pub antenna: SimulatedAntenna,
    /// The sources, and the beams that pulses come from.
    pub field: Field,
    /// How many blocks it writes.
    pub blocks: u64,
    /// Blocks in an integration. Checkpoints prefer to fall between two.
    pub integration: u64,
    /// Releases blocks by the clock, at this many times real time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pace: Option<f64>,
    /// Ranges of its bytes that are zeros instead, as where a live night had gaps.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub gaps: Vec<[u64; 2]>,
    #[serde(skip)]
    pub catalogue: Catalogue,
}

pub const RAW: Out<Sample> = Out::new(0, "raw");

impl Kind for Generator {
    const NAME: &str = "generator";
    const KEEPS_TIME: bool = true;
    /// The next block.
    type State = u64;
    type Input = ();

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        ensure!(self.pace.is_none_or(|pace| pace > 0.0), "`pace` must be above 0");
        crate::check_size(self.antenna.simulation.antennas, self.field.beams())?;
        declare
            .output(RAW, Size::Exactly(BLOCK_BYTES))
            .traffic(self.antenna.simulation.band.per_second(BLOCK_BYTES));
        declare.scratch_bytes = MEMO_BYTES + SPARE_BYTES;
        declare.cost = self.antenna.simulation.band.cost(130.0);
        Ok(())
    }

    fn open(&mut self) -> Result<()> {
        self.catalogue = self.field.catalogue();
        Ok(())
    }

    fn step(&self) -> Option<f64> {
        Some(self.antenna.simulation.band.block_seconds())
    }

    fn read(&self, &block: &u64, reads: &mut Reads) -> Read<()> {
        if block < self.blocks { Ok(()) } else { reads.end() }
    }

    fn fire(&mut self, block: &mut u64, (): (), writes: &mut Writes) -> Result<()> {
        let mut samples = self.antenna.block(selected_isa()?, &self.catalogue, *block);
        let within =
            |byte: u64| byte.saturating_sub(*block * BLOCK_BYTES as u64).min(BLOCK_BYTES as u64) as usize;
        for [from, to] in self.gaps.iter().map(|gap| gap.map(within)).filter(|[from, to]| from < to) {
            bytemuck::cast_slice_mut::<_, u8>(samples.make_mut())[from..to].fill(0);
        }
        writes.write(RAW, samples);
        *block += 1;
        Ok(())
    }

    fn due(&self, &block: &u64) -> Option<Duration> {
        let seconds = (block + 1) as f64 * self.antenna.simulation.band.block_seconds() / self.pace?;
        Some(Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX))
    }

    fn is_cheap_to_save(&self, &block: &u64) -> bool {
        block.is_multiple_of(self.integration)
    }
}

use kahn_dsp::CHANNELS;
use kahn_process::prelude::*;

use crate::band::Band;
use crate::check_integration;
use crate::elements::{Cf32, gathered};
use crate::units::STATION_ANTENNAS;

/// Turns each integration's solutions from channel order to antenna order. It writes the whole table, and to
/// each station a token for each of its antennas.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct GainTable {
    /// What the antennas sample.
    #[serde(default, skip_serializing_if = "Band::is_seeded")]
    pub band: Band,
    /// How many antennas there are.
    pub antennas: usize,
    /// Blocks in an integration.
    pub integration: u64,
}

pub const SOLUTIONS: In<Cf32> = In::new(0, "channel");
pub const TABLE: Out<Cf32> = Out::new(0, "table");
pub const STATIONS: Out<Cf32> = Out::new(1, "station");

impl Kind for GainTable {
    const NAME: &str = "gain_table";
    type State = ();
    type Input = Vec<Token<Cf32>>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        check_integration(self.integration)?;
        let (bytes, blocks) = (CHANNELS * size_of::<Cf32>(), self.integration as f64);
        declare.input_row(SOLUTIONS, CHANNELS);
        let table_bytes = self.antennas * bytes;
        declare.output(TABLE, Size::Exactly(table_bytes)).traffic(self.band.per_second(table_bytes) / blocks);
        (declare.output_row(STATIONS, self.antennas.div_ceil(STATION_ANTENNAS), Size::Exactly(bytes)))
            .tokens(STATION_ANTENNAS as u32)
            .traffic(self.band.per_second(STATION_ANTENNAS * bytes) / blocks);
        declare.cost = self.band.cost(5.0 * self.antennas as f64 / blocks);
        Ok(())
    }

    fn read(&self, (): &(), reads: &mut Reads) -> Read<Self::Input> {
        reads.read_row(SOLUTIONS, CHANNELS)
    }

    fn fire(&mut self, (): &mut (), solutions: Self::Input, writes: &mut Writes) -> Result<()> {
        let antennas: Vec<_> = (0..self.antennas).map(|antenna| gathered(&solutions, antenna, 1)).collect();
        writes.write(TABLE, gathered(&antennas, 0, CHANNELS));
        for (antenna, gains) in antennas.into_iter().enumerate() {
            writes.write(STATIONS.nth(antenna / STATION_ANTENNAS), gains);
        }
        Ok(())
    }
}

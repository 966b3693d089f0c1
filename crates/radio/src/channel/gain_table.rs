use kahn_process::prelude::*;

use super::band_check::Doubts;
use super::solution::Solution;
use crate::band::{Band, is};
use crate::elements::{Cf32, Quality, gathered};
use crate::units::STATION_ANTENNAS;
use crate::{check_integration, check_rules};

/// Turns each integration's solutions from channel order to antenna order. It writes the tables of gains, of their
/// qualities and of the applied gains' bounds, and to each station a token for each of its antennas. Since it sees the whole
/// band, it also marks the applied gains whose jumps are too faint for one channel to show.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct GainTable {
    /// What the antennas sample.
    #[serde(default, skip_serializing_if = "Band::is_seeded")]
    pub band: Band,
    /// How many inputs there are: antennas times polarisations.
    pub antennas: usize,
    /// Blocks in an integration.
    pub integration: u64,
    /// With 1, two gains of an array of 16 or more may be 14% apart. The nights of earlier releases replay with 0, and 20%.
    #[serde(default, skip_serializing_if = "is::<0>")]
    pub rules: usize,
}

pub const SOLUTIONS: In<Solution> = In::new(0, "channel");
pub const GAINS: Out<Cf32> = Out::new(0, "gains");
pub const QUALITIES: Out<Quality> = Out::new(1, "qualities");
pub const BOUNDS: Out<f32> = Out::new(2, "bounds");
pub const STATIONS: Out<Solution> = Out::new(3, "station");

impl Kind for GainTable {
    const NAME: &str = "gain_table";
    const VERSION: u32 = 5;
    type State = Doubts;
    type Input = Vec<Token<Solution>>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        crate::check_size(self.antennas, 1)?;
        ensure!(self.antennas >= self.band.polarisations, "each polarisation needs an input");
        check_integration(self.integration)?;
        check_rules(self.rules)?;
        let (bytes, blocks) = (self.band.channels * size_of::<Solution>(), self.integration as f64);
        declare.input_row(SOLUTIONS, self.band.channels);
        let [gains, qualities, bounds] = [size_of::<Cf32>(), size_of::<Quality>(), size_of::<f32>()]
            .map(|size| self.antennas * self.band.channels * size);
        declare.output(GAINS, Size::Exactly(gains)).traffic(self.band.per_second(gains) / blocks);
        declare.output(QUALITIES, Size::Exactly(qualities)).traffic(self.band.per_second(qualities) / blocks);
        declare.output(BOUNDS, Size::Exactly(bounds)).traffic(self.band.per_second(bounds) / blocks);
        (declare.output_row(STATIONS, self.antennas.div_ceil(STATION_ANTENNAS), Size::Exactly(bytes)))
            .tokens(STATION_ANTENNAS as u32)
            .traffic(self.band.per_second(STATION_ANTENNAS * bytes) / blocks);
        declare.state_bytes = Doubts::bytes(self.antennas, self.band.channels);
        declare.cost = self.band.wide_cost(5.0 * self.antennas as f64 / blocks);
        Ok(())
    }

    fn read(&self, _: &Doubts, reads: &mut Reads) -> Read<Self::Input> {
        reads.read_row(SOLUTIONS, self.band.channels)
    }

    fn fire(&mut self, doubts: &mut Doubts, solutions: Self::Input, writes: &mut Writes) -> Result<()> {
        let mut antennas: Vec<_> =
            (0..self.antennas).map(|antenna| gathered(&solutions, antenna, 1)).collect();
        doubts.judge(&mut antennas, self.band.polarisations, self.rules);
        let all = antennas.iter().flat_map(|solutions| solutions.iter());
        let (gains, qualities): (Vec<_>, Vec<_>) =
            all.clone().map(|solution| (Cf32(solution.gain), solution.quality)).unzip();
        writes.write(GAINS, Token::from_slice(&gains));
        writes.write(QUALITIES, Token::from_slice(&qualities));
        writes.write(BOUNDS, Token::from_slice(&Vec::from_iter(all.map(|solution| solution.check.bound()))));
        for (antenna, solutions) in antennas.into_iter().enumerate() {
            writes.write(STATIONS.nth(antenna / STATION_ANTENNAS), solutions);
        }
        Ok(())
    }
}

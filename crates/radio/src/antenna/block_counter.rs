use kahn_process::prelude::*;

use crate::band::Band;
use crate::check_integration;
use crate::elements::single;

/// Tells each station how many blocks of each integration the whole array has observed. That is all of them, unless
/// one antenna has ended.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct BlockCounter {
    /// What the antennas sample.
    #[serde(default, skip_serializing_if = "Band::is_seeded")]
    pub band: Band,
    /// Blocks in an integration.
    pub integration: u64,
}

/// Any token for each block.
pub const BLOCKS: In = In::new(0, "blocks");
pub const STATIONS: Out<u64> = Out::new(0, "station");

impl Kind for BlockCounter {
    const NAME: &str = "block_counter";
    const KEEPS_TIME: bool = true;
    /// The blocks of this integration so far.
    type State = u64;
    /// Whether there is another.
    type Input = bool;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        check_integration(self.integration)?;
        let (stations, bytes) = (declare.connected.outputs.max(1), size_of::<u64>());
        declare.input(BLOCKS);
        (declare.output_row(STATIONS, stations, Size::Exactly(bytes)))
            .traffic(self.band.per_second(bytes) / self.integration as f64);
        declare.cost = self.band.cost(1.0);
        Ok(())
    }

    fn read(&self, blocks: &u64, reads: &mut Reads) -> Read<bool> {
        match reads.read_or_none(BLOCKS)? {
            None if *blocks == 0 => reads.end(),
            block => Ok(block.is_some()),
        }
    }

    fn fire(&mut self, blocks: &mut u64, is_block: bool, writes: &mut Writes) -> Result<()> {
        *blocks += u64::from(is_block);
        if !is_block || *blocks == self.integration {
            let count = single(std::mem::take(blocks));
            (0..writes.output_count()).for_each(|station| writes.write(STATIONS.nth(station), count.clone()));
        }
        Ok(())
    }
}

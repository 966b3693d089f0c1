use kahn_process::prelude::*;

use crate::band::Band;
use crate::elements::{BLOCK_BYTES, Sample};
use crate::spares::{self, SPARE_BYTES};

/// Waits for the verdict on each raw block, and passes the block on if that is not 0.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct DumpGate {
    /// What the antennas sample.
    #[serde(default, skip_serializing_if = "Band::is_seeded")]
    pub band: Band,
}

pub const VERDICTS: In = In::new(0, "verdicts");
pub const RAW: In<Sample> = In::new(1, "raw");
pub const DUMPED: Out<Sample> = Out::new(0, "dumped");

impl Kind for DumpGate {
    const NAME: &str = "dump_gate";
    type State = ();
    type Input = (Token, Token<Sample>);

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(VERDICTS);
        declare.input(RAW);
        // Two blocks in about 20 s.
        declare
            .output(DUMPED, Size::Exactly(self.band.block_bytes::<Sample>()))
            .traffic(BLOCK_BYTES as f64 / 10.0);
        declare.scratch_bytes = SPARE_BYTES;
        declare.cost = self.band.cost(1.0);
        Ok(())
    }

    fn read(&self, (): &(), reads: &mut Reads) -> Read<Self::Input> {
        Ok((reads.read(VERDICTS)?, reads.read(RAW)?))
    }

    fn fire(&mut self, (): &mut (), (verdict, raw): Self::Input, writes: &mut Writes) -> Result<()> {
        match *verdict {
            [0] => spares::give(raw),
            _ => writes.write(DUMPED, raw),
        }
        Ok(())
    }
}

use kahn_process::prelude::*;

use crate::band::Band;
use crate::elements::{Peak, single};

/// Reads a peak from each input and writes the strongest, or the first of several as strong.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Strongest {
    /// What the antennas sample.
    #[serde(default, skip_serializing_if = "Band::is_seeded")]
    pub band: Band,
}

pub const PEAKS: In<Peak> = In::new(0, "peaks");
pub const STRONGEST: Out<Peak> = Out::new(0, "strongest");

impl Kind for Strongest {
    const NAME: &str = "strongest_peak";
    type State = ();
    type Input = Vec<Token<Peak>>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input_row(PEAKS, declare.connected.inputs.max(1));
        declare
            .output(STRONGEST, Size::Exactly(size_of::<Peak>()))
            .traffic(self.band.per_second(size_of::<Peak>()));
        declare.cost = self.band.cost(20.0);
        Ok(())
    }

    fn read(&self, (): &(), reads: &mut Reads) -> Read<Self::Input> {
        reads.read_row(PEAKS, reads.input_count())
    }

    fn fire(&mut self, (): &mut (), peaks: Self::Input, writes: &mut Writes) -> Result<()> {
        let strongest = peaks.iter().map(|peak| peak[0]).reduce(Peak::or_stronger);
        writes.write(STRONGEST, single(strongest.context("no input")?));
        Ok(())
    }
}

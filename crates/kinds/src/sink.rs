//! The kind that saves a stream in the store.

use kahn_process::SAVED;
use kahn_process::prelude::*;

use crate::params::PASSED_ON;

/// Saves its tokens' bytes, back to back.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct Sink {}

impl Sink {
    /// The tokens to save.
    pub const IN: In = In::new(0, "in");
}

impl Kind for Sink {
    const NAME: &str = "sink";
    type State = ();
    type Input = Token;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(Self::IN);
        declare.sink(PASSED_ON);
        Ok(())
    }

    #[inline]
    fn read(&self, (): &(), reads: &mut Reads) -> Read<Token> {
        reads.read(Self::IN)
    }

    #[inline]
    fn fire(&mut self, (): &mut (), token: Token, writes: &mut Writes) -> Result<()> {
        writes.write(SAVED, token);
        Ok(())
    }
}

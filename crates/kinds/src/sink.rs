//! The kinds that save a stream in the store.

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

/// Saves its tokens' bytes as `sink` does, and keeps only the last of them, for taps and displays.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Tail {
    /// It keeps this much, and a little more.
    pub bytes: Option<crate::ByteSize>,
    /// It keeps what was saved within this long of its last save. With both, it keeps whichever is less.
    pub seconds: Option<f64>,
}

impl Kind for Tail {
    const NAME: &str = "tail";
    type State = ();
    type Input = Token;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        ensure!(self.bytes.is_some() || self.seconds.is_some(), "a tail needs `bytes` or `seconds`");
        ensure!(self.bytes.is_none_or(|bytes| bytes.0 > 0), "`bytes` must be above 0");
        ensure!(
            self.seconds.is_none_or(|seconds| 0.0 < seconds && seconds <= 3600.0),
            "`seconds` is above 0, and up to 3600"
        );
        Sink {}.declare(declare)
    }

    #[inline]
    fn read(&self, (): &(), reads: &mut Reads) -> Read<Token> {
        Sink {}.read(&(), reads)
    }

    #[inline]
    fn fire(&mut self, (): &mut (), token: Token, writes: &mut Writes) -> Result<()> {
        Sink {}.fire(&mut (), token, writes)
    }
}

//! Kinds that send tokens to several outputs.

use kahn_process::prelude::*;

use crate::params::{PASSED_ON, Turn, ports_for};
use crate::words::value;

/// Writes each token to every output. The outputs share its bytes.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct Fork {}

impl Fork {
    /// The tokens.
    pub const IN: In = In::new(0, "in");
    /// The first of the outputs.
    pub const OUT: Out = Out::new(0, "out");
}

impl Kind for Fork {
    const NAME: &str = "fork";
    type State = ();
    type Input = Token;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(Self::IN);
        declare.output_row(Self::OUT, declare.connected.outputs.max(1), PASSED_ON);
        Ok(())
    }

    #[inline(always)]
    fn read(&self, (): &(), reads: &mut Reads) -> Read<Token> {
        reads.read(Self::IN)
    }

    #[inline(always)]
    fn fire(&mut self, (): &mut (), token: Token, writes: &mut Writes) -> Result<()> {
        for (port, token) in std::iter::repeat_n(token, writes.output_count()).enumerate() {
            writes.write(Self::OUT.nth(port), token);
        }
        Ok(())
    }
}

/// Passes tokens to each output in turn.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(default)]
pub struct Deal {
    /// How many tokens each output gets in its turn. Without it, one.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub counts: Vec<u64>,
}

impl Deal {
    /// The tokens.
    pub const IN: In = In::new(0, "in");
    /// The first of the outputs.
    pub const OUT: Out = Out::new(0, "out");
}

impl Kind for Deal {
    const NAME: &str = "deal";
    type State = Turn;
    type Input = Token;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(Self::IN);
        declare.output_row(
            Self::OUT,
            ports_for(&self.counts, declare.connected.outputs, "output")?,
            PASSED_ON,
        );
        Ok(())
    }

    #[inline(always)]
    fn read(&self, _: &Turn, reads: &mut Reads) -> Read<Token> {
        reads.read(Self::IN)
    }

    #[inline(always)]
    fn fire(&mut self, turn: &mut Turn, token: Token, writes: &mut Writes) -> Result<()> {
        writes.write(Self::OUT.nth(turn.port), token);
        turn.advance(&self.counts, writes.output_count());
        Ok(())
    }
}

/// Reads a control token, then passes one token to the output that its value names, modulo their number.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct Switch {}

impl Switch {
    /// Where each token goes.
    pub const CONTROL: In<u64> = In::new(0, "control");
    /// The tokens.
    pub const IN: In = In::new(1, "in");
    /// The first of the outputs.
    pub const OUT: Out = Out::new(0, "out");
}

impl Kind for Switch {
    const NAME: &str = "switch";
    type State = ();
    type Input = (u64, Token);

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(Self::CONTROL);
        declare.input(Self::IN);
        declare.output_row(Self::OUT, declare.connected.outputs.max(1), Size::LikeInputs { first: 1 });
        Ok(())
    }

    #[inline(always)]
    fn read(&self, (): &(), reads: &mut Reads) -> Read<Self::Input> {
        Ok((value(&reads.read(Self::CONTROL)?), reads.read(Self::IN)?))
    }

    #[inline(always)]
    fn fire(&mut self, (): &mut (), (control, token): Self::Input, writes: &mut Writes) -> Result<()> {
        writes.write(Self::OUT.nth((control % writes.output_count() as u64) as usize), token);
        Ok(())
    }
}

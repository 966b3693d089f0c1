//! Kinds that compute new tokens.

use kahn_process::prelude::*;

use crate::ByteSize;
use crate::params::{ONE_WORD, PASSED_ON, Turn, Word, ports_for, token_bytes};
use crate::words::{self, fresh, mix, value};

/// For each token, writes a fresh one with the value `value * mul + add`.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(default)]
pub struct Map {
    /// What the value is multiplied by.
    #[serde(deserialize_with = "Word::parse")]
    #[schemars(with = "Word")]
    pub mul: u64,
    /// What is then added.
    #[serde(deserialize_with = "Word::parse")]
    #[schemars(with = "Word")]
    pub add: u64,
    /// Bytes in each token written: a multiple of 8.
    pub size: ByteSize,
}

impl Default for Map {
    fn default() -> Self {
        Self { mul: 1, add: 0, size: ONE_WORD }
    }
}

impl Map {
    /// The tokens whose values are mapped.
    pub const IN: In<u64> = In::new(0, "in");
    /// The fresh tokens.
    pub const OUT: Out<u64> = Out::new(0, "out");
}

impl Kind for Map {
    const NAME: &str = "map";
    const SETTINGS: Settings = Settings::named(&["mul", "add"]);
    type State = ();
    type Input = u64;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(Self::IN);
        declare.output(Self::OUT, Size::Exactly(token_bytes(self.size)?));
        Ok(())
    }

    #[inline(always)]
    fn read(&self, (): &(), reads: &mut Reads) -> Read<u64> {
        Ok(value(&reads.read(Self::IN)?))
    }

    #[inline(always)]
    fn fire(&mut self, (): &mut (), value: u64, writes: &mut Writes) -> Result<()> {
        writes.write(Self::OUT, fresh(value.wrapping_mul(self.mul).wrapping_add(self.add), self.size.0));
        Ok(())
    }
}

/// Adds a number to every word of each token.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(default)]
pub struct Add {
    /// What is added.
    #[serde(deserialize_with = "Word::parse")]
    #[schemars(with = "Word")]
    pub amount: u64,
}

impl Default for Add {
    fn default() -> Self {
        Self { amount: 1 }
    }
}

impl Add {
    /// The tokens before.
    pub const IN: In<u64> = In::new(0, "in");
    /// The tokens after.
    pub const OUT: Out<u64> = Out::new(0, "out");
}

impl Kind for Add {
    const NAME: &str = "add";
    const SETTINGS: Settings = Settings::named(&["amount"]);
    const EDITS_IN_PLACE: bool = true;
    type State = ();
    type Input = Token<u64>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(Self::IN);
        declare.output(Self::OUT, PASSED_ON);
        Ok(())
    }

    #[inline(always)]
    fn read(&self, (): &(), reads: &mut Reads) -> Read<Token<u64>> {
        reads.read(Self::IN)
    }

    #[inline(always)]
    fn fire(&mut self, (): &mut (), token: Token<u64>, writes: &mut Writes) -> Result<()> {
        let mut token = token.cast();
        self.edit(&mut (), token.make_mut());
        writes.write(Self::OUT, token.cast());
        Ok(())
    }

    #[inline(always)]
    fn edit(&mut self, (): &mut (), token: &mut [u8]) {
        words::add(token, self.amount);
    }
}

/// Reads some tokens from each input in order, and writes a fresh token whose value is a hash of them.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(default)]
pub struct Zip {
    /// How many tokens to read from each input. Without it, one from each.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub counts: Vec<u64>,
    /// Bytes in each token written: a multiple of 8.
    pub size: ByteSize,
}

impl Default for Zip {
    fn default() -> Self {
        Self { counts: Vec::new(), size: ONE_WORD }
    }
}

impl Zip {
    /// The first of the inputs, which take tokens of any type.
    pub const IN: In = In::new(0, "in");
    /// The hashes.
    pub const OUT: Out<u64> = Out::new(0, "out");
}

impl Kind for Zip {
    const NAME: &str = "zip";
    /// Where it is in the round, and the hash so far.
    type State = (Turn, u64);
    /// A token, and the number of inputs.
    type Input = (Token<u64>, usize);

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input_row(Self::IN, ports_for(&self.counts, declare.connected.inputs, "input")?);
        declare.output(Self::OUT, Size::Exactly(token_bytes(self.size)?));
        Ok(())
    }

    #[inline(always)]
    fn read(&self, (turn, _): &Self::State, reads: &mut Reads) -> Read<Self::Input> {
        Ok((reads.read(Self::IN.nth(turn.port))?.cast(), reads.input_count()))
    }

    #[inline(always)]
    fn fire(
        &mut self,
        (turn, hash): &mut Self::State,
        input: Self::Input,
        writes: &mut Writes,
    ) -> Result<()> {
        let (token, inputs) = input;
        *hash = mix(hash.wrapping_add(value(&token))).wrapping_add(words::sum(&token));
        if turn.advance(&self.counts, inputs) {
            writes.write(Self::OUT, fresh(std::mem::take(hash), self.size.0));
        }
        Ok(())
    }
}

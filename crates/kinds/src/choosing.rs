//! Kinds that pass on one stream's tokens: some of them, all, or each many times.

use kahn_process::prelude::*;

use crate::params::PASSED_ON;
use crate::words::value;

/// Passes the tokens for which `low <= value % modulus < high`.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Filter {
    /// What the value is divided by.
    pub modulus: u64,
    /// The least remainder that passes.
    #[serde(default)]
    pub low: u64,
    /// Remainders from this one up are dropped. Without it, there is no upper bound.
    pub high: Option<u64>,
}

impl Filter {
    /// All the tokens.
    pub const IN: In<u64> = In::new(0, "in");
    /// Those that pass.
    pub const OUT: Out<u64> = Out::new(0, "out");
}

impl Kind for Filter {
    const NAME: &str = "filter";
    const SETTINGS: Settings = Settings::named(&["modulus", "low", "high"]);
    type State = ();
    type Input = Token<u64>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        ensure!(self.modulus > 0, "`modulus` must be 1 or more");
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
        if (self.low..self.high.unwrap_or(self.modulus)).contains(&(value(&token) % self.modulus)) {
            writes.write(Self::OUT, token);
        }
        Ok(())
    }
}

/// Drops the first tokens, passes the next, and ends without reading further.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(default)]
pub struct Slice {
    /// How many tokens to drop.
    pub skip: u64,
    /// How many to pass. Without it, all the rest.
    pub take: Option<u64>,
}

impl Slice {
    /// All the tokens.
    pub const IN: In = In::new(0, "in");
    /// Those that pass.
    pub const OUT: Out = Out::new(0, "out");
}

impl Kind for Slice {
    const NAME: &str = "slice";
    /// Tokens read.
    type State = u64;
    type Input = Token;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(Self::IN);
        declare.output(Self::OUT, PASSED_ON);
        Ok(())
    }

    #[inline(always)]
    fn read(&self, index: &u64, reads: &mut Reads) -> Read<Token> {
        let is_done = self.take.is_some_and(|take| index.checked_sub(self.skip) >= Some(take));
        if is_done { reads.end() } else { reads.read(Self::IN) }
    }

    #[inline(always)]
    fn fire(&mut self, index: &mut u64, token: Token, writes: &mut Writes) -> Result<()> {
        if *index >= self.skip {
            writes.write(Self::OUT, token);
        }
        *index += 1;
        Ok(())
    }
}

/// Writes each token several times.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Repeat {
    /// How many times.
    pub times: u64,
}

impl Repeat {
    /// The tokens.
    pub const IN: In = In::new(0, "in");
    /// Their copies.
    pub const OUT: Out = Out::new(0, "out");
}

impl Kind for Repeat {
    const NAME: &str = "repeat";
    /// The token being repeated, and how many more times.
    type State = Option<(Token, u64)>;
    type Input = Option<Token>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(Self::IN);
        declare.output(Self::OUT, PASSED_ON);
        declare.holds_input_tokens = true;
        Ok(())
    }

    #[inline(always)]
    fn read(&self, held: &Self::State, reads: &mut Reads) -> Read<Option<Token>> {
        held.is_none().then(|| reads.read(Self::IN)).transpose()
    }

    #[inline(always)]
    fn fire(&mut self, held: &mut Self::State, read: Option<Token>, writes: &mut Writes) -> Result<()> {
        if let Some((token, times @ 1..)) = read.map(|token| (token, self.times)).or_else(|| held.take()) {
            *held = (times > 1).then(|| (token.clone(), times - 1));
            writes.write(Self::OUT, token);
        }
        Ok(())
    }
}

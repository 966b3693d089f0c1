//! Kinds with no inputs.

use std::time::Duration;

use kahn_process::FED;
use kahn_process::prelude::*;

use crate::params::{ONE_WORD, PASSED_ON, Word, check_rate, due, token_bytes};
use crate::words::{GOLDEN, fresh, mix};
use crate::{ByteSize, Weights};

/// Counts: token `i` is fresh, with the value `start + i * step`.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(default)]
pub struct Count {
    /// How many tokens to write. Without it, there is no end.
    pub tokens: Option<u64>,
    /// The first value.
    #[serde(deserialize_with = "Word::parse")]
    #[schemars(with = "Word")]
    pub start: u64,
    /// What each value adds to the one before.
    #[serde(deserialize_with = "Word::parse")]
    #[schemars(with = "Word")]
    pub step: u64,
    /// Bytes in each token: a multiple of 8.
    pub size: ByteSize,
    /// Tokens a second. Without it, they come as fast as they are taken.
    pub rate: Option<f64>,
}

impl Default for Count {
    fn default() -> Self {
        Self { tokens: None, start: 0, step: 1, size: ONE_WORD, rate: None }
    }
}

impl Count {
    /// The tokens.
    pub const OUT: Out<u64> = Out::new(0, "out");
}

impl Kind for Count {
    const NAME: &str = "count";
    type State = u64;
    type Input = ();

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.output(Self::OUT, Size::Exactly(token_bytes(self.size)?));
        check_rate(self.rate)
    }

    #[inline(always)]
    fn read(&self, index: &u64, reads: &mut Reads) -> Read<()> {
        if self.tokens.is_some_and(|tokens| *index >= tokens) { reads.end() } else { Ok(()) }
    }

    #[inline(always)]
    fn fire(&mut self, index: &mut u64, (): (), writes: &mut Writes) -> Result<()> {
        writes.write(Self::OUT, fresh(self.start.wrapping_add(index.wrapping_mul(self.step)), self.size.0));
        *index += 1;
        Ok(())
    }

    #[inline(always)]
    fn due(&self, index: &u64) -> Option<Duration> {
        due(*index, self.rate)
    }
}

/// Writes fresh tokens with pseudo-random values, which depend only on the seed.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(default)]
pub struct Random {
    /// How many tokens to write. Without it, there is no end.
    pub tokens: Option<u64>,
    /// Chooses the sequence.
    #[serde(deserialize_with = "Word::parse")]
    #[schemars(with = "Word")]
    pub seed: u64,
    /// How many tokens in a row share a value.
    pub run: u64,
    /// How likely each of the values 0, 1, 2 and so on is. Without it, a value is any 64 bits.
    #[serde(skip_serializing_if = "Weights::is_empty")]
    pub weights: Weights,
    /// Bytes in each token: a multiple of 8.
    pub size: ByteSize,
    /// Tokens a second. Without it, they come as fast as they are taken.
    pub rate: Option<f64>,
}

impl Default for Random {
    fn default() -> Self {
        Self { tokens: None, seed: 0, run: 1, weights: Weights::default(), size: ONE_WORD, rate: None }
    }
}

impl Random {
    /// The tokens.
    pub const OUT: Out<u64> = Out::new(0, "out");
}

impl Kind for Random {
    const NAME: &str = "random";
    type State = u64;
    type Input = ();

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        ensure!(self.run > 0, "`run` must be 1 or more");
        ensure!(self.weights.total() != Some(0), "`weights` are all 0; make one larger");
        declare.output(Self::OUT, Size::Exactly(token_bytes(self.size)?));
        check_rate(self.rate)
    }

    #[inline(always)]
    fn read(&self, index: &u64, reads: &mut Reads) -> Read<()> {
        if self.tokens.is_some_and(|tokens| *index >= tokens) { reads.end() } else { Ok(()) }
    }

    #[inline(always)]
    fn fire(&mut self, index: &mut u64, (): (), writes: &mut Writes) -> Result<()> {
        let random = mix(self.seed.wrapping_add((*index / self.run + 1).wrapping_mul(GOLDEN)));
        writes.write(Self::OUT, fresh(self.weights.pick(random), self.size.0));
        *index += 1;
        Ok(())
    }

    #[inline(always)]
    fn due(&self, index: &u64) -> Option<Duration> {
        due(*index, self.rate)
    }
}

/// Writes the bytes that `kahn feed` sends, or an antenna's samples, cut into tokens.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(default)]
pub struct Live {
    /// Bytes in each token: a multiple of 8. The last token may be shorter.
    pub size: ByteSize,
    /// An antenna that the workers listen to, whose samples it writes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub antenna: Option<LiveAntenna>,
}

/// A stretch of one antenna's samples, each a pair of `i8`. A network's antennas differ only in their stations.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct LiveAntenna {
    /// Its VDIF station, which must be in the cluster's map.
    pub station: u16,
    /// Complex samples a second.
    pub sample_rate: u32,
    /// The Unix second of the first sample. Without one, it is a few seconds after the job is submitted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub start: Option<u64>,
    /// How many samples to take. Without a number, it goes on until the job is stopped.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub samples: Option<u64>,
}

impl Default for Live {
    fn default() -> Self {
        Self { size: ONE_WORD, antenna: None }
    }
}

impl Live {
    /// The tokens.
    pub const OUT: Out = Out::new(0, "out");
}

impl Kind for Live {
    const NAME: &str = "live";
    type State = ();
    type Input = Token;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.live(token_bytes(self.size)?);
        let output = declare.output(Self::OUT, PASSED_ON);
        if let Some(LiveAntenna { sample_rate, samples, .. }) = self.antenna {
            ensure!(samples.is_none_or(|it| (1..1 << 56).contains(&it)), "`samples` must be from 1 to 2^56");
            output.traffic(2.0 * f64::from(sample_rate));
        }
        Ok(())
    }

    fn step(&self) -> Option<f64> {
        Some(self.size.0 as f64 / (2.0 * f64::from(self.antenna?.sample_rate)))
    }

    #[inline(always)]
    fn read(&self, (): &(), reads: &mut Reads) -> Read<Token> {
        reads.read(FED)
    }

    #[inline(always)]
    fn fire(&mut self, (): &mut (), token: Token, writes: &mut Writes) -> Result<()> {
        writes.write(Self::OUT, token);
        Ok(())
    }
}

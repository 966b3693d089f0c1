//! Parameters that several kinds share.

use std::borrow::Cow;
use std::fmt;
use std::time::Duration;

use kahn_network::{ByteSize, limits};
use kahn_process::prelude::*;
use schemars::{Schema, SchemaGenerator, json_schema};
use serde::Deserializer;
use serde::de::{self, Visitor};

/// The default size of a token.
pub(crate) const ONE_WORD: ByteSize = ByteSize(8);

/// The size of the tokens that a kind passes on unchanged.
pub(crate) const PASSED_ON: Size = Size::LikeInputs { first: 0 };

/// Checks the `size` of a kind's tokens.
pub(crate) fn token_bytes(size: ByteSize) -> Result<usize> {
    let ByteSize(bytes) = size;
    ensure!(bytes <= limits::TOKEN_BYTES, "`size` is {size}; the most is {}", ByteSize(limits::TOKEN_BYTES));
    let nearest = bytes.max(1).next_multiple_of(8);
    ensure!(bytes == nearest, "`size` is {bytes} bytes, but must be a positive multiple of 8; try {nearest}");
    Ok(bytes as usize)
}

pub(crate) fn check_rate(rate: Option<f64>) -> Result<()> {
    ensure!(rate.is_none_or(|rate| rate > 0.0), "`rate` must be above 0; leave it out for full speed");
    Ok(())
}

/// When token `index` of a paced source is due.
#[inline]
pub(crate) fn due(index: u64, rate: Option<f64>) -> Option<Duration> {
    /// As good as never, yet safe to add to a clock.
    const CENTURY_SECONDS: f64 = 3.2e9;
    rate.map(|rate| Duration::from_secs_f64((index as f64 / rate).min(CENTURY_SECONDS)))
}

/// Checks `counts` against the channels on one side, and returns how many ports to declare.
pub(crate) fn ports_for(counts: &[u64], connected: usize, side: &str) -> Result<usize> {
    ensure!(!counts.contains(&0), "`counts` holds a 0; each must be 1 or more");
    ensure!(
        counts.is_empty() || counts.len() == connected,
        "`counts` needs one number for each {side}, but has {} for {connected} connected",
        counts.len()
    );
    Ok(connected.max(1))
}

/// A place in a round of the ports, in which port `k` gets `counts[k]` tokens.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Turn {
    pub(crate) port: usize,
    passed: u64,
}

impl Turn {
    /// Counts one token, and returns whether it was the last of the port's turn.
    #[inline]
    pub(crate) fn count(&mut self, counts: &[u64]) -> bool {
        self.passed += 1;
        self.passed >= counts.get(self.port).copied().unwrap_or(1)
    }

    /// The start of a port's turn.
    #[inline]
    pub(crate) fn of(port: usize) -> Self {
        Self { port, passed: 0 }
    }

    /// Counts one token and moves on. Returns whether it was the last of the round.
    #[inline]
    pub(crate) fn advance(&mut self, counts: &[u64], ports: usize) -> bool {
        if !self.count(counts) {
            return false;
        }
        *self = Self::of(if self.port + 1 == ports { 0 } else { self.port + 1 });
        self.port == 0
    }
}

/// How likely each of the values 0, 1, 2 and so on is.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(from = "Vec<u64>", into = "Vec<u64>")]
pub struct Weights {
    running_totals: Vec<u128>,
}

impl Weights {
    pub(crate) fn is_empty(&self) -> bool {
        self.running_totals.is_empty()
    }

    pub(crate) fn total(&self) -> Option<u128> {
        self.running_totals.last().copied()
    }

    /// The value that a random word picks, which is the word itself if there are no weights.
    #[inline]
    pub(crate) fn pick(&self, random: u64) -> u64 {
        self.total().map_or(random, |total| {
            let drawn = u128::from(random) % total;
            self.running_totals.partition_point(|&running| running <= drawn) as u64
        })
    }
}

impl From<Vec<u64>> for Weights {
    fn from(weights: Vec<u64>) -> Self {
        let totals = weights.into_iter().scan(0, |total, weight| {
            *total += u128::from(weight);
            Some(*total)
        });
        Self { running_totals: totals.collect() }
    }
}

impl From<Weights> for Vec<u64> {
    fn from(weights: Weights) -> Self {
        let before = std::iter::once(&0).chain(&weights.running_totals);
        weights.running_totals.iter().zip(before).map(|(total, before)| (total - before) as u64).collect()
    }
}

/// A number modulo 2^64. It may be negative, or a string for tools that round large numbers.
pub(crate) struct Word;

impl Word {
    pub(crate) fn parse<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
        deserializer.deserialize_any(Word)
    }
}

impl Visitor<'_> for Word {
    type Value = u64;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a whole number from -2^63 to 2^64-1")
    }

    fn visit_u64<E: de::Error>(self, word: u64) -> Result<u64, E> {
        Ok(word)
    }

    fn visit_i64<E: de::Error>(self, word: i64) -> Result<u64, E> {
        Ok(word as u64)
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<u64, E> {
        let word = text.strip_prefix("0x").map_or_else(|| text.parse(), |hex| u64::from_str_radix(hex, 16));
        word.map_err(|_| E::invalid_value(de::Unexpected::Str(text), &self))
    }
}

impl JsonSchema for Word {
    fn schema_name() -> Cow<'static, str> {
        "word".into()
    }

    fn json_schema(_: &mut SchemaGenerator) -> Schema {
        json_schema!({ "title": "word", "type": ["integer", "string"], "pattern": "^([0-9]+|0x[0-9a-fA-F]+)$" })
    }
}

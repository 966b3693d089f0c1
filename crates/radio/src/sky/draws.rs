//! Random numbers addressed by seed, topic and index, so that any process can draw any of them alone.

use rand_xoshiro::SplitMix64;
use rand_xoshiro::rand_core::{RngCore, SeedableRng};

/// What a sequence of draws, or a stream of noise, is for.
#[derive(Clone, Copy)]
pub enum Topic {
    Position = 1,
    Source,
    Gain,
    Tone,
    Storm,
    Pulse,
    Train,
    InterferencePhase,
    AntennaNoise,
    SourceNoise,
    StormNoise,
}

impl Topic {
    /// One number for this topic and an index.
    pub fn with(self, index: u64) -> u64 {
        (self as u64) << 56 | index
    }
}

/// A sequence of draws.
pub struct Draws(SplitMix64);

impl Draws {
    pub fn new(seed: u64, topic: Topic, index: u64) -> Self {
        let scramble = |word| SplitMix64::seed_from_u64(word).next_u64();
        Self(SplitMix64::seed_from_u64(scramble(scramble(seed) ^ topic.with(index))))
    }

    /// Uniform in `low..high`.
    pub fn between(&mut self, low: f64, high: f64) -> f64 {
        low + (high - low) * ((self.0.next_u64() >> 11) as f64 / (1u64 << 53) as f64)
    }

    /// Uniform in `0..count`.
    pub fn below(&mut self, count: usize) -> usize {
        (self.0.next_u64() % count as u64) as usize
    }
}

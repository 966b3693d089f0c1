use std::ops::Range;

/// The blocks of an integration in which an input had samples: bit `b % 64` of word `b / 64`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Presence<'a>(pub &'a [u64]);

impl Presence<'_> {
    /// The words that one input takes.
    pub fn words(integration: u64) -> usize {
        integration.div_ceil(64) as usize
    }

    /// From the first block that any of them had to the last.
    pub fn span(inputs: &[Self]) -> Range<u64> {
        let span = |Self(words): &Self| {
            let (first, last) =
                (words.iter().position(|&it| it != 0)?, words.iter().rposition(|&it| it != 0)?);
            Some(
                64 * first as u64 + u64::from(words[first].trailing_zeros())
                    ..64 * last as u64 + u64::from(words[last].ilog2()) + 1,
            )
        };
        let joined = |one: Range<u64>, other: Range<u64>| one.start.min(other.start)..one.end.max(other.end);
        inputs.iter().filter_map(span).reduce(joined).unwrap_or(0..0)
    }

    /// How many blocks both inputs had.
    pub fn shared_with(self, other: Self) -> u32 {
        self.0.iter().zip(other.0).map(|(own, other)| (own & other).count_ones()).sum()
    }
}

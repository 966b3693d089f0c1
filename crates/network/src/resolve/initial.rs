//! A channel's initial values, as tokens of the channel's type.

use kahn_process::Element;
use serde_json::Number;

use super::Resolver;
use super::flow::Flows;
use crate::NetworkError;

/// Every whole number up to this is an `f64`.
const EXACT_IN_F64: u128 = 1 << f64::MANTISSA_DIGITS;

impl Resolver<'_> {
    /// The bits of each initial token.
    pub(super) fn initial_tokens(&self, channel: usize, flows: &Flows) -> Result<Vec<u64>, NetworkError> {
        let to = self.wires[channel].to;
        let element =
            flows.element(channel).unwrap_or(self.declarations[to.process].inputs[to.declared].element);
        let token = |value: &Number| {
            bits(value, if self.initial_is_bits { u64::TYPE } else { element }).map_err(|expected| {
                let message = format!("`initial` has {value}, but this channel takes {expected}");
                self.network.channel_error(channel, "initial", message)
            })
        };
        self.network.channels[channel].initial.iter().map(token).collect()
    }
}

/// The error says what the type allows.
fn bits(value: &Number, element: &str) -> Result<u64, String> {
    let whole = |range| format!("whole numbers from {range}");
    match element {
        u64::TYPE | u8::TYPE => value.as_u64().ok_or_else(|| whole("0 to 2^64-1")),
        i64::TYPE => value.as_i64().map(i64::cast_unsigned).ok_or_else(|| whole("-2^63 to 2^63-1")),
        f64::TYPE => {
            let is_exact = value.as_i128().is_none_or(|whole| whole.unsigned_abs() <= EXACT_IN_F64);
            let bits = value.as_f64().filter(|_| is_exact).map(f64::to_bits);
            bits.ok_or_else(|| "`f64` values and not their bits; write a large one like 1e18".into())
        }
        _ if value.as_f64() == Some(0.0) => Ok(0),
        _ => Err(format!("only 0: an initial token has 8 bytes, and its tokens are of type `{element}`")),
    }
}

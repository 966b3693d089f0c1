//! A stage of one's own, its test, and a binary that has it.
//!
//! `cargo run -- run network.toml`

use kahn::prelude::*;

/// Writes the exponential moving average of the values that it reads.
#[derive(Serialize, Deserialize, JsonSchema)]
struct Smooth {
    /// The weight of each new value, from 0 to 1.
    weight: f64,
}

const VALUES: In<u64> = In::new(0, "values");
const AVERAGE: Out<f64> = Out::new(0, "average");

impl Kind for Smooth {
    const NAME: &str = "smooth";
    type State = f64;
    type Input = Token<u64>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        ensure!((0.0..=1.0).contains(&self.weight), "`weight` must be from 0 to 1");
        declare.input(VALUES);
        declare.output(AVERAGE, Size::Exactly(8));
        Ok(())
    }

    fn read(&self, _: &f64, reads: &mut Reads) -> Read<Token<u64>> {
        reads.read(VALUES)
    }

    fn fire(&mut self, average: &mut f64, values: Token<u64>, writes: &mut Writes) -> Result<()> {
        values.iter().for_each(|&value| *average += self.weight * (value as f64 - *average));
        writes.write(AVERAGE, Token::from_slice(&[*average]));
        Ok(())
    }
}

fn main() -> std::process::ExitCode {
    let mut registry = kahn::registry();
    registry.add::<Smooth>();
    kahn::main(registry)
}

#[test]
fn halves_the_distance_to_each_value() -> Result<()> {
    let outcome = Trial::new(Smooth { weight: 0.5 }).feed(VALUES, [[8], [8], [0]]).check()?;
    assert_eq!(outcome.tokens(AVERAGE), [[4.0], [6.0], [3.0]]);
    Ok(())
}

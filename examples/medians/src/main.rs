//! A keyed job with large states: it splits readings by key, keeps each key's values, and at the end writes the medians.

use std::collections::BTreeMap;

use kahn::prelude::*;

/// A key and a value, as two words. A token holds many.
const ROWS_IN: In<u64> = In::new(0, "rows");
const ROWS_OUT: Out<u64> = Out::new(0, "rows");
const ROWS_IN_A_TOKEN: usize = 4096;
const TOKEN_SIZE: Size = Size::AtMost(16 * ROWS_IN_A_TOKEN);

/// Spreads numbers evenly. Unlike the standard hasher, it is the same in every process and build.
fn mix(word: u64) -> u64 {
    let word = (word ^ word >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let word = (word ^ word >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ word >> 31
}

/// Makes up readings, in which small keys are far more common than large ones.
#[derive(Serialize, Deserialize, JsonSchema)]
struct Readings {
    /// How many tokens it writes, each of 4,096 rows.
    tokens: u64,
}

impl Kind for Readings {
    const NAME: &str = "readings";
    type State = u64;
    type Input = ();

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.output(ROWS_OUT, TOKEN_SIZE);
        Ok(())
    }

    fn read(&self, &written: &u64, reads: &mut Reads) -> Read<()> {
        if written < self.tokens { Ok(()) } else { reads.end() }
    }

    fn fire(&mut self, written: &mut u64, (): (), writes: &mut Writes) -> Result<()> {
        let words = (0..ROWS_IN_A_TOKEN as u64).map(|row| mix(*written * ROWS_IN_A_TOKEN as u64 + row));
        let rows: Vec<u64> =
            words.flat_map(|word| [word >> 50 >> (word % 16), word >> 4 & 0xffff_ffff]).collect();
        writes.write(ROWS_OUT, Token::from_slice(&rows));
        *written += 1;
        Ok(())
    }
}

/// Sends each row to the output that its key belongs to.
#[derive(Serialize, Deserialize, JsonSchema)]
struct Partition {}

impl Kind for Partition {
    const NAME: &str = "partition";
    type State = ();
    type Input = Token<u64>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(ROWS_IN);
        declare.output_row(ROWS_OUT, declare.connected.outputs.max(1), TOKEN_SIZE);
        Ok(())
    }

    fn read(&self, (): &(), reads: &mut Reads) -> Read<Self::Input> {
        reads.read(ROWS_IN)
    }

    fn fire(&mut self, (): &mut (), rows: Self::Input, writes: &mut Writes) -> Result<()> {
        let outputs = writes.output_count();
        let mut parts = vec![vec![]; outputs];
        for row in rows.chunks_exact(2) {
            parts[(mix(row[0]) % outputs as u64) as usize].extend_from_slice(row);
        }
        for (output, part) in parts.iter().enumerate().filter(|(_, part)| !part.is_empty()) {
            writes.write(ROWS_OUT.nth(output), Token::from_slice(part));
        }
        Ok(())
    }
}

/// Keeps every value. Once its input has ended, it writes each key with its median, in order of key.
#[derive(Serialize, Deserialize, JsonSchema)]
struct Median {}

impl Kind for Median {
    const NAME: &str = "median";
    /// Floats are stored as they are, which is quicker than the variable length of integers.
    type State = BTreeMap<u64, Vec<f64>>;
    /// Nothing, once the input has ended.
    type Input = Option<Token<u64>>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(ROWS_IN);
        declare.output(ROWS_OUT, TOKEN_SIZE);
        declare.state_bytes = 16 << 20;
        Ok(())
    }

    fn read(&self, values: &Self::State, reads: &mut Reads) -> Read<Self::Input> {
        match reads.read_or_none(ROWS_IN)? {
            None if values.is_empty() => reads.end(),
            rows => Ok(rows),
        }
    }

    fn fire(&mut self, values: &mut Self::State, rows: Self::Input, writes: &mut Writes) -> Result<()> {
        if let Some(rows) = rows {
            rows.chunks_exact(2).for_each(|row| values.entry(row[0]).or_default().push(row[1] as f64));
            return Ok(());
        }
        // One token in each firing, taken out of the state, so that a restore goes on from there.
        let mut medians = vec![];
        for (key, mut values) in std::iter::from_fn(|| values.pop_first()).take(ROWS_IN_A_TOKEN) {
            let middle = values.len() / 2;
            medians.extend([key, *values.select_nth_unstable_by(middle, f64::total_cmp).1 as u64]);
        }
        writes.write(ROWS_OUT, Token::from_slice(&medians));
        Ok(())
    }
}

fn main() -> std::process::ExitCode {
    let mut registry = kahn::registry();
    registry.add::<Readings>().add::<Partition>().add::<Median>();
    kahn::main(registry)
}

#[test]
fn writes_each_keys_median_at_the_end() -> Result<()> {
    let outcome = Trial::new(Median {}).feed(ROWS_IN, [[7, 30, 2, 5], [7, 10, 7, 20]]).check()?;
    assert_eq!(outcome.tokens(ROWS_OUT), [[2, 5, 7, 20]]);
    Ok(())
}

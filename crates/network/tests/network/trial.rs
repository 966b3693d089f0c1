use std::sync::atomic::{AtomicU64, Ordering};

use kahn_network::Trial;
use kahn_process::prelude::*;

const IN: In<u64> = In::new(0, "in");
const OUT: Out<u64> = Out::new(0, "out");

#[derive(Clone, Copy, Serialize, Deserialize, JsonSchema)]
enum Fault {
    None,
    UsesAmbientState,
    CountsOutsideState,
    Hoards,
    WritesTwice,
}

/// Writes how many tokens it has read.
#[derive(Serialize, Deserialize, JsonSchema)]
struct Tally {
    fault: Fault,
    #[serde(skip)]
    hidden: u64,
}

impl Kind for Tally {
    const NAME: &str = "tally";
    type State = (u64, Vec<u8>);
    type Input = Token<u64>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(IN);
        declare.output(OUT, Size::Exactly(8));
        Ok(())
    }

    fn read(&self, _: &Self::State, reads: &mut Reads) -> Read<Token<u64>> {
        reads.read(IN)
    }

    fn fire(&mut self, (count, hoard): &mut Self::State, _: Token<u64>, writes: &mut Writes) -> Result<()> {
        static AMBIENT: AtomicU64 = AtomicU64::new(0);
        (*count, self.hidden) = (*count + 1, self.hidden + 1);
        match self.fault {
            Fault::None => {}
            Fault::UsesAmbientState => *count = AMBIENT.fetch_add(1, Ordering::Relaxed),
            Fault::CountsOutsideState => *count = self.hidden,
            Fault::Hoards => hoard.extend([0; 1000]),
            Fault::WritesTwice => writes.write(OUT, Token::from_slice(&[0])),
        }
        writes.write(OUT, Token::from_slice(&[*count]));
        Ok(())
    }
}

#[test]
fn a_check_finds_each_way_to_break_recovery() {
    let check = |fault| Trial::new(Tally { fault, hidden: 0 }).feed(IN, [[7]; 3]).check();
    assert_eq!(check(Fault::None).unwrap().tokens(OUT), [[1], [2], [3]]);
    for (fault, expected) in [
        (Fault::UsesAmbientState, "not deterministic: in a second run, token 0 of output 0 differs"),
        (Fault::CountsOutsideState, "does not survive a restore: token 1 of output 0 differs"),
        (Fault::Hoards, "the state is 2003 bytes, but `state_bytes` is 0"),
        (Fault::WritesTwice, "wrote more tokens to output 0 than declared"),
    ] {
        let message = format!("{:#}", check(fault).unwrap_err());
        assert!(message.contains(expected), "{message}");
    }
}

/// Adds 1 in place, and `fired` when it fires.
#[derive(Serialize, Deserialize, JsonSchema)]
struct Editor {
    inputs: usize,
    fired: u8,
}

impl Kind for Editor {
    const NAME: &str = "editor";
    const EDITS_IN_PLACE: bool = true;
    type State = ();
    type Input = Token<u64>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input_row(IN, self.inputs);
        declare.output(OUT, Size::Exactly(8));
        Ok(())
    }

    fn read(&self, (): &(), reads: &mut Reads) -> Read<Token<u64>> {
        reads.read(IN)
    }

    fn fire(&mut self, (): &mut (), token: Token<u64>, writes: &mut Writes) -> Result<()> {
        writes.write(OUT, Token::from_slice(&[token[0] + u64::from(self.fired)]));
        Ok(())
    }

    fn edit(&mut self, (): &mut (), token: &mut [u8]) {
        token[0] += 1;
    }
}

/// Timing decides which of the two a worker calls.
#[test]
fn a_check_finds_an_edit_that_differs_from_a_firing() {
    let check = |fired| Trial::new(Editor { inputs: 1, fired }).feed(IN, [[7]]).check();
    assert_eq!(check(1).unwrap().tokens(OUT), [[8]]);
    assert!(check(2).unwrap_err().to_string().contains("`edit` and `fire`"));
}

#[test]
fn only_a_kind_with_one_input_may_edit_in_place() {
    for inputs in [0, 2] {
        let refusal = Trial::new(Editor { inputs, fired: 1 }).run().unwrap_err().to_string();
        assert!(refusal.contains("one input and one output"), "{refusal}");
    }
}

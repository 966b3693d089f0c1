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

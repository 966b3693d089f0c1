use std::collections::BTreeMap;

use kahn_network::Graph;
use kahn_network::reference::{self, Meaning};
use kahn_process::engine::Ending;

use crate::shapes::registry;
use crate::wired;

pub fn run(graph: &Graph) -> Meaning {
    reference::run(graph, &registry(), &BTreeMap::new()).unwrap()
}

pub fn words(meaning: &Meaning, sink: &str) -> Vec<u64> {
    meaning.sinks[sink].bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect()
}

#[test]
fn a_loop_makes_the_hamming_numbers() {
    let meaning = run(&wired(
        "least.kind = 'merge'
         first = { kind = 'slice', take = 14 }
         tap.kind = 'fork'
         x2 = { kind = 'map', mul = 2 }
         x3 = { kind = 'map', mul = 3 }
         x5 = { kind = 'map', mul = 5 }
         out.kind = 'sink'",
        "least>first first>tap tap.0>x2 tap.1>x3 tap.2>x5 tap.3>out x2>least.0=2 x3>least.1=3 x5>least.2=5",
    ));
    assert_eq!(words(&meaning, "out"), [2, 3, 4, 5, 6, 8, 9, 10, 12, 15, 16, 18, 20, 24]);
    assert!(meaning.is_finished() && meaning.cycles.is_empty());
}

#[test]
fn a_true_deadlock_is_named_and_spares_other_sinks() {
    let meaning = run(&wired(
        "up.kind = 'add'
         tap.kind = 'fork'
         lose = { kind = 'filter', modulus = 4, low = 1 }
         stuck.kind = 'sink'
         endless = { kind = 'count', rate = 0.001 }
         some = { kind = 'slice', skip = 1000, take = 2 }
         spared.kind = 'sink'",
        "lose>up=1 up>tap tap.0>lose tap.1>stuck endless>some some>spared",
    ));
    assert_eq!((words(&meaning, "stuck"), words(&meaning, "spared")), (vec![2, 3, 4], vec![1000, 1001]));
    assert_eq!(meaning.cycles, [["lose", "tap", "up"]]);
    assert_eq!(
        meaning.sinks.values().map(|sink| sink.ending).collect::<Vec<_>>(),
        [Some(Ending::Ended), Some(Ending::Stuck)]
    );
}

#[test]
fn a_sink_that_never_gets_a_token_holds_up_no_other() {
    let graph = wired(
        "even = { kind = 'count', step = 2 }
         odd = { kind = 'filter', modulus = 2, low = 1 }
         a.kind = 'sink'
         few = { kind = 'count', tokens = 5000 }
         b.kind = 'sink'",
        "even>odd odd>a few>b",
    );
    let mut saved = 0;
    let meaning = reference::stream(&graph, &registry(), &BTreeMap::new(), Some(100_000), |sink, bytes| {
        assert_eq!(graph.process(sink).name, "b");
        saved += bytes.len();
        Ok(())
    });
    let meaning = meaning.unwrap();
    assert_eq!((saved, meaning.firings), (5000 * 8, 100_000));
    assert_eq!((meaning.sinks["a"].ending, meaning.sinks["b"].ending), (None, Some(Ending::Ended)));
}

#[test]
fn fed_bytes_are_cut_into_tokens() {
    let graph = wired(
        "fed.kind = 'live'\ntwice = { kind = 'repeat', times = 2 }\nout.kind = 'sink'",
        "fed>twice twice>out",
    );
    let feed =
        |name: &str| reference::run(&graph, &registry(), &[(name.into(), b"12345678abc".into())].into());
    assert_eq!(feed("fed").unwrap().sinks["out"].bytes, b"1234567812345678abcabc");
    assert!(feed("twice").unwrap_err().to_string().contains("not a live source"));
}

#[test]
fn a_sink_that_cannot_tell_a_reference_run_never_fires_in_one() {
    use kahn_process::prelude::*;

    #[derive(Serialize, Deserialize, JsonSchema)]
    struct Outside {}

    impl Kind for Outside {
        const NAME: &str = "outside";
        type State = ();
        type Input = Token;

        fn declare(&self, declare: &mut Declaration) -> Result<()> {
            declare.input(In::<u8>::new(0, "in"));
            declare.sink(Size::AtMost(1));
            Ok(())
        }

        fn open(&mut self) -> Result<()> {
            Ok(())
        }

        fn read(&self, (): &(), reads: &mut Reads) -> Read<Token> {
            reads.read(In::new(0, "in"))
        }

        fn fire(&mut self, (): &mut (), _: Token, _: &mut Writes) -> Result<()> {
            bail!("it has written over the real output")
        }

        fn sync(&mut self, (): &()) -> Result<()> {
            Ok(())
        }
    }

    let mut registry = registry();
    registry.add::<Outside>();
    let network = r#"{"name": "job", "channels": [{"from": "in", "to": "out"}],
        "processes": {"in": {"kind": "count", "tokens": 1}, "out": {"kind": "outside"}}}"#;
    let graph = kahn_network::Network::from_json(network).unwrap().resolve(&registry).unwrap();
    let refusal = reference::run(&graph, &registry, &BTreeMap::new()).err().unwrap();
    assert!(format!("{refusal:#}").contains("has no `start`"), "{refusal:#}");
}

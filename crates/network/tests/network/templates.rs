use kahn_network::Network;
use serde_json::json;

use crate::{assert_refused, parse};

const FILE: &str = r#"name = "n"
ranges = { a = 6, p = 2, unused = 9 }
channels = [
  { from = "source{a}", to = "pack{a / 3}.{a % 3}", capacity = 8 },
  { from = "pack{p}", to = "out{p}" },
]
[processes]
"source{a}" = { kind = "count", start = "{10 * (a + 1) - 2}", group = "g{a / 3}" }
"pack{p}" = { kind = "gather", counts = ["{p + 1}", 1, 1] }
"out{p}" = { kind = "sink" }
"#;

#[test]
fn templates_are_written_out() {
    let (network, graph) = parse(FILE).unwrap();
    assert_eq!((graph.processes.len(), graph.channels.len()), (10, 8));
    let process = |name| graph.process(graph.find(name).unwrap());
    assert_eq!(
        (&process("source4").params["start"], process("source4").group.as_deref()),
        (&json!(48), Some("g1"))
    );
    assert_eq!(process("pack1").params["counts"], json!([2, 1, 1]));
    assert_eq!(graph.channel_name(process("source4").outputs[0]), "source4.0->pack1.1");
    assert_eq!(parse(&network.to_toml().unwrap()).unwrap(), (network, graph));
}

#[test]
fn text_takes_widths_and_plain_braces() {
    let network = Network::from_toml(
        "name = 'n'\nranges = { a = { first = 9, last = 10 }, b = 2 }\n[processes]\n\
         'p{a}-{b}' = { kind = 'k', file = '{{{a:3}}}.vdif', ring = '{(b - 1) % 5}', below = '{0 - a}' }\n\
         plain = { kind = 'k', text = '{a}' }",
    );
    let processes = network.unwrap().processes;
    assert_eq!(
        processes.iter().map(|process| &process.name).collect::<Vec<_>>(),
        ["p9-0", "p9-1", "p10-0", "p10-1", "plain"]
    );
    assert_eq!(json!(processes[0].params), json!({ "file": "{009}.vdif", "ring": 4, "below": -9 }));
    assert_eq!(processes[4].params["text"], "{a}");
}

#[test]
fn a_mistake_is_traced_to_its_template() {
    let nested = format!("{}a{}", "(".repeat(5000), ")".repeat(5000));
    let bulky = format!("kind = \"sink\", note = '{}'", "x".repeat(1000));
    for (changes, line, expected) in [
        (&[("a = 6", "a = 'six'")][..], 2, "a range is a count like `1200`"),
        (&[("a = 6", "a = 18446744073709551615")], 8, "processes; the most is 250000"),
        (&[("a % 3", "a % 3 + unused"), ("9", "1000000")], 4, "6000000 channels; the most is 1000000"),
        (&[("kind = \"sink\"", &bulky), ("p = 2", "p = 100000")], 10, "past 64.0 MiB"),
        (&[("a = 6", "a = 7")], 4, "channel `source6` -> `pack2.0`: no process is called `pack2`"),
        (&[("to = \"out{p}\"", "to = \"out{q}\"")], 5, "no range is called `q`"),
        (&[("a % 3", "a % 0")], 4, "`{a % 0}` divides by 0"),
        (&[("a % 3}", "a % 3")], 4, "a `{` has no partner"),
        (&[("a % 3", &nested)], 4, "cannot read"),
        (&[("- 2", "* 18446744073709551615")], 8, "does not fit in 64 bits"),
        (&[("p + 1", "a")], 9, "only the ranges in the process's name"),
        (&[("p + 1", "1 - p")], 9, "process `pack1`: `counts` holds a 0"),
    ] {
        let text =
            changes.iter().fold(FILE.to_owned(), |text, (right, wrong)| text.replacen(right, wrong, 1));
        assert_refused(parse(&text), line, expected);
    }
}

#[test]
fn the_example_array_runs() {
    let (_, graph) = parse(include_str!("../../examples/array.toml")).unwrap();
    assert_eq!(graph.processes.len(), 3725);
    assert_eq!(crate::reference::words(&crate::reference::run(&graph), "out").len(), 40 - 16);
}

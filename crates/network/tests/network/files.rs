use std::collections::BTreeMap;

use kahn_kinds::{Count, Sink};
use kahn_network::{Format, Network};
use kahn_process::prelude::*;

use crate::shapes::registry;
use crate::{assert_refused, parse};

const TOML: &str = r#"name = "uneven"
capacity = "4KiB"
[processes]
numbers = { kind = "count", start = 18446744073709551615, size = 1024, rate = 0.1 }
split = { kind = "fork" }
late = { kind = "slice", skip = 5000, group = "b" }
join = { kind = "zip" }
out = { kind = "sink" }
[[channels]]
from = "numbers"
to = "split"
[[channels]]
from = "split.0"
to = "join.0"
capacity = 1
[[channels]]
from = "split.out1"
to = "late"
initial = [18446744073709551615]
[[channels]]
from = "late"
to = "join.1"
[[channels]]
from = "join"
to = "out"
"#;

const JSON: &str = r#"{"channels": [
  {"to": "out.0", "from": "join.0"},
  {"from": "late", "to": "join.1"},
  {"from": "split.out1", "to": "late", "initial": [18446744073709551615]},
  {"from": "split", "to": "join", "capacity": 1},
  {"from": "numbers", "to": "split"}],
 "processes": {
  "out": {"kind": "sink"},
  "join": {"kind": "zip"},
  "late": {"group": "b", "skip": 5000, "kind": "slice"},
  "split": {"kind": "fork"},
  "numbers": {"rate": 0.1, "size": 1024, "start": 18446744073709551615, "kind": "count"}},
 "capacity": 4096, "name": "uneven", "$schema": "kahn.schema.json"}"#;

#[test]
fn syntax_and_order_change_nothing() {
    let (network, graph) = parse(TOML).unwrap();
    assert_eq!(network.processes[0].name, "numbers");
    let as_saved_on_windows = |text: &str| format!("\u{feff}{}", text.replace('\n', "\r\n"));
    for (text, format) in [
        (JSON.into(), Format::Json),
        (network.to_json(), Format::Json),
        (network.to_toml().unwrap(), Format::Toml),
        (as_saved_on_windows(TOML), Format::Toml),
        (as_saved_on_windows(JSON), Format::Json),
    ] {
        let (same, same_graph) = Network::parse(&text, format, &registry()).unwrap();
        assert_eq!((same.to_json(), &same_graph), (network.to_json(), &graph));
    }
    assert_ne!(parse(&TOML.replace("5000", "5001")).unwrap().0, network);

    let split = graph.process(graph.find("split").unwrap());
    let outputs = split.outputs.iter().map(|&id| (graph.channel_name(id), graph.channel(id).capacity));
    let expected = [("split.0->join.0".into(), Some(1)), ("split.1->late.0".into(), Some(4096))];
    assert_eq!(outputs.collect::<Vec<_>>(), expected);
}

#[test]
fn a_mistake_in_toml_gets_its_line_and_a_fix() {
    for (right, wrong, line, expected) in [
        ("name =", "name =\u{a0}", 1, r#"name =\u{a0} "uneven""#),
        ("uneven", "../up", 1, "a name cannot hold '.'"),
        ("capacity = \"4KiB\"", "capacty = 4", 2, "unknown key `capacty`; did you mean `capacity`?"),
        ("4KiB", "4 lots", 2, "\"4 lots\" is not a size"),
        ("\"count\"", "\"cuont\"", 4, "unknown kind `cuont`; did you mean `count`?"),
        ("size = 1024", "size = 1020", 4, "must be a positive multiple of 8; try 1024"),
        ("size = 1024", "size = '2GiB'", 4, "`size` is 2.0 GiB; the most is 1.0 GiB"),
        ("size = 1024", "size = -8", 4, "`size`: invalid value: integer `-8`"),
        ("rate = 0.1", "rate = nan", 4, "`rate` must be a finite number"),
        ("rate = 0.1", "rate = 0", 4, "`rate` must be above 0"),
        ("split = {", "'a/b' = {", 5, "a name cannot hold '/'"),
        ("split = {", "a.b = {", 5, "a name cannot hold a `.`"),
        ("kind = \"fork\"", "", 5, "process `split` has no `kind`"),
        ("skip", "skp", 6, "kind `slice` has no parameter `skp`; did you mean `skip`?"),
        ("group", "grop", 6, "did you mean `group`?"),
        ("5000", "5e3", 6, "`skip`: invalid type: floating point `5000.0`, expected a whole number"),
        ("\"slice\", skip", "\"filter\", low", 6, "`modulus` is missing"),
        ("\"zip\"", "\"zip\", counts = [1]", 7, "one number for each input, but has 1 for 2 connected"),
        (
            "out = {",
            "spare = { kind = 'add' }\nout = {",
            8,
            "input 0 (`in`) has no channel; add one with to = \"spare.0\"",
        ),
        (
            "from = \"numbers\"",
            "from = \"number\"",
            10,
            "no process is called `number`; did you mean `numbers`?",
        ),
        ("capacity = 1", "capacity = 0", 15, "use 1 for one token at a time"),
        ("split.out1", "split", 17, "already has the channel `split.0` -> `join.0`; did you mean `split.1`?"),
        ("split.out1", "split.ot1", 17, "did you mean `out1`?"),
        ("from = \"late\"", "from = \"numbers\"", 21, "put a `fork` after it"),
        ("join.1", "join.2", 22, "its inputs are numbered 0 to 1"),
        ("from = \"join\"", "from = \"out\"", 24, "the wrong way round?"),
    ] {
        assert_refused(parse(&TOML.replacen(right, wrong, 1)), line, expected);
    }
    assert_refused(parse("name = 'idle'\n[processes]"), 2, "has no sink");
}

#[test]
fn a_mistake_in_json_gets_its_line_and_a_fix() {
    for (right, wrong, line, expected) in [
        ("\"join.1\"", "\"jion.1\"", 3, "did you mean `join`?"),
        ("\"initial\"", "\"intial\"", 4, "did you mean `initial`?"),
        ("\"split\": {", "\"join\": {", 11, "another process has this name"),
        ("\"skip\": 5000", "\"skip\": 1, \"skip\": 2", 10, "has `skip` twice"),
        ("\"size\": 1024", "\n\"size\": \"big\"", 13, "\"big\" is not a size"),
        ("\"sink\"}", "\"sink\",}", 8, "trailing comma"),
    ] {
        assert_refused(
            Network::parse(&JSON.replacen(right, wrong, 1), Format::Json, &registry()),
            line,
            expected,
        );
    }
}

#[test]
fn a_file_is_named_in_its_errors() {
    let directory = tempfile::tempdir().unwrap();
    let load = |name: &str, bytes: &[u8]| {
        let path = directory.path().join(name);
        std::fs::write(&path, bytes).unwrap();
        Network::load(&path, &registry())
            .map_err(|error| error.to_string().split_once(name).unwrap().1.to_owned())
    };
    assert_eq!(load("good.TOML", TOML.as_bytes()), load("good.json", JSON.as_bytes()));
    assert!(
        load("bad.toml", TOML.replace("fork", "frok").as_bytes())
            .unwrap_err()
            .starts_with(":5: process `split`")
    );
    assert!(load("wide.toml", b"\xff\xfen\0").unwrap_err().contains("save it as UTF-8"));
    assert!(load("other.yaml", b"").unwrap_err().contains("must end in `.toml` or `.json`"));
}

/// A kind with nested parameters and no `deny_unknown_fields`, which reads floats.
#[derive(Default, Serialize, Deserialize, JsonSchema)]
#[serde(default)]
struct Imager {
    start: String,
    sources: Vec<Source>,
    labels: BTreeMap<String, Source>,
    #[serde(flatten)]
    main: Source,
}

#[derive(Default, Serialize, Deserialize, JsonSchema)]
#[serde(default)]
struct Source {
    flux: f64,
    shape: Option<Shape>,
}

#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
enum Shape {
    Point,
    Disk { radius: Option<f64> },
}

impl Kind for Imager {
    const NAME: &str = "imager";
    type State = ();
    type Input = ();

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(In::<f32>::new(0, "power"));
        declare.sink(Size::AtMost(64));
        Ok(())
    }

    fn read(&self, (): &(), reads: &mut Reads) -> Read<()> {
        reads.end()
    }

    fn fire(&mut self, (): &mut (), (): (), _: &mut Writes) -> Result<()> {
        Ok(())
    }
}

#[test]
fn any_kind_has_its_keys_and_types_checked() {
    let mut registry = registry();
    registry.add::<Imager>();
    let parse = |source: &str, params: &str| {
        let text = format!(
            "name = 'n'\nchannels = [{{ from = 'a', to = 'b' }}, {{ from = 'b', to = 'c.power' }}]\n\
             [processes]\na.kind = '{source}'\nb.kind = 'fork'\nc.kind = 'imager'\nc.{params}"
        );
        Network::parse(&text, Format::Toml, &registry)
    };
    for good in ["flux = 1", "labels.any.flux = 2", "sources = [{ shape = { disk = { radius = 1 } } }]"] {
        parse("live", good).unwrap();
    }
    let (network, _) = parse("live", "start = 2027-01-05T20:00:00Z").unwrap();
    assert_eq!(network.processes[2].params["start"], "2027-01-05T20:00:00Z");

    assert_refused(parse("live", "flx = 1"), 7, "did you mean `flux`?");
    assert_refused(parse("live", "labels.any.flx = 2"), 7, "`labels.any.flx`; did you mean `flux`?");
    assert_refused(
        parse("live", "sources = [{ shape = { disk = { radios = 1 } } }]"),
        7,
        "did you mean `radius`?",
    );
    assert_refused(parse("live", "shape = 'piont'"), 7, "unknown value `piont`; did you mean `point`?");
    assert_refused(parse("count", "flux = 1"), 2, "tokens of type `u64`, but input 0 of `c` reads `f32`");
}

#[test]
fn the_builder_makes_what_a_file_would() {
    let mut built = Network::new("n");
    let (source, sink) = (built.add("a", Count { step: 3, ..Count::default() }), built.add("b", Sink {}));
    built.connect(source.output(Count::OUT), sink.input(Sink::IN)).capacity(64).initial([7]);
    built.group("g", [source]);
    let text = "name = 'n'\nchannels = [{ from = 'a', to = 'b', capacity = 64, initial = [7] }]\n[processes]\n\
                a = { kind = 'count', group = 'g', start = 0, step = 3, size = 8 }\nb.kind = 'sink'";
    assert_eq!(built, parse(text).unwrap().0);
}

#[test]
fn a_surplus_or_misplaced_value_is_refused() {
    let with = |top: &str, channel: &str| {
        parse(&format!(
            "name = 'x'\nchannels = [{channel}]\n{top}\n[processes]\na.kind = 'count'\no.kind = 'sink'"
        ))
    };
    let table = "{ from = 'a', to = 'o' }";
    assert!(with("", table).is_ok());
    assert_refused(with("", "['a', 'o', 8, [1], 99]"), 2, "a table with `from` and `to`");
    assert_refused(with("[ranges]\ncapacity = 4096", table), 3, "move it above");
    assert_refused(with("ranges.i = { first = 5, last = 1 }", table), 3, "runs backwards");
    for size in ["1.024", "1.5 B", "99999999999PB"] {
        assert_refused(with(&format!("capacity = '{size}'"), table), 3, "is not a size");
    }
    let twice = JSON.replace(r#""capacity": 4096"#, r#""ranges": {"i": 1, "i": 2}"#);
    assert_refused(Network::parse(&twice, Format::Json, &registry()), 13, "`i` is there twice");
}

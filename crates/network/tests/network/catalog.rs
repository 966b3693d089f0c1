use kahn_network::catalog;
use serde_json::{Value, json};

#[test]
fn the_schema_takes_good_files_and_refuses_bad_ones() {
    let schema = catalog::json_schema(&kahn_kinds::registry());
    let (mut schemas, mut compiler) = (boon::Schemas::new(), boon::Compiler::new());
    compiler.add_resource("urn:kahn:network", schema).unwrap();
    let compiled = compiler.compile("urn:kahn:network", &mut schemas).unwrap();
    let is_valid = |file: &Value| schemas.validate(file, compiled).is_ok();
    assert!(is_valid(&toml::from_str(include_str!("../../examples/array.toml")).unwrap()));

    let file =
        |name: &str, process| json!({ "$schema": "here", "name": "n", "processes": { name: process } });
    assert!(is_valid(&file("a", json!({ "kind": "count", "group": "g", "size": "4KiB", "step": -1 }))));
    assert!(is_valid(&file("a{i}", json!({ "kind": "count", "tokens": "{i}" }))));
    for bad in [
        json!({ "kind": "cuont" }),
        json!({ "kind": "count", "tokens": "{i}" }),
        json!({ "kind": "count", "size": "big" }),
        json!({ "kind": "count", "skip": 1 }),
        json!({ "kind": "filter" }),
    ] {
        assert!(!is_valid(&file("a", bad.clone())), "{bad}");
    }
    assert!(!is_valid(&json!({ "name": "n", "processes": {}, "channels": [{ "from": "a" }] })));
}

#[test]
fn a_kind_is_described_from_its_source() {
    let registry = kahn_kinds::registry();
    assert!(catalog::summary(&registry).contains("\nrepeat  Writes each token several times.\n"));
    let describe = |kind| catalog::describe(registry.get(kind).unwrap());
    assert!(describe("select").contains("inputs: 0 `control` (u64), 1... `in0`... (u8)\n"));
    assert!(
        describe("filter").contains("modulus: integer (required)\n      What the value is divided by.\n")
    );
    assert!(describe("zip").contains("size: size (default 8)"));
}

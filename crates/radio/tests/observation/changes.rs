//! Replaced stages and tapped streams.

use kahn_radio::Observation;

use crate::{Night, seconds};

fn changed(changes: &str) -> Observation {
    let own_stages = Some(changes.parse().unwrap());
    Observation { antennas: Some(3), seconds: seconds(3), own_stages, ..Observation::default() }
}

#[test]
fn taps_copy_their_streams_and_change_nothing() {
    let mut night = Night::of(&changed(
        r#"{ "taps": [
            { "name": "copy", "from": "assembler.powers" },
            { "name": "again", "from": "assembler_0.0" },
            { "name": "later", "from": "weigher.weights", "through": [{ "kind": "slice", "skip": "{n}" }] }
        ] }"#,
    ));
    let mut take = |name: &str| night.sinks.remove(name).unwrap();
    let (copies, later) = (["copy_0", "again_0"].map(&mut take), ["later_0", "later_1", "later_2"].map(take));
    assert!(copies.iter().all(|copy| *copy == night.sinks["beam_0"]));
    assert_eq!(later.each_ref().map(Vec::len), [768, 512, 256]);
    assert_eq!(later[2], night.sinks["summed_0"][8 * 256..]);
    night.assert_saved(&Night::of(&changed("{}")).sinks);
}

#[test]
fn a_stage_or_one_process_is_replaced() {
    let night = Night::of(&changed(
        r#"{ "replace": { "calibrator_1": { "kind": "calibrator" }, "baseline": { "kind": "baseline",
        "search": { "measures": [20, 300], "widths": [0.002, 0.2], "threshold": 8, "echo_gap": 0 } } } }"#,
    ));
    night.assert_saved(&Night::of(&changed("{}")).sinks);

    let network = changed(
        r#"{ "replace": { "gate": { "kind": "mine", "antenna": "{n}" }, "gate_1": { "kind": "other" } } }"#,
    )
    .network()
    .unwrap();
    let gates: Vec<_> =
        network.processes.iter().filter(|process| process.name.starts_with("gate_")).collect();
    assert_eq!(gates.iter().map(|gate| &gate.kind).collect::<Vec<_>>(), ["mine", "other", "mine"]);
    assert_eq!(gates[2].params["antenna"], 2);
}

#[test]
fn a_mistake_names_the_place_and_the_fix() {
    for (changes, cause) in [
        (r#"{ "replace": { "rfi_fliter": { "kind": "fork" } } }"#, "did you mean `rfi_filter`"),
        (r#"{ "replace": { "gains": { "kind": "fork" } } }"#, "tap the stream instead"),
        (
            r#"{ "taps": [{ "name": "a", "from": "weigher.wait" }] }"#,
            "the tap `a`: `weigher` has no stream `wait`; give a port's number, or `factors`",
        ),
        (r#"{ "taps": [{ "name": "a", "from": "weigher.7" }] }"#, "there is no output `weigher_0.7`"),
    ] {
        let message = format!("{:#}", changed(changes).network().unwrap_err());
        assert!(message.contains(cause), "{message}");
    }
}

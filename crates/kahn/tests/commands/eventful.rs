//! Live nights in which much goes wrong, or is changed.

use serde_json::{Value, json};

use crate::Scene;
use crate::scene::eventually;

const SKY: &str = "--antennas 6 --seed 3 --seconds 20 --integration 2 --beams 1 --sample-rate 500000";
const LIVE: &str = "--live --workers 4 --threads 1 --memory 256MiB";

/// The night's network, with a branch off one antenna whose backlog doesn't fit in a worker.
fn with_side_branch(scene: &Scene) -> Value {
    let job = scene.path("kahn-store/objects/jobs").read_dir().unwrap().next().unwrap().unwrap().path();
    let mut network: Value = serde_json::from_slice(&std::fs::read(job.join("network")).unwrap()).unwrap();
    let processes = json!({
        "many": { "kind": "repeat", "times": 16 },
        "large": { "kind": "map", "size": "1MiB" },
        "copy": { "kind": "fork" },
        "small": { "kind": "map" },
        "late": { "kind": "slice", "skip": 220 },
        "join": { "kind": "zip" },
        "tap": { "kind": "tail", "bytes": 800 },
    });
    for (name, process) in processes.as_object().unwrap() {
        network["processes"][name] = process.clone();
        network["processes"][name]["group"] = "side".into();
    }
    let channels =
        "raw_fork_0.2>many many>large large>copy copy.0>small small>late late>join.0 copy.1>join.1 join>tap";
    let channels = channels.split(' ').flat_map(|channel| channel.split_once('>'));
    network["channels"]
        .as_array_mut()
        .unwrap()
        .extend(channels.map(|(from, to)| json!({ "from": from, "to": to })));
    network
}

#[test]
fn a_night_that_is_steered_mended_spilled_and_freed_equals_the_reference() {
    let scene = crate::scene("");
    let run = scene.start(&format!("observe {SKY} {LIVE}"));
    scene.await_saved("observation", "beam_0", 0);
    scene.expect(0, "set observation --point 0=0.3,-0.1 --flag 2 --threshold 9.5");
    std::fs::write(scene.path("mended.json"), with_side_branch(&scene).to_string()).unwrap();
    scene.expect(0, "submit mended.json --mend");
    eventually("a spill", || scene.events("observation", "spill").pop());
    scene.expect(0, "export observation night --free");
    run.expect(0);
    scene.expect(0, "export observation night --free");

    std::fs::write(scene.path("status.json"), scene.status("observation").to_string()).unwrap();
    scene.expect(0, &format!("observe {SKY} --reference right --changes status.json"));
    let night = scene.files("night");
    assert!(scene.files("right").iter().all(|(sink, right)| night[sink] == *right));
    assert!(scene.events("observation", "gap").is_empty());
}

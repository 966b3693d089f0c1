//! What works, and what is refused, with no worker up.

use serde_json::Value;

use crate::{DEADLOCK, UNEVEN, scene};

#[test]
fn bad_input_exits_2_and_makes_nothing() {
    let scene = scene(&UNEVEN.replace("\"fork\"", "\"frok\""));
    for (words, complaint) in [
        ("run network.toml", "fork"),
        ("submit network.toml", "network.toml:"),
        ("check missing.toml", "missing.toml"),
        ("run network.toml --memory 63MiB", "64"),
        ("run network.toml --workers 0", "--workers"),
        ("worker --store ftp://host/x", "s3://"),
        ("observe --antennas 0", "antenna"),
        ("status uneven", "kahn-store"),
        ("kinds frok", "fork"),
    ] {
        scene.expect(2, words).complains_of(&[complaint]);
    }
    assert!(!scene.path("kahn-store").exists());
}

#[test]
fn a_job_is_submitted_cancelled_and_removed() {
    let scene = scene(UNEVEN);
    scene.expect(0, "submit network.toml");
    let status = scene.status("uneven");
    assert!(status["state"] == "waiting" && status["cause"] == "no worker is up", "{status}");
    assert_eq!(status["sinks"]["out"]["saved_bytes"], 0);
    assert!(scene.expect(0, "jobs").text().contains("uneven"));
    scene.expect(2, "status unevn").complains_of(&["uneven"]);
    scene.expect(2, "cat uneven ot").complains_of(&["out"]);
    scene.expect(2, "rm uneven").complains_of(&["kahn cancel"]);

    scene.write_network(&UNEVEN.replace("5000", "5001"));
    scene.expect(2, "run network.toml").complains_of(&["different network", "`late`"]);

    scene.expect(0, "cancel uneven");
    scene.expect(1, "wait uneven").complains_of(&["cancelled"]);
    assert!(scene.expect(0, "cat uneven out --follow").out.is_empty());
    scene.expect(0, "rm uneven");
    scene.expect(0, "submit network.toml");
}

#[test]
fn networks_and_kinds_are_described() {
    let scene = scene(DEADLOCK);
    assert!(scene.expect(0, "check network.toml").text().contains("processes: 3"));
    assert!(scene.expect(0, "graph network.toml").text().starts_with("digraph"));
    assert!(scene.expect(0, "kinds").text().contains("correlator"));
    assert!(scene.expect(0, "kinds slice").text().contains("skip"));
    assert!(scene.expect(0, "completions bash").text().contains("--antennas"));
    assert!(serde_json::from_slice::<Value>(&scene.expect(0, "schema").out).unwrap().is_object());
    scene.expect(3, "reference network.toml right").complains_of(&["pairs, split"]);

    std::fs::write(scene.path("sky.json"), scene.expect(0, "observe --antennas 3 --print").out).unwrap();
    scene.expect(0, "check sky.json");
}

#[test]
fn a_closed_pipe_ends_a_command_quietly() {
    let (scene, (reader, writer)) = (scene(""), std::io::pipe().unwrap());
    drop(reader);
    let ended = scene.command("schema").stdout(writer).output().unwrap();
    assert!(ended.status.success() && ended.stderr.is_empty(), "{ended:?}");
}

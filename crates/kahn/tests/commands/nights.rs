//! An observatory's own array, with a generator, a recording and a UDP antenna, on two nights in a row.

use std::fs;
use std::net::TcpStream;

use jiff::{Timestamp, ToSpan, Unit};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::holders::free_address;
use crate::scene::{Running, Scene, eventually, signal};

const BLOCK_BYTES: u64 = 512 << 10;
const INTEGRATION: u64 = 3;

const ARRAY: &str = r#"
centre_frequency = 150e6
latitude = -26.7
longitude = 116.67
sources = [{ ra = 83.63, dec = 22.01, flux = 0.2 }]
beams = [{ ra = 69.32, dec = -47.25 }]
antennas = [
  { position = [0, 0, 0] },
  { position = [90, 4, 0.3], input = { kind = "recording", path = "tapes/antenna_0.vdif" } },
  { position = [-70, 50, 0], input = { kind = "live" } },
]
"#;

/// Submits a night, and starts its capture and its antenna. A sink is added that saves what was captured,
/// since a busy machine may lose packets.
fn begin(scene: &Scene, name: &str, start: Timestamp, flags: &str) -> [Running; 2] {
    let observe = format!("observe --array array.toml --name {name} --start {start} --seconds 3600");
    let printed = scene.expect(0, &format!("{observe} --integration {INTEGRATION} --print")).out;
    let mut network: Value = serde_json::from_slice(&printed).unwrap();
    network["processes"]["captured"] = json!({ "kind": "sink" });
    network["channels"].as_array_mut().unwrap().push(json!({ "from": "raw_fork_2.2", "to": "captured" }));
    fs::write(scene.path(format!("{name}.json")), network.to_string()).unwrap();
    scene.expect(0, &format!("submit {name}.json"));

    let [listen, peer] = [free_address(), free_address()];
    let streams = "--stations 2";
    let capture = scene.start(&format!(
        "capture {name} --listen {listen} --peer {peer} --senders 127.0.0.1 {streams} {flags}"
    ));
    eventually("the capture", || TcpStream::connect(listen).ok());
    [capture, scene.start(&format!("antenna-sim --to {listen} {streams} --seconds 120"))]
}

/// Checks a night that was stopped against the reference, and returns its manifest.
fn assert_right(scene: &Scene, name: &str) -> Value {
    let status = scene.status(name);
    let blocks = status["stop"]["positions"]["antenna_0"]["tokens"].as_u64().unwrap();
    let saved = |sink: &str| status["sinks"][sink]["saved_bytes"].as_u64().unwrap();
    assert_eq!(
        [saved("verdicts"), saved("weights_0"), saved("captured")],
        [1, 3 * 256, BLOCK_BYTES].map(|each| blocks * each)
    );
    assert_eq!(saved("visibilities_0"), blocks.div_ceil(INTEGRATION) * 6 * 8);

    scene.expect(0, &format!("export {name} fed --sink captured"));
    scene
        .expect(0, &format!("reference {name}.json right --feed antenna_2=fed/captured.bin --stop {blocks}"));
    scene.assert_right(name);
    serde_json::from_slice(&scene.files("right")["manifest.bin"]).unwrap()
}

#[test]
fn two_nights_run_on_one_cluster_and_the_first_is_removed() {
    let scene = crate::scene("");
    fs::write(scene.path("array.toml"), ARRAY).unwrap();
    scene.expect(0, "observe --antennas 1 --seconds 30 --record tapes");
    let workers = [(); 3].map(|()| scene.start("worker --threads 1 --allow-programs"));

    let now = || Timestamp::now().round(Unit::Second).unwrap();
    let yesterday = now() - 25.hours();
    let [capture, _antenna] = begin(&scene, "monday", yesterday, &format!("--start {}", now()));
    scene.await_saved("monday", "gains", 3 * 256 * 8);
    assert!(scene.expect(0, "stop monday").text().contains("antenna_* wrote at most"));
    capture.expect(0).complains_of(&["was stopped", "--start"]);
    let monday = assert_right(&scene, "monday");

    let today = now() - 1.second();
    let _inputs = begin(&scene, "tuesday", today, "");
    scene.await_saved("tuesday", "gains", 0);
    let other = "capture tuesday --listen 127.0.0.1:0 --senders 127.0.0.1 --stations 2 --start 1";
    scene.expect(2, other).complains_of(&[&format!("began at second {}", today.as_second())]);
    scene.expect(0, "rm monday");
    let entries = walkdir::WalkDir::new(scene.path("kahn-store")).into_iter().flatten();
    let remains: Vec<_> =
        entries.filter(|entry| entry.file_name().to_string_lossy().contains("monday")).collect();
    assert!(remains.is_empty(), "{remains:?}");
    let stop = scene.start("stop tuesday");
    eventually("the request", || scene.status("tuesday")["stop"]["asked_at"].as_f64());
    signal(workers[1].id(), Signal::KILL);
    stop.expect(0);
    let tuesday = assert_right(&scene, "tuesday");
    let starts = [&monday, &tuesday].map(|night| night["site"]["start"].as_f64());
    assert_eq!(starts, [yesterday, today].map(|start| Some(start.as_second() as f64)));
    assert_ne!(tuesday["beams"], monday["beams"]);

    scene.expect(0, "export tuesday part --sink visibilities_*,gains --offset 48 --length 48");
    let (part, right) = (scene.files("part"), scene.files("right"));
    assert!(part.len() == 257 && part["gains.bin"] == right["gains.bin"][48..96]);
}

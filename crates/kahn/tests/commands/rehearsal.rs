//! Whole live nights: the map, the senders, and the same bytes as the generators'.

use std::fs;
use std::net::SocketAddr;
use std::time::{Duration, SystemTime};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::holders::free_address;
use crate::scene::{Running, Scene, eventually, signal};

/// Slow enough that no socket overflows on a busy machine.
const SKY: &str = "--antennas 6 --seed 3 --seconds 6 --integration 2 --beams 1 --sample-rate 500000";

const ARRAY: &str = r#"
latitude = -26.7
longitude = 116.67
sample_rate = 500000
centre_frequency = 150e6
beams = [{ ra = 60, dec = -30 }]
antennas = [
  { position = [0, 0, 0], input = { kind = "live", sender = "127.0.0.1" } },
  { position = [9, 0, 0], input = { kind = "live", sender = "127.0.0.1", station = "Ef" } },
]
"#;

fn cluster(workers: usize) -> (Scene, Vec<(SocketAddr, Running)>) {
    let scene = crate::scene("");
    scene.expect(0, "init");
    let start = |(n, at)| (at, scene.start(&format!("worker --threads 1 --listen {at} --disk disk-{n}")));
    let running = (0..workers).map(|n| (n, free_address())).map(start).collect();
    let up = || {
        Some(serde_json::from_slice::<Value>(&scene.command("workers --json").output().ok()?.stdout).ok()?["workers"].as_array()?.len())
    };
    eventually("the workers", || (up() == Some(workers)).then_some(()));
    (scene, running)
}

fn json(scene: &Scene, words: &str) -> Value {
    serde_json::from_slice(&scene.expect(0, words).out).unwrap()
}

/// Prints a job's events if its test fails, since they alone tell the cause of a gap.
struct Witness<'a>(&'a Scene, &'a str);

impl Drop for Witness<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            _ = self.0.command(&format!("events {} --json", self.1)).status();
        }
    }
}

fn await_the_start(scene: &Scene) {
    let start = eventually("the binding", || scene.status("observation")["antennas_start"].as_u64());
    eventually("the start", || (SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() > start).then_some(()));
}

/// Every antenna must have a gap.
fn assert_right_but_for_the_logged_gaps(scene: &Scene) {
    let mut network = json(scene, &format!("observe {SKY} --print --name same"));
    for source in (0..6).map(|number| format!("antenna_{number}")) {
        let lost = scene.status("observation")["live_sources"][&source]["gap_bytes"].as_u64().unwrap();
        let gaps = eventually("the events", || {
            let ranges =
                |event: Value| serde_json::from_value(event["ranges"][&source].clone()).unwrap_or(vec![]);
            let gaps: Vec<[u64; 2]> =
                scene.events("observation", "gap").into_iter().flat_map(ranges).collect();
            (gaps.iter().map(|[from, to]| to - from).sum::<u64>() >= lost.max(1)).then_some(gaps)
        });
        network["processes"][source]["gaps"] = json!(gaps);
    }
    fs::write(scene.path("same.json"), network.to_string()).unwrap();
    scene.expect(0, "reference same.json right");
    scene.assert_right("observation");
}

/// The senders are threads of `observe`, so they stand still with it while its workers go on.
#[test]
fn senders_that_stall_make_a_gap_only_beyond_the_lateness_and_its_events_outlast_the_rehearsal() {
    for (stalls, has_gap) in [(&[50, 200, 900, 100][..], false), (&[9000], true)] {
        let scene = crate::scene("");
        let _witness = Witness(&scene, "observation");
        let run = scene.start(&format!("observe {SKY} --live --workers 3 --threads 1"));
        scene.await_saved("observation", "manifest", 0);
        await_the_start(&scene);
        for &stall in stalls {
            for (sent, milliseconds) in [(Signal::STOP, stall), (Signal::CONT, 500)] {
                signal(run.id(), sent);
                std::thread::sleep(Duration::from_millis(milliseconds));
            }
        }
        run.expect(0);
        assert!(!scene.path("kahn-disks").exists());
        if has_gap {
            assert_right_but_for_the_logged_gaps(&scene);
        } else {
            scene.expect(0, &format!("observe {SKY} --reference right"));
            scene.assert_right("observation");
        }
    }
}

#[test]
fn a_live_night_saves_the_generators_bytes_through_a_killed_worker() {
    let scene = crate::scene("");
    let _witnesses = ["observation", "again"].map(|job| Witness(&scene, job));
    scene.expect(0, &format!("observe {SKY} --reference right"));
    scene.expect(2, &format!("observe {SKY} --live --workers 2")).complains_of(&["at least 3"]);
    let run = scene.start(&format!("observe {SKY} --live --workers 4 --threads 1"));
    scene.await_saved("observation", "beam_0", 0);
    signal(run.workers()[0], Signal::KILL);
    run.expect(0);
    scene.assert_right("observation");
    assert!(!scene.events("observation", "recovery").is_empty() && !scene.path("kahn-disks").exists());

    scene.expect(0, &format!("observe {SKY} --live --workers 4 --threads 1 --name again"));
    scene.assert_right("again");
}

#[test]
fn a_map_is_refused_if_its_listeners_lack_the_memory() {
    let (scene, _workers) = cluster(3);
    scene.expect(0, "map --antennas 24 --senders 127.0.0.1 --dry-run");
    scene
        .expect(2, "map --antennas 30 --senders 127.0.0.1")
        .complains_of(&["30 antennas", "--memory 2304MiB"]);
    scene.expect(1, "map").complains_of(&["no map"]);
}

#[test]
fn a_sender_that_comes_late_gives_the_generators_bytes_with_the_reported_gaps() {
    let (scene, _workers) = cluster(4);
    scene.expect(2, &format!("observe {SKY} --live --submit")).complains_of(&["no map", "kahn map"]);
    scene.expect(0, "map --antennas 6 --senders 127.0.0.1 --sample-rate 500000 --lateness 2");
    scene.expect(0, &format!("observe {SKY} --live --submit"));
    await_the_start(&scene);
    scene.expect(0, &format!("observe {SKY} --live --send localhost"));
    scene.expect(0, "wait observation");

    assert_right_but_for_the_logged_gaps(&scene);
}

#[test]
fn a_night_of_an_array_file_is_one_command() {
    let (scene, _workers) = cluster(3);
    let write = |text: &str| fs::write(scene.path("array.toml"), text).unwrap();
    for (from, to, cause) in [
        ("\"Ef\"", "0", "both station 0"),
        ("sender = \"127.0.0.1\", station", "station", "`sender`"),
        ("station = \"Ef\"", "listeners = [\"127.0.0.1\"]", "HOST:PORT"),
        ("station = \"Ef\"", "group = \"127.0.0.1:9\"", "not multicast"),
    ] {
        write(&ARRAY.replace(from, to));
        scene.expect(2, "map --array array.toml").complains_of(&[cause]);
    }
    write(ARRAY);
    let night = "observe --array array.toml --seconds 1 --submit --name";
    scene.expect(2, &format!("{night} monday")).complains_of(&["kahn map"]);
    assert!(scene.expect(0, "map --array array.toml --lateness 2").text().contains("Ef"));
    let map = json(&scene, "map --json");
    assert_eq!(json(&scene, "map --array array.toml --listeners 2 --json"), map);

    let to: Vec<String> = serde_json::from_value(map["routes"]["0"]["listeners"].clone()).unwrap();
    let _antennas = scene.start(&format!(
        "antenna-sim --to {} --stations 0,Ef --sample-rate 500000 --seconds 100",
        to.join(",")
    ));
    for name in ["monday", "tuesday"] {
        scene.expect(0, &format!("{night} {name}"));
        scene.expect(0, &format!("wait {name}"));
        let source = &scene.status(name)["live_sources"]["antenna_1"];
        assert_eq!((&source["durable"], &source["gap_bytes"]), (&json!(2 << 19), &json!(0)));
    }
}

#[test]
fn first_stages_run_on_the_owner_and_then_on_the_next_listener() {
    let (scene, mut workers) = cluster(5);
    fs::write(scene.path("array.toml"), ARRAY).unwrap();
    let listeners = json(&scene, "map --array array.toml --json")["routes"]["0"]["listeners"].clone();
    scene.expect(0, "observe --array array.toml --submit --no-balancing");
    for rank in 0..2 {
        eventually("the stage to be on its listener", || {
            let why = scene.command("why observation raw_fork_0 --json").output().unwrap().stdout;
            (serde_json::from_slice::<Value>(&why).ok()?["waits"][0]["worker"] == listeners[rank])
                .then_some(())
        });
        workers.retain(|(address, _)| listeners[rank] != address.to_string());
    }
}

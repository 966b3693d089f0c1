//! `stop` finishes a job with the bytes of a reference run that is cut at the recorded positions.

use std::io::Write;
use std::process::Stdio;

use rustix::process::Signal;
use serde_json::Value;

use crate::scene::{Running, Scene, eventually, signal};
use crate::{RUN, scene};

/// Two endless sources, at their own rates.
const ENDLESS: &str = r#"
name = "night"
channels = [
  { from = "numbers", to = "split" },
  { from = "split.0", to = "join.0" },
  { from = "split.1", to = "late" },
  { from = "late", to = "join.1" },
  { from = "join", to = "out" },
  { from = "dice", to = "rolls" },
]
[processes]
numbers = { kind = "count", rate = 20000, group = "a" }
split = { kind = "fork", group = "b" }
late = { kind = "slice", skip = 500, group = "c" }
join = { kind = "zip", group = "a" }
out = { kind = "sink", group = "b" }
dice = { kind = "random", rate = 300, group = "c" }
rolls = { kind = "sink", group = "a" }
"#;

const FED: &str = r#"
name = "night"
channels = [{ from = "feed_{n}", to = "out_{n}" }]
ranges = { n = 2 }
[processes]
"feed_{n}" = { kind = "live", size = 1000 }
"out_{n}" = { kind = "sink" }
"#;

fn positions(scene: &Scene) -> Value {
    scene.status("night")["stop"]["positions"].clone()
}

fn assert_cut_at_its_positions(scene: &Scene) {
    let positions = positions(scene);
    let stop = |(source, at): (&String, &Value)| format!(" --stop {source}={}", at["tokens"]);
    let stops: String = positions.as_object().unwrap().iter().map(stop).collect();
    scene.expect(0, &format!("reference network.toml right{stops}"));
    scene.assert_right("night");
    assert_eq!(
        scene.status("night")["sinks"]["rolls"]["saved_bytes"],
        8 * positions["dice"]["tokens"].as_u64().unwrap()
    );
}

#[test]
fn a_running_job_finishes_whenever_a_worker_is_killed_during_the_stop() {
    std::thread::scope(|scope| {
        for (victim, milliseconds) in [(0, 0), (1, 30), (2, 60), (0, 90)] {
            scope.spawn(move || {
                let scene = scene(ENDLESS);
                let run = scene.start(RUN);
                scene.await_saved("night", "out", 100_000);
                let (workers, stop) = (run.workers(), scene.start("stop night"));
                std::thread::sleep(std::time::Duration::from_millis(milliseconds));
                // The job may have finished, and its workers gone.
                rustix::process::kill_process(workers[victim], Signal::KILL).ok();
                assert!(stop.expect(0).text().contains("numbers wrote at most"));
                run.expect(0);
                assert_cut_at_its_positions(&scene);
            });
        }
    });
}

#[test]
fn a_paused_job_stops_once_it_has_replayed_what_it_had_saved() {
    let scene = scene(ENDLESS);
    let run = scene.start(RUN);
    scene.await_saved("night", "out", 100_000);
    run.workers().into_iter().for_each(|worker| signal(worker, Signal::KILL));
    run.expect(1);
    let (saved, stop) = (scene.expect(0, "cat night out").out, scene.start("stop night"));
    eventually("the request", || scene.status("night")["stop"]["asked_at"].as_f64());
    drop(stop);
    assert!(positions(&scene).is_null());
    scene.expect(0, RUN);
    assert_cut_at_its_positions(&scene);
    assert!(scene.files("right")["out.bin"].starts_with(&saved));
    assert!(scene.expect(0, "stop night").text().contains("already finished"));
}

/// Starts a feeder that goes quiet once `length` bytes are acknowledged.
fn feed(scene: &Scene, source: &str, length: usize) -> (Running, std::io::PipeWriter) {
    let (input, mut pipe) = std::io::pipe().unwrap();
    let feeder = Running::start(scene.command(&format!("feed night {source}")).stdin(Stdio::from(input)));
    pipe.write_all(&vec![7; length]).unwrap();
    eventually("the feed", || {
        (scene.status("night")["live_sources"][source]["durable"] == length).then_some(())
    });
    (feeder, pipe)
}

#[test]
fn every_acknowledged_byte_comes_before_the_stop_and_the_feeder_is_told() {
    let scene = scene(FED);
    scene.expect(0, "submit network.toml");
    let (feeder, _pipe) = feed(&scene, "feed_0", 2500);
    assert!(scene.expect(0, "stop night").text().contains("no worker is up"));
    feeder.expect(1).complains_of(&["was stopped", "2500 bytes"]);
    scene.expect(0, RUN);
    assert_eq!(scene.expect(0, "cat night out_0").out, [7; 2500]);
    assert!(scene.expect(0, "cat night out_1").out.is_empty());
}

#[test]
fn feeds_in_lockstep_end_together_with_gaps_for_what_never_comes() {
    let scene = scene(&format!("lockstep = true{FED}"));
    scene.expect(0, "submit network.toml");
    let feeders = [feed(&scene, "feed_0", 4000), feed(&scene, "feed_1", 1500)];
    let run = scene.start(RUN);
    scene.await_saved("night", "out_1", 0);
    scene.expect(0, "stop night --fill-gaps").complains_of(&["`feed_1`", "gap"]);
    run.expect(0);
    for (feeder, _pipe) in feeders {
        feeder.expect(1).complains_of(&["was stopped", "4000 bytes"]);
    }
    Running::start(scene.command("feed night feed_1 --offset 1500").stdin(Stdio::null()))
        .expect(1)
        .complains_of(&["2500 of them in gaps"]);
    assert_eq!(scene.expect(0, "cat night out_0").out, [7; 4000]);
    assert_eq!(scene.expect(0, "cat night out_1").out, [[7; 1500].as_slice(), &[0; 2500]].concat());
}

#[test]
fn after_a_recorded_stop_only_what_will_be_read_is_acknowledged() {
    let scene = scene(&format!("lockstep = true{FED}"));
    scene.expect(0, "submit network.toml");
    let _feeders = [feed(&scene, "feed_0", 4000), feed(&scene, "feed_1", 1500)];
    scene.expect(0, "stop night");
    std::fs::write(scene.path("input"), [7; 9000]).unwrap();
    let fed = scene.expect(1, "feed night feed_1 --acks -- cat input");
    assert_eq!(fed.text().lines().last(), Some("4000"));
    fed.complains_of(&["was stopped", "4000 bytes"]);
    scene.expect(0, RUN);
    assert_eq!(scene.expect(0, "cat night out_1").out, [7; 4000]);
}

#[test]
fn a_stop_invents_no_input_unasked() {
    let scene = scene(&format!("lockstep = true{FED}"));
    scene.expect(0, "submit network.toml");
    let _feeders = [feed(&scene, "feed_0", 4000), feed(&scene, "feed_1", 1500)];
    let run = scene.start(RUN);
    scene.await_saved("night", "out_1", 0);
    scene.expect(1, "stop night").complains_of(&["`feed_1`", "--fill-gaps", "--end-short"]);
    let silent = &scene.status("night")["live_sources"]["feed_1"];
    assert!(silent["durable"] == 1500 && silent["ended"] == false, "{silent}");
    scene.expect(0, "stop night --end-short");
    run.expect(0);
    assert_eq!(scene.expect(0, "cat night out_0").out, [7; 4000]);
    assert_eq!(scene.expect(0, "cat night out_1").out, [7; 1500]);
}

#[test]
fn a_dead_antenna_does_not_cut_an_observation_short() {
    const BLOCK_BYTES: usize = 512 << 10;
    let scene = scene("");
    let live = "{ position = [0, 0, 0], input = { kind = 'live' } }";
    let array = format!(
        "centre_frequency = 150e6\nlatitude = 0\nlongitude = 0\nbeams = [{{ ra = 0, dec = 0 }}]\nantennas = [{live}, {live}]"
    );
    std::fs::write(scene.path("array.toml"), array).unwrap();
    let run = scene.start("observe --array array.toml --start 2027-01-05T14:00:00Z --name night --workers 2");
    scene.await_saved("night", "manifest", 0);
    let _feeders = [feed(&scene, "antenna_0", 3 * BLOCK_BYTES), feed(&scene, "antenna_1", BLOCK_BYTES + 1)];
    scene.expect(0, "stop night").complains_of(&["`antenna_1`", "gap"]);
    run.expect(0);
    assert_eq!(scene.status("night")["sinks"]["verdicts"]["saved_bytes"], 3);
}

#[test]
fn a_loop_with_no_source_is_not_waited_for() {
    let scene = scene(
        "name = 'job'
        channels = [
          { from = 'next', to = 'split' }, { from = 'split.0', to = 'next', initial = [0] },
          { from = 'split.1', to = 'few' }, { from = 'few', to = 'out' },
        ]
        [processes]
        next = { kind = 'add' }
        split = { kind = 'fork' }
        few = { kind = 'filter', modulus = 100000, high = 1 }
        out = { kind = 'sink' }",
    );
    scene.expect(0, "submit network.toml");
    let _worker = scene.start("worker --threads 1 --memory 128MiB");
    scene.await_saved("job", "out", 0);
    scene.expect(2, "stop job").complains_of(&["no source feeds sink `out`", "kahn cancel job"]);
    assert!(scene.status("job")["stop"].is_null());
}

#[test]
fn a_stop_that_gets_no_further_than_its_request_ends_the_job() {
    let scene = scene(FED);
    scene.expect(0, "submit network.toml");
    let (feeder, _pipe) = feed(&scene, "feed_0", 2000);
    drop(feeder);
    let store = scene.path("kahn-store");
    let ask = async { kahn_client::Client::open(store.to_str().unwrap()).await?.ask_to_stop("night").await };
    tokio::runtime::Runtime::new().unwrap().block_on(ask).unwrap();
    let _run = scene.start(RUN);
    eventually("the job's end", || (scene.status("night")["state"] == "finished").then_some(()));
    assert_eq!(scene.expect(0, "cat night out_0").out, [7; 2000]);
}

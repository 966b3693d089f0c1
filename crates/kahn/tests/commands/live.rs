//! Input that cannot be replayed.

use std::fs::{self, File};
use std::io::Write;
use std::net::TcpStream;
use std::process::{Command, Stdio};

use rustix::process::{Resource, getrlimit, prlimit};

use crate::holders::free_address;
use crate::scene::{Running, Scene, eventually};
use crate::{RUN, scene};

const NETWORK: &str = r#"
name = "night"

[processes]
antenna_0 = { kind = "live", size = 1000 }
out = { kind = "sink" }

[[channels]]
from = "antenna_0"
to = "out"
"#;

fn submitted() -> Scene {
    let scene = scene(NETWORK);
    scene.expect(0, "submit network.toml");
    scene
}

fn feed(scene: &Scene, flags: &str, bytes: &[u8]) -> Running {
    fs::write(scene.path("input"), bytes).unwrap();
    let input = File::open(scene.path("input")).unwrap();
    Running::start(scene.command(&format!("feed night antenna_0 {flags}")).stdin(input))
}

fn progress(scene: &Scene, field: &str) -> u64 {
    scene.status("night")["live_sources"]["antenna_0"][field].as_u64().unwrap()
}

#[test]
fn a_feed_needs_no_worker_and_resumes_after_a_crash() {
    let (scene, bytes) = (submitted(), (0..50_500).map(|at| (at % 251) as u8).collect::<Vec<_>>());
    let (input, mut pipe) = std::io::pipe().unwrap();
    let feeder = Running::start(scene.command("feed night antenna_0").stdin(Stdio::from(input)));
    pipe.write_all(&bytes[..30_001]).unwrap();
    eventually("the bytes to be durable", || (progress(&scene, "durable") == 30_001).then_some(()));
    drop(feeder);

    scene.expect(2, "feed night antena_0").complains_of(&["antenna_0"]);
    feed(&scene, "--offset 30002", b"").expect(2).complains_of(&["30001"]);
    assert_eq!(
        feed(&scene, "--offset 20000 --acks", &bytes[20_000..]).expect(0).text().lines().last(),
        Some("50500")
    );
    feed(&scene, "--offset 50500", b"more").expect(2).complains_of(&["ended"]);
    scene.expect(0, RUN);
    assert!(scene.expect(0, "cat night out").out == bytes);
    assert_eq!(progress(&scene, "trimmed"), 50_500);
}

#[test]
fn a_producer_that_dies_leaves_its_stream_open() {
    let scene = submitted();
    let produce = |flags, script| {
        Running::start(scene.command(&format!("feed night antenna_0 {flags} -- sh -c")).arg(script))
    };
    produce("", "printf abc; kill -9 $$").expect(1).complains_of(&["SIGKILL", "stays open"]);
    scene.expect(2, "feed night antenna_0 -- ./absent").complains_of(&["./absent"]);
    produce("--offset 3 --keep-open", "printf de").expect(0);
    assert_eq!(produce("--offset 5 --acks", "printf f").expect(0).text(), "5\n6\n");
    scene.expect(0, RUN);
    assert_eq!(scene.expect(0, "cat night out").text(), "abcdef");
}

#[test]
fn a_feed_that_cannot_write_says_so_in_an_event_and_then_goes_on() {
    let (scene, bytes) = (submitted(), vec![9; 200_000]);
    fs::write(scene.path("input"), &bytes).unwrap();
    // The log's records fit under this limit on a file's size, and the samples don't.
    let limited = "trap '' XFSZ; ulimit -S -f 40; exec \"$0\" feed night antenna_0 < input";
    let mut shell = Command::new("sh");
    shell
        .args(["-c", limited, env!("CARGO_BIN_EXE_kahn")])
        .current_dir(scene.path(""))
        .env_remove("KAHN_STORE");
    let feeder = Running::start(&mut shell);
    assert_eq!(scene.await_stall("night", "nothing is acknowledged")["chain"][0], "antenna_0");
    assert_eq!(progress(&scene, "durable"), 0);

    prlimit(Some(feeder.id()), Resource::Fsize, getrlimit(Resource::Fsize)).unwrap();
    feeder.expect(0);
    scene.expect(0, RUN);
    assert!(scene.expect(0, "cat night out").out == bytes);
}

#[test]
fn the_journal_is_trimmed_while_the_job_runs() {
    let scene = submitted();
    let run = scene.start(RUN);
    feed(&scene, "--keep-open", &[7; 8000]).expect(0);
    feed(&scene, "--keep-open --offset 8000", &[8; 500]).expect(0);
    eventually("a trim", || (progress(&scene, "trimmed") == 8000).then_some(()));
    drop(run);
    feed(&scene, "--offset 8500", b"").expect(0);
    scene.expect(0, RUN);
    assert!(scene.expect(0, "cat night out").out == [[7; 8000].as_slice(), &[8; 500]].concat());
}

#[test]
fn packets_reach_a_sink_through_captures() {
    let scene = submitted();
    let [a, b] = [free_address(), free_address()];
    let streams = "--stations 0 --sample-rate 100000 --seconds 2";
    let captures = [(a, b), (b, a)].map(|(listen, peer)| {
        scene.start(&format!("capture night --listen {listen} --peer {peer} --senders 127.0.0.1 {streams}"))
    });
    eventually("the captures", || [a, b].iter().all(|to| TcpStream::connect(to).is_ok()).then_some(()));
    scene.expect(0, &format!("antenna-sim --to {a},{b} {streams} --loss 0.3 --record sent"));
    for capture in captures {
        capture.expect(0);
    }
    assert!(progress(&scene, "gap_bytes") > 0);
    scene.expect(0, RUN);
    assert!(scene.expect(0, "cat night out").out == fs::read(scene.path("sent/antenna_0.bin")).unwrap());
}

#[test]
fn a_feed_says_when_it_skips_input_and_refuses_other_bytes() {
    let scene = submitted();
    assert_eq!(feed(&scene, "--keep-open", b"abc").expect(0).error, "");
    feed(&scene, "--keep-open", b"ab").expect(0).complains_of(&["skipped", "--offset 3"]);
    feed(&scene, "", b"defg").expect(2).complains_of(&["differs", "--offset 3"]);
    assert_eq!(feed(&scene, "--offset 3", b"de").expect(0).error, "");
}

#[test]
fn input_that_nothing_has_read_is_kept() {
    let deadlock = (
        r#"join = { kind = "zip" }
tee = { kind = "fork" }"#,
        r#"{ from = "join", to = "tee" }, { from = "tee.0", to = "out" }, { from = "tee.1", to = "join.1" }"#,
        3,
    );
    let early_end = (r#"join = { kind = "slice", take = 1 }"#, r#"{ from = "join", to = "out" }"#, 0);
    for (processes, channels, code) in [deadlock, early_end] {
        // The paced branch outlasts a few checkpoints.
        let scene = scene(&format!(
            r#"name = "night"
channels = [{{ from = "antenna_0", to = "join.0" }}, {{ from = "clock", to = "ticks" }}, {channels}]
[processes]
antenna_0 = {{ kind = "live", size = 1000 }}
clock = {{ kind = "count", tokens = 15, rate = 10 }}
ticks = {{ kind = "sink" }}
out = {{ kind = "sink" }}
{processes}"#
        ));
        scene.expect(0, "submit network.toml");
        feed(&scene, "--keep-open", &vec![7; 8_000_000]).expect(0);
        scene.expect(code, RUN);
        assert!(progress(&scene, "trimmed") <= 1000);
    }
}

#[test]
fn a_feed_to_a_job_that_has_stopped_says_so() {
    let scene = submitted();
    scene.expect(0, "cancel night");
    feed(&scene, "", b"abc").expect(0).complains_of(&["has stopped", "cancelled"]);
    assert_eq!(progress(&scene, "durable"), 3);
}

#[test]
fn a_capture_reports_gaps_and_ends_when_its_job_is_removed() {
    let (scene, at) = (submitted(), free_address());
    let streams = "--stations 0 --sample-rate 100000";
    let capture = scene.start(&format!("capture night --listen {at} --senders 127.0.0.1 {streams}"));
    scene.expect(0, &format!("antenna-sim --to {at} {streams} --seconds 2 --loss 0.3"));
    eventually("a gap event", || {
        scene.expect(0, "events night").text().contains("lost from antenna_0").then_some(())
    });
    scene.expect(0, "cancel night");
    scene.expect(0, "rm night");
    capture.expect(1).complains_of(&["job `night` was removed"]);
}

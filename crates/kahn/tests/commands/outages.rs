//! A job that S3 holds up while etcd is well: it is paused and says why, for just as long as that lasts.

use std::io::Write;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use crate::gate::Treatment::{Hang, Refuse};
use crate::gate::{Gate, Rule};
use crate::scene::{Running, Scene, eventually};
use crate::servers::on_servers;

const NETWORK: &str = r#"
name = "night"
channels = [{ from = "input", to = "out" }]
[processes]
input = { kind = "live" }
out = { kind = "sink" }
"#;
const WORKER: &str = "worker --threads 1 --memory 128MiB";
/// Longer than a report of trouble, or a leader's beat, is believed without another.
const OUTAGE: Duration = Duration::from_secs(13);

/// A job whose source is fed steadily.
struct Night {
    worker: Running,
    feeder: Running,
    feeding: (Sender<()>, JoinHandle<Vec<u8>>),
    gate: Gate,
    scene: Scene,
}

impl Night {
    fn begin() -> Option<Self> {
        let (mut scene, etcd) = on_servers(NETWORK)?;
        let gate = Gate::before(&mut scene);
        scene.expect(0, &format!("init --etcd {etcd}"));
        scene.expect(0, "submit network.toml");
        let (worker, (input, mut pipe), (going, ended)) =
            (scene.start(WORKER), std::io::pipe().unwrap(), mpsc::channel());
        let feeder = Running::start(scene.command("feed night input").stdin(input));
        let feeding = thread::spawn(move || {
            let is_going =
                |_: &u64| ended.recv_timeout(Duration::from_millis(50)) == Err(RecvTimeoutError::Timeout);
            let words = (0..).take_while(is_going).map(u64::to_le_bytes);
            words.take_while(|word| pipe.write_all(word).is_ok()).flatten().collect()
        });
        scene.await_saved("night", "out", 80);
        Some(Self { worker, feeder, feeding: (going, feeding), gate, scene })
    }

    fn ride_out(self, rule: Rule, words: &[&str]) {
        let Self { gate, scene, .. } = &self;
        gate.set(Some(rule));
        let is_explained = || {
            let status = scene.status("night");
            let cause = status["cause"].as_str().unwrap_or_default();
            status["state"] == "paused" && words.iter().all(|word| cause.contains(word))
        };
        eventually(words[0], || is_explained().then_some(()));
        let start = Instant::now();
        while start.elapsed() < OUTAGE {
            assert!(is_explained(), "{}", scene.status("night"));
            thread::sleep(Duration::from_millis(200));
        }
        scene.await_stall("night", words[0]);
        if rule.0 == "GET" {
            let stalls = scene.events("night", "stall");
            assert!(
                stalls
                    .iter()
                    .all(|stall| !stall["cause"].as_str().unwrap().contains("has sent no whole token")),
                "{stalls:?}"
            );
        }
        self.end_outage();
    }

    fn end_outage(self) {
        let Self { worker: _worker, feeder, feeding: (going, feeding), gate, scene } = self;
        gate.set(None);
        await_running(&scene);
        drop(going);
        feeder.expect(0);
        scene.expect(0, "wait night");
        assert!(scene.expect(0, "cat night out").out == feeding.join().unwrap());
    }
}

fn await_running(scene: &Scene) {
    eventually("the job to run", || {
        let status = scene.status("night");
        (status["state"] == "running" && status["cause"].is_null()).then_some(())
    });
}

fn ride_out(rule: Rule, words: &[&str]) {
    Night::begin().into_iter().for_each(|night| night.ride_out(rule, words));
}

#[test]
fn output_is_refused() {
    ride_out(
        ("PUT", "/output/", Refuse(503, "SlowDownWrite")),
        &["store to take", "/output/", "SlowDownWrite"],
    );
}

#[test]
fn a_checkpoints_put_that_hangs_is_named_and_holds_up_no_output() {
    let Some(night) = Night::begin() else { return };
    let scene = &night.scene;
    night.gate.set(Some(("PUT", "/checkpoints/", Hang)));
    let is_explained = || {
        let status = scene.status("night");
        let cause = status["no_checkpoint"].as_str().unwrap_or_default();
        cause.contains("store to take") && cause.contains("/checkpoints/")
    };
    eventually("the cause", || is_explained().then_some(()));
    let start = Instant::now();
    while start.elapsed() < OUTAGE {
        assert!(is_explained(), "{}", scene.status("night"));
        let saved = scene.status("night")["sinks"]["out"]["saved_bytes"].as_u64().unwrap();
        scene.await_saved("night", "out", saved + 80);
    }
    scene.await_stall("night", "/checkpoints/");
    night.end_outage();
}

#[test]
fn a_checkpoint_is_denied_to_one_leader() {
    deny_checkpoint(0);
}

#[test]
fn a_checkpoint_is_denied_to_each_leader_in_turn() {
    deny_checkpoint(1);
}

fn deny_checkpoint(heirs: usize) {
    let Some(mut night) = Night::begin() else { return };
    let rule = ("GET", "/checkpoints/", Refuse(404, "NoSuchKey"));
    eventually("a checkpoint", || {
        night.scene.status("night")["live_sources"]["input"]["trimmed"].as_u64().filter(|&bytes| bytes > 0)
    });
    night.gate.set(Some(rule));
    drop(night.worker);
    night.worker = night.scene.start(WORKER);
    let _heirs: Vec<_> = (0..heirs).map(|_| night.scene.start(WORKER)).collect();
    night.ride_out(rule, &["store", "checkpoint"]);
}

#[test]
fn a_read_of_the_journal_hangs() {
    ride_out(("GET", "/journal/", Hang), &["store to deliver the journal of `input`"]);
}

#[test]
fn the_journal_is_denied() {
    ride_out(("GET", "/journal/", Refuse(404, "NoSuchKey")), &["store to deliver the journal", "not found"]);
}

#[test]
fn a_feeders_put_hangs() {
    ride_out(("PUT", "/journal/", Hang), &["until the journal can be written", "`input`"]);
}

#[test]
fn a_dead_feeders_trouble_is_forgotten_and_a_quiet_source_pauses_nothing() {
    let Some(Night { worker: _worker, feeder, feeding: _feeding, gate, scene }) = Night::begin() else {
        return;
    };
    gate.set(Some(("PUT", "/journal/", Refuse(503, "SlowDownWrite"))));
    eventually("a pause", || {
        scene.status("night")["cause"].as_str()?.contains("SlowDownWrite").then_some(())
    });
    drop(feeder);
    await_running(&scene);
}

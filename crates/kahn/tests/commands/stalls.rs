//! Waits that are no artificial deadlock: what grows, what does not, and what is reported.

use std::fs;

use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::scene::{Scene, eventually, signal};
use crate::{RUN, paced_scene};

/// A fork that saves 200 tokens in `all` and offers them to `other`, with room for four. `rest` are further
/// processes, and `channels` must lead from `other` to the sink `some`.
fn forked(other: &str, rest: &str, channels: &[(&str, &str)]) -> Scene {
    let channels: String =
        channels.iter().map(|(from, to)| format!(r#"{{ from = "{from}", to = "{to}" }},"#)).collect();
    crate::scene(&format!(
        r#"name = "job"
        capacity = "4KiB"
        channels = [{channels} {{ from = "numbers", to = "split" }}, {{ from = "split.1", to = "all" }}]
        [processes]
        numbers = {{ kind = "count", tokens = 200, size = 1024, group = "near" }}
        split = {{ kind = "fork", group = "near" }}
        all = {{ kind = "sink" }}
        some = {{ kind = "sink" }}
        other = {{ {other}, group = "far" }}
        {rest}"#
    ))
}

const ALL_BYTES: u64 = 200 * 1024;
/// `other` reads `first` before it reads the fork.
const DISTRACTED: [(&str, &str); 3] = [("first", "other.0"), ("split.0", "other.1"), ("other", "some")];

fn reasons_for_growth(scene: &Scene) -> Vec<Value> {
    let events = scene.events("job", "grow");
    let of_fork = events.iter().filter(|event| event["channel"].as_str().unwrap().starts_with("split."));
    let mut reasons: Vec<Value> = of_fork.map(|event| event["reason"].clone()).collect();
    reasons.dedup();
    reasons
}

fn assert_runs_right(scene: &Scene, code: i32) -> String {
    scene.expect(code, "reference network.toml right");
    let said = scene.expect(code, RUN);
    scene.assert_right("job");
    said.error
}

#[test]
fn tokens_for_an_ended_reader_are_dropped() {
    let scene = forked(r#"kind = "slice", take = 3"#, "", &[("split.0", "other"), ("other", "some")]);
    assert_runs_right(&scene, 0);
    assert!(reasons_for_growth(&scene).is_empty());
}

#[test]
fn a_slow_reader_grows_nothing() {
    let scene = forked(r#"kind = "zip""#, r#"first = { kind = "count", rate = 50 }"#, &DISTRACTED);
    assert_runs_right(&scene, 0);
    assert!(reasons_for_growth(&scene).is_empty() && scene.events("job", "stall").is_empty());
}

#[test]
fn a_true_deadlock_is_reported_in_full_and_spares_other_sinks() {
    let relays: Vec<String> = (0..20).map(|index| format!("relay{index}")).collect();
    let rest: String = relays.iter().map(|name| format!("{name} = {{ kind = \"add\" }}\n")).collect();
    let mut channels = vec![("split.0", "other.0"), ("other", "tap"), ("tap.0", "some")];
    let way: Vec<&str> =
        ["tap.1"].into_iter().chain(relays.iter().map(String::as_str)).chain(["other.1"]).collect();
    channels.extend(way.windows(2).map(|pair| (pair[0], pair[1])));
    let scene = forked(r#"kind = "zip""#, &(rest + r#"tap = { kind = "fork" }"#), &channels);
    let screen = assert_runs_right(&scene, 3);
    assert!(screen.contains("14 more") && screen.contains("waits to read token 0 of"), "{screen}");

    let [report] = &scene.events("job", "deadlock")[..] else { panic!("not one report") };
    let waits = report["waits"].as_array().unwrap();
    assert_eq!(waits.len(), 22);
    for (index, wait) in waits.iter().enumerate() {
        assert_eq!(wait["process"], report["cycle"][index]);
        let next = waits[(index + 1) % waits.len()]["process"].as_str().unwrap();
        assert!(wait["channel"].as_str().unwrap().starts_with(&format!("{next}.")));
        assert!(scene.status("job")["workers"].as_array().unwrap().contains(&wait["worker"]));
    }
}

#[test]
fn a_queue_behind_a_quiet_source_grows_and_the_source_is_named() {
    let scene = forked(r#"kind = "zip""#, r#"first = { kind = "count", rate = 0.001 }"#, &DISTRACTED);
    let _run = scene.start(RUN);
    scene.await_saved("job", "all", ALL_BYTES - 1);
    assert_eq!(reasons_for_growth(&scene), ["starvation"]);
    let stall = scene.await_stall("job", "the source `first` has sent no whole token");
    assert_eq!(stall["chain"], json!(["some", "other", "first"]));
    assert_eq!(stall["waits"][1]["channel"], "first.0->other.0");
    assert_eq!(stall["waits"][1]["position"], 1);
}

#[test]
fn a_queue_behind_a_busy_process_grows() {
    let rest = r#"even = { kind = "count", step = 2, rate = 2000 }
        first = { kind = "filter", modulus = 2, low = 1 }"#;
    let scene = forked(r#"kind = "zip""#, rest, &[&DISTRACTED[..], &[("even", "first")]].concat());
    let _run = scene.start(RUN);
    scene.await_saved("job", "all", ALL_BYTES - 1);
    assert_eq!(reasons_for_growth(&scene), ["starvation"]);
}

#[test]
fn a_queue_behind_a_parked_cycle_grows_and_the_report_says_what_is_short() {
    let rest = r#"big = { kind = "count", size = "64KiB", group = "heavy" }
        twice = { kind = "fork", group = "heavy" }
        late = { kind = "slice", skip = 100000, group = "heavy" }
        first = { kind = "zip", group = "heavy" }"#;
    let cycle = [("big", "twice"), ("twice.0", "first.0"), ("twice.1", "late"), ("late", "first.1")];
    let scene = forked(r#"kind = "zip""#, rest, &[&DISTRACTED[..], &cycle].concat());
    let said = scene.expect(4, RUN);
    said.complains_of(&["twice on 127.0.0.1", "twice.0->first.0, which holds", "free", "--memory 256MiB"]);
    assert_eq!(scene.status("job")["sinks"]["all"]["saved_bytes"], ALL_BYTES);
    assert_eq!(reasons_for_growth(&scene), ["starvation"]);
}

#[test]
fn a_silent_worker_is_named_and_grows_nothing() {
    let scene = forked(r#"kind = "zip""#, r#"first = { kind = "count", rate = 10 }"#, &DISTRACTED);
    let run = scene.start("run network.toml --workers 2 --threads 1 --memory 128MiB");
    scene.await_saved("job", "some", 0);
    let (addresses, worker) = (scene.status("job")["workers"].take(), run.workers()[0]);
    signal(worker, Signal::STOP);
    let recovery = eventually("a recovery", || scene.events("job", "recovery").pop());
    signal(worker, Signal::CONT);
    assert!(addresses.as_array().unwrap().contains(&recovery["lost"][0]), "{recovery}");
    assert!(reasons_for_growth(&scene).is_empty());
}

#[test]
fn a_store_that_fails_is_named_and_loses_nothing() {
    let scene = paced_scene();
    let run = scene.start("run network.toml --workers 1 --threads 1 --memory 128MiB");
    scene.await_saved("uneven", "out", 0);
    let (objects, away) = (scene.path("kahn-store/objects"), scene.path("away"));
    fs::write(&away, "no directory").unwrap();
    let swap = || renameat_with(CWD, &objects, CWD, &away, RenameFlags::EXCHANGE).unwrap();
    swap();
    let stall = scene.await_stall("uneven", "waits for the store to take");
    swap();
    assert_eq!(stall["chain"], json!(["out"]));
    run.expect(0);
    scene.assert_right("uneven");
}

//! Workers that join a running job or are drained from it, and processes that move to even the load.

use std::collections::BTreeMap;

use rustix::process::Signal;
use serde_json::Value;

use crate::scene::{Running, Scene, eventually, signal};

/// Eight pipelines that go on until they are stopped.
const PIPELINES: &str = r#"name = "job"
    ranges = { n = 8 }
    channels = [{ from = "numbers{n}", to = "out{n}" }]
    [processes]
    "numbers{n}" = { kind = "count", rate = 500 }
    "out{n}" = { kind = "sink" }"#;

/// Workers by their addresses.
#[derive(Default)]
struct Workers(BTreeMap<String, Running>);

fn listed(scene: &Scene) -> Vec<Value> {
    let overview = scene.command("workers --json").output().unwrap().stdout;
    let overview: Value = serde_json::from_slice(&overview).unwrap_or_default();
    overview["workers"].as_array().cloned().unwrap_or_default()
}

fn address(worker: &Value) -> String {
    worker["address"].as_str().unwrap().into()
}

impl Workers {
    /// The first that is added leads.
    fn add(&mut self, scene: &Scene) -> String {
        let worker = scene.start("worker --threads 1 --memory 128MiB");
        let is_new = |address: &String| !self.0.contains_key(address);
        let address = eventually("a worker", || listed(scene).iter().map(address).find(is_new));
        self.0.insert(address.clone(), worker);
        address
    }

    fn drain(&mut self, scene: &Scene, address: &str) {
        assert!(scene.expect(0, &format!("drain {address}")).text().contains("has left"));
        self.0.remove(address).unwrap().expect(0);
    }
}

fn await_work_on(scene: &Scene, worker: &str) {
    let has_work = |listed: &Value| address(listed) == worker && listed["jobs"][0] == "job";
    eventually("work for the worker", || listed(scene).iter().any(has_work).then_some(()));
    scene.await_saved("job", "out0", scene.await_saved("job", "out0", 0));
}

fn stop_and_check_pipelines(scene: &Scene) {
    scene.expect(0, "stop job");
    scene.expect(0, "export job saved");
    for (name, bytes) in scene.files("saved") {
        let values = bytes.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word));
        assert!(!bytes.is_empty() && values.eq(0..bytes.len() as u64 / 8), "{name} is wrong");
    }
}

fn causes(scene: &Scene, kind: &str) -> Vec<String> {
    scene.events("job", kind).iter().map(|event| event["cause"].as_str().unwrap().into()).collect()
}

#[test]
fn a_job_outlives_every_worker_that_it_began_with() {
    let (scene, mut workers) = (crate::scene(PIPELINES), Workers::default());
    let leader = workers.add(&scene);
    scene.expect(0, "submit network.toml");
    await_work_on(&scene, &leader);
    let second = workers.add(&scene);
    await_work_on(&scene, &second);
    // Now that it has floors, and keeps up, a newcomer stays a spare. Five seconds are long enough for a move.
    let third = workers.add(&scene);
    scene.await_saved("job", "out0", scene.await_saved("job", "out0", 0) + 5 * 500 * 8);
    workers.drain(&scene, &second);
    await_work_on(&scene, &third);
    assert_eq!(
        causes(&scene, "move"),
        ["more workers have joined".into(), format!("worker {second} is drained")]
    );
    assert!(causes(&scene, "recovery").is_empty());

    workers.drain(&scene, &leader);
    await_work_on(&scene, &third);
    stop_and_check_pipelines(&scene);
}

#[test]
fn a_terminated_worker_hands_over_to_a_spare_and_a_spare_just_goes() {
    let (scene, mut workers) = (crate::scene(PIPELINES), Workers::default());
    let [_, busy] = [(); 2].map(|()| workers.add(&scene));
    scene.expect(0, "submit network.toml --workers 1");
    await_work_on(&scene, &busy);
    let [spare, other] = [(); 2].map(|()| workers.add(&scene));
    workers.drain(&scene, &spare);
    let busy = workers.0.remove(&busy).unwrap();
    signal(busy.id(), Signal::TERM);
    busy.expect(0);
    await_work_on(&scene, &other);
    assert_eq!((causes(&scene, "move").len(), causes(&scene, "recovery").len()), (1, 0));
    stop_and_check_pipelines(&scene);
}

/// By worker that has a part of the job: for how long its processes have run.
fn running_times(scene: &Scene) -> BTreeMap<String, u64> {
    let times = listed(scene).into_iter().filter(|worker| worker["jobs"][0] == "job");
    times.map(|worker| (address(&worker), worker["counted_nanoseconds"].as_u64().unwrap())).collect()
}

#[test]
fn workers_that_are_killed_or_drained_are_replaced_while_the_others_run_on() {
    let (scene, mut workers) = (crate::scene(PIPELINES), Workers::default());
    (0..6).for_each(|_| drop(workers.add(&scene)));
    scene.expect(0, "submit network.toml --workers 3 --no-balancing");
    let await_seconds = |seconds: u64| {
        let is_enough = |times: &BTreeMap<_, u64>| {
            times.values().filter(|&&time| time >= seconds * 1_000_000_000).count() == 3
        };
        eventually("three busy workers", || Some(running_times(&scene)).filter(is_enough))
    };
    let first = Vec::from_iter(await_seconds(3).into_keys());
    signal(workers.0[&first[0]].id(), Signal::KILL);
    eventually("a recovery", || causes(&scene, "recovery").pop());
    await_seconds(2);
    workers.drain(&scene, &first[1]);
    eventually("a move", || causes(&scene, "move").pop());
    let times = await_seconds(1);
    assert!(
        times[&first[2]] > times.values().min().unwrap() + 3_000_000_000,
        "all were restarted: {times:?}"
    );
    assert_eq!((causes(&scene, "recovery").len(), causes(&scene, "move").len()), (1, 1));
    stop_and_check_pipelines(&scene);
}

#[test]
fn a_worker_that_a_job_needs_is_not_drained() {
    let (scene, mut workers) = (crate::scene(PIPELINES), Workers::default());
    let only = workers.add(&scene);
    scene.expect(0, "submit network.toml --workers 1");
    await_work_on(&scene, &only);
    scene.expect(1, &format!("drain {only}")).complains_of(&["`job` cannot go on without it"]);
    scene.expect(2, "drain 127.0.0.1:1").complains_of(&["no worker has the address"]);
    await_work_on(&scene, &only);
    stop_and_check_pipelines(&scene);
    workers.drain(&scene, &only);
}

#[test]
fn a_large_run_stays_in_place_for_one_newcomer_and_a_new_leader_reads_one_manifest() {
    let (scene, mut workers) = (crate::scene(&PIPELINES.replace("n = 8", "n = 256")), Workers::default());
    let [leader, ..] = [(); 64].map(|()| workers.add(&scene));
    scene.expect(0, "submit network.toml");
    await_work_on(&scene, &leader);
    let newcomer = workers.add(&scene);
    // Six seconds of output, which is long enough for a move, and for the newcomer to be made the standby.
    scene.await_saved("job", "out0", scene.await_saved("job", "out0", 0) + 6 * 500 * 8);
    assert_eq!(causes(&scene, "move"), [""; 0]);
    eventually("a merged manifest", || {
        let mut entries = walkdir::WalkDir::new(scene.path("kahn-store/objects")).into_iter().flatten();
        entries.find(|entry| entry.file_name().to_string_lossy().ends_with("-all"))
    });
    workers.0.remove(&leader);
    await_work_on(&scene, &newcomer);
    assert_eq!(causes(&scene, "recovery"), [format!("worker {leader} died or closed its connection")]);
    stop_and_check_pipelines(&scene);
}

/// Eight like branches, of which only the first two get tokens, so that they begin on one thread.
fn lopsided(rate: &str) -> Scene {
    crate::scene(&format!(
        r#"name = "job"
        ranges = {{ n = 8 }}
        channels = [
            {{ from = "choices", to = "fork" }}, {{ from = "fork.0", to = "switch.0" }},
            {{ from = "fork.1", to = "switch.1" }}, {{ from = "switch.{{n}}", to = "large{{n}}" }},
            {{ from = "large{{n}}", to = "sum{{n}}" }}, {{ from = "sum{{n}}", to = "out{{n}}" }},
        ]
        [processes]
        choices = {{ kind = "random", weights = [1, 1] {rate} }}
        fork = {{ kind = "fork" }}
        switch = {{ kind = "switch" }}
        "large{{n}}" = {{ kind = "map", size = "64KiB" }}
        "sum{{n}}" = {{ kind = "zip", counts = [100] }}
        "out{{n}}" = {{ kind = "sink" }}"#
    ))
}

#[test]
fn hot_branches_are_moved_apart() {
    let scene = lopsided("");
    let _run = scene.start("run network.toml --workers 1 --threads 2");
    scene.await_saved("job", "out0", 0);
    let cause = eventually("a move", || causes(&scene, "move").pop());
    assert!(cause.contains("as busy as the busiest"), "{cause}");
    scene.await_saved("job", "out1", scene.await_saved("job", "out1", 0));
    scene.expect(0, "cancel job");
    // A branch's tokens are all alike, so each of its sums is the first.
    let saved = scene.expect(0, "cat job out1").out;
    assert!(saved.chunks(8).all(|sum| *sum == saved[..8]));
}

#[test]
fn a_paced_job_that_keeps_up_is_left_alone() {
    let scene = lopsided(", rate = 2000, tokens = 6000");
    scene.expect(0, "run network.toml --workers 1 --threads 2");
    assert_eq!(causes(&scene, "move"), [""; 0]);
}

#[test]
fn a_run_outlives_leaders_that_run_none_of_it() {
    let (scene, mut workers) = (crate::scene(PIPELINES), Workers::default());
    let [_, busy] = [(); 2].map(|()| workers.add(&scene));
    scene.expect(0, "submit network.toml --workers 1");
    await_work_on(&scene, &busy);
    for _ in 0..2 {
        let standby = workers.add(&scene);
        // A second of output, by which every worker has heard of the standby.
        scene.await_saved("job", "out0", scene.await_saved("job", "out0", 0) + 500 * 8);
        let leader = listed(&scene).into_iter().find(|worker| worker["is_leader"] == true).unwrap();
        workers.0.remove(&address(&leader));
        let leads = |worker: &Value| worker["is_leader"] == true && address(worker) == standby;
        eventually("the standby to lead", || listed(&scene).iter().any(leads).then_some(()));
        await_work_on(&scene, &busy);
    }
    assert_eq!([causes(&scene, "failure"), causes(&scene, "recovery")], [[""; 0]; 2]);
    stop_and_check_pipelines(&scene);
}

#[test]
fn a_new_leader_keeps_live_input_that_a_deadlock_dropped() {
    // `out` waits for `quiet`, so no stuck sink tells the new leader of the deadlock.
    let scene = crate::scene(
        r#"name = "job"
        channels = [
            { from = "sky", to = "split" }, { from = "split.0", to = "copy" },
            { from = "split.1", to = "join.0", capacity = 1000 }, { from = "join", to = "tee" },
            { from = "tee.0", to = "join.1" }, { from = "tee.1", to = "late.1" },
            { from = "quiet", to = "late.0" }, { from = "late", to = "out" },
            { from = "clock", to = "ticks" },
        ]
        [processes]
        sky = { kind = "live", size = 1000 }
        quiet = { kind = "live", size = 8 }
        clock = { kind = "live", size = 8 }
        split = { kind = "fork" }
        join = { kind = "zip" }
        tee = { kind = "fork" }
        late = { kind = "zip" }
        copy = { kind = "sink" }
        out = { kind = "sink" }
        ticks = { kind = "sink" }"#,
    );
    let feed = |words: &str, bytes| {
        scene.expect(0, &format!("feed job {words} -- head -c {bytes} /dev/zero"));
    };
    let trimmed = |source| scene.status("job")["live_sources"][source]["trimmed"].as_u64().unwrap();
    let await_trim = |tick: u64| {
        feed(&format!("clock --keep-open --offset {}", tick * 8), 8);
        eventually("a trim", || (trimmed("clock") > tick * 8).then_some(()));
    };
    let mut workers = Workers::default();
    let [leader, _] = [(); 2].map(|()| workers.add(&scene));
    scene.expect(0, "submit network.toml --workers 1");
    // The last half token is written only when the stream ends.
    feed("sky --keep-open", 100_500);
    eventually("the deadlock", || scene.events("job", "deadlock").pop());
    scene.await_saved("job", "copy", 99_999);

    let standby = workers.add(&scene);
    (0..2).for_each(await_trim);
    workers.0.remove(&leader);
    let leads = |worker: &Value| worker["is_leader"] == true && address(worker) == standby;
    eventually("the standby to lead", || listed(&scene).iter().any(leads).then_some(()));
    await_trim(2);

    feed("sky --offset 100500", 0);
    scene.await_saved("job", "copy", 100_000);
    (3..5).for_each(await_trim);
    assert_eq!(causes(&scene, "recovery"), [""; 0]);
    assert_eq!(scene.status("job")["sinks"]["out"]["stuck"], false);
    assert!(trimmed("sky") <= 100_000, "{} bytes were freed", trimmed("sky"));
}

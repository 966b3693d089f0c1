//! Stages that hold much memory, declared or not.

use std::collections::HashMap;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use kahn::Registry;
use kahn::prelude::*;

use crate::scene::{Running, Scene, eventually};
use crate::{IN, OUT};

const MIB: usize = 1 << 20;

#[derive(Serialize, Deserialize, JsonSchema)]
enum Habit {
    /// It counts so many new keys in each firing.
    Keys(u64),
    /// It keeps a vector of so many MiB.
    Cube(usize),
    /// It hands a MiB to a thread of its own in each firing.
    HandsOver,
}

/// Passes its tokens on.
#[derive(Serialize, Deserialize, JsonSchema)]
struct Hungry {
    habit: Habit,
    state_mib: usize,
    #[serde(skip)]
    helper: Option<SyncSender<Vec<u8>>>,
}

impl Kind for Hungry {
    const NAME: &str = "hungry";
    type State = (HashMap<u64, Vec<u64>>, Vec<f32>);
    type Input = Token<u64>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(IN);
        declare.output(OUT, Size::Exactly(8));
        declare.state_bytes = self.state_mib * MIB;
        Ok(())
    }

    fn read(&self, _: &Self::State, reads: &mut Reads) -> Read<Token<u64>> {
        reads.read(IN)
    }

    fn fire(&mut self, (keys, cube): &mut Self::State, token: Token<u64>, writes: &mut Writes) -> Result<()> {
        match self.habit {
            Habit::Keys(each) => {
                (0..each).for_each(|key| _ = keys.insert(token[0] * each + key, vec![1; 16]))
            }
            Habit::Cube(mib) => {
                cube.reserve_exact(mib * MIB / 4 - cube.len());
                cube.extend((cube.len()..mib * MIB / 4).map(|index| index as f32));
                cube[token[0] as usize % 100] += 1.0;
            }
            Habit::HandsOver => {
                let helper = self.helper.get_or_insert_with(|| {
                    let (sender, receiver) = sync_channel(1);
                    thread::spawn(|| receiver.into_iter().for_each(drop));
                    sender
                });
                helper.send(vec![1; MIB])?;
            }
        }
        writes.write(OUT, token);
        Ok(())
    }
}

/// Passes its tokens on. Serializing its large state lasts for as long as there is a file `saving`, which it makes.
#[derive(Serialize, Deserialize, JsonSchema)]
struct SlowToSave {}

#[derive(Default, Deserialize)]
struct SlowState(Vec<u8>);

impl Serialize for SlowState {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if !self.0.is_empty() && fs::create_dir("has-saved").is_ok() {
            fs::write("saving", "").unwrap();
            eventually("leave to go on", || (!fs::exists("saving").unwrap()).then_some(()));
        }
        self.0.serialize(serializer)
    }
}

impl Kind for SlowToSave {
    const NAME: &str = "slow_to_save";
    type State = SlowState;
    type Input = Token<u64>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(IN);
        declare.output(OUT, Size::Exactly(8));
        declare.state_bytes = 10 * MIB;
        Ok(())
    }

    fn read(&self, _: &SlowState, reads: &mut Reads) -> Read<Token<u64>> {
        reads.read(IN)
    }

    fn fire(&mut self, state: &mut SlowState, token: Token<u64>, writes: &mut Writes) -> Result<()> {
        state.0.resize(10 * MIB, 1);
        writes.write(OUT, token);
        Ok(())
    }
}

pub fn register(registry: &mut Registry) {
    registry.add::<Hungry>().add::<SlowToSave>();
}

/// A job on one worker of 128 MiB.
fn submitted(source: &str, habit: &str, state_mib: usize) -> (Scene, Running) {
    let network = format!(
        r#"name = "job"
        channels = [{{ from = "numbers", to = "culprit" }}, {{ from = "culprit", to = "out" }}]
        [processes]
        numbers = {{ kind = "count", {source} }}
        culprit = {{ kind = "hungry", habit = {habit}, state_mib = {state_mib} }}
        out = {{ kind = "sink" }}"#
    );
    let scene = Scene::new(env::current_exe().unwrap(), &network);
    let worker = start_worker(&scene);
    scene.expect(0, "submit network.toml --workers 1");
    (scene, worker)
}

fn start_worker(scene: &Scene) -> Running {
    scene.start("worker --threads 1 --memory 128MiB")
}

/// `None` once it has exited.
pub fn peak_mib(worker: &Running) -> Option<usize> {
    Some(counter(worker, "status", "VmHWM")? >> 10)
}

fn counter(worker: &Running, file: &str, name: &str) -> Option<usize> {
    let text = fs::read_to_string(format!("/proc/{}/{file}", worker.id().as_raw_nonzero())).ok()?;
    text.lines().find(|line| line.starts_with(name))?.split_whitespace().nth(1)?.parse().ok()
}

#[track_caller]
fn assert_under_cap(worker: &Running) {
    let peak = peak_mib(worker).expect("the worker lives on");
    assert!(peak < 128, "it reached {peak} MiB");
}

pub fn a_heap_past_its_declaration_fails_under_the_cap() {
    let (scene, worker) = submitted("tokens = 8000000", "{ Keys = 1 }", 16);
    scene.expect(1, "wait job").complains_of(&["`culprit`", "it holds", "declared 16"]);
    assert_under_cap(&worker);
}

pub fn one_firing_cannot_pass_the_cap() {
    for habit in ["{ Cube = 300 }", "{ Keys = 8000000 }"] {
        let (scene, worker) = submitted("tokens = 10", habit, 1);
        let mut peak = 0;
        eventually("the worker's end", || peak_mib(&worker).map(|now| peak = now).is_none().then_some(()));
        assert!(peak < 128, "it reached {peak} MiB");
        scene.expect(1, "wait job").complains_of(&["`culprit`", "more memory than it declared"]);
    }
}

pub fn memory_handed_to_another_thread_is_no_mistake() {
    let (scene, worker) = submitted("tokens = 2000", "'HandsOver'", 0);
    scene.expect(0, "wait job");
    assert_under_cap(&worker);
}

/// The state and one copy only just fit. The vector doubles its way up as it is read back, and ends with spare capacity.
pub fn a_large_state_is_saved_and_restored_under_the_cap() {
    let (scene, worker) = submitted("rate = 100", "{ Cube = 50 }", 50);
    eventually("a checkpoint", || (counter(&worker, "io", "wchar")? > 50 * MIB).then_some(()));
    let saved = scene.await_saved("job", "out", scene.await_saved("job", "out", 8) + 8 * 200);
    assert_under_cap(&worker);
    drop(worker);
    let worker = start_worker(&scene);
    scene.await_saved("job", "out", saved + 8 * 800);
    assert!(counter(&worker, "io", "rchar") > Some(50 * MIB), "it restored the state");
    assert_under_cap(&worker);
}

pub fn only_changes_of_a_large_state_are_written() {
    let (scene, worker) = submitted("rate = 100", "{ Cube = 8 }", 8);
    eventually("six checkpoints", || (crate::latest_checkpoint(&scene).1 >= 6).then_some(()));
    let written = counter(&worker, "io", "wchar").unwrap();
    assert!((8 * MIB..16 * MIB).contains(&written), "it wrote {written} bytes");
}

pub fn a_state_grows_while_there_is_room_and_resumes_on_more() {
    let (scene, worker) = submitted("tokens = 600, rate = 150", "{ Keys = 1000 }", 0);
    scene.expect(1, "wait job").complains_of(&["`culprit`", "--memory"]);
    assert!(scene.status("job")["sinks"]["out"]["saved_bytes"].as_u64() > Some(8 * 100));
    assert_under_cap(&worker);
    drop(worker);
    let _worker = scene.start("worker --threads 1 --memory 1GiB");
    scene.expect(0, "submit network.toml --workers 1");
    scene.expect(0, "wait job");
    scene.expect(0, "reference network.toml right");
    scene.assert_right("job");
}

pub fn a_growing_state_moves_to_a_worker_with_room() {
    let (scene, worker) = submitted("tokens = 600, rate = 50", "{ Keys = 1000 }", 0);
    scene.await_saved("job", "out", 8);
    let _spare = scene.start("worker --threads 1 --memory 1GiB");
    scene.expect(0, "wait job");
    assert_under_cap(&worker);
    scene.expect(0, "reference network.toml right");
    scene.assert_right("job");
}

pub fn a_kill_pauses_a_job_whose_state_outgrows_the_worker_that_is_left() {
    let (scene, first) = submitted("tokens = 600, rate = 30", "{ Keys = 1000 }", 0);
    let start_large = || scene.start("worker --threads 1 --memory 1GiB");
    scene.await_saved("job", "out", 8);
    drop(first);
    let large = start_large();
    scene.await_saved("job", "out", scene.await_saved("job", "out", 8) + 8 * 30);
    drop(large);
    let small = start_worker(&scene);
    eventually("a pause", || {
        let status = scene.status("job");
        assert_ne!(status["state"], "failed", "{status}");
        status["cause"].as_str()?.contains("workers that are left: process `culprit` holds").then_some(())
    });
    assert_under_cap(&small);
    let _large = start_large();
    scene.expect(0, "wait job");
    scene.expect(0, "reference network.toml right");
    scene.assert_right("job");
}

pub fn a_state_being_saved_holds_up_no_other_process() {
    let network = r#"name = "job"
        channels = [{ from = "numbers", to = "large" }, { from = "large", to = "out" }, { from = "more", to = "other" }]
        [processes]
        numbers = { kind = "count", rate = 100 }
        large = { kind = "slow_to_save" }
        out = { kind = "sink" }
        more = { kind = "count", rate = 100 }
        other = { kind = "sink" }"#;
    let scene = Scene::new(env::current_exe().unwrap(), network);
    let _worker = start_worker(&scene);
    scene.expect(0, "submit network.toml --workers 1");
    eventually("a checkpoint", || scene.path("saving").exists().then_some(()));
    let saved = scene.await_saved("job", "other", scene.await_saved("job", "other", 0) + 8 * 100);
    fs::remove_file(scene.path("saving")).unwrap();
    scene.await_saved("job", "out", saved);
}

/// The declared states take over half of the budget, and the only two busy branches begin on one thread.
fn lopsided() -> (Scene, Running) {
    let network = r#"name = "job"
        ranges = { n = 8 }
        channels = [
            { from = "choices", to = "fork" }, { from = "fork.0", to = "switch.0" },
            { from = "fork.1", to = "switch.1" }, { from = "switch.{n}", to = "large{n}" },
            { from = "large{n}", to = "sum{n}" }, { from = "sum{n}", to = "cube{n}" },
            { from = "cube{n}", to = "out{n}" },
        ]
        [processes]
        choices = { kind = "random", weights = [1, 1] }
        fork = { kind = "fork" }
        switch = { kind = "switch" }
        "large{n}" = { kind = "map", size = "64KiB" }
        "sum{n}" = { kind = "zip", counts = [100] }
        "cube{n}" = { kind = "hungry", habit = { Cube = 8 }, state_mib = 30 }
        "out{n}" = { kind = "sink" }"#;
    let scene = Scene::new(env::current_exe().unwrap(), network);
    let worker = scene.start("worker --threads 2 --memory 512MiB");
    scene.expect(0, "submit network.toml --workers 1");
    (scene, worker)
}

/// Each thread needs room for a copy of its largest state, so these fit as they begin, and not on four threads.
fn cramped() -> (Scene, Running) {
    let network = r#"name = "job"
        ranges = { n = 4 }
        channels = [
            { from = "numbers", to = "deal" }, { from = "deal.{n}", to = "cube{n}" },
            { from = "cube{n}", to = "all.{n}" }, { from = "all", to = "sum" }, { from = "sum", to = "out1" },
        ]
        [processes]
        numbers = { kind = "count" }
        deal = { kind = "deal" }
        "cube{n}" = { kind = "hungry", habit = { Cube = 1 }, state_mib = 70 }
        all = { kind = "gather" }
        sum = { kind = "zip", counts = [1000] }
        out1 = { kind = "sink" }"#;
    let scene = Scene::new(env::current_exe().unwrap(), network);
    let worker = scene.start("worker --threads 4 --memory 512MiB");
    scene.expect(0, "submit network.toml --workers 1");
    (scene, worker)
}

/// Waits until output has been saved so many more times.
fn assert_goes_on(scene: &Scene, worker: &Running, times: usize) {
    let mut saved = scene.await_saved("job", "out1", 0);
    for _ in 0..times {
        saved = eventually("more output", || {
            let status = scene.status("job");
            assert_ne!(status["state"], "out_of_memory");
            status["sinks"]["out1"]["saved_bytes"].as_u64().filter(|&now| now > saved)
        });
    }
    assert!(peak_mib(worker).expect("the worker lives on") < 512);
}

pub fn a_move_does_not_stop_a_job_that_fits() {
    let (scene, worker) = lopsided();
    eventually("a move", || scene.events("job", "move").pop());
    assert_goes_on(&scene, &worker, 2);
    drop(worker);

    let (scene, worker) = cramped();
    let start = Instant::now();
    while start.elapsed() < Duration::from_secs(8) {
        assert_goes_on(&scene, &worker, 1);
    }
}

//! `--memory` bounds a worker, and half of it is there for a backlog. `bench/memory.py` tries many more.

use std::fs;

use crate::scene;
use crate::scene::{Running, Scene, eventually};

const MIB: u64 = 1 << 20;

/// A network whose processes are named by number, and whose ports are numbered as they are connected.
#[derive(Default)]
struct Draft {
    processes: String,
    channels: String,
    outputs: Vec<usize>,
}

impl Draft {
    fn add(&mut self, kind: &str, params: &str, inputs: &[usize]) -> usize {
        let id = self.outputs.len();
        self.processes += &format!("[processes.p{id}]\nkind = '{kind}'\n{}\n", params.replace("; ", "\n"));
        for (port, &writer) in inputs.iter().enumerate() {
            self.channels +=
                &format!("[[channels]]\nfrom = 'p{writer}.{}'\nto = 'p{id}.{port}'\n", self.outputs[writer]);
            self.outputs[writer] += 1;
        }
        self.outputs.push(0);
        id
    }

    /// A verdict on that many tokens, and the fork that holds them back meanwhile.
    fn delay(&mut self, stream: usize, tokens: u64) -> [usize; 2] {
        let fork = self.add("fork", "", &[stream]);
        [self.add("zip", &format!("counts = [{tokens}]"), &[fork]), fork]
    }

    /// One token, for which `bytes` must wait in one queue: from when `start` gives a token until `seconds`.
    fn backlog(&mut self, start: usize, size: u64, bytes: u64, seconds: f64) -> usize {
        let tokens = bytes / size;
        let turns = self.add("repeat", &format!("times = {tokens}"), &[start]);
        let source = self.add("count", &format!("size = {size}"), &[]);
        let stream = self.add("select", "", &[turns, source]);
        let ([verdict, held], clock) = (self.delay(stream, tokens), self.clock(seconds));
        self.add("zip", &format!("counts = [1, 1, {tokens}]"), &[verdict, clock, held])
    }

    /// One token, after this long.
    fn clock(&mut self, seconds: f64) -> usize {
        let ticks = self.add("count", &format!("tokens = 2; rate = {}", 1.0 / seconds.max(0.001)), &[]);
        self.add("slice", "skip = 1", &[ticks])
    }

    /// A token for each of `stream`, out of a loop. A checkpoint must save any backlog that follows, since a
    /// loop is never rewound to write it again.
    fn through_loop(&mut self, stream: usize) -> usize {
        let zip = self.add("zip", "", &[stream]);
        let fork = self.add("fork", "", &[zip]);
        self.channels += &format!("[[channels]]\nfrom = 'p{fork}.0'\nto = 'p{zip}.1'\ninitial = [0]\n");
        self.outputs[fork] += 1;
        fork
    }

    fn saving(mut self, stream: usize) -> String {
        self.add("sink", "", &[stream]);
        format!("name = 'job'\n{}{}", self.processes, self.channels)
    }
}

fn standing(size: u64, bytes: u64, seconds: f64) -> String {
    let mut draft = Draft::default();
    let start = draft.clock(0.0);
    let last = draft.backlog(start, size, bytes, seconds);
    draft.saving(last)
}

struct Worker(Running, u64);

impl Worker {
    fn start(scene: &Scene, mib: u64) -> Self {
        Self(scene.start(&format!("worker --threads 2 --memory {mib}MiB")), mib * MIB)
    }

    fn counter(&self, file: &str, name: &str) -> u64 {
        let text = fs::read_to_string(format!("/proc/{}/{file}", self.0.id().as_raw_nonzero())).unwrap();
        let line = text.lines().find(|line| line.starts_with(name)).unwrap();
        line.split_whitespace().nth(1).unwrap().parse().unwrap()
    }

    #[track_caller]
    fn assert_within_cap(&self) {
        let peak = self.counter("status", "VmHWM") * 1024;
        assert!(peak <= self.1, "it reached {} MiB", peak / MIB);
    }

    #[track_caller]
    fn finish(&self, scene: &Scene, job: &str) {
        scene.expect(0, &format!("wait {job}"));
        scene.assert_right(job);
        self.assert_within_cap();
    }
}

fn submitted(network: &str, mib: u64) -> (Scene, Worker) {
    let scene = scene(network);
    scene.expect(0, "reference network.toml right");
    let worker = Worker::start(&scene, mib);
    scene.expect(0, "submit network.toml --workers 1");
    (scene, worker)
}

#[test]
fn half_of_the_smallest_worker_holds_each_size_in_turn_and_then_goes_back() {
    let mut draft = Draft::default();
    let mut last = draft.clock(0.0);
    for size in [65_536, 40, 1032, 70_000, 1000] {
        last = draft.backlog(last, size, 31 * MIB, 0.0);
    }
    let (scene, worker) = submitted(&draft.saving(last), 64);
    worker.finish(&scene, "job");
    eventually("an idle worker to shrink", || (worker.counter("status", "VmRSS") < 20_000).then_some(()));
}

#[test]
fn tokens_that_pin_pages_do_not_push_a_worker_over() {
    let (mut draft, kept) = (Draft::default(), 200);
    let source = draft.add("count", &format!("tokens = {}; size = '64KiB'", 6 * kept), &[]);
    let held = draft.delay(source, 6 * kept);
    let released = draft.add("gather", "", &held);
    let released = draft.add("slice", "skip = 1", &[released]);
    let few = draft.add("filter", "modulus = 6; high = 1", &[released]);
    let [verdict, survivors] = draft.delay(few, kept);
    let other = draft.backlog(verdict, 800_000, 60 * MIB, 0.0);
    let last = draft.add("zip", &format!("counts = [1, {kept}]"), &[other, survivors]);
    let (scene, worker) = submitted(&draft.saving(last), 128);
    worker.finish(&scene, "job");
}

#[test]
fn a_stated_capacity_and_a_useless_loop_leave_the_needed_half() {
    let mut draft = Draft::default();
    let start = draft.clock(1.0);
    let needed = draft.backlog(start, 65_536, 64 * MIB, 0.0);
    let hog = draft.add("count", "size = '64KiB'", &[]);
    let needed = draft.add("zip", "", &[needed, hog]);
    draft.channels += "capacity = '1GiB'\n";
    let endless = draft.add("count", "size = '64KiB'", &[]);
    let never = draft.delay(endless, 1 << 62);
    let useless = draft.add("zip", "", &never);
    let first = draft.add("gather", "", &[needed, useless]);
    let last = draft.add("slice", "take = 1", &[first]);
    let (scene, worker) = submitted(&draft.saving(last), 128);
    worker.finish(&scene, "job");
}

#[test]
fn without_detection_a_large_stated_capacity_is_given_at_the_start() {
    let scene =
        scene(&(standing(65_536, 48 * MIB, 0.0).replace("to = 'p9.2'", "to = 'p9.2'\ncapacity = '50MiB'")));
    scene.expect(0, "reference network.toml right");
    let worker = Worker::start(&scene, 128);
    scene.expect(0, "submit network.toml --workers 1 --no-detection");
    worker.finish(&scene, "job");
}

/// It would hang for ever on the smaller queue that it could have.
#[test]
fn without_detection_a_stated_capacity_that_does_not_fit_is_refused() {
    let scene =
        scene(&(standing(65_536, 48 * MIB, 0.0).replace("to = 'p9.2'", "to = 'p9.2'\ncapacity = '50MiB'")));
    scene
        .expect(4, "run network.toml --workers 1 --memory 64MiB --no-detection")
        .complains_of(&["does not fit", "try --memory"]);
}

#[test]
fn a_standing_backlog_is_saved_once_and_restored_within_the_cap() {
    let mut draft = Draft::default();
    let start = draft.clock(0.0);
    let start = draft.through_loop(start);
    let last = draft.backlog(start, 1032, 30 * MIB, 12.0);
    let (scene, worker) = submitted(&draft.saving(last), 64);
    eventually("a checkpoint", || (worker.counter("io", "wchar") > 29 * MIB).then_some(()));
    std::thread::sleep(std::time::Duration::from_secs(5));
    assert!(worker.counter("io", "wchar") < 40 * MIB);
    worker.assert_within_cap();
    drop(worker);
    Worker::start(&scene, 64).finish(&scene, "job");
}

/// Branches hold the same blocks until `p0` is fed. Their worker is killed once it has written them all for a
/// checkpoint, and one with these further flags must finish the job. Each branch has so many stages.
fn outlives_its_worker(mib: u64, (branches, stages, bytes): (usize, usize, u64), flags: &str) {
    let (mut draft, blocks) = (Draft::default(), bytes / 65_536);
    let gate = draft.add("live", "size = 8", &[]);
    let numbers = draft.add("count", &format!("tokens = {blocks}"), &[]);
    let numbers = draft.through_loop(numbers);
    let stream = draft.add("map", "size = 65536", &[numbers]);
    let [verdict, held] = draft.delay(stream, blocks);
    let branch = |_| (0..stages).fold(held, |held, _| draft.add("slice", "skip = 0", &[held]));
    let held = Vec::from_iter((0..branches).map(branch));
    let counts = [vec![1, 1], vec![blocks; branches]].concat();
    let last = draft.add("zip", &format!("counts = {counts:?}"), &[vec![verdict, gate], held].concat());
    let scene = scene(&draft.saving(last));
    let worker = Worker::start(&scene, mib);
    scene.expect(0, "submit network.toml --workers 1");
    eventually("a checkpoint", || (worker.counter("io", "wchar") > branches as u64 * bytes).then_some(()));
    std::thread::sleep(std::time::Duration::from_secs(2));
    drop(worker);
    let worker = Worker(scene.start(&format!("worker --threads 2 --memory {mib}MiB {flags}")), mib * MIB);
    fs::write(scene.path("input"), [0; 8]).unwrap();
    Running::start(scene.command("feed job p0").stdin(fs::File::open(scene.path("input")).unwrap()))
        .expect(0);
    scene.expect(0, "wait job");
    assert_eq!(scene.status("job")["sinks"].as_object().unwrap().values().next().unwrap()["saved_bytes"], 8);
    worker.assert_within_cap();
}

#[test]
fn a_checkpoint_that_could_not_be_restored_is_not_committed() {
    outlives_its_worker(128, (6, 1, 19 * MIB), "");
}

#[test]
fn a_checkpoint_whose_queues_share_their_tokens_is_restored() {
    outlives_its_worker(128, (6, 0, 19 * MIB), "");
}

#[test]
fn a_checkpoint_that_fills_a_worker_is_restored_on_one_with_a_disk() {
    outlives_its_worker(128, (1, 0, 93 * MIB), "--disk disk");
}

#[test]
fn jobs_that_do_not_fit_together_take_turns() {
    let network = standing(65_536, 32 * MIB, 5.0);
    let (scene, worker) = submitted(&network, 64);
    scene.write_network(&network.replace("'job'", "'rival'"));
    scene.expect(0, "submit network.toml --workers 1");
    worker.finish(&scene, "job");
    worker.finish(&scene, "rival");
}

/// The backlog comes before the leader would take the newcomer in by a move.
#[test]
fn a_job_tries_a_worker_that_has_just_joined_before_it_is_out_of_memory() {
    let scene = scene(
        r#"name = "job"
        channels = [
          { from = "start", to = "many" }, { from = "many", to = "large" }, { from = "large", to = "split" },
          { from = "split.0", to = "join.0" }, { from = "split.1", to = "late" }, { from = "late", to = "join.1" },
          { from = "join", to = "out" },
        ]
        [processes]
        start = { kind = "live", size = 8, group = "a" }
        many = { kind = "repeat", times = 3700, group = "a" }
        large = { kind = "map", size = "16KiB", group = "a" }
        split = { kind = "fork", group = "a" }
        late = { kind = "slice", skip = 3600, group = "b" }
        join = { kind = "zip", group = "b" }
        out = { kind = "sink", group = "b" }"#,
    );
    let first = Worker::start(&scene, 64);
    scene.expect(0, "submit network.toml");
    eventually("the job to start", || (scene.status("job")["state"] == "running").then_some(()));
    let _second = Worker::start(&scene, 64);
    eventually("two workers", || {
        (scene.expect(0, "workers").text().matches("127.0.0.1").count() > 1).then_some(())
    });
    fs::write(scene.path("input"), [0; 8]).unwrap();
    Running::start(scene.command("feed job start").stdin(fs::File::open(scene.path("input")).unwrap()))
        .expect(0);
    scene.expect(0, "wait job");
    assert_eq!(scene.expect(0, "cat job out").out.len(), 800);
    first.assert_within_cap();
}

//! Backlogs that don't fit in the memory of the worker on which they lie.

use rustix::process::Signal;

use crate::scene::{eventually, signal};
use crate::{Scene, scene};

/// A stream that is joined with itself, so many MiB later, after a branch of some stages.
fn lagging(size: u64, mebibytes: u64, stages: usize, source: &str) -> Scene {
    let lag = (mebibytes << 20) / size;
    let mut network = format!(
        "name = 'job'
        [processes]
        numbers = {{ kind = 'count', tokens = {}, size = {size} {source} }}
        held0 = {{ kind = 'fork' }}
        small = {{ kind = 'map' }}
        late = {{ kind = 'slice', skip = {lag} }}
        join = {{ kind = 'zip' }}
        out = {{ kind = 'sink' }}\n",
        lag * 3 / 2
    );
    network.extend((1..=stages).map(|stage| format!("held{stage} = {{ kind = 'add' }}\n")));
    let channel = |from: &str, to: &str| format!("[[channels]]\nfrom = '{from}'\nto = '{to}'\n");
    network.extend((0..stages).map(|stage| channel(&format!("held{stage}"), &format!("held{}", stage + 1))));
    let ends =
        [("numbers", "held0"), ("held0.1", "small"), ("small", "late"), ("late", "join.0"), ("join", "out")];
    network.extend(ends.map(|(from, to)| channel(from, to)));
    let scene = scene(&(network + &channel(&format!("held{stages}"), "join.1")));
    scene.expect(0, "reference network.toml right");
    scene
}

#[test]
fn a_branch_is_spread_over_idle_workers() {
    let scene = lagging(65536, 80, 5, "");
    scene.expect(0, "run network.toml --workers 5 --threads 1 --memory 64MiB");
    scene.assert_right("job");
    assert!(scene.events("job", "out_of_memory").is_empty());
}

#[test]
fn a_backlog_goes_on_to_disk_only_if_there_is_one() {
    let scene = lagging(512, 150, 0, "");
    scene.expect(4, "run network.toml --workers 1 --threads 1 --memory 64MiB");
    scene.expect(0, "run network.toml --workers 1 --threads 1 --memory 64MiB --disk disks");
    scene.assert_right("job");
    let spills = scene.events("job", "spill");
    assert_eq!(spills[0]["channel"], "held0.0->join.1");
    assert!(spills[0]["cycle"].as_array().unwrap().contains(&"late".into()));
}

#[test]
fn a_backlog_that_fits_does_not_spill() {
    let scene = lagging(65536, 20, 0, "");
    scene.expect(0, "run network.toml --workers 1 --threads 1 --memory 64MiB --disk disks");
    assert!(scene.events("job", "spill").is_empty());
}

#[test]
fn a_full_disk_is_out_of_memory() {
    let scene = lagging(65536, 200, 0, "");
    scene.expect(0, "submit network.toml --workers 1");
    let _worker = scene.start("worker --threads 1 --memory 64MiB --disk disk --disk-size 50MiB");
    scene.expect(4, "wait job");
    assert_eq!(scene.events("job", "spill").len(), 1);
}

#[test]
fn a_spilled_backlog_outlives_its_worker_and_its_disk() {
    let scene = lagging(65536, 200, 0, ", rate = 800");
    scene.expect(0, "submit network.toml --workers 1");
    let worker = scene.start("worker --threads 1 --memory 64MiB --disk disk");
    eventually("a disk that fills", || scene.status("job")["spill"]["seconds_left"].as_u64());
    signal(worker.id(), Signal::KILL);
    std::fs::remove_dir_all(scene.path("disk")).unwrap();
    let _worker = scene.start("worker --threads 1 --memory 64MiB --disk other");
    scene.expect(0, "wait job");
    scene.assert_right("job");
}

//! Commands in awkward surroundings: logs that nobody reads, containers, full disks and shared stores.

use std::fs::{self, File};
use std::io::Write;
use std::process::{Command, Stdio};

use rustix::process::Signal;

use crate::scene::{Running, Scene, eventually, signal};
use crate::{RUN, scene};

fn counting(name: &str, source: &str) -> String {
    format!(
        r#"name = "{name}"
        channels = [{{ from = "numbers", to = "out" }}]
        processes = {{ numbers = {{ kind = "count", {source} }}, out = {{ kind = "sink" }} }}"#
    )
}

/// A command in new namespaces, where the system allows them.
fn unshared(scene: &Scene, flags: &str) -> Option<Command> {
    let command = || {
        let mut command = Command::new("unshare");
        command
            .arg("--map-root-user")
            .args(flags.split(' '))
            .current_dir(scene.path(""))
            .env_remove("KAHN_STORE");
        command
    };
    if !command().arg("true").status().is_ok_and(|status| status.success()) {
        eprintln!("skipped: `unshare {flags}` does not work here");
        return None;
    }
    Some(command())
}

#[test]
fn a_log_that_is_closed_full_or_unread_changes_nothing() {
    let (closed, (_reader, mut unread)) = (std::io::pipe().unwrap().1, std::io::pipe().unwrap());
    let room = rustix::pipe::fcntl_getpipe_size(&unread).unwrap();
    unread.write_all(&vec![0; room]).unwrap();
    let full = || File::options().write(true).open("/dev/full").unwrap();
    for log in [Stdio::from(closed), full().into(), unread.into()] {
        let scene = scene(&counting("job", "tokens = 3"));
        assert!(scene.command("submit network.toml").stdout(full()).status().unwrap().success());
        let mut run = scene.command(RUN).env("KAHN_LOG", "debug").stdout(full()).stderr(log).spawn().unwrap();
        assert!(eventually("the run to end", || run.try_wait().unwrap()).success());
        assert_eq!(scene.expect(0, "cat job out").out, [0u64, 1, 2].map(u64::to_le_bytes).concat());
    }
}

#[test]
fn sigterm_ends_process_1() {
    let scene = scene(&counting("job", "rate = 100"));
    let Some(mut command) = unshared(&scene, "--pid --fork --kill-child") else { return };
    let container = Running::start(command.arg(env!("CARGO_BIN_EXE_kahn")).args(RUN.split(' ')));
    scene.await_saved("job", "out", 0);
    signal(container.workers()[0], Signal::TERM);
    container.expect(143);
}

#[test]
fn rm_frees_a_disk_that_is_quite_full() {
    let scene = scene(&counting("job", "tokens = 1000000"));
    let Some(mut command) = unshared(&scene, "--mount") else { return };
    let script = format!(
        "mkdir kahn-store; mount -t tmpfs -o size=16m tmpfs kahn-store; $0 {RUN}
        ! cat /dev/zero > kahn-store/other; $0 rm job; head -c 7000000 /dev/zero > kahn-store/more; ! $0 status job"
    );
    Running::start(command.args(["sh", "-ec", &script, env!("CARGO_BIN_EXE_kahn")])).expect(0);
}

#[test]
fn run_leaves_the_other_jobs_of_its_store_alone() {
    let scene = scene(&counting("first", "rate = 100"));
    scene.expect(0, "submit network.toml");
    scene.write_network(&counting("second", "tokens = 200, rate = 100"));
    scene.expect(0, RUN);
    assert_eq!(scene.status("first")["sinks"]["out"]["saved_bytes"], 0);
}

#[test]
fn a_host_name_does_for_an_address_and_a_drained_worker_exits_0() {
    let scene = scene("");
    let worker = scene.start("worker --threads 1 --memory 128MiB --listen localhost:0");
    let port = eventually("the worker", || {
        let listed = String::from_utf8(scene.command("workers").output().ok()?.stdout).ok()?;
        listed.split_once("127.0.0.1:")?.1.split_whitespace().next().map(String::from)
    });
    scene.expect(0, &format!("drain localhost:{port}"));
    worker.expect(0);
}

#[test]
fn export_says_when_a_job_has_not_finished() {
    let scene = scene(&counting("job", "tokens = 3"));
    scene.expect(0, "submit network.toml");
    scene.expect(0, "export job saved").complains_of(&["has not finished", "waiting", "1 sink"]);
    scene.expect(0, RUN);
    assert_eq!(scene.expect(0, "export job saved").error, "");
    assert_eq!(fs::read_dir(scene.path("saved")).unwrap().count(), 1);
}

//! Killing workers, and the command that started them.

use std::num::NonZero;
use std::time::Duration;

use rustix::process::Signal;

use crate::scene::{Running, eventually, parent_if_alive, signal};
use crate::{RUN, paced_scene, scene};

const WORKER: &str = "worker --threads 1 --memory 128MiB";

#[test]
fn run_carries_on_without_a_killed_worker() {
    let scene = paced_scene();
    let run = scene.start(RUN);
    scene.await_saved("uneven", "out", 0);
    signal(run.workers()[0], Signal::KILL);
    run.expect(0).complains_of(&["has died"]);
    scene.assert_right("uneven");
}

#[test]
fn workers_that_share_memory_may_be_paused_or_killed() {
    // Each stream passes every worker, and the long tokens fill a paused one's ring at once.
    let scene = scene(
        r#"name = "rings"
        channels = [
          { from = "long", to = "long_b" }, { from = "long_b", to = "long_c" }, { from = "long_c", to = "join.0" },
          { from = "short", to = "short_b" }, { from = "short_b", to = "short_a" }, { from = "short_a", to = "join.1" },
          { from = "join", to = "out" },
        ]
        [processes]
        long = { kind = "count", size = 100008, rate = 400, group = "a" }
        long_b = { kind = "add", group = "b" }
        long_c = { kind = "add", group = "c" }
        short = { kind = "count", size = 24, rate = 40000, group = "c" }
        short_b = { kind = "add", group = "b" }
        short_a = { kind = "add", group = "a" }
        join = { kind = "zip", counts = [1, 100], size = 8, group = "d" }
        out = { kind = "sink" }"#,
    );
    scene.expect(0, "submit network.toml --workers 4");
    let workers = [(); 4].map(|()| scene.start("worker --threads 2 --memory 1GiB"));
    let await_rings = |worker: &Running| {
        let maps = format!("/proc/{}/maps", worker.id().as_raw_nonzero());
        eventually("rings", || std::fs::read_to_string(&maps).unwrap().find("/memfd:kahn-"));
    };
    scene.await_saved("rings", "out", 0);
    for worker in &workers {
        await_rings(worker);
        signal(worker.id(), Signal::STOP);
        std::thread::sleep(Duration::from_millis(200));
        signal(worker.id(), Signal::CONT);
    }
    signal(workers[0].id(), Signal::KILL);
    scene.await_saved("rings", "out", scene.await_saved("rings", "out", 0));

    // This one is given up, and then goes on writing to the rings of a run that has ended.
    let recoveries = eventually("a recovery", || NonZero::new(scene.events("rings", "recovery").len()));
    await_rings(&workers[1]);
    signal(workers[1].id(), Signal::STOP);
    // The paused one may be the leader, which answers nothing.
    eventually("another", || {
        let events = scene.command("events rings --json").output().unwrap().stdout;
        (String::from_utf8_lossy(&events).matches(r#""event":"recovery""#).count() > recoveries.get())
            .then_some(())
    });
    signal(workers[1].id(), Signal::CONT);
    scene.await_saved("rings", "out", scene.await_saved("rings", "out", 0) + 400 * 8);

    let saved = scene.expect(0, "cat rings out").out;
    let rounds = saved.len() / 8;
    scene.expect(
        0,
        &format!("reference network.toml right --stop long={rounds} --stop short={}", 100 * rounds),
    );
    assert!(saved == scene.files("right")["out.bin"]);
}

#[test]
fn output_that_a_dead_run_never_committed_is_deleted() {
    let scene = paced_scene();
    let run = scene.start(RUN);
    scene.await_saved("uneven", "out", 0);
    run.workers().into_iter().for_each(|worker| signal(worker, Signal::KILL));
    run.expect(1);
    let objects = || {
        let entries = walkdir::WalkDir::new(scene.path("kahn-store/objects")).into_iter().flatten();
        let is_output = |entry: &walkdir::DirEntry| entry.path().iter().any(|part| part == "output");
        entries
            .filter(move |entry| entry.file_type().is_file() && is_output(entry))
            .map(|entry| entry.into_path())
    };
    let modified = |path: &std::path::PathBuf| path.metadata().unwrap().modified().unwrap();
    let stray = objects().max_by_key(modified).unwrap().with_file_name("0-999999999");
    std::fs::write(&stray, "never committed").unwrap();
    scene.expect(0, RUN);
    assert!(!stray.exists());
    scene.assert_right("uneven");
}

#[test]
fn run_fails_once_every_worker_has_died() {
    let scene = paced_scene();
    let run = scene.start(RUN);
    scene.await_saved("uneven", "out", 0);
    run.workers().into_iter().for_each(|worker| signal(worker, Signal::KILL));
    run.expect(1).complains_of(&["every worker has died"]);
}

#[test]
fn workers_go_with_an_interrupted_or_killed_run_and_the_job_resumes() {
    // Each blow has its own job, since a resumed one is behind its clock and races to its end.
    for blow in [Signal::INT, Signal::KILL] {
        let scene = paced_scene();
        let run = scene.start(RUN);
        scene.await_saved("uneven", "out", 0);
        let workers = run.workers();
        assert_eq!(workers.len(), 3);
        signal(run.id(), blow);
        if blow == Signal::INT {
            run.expect(130).complains_of(&["resumes"]);
        }
        eventually("the workers to go", || {
            workers.iter().all(|&id| parent_if_alive(id).is_none()).then_some(())
        });
        scene.expect(0, RUN);
        scene.assert_right("uneven");
    }
}

#[test]
fn clients_ride_out_the_loss_of_every_worker() {
    let scene = paced_scene();
    let start_workers = || [(); 2].map(|()| scene.start("worker --threads 1 --memory 128MiB"));
    scene.expect(0, "submit network.toml --workers 2");
    let (waiter, follower) = (scene.start("wait uneven"), scene.start("cat uneven out --follow"));
    let workers = start_workers();
    scene.await_saved("uneven", "out", 0);
    drop(workers);
    let _workers = start_workers();
    waiter.expect(0);
    assert!(follower.expect(0).out == scene.files("right")["out.bin"]);
    assert!(!scene.events("uneven", "recovery").is_empty());
}

#[test]
fn run_fails_if_the_survivors_cannot_hold_the_job() {
    // A worker has room for one of these pipelines, and nothing like all four.
    let scene = scene(
        r#"name = "heavy"
        ranges = { n = 4 }
        channels = [{ from = "big{n}", to = "sum{n}" }, { from = "sum{n}", to = "out{n}" }]
        [processes]
        "big{n}" = { kind = "count", size = "16MiB", rate = 1, group = "{n}" }
        "sum{n}" = { kind = "zip", group = "{n}" }
        "out{n}" = { kind = "sink" }"#,
    );
    let run = scene.start("run network.toml --workers 4 --threads 1 --memory 128MiB");
    scene.await_saved("heavy", "out0", 0);
    run.workers().into_iter().skip(1).for_each(|worker| signal(worker, Signal::KILL));
    run.expect(1).complains_of(&["cannot go on", "fit"]);
}

#[test]
fn a_question_waits_a_moment_for_a_dead_leaders_successor() {
    let scene = paced_scene();
    scene.expect(0, "submit network.toml --workers 1");
    let leader = scene.start(WORKER);
    scene.await_saved("uneven", "out", 0);
    drop(leader);
    let asking = scene.start("workers");
    std::thread::sleep(std::time::Duration::from_millis(300));
    let _successor = scene.start(WORKER);
    assert_eq!(asking.expect(0).text().matches("leader").count(), 1);
}

/// `early` cannot end until `late` is fed, since its two tokens overfill its queue.
const SHORT_TAIL: &str = r#"
name = "tail"
capacity = "8B"
channels = [{ from = "late", to = "join.0" }, { from = "early", to = "join.1" }, { from = "join", to = "out" }]

[processes]
early = { kind = "live", size = 8 }
late = { kind = "live", size = 8 }
join = { kind = "zip" }
out = { kind = "sink" }
"#;

#[test]
fn a_live_source_is_restored_between_its_short_last_token_and_its_end() {
    let scene = scene(SHORT_TAIL);
    let feed = |source: &str, bytes: &[u8]| {
        std::fs::write(scene.path(source), bytes).unwrap();
        let input = std::fs::File::open(scene.path(source)).unwrap();
        Running::start(scene.command(&format!("feed tail {source}")).stdin(input)).expect(0);
    };
    scene.expect(0, "submit network.toml --workers 1");
    feed("early", &[1; 11]);
    let worker = scene.start(WORKER);
    eventually("the third checkpoint, which follows the second's commit", || {
        let mut entries = walkdir::WalkDir::new(scene.path("kahn-store/objects")).into_iter().flatten();
        entries.find(|entry| {
            let number =
                entry.file_name().to_str().and_then(|name| name.split('-').nth(1)?.parse::<u64>().ok());
            entry.path().iter().any(|part| part == "checkpoints") && number >= Some(3)
        })
    });
    drop(worker);

    feed("late", &[2; 24]);
    let _worker = scene.start(WORKER);
    eventually("the job to finish", || (scene.status("tail")["state"] == "finished").then_some(()));
    scene.expect(0, "reference network.toml right --feed early=early --feed late=late");
    scene.assert_right("tail");
}

#[test]
fn a_wide_job_leaves_the_log_when_it_stops_and_is_still_read_and_resumed() {
    let scene = scene(
        r#"name = "wide"
        ranges = { n = 40 }
        channels = [{ from = "numbers{n}", to = "out{n}" }]
        [processes]
        "numbers{n}" = { kind = "count", tokens = 400, rate = 100 }
        "out{n}" = { kind = "sink" }"#,
    );
    scene.expect(0, "reference network.toml right");
    let _worker = scene.start(WORKER);
    let await_archives = |count: usize| {
        eventually("the job to be archived", || {
            let files = walkdir::WalkDir::new(scene.path("kahn-store/log")).into_iter().flatten();
            let records = files.filter_map(|file| std::fs::read(file.path()).ok());
            let archives = records.filter(|record| String::from_utf8_lossy(record).contains("-archive"));
            (archives.count() >= count).then_some(())
        })
    };
    scene.expect(0, "submit network.toml");
    let saved = scene.await_saved("wide", "out0", 0);
    scene.expect(0, "cancel wide");
    await_archives(1);
    assert!(scene.status("wide")["sinks"]["out0"]["saved_bytes"].as_u64().unwrap() >= saved);
    scene.expect(0, "submit network.toml");
    scene.expect(0, "wait wide");
    scene.assert_right("wide");
    assert_eq!(scene.events("wide", "resume").len(), 1);
    assert!(scene.expect(0, "jobs").text().contains("finished"));
}

#[test]
fn a_job_whose_checkpoint_is_lost_replays_from_its_beginning() {
    let scene = paced_scene();
    let run = scene.start(RUN);
    let checkpoints = || {
        let entries = walkdir::WalkDir::new(scene.path("kahn-store/objects")).into_iter().flatten();
        entries.filter(|entry| {
            entry.file_type().is_file() && entry.path().iter().any(|part| part == "checkpoints")
        })
    };
    eventually("a second checkpoint, which follows the first's commit", || {
        checkpoints().find(|entry| {
            entry.file_name().to_string_lossy().split('-').nth(1).is_some_and(|number| number != "1")
        })
    });
    run.workers().into_iter().for_each(|worker| signal(worker, Signal::KILL));
    run.expect(1);
    checkpoints().for_each(|entry| std::fs::remove_file(entry.path()).unwrap());
    scene.expect(0, RUN).complains_of(&["replays from its beginning"]);
    scene.assert_right("uneven");
}

/// The branch that `both` reads last piles up on a third worker, at 2.6 MB a second.
#[test]
fn floors_leave_out_a_backlog_whose_writers_are_on_other_workers() {
    let mut scene = scene(
        r#"name = "job"
        channels = [
            { from = "numbers", to = "fork" }, { from = "fork.0", to = "both.0" }, { from = "fork.1", to = "large" },
            { from = "large", to = "both.1" }, { from = "both", to = "out" },
        ]
        [processes]
        numbers = { kind = "count", rate = 40, tokens = 320, group = "a" }
        fork = { kind = "fork", group = "b" }
        large = { kind = "map", size = "64KiB", group = "b" }
        both = { kind = "zip", counts = [320, 320], group = "c" }
        out = { kind = "sink", group = "c" }"#,
    );
    scene.set_variable("KAHN_LOG", "info,kahn_core::worker::floors=debug".into());
    scene.expect(0, "reference network.toml right");
    let run = scene.start("run network.toml --workers 3 --threads 1 --memory 512MiB --no-balancing");
    let log = run.expect(0).error;
    let sizes =
        log.split("a floor has ").skip(1).map(|rest| rest.split(' ').next().unwrap().parse().unwrap());
    let sizes: Vec<u64> = sizes.collect();
    assert!(sizes.len() >= 21 && sizes.iter().filter(|&&bytes| bytes >= 64 << 10).count() <= 4, "{sizes:?}");
    scene.assert_right("job");
}

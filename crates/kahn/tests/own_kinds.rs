//! A binary with faulty kinds of its own. This program is both the test and that binary, so it has no harness.

#[path = "own_kinds/destinations.rs"]
mod destinations;
#[path = "own_kinds/fencing.rs"]
mod fencing;
#[path = "own_kinds/heaps.rs"]
mod heaps;
#[path = "own_kinds/isolation.rs"]
mod isolation;
#[path = "own_kinds/mending.rs"]
mod mending;
#[path = "own_kinds/mistakes.rs"]
mod mistakes;
#[path = "own_kinds/retries.rs"]
mod retries;
#[path = "commands/scene.rs"]
#[allow(dead_code, reason = "the other tests use the rest")]
mod scene;
#[path = "own_kinds/views.rs"]
mod views;

use std::process::ExitCode;

use kahn::prelude::*;
use kahn_protocol::checkpoint::writer_of;
use scene::{Running, Scene, eventually};

/// Adds its OS process's id to each value, or else a count that it fails to save, and panics at one value.
#[derive(Serialize, Deserialize, JsonSchema)]
struct Faulty {
    panic_at: u64,
    counts: bool,
    /// It never returns, instead of panicking.
    #[serde(default)]
    hangs: bool,
    /// It ends its worker in this way, instead of panicking.
    crash: Option<String>,
    #[serde(skip)]
    unsaved: u64,
}

const IN: In<u64> = In::new(0, "in");
const OUT: Out<u64> = Out::new(0, "out");

impl Kind for Faulty {
    const NAME: &str = "faulty";
    type State = ();
    type Input = Token<u64>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(IN);
        declare.output(OUT, Size::Exactly(8));
        Ok(())
    }

    fn read(&self, (): &(), reads: &mut Reads) -> Read<Token<u64>> {
        reads.read(IN)
    }

    fn fire(&mut self, (): &mut (), token: Token<u64>, writes: &mut Writes) -> Result<()> {
        if self.hangs && token[0] == self.panic_at {
            std::thread::sleep(std::time::Duration::MAX);
        }
        match self.crash.as_deref().filter(|_| token[0] == self.panic_at) {
            Some("abort") => std::process::abort(),
            Some("exit") => std::process::exit(0),
            Some(_) => _ = overflow_the_stack(),
            None => {}
        }
        assert!(token[0] != self.panic_at, "an unlucky number");
        self.unsaved += 1;
        let added = if self.counts { self.unsaved } else { std::process::id().into() };
        writes.write(OUT, Token::from_slice(&[token[0] + added]));
        Ok(())
    }

    /// Having one spares it the trial at its first checkpoint, so only a replay can find it out.
    fn sync(&mut self, (): &()) -> Result<()> {
        Ok(())
    }
}

fn overflow_the_stack() -> u8 {
    let frame = std::hint::black_box([1; 4096]);
    if frame[0] == 1 { overflow_the_stack() ^ frame[1] } else { 0 }
}

/// A paced source that cannot say when it is due once it has written its last token.
#[derive(Serialize, Deserialize, JsonSchema)]
struct Timetable {
    seconds: Vec<u64>,
}

impl Kind for Timetable {
    const NAME: &str = "timetable";
    type State = usize;
    type Input = ();

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.output(OUT, Size::Exactly(8));
        Ok(())
    }

    fn read(&self, &written: &usize, reads: &mut Reads) -> Read<()> {
        if written < self.seconds.len() { Ok(()) } else { reads.end() }
    }

    fn fire(&mut self, written: &mut usize, (): (), writes: &mut Writes) -> Result<()> {
        *written += 1;
        writes.write(OUT, Token::zeroed(1));
        Ok(())
    }

    fn due(&self, &written: &usize) -> Option<std::time::Duration> {
        Some(std::time::Duration::from_secs(self.seconds[written]))
    }
}

const RUN: &str = "run network.toml --workers 2 --threads 1 --memory 128MiB";

fn scene(panic_at: u64, counts: bool) -> Scene {
    let network = format!(
        r#"name = "job"
        channels = [{{ from = "numbers", to = "culprit" }}, {{ from = "culprit", to = "results" }}]
        [processes]
        numbers = {{ kind = "count", rate = 1000 }}
        culprit = {{ kind = "faulty", panic_at = {panic_at}, counts = {counts} }}
        results = {{ kind = "sink" }}"#
    );
    Scene::new(std::env::current_exe().unwrap(), &network)
}

fn a_panic_fails_the_job_by_name() {
    let mut scene = scene(13, false);
    // A backtrace takes far more memory than the process has declared.
    scene.set_variable("RUST_BACKTRACE", "1".into());
    scene.expect(1, RUN).complains_of(&["`culprit`", "an unlucky number"]);
}

fn a_panics_backtrace_keeps_to_the_cap() {
    let mut scene = scene(13, false);
    scene.set_variable("RUST_BACKTRACE", "1".into());
    let worker = scene.start("worker --threads 1 --memory 64MiB");
    scene.expect(0, "submit network.toml --workers 1");
    scene.expect(1, "wait job").complains_of(&["`culprit`", "an unlucky number"]);
    let peak = heaps::peak_mib(&worker).expect("the worker lives on");
    assert!(peak < 64, "it reached {peak} MiB");
}

fn a_process_that_ends_its_worker_fails_the_job_and_ends_no_other() {
    for (crash, at) in [("abort", 0), ("exit", 500), ("stack overflow", 500)] {
        let scene = scene(at, false);
        let network = std::fs::read_to_string(scene.path("network.toml")).unwrap();
        scene.write_network(&network.replace("counts =", &format!("crash = '{crash}', counts =")));
        let _workers = [(); 3].map(|()| scene.start("worker --threads 1 --memory 128MiB"));
        scene.expect(0, "submit network.toml --workers 3");
        scene.expect(1, "wait job").complains_of(&["`culprit`", crash]);
        let failures = scene.events("job", "failure");
        assert!(failures.len() == 1 && failures[0]["fatal"] == true, "{failures:?}");
    }
}

/// Its last firing overfills its queue, so it is still there to be asked when the shard reports.
fn a_source_that_panics_when_asked_for_its_lag_ends_no_worker() {
    let network = r#"name = "job"
        capacity = 8
        channels = [{ from = "slow", to = "both.0" }, { from = "table", to = "both.1" }, { from = "both", to = "results" }]
        [processes]
        slow = { kind = "count", tokens = 2, rate = 0.7 }
        table = { kind = "timetable", seconds = [0, 0] }
        both = { kind = "gather", counts = [2, 2] }
        results = { kind = "sink" }"#;
    let scene = Scene::new(std::env::current_exe().unwrap(), network);
    scene.expect(0, "run network.toml --workers 1 --threads 1 --memory 128MiB");
    assert_eq!(scene.expect(0, "cat job results").out.len(), 32);
}

/// A first firing is taken to be long, and runs outside its shard. One after many quick ones holds the shard.
fn a_process_hangs(at: u64) {
    let scene = scene(at, false);
    let network = std::fs::read_to_string(scene.path("network.toml")).unwrap();
    scene.write_network(&network.replace("counts =", "hangs = true, counts ="));
    let _run = scene.start(RUN);
    eventually("the job", || scene.command("status job").output().ok().filter(|said| said.status.success()));
    let stall = scene.await_stall("job", "process `culprit`");
    assert!(stall["cause"].as_str().unwrap().contains("return"));
    assert_eq!(stall["chain"].as_array().unwrap().last().unwrap(), "culprit");
}

fn a_leader_needs_none_of_a_jobs_kinds() {
    let scene = scene(13, false);
    let mut plain = std::process::Command::new(env!("CARGO_BIN_EXE_kahn"));
    let like = scene.command("worker --threads 1 --memory 128MiB");
    plain.args(like.get_args()).envs(like.get_envs().filter_map(|(key, value)| Some((key, value?))));
    let _plain = Running::start(plain.current_dir(like.get_current_dir().unwrap()));
    eventually("a leader", || {
        scene.command("workers").output().ok().filter(|workers| workers.stdout.len() > 60)
    });
    scene.expect(1, RUN).complains_of(&["an unlucky number"]);
}

/// The run and the number of the latest checkpoint that has an object in the store.
fn latest_checkpoint(scene: &Scene) -> (u64, u64) {
    let files = walkdir::WalkDir::new(scene.path("kahn-store/objects/jobs")).into_iter().flatten();
    let objects =
        files.filter(|file| file.path().parent().is_some_and(|folder| folder.ends_with("checkpoints")));
    objects.filter_map(|file| writer_of(file.file_name().to_str()?)).max().unwrap_or_default()
}

/// Kills and resumes the job until it fails with these words. A kill may leave nothing to replay, so it may take another.
///
/// Each run lives until it has committed a checkpoint. Else the next would start where it did, and a count that is not
/// saved would start again at the same token: that replay is right.
fn kill_until_it_fails(scene: &Scene, words: &[&str], mut check: impl FnMut()) {
    eventually("the job to fail", || {
        let ((last_run, _), _run) = (latest_checkpoint(scene), scene.start(RUN));
        let has_failed = eventually("a checkpoint, or a failure", || {
            let status = scene.command("status job --json").output().ok()?.stdout;
            let has_failed = serde_json::from_slice::<serde_json::Value>(&status).ok()?["state"] == "failed";
            check();
            // The second is ordered once the first is committed.
            let (run, number) = latest_checkpoint(scene);
            (has_failed || run > last_run && number >= 2).then_some(has_failed)
        });
        // The job gets past its checkpoint.
        std::thread::sleep(std::time::Duration::from_millis(100));
        has_failed.then_some(())
    });
    scene.expect(1, "wait job").complains_of(words);
}

/// The job fails with these words, and its saved output is left alone.
fn a_replay_differs(counts: bool, words: &[&str]) {
    let scene = scene(1 << 62, counts);
    let mut saved = Vec::new();
    kill_until_it_fails(&scene, words, || {
        let cat = scene.command("cat job results").output().unwrap();
        if cat.status.success() {
            assert!(cat.stdout.starts_with(&saved));
            saved = cat.stdout;
        }
    });
    assert!(!saved.is_empty() && scene.expect(0, "cat job results").out.starts_with(&saved));
}

const DOOMED: &str = "KAHN_TEST_DOOMED";

/// It panics once the command is under way.
fn start_doomed_thread() {
    let doomed = || {
        eventually("the store", || std::path::Path::new("kahn-store").exists().then_some(()));
        panic!("a thread has died");
    };
    std::thread::Builder::new().name("doomed".into()).spawn(doomed).unwrap();
}

fn no_command_outlives_a_thread() {
    let mut scene = scene(0, false);
    scene.set_variable(DOOMED, "1".into());
    scene.expect(1, "worker --threads 1 --memory 128MiB").complains_of(&["a thread has died"]);
}

fn main() -> ExitCode {
    let command = std::env::args().nth(1).unwrap_or_default();
    if [
        "run",
        "stop",
        "cancel",
        "submit",
        "reference",
        "worker",
        "wait",
        "status",
        "cat",
        "events",
        "workers",
        "export",
        "feed",
    ]
    .contains(&command.as_str())
    {
        let mut registry = kahn::registry();
        isolation::register(&mut registry);
        registry.add::<Faulty>();
        registry.add::<Timetable>();
        registry.add::<mending::Total>().add::<mending::ByValue>();
        heaps::register(&mut registry);
        retries::register(&mut registry);
        destinations::register(&mut registry);
        fencing::register(&mut registry);
        mistakes::register(&mut registry);
        views::register(&mut registry);
        if std::env::var_os(DOOMED).is_some() {
            start_doomed_thread();
        }
        return kahn::main(registry);
    }
    let test = |name: &str, body: fn()| {
        libtest_mimic::Trial::test(name, move || {
            body();
            Ok(())
        })
    };
    let tests = vec![
        test("a_view_raises_an_alarm", views::an_alarm_is_in_the_verdict_and_a_panic_is_not_fatal),
        test("a_count_outside_the_state_fails", || {
            mistakes::fails_at_a_checkpoint("OwnField", "keep in `State`")
        }),
        test("a_list_outside_the_state_fails", || {
            mistakes::fails_at_a_checkpoint("OwnList", "keep in `State`")
        }),
        test("hash_order_fails", || mistakes::fails_at_a_checkpoint("HashOrder", "not deterministic")),
        test("an_unrestorable_state_fails", || {
            mistakes::fails_at_a_checkpoint("SkippedField", "cannot be restored")
        }),
        test("a_large_unrestorable_state_fails", || {
            mistakes::fails_at_a_checkpoint("LargeSkippedField", "cannot be restored")
        }),
        test(
            "a_heap_past_its_declaration_fails_under_the_cap",
            heaps::a_heap_past_its_declaration_fails_under_the_cap,
        ),
        test("one_firing_cannot_pass_the_cap", heaps::one_firing_cannot_pass_the_cap),
        test(
            "memory_handed_to_another_thread_is_no_mistake",
            heaps::memory_handed_to_another_thread_is_no_mistake,
        ),
        test(
            "a_large_state_is_saved_and_restored_under_the_cap",
            heaps::a_large_state_is_saved_and_restored_under_the_cap,
        ),
        test("a_temporary_error_is_a_stall", retries::a_temporary_error_is_a_stall_and_any_other_fails),
        test("a_paused_workers_lock_is_waited_for", retries::a_lock_that_a_paused_worker_holds_is_waited_for),
        test("only_changes_of_a_large_state_are_written", heaps::only_changes_of_a_large_state_are_written),
        test(
            "a_state_grows_while_there_is_room",
            heaps::a_state_grows_while_there_is_room_and_resumes_on_more,
        ),
        test(
            "a_state_being_saved_holds_up_no_other_process",
            heaps::a_state_being_saved_holds_up_no_other_process,
        ),
        test(
            "a_growing_state_moves_to_a_worker_with_room",
            heaps::a_growing_state_moves_to_a_worker_with_room,
        ),
        test(
            "a_kill_pauses_a_job_whose_state_outgrows_the_worker_that_is_left",
            heaps::a_kill_pauses_a_job_whose_state_outgrows_the_worker_that_is_left,
        ),
        test("a_move_does_not_stop_a_job_that_fits", heaps::a_move_does_not_stop_a_job_that_fits),
        test("scratch_space_is_no_mistake", mistakes::scratch_space_is_no_mistake),
        test("a_process_is_told_how_it_starts", mistakes::a_process_is_told_how_it_starts),
        test("a_relative_path_is_the_submitters", mistakes::a_relative_path_is_the_submitters),
        test("another_build_needs_accepting", mistakes::another_build_needs_accepting),
        test("a_stage_blocked_in_read_holds_up_only_its_job", || {
            isolation::a_blocked_stage_holds_up_only_its_job("Read")
        }),
        test("a_stage_blocked_in_fire_holds_up_only_its_job", || {
            isolation::a_blocked_stage_holds_up_only_its_job("Fire")
        }),
        test("a_stage_blocked_in_sync_holds_up_only_its_job", || {
            isolation::a_blocked_stage_holds_up_only_its_job("Sync")
        }),
        test("a_stage_blocked_in_drop_holds_up_only_its_job", || {
            isolation::a_blocked_stage_holds_up_only_its_job("Drop")
        }),
        test("a_sink_is_synced_on_its_lane", isolation::a_sink_is_synced_on_its_lane),
        test("a_codec_must_lose_nothing", isolation::a_codec_is_used_between_machines_and_must_lose_nothing),
        test("a_replay_within_a_shard_is_checked", || {
            isolation::a_replay_that_saves_nothing_is_checked(
                "kind = 'ahead', every = 25, group = 'a'",
                &["`culprit`", "determin"],
            )
        }),
        test("a_replay_between_workers_is_checked", || {
            isolation::a_replay_that_saves_nothing_is_checked(
                "kind = 'ahead', every = 25, group = 'b'",
                &["`culprit`", "determin"],
            )
        }),
        test("an_outside_sinks_replay_is_checked", || {
            isolation::a_replay_that_saves_nothing_is_checked(
                "kind = 'outside', every = 1",
                &["`late`", "determin"],
            )
        }),
        test("a_woken_sink_writes_nothing_old", fencing::a_woken_sink_writes_nothing_old),
        test("a_stop_in_a_replay_leaves_no_more_rows", fencing::a_stop_in_a_replay_leaves_no_more_rows),
        test(
            "a_sink_that_is_paused_as_it_starts_clears_nothing_later",
            fencing::a_sink_that_is_paused_as_it_starts_clears_nothing_later,
        ),
        test(
            "a_sink_without_a_start_fails_before_it_writes",
            destinations::a_sink_without_a_start_fails_before_it_writes,
        ),
        test("output_elsewhere_is_not_read_as_empty", destinations::output_elsewhere_is_not_read_as_empty),
        test(
            "a_destination_can_refuse_an_earlier_run",
            destinations::a_destination_can_refuse_an_earlier_run,
        ),
        test(
            "a_trial_of_the_whole_input_finds_a_late_field",
            mistakes::a_trial_of_the_whole_input_finds_a_late_field,
        ),
        test("a_slow_start_is_no_pause", fencing::a_slow_start_is_no_pause),
        test("a_sink_that_fails_is_mended", fencing::a_sink_that_fails_is_mended),
        test("a_failed_job_is_mended", mending::a_failed_job_goes_on_from_the_failing_firing),
        test("failed_copies_are_mended", mending::copies_that_fail_at_different_tokens_are_mended_together),
        test("other_keys_need_a_word", mending::whatever_picks_a_part_needs_a_word_on_their_states),
        test("other_parts_need_a_word", mending::another_number_of_parts_needs_a_word_on_their_states),
        test("a_hung_stage_is_mended", mending::a_quick_stage_that_hangs_is_mended),
        test("a_stage_that_is_mended_in_starts_fresh", mending::a_stage_that_a_mend_adds_starts_fresh),
        test("no_command_outlives_a_thread", no_command_outlives_a_thread),
        test(
            "a_process_that_ends_its_worker_fails_the_job",
            a_process_that_ends_its_worker_fails_the_job_and_ends_no_other,
        ),
        test("a_panics_backtrace_keeps_to_the_cap", a_panics_backtrace_keeps_to_the_cap),
        test("a_panic_fails_the_job_by_name", a_panic_fails_the_job_by_name),
        test("a_leader_needs_none_of_a_jobs_kinds", a_leader_needs_none_of_a_jobs_kinds),
        test(
            "a_source_that_panics_when_asked_for_its_lag_ends_no_worker",
            a_source_that_panics_when_asked_for_its_lag_ends_no_worker,
        ),
        test("a_long_firing_that_never_returns_is_named", || a_process_hangs(0)),
        test("a_quick_process_that_stops_returning_is_named", || a_process_hangs(500)),
        test("a_replay_that_differs_fails_the_job", || a_replay_differs(false, &["`results`", "determin"])),
        test("a_process_that_does_not_repeat_itself_is_named", || {
            a_replay_differs(true, &["`culprit`", "determin"])
        }),
    ];
    libtest_mimic::run(&libtest_mimic::Arguments::from_args(), tests).exit_code()
}

//! A binary with faulty kinds of its own. This program is both the test and that binary, so it has no harness.

#[path = "commands/scene.rs"]
#[allow(dead_code, reason = "the other tests use the rest")]
mod scene;

use std::process::ExitCode;

use kahn::prelude::*;
use scene::{Scene, eventually};

/// Adds its OS process's id to each value, and panics at one value.
#[derive(Serialize, Deserialize, JsonSchema)]
struct Faulty {
    panic_at: u64,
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
        assert!(token[0] != self.panic_at, "an unlucky number");
        writes.write(OUT, Token::from_slice(&[token[0] + u64::from(std::process::id())]));
        Ok(())
    }
}

const RUN: &str = "run network.toml --workers 2 --threads 1 --memory 128MiB";

fn scene(panic_at: u64) -> Scene {
    let network = format!(
        r#"name = "job"
        channels = [{{ from = "numbers", to = "culprit" }}, {{ from = "culprit", to = "results" }}]
        [processes]
        numbers = {{ kind = "count", rate = 1000 }}
        culprit = {{ kind = "faulty", panic_at = {panic_at} }}
        results = {{ kind = "sink" }}"#
    );
    Scene::new(std::env::current_exe().unwrap(), &network)
}

fn a_panic_fails_the_job_by_name() {
    scene(13).expect(1, RUN).complains_of(&["`culprit`", "an unlucky number"]);
}

fn a_replay_that_differs_fails_the_job_and_leaves_saved_output_alone() {
    let scene = scene(1 << 62);
    let mut saved = Vec::new();
    // Nothing is replayed if the kill comes just after a checkpoint, so it may take another.
    eventually("the job to fail", || {
        let _run = scene.start(RUN);
        let has_failed = eventually("more output, or a failure", || {
            let output =
                scene.command("cat job results").output().ok().filter(|cat| cat.status.success())?.stdout;
            assert!(output.starts_with(&saved));
            let has_grown = output.len() > std::mem::replace(&mut saved, output).len();
            let has_failed = scene.status("job")["state"] == "failed";
            (has_grown || has_failed).then_some(has_failed)
        });
        has_failed.then_some(())
    });
    scene.expect(1, "wait job").complains_of(&["`results`", "determin"]);
}

fn main() -> ExitCode {
    let command = std::env::args().nth(1).unwrap_or_default();
    if ["run", "worker", "wait", "status", "cat"].contains(&command.as_str()) {
        let mut registry = kahn::registry();
        registry.add::<Faulty>();
        return kahn::main(registry);
    }
    let test = |name: &str, body: fn()| {
        libtest_mimic::Trial::test(name, move || {
            body();
            Ok(())
        })
    };
    let tests = vec![
        test("a_panic_fails_the_job_by_name", a_panic_fails_the_job_by_name),
        test(
            "a_replay_that_differs_fails_the_job",
            a_replay_that_differs_fails_the_job_and_leaves_saved_output_alone,
        ),
    ];
    libtest_mimic::run(&libtest_mimic::Arguments::from_args(), tests).exit_code()
}

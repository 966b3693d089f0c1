//! Sinks whose errors pass.

use std::env;
use std::fs::{self, File};
use std::path::Path;

use kahn::Registry;
use kahn::prelude::*;
use rustix::process::{Pid, Signal};

use crate::IN;
use crate::scene::{Scene, eventually, signal};

/// Saves its tokens, as a database would: it holds a lock, and cannot be reached while there is a file `down`.
#[derive(Serialize, Deserialize, JsonSchema)]
struct Database {
    #[serde(skip)]
    lock: Option<File>,
}

impl Kind for Database {
    const NAME: &str = "database";
    type State = ();
    type Input = Token<u64>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(IN);
        declare.sink(Size::Exactly(8));
        Ok(())
    }

    fn start(&mut self, (): &(), start: Start) -> Result<()> {
        if start != Start::Reference {
            self.lock.insert(File::create("lock")?).try_lock().context("database is locked")?;
            fs::write("sink.pid", std::process::id().to_string())?;
        }
        Ok(())
    }

    fn read(&self, (): &(), reads: &mut Reads) -> Read<Token<u64>> {
        reads.read(IN)
    }

    fn fire(&mut self, (): &mut (), token: Token<u64>, writes: &mut Writes) -> Result<()> {
        if Path::new("down").exists() {
            return Err(std::io::Error::other("the server is down")).context(Temporary);
        }
        ensure!(!Path::new("broken").exists(), "there is no such table");
        writes.write(SAVED, token.cast());
        Ok(())
    }

    fn sync(&mut self, (): &()) -> Result<()> {
        Ok(())
    }
}

pub fn register(registry: &mut Registry) {
    registry.add::<Database>();
}

fn scene(source: &str) -> Scene {
    let network = format!(
        r#"name = "job"
        channels = [{{ from = "numbers", to = "out" }}]
        [processes]
        numbers = {{ kind = "count", {source} }}
        out = {{ kind = "database" }}"#
    );
    Scene::new(env::current_exe().unwrap(), &network)
}

const WORKER: &str = "worker --threads 1 --memory 128MiB";

pub fn a_temporary_error_is_a_stall_and_any_other_fails() {
    let scene = scene("rate = 100");
    let _worker = scene.start(WORKER);
    scene.expect(0, "submit network.toml --workers 1");
    let saved = scene.await_saved("job", "out", 8);
    fs::write(scene.path("down"), "").unwrap();
    let stall = scene.await_stall("job", "the server is down");
    assert!(stall["cause"].as_str().unwrap().contains("`out`"));
    let started = || fs::metadata(scene.path("sink.pid")).unwrap().modified().unwrap();
    let first = started();
    eventually("a second try", || (started() > first).then_some(()));
    assert_eq!(scene.events("job", "failure").len(), 1, "only its first error ends a run");
    fs::remove_file(scene.path("down")).unwrap();
    let saved = scene.await_saved("job", "out", saved + 8 * 200);
    let words = scene.expect(0, "cat job out").out;
    assert!(words.chunks(8).zip(0..saved / 8).all(|(word, number)| word == number.to_le_bytes()));
    fs::write(scene.path("broken"), "").unwrap();
    scene.expect(1, "wait job").complains_of(&["`out`", "no such table"]);
}

pub fn a_lock_that_a_paused_worker_holds_is_waited_for() {
    let scene = scene("rate = 100, tokens = 400");
    let _workers = [(); 2].map(|()| scene.start(WORKER));
    scene.expect(0, "submit network.toml --workers 1");
    scene.await_saved("job", "out", 8);
    let holder = Pid::from_raw(fs::read_to_string(scene.path("sink.pid")).unwrap().parse().unwrap()).unwrap();
    signal(holder, Signal::STOP);
    scene.await_stall("job", "database is locked");
    signal(holder, Signal::CONT);
    scene.expect(0, "wait job");
    scene.expect(0, "reference network.toml right");
    scene.assert_right("job");
}

//! A sink that follows the manual keeps the right rows, whatever becomes of its earlier runs.

use std::env;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use kahn::Registry;
use kahn::prelude::*;
use rustix::process::{Pid, Signal};

use crate::scene::{Scene, eventually, signal};
use crate::{IN, OUT};

/// Counts slowly, unless there is a file `fast`. So one run can get further in a moment than the next does in seconds.
#[derive(Serialize, Deserialize, JsonSchema)]
struct Dawdler {}

impl Kind for Dawdler {
    const NAME: &str = "dawdler";
    type State = u64;
    type Input = ();

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.output(OUT, Size::Exactly(8));
        Ok(())
    }

    fn read(&self, _: &u64, _: &mut Reads) -> Read<()> {
        Ok(())
    }

    fn fire(&mut self, count: &mut u64, (): (), writes: &mut Writes) -> Result<()> {
        if !Path::new("fast").exists() {
            std::thread::sleep(Duration::from_millis(5));
        }
        writes.write(OUT, Token::from_slice(&[*count]));
        *count += 1;
        Ok(())
    }
}

/// Writes each token at its position in the file `rows`. If there is a file `die`, it dies after 500 fast ones.
/// If there is a file `pause` or `dawdle`, its `start` does that, and then empties `rows`.
#[derive(Serialize, Deserialize, JsonSchema)]
struct Rows {
    fails_at: Option<u64>,
    #[serde(skip)]
    file: Option<File>,
    #[serde(skip)]
    dies_at: Option<u64>,
}

impl Kind for Rows {
    const NAME: &str = "rows";
    type State = u64;
    type Input = Token<u64>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(IN);
        declare.sink(Size::AtMost(1));
        Ok(())
    }

    fn start(&mut self, _: &u64, _: Start) -> Result<()> {
        self.file = Some(File::options().write(true).create(true).truncate(false).open("rows")?);
        fs::write("sink.pid", std::process::id().to_string())?;
        if fs::rename("pause", "paused").is_ok() {
            signal(rustix::process::getpid(), Signal::STOP);
            std::thread::sleep(Duration::from_millis(100));
        } else if fs::remove_file("dawdle").is_ok() {
            std::thread::sleep(Duration::from_secs(3));
        } else {
            return Ok(());
        }
        Ok(fs::write("rows", "")?)
    }

    fn read(&self, _: &u64, reads: &mut Reads) -> Read<Token<u64>> {
        reads.read(IN)
    }

    fn fire(&mut self, row: &mut u64, token: Token<u64>, _: &mut Writes) -> Result<()> {
        ensure!(self.fails_at != Some(*row), "an unlucky row");
        self.file.as_ref().context("it has started")?.write_all_at(&token[0].to_le_bytes(), 8 * *row)?;
        *row += 1;
        if fs::remove_file("die").is_ok() {
            fs::write("fast", "")?;
            self.dies_at = Some(*row + 500);
        } else if self.dies_at == Some(*row) {
            fs::rename("fast", "dead")?;
            signal(rustix::process::getpid(), Signal::KILL);
        }
        Ok(())
    }

    fn sync(&mut self, _: &u64) -> Result<()> {
        Ok(())
    }
}

pub fn register(registry: &mut Registry) {
    registry.add::<Rows>().add::<Dawdler>();
}

const WORKER: &str = "worker --threads 1 --memory 128MiB";

fn network(sink: &str) -> String {
    format!(
        r#"name = "job"
        channels = [{{ from = "numbers", to = "out" }}]
        [processes]
        numbers = {{ kind = "dawdler" }}
        out = {{ kind = "rows"{sink} }}"#
    )
}

fn sink_pid(scene: &Scene) -> Pid {
    Pid::from_raw(fs::read_to_string(scene.path("sink.pid")).unwrap().parse().unwrap()).unwrap()
}

fn await_rows(scene: &Scene, count: u64) {
    eventually("rows", || fs::metadata(scene.path("rows")).ok().filter(|file| file.len() >= 8 * count));
}

fn assert_rows_end_at_the_stop(scene: &Scene) {
    let end = scene.status("job")["stop"]["positions"]["numbers"]["tokens"].as_u64().unwrap();
    let rows = fs::read(scene.path("rows")).unwrap();
    assert_eq!(rows.len() as u64 / 8, end, "rows, and the stop's position");
    assert!(rows.chunks(8).zip(0_u64..).all(|(row, number)| row == number.to_le_bytes()));
}

pub fn a_woken_sink_writes_nothing_old() {
    let scene = Scene::new(env::current_exe().unwrap(), &network(""));
    let _first = scene.start(WORKER);
    scene.expect(0, "submit network.toml --workers 1");
    await_rows(&scene, 100);
    let old = sink_pid(&scene);
    signal(old, Signal::STOP);
    let _second = scene.start(WORKER);
    eventually("a recovery", || scene.events("job", "recovery").pop());
    scene.expect(0, "stop job");
    fs::write(scene.path("fast"), "").unwrap();
    signal(old, Signal::CONT);
    eventually("the old worker to rejoin", || {
        let workers = scene.command("workers").output().ok()?.stdout;
        (workers.iter().filter(|&&byte| byte == b'\n').count() == 3).then_some(())
    });
    assert_rows_end_at_the_stop(&scene);
}

pub fn a_sink_that_is_paused_as_it_starts_clears_nothing_later() {
    let scene = Scene::new(env::current_exe().unwrap(), &network(""));
    fs::write(scene.path("pause"), "").unwrap();
    let _first = scene.start(WORKER);
    scene.expect(0, "submit network.toml --workers 1");
    eventually("the pause", || scene.path("paused").exists().then_some(()));
    let old = sink_pid(&scene);
    let _second = scene.start(WORKER);
    await_rows(&scene, 100);
    scene.expect(0, "stop job");
    signal(old, Signal::CONT);
    std::thread::sleep(Duration::from_secs(1));
    assert_rows_end_at_the_stop(&scene);
}

pub fn a_slow_start_is_no_pause() {
    let scene = Scene::new(env::current_exe().unwrap(), &network(""));
    fs::write(scene.path("dawdle"), "").unwrap();
    let _only = scene.start(WORKER);
    scene.expect(0, "submit network.toml --workers 1");
    await_rows(&scene, 100);
    scene.expect(0, "stop job");
    assert_rows_end_at_the_stop(&scene);
}

pub fn a_stop_in_a_replay_leaves_no_more_rows() {
    let scene = Scene::new(env::current_exe().unwrap(), &network(""));
    let first = scene.start(WORKER);
    scene.expect(0, "submit network.toml --workers 1");
    await_rows(&scene, 100);
    fs::write(scene.path("die"), "").unwrap();
    eventually("its death", || scene.path("dead").exists().then_some(()));
    drop(first);
    let stop = scene.start("stop job");
    eventually("the request", || scene.status("job")["stop"]["asked_at"].as_f64());
    drop(stop);
    let _second = scene.start(WORKER);
    scene.expect(0, "wait job");
    assert_rows_end_at_the_stop(&scene);
}

pub fn a_sink_that_fails_is_mended() {
    let scene = Scene::new(env::current_exe().unwrap(), &network(", fails_at = 200"));
    let _worker = scene.start(WORKER);
    scene.expect(0, "submit network.toml --workers 1");
    scene.expect(1, "wait job").complains_of(&["an unlucky row"]);
    for sink in [", fails_at = 1000000", ""] {
        scene.write_network(&network(sink));
        scene.expect(0, "submit network.toml --mend");
        await_rows(&scene, 400);
    }
    scene.expect(0, "stop job");
    assert_rows_end_at_the_stop(&scene);
}

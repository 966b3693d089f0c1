//! A directory in which to run the command, and the processes that it starts.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::{NamedTempFile, TempDir};

/// A hung command fails its test after this long.
const PATIENCE: Duration = Duration::from_secs(120);

pub fn eventually<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(start.elapsed() < PATIENCE, "gave up waiting for {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

pub struct Scene {
    program: PathBuf,
    directory: TempDir,
    variables: BTreeMap<&'static str, String>,
}

impl Scene {
    /// A scene with `network.toml` in it.
    pub fn new(program: impl Into<PathBuf>, network: &str) -> Self {
        let scene = Self {
            program: program.into(),
            directory: tempfile::tempdir().unwrap(),
            variables: BTreeMap::new(),
        };
        scene.write_network(network);
        scene
    }

    pub fn set_variable(&mut self, name: &'static str, value: String) {
        self.variables.insert(name, value);
    }

    pub fn variable(&self, name: &str) -> &str {
        &self.variables[name]
    }

    pub fn write_network(&self, network: &str) {
        fs::write(self.path("network.toml"), network).unwrap();
    }

    pub fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn command(&self, words: &str) -> Command {
        let mut command = Command::new(&self.program);
        command.args(words.split_whitespace()).current_dir(&self.directory).env_remove("KAHN_STORE");
        command.envs(&self.variables);
        command
    }

    pub fn start(&self, words: &str) -> Running {
        Running::start(&mut self.command(words))
    }

    #[track_caller]
    pub fn expect(&self, code: i32, words: &str) -> Said {
        self.start(words).expect(code)
    }

    pub fn status(&self, job: &str) -> Value {
        serde_json::from_slice(&self.expect(0, &format!("status {job} --json")).out).unwrap()
    }

    /// Returns once a sink has saved more than this many bytes, with how many.
    pub fn await_saved(&self, job: &str, sink: &str, bytes: u64) -> u64 {
        eventually("saved output", || {
            let status = self.command(&format!("status {job} --json")).output().unwrap().stdout;
            let status: Value = serde_json::from_slice(&status).ok()?;
            status["sinks"][sink]["saved_bytes"].as_u64().filter(|&saved| saved > bytes)
        })
    }

    pub fn events(&self, job: &str, kind: &str) -> Vec<Value> {
        let lines = self.expect(0, &format!("events {job} --json")).text();
        let events = lines.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        events.filter(|event| event["event"] == kind).collect()
    }

    /// Returns the first stall whose cause has these words.
    pub fn await_stall(&self, job: &str, words: &str) -> Value {
        let has_words = |stall: &Value| stall["cause"].as_str().unwrap().contains(words);
        eventually(words, || self.events(job, "stall").into_iter().find(has_words))
    }

    pub fn files(&self, directory: &str) -> BTreeMap<String, Vec<u8>> {
        let entries = fs::read_dir(self.path(directory)).unwrap().map(Result::unwrap);
        entries
            .map(|entry| (entry.file_name().into_string().unwrap(), fs::read(entry.path()).unwrap()))
            .collect()
    }

    /// Checks a job's export against the directory `right`.
    #[track_caller]
    pub fn assert_right(&self, job: &str) {
        self.expect(0, &format!("export {job} saved"));
        let (saved, right) = (self.files("saved"), self.files("right"));
        assert!(right.values().any(|bytes| !bytes.is_empty()) && saved.keys().eq(right.keys()));
        right.iter().for_each(|(name, bytes)| assert!(saved[name] == *bytes, "{name} differs"));
    }
}

pub struct Said {
    pub out: Vec<u8>,
    pub error: String,
}

impl Said {
    pub fn text(&self) -> String {
        String::from_utf8_lossy(&self.out).into()
    }

    #[track_caller]
    pub fn complains_of(&self, words: &[&str]) {
        assert!(words.iter().all(|word| self.error.contains(word)), "{words:?} not in: {}", self.error);
    }
}

/// A command in the background, which is killed when this is dropped.
pub struct Running {
    child: Child,
    streams: [NamedTempFile; 2],
}

impl Running {
    pub fn start(command: &mut Command) -> Self {
        let streams = [(); 2].map(|()| NamedTempFile::new().unwrap());
        let [out, error]: [File; 2] = streams.each_ref().map(|stream| stream.reopen().unwrap());
        Self { child: command.stdout(out).stderr(error).spawn().unwrap(), streams }
    }

    pub fn id(&self) -> Pid {
        Pid::from_child(&self.child)
    }

    /// Waits until it has logged these words.
    pub fn await_logged(&self, words: &str) {
        eventually(words, || fs::read_to_string(&self.streams[1]).unwrap().contains(words).then_some(()))
    }

    /// Its living children.
    pub fn workers(&self) -> Vec<Pid> {
        let names =
            fs::read_dir("/proc").unwrap().filter_map(|entry| entry.ok()?.file_name().into_string().ok());
        let processes = names.filter_map(|name| Pid::from_raw(name.parse().ok()?));
        processes.filter(|&process| parent_if_alive(process) == Some(self.id())).collect()
    }

    #[track_caller]
    pub fn expect(mut self, code: i32) -> Said {
        let status = eventually("the command to end", || self.child.try_wait().unwrap());
        let [out, error] = self.streams.each_ref().map(|stream| fs::read(stream).unwrap());
        let error = String::from_utf8_lossy(&error).into();
        assert_eq!(status.code(), Some(code), "{error}");
        Said { out, error }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.child.kill().ok();
        self.child.wait().ok();
        if std::thread::panicking() {
            eprintln!("{}", fs::read_to_string(&self.streams[1]).unwrap_or_default());
        }
    }
}

pub fn signal(process: Pid, signal: Signal) {
    kill_process(process, signal).unwrap();
}

pub fn parent_if_alive(process: Pid) -> Option<Pid> {
    let stat = fs::read_to_string(format!("/proc/{}/stat", process.as_raw_nonzero())).ok()?;
    let mut fields = stat.rsplit_once(") ")?.1.split(' ');
    fields.next().filter(|&state| state != "Z")?;
    Pid::from_raw(fields.next()?.parse().ok()?)
}

//! A program that does a stage's work, and is killed before it can harm anything but its own job.
//!
//! One thread watches them all, so a stage can simply block on its program's output.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{self, Command, ExitStatus, Stdio};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, Once, PoisonError, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use kahn_network::ByteSize;
use kahn_process::Temporary;
use kahn_process::engine::{Scope, heap};
use rustix::process::{Pid, Signal, kill_process, kill_process_group};

/// One core touches about 20 MB of new memory in this time.
const WATCH_GAP: Duration = Duration::from_millis(10);
/// How long a program that takes too much memory has to say where it was.
const LAST_WORDS: Duration = Duration::from_millis(20);

/// A program that is killed more often than this is taken to be the cause.
const MOST_KILLS: usize = 3;
const KILLS_WITHIN: Duration = Duration::from_secs(60);

static WATCHED: Mutex<Vec<Weak<Mutex<Family>>>> = Mutex::new(Vec::new());
static HAS_WATCHED: Condvar = Condvar::new();

/// How a program ended.
#[derive(Clone, Copy)]
pub enum Fate {
    Ended(ExitStatus),
    /// It was killed when it held so much.
    TooLarge(ByteSize),
    /// It was killed because its run had stopped.
    Unwanted,
}

impl Fate {
    /// A program that someone else has killed, as when a service is stopped, deserves another run. `stage` tells
    /// its kills from those of other programs.
    pub fn excuse(self, stage: u32, error: anyhow::Error) -> anyhow::Error {
        static KILLS: Mutex<Vec<(u32, Instant)>> = Mutex::new(Vec::new());
        let signals = [Signal::KILL, Signal::TERM, Signal::HUP].map(|signal| Some(signal.as_raw()));
        if !matches!(self, Self::Ended(status) if signals.contains(&status.signal())) {
            return error;
        }
        let mut kills = lock(&KILLS);
        kills.retain(|(_, time)| time.elapsed() < KILLS_WITHIN);
        kills.push((stage, Instant::now()));
        let count = kills.iter().filter(|(other, _)| *other == stage).count();
        if count <= MOST_KILLS { error.context(Temporary) } else { error }
    }
}

/// Dropping it kills the program, and all that the program has started.
pub struct Child(Arc<Mutex<Family>>);

struct Family {
    program: process::Child,
    /// It leads their process group, and kills it when its input closes, which also happens if the worker is
    /// killed. The kernel's own signal for a parent's death would come when the starting *thread* ends.
    guard: process::Child,
    meter: Option<Meter>,
    scope: Scope,
    limit: u64,
    fate: Option<Fate>,
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Child {
    /// Starts a program that may have `limit` bytes resident. `command` is dropped, with its ends of any pipes.
    pub fn start(mut command: Command, limit: u64, scope: Scope) -> Result<Self> {
        let mut guard = Command::new("/bin/sh");
        guard
            .args(["-c", "trap '' HUP INT TERM; read line; kill -KILL 0"])
            .stdin(Stdio::piped())
            .process_group(0);
        let mut guard = guard.stdout(Stdio::null()).spawn().context("/bin/sh cannot be started")?;
        let program = command.process_group(guard.id() as i32).spawn().inspect_err(|_| _ = guard.wait());
        let program =
            program.with_context(|| format!("{} cannot be started", command.get_program().display()))?;
        let meter = Meter::open(program.id());
        let family = Arc::new(Mutex::new(Family { program, guard, meter, scope, limit, fate: None }));
        static WATCHER: Once = Once::new();
        WATCHER.call_once(|| {
            std::thread::Builder::new()
                .name("children".into())
                .spawn(watch)
                .expect("a thread can be started");
        });
        lock(&WATCHED).push(Arc::downgrade(&family));
        HAS_WATCHED.notify_one();
        Ok(Self(family))
    }

    pub fn set_limit(&self, limit: u64) {
        lock(&self.0).limit = limit;
    }

    /// Waits for the end of a program that has closed its output.
    pub fn fate(&self) -> Fate {
        let began = Instant::now();
        loop {
            if let Some(fate) = lock(&self.0).notice_end() {
                return fate;
            }
            std::thread::sleep((began.elapsed() / 4).clamp(Duration::from_micros(50), WATCH_GAP));
        }
    }
}

impl Family {
    fn notice_end(&mut self) -> Option<Fate> {
        if self.fate.is_none()
            && let Ok(Some(status)) = self.program.try_wait()
        {
            self.end(Fate::Ended(status));
        }
        self.fate
    }

    /// Returns the bytes that it has resident.
    fn review(&mut self) -> u64 {
        if self.notice_end().is_some() {
            return 0;
        }
        let resident = self.meter.as_ref().map_or(0, Meter::resident_bytes);
        if self.scope.has_ended() {
            self.end(Fate::Unwanted);
        } else if resident > self.limit {
            _ = kill_process(Pid::from_child(&self.program), Signal::USR1);
            std::thread::sleep(LAST_WORDS);
            self.end(Fate::TooLarge(ByteSize(resident)));
        }
        resident
    }

    /// Neither has been waited for, or else `Child` knows that it has, so no id can have passed to a stranger.
    fn end(&mut self, fate: Fate) {
        _ = kill_process_group(Pid::from_child(&self.guard), Signal::KILL);
        _ = self.program.kill();
        self.fate = Some(fate);
    }
}

impl Drop for Family {
    fn drop(&mut self) {
        self.end(Fate::Unwanted);
        _ = (self.program.wait(), self.guard.wait());
    }
}

fn watch() {
    loop {
        let mut watched = lock(&WATCHED);
        watched.retain(|family| family.strong_count() > 0);
        if watched.is_empty() {
            heap::note_children(0);
            watched = HAS_WATCHED.wait(watched).unwrap_or_else(PoisonError::into_inner);
        }
        let families = watched.clone();
        drop(watched);
        heap::note_children(families.iter().filter_map(Weak::upgrade).map(|it| lock(&it).review()).sum());
        std::thread::sleep(WATCH_GAP);
    }
}

/// A process's files in /proc. Opening them costs far more than reading them again.
struct Meter {
    statm: File,
    children: Option<File>,
}

impl Meter {
    fn open(id: u32) -> Option<Self> {
        let open = |file: &str| File::open(format!("/proc/{id}/{file}")).ok();
        Some(Self { statm: open("statm")?, children: open(&format!("task/{id}/children")) })
    }

    /// With those of the processes that its first thread has started.
    fn resident_bytes(&self) -> u64 {
        let pages = numbers_in(&self.statm).get(1).copied().unwrap_or(0);
        let children = self.children.iter().flat_map(numbers_in).filter_map(|id| Self::open(id as u32));
        pages * rustix::param::page_size() as u64 + children.map(|it| it.resident_bytes()).sum::<u64>()
    }
}

fn numbers_in(file: &File) -> Vec<u64> {
    let mut text = [0; 4096];
    let length = file.read_at(&mut text, 0).unwrap_or(0);
    String::from_utf8_lossy(&text[..length]).split_whitespace().flat_map(str::parse).collect()
}

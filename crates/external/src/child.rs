//! A program that does a stage's work, and is killed before it can harm anything but its own job.
//!
//! One thread watches them all, so a stage can simply block on its program's output.

use std::fs::File;
use std::io::{self, PipeWriter, Write};
use std::os::fd::AsRawFd;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{self, Command, ExitStatus, Stdio};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, Once, PoisonError, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use kahn_network::ByteSize;
use kahn_process::Temporary;
use kahn_process::engine::{Scope, heap};
use rustix::fs::{FallocateFlags, fallocate};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, kill_process_group, waitid};

use crate::descendants::{Descendants, groups};

/// One core touches about 20 MB of new memory in this time.
const WATCH_GAP: Duration = Duration::from_millis(10);
/// How often the whole machine is searched for the orphans of programs that have run for as long.
const SEARCH_GAP: Duration = Duration::from_millis(500);
/// What is kept of a command's standard error.
const KEPT_MESSAGE_BYTES: u64 = 64 << 10;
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
    /// its kills from those of other programs. Those of a stage that were running together are killed only once.
    pub fn excuse(self, stage: u32, child: &Child, error: anyhow::Error) -> anyhow::Error {
        static KILLS: Mutex<Vec<(u32, Instant)>> = Mutex::new(Vec::new());
        let signals = [Signal::KILL, Signal::TERM, Signal::HUP].map(|signal| Some(signal.as_raw()));
        // A shell exits with 128 more than the signal that ended its child.
        let signal = |status: ExitStatus| status.signal().or(status.code().map(|code| code - 128));
        if !matches!(self, Self::Ended(status) if signals.contains(&signal(status))) {
            return error;
        }
        let started = lock(&child.0).started;
        let mut kills = lock(&KILLS);
        kills.retain(|(_, time)| time.elapsed() < KILLS_WITHIN);
        if !kills.iter().any(|&(other, time)| other == stage && time > started) {
            kills.push((stage, Instant::now()));
        }
        let count = kills.iter().filter(|(other, _)| *other == stage).count();
        if count <= MOST_KILLS { error.context(Temporary) } else { error }
    }
}

/// Dropping it kills the program, and all that the program has started.
pub struct Child(Arc<Mutex<Family>>);

struct Family {
    program: process::Child,
    /// It leads their process group, and kills that and any of the program's own when its input closes, which also
    /// happens if the worker is killed. The kernel's own signal for a parent's death would come when the starting *thread* ends.
    guard: process::Child,
    _lifeline: PipeWriter,
    descendants: Descendants,
    /// A command's standard error. A command is done only once its output has ended, as in a shell's pipe.
    messages: Option<File>,
    started: Instant,
    scope: Scope,
    limit: u64,
    /// What it has resident beyond the limit, if it may pass that while its worker has room.
    beyond: Option<Arc<AtomicU64>>,
    fate: Option<Fate>,
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Has the kernel kill a leader's group once a pipe has no writer. A guard that is paused with its program could do that only
/// after both had woken, when the program may have cleared a later run's output. Nothing more may be written to the pipe.
fn kill_at_close(pipe: &impl AsRawFd, leader: &process::Child) -> io::Result<()> {
    const F_SETSIG: i32 = 10;
    let owner = -(leader.id() as i32);
    for (command, value) in
        [(libc::F_SETOWN, owner), (F_SETSIG, libc::SIGKILL), (libc::F_SETFL, libc::O_ASYNC)]
    {
        #[allow(unsafe_code)]
        // SAFETY: the file is open, and each of these commands takes a plain number.
        if unsafe { libc::fcntl(pipe.as_raw_fd(), command, value) } < 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}

impl Child {
    /// Starts a program that may have `limit` bytes resident. `command` is dropped, with its ends of any pipes.
    pub fn start(mut command: Command, messages: Option<File>, limit: u64, scope: Scope) -> Result<Self> {
        let (guards_input, mut lifeline) = io::pipe()?;
        // A file has one owner to signal, so each group needs its own.
        let second_input = File::open(format!("/proc/self/fd/{}", guards_input.as_raw_fd()))?;
        let mut guard = Command::new("/bin/sh");
        guard
            .args([
                "-c",
                "trap '' HUP INT TERM; read program; read line; kill -s KILL -- ${program:+-$program} 0",
            ])
            .stdin(guards_input.try_clone()?)
            .stdout(second_input.try_clone()?)
            .process_group(0);
        let mut guard = guard.stderr(Stdio::null()).spawn().context("/bin/sh cannot be started")?;
        let program = command.process_group(guard.id() as i32).spawn();
        let program = program
            .inspect_err(|_| _ = (guard.kill(), guard.wait()))
            .with_context(|| format!("{} cannot be started", command.get_program().display()))?;
        _ = lifeline.write_all(format!("{}\n", program.id()).as_bytes());
        if let Err(error) = kill_at_close(&guards_input, &guard).and(kill_at_close(&second_input, &program)) {
            tracing::warn!("a paused program might outlive this worker: {error}");
        }
        let (mut descendants, started) = (Descendants::default(), Instant::now());
        descendants.add(Pid::from_child(&program));
        let family = Family {
            program,
            guard,
            _lifeline: lifeline,
            descendants,
            messages,
            started,
            scope,
            limit,
            beyond: None,
            fate: None,
        };
        let family = Arc::new(Mutex::new(family));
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

    /// Lets it pass its limit while its worker has room. Returns the count of the bytes by which it does.
    pub fn let_grow(&self) -> Arc<AtomicU64> {
        lock(&self.0).beyond.get_or_insert_default().clone()
    }

    /// Brings that count up to date, after a peak that is over.
    pub fn measure(&self) {
        lock(&self.0).review(&[]);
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
    /// Neither is waited for until they are killed, so no id can have passed to a stranger.
    fn groups(&self) -> [Pid; 2] {
        [&self.program, &self.guard].map(Pid::from_child)
    }

    fn notice_end(&mut self) -> Option<Fate> {
        let look = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        if self.fate.is_none()
            && matches!(waitid(WaitId::Pid(Pid::from_child(&self.program)), look), Ok(Some(_)))
        {
            self.end(Fate::Unwanted);
            self.fate = self.program.wait().ok().map(Fate::Ended).or(self.fate);
        }
        self.fate
    }

    /// Returns the bytes that it has resident. `processes` are those of the machine, if it has been searched.
    fn review(&mut self, processes: &[(Pid, Pid)]) -> u64 {
        if self.fate.is_some() || self.messages.is_none() && self.notice_end().is_some() {
            return 0;
        }
        let groups = self.groups();
        for &(id, _) in processes.iter().filter(|(id, group)| groups.contains(group) && *id != groups[1]) {
            self.descendants.add(id);
        }
        if let Some(file) = &self.messages
            && let Ok(old @ 1..) = file.metadata().map(|it| it.len().saturating_sub(KEPT_MESSAGE_BYTES))
        {
            _ = fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 0, old);
        }
        let mut resident = self.descendants.resident_bytes();
        if resident > self.limit {
            // Processes change while they are being read, so a sum that kills is taken twice.
            resident = resident.min(self.descendants.resident_bytes());
        }
        if self.scope.has_ended() {
            self.end(Fate::Unwanted);
        } else if let Some(beyond) = &self.beyond {
            beyond.store(resident.saturating_sub(self.limit), Relaxed);
        } else if resident > self.limit {
            self.end_as_too_large(resident);
        }
        resident
    }

    fn beyond(&self) -> u64 {
        self.beyond.as_ref().filter(|_| self.fate.is_none()).map_or(0, |beyond| beyond.load(Relaxed))
    }

    fn end_as_too_large(&mut self, resident: u64) {
        if self.fate.is_none() {
            _ = kill_process(Pid::from_child(&self.program), Signal::USR1);
            std::thread::sleep(LAST_WORDS);
            self.end(Fate::TooLarge(ByteSize(resident)));
        }
    }

    fn end(&mut self, fate: Fate) {
        if self.fate.is_none() {
            self.descendants.kill();
            self.groups().into_iter().for_each(|group| _ = kill_process_group(group, Signal::KILL));
            _ = self.program.kill();
            self.fate = Some(fate);
        }
    }
}

impl Drop for Family {
    fn drop(&mut self) {
        self.end(Fate::Unwanted);
        _ = (self.program.wait(), self.guard.wait());
    }
}

fn watch() {
    let mut searched = Instant::now();
    loop {
        let mut watched = lock(&WATCHED);
        watched.retain(|family| family.strong_count() > 0);
        if watched.is_empty() {
            heap::note_children(0);
            watched = HAS_WATCHED.wait(watched).unwrap_or_else(PoisonError::into_inner);
        }
        let families = watched.clone();
        drop(watched);
        let living = || families.iter().filter_map(Weak::upgrade);
        let mut processes = vec![];
        if searched.elapsed() > SEARCH_GAP && living().any(|it| lock(&it).started.elapsed() > SEARCH_GAP) {
            (processes, searched) = (groups(), Instant::now());
        }
        heap::note_children(living().map(|it| lock(&it).review(&processes)).sum());
        if let undeclared @ 1.. = living().map(|it| lock(&it).beyond()).sum()
            && !heap::has_room_for_children(undeclared)
            && let Some(furthest) = living().max_by_key(|it| lock(it).beyond())
        {
            let mut furthest = lock(&furthest);
            let resident = furthest.limit.saturating_add(furthest.beyond());
            if resident > furthest.limit {
                furthest.end_as_too_large(resident);
            }
        }
        std::thread::sleep(WATCH_GAP);
    }
}

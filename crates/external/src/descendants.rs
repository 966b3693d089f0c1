//! The processes that a program has started, and the memory that they hold, from /proc.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;

use rustix::fs::{Dir, Mode, OFlags, openat};
use rustix::process::{Pid, Signal, pidfd_send_signal};

/// The kernel's flag for a process that has not yet replaced the program that it was forked from.
const HAS_NOT_EXECUTED: u64 = 0x40;
/// And for one that has begun to exit.
const IS_EXITING: u64 = 0x4;
/// How many pages a child may touch between two readings of the memory that it borrows.
const BORROWED_PAGES_DIFFER: u64 = 16;

/// A program, and all its descendants that have been seen. They are kept when they are orphaned.
#[derive(Default)]
pub struct Descendants(BTreeMap<i32, Process>);

impl Descendants {
    pub fn add(&mut self, id: Pid) {
        let id = id.as_raw_pid();
        if !self.0.contains_key(&id) {
            self.0.extend(Process::open(id).map(|process| (id, process)));
        }
    }

    /// Looks for new ones, and returns the bytes that all have resident.
    pub fn resident_bytes(&mut self) -> u64 {
        let (mut waiting, mut pages) = (Vec::from_iter(self.0.keys().copied()), 0);
        while let Some(id) = waiting.pop() {
            let Some((own, children)) = self.0.get(&id).and_then(Process::look) else {
                self.0.remove(&id);
                continue;
            };
            pages += own;
            for child in children.into_iter().filter(|child| !self.0.contains_key(child)).collect::<Vec<_>>()
            {
                self.0.extend(Process::open(child).map(|process| (child, process)));
                waiting.push(child);
            }
        }
        pages * rustix::param::page_size() as u64
    }

    pub fn kill(&mut self) {
        self.resident_bytes();
        for process in std::mem::take(&mut self.0).values() {
            _ = pidfd_send_signal(&process.folder, Signal::KILL);
        }
    }
}

/// Every process of the machine.
pub fn all_processes() -> impl Iterator<Item = Pid> {
    let names = std::fs::read_dir("/proc").into_iter().flatten().flatten().map(|entry| entry.file_name());
    names.filter_map(|name| Pid::from_raw(name.to_str()?.parse().ok()?))
}

/// The same, each with its group. That finds those that were orphaned before they were seen.
pub fn groups() -> Vec<(Pid, Pid)> {
    let group = |id: Pid| Status::of(&File::open(format!("/proc/{}/stat", id.as_raw_pid())).ok()?)?.group;
    all_processes().filter_map(|id| Some((id, group(id)?))).collect()
}

/// Its open files never come to mean a later process of the same id, and reading them again costs far less than
/// opening them.
struct Process {
    folder: File,
    stat: File,
    statm: File,
    children: Option<File>,
}

impl Process {
    fn open(id: i32) -> Option<Self> {
        let folder = File::open(format!("/proc/{id}")).ok()?;
        let (stat, statm) = (open_in(&folder, "stat")?, open_in(&folder, "statm")?);
        let children = open_in(&folder, &format!("task/{id}/children"));
        Some(Self { folder, stat, statm, children })
    }

    /// Its own resident pages and its children, unless it is gone.
    fn look(&self) -> Option<(u64, Vec<i32>)> {
        let Status { parent, has_executed, threads, .. } = Status::of(&self.stat)?;
        // Until it executes, a child that `vfork` has made lives in its parent's memory, and the parent waits.
        let lent =
            (!has_executed).then(|| sizes(&File::open(format!("/proc/{parent}/statm")).ok()?)).flatten();
        let (mapped, resident) = sizes(&self.statm)?;
        let is_borrowed = lent.is_some_and(|lent| {
            lent.0 == mapped && lent.1.abs_diff(resident) <= BORROWED_PAGES_DIFFER
                || parent == u64::from(std::process::id())
                || Status::of(&self.stat).is_some_and(|now| now.has_executed)
        });
        let lists = if threads > 1 { self.lists_of_children() } else { vec![] };
        let children =
            self.children.iter().chain(&lists).filter_map(text_of).flat_map(|text| numbers_in(&text));
        Some((if is_borrowed { 0 } else { resident }, children.map(|id| id as i32).collect()))
    }

    /// Each thread has a list of its own.
    fn lists_of_children(&self) -> Vec<File> {
        let threads = open_in(&self.folder, "task").and_then(|folder| Dir::new(folder).ok());
        let list = |name: &str| open_in(&self.folder, &format!("task/{name}/children"));
        threads.into_iter().flatten().flatten().filter_map(|it| list(it.file_name().to_str().ok()?)).collect()
    }
}

pub struct Status {
    parent: u64,
    group: Option<Pid>,
    has_executed: bool,
    threads: u64,
    /// As `wait` gives it, once the process has begun to exit.
    pub ending: Option<i32>,
}

impl Status {
    pub fn of(stat: &File) -> Option<Self> {
        let text = text_of(stat)?;
        let fields = Vec::from_iter(text.rsplit_once(')')?.1.split_whitespace());
        let [parent, group, flags, threads] =
            [1, 2, 6, 17].map(|index| fields.get(index)?.parse::<u64>().ok());
        let (group, has_executed) = (Pid::from_raw(group? as i32), flags? & HAS_NOT_EXECUTED == 0);
        let ending = fields.get(49).filter(|_| flags.is_some_and(|flags| flags & IS_EXITING != 0));
        let ending = ending.and_then(|status| status.parse().ok());
        Some(Self { parent: parent?, group, has_executed, threads: threads?, ending })
    }
}

fn open_in(folder: &File, name: &str) -> Option<File> {
    openat(folder, name, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty()).ok().map(File::from)
}

/// The pages that are mapped, and those that are resident.
fn sizes(statm: &File) -> Option<(u64, u64)> {
    let numbers = numbers_in(&text_of(statm)?);
    Some((*numbers.first()?, *numbers.get(1)?))
}

fn text_of(file: &File) -> Option<String> {
    let mut text = [0; 4096];
    let length = file.read_at(&mut text, 0).ok()?;
    Some(String::from_utf8_lossy(&text[..length]).into())
}

fn numbers_in(text: &str) -> Vec<u64> {
    text.split_whitespace().flat_map(str::parse).collect()
}

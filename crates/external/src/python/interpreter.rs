//! A Python process, and the requests that it answers. `kahn/stages/host.py` is the other end.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read as _, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, Weak};

use anyhow::anyhow;
use kahn_network::ByteSize;
use kahn_process::Params;
use kahn_process::engine::Scope;
use kahn_process::prelude::*;
use memmap2::{MmapMut, MmapOptions};
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
use serde::de::DeserializeOwned;

use super::batch::{Batch, Fired};
use super::program::{NextReads, Program};
use crate::Log;
use crate::child::{Child, Fate, lock};

/// Only the pages that are used take memory.
const SHARED_BYTES: usize = 16 << 30;
/// The start of the shared memory is where Python writes if it dies.
const LAST_WORDS_BYTES: usize = 16 << 10;
const MESSAGE_BYTES: usize = 3000;

const START: &str = "import sys; sys.stderr = sys.stdout; from kahn.stages.host import main; main()";

/// What keeps a stage's results the same from run to run, and to one thread.
const SETTINGS: [(&str, &str); 8] = [
    ("PYTHONHASHSEED", "0"),
    ("PYTHONUNBUFFERED", "1"),
    ("OMP_NUM_THREADS", "1"),
    ("OPENBLAS_NUM_THREADS", "1"),
    ("MKL_NUM_THREADS", "1"),
    ("NUMBA_NUM_THREADS", "1"),
    // Without these, each firing's temporary arrays go back to the kernel, and come again a page at a time.
    ("MALLOC_MMAP_THRESHOLD_", "33554432"),
    ("MALLOC_TRIM_THRESHOLD_", "33554432"),
];

/// What a worker is given to reach its store and to serve its page. A stage needs none of it.
const SECRETS: [&str; 8] = [
    "AWS_ACCESS_KEY_ID",
    "AWS_SECRET_ACCESS_KEY",
    "AWS_SESSION_TOKEN",
    "KAHN_ETCD_KEY",
    "KAHN_ETCD_PASSWORD",
    "KAHN_ETCD_USER",
    "KAHN_HANDED_TOKEN",
    "KAHN_TOKEN",
];

static ALL: Mutex<Vec<(Scope, Weak<Mutex<Interpreter>>)>> = Mutex::new(Vec::new());

#[derive(Serialize)]
#[serde(tag = "call", rename_all = "snake_case")]
enum Call<'a> {
    Offer,
    Describe {
        file: &'a Path,
        name: Option<&'a str>,
        parameters: &'a Params,
    },
    IsAlike {
        old: &'a str,
        new: &'a str,
    },
    LayoutsIn {
        code: &'a str,
    },
    ReordersASet {
        old: &'a str,
        new: &'a str,
    },
    Open {
        process: u64,
        code: &'a str,
        needs: &'a [String],
        kept_bytes: u64,
        log_levels: &'a BTreeMap<String, i32>,
        values: &'a Params,
    },
    Begin {
        process: u64,
    },
    Connect {
        process: u64,
        is_fresh: bool,
        run: u64,
    },
    Sync {
        process: u64,
    },
    Close {
        process: u64,
    },
    Fire {
        process: u64,
    },
    Save {
        process: u64,
    },
    Restore {
        process: u64,
    },
}

#[derive(Serialize)]
struct Request<'a> {
    #[serde(flatten)]
    call: Call<'a>,
    bytes: usize,
}

#[derive(Deserialize)]
struct Reply<T> {
    /// With an error comes whether it is temporary.
    answer: Result<T, (String, bool)>,
    bytes: u64,
    /// After a firing: the state has no attributes.
    #[serde(default)]
    is_blank: bool,
}

/// One of an interpreter's processes. Once this is dropped, the next to be opened takes its place.
pub struct Member {
    pub number: u64,
    /// Its part of what the interpreter holds beyond its processes' declarations.
    share: AtomicU64,
}

pub struct Interpreter {
    child: Child,
    link: BufReader<UnixStream>,
    memory: MmapMut,
    settings: BTreeMap<String, String>,
    processes: u64,
    /// Each with its [`Program::kept_bytes`].
    members: BTreeMap<u64, (Weak<Member>, u64)>,
    undeclared: Arc<AtomicU64>,
    /// A checksum of their code.
    code: u32,
    shared_bytes: u64,
    kept_bytes: u64,
}

/// `$KAHN_PYTHON`, or else the Python of the environment that this binary is installed in, or else the `PATH`'s.
fn python() -> PathBuf {
    let beside = std::env::current_exe().ok().map(|own| own.with_file_name("python3"));
    let chosen = std::env::var_os("KAHN_PYTHON").filter(|path| !path.is_empty()).map(PathBuf::from);
    chosen.or(beside.filter(|path| path.exists())).unwrap_or("python3".into())
}

impl Interpreter {
    pub fn start(settings: &BTreeMap<String, String>, scope: Scope) -> Result<Self> {
        let file = File::from(memfd_create("kahn-python", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?);
        file.set_len(SHARED_BYTES as u64)?;
        fcntl_add_seals(&file, SealFlags::SHRINK)?;
        #[allow(unsafe_code)]
        // SAFETY: the seal keeps every page mapped. Python uses the memory only between a request and its reply,
        // and this side only copies plain bytes in and out at other times.
        let memory = unsafe { MmapOptions::new().map_mut(&file)? };
        let (link, far_end) = UnixStream::pair()?;
        let mut command = Command::new(python());
        command.args(["-P", "-c", START]).envs(SETTINGS).envs(settings);
        if !settings.is_empty() {
            command.env_remove("NPY_DISABLE_CPU_FEATURES");
        }
        for secret in SECRETS {
            command.env_remove(secret);
        }
        let (mut prints, prints_end) = io::pipe()?;
        command.stdin(OwnedFd::from(far_end)).stdout(file).stderr(prints_end);
        let child =
            Child::start(command, None, u64::MAX, scope).context("set KAHN_PYTHON to Python's path")?;
        std::thread::Builder::new().name("prints".into()).spawn(move || io::copy(&mut prints, &mut Log))?;
        let (link, settings) = (BufReader::new(link), settings.clone());
        let (members, undeclared) = (BTreeMap::new(), child.let_grow());
        Ok(Self {
            child,
            link,
            memory,
            settings,
            processes: 0,
            members,
            undeclared,
            code: 0,
            shared_bytes: 0,
            kept_bytes: 0,
        })
    }

    /// The one for the processes that are being opened: those of one job on one thread.
    pub fn of_this_scope(settings: &BTreeMap<String, String>) -> Result<Arc<Mutex<Self>>> {
        let (scope, mut own) = (Scope::current(), Self::all_of_this_scope().into_iter());
        if let Some(found) = own.find(|interpreter| lock(interpreter).settings == *settings) {
            return Ok(found);
        }
        let interpreter = Arc::new(Mutex::new(Self::start(settings, scope.clone())?));
        lock(&ALL).push((scope, Arc::downgrade(&interpreter)));
        Ok(interpreter)
    }

    pub fn all_of_this_scope() -> Vec<Arc<Mutex<Self>>> {
        let (scope, mut all) = (Scope::current(), lock(&ALL));
        all.retain(|(_, interpreter)| interpreter.strong_count() > 0);
        all.iter().filter(|(other, _)| other.is_same(&scope)).filter_map(|(_, it)| it.upgrade()).collect()
    }

    /// What this Python has, in the words of [`Program::needs`].
    pub fn offer(&mut self) -> Result<Vec<String>> {
        Ok(self.call(Call::Offer, &[])?.0)
    }

    pub fn describe(&mut self, file: &Path, name: Option<&str>, parameters: &Params) -> Result<Program> {
        Ok(self.call(Call::Describe { file, name, parameters }, &[])?.0)
    }

    /// Whether two packed stages are the same.
    pub fn is_alike(&mut self, old: &str, new: &str) -> Result<bool> {
        Ok(self.call(Call::IsAlike { old, new }, &[])?.0)
    }

    /// The layouts that a packed stage shows for its outputs, by name.
    pub fn layouts_in(&mut self, code: &str) -> Result<BTreeMap<String, u32>> {
        Ok(self.call(Call::LayoutsIn { code }, &[])?.0)
    }

    /// Whether the new packed stage gives one of the old one's sets another order.
    pub fn reorders_a_set(&mut self, old: &str, new: &str) -> Result<bool> {
        Ok(self.call(Call::ReordersASet { old, new }, &[])?.0)
    }

    /// Makes a process in its first state.
    pub fn open(&mut self, program: &Program, values: &Params) -> Result<Arc<Member>> {
        let gone = Vec::from_iter(self.members.extract_if(.., |_, (member, _)| member.strong_count() == 0));
        for (process, (_, kept_bytes)) in gone {
            self.call::<()>(Call::Close { process }, &[])?;
            self.kept_bytes = self.kept_bytes.saturating_sub(kept_bytes);
        }
        let (Program { code, needs, log_levels, .. }, kept_bytes) = (program, program.kept_bytes());
        (self.processes, self.code) =
            (self.processes + 1, self.code.wrapping_add(crc32fast::hash(code.as_bytes())));
        self.shared_bytes = self.shared_bytes.max(program.shared_bytes());
        self.kept_bytes = self.kept_bytes.saturating_add(kept_bytes);
        self.child.set_limit(self.limit());
        let process = self.processes;
        self.call::<()>(Call::Open { process, code, needs, kept_bytes, log_levels, values }, &[])?;
        let member = Arc::new(Member { number: process, share: AtomicU64::new(0) });
        self.members.insert(process, (Arc::downgrade(&member), kept_bytes));
        Ok(member)
    }

    /// Gives a process that has just run all the undeclared memory that is no other's share, and returns that.
    pub fn share_of(&self, member: &Member) -> u64 {
        let mut share = self.undeclared.load(Relaxed);
        if share > 0 {
            let others = self.members.values().filter_map(|(other, _)| other.upgrade());
            let others = others.filter(|other| other.number != member.number);
            share = share.saturating_sub(others.map(|other| other.share.load(Relaxed)).sum());
        }
        member.share.store(share, Relaxed);
        share
    }

    /// Also returns what the next firing reads and whether the state is now blank, or else why that firing has failed.
    pub fn fire(&mut self, process: u64, batch: &Batch) -> (Fired<'_>, Result<(NextReads, bool)>) {
        let free = match batch.lay_out(&mut self.memory, LAST_WORDS_BYTES) {
            Ok(free) => free,
            Err(error) => return (Fired::default(), Err(error)),
        };
        let next = match self.call(Call::Fire { process }, &[]) {
            Ok((reads, _, is_blank)) => Ok((reads, is_blank)),
            Err(error) if error.to_string().starts_with("TypeError: Host.fire()") => {
                let cause = format!(
                    "kahn's package in {} is of an earlier release than this worker; install its wheel",
                    python().display()
                );
                Err(anyhow!(cause).context(Temporary))
            }
            Err(error) => Err(error),
        };
        (Fired::read(&self.memory, LAST_WORDS_BYTES, free, batch.inputs.len()), next)
    }

    /// Makes a process's first state again, with its present settings. Returns what its first firing then reads.
    pub fn begin(&mut self, process: u64) -> Result<NextReads> {
        Ok(self.call(Call::Begin { process }, &[])?.0)
    }

    /// Has a sink open its output.
    pub fn connect(&mut self, process: u64, is_fresh: bool, run: u64) -> Result<()> {
        self.call::<()>(Call::Connect { process, is_fresh, run }, &[]).map(drop)
    }

    /// Has a sink make its output durable.
    pub fn sync(&mut self, process: u64) -> Result<()> {
        self.call::<()>(Call::Sync { process }, &[]).map(drop)
    }

    pub fn save(&mut self, process: u64) -> Result<Vec<u8>> {
        Ok(self.call::<()>(Call::Save { process }, &[])?.1)
    }

    /// Returns what the next firing reads, which new code may have changed.
    pub fn restore(&mut self, process: u64, state: &[u8]) -> Result<NextReads> {
        let (reads, ..) = self.call(Call::Restore { process }, state)?;
        self.child.measure();
        Ok(reads)
    }

    fn limit(&self) -> u64 {
        self.shared_bytes.saturating_add(self.kept_bytes)
    }

    fn call<T: DeserializeOwned>(&mut self, call: Call, state: &[u8]) -> Result<(T, Vec<u8>, bool)> {
        let mut line = serde_json::to_vec(&Request { call, bytes: state.len() })?;
        line.push(b'\n');
        self.exchange(&mut line, state).map_err(|_| self.explain_death())?;
        let reply: Reply<T> = serde_json::from_slice(&line).context("Python's reply makes no sense")?;
        let mut state = vec![0; reply.bytes as usize];
        self.link.read_exact(&mut state).map_err(|_| self.explain_death())?;
        match reply.answer {
            Ok(answer) => Ok((answer, state, reply.is_blank)),
            Err((message, true)) => Err(anyhow!(message).context(Temporary)),
            Err((message, false)) => Err(anyhow!(message)),
        }
    }

    /// Sends a line, and puts the reply in its place.
    fn exchange(&mut self, line: &mut Vec<u8>, state: &[u8]) -> io::Result<()> {
        self.link.get_mut().write_all(line)?;
        self.link.get_mut().write_all(state)?;
        line.clear();
        self.link.read_until(b'\n', line)?;
        if line.ends_with(b"\n") { Ok(()) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
    }

    fn explain_death(&self) -> anyhow::Error {
        let fate = self.child.fate();
        let words = self.memory[..MESSAGE_BYTES].split(|&byte| byte == 0).next().unwrap_or_default();
        let words = String::from_utf8_lossy(words);
        let noise = ["/kahn/stages/", "File \"<string>\"", "Extension modules:"];
        let is_users = |line: &&str| !noise.iter().any(|noise| line.contains(noise));
        let words: Vec<_> = words.lines().filter(|line| !line.is_empty()).filter(is_users).collect();
        let python = python();
        let summary = match fate {
            Fate::Ended(_) if words.last().is_some_and(|line| line.contains("No module named")) => {
                format!("{} lacks kahn's package; install it, or set KAHN_PYTHON", python.display())
            }
            Fate::Ended(status) => format!("Python ended with {status}"),
            Fate::TooLarge(held) => format!(
                "Python took {held}, but this thread's stages declared {}, and its worker has no room for more; look for a \
                 leak, or give the workers more `--memory` and submit it again",
                ByteSize(self.limit())
            ),
            Fate::Unwanted => "Python was killed, since its run has stopped".into(),
        };
        fate.excuse(self.code, &self.child, anyhow!([&[summary.as_str()], &words[..]].concat().join("\n")))
    }
}

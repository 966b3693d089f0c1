//! The kind that runs a command.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read as _, Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process;

use kahn_network::ByteSize;
use kahn_process::engine::Scope;
use kahn_process::prelude::*;
use kahn_process::{Params, Stamp};
use rustix::fs::{MemfdFlags, memfd_create};

use crate::child::{Child, Fate};
use crate::files::Identity;

/// The end of a command's standard error is in the cause if it fails.
const MESSAGE_BYTES: usize = 2000;

/// Runs a command once for each token, which is its standard input. Its standard output is the next token.
///
/// After a crash it is run again on the tokens since the last checkpoint. So its output must depend only on its
/// input, and it must change nothing else.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Command {
    /// The program and its arguments, like `["grep", "-i", "error"]`. No shell sees them.
    pub command: Vec<String>,
    /// The most that one run writes.
    #[serde(default = "usual_size")]
    pub size: ByteSize,
    /// The most that it has resident.
    #[serde(default = "usual_memory")]
    pub memory: ByteSize,
    /// The exit codes that mean success.
    #[serde(default = "usual_codes")]
    pub success: Vec<i32>,
    /// Its environment, beside the worker's `PATH`, `LC_ALL=C` and `TZ=UTC`. A `PATH` here is searched first for the program.
    #[serde(default)]
    pub environment: BTreeMap<String, String>,
    /// Where the program is. It is filled in when the job is submitted.
    pub program: Option<PathBuf>,
    /// What the program's file must be on every worker. It is filled in when the job is submitted.
    pub identity: Option<Identity>,
    /// What the files that its arguments name must be. It is filled in when the job is submitted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    files: Option<BTreeMap<String, Identity>>,
    #[serde(skip)]
    scope: Scope,
    /// Those files' and the program's, from before each was last summed.
    #[serde(skip)]
    stamps: BTreeMap<PathBuf, Stamp>,
}

/// Earlier releases pinned fewer files, or none.
pub fn is_alike(old: &Params, new: &Params) -> bool {
    let mut new = new.clone();
    if let Some(serde_json::Value::Object(mut files)) = new.remove("files")
        && let Some(earlier) = old.get("files")
    {
        files.retain(|path, _| earlier.get(path).is_some());
        new.insert("files".into(), files.into());
    }
    *old == new
}

/// Such a path leads elsewhere for each process or machine.
fn is_the_systems(path: &Path) -> bool {
    ["/dev", "/proc", "/sys"].iter().any(|it| path.starts_with(it)) && !path.starts_with("/dev/shm")
}

fn usual_size() -> ByteSize {
    ByteSize(4 << 20)
}

fn usual_memory() -> ByteSize {
    ByteSize(64 << 20)
}

fn usual_codes() -> Vec<i32> {
    vec![0]
}

impl Command {
    /// Each token is one run's standard input.
    pub const IN: In = In::new(0, "in");
    /// Each token is one run's standard output.
    pub const OUT: Out = Out::new(0, "out");

    /// With the usual limits.
    pub fn new(words: &[&str]) -> Self {
        Self::deserialize(serde_json::json!({ "command": words })).expect("the other keys have defaults")
    }

    fn find_program(&self) -> Result<PathBuf> {
        let name = self.command.first().context("`command` is empty; list a program and its arguments")?;
        let on_own_path =
            || which::which_in(name, self.environment.get("PATH"), std::env::current_dir().ok()?).ok();
        self.program.clone().or_else(on_own_path).map_or_else(|| which::which(name), Ok).map_err(|_| {
            let fix = match name.contains(' ') {
                true => "give each word as a string of its own, like [\"sort\", \"-n\"]",
                false => "give the path of a file that can be executed",
            };
            anyhow::anyhow!("`command`: there is no program {name:?}; {fix}")
        })
    }

    /// Scripts and tables, as whole arguments, after a `=`, or joined to an option's letter or an `@`.
    fn named_files(&self) -> BTreeMap<String, Identity> {
        let words = self.command.iter().skip(1).flat_map(|word| {
            let after_letters = word.strip_prefix('-').map(|it| it.trim_start_matches(char::is_alphabetic));
            let joined = after_letters.or(word.strip_prefix('@'));
            [Some(&**word), word.split_once('=').map(|it| it.1), joined]
        });
        let identify = |word: &str| Some((word.into(), Identity::of_sample(word.as_ref()).ok()?));
        words
            .flatten()
            .filter(|word| word.starts_with('/') && !is_the_systems(word.as_ref()))
            .filter_map(identify)
            .collect()
    }

    /// Whether a file must be summed again, which it is then taken to have been.
    fn may_have_changed(stamps: &mut BTreeMap<PathBuf, Stamp>, path: &Path) -> bool {
        match std::fs::metadata(path).map(Stamp::from).ok().filter(Stamp::is_settled) {
            Some(stamp) => stamps.insert(path.into(), stamp) != Some(stamp),
            None => true,
        }
    }

    fn check_program(&mut self) -> Result<()> {
        // They count only if all is well.
        let (program, mut stamps) = (self.find_program()?, std::mem::take(&mut self.stamps));
        for (path, identity) in self.files.iter().flatten() {
            ensure!(
                !Self::may_have_changed(&mut stamps, path.as_ref())
                    || Identity::of_sample(path.as_ref())? == *identity,
                "{path} is not the file that the job was submitted with; put that back. To use the new one, give it another name and mend the job"
            );
        }
        if Self::may_have_changed(&mut stamps, &program) {
            let own = Identity::of_whole(&program)?;
            ensure!(
                *self.identity.get_or_insert(own) == own,
                "{} is not the program that the job was submitted with; install the same on every worker",
                program.display()
            );
        }
        (self.program, self.stamps) = (Some(program), stamps);
        Ok(())
    }

    fn run(&self, token: &[u8]) -> Result<Vec<u8>> {
        // Its input is all there from the start, and its messages never fill a pipe, so one thread is enough.
        let in_memory = || io::Result::Ok(File::from(memfd_create("kahn", MemfdFlags::CLOEXEC)?));
        let (mut input, messages, (output, output_end)) = (in_memory()?, in_memory()?, io::pipe()?);
        input.write_all(token)?;
        input.rewind()?;
        let mut command = process::Command::new(self.find_program()?);
        command
            .args(&self.command[1..])
            .env_clear()
            .envs(std::env::var_os("PATH").map(|path| ("PATH", path)));
        command.envs([("LC_ALL", "C"), ("TZ", "UTC")]).envs(&self.environment).current_dir("/");
        command.stdin(input).stdout(output_end).stderr(messages.try_clone()?);
        let child = Child::start(command, Some(messages.try_clone()?), self.memory.0, self.scope.clone())?;
        let mut written = Vec::new();
        output.take(self.size.0 + 1).read_to_end(&mut written)?;
        let name = &self.command[0];
        ensure!(
            written.len() as u64 <= self.size.0,
            "`{name}` wrote over {} for one token; raise `size`",
            self.size
        );
        let fate = child.fate();
        let failure = match fate {
            Fate::Ended(status) => match status.code() {
                Some(code) if self.success.contains(&code) => return Ok(written),
                Some(code @ 129..160) => {
                    format!("exited with code {code}, as a shell does after signal {}", code - 128)
                }
                Some(code) => format!("exited with code {code}; if that is no failure, add it to `success`"),
                None => format!("ended with {status}"),
            },
            Fate::TooLarge(held) => format!("took {held}, but may take {}; raise `memory`", self.memory),
            Fate::Unwanted => "was killed, since its run has stopped".into(),
        };
        let mut message = [0; MESSAGE_BYTES];
        let from = messages.metadata()?.len().saturating_sub(MESSAGE_BYTES as u64);
        let length = messages.read_at(&mut message, from)?;
        let message = format!("`{name}` {failure}\n{}", String::from_utf8_lossy(&message[..length]));
        let stage = crc32fast::hash(self.command.concat().as_bytes());
        Err(fate.excuse(stage, &child, anyhow::anyhow!("{}", message.trim_end())))
    }
}

impl Kind for Command {
    const NAME: &str = "command";
    const RUNS_OTHER_CODE: bool = true;
    type State = ();
    type Input = Token;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        let program = self.find_program()?;
        let identity = self.identity.map_or_else(|| Identity::of_whole(&program), Ok)?;
        declare.pinned.insert("program".into(), serde_json::to_value(program)?);
        declare.pinned.insert("identity".into(), serde_json::to_value(identity)?);
        // A network that has been submitted has its identity.
        let unpinned = || if self.identity.is_none() { self.named_files() } else { BTreeMap::new() };
        let files = self.files.clone().unwrap_or_else(unpinned);
        if !files.is_empty() {
            declare.pinned.insert("files".into(), serde_json::to_value(files)?);
        }
        declare.input(Self::IN);
        declare.output(Self::OUT, Size::AtMost(self.size.0 as usize));
        declare.scratch_bytes = self.memory.0.saturating_add(self.size.0.saturating_mul(2)) as usize;
        Ok(())
    }

    fn open(&mut self) -> Result<()> {
        self.scope = Scope::current();
        self.check_program()
    }

    fn read(&self, (): &(), reads: &mut Reads) -> Read<Token> {
        reads.read(Self::IN)
    }

    fn fire(&mut self, (): &mut (), token: Token, writes: &mut Writes) -> Result<()> {
        self.check_program()?;
        let output = self.run(&token);
        self.check_program()?;
        writes.write(Self::OUT, Token::from_slice(&output?));
        Ok(())
    }
}

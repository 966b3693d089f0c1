//! The sink that writes a file.
//!
//! The design is explained in `journal/decisions/replace-pins-its-file.md`.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use crc32fast::Hasher;
use kahn_process::engine::{JobRun, Scope};
use kahn_process::prelude::*;
use kahn_process::{Params, SAVED, Temporary};
use rustix::fs::{Advice, fadvise};

use super::label::Label;
use super::{beginning, fence};

/// So much of the end of what was written is compared at a restore.
const TAIL_BYTES: usize = 4096;
const MOVED_FROM: &str = "moved_from";
const OTHER: &str =
    "it is not the file that this job has written; put that back, or start the job again after `kahn rm`";
const CUT: &str = "it has been deleted or cut short; put it back, or start the job again after `kahn rm`";
const BEGINNING_GONE: &str = "it is gone, and this job, which had found its own first bytes there, cannot write those again; \
                              put a copy back, and mend the job with `replace = true`";

/// Writes its tokens to a file outside the store, back to back, and each once whatever crashes.
///
/// The file only grows, so it can be followed while the job runs.
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
pub struct WriteFile {
    /// The file. On a cluster it must be on a file system that every worker has.
    pub path: PathBuf,
    /// Whether the job deletes the file that is there when it is submitted. Any other with other contents fails the job.
    #[serde(default)]
    pub replace: bool,
    /// That file. It is filled in when the job is submitted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    replaced: Option<Replaced>,
    /// The paths that the file has had, where its earlier labels are. They are filled in by a mend.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    moved_from: Vec<PathBuf>,
    /// There is none in a reference run.
    #[serde(skip)]
    output: Option<Output>,
    #[serde(skip)]
    run: JobRun,
}

/// What tells a file from any that is later written in its place, and stays at a change of its mode or owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
struct Replaced {
    inode: i64,
    length: u64,
    modified: (i64, i64),
}

impl Replaced {
    const PARAMETER: &str = "replaced";

    fn at(path: &Path) -> Option<Self> {
        let file = fs::metadata(path).ok()?;
        Some(Self {
            inode: file.ino() as i64,
            length: file.len(),
            modified: (file.mtime(), file.mtime_nsec()),
        })
    }
}

/// A sink that is submitted again keeps the file that it was first to replace, or its lack of one.
pub fn is_alike(old: &Params, new: &Params) -> bool {
    let given = |params: &Params| {
        let mut given = params.clone();
        given.remove(Replaced::PARAMETER);
        given.remove(MOVED_FROM);
        given
    };
    given(old) == given(new)
}

/// A sink that is mended remembers its file's paths.
pub fn bequeath(old: &Params, new: &mut Params) {
    let mut paths = old.get(MOVED_FROM).and_then(|paths| paths.as_array()).cloned().unwrap_or_default();
    paths.extend(old.get("path").filter(|&path| Some(path) != new.get("path")).cloned());
    if !paths.is_empty() {
        new.insert(MOVED_FROM.into(), paths.into());
    }
}

/// How far the file has been written.
#[derive(Default, Serialize, Deserialize)]
pub struct Progress {
    written: u64,
    tail: Tail,
    has_ended: bool,
}

impl Progress {
    fn has_only_compared(&self) -> bool {
        self.written == 0
            || matches!(self.tail, Tail::Compared { .. } | Tail::Whole { is_compared: true, .. })
    }

    /// The checksum of all that was written, unless an earlier version began it.
    fn whole(&self) -> Option<u32> {
        match self.tail {
            Tail::Whole { whole, .. } => Some(whole),
            _ => (self.written == 0).then_some(0),
        }
    }
}

/// The last bytes that were written. The first format had a flag in this place.
#[derive(Default, Serialize, Deserialize)]
enum Tail {
    #[default]
    Unknown,
    UnknownOfFirstFormat,
    Summed {
        length: u32,
        checksum: u32,
    },
    /// The same, while all has only been compared with a file that was there.
    Compared {
        length: u32,
        checksum: u32,
    },
    /// Either of those, with the checksum of all that was written.
    Whole {
        length: u32,
        checksum: u32,
        is_compared: bool,
        whole: u32,
    },
}

/// The open file. Nothing in it is ever cut off or changed, but for zeros that a power cut has left.
#[derive(Debug)]
struct Output {
    file: File,
    real_path: PathBuf,
    /// A file that was there gets one only once all of it has proved to be what this job writes.
    label: Option<Label>,
    /// How far earlier runs have written it, or may be about to.
    found: u64,
    /// A byte that is not 0, and its offset. A write just after the file was emptied would leave a hole there.
    witness: Option<(u8, u64)>,
    /// As in [`WriteFile::replace`], so that it is no remedy.
    has_replace: bool,
}

impl WriteFile {
    /// The tokens to write.
    pub const IN: In = In::new(0, "in");

    /// It replaces nothing.
    pub fn new(path: impl Into<PathBuf>) -> Self {
        let (replace, replaced, moved_from, output, run) = Default::default();
        Self { path: path.into(), replace, replaced, moved_from, output, run }
    }

    /// How far the job may yet write the file by a call that began before it was moved. Only the labels that it has left
    /// behind say that, until a run has noted it in the `own` one.
    fn noted_elsewhere(&self, job: &str, own: Option<&Label>) -> io::Result<u64> {
        let mut end = 0;
        if own.is_some() && !self.moved_from.contains(&self.path) {
            return Ok(end);
        }
        // A link may have been left in its place.
        for path in self.moved_from.iter().chain([&self.path]) {
            // Any other file there has that label, and gets that call's bytes.
            let there = identity_at(path)?;
            if there.is_none() || there == identity_at(&self.path)? {
                let label = Label::of(path)?.filter(|label| label.run.job == job);
                end = end.max(label.map_or(Ok(0), |label| label.end())?);
            }
        }
        Ok(end)
    }

    fn open_output(&self, progress: &Progress) -> Result<Output> {
        let real_path = kahn_network::real_path(&self.path);
        let earlier = match Label::of(&real_path)? {
            Some(other) if other.run.job != self.run.job => {
                // With no store it is a trial, in which each restore is a job of its own.
                ensure!(
                    progress.has_only_compared() && !other.before.contains(&self.run.job)
                        || self.run.store.is_empty(),
                    "another job has taken it over; put back what this job has written and delete {}, or start the \
                     job again after `kahn rm`",
                    other.path().display()
                );
                None
            }
            own => own,
        };
        if let Some(label) = &earlier
            && let Some(other) = label.run.store.first()
            && !self.run.is_in_store_of(&label.run)
        {
            let error = anyhow::anyhow!(
                "this job writes it from another copy of the store, which was at {other}; if that is no longer used, delete {}",
                label.path().display()
            );
            // `init --take-over` may yet come. It gives a file that was begun only to a store at the original's location.
            let may_get_it = progress.written == 0 || self.run.store.first() == Some(other);
            let waits = self.run.is_in_copy() && may_get_it;
            return Err(if waits { error.context(Temporary) } else { error });
        }
        if let Some(later) = earlier.as_ref().filter(|label| label.run.number > self.run.number) {
            let label = later.path().display();
            let cause = "a later run of this job has written it; if the store has been put back from a backup, delete";
            return Err(anyhow::anyhow!("{cause} {label}").context(Temporary));
        }
        let is_new = earlier.is_none() && progress.has_only_compared();
        if self.run.is_in_copy() {
            let cause = "this job came with a copy of a store, and the original may yet write the file; if this is \
                         to take its place, run `kahn init --restored --take-over`";
            return Err(anyhow::anyhow!(cause).context(Temporary));
        }
        let is_kept = || check_beginning(&beginning::path_of(&real_path), progress).is_ok();
        if is_new
            && progress.written > 0
            && progress.whole().is_some()
            && !self.path.try_exists()?
            && is_kept()
        {
            beginning::put_back(progress.written, &real_path)?;
            beginning::forget(&real_path);
        }
        if earlier.is_none() {
            check_beginning(&self.path, progress)?;
        }
        if is_new && self.replace {
            ensure!(
                !self.run.is_inherited || fs::metadata(&self.path).map_or(true, |file| file.len() == 0),
                "this job came with a copy or a backup of a store, and the original may have written the file; \
                 if not, move it away"
            );
        }
        let replaces =
            is_new && self.replace && self.replaced.is_some_and(|it| Some(it) == Replaced::at(&self.path));
        if replaces {
            self.replace_file(progress)?;
            beginning::forget(&real_path);
        }
        let (elsewhere, mut options) =
            (self.noted_elsewhere(&self.run.job, earlier.as_ref())?, File::options());
        let file = options.read(true).write(true).create(progress.written == 0).open(&self.path)?;
        let (real_path, has_replace) = (self.path.canonicalize()?, self.replace);
        let mut output = Output { file, real_path, label: None, found: 0, witness: None, has_replace };
        let tail = output.checked_tail(progress)?;
        output.note_witness(progress.written - tail.len() as u64, &tail);
        if !is_new || replaces || output.file.metadata()?.len() == 0 {
            output.label =
                Some(Label::put(&output.real_path, self.run.clone(), earlier.as_ref(), elsewhere)?);
        } else {
            // It is compared with what is on the disk, and not with what a failed sync has left in the cache.
            output.file.sync_data()?;
            fadvise(&output.file, 0, None, Advice::DontNeed)?;
        }
        let noted = output.label.as_ref().map_or(Ok(elsewhere), Label::end)?;
        Ok(Output { found: noted.max(output.file.metadata()?.len()), ..output })
    }

    /// Whether the job has written more than this so far, if that can be seen.
    fn is_beyond(&self, progress: &Progress, job: &str) -> Option<bool> {
        let real_path = kahn_network::real_path(&self.path);
        let label = Label::of(&real_path).ok()?;
        if self.noted_elsewhere(job, label.as_ref().filter(|label| label.run.job == job)).ok()?
            > progress.written
        {
            return Some(true);
        }
        match label {
            Some(label) if label.run.job == job => Some(
                label.end().ok()?.max(real_path.metadata().map_or(0, |file| file.len())) > progress.written,
            ),
            Some(_) => Some(false),
            None if real_path.metadata().is_ok_and(|file| file.len() == progress.written) => Some(false),
            // Nothing is written before the label is there, if this machine would see one.
            None => (progress.has_only_compared() && real_path.with_file_name("").is_dir()).then_some(false),
        }
    }

    /// Keeps only what has proved equal. The file is not truncated, since a process that was thought dead may still be writing there.
    fn replace_file(&self, progress: &Progress) -> Result<()> {
        if progress.written == 0 {
            let removed = self.path.canonicalize().and_then(fs::remove_file);
            return Ok(removed
                .or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })?);
        }
        let (old, real_path) = (File::open(&self.path)?, self.path.canonicalize()?);
        beginning::copy(&old, progress.written, &real_path)?.persist(real_path)?;
        Ok(())
    }
}

impl Output {
    /// Compares a token with what is in its place, and writes it. In a file of its own it does so even if they are equal:
    /// after a sync has failed, the file shows bytes that no later sync would write.
    fn write(&mut self, run: &JobRun, offset: u64, token: &[u8]) -> Result<()> {
        let (length, end) = (self.length_from(offset)?, offset + token.len() as u64);
        let mut old = vec![0; (length.min(end) - offset) as usize];
        self.file.read_exact_at(&mut old, offset)?;
        if old == token && self.label.is_none() {
            self.note_witness(offset, token);
            return Ok(());
        }
        let is_other = |(old, new): (&u8, &u8)| old != new && !(self.label.is_some() && *old == 0);
        if let Some(index) = old.iter().zip(token).position(is_other) {
            bail!(self.other_contents(offset, index));
        }
        let label = match &mut self.label {
            Some(label) => label,
            none => none.insert(Label::put(&self.real_path, run.clone(), None, self.found)?),
        };
        label.note_end(end.max(self.found))?;
        if !label.is_in_place()? {
            return Err(self.displacement(run));
        }
        fence::check(&self.real_path, run)?;
        // The label and the fence of a file that has been moved are beside its new path.
        self.check_is_at(&self.real_path)?;
        self.file.write_all_at(token, offset)?;
        if let Some((expected, at)) = self.witness {
            let mut byte = [0];
            ensure!(self.file.read_at(&mut byte, at)? == 1 && byte == [expected], CUT);
        }
        self.note_witness(offset, token);
        Ok(())
    }

    /// For a byte of the token at this offset. The job may have moved past those before it, and cannot write them again.
    fn other_contents(&self, offset: u64, index: usize) -> String {
        let can_move = offset == 0
            || self.label.is_none() && beginning::keep(&self.file, offset, &self.real_path).is_ok();
        let remedy = match (can_move, self.label.is_some() || self.has_replace) {
            (true, false) if offset == 0 => "move it away, or set `replace = true`",
            (true, false) => "move it away, or mend the job with `replace = true`",
            (true, true) => "move it away",
            (_, false) => "copy it if you need it, and mend the job with `replace = true`",
            (_, true) if self.label.is_none() => {
                "`replace` deletes only the file that the submitter saw, so start the job again after `kahn rm`"
            }
            (_, true) => "put back what this job has written, or start the job again after `kahn rm`",
        };
        format!("from byte {} on it holds something else; {remedy}", offset + index as u64)
    }

    fn note_witness(&mut self, offset: u64, bytes: &[u8]) {
        let last = bytes.iter().rposition(|&byte| byte != 0);
        self.witness = last.map(|index| (bytes[index], offset + index as u64)).or(self.witness);
    }

    fn displacement(&self, run: &JobRun) -> anyhow::Error {
        match Label::of(&self.real_path) {
            Ok(Some(other)) if other.run.job != run.job => {
                anyhow::anyhow!("another job has taken it over; give each job a file of its own")
            }
            _ => anyhow::anyhow!("its label has been replaced or deleted").context(Temporary),
        }
    }

    /// Its length, if it has all the bytes before this offset.
    fn length_from(&self, offset: u64) -> Result<u64> {
        let metadata = self.file.metadata()?;
        ensure!(metadata.nlink() > 0 && metadata.len() >= offset, CUT);
        Ok(metadata.len())
    }

    fn check_is_at(&self, path: &Path) -> Result<()> {
        ensure!(
            identity_at(path)? == Some(identity(self.file.metadata()?)),
            "it has been renamed or swapped; put it back, or start the job again after `kahn rm`"
        );
        Ok(())
    }

    /// Its last bytes, if it still ends as this job has written it.
    fn checked_tail(&self, progress: &Progress) -> Result<Vec<u8>> {
        self.length_from(progress.written)?;
        let (Tail::Summed { length, checksum }
        | Tail::Compared { length, checksum }
        | Tail::Whole { length, checksum, .. }) = progress.tail
        else {
            return Ok(vec![]);
        };
        let mut tail = vec![0; length as usize];
        self.file.read_exact_at(&mut tail, progress.written - u64::from(length))?;
        ensure!(crc32fast::hash(&tail) == checksum, OTHER);
        Ok(tail)
    }
}

/// With no label of the job's own, nothing else shows that a file still begins as the job has found or written it.
fn check_beginning(path: &Path, progress: &Progress) -> Result<()> {
    let Tail::Whole { whole, is_compared, .. } = progress.tail else { return Ok(()) };
    ensure!(path.try_exists()?, if is_compared { BEGINNING_GONE } else { CUT });
    let mut file = BufReader::with_capacity(1 << 20, io::Read::take(File::open(path)?, progress.written));
    let mut hasher = Hasher::new();
    while let bytes @ [_, ..] = file.fill_buf()? {
        hasher.update(bytes);
        let length = bytes.len();
        file.consume(length);
    }
    ensure!(file.get_ref().limit() == 0, CUT);
    ensure!(hasher.finalize() == whole, OTHER);
    Ok(())
}

fn identity(metadata: fs::Metadata) -> (u64, u64) {
    (metadata.dev(), metadata.ino())
}

fn identity_at(path: &Path) -> io::Result<Option<(u64, u64)>> {
    match fs::metadata(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        named => named.map(identity).map(Some),
    }
}

fn unwritable(path: &Path) -> String {
    format!("{} cannot be written", path.display())
}

impl Kind for WriteFile {
    const NAME: &str = "write_file";
    type State = Progress;
    type Input = Option<Token>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(Self::IN);
        declare.sink(Size::LikeInputs { first: 0 });
        declare.writes_file = Some(self.path.clone());
        if !self.moved_from.is_empty() {
            declare.pinned.insert(MOVED_FROM.into(), serde_json::to_value(&self.moved_from)?);
        }
        if self.replace
            && let Some(replaced) = self.replaced.or_else(|| Replaced::at(&self.path))
        {
            declare.pinned.insert(Replaced::PARAMETER.into(), serde_json::to_value(replaced)?);
        }
        Ok(())
    }

    fn open(&mut self) -> Result<()> {
        self.run = Scope::current().run();
        Ok(())
    }

    fn start(&mut self, progress: &Progress, start: Start) -> Result<()> {
        if start == Start::Reference {
            return Ok(());
        }
        let is_special = fs::metadata(&self.path).is_ok_and(|metadata| !metadata.is_file());
        ensure!(!is_special, "{} is no regular file; give `path` the name of one", self.path.display());
        self.output = Some(self.open_output(progress).with_context(|| unwritable(&self.path))?);
        Ok(())
    }

    fn read(&self, progress: &Progress, reads: &mut Reads) -> Read<Option<Token>> {
        if progress.has_ended { reads.end() } else { reads.read_or_none(Self::IN) }
    }

    fn fire(&mut self, progress: &mut Progress, token: Option<Token>, writes: &mut Writes) -> Result<()> {
        let offset = progress.written;
        progress.has_ended = token.is_none();
        if let Some(token) = token.as_ref().filter(|token| !token.is_empty()) {
            let tail = &token[token.len().saturating_sub(TAIL_BYTES)..];
            let (length, checksum) = (tail.len() as u32, crc32fast::hash(tail));
            progress.tail = match progress.whole().map(Hasher::new_with_initial) {
                Some(mut hasher) => {
                    hasher.update(token);
                    Tail::Whole { length, checksum, is_compared: false, whole: hasher.finalize() }
                }
                None => Tail::Summed { length, checksum },
            };
            progress.written += token.len() as u64;
        }
        match (&mut self.output, token) {
            (Some(output), Some(token)) => output.write(&self.run, offset, &token),
            (Some(output), None) => output.length_from(offset).and_then(|length| {
                ensure!(length == offset, output.other_contents(offset, 0));
                output.check_is_at(&self.path)
            }),
            (None, token) => {
                token.into_iter().for_each(|token| writes.write(SAVED, token));
                Ok(())
            }
        }
        .with_context(|| unwritable(&self.path))?;
        if self.output.as_ref().is_some_and(|output| output.label.is_none()) {
            match &mut progress.tail {
                &mut Tail::Summed { length, checksum } => progress.tail = Tail::Compared { length, checksum },
                Tail::Whole { is_compared, .. } => *is_compared = true,
                _ => {}
            }
        }
        Ok(())
    }

    fn left_to_replay(&self, progress: &Progress) -> u64 {
        self.output.as_ref().map_or(0, |output| output.found.saturating_sub(progress.written))
    }

    fn has_gone_beyond(&self, progress: &Progress, job: &str) -> Option<bool> {
        let last = Scope::current().run();
        if last.job == job && !last.is_in_copy() && !self.is_beyond(progress, job)? {
            fence::put(&kahn_network::real_path(&self.path), &last).ok()?;
        }
        self.is_beyond(progress, job)
    }

    fn offset_in_file(&self, progress: &Progress) -> Option<u64> {
        Some(progress.written)
    }

    /// No checkpoint passes a token until this has returned.
    fn sync(&mut self, progress: &Progress) -> Result<()> {
        let Some(output) = &self.output else { return Ok(()) };
        output
            .checked_tail(progress)
            .and_then(|_| output.check_is_at(&self.path))
            .and_then(|()| Ok(output.file.sync_data()?))
            .with_context(|| unwritable(&self.path))
    }
}

#[cfg(test)]
mod tests {
    use kahn_process::engine::ScopeOwner;

    use super::*;

    #[test]
    fn a_run_that_is_cut_off_writes_nothing_after_a_mend_has_looked() -> Result<()> {
        // A run that only compares has no label yet.
        for found in ["", "la"] {
            let (directory, progress) = (tempfile::tempdir()?, Progress::default());
            let mut sink = WriteFile::new(directory.path().join("file"));
            fs::write(&sink.path, found)?;
            sink.open()?;
            let mut cut_off = sink.open_output(&progress)?;
            let mend = ScopeOwner::new(sink.run.clone());
            assert_eq!(mend.scope().enter(|| sink.has_gone_beyond(&progress, &sink.run.job)), Some(false));
            assert!(cut_off.write(&sink.run, 0, b"late").is_err());
            assert_eq!(fs::read_to_string(&sink.path)?, found);

            sink.run.number += 1;
            sink.open_output(&progress)?.write(&sink.run, 0, b"last")?;
            assert_eq!(fs::read(&sink.path)?, b"last");
        }
        Ok(())
    }

    #[test]
    fn a_mend_in_a_copy_of_the_store_does_not_keep_the_original_out() -> Result<()> {
        let (directory, progress) = (tempfile::tempdir()?, Progress::default());
        let mut sink = WriteFile::new(directory.path().join("file"));
        sink.open()?;
        let mut original = sink.open_output(&progress)?;
        let copy = ScopeOwner::new(JobRun { is_inherited: true, number: u64::MAX, ..sink.run.clone() });
        assert_eq!(copy.scope().enter(|| sink.has_gone_beyond(&progress, &sink.run.job)), Some(false));
        original.write(&sink.run, 0, b"more")
    }

    #[test]
    fn a_run_that_is_cut_off_writes_nothing_to_a_file_that_has_been_moved() -> Result<()> {
        let directory = tempfile::tempdir()?;
        let (sink, moved) = (WriteFile::new(directory.path().join("file")), directory.path().join("moved"));
        let mut cut_off = sink.open_output(&Progress::default())?;
        cut_off.write(&sink.run, 0, b"ab")?;
        fs::rename(&sink.path, &moved)?;
        assert!(cut_off.write(&sink.run, 2, b"late").is_err());
        assert_eq!(fs::read(moved)?, b"ab");
        Ok(())
    }

    #[test]
    fn a_write_that_was_noted_at_any_earlier_path_must_be_repeated() -> Result<()> {
        for paths in [&["a", "b"][..], &["a", "b", "c"], &["b", "a", "b"]] {
            let (directory, progress) = (tempfile::tempdir()?, Progress::default());
            let mut sink = WriteFile::new(directory.path().join(paths[0]));
            sink.open()?;
            sink.run.store = vec!["store".into(); 2];
            fs::write(&sink.path, "")?;
            for name in paths.iter().map(|name| directory.path().join(name)) {
                if name != sink.path {
                    fs::rename(&sink.path, &name)?;
                    sink.moved_from.push(std::mem::replace(&mut sink.path, name));
                }
                if sink.moved_from.len() + 1 < paths.len() {
                    let label = sink.open_output(&progress)?.label.expect("the file is empty");
                    label.note_end(if sink.path.ends_with("a") { 8 } else { label.end()? })?;
                }
            }
            assert_eq!(sink.is_beyond(&progress, &sink.run.job), Some(true));
            for _ in 0..2 {
                assert_eq!(sink.open_output(&progress)?.found, 8);
            }
        }
        Ok(())
    }

    #[test]
    fn a_compared_file_that_is_moved_away_has_a_remedy() -> Result<()> {
        let directory = tempfile::tempdir()?;
        let (path, sum) = (directory.path().join("file"), crc32fast::hash(b"ab"));
        let tail = Tail::Whole { length: 2, checksum: sum, is_compared: true, whole: sum };
        let (mut sink, progress) = (WriteFile::new(&path), Progress { written: 2, tail, has_ended: false });
        assert_eq!(sink.open_output(&progress).unwrap_err().to_string(), BEGINNING_GONE);

        fs::write(&path, "abXYZ")?;
        (sink.replace, sink.replaced) = (true, Replaced::at(&path));
        sink.open_output(&progress)?.write(&sink.run, 2, b"cd")?;
        assert_eq!(fs::read(&path)?, b"abcd");
        Ok(())
    }
}

//! The sink that writes a file.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;

use kahn_process::SAVED;
use kahn_process::prelude::*;

/// Writes its tokens to a file outside the store, back to back, and each once whatever crashes.
///
/// The file only grows, so it can be followed while the job runs.
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
pub struct WriteFile {
    /// The file. On a cluster it must be on a file system that every worker has.
    pub path: PathBuf,
    /// Whether a new job deletes a file that is there. If not, a file with other contents fails the job.
    #[serde(default)]
    pub replace: bool,
    /// There is none in a reference run.
    #[serde(skip)]
    file: Option<File>,
    /// How long the file was when this process started.
    #[serde(skip)]
    found: u64,
}

/// How far the file has been written.
#[derive(Default, Serialize, Deserialize)]
pub struct Progress {
    written: u64,
    /// It has written past all that it found, so whatever follows is from a later run of this job.
    owns_rest: bool,
    has_ended: bool,
}

impl WriteFile {
    /// The tokens to write.
    pub const IN: In = In::new(0, "in");

    /// It replaces nothing.
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self { path: path.into(), replace: false, file: None, found: 0 }
    }

    fn create(&self) -> io::Result<File> {
        // Not truncated, since a process that was thought dead may still be writing there.
        if self.replace {
            fs::remove_file(&self.path)
                .or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })?;
        }
        let file = File::options().read(true).write(true).create(true).truncate(false).open(&self.path)?;
        // A new file's name is durable only once its directory is.
        File::open(self.path.canonicalize()?.with_file_name(""))?.sync_all()?;
        Ok(file)
    }

    /// Writing at an offset makes a replay harmless: it puts the same bytes in the same place.
    fn write(&self, file: &File, offset: u64, token: &[u8], is_own: bool) -> Result<()> {
        let mut old = vec![0; self.found.saturating_sub(offset).min(token.len() as u64) as usize];
        file.read_exact_at(&mut old, offset)?;
        // A power cut can leave zeros where bytes had not been synced.
        if let Some(index) = old.iter().zip(token).position(|(old, new)| old != new && !(is_own && *old == 0))
        {
            bail!(self.other_contents(offset + index as u64));
        }
        Ok(file.write_all_at(token, offset)?)
    }

    fn other_contents(&self, offset: u64) -> String {
        format!("from byte {offset} on it holds something else; move it away, or set `replace = true`")
    }

    fn unwritable(&self) -> String {
        format!("{} cannot be written", self.path.display())
    }
}

impl Kind for WriteFile {
    const NAME: &str = "write_file";
    type State = Progress;
    type Input = Option<Token>;

    fn declare(&self, declare: &mut Declaration) -> Result<()> {
        declare.input(Self::IN);
        declare.sink(Size::LikeInputs { first: 0 });
        declare.writes_file = Some(self.path.clone());
        Ok(())
    }

    fn start(&mut self, progress: &Progress, start: Start) -> Result<()> {
        if start == Start::Reference {
            return Ok(());
        }
        let is_special = fs::metadata(&self.path).is_ok_and(|metadata| !metadata.is_file());
        ensure!(!is_special, "{} is no regular file; give `path` the name of one", self.path.display());
        let file = match progress.written {
            0 => self.create(),
            _ => File::options().read(true).write(true).open(&self.path),
        };
        let file = file.with_context(|| self.unwritable())?;
        (self.found, self.file) = (file.metadata()?.len(), Some(file));
        self.sync(progress)
    }

    fn read(&self, progress: &Progress, reads: &mut Reads) -> Read<Option<Token>> {
        if progress.has_ended { reads.end() } else { reads.read_or_none(Self::IN) }
    }

    fn fire(&mut self, progress: &mut Progress, token: Option<Token>, writes: &mut Writes) -> Result<()> {
        let (offset, was_own) = (progress.written, progress.owns_rest);
        progress.written += token.as_ref().map_or(0, |token| token.len() as u64);
        progress.owns_rest |= progress.written >= self.found;
        progress.has_ended = token.is_none();
        match (&self.file, token) {
            (Some(file), Some(token)) => self.write(file, offset, &token, was_own),
            // A job that is stopped while it replays can end before the place that it had reached.
            (Some(file), None) if progress.owns_rest => Ok(file.set_len(offset)?),
            (Some(_), None) => Err(anyhow::anyhow!(self.other_contents(offset))),
            (None, token) => {
                token.into_iter().for_each(|token| writes.write(SAVED, token));
                Ok(())
            }
        }
        .with_context(|| self.unwritable())
    }

    /// No checkpoint passes a token until this has returned.
    fn sync(&mut self, progress: &Progress) -> Result<()> {
        let Some(file) = &self.file else { return Ok(()) };
        let metadata = file.metadata()?;
        ensure!(
            metadata.nlink() > 0 && metadata.len() >= progress.written,
            "{} has been deleted or cut short; put it back, or start the job again after `kahn rm`",
            self.path.display()
        );
        file.sync_data().with_context(|| self.unwritable())
    }
}

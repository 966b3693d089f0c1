//! The directory to which freed output is added. It may hold the only copy, so no file in it is ever shortened.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use kahn_network::ProcessId;
use kahn_protocol::ledger::{Job, SinkPosition};
use serde::{Deserialize, Serialize};

use crate::destination::{LABEL, lock, refusal};
use crate::{Damage, Durability, Selection, Status};

#[derive(Default, Serialize, Deserialize)]
struct Label {
    job: String,
    /// By sink: the offset of its file's first byte.
    first_bytes: BTreeMap<String, u64>,
    /// By sink: where its file ended when it was last synced. Nothing beyond has been freed.
    #[serde(default)]
    synced: BTreeMap<String, SinkPosition>,
    /// The job's status then, which says what its bytes don't: its changes of settings, and which sinks had ended.
    #[serde(default)]
    status: serde_json::Value,
}

pub(crate) struct Archive {
    directory: PathBuf,
    label: Label,
    files: BTreeMap<ProcessId, SinkFile>,
    open: Option<(ProcessId, File)>,
    _lock: File,
}

struct SinkFile {
    name: String,
    path: PathBuf,
    /// The sink's offsets at which it starts, at which it ended when it was opened, and that comes next.
    first: u64,
    end: u64,
    next: u64,
    /// The checksum of the sink up to `next`, if the label has one to go on from. Without it, what the file holds
    /// is compared with the store.
    position: Option<SinkPosition>,
    /// The same, as the store has it for the end of what it can give.
    saved: Option<SinkPosition>,
}

impl Archive {
    /// Claims the directory for the job, and moves the selection past what the files are known to hold.
    pub fn open(directory: &Path, job: &Job, selection: &mut Selection) -> Result<Self> {
        fs::create_dir_all(directory).map_err(|error| refusal(directory, error))?;
        let (_lock, label) = (lock(directory, File::try_lock)?, Label::default());
        let mut archive =
            Self { directory: directory.into(), label, files: BTreeMap::new(), open: None, _lock };
        archive.claim(job, selection).map_err(|why| refusal(directory, why))?;
        selection.starts.extend(archive.files.iter().map(|(&sink, file)| (sink, file.next)));
        Ok(archive)
    }

    fn claim(&mut self, job: &Job, selection: &Selection) -> Result<()> {
        let (path, folder) = (self.directory.join(LABEL), &job.submission.folder);
        self.label = match path.try_exists()? {
            true => serde_json::from_slice(&fs::read(&path)?).context(LABEL)?,
            false => Label { job: folder.clone(), ..Label::default() },
        };
        ensure!(self.label.job == *folder, "it holds the output of another job; use another directory");
        for &sink in &selection.sinks {
            let (name, saved, start) =
                (&job.sinks[&sink].name, job.sinks[&sink].position, selection.start(sink));
            let path = self.directory.join(format!("{name}.bin"));
            let length = if path.try_exists()? { path.metadata()?.len() } else { 0 };
            ensure!(
                length == 0 || self.label.first_bytes.contains_key(name),
                "it has a {name}.bin already; use another directory"
            );
            // An earlier try may have met more damage at its very start.
            if length == 0 && selection.bytes.start > 0 {
                self.label.first_bytes.remove(name);
                self.label.synced.remove(name);
            }
            let first = *self.label.first_bytes.entry(name.clone()).or_insert(start);
            let (end, synced) = (first + length, self.label.synced.get(name).copied());
            ensure!(
                end <= saved.bytes,
                "its {name}.bin goes on to byte {end}, but the store has saved only {}, as after a restore; \
                 try again once the job has caught up, or use another directory",
                saved.bytes
            );
            ensure!(
                first <= start && start.max(synced.map_or(0, |synced| synced.bytes)) <= end,
                "its {name}.bin does not reach the output that is left; use another directory"
            );
            let position = synced.filter(|synced| synced.bytes >= start);
            let next = position.map_or(start, |position| position.bytes);
            self.files.insert(
                sink,
                SinkFile { name: name.clone(), path, first, end, next, position, saved: Some(saved) },
            );
        }
        self.write_label()?;
        self.files.values().try_for_each(|file| file.open().map(drop))
    }

    fn write_label(&self) -> Result<()> {
        let mut staged = tempfile::NamedTempFile::new_in(&self.directory)?;
        staged.write_all(&serde_json::to_vec_pretty(&self.label)?)?;
        staged.as_file().sync_all()?;
        staged.persist(self.directory.join(LABEL))?;
        Durability::Synced.ensure_directory(&self.directory)
    }

    /// The checksums that the store's output must go on from, before anything is added.
    pub fn held(&self) -> BTreeMap<ProcessId, SinkPosition> {
        self.files.iter().filter_map(|(&sink, file)| Some((sink, file.position?))).collect()
    }

    pub fn differs(&self, sink: ProcessId) -> anyhow::Error {
        self.files[&sink].differs()
    }

    /// Takes a sink's next bytes. They go over any that an interrupted export left unsynced, even equal ones: after a
    /// sync has failed, the file shows bytes that no later sync would write.
    pub fn add(&mut self, sink: ProcessId, bytes: &[u8]) -> Result<()> {
        let file = self.files.get_mut(&sink).context("the sink has no file")?;
        let handle = match self.open.take_if(|(last, _)| *last == sink) {
            Some((_, handle)) => handle,
            None => file.open()?,
        };
        let handle = &self.open.insert((sink, handle)).1;
        if let Some(position) = &mut file.position {
            position.advance(bytes);
        } else {
            let mut held = vec![0; file.end.saturating_sub(file.next).min(bytes.len() as u64) as usize];
            handle.read_exact_at(&mut held, file.next - file.first)?;
            ensure!(bytes.starts_with(&held), file.differs());
        }
        handle
            .write_all_at(bytes, file.next - file.first)
            .with_context(|| file.path.display().to_string())?;
        file.next += bytes.len() as u64;
        Ok(())
    }

    /// Returns once all is durable, with the number of bytes that the files have gained, and the offsets below which
    /// they are known to hold the sinks' output.
    pub fn finish(&mut self, damage: &Damage, status: &Status) -> Result<(u64, BTreeMap<ProcessId, u64>)> {
        for (sink, loss) in &damage.sinks {
            self.files.get_mut(sink).context("the sink has no file")?.saved = loss.before;
        }
        let is_other =
            |file: &&SinkFile| file.position.zip(file.saved).is_some_and(|(own, saved)| own != saved);
        if let Some(file) = self.files.values().find(is_other) {
            return Err(file.differs());
        }
        Durability::Synced.ensure(&Vec::from_iter(self.files.values().map(|file| file.path.clone())))?;
        self.label
            .synced
            .extend(self.files.values().filter_map(|file| Some((file.name.clone(), file.saved?))));
        self.label.status = serde_json::to_value(status)?;
        self.write_label()?;
        let checked = self.files.iter().filter(|(_, file)| file.position.is_none() || file.saved.is_some());
        let gained = self.files.values().map(|file| file.next.saturating_sub(file.end)).sum();
        Ok((gained, checked.map(|(&sink, file)| (sink, file.next)).collect()))
    }
}

impl SinkFile {
    fn open(&self) -> Result<File> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(&self.path);
        file.with_context(|| self.path.display().to_string())
    }

    fn differs(&self) -> anyhow::Error {
        refusal(
            &self.path,
            "it holds other output than the store has, as after a restore; use another directory",
        )
    }
}

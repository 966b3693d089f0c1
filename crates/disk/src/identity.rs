//! Which cluster a directory belongs to, and which of its disks it is.

use std::fs::{self, DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};

const FORMAT: &str = "kahn disk 1";
const LABEL: &str = "disk";
const STAGED_LABEL: &str = "disk.new";

/// Locks a directory, labels it if it is new, and returns it with its id.
pub fn claim(path: &Path, cluster: &str) -> Result<(File, u64)> {
    let path = &std::path::absolute(path)?;
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    let directory = File::open(path)?;
    directory.try_lock().context("another worker is using it")?;
    let (label, prefix) = (path.join(LABEL), format!("{FORMAT} of cluster {cluster} with id "));
    if !label.try_exists()? {
        let is_harmless =
            |entry: fs::DirEntry| entry.file_name() == "lost+found" || entry.file_name() == STAGED_LABEL;
        ensure!(path.read_dir()?.flatten().all(is_harmless), "it is neither empty nor a worker's disk");
        let id = getrandom::u64().map_err(|error| anyhow!("no random numbers: {error}"))?;
        let mut staged = File::create(path.join(STAGED_LABEL))?;
        staged.write_all(format!("{prefix}{id}\n").as_bytes())?;
        staged.sync_all()?;
        fs::rename(path.join(STAGED_LABEL), &label)?;
        path.ancestors().flat_map(File::open).take(2).try_for_each(|directory| directory.sync_all())?;
    }
    let id = fs::read_to_string(&label)?.strip_prefix(&prefix).and_then(|id| id.trim_end().parse().ok());
    Ok((directory, id.context("it is a disk of another cluster, or of a newer kahn")?))
}

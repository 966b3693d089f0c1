//! Which cluster a directory belongs to, and which of its disks it is.

use std::fs::{self, DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::sync::Mutex;

use anyhow::{Context, Result, anyhow, ensure};

const FORMAT: &str = "kahn disk 1";
const LABEL: &str = "disk";
const STAGED_LABEL: &str = "disk.new";
/// The names of the store that it serves, one to a line. A copy of a store has the same cluster, but none of these.
const STORE: &str = "store";
/// What its worker needs in order to listen while that store is out of reach.
const MAP: &str = "map";

/// Locks a directory, labels it if it is new, and returns it with its id.
pub fn claim(path: &Path, cluster: &str) -> Result<(File, u64)> {
    let path = &std::path::absolute(path)?;
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    let directory = File::open(path)?;
    directory.try_lock().context("another worker is using it")?;
    let (label, prefix) = (path.join(LABEL), label_start(cluster));
    if !label.try_exists()? {
        let is_left_over = [STAGED_LABEL, STORE].iter().all(|name| is_note_or_absent(&path.join(name)))
            && !path.join(MAP).try_exists()?;
        ensure!(is_unused(path)? && is_left_over, "it is neither empty nor a worker's disk");
        let id = getrandom::u64().map_err(|error| anyhow!("no random numbers: {error}"))?;
        write(path, LABEL, format!("{prefix}{id}\n").as_bytes())?;
    }
    let id = fs::read_to_string(&label)?.strip_prefix(&prefix).and_then(|id| id.trim_end().parse().ok());
    Ok((directory, id.context("it is a disk of another cluster, or of a newer kahn")?))
}

fn write(path: &Path, name: &str, bytes: &[u8]) -> Result<()> {
    let mut staged = File::create(path.join(STAGED_LABEL))?;
    staged.write_all(bytes)?;
    staged.sync_all()?;
    fs::rename(path.join(STAGED_LABEL), path.join(name))?;
    Ok(path.ancestors().flat_map(File::open).take(2).try_for_each(|directory| directory.sync_all())?)
}

/// Refuses a disk that holds data, unless the store whose names it has noted `is_own`. The first is a location.
/// An earlier release noted none, and such a disk is not for a store that `is_copy`.
pub fn check_store(path: &Path, is_copy: bool, is_own: impl Fn(&[String]) -> bool) -> Result<()> {
    let file = path.join(STORE);
    if !file.try_exists()? {
        ensure!(
            !is_copy || !path.join(LABEL).try_exists()? || is_unused(path)?,
            "this store is a copy, and the disk may be the original's; if this store has taken that one's place, run \
             `kahn init --restored --take-over`"
        );
        return Ok(());
    }
    if is_unused(path)? {
        return Ok(());
    }
    let known = Vec::from_iter(fs::read_to_string(&file)?.lines().map(str::to_owned));
    let location = known.first().map_or("", String::as_str);
    ensure!(
        is_own(&known),
        "it is a disk of another cluster, whose store is {location}; if this store has taken that one's place, delete {}",
        file.display()
    );
    Ok(())
}

/// Notes the names of the store that this process's disk serves.
pub fn note_store(path: &Path, names: &[String]) -> Result<()> {
    note(path, STORE, names.join("\n").as_bytes())
}

/// Notes what this process's disk is to listen by, should its next worker find the store out of reach.
pub fn note_map(path: &Path, bytes: &[u8]) -> Result<()> {
    note(path, MAP, bytes)
}

/// What [`note_map`] has noted.
pub fn noted_map(path: &Path) -> Option<Vec<u8>> {
    fs::read(path.join(MAP)).ok()
}

fn note(path: &Path, name: &str, bytes: &[u8]) -> Result<()> {
    // They are staged under one name.
    static TURN: Mutex<()> = Mutex::new(());
    let _turn = TURN.lock().expect("no holder panics");
    if fs::read(path.join(name)).is_ok_and(|known| known == bytes) {
        return Ok(());
    }
    write(&std::path::absolute(path)?, name, bytes)
}

/// Takes the label off this process's disk if it holds nothing, so that any cluster may use it.
pub fn release_if_unused(path: &Path) -> Result<()> {
    if is_unused(path)? {
        _ = fs::remove_file(path.join(MAP));
        fs::remove_file(path.join(LABEL))?;
    }
    Ok(())
}

/// Deletes a directory, but only if it is a disk of this cluster.
pub fn remove(path: &Path, cluster: &str) -> Result<()> {
    let label = fs::read_to_string(path.join(LABEL))?;
    ensure!(label.starts_with(&label_start(cluster)), "it is a disk of another cluster");
    Ok(fs::remove_dir_all(path)?)
}

fn label_start(cluster: &str) -> String {
    format!("{FORMAT} of cluster {cluster} with id ")
}

fn is_unused(path: &Path) -> Result<bool> {
    let entries = path.read_dir()?.collect::<Result<Vec<_>, _>>()?;
    Ok(entries.iter().all(|entry| {
        ["lost+found", STAGED_LABEL, LABEL, STORE, MAP].iter().any(|name| entry.file_name() == *name)
    }))
}

/// Whether a file is gone, empty or has what a worker writes. With no label beside it, its name proves nothing.
fn is_note_or_absent(file: &Path) -> bool {
    const LONGEST: u64 = 64 << 10;
    let Ok(found) = file.symlink_metadata() else { return true };
    let is_note = |text: String| {
        let names = Vec::from_iter(text.split('\n'));
        let [location, .., last] = names[..] else { return text.is_empty() };
        let is_location = location.starts_with('/') || location.starts_with("s3://");
        let is_name =
            last == location || ["inode ", "http", "copy at "].iter().any(|it| last.starts_with(it));
        text.starts_with(FORMAT) || is_location && is_name
    };
    found.is_file() && found.len() <= LONGEST && fs::read_to_string(file).is_ok_and(is_note)
}

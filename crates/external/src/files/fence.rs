//! The fence beside a written file, with which a mend keeps a job's runs so far from adding to it.
//!
//! A run notes a write in its label, and then looks for a fence. A mend puts the fence, and then reads the label. So one
//! of them sees the other, even if the run had no label yet.
//!
//! A fence is text: the job's folder, a space, and the last run that is kept out.
//!
//! The design is explained in `journal/decisions/output-outside-is-recorded.md`.

use std::fs::{self, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use kahn_process::Temporary;
use kahn_process::engine::JobRun;
use kahn_process::prelude::*;

use super::label::path_beside;

fn path_of(written: &Path) -> PathBuf {
    path_beside(written, "-fence")
}

/// Keeps out this run, and those before it.
pub fn put(written: &Path, last: &JobRun) -> io::Result<()> {
    let mut draft = tempfile::NamedTempFile::new_in(written.with_file_name(""))?;
    // Workers may be another user's.
    draft.as_file().set_permissions(Permissions::from_mode(0o644))?;
    write!(draft, "{} {}", last.job, last.number)?;
    draft.persist(path_of(written))?;
    Ok(())
}

/// Has the job begin another run, if this one is kept out.
pub fn check(written: &Path, run: &JobRun) -> Result<()> {
    let path = path_of(written);
    let text = match fs::read_to_string(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        text => text?,
    };
    match text.rsplit_once(' ') {
        Some((job, last)) if job == run.job && run.number <= last.parse()? => {
            let cause = "a mend has ended this run; if the store has been put back from a backup, delete";
            Err(anyhow::anyhow!("{cause} {}", path.display()).context(Temporary))
        }
        _ => Ok(()),
    }
}

//! Closing a directory store to other users. One that was copied has the modes that its copier gave it.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use crate::descriptor;
use crate::error::{At, optional};
use crate::site::{LOG, MARKS, NAMED_LOGS, OBJECTS};

/// Whose access is a reason to close the store, as the bits of a mode.
#[derive(Clone, Copy)]
pub enum Outsiders {
    All = 0o077,
    /// Its owner may have chosen to share it with a group.
    BeyondItsGroup = 0o007,
}

/// The directory itself may have other uses, and stays as it is. It blocks.
pub fn close(root: &Path, outsiders: Outsiders) {
    let mode = |name| fs::metadata(root.join(name)).map_or(0, |found| found.permissions().mode());
    // kahn leaves neither of these open, while a folder of logs may be somebody's own.
    if (mode(descriptor::NAME) | mode(OBJECTS)) & outsiders as u32 == 0 {
        return;
    }
    for name in [LOG, NAMED_LOGS, MARKS, OBJECTS, descriptor::NAME] {
        let path = root.join(name);
        let closed = fs::metadata(&path).and_then(|found| {
            fs::set_permissions(
                &path,
                Permissions::from_mode(found.permissions().mode() & !(Outsiders::All as u32)),
            )
        });
        if let Err(error) = optional(closed.at(&path)) {
            return tracing::warn!(
                "other users may read the store, and it cannot be closed to them: {error}"
            );
        }
    }
}

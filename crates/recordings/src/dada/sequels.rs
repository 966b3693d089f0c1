//! The files that follow one, as their names tell.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::Result;

use crate::Selection;

const OFFSET_DIGITS: usize = 16;
const NUMBER_DIGITS: usize = 6;

/// Recorders name each file after its OBS_OFFSET. This finds those whose names differ from `path` only by a later
/// offset, and perhaps by a file number after it, in order. A job keeps to those that it began with.
pub(super) fn later_files(
    path: &Path,
    observation_offset: u64,
    selection: &Selection,
) -> Result<Vec<PathBuf>> {
    let name = path.file_name().and_then(|name| name.to_str());
    let digits = format!("{observation_offset:0OFFSET_DIGITS$}");
    let Some((before, after)) = name.and_then(|name| name.rsplit_once(&digits)) else {
        return Ok(Vec::new());
    };
    let mut family = Vec::new();
    for entry in path.with_file_name(".").read_dir()? {
        let name = entry?.file_name();
        let parts = name.to_str().and_then(|name| leading_number(name.strip_prefix(before)?, digits.len()));
        if let Some((offset, rest)) = parts.filter(|(_, rest)| without_number(rest) == without_number(after))
        {
            family.push((offset, rest == after, path.with_file_name(&name)));
        }
    }
    let pinned = Vec::from_iter(selection.pinned_sequels.iter().map(|name| path.with_file_name(name)));
    let paths = BTreeSet::from_iter(family.iter().map(|(.., path)| path));
    // Otherwise they have been renamed with the first, or the job knows only how many there are.
    if !pinned.is_empty() && pinned.iter().all(|path| paths.contains(path)) {
        return Ok(pinned);
    }
    family.sort();
    // If two files have one offset, their numbers tell streams apart, and do not count files.
    let counts_files = family.windows(2).all(|pair| pair[0].0 != pair[1].0);
    family.retain(|&(offset, ..)| offset > observation_offset);
    let pinned_sequels = selection.pinned_files.checked_sub(1);
    // A job of an earlier release has pinned only those with its own number.
    let with_own_number = family.iter().filter(|&&(_, has_own_number, _)| has_own_number).count();
    if !counts_files || pinned_sequels.is_some_and(|pinned| pinned <= with_own_number) {
        family.retain(|&(_, has_own_number, _)| has_own_number);
    }
    family.truncate(pinned_sequels.unwrap_or(usize::MAX));
    Ok(family.into_iter().map(|(.., path)| path).collect())
}

fn leading_number(text: &str, digits: usize) -> Option<(u64, &str)> {
    let (number, rest) = text.split_at_checked(digits)?;
    Some((number.parse().ok()?, rest))
}

fn without_number(ending: &str) -> &str {
    ending.strip_prefix('.').and_then(|it| leading_number(it, NUMBER_DIGITS)).map_or(ending, |(_, rest)| rest)
}

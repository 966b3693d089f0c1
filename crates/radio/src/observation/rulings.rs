//! The command line's word on recordings whose timestamps contradict each other.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use kahn_process::prelude::*;
use kahn_recordings::Recording;
use kahn_recordings::vdif::{Refusal, Ruling};

use super::inputs::Input;

/// Options that give a recording its `leave_out` and `reordered`, wherever it is named.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Rulings {
    /// Don't play the frames that start in these bytes of a VDIF file, such as a.vdif:8032-16064,80320-88352; repeatable
    #[arg(long, value_name = "FILE:RANGES")]
    pub leave_out: Vec<String>,
    /// Believe the times of this VDIF file's frames that are out of order, even where others are missing; repeatable
    #[arg(long, value_name = "FILE")]
    pub reordered: Vec<PathBuf>,
}

impl Rulings {
    pub(super) fn apply(&self, inputs: &mut [Input]) -> Result<()> {
        for given in &self.leave_out {
            let (path, ranges) = parse(given).with_context(|| {
                format!("--leave-out is like a.vdif:8032-16064,80320-88352, not {given:?}")
            })?;
            playing(inputs, path)?.into_iter().for_each(|recording| recording.leave_out.extend(&ranges));
        }
        for path in &self.reordered {
            playing(inputs, path)?.into_iter().for_each(|recording| recording.reordered = true);
        }
        Ok(())
    }
}

fn parse(given: &str) -> Option<(&Path, Vec<[u64; 2]>)> {
    let range = |text: &str| {
        let (start, end) = text.split_once('-')?;
        Some([start.trim().parse().ok()?, end.trim().parse().ok()?])
    };
    let (path, ranges) = given.rsplit_once(':')?;
    Some((Path::new(path), ranges.split(',').map(range).collect::<Option<_>>()?))
}

fn playing<'a>(inputs: &'a mut [Input], path: &Path) -> Result<Vec<&'a mut Recording>> {
    let file = path.canonicalize().with_context(|| format!("cannot open {}", path.display()))?;
    let recordings = inputs.iter_mut().filter_map(Input::recording_mut);
    let found = Vec::from_iter(recordings.filter(|it| it.path.canonicalize().is_ok_and(|own| own == file)));
    ensure!(!found.is_empty(), "{} is none of the observation's recordings", path.display());
    Ok(found)
}

/// Refuses all the files whose frames cannot be placed at once, with each remedy as options too.
pub(super) fn check<'a>(recordings: impl Iterator<Item = &'a Recording>) -> Result<()> {
    let mut refusals = BTreeMap::new();
    for recording in recordings {
        let (Err(error), path) = (recording.open_player(), &recording.path) else { continue };
        let message = error
            .downcast::<Refusal>()?
            .describe(|ruling| format!(", or give `observe` `{}`", options(path, ruling)));
        refusals.insert(path, format!("cannot read {}: {message}", path.display()));
    }
    ensure!(refusals.is_empty(), "{}", Vec::from_iter(refusals.into_values()).join("\n"));
    Ok(())
}

/// As a shell takes them.
fn options(path: &Path, ruling: &Ruling) -> String {
    let path = path.display().to_string().replace('\'', r"'\''");
    let ranges = Vec::from_iter(ruling.leave_out.iter().map(|[start, end]| format!("{start}-{end}")));
    let leave_out = (!ranges.is_empty()).then(|| format!("--leave-out '{path}:{}'", ranges.join(",")));
    let reordered = ruling.reordered.then(|| format!("--reordered '{path}'"));
    Vec::from_iter(leave_out.into_iter().chain(reordered)).join(" ")
}

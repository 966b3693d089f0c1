//! Which file of an `--input` folder is played for which input.
//!
//! `kahn dump` and recorders know only stations, so their files go by the station in their headers, if the array file
//! has stations. What an observation has written goes by its name, which has the input's place in the list.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use kahn_process::prelude::*;
use kahn_recordings::vdif::station_name;
use kahn_recordings::{Maker, Reader, Recording, Selection};

use super::RecordingFormat;
use super::inputs::Input;

/// A folder of recordings.
pub struct Folder<'a> {
    given: &'a Path,
    /// `antenna_0`, `antenna_1` and so on, up to the first that is missing.
    by_place: Vec<PathBuf>,
    all: Vec<PathBuf>,
}

impl<'a> Folder<'a> {
    pub fn open(given: &'a Path) -> Result<Self> {
        let directory = given.canonicalize().with_context(|| format!("cannot open {}", given.display()))?;
        let path_of = |antenna| {
            let paths =
                [RecordingFormat::Vdif, RecordingFormat::Dada].map(|format| format.path(&directory, antenna));
            paths.into_iter().find(|path| path.exists())
        };
        let mut all = directory.read_dir()?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
        all.retain(|path| {
            path.extension()
                .is_some_and(|end| end.eq_ignore_ascii_case("vdif") || end.eq_ignore_ascii_case("dada"))
        });
        Ok(Self { given, by_place: (0..).map_while(path_of).collect(), all })
    }

    /// The recordings in the order of their names' numbers.
    pub fn by_place(&self) -> Result<&[PathBuf]> {
        ensure!(
            !self.by_place.is_empty(),
            "{} has no antenna_0.vdif or antenna_0.dada",
            self.given.display()
        );
        if let Some(path) = self.all.iter().find(|path| !self.by_place.contains(path)) {
            bail!(
                "{} would not be played: number the recordings from antenna_0, once each and with none left out",
                path.display()
            );
        }
        Ok(&self.by_place)
    }

    /// What takes the place of these inputs: a file for each, or for each antenna with both polarisations in it.
    pub fn inputs(&self, inputs: &[Input], polarisations: usize) -> Result<Vec<Input>> {
        let antennas = inputs.len() / polarisations;
        let has_both_in_one =
            polarisations > 1 && self.by_place.len() == antennas && self.all.len() == antennas;
        let by_station = if has_both_in_one { None } else { self.by_station(inputs)? };
        let paths = by_station.as_deref().map_or_else(|| self.by_place(), Ok)?;
        let found = paths.len();
        ensure!(
            found == inputs.len() || found == antennas,
            "--input has {found} recordings, for {antennas} antennas"
        );
        let streams = inputs.len() / found;
        let input = |number: usize| {
            Input::Recording(Box::new(Recording::new(&paths[number / streams])))
                .of_polarisation(number % streams)
        };
        (0..inputs.len()).map(input).collect()
    }

    /// Each input's file, unless the files' stations tell nothing of these inputs.
    fn by_station(&self, inputs: &[Input]) -> Result<Option<Vec<PathBuf>>> {
        let station_of = |(number, input): (usize, &Input)| match input {
            Input::Live(sending) => sending.station(number).with_context(|| format!("antenna {number}")),
            _ => Ok(None),
        };
        let stations = inputs.iter().enumerate().map(station_of).collect::<Result<Vec<_>>>()?;
        if stations.iter().all(Option::is_none) {
            return Ok(None);
        }
        let mut files = BTreeMap::<_, Vec<_>>::new();
        for path in &self.all {
            files.entry(station_in(path)).or_default().push(path);
        }
        // A recorder that has not been told its station writes the same one in all files.
        let is_unset = files.len() == 1 && self.all.len() > 1;
        files.retain(|station, _| station.is_some() && stations.contains(station));
        if is_unset || files.is_empty() {
            return Ok(None);
        }
        let shown = self.given.display();
        let path = |(number, &station): (usize, &Option<u16>)| {
            let Some(name) = station.map(station_name) else {
                let is_free = |path: &&PathBuf| !files.values().any(|taken| taken.contains(path));
                let path = self.by_place.get(number).filter(is_free).cloned();
                return path.with_context(|| {
                    format!("{shown} has no recording of antenna {number}, which has no station")
                });
            };
            match files.get(&station).map_or(&[][..], Vec::as_slice) {
                [] => bail!(
                    "{shown} has no recording of station {name}, which is antenna {number} of the array file"
                ),
                [path] => Ok(PathBuf::clone(path)),
                [one, other, ..] => {
                    bail!("{} and {} are both of station {name}", one.display(), other.display())
                }
            }
        };
        stations.iter().enumerate().map(path).collect::<Result<_>>().map(Some)
    }
}

/// An observation writes an input's place there, or nothing.
fn station_in(path: &Path) -> Option<u16> {
    let reader = Reader::open(path, &Selection::default()).ok()?;
    reader.description().station.filter(|_| reader.description().maker == Some(Maker::Unnamed))
}

//! An array file's `gains`: a calfits file, as pyuvdata's `UVCal` has it.

use std::fs::File;
use std::path::{Path, PathBuf};

use kahn_process::prelude::*;
use num_complex::Complex32;

use super::antennas::{Antenna, describe};
use super::fits::Unit;
use super::geodesy::Place;
use super::{Instrument, Labels};
use crate::given::{GivenGains, PackedGains};

/// Outside these amplitudes, an input's samples would be all rounding or all saturation.
const AMPLITUDES: std::ops::RangeInclusive<f32> = 1.0 / 64.0..=16.0;
/// In metres along each axis. No two antennas are nearer.
const SAME_PLACE: f64 = 0.1;
/// In nanoseconds.
const SAME_DELAY: f64 = 1e-3;
/// The codes of X and Y.
const JONES: [f64; 2] = [-5.0, -6.0];

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a table such as { path = \"scan.calfits\", hold = false }")]
pub struct GainFile {
    path: PathBuf,
    #[serde(default)]
    hold: bool,
}

impl GainFile {
    /// The gains of the file's latest time, for the inputs and channels of an instrument with these antennas.
    pub fn read(
        &self,
        directory: &Path,
        instrument: &Instrument,
        antennas: &[Antenna],
    ) -> Result<GivenGains> {
        let gains = read(&directory.join(&self.path), instrument, antennas);
        Ok(GivenGains {
            gains: PackedGains(gains.with_context(|| format!("the gains in {}", self.path.display()))?),
            hold: self.hold || instrument.field.catalogue().sources.is_empty(),
        })
    }
}

/// The same for a night that has begun, whose array file may be gone.
pub(super) fn read_later(path: &Path, instrument: &Instrument) -> Result<Vec<Complex32>> {
    let Labels { names, numbers, .. } = &instrument.labels;
    let antenna = |place: usize| Antenna {
        // One that is not the place in the list was stated.
        number: numbers.get(place).copied().filter(|&number| number as usize != place),
        name: names.get(place).cloned(),
        ..Antenna::default()
    };
    let antennas = Vec::from_iter((0..instrument.layout.antennas()).map(antenna));
    read(path, instrument, &antennas).with_context(|| format!("the gains in {}", path.display()))
}

/// A name as the products spell it.
fn in_ascii(name: &str) -> String {
    let spell = |letter: char| match u32::from(letter) {
        ..0x80 => letter.to_string(),
        code @ ..0x100 => format!("\\x{code:02x}"),
        code @ ..0x1_0000 => format!("\\u{code:04x}"),
        code => format!("\\U{code:08x}"),
    };
    name.chars().map(spell).collect()
}

/// Refuses gains that were solved with other cables' delays taken out. Only kahn's own files tell those.
fn check_delays(
    table: &Unit,
    instrument: &Instrument,
    listed: &[Antenna],
    gains: &[Complex32],
) -> Result<()> {
    let (count, channels) = (instrument.band.polarisations, instrument.band.channels);
    let Ok(delays) = table.doubles::<2>("DELAYNS") else { return Ok(()) };
    let indices = table.doubles("ANTINDEX")?;
    for (input, gains) in gains.chunks(channels).enumerate() {
        let number = listed[input / count].number.unwrap_or((input / count) as u32);
        let Some(row) = indices.iter().position(|&it| it == [f64::from(number)]) else { continue };
        let (then, now) =
            (delays[row][input % count], instrument.labels.delays.get(input).unwrap_or(&0.0) * 1e9);
        ensure!(
            (then - now).abs() < SAME_DELAY || gains.iter().all(|&gain| gain == Complex32::ZERO),
            "they were solved with a `delay_ns` of {then:.3} for {}, which now has {now:.3}; put that back, or solve them again",
            describe(listed, input / count)
        );
    }
    Ok(())
}

/// The antennas' rows in a file's `table`, by their numbers.
///
/// A number that nobody stated is only a place in a list, which a deleted line changes. So it needs the row's name or
/// position to bear it out, and a stated one is refused if those point to another row.
fn rows(table: &Unit, instrument: &Instrument, antennas: &[Antenna]) -> Result<Vec<Option<u64>>> {
    let site = instrument.site.context("the array has no site")?;
    let site = Place { latitude: site.latitude, longitude: site.longitude, height: site.height };
    let (indices, names) = (table.doubles("ANTINDEX")?, table.texts("ANTNAME")?);
    let positions = Vec::from_iter(table.doubles("ANTXYZ")?.into_iter().map(|offset| site.turned(offset)));
    let (numbers, own_positions) = (table.doubles("ANTARR")?, instrument.layout.positions());
    let row = |index: usize| {
        let (antenna, position) = (&antennas[index], own_positions[index]);
        let number = antenna.number.unwrap_or(index as u32);
        let Some(row) = numbers.iter().position(|&[it]| it == f64::from(number)) else { return Ok(None) };
        let is_same = |&entry: &usize| {
            antenna.name.as_deref().is_some_and(|name| name == names[entry] || in_ascii(name) == names[entry])
                || positions[entry].iter().zip(position).all(|(a, b)| (a - b).abs() < SAME_PLACE)
        };
        let same = Vec::from_iter((0..names.len()).filter(is_same).map(|entry| indices[entry]));
        ensure!(
            same.contains(&[f64::from(number)]) || antenna.number.is_some() && same.is_empty(),
            "its antenna {number} has neither the name nor the place of {}; give each antenna the `number` that it had when the gains were solved",
            describe(antennas, index)
        );
        Ok(Some(row as u64))
    };
    (0..antennas.len()).map(row).collect()
}

fn read(path: &Path, instrument: &Instrument, listed: &[Antenna]) -> Result<Vec<Complex32>> {
    ensure!(path.metadata()?.is_file(), "it is not a regular file");
    let (file, band) = (File::open(path)?, instrument.band);
    let image = Unit::first(&file)?;
    ensure!(image.text("CALTYPE").is_ok_and(|it| it == "gain"), "it is no calfits file of the type `gain`");
    let [parts @ 3..=5, jones @ 1..=4, times @ 1..=u64::MAX, channels, 1, antennas] = image.shape()?[..]
    else {
        bail!("its image does not have the axes of calfits")
    };
    ensure!(
        channels == band.channels as u64,
        "it has {channels} channels, and the band has {}",
        band.channels
    );
    let table = image.next()?;
    let rows = rows(&table, instrument, listed)?;
    let latest = if image.number("CDELT3")? < 0.0 { 0 } else { times - 1 };

    for channel in [0, band.channels - 1] {
        let (stated, own) = (image.coordinate(4, channel as u64)?, band.channel_frequency(channel));
        ensure!(
            (stated - own).abs() < band.sample_rate / band.channels as f64 / 10.0,
            "it has {stated} Hz for channel {channel}, which is at {own} Hz"
        );
    }
    let multiplies = match image.text("GNCONVEN")? {
        "divide" => false,
        "multiply" => true,
        other => bail!("its convention is {other:?}, and not `divide` or `multiply`"),
    };

    let mut gains = Vec::new();
    for input in 0..instrument.layout.antennas() * band.polarisations {
        let (antenna, polarisation) = (input / band.polarisations, input % band.polarisations);
        let number = instrument.labels.numbers.get(antenna).copied().unwrap_or(antenna as u32);
        let column =
            (0..jones).find(|&place| image.coordinate(2, place).is_ok_and(|it| it == JONES[polarisation]));
        let column = column.with_context(|| format!("it has no gains of {}", ["X", "Y"][polarisation]))?;
        let row = rows[antenna].filter(|&row| row < antennas);
        for channel in 0..band.channels {
            let cell = row.map(|row| ((row * channels + channel as u64) * times + latest) * jones + column);
            let values = cell.map(|cell| image.values(cell * parts, 3)).transpose()?;
            let Some(&[re, im, 0.0]) = values.as_deref() else {
                gains.push(Complex32::ZERO);
                continue;
            };
            // UVCal's visibilities have the first antenna's gain times the conjugate of the second's.
            let gain = Complex32::new(re as f32, -im as f32);
            let gain = if multiplies { gain.inv() } else { gain };
            ensure!(
                AMPLITUDES.contains(&gain.norm_sqr().sqrt()),
                "antenna {number} has the gain {gain} in channel {channel}; flag it, or scale all so that 1 is for samples with a deviation of 16"
            );
            gains.push(gain);
        }
    }
    ensure!(
        gains.iter().any(|&gain| gain != Complex32::ZERO),
        "at its last time it has none for these antennas that is not flagged"
    );
    check_delays(&table, instrument, listed, &gains)?;
    Ok(gains)
}

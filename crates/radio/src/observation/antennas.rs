//! An array file's antennas: their names, places, cables and inputs.

use std::collections::HashMap;
use std::hash::Hash;
use std::path::Path;

use kahn_kinds::Live;
use kahn_process::Params;
use kahn_process::prelude::*;
use kahn_recordings::Recording;
use serde::de::{self, value::SeqAccessDeserializer};
use serde_json::Value;

use super::Labels;
use super::angle::Angle;
use super::geodesy::Place;
use super::inputs::Input;
use crate::band::Band;
use crate::sky::Position;

/// In metres. Farther antennas are more likely given in other coordinates than meant.
pub const FARTHEST: f64 = 100e3;
const LONGEST_NAME: usize = 64;

/// A list, or the name of a CSV file that it is then read from.
#[derive(Default)]
pub struct Antennas {
    pub listed: Vec<Antenna>,
    pub table: Option<String>,
}

impl<'de> Deserialize<'de> for Antennas {
    fn deserialize<D: de::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(Self::default())
    }
}

/// An untagged enum would lose the message about a fault in the list.
impl<'de> de::Visitor<'de> for Antennas {
    type Value = Self;

    fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("a list of antennas, or the name of a CSV file")
    }

    fn visit_str<E: de::Error>(self, table: &str) -> Result<Self, E> {
        Ok(Self { table: Some(table.into()), ..self })
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, list: A) -> Result<Self, A::Error> {
        Ok(Self { listed: Vec::deserialize(SeqAccessDeserializer::new(list))?, ..self })
    }
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Antenna {
    pub name: Option<String>,
    pub number: Option<u32>,
    pub position: Option<Vec<f64>>,
    pub itrf: Option<Vec<f64>>,
    pub geodetic: Option<(Angle, Angle, f64)>,
    /// This and the next two are one for all its polarisations, or a list.
    pub delay_ns: Option<Value>,
    pub flagged: Option<Value>,
    pub input: Option<Value>,
    /// Its file and line, if it is from a table.
    #[serde(skip)]
    pub origin: Option<String>,
}

impl Antenna {
    fn earth_centred(&self) -> Result<Option<[f64; 3]>> {
        match (&self.position, &self.itrf, &self.geodetic) {
            (Some(_), None, None) => Ok(None),
            (None, Some(itrf), None) => {
                let itrf = itrf[..].try_into().ok().filter(|&itrf| Place::at(itrf).height.abs() <= FARTHEST);
                itrf.map(Some).context("ITRF coordinates are three numbers: x, y and z in metres from the Earth's centre. For metres from the site, give east, north and up")
            }
            (None, None, Some((latitude, longitude, height))) => {
                Ok(Some(Place::new(latitude, longitude, *height)?.itrf()))
            }
            _ => bail!("give one of `position`, `itrf` and `geodetic`"),
        }
    }

    pub fn position(&self, site: Place) -> Result<Position> {
        let is_near = |position: &Position| position.iter().all(|metres| metres.abs() <= FARTHEST);
        match self.earth_centred()? {
            Some(itrf) => Some(site.position_of(itrf))
                .filter(is_near)
                .context("it is over 100 km from the site; check the signs and the order of the coordinates"),
            None => (self.position.as_deref().and_then(|position| position.try_into().ok()).filter(is_near))
                .context(
                    "`position` is three numbers: metres east, north and up from the site, up to 100 km",
                ),
        }
    }

    /// `usual` is the array's `input`.
    pub fn inputs(&self, band: Band, usual: Option<&Value>, directory: &Path) -> Result<Vec<Input>> {
        let Some(given) = self.input.as_ref().or(usual) else {
            return Ok((0..band.polarisations).map(|_| Input::Generator {}).collect());
        };
        let input = |(polarisation, table): (usize, &Value)| {
            let table = table.as_object().context("an `input` is a table with a `kind`")?;
            let usual = usual.and_then(|usual| usual.get(polarisation).unwrap_or(usual).as_object());
            let input = Input::parse(completed(table, usual), directory)?;
            if given.is_array() || band.polarisations == 1 {
                Ok(input)
            } else if let (Input::Live(sending), true) = (&input, band.channelized) {
                Ok(Input::Live(sending.of_pair(polarisation)?))
            } else {
                input.of_polarisation(polarisation)
            }
        };
        by_polarisation(band, "input", given)?.into_iter().enumerate().map(input).collect()
    }

    fn flags(&self, band: Band) -> Result<Vec<bool>> {
        let flags = by_polarisation(band, "flagged", self.flagged.as_ref().unwrap_or(&Value::Bool(false)))?;
        flags.into_iter().map(|flag| flag.as_bool().context("`flagged` is true or false")).collect()
    }

    /// In seconds.
    fn delays(&self, band: Band) -> Result<Vec<f64>> {
        let seconds = |delay: &Value| {
            delay
                .as_f64()
                .filter(|delay| delay.abs() <= 1e9)
                .map(|delay| delay / 1e9)
                .context("`delay_ns` is a number of nanoseconds")
        };
        by_polarisation(band, "delay_ns", self.delay_ns.as_ref().unwrap_or(&0.into()))?
            .into_iter()
            .map(seconds)
            .collect()
    }
}

/// An antenna's `input`, with the keys that it lacks from the array's. One of another kind stands alone, as does a bare
/// `live`, which is fed, and one that has a sender or file in place of the array's.
fn completed(own: &Params, usual: Option<&Params>) -> Params {
    let is_part_of = |usual: &&Params| {
        let is_replaced = |key: &&str| own.contains_key(*key) && usual.contains_key(*key);
        let is_known =
            [Live::NAME, Recording::NAME].iter().any(|kind| own.get("kind").is_some_and(|it| it == kind));
        is_known
            && own.get("kind") == usual.get("kind")
            && own.len() > 1
            && !["sender", "path"].iter().any(is_replaced)
    };
    usual
        .filter(is_part_of)
        .into_iter()
        .flatten()
        .chain(own)
        .map(|(key, value)| (key.clone(), value.clone()))
        .collect()
}

fn by_polarisation<'a>(band: Band, key: &str, given: &'a Value) -> Result<Vec<&'a Value>> {
    let Value::Array(list) = given else { return Ok(vec![given; band.polarisations]) };
    ensure!(
        list.len() == band.polarisations,
        "it has {} of `{key}`, one for each polarisation, but `polarisations` is {}",
        list.len(),
        band.polarisations
    );
    Ok(list.iter().collect())
}

pub fn describe(antennas: &[Antenna], index: usize) -> String {
    antennas[index].origin.clone().unwrap_or_else(|| format!("antenna {index}"))
}

/// Something of each antenna, or an error that names the one at fault.
pub fn each<T>(antennas: &[Antenna], of: impl Fn(&Antenna) -> Result<T>) -> Result<Vec<T>> {
    (0..antennas.len()).map(|index| of(&antennas[index]).with_context(|| describe(antennas, index))).collect()
}

/// The site of an array whose file gives none.
pub fn middle(antennas: &[Antenna]) -> Result<Place> {
    let places = each(antennas, |antenna| {
        antenna
            .earth_centred()?
            .context("it is placed from the site, so give the site's `latitude` and `longitude`")
    })?;
    Ok(Place::at(
        [0, 1, 2].map(|axis| places.iter().map(|itrf| itrf[axis]).sum::<f64>() / places.len() as f64),
    ))
}

pub fn labels(antennas: &[Antenna], band: Band) -> Result<Labels> {
    let flags = each(antennas, |antenna| antenna.flags(band))?.concat();
    let mut labels =
        Labels { flagged: (0..flags.len()).filter(|&input| flags[input]).collect(), ..Labels::default() };
    if antennas.iter().any(|antenna| antenna.delay_ns.is_some()) {
        labels.delays = each(antennas, |antenna| antenna.delays(band))?.concat();
    }
    if antennas.iter().any(|antenna| antenna.name.is_some() || antenna.number.is_some()) {
        each(antennas, |Antenna { name, number, .. }| {
            let is_name =
                |name: &String| (1..=LONGEST_NAME).contains(&name.len()) && !name.contains(char::is_control);
            ensure!(name.as_ref().is_none_or(is_name), "a `name` is one line of up to {LONGEST_NAME} bytes");
            ensure!(number.is_none_or(|number| i32::try_from(number).is_ok()), "a `number` is under 2^31");
            Ok(())
        })?;
        labels.numbers =
            (0..).zip(antennas).map(|(index, antenna)| antenna.number.unwrap_or(index)).collect();
        let name = |(antenna, number): (&Antenna, &u32)| {
            antenna.name.clone().unwrap_or_else(|| format!("antenna_{number}"))
        };
        labels.names = antennas.iter().zip(&labels.numbers).map(name).collect();
        check_unique(antennas, "number", &labels.numbers)?;
        check_unique(antennas, "name", &labels.names)?;
    }
    Ok(labels)
}

fn check_unique<T: Eq + Hash + std::fmt::Debug>(antennas: &[Antenna], key: &str, values: &[T]) -> Result<()> {
    let mut seen = HashMap::new();
    for (index, value) in values.iter().enumerate() {
        if let Some(first) = seen.insert(value, index) {
            bail!(
                "{} and {} both have the {key} {value:?}; give each its own",
                describe(antennas, first),
                describe(antennas, index)
            );
        }
    }
    Ok(())
}

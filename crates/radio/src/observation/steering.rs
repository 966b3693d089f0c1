//! What an operator can change during a night, as settings of the observation's processes.

use kahn_network::changes::SettingChange;
use kahn_process::prelude::*;
use serde_json::{Value, json};

use super::manifest::{Instrument, Labels};
use crate::sky::Direction;

fn change(processes: impl Into<String>, key: impl Into<String>, value: Value) -> SettingChange {
    SettingChange::new(processes.into(), [(key.into(), value)].into_iter().collect(), None)
}

impl Instrument {
    /// Points a beam at a right ascension and a declination, in degrees. A seeded array has no place on the sky, and
    /// takes direction cosines to the east and the north.
    pub fn point(&self, beam: usize, [first, second]: [f64; 2]) -> Result<SettingChange> {
        ensure!(
            beam < self.field.beams(),
            "there is no beam {beam}: they are 0 to {}",
            self.field.beams() - 1
        );
        let direction: Direction = match self.site {
            Some(site) => {
                ensure!(
                    first.abs() <= 360.0 && second.abs() <= 90.0,
                    "right ascension and declination are in degrees"
                );
                site.direction(first, second)
            }
            None => {
                ensure!(
                    first.hypot(second) <= 1.0,
                    "a seeded array's beams take direction cosines, east and north"
                );
                [first, second, (1.0 - first * first - second * second).max(0.0).sqrt()]
            }
        };
        Ok(change("beamformer_*", format!("pointings.{beam}"), json!(direction)))
    }

    /// Gives an antenna no weight, or its weight again, in each polarisation. It goes by the number that the products
    /// have for it, or else by its name.
    pub fn flag(&self, given: &str, is_flagged: bool) -> Result<Vec<SettingChange>> {
        let (Labels { names, numbers, .. }, antennas) = (&self.labels, self.layout.antennas());
        let number_of = |place: usize| numbers.get(place).map_or(place, |&number| number as usize);
        let numbered = (0..antennas).find(|&place| given.parse() == Ok(number_of(place)));
        let antenna = match (numbered, names.iter().position(|name| name == given)) {
            (Some(one), Some(other)) if one != other => bail!(
                "{given} is one antenna's number and another's name; write `{}` for the first, or {} for the second",
                names[one],
                numbers[other]
            ),
            (Some(place), _) | (_, Some(place)) => place,
            _ if numbers.is_empty() => bail!("there is no antenna {given}: they are 0 to {}", antennas - 1),
            _ => bail!("no antenna of the array file has the number or the name `{given}`"),
        };
        let inputs = antenna * self.band.polarisations..(antenna + 1) * self.band.polarisations;
        Ok(inputs.map(|input| change(format!("weigher_{input}"), "flagged", json!(is_flagged))).collect())
    }

    /// Sets the least signal-to-noise ratio of a candidate.
    pub fn set_threshold(threshold: f64) -> [SettingChange; 2] {
        ["boxcars_*_*", "verifier_*"].map(|stage| change(stage, "search.threshold", json!(threshold)))
    }
}

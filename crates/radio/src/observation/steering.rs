//! What an operator can change during a night, as settings of the observation's processes.

use kahn_network::changes::SettingChange;
use kahn_process::prelude::*;
use serde_json::{Value, json};

use super::manifest::Instrument;
use crate::sky::Direction;

fn change(processes: impl Into<String>, key: impl Into<String>, value: Value) -> SettingChange {
    SettingChange {
        processes: processes.into(),
        values: [(key.into(), value)].into_iter().collect(),
        at: None,
    }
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

    /// Gives an antenna no weight, or its weight again, in each polarisation.
    pub fn flag(&self, antenna: usize, is_flagged: bool) -> Result<Vec<SettingChange>> {
        let antennas = self.layout.antennas();
        ensure!(antenna < antennas, "there is no antenna {antenna}: they are 0 to {}", antennas - 1);
        let inputs = antenna * self.band.polarisations..(antenna + 1) * self.band.polarisations;
        Ok(inputs.map(|input| change(format!("weigher_{input}"), "flagged", json!(is_flagged))).collect())
    }

    /// Sets the least signal-to-noise ratio of a candidate.
    pub fn set_threshold(threshold: f64) -> [SettingChange; 2] {
        ["boxcars_*_*", "verifier_*"].map(|stage| change(stage, "search.threshold", json!(threshold)))
    }
}

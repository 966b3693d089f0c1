//! What an operator can change during a night, as settings of the observation's processes.

use std::path::Path;

use kahn_network::changes::SettingChange;
use kahn_process::prelude::*;
use num_complex::Complex32;
use serde_json::{Value, json};

use super::gain_file;
use super::manifest::{Instrument, Labels};
use crate::given::PackedGains;
use crate::sky::Direction;

fn change(processes: impl Into<String>, key: impl Into<String>, value: Value) -> SettingChange {
    SettingChange::new(processes.into(), [(key.into(), value)].into_iter().collect(), None)
}

/// Solvers count integrations, where the other stages count blocks.
fn hold(solvers: impl Into<String>, gains: Option<PackedGains>) -> SettingChange {
    SettingChange { apart: true, ..change(solvers, "held", json!(gains)) }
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

    /// Masks and unmasks channels, in every input. Each is a number, or a range such as `10-20`.
    pub fn mask(&self, masked: &[String], unmasked: &[String]) -> Result<SettingChange> {
        let (mut change, last) =
            (SettingChange::new("rfi_filter_*".into(), Default::default(), None), self.band.channels - 1);
        for (ranges, is_masked) in [(masked, true), (unmasked, false)] {
            for range in ranges {
                let (first, end) = range.split_once('-').unwrap_or((range, range));
                let ends = first.trim().parse::<usize>().ok().zip(end.trim().parse().ok());
                let (first, end) = ends.filter(|&(first, end)| first <= end && end <= last).with_context(|| {
                    format!("`{range}` is no channel from 0 to {last}, nor a rising range of them, such as 0-{last}")
                })?;
                for channel in first..=end {
                    let earlier = change.values.insert(format!("masks.{channel}"), json!(is_masked));
                    ensure!(
                        earlier != Some(json!(!is_masked)),
                        "channel {channel} cannot be both masked and unmasked"
                    );
                }
            }
        }
        Ok(change)
    }

    /// Applies the gains of a calfits file, in place of those that are solved or were given.
    pub fn hold_gains(&self, path: &Path) -> Result<Vec<SettingChange>> {
        ensure!(self.site.is_some(), "a seeded array takes no gains; it needs an array file");
        ensure!(
            self.given.is_some() || !self.field.catalogue().sources.is_empty(),
            "the night's products are marked as uncalibrated, since it began with neither `sources` nor `gains`; start \
             another with one of those"
        );
        let mut gains = gain_file::read_later(path, self)?;
        let given = self.given.iter().flat_map(|given| &given.gains.0);
        for (gain, given) in gains.iter_mut().zip(given).filter(|(_, given)| **given != Complex32::ZERO) {
            *gain /= given;
        }
        let of_channel = |channel: usize| {
            let own = gains[channel..].iter().step_by(self.band.channels).copied().collect();
            hold(format!("solver_{channel}"), Some(PackedGains(own)))
        };
        Ok((0..self.band.channels).map(of_channel).collect())
    }

    /// Goes back to the gains that the night would have had without [`Self::hold_gains`].
    pub fn release_gains() -> SettingChange {
        hold("solver_*", None)
    }

    /// Sets the least signal-to-noise ratio of a candidate.
    pub fn set_threshold(threshold: f64) -> [SettingChange; 2] {
        ["boxcars_*_*", "verifier_*"].map(|stage| change(stage, "search.threshold", json!(threshold)))
    }
}

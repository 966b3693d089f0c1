//! The flags of `set` that only an observation has.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use kahn_network::Network;
use kahn_network::changes::{Positions, SettingChange};
use kahn_radio::Instrument;
use kahn_radio::units::SOLUTION_DELAY;
use serde::Deserialize;

use super::instrument_of;

const OBSERVATION: &str = "For an observation";

#[derive(Args)]
pub struct Steering {
    /// Point a beam at a right ascension and a declination, in degrees
    #[arg(long, value_name = "BEAM=RA,DEC", value_delimiter = ' ', help_heading = OBSERVATION)]
    point: Vec<String>,
    /// Give these antennas no weight. They go by the numbers or the names that the products have
    #[arg(long, value_name = "ANTENNAS", value_delimiter = ',', help_heading = OBSERVATION)]
    flag: Vec<String>,
    /// Give these antennas their weight again
    #[arg(long, value_name = "ANTENNAS", value_delimiter = ',', help_heading = OBSERVATION)]
    unflag: Vec<String>,
    /// Give these channels no weight, such as 7,40-52
    #[arg(long, value_name = "CHANNELS", value_delimiter = ',', help_heading = OBSERVATION)]
    mask: Vec<String>,
    /// Give these channels their weight again
    #[arg(long, value_name = "CHANNELS", value_delimiter = ',', help_heading = OBSERVATION)]
    unmask: Vec<String>,
    /// Apply the gains of this calfits file, until others are set or they are released
    #[arg(long, value_name = "FILE", help_heading = OBSERVATION)]
    gains: Option<PathBuf>,
    /// Go back to the gains that are solved, or that the array file holds
    #[arg(long, conflicts_with = "gains", help_heading = OBSERVATION)]
    release_gains: bool,
    /// The least signal-to-noise ratio of a candidate
    #[arg(long, value_name = "SNR", help_heading = OBSERVATION)]
    threshold: Option<f64>,
}

impl Steering {
    pub fn changes(&self, network: &Network) -> Result<Vec<SettingChange>> {
        let mut changes = Vec::new();
        let instrument = || -> Result<Instrument> {
            Ok(Instrument::deserialize(
                &instrument_of(network).context("the job is not an observation")?.params,
            )?)
        };
        for given in &self.point {
            let parse = || {
                let (beam, (first, second)) =
                    given.split_once('=').and_then(|(beam, at)| Some((beam, at.split_once(',')?)))?;
                Some((beam.parse().ok()?, [first.trim().parse().ok()?, second.trim().parse().ok()?]))
            };
            let (beam, place) = parse().with_context(|| format!("write --point {given} as BEAM=RA,DEC"))?;
            changes.push(instrument()?.point(beam, place)?);
        }
        for (antennas, is_flagged) in [(&self.flag, true), (&self.unflag, false)] {
            for antenna in antennas {
                changes.extend(instrument()?.flag(antenna, is_flagged)?);
            }
        }
        if let Some(threshold) = self.threshold {
            instrument()?;
            changes.extend(Instrument::set_threshold(threshold));
        }
        if !self.mask.is_empty() || !self.unmask.is_empty() {
            changes.push(instrument()?.mask(&self.mask, &self.unmask)?);
        }
        if let Some(path) = &self.gains {
            changes.extend(instrument()?.hold_gains(path)?);
        }
        if self.release_gains {
            instrument()?;
            changes.push(Instrument::release_gains());
        }
        Ok(changes)
    }

    /// What to say of a change of gains that has been made, which is the same for every channel's.
    pub fn describe(&self, change: &SettingChange) -> Option<String> {
        let &Positions::All(solved) = change.at.as_ref().filter(|_| change.apart)? else { return None };
        let gains = self
            .gains
            .as_ref()
            .map_or("the night's own gains".into(), |path| format!("the gains of {}", path.display()));
        Some(format!("{gains} apply from integration {} on", solved + SOLUTION_DELAY))
    }
}

//! The flags of `set` that only an observation has.

use anyhow::{Context, Result};
use clap::Args;
use kahn_network::Network;
use kahn_network::changes::SettingChange;
use kahn_radio::Instrument;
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
        Ok(changes)
    }
}

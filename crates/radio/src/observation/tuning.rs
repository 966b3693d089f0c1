//! The band, from all that the command line, the array file and the recordings say of it.

use kahn_process::prelude::*;
use kahn_recordings::is_same_rate;

use crate::band::{Band, Sideband};

/// Options that say what the antennas sample. Headers, the array file and these must agree.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Tuning {
    /// Complex samples a second [default: what recordings or the array file say, or with no recordings 2.5e6]
    #[arg(long, value_name = "HZ")]
    pub sample_rate: Option<f64>,
    /// The middle of the band on the sky [default: likewise, or for a simulated array 150e6]
    #[arg(long, value_name = "HZ", alias = "center-frequency")]
    pub centre_frequency: Option<f64>,
    /// Which way the samples' spectrum runs: upper or lower [default: likewise, or upper]
    #[arg(long, value_name = "WHICH")]
    pub sideband: Option<Sideband>,
}

impl Tuning {
    /// All that any of these say, each of which has a name for messages.
    pub(super) fn agreed(statements: &[(String, Self)]) -> Result<Self> {
        Ok(Self {
            sample_rate: agree(
                statements,
                |it| it.sample_rate,
                is_same_rate,
                |rate| format!("a sample rate of {} MS/s", rate / 1e6),
            )?,
            centre_frequency: agree(
                statements,
                |it| it.centre_frequency,
                |a, b| (a - b).abs() < 0.5,
                |hertz| format!("a centre frequency of {} MHz", hertz / 1e6),
            )?,
            sideband: agree(
                statements,
                |it| it.sideband,
                |a, b| a == b,
                |side| format!("the {side} sideband"),
            )?,
        })
    }

    /// Whether the rate shows that this is not the seeded sky's instrument, and nothing says where it is tuned.
    pub(super) fn lacks_frequency(&self) -> bool {
        let is_other_rate =
            self.sample_rate.is_some_and(|rate| !is_same_rate(rate, Band::SEEDED.sample_rate));
        is_other_rate && self.centre_frequency.is_none()
    }

    pub(super) fn band(&self) -> Result<Band> {
        Band::new(self.sample_rate, self.centre_frequency, self.sideband)
    }
}

fn agree<T: Copy>(
    statements: &[(String, Tuning)],
    part: impl Fn(&Tuning) -> Option<T>,
    is_same: impl Fn(T, T) -> bool,
    show: impl Fn(T) -> String,
) -> Result<Option<T>> {
    let mut stated = statements.iter().filter_map(|(name, tuning)| Some((name, part(tuning)?)));
    let Some((first_name, first)) = stated.next() else { return Ok(None) };
    if let Some((name, other)) = stated.find(|&(_, other)| !is_same(first, other)) {
        bail!(
            "{first_name} has {}, but {name} has {}; all antennas must sample one band",
            show(first),
            show(other)
        );
    }
    Ok(Some(first))
}

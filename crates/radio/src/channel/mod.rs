//! The stages that work on one frequency channel of every antenna, and the table of their gains.

pub(crate) mod band_check;
pub mod beamformer;
mod calibration;
pub mod correlator;
mod cross_phase;
mod drift;
mod estimates;
mod excess;
mod fluxes;
pub mod gain_table;
mod hindsight;
mod least_squares;
mod presence;
mod sky_model;
pub mod solution;
pub mod solver;
mod strays;
mod ties;

use kahn_dsp::{Ci8, SPECTRA};
use kahn_process::prelude::*;

use crate::elements::Sample;

/// Each antenna's samples, from the packers' packets.
fn antenna_rows(packets: &[Token<Sample>], antennas: usize) -> Result<Vec<&[Ci8]>> {
    let mut rows = Vec::with_capacity(antennas);
    for packet in packets {
        rows.extend(bytemuck::cast_slice::<_, Ci8>(packet).chunks(SPECTRA));
    }
    ensure!(rows.len() == antennas, "read the samples of {} antennas, but expected {antennas}", rows.len());
    Ok(rows)
}

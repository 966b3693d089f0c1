//! A radio array's observation: its stages, and the network that joins them.
//!
//! ```
//! use kahn_radio::Observation;
//!
//! let mut registry = kahn_kinds::registry();
//! kahn_recordings::register(&mut registry);
//! kahn_radio::register(&mut registry);
//!
//! let observation = Observation { antennas: Some(4), seconds: Some(0.21), ..Observation::default() };
//! let graph = observation.network()?.resolve(&registry)?;
//! let saved = kahn_network::reference::run(&graph, &registry, &Default::default())?;
//! assert_eq!(saved.sinks["verdicts"].bytes, [0, 0]);
//! # anyhow::Ok(())
//! ```

#![forbid(unsafe_code)]

mod antenna;
mod band;
mod channel;
pub mod elements;
mod observation;
mod search;
pub mod sky;
mod spares;
pub mod units;
mod yardstick;

pub use band::{Band, Sideband};
use kahn_dsp::{Ci8, Isa};
use kahn_process::prelude::*;
use kahn_process::{Error, Registry};
pub use observation::{Instrument, Manifest, Observation, RecordingFormat, Site, StormTruth, Truth, Tuning};

/// Adds the observation's own kinds. It also uses the general-purpose ones, and `recording`.
pub fn register(registry: &mut Registry) {
    registry
        .add::<antenna::generator::Generator>()
        .add::<antenna::channelizer::Channelizer>()
        .add::<antenna::rfi_filter::RfiFilter>()
        .add::<antenna::rfi_reporter::RfiReporter>()
        .add::<antenna::calibrator::Calibrator>()
        .add::<antenna::gate::DumpGate>()
        .add::<antenna::packer::Packer>()
        .add::<channel::beamformer::Beamformer>()
        .add::<channel::correlator::Correlator>()
        .add::<channel::solver::Solver>()
        .add::<channel::gain_table::GainTable>()
        .add::<search::subband::Subband>()
        .add::<search::beam::BeamAssembler>()
        .add::<search::dedisperser::Dedisperser>()
        .add::<search::strongest::Strongest>()
        .add::<search::sifter::Sifter>()
        .add::<observation::Instrument>();
    yardstick::register(registry);
}

fn selected_isa() -> Result<Isa> {
    Isa::selected().map_err(Error::msg)
}

fn check_integration(blocks: u64) -> Result<()> {
    let most = units::FULL_INTEGRATION;
    ensure!((1..=most).contains(&blocks), "an integration has 1 to {most} blocks, not {blocks}");
    Ok(())
}

/// Whether all of the samples are zero, which is how gaps and flagged channels are marked.
fn is_silent(samples: &[Ci8]) -> bool {
    samples.iter().all(|&sample| sample == Ci8::default())
}

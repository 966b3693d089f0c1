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
//!
//! # The arithmetic
//!
//! Each stage's module gives its arithmetic in full, and `tests/science/model` repeats it in NumPy. The
//! figures are for the default band. Every stage gives the same bits on every CPU. `round` takes ties to even
//! unless it says otherwise.
//!
//! | modules in | have |
//! | --- | --- |
//! | `sky` | the convention for phases, and the simulated sky |
//! | `antenna` | the channelizer or unpacker, the RFI filter, the weigher and the calibrator |
//! | `channel` | the correlator, the gain solver and the beamformer |
//! | `search` | the pulse search |

#![forbid(unsafe_code)]

mod antenna;
mod band;
mod channel;
pub mod elements;
mod given;
mod observation;
mod packet_inputs;
mod saturation;
mod search;
pub mod sky;
mod spares;
pub mod units;
mod view;
mod yardstick;

pub use antenna::rfi_filter::Flagging;
pub use band::{Band, Sideband};
use kahn_dsp::{Ci8, Isa};
use kahn_process::prelude::*;
use kahn_process::{Error, Registry};
pub use observation::{
    Changes, HeardAntenna, Instrument, Labels, Manifest, Observation, RecordingFormat, Sending, Site,
    StormTruth, Truth, Tuning, as_begun,
};
pub use packet_inputs::PacketInputs;
pub use search::Search;

/// Adds the observation's own kinds. It also uses the general-purpose ones, and `recording`.
pub fn register(registry: &mut Registry) {
    registry
        .add::<antenna::generator::Generator>()
        .add::<antenna::aligner::Aligner>()
        .add::<antenna::channelizer::Channelizer>()
        .add::<antenna::unpacker::Unpacker>()
        .add::<antenna::rfi_filter::RfiFilter>()
        .add::<antenna::rfi_reporter::RfiReporter>()
        .add::<antenna::weigher::Weigher>()
        .add::<antenna::block_counter::BlockCounter>()
        .add::<antenna::weight_mask::WeightMask>()
        .add::<antenna::calibrator::Calibrator>()
        .add::<antenna::gate::DumpGate>()
        .add::<antenna::packer::Packer>()
        .add::<channel::beamformer::Beamformer>()
        .add::<channel::correlator::Correlator>()
        .add::<channel::solver::Solver>()
        .add::<channel::gain_table::GainTable>()
        .add::<search::subband::Subband>()
        .add::<search::beam::BeamAssembler>()
        .add::<search::baseline::Baseline>()
        .add::<search::dedisperser::Dedisperser>()
        .add::<search::filter::BoxcarFilter>()
        .add::<search::verifier::Verifier>()
        .add::<search::sifter::Sifter>()
        .add::<Instrument>()
        .add_view::<Instrument>();
    yardstick::register(registry);
}

fn selected_isa() -> Result<Isa> {
    Isa::selected().map_err(Error::msg)
}

fn check_integration(blocks: u64) -> Result<()> {
    let most = units::LONGEST_INTEGRATION;
    ensure!((1..=most).contains(&blocks), "an integration has 1 to {most} blocks, not {blocks}");
    Ok(())
}

/// The latest `rules` of the kinds that calibrate.
const RULES: usize = 2;

/// The last that the gain table differs by. The generators' sky keeps them: it lacks nothing that the later ones allow
/// for, and its bytes are frozen.
const SEEDED_RULES: usize = 1;

fn check_rules(rules: usize) -> Result<()> {
    ensure!(rules <= RULES, "this build has no `rules` beyond {RULES}");
    Ok(())
}

/// Any network file can name these kinds, so each checks its counts before anything is sized by them.
fn check_size(antennas: usize, beams: usize) -> Result<()> {
    const MOST_ANTENNAS: usize = 4096;
    const MOST_BEAMS: usize = 256;
    ensure!(
        (1..=MOST_ANTENNAS).contains(&antennas),
        "an array has 1 to {MOST_ANTENNAS} antennas, not {antennas}"
    );
    ensure!((1..=MOST_BEAMS).contains(&beams), "an array has 1 to {MOST_BEAMS} beams, not {beams}");
    Ok(())
}

/// The number of inputs of an array.
fn count_inputs(band: Band, antennas: usize, beams: usize) -> Result<usize> {
    check_size(antennas, beams)?;
    let inputs = antennas * band.polarisations;
    check_size(inputs, beams).context("each of two polarisations counts as an antenna")?;
    Ok(inputs)
}

fn check_channel(band: Band, channel: usize) -> Result<()> {
    ensure!(channel < band.channels, "`channel` must be under {}, not {channel}", band.channels);
    Ok(())
}

/// A stage of a user's may have written it.
fn check_length<T>(what: &str, token: &[T], length: usize) -> Result<()> {
    ensure!(token.len() == length, "read {} {what}, but a block has {length}", token.len());
    Ok(())
}

/// Whether a block is the first that a new solution is applied to.
fn takes_solution(block: u64, integration: u64) -> bool {
    block.is_multiple_of(integration) && block / integration >= units::SOLUTION_DELAY
}

/// The middle value, or the mean of the middle two. It reorders them.
fn median(values: &mut [f32]) -> Option<f32> {
    let count = values.len();
    let (lower, &mut middle, _) =
        (count > 0).then(|| values.select_nth_unstable_by(count / 2, f32::total_cmp))?;
    Some(if count % 2 == 1 {
        middle
    } else {
        (lower.iter().copied().fold(f32::MIN, f32::max) + middle) / 2.0
    })
}

/// Whether all of the samples are zero, which is how gaps and flagged channels are marked.
fn is_silent(samples: &[Ci8]) -> bool {
    samples.iter().all(|&sample| sample == Ci8::default())
}

//! The stages that work on one antenna, or on one station of them.

pub mod calibrator;
pub mod channelizer;
pub mod gate;
pub mod generator;
mod offset;
pub mod packer;
pub mod rfi_filter;
pub mod rfi_reporter;
mod sweeps;
pub mod weigher;
pub mod weight_mask;

use kahn_dsp::BLOCK_SAMPLES;

use crate::elements::Voltage;

const VOLTAGE_BYTES: usize = BLOCK_SAMPLES * size_of::<Voltage>();

//! The stages that work on one antenna, or on one station of them.

pub mod aligner;
pub mod block_counter;
pub mod calibrator;
pub mod channelizer;
pub mod gate;
pub mod generator;
mod offset;
pub mod packer;
pub mod phasing;
pub mod rfi_filter;
pub mod rfi_reporter;
mod sweeps;
pub mod unpacker;
pub mod weigher;
pub mod weight_mask;

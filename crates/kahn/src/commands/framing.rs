//! The part of `kahn-products dumps` that writes VDIF.

use std::fs::{self, File};
use std::io::Read;
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use kahn_radio::Manifest;
use kahn_radio::elements::Sample;

#[derive(Args)]
pub struct FrameDump {
    /// A directory with manifest.bin, and in each dump_N.bin the same run of whole blocks
    from: PathBuf,
    /// Where to write and sync each antenna_N.vdif
    to: PathBuf,
    /// The number of the first block
    #[arg(long, value_name = "N")]
    block: u32,
}

impl FrameDump {
    pub fn run(self) -> Result<()> {
        let manifest: Manifest = serde_json::from_slice(&fs::read(self.from.join("manifest.bin"))?)?;
        let mut block = vec![Sample::default(); manifest.block_spectra * manifest.channels];
        for input in 0..manifest.inputs() {
            let path = self.from.join(format!("dump_{input}.bin"));
            let mut raw = File::open(&path).with_context(|| path.display().to_string())?;
            let path = self.to.join(format!("antenna_{input}.vdif"));
            let mut writer = manifest.dump_writer(&path, input, self.block.into())?;
            for _ in 0..raw.metadata()?.len() / size_of_val(&block[..]) as u64 {
                raw.read_exact(bytemuck::cast_slice_mut(&mut block))?;
                writer.write(&block)?;
            }
            writer.finish()?;
        }
        Ok(())
    }
}

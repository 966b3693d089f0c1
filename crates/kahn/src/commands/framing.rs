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
    /// It has manifest.bin, and the same run of whole blocks in any dump_N.bin. An antenna_N.vdif takes the place of each
    directory: PathBuf,
    /// The number of the first block
    #[arg(long, value_name = "N")]
    block: u32,
}

impl FrameDump {
    pub fn run(self) -> Result<()> {
        let manifest: Manifest = serde_json::from_slice(&fs::read(self.directory.join("manifest.bin"))?)?;
        let mut block = vec![Sample::default(); manifest.block_spectra * manifest.channels];
        for input in 0..manifest.inputs() {
            let raw_path = self.directory.join(format!("dump_{input}.bin"));
            if !raw_path.try_exists()? {
                continue;
            }
            let mut raw = File::open(&raw_path).with_context(|| raw_path.display().to_string())?;
            let path = self.directory.join(format!("antenna_{input}.vdif"));
            let mut writer = manifest.dump_writer(&path, input, self.block.into())?;
            for _ in 0..raw.metadata()?.len() / size_of_val(&block[..]) as u64 {
                raw.read_exact(bytemuck::cast_slice_mut(&mut block))?;
                writer.write(&block)?;
            }
            writer.finish()?;
            fs::remove_file(raw_path)?;
        }
        Ok(())
    }
}

//! OVRO-LWA's F-engines: one spectrum of some channels and inputs, after a big-endian header.

use anyhow::{Context, Result, ensure};

use super::{Format, Packet, lacks_heaps, number};
use crate::Spectra;

pub struct Snap2;

impl Format for Snap2 {
    fn decode<'a>(&self, datagram: &'a [u8], spectra: &Spectra, _: u64) -> Result<Option<Packet<'a>>> {
        let (header, values) =
            datagram.split_first_chunk::<32>().context("it is shorter than a SNAP2 header")?;
        let [count, sync_time, inputs, channels, first_value, first_input] =
            [0..8, 8..12, 12..14, 16..18, 24..28, 28..32].map(|field| number(&header[field]));
        ensure!(
            inputs * channels == values.len() as u64,
            "it has {} bytes of values, but as a SNAP2 packet claims {channels} channels of {inputs} inputs",
            values.len()
        );
        // Some firmware counts from 1970 whatever its `sync_time` says, so the array file's comes first.
        let zero = if spectra.sync_time.is_some() { 0 } else { spectra.tile_at(sync_time as u32) };
        let tile = zero.saturating_add(count);
        Ok(Some(Packet { first_input, inputs: inputs as usize, tile, tiles: 1, first_value, values }))
    }

    fn check(&self, spectra: &Spectra) -> Result<()> {
        ensure!(spectra.bits == 4, "SNAP2 packets have `bits = 4`");
        lacks_heaps(spectra)
    }
}

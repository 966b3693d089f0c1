//! SPEAD-64-48 as katgpucbf's F-engines send it. A heap is `[channel][spectrum][polarisation]`, and each of its packets
//! repeats the items that place it.

use anyhow::{Context, Result, ensure};

use super::{Format, Packet, number};
use crate::Spectra;

const HEAP_SIZE: u64 = 2;
const HEAP_OFFSET: u64 = 3;
const PAYLOAD_SIZE: u64 = 4;
const DESCRIPTOR: u64 = 5;
const STREAM_CONTROL: u64 = 6;
const TIMESTAMP: u64 = 0x1600;
const FENG_ID: u64 = 0x4101;
const FREQUENCY: u64 = 0x4103;
const FENG_RAW: u64 = 0x4300;
const INPUTS: u64 = 2;

pub struct Spead;

/// A heap's channels and spectra, and the timestamps from one heap to the next.
fn heap(spectra: &Spectra) -> Result<(u64, u64, u64)> {
    let ((channels, count), between) = (spectra.heap.zip(spectra.samples_between_spectra))
        .filter(|(_, between)| spectra.sync_time.is_some() && (1..1 << 32).contains(between))
        .context("SPEAD needs `sync_time`, `samples_between_spectra` and `heap = [CHANNELS, SPECTRA]`")?;
    Ok((channels.into(), count as u64, count as u64 * between))
}

impl Format for Spead {
    fn decode<'a>(&self, datagram: &'a [u8], spectra: &Spectra, now: u64) -> Result<Option<Packet<'a>>> {
        let header = datagram.split_first_chunk::<8>().filter(|(it, _)| it.starts_with(&[0x53, 4, 2, 6]));
        let (header, rest) = header.context("it is not SPEAD-64-48")?;
        let (items, values) =
            rest.split_at_checked(8 * number(&header[6..]) as usize).context("it ends within its items")?;
        let find = |id: u64| {
            let mut items = items.as_chunks().0.iter().map(|&it| u64::from_be_bytes(it));
            items.find(|it| it >> 48 & 0x7fff == id).map(|it| it & ((1 << 48) - 1))
        };
        if find(FENG_RAW).is_none() && find(DESCRIPTOR).or(find(STREAM_CONTROL)).is_some() {
            return Ok(None);
        }
        let item = |id, name: &str| {
            find(id).with_context(|| format!("it has no `{name}`; every packet must repeat its heap's items"))
        };
        let (timestamp, engine) = (item(TIMESTAMP, "timestamp")?, item(FENG_ID, "feng_id")?);
        let (channel, offset) = (item(FREQUENCY, "frequency")?, item(HEAP_OFFSET, "heap offset")?);
        let (size, length) = (item(HEAP_SIZE, "heap size")?, item(PAYLOAD_SIZE, "payload size")?);
        let ((channels, count, step), both) = (heap(spectra)?, INPUTS * spectra.value_bytes() as u64);
        ensure!(
            length == values.len() as u64,
            "it has {} bytes of values, but claims {length}",
            values.len()
        );
        ensure!(
            size == channels * count * both && item(FENG_RAW, "feng_raw")? == 0,
            "its heap has {size} bytes, but `heap` and `bits` give {}",
            channels * count * both
        );
        ensure!(
            offset + length <= size && offset.is_multiple_of(both),
            "its offset {offset} does not fit its heap"
        );
        // Its 48 bits last for two days.
        let present = spectra.tile_at(now as u32).saturating_mul(step).min(1 << 62);
        let timestamp = timestamp + ((present + (1 << 47)).saturating_sub(timestamp) >> 48 << 48);
        ensure!(
            timestamp.is_multiple_of(step),
            "its timestamp {timestamp} is no multiple of {step}, as `heap` and `samples_between_spectra` would have it"
        );
        Ok(Some(Packet {
            first_input: INPUTS * engine,
            inputs: INPUTS as usize,
            tile: timestamp / step,
            tiles: 1,
            first_value: channel * count + offset / both,
            values,
        }))
    }

    fn check(&self, spectra: &Spectra) -> Result<()> {
        heap(spectra).map(drop)
    }
}

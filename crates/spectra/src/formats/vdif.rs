//! VDIF frames of many channels, with a thread for each polarisation.

use anyhow::{Result, ensure};
use kahn_vdif::{FrameHeader, strip_vtp, unix_second_near};

use super::{Format, Packet, lacks_heaps};
use crate::{Coding, Spectra};

pub struct Vdif;

impl Format for Vdif {
    fn decode<'a>(&self, datagram: &'a [u8], spectra: &Spectra, now: u64) -> Result<Option<Packet<'a>>> {
        let frame = strip_vtp(datagram);
        let header = FrameHeader::of_packet(frame)?;
        let (format, rate, bits) = (header.format, spectra.channel_width() as u64, spectra.bits);
        ensure!(format.complex && format.bits == bits, "it has {format}, and not {bits}-bit complex ones");
        let needed = spectra.first_channel as usize + spectra.channels;
        ensure!(format.channels >= needed, "it has {format}, and the map needs {needed}");
        let (thread, threads) = (u64::from(header.thread), spectra.polarisations as u64);
        ensure!(thread < threads, "it is of thread {thread}, and `polarisations` is {threads}");
        let stated = header.sample_rate().unwrap_or(rate);
        ensure!(stated == rate, "its channels are {stated} Hz wide, not {rate}");
        let (tiles, first_input) = (format.samples()?, u64::from(header.station) * threads + thread);
        ensure!(first_input <= u16::MAX.into(), "station {} has no room for two threads", header.station);
        let first = FrameHeader { station: first_input as u16, ..header }.first_in_second(tiles, rate)?;
        let tile = unix_second_near(header.epoch, header.second, now) * rate + first;
        let values = &frame[format.header_bytes()..];
        Ok(Some(Packet { first_input, inputs: 1, tile, tiles, first_value: 0, values }))
    }

    fn coding(&self) -> Coding {
        Coding::Offset
    }

    fn check(&self, spectra: &Spectra) -> Result<()> {
        ensure!(spectra.sync_time.is_none(), "VDIF frames tell their own time, so it has no `sync_time`");
        ensure!(spectra.channel_width().fract() == 0.0, "VDIF's `channel_width` is a whole number of hertz");
        lacks_heaps(spectra)
    }
}

//! A VDIF frame in a datagram.

use anyhow::{Result, ensure};
use bytes::Bytes;
use kahn_recordings::Sample;
use kahn_recordings::vdif::{FrameHeader, unix_second};

/// Shorter frames would cost more to hold than their samples do.
const FEWEST_SAMPLES: usize = 64;
/// Keeps every position within 64 bits.
pub const HIGHEST_SAMPLE_RATE: u32 = 1_000_000_000;

/// One antenna's consecutive samples.
pub struct Frame {
    pub station: u16,
    /// The bytes that the antenna would have given from the Unix epoch to the first sample.
    pub position: u64,
    pub samples: Bytes,
}

pub fn bytes_per_second(sample_rate: u32) -> u64 {
    u64::from(sample_rate) * size_of::<Sample>() as u64
}

pub fn parse(packet: &[u8], sample_rate: u32) -> Result<Frame> {
    let header = FrameHeader::parse(packet)?;
    let format = header.format;
    ensure!(format.frame_bytes == packet.len(), "it has {} bytes, but claims {format}", packet.len());
    ensure!(!header.invalid, "it is marked invalid");
    ensure!(format.complex && format.channels == 1, "it has {format}, and not one complex channel");
    ensure!(header.thread == 0, "it is of thread {}, and only thread 0 is captured", header.thread);
    let stated = header.sample_rate().unwrap_or(sample_rate.into());
    ensure!(stated == u64::from(sample_rate), "it has {stated} samples a second, not {sample_rate}");
    let count = format.samples()?;
    ensure!(count >= FEWEST_SAMPLES, "it has fewer than {FEWEST_SAMPLES} samples");
    let first = u64::from(header.number) * count as u64;
    ensure!(first + count as u64 <= stated, "frame {} doesn't fit in a second", header.number);

    let mut samples = vec![0; count * size_of::<Sample>()];
    format.unpack(packet, 0, 0, bytemuck::cast_slice_mut(&mut samples));
    let second = unix_second(header.epoch, header.second);
    let position = second * bytes_per_second(sample_rate) + first * size_of::<Sample>() as u64;
    Ok(Frame { station: header.station, position, samples: samples.into() })
}

#[cfg(test)]
mod tests {
    use kahn_recordings::vdif::Framer;

    use super::*;

    fn packet() -> Vec<u8> {
        let mut packet = Vec::new();
        Framer::new(2_500_000).unwrap().write(&[Sample { re: -3, im: 4 }; 4000], &mut packet).unwrap();
        packet
    }

    #[test]
    fn a_frame_is_placed_by_its_time() {
        let mut packet = packet();
        // Second 2 and frame 3 of the half-year that starts on 2026-07-01.
        (packet[0], packet[4], packet[7]) = (2, 3, 53);
        let frame = parse(&packet, 2_500_000).unwrap();
        assert_eq!(frame.position, (1_782_864_000 + 2) * 5_000_000 + 3 * 8000);
        assert_eq!(frame.samples, [253, 4].repeat(4000));
        assert!(parse(&packet, 2_000_000).is_err() && parse(&packet[..8000], 2_500_000).is_err());
    }

    #[test]
    fn damaged_packets_never_panic_or_swell() {
        let (mut random, clean, mut taken) = (fastrand::Rng::with_seed(1), packet(), 0);
        for _ in 0..200_000 {
            let mut packet = clean.clone();
            if random.bool() {
                packet.truncate(random.usize(..400));
                let words = (packet.len() as u32 / 8).to_le_bytes();
                packet.iter_mut().skip(8).zip(&words[..3]).for_each(|(byte, word)| *byte = *word);
            }
            for _ in 0..random.usize(..6) {
                packet.get_mut(random.usize(..32)).into_iter().for_each(|byte| *byte = random.u8(..));
            }
            let rate = random.choice([1, 2_500_000, HIGHEST_SAMPLE_RATE]).unwrap();
            if let Ok(frame) = parse(&packet, rate) {
                assert!(frame.samples.len() <= 8 * packet.len());
                taken += 1;
            }
        }
        assert!(taken > 10_000);
    }
}
